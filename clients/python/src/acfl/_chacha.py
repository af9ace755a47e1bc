"""The random generator ChaCha8Rand (https://c2sp.org/chacha8rand), which defines a task's sketch.

An iteration computes 16 blocks, and the last words of its last four are the key of the next one.
Only that chain of keys is sequential. NumPy's overhead would dominate it, so one Python integer
holds a row of the ChaCha matrix of those four blocks. Its 64-bit lane 4 * column + block has a word
in the low half, and the high half receives carries. NumPy then computes many iterations at once.
"""

from collections.abc import Iterator

import numpy as np
from numpy.typing import ArrayLike, NDArray

SEED_BYTES = 32

_DOUBLE_ROUND_COUNT, _VALUES_PER_ITERATION = 4, 124
# The matrices of this many iterations stay in the cache.
_BATCH_ITERATION_COUNT = 256
_CONSTANTS = np.frombuffer(b"expand 32-byte k", "<u4")
# The first rotation of the rows turns the diagonals into columns, and the second reverses it.
_ROW_SHIFTS = _DOUBLE_ROUND_COUNT * ((1, 2, 3), (3, 2, 1))
_COLUMN_BITS, _ROW_BITS = 256, 1024


def _pack_lanes(words: ArrayLike) -> int:
    return int.from_bytes(np.asarray(words, "<u8").tobytes(), "little")


_WORD_MASK = _pack_lanes([0xFFFFFFFF] * 16)
_CONSTANT_ROW = _pack_lanes(_CONSTANTS.repeat(4))
_COUNTER_ROW = _pack_lanes(range(12, 16))
_ROW_SHIFT_BITS = [tuple(_COLUMN_BITS * shift for shift in shifts) for shifts in _ROW_SHIFTS]


def generate_batches(seed: bytes, count: int) -> Iterator[NDArray[np.uint64]]:
    """Yield the first count values of the generator with seed, which has SEED_BYTES bytes."""
    key = np.frombuffer(seed, "<u4").astype("<u8")
    while count > 0:
        keys = np.empty((min(_BATCH_ITERATION_COUNT, -(-count // _VALUES_PER_ITERATION)), 8), "<u4")
        for index in range(len(keys)):
            keys[index], key = key, _compute_next_key(key)
        values = _compute_iterations(keys)[:, :_VALUES_PER_ITERATION].reshape(-1)[:count]
        count -= len(values)
        yield values


def _compute_next_key(key: NDArray[np.uint64]) -> NDArray[np.uint64]:
    mask, key_rows = _WORD_MASK, int.from_bytes(key.repeat(4).tobytes(), "little")
    a, b, c, d = _CONSTANT_ROW, key_rows & mask, key_rows >> _ROW_BITS, _COUNTER_ROW
    # Function calls would double the time. Multiplying a word by 2**32 + 1 prepares its rotation.
    for b_shift, c_shift, d_shift in _ROW_SHIFT_BITS:
        for d_rotation, b_rotation in ((16, 20), (24, 25)):
            a += b
            d = ((d ^ a) & mask) * 0x100000001 >> d_rotation & mask
            c += d
            b = ((b ^ c) & mask) * 0x100000001 >> b_rotation & mask
        b = (b >> b_shift | b << _ROW_BITS - b_shift) & mask
        c = (c >> c_shift | c << _ROW_BITS - c_shift) & mask
        d = (d >> d_shift | d << _ROW_BITS - d_shift) & mask
    return np.frombuffer(d.to_bytes(_ROW_BITS // 8, "little"), "<u8")[8:]


def _compute_iterations(keys: NDArray[np.uint32]) -> NDArray[np.uint64]:
    """Return the 128 values of the iteration with each key."""
    # The axes are the row, the column, the iteration and the block.
    matrix = np.zeros((4, 4, len(keys), 16), np.uint32)
    key_rows = keys.T.reshape(2, 4, -1, 1)
    matrix[0], matrix[1:3], matrix[3, 0] = _CONSTANTS[:, None, None], key_rows, np.arange(16)
    a, b, c, d = matrix
    for shifts in _ROW_SHIFTS:
        for x, y, z, rotation in ((a, b, d, 16), (c, d, b, 12), (a, b, d, 8), (c, d, b, 7)):
            x += y
            z ^= x
            high_bits = z >> 32 - rotation
            z <<= rotation
            z |= high_bits
        for row, shift in zip((b, c, d), shifts, strict=True):
            row[...] = np.roll(row, -shift, axis=0)
    matrix[1:3] += key_rows
    # The output interleaves the words of each group of four blocks.
    words = matrix.reshape(16, len(keys), 4, 4).transpose(1, 2, 0, 3)
    return np.ascontiguousarray(words, "<u4").reshape(len(keys), -1).view("<u8")
