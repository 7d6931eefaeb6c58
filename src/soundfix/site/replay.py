"""Drives the core and the calibrator over a recording, on the recording's own clock.

Nothing sees a report, or an array's name, before its time. A calibration comes into force only after
the delay that its round states. The same recording always gives the same output. The calibrator needs
nothing from the core, so it may run ahead of it, in another process.

Time in which nothing happens is passed in strides. A stride ends at the first report that shows anything, as
a node would have woken for it, and heartbeats and lone strays are handed over in bulk.
"""

import bisect
import math
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Executor, Future
from dataclasses import dataclass
from typing import ParamSpec, TypeVar

import numpy as np

from soundfix.calibrate.calibrator import Calibrator, CalibratorOptions, Round
from soundfix.calibrate.pace import Pace
from soundfix.calibrate.signs import SIGN, Sign, Signs
from soundfix.calibrate.tied.calibrator import SiteCalibrator
from soundfix.calibrate.workers import Workers
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.calibration import Calibration
from soundfix.model.known_sound import KnownSound
from soundfix.model.report import Names, Roster
from soundfix.model.tie import Tie
from soundfix.site.parts.parts import MOST_PARTS, Parts, Run
from soundfix.site.recording import Recording
from soundfix.site.site import Site
from soundfix.site.storage.history import Batch
from soundfix.site.storage.memory import MemoryHistory, Shelf

_STEP_S = 0.5  # only for chores and backfill: each line is stamped with the moment of its own evidence
# The time that one step of backfill, of 50 sounds, is taken to cost with its share of the association. At a
# quicker pace than any node's, the arbiter's cache would swell before it aged.
_BUSY_STEP_S = 0.05
_LEAST_PAUSE_S = 0.01  # between the calibrator's rounds
_IDLE_S = 20.0  # after this long with no sound, every track has closed, and the core's clock may take strides
_STRIDE_S = (30.0, 1800.0)  # within these bounds, a stride is as long as the site has been quiet
_LAST_WAIT_S = 60.0  # a replay runs on for at least this long after its last report
_SIGN_REPORTS = 65_536  # are searched for signs at a time
# Fewer parts than on a node: each costs a park 250 MB, and three already outrun the one arbiter.
_PART_LOAD_HZ = 7_500.0
_RESTART = Round(None, delay_s=10.0, pause_s=0.1)  # stands for a round that failed

_Arguments = ParamSpec("_Arguments")
_Result = TypeVar("_Result")


class Inline(Executor):
    """Runs each job at once, in the caller."""

    def submit(
        self, fn: Callable[_Arguments, _Result], /, *args: _Arguments.args, **kwargs: _Arguments.kwargs
    ) -> Future[_Result]:
        future: Future[_Result] = Future()
        future.set_result(fn(*args, **kwargs))
        return future


@dataclass(frozen=True, slots=True)
class Adopted:
    """A round of the calibrator has taken effect. If it made a calibration, that is this epoch."""

    epoch: int
    published_s: float
    round: Round
    failure: Exception | None = None


class _Cursor:
    """Hands out a recording's reports as their times come, and the names that they bring."""

    def __init__(self, recording: Recording, shelf: Shelf | None = None) -> None:
        self.roster = Roster()
        self.start_s = self._heard_s = float(recording.reports["received_s"][0])
        self.history = MemoryHistory(recording.reports, shelf)
        self._next_id = 0
        self._recording = recording
        self.end_s = float(recording.reports["received_s"][-1])
        self._signs, self._unsigned_id, self._coming = Signs(), 0, np.zeros(0, SIGN)

    def receive_until(self, now_s: float) -> Table:
        if len(new := self.history.receive_until(now_s)):
            self._heard_s, self._next_id, whole = now_s, self._next_id + len(new), self._recording.roster
            num_known = len(self.roster.arrays)
            _reveal(self.roster.arrays, whole.arrays, new["array"])
            for array in filter(whole.gateways.__contains__, range(num_known, len(self.roster.arrays))):
                self.roster.gateways[array] = whole.gateways[array]
            _reveal(self.roster.kinds, whole.kinds, new["kind"])
        return new

    def recent(self, duration_s: float) -> Table:
        reports = self.history.reports_by_id(0, self._next_id)
        return reports[bisect.bisect_left(reports["received_s"], self._heard_s - duration_s) :]

    def is_over(self, now_s: float) -> bool:
        return now_s >= self.end_s + _LAST_WAIT_S

    def signs_until(self, now_s: float) -> Table:
        """Return the further signs up to this time. The last report counts as a sound, so all is read."""
        signs = [self._coming[:0]]
        while self.next_sign_s() <= now_s:
            count = bisect.bisect_right(self._coming["received_s"], now_s)
            signs.append(self._coming[:count])
            self._coming = self._coming[count:]
        return signs[-1] if len(signs) <= 2 else np.concatenate(signs)

    def next_sign_s(self) -> float:
        reports = self._recording.reports
        while not len(self._coming) and self._unsigned_id < len(reports):
            self._coming = self._signs.find(reports[self._unsigned_id : self._unsigned_id + _SIGN_REPORTS])
            self._unsigned_id += _SIGN_REPORTS
            if self._unsigned_id >= len(reports):
                self._coming = np.append(self._coming, np.array((self.end_s, Sign.SOUND, self.end_s), SIGN))
        return float(self._coming["received_s"][0]) if len(self._coming) else math.inf

    def next_receipt_s(self, arrays: Mask, until_s: float) -> float:
        """Return when the next report of any of these arrays comes, or `until_s` if that is sooner."""
        reports = self._recording.reports
        coming = reports[self._next_id : bisect.bisect_left(reports["received_s"], until_s, self._next_id)]
        wanted = np.append(arrays, False).take(coming["array"], mode="clip")
        return float(coming["received_s"][wanted].min(initial=until_s))


def calibrate(
    recording: Recording,
    ties: Sequence[Tie],
    options: CalibratorOptions,
    workers: Workers,
    test_sounds: Sequence[KnownSound] = (),
) -> Iterator[Adopted]:
    """Yield the rounds that a live calibrator would have finished. The recording must not be empty.

    As on a node, one that fails starts again from the newest epoch, and reads the recent reports again
    unless it has failed on them twice.
    """
    cursor, newest, failed_s = _Cursor(recording), Calibration(), -math.inf

    def start(memory_s: float) -> SiteCalibrator:
        calibrator = SiteCalibrator(cursor.roster, newest, options, workers)
        calibrator.set_ties(ties)
        calibrator.set_test_sounds(test_sounds)
        calibrator.observe(cursor.recent(memory_s))
        return calibrator

    calibrator, pace, epoch, now_s = start(0.0), Pace(), 0, cursor.start_s
    while now_s < math.inf:
        calibrator.observe(cursor.receive_until(now_s))
        pace.note(cursor.signs_until(now_s), len(cursor.roster.arrays))
        is_over, failure = cursor.is_over(now_s), None
        try:
            done = calibrator.run(now_s)
        except Exception as error:
            done, failure = _RESTART, error
            memory_s = SiteCalibrator.memory_s(newest, now_s)
            calibrator = start(memory_s if now_s - failed_s > Calibrator.MEMORY_S else 0.0)
            failed_s = now_s
        pace.ran(now_s, done)
        newest = done.calibration or newest
        epoch, now_s = epoch + (done.calibration is not None), now_s + float(done.delay_s)
        yield Adopted(epoch, now_s, done, failure)
        pause_s = max(float(done.pause_s), _LEAST_PAUSE_S)
        now_s = math.inf if is_over and done.pause_s else _next_round_s(cursor, pace, now_s, pause_s)


def _next_round_s(cursor: _Cursor, pace: Pace, now_s: float, pause_s: float) -> float:
    """Return when a node, which looks after each pause, would first find a round due."""
    now_s += pause_s
    while (due_s := min(pace.due_s, cursor.end_s + _LAST_WAIT_S)) > now_s:
        if (look_s := min(due_s, cursor.next_sign_s())) > now_s:
            now_s = look_s + (now_s - look_s) % pause_s
        pace.note(cursor.signs_until(now_s), len(cursor.roster.arrays))
    return now_s


def replay(
    recording: Recording,
    rounds: Iterator[Adopted],
    executor: Inline,
    workers: Workers,
    run: Run = map,
    shelf: Shelf | None = None,
    ties: Sequence[Tie] = (),
) -> Iterator[Batch | Adopted]:
    """Yield what a live service would have committed, in order, given what `calibrate` yields.

    `executor` runs the backfill's jobs, and alone hears of one that fails.
    A large site shares those among `workers`, and its locating by `run`. Neither changes the output.
    The feed is kept on the `shelf`, or else in memory. The `ties` give sounds with no position their areas.
    """
    cursor = _Cursor(recording, shelf)
    parts = Parts(MOST_PARTS, run, _PART_LOAD_HZ)
    site = Site(cursor.roster, cursor.history, executor, parts, workers=workers, instant=True)
    site.set_ties(lambda: ties)
    site.lead()
    now_s, sounded_s, pending = cursor.start_s, cursor.start_s, next(rounds, None)
    while now_s < math.inf:
        if len(reports := cursor.receive_until(now_s)):
            site.receive(reports)
        if cursor.next_sign_s() <= now_s and (cursor.signs_until(now_s)["sign"] == Sign.SOUND).any():
            sounded_s = now_s
        yield from _decide(site, cursor.history, now_s)
        if pending and now_s >= pending.published_s:
            if pending.round.calibration is not None:
                cursor.history.store(pending.epoch, pending.round.calibration, now_s)
                site.adopt(pending.epoch, pending.round.calibration)
            yield pending
            yield from _decide(site, cursor.history, now_s)
            pending = next(rounds, None)
        if now_s - sounded_s < _IDLE_S or site.busy:
            now_s += _BUSY_STEP_S if site.busy else _STEP_S
        elif cursor.is_over(now_s) and site.settled:
            now_s = math.inf
        else:
            now_s = max(now_s + _STEP_S, _stride_end_s(cursor, site, now_s, now_s - sounded_s))
            while pending and pending.round.calibration is None and pending.published_s < now_s:
                yield pending
                pending = next(rounds, None)
        now_s = min(now_s, pending.published_s if pending else math.inf)


def _stride_end_s(cursor: _Cursor, site: Site, now_s: float, quiet_s: float) -> float:
    steady_until_s, awaited = site.outlook()
    if steady_until_s <= now_s:
        return now_s
    until_s = min(now_s + max(_STRIDE_S[0], min(quiet_s, _STRIDE_S[1])), cursor.end_s + _LAST_WAIT_S)
    until_s = min(until_s, steady_until_s, cursor.next_sign_s())
    return cursor.next_receipt_s(awaited, until_s) if awaited.any() else until_s


def _decide(site: Site, history: MemoryHistory, now_s: float) -> Iterator[Batch]:
    if batch := site.decide(now_s):
        history.commit(batch)
        yield batch


def _reveal(names: Names, all_names: Names, used: Ints) -> None:
    if len(names) < len(all_names):
        for name in all_names.names[len(names) : used.max() + 1]:
            names.add(name)
