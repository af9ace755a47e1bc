"""Arithmetic on a model's tensors."""

from collections.abc import Callable, Collection
from types import FunctionType
from typing import Any, TypeVar
from weakref import WeakSet, WeakValueDictionary

import numpy as np
from numpy.typing import NDArray

from acfl._encoding import Parameters
from acfl._safetensors import Array, BFloat16

# A sample of this size shows at once that a typical float32 tensor is not a 16-bit one,
# or differs from another.
_SAMPLE_SIZE = 64
# A round copies its model for each call of a custom learner. Larger frozen tensors are shared.
_MAX_COPIED_FROZEN_BYTES = 16 << 20

_Function = TypeVar("_Function", bound=Callable[..., Any])

# Arrays are not hashable, so the key is the identity of the value.
_shared_arrays: WeakValueDictionary[int, Array] = WeakValueDictionary()
_read_only_functions: WeakSet[Callable[..., Any]] = WeakSet()


def share_large_arrays(arrays: Collection[Array]) -> None:
    """If arrays are large in total, make them read-only and exempt them from copy_parameters."""
    if sum(values.nbytes for values in arrays) > _MAX_COPIED_FROZEN_BYTES:
        for values in arrays:
            values.flags.writeable = False
            _shared_arrays[id(values)] = values


def is_shared(values: Array) -> bool:
    return id(values) in _shared_arrays


def copy_parameters(parameters: Parameters) -> dict[str, Array]:
    """Return writable copies of all but the shared arrays. Names of one array refer to one copy."""
    originals = dict(parameters)
    distinct = {id(values): values for values in originals.values() if not is_shared(values)}
    copies = {key: np.asarray(values).copy() for key, values in distinct.items()}
    return {name: copies.get(id(values), values) for name, values in originals.items()}


def mark_read_only(function: _Function) -> _Function:
    """Declare that function neither modifies its arguments nor returns memory that it reuses.

    An override has no mark, so it gets copies.
    """
    _read_only_functions.add(function)
    return function


def is_read_only(function: Callable[..., Any]) -> bool:
    function = getattr(function, "__func__", function)
    # Another callable need not be hashable.
    return isinstance(function, FunctionType) and function in _read_only_functions


def isolate_parameters(function: Callable[..., Any], parameters: Parameters) -> Parameters:
    """Return parameters as an argument or a result of function: a copy unless it is read-only."""
    return parameters if is_read_only(function) else copy_parameters(parameters)


def are_equal(first: Array, second: Array) -> bool:
    return first is second or (
        np.array_equal(first.flat[:_SAMPLE_SIZE], second.flat[:_SAMPLE_SIZE])
        and np.array_equal(first, second)
    )


def are_models_equal(first: Parameters, second: Parameters) -> bool:
    return first.keys() == second.keys() and all(
        are_equal(first[key], second[key]) for key in first
    )


def interpolate_parameters(start: Parameters, end: Parameters, fraction: float) -> Parameters:
    """Return start + fraction * (end - start).

    Integer, unchanged and resized tensors, such as a quantization observer's, are those of end.
    """
    result = dict(end)
    for name, values in end.items():
        if (
            values.dtype.kind == "f"
            and values.shape == start[name].shape
            and not are_equal(values, start[name])
        ):
            result[name] = np.asarray((1 - fraction) * start[name] + fraction * values)
    return result


def compute_delta(served: NDArray[np.float32], trained: NDArray[np.float32]) -> NDArray[np.float32]:
    """Return trained minus the values that training started from.

    A 16-bit model starts from served rounded to its format, and usually exports float32, so its
    dtype is unknown here. It is recognized by two facts together: the format holds every trained
    value exactly, and some element differs from served by exactly the rounding error.
    """
    sample = trained.reshape(-1)[:_SAMPLE_SIZE]
    for round_values in (_round_to_bfloat16, _round_to_float16):
        if all(np.array_equal(round_values(values), values) for values in (sample, trained)):
            start = round_values(served)
            if np.any((trained == start) & (start != served)):
                return np.asarray(trained - start)
    return np.asarray(trained - served)


def _round_to_bfloat16(values: NDArray[np.float32]) -> NDArray[np.float32]:
    return BFloat16.from_float32(values).convert_to_float32()


def _round_to_float16(values: NDArray[np.float32]) -> NDArray[np.float32]:
    with np.errstate(over="ignore"):
        return values.astype(np.float16).astype(np.float32)
