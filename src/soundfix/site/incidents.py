"""Incidents: events that a ranger sees as one thing, such as a running chainsaw or a volley.

An event of a lasting or moving source joins the incident that has that source's earlier reports. Any other
joins the incident of its kind that was lately heard at the same spot. An incident is only a name on its
events; `summarise` makes its position and ellipse from them whenever it is asked for.
"""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Literal

import msgspec
import numpy as np

from soundfix.locate.proposal import Sort
from soundfix.model.location import Ellipse, Location

ALERT_KINDS = ("gunshot", "chainsaw")
"""Other kinds calibrate the site but alert no one by default."""

# A saw rests between cuts, whereas shots from one spot half a minute apart are separate news.
_GAP_S = {"chainsaw": 120.0}
_DEFAULT_GAP_S = 30.0
LONGEST_GAP_S = max(_GAP_S.values())
# The backfill comes to the start of a run long after its end has been published live, from the same spot.
_BACKFILL_LEAD_S = 600.0
# A sawyer walks round a tree, so events this much farther apart than their ellipses are still one.
_SLACK_M = 15.0
# However wide the ellipses, events farther apart than this are shown apart.
_MAX_APART_M = 100.0
_MAX_VAGUE_M = 300.0  # the same for saws and runs
_CELL_M = 2 * _MAX_APART_M
# An incident's spot moves to a newer event whose ellipse is at most this much wider.
_FOLLOW_M = 5.0
# One report may fit two sources by chance, and a vehicle on a forest track goes no faster than this.
_LEAST_KIN, _FASTEST_MPS = 2, 25.0
# Sounds of one incident cross the same paths, whose errors repeat. So a summary's ellipse is that of
# a typical good event: the one at this quantile of size, as the very smallest is a lucky draw.
_TYPICAL_QUANTILE = 0.25


class Incident(msgspec.Struct, frozen=True, omit_defaults=True, kw_only=True):
    """An incident as it stands. It is `retracted`, and has no position, when all its events are."""

    incident: str
    status: str
    kind: str | None = None
    sort: Literal["lasting", "moving"] | None = None
    """That of its latest event that has one."""
    events: int
    first_time: float | None = None
    last_time: float | None = None
    published: float
    delayed: bool = False
    frame: str | None = None
    region: str | None = None
    x: float | None = None
    y: float | None = None
    z: float | None = None
    lat: float | None = None
    lon: float | None = None
    ellipse: Ellipse | None = None
    cursor: str
    """That of its newest line. It rises with every change, so it serves as the incident's revision."""


def summarise(events: Sequence[Location]) -> Incident:
    """Sum up one incident from the newest revision of each of its events."""
    newest = max(events, key=lambda event: int(event.cursor))
    assert newest.incident is not None
    located = [event for event in events if event.status == "located"]
    times = [event.time for event in located or events if event.time is not None]
    summary = Incident(
        incident=newest.incident,
        status="located" if located else "retracted",
        kind=newest.kind,
        events=len(located),
        first_time=min(times),
        last_time=max(times),
        published=newest.published,
        delayed=bool(located) and all(event.delayed for event in located),
        cursor=newest.cursor,
    )
    if not located:
        return summary
    latest = max(located, key=lambda event: int(event.cursor))
    placed = [event for event in located if event.frame == latest.frame]
    runs = sorted((event for event in placed if event.sort), key=lambda event: event.time or 0.0)
    if not runs:
        return _place(summary, placed)
    # A vehicle is where it was last heard. One that has stopped is where it has been since.
    moved_s = max((event.time or 0.0 for event in runs if event.sort == "moving"), default=-math.inf)
    placed = [event for event in placed if (event.time or 0.0) >= moved_s]
    return _place(msgspec.structs.replace(summary, sort=runs[-1].sort), placed)


def _place(summary: Incident, events: list[Location]) -> Incident:
    """Add the weighted mean position, with a typical event's ellipse widened by the events' spread."""
    xyz_m = np.array([(event.x, event.y, event.z) for event in events], float)
    covariances_m2 = np.array([event.ellipse.covariance() for event in events if event.ellipse])
    sizes_m2 = covariances_m2[:, 0] + covariances_m2[:, 2]
    weights = 1 / sizes_m2 / (1 / sizes_m2).sum()
    typical = int(np.argsort(sizes_m2)[int(_TYPICAL_QUANTILE * len(events))])
    mean_m = weights @ xyz_m
    dx_m, dy_m, _ = (xyz_m - mean_m).T
    spread_m2 = np.array([dx_m * dx_m, dx_m * dy_m, dy_m * dy_m]) @ weights
    anchor = events[typical]
    lat, lon = anchor.lat, anchor.lon
    if lat is not None and lon is not None:
        degrees = np.array([(event.lat, event.lon) for event in events], float)
        north_deg, east_deg = weights @ ((degrees - (lat, lon) + 180) % 360 - 180)
        lat, lon = round(float(lat + north_deg), 7), round(float((lon + east_deg + 180) % 360 - 180), 7)
    x_m, y_m, z_m = mean_m.round(2).tolist()
    ellipse = Ellipse.from_covariance(*(covariances_m2[typical] + spread_m2).tolist())
    return msgspec.structs.replace(
        summary,
        frame=anchor.frame,
        region=anchor.region,
        x=x_m,
        y=y_m,
        z=z_m,
        lat=lat,
        lon=lon,
        ellipse=ellipse,
    )


def carried_on(
    kin: Sequence[tuple[Location, int]],
    frame: str,
    time_s: float,
    x_m: float,
    y_m: float,
    ellipse: Ellipse,
    sort: Sort,
) -> str | None:
    """Return the incident that a new event of a run carries on, if any.

    `kin` are the events that list the run's earlier reports, with how many each has, most first. A far array
    cannot tell two saws apart, so those of a neighbour are among them, and only its place rules it out.
    """
    for event, shared in kin:
        if shared < _LEAST_KIN or event.ellipse is None:
            continue
        assert event.x is not None and event.y is not None and event.time is not None
        reach_m = math.hypot(event.ellipse.semi_major_m, ellipse.semi_major_m) + 2 * _SLACK_M
        reach_m += _FASTEST_MPS * abs(time_s - event.time) * (sort == Sort.MOVING or event.sort == "moving")
        if event.frame != frame or math.hypot(event.x - x_m, event.y - y_m) < reach_m:
            return event.incident
    return None


@dataclass(slots=True)
class _Spot:
    """Where and when an incident has been heard. The position is that of its sharpest recent event."""

    name: str
    x_m: float
    y_m: float
    radius_m: float
    first_s: float
    last_s: float
    cell: tuple[str | None, str | None, int, int]
    touched: bool = True


class Incidents:
    """Names the incident of each located event."""

    def __init__(self) -> None:
        self._spots: dict[str, _Spot] = {}
        self._cells: dict[tuple[str | None, str | None, int, int], list[_Spot]] = {}

    def find(
        self, frame: str, kind: str, time_s: float, x_m: float, y_m: float, ellipse: Ellipse, sort: Sort
    ) -> str | None:
        """Return the nearest incident that a new event belongs to, if any.

        The first lines of a saw are often bangs whose wide ellipses allow for a run. So failing a near
        incident, a saw or a run joins one as far off as such an ellipse reaches. A run's own does not count,
        or it would stay with a neighbour for good.
        """
        gap_s = _GAP_S.get(kind, _DEFAULT_GAP_S)
        lead_s = _BACKFILL_LEAD_S if sort == Sort.LASTING else gap_s
        farthest_m = _MAX_VAGUE_M if sort != Sort.BANG or kind == "chainsaw" else _MAX_APART_M
        nearest, nearest_m = None, farthest_m
        for spot in self._around(frame, kind, x_m, y_m, farthest_m):
            if spot.first_s - lead_s <= time_s <= spot.last_s + gap_s:
                near_m = min(math.hypot(spot.radius_m, ellipse.semi_major_m) + _SLACK_M, _MAX_APART_M)
                vague_m = max(spot.radius_m, ellipse.semi_major_m if sort == Sort.BANG else 0.0)
                apart_m = math.hypot(spot.x_m - x_m, spot.y_m - y_m)
                if apart_m < min(nearest_m, max(near_m, vague_m)):
                    nearest, nearest_m = spot.name, apart_m
        return nearest

    def _around(self, frame: str, kind: str, x_m: float, y_m: float, reach_m: float) -> Iterator[_Spot]:
        """Yield the incidents of a kind in the cells that a circle may touch."""
        columns, rows = (
            range(math.floor((at_m - reach_m) / _CELL_M), math.floor((at_m + reach_m) / _CELL_M) + 1)
            for at_m in (x_m, y_m)
        )
        for column in columns:
            for row in rows:
                yield from self._cells.get((frame, kind, column, row), ())

    def learn(self, line: Location) -> None:
        """Take note of a published line."""
        if line.incident is None or line.ellipse is None:
            return
        assert line.x is not None and line.y is not None and line.time is not None
        spot = self._spots.get(line.incident)
        first_s = last_s = line.time
        if spot is not None:
            first_s, last_s = spot.first_s, spot.last_s = min(spot.first_s, first_s), max(spot.last_s, last_s)
            spot.touched = True
            if line.sort != "moving" and line.ellipse.semi_major_m > spot.radius_m + _FOLLOW_M:
                return
            self._remove(spot)
        cell = (line.frame, line.kind, math.floor(line.x / _CELL_M), math.floor(line.y / _CELL_M))
        spot = _Spot(line.incident, line.x, line.y, line.ellipse.semi_major_m, first_s, last_s, cell)
        self._spots[spot.name] = spot
        self._cells.setdefault(cell, []).append(spot)

    def sweep(self) -> None:
        """Forget the incidents that no line has touched since the sweep before this one."""
        for spot in list(self._spots.values()):
            if spot.touched:
                spot.touched = False
            else:
                self._remove(spot)

    def _remove(self, spot: _Spot) -> None:
        del self._spots[spot.name]
        self._cells[spot.cell].remove(spot)
        if not self._cells[spot.cell]:
            del self._cells[spot.cell]
