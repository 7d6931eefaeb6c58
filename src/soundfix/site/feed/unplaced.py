"""Tells of a shot or a saw that several arrays heard, and that nothing has located: with a `delayed` line.

The line holds the burst's reports, so the arbiter makes any later location of them its next revision. It has
an incident, and so brings an alert. It has a rough area if any of the hearers has a place on the Earth.
A burst that is left over beside a located sound either disputes its position, or is a second sound.
One that the map shows to be from far outside the site gets no line.
"""

import math
from collections.abc import Iterator
from functools import partial

import numpy as np

from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.location import MayBe
from soundfix.model.report import Roster
from soundfix.site.bursts.dissent import dissent, heard_apart, point_alike
from soundfix.site.bursts.live import LONGEST_WAY_S, Bursts
from soundfix.site.bursts.missed import missed_bursts
from soundfix.site.bursts.origins import Origin, origin_of
from soundfix.site.bursts.search import WINDOW_S, Burst, are_near
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.epochs.places import EARTH_RADIUS_M, Places
from soundfix.site.feed.anchors import are_anchored, times_to_recall_s
from soundfix.site.feed.earshot import EARSHOT_M
from soundfix.site.feed.feed_writer import Box, FeedWriter, Unlocated
from soundfix.site.feed.followed import NEVER
from soundfix.site.feed.grouping import LONGEST_GAP_S
from soundfix.site.feed.incidents import ALERT_KINDS
from soundfix.site.feed.places import SAW
from soundfix.site.feed.published import Published
from soundfix.site.feed.unsettled import UNPLACED_WAIT_S
from soundfix.site.feed.withdrawals import Withdrawals
from soundfix.site.health.lost_sounds import mapped
from soundfix.site.health.regions import UNPLACED
from soundfix.site.storage.history import History, Revision

_FLIGHT_S = 1.5  # from a sound to its median hearer, and over the radio at its quickest
_TIME_DOUBT_S = 5.0  # covers any such flight, and a radio that is never quicker than a few seconds
_FIRST_HEARERS = 3  # the median of so many places is near the source, though one be a stray or a wrong fix
_LONE_REACH_M = 1100.0  # to the source from a place that may be of the farthest hearer
_GRID_DEG = 0.005  # an area is rounded outward to this, about 550 m, so that it gives away no array
_SAME_INCIDENT_S = 30.0
_MOST_AT_ONCE = 10  # new events; after these, one more for each of the next
_EVENT_GAP_S = 60.0
_BACKLOG_AT_ONCE = 5  # A backlog's sounds wait their turn, and leave the rest of those to live ones.
_BACKLOG_STEPS = 20  # So many steps of its search take about 10 ms.
# So many arrays outweigh echoes and a bullet's cracks, if they are also this share of those that agree.
_FEWEST_DISSENTING, _DISSENTING_SHARE = 5, 0.6
_FEWEST_REPEATING, _REPEATING_SHARE = 4, 0.4  # In the same way, so many show a further shot of a volley.
_MOST_SOURCES = 2  # Among more at once, what is left over says nothing of any one of them.


class Unplaced:
    """One leader's. Times are on the clock of `received_s`."""

    def __init__(
        self,
        roster: Roster,
        feed_writer: FeedWriter,
        published: Published,
        withdrawals: Withdrawals,
        history: History,
    ) -> None:
        self._kinds, self._feed_writer, self._published = roster.kinds.names, feed_writer, published
        self._withdrawals, self._history = withdrawals, history
        self._missed: list[range] = []
        """The ids of reports that came promptly, and may not have been searched."""
        self._paid_until_s = -math.inf
        """When the events so far would have ended, had they kept their gap."""
        self._late: Iterator[Burst | None] | None = None
        self.idle_until_s = math.inf
        """A time before which it will write nothing, unless more reports come."""

    @property
    def pending(self) -> bool:
        """Whether it is searching a backlog, or has reports to search again."""
        return self._late is not None or bool(self._missed)

    def owe(self, ids: range) -> None:
        """Have the reports searched that a former owner may not have lived to look at."""
        if ids not in self._missed:
            self._missed.append(ids)

    def tell(self, bursts: Bursts, places: Places, epoch: Epoch, *, is_swept: bool) -> None:
        """Write a line for each new burst that needs one. Call it about once a second.

        Say whether the backfill has located all that it can.
        """
        deal = self._feed_writer.dealer.deal
        if bursts.is_due:
            places.update(epoch)
            for burst in bursts.find(places.xyz_m, self._published.owners):
                deal(partial(self._judge, burst, places, epoch))
        if bursts.missed_ids:
            self.owe(bursts.missed_ids)
        if is_swept and self._missed and not self._late:
            places.update(epoch)
            ids, are_held = self._missed.pop(0), partial(self._are_held, epoch)
            self._late = missed_bursts(self._history, ids, places.xyz_m, epoch, are_held)
        if is_swept and bursts.backlog.is_due and not self._late:
            places.update(epoch)
            self._late = bursts.backlog.take(places.xyz_m, epoch, partial(self._are_held, epoch))
        for _ in range(_BACKLOG_STEPS):
            turn_s = self._paid_until_s - (_BACKLOG_AT_ONCE - 1) * _EVENT_GAP_S
            self.idle_until_s = turn_s if self.pending else bursts.backlog.due_s
            if (
                not (self._late and is_swept and self._feed_writer.dealer.is_open)
                or self._feed_writer.now_s < turn_s
            ):
                break
            try:
                if late := next(self._late):
                    deal(partial(self._judge_late, late, places, epoch))
            except StopIteration:
                self._late = None

    def note(self, lines: list[Revision]) -> None:
        """Take newly committed lines, whoever wrote them."""
        lost_sounds, labels = self._feed_writer.lost_sounds, self._feed_writer.labels
        for line in lines if lost_sounds.open else ():
            if line.location.status == "located" and line.report_ids:
                arrays = labels.reports(line.report_ids)["array"]
                lost_sounds.prove(line.report_ids[-1], set(arrays.tolist()))

    def _judge(self, burst: Burst, places: Places, epoch: Epoch) -> None:
        time_s = burst.heard_s - _FLIGHT_S
        if not len(free := self._free_reports(burst, epoch)):
            return
        holders = [event for event, _ in self._published.owning([*burst.earlier_ids, *burst.report_ids])]
        if self._kinds[burst.kind] != SAW:
            holders = [event for event in holders if event.location.kind != SAW]
        bangs = [event for event in holders if event.location.ellipse and not event.location.sort]
        if all(map(is_unplaced, holders)):
            if self._weigh(burst, free, epoch) != Origin.FAR:
                self._write(burst, free, time_s, places, epoch)
        elif (
            0 < len({each.location.incident for each in bangs}) <= _MOST_SOURCES
            and self._kinds[burst.kind] != SAW
        ):
            self._judge_beside(bangs, burst, free, places, epoch)

    def _judge_beside(
        self, bangs: list[Revision], burst: Burst, free: Table, places: Places, epoch: Epoch
    ) -> None:
        """Deal with what some located bangs have left over. Mostly that is only their echoes."""
        time_s, labels = burst.heard_s - _FLIGHT_S, self._feed_writer.labels
        lines = [(each.location, labels.reports(each.report_ids)) for each in bangs]
        unread = free[(epoch.clock_index.read(free)[0] == NO_ROW) & (free["kind"] == burst.kind)]
        if len(np.unique(unread["array"])) >= _FEWEST_DISSENTING and all(
            heard_apart(own, unread) for _, own in lines
        ):
            self._write(burst._replace(hearers=unread["array"]), unread, time_s, places, epoch)
            free = free[~np.isin(free["id"], unread["id"])]
        found = dissent(lines, free, epoch, self._feed_writer.now_s)
        others = np.union1d(found.within, found.beyond)
        if len(others) >= max(_FEWEST_DISSENTING, _DISSENTING_SHARE * len(found.agreeing)):
            if self._weigh(burst, theirs := free[np.isin(free["array"], others)], epoch) == Origin.FAR:
                return
            if len(found.beyond) > 2 * len(found.within):
                self._write(burst._replace(hearers=theirs["array"]), theirs, time_s, places, epoch)
                return
            for event in filter(labels.is_home, bangs):
                self._feed_writer.widen(event)
        if len(found.repeating) >= max(_FEWEST_REPEATING, _REPEATING_SHARE * len(found.agreeing)):
            self._write(burst, free, time_s, places, epoch, bangs[0].location.incident)

    def _judge_late(self, burst: Burst, places: Places, epoch: Epoch) -> None:
        """The line must have the time of one of its reports' anchors, even if the burst's is more likely."""
        time_s = burst.heard_s - _FLIGHT_S
        if not len(free := self._free_reports(burst, epoch)):
            return
        read_s = epoch.clock_index.read(free)[1]
        times_s = np.unique(np.append(read_s[np.isfinite(read_s)], burst.heard_s).round())
        if any(self._has_event(burst, at_s, places) for at_s in times_s.tolist()):
            return
        if self._weigh(burst, free, epoch) == Origin.FAR:
            return
        is_read = np.abs(read_s - burst.heard_s) < 2 * WINDOW_S
        if is_read.mean() > 1 / 2 and time_s > self._feed_writer.now_s - UNPLACED_WAIT_S / 2:
            self._write(burst, free[is_read], time_s, places, epoch)
        else:
            received_s = float(free["received_s"][len(free) // 2])
            free = free[np.abs(free["received_s"] - received_s) < WINDOW_S]
            self._write(burst, free, received_s - _FLIGHT_S, places, epoch)

    def _has_event(self, burst: Burst, heard_s: float, places: Places) -> bool:
        """Return whether neighbours' reports have given an event to a late burst, if it was heard then."""
        others = [
            event.report_ids[0]
            for event in self._published.between(heard_s - 2 * WINDOW_S, heard_s + WINDOW_S)
            if not is_unplaced(event) or set(event.report_ids).isdisjoint(burst.earlier_ids)
        ]
        arrays = self._feed_writer.labels.reports(others)["array"]
        near = np.append(are_near(places.xyz_m, places.xyz_m[burst.hearers[0]]), True)
        return bool(near.take(arrays, mode="clip").any())

    def _are_held(self, epoch: Epoch, reports: Table, made_s: float) -> Mask:
        """Return which of some reports, made at about this time, belong to events."""
        anchors_s = np.append(reports["received_s"], epoch.clock_index.read(reports)[1])
        for time_s in times_to_recall_s(anchors_s, made_s - _FLIGHT_S):
            self._published.recall(time_s)
        return np.array([each in self._published.owners for each in reports["id"].tolist()], np.bool_)

    def _free_reports(self, burst: Burst, epoch: Epoch) -> Table:
        """Return a burst's `REPORT` rows that no event holds, or none if it is no business of this part's."""
        labels, ids = self._feed_writer.labels, burst.report_ids
        counts = (
            self._kinds[burst.kind] in ALERT_KINDS
            and labels.ground.owns(burst.hearers).any()
            and NEVER not in self._published.followed.from_ids(labels.arrays(ids))
            and self._withdrawals.kept(ids) == ids
        )
        reports = labels.reports(ids if counts else [])
        return reports.compress(~self._are_held(epoch, reports, burst.heard_s))

    def _weigh(self, burst: Burst, free: Table, epoch: Epoch) -> Origin:
        """Return where a burst is from, and count it as lost if the map should have located it.

        A map that lacks headings does not claim to locate a saw, and one that has them takes its time.
        """
        if burst.has_strays:
            return Origin.NEAR
        hearers, is_bang = mapped(free["array"], epoch), self._kinds[burst.kind] != SAW
        origin = origin_of(free, hearers, epoch, has_onset=is_bang)
        if origin == Origin.NOWHERE or (origin == Origin.NEAR and is_bang):
            first_id, fits_map = int(free["id"][0]), origin == Origin.NEAR
            self._feed_writer.lost_sounds.add(first_id, burst.heard_s, hearers, fits_map=fits_map)
        return origin

    def _write(
        self,
        burst: Burst,
        free: Table,
        time_s: float,
        places: Places,
        epoch: Epoch,
        incident: str | None = None,
    ) -> None:
        if not self._feed_writer.labels.ground.owns(burst.hearers[:1]).all():
            return
        kind, area = self._kinds[burst.kind], _area(places.lat_lon, burst.hearers)
        earliest_s = burst.heard_s - _FLIGHT_S - _TIME_DOUBT_S
        may_be = MayBe.DISTANT if burst.has_strays and area else None
        earlier = (event for event, _ in self._published.owning([*burst.earlier_ids, *burst.report_ids]))
        event = next((each for each in earlier if is_unplaced(each) and each.location.kind == kind), None)
        if event and (line := event.location).time is not None and self._reads_all(event):
            if abs(time_s - line.time) < LONGEST_WAY_S and (more := _anchored_ids(free, line.time, epoch)):
                more, area = sorted([*event.report_ids, *more]), line.region_bbox or area
                sound = Unlocated(
                    more, kind, line.time, _TIME_DOUBT_S, area, line.time_earliest or earliest_s, may_be
                )
                self._feed_writer.write_unlocated(sound, event, line.incident)
        elif self._paid_until_s <= self._feed_writer.now_s + (_MOST_AT_ONCE - 1) * _EVENT_GAP_S and (
            ids := _anchored_ids(free, time_s, epoch)
        ):
            sound = Unlocated(ids, kind, time_s, _TIME_DOUBT_S, area, earliest_s, may_be)
            self._paid_until_s = max(self._paid_until_s, self._feed_writer.now_s) + _EVENT_GAP_S
            incident = incident or self._resting_saw(sound, free) or self._incident_of(sound)
            self._feed_writer.write_unlocated(sound, None, incident)

    def _reads_all(self, event: Revision) -> bool:
        """A neighbour's event may list arrays beyond this part's margin, of which it may not write."""
        labels = self._feed_writer.labels
        return bool(labels.ground.reads(labels.reports(event.report_ids)["array"]).all())

    def _resting_saw(self, sound: Unlocated, free: Table) -> str | None:
        """Return the incident of a saw that most of this one's hearers lately heard from the same side."""
        if sound.kind == SAW:
            for event in self._published.between(sound.time_s - LONGEST_GAP_S, sound.time_s):
                if event.location.kind == SAW and event.report_ids:
                    alike = point_alike(free, self._feed_writer.labels.reports(event.report_ids))
                    if alike.mean() > 1 / 2:
                        return event.location.incident
        return None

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


def _area(lat_lon: Floats, hearers: Ints) -> Box | None:
    """Return west, south, east and north in degrees. Across the date line, west is the greater."""
    known = ~np.isnan(lat_lon[hearers, 0])
    if not len(first := lat_lon[hearers[known][:_FIRST_HEARERS]]):
        return None
    middle = first[0] + np.median((first - first[0] + 180) % 360 - 180, axis=0)
    reach_m = EARSHOT_M if known[: 2 * _FIRST_HEARERS].sum() >= _FIRST_HEARERS else _LONE_REACH_M
    reach = np.degrees(reach_m / EARTH_RADIUS_M) / np.array([1.0, math.cos(math.radians(middle[0]))])
    corners = np.array([np.floor((middle - reach) / _GRID_DEG), np.ceil((middle + reach) / _GRID_DEG)])
    (south, west), (north, east) = ((corners * _GRID_DEG + 180) % 360 - 180).round(3).tolist()
    return west, south, east, north
