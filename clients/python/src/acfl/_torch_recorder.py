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
from acfl._noise import ZERO_GRADIENT_ELEMENTS
from acfl._parameters import copy_parameters
from acfl._safetensors import Array
from acfl._torch_graph import is_reentrant_checkpoint, traverse_graph
from acfl._torch_losses import LOSS_SCALES
from acfl._torch_steps import StepObserver, observe_steps

# Eight units in the last place of a float32 value.
_MARKER_STEP = 2.0**-20
# The fixed gradients are small, so that a sign or a clamp of the delta does not hide its noise.
_PROBE_GRADIENT_DEVIATION = 2.0**-10
_SAMPLING_FUNCTIONS = (
    *(
        torch.rand,
        torch.rand_like,
        torch.randn,
        torch.randn_like,
        torch.randint,
        torch.randint_like,
    ),
    *(torch.normal, torch.bernoulli, torch.poisson, torch.Tensor.bernoulli_),
    *(torch.Tensor.normal_, torch.Tensor.uniform_, torch.Tensor.exponential_),
)

TrainingFunction = Callable[[Parameters], Parameters]


def record_log_loss_gradient(
    train: TrainingFunction, parameters: Parameters, names: Collection[str]
) -> Parameters | None:
    """Return the gradient, at parameters, of the loss that train minimizes, over its magnitude.

    The result is None unless train calls backward on a finite, nonzero loss of those tensors.
    It bypasses any noise that train adds.
    """
    for loss_scale in LOSS_SCALES:
        recorder = _Recorder(parameters, names, loss_scale)
        recorder.run_training(train)
        sums = recorder.gradient_sums
        if not (sums and 0 < abs(recorder.loss_sum) < math.inf):
            return None
        if all(np.isfinite(values).all() for values in sums.values()):
            divisor = abs(recorder.loss_sum) * loss_scale
            zeros = {name: np.zeros_like(parameters[name]) for name in names}
            return zeros | {name: values / divisor for name, values in sums.items()}
    return None


def train_with_fixed_gradients(
    train: TrainingFunction, parameters: Parameters, names: Collection[str], random_offset: int
) -> Parameters | None:
    """Return the weights that train reaches and returns under gradients that depend on no data.

    The result is None unless train calls backward. It omits the weights that are not identified.
    Each call of a sampling function first discards random_offset results, so that a seed that train
    sets gives other random numbers.
    """
    probe = _Probe(parameters, names, random_offset)
    trained = probe.run_training(train)
    # Early stopping can return the initial model, which hides the noise of the steps.
    weights = {
        name: np.stack([np.ravel(trained[name]), _export_values(weight).ravel()])
        for name, weight in probe.last_weights.items()
        if name in trained
    }
    return weights if probe.has_backward_pass else None


class _BackwardInterceptor(TorchFunctionMode, StepObserver):
    """Replaces the gradients of the weights in this thread's backward passes."""

    def __init__(self, parameters: Parameters, names: Collection[str]) -> None:
        self._parameters = marked = copy_parameters(parameters)
        # Tensors are identified by their values, so equal ones get distinct first elements.
        for index, name in enumerate(names, 1):
            marked[name].flat[0] += index * _MARKER_STEP * max(1, abs(marked[name].flat[0]))
        self._names_by_values = {marked[name].tobytes(): name for name in names}
        self._stack = ExitStack()
        self._personal_weights: list[torch.Tensor] = []
        self._named_weights: dict[str, torch.Tensor] = {}
        self._initial_values: dict[torch.Tensor, torch.Tensor] = {}

    def run_training(self, train: TrainingFunction) -> Parameters:
        self._stack.callback(self._restore_weights)
        with self._stack, observe_steps(self), self:
            return copy_parameters(train(self._parameters))

    def _restore_weights(self) -> None:
        for weight, initial in self._initial_values.items():
            weight.data.copy_(initial)

    def _replace_gradient(self, name: str | None, gradient: torch.Tensor) -> torch.Tensor:
        """Return the gradient that train receives. name is None for a 16-bit weight."""
        raise NotImplementedError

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
        # An earlier training can have left a gradient.
        weight.grad = None
        if name is not None:
            self._named_weights[name] = weight
        # A 16-bit weight of the task has no name either, because its values are rounded.
        if name is None and weight.element_size() >= 4:
            # train can save a personal weight, so it must stay constant.
            self._personal_weights.append(weight)
            self._stack.enter_context(weight.register_hook(torch.zeros_like))
        else:
            self._stack.enter_context(weight.register_hook(partial(self._replace_gradient, name)))


class _Probe(_BackwardInterceptor):
    def __init__(self, parameters: Parameters, names: Collection[str], random_offset: int) -> None:
        super().__init__(parameters, names)
        self.last_weights: dict[str, torch.Tensor] = {}
        self.has_backward_pass = False
        self._random_offset = random_offset
        self._gradients: dict[torch.Size, torch.Tensor] = {}

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if _is_backward(func):
            self.has_backward_pass = True
            self._register_weights(_list_tensors(args[0]))
            self._copy_weights()
        elif func in _SAMPLING_FUNCTIONS:
            for _ in range(self._random_offset):
                func(*args, **(kwargs or {}))
        return func(*args, **(kwargs or {}))

    def end_step(self, optimizer: torch.optim.Optimizer) -> None:
        self._copy_weights()
        # If train transforms every tensor that it loads, the weights of the task look personal.
        for weight in self._personal_weights if self._named_weights else ():
            weight.data.copy_(self._initial_values[weight])

    def _copy_weights(self) -> None:
        for name, weight in self._named_weights.items():
            self.last_weights[name] = weight.detach().clone()

    def _replace_gradient(self, name: str | None, gradient: torch.Tensor) -> torch.Tensor:
        if gradient.is_sparse:
            return torch.zeros_like(gradient)
        if (shape := gradient.shape) not in self._gradients:
            random = np.random.Generator(np.random.PCG64(0))
            values = random.normal(0, _PROBE_GRADIENT_DEVIATION, shape)
            values.flat[ZERO_GRADIENT_ELEMENTS] = 0
            self._gradients[shape] = torch.tensor(values, dtype=torch.float32, device="cpu")
        return self._gradients[shape].to(gradient, copy=True)


class _Recorder(_BackwardInterceptor):
    """Sums the losses and gradients of this thread's backward passes, at constant weights.

    The training function receives zero gradients. Weight decay and momentum still move the weights,
    so they are restored after each optimizer step and each block without autograd.
    """

    def __init__(self, parameters: Parameters, names: Collection[str], loss_scale: float) -> None:
        super().__init__(parameters, names)
        self.loss_sum = 0.0
        self.gradient_sums: dict[str, Array] = {}
        self._loss_scale = loss_scale
        self._was_autograd_enabled = True

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if torch.is_grad_enabled() and not self._was_autograd_enabled:
            self._restore_weights()
        self._was_autograd_enabled = torch.is_grad_enabled()
        if _is_backward(func):
            losses = _list_tensors(args[0])
            self.loss_sum += sum(loss.sum().item() for loss in losses)
            self._register_weights(losses)
            with torch.enable_grad():
                scaled = [loss * self._loss_scale for loss in losses]
            args = (scaled[0] if func is torch.Tensor.backward else scaled, *args[1:])
        return func(*args, **(kwargs or {}))

    def begin_step(self, optimizer: torch.optim.Optimizer) -> None:
        self._restore_weights()

    def end_step(self, optimizer: torch.optim.Optimizer) -> None:
        self._restore_weights()

    def _replace_gradient(self, name: str | None, gradient: torch.Tensor) -> torch.Tensor:
        if name is not None:
            values = _export_values(gradient)
            with np.errstate(invalid="ignore", over="ignore"):
                self.gradient_sums[name] = self.gradient_sums.get(name, 0) + values
        return torch.zeros_like(gradient)


def _is_backward(func: Any) -> bool:
    return func is torch.Tensor.backward or func is torch.autograd.backward


def _list_tensors(value: Any) -> list[torch.Tensor]:
    items = value if isinstance(value, (list, tuple)) else [value]
    return [item for item in items if isinstance(item, torch.Tensor)]


def _export_values(tensor: torch.Tensor) -> Array:
    return tensor.detach().to_dense().to("cpu", torch.float32).numpy()
