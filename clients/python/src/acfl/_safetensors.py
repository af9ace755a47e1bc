"""The safetensors container format.

    | header length: uint64, little-endian | header: JSON | tensor data |

The official library's NumPy interface neither reads BF16 nor returns the metadata of an
in-memory file, and the protocol needs both. The tests check this module against that library.
"""

import json
import math
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from acfl._errors import AcflError

Array = NDArray[Any]

_HEADER_LENGTH_SIZE = 8
_METADATA_KEY = "__metadata__"

_NUMPY_DTYPES: dict[str, np.dtype[Any]] = {
    "C64": np.dtype("<c8"),
    "F64": np.dtype("<f8"),
    "F32": np.dtype("<f4"),
    "F16": np.dtype("<f2"),
    "I64": np.dtype("<i8"),
    "I32": np.dtype("<i4"),
    "I16": np.dtype("<i2"),
    "I8": np.dtype("i1"),
    "U64": np.dtype("<u8"),
    "U32": np.dtype("<u4"),
    "U16": np.dtype("<u2"),
    "U8": np.dtype("u1"),
    "BOOL": np.dtype("?"),
}
_DTYPE_NAMES = {dtype: name for name, dtype in _NUMPY_DTYPES.items()}


def _tabulate_float8(
    mantissa_bits: int, exponent_bias: int, special_values: Mapping[int, float]
) -> NDArray[np.float32]:
    """Return the value of each of the 256 codes of a signed 8-bit floating-point format."""
    exponents, mantissas = np.divmod(np.arange(128), 1 << mantissa_bits)
    significands = (exponents > 0) + mantissas / (1 << mantissa_bits)
    magnitudes = significands * 2.0 ** (np.maximum(exponents, 1) - exponent_bias)
    table: NDArray[np.float32] = np.concatenate([magnitudes, -magnitudes], dtype=np.float32)
    table[list(special_values)] = list(special_values.values())
    return table


# NumPy has no 8-bit floats. Like BF16 they are decoded as float32, which holds each value exactly.
_FLOAT8_TABLES: dict[str, NDArray[np.float32]] = {
    "F8_E4M3": _tabulate_float8(3, 7, {0x7F: math.nan, 0xFF: math.nan}),
    "F8_E4M3FNUZ": _tabulate_float8(3, 8, {0x80: math.nan}),
    "F8_E5M2FNUZ": _tabulate_float8(2, 16, {0x80: math.nan}),
    "F8_E5M2": (np.arange(256, dtype=np.uint16) << 8).view(np.float16).astype(np.float32),
    "F8_E8M0": np.append(2.0 ** np.arange(-127, 128), math.nan).astype(np.float32),
}
_STORAGE_DTYPE_NAMES = {"BF16": "U16", **dict.fromkeys(_FLOAT8_TABLES, "U8")}


@dataclass(frozen=True)
class BFloat16:
    """A tensor to be stored as BF16, which NumPy has no dtype for. It is decoded as float32."""

    bits: NDArray[np.uint16]

    @classmethod
    def from_float32(cls, values: NDArray[np.float32]) -> "BFloat16":
        """Round values, which must not contain NaN, to the nearest BF16, ties to even."""
        bits = values.reshape(-1).view(np.uint32)
        rounded = bits >> 16
        rounded &= 1
        rounded += 0x7FFF
        rounded += bits
        rounded >>= 16
        return cls(rounded.astype("<u2").reshape(values.shape))

    def convert_to_float32(self) -> NDArray[np.float32]:
        """Return the exact values."""
        return np.asarray(np.left_shift(self.bits, 16, dtype=np.uint32)).view(np.float32)


def preserve_bfloat16(tensor: Array | BFloat16) -> Array | BFloat16:
    """Wrap a bfloat16 array of ml_dtypes, which convert_array would widen."""
    is_bfloat16 = str(getattr(tensor, "dtype", "")) == "bfloat16"
    return BFloat16(np.asarray(tensor).view(np.uint16)) if is_bfloat16 else tensor


def convert_array(name: str, tensor: Any) -> Array:
    """Return tensor as a NumPy array. Types of ml_dtypes, such as bfloat16, are widened exactly."""
    try:
        values = np.asarray(tensor)
    except (RuntimeError, TypeError, ValueError) as error:
        raise ValueError(f"tensor {name!r} is not convertible to an array: {error}") from error
    if values.dtype.newbyteorder("<") in _DTYPE_NAMES:
        return values
    for dtype in (np.int8, np.float32):
        if np.can_cast(values.dtype, dtype):
            return values.astype(dtype)
    raise ValueError(f"tensor {name!r} has the unsupported dtype {values.dtype}")


def encode_tensors(
    tensors: Mapping[str, Array | BFloat16], metadata: Mapping[str, str] | None = None
) -> bytes:
    """Serialize tensors. The result does not depend on their order."""
    entries = [(name, *get_storage(name, tensor)) for name, tensor in tensors.items()]
    # Wider elements come first, so that every tensor is aligned without padding.
    entries.sort(key=lambda entry: (-entry[2].itemsize, entry[0]))
    header: dict[str, Any] = {_METADATA_KEY: dict(sorted(metadata.items()))} if metadata else {}
    offset = 0
    for name, dtype_name, array in entries:
        header[name] = {
            "dtype": dtype_name,
            "shape": array.shape,
            "data_offsets": [offset, offset + array.nbytes],
        }
        offset += array.nbytes
    encoded_header = json.dumps(header, separators=(",", ":")).encode()
    encoded_header += b" " * (-len(encoded_header) % 8)
    return b"".join(
        [
            len(encoded_header).to_bytes(_HEADER_LENGTH_SIZE, "little"),
            encoded_header,
            *(array.reshape(-1).view(np.uint8).data for _, _, array in entries),
        ]
    )


def decode_tensors(body: bytes) -> tuple[dict[str, Array], dict[str, str]]:
    """Return the tensors and the metadata of body. Those with a NumPy dtype are read-only views."""
    entries, metadata, data = _parse_header(body)
    return {name: _decode_tensor(name, entry, data) for name, entry in entries.items()}, metadata


def is_truncated(body: bytes) -> bool:
    """Report whether body lacks a part of its header, or of the data that the header declares."""
    try:
        entries, _, data = _parse_header(body)
    except ValueError:
        return True
    return any(entry["data_offsets"][1] > len(data) for entry in entries.values())


def _parse_header(body: bytes) -> tuple[dict[str, Any], dict[str, str], memoryview]:
    """Return the tensor entries, the metadata and the data section."""
    data_start = _HEADER_LENGTH_SIZE + int.from_bytes(body[:_HEADER_LENGTH_SIZE], "little")
    if data_start > len(body):
        raise ValueError(f"safetensors header ends at byte {data_start} of {len(body)}")
    entries = json.loads(body[_HEADER_LENGTH_SIZE:data_start])
    metadata = (entries.pop(_METADATA_KEY, None) or {}) if isinstance(entries, dict) else None
    if not isinstance(metadata, dict):
        raise ValueError("the safetensors header or its metadata is not a JSON object")
    return entries, metadata, memoryview(body)[data_start:]


def get_storage(name: str, tensor: Array | BFloat16) -> tuple[str, Array]:
    """Return the safetensors type of tensor, and an array whose bytes are its data."""
    if isinstance(tensor, BFloat16):
        return "BF16", np.asarray(tensor.bits, order="C")
    values = convert_array(name, tensor)
    dtype = values.dtype.newbyteorder("<")
    return _DTYPE_NAMES[dtype], np.asarray(values, dtype=dtype, order="C")


def _decode_tensor(name: str, entry: Mapping[str, Any], data: memoryview) -> Array:
    dtype_name = entry["dtype"]
    dtype = _NUMPY_DTYPES.get(_STORAGE_DTYPE_NAMES.get(dtype_name, dtype_name))
    if dtype is None:
        # A ValueError would mark the reply as damaged in transit, and cause a retry.
        raise AcflError(f"tensor {name!r} has the unsupported dtype {dtype_name}")
    start, end = entry["data_offsets"]
    if not 0 <= start <= end <= len(data) or end - start != dtype.itemsize * math.prod(
        entry["shape"]
    ):
        raise ValueError(
            f"tensor {name!r} has data_offsets [{start}, {end}], which do not fit its shape "
            f"{entry['shape']} and {len(data)} bytes of data"
        )
    array = np.frombuffer(data[start:end], dtype)
    if dtype_name in _FLOAT8_TABLES:
        array = _FLOAT8_TABLES[dtype_name][array]
    elif dtype_name == "BF16":
        array = BFloat16(array).convert_to_float32()
    return array.reshape(entry["shape"])
