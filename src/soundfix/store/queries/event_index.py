"""Looks events up by id, by incident and by time. Tables are `LINE` rows, one for each line of the feed.

The index never changes, so it can answer as of any cursor: an event then stood as its last line up to there.
"""

import functools
import heapq
import itertools
from collections.abc import Callable, Iterable, Iterator
from typing import TypeAlias

import numpy as np

from soundfix.feed.packed.lines import PackedLines
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.tables import rows_of
from soundfix.store.archive.reader import Archive
from soundfix.store.schema.blocks import Columns, join
from soundfix.store.segments.directory import END, Column, Directory, Role, Series, Unit
from soundfix.store.segments.lines import LINE, ids_in, unpack_index, unpack_index_where
from soundfix.store.segments.reader import Segment, Test

_KEPT_BLOCKS = 32  # A reader's cache holds about so many. Of further ones, a look-up unpacks only its rows.
_MOST_TILES_SHARE = 0.25  # A search that needs more of a segment's tiles finds its first page sooner without.

_Sources: TypeAlias = Iterator[tuple[float, Callable[[], "Table | _Sources"]]]
"""In the order of a walk: the first time that each can have, and what reads its rows or its own sources."""


def rows_of_events(archive: Archive, events: Iterable[int] | Ints, cursor: int = END) -> Table:
    """Return the lines of these events up to a cursor, in order of event and then of cursor."""
    wanted = _distinct(events)
    with archive.snapshot():
        rows = _rows_with(archive, "event", Column.EVENT, wanted)
        if frozen := archive.frozen():
            rows = join([frozen.rows_of_events(wanted), rows], LINE)
    rows = rows.compress(rows["cursor"] <= cursor)
    return rows.take(np.lexsort([rows["cursor"], rows["event"]]))


def lines_of_events(archive: Archive, events: Ints, cursor: int) -> PackedLines:
    """Return the lines themselves of `rows_of_events`, in the feed's order."""
    return archive.lines(np.sort(rows_of_events(archive, events, cursor)["cursor"]))


def rows_of_incidents(archive: Archive, incidents: Iterable[int] | Ints, cursor: int = END) -> Table:
    """Return `rows_of_events` for every event that has ever been in one of these incidents."""
    wanted = _distinct(incidents)
    with archive.snapshot():
        events = _rows_with(archive, "incident", Column.INCIDENT, wanted)["event"]
        if frozen := archive.frozen():
            events = np.append(events, _distinct(frozen.events_of_incidents(wanted)))
        return rows_of_events(archive, events, cursor)


def incidents_near(
    archive: Archive, incidents: Iterable[int], column: Column, low: float, high: float
) -> list[int]:
    """Return at least those of these incidents that have a line in a range of a column."""
    wanted = _distinct(incidents)
    found = np.full(len(wanted), bool(archive.frozen()))
    for sealed in (False, True):
        directory = archive.blocks.directory(Series.LINES, sealed=sealed)
        rows, lows, highs = directory.ranges(Column.INCIDENT)
        timely = directory.meeting(column, [low], [high])[rows]
        found |= np.sort(lows[timely]).searchsorted(wanted, "right") > np.sort(highs[timely]).searchsorted(
            wanted
        )
    return list(map(int, wanted[found]))


def newest(rows: Table) -> Table:
    """Return the last of each event's `rows_of_events`."""
    return rows.compress(np.diff(rows["event"], append=-1) != 0)


def standing(archive: Archive, rows: Table, cursor: int = END) -> Table:
    """Return those of these lines that were their events' newest at a cursor."""
    last = newest(rows_of_events(archive, rows["event"], cursor))
    return rows.compress(np.isin(rows["cursor"], last["cursor"]))


def in_order_of_time(rows: Table, newest_first: bool = False) -> Table:
    """Return lines by their times, and then by their events."""
    order = np.lexsort([rows["event"], rows["time_us"]])
    return rows.take(order[::-1] if newest_first else order)


def _distinct(numbers: Iterable[int] | Ints) -> Ints:
    return np.unique(numbers if isinstance(numbers, np.ndarray) else np.fromiter(numbers, np.int64))


def _rows_with(archive: Archive, field: str, column: Column, wanted: Ints) -> Table:
    ends, keys, found = wanted.astype(np.float64), wanted.astype(np.uint32), list[Table]()
    for segment in archive.blocks.segments(Series.LINES, lambda each: each.meeting(column, ends, ends)):
        directory = segment.directory
        for unit in directory.chosen(directory.meeting(column, ends, ends) & directory.of_role(Role.INDEX)):
            # On a busy site a block's ranges hold far more ids than it has.
            if not _are_among(keys, archive.blocks.keys(segment, unit, _KEYS[field])).any():
                continue
            if len(found) < _KEPT_BLOCKS:
                rows = archive.blocks.table(segment, unit, unpack_index)
                found.append(rows_of(rows, np.flatnonzero(_are_among(rows[field], wanted))))
            else:
                found.append(
                    unpack_index_where(segment.read(unit), field, lambda ids: _are_among(ids, wanted))
                )
    return join(found, LINE)


def _keys_of(field: str, block: bytes) -> Table:
    keys = np.sort(ids_in(Columns(block), field).astype(np.uint32))
    return keys.compress(np.append(True, keys[1:] != keys[:-1]))


_KEYS = {field: functools.partial(_keys_of, field) for field in ("event", "incident")}


def _are_among(values: Table, rising: Table) -> Mask:
    return np.asarray(rising.take(rising.searchsorted(values), mode="clip") == values)


class TimeWalk:
    """Yields, in batches and `in_order_of_time`, the lines of a span of time that `keep` leaves.

    It opens a block only on reaching its times. `area` says which tiles `keep` may want rows of.
    Before it is asked, `keep` is shown a tile of each frame. The caller holds a snapshot.
    """

    def __init__(
        self,
        archive: Archive,
        since_us: int,
        until_us: int,
        newest_first: bool = False,
        keep: Callable[[Table], Table] = lambda rows: rows,
        area: Test | None = None,
    ) -> None:
        self._archive, self._since_us, self._until_us = archive, since_us, until_us
        self._newest_first, self._keep, self._area = newest_first, keep, area
        self._frames_shown: set[float] = set()
        self._sign = -1.0 if newest_first else 1.0

    def __iter__(self) -> Iterator[Table]:
        heap: list[tuple[float, int, Callable[[], Table | _Sources], _Sources]] = []
        turns, waiting = itertools.count(), [np.zeros(0, LINE)]

        def push(sources: _Sources) -> None:
            for time_us, read in itertools.islice(sources, 1):
                heapq.heappush(heap, (self._sign * time_us, next(turns), read, sources))

        for sources in self._roots():
            push(sources)
        soonest = np.inf
        while heap:
            *_, read, rest = heapq.heappop(heap)
            push(rest)
            if isinstance(found := read(), np.ndarray):
                inside = (self._since_us <= found["time_us"]) & (found["time_us"] < self._until_us)
                waiting.append(self._keep(found.compress(inside)))
                soonest = (self._sign * waiting[-1]["time_us"]).min(initial=soonest)
            else:
                push(found)
            if soonest < (unread := heap[0][0] if heap else np.inf):
                rows = join(waiting, LINE)
                ready = self._sign * rows["time_us"] < unread
                waiting = [rows.compress(~ready)]
                soonest = (self._sign * waiting[0]["time_us"]).min(initial=np.inf)
                yield in_order_of_time(rows.compress(ready), self._newest_first)

    def _roots(self) -> Iterator[_Sources]:
        blocks = self._archive.blocks
        catalogue = blocks.directory(Series.LINES, sealed=True)

        def read(whole: Unit, low_us: float, high_us: float) -> _Sources:
            return self._blocks(blocks.sealed_segment(Series.LINES, whole), low_us, high_us)

        yield self._ranges(catalogue, catalogue.of_role(Role.ROWS), self._since_us, self._until_us, read)
        yield self._blocks(blocks.open_segment(Series.LINES), self._since_us, self._until_us)
        if frozen := self._archive.frozen():
            batches = frozen.rows_by_time(self._since_us, self._until_us - 1, self._newest_first, self._keep)
            yield ((time_us, rows.copy) for time_us, rows in batches)

    def _blocks(self, segment: Segment, low_us: float, high_us: float) -> _Sources:
        def read(unit: Unit, low_us: float, high_us: float) -> Table:
            rows = self._archive.blocks.table(segment, unit, unpack_index)
            return rows.compress((low_us <= rows["time_us"]) & (rows["time_us"] <= high_us))

        directory = segment.directory
        chosen, tiles = directory.of_role(Role.INDEX), directory.of_role(Role.TILE)
        if self._area and tiles.any():
            rows, frames, _ = directory.ranges(Column.FRAME)
            for frame, row in dict(zip(frames.tolist(), rows, strict=True)).items():
                if frame not in self._frames_shown:
                    self._frames_shown.add(frame)
                    self._keep(read(Unit._make(directory.units[row].item()), -np.inf, np.inf))
            if (near := tiles & self._area(directory)).sum() < _MOST_TILES_SHARE * tiles.sum():
                chosen = near
        return self._ranges(
            directory, chosen, max(low_us, self._since_us), min(high_us, self._until_us), read
        )

    def _ranges(
        self,
        directory: Directory,
        chosen: Mask,
        low_us: float,
        high_us: float,
        read: Callable[[Unit, float, float], Table | _Sources],
    ) -> _Sources:
        """Each range is a source by itself, so a block with one late line does not hold up all between."""
        rows, lows_us, highs_us = directory.ranges(Column.TIME_US)
        starts_us = highs_us if self._newest_first else lows_us
        wanted = np.flatnonzero(chosen[rows] & (lows_us <= high_us) & (highs_us >= low_us))
        for at in wanted[np.argsort(self._sign * starts_us[wanted])]:
            unit = Unit._make(directory.units[rows[at]].item())
            yield starts_us[at], functools.partial(read, unit, lows_us[at], highs_us[at])
