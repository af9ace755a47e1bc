"""Mode changes of a module whose eval() would merge an adapter into a frozen weight."""

import copy
from collections.abc import Iterable
from contextlib import AbstractContextManager, ExitStack, nullcontext
from enum import Enum, auto
from functools import partial
from typing import Any
from weakref import WeakKeyDictionary

import torch
from torch.nn import functional
from torch.overrides import TorchFunctionMode

_CHECKSUM_BLOCK_ELEMENTS = 1 << 18
_DROPOUT_FUNCTIONS = (
    *(functional.dropout, functional.dropout1d, functional.dropout2d, functional.dropout3d),
    *(functional.alpha_dropout, functional.feature_alpha_dropout),
)


class _ModeEffect(Enum):
    """The tensors in which a layer's own train or eval method stores its trainable weights."""

    NONE = auto()
    PARAMETERS = auto()
    OTHER_TENSORS = auto()


_probe_results: WeakKeyDictionary[torch.nn.Module, _ModeEffect] = WeakKeyDictionary()


def set_mode_without_merging(module: torch.nn.Module, is_training: bool) -> None:
    """Call module.train() or module.eval(), but skip each override that merges or caches a weight.

    Such an override stops the gradient of that weight.
    """
    with ExitStack() as stack:
        # Descendants come first, so that the probe of a layer shows only its own effect.
        for layer in reversed(list(module.modules())):
            if (effect := _get_mode_effect(layer)) is _ModeEffect.NONE:
                continue
            set_mode, attributes = partial(_set_mode, layer, effect), vars(layer)
            for name, method in (("train", set_mode), ("eval", partial(set_mode, False))):
                if name not in attributes:
                    attributes[name] = method
                    stack.callback(attributes.pop, name)
        _call_mode_method(module, is_training)


def disable_remaining_dropout(module: torch.nn.Module) -> AbstractContextManager[object]:
    """Turn off the dropout of the layers that set_mode_without_merging leaves in training mode."""
    effects = map(_probe_results.get, module.modules())
    return _DropoutDisabler() if _ModeEffect.OTHER_TENSORS in effects else nullcontext()


class _DropoutDisabler(TorchFunctionMode):
    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if func in _DROPOUT_FUNCTIONS:
            kwargs = {**kwargs, "training": False}
        return func(*args, **(kwargs or {}))


def _call_mode_method(module: torch.nn.Module, is_training: bool) -> object:
    return module.train(True) if is_training else module.eval()


def _set_mode(layer: torch.nn.Module, effect: _ModeEffect, mode: bool = True) -> torch.nn.Module:
    # In evaluation mode, forward can read a tensor that only the skipped override computes.
    if effect is not _ModeEffect.OTHER_TENSORS:
        layer.training = mode
    for child in layer.children():
        child.train(mode)
    return layer


def _get_mode_effect(layer: torch.nn.Module) -> _ModeEffect:
    if (type(layer).train, type(layer).eval) == (torch.nn.Module.train, torch.nn.Module.eval):
        return _ModeEffect.NONE
    if len({weight.requires_grad for weight in layer.parameters()}) < 2:
        return _ModeEffect.NONE
    if layer not in _probe_results:
        try:
            _probe_results[layer] = _measure_mode_effect(layer)
        except Exception:
            # A layer whose probe fails may still merge.
            _probe_results[layer] = _ModeEffect.PARAMETERS
    return _probe_results[layer]


def _create_probe(module: torch.nn.Module, seed: int) -> torch.nn.Module:
    """Return a copy of module whose trainable weights are random, because a new adapter is zero.

    Its frozen weights are ones, with one storage for each shape and type. It shares with module
    the attributes that cannot be copied, such as a lock.
    """
    generator = torch.Generator().manual_seed(seed)
    replacements: dict[int, Any] = {}
    frozen_values: dict[object, torch.Tensor] = {}
    for weight in module.parameters():
        if weight.requires_grad:
            values = torch.ones_like(weight, device="cpu").normal_(generator=generator)
        elif (key := (weight.shape, weight.dtype, weight.layout, type(weight))) in frozen_values:
            values = frozen_values[key]
        else:
            values = frozen_values[key] = torch.ones_like(weight, device="cpu")
        replacements[id(weight)] = torch.nn.Parameter(values, weight.requires_grad)
    members = (*module.modules(), *module.parameters(), *module.buffers())
    memo = {id(member): member for member in members}
    for value in _list_attributes(module):
        try:
            copy.deepcopy(value, dict(memo))
        except Exception:
            replacements[id(value)] = value
    return copy.deepcopy(module, replacements)


def _measure_mode_effect(layer: torch.nn.Module) -> _ModeEffect:
    other_checksums: tuple[list[object], ...] = ([], [])
    for seed, checksums in enumerate(other_checksums):
        probe = _create_probe(layer, seed)
        parameter_checksums = _compute_checksums(probe.parameters())
        is_merging = False
        # The probe ends in its initial mode, because it can share attributes with the original.
        for is_training in (not probe.training, probe.training):
            _call_mode_method(probe, is_training)
            is_merging |= _compute_checksums(probe.parameters()) != parameter_checksums
            checksums.append(_compute_checksums((*probe.buffers(), *_list_attributes(probe))))
        if is_merging:
            return _ModeEffect.PARAMETERS
        # This frees its memory before the next probe is allocated.
        del probe
    # A tensor that is equal in both probes, such as a dropout rate, holds no trainable weight.
    first, second = other_checksums
    return _ModeEffect.NONE if first == second else _ModeEffect.OTHER_TENSORS


def _list_attributes(module: torch.nn.Module) -> list[object]:
    return [value for layer in module.modules() for value in vars(layer).values()]


def _compute_checksums(values: Iterable[object]) -> tuple[str, ...]:
    return tuple(
        # A NaN equals itself as a string. A plain sum is constant for normalized values.
        repr(block.cpu().cumsum(0, dtype=torch.float64).sum().item())
        for value in values
        if isinstance(value, torch.Tensor)
        for block in torch.split(value.detach().to_dense().flatten(), _CHECKSUM_BLOCK_ELEMENTS)
    )
