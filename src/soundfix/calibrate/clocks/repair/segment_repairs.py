"""Runs the repairs that decide where clocks' segments begin and end, each in its turn."""

import numpy as np

from soundfix.calibrate.clocks.receipts.one_report_clocks import cover_one_report
from soundfix.calibrate.clocks.receipts.radio import LONGEST_DELAY_S
from soundfix.calibrate.clocks.repair.backlog_steps import BacklogSteps
from soundfix.calibrate.clocks.repair.clock_segments import PastRuns
from soundfix.calibrate.clocks.repair.clock_steps import StepFinder
from soundfix.calibrate.clocks.repair.dating import StepDater
from soundfix.calibrate.clocks.repair.lone_sounds import LoneSounds
from soundfix.calibrate.clocks.repair.receipt_clocks import provide_receipt_clocks
from soundfix.calibrate.clocks.repair.step_review import StepReview
from soundfix.calibrate.clocks.repair.twin_steps import TwinSteps
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.sound_reservoir import SoundReservoir
from soundfix.calibrate.state.working_map import WorkingMap, array_time_s, site_time_s
from soundfix.model.calibration import CLOCK, NO_ROW, ClockIndex, Reason
from soundfix.model.report import REPORT
from soundfix.model.tables import recast


class SegmentRepairs:
    """Holds those repairs. The package's opening comment says what each is for."""

    def __init__(self, working_map: WorkingMap, intake: Intake, evidence: SoundReservoir) -> None:
        self._working_map, self._intake, self._next_clock_id = working_map, intake, working_map.next_id
        self.by_receipts = StepFinder(working_map, intake, evidence)
        self.by_twins = TwinSteps(working_map, intake, evidence)
        self._review = StepReview(working_map, intake, evidence)
        self._backlogs = BacklogSteps(working_map, intake, evidence)
        self._dater = StepDater(working_map, intake, evidence)
        self._past_runs, self._lone_sounds = PastRuns(working_map, intake), LoneSounds(working_map, intake)

    def complete(self, now_s: float, effort: Effort) -> None:
        """After a round's searches, check the new segments and cover the reports that have none."""
        self._review.review(now_s, effort)
        provide_receipt_clocks(self._working_map, self._intake, now_s)
        self._past_runs.seek(now_s, effort)
        self._record_overlaps()
        self._backlogs.find(effort)
        self._dater.date(now_s, effort)
        self.by_receipts.take(self._lone_sounds.check(now_s, effort))

    def _record_overlaps(self) -> None:
        """Record a step wherever an older row has been reading a new clock's reports as a backlog.

        That is after a restart that kept its boot number or took an old one, and has the events corrected.
        """
        working_map, clocks = self._working_map, self._working_map.clocks
        new = (clocks["id"] >= self._next_clock_id) & (clocks["until_array_time_s"] == np.inf)
        older = clocks[(clocks["until_array_time_s"] < np.inf) & ~cover_one_report(clocks)]
        self._next_clock_id = working_map.next_id
        if not new.any() or not len(older):
            return
        clocks = clocks[new & (clocks["first_id"] > 0)]
        probes = recast(clocks, REPORT)
        probes["array_time_s"], probes["id"] = clocks["reference_array_time_s"], clocks["first_id"]
        probes["received_s"] = site_time_s(clocks, probes["array_time_s"])
        rows = ClockIndex(recast(older, CLOCK)).read(probes)[0]
        steps_s = (probes["array_time_s"] - array_time_s(older[rows], probes["received_s"])) * (
            rows != NO_ROW
        )
        recorded = working_map.changes.table[working_map.changes.table["what"] == Reason.CLOCK_STEPPED]
        for probe, step_s in zip(
            probes[steps_s < -LONGEST_DELAY_S], steps_s[steps_s < -LONGEST_DELAY_S], strict=True
        ):
            own = recorded[recorded["array"] == probe["array"]]
            if not np.isclose(own["step_s"], step_s, atol=LONGEST_DELAY_S / 4, rtol=0).any():
                time_s = self._intake.since(int(probe["id"]))["received_s"][:1].sum() or probe["received_s"]
                working_map.changes.add(
                    int(probe["array"]), Reason.CLOCK_STEPPED, time_s, int(probe["id"]), step_s
                )
