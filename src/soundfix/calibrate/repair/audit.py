"""Examines one array that the watch has flagged or whose placement is young, and acts on its reports."""

import math
from dataclasses import replace

import numpy as np

from soundfix.calibrate.clocks.receipts.radio_delay import LONGEST_LAG_S
from soundfix.calibrate.repair.amend import RECHECK_REPORTS, YOUNG_SUPPORT, Amender
from soundfix.calibrate.repair.diagnose import MOVE, STEP, TURNING, Change, Diagnosis, Kind
from soundfix.calibrate.repair.resector import (
    CARRY_M,
    PLACEMENT_REPORTS,
    Resector,
    Sample,
    blur_of,
    guess_of,
    hears_poorly,
)
from soundfix.calibrate.resect.case import sigmas
from soundfix.calibrate.resect.fit import Fit, expected_matches, fit
from soundfix.calibrate.resect.search import FREE_PLACEMENT, refusal_of
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.state.gate import PLAIN_SPOTS, confirm
from soundfix.calibrate.state.rehanging import is_turned
from soundfix.calibrate.state.sampling import is_large
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.calibrate.tracking.watch import DIRECTION_SYMPTOMS, MISFIT_ALARM, TIME_SYMPTOMS, leaning
from soundfix.model.calibration import Reason, Refusal

# An audit reads three minutes at peak. A slight change is first tried where the watch's fading sums begin.
_AUDITED_REPORTS = 140
_LEANING_REPORTS = 40
_AILING_SHARE = 0.45  # of the support that the array usually has
_WELL_SHARE = 0.6  # With this share, its strays are only a run of false reports or of faint sounds.
# With no explanation, an array is set aside when it has sent this many reports and missed this many sounds.
_DEAF_REPORTS = 14
_DEAF_SOUNDS = 9.0
_DEAF_SHARE = 0.12
_HABIT_PRIOR = 3.0  # in sounds; with fewer behind it, an array is taken to hear as well as any
_PATIENCE = 0.2  # an ailing array is examined again when its run has grown by this share
# A placement that sounds from one side have fixed can be this far out.
_CORRECTION_M = 25.0
_CORRECTION_RAD = math.radians(20.0)
_MISPLACED_M = 300.0  # wrong placements that matched sounds were 60 to 110 m out
# A review reads so many reports, and replaces a young fit if it matches this many times as many sounds.
_REVIEWED_REPORTS = 160
_REFIT_GROWTH = 1.3
_RECHECKED_REPORTS = 40  # A move that so many reports under a new clock do not show is left to the watch.
_ACQUITTAL = 0.6  # what is left of the symptoms of an array that shows no change


def audit(array: int, working_map: WorkingMap, resector: Resector, amender: Amender, effort: Effort) -> None:
    """Explain the array's symptoms, set it aside, wait for more reports, or clear it."""
    watched = working_map.arrays[array]
    missing = watched["misfit"] > MISFIT_ALARM
    sample = resector.sample(array, watched["since_id"] if missing else None, _AUDITED_REPORTS)
    if sample is None:
        working_map.clear_watch(array)
        return
    examined = _Audit(sample, working_map, resector)
    support, expected = examined.support() if missing else (1.0, 0.0)
    # A large map's first solves take a sample, so its placements are young though they have ample sounds.
    is_well = is_large(working_map) and examined.is_confirmed and support > _WELL_SHARE * expected
    if (
        missing
        and examined.young
        and not is_well
        and examined.undo_misplacement(amender, examined.seek_nearby())
    ):
        return
    # A clock that is far out may put the reports at a time with no sounds, so that none seems to be missed.
    is_adrift = missing and examined.is_untimely and support < _DEAF_SHARE * sample.run_length
    ailing = is_adrift or support <= _AILING_SHARE * expected
    changes = examined.large_changes() if ailing else []
    leans = leaning(working_map.arrays[[array]])[0]
    in_time, in_direction = leans[TIME_SYMPTOMS].any(), leans[DIRECTION_SYMPTOMS].any()
    kinds = [kind for kind, shows in ((MOVE, in_time), (TURNING, in_direction)) if shows]
    effort.spend(Task.FIT_REPORT, len(kinds) * _LEANING_REPORTS)
    changes += examined.slight_changes(kinds)
    if missing and not changes and examined.was_never_well() and (move := examined.hidden_move()):
        changes = [move]
    if changes:
        examined.apply(max(changes, key=lambda change: change.margin), amender)
    elif sample.run_length >= _DEAF_REPORTS and expected > _DEAF_SOUNDS and support < _DEAF_SHARE * expected:
        examined.set_aside(Reason.RESIDUALS, examined.last_match(), amender)
    elif ailing and sample.run_length < _AUDITED_REPORTS:
        working_map.postpone(array, max(2, int(_PATIENCE * sample.run_length)))
    else:
        working_map.acquit(array, _ACQUITTAL)


def review(array: int, working_map: WorkingMap, resector: Resector, amender: Amender) -> None:
    """Confirm a young placement or correct it, now that its array has sent more."""
    working_map.cancel_review(array)
    if sample := resector.sample(array, None, _REVIEWED_REPORTS):
        _Audit(sample, working_map, resector).review(amender)


def recheck(
    array: int, working_map: WorkingMap, resector: Resector, amender: Amender, effort: Effort
) -> None:
    """Ask whether an array that got a new clock is still in its place.

    Where its sounds all lie one way, a move delays them alike. A clock then fits, and leaves no symptoms.
    """
    working_map.plan_recheck(array, None)
    if sample := resector.sample(array, None, _REVIEWED_REPORTS):
        effort.spend(Task.FIT_REPORT, len(sample.reports))
        examined = _Audit(sample, working_map, resector)
        if move := examined.hidden_move():
            examined.apply(move, amender)
        elif len(sample.reports) < _RECHECKED_REPORTS:
            working_map.plan_recheck(array, max(RECHECK_REPORTS, len(sample.reports) // 2))


class _Audit:
    """One array's reports under its present clock, judged against the working map."""

    def __init__(self, sample: Sample, working_map: WorkingMap, resector: Resector) -> None:
        watched = working_map.arrays[sample.array]
        placement, clock = working_map.placements[watched["placement"]], working_map.clocks[watched["clock"]]
        self._sample, self._resector, self._placement = sample, resector, placement
        self._frame = int(working_map.regions["frame"][placement["region"]])
        self._held = guess_of(placement, clock)
        own = working_map.clocks[
            (working_map.clocks["placement"] == watched["placement"]) & ~working_map.clocks["rough"]
        ]
        retimed = np.sum(own["from_array_time_s"] < own["until_array_time_s"]) > 1
        self._just_retimed = bool(retimed) and len(sample.reports) < _AUDITED_REPORTS
        """A short move may come with a reboot, or pass for a step. No report from before it is then read."""
        self._case = resector.case(sample, self._frame, placement["position_m"], CARRY_M)
        self._working_map = working_map
        self._row = int(watched["placement"])
        self._blur = blur_of(placement, clock)
        self._diagnosis = Diagnosis(self._case, self._held, self._blur)
        self.is_confirmed = not placement["provisional"]
        self.is_untimely = abs(sample.live_lead_s - self._held.offset_s) > LONGEST_LAG_S
        """Whether its live reports seem too early or too late for the tracker."""
        self.young = placement["num_observations"] < YOUNG_SUPPORT
        """Whether a misfit is likelier the placement's own error than a change."""

    def support(self) -> tuple[float, float]:
        """Return the support in the run, and what the array's habit before the run would give."""
        support = self._diagnosis.verdict.matched * self._diagnosis.verdict.weights
        before, run = slice(self._sample.run_start), self._sample.run
        usual, expected = (expected_matches(self._case.part(part), self._held) for part in (before, run))
        habit = (support[before].sum() + _HABIT_PRIOR) / (usual + _HABIT_PRIOR)
        return float(support[run].sum()), min(habit, 1.0) * expected

    def was_never_well(self) -> bool:
        """Return whether it has matched few sounds under its present clock, which may have taken up a move.

        Its habit then excuses any run, and each chance match begins a new one.
        """
        verdict = self._diagnosis.verdict
        return bool(
            verdict.matched @ verdict.weights < _AILING_SHARE * expected_matches(self._case, self._held)
        )

    def large_changes(self) -> list[Change]:
        sample, resector = self._sample, self._resector
        found = resector.search_clock(self._case.part(sample.run), sample, self._placement)
        if changes := self._diagnosis.found_change((STEP,), found, sample.run_start):
            return changes
        if sample.run_length < PLACEMENT_REPORTS:
            return []
        found = resector.search(sample, self._frame, self._held.position_m, CARRY_M)
        return self._diagnosis.found_change((STEP, TURNING, MOVE), found, sample.run_start)

    def slight_changes(self, kinds: list[Kind]) -> list[Change]:
        first = max(len(self._case.heard) - _LEANING_REPORTS, 0)
        changes = [self._diagnosis.slight_change(kind, first) for kind in kinds]
        return [change for change in changes if change is not None]

    def hidden_move(self) -> Change | None:
        move = self._diagnosis.hidden_move()
        return None if move is None or self._is_near(move.after) or refusal_of(move.after) else move

    def last_match(self) -> int:
        """Return the last report before the run that a sound explains, or -1."""
        matched = np.flatnonzero(self._diagnosis.verdict.explained[: self._sample.run_start])
        return int(matched[-1]) if len(matched) else -1

    def set_aside(self, reason: Reason, last: int, amender: Amender) -> None:
        before = self._case.part(slice(last + 1))
        amender.set_aside(self._sample.array, reason, before, self._sample.reports[last + 1 :])

    def review(self, amender: Amender) -> None:
        working_map, array, row = self._working_map, self._sample.array, self._row
        own = fit(self._case, self._held, FREE_PLACEMENT, 2 * self._blur, sigmas())
        confirm(working_map, row, own.spots.number)
        if own.spots.number < PLAIN_SPOTS:
            found = self.seek_nearby(thorough=hears_poorly(own))
            if self.undo_misplacement(amender, found):
                return
            confirm(
                working_map, row, own.spots.number, unrivalled=isinstance(found, Fit) and self._is_near(found)
            )
        grown = own.support > _REFIT_GROWTH * self._placement["num_observations"]
        if self.young and grown and not self._just_retimed:
            amender.correct(array, self._frame, self._case, self._held)

    def undo_misplacement(self, amender: Amender, found: Fit | Refusal) -> bool:
        """Correct the placement if another nearby explains all its reports better. Say whether one does.

        A few sounds can fit a wrong place. It goes on matching those, so it never seems to have changed.
        """
        if isinstance(found, Refusal) or self._is_near(found):
            return False
        if better := self._diagnosis.is_better_throughout(found):
            amender.misplaced(self._sample.array, self._frame, self._case, found.guess)
        return better

    def seek_nearby(self, thorough: bool = False) -> Fit | Refusal:
        whole, reach_m = replace(self._sample, run_start=0), CARRY_M if thorough else _MISPLACED_M
        return self._resector.search(whole, self._frame, self._held.position_m, reach_m, thorough)

    def _is_near(self, found: Fit) -> bool:
        return math.dist(found.guess.position_m[:2], self._held.position_m[:2]) < _CORRECTION_M

    def _is_correction(self, change: Change) -> bool:
        """Whether what seems a change is rather the placement's own error."""
        guess, held = change.after.guess, self._held
        # Sounds along one line leave an array free to roll about it, so a new one may face far from right.
        new = (self.young or self._placement["provisional"]) and not self._placement["inherited"]
        aligned = new or not is_turned(guess.frame_from_array, held.frame_from_array, _CORRECTION_RAD)
        if change.reason == Reason.CLOCK_STEPPED or not (self._is_near(change.after) and aligned):
            return False
        return not self._just_retimed and (
            change.last_before < 0 or self._diagnosis.one_placement_fits(change)
        )

    def apply(self, change: Change, amender: Amender) -> None:
        """An array that has surely changed, but is not yet pinned anew, stays aside."""
        if self._is_correction(change):
            amender.correct(self._sample.array, self._frame, self._case, change.after.guess)
            return
        self.set_aside(change.reason, change.last_before, amender)
        if change.reason == Reason.CLOCK_STEPPED:
            amender.retime(self._sample.array, change.after)
        elif not refusal_of(change.after):
            amender.settle(self._sample.array, self._frame, change.after)
