"""Mode changes of a module whose eval() would merge an adapter into a frozen weight."""

import copy
from collections.abc import Iterable
from contextlib import ExitStack
from enum import Enum, auto
from functools import partial
from typing import Any
from weakref import WeakKeyDictionary

import torch


class _ModeEffect(Enum):
    """The tensors that a layer's own train or eval method changes."""

    NONE = auto()
    PARAMETERS = auto()
    OTHER_TENSORS = auto()


_probe_results: WeakKeyDictionary[torch.nn.Module, _ModeEffect] = WeakKeyDictionary()


def set_mode_without_merging(module: torch.nn.Module, is_training: bool) -> None:
    """Call module.train() or module.eval(), but skip each override that changes a tensor.

    Such an override can merge an adapter, which stops its gradient.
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


def _call_mode_method(module: torch.nn.Module, is_training: bool) -> None:
    if is_training:
        module.train(True)
    else:
        module.eval()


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
            _probe_results[layer] = _measure_mode_effect(_create_probe(layer))
        except Exception:
            # A layer whose probe fails may still merge.
            _probe_results[layer] = _ModeEffect.PARAMETERS
    return _probe_results[layer]


def _create_probe(module: torch.nn.Module) -> torch.nn.Module:
    """Return a copy of module whose parameters are ones, because a new adapter is zero.

    It shares the attributes that cannot be copied, such as a lock.
    """
    replacements: dict[int, Any] = {
        id(weight): torch.nn.Parameter(torch.ones_like(weight, device="cpu"), weight.requires_grad)
        for weight in module.parameters()
    }
    members = (*module.modules(), *module.parameters(), *module.buffers())
    memo = {id(member): member for member in members}
    for value in _list_attributes(module):
        try:
            copy.deepcopy(value, dict(memo))
        except Exception:
            replacements[id(value)] = value
    return copy.deepcopy(module, replacements)


def _measure_mode_effect(probe: torch.nn.Module) -> _ModeEffect:
    parameter_checksums, other_checksums = set(), set()
    # The probe ends in its initial mode, because it can share attributes with the original.
    for is_training in (not probe.training, probe.training):
        parameter_checksums.add(_compute_checksums(probe.parameters()))
        other_checksums.add(_compute_checksums((*probe.buffers(), *_list_attributes(probe))))
        _call_mode_method(probe, is_training)
    if len(parameter_checksums) > 1:
        return _ModeEffect.PARAMETERS
    return _ModeEffect.OTHER_TENSORS if len(other_checksums) > 1 else _ModeEffect.NONE


def _list_attributes(module: torch.nn.Module) -> list[object]:
    return [value for layer in module.modules() for value in vars(layer).values()]


def _compute_checksums(values: Iterable[object]) -> tuple[str, ...]:
    return tuple(
        # A NaN equals itself as a string.
        repr(value.detach().cpu().sum(dtype=torch.float64).item())
        for value in values
        if isinstance(value, torch.Tensor)
    )
