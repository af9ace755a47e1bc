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

Array = NDArray[Any]

_HEADER_LENGTH_SIZE = 8
_METADATA_KEY = "__metadata__"

_NUMPY_DTYPES: dict[str, np.dtype[Any]] = {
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


def encode_tensors(
    tensors: Mapping[str, Array | BFloat16], metadata: Mapping[str, str] | None = None
) -> bytes:
    """Serialize tensors. The result does not depend on their order."""
    entries = [(name, *_get_storage(name, tensor)) for name, tensor in tensors.items()]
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
    """Return the tensors and the metadata of body. All but BF16 tensors are read-only views."""
    data_start = _HEADER_LENGTH_SIZE + int.from_bytes(body[:_HEADER_LENGTH_SIZE], "little")
    if data_start > len(body):
        raise ValueError(f"safetensors header ends at byte {data_start} of {len(body)}")
    header = json.loads(body[_HEADER_LENGTH_SIZE:data_start])
    metadata = header.pop(_METADATA_KEY, None) or {}
    data = memoryview(body)[data_start:]
    return {name: _decode_tensor(name, entry, data) for name, entry in header.items()}, metadata


def _get_storage(name: str, tensor: Array | BFloat16) -> tuple[str, Array]:
    if isinstance(tensor, BFloat16):
        return "BF16", np.asarray(tensor.bits, order="C")
    dtype = tensor.dtype.newbyteorder("<")
    if dtype not in _DTYPE_NAMES:
        raise ValueError(f"tensor {name!r} has the unsupported dtype {tensor.dtype}")
    return _DTYPE_NAMES[dtype], np.asarray(tensor, dtype=dtype, order="C")


def _decode_tensor(name: str, entry: Mapping[str, Any], data: memoryview) -> Array:
    is_bfloat16 = entry["dtype"] == "BF16"
    dtype = _NUMPY_DTYPES.get("U16" if is_bfloat16 else entry["dtype"])
    if dtype is None:
        raise ValueError(f"tensor {name!r} has the unsupported dtype {entry['dtype']}")
    start, end = entry["data_offsets"]
    if not 0 <= start <= end <= len(data) or end - start != dtype.itemsize * math.prod(
        entry["shape"]
    ):
        raise ValueError(
            f"tensor {name!r} has data_offsets [{start}, {end}], which do not fit its shape "
            f"{entry['shape']} and {len(data)} bytes of data"
        )
    array = np.frombuffer(data[start:end], dtype)
    if is_bfloat16:
        array = np.left_shift(array, 16, dtype=np.uint32).view(np.float32)
    return array.reshape(entry["shape"])
