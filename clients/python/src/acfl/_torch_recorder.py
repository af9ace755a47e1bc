"""The gradient of a PyTorch training function that returns only its trained weights."""

import math
from collections.abc import Callable, Collection, Iterator
from contextlib import ExitStack
from functools import partial
from typing import Any

import numpy as np
import torch
from torch.overrides import TorchFunctionMode

from acfl._encoding import Parameters
from acfl._parameters import copy_parameters
from acfl._safetensors import Array

# Eight units in the last place of a float32 value.
_MARKER_STEP = 2.0**-20


def record_log_loss_gradient(
    train: Callable[[Parameters], object], parameters: Parameters, names: Collection[str]
) -> Parameters | None:
    """Return the gradient, at parameters, of the log of the loss that train minimizes.

    The result is None unless train calls Tensor.backward on a positive loss of those tensors.
    """
    marked = copy_parameters(parameters)
    # A module's tensors are identified by their values, so equal ones get distinct first elements.
    for index, name in enumerate(names, 1):
        marked[name].flat[0] += index * _MARKER_STEP * max(1, abs(marked[name].flat[0]))
    with ExitStack() as stack:
        recorder = _Recorder({marked[name].tobytes(): name for name in names}, stack)
        stack.enter_context(recorder)
        train(marked)
    if not (recorder.gradient_sums and 0 < recorder.loss_sum < math.inf):
        return None
    zeros = {name: np.zeros_like(parameters[name]) for name in names}
    return zeros | {name: sums / recorder.loss_sum for name, sums in recorder.gradient_sums.items()}


class _Recorder(TorchFunctionMode):
    """Sums the losses and gradients of this thread's backward passes, at constant weights.

    The training function receives zero gradients. Weight decay still moves the weights, in a block
    without autograd, so they are restored at the first operation after each such block.
    """

    def __init__(self, names_by_values: dict[bytes, str], stack: ExitStack) -> None:
        self.loss_sum = 0.0
        self.gradient_sums: dict[str, Array] = {}
        self._names_by_values = names_by_values
        self._stack = stack
        self._initial_values: dict[torch.Tensor, torch.Tensor] = {}
        self._was_autograd_enabled = True

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if torch.is_grad_enabled() and not self._was_autograd_enabled:
            for weight, values in self._initial_values.items():
                weight.data.copy_(values)
        self._was_autograd_enabled = torch.is_grad_enabled()
        if func is torch.Tensor.backward:
            self.loss_sum += args[0].sum().item()
            for weight in _find_leaves(args[0]):
                if weight not in self._initial_values:
                    self._register_weight(weight)
        return func(*args, **(kwargs or {}))

    def _register_weight(self, weight: Any) -> None:
        if (name := self._names_by_values.get(_export_values(weight).tobytes())) is not None:
            self._initial_values[weight] = weight.detach().clone()
            self._stack.enter_context(weight.register_hook(partial(self._record_gradient, name)))

    def _record_gradient(self, name: str, gradient: torch.Tensor) -> torch.Tensor:
        self.gradient_sums[name] = self.gradient_sums.get(name, 0) + _export_values(gradient)
        return gradient * 0


def _find_leaves(loss: torch.Tensor) -> Iterator[torch.Tensor]:
    """Yield the tensors to which loss.backward adds a gradient."""
    pending: list[Any] = [loss.grad_fn]
    visited = {None}
    while pending:
        if (node := pending.pop()) not in visited:
            visited.add(node)
            pending.extend(child for child, _ in node.next_functions)
            if hasattr(node, "variable"):
                yield node.variable


def _export_values(tensor: torch.Tensor) -> Array:
    return tensor.detach().to_dense().to("cpu", torch.float32).numpy()
