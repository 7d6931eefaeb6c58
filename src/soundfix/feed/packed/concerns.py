"""Compiled code that picks the lines which concern some arrays."""

import numpy as np

from soundfix.feed.packed.integers import Bytes, get_column, get_signed, get_varint
from soundfix.feed.packed.layout import ANY_ARRAY, END_PIECE, LABELS_PIECE, MASKS, NUM_PIECES
from soundfix.feed.packed.rendering import is_spelt, read_pieces, skip_ids
from soundfix.locate.kernels.kernel import kernel
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.jit import brief


@brief
def rows_concerning(heads: Table, bodies: Bytes, arrays: Mask) -> Ints:
    """Return the lines that list or free a report of these arrays, and those that do not number theirs."""
    rows, num_rows = np.empty(len(heads), np.int64), 0
    values, listed = np.empty(NUM_PIECES, np.int64), np.empty(0, np.int64)
    for row in range(len(heads)):
        head = heads[row]
        count = skip_ids(head, bodies)[0]
        if count > len(listed):
            listed = np.empty(2 * count, np.int64)
        concerns = (
            is_spelt(head, bodies)
            or (read_pieces(head, bodies, values) & MASKS[LABELS_PIECE] == 0 and count > 0)
            or (count > 0 and _lists_any(bodies, values[LABELS_PIECE], listed[:count], arrays))
            or _frees_any(bodies, values[END_PIECE], head["start"] + head["size"], arrays)
        )
        rows[num_rows], num_rows = row, num_rows + concerns
    return rows[:num_rows]


@kernel
def _lists_any(bodies: Bytes, at: int, listed: Ints, arrays: Mask) -> bool:
    get_column(bodies, get_varint(bodies, at)[1], listed)
    found = False
    for place in range(len(listed)):
        found |= arrays[min(listed[place], len(arrays) - 1)]
    return found


@kernel
def _frees_any(bodies: Bytes, at: int, stop: int, arrays: Mask) -> bool:
    while at < stop:
        array, at = get_signed(bodies, at)
        if array == ANY_ARRAY or arrays[min(array, len(arrays) - 1)]:
            return True
    return False
