"""Compiled code that reads bodies, and writes the JSON that they stand for.

What it writes for a stored line must never change: see `layout.py`, and the golden lines in the tests.
"""

import math

import numpy as np

from soundfix.feed.packed import layout
from soundfix.feed.packed.integers import (
    Bytes,
    get_column,
    get_signed,
    get_varint,
    put_bytes,
    skip_column,
)
from soundfix.feed.packed.layout import (
    DECIMALS,
    EDGES,
    FIXED_TEXT,
    FORMS,
    LABELS_PIECE,
    MASKS,
    MOST_GROWTH_BYTES,
    NUM_PIECES,
    SCALES,
    STATUS_BITS,
    USUAL_MASK,
)
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.model.arrays import Ints, Table
from soundfix.model.jit import brief

LINE_END, MINUS, POINT, ZERO, LETTER_A, OPEN_LIST, CLOSE_LIST, COMMA = b"\n-.0a[],"
REPORTS_FIELD = b',"reports":'
_REPORTS_FIELD = np.frombuffer(REPORTS_FIELD, np.uint8)
_MOST_LABEL_BYTES = len("[,,],") + 2 * len(str(-(2**63)))  # besides its array's name
_IN_BODY = np.flatnonzero(np.isin(FORMS, (layout.NUMBER, layout.TIME, layout.TEXT, layout.LABELS)))
_PUBLISHED_DECIMALS = 7  # These tell any two of this century's times apart that a float can.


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


@kernel
def read_pieces(head: Record, bodies: Bytes, values: Ints) -> int:
    """Return a `PIECED` body's mask, and fill in each piece's number, or the place of its text or labels."""
    mask, at = get_varint(bodies, skip_ids(head, bodies)[1])
    mask ^= USUAL_MASK
    for piece in _IN_BODY:
        form = FORMS[piece] if mask & MASKS[piece] else layout.NOTHING
        if form in (layout.NUMBER, layout.TIME):
            value, at = get_signed(bodies, at)
            values[piece] = value + (written_s(head) * SCALES[piece] if form == layout.TIME else 0)
        elif form in (layout.TEXT, layout.LABELS):
            values[piece] = at
            size, at = get_varint(bodies, at)
            at += size
    values[layout.END_PIECE] = at
    return mask


@kernel
def _put_digits(text: Bytes, at: int, value: int, base: int, least: int) -> int:
    """Write a number that is not negative, in base 10 or 36 and with at least so many digits."""
    stop = at
    while value > 0 or stop < at + least:
        rest = value // 10 if base == 10 else value // 36  # A division by a constant is much quicker.
        digit = value - rest * base
        text[stop] = ZERO + digit if digit < 10 else LETTER_A + digit - 10
        stop, value = stop + 1, rest
    for step in range((stop - at) // 2):
        text[at + step], text[stop - 1 - step] = text[stop - 1 - step], text[at + step]
    return stop


@kernel
def _put_whole(text: Bytes, at: int, value: int) -> int:
    """Write any 64-bit number, even the least, which has no opposite."""
    if value >= 0:
        return _put_digits(text, at, value, 10, 1)
    text[at], tens = MINUS, -((value + 9) // 10)
    return _put_digits(text, _put_digits(text, at + 1, tens, 10, 0), -(value + 10 * tens), 10, 1)


@kernel
def _put_number(text: Bytes, at: int, value: int, decimals: int) -> int:
    """Write value / 10**decimals. With any decimals, at least one follows the point."""
    if value < 0:
        text[at], at, value = MINUS, at + 1, -value
    while decimals > 1 and value % 10 == 0:
        value, decimals = value // 10, decimals - 1
    at = _put_digits(text, at, value, 10, decimals + 1)
    if decimals == 0:
        return at
    for place in range(at, at - decimals, -1):
        text[place] = text[place - 1]
    text[at - decimals] = POINT
    return at + 1


@kernel
def _put_published(text: Bytes, at: int, time_s: float) -> int:
    """Write a time with the fewest decimals that give the same float back."""
    whole, decimals, scale = math.floor(time_s), 1, 10
    while decimals < _PUBLISHED_DECIMALS and whole + round((time_s - whole) * scale) / scale != time_s:
        decimals, scale = decimals + 1, scale * 10
    return _put_number(text, at, whole * scale + round((time_s - whole) * scale), decimals)


@kernel
def _put_from_head(text: Bytes, at: int, head: Record, form: int) -> int:
    if form == layout.PUBLISHED:
        return _put_published(text, at, head["published_s"])
    values = head["event"], head["incident"], head["merged_into"], head["epoch"]
    value = head["cursor"] if form == layout.CURSOR else values[form - layout.EVENT]
    return _put_digits(text, at, value, 36 if form <= layout.MERGED_INTO else 10, 1)


@kernel
def put_pieces(text: Bytes, at: int, head: Record, bodies: Bytes, values: Ints, whole: bool) -> int:
    """Write a `PIECED` line. If it is to be `whole`, the byte `LABELS` marks the place for its `reports`."""
    mask = read_pieces(head, bodies, values)
    for piece in range(NUM_PIECES):
        if not mask & MASKS[piece]:
            continue
        at, form = put_bytes(text, at, FIXED_TEXT, EDGES[2 * piece], EDGES[2 * piece + 1]), FORMS[piece]
        if form <= layout.CURSOR:
            at = _put_from_head(text, at, head, form)
        elif form in (layout.NUMBER, layout.TIME, layout.COUNT):
            value = skip_ids(head, bodies)[0] if form == layout.COUNT else values[piece]
            at = _put_number(text, at, value, DECIMALS[piece])
        elif form == layout.TEXT:
            size, start = get_varint(bodies, values[piece])
            at = put_bytes(text, at, bodies, start, start + size)
        elif form == layout.LABELS and whole:
            text[at], at = layout.LABELS, at + 1
        at = put_bytes(text, at, FIXED_TEXT, EDGES[2 * piece + 1], EDGES[2 * piece + 2])
    return at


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


@brief
def render(heads: Table, bodies: Bytes, whole: bool) -> Bytes:
    """Return the lines' JSON, each with a line end. See `put_pieces` for `whole`."""
    size = at = 0
    for head in heads:
        size += int(head["size"]) + MOST_GROWTH_BYTES
    text, values = np.empty(size, np.uint8), np.empty(NUM_PIECES, np.int64)
    for head in heads:
        if is_spelt(head, bodies):
            at = _put_spelt(text, at, head, bodies, whole)
        else:
            at = put_pieces(text, at, head, bodies, values, whole)
        text[at], at = LINE_END, at + 1
    return text[:at]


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


@brief
def with_labels(text: Bytes, edges: Ints, labels: Ints, names: Bytes, starts: Ints) -> Bytes:
    """Return rendered lines with what `read_labels` gives in its places. The rest is a `NameTable`'s."""
    size = len(text) + len(edges) * (len(_REPORTS_FIELD) + 1)
    for label in range(len(labels)):
        size += starts[labels[label, 0] + 1] - starts[labels[label, 0]] + _MOST_LABEL_BYTES
    whole, at, done = np.empty(size, np.uint8), 0, 0
    for line in range(len(edges) - 1):
        if edges[line] == edges[line + 1]:
            continue
        mark = done
        while text[mark] != layout.LABELS:
            mark += 1
        at, done = put_bytes(whole, at, text, done, mark), mark + 1
        at = put_bytes(whole, at, _REPORTS_FIELD, 0, len(_REPORTS_FIELD))
        for label in range(edges[line], edges[line + 1]):
            whole[at], whole[at + 1] = COMMA if label > edges[line] else OPEN_LIST, OPEN_LIST
            at = put_bytes(whole, at + 2, names, starts[labels[label, 0]], starts[labels[label, 0] + 1] - 1)
            for column in (1, 2):
                whole[at] = COMMA
                at = _put_whole(whole, at + 1, labels[label, column])
            whole[at], at = CLOSE_LIST, at + 1
        whole[at], at = CLOSE_LIST, at + 1
    return whole[: put_bytes(whole, at, text, done, len(text))]
