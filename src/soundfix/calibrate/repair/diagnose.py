"""Decides whether an array has changed, how, and when, by comparing explanations of its recent reports.

Each explanation is fitted to the newest reports and scored against "nothing changed", report by report.
The change is put where the later reports gain most. The explanation must then earn its extra unknowns.
"""

import math
from dataclasses import dataclass

import numpy as np

from soundfix.calibrate.resect.case import OFFSET, POSITION, TURN, Case, Guess, sigmas
from soundfix.calibrate.resect.fit import Fit, fit, judge
from soundfix.calibrate.resect.search import DRIFT_SIGMA, FREE_PLACEMENT
from soundfix.calibrate.state.rehanging import is_turned
from soundfix.model.arrays import Floats
from soundfix.model.calibration import Reason, Refusal

DRIFT_CHANGE = DRIFT_SIGMA / 10  # a crystal keeps its rate through any of these


@dataclass(frozen=True, slots=True, eq=False)
class Kind:
    """One kind of change."""

    reason: Reason
    prior: Floats
    """Which unknowns it frees, as sigmas."""
    slight: Floats
    """The size of a change small enough to leave the reports matched."""
    cost: float
    """The log-likelihood that it must gain. Paths' biases and gusts alone give up to about half of it."""


# Sizes are in seconds, radians and metres. A cost rises with the number of unknowns that a kind frees.
STEP = Kind(Reason.CLOCK_STEPPED, sigmas(offset_s=1.0, drift=DRIFT_CHANGE), sigmas(offset_s=0.012), 12.0)
TURNING = Kind(
    Reason.TURNED, sigmas(tilt_rad=0.5, heading_rad=1.0), sigmas(tilt_rad=0.15, heading_rad=0.25), 22.0
)
MOVE = Kind(
    Reason.MOVED, np.append(FREE_PLACEMENT[:-1], DRIFT_CHANGE), sigmas(12.0, 4.0, 0.15, 0.25, 0.01), 30.0
)
_HIDDEN_MOVE = sigmas(40.0, 4.0, 0.05, 0.05, 0.12)  # A move that is several times as long fits no clock.
# Smaller changes than these are within what a map's own errors and the weather can mimic.
_LEAST_STEP_S = 0.004
_LEAST_MOVE_M = 5.0
_LEAST_BLUR_SHARE = 0.1  # of a slight change; it leaves room in unknowns that the search held still
_TELLING = 1.0  # a report that gains this much is clearly on one side of the change


@dataclass(frozen=True, slots=True, eq=False)
class Change:
    """An explanation that beats "nothing changed"."""

    reason: Reason
    gain: float
    """In log-likelihood."""
    margin: float
    """That, less its cost."""
    last_before: int
    """The last report that is clearly from before the change; -1 if none is."""
    first_after: int
    after: Fit
    """Fitted to the reports from `first_after` on."""


class Diagnosis:
    """One array's case, and what the working map holds of it."""

    def __init__(self, case: Case, held: Guess, blur: Floats) -> None:
        self._case, self._held, self._blur = case, held, blur
        self.verdict = judge(case, held, blur)
        """On "nothing changed"."""

    def slight_change(self, kind: Kind, first: int) -> Change | None:
        """Try a small change, at about this report."""
        return self._weigh(kind, self._held, kind.slight, first)

    def hidden_move(self) -> Change | None:
        """Try a move along the way to the sounds, whose delay the present clock has taken up."""
        return self._weigh(MOVE, self._held, _HIDDEN_MOVE, 0)

    def found_change(self, kinds: tuple[Kind, ...], found: Fit | Refusal, first: int) -> list[Change]:
        """Try a large change that a search has found, as each kind that could give the same."""
        if isinstance(found, Refusal):
            return []
        changes = []
        for kind in kinds:
            held = self._held.about(found.guess.reference_array_time_s)
            start = held._replace(
                position_m=(found.guess if kind.prior[POSITION].any() else held).position_m,
                frame_from_array=(found.guess if kind.prior[TURN].any() else held).frame_from_array,
                offset_s=(found.guess if kind.prior[OFFSET] else held).offset_s,
            )
            changes.append(
                self._weigh(kind, start, 2 * found.sigmas + _LEAST_BLUR_SHARE * kind.slight, first)
            )
        return [change for change in changes if change is not None]

    def one_placement_fits(self, change: Change) -> bool:
        """Whether a single other placement explains the reports on both sides of a change about as well.

        Where sounds come from one spot after another, a placement that is merely wrong seems to change.
        """
        whole = fit(self._case, change.after.guess, FREE_PLACEMENT, MOVE.slight, sigmas())
        return bool(self._gains(whole).sum() > change.gain - STEP.cost)

    def is_better_throughout(self, found: Fit) -> bool:
        """Whether another placement explains the reports better, and the first of them no worse."""
        gained = np.cumsum(self._gains(found))
        return bool(gained[-1] > STEP.cost and gained.min() > -STEP.cost)

    def _weigh(self, kind: Kind, start: Guess, blur: Floats, first: int) -> Change | None:
        after = self._fit(kind, start, blur, first)
        gains = self._gains(after)
        if (found := _change_point(gains)) != first and gains[found:].sum() > kind.cost / 2:
            after = self._fit(kind, after.guess, 2 * after.sigmas, found)
            gains = self._gains(after)
        first = _change_point(gains)
        gain = float(gains[first:].sum())
        if gain <= kind.cost or not self._is_real(kind, after.guess):
            return None
        before, since = np.flatnonzero(gains[:first] < -_TELLING), np.flatnonzero(gains[first:] > _TELLING)
        first += int(since[0]) if len(since) else 0
        after = self._fit(kind, after.guess, 2 * after.sigmas, first)
        return Change(
            kind.reason, gain, gain - kind.cost, int(before[-1]) if len(before) else -1, first, after
        )

    def _fit(self, kind: Kind, start: Guess, blur: Floats, first: int) -> Fit:
        return fit(self._case.part(slice(first, None)), start, kind.prior, blur, self._blur)

    def _gains(self, after: Fit) -> Floats:
        old, new = self.verdict, judge(self._case, after.guess, self._blur)
        return (new.scores - old.scores) * np.minimum(old.weights, new.weights)

    def _is_real(self, kind: Kind, guess: Guess) -> bool:
        held = self._held.about(guess.reference_array_time_s)
        if kind is STEP:
            return abs(guess.offset_s - held.offset_s) > _LEAST_STEP_S
        if kind is TURNING:
            return is_turned(guess.frame_from_array, held.frame_from_array)
        return math.dist(guess.position_m[:2], held.position_m[:2]) > _LEAST_MOVE_M


def _change_point(gains: Floats) -> int:
    """Return the report from which on the gains sum highest."""
    return len(gains) - 1 - int(np.cumsum(gains[::-1]).argmax())
