"""Lays one frame against another, so that the arrays of each explain their reports by the other's sounds.

Each frame is held rigid, so all those arrays share eight unknowns: a shift, a turn, and the lag and drift
between the frames' clocks. An array fitted alone would trade its range against its clock, as its sounds lie
on one side.
"""

from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np
from scipy.spatial.transform import Rotation

from soundfix.calibrate.resect.case import DRIFT, NUM_UNKNOWNS, OFFSET, POSITION, TURN, Case, Guess
from soundfix.calibrate.resect.fit import Fit, judge, weigh
from soundfix.calibrate.solve.coarse_space import similarity_modes
from soundfix.calibrate.state.sim3 import Sim3
from soundfix.calibrate.state.sound_reservoir import spots
from soundfix.model.arrays import Floats
from soundfix.model.calibration import NO_ROW
from soundfix.model.tables import joined

# Each step passes on this share of the blur's variance, so these steps take 40 m to 2 m.
_COOLING = 0.5
_NUM_STEPS = 9
_SECONDING_SCORE = 15.0  # no fit in a wrong place has scored so much
_FIRST_QUANTILE = 0.2  # the very first of an array's matches may be chance


class Alignment(NamedTuple):
    """What takes the guest's places and times into the host's."""

    host_from_guest: Sim3
    shift_s: float


class Witness(NamedTuple):
    """An array as its own frame has it, about the present, with its reports and the other frame's sounds."""

    own: Guess
    blur: Floats
    """Its sigmas in its own frame. That error is in all its reports, so it does not average out."""
    case: Case
    of_guest: bool
    array: int = NO_ROW


@dataclass(frozen=True, eq=False)
class RigidFit:
    """An alignment that has settled."""

    alignment: Alignment
    pivot_m: Floats
    sigmas: Floats
    """Of the guest's pose and clock in the host, at the pivot, in a resection's order."""
    fits: list[Fit]
    """Of each witness, in the host's axes."""
    arrays: list[int]

    @property
    def score(self) -> float:
        """The log-likelihood ratio against "these frames have nothing to do with each other"."""
        return sum(each.varied_score for each in self.fits)

    @property
    def num_spots(self) -> float:
        return sum(each.spots.number for each in self.fits)

    def lone_witness(self) -> tuple[int, float] | None:
        """Return the array that alone bears it out, if one does, and when it first heard the other frame."""
        scores = np.array([each.varied_score for each in self.fits])
        if np.delete(scores, best := int(scores.argmax())).clip(0).sum() >= _SECONDING_SCORE:
            return None
        case, verdict = self.fits[best].case, self.fits[best].verdict
        times_s = case.landmarks["time_s"][verdict.landmarks[verdict.explained]]
        return self.arrays[best], float(np.quantile(times_s, _FIRST_QUANTILE))

    def num_sources(self, since_s: float) -> int:
        """Return from how many spots the matched sounds came, from this site time on."""
        matched = joined(
            *(each.case.landmarks[each.verdict.landmarks[each.verdict.explained]] for each in self.fits)
        )
        return len(np.unique(spots(matched[matched["time_s"] >= since_s])))

    def sigmas_m(self, places_m: Floats) -> Floats:
        """Return how badly the two frames may fit at (n, 3) places in the host's axes."""
        swing_m = self.sigmas[TURN][-1] * np.linalg.norm((places_m - self.pivot_m)[:, :2], axis=1)
        return np.asarray(np.hypot(swing_m, self.sigmas[POSITION][:2].max()))


def fit_rigidly(
    witnesses: list[Witness], alignment: Alignment, pivot_m: Floats, prior: Floats, blur: Floats
) -> RigidFit:
    """Settle an alignment. `prior` and `blur` are as in `resect.fit`, for the guest about the pivot.

    Its lag is the present one. A drift only lets older reports be matched, and is left to the tracker.
    """
    moved, passing = np.zeros(NUM_UNKNOWNS), np.diag(blur**2)
    for _ in range(_NUM_STEPS):
        normal, gradient = np.diag(prior**-2.0), -moved / prior**2
        for witness in witnesses:
            case, guess = _in_host(witness, alignment, moved[DRIFT])
            moves, lasting = _moves(guess.position_m - pivot_m, witness.of_guest), np.diag(witness.blur**2)
            _, own_normal, own_gradient = weigh(case, guess, lasting + moves @ passing @ moves.T)
            # The witness's own error takes up part of any move, and its reports feel only the rest.
            felt = np.linalg.solve(np.eye(NUM_UNKNOWNS) + lasting @ own_normal, moves).T
            normal += felt @ own_normal @ moves
            gradient += felt @ own_gradient
        covariance = np.linalg.inv(normal)
        step = covariance @ gradient
        alignment, moved = _stepped(alignment, step, pivot_m), moved + step
        passing = _COOLING * passing + (1 - _COOLING) * covariance
    fits = []
    for witness in witnesses:
        case, guess = _in_host(witness, alignment, moved[DRIFT])
        fits.append(Fit(case, guess, witness.blur, judge(case, guess, witness.blur)))
    return RigidFit(
        alignment, pivot_m, np.sqrt(covariance.diagonal()), fits, [each.array for each in witnesses]
    )


def _in_host(witness: Witness, alignment: Alignment, drift: float) -> tuple[Case, Guess]:
    """Return a witness's case and pose in the host's axes, on the clock of its sounds."""
    own, case, host_from_guest, side = (
        witness.own,
        witness.case,
        alignment.host_from_guest,
        1 if witness.of_guest else -1,
    )
    own = own._replace(offset_s=own.offset_s - side * alignment.shift_s, drift=own.drift + side * drift)
    if not witness.of_guest:
        return replace(case, landmarks=host_from_guest.sounds(case.landmarks)), own
    frame_from_array = host_from_guest.rotation @ own.frame_from_array
    return case, own._replace(
        position_m=host_from_guest.apply(own.position_m), frame_from_array=frame_from_array
    )


def _moves(arm_m: Floats, of_guest: bool) -> Floats:
    """Return how an array moves against its sounds, by each of the guest's unknowns."""
    moves = np.eye(NUM_UNKNOWNS)
    moves[:OFFSET, :OFFSET] = similarity_modes(arm_m[None])[0, :, :OFFSET]
    return moves if of_guest else -moves


def _stepped(alignment: Alignment, step: Floats, pivot_m: Floats) -> Alignment:
    turn, host_from_guest = Rotation.from_rotvec(step[TURN]).as_matrix(), alignment.host_from_guest
    shift_m = turn @ (host_from_guest.shift_m - pivot_m) + pivot_m + step[POSITION]
    return Alignment(
        Sim3(host_from_guest.scale, turn @ host_from_guest.rotation, shift_m),
        alignment.shift_s - step[OFFSET],
    )
