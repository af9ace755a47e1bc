"""Adam for the few steps of one round. journal/adam-clients.md has the alternatives."""

import inspect
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import takewhile
from typing import Any
from weakref import WeakSet

import torch

from acfl._torch_steps import StepObserver, disable_compilation, observe_steps

# From this step count on, Adam's bias corrections are 1.
_CONVERGED_STEP_COUNT = 1_000_000

_prepared_optimizers: WeakSet[torch.optim.Optimizer] = WeakSet()


def prepare_optimizer(optimizer: torch.optim.Optimizer) -> torch.optim.Optimizer:
    """Make the steps of a new Adam or AdamW proportional to its gradients, and return it.

    From an empty state, Adam's step is nearly the sign of the gradient. Each client then lowers
    every token that it lacks as far as it raises those that it has, and the mean of such updates
    makes a model worse. So each second moment is kept at least at the mean squared gradient of its
    tensor, and beta1 becomes 0, which weighs all batches equally; the cluster has its own momentum.
    The root mean square of a tensor's step stays at most the learning rate.

    Call it before the first step. Any other optimizer, a subclass whose own step skips that of
    its base or may use the state, and one with an unprepared state are returned unchanged.
    """
    if (
        optimizer in _prepared_optimizers
        or not _calls_standard_step(type(optimizer))
        or (any(optimizer.state.values()) and not _has_prepared_state(optimizer))
    ):
        return optimizer
    for group in optimizer.param_groups:
        group["betas"] = (0 * group["betas"][0], group["betas"][1])
    optimizer.register_step_pre_hook(disable_compilation(_prepare_step))
    _prepared_optimizers.add(optimizer)
    return optimizer


@contextmanager
def prepare_new_optimizers() -> Iterator[None]:
    """Apply prepare_optimizer to each optimizer at its first step in this thread and block."""
    with observe_steps(_Preparer()):
        yield


class _Preparer(StepObserver):
    def begin_step(self, optimizer: torch.optim.Optimizer, is_closure_step: bool) -> None:
        prepare_optimizer(optimizer)


def _calls_standard_step(optimizer_type: type) -> bool:
    """Report whether optimizer_type is an Adam in which each override of step names another step.

    An override that computes the update itself, or uses the state, can expect other keys or counts.
    """
    standard_types = (torch.optim.Adam, torch.optim.AdamW)
    if not issubclass(optimizer_type, standard_types):
        return False
    subclasses = takewhile(lambda base: base not in standard_types, optimizer_type.__mro__)
    standard_steps = [inspect.unwrap(base.step) for base in standard_types]
    methods = [
        (name, _list_names(inspect.unwrap(method)))
        for base in subclasses
        for name, method in vars(base).items()
        if (name == "step" or inspect.isfunction(method))
        and inspect.unwrap(method) not in standard_steps
    ]
    overrides = [names for name, names in methods if name == "step"]
    uses_state = any("state" in names for _, names in methods)
    return all("step" in names and not uses_state for names in overrides)


def _list_names(function: object) -> tuple[str, ...]:
    """Return the attributes and globals that the code of function names."""
    return function.__code__.co_names if inspect.isfunction(function) else ()


def _has_prepared_state(optimizer: torch.optim.Optimizer) -> bool:
    """Report whether optimizer has loaded the state_dict of a prepared optimizer."""
    return all(group["betas"][0] == 0 for group in optimizer.param_groups) and all(
        state["step"] >= _CONVERGED_STEP_COUNT for state in optimizer.state.values() if state
    )


def _prepare_step(optimizer: torch.optim.Optimizer, args: Any, kwargs: Any) -> Any:
    """Return the arguments of a step that raises the second moments once it has its gradients."""
    is_positional = len(args) > 1 and "closure" not in kwargs
    closure = args[1] if is_positional else kwargs.get("closure")
    # The step of a subclass can take a model instead, as in FedProx.
    if not callable(closure) or isinstance(closure, torch.nn.Module):
        _raise_second_moments(optimizer)
        return args, kwargs

    def run_closure(*arguments: Any, **keywords: Any) -> Any:
        loss = closure(*arguments, **keywords)
        _raise_second_moments(optimizer)
        return loss

    if is_positional:
        return (args[0], disable_compilation(run_closure), *args[2:]), kwargs
    return args, {**kwargs, "closure": disable_compilation(run_closure)}


def _raise_second_moments(optimizer: torch.optim.Optimizer) -> None:
    for group in optimizer.param_groups:
        for weight in group["params"]:
            # Adam itself refuses a sparse gradient.
            if weight.grad is None or weight.grad.is_sparse:
                continue
            state = optimizer.state[weight]
            if not state:
                state.update(_create_state(weight, group))
            gradient = _compute_step_gradient(optimizer, group, weight)
            # After an overflow, a GradScaler makes a fused optimizer skip its step.
            minimum = _view_as_real(gradient).square().mean().nan_to_num(0, 0)
            _view_as_real(state["exp_avg_sq"]).clamp_(min=minimum)


def _create_state(weight: torch.Tensor, group: dict[str, Any]) -> dict[str, torch.Tensor]:
    """Return the state that Adam creates for weight, without its bias corrections."""
    names = ["exp_avg", "exp_avg_sq", *(["max_exp_avg_sq"] if group["amsgrad"] else [])]
    device = weight.device if group["capturable"] or group["fused"] else "cpu"
    step = torch.tensor(_CONVERGED_STEP_COUNT, dtype=torch.float32, device=device)
    return {"step": step, **{name: torch.zeros_like(weight) for name in names}}


def _compute_step_gradient(optimizer: Any, group: dict[str, Any], weight: Any) -> torch.Tensor:
    """Return the gradient that Adam adds to its moments, in at least 32 bits."""
    gradient: torch.Tensor = weight.grad.detach()
    gradient = gradient.to(torch.promote_types(gradient.dtype, torch.float32))
    # A GradScaler sets this attribute for a fused optimizer, which unscales inside its step.
    if (scale := getattr(optimizer, "grad_scale", None)) is not None:
        gradient = gradient / scale.to(gradient.device)
    is_decoupled = group.get("decoupled_weight_decay", isinstance(optimizer, torch.optim.AdamW))
    if group["weight_decay"] and not is_decoupled:
        sign = -1 if group["maximize"] else 1
        gradient = sign * gradient + group["weight_decay"] * weight.detach()
    return gradient


def _view_as_real(tensor: torch.Tensor) -> torch.Tensor:
    return torch.view_as_real(tensor) if tensor.is_complex() else tensor
