"""Counts incidents by section, hour of the day and verdict, and finds where they gather."""

import math
from collections import Counter, defaultdict
from collections.abc import Sequence

import msgspec
import shapely

from soundfix.connectors.locale import Locale
from soundfix.connectors.sections import Section
from soundfix.model.earth import METRES_A_DEGREE
from soundfix.site.feed.incidents import Incident

VERDICTS = ("confirmed", "false", "seen", "none")
_MOST_HOT_SPOTS = 1000  # more than a map can show apart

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
    """Takes incidents one at a time, so that a year of them needs no memory."""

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
        shapely.prepare([section.outline for section in sections])

    def add(self, incident: Incident, verdict: str) -> None:
        """Count one. An incident that began before the span counts in the span's first hour."""
        summary = self._summary
        hour = self._locale.time_of(max(incident.first_time or 0.0, summary.since or 0.0)).hour
        groups = summary.verdicts, summary.kinds[incident.kind or "other"], summary.hours[hour]
        for counts in (*groups, *self._areas(incident)):
            counts[verdict] += 1
        if verdict != "false" and incident.ellipse and incident.ellipse.semi_major_m <= summary.cell_m:
            self._cells[self._cell(incident)] += 1

    def summary(self) -> Summary:
        """Return the counts so far."""
        spots = [
            HotSpot(incidents=count, frame=frame, x=east, y=north)
            if frame
            else HotSpot(incidents=count, lat=round(north, 6), lon=round(east, 6))
            for (frame, east, north), count in self._cells.most_common(_MOST_HOT_SPOTS)
        ]
        return msgspec.structs.replace(self._summary, hot_spots=spots)

    def _areas(self, incident: Incident) -> list[Counts]:
        if incident.lat is None or incident.lon is None:
            return [self._summary.unplaced]
        own = [
            each for each in self._sections if shapely.intersects_xy(each.outline, incident.lon, incident.lat)
        ]
        return [self._summary.sections[section.name] for section in own] or [self._summary.outside]

    def _cell(self, incident: Incident) -> tuple[str | None, float, float]:
        cell_m = self._summary.cell_m
        if incident.lat is None or incident.lon is None:
            return incident.frame, _centre(incident.x or 0.0, cell_m), _centre(incident.y or 0.0, cell_m)
        lat = _centre(incident.lat, cell_deg := cell_m / METRES_A_DEGREE)
        return None, _centre(incident.lon, cell_deg / math.cos(math.radians(lat))), lat


def _none() -> Counts:
    return dict.fromkeys(VERDICTS, 0)


def _centre(value: float, step: float) -> float:
    return (value // step + 0.5) * step
