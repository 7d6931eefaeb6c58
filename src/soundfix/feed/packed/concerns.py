"""Compiled code that picks the lines which concern some arrays."""

import numpy as np

from soundfix.feed.packed.integers import Bytes, get_column, get_signed, get_varint
from soundfix.feed.packed.layout import ANY_ARRAY, END_PIECE, LABELS_PIECE, MASKS, NUM_PIECES
from soundfix.feed.packed.rendering import is_spelt, read_pieces, skip_ids
from soundfix.locate.kernels.kernel import kernel
from soundfix.model.arrays import Ints, Table
from soundfix.model.jit import brief

_EVERY_BIT = 0xFF


@brief
def concern_bits(heads: Table, bodies: Bytes, arrays: Bytes) -> Bytes:
    """Return for each line the bits of all the arrays whose reports it lists or frees.

    A line that does not number its arrays gets every bit. The last of `arrays` stands for all further ones.
    """
    bits = np.full(len(heads), _EVERY_BIT, np.uint8)
    values, listed = np.empty(NUM_PIECES, np.int64), np.empty(0, np.int64)
    for row in range(len(heads)):
        head = heads[row]
        count = skip_ids(head, bodies)[0]
        if count > len(listed):
            listed = np.empty(2 * count, np.int64)
        if not is_spelt(head, bodies) and (
            read_pieces(head, bodies, values) & MASKS[LABELS_PIECE] or not count
        ):
            bits[row] = _of_freed(bodies, values[END_PIECE], head["start"] + head["size"], arrays)
            if count:
                bits[row] |= _of_listed(bodies, values[LABELS_PIECE], listed[:count], arrays)
    return bits


@kernel
def _of_listed(bodies: Bytes, at: int, listed: Ints, arrays: Bytes) -> int:
    get_column(bodies, get_varint(bodies, at)[1], listed)
    found = 0
    for place in range(len(listed)):
        found |= int(arrays[min(listed[place], len(arrays) - 1)])
    return found


@kernel
def _of_freed(bodies: Bytes, at: int, stop: int, arrays: Bytes) -> int:
    found = 0
    while at < stop:
        array, at = get_signed(bodies, at)
        found |= _EVERY_BIT if array == ANY_ARRAY else int(arrays[min(array, len(arrays) - 1)])
    return found
