"""Tells of a shot or a saw that several arrays heard, and that nothing has located: with a `delayed` line.

The line holds the burst's reports, so the arbiter makes any later location of them its next revision. It has
an incident, and so brings an alert. It has a rough area if any of the hearers has a place on the Earth.
"""

import math
from functools import partial

import numpy as np

from soundfix.model.arrays import Floats, Ints
from soundfix.model.report import Roster
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.epochs.places import EARTH_RADIUS_M, Places
from soundfix.site.feed.bursts import LONGEST_WAY_S, Burst, Bursts
from soundfix.site.feed.feed_writer import Box, FeedWriter, Unlocated
from soundfix.site.feed.followed import NEVER
from soundfix.site.feed.incidents import ALERT_KINDS
from soundfix.site.feed.published import Published
from soundfix.site.feed.withdrawals import Withdrawals
from soundfix.site.health.regions import UNPLACED
from soundfix.site.storage.history import Revision

_FLIGHT_S = 1.5  # from a sound to its median hearer, and over the radio at its quickest
_TIME_DOUBT_S = 5.0  # covers any such flight, and a radio that is never quicker than a few seconds
_FIRST_HEARERS = 3  # the median of so many places is near the source, though one be a stray or a wrong fix
_AREA_REACH_M = 700.0  # from that median to the source
_LONE_REACH_M = 1100.0  # the same from a place that may be of the farthest hearer
_GRID_DEG = 0.005  # an area is rounded outward to this, about 550 m, so that it gives away no array
_SAME_INCIDENT_S = 30.0
_MOST_AT_ONCE = 10  # new events; after these, one more for each of the next
_EVENT_GAP_S = 60.0


class Unplaced:
    """One leader's. Times are on the clock of `received_s`."""

    def __init__(
        self, roster: Roster, feed_writer: FeedWriter, published: Published, withdrawals: Withdrawals
    ) -> None:
        self._kinds, self._feed_writer, self._published = roster.kinds.names, feed_writer, published
        self._withdrawals = withdrawals
        self._paid_until_s = -math.inf
        """When the events so far would have ended, had they kept their gap."""

    def tell(self, bursts: Bursts, places: Places, epoch: Epoch) -> None:
        """Write a line for each new burst that needs one. Call it about once a second."""
        if bursts.is_due:
            places.update(epoch)
            for burst in bursts.find(places.xyz_m, self._published.owners):
                if self._feed_writer.labels.ground.owns(burst.hearers[:1]).all():
                    self._feed_writer.dealer.deal(partial(self._tell, burst, places.lat_lon))

    def _tell(self, burst: Burst, lat_lon: Floats) -> None:
        time_s, kind = burst.heard_s - _FLIGHT_S, self._kinds[burst.kind]
        self._published.recall(time_s)
        holders = [event for event, _ in self._published.owning([*burst.earlier_ids, *burst.report_ids])]
        if kind not in ALERT_KINDS or not all(map(is_unplaced, holders)):
            return
        if NEVER in self._published.followed.from_ids(self._feed_writer.labels.arrays(burst.report_ids)):
            return
        if self._withdrawals.kept(burst.report_ids) != burst.report_ids:
            return
        report_ids = [each for each in burst.report_ids if each not in self._published.owners]
        area = _area(lat_lon, burst.hearers)
        for event in holders[:1]:
            line = event.location
            assert line.time is not None
            if abs(time_s - line.time) < LONGEST_WAY_S and line.kind == kind:
                if report_ids:
                    more = sorted([*event.report_ids, *report_ids])
                    sound = Unlocated(more, kind, line.time, _TIME_DOUBT_S, line.region_bbox or area)
                    self._feed_writer.write_unlocated(sound, event, line.incident)
                return
        if report_ids and self._paid_until_s <= self._feed_writer.now_s + (_MOST_AT_ONCE - 1) * _EVENT_GAP_S:
            self._paid_until_s = max(self._paid_until_s, self._feed_writer.now_s) + _EVENT_GAP_S
            sound = Unlocated(report_ids, kind, time_s, _TIME_DOUBT_S, area)
            self._feed_writer.write_unlocated(sound, None, self._incident_of(sound))

    def _incident_of(self, sound: Unlocated) -> str | None:
        """Return that of a like line of the last half minute, whose area holds the middle of this one's."""
        for event in self._published.between(sound.time_s - _SAME_INCIDENT_S, sound.time_s):
            line = event.location
            if is_unplaced(event) and line.kind == sound.kind and _are_close(line.region_bbox, sound.area):
                return line.incident
        return None


def is_unplaced(event: Revision) -> bool:
    """Return whether an event's newest line is one of these."""
    return event.location.status == "delayed" and event.location.region == UNPLACED


def _are_close(one: Box | None, other: Box | None) -> bool:
    if one is None or other is None:
        return True
    west, south, east, north = one
    lon, lat = other[0] + (other[2] - other[0]) % 360 / 2, (other[1] + other[3]) / 2
    return south <= lat <= north and (lon - west) % 360 <= (east - west) % 360


def _area(lat_lon: Floats, hearers: Ints) -> Box | None:
    """Return west, south, east and north in degrees. Across the date line, west is the greater."""
    known = ~np.isnan(lat_lon[hearers, 0])
    if not len(first := lat_lon[hearers[known][:_FIRST_HEARERS]]):
        return None
    middle = first[0] + np.median((first - first[0] + 180) % 360 - 180, axis=0)
    reach_m = _AREA_REACH_M if known[: 2 * _FIRST_HEARERS].sum() >= _FIRST_HEARERS else _LONE_REACH_M
    reach = np.degrees(reach_m / EARTH_RADIUS_M) / np.array([1.0, math.cos(math.radians(middle[0]))])
    corners = np.array([np.floor((middle - reach) / _GRID_DEG), np.ceil((middle + reach) / _GRID_DEG)])
    (south, west), (north, east) = ((corners * _GRID_DEG + 180) % 360 - 180).round(3).tolist()
    return west, south, east, north
