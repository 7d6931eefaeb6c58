"""Which of the feed's filters a line passes. No I/O.

A line passes if it, or any earlier revision of its event, matches. That needs no memory of what a client
was sent, so it gives the same answer live, after a resume, and on any node.
"""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from cachetools import LRUCache

from soundfix.connectors.sections import Section, is_in_any
from soundfix.model.kinds import kind_key
from soundfix.model.location import Location
from soundfix.store.queries import Box, Line, halves, holds, overlap

_MIN_CELL = 1e-4  # degrees or metres; only keeps a box with no area from making cells of no size
_RUNS_KEPT = 256  # 20 s of the largest site's feed, in 6 MB


class FeedFilter(NamedTuple):
    """What one client wants. The box is in metres if there is a frame, else in degrees."""

    kinds: frozenset[str] = frozenset()
    """Each is a `kind_key`."""
    box: Box | None = None
    frame: str | None = None
    sections: tuple[Section, ...] = ()


class FilterIndex:
    """A set of filters that finds those a line passes without trying each.

    A box lies in a grid whose cells are the next power of two above its size, so it touches at most four
    cells. A position is looked up once in each grid that is in use.
    """

    def __init__(self) -> None:
        self._anywhere: set[FeedFilter] = set()
        self._boxed: set[FeedFilter] = set()
        self._grids: dict[tuple[str | None, float], dict[tuple[float, float], set[FeedFilter]]] = {}

    def add(self, wanted: FeedFilter) -> None:
        """Add a filter."""
        (self._boxed if wanted.box else self._anywhere).add(wanted)
        for grid, cell in _cells(wanted):
            self._grids.setdefault(grid, {}).setdefault(cell, set()).add(wanted)

    def remove(self, wanted: FeedFilter) -> None:
        """Remove a filter that was added."""
        (self._boxed if wanted.box else self._anywhere).remove(wanted)
        for grid, cell in set(_cells(wanted)):
            cells = self._grids[grid]
            cells[cell].remove(wanted)
            if not cells[cell]:
                del cells[cell]
            if not cells:
                del self._grids[grid]

    def passed_by(self, line: Line) -> set[FeedFilter]:
        """Return the filters that let this line through."""
        passed = set()
        for revision in (*line.earlier, line.location):
            for wanted in self._covering(revision):
                is_of_kind = not wanted.kinds or kind_key(revision.kind) in wanted.kinds
                if is_of_kind and is_in_any(wanted.sections, revision):
                    passed.add(wanted)
        return passed

    def _covering(self, revision: Location) -> Iterator[FeedFilter]:
        yield from self._anywhere
        if revision.status == "delayed":
            yield from (wanted for wanted in self._boxed if _touches(revision, wanted))
            return
        for (frame, size), cells in self._grids.items():
            east, north = (revision.x, revision.y) if frame else (revision.lon, revision.lat)
            if east is not None and north is not None and frame in (None, revision.frame):
                for wanted in cells.get((east // size, north // size), ()):
                    if wanted.box and holds(wanted.box, east, north):
                        yield wanted


class Shortlists:
    """Narrows a run of lines down to those that may pass a filter, in a fiftieth of the time of trying each.

    When a node fails, hundreds of clients resume on another at once. They read the same runs, and share them.
    """

    def __init__(self) -> None:
        self._runs: LRUCache[tuple[int, int], np.ndarray] = LRUCache(_RUNS_KEPT)

    def of(self, lines: Sequence[Line], wanted: FeedFilter) -> Sequence[Line]:
        """Return at least the lines that pass. They must be consecutive lines of the feed."""
        if wanted.box is None or not lines:
            return lines
        if (run := (lines[0].cursor, lines[-1].cursor)) not in self._runs:
            rows = [
                (row, each.status == "delayed", each.x, each.y, each.lon, each.lat)
                for row, line in enumerate(lines)
                for each in (*line.earlier, line.location)
            ]
            self._runs[run] = np.array(rows, float).T.copy()
        row, delayed, *places = self._runs[run]
        east, north = places[:2] if wanted.frame else places[2:]
        near = delayed > 0
        for west_end, south_end, east_end, north_end in halves(wanted.box):
            near |= (west_end <= east) & (east <= east_end) & (south_end <= north) & (north <= north_end)
        return [lines[int(each)] for each in dict.fromkeys(row[near].tolist())]


def _touches(delayed: Location, wanted: FeedFilter) -> bool:
    """Return whether a line with no position may be in the box. If it gives no region's, it may be in any."""
    assert wanted.box is not None
    if delayed.frame is None:
        return bool(wanted.frame) or delayed.region_bbox is None or overlap(delayed.region_bbox, wanted.box)
    if wanted.frame not in (None, delayed.frame):
        return False
    box = delayed.region_bbox_m if wanted.frame else delayed.region_bbox
    return delayed.region_bbox_m is None or (box is not None and overlap(box, wanted.box))


def _cells(wanted: FeedFilter) -> Iterator[tuple[tuple[str | None, float], tuple[float, float]]]:
    for west, south, east, north in halves(wanted.box) if wanted.box else ():
        size = 2.0 ** math.ceil(math.log2(max(east - west, north - south, _MIN_CELL)))
        for column in {west // size, east // size}:
            for row in {south // size, north // size}:
                yield (wanted.frame, size), (column, row)
