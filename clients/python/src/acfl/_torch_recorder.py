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
from acfl._parameters import copy_parameters
from acfl._safetensors import Array
from acfl._torch_backward import intercept_backward
from acfl._torch_losses import LOSS_SCALES, is_reentrant_checkpoint, traverse_graph
from acfl._torch_steps import observe_steps

# Eight units in the last place of a float32 value.
_MARKER_STEP = 2.0**-20


def record_log_loss_gradient(
    train: Callable[[Parameters], object], parameters: Parameters, names: Collection[str]
) -> Parameters | None:
    """Return the gradient, at parameters, of the loss that train minimizes, over its magnitude.

    The result is None unless train calls backward on a finite, nonzero loss of those tensors.
    """
    marked = copy_parameters(parameters)
    # A module's tensors are identified by their values, so equal ones get distinct first elements.
    for index, name in enumerate(names, 1):
        marked[name].flat[0] += index * _MARKER_STEP * max(1, abs(marked[name].flat[0]))
    for loss_scale in LOSS_SCALES:
        with ExitStack() as stack:
            recorder = _Recorder(marked, names, loss_scale, stack)
            stack.enter_context(intercept_backward(recorder.record_losses))
            with observe_steps("after", recorder.restore_weights), recorder:
                train(marked)
        sums = recorder.gradient_sums
        if not (sums and 0 < abs(recorder.loss_sum) < math.inf):
            return None
        if all(np.isfinite(values).all() for values in sums.values()):
            divisor = abs(recorder.loss_sum) * loss_scale
            zeros = {name: np.zeros_like(parameters[name]) for name in names}
            return zeros | {name: values / divisor for name, values in sums.items()}
    return None


class _Recorder(TorchFunctionMode):
    """Sums the losses and gradients of this thread's backward passes, at constant weights.

    The training function receives zero gradients. Weight decay and momentum still move the weights,
    so they are restored after each optimizer step and each block without autograd.
    """

    def __init__(
        self, parameters: Parameters, names: Collection[str], loss_scale: float, stack: ExitStack
    ) -> None:
        self.loss_sum = 0.0
        self.gradient_sums: dict[str, Array] = {}
        self._parameters = parameters
        self._names_by_values = {parameters[name].tobytes(): name for name in names}
        self._loss_scale = loss_scale
        self._stack = stack
        self._initial_values: dict[torch.Tensor, torch.Tensor] = {}
        self._was_autograd_enabled = True

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if torch.is_grad_enabled() and not self._was_autograd_enabled:
            self.restore_weights()
        self._was_autograd_enabled = torch.is_grad_enabled()
        return func(*args, **(kwargs or {}))

    def record_losses(self, outputs: Any) -> float:
        """Prepare a backward pass from outputs, and return the factor for their gradients."""
        losses = _list_tensors(outputs)
        self.loss_sum += sum(loss.sum().item() for loss in losses)
        self._register_weights(losses)
        return self._loss_scale

    def restore_weights(self, *_: object) -> None:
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
        self._stack.enter_context(weight.register_hook(partial(self._record_gradient, name)))

    def _record_gradient(self, name: str | None, gradient: torch.Tensor) -> torch.Tensor:
        if name is not None:
            with np.errstate(invalid="ignore", over="ignore"):
                self.gradient_sums[name] = self.gradient_sums.get(name, 0) + _export_values(
                    gradient
                )
        return torch.zeros_like(gradient)


def _list_tensors(value: Any) -> list[torch.Tensor]:
    items = value if isinstance(value, (list, tuple)) else [value]
    return [item for item in items if isinstance(item, torch.Tensor)]


def _export_values(tensor: torch.Tensor) -> Array:
    return tensor.detach().to_dense().to("cpu", torch.float32).numpy()
