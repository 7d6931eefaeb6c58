"""Writes the `delayed` line of a burst.

The line holds the burst's reports, so the arbiter makes any later location of them its next revision. It has
an incident, and so brings an alert. It has a rough area if any of the hearers has a place on the Earth.
"""

import math
from collections.abc import Callable

import numpy as np

from soundfix.feed.history import Revision
from soundfix.model.arrays import Floats, Table
from soundfix.model.location import Location, MayBe
from soundfix.site.bursts.dissent import point_alike
from soundfix.site.bursts.images import is_echo_of
from soundfix.site.bursts.live import LONGEST_WAY_S
from soundfix.site.bursts.origins import Origin, far_lat_lon, origin_of
from soundfix.site.bursts.search import Burst
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.epochs.places import EARTH_RADIUS_M, Places
from soundfix.site.feed.anchors import are_anchored
from soundfix.site.feed.earshot import EARSHOT_M
from soundfix.site.feed.feed_writer import Box, FeedWriter, Unlocated
from soundfix.site.feed.grouping import LONGEST_GAP_S
from soundfix.site.feed.places import SAW, SHOT
from soundfix.site.feed.published import Published
from soundfix.site.health.lost_sounds import mapped
from soundfix.site.health.regions import UNPLACED

FLIGHT_S = 1.5
"""from a sound to its median hearer, and over the radio at its quickest"""
_TIME_DOUBT_S = 5.0  # covers any such flight, and a radio that is never quicker than a few seconds
_FIRST_HEARERS = 3  # the median of so many places is near the source, though one be a stray or a wrong fix
_LONE_REACH_M = 1100.0  # to the source from a place that may be of the farthest hearer
_RANGE_DOUBT = 0.75  # the share of its distance from the first hearers by which a far source may be misplaced
_GRID_DEG = 0.005  # an area is rounded outward to this, about 550 m, so that it gives away no array
_SAME_INCIDENT_S = 30.0
_LONGEST_ECHO_S = 9.0  # An echo that has gone 3 km is too faint for most detectors.
_MOST_ECHOING = 8  # Among more sounds in that time, a far gun would often fit some image by chance.
_MOST_AT_ONCE = 10  # new events; after these, one more for each of the next
_EVENT_GAP_S = 60.0
_BACKLOG_AT_ONCE = 5  # A backlog's sounds wait their turn, and leave the rest of those to live ones.


class Announcer:
    """One leader's. Call it only from work that the transactor is doing."""

    def __init__(
        self,
        kinds: list[str],
        feed_writer: FeedWriter,
        published: Published,
        put_off: Callable[[Burst], None],
    ) -> None:
        """`put_off` is given each burst that must wait its turn."""
        self._kinds, self._feed_writer, self._published, self._put_off = (
            kinds,
            feed_writer,
            published,
            put_off,
        )
        self._paid_until_s = -math.inf
        """When the events so far would have ended, had they kept their gap."""

    @property
    def turn_s(self) -> float:
        """When a burst of the past may next be announced."""
        return self._paid_until_s - (_BACKLOG_AT_ONCE - 1) * _EVENT_GAP_S

    def weigh(self, burst: Burst, free: Table, epoch: Epoch) -> Burst | None:
        """Return a burst with what the map shows of its origin, and count it as lost if the map is at fault.

        A map that lacks headings does not claim to locate a saw, and one that has them takes its time.
        No saw is heard from beyond earshot, so such a burst is a road's or an aircraft's, and gives None.
        """
        if burst.has_strays:
            return burst
        hearers, is_bang = mapped(free["array"], epoch), self._kinds[burst.kind] != SAW
        origin = origin_of(free, hearers, epoch, has_onset=is_bang)
        if origin == Origin.NOWHERE or (origin == Origin.NEAR and is_bang):
            first_id, fits_map = int(free["id"][0]), origin == Origin.NEAR
            self._feed_writer.lost_sounds.add(first_id, burst.heard_s, hearers, fits_map=fits_map)
        if origin != Origin.FAR:
            return burst
        return burst._replace(is_distant=True, source_lat_lon=far_lat_lon(free, epoch)) if is_bang else None

    def write(
        self,
        burst: Burst,
        free: Table,
        time_s: float,
        places: Places,
        epoch: Epoch,
        incident: str | None = None,
        *,
        may_repeat: bool = False,
    ) -> None:
        """Write a line of the `free` reports, or add them to the line of their moment.

        One that is given an `incident` wakes nobody, so it need not wait its turn.
        """
        if not self._feed_writer.labels.ground.owns(burst.hearers[:1]).all():
            return
        kind, area = self._kinds[burst.kind], _area(places.lat_lon, burst)
        earliest_s = burst.heard_s - FLIGHT_S - _TIME_DOUBT_S
        may_be = MayBe.DISTANT if burst.is_distant or (burst.has_strays and area and not incident) else None
        earlier = (event for event, _ in self._published.owning([*burst.earlier_ids, *burst.report_ids]))
        event = next((each for each in earlier if is_unplaced(each) and each.location.kind == kind), None)
        line = event.location if event and self._reads_all(event) else None
        shot = self._echoed_shot(burst, free, epoch) if kind == SHOT and not incident else None
        # If a line has an incident of its own, a few more of its reports that fit an image prove nothing.
        if shot and (not line or line.incident == shot.incident):
            incident, may_be, may_repeat = shot.incident, MayBe.ECHO, True
        if event and line and line.time is not None and abs(time_s - line.time) < LONGEST_WAY_S:
            if more := _anchored_ids(free, line.time, epoch):
                more, area = sorted([*event.report_ids, *more]), line.region_bbox or area
                earliest_s = line.time_earliest or earliest_s
                may_repeat = may_repeat and bool(line.may_repeat)
                sound = Unlocated(more, kind, line.time, _TIME_DOUBT_S, area, earliest_s, may_be, may_repeat)
                self._feed_writer.write_unlocated(sound, event, line.incident)
        elif (
            not incident and self._paid_until_s > self._feed_writer.now_s + (_MOST_AT_ONCE - 1) * _EVENT_GAP_S
        ):
            self._put_off(burst)
        elif ids := _anchored_ids(free, time_s, epoch):
            sound = Unlocated(ids, kind, time_s, _TIME_DOUBT_S, area, earliest_s, may_be, may_repeat)
            if not incident:
                self._paid_until_s = max(self._paid_until_s, self._feed_writer.now_s) + _EVENT_GAP_S
            incident = incident or (self.resting_saw(time_s, free) if kind == SAW else None)
            incident = incident or self._incident_of(sound)
            self._feed_writer.write_unlocated(sound, None, incident)

    def resting_saw(self, time_s: float, free: Table) -> str | None:
        """Return the incident of a saw that most of these reports' arrays lately heard from the same side."""
        labels = self._feed_writer.labels
        hearers = labels.ground.in_site(free["array"]).tolist()
        for event in self._published.lasting_between(time_s - LONGEST_GAP_S, time_s):
            # A busy part has thousands, and reading the reports of each takes milliseconds.
            if event.location.kind == SAW and _may_list_most(event, hearers):
                alike = point_alike(free, labels.reports(event.report_ids))
                if alike.mean() > 1 / 2:
                    return event.location.incident
        return None

    def _echoed_shot(self, burst: Burst, free: Table, epoch: Epoch) -> Location | None:
        """Return a located shot whose echo from a cliff these reports may be."""
        events = self._published.between(burst.heard_s - _LONGEST_ECHO_S, burst.heard_s)
        lines = (each.location for each in events if len(events) <= _MOST_ECHOING)
        shots = (each for each in lines if each.ellipse and each.kind == SHOT and each.may_be != MayBe.ECHO)
        return next((each for each in shots if is_echo_of(each, free, epoch)), None)

    def _reads_all(self, event: Revision) -> bool:
        """A neighbour's event may list arrays beyond this part's margin, of which it may not write."""
        labels = self._feed_writer.labels
        return bool(labels.ground.reads(labels.reports(event.report_ids)["array"]).all())

    def _incident_of(self, sound: Unlocated) -> str | None:
        """Return that of a like line of the last half minute, whose area holds the middle of this one's."""
        for event in self._published.lasting_between(sound.time_s - _SAME_INCIDENT_S, sound.time_s):
            line = event.location
            if is_unplaced(event) and line.kind == sound.kind and _are_close(line.region_bbox, sound.area):
                return line.incident
        return None


def is_unplaced(event: Revision) -> bool:
    """Return whether an event's newest line is one of these."""
    return event.location.status == "delayed" and event.location.region == UNPLACED


def _may_list_most(event: Revision, arrays: list[int]) -> bool:
    """Return whether an event may list over half of some arrays, which are given by the site's numbers."""
    return not event.labels or 2 * sum(map(event.arrays.__contains__, arrays)) > len(arrays)


def _anchored_ids(reports: Table, time_s: float, epoch: Epoch) -> list[int]:
    """Return the ids of those reports that a line of this time may list."""
    read_s = epoch.clock_index.read(reports)[1]
    kept = are_anchored(reports["received_s"], time_s) | are_anchored(read_s, time_s)
    return list(map(int, reports["id"][kept]))


def _are_close(one: Box | None, other: Box | None) -> bool:
    if one is None or other is None:
        return True
    west, south, east, north = one
    lon, lat = other[0] + (other[2] - other[0]) % 360 / 2, (other[1] + other[3]) / 2
    return south <= lat <= north and (lon - west) % 360 <= (east - west) % 360


def _area(lat_lon: Floats, burst: Burst) -> Box | None:
    """Return west, south, east and north in degrees. Across the date line, west is the greater."""
    hearers = burst.hearers
    known = ~np.isnan(lat_lon[hearers, 0])
    if not len(first := lat_lon[hearers[known][:_FIRST_HEARERS]]):
        return None
    middle = first[0] + np.median((first - first[0] + 180) % 360 - 180, axis=0)
    reach_m = EARSHOT_M if known[: 2 * _FIRST_HEARERS].sum() >= _FIRST_HEARERS else _LONE_REACH_M
    deg_per_m = np.degrees(1 / EARTH_RADIUS_M) / np.array([1.0, math.cos(math.radians(middle[0]))])
    if burst.source_lat_lon:
        way = (np.subtract(burst.source_lat_lon, middle) + 180) % 360 - 180
        middle, reach_m = middle + way, max(_RANGE_DOUBT * math.hypot(*(way / deg_per_m)), EARSHOT_M)
    reach = reach_m * deg_per_m
    corners = np.array([np.floor((middle - reach) / _GRID_DEG), np.ceil((middle + reach) / _GRID_DEG)])
    (south, west), (north, east) = ((corners * _GRID_DEG + 180) % 360 - 180).round(3).tolist()
    return west, south, east, north
