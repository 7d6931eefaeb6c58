"""Judges the lines of a writer that others may have overtaken, and gives those that stand their numbers.

A writer marks its batch with the cursor that it had *seen*, and numbers its lines from the next. So an id
above that cursor names a new event or incident by its row in the batch. A *deal* is the lines that one
proposal led to, and it stands or is void as a whole. A line *touches* its event, its `merged_into` and its
reports.

A deal is void if a line after the seen cursor touched anything that it touches, or if it rests on a void
deal. It does so if it touches anything that an earlier void deal touches or frees, or if it joins an
incident that one began.

Every deal that stands was therefore made with the truth about all that it touches. If each writer's view was
complete, a report is then in at most one live event, and an event's revisions rise by one.
"""

import itertools
import math

import msgspec
import numpy as np

from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.jit import brief
from soundfix.site.feed.packed.layout import IDS
from soundfix.site.feed.packed.lines import PackedLines

MOST_UNSEEN_LINES = 2**17
"""A batch that has missed more lines than this is void. The largest site publishes so many in 6 s.

All nodes must give the same verdicts, so changing it needs a new format of the log."""
_LOW_BITS = 2**16 - 1  # A table of so many flags stays in the processor's cache.


class Deals(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """What the ledger must know of a batch besides its lines. Most deals are one line that frees nothing."""

    joined: list[int] = []
    """The rows that belong to the deal of the row before them."""
    freed: dict[int, list[int]] = {}
    """By row: the reports that its event had, and that this line does not list."""


def standing(lines: PackedLines, deals: Deals, seen: int, unseen: PackedLines) -> Mask:
    """Return which of a batch's lines stand, given the committed lines after the cursor that it had seen."""
    (rows, keys), others = (
        _touched(lines.heads, *lines.report_ids()),
        _touched(unseen.heads, *unseen.report_ids())[1],
    )
    is_raced = np.zeros(len(lines), np.bool_)
    # An unseen event's id may equal one that this batch gave to a new event, but they are not the same.
    is_raced[rows[_among(keys, others) & (keys <= seen)]] = True
    return _spread(lines, deals, is_raced) if is_raced.any() else ~is_raced


def renumbered(lines: PackedLines, stands: Mask, seen: int, after: int, published_s: float) -> PackedLines:
    """Return the lines that stand, numbered to follow a cursor, with `published` raised to this time."""
    heads = (kept := PackedLines.join([lines.take(np.flatnonzero(stands))])).heads
    cursors = after + np.cumsum(stands)
    for field in ("cursor", *IDS):
        is_new = heads[field] > seen
        heads[field][is_new] = cursors[heads[field][is_new] - (seen + 1)]
    heads["restamped_s"] = math.floor(published_s) - np.floor(heads["published_s"])
    heads["published_s"] = published_s
    return kept


@brief
def _touched(heads: Table, edges: Ints, report_ids: Ints) -> tuple[Ints, Ints]:
    """Return a row and a key for each thing that a line touches: an event's number, or ~id of a report."""
    size = 2 * len(heads) + len(report_ids)
    rows, keys = np.empty(size, np.int64), np.empty(size, np.int64)
    for row in range(len(heads)):
        head, at = heads[row], 2 * row + edges[row]
        keys[at], keys[at + 1] = head["event"], head["merged_into"] or head["event"]
        for report in range(edges[row], edges[row + 1]):
            keys[2 * row + 2 + report] = ~report_ids[report]
        rows[at : 2 * row + 2 + edges[row + 1]] = row
    return rows, keys


@brief
def _among(keys: Ints, others: Ints) -> Mask:
    """Return `np.isin` of a few keys and many others. Most of those are ruled out by their low bits alone."""
    found, has_low_bits = np.zeros(len(keys), np.bool_), np.zeros(_LOW_BITS + 1, np.bool_)
    for key in keys:
        has_low_bits[key & _LOW_BITS] = True
    suspects = {0}  # This is no key. It tells the compiler the set's type.
    for other in others:
        if has_low_bits[other & _LOW_BITS]:
            suspects.add(other)
    for place in range(len(keys)):
        found[place] = keys[place] in suspects
    return found


def _spread(lines: PackedLines, deals: Deals, is_raced: Mask) -> Mask:
    """Return which lines are in neither a deal with a raced line, nor one that rests on such a deal."""
    heads, report_ids = lines.heads[["cursor", *IDS]].tolist(), lines.report_id_lists()
    stands, void_keys, void_cursors = np.ones(len(lines), np.bool_), set[int](), set[int]()
    starts, raced = sorted(set(range(len(lines) + 1)).difference(deals.joined)), is_raced.tolist()
    for start, stop in itertools.pairwise(starts):
        cursors, events, incidents, heirs = zip(*heads[start:stop], strict=True)
        keys = {*events, *filter(None, heirs), *(~each for ids in report_ids[start:stop] for each in ids)}
        if any(raced[start:stop]) or not (void_keys.isdisjoint(keys) and void_cursors.isdisjoint(incidents)):
            stands[start:stop] = False
            void_keys.update(keys, (~each for row in range(start, stop) for each in deals.freed.get(row, ())))
            void_cursors.update(cursors)
    return stands
