"""Makes a locator's memory, and lets it grow with the site and its load.

Zeros take no memory until they are written. So a live locator's tables are the starts of far longer ones,
and grow in place, with no copy that would pause the feed.
"""

import numpy as np

from soundfix.locate.kernels.cache import zeros_on_lines
from soundfix.locate.state.heard import HEARD
from soundfix.locate.state.memory import (
    BLOCK_SIZES,
    DEADLINE,
    ENTRY,
    LISTENER,
    MAX_MEMBERS,
    NOBODY,
    PROPOSALS_PER_STEP,
    RUN,
    SCRATCH,
    SPOT,
    TRACK,
    WITHOUT,
    Memory,
)
from soundfix.locate.state.proposed import EVENT, PROPOSED
from soundfix.locate.state.told import TOLD
from soundfix.model.arrays import Table
from soundfix.model.report import REPORT

MOST_REPORTS = 2**18
"""No live locator keeps more."""
_SPARE_ARRAYS = 20_000
_OUTBOX = 8 * PROPOSALS_PER_STEP
_REPORTS_PER_TRACK = 4
# Both of an array's timelines may have left a free block of each size, but only one needs the largest.
_ENTRIES_PER_ARRAY = 2 * sum(BLOCK_SIZES) - BLOCK_SIZES[-1]
_FIRST_STEADY_SHARE = 0.5  # as in a chorus, until the site shows that it has none
_LONG_AGO_S = -1e12  # before any report's time, and finite so that it can be faded from
# Few arrays tell more than three runs apart, and a run takes a dozen arrays.
_ARRAYS_PER_RUN, _LEAST_RUNS = 4, 64


def empty_memory(streaming: bool) -> Memory:
    scratch = np.zeros(1, SCRATCH)[0]
    scratch["streaming"], scratch["now_s"], scratch["sweep_s"] = streaming, -np.inf, np.inf
    scratch["steady_share"], scratch["num_entries"] = _FIRST_STEADY_SHARE, BLOCK_SIZES[0]
    return Memory(
        scratch=scratch,
        reports=zeros_on_lines(_REPORTS_PER_TRACK, REPORT),
        heard=zeros_on_lines(_REPORTS_PER_TRACK, HEARD),
        holds=zeros_on_lines(_REPORTS_PER_TRACK, np.dtype(np.uint8)),
        tracks=zeros_on_lines(1, TRACK),
        spots=zeros_on_lines(1, SPOT),
        drafts=np.zeros(WITHOUT + 1, TRACK),
        runs=np.zeros(_LEAST_RUNS, RUN),
        events=zeros_on_lines(1, EVENT),
        listeners=_begin(zeros_on_lines(1, LISTENER)),
        entries=zeros_on_lines(2 * _ENTRIES_PER_ARRAY, ENTRY),
        degraded=np.zeros(0, np.bool_),
        deadlines=zeros_on_lines(1, DEADLINE),
        proposed=np.zeros(_OUTBOX, PROPOSED),
        proposed_ids=np.zeros(_OUTBOX * MAX_MEMBERS, np.int64),
        told=np.zeros(0, TOLD),
        told_ids=np.zeros(0, np.int64),
    )


def with_room(memory: Memory, num_arrays: int, num_reports: int) -> Memory:
    """Return the same memory with room for at least this much. New arrays count as reachable."""
    if num_arrays > len(memory.listeners):
        memory = _with_arrays(memory, num_arrays)
    if num_reports > len(memory.heard):
        memory = _with_reports(memory, 1 << (num_reports - 1).bit_length())
    return memory


def _with_arrays(memory: Memory, count: int) -> Memory:
    most, runs = count + _SPARE_ARRAYS * memory.scratch["streaming"], memory.runs
    listeners = _lengthen(memory.listeners, len(memory.listeners), count, most)
    _begin(listeners[len(memory.listeners) :])
    sizes = _ENTRIES_PER_ARRAY * (count + 1), _ENTRIES_PER_ARRAY * (most + 1)
    entries = _lengthen(memory.entries, memory.scratch["num_entries"], *sizes)
    if count // _ARRAYS_PER_RUN > len(runs):
        live = runs[runs["serial"] != NOBODY]
        runs = np.zeros(1 << (count // _ARRAYS_PER_RUN - 1).bit_length(), RUN)
        runs[live["serial"] % len(runs)] = live
    return memory._replace(listeners=listeners, entries=entries, runs=runs)


def _with_reports(memory: Memory, size: int) -> Memory:
    scratch = memory.scratch
    sizes = size, max(size, MOST_REPORTS * scratch["streaming"])
    fewer = sizes[0] // _REPORTS_PER_TRACK, sizes[1] // _REPORTS_PER_TRACK
    return memory._replace(
        reports=_widen(memory.reports, scratch["last_heard"], *sizes),
        heard=_widen(memory.heard, scratch["last_heard"], *sizes),
        holds=_widen(memory.holds, scratch["last_heard"], *sizes),
        tracks=_widen(memory.tracks, scratch["last_track"], *fewer),
        spots=_widen(memory.spots, scratch["last_track"], *fewer),
        events=_widen(memory.events, scratch["last_number"], *fewer),
        deadlines=_lengthen(memory.deadlines, scratch["num_deadlines"], *fewer),
    )


def _begin(listeners: Table) -> Table:
    listeners["reachable"] = True
    listeners["settled_s"] = listeners["surged_s"] = listeners["newest_s"] = -np.inf
    listeners["listening_s"] = listeners["shortest_gap_s"] = np.inf
    listeners["creep"] = 1.0
    for name in ("pooled_s", "activity_s", "counted_s", "sounded_s", "spent_s", "steady_s"):
        listeners[name] = _LONG_AGO_S
    return listeners


def _lengthen(table: Table, num_used: int, count: int, most: int) -> Table:
    """Return a table of `zeros_on_lines` with so many rows. If it must move, it gets room for `most`."""
    assert table.base is not None
    if count <= len(table.base):
        return table.base[:count]
    longer = zeros_on_lines(most, table.dtype)
    longer[:num_used].view(np.uint8)[:] = table[:num_used].view(np.uint8)
    return longer[:count]


def _widen(ring: Table, last_serial: int, size: int, most: int) -> Table:
    """Do the same for a ring, which holds the start of one lap of serials and the end of the lap before."""
    wider, (lap, newest) = _lengthen(ring, len(ring), size, most), divmod(int(last_serial), len(ring))
    rows = wider.view(np.uint8).reshape(size, -1)
    for each, first, stop in ((lap, 0, newest + 1), (max(lap - 1, 0), newest + 1, len(ring))):
        if shift := each * len(ring) % size:
            rows[first + shift : stop + shift] = rows[first:stop]
            rows[first:stop] = 0
    return wider
