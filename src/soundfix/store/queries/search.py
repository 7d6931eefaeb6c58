"""Searching history, by each event's newest revision.

All the pages of an answer select and order by what stood at the first, and give what stands now.
"""

import itertools
import re
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple, TypeVar

import numpy as np

from soundfix.model.arrays import Table
from soundfix.model.errors import InputError
from soundfix.model.ids import make_id
from soundfix.model.location import RegionState
from soundfix.store.archive.reader import Archive
from soundfix.store.queries.atlas import atlas_of
from soundfix.store.queries.event_index import (
    TimeWalk,
    in_order_of_time,
    newest,
    rows_of_events,
    rows_of_incidents,
    standing,
)
from soundfix.store.queries.events import lines_at, read_incidents
from soundfix.store.queries.sieve import RoughSieve, Sieve
from soundfix.store.queries.types import Line, Page, Query, StoredIncident
from soundfix.store.schema.blocks import join
from soundfix.store.segments.lines import FAR_S, LINE, code_of, kind_code, to_microseconds

_PAGE = re.compile(r"(-?[0-9]{1,18})_([0-9]{1,18})(?:_([0-9]{1,18}))?")
_LINES_AN_ITEM = 8  # A page's events, or its incidents, seldom have more lines than this each.
_LINES_A_LARGE_PAGE = 50_000  # So many take a tenth of a second, for which other searches wait.

_Item = TypeVar("_Item")


class _Row(NamedTuple):
    time_us: int
    event: int
    cursor: int
    incident: int


def find_events(archive: Archive, query: Query, regions: Sequence[RegionState]) -> Page[Line]:
    """Return a page of restated events. One with no position is within a box if its region overlaps it."""
    with archive.snapshot():
        search = _Search(archive, query, regions)
        return search.page(search.events())


def find_incidents(archive: Archive, query: Query, regions: Sequence[RegionState]) -> Page[StoredIncident]:
    """Return a page of incidents, ordered by the first of their events that matches."""
    with archive.snapshot():
        search = _Search(archive, query, regions)
        page = search.page(search.incidents())
        incidents = read_incidents(archive, page.items).values()
    return Page([each for each in incidents if each.status != "retracted"], page.next)


def find_members(archive: Archive, query: Query) -> tuple[Table, str | None]:
    """Return the newest lines of the events of a large page of incidents, and the next page."""
    with archive.snapshot():
        return _Search(archive, query, ()).members()


def list_incidents(archive: Archive, query: Query, after_cursor: int) -> list[str]:
    """Return, oldest first, the ids of all incidents with an event of the query's times and kinds."""
    found = set()
    with archive.snapshot():
        for rows in _Search(archive, query, ()).walk():
            found.update(standing(archive, rows.compress(rows["event"] > after_cursor))["incident"].tolist())
    return [make_id("i", number) for number in sorted(found - {0})]


class _Search:
    """One page's walk along the index."""

    def __init__(self, archive: Archive, query: Query, regions: Sequence[RegionState]) -> None:
        self._archive, self._query, self._atlas = archive, query, atlas_of(archive)
        self._sieve = None if query.bbox is None else Sieve(self._atlas, query)
        self._rough = RoughSieve(self._atlas, query.near) if query.near and self._atlas.is_cut else None
        self._near = {region.region for region in regions if query.overlaps(region)}
        self._since_us = to_microseconds(-FAR_S if query.since_s is None else query.since_s)
        self._until_us = to_microseconds(FAR_S if query.until_s is None else query.until_s)
        self._after, self._cursor = _start(archive, query)

    def page(self, found: Iterator[tuple[_Row, _Item]]) -> Page[_Item]:
        """Return the first of what is found."""
        limit = self._query.limit
        taken = list(itertools.islice(found, limit + 1))
        following = self._page_after(taken[-2][0]) if len(taken) > limit else None
        return Page([item for _, item in taken[:limit]], following)

    def walk(self) -> Iterator[Table]:
        """Yield in order, from where the last page ended, the lines that may match, outdated ones too."""
        since_us, until_us, is_falling = self._since_us, self._until_us, self._query.newest_first
        if self._after and is_falling:
            until_us = min(until_us, self._after[0] + 1)
        elif self._after:
            since_us = max(since_us, self._after[0])
        area = sieve.tiles if (sieve := self._sieve or self._rough) else None
        for rows in TimeWalk(self._archive, since_us, until_us, is_falling, self._sifted, area):
            if self._after:
                given = rows["event"] >= self._after[1] if is_falling else rows["event"] <= self._after[1]
                yield rows.compress(~given | (rows["time_us"] != self._after[0]))
            else:
                yield rows

    def events(self) -> Iterator[tuple[_Row, Line]]:
        """Yield each event that matched at the first page and still does, as it stands."""
        for rows in self._slices():
            lines = rows_of_events(self._archive, rows["event"])
            then = set(newest(lines.compress(lines["cursor"] <= self._cursor))["cursor"].tolist())
            now = {row.event: row for row in _listed(self._sifted(newest(lines)))}
            found = [row for row in _listed(rows) if row.cursor in then and row.event in now]
            stored = lines_at(self._archive, [now[row.event].cursor for row in found])
            yield from (
                (row, line) for row, line in zip(found, map(self._matching, stored), strict=True) if line
            )

    def incidents(self) -> Iterator[tuple[_Row, int]]:
        """Yield each incident with the first of its events that matched at the first page."""
        firsts: dict[int, _Row | None] = {0: None}
        for rows in self._slices():
            if new := set(rows["incident"].tolist()).difference(firsts):
                members = defaultdict(list)
                events = self._sifted(newest(rows_of_incidents(self._archive, new, self._cursor)))
                for row in _listed(in_order_of_time(events, self._query.newest_first)):
                    members[row.incident].append(row)
                firsts |= dict.fromkeys(new) | self._first_matching([members[each] for each in new])
            yield from ((row, row.incident) for row in _listed(rows) if row == firsts[row.incident])

    def members(self) -> tuple[Table, str | None]:
        """As `incidents`, for many at once."""
        batches, count, following = [], 0, None
        for rows in self.walk():
            batches.append(rows)
            if (count := count + len(rows)) > _LINES_A_LARGE_PAGE:
                # An event's lines often share a time, and must then be on one page.
                times_us = rows["time_us"]
                batches[-1] = rows[
                    : np.flatnonzero(times_us == times_us[_LINES_A_LARGE_PAGE - count])[-1] + 1
                ]
                following = self._page_after(*_listed(batches[-1][-1:]))
                break
        rows = join(batches, LINE)
        lines = rows_of_incidents(self._archive, rows["incident"][rows["incident"] > 0])
        then = in_order_of_time(
            self._sifted(newest(lines.compress(lines["cursor"] <= self._cursor))), self._query.newest_first
        )
        firsts = then.take(np.unique(then["incident"], return_index=True)[1])
        own = firsts["incident"][np.isin(firsts["cursor"], rows["cursor"]) & (firsts["incident"] > 0)]
        return (now := newest(lines)).compress(np.isin(now["incident"], own)), following

    def _page_after(self, row: _Row) -> str:
        return f"{row.time_us}_{row.event}_{self._cursor}"

    def _first_matching(self, incidents: list[list[_Row]]) -> dict[int, _Row]:
        """Return by incident the first of its sifted lines that matches, if any does."""
        firsts, lists = {}, [iter(rows) for rows in incidents]
        while tried := {row: rest for rest in lists for row in itertools.islice(rest, 1)}:
            stored = lines_at(self._archive, [row.cursor for row in tried]) if self._sieve else []
            outside = {line.cursor for line in stored if not self._matching(line)}
            firsts.update({row.incident: row for row in tried if row.cursor not in outside})
            lists = [rest for row, rest in tried.items() if row.cursor in outside]
        return firsts

    def _slices(self) -> Iterator[Table]:
        """Each slice costs look-ups all over the index, so the small batches of a small area are gathered."""
        least, size, rows = self._query.limit + 1, _LINES_AN_ITEM * (self._query.limit + 1), np.zeros(0, LINE)
        for batch in self.walk():
            rows = join([rows, batch], LINE)
            while len(rows) >= least:
                yield rows[:size]
                rows, least = rows[size:], min(2 * least, size)
                size *= 1 + bool(len(rows))
        if len(rows):
            yield rows

    def _sifted(self, rows: Table) -> Table:
        """Return at least the lines that match, and without a box no others."""
        query = self._query
        kept = ~rows["retracted"] & (self._since_us <= rows["time_us"]) & (rows["time_us"] < self._until_us)
        if query.kinds:
            kept &= np.isin(rows["kind"], list(map(kind_code, query.kinds)))
        if query.except_kinds:
            kept &= ~np.isin(rows["kind"], list(map(kind_code, (None, *query.except_kinds))))
        if query.frame is not None and self._sieve is None:
            kept &= rows["frame"] == code_of(query.frame)
        if self._rough:
            kept &= self._rough.may_hold(rows, rows)
        if self._sieve is None:
            return rows.compress(kept)
        for line in lines_at(self._archive, self._sieve.of_new_frames(rows)):
            self._sieve.learn(line.location)
        rows = rows.compress(kept)
        return rows.compress(self._sieve.may_hold(rows, rows))

    def _matching(self, stored: Line) -> Line | None:
        """Return a sifted line restated, unless it is then outside the box."""
        line, query = self._atlas.restate(stored), self._query
        at = line.location
        if self._sieve is None:
            is_inside = True
        elif at.x is not None:
            is_inside = self._sieve.holds(at)
        elif at.frame is not None:
            is_inside = query.frame in (None, at.frame) and at.region in self._near
        else:
            is_inside = query.may_hold(at.region_bbox)
        return line if is_inside else None


def _listed(rows: Table) -> list[_Row]:
    return list(map(_Row._make, rows[list(_Row._fields)].tolist()))


def _start(archive: Archive, query: Query) -> tuple[tuple[int, int] | None, int]:
    """Return the time and the event at which the last page ended, and the feed's cursor at the first."""
    if query.page is None:
        return None, archive.last_cursor()
    if not (place := _PAGE.fullmatch(query.page)):
        raise InputError("page is not one that this service gave")
    return (int(place[1]), int(place[2])), int(place[3] or archive.last_cursor())
