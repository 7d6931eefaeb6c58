"""Finds the moment of a step that a clock took while its array was cut off.

Receipts show such a step only when the array is back, and its backlog lies on both sides of it. So each place
in the backlog is scored as the cut between the two clocks:

- No report came before it was made, and one that came promptly by one clock is likely of that clock.
- A report is seldom older than its array's last live delivery before the outage.
- A report that fits a sound, which arrays that have not stepped located, is of the clock by which it fits.
- Across the cut, time goes on: a step forward leaves a gap, and only a step back makes the times go back.

Clocks that stepped alike did so at about one moment, which settles it for those whose own reports do not.
"""

from dataclasses import dataclass

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.clocks.receipts.boots import last_ended_clocks
from soundfix.calibrate.repair.resector import guess_of
from soundfix.calibrate.resect.case import Case
from soundfix.calibrate.resect.fit import EARSHOT
from soundfix.calibrate.resect.search import pair_lags
from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.working_map import WorkingMap, array_time_s, site_time_s
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import NO_ROW, Reason, clock_sigma_s

_LEAST_STEP_S = 0.15  # a smaller one neither doubles a sound nor misdates it
# A backlog has reports that are this late, and at least so many.
_LATE_S = 8.0
_LEAST_LATE = 2
_LATE_SHARE = 0.25  # of the arrays that stepped alike
# A backlog is read after such a lull, or this often while it keeps coming.
_LULL_S = 3.0
_LONGEST_WAIT_S = 30.0
_BEFORE_REPORTS = 5  # from before the backlog; they keep the cut from going further back
# In nats: a report that came before it was made, one that came promptly, and one that fits a sound; times
# that go back across the cut or elsewhere; and a cut away from the group's moment.
_EARLY = 10.0
_PROMPT = 2.0
_FITTING = 4.0
_DISORDER = 8.0
_APART = 3.0
_OVERTAKEN = 5.0  # In nats: a report that a live one overtook, which only a backlog that is draining allows.
_SLACK_S = 1.0  # reports are sent a little out of order
_SAME_MOMENT_S = 2.0
_SAME_STEP_S = 1.0
_OTHER_STEP_SHARE = 0.1  # of a step back; a report that is early by less is likelier of a further step
_FIT_S = 0.05
_FIT_SIGMAS = 3.0
# At most so many reports of an array are associated, and a group tries so many moments.
_MOST_HEARD = 400
_MOST_MOMENTS = 500
_TICK_S = 1e-5


@dataclass(frozen=True, slots=True, eq=False)
class _Step:
    """One array's two clock rows, and its reports round the step in the order in which they were made."""

    old: int
    new: int
    size_s: float
    after_s: float
    """The old clock was still seen live at this time."""
    reports: Table
    num_late: int


@dataclass(frozen=True, slots=True, eq=False)
class _Cuts:
    """Cut k comes before report k, and the last after all. Each is at some site time between two bounds."""

    scores: Floats
    from_s: Floats
    until_s: Floats

    def at(self, moments_s: Floats) -> Floats:
        """Return (moments, cuts): their scores, if the group stepped at each of these moments."""
        moments_s = moments_s[:, None]
        apart = (moments_s < self.from_s - _SAME_MOMENT_S) | (moments_s > self.until_s + _SAME_MOMENT_S)
        return np.asarray(self.scores - _APART * apart)


class StepDater:
    """Moves the border between the two newest clocks of a boot, whenever a backlog says more of it."""

    def __init__(self, working_map: WorkingMap, intake: Intake) -> None:
        self._working_map, self._intake = working_map, intake
        self._next_clock_id, self._next_id = 0, 0
        ended = working_map.clocks[_newest_steps(working_map)[0]]
        self._found_s = dict(
            zip(ended["id"].tolist(), site_time_s(ended, ended["until_array_time_s"]), strict=True)
        )
        """By the id of the clock that a step ended: a site time by which it had surely been taken."""
        self._due = np.zeros(0, np.int64)
        """The arrays with a new clock or more backlog; then when the first and the last were added."""
        self._first_s = self._last_s = -np.inf

    def date(self, now_s: float, effort: Effort, dated_ids: Ints) -> None:
        """Do whatever is due. The ends of the clocks with `dated_ids` are known from sounds, and stay."""
        old, new, sizes_s = _newest_steps(self._working_map)
        undated = ~np.isin(self._working_map.clocks["id"][old], dated_ids)
        old, new, sizes_s = old[undated], new[undated], sizes_s[undated]
        self._found_s = {
            each: self._found_s.get(each, now_s) for each in self._working_map.clocks["id"][old].tolist()
        }
        self._note_news(new, now_s)
        if not len(self._due) or (now_s < self._last_s + _LULL_S and now_s < self._first_s + _LONGEST_WAIT_S):
            return
        arrays, due, self._due = self._working_map.clocks["array"][new], self._due, self._due[:0]
        reports = self._intake.of(np.isin(np.arange(len(self._working_map.arrays)), arrays), 0)
        reports = reports.take(np.argsort(reports["array"], kind="stable"))
        starts, stops = np.searchsorted(reports["array"], [arrays, arrays + 1])
        steps, spans_s = list[_Step](), np.full((len(arrays), 2), np.nan)
        for k, own in enumerate(map(reports.__getitem__, map(slice, starts, stops))):
            if step := self._step(old[k], new[k], sizes_s[k], own):
                steps.append(step)
            else:
                spans_s[k] = self._span_s(old[k], own)
        while steps:
            group = [step for step in steps if abs(step.size_s - steps[0].size_s) < _SAME_STEP_S]
            steps = [step for step in steps if step not in group]
            alike = np.abs(sizes_s - group[0].size_s) < _SAME_STEP_S
            # One late report was held up, unless many arrays have one.
            if len(group) < max(_LEAST_LATE + 1, _LATE_SHARE * alike.sum()):
                group = [step for step in group if step.num_late >= _LEAST_LATE]
            if np.isin([step.reports["array"][0] for step in group], due).any():
                self._date_group(group, spans_s[alike & np.isfinite(spans_s[:, 0])], effort)

    def _note_news(self, rows: Ints, now_s: float) -> None:
        working_map, clocks = self._working_map, self._working_map.clocks[rows]
        row_of = np.full(len(working_map.arrays), NO_ROW)
        row_of[clocks["array"]] = rows
        reports = self._intake.of(row_of != NO_ROW, self._next_id)
        made_s = site_time_s(working_map.clocks[row_of[reports["array"]]], reports["array_time_s"])
        late = reports["array"][np.abs(reports["received_s"] - made_s) > _LATE_S]
        if len(news := np.union1d(late, clocks["array"][clocks["id"] >= self._next_clock_id])):
            self._first_s = self._first_s if len(self._due) else now_s
            self._due, self._last_s = np.union1d(self._due, news), now_s
        self._next_clock_id, self._next_id = working_map.next_id, self._intake.last_id + 1

    def _step(self, old: int, new: int, size_s: float, reports: Table) -> _Step | None:
        """Return None unless the last reports before the new clock's live ones are a backlog."""
        before, after = self._working_map.clocks[old], self._working_map.clocks[new]
        own = (reports["boot"] == before["boot"]) & (reports["id"] >= before["first_id"])
        if len(reports := reports[own]) < _LEAST_LATE:
            return None
        old_late_s, new_late_s = (self._lateness_s(reports, clock) for clock in (before, after))
        live = (np.abs(new_late_s) < _LATE_S / 2) & (np.abs(new_late_s) < np.abs(old_late_s))
        # The newest reports of a backlog are nearly live, but come before the first that is prompt.
        live &= np.logical_or.accumulate(live & (new_late_s < self._intake.leads.tolerance_s))
        prompt = ~live & (np.abs(old_late_s) < self._intake.leads.tolerance_s)
        # The backlog is of the silence since the old clock was last seen live for some deliveries in a row.
        rows = np.flatnonzero(np.convolve(prompt, np.ones(_BEFORE_REPORTS))[: len(prompt)] >= _BEFORE_REPORTS)
        first = int(rows[-1]) + 1 - _BEFORE_REPORTS if len(rows) else 0
        since_s = reports["array_time_s"][first] if len(rows) else -np.inf
        chosen = ~live & (np.arange(len(reports)) >= first)
        chosen &= reports["array_time_s"] >= since_s + min(size_s, 0.0)
        # What may have been made since the step was found is of a later outage.
        found_s, made_s = self._found_s[int(before["id"])], site_time_s(after, reports["array_time_s"])
        before_step = made_s > reports["received_s"] + _SLACK_S + _OTHER_STEP_SHARE * abs(size_s)
        chosen &= (made_s < found_s) | before_step & (made_s + size_s < found_s)
        lead_s, leads = before["offset_s"] - self._working_map.radio.usual_s, self._intake.leads
        plain = abs(size_s) > 2 * leads.tolerance_s
        after_s = leads.last_live_s(int(before["array"]), lead_s, abs(size_s) / 2) if plain else -np.inf
        chosen &= reports["received_s"] > after_s
        if not (num_late := int(np.count_nonzero(chosen & (np.abs(old_late_s) > _LATE_S / 2)))):
            return None
        reports = reports[chosen]
        order = np.argsort(reports["array_time_s" if size_s > -_SLACK_S else _order(reports)], kind="stable")
        return _Step(old, new, size_s, after_s, reports[order], num_late)

    def _lateness_s(self, reports: Table, clock: Table) -> Floats:
        made_s = site_time_s(clock, reports["array_time_s"])
        return np.asarray(reports["received_s"] - made_s - self._working_map.radio.usual_s)

    def _span_s(self, old: int, reports: Table) -> tuple[float, float]:
        """Return the site times between which an array without a backlog stepped; NaN if it is not known."""
        clock = self._working_map.clocks[old]
        until_s = float(site_time_s(clock, clock["until_array_time_s"]))
        prompt = np.abs(self._lateness_s(reports, clock)) < self._intake.leads.tolerance_s
        received_s = reports["received_s"][
            prompt & (reports["boot"] == clock["boot"]) & (reports["received_s"] < until_s)
        ]
        return float(received_s[-1]) if len(received_s) else np.nan, until_s

    def _date_group(self, group: list[_Step], spans_s: Floats, effort: Effort) -> None:
        """`spans_s` has a `_span_s` for each of the other arrays that stepped alike."""
        landmarks = self._hear_others(group, effort)
        tree = KDTree(landmarks["position_m"][:, :2])
        cuts = [self._cuts(step, landmarks, tree) for step in group]
        effort.spend(Task.FIT_REPORT, len(group) * _BEFORE_REPORTS)
        best = [each.scores > each.scores.max() - 1 for each in cuts]
        moments_s = np.sort(
            np.concatenate(
                [(each.from_s + each.until_s)[own] / 2 for each, own in zip(cuts, best, strict=True)]
                + [spans_s.mean(axis=1)]
            )
        )
        # Of equals the latest is taken, so a clock holds until something shows that it does not.
        moments_s = moments_s[:: -(len(moments_s) // _MOST_MOMENTS + 1)]
        others = _Cuts(np.zeros(len(spans_s)), *spans_s.T).at(moments_s).sum(axis=1)
        moment_s = moments_s[[np.argmax(sum((each.at(moments_s).max(axis=1) for each in cuts), others))]]
        for step, each in zip(group, cuts, strict=True):
            away_s = np.abs(moment_s.clip(each.from_s, each.until_s) - moment_s)
            cut = int(np.lexsort((away_s, -each.at(moment_s)[0]))[0])
            self._cut(step, cut, float(moment_s.clip(each.from_s[cut], each.until_s[cut])[0]))

    def _hear_others(self, group: list[_Step], effort: Effort) -> Table:
        """Return the sounds that the arrays round a group located meanwhile, if they have not stepped."""
        working_map = self._working_map
        arrays = np.array([step.reports["array"][0] for step in group], np.int64)
        near = working_map.arrays_near(arrays, EARSHOT * working_map.half_range_m) & (
            working_map.arrays["clock"] != NO_ROW
        )
        # One that has not delivered live by its own clock since may yet turn out to have stepped too.
        leads, rows = self._intake.leads, np.flatnonzero(near)
        late_s = self._lateness_s(
            leads.as_deliveries(rows), working_map.clocks[working_map.arrays["clock"][rows]]
        )
        since_id = min(int(step.reports["id"].max()) for step in group)
        near[rows] = (np.abs(late_s) < leads.tolerance_s) & (leads.holds["last_id"][rows] > since_id)
        near &= leads.steady
        _, new, sizes_s = _newest_steps(working_map)
        near[working_map.clocks["array"][new[np.abs(sizes_s - group[0].size_s) < _SAME_STEP_S]]] = False
        first_id = min(int(step.reports["id"].min()) for step in group)
        reports = self._intake.of(near, first_id)[: _MOST_HEARD * int(near.sum())]
        return Association.of(reports, working_map, effort).trusted().landmarks(working_map)

    def _cuts(self, step: _Step, landmarks: Table, tree: KDTree) -> _Cuts:
        working_map, reports = self._working_map, step.reports
        old, new = working_map.clocks[step.old], working_map.clocks[step.new]
        placement = working_map.placements[new["placement"]]
        near = landmarks[
            tree.query_ball_point(placement["position_m"][:2], EARSHOT * working_map.half_range_m)
        ]
        case = Case(reports, near[near["frame"] == working_map.regions["frame"][placement["region"]]], 0.0)
        for_old = self._support(case, placement, old, step) - self._support(case, placement, new, step)
        old_s, new_s = (site_time_s(clock, reports["array_time_s"]) for clock in (old, new))
        # Whatever has not come yet was made before the array's live reports.
        last_s = min(float(reports["received_s"].max()), self._found_s[int(old["id"])])
        from_s, until_s = np.append(min(old_s[0], new_s[0]), old_s), np.append(new_s, max(last_s, old_s[-1]))
        from_s = np.maximum(from_s, step.after_s - _SLACK_S)
        scores = np.append(0.0, np.cumsum(for_old)) - _DISORDER * (until_s < from_s - _SLACK_S)
        if step.size_s < -_SLACK_S:
            scores[1:-1] += _DISORDER * (np.diff(reports["array_time_s"]) < min(-_SLACK_S, step.size_s / 4))
        return _Cuts(scores, np.minimum(from_s, until_s), until_s)

    def _support(self, case: Case, placement: Table, clock: Table, step: _Step) -> Floats:
        """Return how far each report speaks for being of a clock."""
        sigma_s = clock_sigma_s(clock, step.reports["array_time_s"])
        reach_s = self._intake.leads.tolerance_s + _FIT_SIGMAS * sigma_s
        late_s = self._lateness_s(step.reports, clock)
        lag_s, agree, _ = pair_lags(case, guess_of(placement, clock))
        width_s = np.minimum(_FIT_S + _FIT_SIGMAS * sigma_s, abs(step.size_s) / 2)
        fits = (agree & (np.abs(lag_s) < width_s[:, None])).any(axis=1)
        early = late_s < -reach_s - self._working_map.radio.usual_s
        overtaken = site_time_s(clock, step.reports["array_time_s"]) < step.after_s - _LATE_S
        against = _EARLY * early + _OVERTAKEN * overtaken
        return np.asarray(_FITTING * fits + _PROMPT * (np.abs(late_s) < reach_s) - against)

    def _cut(self, step: _Step, cut: int, moment_s: float) -> None:
        """End the old clock and begin the new one here, and have the backlog read again if that is news."""
        working_map, reports = self._working_map, step.reports
        old, new = working_map.clocks[step.old], working_map.clocks[step.new]
        before, after = reports["array_time_s"][:cut], reports["array_time_s"][cut:]
        until_s = float(before.max(initial=float(array_time_s(old, moment_s)))) + _TICK_S
        from_s = float(after.min(initial=float(array_time_s(new, moment_s))))
        # Live reports, and any that are yet to come, must still have a clock.
        from_s = min(from_s, max(float(new["from_array_time_s"]), until_s + step.size_s))
        first_id = int(reports["id"][cut:].min(initial=reports["id"].max() + 1))
        if abs(from_s - new["from_array_time_s"]) + abs(until_s - old["until_array_time_s"]) > _TICK_S * 100:
            working_map.redate_step(step.old, step.new, until_s, from_s, first_id)
            array = int(new["array"])
            since_id = int(reports["id"].min())
            working_map.changes.add(array, Reason.CLOCK_STEPPED, moment_s, since_id, step.size_s, again=True)


def _order(reports: Table) -> str:
    """Return the field that gives the order of one boot's reports. The radio shuffles a fast backlog."""
    counted = len(np.unique(reports["seq"])) == len(reports) and np.ptp(reports["seq"]) < 2 * len(reports)
    return "seq" if counted else "id"


def _newest_steps(working_map: WorkingMap) -> tuple[Ints, Ints, Floats]:
    """Return the clock rows before and after each array's last step in its present boot and place, and it."""
    old, new = last_ended_clocks(working_map), working_map.arrays["clock"].astype(np.int64)
    receipt_clocks = np.flatnonzero(working_map.receipt_clocks())
    new[working_map.clocks["array"][receipt_clocks]] = receipt_clocks
    old, new = (rows[(old != NO_ROW) & (new != NO_ROW)] for rows in (old, new))
    before, after = working_map.clocks[old], working_map.clocks[new]
    end_s = before["until_array_time_s"]
    sizes_s = array_time_s(after, site_time_s(before, end_s)) - end_s
    chosen = (before["placement"] == after["placement"]) & (np.abs(sizes_s) > _LEAST_STEP_S)
    return old[chosen], new[chosen], sizes_s[chosen]
