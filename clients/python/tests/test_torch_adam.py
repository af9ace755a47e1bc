"""Adam and AdamW on clients."""

import sys
from functools import partial

import numpy as np
import pytest
import torch

from acfl.torch import TorchLearner, prepare_optimizer
from known_issue import expect_failure


def compute_token_losses(module, tokens):
    return -module.weight[0].log_softmax(0)[tokens]


class IndirectAdam(torch.optim.Adam):
    def step(self, closure=None):
        return self.apply_update(closure)

    def apply_update(self, closure):
        return super().step(closure)


class ReimplementedAdam(torch.optim.Adam):
    @torch.no_grad()
    def step(self, closure=None):
        (group,) = self.param_groups
        beta1, beta2 = group["betas"]
        for weight in group["params"]:
            if not (state := self.state[weight]):
                state["step"] = torch.tensor(0.0)
                state.update(exp_avg=torch.zeros_like(weight), exp_avg_sq=torch.zeros_like(weight))
            state["step"] += 1
            mean = state["exp_avg"].lerp_(weight.grad, 1 - beta1) / (1 - beta1 ** state["step"])
            square = state["exp_avg_sq"].lerp_(weight.grad.square(), 1 - beta2)
            deviation = (square / (1 - beta2 ** state["step"])).sqrt()
            weight -= group["lr"] * mean / (deviation + group["eps"])


@pytest.mark.parametrize(
    "create_optimizer",
    [
        torch.optim.Adam,
        torch.optim.AdamW,
        partial(torch.optim.AdamW, amsgrad=True, fused=True),
        pytest.param(IndirectAdam, marks=expect_failure("^the mean update lowers")),
        pytest.param(ReimplementedAdam, marks=expect_failure("^the mean update lowers")),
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


def test_optimizer_with_a_state_is_unchanged():
    parameter = torch.nn.Parameter(torch.zeros(2))
    optimizer = torch.optim.Adam([parameter])
    parameter.grad = torch.ones(2)
    optimizer.step()
    assert prepare_optimizer(optimizer).state[parameter]["step"] == 1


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


class ClippedAdamW(torch.optim.AdamW):
    def step(self, closure=None, *, max_norm=10.0):
        loss = closure and closure()
        torch.nn.utils.clip_grad_norm_(self.param_groups[0]["params"], max_norm)
        super().step()
        return loss


class SignAdam(torch.optim.Adam):
    @torch.no_grad()
    def step(self, closure=None):
        for weight in self.param_groups[0]["params"]:
            if not (state := self.state[weight]):
                state.update(step=0, total=torch.zeros_like(weight))
            state["step"] += 1
            weight -= state["total"].add_(weight.grad).sign()


class WrappedSignAdam(SignAdam):
    def step(self, closure=None):
        return super().step(closure)


@pytest.mark.parametrize("uses_closure", [False, True])
@pytest.mark.parametrize(("max_norm", "expected"), [(10.0, [-0.02, -0.14]), (0.0, [0, 0])])
def test_subclass_that_calls_the_standard_step_is_prepared(uses_closure, max_norm, expected):
    parameter = torch.nn.Parameter(torch.zeros(2))
    optimizer = prepare_optimizer(ClippedAdamW([parameter], lr=0.1))

    def set_gradient():
        parameter.grad = torch.tensor([1.0, 7.0])

    optimizer.step(set_gradient if uses_closure else set_gradient(), max_norm=max_norm)
    np.testing.assert_allclose(parameter.detach(), expected, atol=1e-3)


@pytest.mark.parametrize("optimizer_type", [SignAdam, WrappedSignAdam])
def test_subclass_with_its_own_step_and_state_is_unchanged(optimizer_type):
    parameter = torch.nn.Parameter(torch.zeros(2))
    optimizer = prepare_optimizer(optimizer_type([parameter]))
    parameter.grad = torch.tensor([1.0, -7.0])
    optimizer.step()
    assert parameter.tolist() == [-1, 1]
    assert optimizer.param_groups[0]["betas"][0] == 0.9


class ProximalAdam(torch.optim.Adam):
    def step(self, global_model):
        self.param_groups[0]["params"][0].grad += global_model.weight[0]
        return super().step()


class AveragingAdam(torch.optim.Adam):
    def step(self, closure=None):
        super().step(closure)
        for weight, state in self.state.items():
            if state["step"] == 1:
                state["average"] = weight.detach().clone()
            state["average"].lerp_(weight.detach(), 0.1)


class UnscalingAdam(torch.optim.Adam):
    def step(self, closure=None):
        self.param_groups[0]["params"][0].grad /= 1024
        return super().step(closure)


def run_prepared_step(optimizer_type, *arguments):
    parameter = torch.nn.Parameter(torch.zeros(2))
    parameter.grad = torch.tensor([1.0, 7.0])
    prepare_optimizer(optimizer_type([parameter], lr=0.1)).step(*arguments)
    return parameter.detach().numpy()


def test_module_that_is_passed_to_step_is_no_closure():
    values = run_prepared_step(ProximalAdam, torch.nn.Embedding.from_pretrained(torch.zeros(1, 2)))
    np.testing.assert_allclose(values, [-0.02, -0.14], atol=1e-3)


def test_subclass_that_reads_the_step_count_is_unchanged():
    np.testing.assert_allclose(run_prepared_step(AveragingAdam), [-0.1, -0.1], atol=1e-3)


@expect_failure("^the step is")
def test_subclass_that_unscales_gradients_keeps_its_step_size():
    values = run_prepared_step(UnscalingAdam)
    assert np.abs(values).max() > 0.05, f"the step is {values}"


class HelperAveragingAdam(torch.optim.Adam):
    def step(self, closure=None):
        super().step(closure)
        self.update_averages()

    def update_averages(self):
        for weight, state in self.state.items():
            if state["step"] == 1:
                state["average"] = weight.detach().clone()
            state["average"].lerp_(weight.detach(), 0.1)


class PenaltyAdam(torch.optim.Adam):
    def step(self, compute_penalty):
        (weight,) = self.param_groups[0]["params"]
        weight.grad += compute_penalty(weight)
        return super().step()


def test_subclass_whose_helper_reads_the_step_count_is_unchanged():
    np.testing.assert_allclose(run_prepared_step(HelperAveragingAdam), [-0.1, -0.1], atol=1e-3)


def test_function_that_is_passed_to_step_keeps_its_arguments():
    values = run_prepared_step(PenaltyAdam, torch.zeros_like)
    np.testing.assert_allclose(values, [-0.02, -0.14], atol=1e-3)


@expect_failure("average", KeyError)
def test_hook_can_create_its_state_at_the_first_step():
    def create_optimizer(parameters, lr):
        optimizer = torch.optim.Adam(parameters, lr)
        optimizer.register_step_post_hook(lambda *_: HelperAveragingAdam.update_averages(optimizer))
        return optimizer

    assert run_prepared_step(create_optimizer).max() < 0


class LoadingAdam(torch.optim.Adam):
    def load_state_dict(self, state_dict):
        self.state.clear()
        super().load_state_dict(state_dict)


def test_subclass_that_keeps_the_standard_step_is_prepared():
    np.testing.assert_allclose(run_prepared_step(LoadingAdam), [-0.02, -0.14], atol=1e-3)


@expect_failure("weight", AttributeError)
def test_callable_that_is_passed_to_step_keeps_its_attributes():
    global_model = partial(print)
    global_model.weight = torch.zeros(1, 2)
    values = run_prepared_step(ProximalAdam, global_model)
    np.testing.assert_allclose(values, [-0.02, -0.14], atol=1e-3)


class RenamingAdam(torch.optim.Adam):
    def step(self, closure_function):
        return super().step(partial(closure_function, scale=1))


class ModelAndClosureAdam(torch.optim.Adam):
    def step(self, global_model, closure):
        return super().step(closure)


@pytest.mark.parametrize("optimizer_type", [RenamingAdam, ModelAndClosureAdam])
def test_closure_of_a_subclass_precedes_the_floor(optimizer_type, monkeypatch):
    # Once an Adam has been created, its own step also runs the hooks, which would hide a failure.
    if getattr(torch.optim.Adam.step, "hooked", False):
        monkeypatch.setattr(torch.optim.Adam, "step", torch.optim.Adam.step.__wrapped__)
    parameter = torch.nn.Parameter(torch.zeros(2))
    optimizer = prepare_optimizer(optimizer_type([parameter], lr=0.1))

    def set_gradient(scale=1):
        parameter.grad = scale * torch.tensor([1.0, 7.0])

    if optimizer_type is RenamingAdam:
        optimizer.step(set_gradient)
    else:
        optimizer.step(torch.nn.Identity(), closure=set_gradient)
    np.testing.assert_allclose(parameter.detach(), [-0.02, -0.14], atol=1e-3)
