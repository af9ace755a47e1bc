"""The gradient of a module that uses activation checkpointing."""

import numpy as np
import pytest
import torch
from torch import nn
from torch.utils.checkpoint import checkpoint

from acfl.torch import TorchLearner, encode_task


def compute_plain_losses(module, inputs):
    return module(inputs).square().flatten()


@pytest.mark.parametrize(("start", "end"), [(0, 3), (0, 2), (1, 3)])
def test_reentrant_checkpoint_does_not_change_signature(cluster, start, end):
    def compute_checkpointed_losses(module, inputs):
        hidden = module[:start](inputs.detach().requires_grad_())
        hidden = checkpoint(module[start:end], hidden, use_reentrant=True)
        return compute_plain_losses(module[end:], hidden)

    torch.manual_seed(0)
    module = nn.Sequential(nn.Linear(4, 8), nn.Tanh(), nn.Linear(8, 1))
    batches = list(torch.randn(3, 16, 4))
    cluster.create_task(encode_task(module))
    module[0].bias.grad = torch.ones(8)
    expected, actual = (
        TorchLearner(module, loss_function, batches).compute_signature(cluster.get_reference(), {})
        for loss_function in (compute_plain_losses, compute_checkpointed_losses)
    )
    np.testing.assert_allclose(actual, expected, atol=1e-6)
    assert module[0].bias.grad.tolist() == [1] * 8
    assert module[0].weight.grad is None
