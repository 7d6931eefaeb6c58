"""A replica's side of the site's feed: it tells the root how far it has got, and gives fronts their lines."""

import asyncio
import contextlib
import math
from collections import defaultdict
from collections.abc import Iterable, Sequence

import msgspec

from soundfix.cluster.cells.cutter import Progress, widen
from soundfix.cluster.errors import Unavailable
from soundfix.cluster.service import Service
from soundfix.cluster.serving.calls import Call
from soundfix.model.kinds import kind_key
from soundfix.model.location import Location, RegionState
from soundfix.store.cuts import Point
from soundfix.store.ledger import Outcome
from soundfix.store.queries import Box, FeedFilter, Line, halves, holds
from soundfix.store.records import Feed, Reach, Record, Run

DEGREES = ""
"""Stands for the frame of a box in degrees."""
# A replica with nothing new answers after this long, to show that it is there.
_QUIET_S = 0.25
# The most that one cut takes from a cell: four seconds of a full cell's lines.
_MAX_RUN_LINES = 2000
# A reach grows in steps of about a kilometre, so that it soon stops changing.
_STEP_M, _STEP_DEG = 1024.0, 1 / 128


class AskProgress(Call[Progress]):
    """What a replica has beyond the last cut. It answers as soon as there is anything."""

    timeout_s = 1.0
    cut: Point
    regions_at: int
    """As this replica last gave it."""


class PullLines(Call[list[tuple[bytes, tuple[Location, ...]]]]):
    """The lines with after < cursor <= last that may pass any filter, each with its earlier revisions."""

    patience_s = 0.1
    needs_ready = False  # Committed lines never change, so a replica that has lost its majority serves them.
    after: int
    last: int
    filters: list[FeedFilter]


class FeedSource:
    """Answers for one replica of one cell."""

    def __init__(self, service: Service) -> None:
        self._service = service
        self._state = service.replica.ledger.state
        self._regions_at = self._state.position
        self._advanced = asyncio.Event()
        service.replica.observers.append(self._observe)
        service.calls.add(AskProgress, self._progress)
        service.calls.add(PullLines, self._lines)

    def _observe(self, record: Record, outcome: Outcome) -> None:
        if isinstance(record, Feed):
            if outcome.regions is not None:
                # One entry may change them twice, and the next answer comes only after both.
                self._regions_at = self._state.position
            self._advanced.set()
            self._advanced.clear()

    async def _progress(self, asked: AskProgress) -> Progress:
        state = self._state
        self._service.note_cut(asked.cut[0])
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_QUIET_S):
                while (state.cursor, state.epoch) <= asked.cut and self._regions_at == asked.regions_at:
                    await self._advanced.wait()
        point, regions_at = (state.cursor, state.epoch), self._regions_at
        regions = None if regions_at == asked.regions_at else state.regions
        lines = await self._service.tail.lines_after(max(asked.cut[0], state.cursor_base), _MAX_RUN_LINES)
        runs = runs_of(self._service.cell, lines, point) if point > asked.cut else []
        reach = reach_of((line.location for line in lines), regions or ())
        return Progress((runs[-1].last, runs[-1].epoch) if runs else point, runs, reach, regions_at, regions)

    async def _lines(self, asked: PullLines) -> list[tuple[bytes, tuple[Location, ...]]]:
        if self._state.cursor < asked.last:
            raise Unavailable("the replica is behind")
        found, cursor = [], asked.after
        while cursor < asked.last:
            lines = await self._service.tail.lines_after(cursor, min(asked.last - cursor, _MAX_RUN_LINES))
            cursor = lines[-1].cursor if lines else asked.last
            found += [line for line in lines if line.cursor <= asked.last]
        return [(line.json, line.earlier) for line in found if may_pass(line, asked.filters)]


def runs_of(cell: int, lines: Sequence[Line], end: Point) -> list[Run]:
    """Return the first lines after a cut as runs. `end` is where the cell stood before they were read."""
    runs: list[Run] = []
    for line in lines:
        cursor, epoch = line.cursor, line.location.epoch
        if runs and (runs[-1].last + 1, runs[-1].epoch) == (cursor, epoch):
            runs[-1] = msgspec.structs.replace(runs[-1], last=cursor)
        else:
            runs.append(Run(cell, cursor - 1, cursor, epoch))
    if not runs or (runs[-1].last == end[0] and runs[-1].epoch < end[1]):
        runs.append(Run(cell, end[0], *end))
    return runs


def reach_of(locations: Iterable[Location], regions: Iterable[RegionState]) -> Reach:
    """Return a reach that holds these. A line with no position matches by its region, so those count too."""
    corners: dict[str, list[tuple[float, float]]] = defaultdict(list)
    for at in locations:
        if at.frame and at.x is not None and at.y is not None:
            corners[at.frame].append((at.x, at.y))
        if at.lon is not None and at.lat is not None:
            corners[DEGREES].append((at.lon, at.lat))
    for region in regions:
        for frame, box in ((region.frame or DEGREES, region.bbox_m), (DEGREES, region.bbox)):
            for west, south, east, north in halves(box) if box else ():
                corners[frame] += [(west, south), (east, north)]
    return widen({}, ((frame, _around(frame, points)) for frame, points in corners.items()))


def _around(frame: str, points: list[tuple[float, float]]) -> Box:
    step = _STEP_DEG if frame == DEGREES else _STEP_M
    easts, norths = zip(*points, strict=True)
    west, south = (math.floor(min(values) / step) * step for values in (easts, norths))
    east, north = (math.ceil(max(values) / step) * step for values in (easts, norths))
    return west, south, east, north


def may_pass(line: Line, filters: Sequence[FeedFilter]) -> bool:
    """Return whether any revision may match any filter. The front settles those that match by region."""
    for at in (line.location, *line.earlier):
        for kinds, box, frame in filters:
            if kinds and kind_key(at.kind) not in kinds:
                continue
            if box is None or at.status == "delayed":
                return True
            east, north = (at.x, at.y) if frame else (at.lon, at.lat)
            if east is not None and north is not None and holds(box, east, north):
                return True
    return False
