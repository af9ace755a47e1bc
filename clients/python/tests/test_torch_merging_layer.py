"""TorchLearner with a LoRA layer that adds its adapter to the frozen weight in eval()."""

import pytest
import torch
from torch import nn

from acfl.torch import TorchLearner
from known_issue import expect_failure


class MergingLinear(nn.Linear):
    def __init__(self):
        super().__init__(4, 4)
        self.weight.requires_grad = False
        self.adapter = nn.Parameter(torch.ones(4, 4))
        self.is_merged = False

    def train(self, mode=True):
        if mode == self.is_merged:
            self.weight.data += (-1 if mode else 1) * self.adapter.data
            self.is_merged = not mode
        return super().train(mode)

    def forward(self, inputs):
        return super().forward(inputs) + (0 if self.is_merged else inputs @ self.adapter.T)


def compute_losses(module, inputs):
    return module(inputs).square().mean(1)


@expect_failure("^the evaluations return")
def test_evaluation_includes_merged_adapter():
    torch.manual_seed(0)
    module, batch = MergingLinear(), torch.randn(32, 4)
    parameters = {name: tensor.numpy().copy() for name, tensor in module.state_dict().items()}
    expected = compute_losses(module, batch).mean().item()
    learner = TorchLearner(module, compute_losses, [batch], [batch])
    losses = [learner.evaluate(parameters, {}) for _ in range(2)]
    assert losses == pytest.approx([expected] * 2, rel=1e-4), f"the evaluations return {losses}"
