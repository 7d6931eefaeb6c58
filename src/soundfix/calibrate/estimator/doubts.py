"""Shifts of a whole map that no sound can settle: surveys that disagree or have slipped, and a crew's round.

Ellipses cover them, and the frame is `unconfirmed` until the operator or a new tie says where the map lies.
The rule for surveys is that of the map from sounds, in `georeference/eras.py`.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.estimator.belief import Belief
from soundfix.calibrate.estimator.changes import from_distinct_spots
from soundfix.calibrate.estimator.crews import nearest
from soundfix.calibrate.estimator.gaussians import positive_part
from soundfix.calibrate.estimator.places import are_rehung
from soundfix.calibrate.estimator.strain import strain_shifts_m
from soundfix.calibrate.georeference.carrying import SHARED_MOVE_SIGMA_M
from soundfix.calibrate.georeference.eras import LATER_TIES
from soundfix.calibrate.georeference.georeference import project, sigmas_m
from soundfix.calibrate.tied.layout import Stay
from soundfix.model.arrays import Floats, Ints, Mask
from soundfix.model.calibration import NO_ROW
from soundfix.model.fix_error import SIGMAS_68, bias_sigma_m
from soundfix.model.location import SIGMAS_95

_NEIGHBOURS = 12  # A new tie has shifted with its survey if most of so many new ones round it moved alike.
_ALIKE_SIGMAS, _SHIFTED_SIGMAS = 3.0, 4.0
_EARSHOT_M = 700.0  # Fixes within this distance of a shifted array may rest on it.
_COVERED_SIGMAS = 1.5  # A rival's place lies this far out, which leaves room for a fix's own error.
_ACROSS_SHARE = 0.1  # Where both surveys are in use they bend the map, by this share of the shift.
_TESTING_SIGHTINGS = 3
_WITNESSES = 4  # So many arrays at other ties place a sound by themselves.
_AT_TIE_SHARE = 0.2  # of a shift; a fit that had to reconcile two surveys would leave its arrays farther out
_FEWEST_OFF, _OFF_SHARE = 5, 0.2  # Of a right survey's tested ties, about one in twenty is set aside.
_ON_TIE_M = 30.0  # By chance, about one place in twenty is this near to a tie.
_NEXT_SPOTS = 9
_SPACING_RANK = 4  # Counting a tie itself, the next of its line is about this one in order of distance.
_ALIKE_SHARE = 0.4  # The arrays at the ends of the survey's lines have slipped another way.
_SEAM_CHANCES = (
    0.03,
    0.12,
)  # A 95% ellipse may leave out a seam with the first, and covers one with the second.
_LINE_TIES, _LINE_SLIP_ROWS = 9, 2
_FEWEST_STRAYED = 4  # of a fix's hearers; fewer are outvoted
_USUAL_SIGMAS = 1.7
# The fewer sightings a rehung array has, the less of its way a fit has drawn it, hence these factors.
_SIGHTINGS, _STRAYED_FACTORS = (2, 4, 7), (6.0, 1.5, 0.0)
_SETTLED_SHARE = 0.25  # of the variance of a crew's shift; with less left, something has shown it


class Doubts(NamedTuple):
    covariance_m2: Floats
    """(placements, 2, 2), to add to their shared errors."""
    unconfirmed: bool


def doubts_of(
    belief: Belief, stays: Sequence[Stay], origin: tuple[float, float], visited: Mask, now_s: float
) -> Doubts:
    """`visited` has the placements that a crew has rebooted, and that no sound has tested since."""
    placements, rows = belief.placements, np.flatnonzero(belief.standing(now_s))
    slips_m, adrift_m = _slips_m(belief)
    # These may all be measures of one shift, so the longest is taken.
    rivals_m = np.array(
        [
            _survey_shifts_m(belief, stays, origin, now_s) + slips_m,
            strain_shifts_m(belief, rows),
            _line_slips_m(belief),
            placements["seam_m"]
            * np.sqrt(np.interp(placements["seam_chance"], _SEAM_CHANCES, (0, 1)))[:, None],
        ]
    )
    shifts_m = rivals_m[np.vecdot(rivals_m, rivals_m).argmax(axis=0), np.arange(len(placements))]
    round_m2 = (adrift_m**2 + _ACROSS_SHARE**2 * np.vecdot(shifts_m, shifts_m)) / _COVERED_SIGMAS**2
    unconfirmed = bool(adrift_m.any() or rivals_m[:-1].any() or (placements["seam_chance"] > 1 / 2).any())
    unconfirmed |= bool(belief.learned.shares.get("ties", (1, 0))[1] > 1 / 2)
    if len(rows) and (visited | are_rehung(belief)).any():
        hearers = rows[nearest(placements[rows], _NEIGHBOURS)]
        is_untested, is_rehung = (
            each[hearers].mean(axis=1) > 1 / 2 for each in (visited, are_rehung(belief))
        )
        strayed_m2 = np.sort(_strayed_m2(belief)[hearers])[:, -min(_FEWEST_STRAYED, hearers.shape[1])]
        round_m2[rows] += is_untested * SHARED_MOVE_SIGMA_M**2 + strayed_m2
        left_m2 = np.linalg.eigvalsh(placements["shared_m2"][rows])[:, 0]
        is_open = is_rehung & (left_m2 > _SETTLED_SHARE * belief.options.priors.crew_shift_sigma_m**2)
        unconfirmed |= bool((is_untested | is_open | (strayed_m2 > 0)).any())
    # The fit's own error may cover part of such a shift.
    covariance_m2 = positive_part(_covering_m2(shifts_m) - placements["shared_m2"]) + np.multiply.outer(
        round_m2, np.eye(2)
    )
    return Doubts(covariance_m2, unconfirmed)


def _strayed_m2(belief: Belief) -> Floats:
    """Return the square of how far each rehung array may be from its spot, beyond a move to the next tree.

    Few sounds fit many layouts, and a fit that starts from the wrong spots stops at the nearest of those. It
    then draws some arrays far from their spots, and leaves out the reports of others.
    """
    own, usual_m = belief.placements, _USUAL_SIGMAS * belief.options.priors.rehung_sigma_m
    drawn_m2 = (np.square(own["state"][:, :2] - own["prior_m"][:, :2]).sum(axis=1) - usual_m**2).clip(0)
    drawn_m2 *= np.interp(own["num_direct"], _SIGHTINGS, _STRAYED_FACTORS)
    drawn_m2[belief.num_reported() > 2 * own["num_direct"]] = np.inf
    return np.asarray(are_rehung(belief) * drawn_m2.clip(max=belief.options.groups.shuffled_m**2 / 2))


def disputes_m2(belief: Belief, suspects: Ints) -> Floats:
    """Return what covers the layouts that the next sounds will prove or refute.

    A fix among the `suspects`, whose names may have slipped, may be anywhere in earshot.
    """
    disputed_m, is_suspect = belief.placements["disputed_m"], np.isin(belief.placements["array"], suspects)
    round_m2 = (belief.options.groups.cell_m / _COVERED_SIGMAS) ** 2 * disputed_m.any(axis=1)
    round_m2 += is_suspect * (belief.learned.half_range_m / SIGMAS_95) ** 2
    return np.asarray(_covering_m2(disputed_m) + np.multiply.outer(round_m2, np.eye(2)))


def _covering_m2(shifts_m: Floats) -> Floats:
    return np.asarray(shifts_m[:, :, None] * shifts_m[:, None] / _COVERED_SIGMAS**2)


def _survey_shifts_m(
    belief: Belief, stays: Sequence[Stay], origin: tuple[float, float], now_s: float
) -> Floats:
    """Return (n, 2): the shift that the new ties round each placement share, if no one has explained it."""
    shifts_m = np.zeros((len(belief.placements), 2))
    # A replay is given all its ties at the start.
    retied = {
        row: (stay.earlier, stay.tie)
        for row, stay in enumerate(stays)
        if stay.earlier and (stay.tie.time or 0.0) <= now_s
    }
    if len(retied) < LATER_TIES:
        return shifts_m
    old, new = zip(*retied.values(), strict=True)
    old_m, places_m = (np.column_stack([(at := project(origin, ties)).real, at.imag]) for ties in (old, new))
    near = KDTree(places_m).query(places_m, count := min(_NEIGHBOURS, len(retied)))[1]
    moves_m, scatters_m = (places_m - old_m)[near], np.hypot(sigmas_m(old), sigmas_m(new))[near]
    common_m, sigma_m = np.median(moves_m, axis=1), np.median(scatters_m, axis=1)
    alike = (np.linalg.norm(moves_m - common_m[:, None], axis=2) < _ALIKE_SIGMAS * scatters_m).sum(axis=1)
    # A median has π/2 times the variance of a mean, and each survey has the bias of its own day.
    chance_m2 = np.pi / 2 * sigma_m**2 / count + 2 * bias_sigma_m(SIGMAS_68 * sigma_m) ** 2
    shifted = alike >= max(LATER_TIES, count / 2)
    shifted &= np.vecdot(common_m, common_m) > _SHIFTED_SIGMAS**2 * chance_m2
    if shifted.any():
        rows = np.array(list(retied))
        has_moved = np.isin(
            rows, _borne_out(belief, rows[shifted], np.linalg.norm(common_m[shifted], axis=1).min())
        )
        shifted &= 2 * has_moved[near].sum(axis=1) <= shifted[near].sum(axis=1)
    if shifted.any():
        both_m = np.vstack([places_m[shifted], (places_m - common_m)[shifted]])
        apart_m, closest = KDTree(both_m).query(belief.placements["state"][:, :2])
        shifts_m = common_m[shifted][closest % shifted.sum()] * (apart_m < _EARSHOT_M)[:, None]
    return shifts_m


def _borne_out(belief: Belief, ties: Ints, shift_m: float) -> Ints:
    """Return those of some shifted ties that sounds fit together with other ties. Their arrays have moved."""
    own, counts = belief.placements, np.zeros(len(belief.placements))
    is_at_tie = (
        np.linalg.norm((own["state"][:, :2] - own["prior_m"][:, :2]), axis=1) < _AT_TIE_SHARE * shift_m
    )
    is_at_tie &= (own["tie"] != NO_ROW) & (own["until_s"] == np.inf)
    is_shifted = np.isin(own["tie"], ties)
    for sound in from_distinct_spots(belief.sounds, belief):
        rows = np.setdiff1d(belief.rows_at(sound.direct["array"], sound.time_s), NO_ROW)
        counts[rows] += (is_at_tie & ~is_shifted)[rows].sum() >= _WITNESSES
    is_tested = (counts >= _TESTING_SIGHTINGS) & (own["tested_sigma_m"] < _AT_TIE_SHARE * shift_m)
    return np.asarray(own["tie"][is_shifted & is_at_tie & is_tested])


def _slips_m(belief: Belief) -> tuple[Floats, Floats]:
    """Return (n, 2): a shift that would put the arrays which sounds have drawn off their ties on others.

    If every name has slipped, the map may fit the few ties that happen to lie one spot along, and set the
    rest aside. Its shape is then right, and matches the ties far better at another place.
    Once most are set aside it may turn too, so second comes how far each may be out in any direction.
    """
    placements = belief.placements
    tested = placements[(placements["num_direct"] >= _TESTING_SIGHTINGS) & (placements["until_s"] == np.inf)]
    tested = tested[np.isin(tested["array"], belief.ties["array"])]
    off_m, none_m = (
        tested["state"][tested["tie"] == NO_ROW, :2],
        (np.zeros((len(placements), 2)), np.zeros(len(placements))),
    )
    if len(off_m) < (fewest := max(_FEWEST_OFF, _OFF_SHARE * len(tested))):
        return none_m
    ties = KDTree(np.unique(belief.ties["prior_m"][:, :2], axis=0))
    if len(off_m := off_m[ties.query(off_m)[0] > _ON_TIE_M]) < fewest:
        return none_m
    near = ties.query(off_m, range(1, min(_NEXT_SPOTS, ties.n) + 1))[1]
    shifts = KDTree(np.vstack(list(ties.data[near] - off_m[:, None])))
    alike = np.array(max(shifts.query_ball_point(shifts.data, _ON_TIE_M), key=len))
    is_near = KDTree(off_m).query(placements["state"][:, :2])[0] < _EARSHOT_M
    if len(alike) >= max(_FEWEST_OFF, _ALIKE_SHARE * len(off_m)):
        return np.outer(is_near, shifts.data[alike].mean(axis=0)), none_m[1]
    spacing_m = np.median(ties.query(ties.data, [min(_SPACING_RANK, ties.n)])[0])
    return none_m[0], is_near * spacing_m * (2 * len(off_m) > len(tested))


def _line_slips_m(belief: Belief) -> Floats:
    """Return (n, 2): how far each may lie along a line of ties in which sounds have refuted two neighbours.

    A slipped stretch of a line fits its own sounds, so only its ends show, and not which side has slipped.
    A test sound shows that for the arrays round it.
    """
    placements, slips_m = belief.placements, np.zeros((len(belief.placements), 2))
    own = belief.ties[(belief.ties["until_s"] == np.inf) & (belief.ties["array"] != NO_ROW)]
    refuted = np.append(placements["tie"], NO_ROW)[belief.rows_at(own["array"], np.inf)] != own["tie"]
    if refuted.sum() < 2 or len(own) < _LINE_TIES:
        return slips_m
    ties = KDTree(own["prior_m"][:, :2])
    near = ties.query(ties.data, _LINE_TIES)[1]
    arms_m = ties.data[near] - ties.data[near].mean(axis=1, keepdims=True)
    variances_m2, axes = np.linalg.eigh(arms_m.mT @ arms_m / _LINE_TIES)
    in_line = variances_m2[:, 0] < belief.options.groups.least_width_m**2
    if (in_line & (refuted[near].sum(axis=1) >= 2)).any():
        spacings_m = np.sqrt(12 * variances_m2[:, 1] / (_LINE_TIES**2 - 1))
        tests_m = np.reshape([each.state[:2] for each in belief.sounds if each.noted_m is not None], (-1, 2))
        doubted = in_line & (KDTree(tests_m).query(ties.data)[0] > _EARSHOT_M)
        along_m = axes[:, :, 1] * (_LINE_SLIP_ROWS * spacings_m * doubted)[:, None]
        slips_m = along_m[ties.query(placements["state"][:, :2])[1]]
    return slips_m
