# Trained weights were deployed with the initial statistics

**Found by** independent testers (models).

**Symptom.** A BatchNorm model on a device without data, and an InstanceNorm model on any device, predicted worse than a uniform guess. A weight under `spectral_norm` was divided by a wrong norm.

**Cause.** `acfl.torch.encode_task` froze every buffer, and `TorchLearner` estimated only BatchNorm's, from local data.

**Fix.** A device without data can get statistics only from its group, so `encode_task` leaves them to the cluster's averaging. A device uploads their mean under its trained weights, since a moving average
would move by only 10% for each batch. InstanceNorm is estimated too, and a layer that never leaves evaluation mode keeps its statistics. Loading a model runs 50 power iterations for each spectral norm.

**Cost.** New tasks upload their statistics, and get another ID. A private task refuses them, so it must list them in `local_tensors`. A training of such a model takes one more forward pass.

**Left.** In a task whose statistics are frozen, as in those of 0.3.0 and private ones, nothing tells a device without data what they are.

**Tests.** `test_torch_running_statistics.py`, with the expected failure `test_device_without_data_gets_usable_frozen_statistics` for what is left.

Revised for [private and existing tasks](statistics-broke-task-creation.md) and [large variances](large-running-variance.md).

No client can fix what is left: frozen statistics are never uploaded, so neither the cluster nor a device without data has them. An error would end rounds that work with a pre-trained model's statistics.
The round logs a warning that names the tensors (`test_device_without_data_warns_of_frozen_statistics`).
