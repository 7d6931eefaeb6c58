"""Sets many clocks against each other afresh, when some have stepped by too little for receipts to show.

Clocks that are 40 ms or more apart each locate their own copy of a sound, and every copy fits its hearers.
So the sounds since the step are heard again on a draft whose clocks are all vague, which unites the copies.
"""

from dataclasses import replace

import numpy as np

from soundfix.calibrate.clocks.repair.offsets import sharpen
from soundfix.calibrate.clocks.repair.queues import REACH_M
from soundfix.calibrate.resect.search import pile_sizes
from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.sound_reservoir import SoundReservoir
from soundfix.calibrate.state.working_map import WorkingMap, site_time_s
from soundfix.model.arrays import Floats, Ints
from soundfix.model.calibration import NO_ROW, Reason

_SIGMAS_S = (
    0.07,
    0.03,
    0.012,
)  # of the draft's clocks in each association; receipts show steps of over 0.15 s
_MOST_REPORTS = 30  # for each array; more would add little
_DOUBTFUL_SHARE = 0.3  # of them; the first may be from before the step, which is dated only roughly
# A clock is out if it is this far from the commonest, in time and in its own sigmas.
_LEAST_STEP_S = 0.025
_STEP_SIGMAS = 2.5
_ALIKE_S = 0.012  # clocks that have stepped alike are found within this of their step
# Most clocks have either not stepped or stepped alike. Each such group holds over this share of them.
_MOST_COMMON = 2
_COMMON_SHARE = 0.15
_GATHERINGS = 2
_ON_TIME_SIGMAS = 2.0  # A report that is this near to its sound's time fits it.
_LATELY_S = 60.0  # A segment that began this shortly before the step is taken to be its first repair.
_REFINEMENT_S = 0.05  # A smaller error of that repair doubles no sound, and is not recorded.


class Resync:
    """New clocks for some arrays from a time on. They are only a `draft` until they are adopted."""

    def __init__(
        self, arrays: Ints, since_s: float, working_map: WorkingMap, intake: Intake, effort: Effort
    ) -> None:
        self._arrays, self._since_s, self._working_map, self._intake = arrays, since_s, working_map, intake
        rows = self._rows = working_map.arrays["clock"][arrays]
        near = working_map.arrays_near(arrays, REACH_M) & (working_map.arrays["clock"] != NO_ROW)
        reports = intake.of(near, intake.first_id_after(since_s), _MOST_REPORTS * int(near.sum()))
        reports = reports[int(_DOUBTFUL_SHARE * len(reports)) :]
        # A segment that has ended is not solved, and may have been ended late.
        self.reports = reports[working_map.read(reports)[0] == working_map.arrays["clock"][reports["array"]]]
        self.draft = working_map.draft()
        self._found = sharpen(self.reports, self.draft, rows, _SIGMAS_S, effort, stepped=True)
        for _ in range(_GATHERINGS):
            self._gather(effort)
        self.draft.restate_clocks(rows, offset_sigma_s=working_map.clocks["offset_sigma_s"][rows])
        self._known, self._anchored = self._found.sigmas_s < _LEAST_STEP_S, near.sum() > len(arrays)

    def _gather(self, effort: Effort) -> None:
        """Solve again from the commonest steps. A few sounds leave the clocks tilted across the site."""
        steps_s, common_s = self._found.steps_s, list[float]()
        left_s = steps_s[self._found.sigmas_s < _LEAST_STEP_S]
        while len(left_s) > _COMMON_SHARE * len(steps_s) and len(common_s) < _MOST_COMMON:
            common_s.append(left_s[pile_sizes(left_s, _ALIKE_S).argmax()])
            left_s = left_s[np.abs(left_s - common_s[-1]) > _LEAST_STEP_S]
        if common_s:
            nearest_s = np.array(common_s)[np.abs(steps_s[:, None] - common_s).argmin(axis=1)]
            start_s = np.where(np.abs(steps_s - nearest_s) < _LEAST_STEP_S, nearest_s, steps_s)
            self.draft.shift_clocks(self._rows, start_s - steps_s)
            more_s = sharpen(self.reports, self.draft, self._rows, (_ALIKE_S,), effort).steps_s
            self._found = replace(self._found, steps_s=start_s + more_s)

    def share_out(self, least_s: float = _LEAST_STEP_S) -> float:
        """Return the share of the arrays that are steadily so early or late, among those that have shown."""
        steps_s, sigmas_s = self._found.steps_s[self._known], self._found.sigmas_s[self._known]
        if not len(steps_s):
            return 0.0
        apart_s = np.abs(steps_s - steps_s[pile_sizes(steps_s, _ALIKE_S).argmax()])
        return float(np.mean(apart_s > np.maximum(least_s, _STEP_SIGMAS * sigmas_s)))

    def fits_better(self, effort: Effort) -> bool:
        """Return whether more reports are on time with the new clocks than with the present ones."""
        counts = []
        for working_map in (self.draft, self._working_map):
            matches = Association.of(self.reports, working_map, effort).trusted().matches
            counts.append(
                np.sum(np.abs(matches["residual"][:, 0]) < _ON_TIME_SIGMAS * matches["sigma"][:, 0])
            )
        return bool(counts[0] > counts[1])

    def adopt(self, evidence: SoundReservoir) -> None:
        """End the working map's clocks, and carry them on with the steps found.

        A segment that an earlier repair of this step began is corrected instead.
        """
        working_map, arrays, steps_s = self._working_map, self._arrays, self._found.steps_s
        if not self._anchored:
            steps_s = steps_s - self._unstepped_s(steps_s[self._known])
        sigmas_s = np.minimum(self._found.sigmas_s, np.std(steps_s[self._known]))
        first_id = self._intake.first_id_after(self._since_s)
        clocks = working_map.clocks[self._rows]
        is_new = clocks["from_array_time_s"] - clocks["offset_s"] > self._since_s - _LATELY_S
        # A clock that has not stepped is known far better than these few sounds tell it, and holds site time.
        is_kept = ~is_new & (np.abs(steps_s) < _LEAST_STEP_S)
        steps_s, ends = steps_s - (np.median(steps_s[is_kept]) if is_kept.any() else 0.0), ~is_new & ~is_kept
        working_map.shift_clocks(self._rows[is_new], steps_s[is_new])
        for k in np.flatnonzero(is_new & (np.abs(steps_s) > _REFINEMENT_S)).tolist():
            working_map.changes.add(int(arrays[k]), Reason.CLOCK_STEPPED, self._since_s, first_id, steps_s[k])
        rows = self._intake.end_segments(arrays[ends], self._since_s, first_id)
        working_map.step_clocks(rows, steps_s[ends], sigmas_s[ends])
        evidence.forget_reports(
            working_map.placements["id"][working_map.arrays["placement"][arrays]], self._since_s
        )

    def _unstepped_s(self, steps_s: Floats) -> float:
        """Return what was found for the clocks that have not stepped.

        Sounds tell only the differences between clocks, and receipts roughly each step. A wrong choice
        names the wrong arrays, and puts site time out by the step until its next check, but moves no sound.
        """
        working_map, reports = self._working_map, self.reports
        made_s = site_time_s(
            working_map.clocks[working_map.arrays["clock"][reports["array"]]], reports["array_time_s"]
        )
        late_s = reports["received_s"] - made_s - working_map.radio.usual_s
        # A backlog's receipts say nothing of its clock.
        prompt = late_s <= max(working_map.radio.tolerance_s + np.ptp(steps_s), late_s.min())
        found_s = np.bincount(self._arrays, self._found.steps_s, len(working_map.arrays))[reports["array"]]
        sizes = pile_sizes(steps_s, _ALIKE_S)
        common_s = steps_s[sizes > sizes.max() / 3]
        nearest_s = common_s[np.abs(np.median((found_s + late_s)[prompt]) - common_s).argmin()]
        return float(np.median(steps_s[np.abs(steps_s - nearest_s) < 2 * _ALIKE_S]))
