"""The random generator ChaCha8Rand (https://c2sp.org/chacha8rand), which defines a task's sketch.

An iteration computes 16 blocks, and its last words are the key of the next one. NumPy's overhead
would dominate at that size, so one Python integer holds a row of the ChaCha matrix of all blocks.
Its 64-bit lane 16 * column + block has a word in the low half. The high half receives carries.
"""

import numpy as np
from numpy.typing import ArrayLike, NDArray

SEED_BYTES = 32

_BLOCK_COUNT, _DOUBLE_ROUND_COUNT, _VALUES_PER_ITERATION = 16, 4, 124
_COLUMN_BITS = 64 * _BLOCK_COUNT
_ROW_BITS = 4 * _COLUMN_BITS


def _pack_lanes(words: ArrayLike) -> int:
    return int.from_bytes(np.asarray(words, "<u8").tobytes(), "little")


_WORD_MASK = _pack_lanes([0xFFFFFFFF] * 4 * _BLOCK_COUNT)
_CONSTANT_ROW = _pack_lanes(np.frombuffer(b"expand 32-byte k", "<u4").repeat(_BLOCK_COUNT))
_COUNTER_ROW = _pack_lanes(range(_BLOCK_COUNT))


def generate_values(seed: bytes, count: int) -> NDArray[np.uint64]:
    """Return the first count values of the generator with seed, which has SEED_BYTES bytes."""
    # The axes are the iteration, the group of four blocks, the row, the column and the block.
    words = np.empty((-(-count // _VALUES_PER_ITERATION), 4, 4, 4, 4), "<u4")
    key = np.frombuffer(seed, "<u4")
    for output in words:
        rows = _compute_blocks(*map(_pack_lanes, key.repeat(_BLOCK_COUNT).reshape(2, -1)))
        lanes = b"".join(row.to_bytes(_ROW_BITS // 8, "little") for row in rows)
        output[...] = np.frombuffer(lanes, "<u8").reshape(4, 4, 4, 4).transpose(2, 0, 1, 3)
        key = output.reshape(-1)[-len(key) :]
    return words.reshape(len(words), -1).view("<u8")[:, :_VALUES_PER_ITERATION].reshape(-1)[:count]


def _compute_blocks(first_key_row: int, second_key_row: int) -> tuple[int, int, int, int]:
    a, b, c, d = _CONSTANT_ROW, first_key_row, second_key_row, _COUNTER_ROW
    for _ in range(_DOUBLE_ROUND_COUNT):
        # The first rotation turns the diagonals into columns, and the second reverses it.
        for shift in (1, 3):
            a, b, c, d = _mix_columns(a, b, c, d)
            b, c, d = _rotate_row(b, shift), _rotate_row(c, 2), _rotate_row(d, 4 - shift)
    return a, (b + first_key_row) & _WORD_MASK, (c + second_key_row) & _WORD_MASK, d


def _mix_columns(a: int, b: int, c: int, d: int) -> tuple[int, int, int, int]:
    for first_rotation, second_rotation in ((16, 12), (8, 7)):
        a = (a + b) & _WORD_MASK
        d = _rotate_words(d ^ a, first_rotation)
        c = (c + d) & _WORD_MASK
        b = _rotate_words(b ^ c, second_rotation)
    return a, b, c, d


def _rotate_words(row: int, bit_count: int) -> int:
    return (row << bit_count | row >> (32 - bit_count)) & _WORD_MASK


def _rotate_row(row: int, column_count: int) -> int:
    bit_count = column_count * _COLUMN_BITS
    return (row >> bit_count | row << (_ROW_BITS - bit_count)) & _WORD_MASK
