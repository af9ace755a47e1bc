"""Packed tensors, which docs/encodings.md defines: blocks of small integers with one scale each."""

import math
from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from acfl._encoding import SCALE_PREFIX, Parameters, decode_values
from acfl._safetensors import Array, BFloat16

MIN_PACKED_LENGTH = 8192
"""Smaller tensors are sensitive, and a negligible share of the bytes."""

_PACKED_PREFIX = "__packed__."
_LIMITS_PREFIX = "__limits__."
_ADDS_BASE_PREFIX = "__adds_base__."
_DIGIT_COUNT_BY_LIMIT = {1: 5, 2: 3, 7: 2, 127: 1}
_LIMITS = np.array(list(_DIGIT_COUNT_BY_LIMIT))
# Up to these priorities, the first three limits minimize the variance plus the price of the bits.
_MAX_PRIORITIES = (1.3, 2.6, 15)
_MIN_BLOCK_LENGTH, _DEFAULT_BLOCK_LENGTH, _MAX_BLOCK_LENGTH = 32, 128, 1024
# The variance that rounding may add, relative to the weighted sum of squares of the deltas.
_MAX_NOISE_SHARE = 0.15
_MIN_MAGNITUDE = 1e-18
# The temporary arrays of this many values stay in the cache.
_BATCH_LENGTH = 1 << 16
_MAX_GAIN_EXPONENT, _GAIN_SEARCH_STEP_COUNT = 64, 13


def is_packed(name: str, tensors: Parameters) -> bool:
    return _PACKED_PREFIX + name in tensors


def unpack_values(
    name: str, tensors: Parameters, length: int, base: Array | None = None
) -> NDArray[np.float32]:
    """Return the flattened tensor name. base is added to the blocks that are marked for it."""
    limits, data = (
        get_bytes(prefix + name, tensors) for prefix in (_LIMITS_PREFIX, _PACKED_PREFIX)
    )
    scales = decode_values(SCALE_PREFIX + name, tensors).reshape(-1)
    block_length = math.ceil(length / max(len(limits), 1))
    if math.ceil(length / block_length) != len(limits):
        raise ValueError(f"tensor {name!r} has {len(limits)} blocks for {length} values")
    if not np.isin(limits, (0, *_LIMITS)).all():
        raise ValueError(f"tensor {name!r} has a limit other than 0, 1, 2, 7 and 127")
    if len(scales) != (block_count := np.count_nonzero(limits)):
        raise ValueError(f"tensor {name!r} has {len(scales)} scales, expected {block_count}")
    byte_counts = {
        limit: _count_bytes(np.flatnonzero(limits == limit), length, block_length, digit_count)
        for limit, digit_count in _DIGIT_COUNT_BY_LIMIT.items()
    }
    if len(data) != (total_bytes := sum(byte_counts.values())):
        raise ValueError(f"tensor {name!r} has {len(data)} bytes, expected {total_bytes}")
    blocks = np.zeros((len(limits), block_length), np.float32)
    for limit, digit_count in _DIGIT_COUNT_BY_LIMIT.items():
        indices, radix = np.flatnonzero(limits == limit), 2 * limit + 1
        table = np.arange(256)[:, None] // radix ** np.arange(digit_count) % radix - limit
        encoded = np.zeros((len(indices), math.ceil(block_length / digit_count)), np.uint8)
        byte_count = byte_counts[limit]
        encoded.reshape(-1)[:byte_count] = data[:byte_count]
        integers = table.astype(np.float32).take(encoded, axis=0)
        integers = integers.reshape(len(indices), encoded.shape[1] * digit_count)
        blocks[indices] = integers[:, :block_length] * scales[: len(indices), None]
        data, scales = data[byte_count:], scales[len(indices) :]
    values = blocks.reshape(-1)[:length]
    if base is not None:
        adds_base = get_bytes(_ADDS_BASE_PREFIX + name, tensors).reshape(len(limits)) != 0
        values += base * np.repeat(adds_base, block_length)[:length]
    return values


def pack_unbiased(deltas: Mapping[str, NDArray[np.float32]]) -> dict[str, Array | BFloat16]:
    """Return wire tensors whose expectation equals deltas, which must be finite.

    They have the fewest bits that keep the added variance within _MAX_NOISE_SHARE. A large block
    gets more levels. A small one is sent with some probability, and divided by that probability.
    """
    if not deltas:
        return {}
    blocks = {name: _Blocks(delta) for name, delta in deltas.items()}
    low, high = -float(_MAX_GAIN_EXPONENT), float(_MAX_GAIN_EXPONENT)
    for _ in range(_GAIN_SEARCH_STEP_COUNT):
        middle = (low + high) / 2
        excess = sum(item.estimate_excess_variance(2**middle) for item in blocks.values())
        low, high = (middle, high) if excess > 0 else (low, middle)
    random = np.random.default_rng()
    tensors: dict[str, Array | BFloat16] = {}
    for name, item in blocks.items():
        tensors.update(item.encode_values(name, 2**high, random))
    return tensors


class _Blocks:
    """A delta in blocks. A block's priority is its importance times a gain that all blocks share.

    A priority below 1 is the probability that the block is sent. An adaptive optimizer magnifies
    small blocks, so squares are weighted by the inverse square root of the root mean square.
    """

    def __init__(self, delta: NDArray[np.float32]) -> None:
        self._length, block_length = delta.size, _select_block_length(delta.shape)
        padding = -delta.size % block_length
        padded = np.pad(delta.reshape(-1), (0, padding)) if padding else delta
        self._values = padded.reshape(-1, block_length)
        self._batch_block_count = _BATCH_LENGTH // block_length
        batches = _split_batches(self._values, self._batch_block_count)
        magnitudes = np.concatenate(
            [_compute_magnitudes(batch) for batch in batches], dtype=np.float64
        )
        self._magnitudes = np.where(magnitudes < _MIN_MAGNITUDE, 0, magnitudes)
        self._nonzero_indices = np.flatnonzero(self._magnitudes)
        magnitudes = magnitudes[self._nonzero_indices]
        squares = np.einsum("ij,ij->i", self._values, self._values)[self._nonzero_indices]
        weights = (squares.astype(np.float64) / block_length) ** -0.25
        self._importances = magnitudes * np.sqrt(weights)
        self._sums_of_squares = weights * squares
        self._ternary_variances = weights * block_length * magnitudes**2 / 6

    def estimate_excess_variance(self, gain: float) -> float:
        """Return the weighted variance that rounding adds at gain, minus the allowed variance."""
        limits, probabilities = self._plan_blocks(gain)
        moments = (self._sums_of_squares + self._ternary_variances / limits**2) / probabilities
        return float(np.sum(moments - (1 + _MAX_NOISE_SHARE) * self._sums_of_squares))

    def encode_values(
        self, name: str, gain: float, random: np.random.Generator
    ) -> dict[str, Array | BFloat16]:
        planned_limits, probabilities = self._plan_blocks(gain)
        is_sent = random.random(len(probabilities)) < probabilities
        limits, scales, data = np.zeros(len(self._values), np.uint8), [], []
        for limit in _DIGIT_COUNT_BY_LIMIT:
            is_selected = is_sent & (planned_limits == limit)
            indices = self._nonzero_indices[is_selected]
            limits[indices] = limit
            scales.append(_round_up(self._magnitudes[indices] / limit / probabilities[is_selected]))
            steps = (scales[-1] * probabilities[is_selected]).astype(np.float32)
            for batch in _split_batches(np.arange(len(indices)), self._batch_block_count):
                digits = self._values[indices[batch]]
                digits /= steps[batch, None]
                digits += _draw_offsets(random, digits.size, limit).reshape(digits.shape)
                data.append(self._encode_digits(digits.astype(np.uint8), indices[batch], limit))
        return {
            _LIMITS_PREFIX + name: limits,
            SCALE_PREFIX + name: BFloat16.from_float32(np.concatenate(scales)),
            _PACKED_PREFIX + name: np.concatenate(data),
        }

    def _plan_blocks(self, gain: float) -> tuple[Array, Array]:
        """Return the limit of each nonzero block, and the probability that it is sent."""
        priorities = gain * self._importances
        return _LIMITS[np.searchsorted(_MAX_PRIORITIES, priorities)], np.minimum(priorities, 1)

    def _encode_digits(self, digits: Array, indices: Array, limit: int) -> Array:
        digit_count, block_length = _DIGIT_COUNT_BY_LIMIT[limit], digits.shape[1]
        encoded = digits[:, ::digit_count].copy()
        for position in range(1, digit_count):
            column = digits[:, position::digit_count]
            encoded[:, : column.shape[1]] += column * (2 * limit + 1) ** position
        return encoded.reshape(-1)[: _count_bytes(indices, self._length, block_length, digit_count)]


def get_bytes(name: str, tensors: Parameters) -> Array:
    if tensors[name].dtype != np.uint8:
        raise ValueError(f"tensor {name!r} has dtype {tensors[name].dtype}, expected U8")
    return tensors[name].reshape(-1)


def _split_batches(values: Array, batch_length: int) -> list[Array]:
    """Return at least one batch."""
    return np.split(values, range(batch_length, len(values), batch_length))


def _compute_magnitudes(blocks: Array) -> Array:
    # The bits of magnitudes have the same order, and reduceat has less overhead per row than max.
    bits = blocks.reshape(-1).view(np.int32) & 0x7FFFFFFF
    return np.maximum.reduceat(bits, np.arange(0, len(bits), blocks.shape[1])).view(np.float32)


def _draw_offsets(random: np.random.Generator, count: int, limit: int) -> Array:
    """Return uniform values between limit and limit + 1, from 16 random bits each."""
    bits = random.bit_generator.random_raw(-(-count // 4)).view(np.uint16)[:count]
    offsets: Array = np.multiply(bits, np.float32(2**-16), dtype=np.float32)
    offsets += np.float32(limit + 2**-17)
    return offsets


def _count_bytes(indices: Array, length: int, block_length: int, digit_count: int) -> int:
    """Return the size of the blocks at indices. The last block of a tensor may be shorter."""
    lengths = np.minimum(block_length, length - indices * block_length)
    return int(np.sum((lengths + digit_count - 1) // digit_count))


def _select_block_length(shape: tuple[int, ...]) -> int:
    """Return the length of a row if possible, since an embedding's rows differ in magnitude."""
    length, row_length = math.prod(shape), math.prod(shape[1:])
    block_count = math.ceil(length / _DEFAULT_BLOCK_LENGTH)
    if len(shape) > 1 and row_length <= _MAX_BLOCK_LENGTH:
        block_count = math.ceil(shape[0] / math.ceil(_MIN_BLOCK_LENGTH / row_length))
    return math.ceil(length / block_count)


def _round_up(values: Array) -> NDArray[np.float32]:
    """Return BF16 values that exceed values by more than the error of a few float32 operations."""
    bits = values.astype(np.float32).view(np.uint32)
    return np.asarray((bits + np.uint32(0x1000F)) & np.uint32(0xFFFF0000)).view(np.float32)
