"""Bounded gzip files, and the compressed reference that docs/encodings.md defines."""

import gzip
import io
import math
import zlib
from array import array
from itertools import cycle

import numpy as np

from acfl._chacha import SEED_BYTES, generate_values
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
    scales = _decode_planes(tensors, "__scale_plane__.", length)
    random_values = generate_values(_decompress_tensor(tensors, _SEED_TENSOR, SEED_BYTES), length)
    vectors = {
        "": parameters,
        WEIGHT_PREFIX: np.where(random_values & 1, -scales, scales),
        BUCKET_PREFIX: _shuffle_buckets(random_values >> 1, task.signature_size),
    }
    expanded, end = {}, 0
    for schema in task.tensors:
        if schema.trainable:
            begin, end = end, end + math.prod(schema.shape)
            for prefix, vector in vectors.items():
                expanded[prefix + schema.name] = vector[begin:end].reshape(schema.shape)
    return encode_tensors(expanded)


def _shuffle_buckets(random_values: Array, signature_size: int) -> Array:
    if not 1 <= signature_size <= _MAX_SIGNATURE_SIZE:
        raise ValueError(f"signature_size {signature_size} is outside [1, {_MAX_SIGNATURE_SIZE}]")
    other_indices = random_values % np.arange(1, len(random_values) + 1, dtype=np.uint64)
    buckets = array("H", bytes(2 * len(random_values)))
    for index, (other, bucket) in enumerate(zip(other_indices.data, cycle(range(signature_size)))):
        buckets[index] = buckets[other]
        buckets[other] = bucket
    return np.frombuffer(buckets, np.uint16)


def _decode_planes(tensors: Parameters, prefix: str, length: int) -> Array:
    planes = [
        np.frombuffer(_decompress_tensor(tensors, f"{prefix}{index}", length), np.uint8)
        for index in range(_PLANE_COUNT)
    ]
    return np.stack(planes, axis=1).view("<f4").reshape(-1)


def _decompress_tensor(tensors: Parameters, name: str, length: int) -> bytes:
    content = decompress_bytes(get_bytes(name, tensors).tobytes(), length, f"tensor {name!r}")
    if len(content) != length:
        raise ValueError(f"tensor {name!r} decompresses to {len(content)} bytes, expected {length}")
    return content
