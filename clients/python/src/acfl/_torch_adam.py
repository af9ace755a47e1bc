"""Adam for the few steps of one round. journal/adam-clients.md has the alternatives."""

import inspect
from typing import Any
from weakref import WeakSet

import torch

from acfl._torch_steps import disable_compilation

# From this step count on, Adam's bias corrections are 1. It is added for the duration of a step.
_CONVERGED_STEP_COUNT = 1_000_000
_ADAM_TYPES = (torch.optim.Adam, torch.optim.AdamW)

_prepared_optimizers: WeakSet[torch.optim.Optimizer] = WeakSet()


def prepare_optimizer(optimizer: torch.optim.Optimizer) -> torch.optim.Optimizer:
    """Make the steps of an Adam or AdamW proportional to its gradients, and return it.

    From an empty state, Adam's step is nearly the sign of the gradient. Each client then lowers
    every token that it lacks as far as it raises those that it has, and the mean of such updates
    makes a model worse. So each second moment is kept at least at the mean squared gradient of its
    tensor, and beta1 becomes 0, which weighs all batches equally; the cluster has its own momentum.
    The root mean square of a tensor's step stays at most the learning rate.

    Any other optimizer is returned unchanged.

    Raises:
        TypeError: optimizer is of a subclass of these two that overrides step.
    """
    if isinstance(optimizer, _ADAM_TYPES) and optimizer not in _prepared_optimizers:
        # PyTorch wraps the method of each class, to run its hooks.
        if inspect.unwrap(type(optimizer).step) not in [
            inspect.unwrap(item.step) for item in _ADAM_TYPES
        ]:
            raise TypeError(
                f"{type(optimizer).__name__} overrides step, so its updates would be biased "
                "against rare tokens; use Adam or AdamW with a step hook, or SGD"
            )
        _prepared_optimizers.add(optimizer)
        optimizer.register_step_pre_hook(disable_compilation(_begin_step))
        handle: Any = optimizer.register_step_post_hook(disable_compilation(_end_step))
        # The application's hooks must see the real step count.
        handle.hooks_dict_ref().move_to_end(handle.id, last=False)
    return optimizer


def _begin_step(optimizer: torch.optim.Optimizer, args: Any, kwargs: Any) -> Any:
    """Return the arguments of a step that prepares the state once it has its gradients."""
    closure = args[1] if len(args) > 1 else kwargs.get("closure")
    if closure is None:
        _prepare_state(optimizer)
        return None

    def run_closure() -> Any:
        loss = closure()
        _prepare_state(optimizer)
        return loss

    return args[:1], {**kwargs, "closure": disable_compilation(run_closure)}


def _end_step(optimizer: torch.optim.Optimizer, *_: object) -> None:
    for state in optimizer.state.values():
        if "step" in state:
            state["step"].remainder_(_CONVERGED_STEP_COUNT)


def _prepare_state(optimizer: torch.optim.Optimizer) -> None:
    for group in optimizer.param_groups:
        # A scheduler such as OneCycleLR writes beta1 after every step.
        group["betas"] = (0 * group["betas"][0], group["betas"][1])
        for weight in group["params"]:
            # Adam itself refuses a sparse gradient.
            if weight.grad is None or weight.grad.is_sparse:
                continue
            state = optimizer.state[weight]
            if not state:
                state.update(_create_state(weight, group))
            state["step"].add_(_CONVERGED_STEP_COUNT)
            gradient = _compute_step_gradient(optimizer, group, weight)
            # After an overflow, a GradScaler makes a fused optimizer skip its step.
            minimum = _view_as_real(gradient).square().mean().nan_to_num(0, 0)
            _view_as_real(state["exp_avg_sq"]).clamp_(min=minimum)


def _create_state(weight: torch.Tensor, group: dict[str, Any]) -> dict[str, torch.Tensor]:
    """Return the state that Adam creates for weight."""
    names = ["exp_avg", "exp_avg_sq", *(["max_exp_avg_sq"] if group["amsgrad"] else [])]
    device = weight.device if group["capturable"] or group["fused"] else "cpu"
    step = torch.zeros((), dtype=torch.float32, device=device)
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
