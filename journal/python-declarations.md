# Declarations instead of detection in the Python client

## Problem

Release 0.3.1 inferred what an application's training does. It read the bytecode of Adam subclasses, ran up to four trainings to recognize noise,
and restored optimizers, schedulers and modules after its extra trainings. Eleven known issues came from that code. Twelve kinds of noise were not recognized, so their signatures bypassed it.

## Options

| Question | Option | Result |
|---|---|---|
| State after extra trainings | Restore more kinds of state | Not bounded: a counter, a global or another framework's optimizer stays out of reach. |
| | Skip the local model for a plain client | Leaves the signature's training, and breaks programs that read `losses["local"]`. |
| | A factory, and a copy of the context (chosen) | Exact for any state that the client owns. A plain client gets three fits in its first round and two later. |
| Noise | Require `adds_noise` | Breaks every program at its start. |
| | Treat an undeclared client as noisy (chosen) | Bypasses nothing. Its signature depends on the amount of data ([0.46 against 0.02](flower-signature.md)) until it declares. |
| Adam subclasses | Refuse them | Their updates are biased, but usable, and the device rule bounds the harm. |
| | Leave them unchanged, with a warning (chosen) | A limit that the manual states. |
| Adam's step count | Keep it at 1,000,000 | A hook never sees the count 1. |
| | Cancel the bias correction in the second moment | Needs negative moments and a cancellation that 16-bit states cannot hold. Not built. |
| | Add 1,000,000 during the step only (chosen) | The same steps, and the check for a restored state is no longer needed. |
| Frozen running statistics | Infer them from `requires_grad` and the mode | Wrong for traced and exported modules, and for a backbone that `TorchLearner` then trains. |
| | Freeze those that `train()` leaves in evaluation mode (chosen) | It is what the training does. Three expected failures pass. |
| Statistics in a list of arrays | Refuse undeclared candidates | Breaks the creation of tasks for no gain in correctness, since averaging is also valid for a weight. Not built. |

## The device rule

The first plan stored the model from before fine-tuning as the incumbent. A round could then return a model that is far worse than the fine-tuned one that the
application had. So the state file holds exactly what the round returned, with its local tensors.
A learner that measures no loss cannot be checked at all; refusing its local tensors would only have removed a working feature.
