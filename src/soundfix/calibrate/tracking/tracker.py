"""Follows a calibrated site from one round to the next: clocks, air, noise laws, and signs of change.

Each timely report that it reads is settled once: as part of a sound, or as a stray. That is when the rest
of its sound has had time to arrive. Until then it is associated again each round.
"""

from dataclasses import replace

import numpy as np

from soundfix.calibrate.resect.case import LANDMARK
from soundfix.calibrate.state.chart import Chart
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.state.evidence import Evidence
from soundfix.calibrate.state.hearing import Hearing
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.tracking.follow import follow
from soundfix.calibrate.tracking.learn_noise import learn_noise
from soundfix.calibrate.tracking.receipts import read_receipts
from soundfix.calibrate.tracking.rivals import Rivals
from soundfix.calibrate.tracking.together import Together
from soundfix.calibrate.tracking.watch import watch
from soundfix.calibrate.tracking.weather import calm_part, without_chorus
from soundfix.calibrate.workers import Workers
from soundfix.locate.batch import Sounds
from soundfix.locate.runs.handover import NO_RUNS
from soundfix.model.arrays import Ints, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.report import REPORT
from soundfix.model.tables import joined

_FLIGHT_SPREAD_S = 2.2  # from the first array that hears a sound to all but the last few
_LEAST_RADIO_WAIT_S = 0.3  # however quick the radio, site time may be this far from the service's
_LONGEST_STRIDE_S = 60.0  # clocks and air are brought up to date at least this often in a long stretch
_MOST_OWED_REPORTS = 400_000  # further behind, the oldest are passed over, or it might never catch up
_LESSON_REPORTS_PER_ARRAY, _MAX_LESSON_REPORTS = 40, 400_000


class Tracker:
    """Reads the intake from where it left off."""

    def __init__(self, chart: Chart, intake: Intake, evidence: Evidence, workers: Workers) -> None:
        self._chart, self._intake, self._evidence, self._workers = chart, intake, evidence, workers
        self._rivals, self._together = Rivals(chart), Together(chart)
        self._next_id = 0
        self._unsettled = np.zeros(0, REPORT)
        self._sounding = NO_RUNS
        self._lesson: list[Hearing] = []
        self._lesson_rows = self._rows()
        self.newest = np.zeros(0, LANDMARK)
        """Trusted sounds that are not settled yet."""

    @property
    def wait_s(self) -> float:
        """How long after a report the rest of its sound has arrived."""
        return _FLIGHT_SPREAD_S + max(self._chart.radio.slow_s, _LEAST_RADIO_WAIT_S)

    def advance(self, now_s: float, effort: Effort) -> list[Hearing]:
        """Settle what can be settled, and return it. Frames with fresh clocks are left to their survey."""
        chart = self._chart
        followed = np.append(~chart.clocks["fresh"], False)[chart.arrays["clock"]]
        reports = self._intake.of(followed, self._next_id, _MOST_OWED_REPORTS)
        self._next_id = self._intake.last_id + 1
        settled = []
        while True:
            received_s = reports["received_s"]
            count = int(np.searchsorted(received_s, received_s[:1].sum() + _LONGEST_STRIDE_S))
            until_s = float(received_s[count]) if count < len(reports) else now_s
            settled.append(self._stride(reports[:count], until_s, effort))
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
        if not (self._together.slow and all(map(np.array_equal, kept, self._lesson_rows))):
            self._lesson = []

    def _rows(self) -> tuple[Ints, Ints]:
        return self._chart.clocks["id"].copy(), self._chart.regions["frame"].copy()

    def _stride(self, reports: Table, now_s: float, effort: Effort) -> Hearing:
        chart, evidence = self._chart, self._evidence
        # A report that comes after its sound was settled could only be a stray, or make a twin.
        live = self._intake.leads.are_held(reports) & self._intake.leads.live[reports["array"]]
        timely, late = read_receipts(reports, chart, 2 * self.wait_s, live)
        hearing = Hearing.of(joined(self._unsettled, timely), chart, effort, self._workers, self._sounding)
        self._sounding = hearing.sounding
        done = hearing.settled(now_s - self.wait_s)
        self._unsettled, self.newest = hearing.reports[~done], hearing.part(~done).trusted().landmarks(chart)
        settled = hearing.part(done)
        trusted = settled.trusted()
        landmarks = trusted.landmarks(chart)
        evidence.weigh(landmarks)
        evidence.add(trusted, landmarks, chart, followed=True)
        self._rivals.align()
        self._together.count_reports(now_s)
        if self._together.slow:
            effort.spend(Task.JOINT_SOUND, len(landmarks))
            rows, moved = self._together.follow(trusted, landmarks)
        else:
            rows, moved = follow(trusted, landmarks, chart), np.zeros((len(chart.arrays), 2))
        watch(settled, trusted, rows, late, chart)
        for array, step_s in self._rivals.race(rows):
            evidence.forget_reports(chart.placements["id"][chart.arrays["placement"][array]], step_s)
        self._rivals.carry(moved, now_s)
        evidence.remember(landmarks, chart)
        self._learn(settled, effort)
        return settled

    def _learn(self, settled: Hearing, effort: Effort) -> None:
        if len(settled.reports):
            self._lesson.append(settled)
            self._lesson_rows = self._rows()
        count = sum(len(hearing.reports) for hearing in self._lesson)
        if (
            count < min(_LESSON_REPORTS_PER_ARRAY * len(self._chart.placements), _MAX_LESSON_REPORTS)
            or not count
        ):
            return
        lesson, self._lesson = calm_part(Hearing.joining(self._lesson), self._chart), []
        learn(lesson, self._chart, effort)


def learn(hearing: Hearing, chart: Chart, effort: Effort) -> None:
    """Move the chart's noise laws toward what some reports show."""
    effort.spend(Task.LEARN_REPORT, len(hearing.reports))
    hearing = without_chorus(hearing)
    # The laws are to cover a report's whole error. If they left out the gusts, which are learned as what
    # the laws leave out, one of the two would swallow the other.
    used, matches = hearing.matches["sound"] != NO_ROW, hearing.matches.copy()
    heard = hearing.part(used)
    matches["sigma"][used, 0] = np.hypot(heard.sigmas(chart)[0], heard.clock_sigma_s(chart))
    learned = learn_noise(hearing.reports, Sounds(hearing.sounds, matches), chart.snapshot())
    chart.calibration = replace(chart.calibration, noise=learned.noise)
    for name in ("direction_scale", "range_scale", "clutter_hz", "retrigger_s"):
        chart.placements[name] = learned.placements[name]
