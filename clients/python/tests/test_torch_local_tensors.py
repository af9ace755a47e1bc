"""The local tensors that a TorchLearner without held-out data stores."""

import pytest
import torch
from torch import nn

import acfl
from acfl.torch import TorchLearner, encode_task


def compute_losses(module, inputs):
    return (module(inputs) - 5).square().flatten()


@pytest.mark.parametrize(("learning_rate", "is_stored"), [(0.1, True), (10, False)])
def test_local_tensor_that_multiplies_training_loss_is_not_stored(
    cluster, learning_rate, is_stored
):
    torch.manual_seed(0)
    module, batches = nn.Linear(4, 1), list(torch.randn(2, 64, 4))
    cluster.create_task(encode_task(module, local_tensors=["bias"]))
    client, biases = acfl.Client(cluster, "device", None), []
    for rate in (0.1, learning_rate):
        learner = TorchLearner(module, compute_losses, batches, learning_rate=rate)
        acfl.run_round(client, learner, ["bias"])
        biases.append(client.load_local_tensors()["bias"].item())
    assert (biases[1] != biases[0]) == is_stored
    assert module.bias.item() == biases[0]
