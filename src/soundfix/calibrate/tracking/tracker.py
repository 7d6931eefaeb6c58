"""Follows a calibrated site from one round to the next: clocks, air, noise laws, and signs of change.

Each timely report that it reads is settled once: as part of a sound, or as a stray. That is when the rest
of its sound has had time to arrive. Until then it is associated again each round.
"""

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.clocks.filters.filter_bank import FilterBank
from soundfix.calibrate.clocks.filters.joint_filter import JointClockFilter
from soundfix.calibrate.clocks.filters.receipts import read_receipts
from soundfix.calibrate.resect.case import LANDMARK
from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.sampling import with_square_ends
from soundfix.calibrate.state.sound_reservoir import SoundReservoir
from soundfix.calibrate.state.working_map import ClockState, WorkingMap
from soundfix.calibrate.tracking.follow import follow
from soundfix.calibrate.tracking.learn_noise import learn_noise
from soundfix.calibrate.tracking.turns import Turns
from soundfix.calibrate.tracking.watch import watch
from soundfix.calibrate.tracking.weather import calm_part, without_chorus
from soundfix.calibrate.workers import Workers
from soundfix.locate.batch import Sounds
from soundfix.locate.sustained.handover import NO_RUNS
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.report import REPORT
from soundfix.model.tables import joined

_FLIGHT_SPREAD_S = 2.2  # from the first array that hears a sound to all but the last few
_LEAST_RADIO_WAIT_S = 0.3  # however quick the radio, site time may be this far from the service's
_LONGEST_STRIDE_S = 60.0  # clocks and air are brought up to date at least this often in a long stretch
_MOST_OWED_REPORTS = 400_000  # further behind, the oldest are passed over, or it might never catch up
_LESSON_REPORTS_PER_ARRAY = 40
_MAX_LESSON_REPORTS = 400_000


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

    def advance(self, now_s: float, effort: Effort, is_alert: bool = False) -> list[Association]:
        """Settle what can be settled, and return it. Frames with fresh clocks are left to their passes.

        What it hears of only a part of the map is not returned. It hears all while the checker `is_alert`.
        """
        working_map = self._working_map
        followed = working_map.clock_states() > ClockState.FRESH
        reports = self._intake.of(followed, self._next_id, _MOST_OWED_REPORTS)
        self._next_id = self._intake.last_id + 1
        if (first := self._turns.catch_up(reports["received_s"])) > 0:
            reports, self._unsettled, self._lesson = reports[first:], self._unsettled[:0], []
        settled = []
        while True:
            received_s = reports["received_s"]
            self._turns.advance(from_s := float(received_s[:1].sum()) or now_s, is_alert)
            count = int(np.searchsorted(received_s, min(from_s + _LONGEST_STRIDE_S, self._turns.until_s)))
            until_s = float(received_s[count]) if count < len(reports) else now_s
            if self._turns.is_resting:
                self._rest(reports[:count], until_s, effort)
            else:
                settled.append(self._stride(reports[:count], until_s, effort))
                self._learn(settled[-1], effort)
            if not len(reports := reports[count:]):
                return settled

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

    def _rest(self, reports: Table, now_s: float, effort: Effort) -> None:
        """Hear only the ground round the needy arrays. Rates of noise need an unbroken stretch."""
        if self._lesson:
            self._lesson = [with_square_ends(Association.joining(self._lesson))]
            self._conclude_lesson(effort)
        needy, heard = self._turns.needy(now_s)
        self._unsettled, self.newest = (
            self._unsettled.compress(heard[self._unsettled["array"]]),
            self.newest[:0],
        )
        if needy.any():
            trusted = self._stride(reports.compress(heard[reports["array"]]), now_s, effort, needy).trusted()
            self._working_map.gaps.confirm(trusted.reports["array"], trusted.matches["site_time_s"])

    def _stride(self, reports: Table, now_s: float, effort: Effort, needy: Mask | None = None) -> Association:
        working_map, evidence = self._working_map, self._evidence
        # A report that comes after its sound was settled could only be a stray, or make a twin.
        live = self._intake.leads.are_held(reports) & self._intake.leads.live[reports["array"]]
        timely, late = read_receipts(reports, working_map, 2 * self.wait_s, live)
        association = Association.of(
            joined(self._unsettled, timely), working_map, effort, self._workers, self._sounding
        )
        self._sounding = association.sounding
        done = association.settled(now_s - self.wait_s)
        self._unsettled = association.reports[~done]
        self.newest = association.part(~done).trusted().landmarks(working_map)
        if (is_cut := done & self._are_cut_short(association, needy)).any():
            evidence.weigh(landmarks := association.part(is_cut).trusted().landmarks(working_map))
            evidence.remember(landmarks, working_map)
        settled = association.part(done & ~is_cut)
        trusted = settled.trusted()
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
        watch(settled, trusted, rows, late, working_map)
        for array, step_s in self._filter_bank.race(rows):
            evidence.forget_reports(
                working_map.placements["id"][working_map.arrays["placement"][array]], step_s
            )
        self._filter_bank.carry(moved, now_s)
        evidence.remember(landmarks, working_map)
        return settled

    def _are_cut_short(self, heard: Association, needy: Mask | None) -> Mask:
        """Return the reports whose sounds may lack hearers, at a rest's end or at the edge of what is heard.

        Those sounds would seem to have been missed, so they serve only as landmarks.
        """
        if needy is None:
            return heard.settled(self._turns.woke_s + _FLIGHT_SPREAD_S)
        working_map = self._working_map
        needy_m = working_map.placements["position_m"][working_map.arrays["placement"][needy], :2]
        is_far = KDTree(needy_m).query(heard.sounds["position_m"][:, :2])[0] > working_map.half_range_m
        return np.asarray(~needy[heard.reports["array"]] & np.append(is_far, True)[heard.matches["sound"]])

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
