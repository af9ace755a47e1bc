"""Recognition of modules whose eval() merges an adapter into a frozen weight."""

import copy
from collections.abc import Iterator
from weakref import WeakKeyDictionary

import torch

_probe_results: WeakKeyDictionary[torch.nn.Module, bool] = WeakKeyDictionary()


def find_subtrees_without_adapters(module: torch.nn.Module) -> Iterator[torch.nn.Module]:
    """Yield the largest submodules whose eval() merges no adapter, which stops its gradient."""
    if _can_merge_adapter(module):
        for child in module.children():
            yield from find_subtrees_without_adapters(child)
    else:
        yield module


def _can_merge_adapter(module: torch.nn.Module) -> bool:
    if not any(
        (type(layer).train, type(layer).eval) != (torch.nn.Module.train, torch.nn.Module.eval)
        and len({weight.requires_grad for weight in layer.parameters()}) == 2
        for layer in module.modules()
    ):
        return False
    if module not in _probe_results:
        try:
            _probe_results[module] = _does_mode_change_tensors(module)
        except Exception:
            # A module that cannot be copied, or whose copy fails, may still merge.
            _probe_results[module] = True
    return _probe_results[module]


def _does_mode_change_tensors(module: torch.nn.Module) -> bool:
    """Switch the mode of a copy whose parameters are ones, because a new adapter is zero."""
    replacements = {
        id(weight): torch.nn.Parameter(torch.ones_like(weight, device="cpu"), weight.requires_grad)
        for weight in module.parameters()
    }
    probe = copy.deepcopy(module, replacements)
    checksums = _compute_checksums(probe)
    if probe.training:
        probe.eval()
    else:
        probe.train()
    return _compute_checksums(probe) != checksums


def _compute_checksums(module: torch.nn.Module) -> list[str]:
    attributes = (value for layer in module.modules() for value in vars(layer).values())
    return [
        # A NaN equals itself as a string.
        repr(value.detach().cpu().sum(dtype=torch.float64).item())
        for value in (*module.parameters(), *module.buffers(), *attributes)
        if isinstance(value, torch.Tensor)
    ]
