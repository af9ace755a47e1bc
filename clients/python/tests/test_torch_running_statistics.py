"""The running statistics that TorchLearner deploys with trained weights."""

import pytest
import torch
from torch import nn

import acfl
from acfl.torch import TorchLearner, encode_task
from known_issue import expect_failure

INPUT_MEAN = 5


def compute_losses(module, inputs):
    return (module(inputs) - 1).square().flatten()


@expect_failure("^the deployed running mean")
@pytest.mark.parametrize(
    ("layer_type", "batch_count"), [(nn.BatchNorm1d, 0), (nn.InstanceNorm1d, 40)]
)
def test_new_device_gets_trained_running_statistics(cluster, layer_type, batch_count):
    torch.manual_seed(0)
    batches = list(INPUT_MEAN + torch.randn(40, 8, 1, 4))

    def create_module():
        return nn.Sequential(layer_type(1, track_running_stats=True), nn.Linear(4, 1))

    def run_device(client_id, training_batches):
        module = create_module()
        learner = TorchLearner(module, compute_losses, training_batches)
        acfl.run_round(acfl.Client(cluster, client_id, None), learner)
        return module

    initial = create_module()
    cluster.create_task(encode_task(initial))
    for index in range(8):
        run_device(f"device-{index}", batches)
    cluster.flush()
    deployed = run_device("new-device", batches[:batch_count])
    assert not torch.equal(deployed[1].bias, initial[1].bias)
    mean = deployed[0].running_mean.item()
    assert mean > INPUT_MEAN / 2, f"the deployed running mean is {mean}, expected {INPUT_MEAN}"
