"""The wire encodings of trainable tensors."""

from collections.abc import Mapping
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from acfl._safetensors import Array, BFloat16

Encoding = Literal["f32", "f16", "bf16", "i8", "packed"]
Parameters = Mapping[str, Array]
"""A model's tensors by name."""

_SIGNATURE_TENSOR = "__signature__"
SCALE_PREFIX = "__scale__."
_MAX_INT8 = 127
# A shorter row does not repay the four bytes of its own scale.
_MIN_SCALED_ROW_LENGTH = 16
# This share of normal variates rounds to zero when rounding adds 3% to their variance.
_MAX_ZEROED_SHARE = 0.25


def encode_values(
    name: str, values: NDArray[np.float32], encoding: Encoding
) -> dict[str, Array | BFloat16]:
    """Return the wire tensors that represent the finite tensor values, without packing."""
    if encoding == "f32":
        return {name: values}
    if encoding == "f16":
        is_in_range = np.abs(values).max(initial=0) <= np.finfo(np.float16).max
        return {name: _convert_to_float16(values) if is_in_range else values}
    if encoding == "bf16":
        return {name: BFloat16.from_float32(values)}
    return _quantize_to_int8(name, values)


def encode_signature(
    signature: NDArray[np.float32], encoding: Encoding
) -> dict[str, Array | BFloat16]:
    """Return the wire tensors of signature: I8 for "i8" and "packed", and otherwise F32.

    A signature also stays F32 if a few outliers would set its I8 scale, or if it is not finite,
    because quantization would hide a NaN from the cluster's validation.
    """
    if encoding in ("i8", "packed") and np.isfinite(signature).all():
        magnitudes = np.abs(signature[signature != 0])
        half_scale = magnitudes.max(initial=0) / (2 * _MAX_INT8)
        if np.count_nonzero(magnitudes <= half_scale) <= _MAX_ZEROED_SHARE * len(magnitudes):
            return _quantize_to_int8(_SIGNATURE_TENSOR, signature)
    return {_SIGNATURE_TENSOR: signature}


def _convert_to_float16(values: NDArray[np.float32]) -> NDArray[np.float16]:
    limits = np.finfo(np.float16)
    # NumPy raises the underflow flag for each inexact subnormal result, which makes converting a
    # typical delta 20 times slower. Multiples of the smallest subnormal convert exactly.
    rounded = values.reshape(-1) / np.float32(limits.smallest_subnormal)
    np.rint(rounded, out=rounded)
    rounded *= limits.smallest_subnormal
    return rounded.astype(np.float16).reshape(values.shape)


def _quantize_to_int8(name: str, values: NDArray[np.float32]) -> dict[str, Array | BFloat16]:
    has_row_scales = values.ndim > 1 and values.size >= _MIN_SCALED_ROW_LENGTH * len(values) > 0
    rows = values.reshape(len(values) if has_row_scales else 1, -1)
    scales = np.abs(rows).max(axis=1, initial=0) / np.float32(_MAX_INT8)
    # The floor keeps the reciprocal finite for a row of zeros or subnormal values.
    scales = np.maximum(scales, np.finfo(np.float32).tiny)
    quantized = rows * (1 / scales)[:, None]
    np.rint(quantized, out=quantized)
    return {name: quantized.astype(np.int8).reshape(values.shape), SCALE_PREFIX + name: scales}


def decode_values(name: str, tensors: Parameters) -> NDArray[np.float32]:
    """Return the float32 values of the trainable tensor name, in any encoding."""
    values = tensors[name]
    if values.dtype == np.int8:
        scales = tensors[SCALE_PREFIX + name].reshape(-1, 1)
        rows = np.multiply(values.reshape(len(scales), -1), scales, dtype=np.float32)
        values = rows.reshape(values.shape)
    if values.dtype not in (np.float32, np.float16):
        raise ValueError(f"tensor {name!r} has dtype {values.dtype}, expected F32, F16, BF16 or I8")
    values = values.astype(np.float32, copy=False)
    if not np.isfinite(values).all():
        raise ValueError(f"tensor {name!r} has a value that is not finite")
    return values
