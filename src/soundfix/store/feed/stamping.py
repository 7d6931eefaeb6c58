"""Gives the lines that stand their cursors, ids, epoch and `published`, and `delayed` if it is due."""

import math

import numpy as np

from soundfix.feed.packed.integers import Bytes, get_varint, has_bytes, put_bytes, put_varint
from soundfix.feed.packed.layout import (
    EDGES,
    FIXED_TEXT,
    HEAD,
    MASKS,
    NUM_PIECES,
    SCALES,
    USUAL_MASK,
    piece_of,
)
from soundfix.feed.packed.lines import PackedLines
from soundfix.feed.packed.rendering import is_spelt, read_pieces, skip_ids
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.jit import brief
from soundfix.site.dating.outages import USUAL_DOUBT_S
from soundfix.site.feed.feed_writer import PROMISE_S
from soundfix.site.feed.spots import final_id

_PROMPT = piece_of(',"delayed":false')
_LATE = piece_of(',"delayed":true')
_TIME = piece_of(',"time":')
_LIMIT_S = PROMISE_S - USUAL_DOUBT_S
_NEEDS_TIMES = -1
_NO_TIMES, _NO_ROWS = np.zeros(0), np.zeros(0, np.int64)


def stamped(
    lines: PackedLines, stands: Mask, first_fixes: list[int], after: int, epoch: int, published_s: float
) -> tuple[PackedLines, Ints, Mask]:
    """Return the lines of a batch that stand, numbered to follow a cursor. See `Transactions.first_fixes`.

    Then, by row of the batch, the cursor, which is 0 if the line is void, and whether it gained the mark.
    """
    heads, bodies = lines.heads, lines.bodies
    new_heads, new_bodies = np.empty(count := len(heads), HEAD), np.empty(len(bodies) + count, np.uint8)
    cursors, marks, times_s = np.zeros(count, np.int64), np.zeros(count, np.bool_), _NO_TIMES
    fixes = np.array(first_fixes, np.int64) if first_fixes else _NO_ROWS
    rest = stands, fixes, after, epoch, float(published_s), new_heads, new_bodies, cursors, marks
    while (sizes := _stamp(heads, bodies, times_s, *rest))[0] == _NEEDS_TIMES:
        times_s = lines.times_s()
    return PackedLines(new_heads[: sizes[0]], new_bodies[: sizes[1]]), cursors, marks


@brief
def _stamp(
    heads: Table,
    bodies: Bytes,
    times_s: Floats,
    stands: Mask,
    first_fixes: Ints,
    after: int,
    epoch: int,
    published_s: float,
    new_heads: Table,
    new_bodies: Bytes,
    cursors: Ints,
    is_marked: Mask,
) -> tuple[int, int]:
    """Fill the last four, and return how many lines and bytes stand. Only `SPELT` lines need `times_s`."""
    is_restamped = len(heads) > 0 and published_s > heads[0]["published_s"]
    if is_restamped and not _find_late(heads, bodies, first_fixes, times_s, published_s, is_marked):
        return _NEEDS_TIMES, 0
    count = at = 0
    for row in range(len(heads)):
        if not stands[row]:
            is_marked[row] = False
            continue
        new_heads[count], cursors[row] = heads[row], after + count + 1
        old, new, seen = heads[row], new_heads[count], heads[0]["cursor"] - 1
        new["event"], new["incident"] = (
            final_id(old["event"], seen, cursors),
            final_id(old["incident"], seen, cursors),
        )
        new["merged_into"], new["cursor"] = final_id(old["merged_into"], seen, cursors), cursors[row]
        new["restamped_s"] = math.floor(published_s) - math.floor(old["published_s"])
        stop = _put_marked(new_bodies, at, old, bodies) if is_marked[row] else at
        is_marked[row] = stop > at
        if stop == at:
            stop = put_bytes(new_bodies, at, bodies, old["start"], old["start"] + old["size"])
        new["epoch"], new["published_s"], new["start"], new["size"] = epoch, published_s, at, stop - at
        count, at = count + 1, stop
    return count, at


@brief
def _find_late(
    heads: Table, bodies: Bytes, first_fixes: Ints, times_s: Floats, published_s: float, is_late: Mask
) -> bool:
    """Mark the lines whose events are first located in this batch, and too late by this stamp.

    Return False if that needs `times_s`.
    """
    is_late[:], values, num_late = False, np.empty(NUM_PIECES, np.int64), 0
    for row in first_fixes:
        is_late[row] = True
    for row in range(len(heads)):
        head = heads[row]
        if is_late[row] or head["event"] == head["cursor"]:
            if not len(times_s) and is_spelt(head, bodies):
                return False
            time_s = times_s[row] if len(times_s) else _time_of(head, bodies, values)
            is_late[row] = published_s - time_s > _LIMIT_S
            num_late += int(is_late[row])
    if num_late:
        late_events = {0}  # This is no event. It tells the compiler the set's type.
        for row in range(len(heads)):
            if is_late[row]:
                late_events.add(heads[row]["event"])
            is_late[row] = heads[row]["event"] in late_events
    return True


@kernel
def _time_of(head: Record, bodies: Bytes, values: Ints) -> float:
    has_time = read_pieces(head, bodies, values) & MASKS[_TIME]
    return float(values[_TIME] / SCALES[_TIME]) if has_time else np.nan


@kernel
def _put_marked(new_bodies: Bytes, at: int, head: Record, bodies: Bytes) -> int:
    """If a line has `delayed` false, write its body with it true. That is at most a byte longer."""
    start, stop, place = head["start"], head["start"] + head["size"], skip_ids(head, bodies)[1]
    if is_spelt(head, bodies):
        opening, closing = EDGES[2 * _PROMPT], EDGES[2 * _PROMPT + 1]
        while place < stop and not has_bytes(bodies, place, FIXED_TEXT, opening, closing):
            place += 1
        if place == stop:
            return at
        at, rest = put_bytes(new_bodies, at, bodies, start, place), place + closing - opening
        at = put_bytes(new_bodies, at, FIXED_TEXT, EDGES[2 * _LATE], EDGES[2 * _LATE + 1])
    else:
        mask, rest = get_varint(bodies, place)
        if not (mask ^ USUAL_MASK) & MASKS[_PROMPT]:
            return at
        at = put_bytes(new_bodies, at, bodies, start, place)
        at = put_varint(new_bodies, at, mask ^ MASKS[_PROMPT] ^ MASKS[_LATE])
    return put_bytes(new_bodies, at, bodies, rest, stop)
