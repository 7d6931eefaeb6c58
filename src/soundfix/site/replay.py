"""Drives the core and the calibrator over a recording, on the recording's own clock.

Nothing sees a report, or an array's name, before its time. A calibration comes into force only after
the delay that its round states. The same recording always gives the same output. The calibrator needs
nothing from the core, so it may run ahead of it, in another process.

Time in which nothing happens is passed in strides. A stride ends at the first report that shows anything, as
a node would have woken for it, and heartbeats and lone strays are handed over in bulk.
"""

import math
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Executor, Future
from typing import ParamSpec, TypeVar

from soundfix.calibrate.calibrator import CalibratorOptions
from soundfix.calibrate.signs import Sign
from soundfix.calibrate.workers import Workers
from soundfix.districts.assignment import Assignment
from soundfix.feed.history import Batch, History
from soundfix.model.known_sound import KnownSound
from soundfix.model.tie import Tie
from soundfix.site.balancing.loads import PartOptions
from soundfix.site.parts.all_parts import AllParts, Run
from soundfix.site.recording import Recording
from soundfix.site.replaying.calibration_run import Adopted, CalibrationRun, Hosting, MakePlanner
from soundfix.site.replaying.cursor import LAST_WAIT_S, Cursor
from soundfix.site.site import Site
from soundfix.site.storage.memory import Shelf

__all__ = ["Adopted", "Inline", "calibrate", "replay"]

_STEP_S = 0.5  # only for chores and backfill: each line is stamped with the moment of its own evidence
# The time that one step of backfill, of 50 sounds, is taken to cost with its share of the association. At a
# quicker pace than any node's, the arbiter's cache would swell before it aged.
_BUSY_STEP_S = 0.05
_IDLE_S = 20.0  # after this long with no sound, every track has closed, and the core's clock may take strides
_STRIDE_S = (30.0, 1800.0)  # within these bounds, a stride is as long as the site has been quiet

_PART_OPTIONS = PartOptions()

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


def calibrate(
    recording: Recording,
    ties: Sequence[Tie],
    options: CalibratorOptions,
    workers: Workers,
    test_sounds: Sequence[KnownSound] = (),
    make_planner: MakePlanner | None = None,
    hosting: Hosting | None = None,
) -> Iterator[Adopted]:
    """Yield the rounds of a `CalibrationRun` that has all its ties from the start."""
    run = CalibrationRun(recording, options, workers, make_planner, test_sounds, hosting)
    run.set_ties(ties)
    return iter(run)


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
    cursor = Cursor(recording, shelf)

    def new_core(history: History, assignment: Assignment) -> Site:
        core = Site(cursor.roster, history, executor, assignment, workers=workers, instant=True)
        core.set_ties(lambda: ties)
        return core

    site = AllParts(cursor.roster, cursor.history, new_core, run, _PART_OPTIONS)
    now_s, sounded_s, pending = cursor.start_s, cursor.start_s, next(rounds, None)
    while now_s < math.inf:
        if len(reports := cursor.receive_until(now_s)):
            site.receive(reports)
        if cursor.next_sign_s() <= now_s and (cursor.signs_until(now_s)["sign"] == Sign.SOUND).any():
            sounded_s = now_s
        yield from site.decide(now_s)
        if pending and now_s >= pending.published_s:
            if pending.round.calibration is not None:
                cursor.history.store(pending.epoch, pending.round.calibration, now_s)
                site.adopt(pending.epoch, pending.round.calibration)
            yield pending
            yield from site.decide(now_s)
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


def _stride_end_s(cursor: Cursor, site: AllParts, now_s: float, quiet_s: float) -> float:
    steady_until_s, awaited = site.outlook()
    if steady_until_s <= now_s:
        return now_s
    until_s = min(now_s + max(_STRIDE_S[0], min(quiet_s, _STRIDE_S[1])), cursor.end_s + LAST_WAIT_S)
    until_s = min(until_s, steady_until_s, cursor.next_sign_s())
    return cursor.next_receipt_s(awaited, until_s) if awaited.any() else until_s
