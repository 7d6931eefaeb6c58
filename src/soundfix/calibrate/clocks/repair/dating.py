"""Solves the stretch round each step again, and gives each of its reports the clock by which it fits.

It does not matter how a step was found, how large it is, or whether its reports came live. The sounds of
that time are located by the arrays that did not take the step, and `stretches.py` scores each cut by them.
Clocks that stepped alike did so at about one moment, which settles it for those whose own reports do not.

Clocks that are set every minute step faster than they can be dated. So that work has an allowance, which
grows with time. Once it is spent, steps wait, and the largest are dated first.
"""

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.clocks.receipts.one_report_clocks import read_by_runs
from soundfix.calibrate.clocks.repair.stretches import (
    LATE_S,
    Cuts,
    Stretch,
    lateness_s,
    list_steps,
)
from soundfix.calibrate.resect.fit import EARSHOT
from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.sound_reservoir import SoundReservoir
from soundfix.calibrate.state.working_map import WorkingMap, array_time_s
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, Reason
from soundfix.model.tables import joined

# Steps are dated after such a lull in new steps and backlogs, or this often while they keep coming.
_LULL_S = 3.0
_LONGEST_WAIT_S = 30.0
# Steps are alike if they differ by less than this share of their size, and by less than this.
_SAME_STEP_SHARE = 0.5
_SAME_STEP_S = 1.0
_PASSES = 4  # Each reaches one earshot further into a district that has stepped.
# A sound that fewer witnesses heard may be a copy made by wrong clocks, so it counts for less.
_LEAST_WITNESSES = 2
_UNWITNESSED_WEIGHT = 0.5
_SOUND_SPAN_S = 4.0  # All the reports of a sound are made within this.
# At most so many reports of an array are associated, and a group tries so many moments.
_MOST_HEARD = 400
_MOST_MOMENTS = 500
_SAMPLED_SPANS = 10  # A stretch with more reports is heard in so many spans, and round its likely cuts.
# In reports associated for each array: the most allowance, which covers one step of half a busy site's
# clocks, and what each second adds. That is about what following the site's sounds takes.
_MOST_ALLOWANCE = 600.0
_ALLOWANCE_HZ = 1.0
_BACKLOG_SHARE = 0.25  # The long stretch of a step that receipts hide has fewer late reports with no outage.
_TWINNING_STEP_S = 0.2  # The locator mostly makes one sound of closer twins, so their backlog can wait.
_SCORING_WORK = 5  # This is for each stretch, in the work of fitting one report.
_TICK_S = 1e-5


class StepDater:
    """Moves the borders between a boot's clocks, whenever a new step or a backlog says more of them."""

    def __init__(self, working_map: WorkingMap, intake: Intake, evidence: SoundReservoir) -> None:
        self._working_map, self._intake, self._evidence = working_map, intake, evidence
        self._next_clock_id, self._next_id = 0, 0
        self._found_s: dict[int, float] = dict(list_steps(working_map)[["id", "found_s"]].tolist())
        """By the id of a step."""
        self._due: dict[int, int] = {}
        """By the id of a step: the first report that would be news in its stretch."""
        self._first_s = self._last_s = -np.inf
        """When the first and the last of those steps fell due."""
        self._spent_until_s = {True: -np.inf, False: -np.inf}
        """When there is allowance again: for steps that receipts hide, and for the others."""

    def date(self, now_s: float, effort: Effort) -> None:
        """Do whatever is due."""
        steps = list_steps(self._working_map)
        self._found_s = {each: self._found_s.get(each, now_s) for each in steps["id"].tolist()}
        steps["found_s"] = list(self._found_s.values())
        self._note_news(steps, now_s)
        if not self._due or (now_s < self._last_s + _LULL_S and now_s < self._first_s + _LONGEST_WAIT_S):
            return
        due, self._due = self._due, {}
        sizes_s = np.unique(steps["size_s"][np.isin(steps["id"], list(due))].round(2))
        stretches = self._stretches(steps[_are_alike(steps["size_s"][:, None], sizes_s).any(axis=1)])
        sizes_s = np.array([each.step["size_s"] for each in stretches])
        since_s, until_s = np.reshape([each.span_s(self._working_map) for each in stretches], (-1, 2)).T
        left, groups = np.ones(len(stretches), bool), []
        for k, each in enumerate(stretches):
            if left[k] and (each.reports["id"] >= due.get(int(each.step["id"]), np.inf)).any():
                chosen = (
                    left & _are_alike(sizes_s, sizes_s[k]) & (since_s <= until_s[k]) & (since_s[k] <= until_s)
                )
                groups.append([stretches[j] for j in np.flatnonzero(chosen)])
                left &= ~chosen
        for group in sorted(groups, key=lambda group: -sum(abs(each.step["size_s"]) for each in group)):
            if not self._date_if_allowed(group, now_s, effort):
                self._due |= {key: due[key] for each in group if (key := int(each.step["id"])) in due}
        self._first_s, self._last_s = now_s, np.inf

    def _date_if_allowed(self, group: list[Stretch], now_s: float, effort: Effort) -> bool:
        """A backlog across a step needs no allowance, since all of it may be on the wrong side."""
        working_map, is_hidden = self._working_map, self._is_hidden(group)
        least_share = _BACKLOG_SHARE * is_hidden
        if abs(group[0].step["size_s"]) > _TWINNING_STEP_S and any(
            self._are_late(each.reports).sum() > least_share * len(each.reports) for each in group
        ):
            self._date_group(group, effort)
            return True
        if now_s < self._spent_until_s[is_hidden]:
            return False
        since_s = max(self._spent_until_s[is_hidden], now_s - _MOST_ALLOWANCE / _ALLOWANCE_HZ)
        spent = self._date_group(group, effort) / len(working_map.arrays)
        self._spent_until_s[is_hidden] = since_s + spent / _ALLOWANCE_HZ
        return True

    def _is_hidden(self, group: list[Stretch]) -> bool:
        return bool(0 < abs(group[0].step["size_s"]) < self._working_map.radio.tolerance_s)

    def _are_late(self, reports: Table) -> Mask:
        if not len(reports):
            return np.zeros(0, bool)
        return np.asarray(~(np.abs(reports["received_s"] - self._working_map.read(reports)[1]) < LATE_S))

    def _note_news(self, steps: Table, now_s: float) -> None:
        working_map = self._working_map
        reports = self._reports_of(steps["array"], self._next_id)
        new_ids = steps["id"][working_map.clocks["id"][steps["new"]] >= self._next_clock_id]
        late_ids = steps["id"][np.isin(steps["array"], reports["array"][self._are_late(reports)])]
        if len(new_ids) or len(late_ids):
            self._first_s, self._last_s = self._first_s if self._due else now_s, now_s
            self._due = dict.fromkeys(late_ids.tolist(), self._next_id) | self._due
            self._due |= dict.fromkeys(new_ids.tolist(), 0)
        self._next_clock_id, self._next_id = working_map.next_id, self._intake.last_id + 1

    def _reports_of(self, arrays: Ints, first_id: int) -> Table:
        return self._intake.of(np.isin(np.arange(len(self._working_map.arrays)), arrays), first_id)

    def _stretches(self, steps: Table) -> list[Stretch]:
        reports = self._reports_of(steps["array"], 0)
        reports = reports.take(np.argsort(reports["array"], kind="stable"))
        rows = read_by_runs(reports, self._working_map.clocks)[0]
        owns = map(slice, *np.searchsorted(reports["array"], [steps["array"], steps["array"] + 1]))
        return [
            Stretch.of(step, reports[own], rows[own], self._working_map, self._intake)
            for step, own in zip(steps, owns, strict=True)
        ]

    def _date_group(self, group: list[Stretch], effort: Effort) -> int:
        """The witnesses' sounds give the first cuts. With those, the group's own reports locate the rest.

        Return how many reports were associated.
        """
        working_map, (reports, witnesses) = self._working_map, self._heard_meanwhile(group)
        # With no witnesses, and a step that receipts hide, any cuts would only bear themselves out.
        if self._is_hidden(group) and len(witnesses) <= _LEAST_WITNESSES:
            return 0
        found, num_heard, remembered = list[tuple[int, float]](), 0, self._remembered(group)
        draft, most = working_map, _MOST_HEARD * len({*witnesses, *(each.step["array"] for each in group)})
        # The first pass over a sample finds only between which of its spans to listen.
        witnessed_passes = 1 + (len(reports) > most)
        for number in range(witnessed_passes + (_PASSES - 1) * (len(group) > 1)):
            heard = _sample(reports, most, [moment_s for _, moment_s in found], draft)
            if number < witnessed_passes:
                heard = heard[np.isin(heard["array"], witnesses)]
            association = Association.of(heard, draft, effort).trusted()
            num_heard += len(heard)
            landmarks, sounds = association.landmarks(draft), association.matches["sound"]
            counts = np.bincount(sounds, np.isin(association.reports["array"], witnesses), len(landmarks))
            landmarks["weight"][counts < _LEAST_WITNESSES] = _UNWITNESSED_WEIGHT
            earlier, found = found, self._best_cuts(group, joined(remembered, landmarks))
            effort.spend(Task.FIT_REPORT, len(group) * _SCORING_WORK)
            if number >= witnessed_passes and [cut for cut, _ in found] == [cut for cut, _ in earlier]:
                break
            draft = working_map.draft()
            for stretch, (cut, moment_s) in zip(group, found, strict=True):
                _divide(stretch, cut, moment_s, draft)
        for stretch, (cut, moment_s) in zip(group, found, strict=True):
            if len(ids := _divide(stretch, cut, moment_s, working_map)):
                array, size_s, found_s = stretch.step[["array", "size_s", "found_s"]].item()
                self._found_s |= dict.fromkeys(working_map.clocks["id"][stretch.old_rows].tolist(), found_s)
                working_map.changes.add(array, Reason.CLOCK_STEPPED, moment_s, ids.min(), size_s, again=True)
        return num_heard

    def _remembered(self, group: list[Stretch]) -> Table:
        """Return the landmarks from the part of a backlog that is older than all the reports still held."""
        landmarks, held_from_s = self._evidence.all_landmarks(), self._intake.reports["received_s"][0]
        first_s = min(each.times_s(self._working_map).min(initial=np.inf) for each in group)
        times_s = landmarks["time_s"]
        return landmarks.compress((times_s > first_s - _SOUND_SPAN_S) & (times_s < held_from_s))

    def _best_cuts(self, group: list[Stretch], landmarks: Table) -> list[tuple[int, float]]:
        working_map, tree, cuts = self._working_map, KDTree(landmarks["position_m"][:, :2]), []
        for each in group:
            placement = working_map.placements[working_map.clocks["placement"][each.step["new"]]]
            near = landmarks[
                tree.query_ball_point(placement["position_m"][:2], EARSHOT * working_map.half_range_m)
            ]
            frame = working_map.regions["frame"][placement["region"]]
            cuts.append(each.cuts(near[near["frame"] == frame], working_map))
        moment_s = _shared_moment_s(cuts)
        return [each.best(moment_s) for each in cuts]

    def _heard_meanwhile(self, group: list[Stretch]) -> tuple[Table, Ints]:
        """Return what a group and the arrays round it reported then, and which of those have not stepped."""
        working_map, leads = self._working_map, self._intake.leads
        arrays = np.array([each.step["array"] for each in group])
        near = working_map.arrays_near(arrays, EARSHOT * working_map.half_range_m)
        near &= (working_map.arrays["clock"] != NO_ROW) & leads.steady
        others = np.setdiff1d(np.flatnonzero(near), arrays)
        # One that has not delivered live by its own clock since may yet turn out to have stepped too.
        clocks = working_map.clocks[working_map.arrays["clock"][others]]
        live = np.abs(lateness_s(leads.as_deliveries(others), clocks, working_map)) < leads.tolerance_s
        since_id = min(each.reports["id"].max() for each in group if len(each.reports))
        others = others[live & (leads.holds["last_id"][others] > since_id)]
        times_s = np.sort(np.concatenate([each.times_s(working_map).ravel() for each in group]))
        arrays = np.union1d(arrays, others)
        reports = self._reports_of(arrays, self._intake.first_id_after(times_s[0] - _SOUND_SPAN_S))
        made_s = working_map.read(reports)[1]
        during = np.less(*times_s.searchsorted([made_s - _SOUND_SPAN_S, made_s + _SOUND_SPAN_S]))
        during |= np.isin(reports["id"], np.concatenate([each.reports["id"] for each in group]))
        return reports[during], others


def _sample(reports: Table, most: int, moments_s: list[float], working_map: WorkingMap) -> Table:
    """Return at most so many reports: half from round any moments, and the rest from evenly spread spans."""
    if len(reports) <= most:
        return reports
    made_s = working_map.read(reports)[1]
    rows = np.argsort(made_s, kind="stable")[: np.isfinite(made_s).sum()]
    places = np.linspace(0, _SAMPLED_SPANS - 1, len(rows))
    remoteness = np.abs(places - places.round())
    if moments_s:
        apart_s = KDTree(np.c_[moments_s]).query(made_s[rows, None])[0]
        remoteness[np.argsort(apart_s, kind="stable")[: most // 2]] = 0.0
    return np.asarray(reports[np.sort(rows[np.argsort(remoteness, kind="stable")[:most]])])


def _divide(stretch: Stretch, cut: int, moment_s: float, working_map: WorkingMap) -> Ints:
    """End the old clock and begin the new one at a cut. Return the ids of the reports that change clocks."""
    reports, step = stretch.reports, stretch.step
    changed = stretch.rows != np.where(np.arange(len(reports)) < cut, step["old"], step["new"])
    if changed.any():
        old, new = working_map.clocks[step["old"]], working_map.clocks[step["new"]]
        before, after = reports["array_time_s"][:cut], reports["array_time_s"][cut:]
        until_s = float(before.max(initial=float(array_time_s(old, moment_s)))) + _TICK_S
        from_s = float(after.min(initial=float(array_time_s(new, moment_s))))
        # Live reports, and any that are yet to come, must still have a clock.
        from_s = min(from_s, max(float(new["from_array_time_s"]), until_s + step["size_s"]))
        # Ids divide only a backlog, which live reports may have overtaken.
        held = lateness_s(reports[cut:], new, working_map) > LATE_S / 2
        first_id = int(reports["id"][cut:][held | ~held.any()].min(initial=reports["id"].max() + 1))
        working_map.redate_step(stretch.old_rows, int(step["new"]), until_s, from_s, first_id)
    return np.asarray(reports["id"][changed])


def _are_alike(sizes_s: Floats, others_s: Floats) -> Mask:
    reach_s = np.minimum(_SAME_STEP_SHARE * np.abs(others_s), _SAME_STEP_S)
    return np.asarray(np.abs(sizes_s - others_s) <= reach_s)


def _shared_moment_s(cuts: list[Cuts]) -> float:
    """Return when a group most likely stepped."""
    middles_s = [(each.from_s + each.until_s)[each.scores > each.scores.max() - 0.5] / 2 for each in cuts]
    moments_s = np.sort(np.concatenate(middles_s))
    # Of equals the latest is taken, so a clock holds until something shows that it does not.
    moments_s = moments_s[:: -(len(moments_s) // _MOST_MOMENTS + 1)]
    return float(moments_s[np.argmax(sum(each.at(moments_s).max(axis=1) for each in cuts))])
