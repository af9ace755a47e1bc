"""Buffers that training derives from a module's weights and data."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import Any

import torch
from torch.nn.modules.batchnorm import _BatchNorm, _NormBase
from torch.nn.utils.parametrizations import _SpectralNorm
from torch.nn.utils.parametrize import ParametrizationList
from torch.nn.utils.spectral_norm import SpectralNorm

from acfl._torch_losses import LossFunction, use_evaluation_mode

_POWER_ITERATION_COUNT = 50
_NORMALIZATION_ATTRIBUTES = (
    *("running_mean", "running_var", "num_batches_tracked"),
    *("momentum", "track_running_stats"),
)


def list_tracking_layers(module: torch.nn.Module) -> list[Any]:
    """Return the BatchNorm and InstanceNorm layers that now update their running statistics."""
    return [
        layer
        for layer in module.modules()
        if _is_normalization_layer(layer) and layer.training and layer.track_running_stats
    ]


def list_derived_buffers(layers: Iterable[Any]) -> set[torch.Tensor]:
    """Return what estimate_statistics and update_spectral_norms write in layers, in training."""
    buffers = set()
    for layer in layers:
        if _is_normalization_layer(layer) and layer.track_running_stats:
            buffers |= {layer.running_mean, layer.running_var}
        if isinstance(layer, _SpectralNorm):
            buffers.update(layer.buffers())
        for hook in layer._forward_pre_hooks.values():
            if isinstance(hook, SpectralNorm):
                buffers.update(getattr(layer, hook.name + suffix) for suffix in ("_u", "_v"))
    return buffers


def list_training_layers(module: torch.nn.Module) -> list[torch.nn.Module]:
    # torch.jit.freeze removes the attribute.
    return [layer for layer in module.modules() if getattr(layer, "training", False)]


def _is_normalization_layer(layer: torch.nn.Module) -> bool:
    if isinstance(layer, torch.jit.ScriptModule):
        return all(hasattr(layer, name) for name in _NORMALIZATION_ATTRIBUTES)
    return isinstance(layer, _NormBase)


def estimate_statistics(
    module: torch.nn.Module, loss_function: LossFunction, batches: Iterable[Any]
) -> None:
    """Set the statistics of list_tracking_layers(module) to their mean over batches, if any."""
    if not (layers := list_tracking_layers(module)):
        return
    momenta = {
        layer: layer.momentum for layer in layers if not isinstance(layer, torch.jit.ScriptModule)
    }
    averages = [_ScriptedLayerAverage(layer) for layer in layers if layer not in momenta]
    call_averages = {
        layer: _CallAverage(layer) for layer in momenta if not isinstance(layer, _BatchNorm)
    }
    with torch.no_grad(), use_evaluation_mode(module), ExitStack() as hooks:
        try:
            for layer in momenta:
                # None makes BatchNorm average its passes, but makes InstanceNorm ignore them.
                layer.momentum = None if isinstance(layer, _BatchNorm) else 1.0
            for layer, call_average in call_averages.items():
                hooks.enter_context(layer.register_forward_hook(call_average.record_call))
            for layer in layers:
                layer.train()
                if layer.num_batches_tracked is not None:
                    layer.num_batches_tracked.zero_()
            for batch in batches:
                with ExitStack() as stack:
                    for average in averages:
                        stack.enter_context(average.record_batch())
                    loss_function(module, batch)
                for layer, call_average in call_averages.items():
                    call_average.record_unhooked_call(layer)
        finally:
            for layer, momentum in momenta.items():
                layer.momentum = momentum


class _CallAverage:
    """Averages the statistics of an InstanceNorm with momentum 1 over its calls in training mode.

    The state is in tensors, because torch.compile recompiles for each value of a Python number.
    """

    def __init__(self, layer: Any) -> None:
        self._mean, self._variance = layer.running_mean.clone(), layer.running_var.clone()
        self._call_count = torch.zeros((), dtype=torch.int64, device=self._mean.device)

    def record_call(self, layer: Any, inputs: Any = None, output: Any = None) -> None:
        """Replace the statistics of the latest call of layer with the mean over its calls."""
        if layer.training:
            weight = self._call_count.add_(1).reciprocal().to(self._mean.dtype)
            layer.running_mean.copy_(self._mean.lerp_(layer.running_mean, weight))
            layer.running_var.copy_(self._variance.lerp_(layer.running_var, weight))

    def record_unhooked_call(self, layer: Any) -> None:
        """Record the latest direct call of layer.forward, if any, since it runs no hook."""
        if not (layer.running_mean.equal(self._mean) and layer.running_var.equal(self._variance)):
            self.record_call(layer)


class _ScriptedLayerAverage:
    """Averages the batch statistics of a TorchScript layer, whose momentum is a constant."""

    def __init__(self, layer: Any) -> None:
        self._layer = layer
        self._total_call_count = 0

    @contextmanager
    def record_batch(self) -> Iterator[None]:
        """Add the block's forward passes to the mean that the layer's running statistics hold."""
        layer = self._layer
        averages = {buffer: buffer.clone() for buffer in (layer.running_mean, layer.running_var)}
        for buffer in averages:
            buffer.zero_()
        initial_version = layer.running_mean._version
        try:
            yield
            if layer.num_batches_tracked:
                call_count = max(1, int(layer.num_batches_tracked) - self._total_call_count)
            else:
                # InstanceNorm does not count its calls, but each one writes running_mean once.
                call_count = max(1, layer.running_mean._version - initial_version)
            if any(buffer.any() for buffer in averages):
                self._total_call_count += call_count
                fraction = call_count / self._total_call_count
                # The moving average has scaled the batch's statistics by weight.
                momentum = layer.momentum
                weight = fraction if momentum is None else 1 - (1 - momentum) ** call_count
                for buffer, average in averages.items():
                    average.lerp_(buffer / weight, fraction)
        finally:
            for buffer, average in averages.items():
                buffer.copy_(average)


def update_spectral_norms(module: torch.nn.Module) -> None:
    """Fit the power-iteration vectors of each spectral norm in training mode to its weight."""
    for layer in module.modules():
        if not layer.training:
            continue
        if isinstance(layer, ParametrizationList):
            for norm in layer:
                # The norm of a vector needs no iteration, and lacks the attribute.
                if isinstance(norm, _SpectralNorm) and hasattr(norm, "n_power_iterations"):
                    _run_power_iterations(norm, layer)
        for hook in layer._forward_pre_hooks.values():
            if isinstance(hook, SpectralNorm):
                _run_power_iterations(hook, partial(hook.compute_weight, layer, True))


def _run_power_iterations(norm: Any, compute_weight: Callable[[], object]) -> None:
    original_count, norm.n_power_iterations = norm.n_power_iterations, _POWER_ITERATION_COUNT
    try:
        with torch.no_grad():
            compute_weight()
    finally:
        norm.n_power_iterations = original_count
