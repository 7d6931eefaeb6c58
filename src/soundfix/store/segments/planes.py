"""Compiled steps of packing the blocks that a busy site writes all the time.

`pack_quickly` gives exactly the block that `pack_table` does, whose module must load without Numba.
"""

import functools
from collections.abc import Sequence

import numpy as np

from soundfix.compiler.words import WORD_BYTES, word_at
from soundfix.feed.packed.integers import Bytes
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.jit import compiled, compiled_unchecked
from soundfix.model.report import REPORT
from soundfix.store.schema.blocks import pack_planes

_ROWS_AT_ONCE = 256  # So many rows stay in the processor's first cache while all their fields are read.
_MOST_BUCKETS = 4096


def pack_quickly(table: Table, rising: Sequence[str] = ()) -> bytes:
    """Do as `pack_table`, for rows of at least eight bytes."""
    words, num_planes = _words_of(table.dtype, tuple(rising))
    planes = np.empty((num_planes, len(table)), np.uint8)
    rows = np.require(table, requirements=("C", "W")).view(np.uint8)
    _split(rows, table.dtype.itemsize, words, planes)
    return pack_planes(table.dtype, rising, planes)


@functools.cache
def _words_of(dtype: np.dtype[np.void], rising: tuple[str, ...]) -> tuple[Ints, int]:
    """Return how to read a row's fields eight bytes at a time, and how many bytes they have.

    Each word has its place in the row, how many low bytes to pass over, how many to keep, and if it rises.
    """
    assert dtype.fields and dtype.itemsize >= WORD_BYTES
    words = []
    for name, (kind, start, *_) in dtype.fields.items():
        assert name not in rising or kind.itemsize == WORD_BYTES
        for first in range(start, stop := start + kind.itemsize, WORD_BYTES):
            place = min(first, dtype.itemsize - WORD_BYTES)
            words.append((place, first - place, min(stop - first, WORD_BYTES), name in rising))
    return np.array(words, np.int64), sum(each[2] for each in words)


@compiled_unchecked
def _split(rows: Bytes, row_bytes: int, words: Ints, planes: Bytes) -> None:
    values, count = np.empty(_ROWS_AT_ONCE + 1, np.int64), planes.shape[1]
    for first in range(0, count, _ROWS_AT_ONCE):
        size, plane = min(count - first, _ROWS_AT_ONCE), 0
        for word in range(len(words)):
            at = first * row_bytes + words[word, 0]
            values[0] = word_at(rows, at - row_bytes) if first else 0
            for row in range(size):
                values[np.uint64(row + 1)] = word_at(rows, at + row * row_bytes)
            before = -words[word, 3]  # All its bits are set if the row before is to be subtracted.
            for byte in range(words[word, 1], words[word, 1] + words[word, 2]):
                own, shift, plane = planes[plane, first : first + size], 8 * byte, plane + 1
                for row in range(size):
                    value = values[np.uint64(row + 1)] - (values[np.uint64(row)] & before)
                    own[np.uint64(row)] = value >> shift


@compiled
def tile_order(cells: Bytes, order: Ints, bounds: Ints) -> None:
    """Deal rows into tiles as `numpy.array_split` would, after a stable sort by their cells.

    It fills `order` with the rows of each tile in turn, rising. Each tile's row of `bounds` gets its stop
    there, its lowest cell and its highest.
    """
    ranks, (size, num_larger) = np.zeros(257, np.int64), divmod(len(cells), len(bounds))
    for cell in cells:
        ranks[cell + 1] += 1
    ranks = np.cumsum(ranks)
    starts = np.array([tile * size + min(tile, num_larger) for tile in range(len(bounds) + 1)])
    tiles = np.minimum(np.searchsorted(starts, ranks, "right"), len(bounds)) - 1
    for tile in range(len(bounds)):
        bounds[tile, 0] = starts[tile]
        bounds[tile, 1] = np.searchsorted(ranks, starts[tile], "right") - 1
        bounds[tile, 2] = np.searchsorted(ranks, starts[tile + 1] - 1, "right") - 1
    for row, cell in enumerate(cells):
        tiles[cell] += ranks[cell] == starts[tiles[cell] + 1]
        ranks[cell] += 1
        order[bounds[tiles[cell], 0]] = row
        bounds[tiles[cell], 0] += 1


def outermost(values: Floats, grain: float) -> Floats:
    """Return few of some numbers, whose `cover` at this grain is that of all. It saves sorting them."""
    kept = np.empty((_MOST_BUCKETS, 2))
    count = _find_outermost(values, grain, kept)
    return kept[:count].reshape(-1) if count else values


@compiled
def _find_outermost(values: Floats, grain: float, kept: Floats) -> int:
    """Keep the least and the greatest in each half of a grain. Return 0 if they are too far apart."""
    if not len(values):
        return 0
    low, count = values.min(), 0
    span = (values.max() - low) * (2 / grain)
    if not span < len(kept) - 1:
        return 0
    num_buckets = int(span) + 1
    kept[:num_buckets, 0], kept[:num_buckets, 1] = np.inf, -np.inf
    for value in values:
        bucket = int((value - low) * (2 / grain))
        kept[bucket, 0], kept[bucket, 1] = min(kept[bucket, 0], value), max(kept[bucket, 1], value)
    for bucket in range(num_buckets):
        kept[count, 0], kept[count, 1] = kept[bucket, 0], kept[bucket, 1]
        count += kept[bucket, 0] <= kept[bucket, 1]
    return count


def warm_up() -> None:
    """Compile, or load from the cache, all of this."""
    pack_quickly(np.zeros(1, REPORT))
    tile_order(np.zeros(1, np.uint8), np.zeros(1, np.int64), np.zeros((1, 3), np.int64))
    outermost(np.zeros(1), 1.0)
