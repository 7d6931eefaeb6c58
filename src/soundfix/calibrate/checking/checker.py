"""Keeps the rule for a frame, before every epoch and between epochs, and answers each fault that it finds.

| Finding                                   | Answer                                                        |
|-------------------------------------------|---------------------------------------------------------------|
| A group was held to its frame, and is not | It has changed. Its clocks are withdrawn, for the mender.     |
| A group was never held, or fails again    | It becomes a frame of its own, for the aligner.               |
| Doubles that part no group                | The crack is closed, and the banks are surveyed again.        |
| A district misses its sounds              | Its clocks are withdrawn. If that fails, it is placed afresh. |

The arrays concerned stop being published at once. A repair that moves or renumbers placements waits until
no solve is running.
"""

from collections.abc import Sequence

import numpy as np

from soundfix.calibrate.checking.bodies import rigid_bodies
from soundfix.calibrate.checking.faults import MIN_GROUP_ARRAYS, Findings, districts
from soundfix.calibrate.checking.repair import close_crack, part
from soundfix.calibrate.checking.trials import Window, apart_by_frame, hold_trials
from soundfix.calibrate.growing.survey import Area
from soundfix.calibrate.state.chart import Chart
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.state.evidence import Evidence
from soundfix.calibrate.state.hearing import Hearing
from soundfix.calibrate.state.intake import Intake
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, Reason
from soundfix.model.tables import find_rows, joined

# The short window is a quarter of a minute at peak. The long one shows a fault where few sounds cross it.
_SHORT_SOUNDS, _LONG_SOUNDS, _LONG_ROUNDS = 7, 42, 6
_ONSET_MARGIN_S = 4.0  # a change is dated by sounds, which come some seconds apart
_STRAY_REPORTS = 5  # in a row; with fewer, an array beside a deaf district may be well
# A run of misses that is no longer than this is usual. A district is deaf when its runs are this much longer in
# all. An array there that the mender has lately found somewhere else counts as so many.
_USUAL_MISSES, _DEAF_MISSES, _MOVED_MISSES, _MOVED_LATELY_S = 1.5, 14.0, 4.0, 60.0
_EARLY_QUANTILE = 0.25  # of the times at which a district's arrays began to miss
# An array that comes back this near to where it was has been acquitted, and its misses count for this part.
_ACQUITTED_M, _ACQUITTED_WEIGHT = 10.0, 0.6
_UNMENDED_REPORTS = 40  # the mender has tried an array's old place and the ground round it by then
_RELAPSE_REPORTS = 300  # a fault this soon after the last shows that the last answer was wrong
_FAULTY_SHARE = 0.1  # of the arrays taken from a region; while more are out, the region says why

_CASE = np.dtype(
    [
        ("fault", "i4"),  # a Reason, until the array is published again
        ("regions", "i4", 2),  # the one that it was in, and the nearest that it left in use
        ("fault_reports", "i8"),  # how many reports it had sent at its last fault
        ("fault_position_m", "f8", 3),
        ("miss_weight", "f8"),
        ("num_strays", "i8"),  # its newest reports that no sound explains
    ]
)


class Checker:
    """Holds the windows of trials, and the faults that are not mended yet."""

    def __init__(self, chart: Chart, intake: Intake, evidence: Evidence) -> None:
        self._chart, self._intake, self._evidence = chart, intake, evidence
        self._short, self._long = Window(_SHORT_SOUNDS, 1), Window(_LONG_SOUNDS, _LONG_ROUNDS)
        self._cases = np.zeros(0, _CASE)
        self._proven_ids = chart.placements["id"].copy()
        self._reshaped = True
        self._waiting_ids = np.zeros(0, np.int64)
        """Placements whose repair waits for a solve to end."""

    def note(self, hearings: Sequence[Hearing], effort: Effort) -> None:
        """Take what the tracker has settled."""
        for heard in hearings:
            trusted, cases = heard.trusted(), self._known_cases()
            self._add(hold_trials(heard, trusted, self._chart), effort)
            array, ids = heard.reports["array"], heard.reports["id"]
            matched_id = np.full(len(cases), -1)
            np.maximum.at(matched_id, trusted.reports["array"], trusted.reports["id"])
            cases["num_strays"][matched_id >= 0] = 0
            cases["num_strays"] += np.bincount(array[ids > matched_id[array]], minlength=len(cases))

    def note_survey(self, heard: Hearing, trusted: Hearing, effort: Effort) -> None:
        """Take a survey's last hearing, in place of what its arrays had heard with an earlier map."""
        self._forget(np.unique(heard.placements(self._chart)))
        self._add(hold_trials(heard, trusted, self._chart), effort)

    def note_solve(self) -> None:
        """Have the next check look at everything, since the map has a new shape."""
        self._reshaped = True

    def check(self, now_s: float, may_reshape: bool, effort: Effort) -> bool:
        """Find faults and answer them. Return whether the map has a new shape."""
        thorough = may_reshape and (self._reshaped or len(self._waiting_ids) > 0)
        shape = self._shape()
        if thorough:
            self._reshaped, self._waiting_ids = False, self._waiting_ids[:0]
            self._keep_bodies(now_s)
        for window in (self._short, self._long):
            if found := self._look(window, thorough, effort):
                self._answer(found, now_s, may_reshape, effort)
        if may_reshape:
            self._give_up(now_s)
        self._restate()
        return shape != self._shape()

    def in_doubt(self) -> Mask:
        """Return the placements that must not be published, although the chart still holds them."""
        return np.isin(self._chart.placements["id"], self._waiting_ids)

    def _shape(self) -> tuple[int, list[int]]:
        return len(self._chart.placements), [sheet.passes_due for sheet in self._chart.sheets]

    def _add(self, trials: Table, effort: Effort) -> None:
        effort.spend(Task.TRIAL, len(trials))
        self._short.add(trials)
        self._long.add(trials)

    def _forget(self, rows: Ints) -> None:
        for window in (self._short, self._long):
            window.forget(self._chart.placements["id"][rows])

    def _places_m(self) -> Floats:
        return apart_by_frame(self._chart.placements["position_m"], self._chart.frame_of_placements())

    def _settled(self) -> Mask:
        """Return the placements that no survey is about to move. An open seam looks just like a crack."""
        chart = self._chart
        due = np.array([sheet.passes_due > 0 for sheet in chart.sheets], bool)[chart.frame_of_placements()]
        return np.asarray(~due | ~(chart.placements["unsurveyed"] | chart.placements["withheld"]))

    def _look(self, window: Window, at_once: bool, effort: Effort) -> Findings | None:
        chart = self._chart
        if not window.is_due(at_once):
            return None
        trials = window.trials(chart.placements["id"][self._settled()])
        effort.spend(Task.TRIAL, len(trials))
        row = find_rows(chart.placements["id"], trials["placement_id"])
        weights = self._known_cases()["miss_weight"][chart.placements["array"]]
        return Findings(trials, row, self._places_m(), weights) if len(trials) else None

    def _keep_bodies(self, now_s: float) -> None:
        """Part from each frame the shown placements that the sounds do not hold to its largest body."""
        chart = self._chart
        self._evidence.prune(chart)
        for frame in [frame for frame in chart.frames() if not chart.sheets[frame].passes_due]:
            rows = np.flatnonzero(chart.frame_of_placements() == frame)
            placements = chart.placements[rows]
            body = rigid_bodies(placements, np.isin(placements["id"], self._proven_ids), self._evidence)
            sizes = np.bincount(body, placements["shown"])
            loose = (body != sizes.argmax()) & (sizes[body] > 1)
            chart.placements["shown"][rows[loose]] = False
            for each in np.unique(body[loose & (sizes[body] >= MIN_GROUP_ARRAYS)]):
                self._open_cases(rows[body == each], Reason.DETACHED)
                self._part(rows[body == each], now_s)

    def _answer(self, found: Findings, now_s: float, may_reshape: bool, effort: Effort) -> None:
        frames, group = self._chart.frame_of_placements(), found.groups()
        for frame in np.unique(frames[found.row]).tolist():
            own = frames == frame
            sizes = np.bincount(group[own])
            loose = [own & (group == each) for each in np.flatnonzero(sizes) if each != sizes.argmax()]
            for rows in loose:
                self._answer_group(rows, now_s, may_reshape, effort)
            if not loose and (banks := own & found.doubling()).any():
                self._answer_crack(frame, found, banks, may_reshape)
            elif not loose:
                self._answer_deafness(own, found)

    def _answer_group(self, group: Mask, now_s: float, may_reshape: bool, effort: Effort) -> None:
        rows, past = np.flatnonzero(group), self._look(self._long, True, effort)
        held_s = past.held_until_s(group) if past and not self._has_relapsed(rows) else None
        self._open_cases(rows, Reason.DETACHED)
        if held_s is not None:
            self._withdraw(rows, held_s, Reason.DETACHED)
        elif may_reshape:
            self._part(rows, now_s)
        else:
            self._waiting_ids = np.union1d(self._waiting_ids, self._chart.placements["id"][rows])

    def _answer_crack(self, frame: int, found: Findings, banks: Mask, may_reshape: bool) -> None:
        self._open_cases(np.flatnonzero(banks), Reason.DOUBLED)
        if may_reshape:
            self._evidence.prune(self._chart)
            close_crack(frame, found, banks, self._chart, self._evidence)
            self._forget(np.flatnonzero(banks))
        else:
            self._waiting_ids = np.union1d(self._waiting_ids, self._chart.placements["id"][banks])

    def _answer_deafness(self, own: Mask, found: Findings) -> None:
        """Only a district's rim can miss sounds. Inside it none is located, and the reports are all strays."""
        chart, (misses, first_s) = self._chart, found.missed_lately
        moved = own & (chart.placements["from_s"] > found.trials["time_s"].max() - _MOVED_LATELY_S)
        first_s = np.where(moved, chart.placements["from_s"], first_s)
        doubt = own * np.where(moved, _MOVED_MISSES, (misses > 0) * (misses - _USUAL_MISSES))
        if doubt.clip(0).sum() < _DEAF_MISSES:
            return
        ailing = own & (self._known_cases()["num_strays"][chart.placements["array"]] >= _STRAY_REPORTS)
        district = districts(found.places_m, ailing | (doubt > 0))
        deaf = np.bincount(district, doubt) >= _DEAF_MISSES
        for each in np.flatnonzero(deaf & (np.bincount(district, ailing) >= MIN_GROUP_ARRAYS)):
            since_s = float(np.quantile(first_s[(district == each) & (doubt > 0)], _EARLY_QUANTILE))
            if len(rows := np.flatnonzero((district == each) & ailing & self._is_busy(since_s))):
                self._open_cases(rows, Reason.UNEXPLAINED)
                self._withdraw(rows, since_s, Reason.UNEXPLAINED)

    def _is_busy(self, since_s: float) -> Mask:
        """Return the placements that have sent more since this time than their usual false reports."""
        placements, reports = self._chart.placements, self._intake.since(self._intake.first_id_after(since_s))
        sent = np.bincount(reports["array"], minlength=len(self._chart.arrays))[placements["array"]]
        return np.asarray(
            sent > placements["clutter_hz"] * (reports["received_s"].max(initial=since_s) - since_s)
        )

    def _withdraw(self, rows: Ints, since_s: float, reason: Reason) -> None:
        chart, arrays = self._chart, self._arrays_of(rows)
        arrays, since_s = arrays[chart.arrays["clock"][arrays] != NO_ROW], since_s - _ONSET_MARGIN_S
        since_id = self._intake.first_id_after(since_s + 2 * _ONSET_MARGIN_S)
        chart.withdraw_clocks(arrays, since_s, since_id, self._intake.since(since_id), reason)
        self._evidence.forget_reports(chart.placements["id"][rows], since_s)
        # The sounds that they have located since would bear their old clocks out.
        area = Area.around(chart.placements[rows], chart.half_range_m)
        frame = int(chart.frame_of_placements()[rows[0]])
        self._evidence.forget_landmarks(frame, lambda found: (found["time_s"] > since_s) & area.holds(found))
        self._forget(rows)

    def _part(self, rows: Ints, now_s: float) -> None:
        part(rows, self._chart, self._evidence, now_s)
        self._forget(rows)

    def _give_up(self, now_s: float) -> None:
        """Take away the placements that the mender could not bear out, so that they are found afresh."""
        chart, cases = self._chart, self._known_cases()
        lost = (cases["fault"] != Reason.NONE) & (chart.arrays["clock"] == NO_ROW)
        lost &= chart.arrays["num_reports"] - chart.arrays["since_reports"] >= _UNMENDED_REPORTS
        if (dropped := np.isin(np.arange(len(chart.placements)), chart.arrays["placement"][lost])).any():
            chart.drop(dropped, now_s)

    def _has_relapsed(self, rows: Ints) -> bool:
        arrays = self._arrays_of(rows)
        since = self._chart.arrays["num_reports"][arrays] - self._known_cases()["fault_reports"][arrays]
        return bool(2 * np.sum(since < _RELAPSE_REPORTS) > len(arrays))

    def _open_cases(self, rows: Ints, fault: Reason) -> None:
        """Remember why some arrays are out of use. Those that were never published are no region's loss."""
        chart, cases, arrays = self._chart, self._known_cases(), self._arrays_of(rows)
        cases["fault_reports"][arrays], cases["num_strays"][arrays] = chart.arrays["num_reports"][arrays], 0
        in_use = np.append(np.isin(chart.placements["id"], self._proven_ids), False)[
            chart.arrays["placement"]
        ]
        arrays = arrays[in_use[arrays]]
        in_use[arrays] = False
        beside = chart.nearest(arrays, np.flatnonzero(in_use), 1)[:, 0] if in_use.any() else arrays
        cases["fault"][arrays] = fault
        cases["fault_position_m"][arrays] = chart.placements["position_m"][chart.arrays["placement"][arrays]]
        cases["regions"][arrays] = chart.placements["region"][
            chart.arrays["placement"][np.c_[arrays, beside]]
        ]

    def _restate(self) -> None:
        """Close the cases of the arrays that are in use again, and tell the chart of the others."""
        chart, cases = self._chart, self._known_cases()
        usable = chart.placements["shown"] & ~chart.placements["withheld"] & ~self.in_doubt()
        self._proven_ids = chart.placements["id"][usable]
        back = np.append(usable, False)[chart.arrays["placement"]] & (chart.arrays["clock"] != NO_ROW)
        back = np.flatnonzero(back & (cases["fault"] != Reason.NONE))
        moved_m = chart.placements["position_m"][chart.arrays["placement"][back]] - cases["fault_position_m"][back]
        cases["miss_weight"][back[np.hypot(*moved_m.T[:2]) < _ACQUITTED_M]] *= _ACQUITTED_WEIGHT
        chart.arrays["reason"][back] = cases["fault"][back] = Reason.NONE
        out = cases["fault"] != Reason.NONE
        chart.arrays["reason"][out] = cases["fault"][out]
        regions, count = cases["regions"][out], len(chart.regions)
        num_out = np.bincount(regions.ravel(), minlength=count) / 2
        sizes = np.bincount(chart.placements["region"][usable], minlength=count)
        chart.regions["fault"][regions] = cases["fault"][out, None]
        chart.regions["fault"][num_out < np.maximum(MIN_GROUP_ARRAYS, _FAULTY_SHARE * sizes / 2)] = (
            Reason.NONE
        )

    def _arrays_of(self, rows: Ints) -> Ints:
        """Return the arrays whose present placements are among these."""
        return np.flatnonzero(np.isin(self._chart.arrays["placement"], rows))

    def _known_cases(self) -> Table:
        if (num_new := len(self._chart.arrays) - len(self._cases)) > 0:
            new = np.zeros(num_new, _CASE)
            new["fault_reports"], new["miss_weight"] = -_RELAPSE_REPORTS, 1.0
            self._cases = joined(self._cases, new)
        return self._cases
