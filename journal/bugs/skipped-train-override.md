# Signatures skipped a partly frozen module's `train` method

**Found by** an independent tester (a model), as a regression against 0.3.0.

**Symptom.** A module that sets its dropout rate in `train(mode)` kept dropout on, and two signatures of equal data differed by 74%.

**Cause.** The [fix for merging adapters](merging-adapter-layers.md) called `eval()` on no module with both frozen and trainable parameters.

**Fix.** If such a module overrides `train` or `eval`, a copy whose parameters are ones switches its mode. Only if that changes a tensor, or fails, is `eval()` skipped.

**Cost.** One temporary copy of each such module, once in a process. The `train` method of a module that contains a merging adapter is still skipped.

**Test.** `test_signature_calls_train_method_that_merges_nothing`.

## Ancestors, locks and cached tensors

An independent tester (a model) showed three more regressions against 0.3.0: the override was skipped in each ancestor of a merging layer and in a module with a lock,
and a layer that caches a tensor in `eval()` raised `AttributeError`.

**Fix.** `eval()` is called on the whole module, while only the overrides that themselves change a tensor are replaced. A layer that changes a tensor other than a parameter keeps its `training` flag,
so it does not read its cache. The probe shares attributes that cannot be copied. Merging and then unmerging was not used, because it rounds the frozen weights.

## Overrides that change a buffer

An independent tester (a model) showed that a layer whose override changes a buffer kept its training mode, and so its own dropout: a regression of the fix above.

**Cause.** Any changed tensor counted, although only one that holds a trainable weight can stop a gradient.

**Fix.** Two probes get different random trainable weights. An override that changes no parameter is skipped only if the probes' other tensors differ.
Such a layer stays in training mode, so the dropout functions of `torch.nn.functional` are turned off during the signature.

**Cost.** A second temporary copy of the layer, once in a process.

**Left.** Other augmentation stays on if the same override that merges or caches a weight turns it off.

**Tests.** `test_signature_calls_train_method_that_changes_tensor`, and the case `CachingDropoutLinear`.
