"""Judges the lines of a writer that others may have overtaken.

A writer marks its batch with the cursor that it had *seen*, and numbers its lines from the next. So an id
above that cursor names a new event or incident by its row in the batch. A *transaction* is the lines that one
proposal led to, and it stands or is void as a whole. A line *touches* its event, its `merged_into` and its
reports.

A transaction is void if a line after the seen cursor touched anything that it touches, or if it rests on a
void transaction. It does so if it touches anything that an earlier void transaction touches or frees, or if
it joins an incident that one began.

Every transaction that stands was therefore made with the truth about all that it touches. If each writer's
view was complete, a report is then in at most one live event, and an event's revisions rise by one.
"""

import numpy as np

from soundfix.feed.history import Transactions
from soundfix.feed.packed.integers import Bytes
from soundfix.feed.packed.lines import PackedLines
from soundfix.feed.packed.rendering import read_report_ids
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.jit import brief, inlined

MOST_UNSEEN_TOUCHES = 2**19
"""A batch is void if the lines that it has missed touch more things than this. A usual line touches ten.

All nodes must give the same verdicts, so changing it needs a new format of the log."""

# The columns of the ring of touches. A key is an event's number, or ~id of a report.
_KEY = 0
_CURSOR = 1
_EARLIER = 2  # This is the number of the touch before it in its chain. Touches are numbered from 1.
_NONE = np.zeros(0, np.int64)


class Touches:
    """What the newest committed lines have touched. Keys with the same low bits share a chain."""

    def __init__(self) -> None:
        self._ring = np.zeros((MOST_UNSEEN_TOUCHES + 1, 3), np.int64)
        self._chains = np.zeros(2 * MOST_UNSEEN_TOUCHES, np.int64)
        """The number of each chain's newest touch."""
        self._count = 0

    def add(self, lines: PackedLines) -> None:
        """Take the feed's next lines."""
        self._count = _add(self._ring, self._chains, self._count, lines.heads, lines.bodies)

    def standing(self, lines: PackedLines, transactions: Transactions, seen: int) -> Mask:
        """Return which of a batch's lines stand. It must have been given every line after `seen`."""
        joined, freed, stands = _NONE, _NONE, np.empty(len(heads := lines.heads), np.bool_)
        if transactions.joined:
            joined = np.array(transactions.joined, np.int64)
        if transactions.freed:
            pairs = [(row, ~each) for row, ids in sorted(transactions.freed.items()) for each in ids]
            freed = np.array(pairs, np.int64).reshape(-1)
        _judge(self._ring, self._chains, self._count, heads, lines.bodies, seen, joined, freed, stands)
        return stands


@brief
def _keys(heads: Table, bodies: Bytes) -> tuple[Ints, Ints]:
    """Return where each line's keys begin, with one edge more for the end, and the keys."""
    edges, ids = read_report_ids(heads, bodies)
    starts, keys = np.zeros(len(heads) + 1, np.int64), np.empty(2 * len(heads) + edges[-1], np.int64)
    for row in range(len(heads)):
        at = starts[row]
        for event in (heads[row]["event"], heads[row]["merged_into"]):
            keys[at], at = event, at + (event != 0)
        for report in range(edges[row], edges[row + 1]):
            keys[at], at = ~ids[report], at + 1
        starts[row + 1] = at
    return starts, keys


@brief
def _add(ring: Ints, chains: Ints, count: int, heads: Table, bodies: Bytes) -> int:
    starts, keys = _keys(heads, bodies)
    for row in range(len(heads)):
        for key in keys[starts[row] : starts[row + 1]]:
            count += 1
            at, chain = count % len(ring), key & len(chains) - 1
            ring[at, _KEY], ring[at, _CURSOR], ring[at, _EARLIER] = key, heads[row]["cursor"], chains[chain]
            chains[chain] = count
    return count


@brief
def _judge(
    ring: Ints,
    chains: Ints,
    count: int,
    heads: Table,
    bodies: Bytes,
    seen: int,
    joined: Ints,
    freed: Ints,
    stands: Mask,
) -> None:
    """Fill `stands`. `freed` has a row and then a key, for each report that a line frees."""
    stands[:] = is_known = ring[(count + 1) % len(ring), _CURSOR] <= seen
    if not is_known:
        return
    starts, keys = _keys(heads, bodies)
    last_seen = _last_touch_through(ring, count, seen)
    for row in range(len(heads)):
        for key in keys[starts[row] : starts[row + 1]]:
            # An unseen event's id may equal one that this batch gave to a new event, but they differ.
            touch = chains[key & len(chains) - 1] if key <= seen else 0
            while touch > last_seen:
                stands[row] &= ring[touch % len(ring), _KEY] != key
                touch = ring[touch % len(ring), _EARLIER]
    if not stands.all():
        _spread(heads, starts, keys, seen, joined, freed, stands)


@inlined
def _last_touch_through(ring: Ints, count: int, cursor: int) -> int:
    """Return the number of the last touch up to a cursor, or else of the last that has left the ring.

    It is sought from the newest, since the older ones have left the processor's cache.
    """
    low, high, step = max(count - len(ring), 0), count + 1, 1
    while high - low > 1:
        middle = max(high - step, (low + high) // 2)
        if ring[middle % len(ring), _CURSOR] > cursor:
            high, step = middle, 2 * step
        else:
            low = middle
    return low


@brief
def _spread(
    heads: Table, starts: Ints, keys: Ints, seen: int, joined: Ints, freed: Ints, stands: Mask
) -> None:
    """Void each transaction that has a void line, or that rests on a void transaction."""
    is_joined, first, next_freed = np.zeros(len(heads) + 1, np.bool_), 0, 0
    for row in joined:
        is_joined[row] = True
    void_keys = {0}  # This is no key. It tells the compiler the set's type.
    for stop in range(1, len(heads) + 1):
        if is_joined[stop]:
            continue
        is_void = False
        for row in range(first, stop):
            founder = heads[row]["incident"] - seen - 1
            is_void |= not stands[row] or (0 <= founder < first and not stands[founder])
        for key in keys[starts[first] : starts[stop]]:
            is_void |= key in void_keys
        for key in keys[starts[first] : starts[stop if is_void else first]]:
            void_keys.add(key)
        while next_freed < len(freed) and freed[next_freed] < stop:
            void_keys.add(freed[next_freed + 1] if is_void else 0)
            next_freed += 2
        stands[first:stop], first = not is_void, stop
