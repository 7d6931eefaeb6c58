"""Makes a recording's epochs: the planner cuts districts, they calibrate, and the stitcher joins them.

Time passes in steps. Within one, districts do not hear from each other or from the planner, so they can run
side by side in other processes. The output is the same for any number of those.
"""

import itertools
import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from soundfix.calibrate.calibrator import CalibratorOptions, Round
from soundfix.calibrate.workers import InProcess, Workers
from soundfix.districts.assignment import assign
from soundfix.districts.compose import compose
from soundfix.districts.cutting.search import RunSearches, Search
from soundfix.districts.cutting.site_map import SiteMap
from soundfix.districts.epochs import EpochMaker, SiteEpoch
from soundfix.districts.handover import Inheritance, heirs_of, seed_for, with_homes_kept
from soundfix.districts.plan import WHOLE_SITE, Plan, Planner
from soundfix.districts.version import Version
from soundfix.model.arrays import Table
from soundfix.model.calibration import NO_ROW, Calibration
from soundfix.model.known_sound import KnownSound
from soundfix.model.numbering import unknown_arrays
from soundfix.model.report import Roster
from soundfix.model.tables import joined, widened
from soundfix.model.tie import Tie
from soundfix.site.recording import Recording
from soundfix.site.replaying.cursor import Cursor
from soundfix.site.replaying.district_runs import Finished, Host, Order, Step

_STEP_S = 2.0  # The planner looks this often, while anything happens and the site is not cut.
# Hosts wait for each other after each step, so it must be as long as a solve for several to run side by side.
_CUT_STEP_S = 15.0
_STITCH_PIECE_S = 0.03  # One piece costs the stitcher this much, when its map is fitted too.

MakePlanner = Callable[[Roster, RunSearches], Planner]


@dataclass(frozen=True, slots=True)
class Adopted:
    """A round of a calibrator or of the stitcher has taken effect. Any calibration in it is this epoch."""

    epoch: int
    published_s: float
    round: Round
    failure: Exception | None = None


class Hosting(NamedTuple):
    """Where the districts of a site that has been cut are run."""

    workers: Workers
    num_hosts: int
    open_recording: Callable[[], Recording]
    """It is sent to the workers."""


class CalibrationRun:
    """Yields the rounds that a live service would have finished. The recording must not be empty."""

    def __init__(
        self,
        recording: Recording,
        options: CalibratorOptions,
        workers: Workers,
        make_planner: MakePlanner | None,
        test_sounds: Sequence[KnownSound] = (),
        hosting: Hosting | None = None,
    ) -> None:
        """`workers` share the work of a site that is one district. Without a planner it stays so."""
        self._cursor = Cursor(recording)
        self._planner = make_planner(self._cursor.roster, self._run_searches) if make_planner else None
        self._hosting = hosting or Hosting(InProcess(), 1, lambda: recording)
        self._spare_hosts = [
            Host(self._hosting.open_recording, options, test_sounds) for _ in range(self._hosting.num_hosts)
        ]
        self._workers: Workers = InProcess()
        self._workers.host([Host(lambda: recording, options, test_sounds, workers)])
        self._orders: Sequence[Sequence[Order] | None] = [[Order(assign(WHOLE_SITE, 0)[0], Version(0))]]
        """By host: what its next step will bring it."""
        self._host_of: dict[int, int] = {}
        self._ties: Sequence[Tie] = ()
        self._new_ties: Sequence[Tie] | None = None
        """The ties, while the hosts have yet to be given them."""
        self.plans = [WHOLE_SITE]
        """By number."""
        self._next_plan: Plan | None = None
        self._planned_s = -math.inf
        """When the planner's last look ends."""
        self.epochs = EpochMaker(options, SiteEpoch(), ())
        self.epochs.follow(0, WHOLE_SITE, self._cursor.start_s)
        self._site, self._map = Calibration(), SiteMap()
        self._boots: Table = np.zeros(0, np.int64)
        """By array: that of its last report."""
        self._finished: list[Finished] = []
        self._stitched: Adopted | None = None
        """These two hold what has been worked out, and has yet to take effect."""

    def set_ties(self, ties: Sequence[Tie]) -> None:
        """Replace the ties, from the next step on."""
        self._ties = self._new_ties = ties
        if self._planner:
            self._planner.set_ties(ties)

    def __iter__(self) -> Iterator[Adopted]:
        cursor = self._cursor
        now_s = due_s = cursor.start_s
        while now_s <= cursor.end_s or due_s < math.inf:
            self._plan(now_s)
            until_s = self._step_end_s(now_s, due_s)
            steps = [(Step(now_s, until_s, orders, self._new_ties),) for orders in self._orders]
            self._orders, self._new_ties = [None] * len(steps), None
            replies = self._workers.call(Host.step, steps)
            self._finished += [each for finished, _ in replies for each in finished]
            now_s, due_s = until_s, min(next_s for _, next_s in replies)
            yield from self._take_effect(now_s)
        yield from self._take_effect(math.inf)

    def _step_end_s(self, now_s: float, due_s: float) -> float:
        """Return when the next step ends, given when the next round is due. Quiet time passes in one step."""
        step_s = _CUT_STEP_S if len(self.plans[-1].districts) > 1 else _STEP_S
        if self._next_plan:
            return max(now_s + _STEP_S, min(self._planned_s, now_s + step_s))
        if self._new_ties is not None or any(self._orders):
            return now_s + step_s
        self._cursor.signs_until(now_s)
        return max(now_s, min(due_s, self._cursor.next_sign_s(), self._cursor.end_s)) + step_s

    def _plan(self, now_s: float) -> None:
        """Let the planner look, and put a plan that it has finished into force."""
        if self._planner is None or now_s > self._cursor.end_s:
            return
        self._planner.observe(reports := self._cursor.receive_until(now_s))
        self._boots = widened(self._boots, len(self._cursor.roster.arrays))
        self._boots[reports["array"]] = reports["boot"]
        if self._next_plan is None and now_s >= self._planned_s:
            self._next_plan, delay_s = self._planner.replan(now_s, self.plans[-1], self._map)
            self._planned_s = now_s + delay_s
        if self._next_plan and now_s >= self._planned_s and self.epochs.is_settled:
            placed = np.unique(self._site.placements["array"])
            if plan := with_homes_kept(self._next_plan, self.plans[-1], placed):
                self._hand_over(plan)
                self.epochs.follow(len(self.plans) - 1, plan, now_s, heirs_of(plan, self.plans[-2], placed))
            self._next_plan = None

    def _run_searches(self, searches: Sequence[Search]) -> Iterable[Table]:
        """Deal the planner's searches round the hosts."""
        shares = [(searches[host :: len(self._orders)],) for host in range(len(self._orders))]
        return itertools.chain.from_iterable(self._workers.call(Host.search, shares))

    def _hand_over(self, plan: Plan) -> None:
        number, num_arrays = len(self.plans), len(self._cursor.roster.arrays)
        epoch, named, newest = self.epochs.epoch, self.epochs.versions, self.epochs.newest
        before = Inheritance(
            epoch.plan,
            self.plans[epoch.plan],
            epoch.stitch,
            lambda districts: [named[each] for each in districts if each in named],
        )
        orders = [
            Order(each, seed_for(each, newest.get(each.district, Version(each.district)), before, num_arrays))
            for each in assign(plan, number)
        ]
        self.plans.append(plan)
        if self._workers is not self._hosting.workers:
            self._workers, self._new_ties = self._hosting.workers, self._ties
            self._workers.host(self._spare_hosts)
        hosted: list[list[Order]] = [[] for _ in self._spare_hosts]
        for order in sorted(orders, key=lambda order: order.seed is not None):
            if order.seed is not None:
                self._host_of[order.assignment.district] = min(
                    range(len(hosted)), key=lambda at: len(hosted[at])
                )
            hosted[self._host_of[order.assignment.district]].append(order)
        self._orders = hosted

    def _take_effect(self, until_s: float) -> Iterator[Adopted]:
        """Yield the rounds that end before this time, and make the epochs that fall due among them."""
        self._finished.sort(key=lambda each: (each.published_s, each.district))
        while True:
            round_s = self._finished[0].published_s if self._finished else math.inf
            stitch_s = self._stitched.published_s if self._stitched else self.epochs.due_s
            if min(round_s, stitch_s) >= until_s:
                return
            if round_s < stitch_s:
                yield self._offer(self._finished.pop(0))
            elif self._stitched:
                adopted, self._stitched = self._stitched, None
                yield adopted
            else:
                calibration = self._make_epoch(stitch_s)
                delay_s = _STITCH_PIECE_S * len(self.epochs.epoch.stitch.alignments)
                self._stitched = Adopted(
                    self.epochs.epoch.number, stitch_s + delay_s, Round(calibration, delay_s, 0.0)
                )

    def _offer(self, finished: Finished) -> Adopted:
        now_s, calibration = finished.published_s, None
        if finished.version:
            self.epochs.offer(finished.version, now_s)
        # A site that is one district has nothing to stitch, so its version is an epoch at once.
        if len(self.plans) == 1 and finished.version:
            calibration = self._make_epoch(now_s)
        in_force = self.epochs.epoch.number - (self._stitched is not None)
        return Adopted(in_force, now_s, replace(finished.round, calibration=calibration), finished.failure)

    def _make_epoch(self, now_s: float) -> Calibration:
        epoch = self.epochs.advance(now_s)
        self._site = compose(self.plans[epoch.plan], epoch.stitch, list(self.epochs.versions.values()))
        if epoch.plan:
            # An array that has no home yet is still listed, as one that is calibrating.
            rows, count = self._site.arrays, len(self._boots)
            rows = joined(rows, unknown_arrays(max(count - len(rows), 0)))
            np.copyto(rows["boot"][:count], self._boots, where=rows["boot"][:count] == NO_ROW)
            self._site = replace(self._site, arrays=rows)
        self._map = SiteMap.of(self._site)
        return self._site
