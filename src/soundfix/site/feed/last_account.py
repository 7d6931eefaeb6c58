"""Decides whether a burst that was found among other sounds is one of them, or needs a line of its own."""

from itertools import accumulate, chain, compress, filterfalse, pairwise

import numpy as np

from soundfix.feed.history import Revision
from soundfix.locate.any_source import places_m
from soundfix.model.arrays import Table
from soundfix.site.bursts.dissent import may_hear, point_alike, with_redated
from soundfix.site.bursts.further_shots import (
    Proof,
    Shots,
    further_rounds,
    further_shot,
    overlaps,
    well_timed,
)
from soundfix.site.bursts.leftovers import PASSING_S
from soundfix.site.bursts.origins import Origin, origin_of
from soundfix.site.bursts.readings import read_by_map
from soundfix.site.bursts.search import LEAST_ARRAYS, LEAST_HEARERS, WINDOW_S, Burst, Role, are_near
from soundfix.site.bursts.steady_saws import SAW_GAP_S
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.epochs.places import Places
from soundfix.site.feed.announcer import Announcer, is_unplaced
from soundfix.site.feed.feed_writer import FeedWriter
from soundfix.site.feed.places import SAW, SHOT
from soundfix.site.feed.published import Published

_SAW_LINES_S = 60.0  # A saw that goes on with no position gets a line this often.
_LONGEST_FLIGHT_S = 15.0  # Sound goes 5 km in this time.
# Among more events at once, some would explain any burst by chance. A busy part may have thousands.
_MOST_SHOTS, _MOST_ENGINES = 40, 200


class LastAccount:
    """One leader's. Call it only from work that the transactor is doing."""

    def __init__(
        self, kinds: list[str], feed_writer: FeedWriter, published: Published, announcer: Announcer
    ) -> None:
        self._kinds, self._feed_writer, self._published = kinds, feed_writer, published
        self._announcer = announcer

    def judge(self, burst: Burst, free: Table, time_s: float, places: Places, epoch: Epoch) -> None:
        """Write a line for what the last account has found, unless the events of its moment explain it.

        What may be a located shot's cracks or echoes joins that shot's incident, and so wakes nobody.
        """
        if burst.role == Role.STEADY:
            self._judge_saw(burst, free, time_s, places, epoch)
            return
        events = self.events_near(burst, free, places, epoch)
        if burst.role == Role.REST:
            burst = burst._replace(earlier_ids=[each.report_ids[0] for each in events if is_unplaced(each)])
        events = list(filterfalse(is_unplaced, events))
        if burst.role == Role.BESIDE:
            # A backlog's search knows only the events that list part of it. Others were located without it.
            holders = (event for event, _ in self._published.owning(burst.earlier_ids))
            events = list({each.location.event: each for each in chain(holders, events)}.values())
        events = [each for each in events if not each.location.sort and each.location.kind != SAW]
        # Two reports from a degraded region make an event with no incident, which has alerted nobody.
        events = [each for each in events if each.location.incident]
        if len(events) > _MOST_SHOTS:
            return
        shots = self._with_reports(events)
        proof = further_rounds(shots, free) if burst.role == Role.BESIDE else Proof.NONE
        if not proof and len(free := well_timed(shots, free, epoch)) < LEAST_HEARERS:
            return
        shots = with_redated(shots, epoch)
        incident = next((line.incident for line, _ in shots if line.kind == self._kinds[burst.kind]), None)
        if burst.role == Role.BESIDE:
            if incident and (proof := proof or further_shot(shots, free, epoch)):
                free = free[free["kind"] == burst.kind]
                self._announcer.write(
                    burst, free, time_s, places, epoch, incident, may_repeat=proof != Proof.SURE
                )
            return
        is_own, is_passing = overlaps(shots, free, epoch)
        fewest = LEAST_ARRAYS if is_own.mean() > 1 / 2 else LEAST_HEARERS
        if len(set(free["array"][~is_own].tolist())) < fewest:
            return
        if is_passing.mean() > 1 / 2:
            if incident:
                self._announcer.write(burst, free, time_s, places, epoch, incident, may_repeat=True)
        elif weighed := self._announcer.weigh(burst, free, epoch):
            alike = (line.incident for line, own in shots if point_alike(free, own).mean() > 1 / 2)
            # Arrays that a shot's line lacks may have heard that shot, by clocks that are out.
            is_apart = any(not np.isin(free["array"], own["array"]).any() for _, own in shots)
            incident = next(alike, None) if incident else None
            self._announcer.write(weighed, free, time_s, places, epoch, incident, may_repeat=is_apart)

    def _judge_saw(self, burst: Burst, free: Table, time_s: float, places: Places, epoch: Epoch) -> None:
        """Write a line for a saw that goes on, unless the last minute's lines may be of it.

        Among many sounds, it must be the only engine, and the map must show that it is one.
        """
        events = self._published.lasting_between(time_s - _SAW_LINES_S, time_s + 2 * SAW_GAP_S)
        engines = [each for each in events if each.location.kind == SAW or each.location.sort]
        engines = self._heard_near(engines, burst, places)
        if len(engines) > _MOST_ENGINES:
            return
        if burst.is_crowded and (
            engines or origin_of(free, burst.hearers, epoch, has_onset=False) != Origin.NEAR
        ):
            return
        for line, own in self._with_reports(engines):
            free = free[~point_alike(free, own) & ~may_hear(line, free, epoch)]
        if len(hearers := burst.hearers[np.isin(burst.hearers, free["array"])]) >= LEAST_ARRAYS:
            incident = self._announcer.resting_saw(time_s, free)
            self._announcer.write(burst._replace(hearers=hearers), free, time_s, places, epoch, incident)

    def events_near(self, burst: Burst, free: Table, places: Places, epoch: Epoch) -> list[Revision]:
        """Return the events that a burst's neighbours heard first, at its time or at those of its clocks."""
        read_s = epoch.clock_index.read(free)[1]
        times_s = np.unique(np.append(read_s[np.isfinite(read_s)], burst.heard_s).round())
        found = (self._published.between(at_s - 2 * WINDOW_S, at_s + WINDOW_S) for at_s in times_s.tolist())
        far = self._far_shots(burst, free, epoch)
        events = list({each.location.event: each for each in chain(*found, far)}.values())
        return self._heard_near(events, burst, places)

    def _far_shots(self, burst: Burst, free: Table, epoch: Epoch) -> list[Revision]:
        """Return the shots that were fired well before a burst, and so far off that they arrived with it."""
        if not len(read := read_by_map(free, epoch)):
            return []
        earlier = self._published.between(burst.heard_s - _LONGEST_FLIGHT_S, burst.heard_s - WINDOW_S)
        shots = [each for each in earlier if each.location.ellipse and each.location.kind == SHOT]
        lines = np.array([(each.location.x, each.location.y, each.location.time) for each in shots], float)
        x_m, y_m, time_s = lines.reshape(-1, 3).T[..., None]
        way_s = np.abs(x_m + 1j * y_m - places_m(read)) / read["speed_mps"]
        is_due = np.abs(read["time_s"] - way_s - time_s) < PASSING_S
        return list(compress(shots, (is_due.mean(axis=1) > 1 / 2).tolist()))

    def _with_reports(self, events: list[Revision]) -> Shots:
        """Each reading of history takes milliseconds, however few the reports."""
        reports = self._feed_writer.labels.reports([each for event in events for each in event.report_ids])
        edges = accumulate((len(each.report_ids) for each in events), initial=0)
        return [
            (each.location, reports[slice(*span)]) for each, span in zip(events, pairwise(edges), strict=True)
        ]

    def _heard_near(self, events: list[Revision], burst: Burst, places: Places) -> list[Revision]:
        arrays = self._feed_writer.labels.first_arrays(events)
        # Leftovers may be of several shots, each near to only some of their hearers.
        hearers = np.unique(burst.hearers) if burst.role in (Role.REST, Role.BESIDE) else burst.hearers[:1]
        near = np.append(np.any([are_near(places.xyz_m, at_m) for at_m in places.xyz_m[hearers]], 0), True)
        return list(compress(events, near.take(arrays, mode="clip").tolist()))
