"""Adam for the few steps of one round. journal/adam-clients.md has the alternatives."""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from functools import cache
from typing import Any

import torch
from torch.optim.optimizer import register_optimizer_step_pre_hook

# From this step count on, Adam's bias corrections are 1.
_CONVERGED_STEP_COUNT = 1_000_000

_seen_optimizers: ContextVar[set[torch.optim.Optimizer]] = ContextVar("seen_optimizers")


def prepare_optimizer(optimizer: torch.optim.Optimizer) -> torch.optim.Optimizer:
    """Make the steps of a new Adam or AdamW proportional to its gradients, and return it.

    From an empty state, Adam's step is nearly the sign of the gradient. Each client then lowers
    every token that it lacks as far as it raises those that it has, and the mean of such updates
    makes a model worse. So each second moment is kept at least at the mean squared gradient of its
    tensor, and beta1 becomes 0, which weighs all batches equally; the cluster has its own momentum.
    The root mean square of a tensor's step stays at most the learning rate.

    Call it before the first backward pass. Any other optimizer, and one that already has a state,
    is returned unchanged.
    """
    if not isinstance(optimizer, (torch.optim.Adam, torch.optim.AdamW)) or optimizer.state:
        return optimizer
    # A step that changes no parameter creates the state, in the form that the options require.
    rates = [group["lr"] for group in optimizer.param_groups]
    for group in optimizer.param_groups:
        group.update(lr=0 * group["lr"], betas=(0 * group["betas"][0], group["betas"][1]))
        for parameter in group["params"]:
            parameter.grad = torch.zeros_like(parameter) if parameter.requires_grad else None
    optimizer.step()
    optimizer.zero_grad()
    for group, rate in zip(optimizer.param_groups, rates, strict=True):
        group["lr"] = rate
    for state in optimizer.state.values():
        state["step"].fill_(_CONVERGED_STEP_COUNT)
    optimizer.register_step_pre_hook(_raise_second_moments)
    return optimizer


@contextmanager
def prepare_new_optimizers() -> Iterator[None]:
    """Apply prepare_optimizer to each optimizer at its first step in this thread and block."""
    _register_global_hook()
    token = _seen_optimizers.set(set())
    try:
        yield
    finally:
        _seen_optimizers.reset(token)


# The hook is never removed, because another thread can be iterating over the hooks.
@cache
def _register_global_hook() -> None:
    register_optimizer_step_pre_hook(_prepare_before_first_step)


def _prepare_before_first_step(optimizer: torch.optim.Optimizer, args: Any, kwargs: Any) -> None:
    seen = _seen_optimizers.get(None)
    # A closure computes the gradients after _raise_second_moments has run.
    if seen is None or optimizer in seen or any(map(callable, (*args, *kwargs.values()))):
        return
    seen.add(optimizer)
    gradients = {
        weight: weight.grad for group in optimizer.param_groups for weight in group["params"]
    }
    prepare_optimizer(optimizer)
    for weight, gradient in gradients.items():
        weight.grad = gradient


def _raise_second_moments(optimizer: torch.optim.Optimizer, *_: Any) -> None:
    for parameter, state in optimizer.state.items():
        if parameter.grad is not None:
            state["exp_avg_sq"].clamp_(min=parameter.grad.square().mean())
