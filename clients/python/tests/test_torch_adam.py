"""Adam and AdamW on clients."""

from functools import partial

import numpy as np
import pytest
import torch

from acfl.torch import TorchLearner, prepare_optimizer


def compute_token_losses(module, tokens):
    return -module.weight[0].log_softmax(0)[tokens]


@pytest.mark.parametrize(
    "create_optimizer",
    [torch.optim.Adam, torch.optim.AdamW, partial(torch.optim.AdamW, amsgrad=True, fused=True)],
)
def test_mean_update_raises_a_token_that_most_clients_lack(create_optimizer):
    module, initial = torch.nn.Embedding(1, 100), {"weight": np.zeros((1, 100), np.float32)}
    learners = [
        TorchLearner(module, compute_token_losses, [tokens], create_optimizer=create_optimizer)
        for tokens in torch.arange(10).split(1)
    ]
    mean = np.mean([learner.train(initial, {})[0]["weight"][0] for learner in learners], axis=0)
    assert mean[10:].max() < 0 < mean[:10].min()


def test_step_follows_each_gradient_at_the_learning_rate():
    parameter, unused = torch.nn.Parameter(torch.zeros(2)), torch.nn.Parameter(torch.ones(2))
    optimizer = prepare_optimizer(torch.optim.AdamW([parameter, unused], lr=0.1))
    # A LoRA factor's first gradient is zero, and a later one can be far larger than all before.
    for gradient, expected in (
        ([0, 0], [0, 0]),
        ([1, 7], [-0.02, -0.14]),
        ([-7e3, 1e3], [0.14, -0.02]),
    ):
        start = parameter.detach().clone()
        parameter.grad = torch.tensor(gradient, dtype=torch.float32)
        optimizer.step()
        np.testing.assert_allclose(parameter.detach() - start, expected, atol=1e-3)
    assert unused.tolist() == [1, 1]


def test_optimizer_with_a_state_is_unchanged():
    parameter = torch.nn.Parameter(torch.zeros(2))
    optimizer = torch.optim.Adam([parameter])
    parameter.grad = torch.ones(2)
    optimizer.step()
    assert prepare_optimizer(optimizer).state[parameter]["step"] == 1
