"""Gives the lines that stand their cursors, ids, epoch and `published`, and `delayed` if it is due."""

import math

import numpy as np

from soundfix.feed.packed.integers import Bytes, get_varint, has_bytes, put_bytes, put_varint
from soundfix.feed.packed.layout import EDGES, FIXED_TEXT, MASKS, USUAL_MASK, piece_of
from soundfix.feed.packed.lines import PackedLines
from soundfix.feed.packed.rendering import is_spelt, skip_ids
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.jit import brief
from soundfix.site.dating.outages import USUAL_DOUBT_S
from soundfix.site.feed.feed_writer import PROMISE_S
from soundfix.site.feed.spots import final_id

_PROMPT = piece_of(',"delayed":false')
_LATE = piece_of(',"delayed":true')
_LIMIT_S = PROMISE_S - USUAL_DOUBT_S


def stamped(
    lines: PackedLines, stands: Mask, first_fixes: list[int], after: int, epoch: int, published_s: float
) -> tuple[PackedLines, Ints, Mask]:
    """Return the lines of a batch that stand, numbered to follow a cursor. See `Transactions.first_fixes`.

    Then, by row of the batch, the cursor, which is 0 if the line is void, and whether it gained the mark.
    """
    is_restamped = len(lines) and published_s > lines.heads["published_s"][0]
    times_s = lines.times_s() if is_restamped else np.zeros(0)
    rest = np.array(first_fixes, np.int64), times_s, after, epoch, float(published_s)
    heads, bodies, cursors, is_marked = _stamp(lines.heads, lines.bodies, stands, *rest)
    return PackedLines(heads, bodies), cursors, is_marked


@brief
def _stamp(
    heads: Table,
    bodies: Bytes,
    stands: Mask,
    first_fixes: Ints,
    times_s: Floats,
    after: int,
    epoch: int,
    published_s: float,
) -> tuple[Table, Bytes, Ints, Mask]:
    is_marked = _made_late(heads, first_fixes, times_s, published_s)
    new_heads, new_bodies = np.empty_like(heads), np.empty(len(bodies) + len(heads), np.uint8)
    cursors, count, at = np.zeros(len(heads), np.int64), 0, 0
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
    return new_heads[:count], new_bodies[:at], cursors, is_marked


@brief
def _made_late(heads: Table, first_fixes: Ints, times_s: Floats, published_s: float) -> Mask:
    """Return the lines whose events are first located in this batch, and too late by this stamp."""
    is_first, is_late = np.zeros(len(heads), np.bool_), np.zeros(len(heads), np.bool_)
    for row in first_fixes:
        is_first[row] = True
    late_events = {0}  # This is no event. It tells the compiler the set's type.
    for row in range(len(times_s)):
        head = heads[row]
        is_first[row] |= head["event"] == head["cursor"]
        if is_first[row] and published_s - times_s[row] > _LIMIT_S:
            late_events.add(head["event"])
        is_late[row] = head["event"] in late_events
    return is_late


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
