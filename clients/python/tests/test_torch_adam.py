"""Adam and AdamW on clients."""

import sys
from functools import partial

import numpy as np
import pytest
import torch

from acfl.torch import TorchLearner, prepare_optimizer


def compute_token_losses(module, tokens):
    return -module.weight[0].log_softmax(0)[tokens]


@pytest.mark.parametrize(
    "create_optimizer",
    [
        torch.optim.Adam,
        torch.optim.AdamW,
        partial(torch.optim.AdamW, amsgrad=True, fused=True),
    ],
)
def test_mean_update_raises_a_token_that_most_clients_lack(create_optimizer):
    module, initial = torch.nn.Embedding(1, 100), {"weight": np.zeros((1, 100), np.float32)}
    learners = [
        TorchLearner(module, compute_token_losses, [tokens], create_optimizer=create_optimizer)
        for tokens in torch.arange(10).split(1)
    ]
    mean = np.mean([learner.train(initial, {})[0]["weight"][0] for learner in learners], axis=0)
    assert mean[10:].max() < 0
    assert mean[:10].min() > 0, "the mean update lowers a token that one client has"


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


def test_restored_state_of_prepared_optimizer_keeps_step_limit():
    parameter = torch.nn.Parameter(torch.zeros(2))
    previous = prepare_optimizer(torch.optim.Adam([parameter], lr=0.1))
    parameter.grad = torch.zeros(2)
    previous.step()
    optimizer = torch.optim.Adam([parameter])
    optimizer.load_state_dict(previous.state_dict())
    parameter.grad = torch.ones(2)
    prepare_optimizer(optimizer).step()
    np.testing.assert_allclose(parameter.detach(), -0.1, atol=1e-3)


def test_capturable_adam_steps_at_learning_rate(monkeypatch):
    # The arithmetic of capturable=True is the same on every device.
    adam_module = sys.modules["torch.optim.adam"]
    monkeypatch.setattr(adam_module, "_get_capturable_supported_devices", lambda **_: ["cpu"])
    parameter = torch.nn.Parameter(torch.zeros(2))
    optimizer = prepare_optimizer(torch.optim.Adam([parameter], lr=0.1, capturable=True))
    parameter.grad = torch.ones(2)
    optimizer.step()
    np.testing.assert_allclose(parameter.detach(), -0.1, atol=1e-3)


def test_fused_step_continues_after_overflow():
    parameter, scaler = torch.nn.Parameter(torch.zeros(2)), torch.amp.GradScaler("cpu")
    optimizer = prepare_optimizer(torch.optim.Adam([parameter], lr=0.1, fused=True))
    for factor in (torch.inf, 1):
        optimizer.zero_grad()
        scaler.scale(factor * parameter.sum()).backward()
        scaler.step(optimizer)
        scaler.update()
    np.testing.assert_allclose(parameter.detach(), -0.1, atol=1e-3)


@pytest.mark.parametrize("base_type", [torch.optim.Adam, torch.optim.AdamW])
def test_subclass_that_overrides_step_is_refused(base_type):
    class OverridingAdam(base_type):
        def step(self):
            return super().step()

    with pytest.raises(TypeError, match="OverridingAdam overrides step"):
        prepare_optimizer(OverridingAdam([torch.nn.Parameter(torch.zeros(2))]))


@pytest.mark.parametrize("base_type", [torch.optim.Adam, torch.optim.AdamW])
def test_subclass_that_inherits_step_is_prepared(base_type):
    parameters = []
    for optimizer_type in (base_type, type("Subclass", (base_type,), {})):
        parameters.append(parameter := torch.nn.Parameter(torch.zeros(2)))
        optimizer = prepare_optimizer(optimizer_type([parameter], lr=0.1))
        for _ in range(3):
            parameter.grad = torch.tensor([1.0, 7.0])
            optimizer.step()
    torch.testing.assert_close(*parameters)


def test_hook_sees_real_step_count():
    parameter, step_counts = torch.nn.Parameter(torch.zeros(2)), []
    parameter.grad = torch.tensor([1.0, 7.0])
    optimizer = torch.optim.Adam([parameter], lr=0.1)
    optimizer.register_step_post_hook(
        lambda *_: step_counts.append(int(optimizer.state[parameter]["step"]))
    )
    for _ in range(2):
        prepare_optimizer(optimizer).step()
    assert step_counts == [1, 2]
    np.testing.assert_allclose(parameter.detach(), [-0.04, -0.28], atol=1e-3)
