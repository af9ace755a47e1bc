"""The gradient of a PyTorch training function that returns only its trained weights."""

import math
from collections.abc import Callable, Collection, Iterable
from contextlib import ExitStack
from functools import partial
from typing import Any

import numpy as np
import torch
from torch.overrides import TorchFunctionMode

from acfl._encoding import Parameters
from acfl._noise import Perturbations, PerturbedTrainingError, are_perturbations_random
from acfl._parameters import copy_parameters
from acfl._safetensors import Array
from acfl._torch_graph import is_reentrant_checkpoint, traverse_graph
from acfl._torch_losses import LOSS_SCALES
from acfl._torch_steps import StepObserver, observe_steps

# Eight units in the last place of a float32 value.
_MARKER_STEP = 2.0**-20
# Replaces the zero gradients for a training function that divides by their norm.
_NONZERO_GRADIENT = 2.0**-10


def record_log_loss_gradient(
    train: Callable[[Parameters], Parameters],
    parameters: Parameters,
    names: Collection[str],
    *,
    detects_noise: bool,
) -> Parameters | None:
    """Return the gradient, at parameters, of the loss that train minimizes, over its magnitude.

    The result is None unless train calls backward on a finite, nonzero loss of those tensors.

    Raises:
        PerturbedTrainingError: train raises ArithmeticError, or detects_noise is set and train
            adds noise, which the gradient would bypass.
    """
    marked = copy_parameters(parameters)
    # A module's tensors are identified by their values, so equal ones get distinct first elements.
    for index, name in enumerate(names, 1):
        marked[name].flat[0] += index * _MARKER_STEP * max(1, abs(marked[name].flat[0]))

    def run_training(loss_scale: float, gradient_value: float = 0.0) -> _Recorder:
        with ExitStack() as stack:
            recorder = _Recorder(marked, names, loss_scale, gradient_value, stack)
            stack.enter_context(observe_steps(recorder))
            stack.enter_context(recorder)
            try:
                trained = train(marked)
            except ArithmeticError as error:
                # Clipping can divide by the norm of the change, which is 0 here.
                raise PerturbedTrainingError from error
        for name in recorder.gradient_sums:
            recorder.perturbations.add_values(name, trained[name])
        return recorder

    for loss_scale in LOSS_SCALES:
        recorder = run_training(loss_scale)
        if detects_noise and recorder.perturbations.sums and loss_scale == LOSS_SCALES[0]:
            gradient_value = 0.0 if recorder.perturbations.are_finite() else _NONZERO_GRADIENT
            runs = (run_training(loss_scale, gradient_value).perturbations for _ in range(3))
            if are_perturbations_random(*runs):
                raise PerturbedTrainingError
        sums = recorder.gradient_sums
        if not (sums and 0 < abs(recorder.loss_sum) < math.inf):
            return None
        if all(np.isfinite(values).all() for values in sums.values()):
            divisor = abs(recorder.loss_sum) * loss_scale
            zeros = {name: np.zeros_like(parameters[name]) for name in names}
            return zeros | {name: values / divisor for name, values in sums.items()}
    return None


class _Recorder(TorchFunctionMode, StepObserver):
    """Sums the losses and gradients of this thread's backward passes, at constant weights.

    The training function receives gradients filled with gradient_value. Even with zeros, weight
    decay and momentum move the weights, so they are restored after each optimizer step and each
    block without autograd.
    """

    def __init__(
        self,
        parameters: Parameters,
        names: Collection[str],
        loss_scale: float,
        gradient_value: float,
        stack: ExitStack,
    ) -> None:
        self.loss_sum = 0.0
        self.gradient_sums: dict[str, Array] = {}
        self.perturbations = Perturbations(parameters)
        self._gradient_value = gradient_value
        self._parameters = parameters
        self._names_by_values = {parameters[name].tobytes(): name for name in names}
        self._loss_scale = loss_scale
        self._stack = stack
        self._initial_values: dict[torch.Tensor, torch.Tensor] = {}
        self._recorded_weights: dict[torch.Tensor, str] = {}
        self._was_autograd_enabled = True
        self._is_in_standard_step = False

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if torch.is_grad_enabled() and not self._was_autograd_enabled:
            self._restore_weights()
        self._was_autograd_enabled = torch.is_grad_enabled()
        if func is torch.Tensor.backward or func is torch.autograd.backward:
            losses = _list_tensors(args[0])
            self.loss_sum += sum(loss.sum().item() for loss in losses)
            self._register_weights(losses)
            with torch.enable_grad():
                scaled = [loss * self._loss_scale for loss in losses]
            args = (scaled[0] if func is torch.Tensor.backward else scaled, *args[1:])
        return func(*args, **(kwargs or {}))

    def begin_step(self, optimizer: torch.optim.Optimizer, is_closure_step: bool) -> None:
        self._check_gradients()
        self._restore_weights()
        # PyTorch's own optimizers add no noise, so the change in their steps needs no check.
        self._is_in_standard_step = type(optimizer).__module__.startswith("torch.optim.")

    def end_step(self, optimizer: torch.optim.Optimizer, is_closure_step: bool) -> None:
        if is_closure_step:
            self._check_gradients()
        self._restore_weights()
        self._is_in_standard_step = False

    def _check_gradients(self) -> None:
        for weight, name in self._recorded_weights.items():
            if weight.grad is not None and weight.grad.to_dense().any():
                self.perturbations.add_values(name, _export_values(weight.grad))

    def _restore_weights(self) -> None:
        if not self._is_in_standard_step:
            for weight, name in self._recorded_weights.items():
                if not torch.equal(weight, self._initial_values[weight]):
                    self.perturbations.add_values(name, _export_values(weight))
        for weight, initial in self._initial_values.items():
            weight.data.copy_(initial)

    def _register_weights(self, outputs: Iterable[torch.Tensor]) -> None:
        """Register the tensors to which a backward pass from outputs adds a gradient."""
        for node in traverse_graph(outputs):
            if hasattr(node, "variable") and node.variable not in self._initial_values:
                self._register_weight(node.variable)
            if is_reentrant_checkpoint(node):
                node.run_function = partial(self._run_checkpointed_block, node.run_function)

    def _run_checkpointed_block(self, run_block: Callable[..., Any], *inputs: Any) -> Any:
        outputs = run_block(*inputs)
        self._register_weights(_list_tensors(outputs))
        return outputs

    def _register_weight(self, weight: Any) -> None:
        values = _export_values(weight)
        name = self._names_by_values.get(values.tobytes())
        # Weights that stay on the device are constant too. An input keeps its gradient.
        if name is None and not (
            isinstance(weight, torch.nn.Parameter)
            or any(np.array_equal(values, array) for array in self._parameters.values())
        ):
            return
        self._initial_values[weight] = weight.detach().clone()
        # A gradient that an earlier training left would count as a perturbation.
        weight.grad = None
        if name is not None:
            self._recorded_weights[weight] = name
        self._stack.enter_context(weight.register_hook(partial(self._record_gradient, name)))

    def _record_gradient(self, name: str | None, gradient: torch.Tensor) -> torch.Tensor:
        if name is not None:
            with np.errstate(invalid="ignore", over="ignore"):
                self.gradient_sums[name] = self.gradient_sums.get(name, 0) + _export_values(
                    gradient
                )
        return (
            torch.zeros_like(gradient)
            if gradient.is_sparse
            else torch.full_like(gradient, self._gradient_value)
        )


def _list_tensors(value: Any) -> list[torch.Tensor]:
    items = value if isinstance(value, (list, tuple)) else [value]
    return [item for item in items if isinstance(item, torch.Tensor)]


def _export_values(tensor: torch.Tensor) -> Array:
    return tensor.detach().to_dense().to("cpu", torch.float32).numpy()
