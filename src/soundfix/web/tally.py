"""Counts incidents by section, hour of the day and verdict, and finds where they gather."""

import heapq
from collections import Counter, defaultdict
from collections.abc import Sequence

import msgspec
import numpy as np
import shapely

from soundfix.connectors.locale import Locale
from soundfix.connectors.sections import Section
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.earth import METRES_A_DEGREE
from soundfix.site.feed.incidents import Incident
from soundfix.store.queries.outlines import Outlines, exact_outlines

VERDICTS = ("confirmed", "false", "seen", "none")
_MOST_HOT_SPOTS = 1000  # more than a map can show apart
_MINUTE_S = 60  # Every time zone's hours begin on a whole minute.

Counts = dict[str, int]
"""Incidents by verdict."""


class HotSpot(msgspec.Struct, omit_defaults=True, kw_only=True):
    """The centre of one square of ground, in degrees, or until the map is tied in a frame's metres."""

    incidents: int
    lat: float | None = None
    lon: float | None = None
    frame: str | None = None
    x: float | None = None
    y: float | None = None


class Summary(msgspec.Struct, kw_only=True):
    """Each count of incidents is an object with a number for each verdict."""

    time_zone: str
    since: float | None
    until: float | None
    verdicts: Counts
    kinds: dict[str, Counts]
    sections: dict[str, Counts]
    """By where the position lies. Where sections overlap, an incident counts in each."""
    outside: Counts
    """Those in none of these sections."""
    unplaced: Counts
    """Those with no latitude and longitude, whose section is not known."""
    hours: list[Counts]
    """By the hour of the first sound in the site's time zone, from 0 to 23."""
    cell_m: int
    hot_spots: list[HotSpot]
    """The busiest squares first. False incidents are left out, as are those that are vaguer than a square."""


class Tally:
    """Takes incidents a page at a time, so that a year of them needs no memory."""

    def __init__(
        self,
        locale: Locale,
        sections: Sequence[Section],
        span: tuple[float | None, float | None],
        cell_m: int,
    ) -> None:
        self._locale, self._sections = locale, sections
        self._cells: Counter[tuple[str | None, float, float]] = Counter()
        self._summary = Summary(
            time_zone=str(locale.zone),
            since=span[0],
            until=span[1],
            verdicts=_none(),
            kinds=defaultdict(_none),
            sections={section.name: _none() for section in sections},
            outside=_none(),
            unplaced=_none(),
            hours=[_none() for _ in range(24)],
            cell_m=cell_m,
            hot_spots=[],
        )
        self._edges = shapely.boundary([section.outline for section in sections])
        shapely.prepare(self._edges)

    def add(self, incidents: Sequence[Incident], verdicts: Sequence[str]) -> None:
        """Count some incidents, each under its verdict."""
        rows, names, *_ = exact_outlines(incidents)
        for verdict in dict.fromkeys(verdicts):
            self._count(rows.compress([each == verdict for each in verdicts]), names, verdict)

    def add_outlines(self, outlines: Outlines, only_sections: bool) -> list[int]:
        """Count unmarked incidents, and return those whose bounds leave a doubt where they count.

        With `only_sections`, one whose ellipse reaches no section is not counted.
        """
        rows, cell_m = outlines.rows, self._summary.cell_m
        least_m, most_m = rows["semi_major_m"].T
        spans_cells = np.ptp(self._cells_of(rows), axis=2).any(axis=0)
        doubtful = (least_m <= cell_m) & ((most_m > cell_m) | spans_cells)
        radius_deg = np.hypot(np.ptp(rows["lon"], axis=1), np.ptp(rows["lat"], axis=1)) / 2
        doubtful |= self._near_an_edge(rows, radius_deg)
        counted = ~doubtful
        if only_sections:
            outside = self._areas(rows)[-1][1]
            reach_deg = most_m / METRES_A_DEGREE / np.cos(np.radians(rows["lat"][:, 0]))
            doubtful |= outside & self._near_an_edge(rows, radius_deg + 2 * reach_deg)
            counted &= ~outside
        self._count(rows.compress(counted), outlines.names, "none")
        return list(map(int, rows["incident"][doubtful]))

    def summary(self) -> Summary:
        """Return the counts so far."""
        busiest = heapq.nsmallest(_MOST_HOT_SPOTS, self._cells.items(), lambda each: (-each[1], each[0][1:]))
        spots = [
            HotSpot(incidents=count, frame=frame, x=east, y=north)
            if frame
            else HotSpot(incidents=count, lat=round(north, 6), lon=round(east, 6))
            for (frame, east, north), count in busiest
        ]
        return msgspec.structs.replace(self._summary, hot_spots=spots)

    def _count(self, rows: Table, names: dict[int, str | None], verdict: str) -> None:
        """An incident that began before the span counts in the span's first hour."""
        summary = self._summary
        summary.verdicts[verdict] += len(rows)
        for kind, count in _counted(rows["kind"]):
            summary.kinds[names[kind] or "other"][verdict] += count
        for minute, count in _counted(rows["first_time_s"].clip(summary.since or 0.0) // _MINUTE_S):
            summary.hours[self._locale.time_of(minute * _MINUTE_S).hour][verdict] += count
        for counts, inside in self._areas(rows):
            counts[verdict] += int(inside.sum())
        if verdict != "false":
            rows = rows.compress(rows["semi_major_m"][:, 0] <= summary.cell_m)
            frames = map(names.get, np.where(np.isnan(rows["lat"][:, 0]), rows["frame"], 0).tolist())
            self._cells.update(zip(frames, *self._cells_of(rows)[:, :, 0].tolist(), strict=True))

    def _areas(self, rows: Table) -> list[tuple[Counts, Mask]]:
        """Return each area's counts, and which incidents lie in it. The last is outside all sections."""
        lon, lat = rows["lon"].mean(axis=1), rows["lat"].mean(axis=1)
        areas = [
            (self._summary.sections[each.name], shapely.intersects_xy(each.outline, lon, lat))
            for each in self._sections
        ]
        areas.append((self._summary.unplaced, np.isnan(lat)))
        return [*areas, (self._summary.outside, ~np.logical_or.reduce([inside for _, inside in areas]))]

    def _near_an_edge(self, rows: Table, distances_deg: Floats) -> Mask:
        near, placed = (
            np.zeros(len(rows), np.bool_),
            np.flatnonzero(~np.isnan(distances_deg) & bool(self._sections)),
        )
        points = shapely.points(rows["lon"][placed].mean(axis=1), rows["lat"][placed].mean(axis=1))
        for edge in self._edges:
            near[placed] |= shapely.dwithin(edge, points, distances_deg[placed])
        return near

    def _cells_of(self, rows: Table) -> Floats:
        """Return (2, n, 2): east and north of the centres of the squares that have each outline's corners."""
        cell_m = self._summary.cell_m
        lat = _centre(rows["lat"], cell_deg := cell_m / METRES_A_DEGREE)
        in_degrees = _centre(rows["lon"], cell_deg / np.cos(np.radians(lat))), lat
        return np.where(np.isnan(lat), (_centre(rows["x"], cell_m), _centre(rows["y"], cell_m)), in_degrees)


def _counted(values: Ints) -> list[tuple[int, int]]:
    return list(zip(*(each.tolist() for each in np.unique(values, return_counts=True)), strict=True))


def _none() -> Counts:
    return dict.fromkeys(VERDICTS, 0)


def _centre(value: Floats, step: Floats | float) -> Floats:
    return (value // step + 0.5) * step
