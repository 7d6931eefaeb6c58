"""Writes what was found about one array into the working map.

A change closes the old clock row at the last report that fitted it, and opens a new one at the first that
fits the new explanation. Nothing is ever fitted across that gap. Each change goes into `WorkingMap.changes`.
"""

import math
from collections.abc import Iterable

import numpy as np

from soundfix.calibrate.clocks.receipts.boots import last_ended_clocks
from soundfix.calibrate.clocks.receipts.radio import LONGEST_DELAY_S
from soundfix.calibrate.clocks.repair.receipt_clocks import record_steps
from soundfix.calibrate.mapping.frontier import from_landmarks_m2
from soundfix.calibrate.repair.diagnose import DRIFT_CHANGE
from soundfix.calibrate.repair.resector import blur_of, guess_of
from soundfix.calibrate.resect.case import DRIFT, OFFSET, POSITION, Case, Guess, sigmas
from soundfix.calibrate.resect.fit import Fit, fit
from soundfix.calibrate.resect.search import FREE_PLACEMENT, refusal_of
from soundfix.calibrate.state.gate import admit, confirm
from soundfix.calibrate.state.rehanging import is_turned, turn_rad
from soundfix.calibrate.state.sound_reservoir import SoundReservoir
from soundfix.calibrate.state.working_map import PLACED, TRACKED, WorkingMap, site_time_s
from soundfix.model.arrays import Table
from soundfix.model.calibration import NO_ROW, Reason, Refusal

_OVERFIT = 1.3  # landmarks' errors are not independent, so a resection's sigmas are widened
_LEAST_OFFSET_SIGMA_S = 1e-3  # paths' biases leave as much, however many sounds are matched
# Within this distance plus so many sigmas, a move cannot be told from the map's error.
_SAME_SPOT_M = 2.0
_SAME_SPOT_SIGMAS = 3.0
_KEPT_PLACE_M = 15.0  # A sharp place may rest on too few spots, so a farther fit replaces it however vague.
YOUNG_SUPPORT = 60
"""A resection on fewer sounds is reviewed when its reports have doubled."""
RECHECK_REPORTS = 6
"""A clock that was found with the place held has that place checked after so many more reports."""
# So many reports tell a clock better than a tracker that had begun to follow its change, by about this much.
_REFIT_REPORTS = 20
_REFIT_BLUR_S = 0.003
_TICK_S = 1e-5  # a clock's end is exclusive, and is rounded on its way through site time


class Amender:
    """Amends one working map, and the evidence that rests on what is amended."""

    def __init__(self, working_map: WorkingMap, evidence: SoundReservoir) -> None:
        self._working_map, self._evidence = working_map, evidence

    def set_aside(self, array: int, reason: Reason, before: Case, after: Table) -> None:
        """Close the array's clock, and refit it to the reports before the change. `after` are the rest."""
        working_map, watched = self._working_map, self._working_map.arrays[array]
        placement, clock = working_map.placements[watched["placement"]], working_map.clocks[watched["clock"]]
        held, times_s = guess_of(placement, clock), before.heard["array_time_s"]
        until_s = float(times_s[-1] + _TICK_S if len(times_s) else after["array_time_s"][0])
        if not len(times_s) and after["received_s"][0] - held.site_time_s(until_s) > LONGEST_DELAY_S:
            # It has stepped back, perhaps by years, and still holds for all that it was followed through.
            until_s = max(until_s, float(clock["updated_array_time_s"]) + _TICK_S)
        if len(times_s) >= _REFIT_REPORTS:
            free = sigmas(offset_s=_REFIT_BLUR_S)
            found = fit(before, held, free, free, blur_of(placement))
            offset_s = found.guess.about(held.reference_array_time_s).offset_s
            sigma_s = max(clock["offset_sigma_s"], found.sigmas[OFFSET])
            working_map.restate_clocks(watched["clock"], offset_s=offset_s, offset_sigma_s=sigma_s)
        self._evidence.forget_reports(placement["id"], held.site_time_s(until_s))
        since_id, ended_s = after["id"].min(initial=watched["last_id"] + 1), site_time_s(clock, until_s)
        working_map.withdraw_clocks(np.array([array]), ended_s, since_id, after, reason)

    def retime(self, array: int, found: Fit) -> None:
        """Give the array a new clock: for all its boot, or from the change if it has had another."""
        working_map, clock = self._working_map, np.zeros(1, TRACKED)
        clock["array"], clock["boot"] = array, working_map.arrays["boot"][array]
        clock["from_array_time_s"] = -np.inf
        write_clock(clock, found)
        working_map.plan_recheck(array, None if found.sigmas[POSITION].any() else RECHECK_REPORTS)
        if (ended := last_ended_clocks(working_map)[array]) != NO_ROW:
            clock["from_array_time_s"], clock["first_id"] = (
                _first_match_s(found),
                working_map.clocks["first_id"][ended],
            )
            if working_map.clocks["placement"][ended] == working_map.arrays["placement"][array]:
                working_map.continue_clocks(np.array([ended]), clock)
                return
            record_steps(clock, working_map)
        working_map.start_clocks(clock)

    def settle_first(self, array: int, searches: Iterable[tuple[int, Fit | Refusal]]) -> None:
        """Settle the array by the first search that succeeds in its frame, or note how far any came."""
        furthest, placed = Refusal.NO_MATCH, self._working_map.arrays["placement"][array] != NO_ROW
        for frame, found in searches:
            if isinstance(found, Refusal):
                furthest = max(furthest, found)
            elif placed and (refusal := refusal_of(found, luck=0.0)):
                furthest = max(furthest, refusal)
            else:
                self.settle(array, frame, found)
                return
        self._working_map.note_refusal(array, furthest)

    def settle(self, array: int, frame: int, found: Fit) -> None:
        """Give the array a clock, and a new placement unless it turns out to be in its old one."""
        working_map, watched = self._working_map, self._working_map.arrays[array]
        neighbour = working_map.placements[working_map.nearest_member(frame, found.guess.position_m)]
        placed = np.zeros(1, PLACED)
        placed["array"], placed["from_s"], placed["until_s"] = array, -np.inf, np.inf
        for name in ("region", "bending_covariance_m2", "crest_shift_m", "withheld"):
            placed[name] = neighbour[name]
        if newcomer := watched["placement"] == NO_ROW:
            working_map.note_newcomers(frame, 1)
            working_map.reinstate(array)
        if watched["placement"] != NO_ROW:
            old = working_map.placements[watched["placement"]]
            same_frame = working_map.regions["frame"][old["region"]] == frame
            if stayed := same_frame and _is_same_spot(old, found):
                found = _on_the_spot(old, found)
                if not is_turned(found.guess.frame_from_array, old["frame_from_array"]):
                    self.retime(array, found)
                    return
            for name in (
                "position_sigma_m",
                "height_sigma_m",
                "direction_scale",
                "range_scale",
                "clutter_hz",
                "retrigger_s",
            ):
                placed[name] = old[name]
            began_s = found.guess.site_time_s(_first_match_s(found))
            placed["from_s"] = max(began_s, old["from_s"])
            working_map.changes.add(
                array, Reason.TURNED if stayed else Reason.MOVED, began_s, watched["since_id"]
            )
            if same_frame:
                self._measure_change(old, found)
        matched = found.case.landmarks[found.verdict.landmarks[found.verdict.explained]]
        placed["bending_covariance_m2"] += from_landmarks_m2(matched["sigma_m"])
        # Errors add up from one newcomer to the next, so one beyond the solved map waits for a solve.
        checked = neighbour["shown"] and not (neighbour["awaits_pass"] and newcomer)
        working_map.place(placed)
        self._write_placement(array, found, checked)
        self.retime(array, found)

    def correct(self, array: int, frame: int, case: Case, start: Guess) -> None:
        """Fit a placement and its clock again, where they have not changed but can be known better."""
        working_map, watched = self._working_map, self._working_map.arrays[array]
        placed = working_map.placements[watched["placement"] :][:1]
        clock = working_map.clocks.take([watched["clock"]])
        blur = 2 * blur_of(placed[0], clock[0])
        found = fit(case, start, FREE_PLACEMENT, blur, sigmas())
        working_map.clear_watch(array)
        working_map.cancel_review(array)
        if not refusal_of(found):
            # On a surveyed site, a place may rest on more than these sounds. It stays unless they disagree.
            is_vaguer = _OVERFIT * found.sigmas[:2].max() > placed["position_sigma_m"][0]
            is_near = math.dist(found.guess.position_m[:2], placed["position_m"][0, :2]) < _KEPT_PLACE_M
            is_surveyed = 2 * np.count_nonzero(working_map.placements["tie_sigma_m"]) > len(
                working_map.placements
            )
            if is_surveyed and is_vaguer and is_near and _is_same_spot(placed[0], found):
                found = _on_the_spot(placed[0], found)
            # A short move can pass for a turn at first, and a turn for a move.
            past = working_map.placements[working_map.placements["until_s"] == placed["from_s"]]
            for old in past[
                (past["array"] == array) & (working_map.regions["frame"][past["region"]] == frame)
            ]:
                found = _on_the_spot(old, found) if _is_same_spot(old, found) else found
                self._measure_change(old, found)
            among_shown = bool(working_map.placements["shown"][working_map.members(frame)].any())
            held = guess_of(placed[0], clock[0]).about(found.guess.reference_array_time_s)
            self._evidence.retime_reports(placed["id"][0], found.guess.offset_s - held.offset_s)
            self._write_placement(array, found, among_shown)
            write_clock(clock, found)
            working_map.restate_lines(watched["clock"], clock[0])

    def misplaced(self, array: int, frame: int, case: Case, start: Guess) -> None:
        """Correct a placement that was never right. What it had matched would pull it back."""
        row = self._working_map.arrays["placement"][array]
        self._evidence.forget_reports(self._working_map.placements["id"][row], -np.inf)
        self._working_map.unconfirm(row)
        self.correct(array, frame, case, start)

    def _measure_change(self, old: Table, found: Fit) -> None:
        moved_m = math.dist(found.guess.position_m[:2], old["position_m"][:2])
        turned_rad = turn_rad(found.guess.frame_from_array, old["frame_from_array"])
        self._working_map.changes.measure(int(old["array"]), moved_m, turned_rad)

    def _write_placement(self, array: int, found: Fit, checked: bool) -> None:
        working_map = self._working_map
        widened = _OVERFIT * found.sigmas
        watched = self._working_map.arrays[array]
        rows = np.array([watched["placement"]], np.int64)
        working_map.restate_placements(
            rows,
            position_m=found.guess.position_m,
            frame_from_array=found.guess.frame_from_array,
            tilt_sigma_rad=widened[3:5].max(),
            heading_sigma_rad=widened[5],
            num_observations=found.support,
        )
        if widened[0]:
            working_map.restate_placements(
                rows, position_sigma_m=widened[:2].max(), height_sigma_m=widened[2]
            )
        if found.support < YOUNG_SUPPORT:
            working_map.plan_review(array, len(found.verdict.scores))
        bending_m2 = working_map.placements["bending_covariance_m2"][rows]
        admit(working_map, rows, np.array([True]), bending_m2, np.array([checked]))
        confirm(working_map, rows, found.spots.number)


def write_clock(clock: Table, found: Fit) -> None:
    """Fill in the line of one `TRACKED` row, and its errors."""
    for name in ("reference_array_time_s", "offset_s", "drift"):
        clock[name] = getattr(found.guess, name)
    clock["offset_sigma_s"] = max(_OVERFIT * found.sigmas[OFFSET], _LEAST_OFFSET_SIGMA_S)
    clock["drift_sigma"] = max(found.sigmas[DRIFT], DRIFT_CHANGE)


def _first_match_s(found: Fit) -> float:
    return float(found.case.heard["array_time_s"][np.argmax(found.verdict.explained)])


def _is_same_spot(old: Table, found: Fit) -> bool:
    sigma_m = math.hypot(_OVERFIT * found.sigmas[:2].max(), old["position_sigma_m"])
    return (
        math.dist(found.guess.position_m[:2], old["position_m"][:2])
        < _SAME_SPOT_M + _SAME_SPOT_SIGMAS * sigma_m
    )


def _on_the_spot(old: Table, found: Fit) -> Fit:
    """Fit again with the position held, since the old one rests on far more sounds."""
    prior = np.append(np.zeros(3), FREE_PLACEMENT[3:])
    blur = 2 * found.sigmas + sigmas(offset_s=_REFIT_BLUR_S, drift=DRIFT_CHANGE)
    return fit(
        found.case, found.guess._replace(position_m=old["position_m"].copy()), prior, blur, blur_of(old)
    )
