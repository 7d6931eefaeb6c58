"""Compiled code that reads bodies, and writes the JSON that they stand for.

What it writes for a stored line must never change: see `layout.py`, and the golden lines in the tests.
"""

import math

import numpy as np

from soundfix.compiler.words import WORD_BYTES, lowest_bit
from soundfix.feed.packed import layout
from soundfix.feed.packed.digits import (
    put_base_36,
    put_natural,
    put_number,
    put_text,
    put_whole,
    put_word,
    word_of,
)
from soundfix.feed.packed.integers import (
    Bytes,
    get_column,
    get_signed,
    get_varint,
    skip_column,
)
from soundfix.feed.packed.layout import (
    DECIMALS,
    FORMS,
    LABELS_PIECE,
    MASKS,
    MOST_GROWTH_BYTES,
    NUM_PIECES,
    PIECES,
    SCALES,
    STATUS_BITS,
    USUAL_MASK,
)
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.model.arrays import Ints, Table
from soundfix.model.jit import brief, inlined

LINE_END, CLOSE_LIST, COMMA = b"\n],"
REPORTS_FIELD = b',"reports":'
_REPORTS_FIELD = np.array(list(REPORTS_FIELD + bytes(WORD_BYTES)), np.uint8)
_FIRST_LABEL, _NEXT_LABEL, _ID, _DATA, _LINE_ENDS = map(
    word_of, (b"[[", b",[", b"id: ", b"\ndata: ", b"\n\n")
)
_MOST_LABEL_BYTES = len("[,,],") + 2 * len(str(-(2**63)))  # besides its array's name
_MOST_FRAME_BYTES = len(f"id: {2**63}\ndata: \n\n") + len(REPORTS_FIELD) + len("[]")
_PUBLISHED_DECIMALS = 7  # These tell any two of this century's times apart that a float can.

# Each piece's fixed text as words. Writing as many for each piece is quicker than choosing.
_OPENING_BYTES = np.array([len(piece.opening) for piece in PIECES])
_OPENINGS = np.array(
    [
        [
            word_of(piece.opening[at : at + WORD_BYTES].encode())
            for at in range(0, max(_OPENING_BYTES), WORD_BYTES)
        ]
        for piece in PIECES
    ]
)
_CLOSING_BYTES = np.array([len(piece.closing) for piece in PIECES])
_CLOSINGS = np.array([word_of(piece.closing.encode()) for piece in PIECES])
# These have a bit for each piece by its place in `PIECES`, so the next one is the lowest bit.
_BEFORE_LABELS = (1 << LABELS_PIECE) - 1
_IN_BODY = sum(
    1 << place
    for place, piece in enumerate(PIECES)
    if piece.form in (layout.NUMBER, layout.TIME, layout.TEXT, layout.LABELS)
)
_PLACES = np.array(
    [
        [sum(1 << place for place, mask in enumerate(MASKS) if mask & value << shift) for value in range(256)]
        for shift in range(0, max(piece.bit for piece in PIECES) + 1, 8)
    ]
)
"""For each byte of a mask, and each value of that byte."""


@kernel
def is_spelt(head: Record, bodies: Bytes) -> bool:
    """Return whether a line's body holds its JSON itself."""
    return int(bodies[head["start"]]) >> STATUS_BITS == layout.SPELT


@kernel
def written_s(head: Record) -> int:
    """Return the whole second from which a body counts its times."""
    return int(math.floor(head["published_s"]) - int(head["restamped_s"]))


@kernel
def skip_ids(head: Record, bodies: Bytes) -> tuple[int, int]:
    """Return the number of a line's reports, and the place after their ids."""
    count, at = get_varint(bodies, head["start"] + 1)
    if count:
        at = skip_column(bodies, get_signed(bodies, at)[1], count - 1)
    return count, at


@inlined
def _in_order(mask: int) -> int:
    """Return the pieces of a mask, each as the bit of its place in `PIECES`."""
    pieces = 0
    for byte in range(len(_PLACES)):
        pieces |= _PLACES[byte, mask >> 8 * byte & 0xFF]
    return pieces


@kernel
def read_pieces(head: Record, bodies: Bytes, values: Ints) -> int:
    """Return a `PIECED` body's mask, and fill in each piece's number, or the place of its text or labels."""
    mask, at = get_varint(bodies, skip_ids(head, bodies)[1])
    mask ^= USUAL_MASK
    pieces, origin_s = _in_order(mask) & _IN_BODY, written_s(head)
    while pieces:
        piece, pieces = lowest_bit(pieces), pieces & pieces - 1
        form = FORMS[piece]
        if form in (layout.NUMBER, layout.TIME):
            value, at = get_signed(bodies, at)
            values[piece] = value + (origin_s * SCALES[piece] if form == layout.TIME else 0)
        else:
            values[piece] = at
            size, at = get_varint(bodies, at)
            at += size
    values[layout.END_PIECE] = at
    return mask


@kernel
def _num_reports(heads: Table, bodies: Bytes) -> int:
    total = 0
    for row in range(len(heads)):
        total += skip_ids(heads[row], bodies)[0]
    return total


@brief
def read_report_ids(heads: Table, bodies: Bytes) -> tuple[Ints, Ints]:
    """Return where each line's reports begin among all, with one edge more for the end, and their ids."""
    edges, ids = np.zeros(len(heads) + 1, np.int64), np.empty(_num_reports(heads, bodies), np.int64)
    for row in range(len(heads)):
        count, at = get_varint(bodies, heads[row]["start"] + 1)
        first, stop = edges[row], edges[row] + count
        if count:
            ids[first], at = get_signed(bodies, at)
            get_column(bodies, at, ids[first + 1 : stop])
            for place in range(first + 1, stop):
                ids[place] += ids[place - 1]
        edges[row + 1] = stop
    return edges, ids


@brief
def read_labels(heads: Table, bodies: Bytes) -> tuple[Ints, Ints]:
    """Return the same with (n, 3) arrays, boots and seqs. A line that lacks that piece has none."""
    edges, labels = np.zeros(len(heads) + 1, np.int64), np.empty((_num_reports(heads, bodies), 3), np.int64)
    values = np.empty(NUM_PIECES, np.int64)
    for row in range(len(heads)):
        head, first, stop = heads[row], edges[row], edges[row]
        if not is_spelt(head, bodies) and read_pieces(head, bodies, values) & MASKS[LABELS_PIECE]:
            at, stop = get_varint(bodies, values[LABELS_PIECE])[1], first + skip_ids(head, bodies)[0]
            for column in range(3):
                at = get_column(bodies, at, labels[first:stop, column])
        edges[row + 1] = stop
    return edges, labels[: edges[-1]]


@kernel
def _put_published(text: Bytes, at: int, time_s: float) -> int:
    """Write a time with the fewest decimals that give the same float back."""
    whole, decimals, scale = math.floor(time_s), 1, 10
    while decimals < _PUBLISHED_DECIMALS and whole + np.rint((time_s - whole) * scale) / scale != time_s:
        decimals, scale = decimals + 1, scale * 10
    return put_number(text, at, whole * scale + int(np.rint((time_s - whole) * scale)), decimals)


@inlined
def _put_from_head(text: Bytes, at: int, head: Record, form: int) -> int:
    if form == layout.PUBLISHED:
        return _put_published(text, at, head["published_s"])
    if form <= layout.MERGED_INTO:
        ids = head["event"], head["incident"], head["merged_into"]
        return put_base_36(text, at, ids[form - layout.EVENT])
    return put_natural(text, at, head["cursor"] if form == layout.CURSOR else head["epoch"])


@kernel
def _put_pieces(text: Bytes, at: int, head: Record, bodies: Bytes, values: Ints, pieces: int) -> int:
    """Write some pieces of a line that `read_pieces` has read. Each is a bit, by its place in `PIECES`."""
    while pieces:
        piece, pieces = lowest_bit(pieces), pieces & pieces - 1
        for word in range(_OPENINGS.shape[1]):
            put_word(text, at + WORD_BYTES * word, _OPENINGS[piece, word], WORD_BYTES)
        at, form = at + _OPENING_BYTES[piece], FORMS[piece]
        if form in (layout.NUMBER, layout.TIME):
            at = put_number(text, at, values[piece], DECIMALS[piece])
        elif form <= layout.CURSOR:
            at = _put_from_head(text, at, head, form)
        elif form == layout.TEXT:
            size, start = get_varint(bodies, values[piece])
            at = put_text(text, at, bodies, start, start + size)
        elif form == layout.COUNT:
            at = put_natural(text, at, get_varint(bodies, head["start"] + 1)[0])
        at = put_word(text, at, _CLOSINGS[piece], _CLOSING_BYTES[piece])
    return at


@kernel
def put_pieces(text: Bytes, at: int, head: Record, bodies: Bytes, values: Ints) -> int:
    """Write a `PIECED` line without its `reports`. It needs room as if it grew by `MOST_GROWTH_BYTES`."""
    return _put_pieces(text, at, head, bodies, values, _in_order(read_pieces(head, bodies, values)))


@kernel
def _put_labels(text: Bytes, at: int, labels: Ints, names: Bytes, starts: Ints) -> int:
    """Write the field `reports` from some rows of `read_labels`. The rest is a `NameTable`'s."""
    at = put_text(text, at, _REPORTS_FIELD, 0, len(REPORTS_FIELD))
    for label in range(len(labels)):
        array = labels[label, 0]
        at = put_word(text, at, _NEXT_LABEL if label else _FIRST_LABEL, 2)
        at = put_text(text, at, names, starts[array], starts[array + 1] - 1)
        at = put_whole(text, put_word(text, at, COMMA, 1), labels[label, 1])
        at = put_whole(text, put_word(text, at, COMMA, 1), labels[label, 2])
        at = put_word(text, at, CLOSE_LIST, 1)
    return put_word(text, at, CLOSE_LIST, 1)


@kernel
def _put_spelt(text: Bytes, at: int, head: Record, bodies: Bytes, whole: bool) -> int:
    is_shown = True
    for place in range(skip_ids(head, bodies)[1], head["start"] + head["size"]):
        byte = int(bodies[place])
        if byte <= layout.CURSOR:
            at = _put_from_head(text, at, head, byte)
        elif byte == layout.LABELS:
            is_shown = whole or not is_shown
        elif is_shown:
            text[at], at = byte, at + 1
    return at


@kernel
def _most_bytes(heads: Table, labels: Ints, names: Bytes, starts: Ints) -> int:
    size = len(heads) * (MOST_GROWTH_BYTES + _MOST_FRAME_BYTES) + len(labels) * _MOST_LABEL_BYTES
    for row in range(len(heads)):
        size += int(heads[row]["size"])
    # A large site's names are not in the processor's cache. In these short loops it waits for many at once.
    for label in range(len(labels)):
        size += starts[labels[label, 0] + 1] - starts[labels[label, 0]]
    for label in range(len(labels)):
        size += int(names[starts[labels[label, 0]]] == LINE_END)
    return size


@brief
def render(
    heads: Table, bodies: Bytes, label_edges: Ints, labels: Ints, names: Bytes, starts: Ints, as_events: bool
) -> tuple[Bytes, Ints]:
    """Return the lines' JSON, and where each line begins, with one edge more for the end.

    They have their `reports` if there are `label_edges`. Those and the `labels` are from `read_labels`, and
    the next two are a `NameTable`'s. Each line has a line end, or is a Server-Sent Event with its cursor.
    """
    text, edges = (
        np.empty(_most_bytes(heads, labels, names, starts), np.uint8),
        np.zeros(len(heads) + 1, np.int64),
    )
    values, whole, at = np.empty(NUM_PIECES, np.int64), len(label_edges) > 0, 0
    for row in range(len(heads)):
        head = heads[row]
        if as_events:
            at = put_natural(text, put_word(text, at, _ID, len(b"id: ")), head["cursor"])
            at = put_word(text, at, _DATA, len(b"\ndata: "))
        if is_spelt(head, bodies):
            at = _put_spelt(text, at, head, bodies, whole)
        else:
            pieces = _in_order(read_pieces(head, bodies, values))
            at = _put_pieces(text, at, head, bodies, values, pieces & _BEFORE_LABELS)
            if whole and label_edges[row] < label_edges[row + 1]:
                at = _put_labels(text, at, labels[label_edges[row] : label_edges[row + 1]], names, starts)
            at = _put_pieces(text, at, head, bodies, values, pieces & ~_BEFORE_LABELS)
        at = edges[row + 1] = put_word(text, at, _LINE_ENDS, 1 + as_events)
    return text[:at], edges
