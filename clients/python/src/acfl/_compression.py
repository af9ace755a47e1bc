"""Bounded gzip files, and the compressed reference that docs/encodings.md defines."""

import gzip
import io
import math
import zlib

import numpy as np

from acfl._chacha import SEED_BYTES, generate_batches
from acfl._encoding import Parameters
from acfl._packing import get_bytes
from acfl._safetensors import Array, decode_tensors, encode_tensors
from acfl._signature import BUCKET_PREFIX, WEIGHT_PREFIX
from acfl._task import Task

_SEED_TENSOR = "__sketch_seed__"
_PLANE_COUNT = 4
_MAX_SIGNATURE_SIZE = 1 << 16


def decompress_bytes(compressed: bytes, max_bytes: int, description: str) -> bytes:
    """Return the content of a gzip file. description names it in a ValueError."""
    try:
        with gzip.open(io.BytesIO(compressed)) as file:
            content = file.read(max_bytes + 1)
    except (OSError, EOFError, zlib.error) as error:
        raise ValueError(f"cannot decompress {description}: {error}") from error
    if len(content) > max_bytes:
        raise ValueError(f"{description} decompresses to more than {max_bytes} bytes")
    return content


def expand_reference(task: Task, body: bytes) -> bytes:
    """Convert a compressed reference to the compact form. Return another form unchanged."""
    tensors, _ = decode_tensors(body)
    if _SEED_TENSOR not in tensors:
        return body
    length = task.count_parameters()
    parameters = _decode_planes(tensors, "__parameter_plane__.", length)
    weights = _decode_planes(tensors, "__scale_plane__.", length)
    if not 1 <= task.signature_size <= _MAX_SIGNATURE_SIZE:
        raise ValueError(
            f"signature_size {task.signature_size} is outside [1, {_MAX_SIGNATURE_SIZE}]"
        )
    buckets, start = np.resize(np.arange(task.signature_size, dtype=np.uint16), length), 0
    for values in generate_batches(_decompress_tensor(tensors, _SEED_TENSOR, SEED_BYTES), length):
        # The lowest bit of a value negates its weight.
        weights.view("<u4")[start : start + len(values)] ^= values.astype(np.uint32) << 31
        _shuffle_buckets(buckets, start, values >> 1)
        start += len(values)
    vectors = {"": parameters, WEIGHT_PREFIX: weights, BUCKET_PREFIX: buckets}
    expanded, end = {}, 0
    for schema in task.tensors:
        if schema.trainable:
            begin, end = end, end + math.prod(schema.shape)
            for prefix, vector in vectors.items():
                expanded[prefix + schema.name] = vector[begin:end].reshape(schema.shape)
    return encode_tensors(expanded)


def _shuffle_buckets(buckets: Array, start: int, random_values: Array) -> None:
    """Do the steps of a Fisher-Yates shuffle from index start on, one for each random value.

    A step commutes with all earlier ones of the batch if it is the first to select its other
    index, and that index precedes start. Nearly all do, and are done at once.
    """
    steps = np.arange(start, start + len(random_values), dtype=np.uint64)
    pairs = np.sort((random_values % (steps + 1)) << 32 | steps).astype(np.int64)
    others, indices = pairs >> 32, pairs & 0xFFFFFFFF
    is_first = (np.diff(others, prepend=-1) != 0) & (others < start)
    first_others, first_indices = others[is_first], indices[is_first]
    buckets[first_others], buckets[first_indices] = buckets[first_indices], buckets[first_others]
    view = buckets.data
    for index, other in sorted(
        zip(indices[~is_first].tolist(), others[~is_first].tolist(), strict=True)
    ):
        view[index], view[other] = view[other], view[index]


def _decode_planes(tensors: Parameters, prefix: str, length: int) -> Array:
    planes = np.empty((length, _PLANE_COUNT), np.uint8)
    for index in range(_PLANE_COUNT):
        planes[:, index] = np.frombuffer(
            _decompress_tensor(tensors, f"{prefix}{index}", length), np.uint8
        )
    return planes.view("<f4").reshape(-1)


def _decompress_tensor(tensors: Parameters, name: str, length: int) -> bytes:
    content = decompress_bytes(get_bytes(name, tensors).tobytes(), length, f"tensor {name!r}")
    if len(content) != length:
        raise ValueError(f"tensor {name!r} decompresses to {len(content)} bytes, expected {length}")
    return content
