"""Follows a calibrated site from one round to the next: clocks, air, noise laws, and signs of change.

Each timely report that it reads is settled once: as part of a sound, or as a stray. That is when the rest
of its sound has had time to arrive. Until then it is associated again each round.
"""

from typing import NamedTuple

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.clocks.filters.filter_bank import FilterBank
from soundfix.calibrate.clocks.filters.joint_filter import JointClockFilter
from soundfix.calibrate.clocks.filters.receipts import read_receipts
from soundfix.calibrate.resect.case import LANDMARK
from soundfix.calibrate.stage_options import SAMPLING
from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.sampling import newest_by_ground, with_square_ends
from soundfix.calibrate.state.sound_reservoir import SoundReservoir, spot_weights
from soundfix.calibrate.state.working_map import ClockState, WorkingMap
from soundfix.calibrate.tracking.follow import follow
from soundfix.calibrate.tracking.learn_noise import learn_noise
from soundfix.calibrate.tracking.plain_sounds import PlainSounds, Tried
from soundfix.calibrate.tracking.turns import Turns
from soundfix.calibrate.tracking.watch import count_late, watch
from soundfix.calibrate.tracking.weather import calm_part, swamped, without_chorus
from soundfix.calibrate.workers import Workers
from soundfix.locate.batch import Sounds
from soundfix.locate.sustained.handover import NO_RUNS
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.report import REPORT
from soundfix.model.tables import joined, recast

_FLIGHT_SPREAD_S = 2.2  # from the first array that hears a sound to all but the last few
_LEAST_RADIO_WAIT_S = 0.3  # however quick the radio, site time may be this far from the service's
_LONGEST_STRIDE_S = 60.0  # clocks and air are brought up to date at least this often in a long stretch
_MOST_OWED_REPORTS = 400_000  # further behind, the oldest are passed over, or it might never catch up
_LESSON_REPORTS_PER_ARRAY = 40
_MAX_LESSON_REPORTS = 400_000
_LEAST_MATCHED_SHARE = 0.25  # of the reports are in plain sounds, unless something hides those
_LOOK_BACK_REPORTS = 24  # for each array, which covers the sounds that the screen holds


class Settled(NamedTuple):
    """What the tracker has settled, stride by stride."""

    whole: list[Association]
    resting: list[Association]
    """The trusted sounds of its rests, with only their own reports."""
    tried: list[Tried]
    """The plain sounds of the same strides."""


class Tracker:
    """Reads the intake from where it left off."""

    def __init__(
        self, working_map: WorkingMap, intake: Intake, evidence: SoundReservoir, workers: Workers
    ) -> None:
        self._working_map = working_map
        self._intake = intake
        self._evidence = evidence
        self._workers = workers
        self._filter_bank, self._joint_filter = FilterBank(working_map), JointClockFilter(working_map)
        self._turns = Turns(working_map, intake)
        self._plain_sounds = PlainSounds(working_map)
        self._next_id = 0
        self._unsettled = np.zeros(0, REPORT)
        self._sounding = NO_RUNS
        self._lesson: list[Association] = []
        self._lesson_rows = self._rows()
        self.newest = np.zeros(0, LANDMARK)
        """Trusted sounds that are not settled yet."""

    @property
    def wait_s(self) -> float:
        """How long after a report the rest of its sound has arrived."""
        return _FLIGHT_SPREAD_S + max(self._working_map.radio.slowest_s, _LEAST_RADIO_WAIT_S)

    def advance(
        self, now_s: float, effort: Effort, is_alert: bool = False, is_mending: bool = False
    ) -> Settled:
        """Settle what can be settled, and return it. Frames with fresh clocks are left to their passes."""
        reports = self._intake.of(self._followed(), self._next_id, _MOST_OWED_REPORTS)
        self._next_id = self._intake.last_id + 1
        if (first := self._turns.catch_up(reports["received_s"])) > 0:
            reports, self._unsettled, self._lesson = reports[first:], self._unsettled[:0], []
        settled = Settled([], [], [])
        while True:
            received_s = reports["received_s"]
            self._turns.advance(from_s := float(received_s[:1].sum()) or now_s, is_alert, is_mending)
            count = int(np.searchsorted(received_s, min(from_s + _LONGEST_STRIDE_S, self._turns.until_s)))
            until_s = float(received_s[count]) if count < len(reports) else now_s
            # A report that comes after its sound was settled could only be a stray, or make a twin.
            live = (
                self._intake.leads.are_held(reports[:count])
                & self._intake.leads.live[reports["array"][:count]]
            )
            timely, late = read_receipts(reports[:count], self._working_map, 2 * self.wait_s, live)
            count_late(late, self._working_map)
            timely = joined(self._unsettled, timely)
            if not (self._turns.is_resting and self._rest(timely, from_s, until_s, settled, effort)):
                settled.whole.append(self._stride(timely, until_s, effort))
                self._learn(settled.whole[-1], effort)
            if not len(reports := reports[count:]):
                return settled

    def wake(self, now_s: float, effort: Effort) -> Association | None:
        """End the rest, if there is one that may be ended. Return its last stretch then, heard whole."""
        since_s = self._turns.rested_s
        if not (self._turns.is_resting and self._turns.wake(now_s)):
            return None
        reports = self._intake.of(self._followed(), self._intake.first_id_after(since_s), _MOST_OWED_REPORTS)
        reports = newest_by_ground(reports, self._working_map, _LOOK_BACK_REPORTS)
        delay_s = reports["received_s"] - self._working_map.read(reports)[1]
        heard = self._associate(reports.compress(np.abs(delay_s) <= 2 * self.wait_s), effort)
        return heard.part(heard.settled(now_s - self.wait_s) & ~heard.settled(since_s + _FLIGHT_SPREAD_S))

    def _followed(self) -> Mask:
        return np.asarray(self._working_map.clock_states() > ClockState.FRESH)

    def skip_to(self, first_id: int) -> None:
        """Pass over the reports before this id, which an earlier calibrator has followed."""
        self._next_id = max(self._next_id, first_id)

    def skip_to_now(self) -> None:
        """Forget what was heard with a map that has since changed, or whose rows were renumbered.

        A slow site is solved more often than it fills a lesson, so it keeps one whose rows and frames hold.
        """
        self._next_id, self.newest = self._intake.last_id + 1, self.newest[:0]
        kept = (now[: len(then)] for now, then in zip(self._rows(), self._lesson_rows, strict=True))
        if not (self._joint_filter.slow and all(map(np.array_equal, kept, self._lesson_rows))):
            self._lesson = []

    def _rows(self) -> tuple[Ints, Ints]:
        return self._working_map.clocks["id"].copy(), self._working_map.regions["frame"].copy()

    def _rest(self, reports: Table, from_s: float, now_s: float, settled: Settled, effort: Effort) -> bool:
        """Follow the plain sounds of some reports, unless they are too few. Return whether it has."""
        working_map, span_s = self._working_map, now_s - from_s + self.wait_s * (len(self._unsettled) > 0)
        # A lull is heard whole, but says nothing against the rest.
        if self._turns.are_few(_LEAST_MATCHED_SHARE * len(reports), max(span_s, self.wait_s)):
            return False
        effort.spend(Task.PLAIN_REPORT, len(reports))
        heard = (plain := self._plain_sounds.find(reports)).heard
        weights = spot_weights(landmarks := _places(heard, working_map), self._evidence.landmarks, landmarks)
        if self._turns.are_few(weights @ heard.sounds["support"], span_s) and self._turns.wake(from_s):
            return False
        # Rates of noise need an unbroken stretch.
        if self._lesson:
            self._lesson = [with_square_ends(Association.joining(self._lesson))]
            self._conclude_lesson(effort)
        is_wet = np.bincount(reports["array"], swamped(heard, working_map), len(working_map.arrays)) > 0
        settled.tried.append(plain.settled(now_s - self.wait_s, excused=is_wet))
        heard = self._with_needy_ground(heard, now_s, effort)
        trusted = self._settle(heard, heard.settled(now_s - self.wait_s)).trusted()
        settled.resting.append(trusted)
        is_spare = _are_spare(trusted, now_s - from_s)
        spare = trusted.part(is_spare).landmarks(working_map)
        self._follow(trusted.part(~is_spare), now_s, effort)
        self._evidence.weigh(spare)
        self._evidence.remember(spare, working_map)
        return True

    def _with_needy_ground(self, plain: Association, now_s: float, effort: Effort) -> Association:
        """Return some plain sounds, but all that there are near needy arrays."""
        working_map, (needy, heard) = self._working_map, self._turns.needy(now_s)
        if not needy.any():
            return plain
        tree = KDTree(working_map.placements["position_m"][working_map.arrays["placement"][needy], :2])

        def are_near(found: Association) -> Mask:
            reach_m = working_map.half_range_m
            return np.asarray(
                tree.query(found.sounds["position_m"][:, :2], distance_upper_bound=reach_m)[0] < np.inf
            )

        whole = self._associate(plain.reports.compress(is_heard := heard[plain.reports["array"]]), effort)
        is_taken = is_heard.copy()
        is_taken[is_heard] = np.append(are_near(whole), False)[whole.matches["sound"]]
        return plain.replacing(are_near(plain), is_taken, whole.part(is_taken[is_heard]))

    def _associate(self, reports: Table, effort: Effort) -> Association:
        heard = Association.of(reports, self._working_map, effort, self._workers, self._sounding)
        self._sounding = heard.sounding
        return heard

    def _stride(self, reports: Table, now_s: float, effort: Effort) -> Association:
        heard = self._associate(reports, effort)
        done = heard.settled(now_s - self.wait_s)
        # The sounds at a rest's end may lack hearers, which would seem to have missed them.
        if (is_cut := done & heard.settled(self._turns.woke_s - self.wait_s + _FLIGHT_SPREAD_S)).any():
            self._evidence.weigh(landmarks := heard.part(is_cut).trusted().landmarks(self._working_map))
            self._evidence.remember(landmarks, self._working_map)
        settled = self._settle(heard, done)
        settled = settled.part(~is_cut[done]) if is_cut.any() else settled
        self._follow(settled.trusted(), now_s, effort, settled)
        return settled

    def _settle(self, heard: Association, done: Mask) -> Association:
        self._unsettled = heard.reports.compress(~done)
        self.newest = heard.part(~done).trusted().landmarks(self._working_map)
        return heard.part(done)

    def _follow(
        self, trusted: Association, now_s: float, effort: Effort, whole: Association | None = None
    ) -> None:
        """Follow some settled sounds. In a turn, `whole` has all the reports of their stride."""
        working_map, evidence = self._working_map, self._evidence
        landmarks = trusted.landmarks(working_map)
        evidence.weigh(landmarks)
        self._turns.num_matched += int(landmarks["weight"] @ trusted.sounds["support"])
        evidence.add(trusted, landmarks, working_map, followed=True)
        self._filter_bank.align()
        self._joint_filter.count_reports(now_s)
        if self._joint_filter.slow:
            effort.spend(Task.JOINT_SOUND, len(landmarks))
            rows, moved = self._joint_filter.follow(trusted, landmarks)
        else:
            rows, moved = follow(trusted, landmarks, working_map), np.zeros((len(working_map.arrays), 2))
        watch(whole, trusted, rows, working_map)
        for array, step_s in self._filter_bank.race(rows):
            evidence.forget_reports(
                working_map.placements["id"][working_map.arrays["placement"][array]], step_s
            )
        self._filter_bank.carry(moved, now_s)
        evidence.remember(landmarks, working_map)

    def _learn(self, settled: Association, effort: Effort) -> None:
        if len(settled.reports):
            self._lesson.append(settled)
            self._lesson_rows = self._rows()
        count = sum(len(association.reports) for association in self._lesson)
        if (
            count < min(_LESSON_REPORTS_PER_ARRAY * len(self._working_map.placements), _MAX_LESSON_REPORTS)
            or not count
        ):
            return
        self._conclude_lesson(effort)

    def _conclude_lesson(self, effort: Effort) -> None:
        lesson, self._lesson = calm_part(Association.joining(self._lesson), self._working_map), []
        learn(lesson, self._working_map, effort)


def _are_spare(trusted: Association, span_s: float) -> Mask:
    """Return the reports of a fair sample of the sounds, where arrays hear more than their clocks need."""
    arrays = trusted.reports["array"]
    rates_hz = trusted.mean(np.bincount(arrays)[arrays] - 1.0) / max(span_s, _FLIGHT_SPREAD_S)
    draws = trusted.sounds["time_s"] * 1000 % 1
    return np.asarray((draws * rates_hz > SAMPLING.followed_hz)[trusted.matches["sound"]])


def _places(heard: Association, working_map: WorkingMap) -> Table:
    """Return `LANDMARK` rows that say only where some sounds were."""
    places = recast(heard.sounds, LANDMARK)
    places["frame"] = working_map.regions["frame"][heard.sounds["region"]]
    return places


def learn(association: Association, working_map: WorkingMap, effort: Effort) -> None:
    """Move the working map's noise laws toward what some reports show."""
    effort.spend(Task.LEARN_REPORT, len(association.reports))
    association = without_chorus(association)
    # The laws are to cover a report's whole error. If they left out the gusts, which are learned as what
    # the laws leave out, one of the two would swallow the other.
    used, matches = association.matches["sound"] != NO_ROW, association.matches.copy()
    heard = association.part(used)
    matches["sigma"][used, 0] = np.hypot(heard.sigmas(working_map)[0], heard.clock_sigma_s(working_map))
    learned = learn_noise(association.reports, Sounds(association.sounds, matches), working_map.snapshot())
    working_map.restate_noise(learned)
