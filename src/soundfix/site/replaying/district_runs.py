"""Runs districts over a recording, each as if it had a core of its own.

A round sees only the reports received by its start, and takes effect after the delay that it states. What a
district does depends neither on the process that holds it, nor on how time is cut into steps.
"""

import bisect
import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

import numpy as np

from soundfix.calibrate.calibrator import Calibrator, CalibratorOptions, Round
from soundfix.calibrate.signs import SIGN, Sign, Signs
from soundfix.calibrate.workers import Workers
from soundfix.districts.assignment import Assignment
from soundfix.districts.cutting.search import Search, find_edges
from soundfix.districts.district import District
from soundfix.districts.recovery import CRASH_MEMORY_S, Recovery
from soundfix.districts.version import Version
from soundfix.model.arrays import Ints, Table
from soundfix.model.known_sound import KnownSound
from soundfix.model.tie import Tie
from soundfix.site.recording import Recording
from soundfix.site.replaying.cursor import LAST_WAIT_S

_LEAST_PAUSE_S = 0.01  # between a calibrator's rounds
_RESTART = Round(None, delay_s=10.0, pause_s=0.1)  # This stands for a round that failed.
_HANDOVER = Round(None, delay_s=0.2, pause_s=0.0)  # This stands for the making of a plan's first version.


class Order(NamedTuple):
    """What one district is told when the plan changes."""

    assignment: Assignment
    seed: Version | None
    """What its calibrator starts from. None if the one that is running carries on."""


class Finished(NamedTuple):
    """A round of one district, and when it takes effect."""

    published_s: float
    district: int
    round: Round
    version: Version | None
    failure: Exception | None = None


@dataclass(frozen=True, slots=True)
class Step:
    """What a host is told, to bring its districts from one time to the next."""

    from_s: float
    until_s: float
    orders: Sequence[Order] | None = None
    """With a new plan: one for each district that it is to hold."""
    ties: Sequence[Tie] | None = None
    """The site's, if they have changed."""


class Host:
    """Holds some districts. It can be sent to another process until its first step."""

    def __init__(
        self,
        open_recording: Callable[[], Recording],
        options: CalibratorOptions,
        test_sounds: Sequence[KnownSound],
        workers: Workers | None = None,
    ) -> None:
        """The recording is opened for each step, so that a mapped file's pages are given back after it."""
        self._open, self._options, self._test_sounds, self._workers = (
            open_recording,
            options,
            test_sounds,
            workers,
        )
        self._runs: dict[int, _Run] = {}
        self._ties: Sequence[Tie] = ()

    def step(self, step: Step) -> tuple[list[Finished], float]:
        """Return the rounds that begin in this step, and when the next is due if no report shows anything."""
        recording, finished = self._open(), []
        if step.ties is not None:
            self._ties = step.ties
            for run in self._runs.values():
                run.district.set_ties(step.ties)
                run.wake(step.from_s)
        if step.orders is not None:
            self._runs = {
                each.assignment.district: self._follow(each, recording, step.from_s) for each in step.orders
            }
            for number, run in self._runs.items():
                if run.district.version.plan:
                    finished.append(Finished(run.free_s, number, _HANDOVER, run.district.version))
        for run in self._runs.values():
            finished += run.advance(recording.reports, step.until_s)
        return finished, min((run.next_s for run in self._runs.values()), default=math.inf)

    def search(self, searches: Sequence[Search]) -> list[Table]:
        """Answer some of the planner's searches."""

        def reports_of(arrays: Ints, first_id: int, stop_id: int) -> Table:
            reports = self._open().reports[first_id:stop_id]
            return reports.compress(np.isin(reports["array"], arrays, kind="table"))

        return [find_edges(search, reports_of) for search in searches]

    def _follow(self, order: Order, recording: Recording, now_s: float) -> "_Run":
        if order.seed is None:
            run = self._runs[order.assignment.district]
            run.recall(order.assignment.read(len(recording.roster.arrays)), recording.reports, now_s)
        else:
            district = District(recording.roster, order.assignment, order.seed, self._options, self._workers)
            district.set_ties(self._ties)
            district.set_test_sounds(self._test_sounds)
            run = _Run(district, recording.reports, now_s)
        if not order.assignment.is_whole_site:
            run.district.follow(order.assignment)
            run.free_s = max(run.free_s, now_s) + _HANDOVER.delay_s
            run.wake(run.free_s)
        return run


class _Run:
    """One district on the recording's clock. Its rounds come when a node's would."""

    def __init__(self, district: District, reports: Table, now_s: float) -> None:
        self.district, self._end_s = district, float(reports["received_s"][-1])
        self._unread = bisect.bisect_right(reports["received_s"], now_s)
        self._unread = self._unsigned = self._first_id(reports)
        """The first rows that the calibrator, and the search for signs, have yet to be given."""
        self._signs, self._coming_s = Signs(), np.zeros(0)
        """The signs are found ahead of their time, so that looks which would find none are left out."""
        self.free_s = self.next_s = self._look_s = now_s
        """When its last round ends, when it next looks with some reason, and when a node next would."""
        self._pause_s, self._recovery, self._crashes_s = _LEAST_PAUSE_S, Recovery(), list[float]()

    def wake(self, now_s: float) -> None:
        """Have a round soon, since it has been told something that no report shows."""
        self.district.pace.wake()
        self._look_s = max(self._look_s, now_s)

    def recall(self, arrays: Ints, reports: Table, now_s: float) -> None:
        """Give it the recent reports of those of some arrays that it has never read."""
        first = bisect.bisect_left(reports["received_s"], now_s - Calibrator.MEMORY_S)
        past = reports[max(first, self._first_id(reports)) : self._unread]
        new = np.setdiff1d(arrays, self.district.shortlist.arrays)
        self.district.shortlist.add(new[new <= past["array"].max(initial=-1)])
        self.district.observe(past.compress(np.isin(past["array"], new, kind="table")), are_past=True)

    def advance(self, reports: Table, until_s: float) -> list[Finished]:
        """Run the rounds that begin before this time."""
        district, finished = self.district, []
        if (stop := bisect.bisect_left(reports["received_s"], until_s, self._unsigned)) > self._unsigned:
            signs_s = self._signs.find(district.select(reports[self._unsigned : stop]))["received_s"]
            self._coming_s = np.concatenate([self._coming_s, signs_s, [self._end_s] * (stop == len(reports))])
            self._unsigned = stop
        while (now_s := self._next_look_s()) < until_s:
            first, self._unread = (
                self._unread,
                bisect.bisect_right(reports["received_s"], now_s, self._unread),
            )
            district.observe(district.select(reports[first : self._unread]))
            # The last report counts as a sound, so that all is read.
            if first < self._unread == len(reports):
                district.pace.note(np.array([(self._end_s, Sign.SOUND, self._end_s)], SIGN), 0)
            self._coming_s, self._look_s = self._coming_s[self._coming_s > now_s], now_s
            if now_s >= min(district.pace.due_s, self._end_s + LAST_WAIT_S):
                finished.append(self._run_round(reports, now_s))
        return finished

    def _next_look_s(self) -> float:
        """Return when a node, which looks after each pause, next finds a sign or a round that is due."""
        first_s = min(self.district.pace.due_s, self._end_s + LAST_WAIT_S, *self._coming_s[:1].tolist())
        self.next_s = (
            first_s + (self._look_s - first_s) % self._pause_s if first_s > self._look_s else self._look_s
        )
        return self.next_s

    def _first_id(self, reports: Table) -> int:
        since = partial(bisect.bisect_left, reports["received_s"], hi=self._unread)
        return self.district.first_id(
            float(reports["received_s"][max(self._unread - 1, 0)]), self._unread, since
        )

    def _run_round(self, reports: Table, now_s: float) -> Finished:
        """As on a node, a calibrator that fails starts again from its newest version."""
        district, recovery, failure = self.district, self._recovery, None
        try:
            done, version = district.run(now_s)
            if done.pause_s:
                recovery.note_round()
        except Exception as error:
            done, version, failure = _RESTART, None, error
            self._crashes_s = [*(each for each in self._crashes_s if each > now_s - CRASH_MEMORY_S), now_s]
            recovery.note_crash()
            recovery.begin(len(self._crashes_s))
            district.restart(recovery.afresh)
            if recovery.rereads:
                district.observe(district.select(reports[self._first_id(reports) : self._unread]))
        self.free_s, self._pause_s = now_s + float(done.delay_s), max(float(done.pause_s), _LEAST_PAUSE_S)
        is_over = now_s >= self._end_s + LAST_WAIT_S and done.pause_s
        self._look_s = math.inf if is_over else self.free_s + self._pause_s
        return Finished(self.free_s, district.version.district, done, version, failure)
