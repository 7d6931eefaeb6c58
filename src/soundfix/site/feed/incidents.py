"""Incidents: events that a ranger sees as one thing, such as a running chainsaw or a volley.

An incident is only a name on its events, which `grouping.py` gives them. `summarise` makes its position and
ellipse from them whenever it is asked for.
"""

import math
from collections.abc import Sequence
from typing import Literal

import msgspec
import numpy as np

from soundfix.model.location import Ellipse, Location

ALERT_KINDS = ("gunshot", "chainsaw")
"""Other kinds calibrate the site but alert no one by default."""

# Sounds of one incident cross the same paths, whose errors repeat. So a summary's ellipse is that of
# a typical good event: the one at this quantile of size, as the very smallest is a lucky draw.
_TYPICAL_QUANTILE = 0.25


class Incident(msgspec.Struct, frozen=True, omit_defaults=True, kw_only=True):
    """An incident as it stands. It has no position while it is `delayed`, or once it is `retracted`."""

    incident: str
    status: str
    kind: str | None = None
    sort: Literal["lasting", "moving"] | None = None
    """That of its latest event that has one."""
    events: int
    possible_repeats: int | None = None
    """So many of those say `may_repeat`. Absent if none does."""
    unlocated_events: int | None = None
    """So many of a located incident's have no position. Each may be of several shots. Absent if none."""
    may_be: str | None = None
    """That of its newest event of its kind, unless any such event has none."""
    confidence: float | None = None
    """The highest among its events of its kind."""
    source_db: int | None = None
    """That event's."""
    first_time: float | None = None
    last_time: float | None = None
    time_earliest: float | None = None
    """No sound of it was made before this, or after `time_latest`. Absent if any of its events lacks them."""
    time_latest: float | None = None
    steady_link_assumed: bool | None = None
    """True if any of its events says so."""
    published: float
    delayed: bool = False
    frame: str | None = None
    region: str | None = None
    x: float | None = None
    y: float | None = None
    z: float | None = None
    z_unsure: bool | None = None
    unconfirmed: bool | None = None
    lat: float | None = None
    lon: float | None = None
    ellipse: Ellipse | None = None
    region_bbox: tuple[float, float, float, float] | None = None
    """Only with the status `delayed`: the rough area, as west, south, east and north in degrees."""
    cursor: str
    """That of the newest line of its events. In history, also of one by which an event left it."""


def summarise(events: Sequence[Location]) -> Incident:
    """Sum up one incident from the newest revision of each of its events."""
    newest = max(events, key=lambda event: int(event.cursor))
    assert newest.incident is not None
    located = [event for event in events if event.status == "located"]
    counted = [event for event in events if event.status != "retracted"]
    live = located or counted
    times = [event.time for event in live or events if event.time is not None]
    latest = max(live or events, key=lambda event: int(event.cursor))
    named = [event for event in live or events if event.sort or event.kind in ALERT_KINDS]
    kind = max(named, key=lambda event: (event.kind in ALERT_KINDS, int(event.cursor)), default=latest).kind
    alike = [event for event in live if event.kind == kind]
    doubted = max(alike, key=lambda event: (not event.may_be, int(event.cursor)), default=None)
    surest = max(alike, key=lambda event: (event.confidence or 0.0, int(event.cursor)), default=None)
    summary = Incident(
        incident=newest.incident,
        status=latest.status,
        kind=kind,
        events=len(counted),
        possible_repeats=min(sum(bool(event.may_repeat) for event in counted), len(counted[1:])) or None,
        unlocated_events=len(counted) - len(live) or None,
        may_be=doubted.may_be if doubted else None,
        confidence=surest.confidence if surest else None,
        source_db=surest.source_db if surest else None,
        first_time=min(times),
        last_time=max(times),
        steady_link_assumed=any(event.steady_link_assumed for event in live) or None,
        published=newest.published,
        delayed=bool(live) and all(event.delayed for event in live),
        cursor=newest.cursor,
    )
    if not live:
        return summary
    bounds_s = [bound_s for event in live for bound_s in (event.time_earliest, event.time_latest)]
    if len(known_s := [bound_s for bound_s in bounds_s if bound_s is not None]) == len(bounds_s):
        summary = msgspec.structs.replace(summary, time_earliest=min(known_s), time_latest=max(known_s))
    if not located:
        return msgspec.structs.replace(summary, region=latest.region, region_bbox=latest.region_bbox)
    placed = [event for event in located if event.frame == latest.frame]
    runs = sorted((event for event in placed if event.sort), key=lambda event: event.time or 0.0)
    if not runs:
        return _place(summary, placed)
    # A vehicle is where it was last heard. One that has stopped is where it has been since.
    moved_s = max((event.time or 0.0 for event in runs if event.sort == "moving"), default=-math.inf)
    placed = [event for event in placed if (event.time or 0.0) >= moved_s]
    return _place(msgspec.structs.replace(summary, sort=runs[-1].sort), placed)


def as_retracted(incident: Incident) -> Incident:
    """Return an incident as it would be if all its events were retracted."""
    kept = ("incident", "kind", "first_time", "last_time", "published", "cursor")
    return Incident(status="retracted", events=0, **{name: getattr(incident, name) for name in kept})


def agree(one: Location, other: Location) -> bool:
    """Return whether two located events of one frame may be at one place."""
    assert one.ellipse and other.ellipse
    apart_m = math.dist(*((each.x or 0.0, each.y or 0.0) for each in (one, other)))
    return apart_m <= math.hypot(one.ellipse.semi_major_m, other.ellipse.semi_major_m)


def _place(summary: Incident, events: list[Location]) -> Incident:
    """Add the weighted mean position, with a typical event's ellipse widened by the events' spread.

    A source may move on in small steps, so only the events that agree with the latest count.
    """
    latest = max(events, key=lambda event: event.time or 0.0)
    events = [event for event in events if agree(event, latest)]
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
        z_unsure=anchor.z_unsure,
        unconfirmed=anchor.unconfirmed,
        lat=lat,
        lon=lon,
        ellipse=ellipse,
    )
