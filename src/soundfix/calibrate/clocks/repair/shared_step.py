"""A step that many placed arrays have taken, and that an array with no place yet may have taken too.

No one clock fits such an array's reports, so a search for its place would match only those of one side.
It is therefore sought twice, with the step and without.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from soundfix.calibrate.repair.resector import Sample
from soundfix.calibrate.resect.fit import Fit
from soundfix.calibrate.resect.search import SAME_LAG_S, pile_sizes
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.calibration import Reason, Refusal

_LEAST_ARRAYS = 4  # So many do not take one step at one moment by chance.
_SAME_MOMENT_S = 30.0  # The steps of one group are dated this near to each other.
_NEWEST_STEPS = 200  # Only so many are compared, since the last group's are among them.
_LEAST_REPORTS = 3  # Fewer on one side of the step hardly hinder a search.
_LEAST_LATER_MATCHES = 2  # Fewer sounds after the step cannot vouch for the clock that it gives.
_TIED_SUPPORT = 1.0  # Two searches that differ by less than one sound have matched only one side.
_PROMPT_QUANTILE = (
    0.75  # Of times less receipts. Delays have a long tail, so this is sharper than the median.
)
_STEP_SIGMA_S = 0.02  # The steps of a group differ by about this much.


class SharedStep(NamedTuple):
    """The reports from `first_id` on came after it."""

    size_s: float
    time_s: float
    first_id: int

    def divides(self, sample: Sample) -> bool:
        """Return whether a sample has several reports on each side of it."""
        later = sample.reports["id"] >= self.first_id
        return bool(min(later.sum(), (~later).sum()) >= _LEAST_REPORTS)

    def was_taken(self, sample: Sample, plain: Fit | Refusal, undone: Fit | Refusal) -> bool:
        """Judge by the searches with a sample as it is and `undone`. If they tie, its receipts decide."""
        if isinstance(undone, Refusal):
            return False
        matched_s = undone.case.heard["array_time_s"][undone.verdict.explained] - undone.guess.offset_s
        if np.sum(matched_s > self.time_s) < _LEAST_LATER_MATCHES:
            return False
        if abs(margin := undone.support - (plain.support if isinstance(plain, Fit) else 0.0)) > _TIED_SUPPORT:
            return margin > 0
        later = sample.reports["id"] >= self.first_id
        leads_s = sample.reports["array_time_s"] - sample.reports["received_s"]
        before_s, after_s = (np.quantile(leads_s[each], _PROMPT_QUANTILE) for each in (~later, later))
        return bool((after_s - before_s) / self.size_s > 1 / 2)

    def undone(self, sample: Sample) -> Sample:
        """Return a sample as it would be without the step."""
        later = sample.reports["id"] >= self.first_id
        reports, heard = sample.reports.copy(), sample.heard.copy()
        for table in (reports, heard):
            table["array_time_s"][later] -= self.size_s
        order, lead_s = np.argsort(reports["array_time_s"]), sample.live_lead_s - self.size_s
        return replace(sample, reports=reports[order], heard=heard[order], live_lead_s=lead_s)

    def apply(self, array: int, working_map: WorkingMap, intake: Intake) -> None:
        """Step an array's present clock."""
        rows = intake.end_segments(np.array([array]), self.time_s, self.first_id)
        working_map.step_clocks(rows, self.size_s, _STEP_SIGMA_S)


def last_shared_step(working_map: WorkingMap, intake: Intake) -> SharedStep | None:
    """Return the commonest of the newest steps on record, if a group took it."""
    changes = working_map.changes.table
    is_plain = np.abs(changes["step_s"]) > 2 * SAME_LAG_S
    steps = changes[(changes["what"] == Reason.CLOCK_STEPPED) & is_plain][-_NEWEST_STEPS:]
    for name, within_s in (("step_s", SAME_LAG_S), ("time_s", _SAME_MOMENT_S)):
        if (sizes := pile_sizes(values := steps[name].astype(float), within_s)).max(
            initial=0
        ) < _LEAST_ARRAYS:
            return None
        steps = steps[np.abs(values - values[sizes.argmax()]) <= within_s]
    time_s = float(np.median(steps["time_s"]))
    first_id = intake.first_id_after(time_s + working_map.radio.usual_s)
    return SharedStep(float(np.median(steps["step_s"])), time_s, first_id)
