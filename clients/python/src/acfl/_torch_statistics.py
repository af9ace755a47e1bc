"""Buffers that training derives from a module's weights and data."""

from collections.abc import Callable, Iterable
from functools import partial
from typing import Any

import torch
from torch.nn.modules.batchnorm import _BatchNorm, _NormBase
from torch.nn.utils.parametrizations import _SpectralNorm
from torch.nn.utils.parametrize import ParametrizationList
from torch.nn.utils.spectral_norm import SpectralNorm

from acfl._torch_losses import LossFunction, use_evaluation_mode

_POWER_ITERATION_COUNT = 50


def list_tracking_layers(module: torch.nn.Module) -> list[_NormBase]:
    """Return the BatchNorm and InstanceNorm layers that now update their running statistics."""
    return [
        layer
        for layer in module.modules()
        if isinstance(layer, _NormBase) and layer.training and layer.track_running_stats
    ]


def estimate_statistics(
    module: torch.nn.Module, loss_function: LossFunction, batches: Iterable[Any]
) -> None:
    """Set the statistics of list_tracking_layers(module) to their mean over batches, if any."""
    momenta = {layer: layer.momentum for layer in list_tracking_layers(module)}
    if not momenta:
        return
    with torch.no_grad(), use_evaluation_mode(module):
        try:
            for layer in momenta:
                layer.train()
                if layer.num_batches_tracked is not None:
                    layer.num_batches_tracked.zero_()
            for batch_count, batch in enumerate(batches, 1):
                for layer in momenta:
                    # None makes BatchNorm average its passes, but makes InstanceNorm ignore them.
                    layer.momentum = None if isinstance(layer, _BatchNorm) else 1 / batch_count
                loss_function(module, batch)
        finally:
            for layer, momentum in momenta.items():
                layer.momentum = momentum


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
