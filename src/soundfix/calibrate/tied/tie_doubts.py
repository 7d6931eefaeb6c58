"""Shifts of the whole map that no sound can show: surveys that disagree or have slipped, and rehung arrays.

The rule for surveys is that of the map from sounds, in `georeference/eras.py`.
"""

from typing import NamedTuple

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.georeference.eras import LATER_TIES
from soundfix.calibrate.tied.crews import Rehanging
from soundfix.calibrate.tied.evidence import Evidence
from soundfix.calibrate.tied.seams import seam_shifts_m
from soundfix.calibrate.tied.strain import strain_of
from soundfix.calibrate.tied.tie_matching import LEAST_WIDTH_M
from soundfix.model.arrays import Floats, Mask, Table
from soundfix.model.fix_error import SIGMAS_68, bias_sigma_m

_NEIGHBOURS = 12  # A new tie has shifted with its survey if most of so many new ones round it moved alike.
_ALIKE_SIGMAS, _SHIFTED_SIGMAS = 3.0, 4.0
_EARSHOT_M = 700.0  # Fixes within this distance of a shifted station may rest on it.
_COVERED_SIGMAS = 1.5  # The other survey's place lies this far out, which leaves room for a fix's own error.
_ACROSS_SHARE = 0.1  # Where both surveys are in use they bend the map, by this share of the shift.
_SEAM_ERROR_SHARE = 0.2  # A seam's offset is measured on a bent map, to about this share of itself.
_TESTING_SIGHTINGS = 3
_FEWEST_OFF, _OFF_SHARE = 5, 0.2  # Of a right survey's tested ties, about one in twenty is set aside.
_ON_TIE_M = 30.0  # By chance, about one place in twenty is this near to a tie.
_NEXT_SPOTS = 9
_SPACING_RANK = 4  # Counting a tie itself, the next of its line is about this one in order of distance.
_ALIKE_SHARE = 0.4  # The arrays at the ends of the survey's lines have slipped another way.
_LINE_TIES = 9
_LINE_SLIP_ROWS = 2


class TieDoubts(NamedTuple):
    covariance_m2: Floats
    """(stations, 2, 2), to add to their shared errors."""
    unconfirmed: bool
    """Only the operator, or a new tie, can settle where the map lies."""


def doubt_ties(evidence: Evidence, rehanging: Rehanging, now_s: float) -> TieDoubts:
    """Return the doubts that further sounds may never remove."""
    stations = evidence.stations
    # A replay is given all its ties at the start.
    is_taken = stations["anchored"] & (stations["from_s"] <= now_s) & (stations["taken_s"] <= now_s)
    slips_m, adrift_m = _slips_m(stations)
    strain = strain_of(
        stations, stations["placed"] & (stations["from_s"] <= now_s) & (now_s < stations["until_s"])
    )
    shifts_m = _survey_shifts_m(stations, is_taken) + slips_m
    # These may all be measures of one shift, so the longest is taken.
    rivals_m = np.array(
        [shifts_m, strain.shifts_m, _line_slips_m(evidence), seams_m := seam_shifts_m(stations)]
    )
    shifts_m = (
        rivals_m[np.vecdot(rivals_m, rivals_m).argmax(axis=0), np.arange(len(stations))] / _COVERED_SIGMAS
    )
    round_m2 = (
        np.maximum(rehanging.shared_m2, strain.loose_m2)
        + (adrift_m / _COVERED_SIGMAS) ** 2
        + _ACROSS_SHARE**2 * np.vecdot(shifts_m, shifts_m)
        + _SEAM_ERROR_SHARE**2 * np.vecdot(seams_m, seams_m)
    )
    covariance_m2 = shifts_m[:, :, None] * shifts_m[:, None] + np.multiply.outer(round_m2, np.eye(2))
    return TieDoubts(covariance_m2, rehanging.unconfirmed or bool(shifts_m.any() or adrift_m.any()))


def _survey_shifts_m(stations: Table, is_taken: Mask) -> Floats:
    """Return (n, 2): the shift that the new ties round each station share, where no one has explained it."""
    shifts_m, retied = np.zeros((len(stations), 2)), stations[is_taken & stations["retied_m"].any(axis=1)]
    if len(retied) < LATER_TIES:
        return shifts_m
    places_m, count = retied["fix_m"][:, :2], min(_NEIGHBOURS, len(retied))
    near = KDTree(places_m).query(places_m, count)[1]
    moves_m, sigmas_m = retied["retied_m"][near], retied["retied_sigma_m"][near]
    common_m, sigma_m = np.median(moves_m, axis=1), np.median(sigmas_m, axis=1)
    alike = (np.linalg.norm(moves_m - common_m[:, None], axis=2) < _ALIKE_SIGMAS * sigmas_m).sum(axis=1)
    # A median has π/2 times the variance of a mean, and each survey has the bias of its own day.
    chance_m2 = np.pi / 2 * sigma_m**2 / count + 2 * bias_sigma_m(SIGMAS_68 * sigma_m) ** 2
    shifted = (alike >= max(LATER_TIES, count / 2)) & (
        np.vecdot(common_m, common_m) > _SHIFTED_SIGMAS**2 * chance_m2
    )
    if shifted.any():
        both_m = np.vstack([places_m[shifted], (places_m - common_m)[shifted]])
        apart_m, nearest = KDTree(both_m).query(stations["position_m"][:, :2])
        shifts_m = common_m[shifted][nearest % shifted.sum()] * (apart_m < _EARSHOT_M)[:, None]
    return shifts_m


def _slips_m(stations: Table) -> tuple[Floats, Floats]:
    """Return (n, 2): a shift that would put the stations which sounds have drawn off their ties on others.

    If every name has slipped a row, the map fits the few ties that happen to lie one spot along, and sets the
    rest aside. Its shape is then right, and matches the ties far better at another place.
    Once most are set aside it may turn too, so second comes how far each may be out in any direction.
    """
    tested = stations[(stations["num_direct"] >= _TESTING_SIGHTINGS) & stations["placed"]]
    tested = tested[(tested["until_s"] == np.inf) & ~np.isnan(tested["fix_m"][:, 0])]
    off_m = tested["position_m"][~tested["anchored"], :2]
    none_m = np.zeros((len(stations), 2)), np.zeros(len(stations))
    if len(off_m) < (fewest := max(_FEWEST_OFF, _OFF_SHARE * len(tested))):
        return none_m
    ties = KDTree(np.unique(stations["fix_m"][~np.isnan(stations["fix_m"][:, 0]), :2], axis=0))
    if len(off_m := off_m[ties.query(off_m)[0] > _ON_TIE_M]) < fewest:
        return none_m
    near = ties.query(off_m, range(1, min(_NEXT_SPOTS, ties.n) + 1))[1]
    shifts = KDTree(np.vstack(list(ties.data[near] - off_m[:, None])))
    alike = np.array(max(shifts.query_ball_point(shifts.data, _ON_TIE_M), key=len))
    is_near = KDTree(off_m).query(stations["position_m"][:, :2])[0] < _EARSHOT_M
    if len(alike) >= max(_FEWEST_OFF, _ALIKE_SHARE * len(off_m)):
        return np.outer(is_near, shifts.data[alike].mean(axis=0)), none_m[1]
    spacing_m = np.median(ties.query(ties.data, [min(_SPACING_RANK, ties.n)])[0])
    return none_m[0], is_near * spacing_m * (2 * len(off_m) > len(tested))


def _line_slips_m(evidence: Evidence) -> Floats:
    """Return (n, 2): how far each may lie along a line of ties in which sounds have refuted two neighbours.

    A slipped stretch of a line fits its own sounds, so only its ends show, and not which side has slipped.
    A test sound shows that for the stations round it.
    """
    stations, slips_m = evidence.stations, np.zeros((len(evidence.stations), 2))
    rows = np.flatnonzero((stations["until_s"] == np.inf) & ~np.isnan(stations["fix_m"][:, 0]))
    if (refuted := ~stations["anchored"][rows]).sum() < 2 or len(rows) < _LINE_TIES:
        return slips_m
    ties = KDTree(stations["fix_m"][rows, :2])
    near = ties.query(ties.data, _LINE_TIES)[1]
    arms_m = ties.data[near] - ties.data[near].mean(axis=1, keepdims=True)
    variances_m2, axes = np.linalg.eigh(arms_m.mT @ arms_m / _LINE_TIES)
    in_line = variances_m2[:, 0] < LEAST_WIDTH_M**2
    if (in_line & (refuted[near].sum(axis=1) >= 2)).any():
        spacings_m = np.sqrt(12 * variances_m2[:, 1] / (_LINE_TIES**2 - 1))
        tests = KDTree(evidence.sounds["position_m"][evidence.sounds["fix_sigma_m"] > 0, :2])
        doubted = in_line & (tests.query(ties.data)[0] > _EARSHOT_M)
        slips_m[rows] = axes[:, :, 1] * (_LINE_SLIP_ROWS * spacings_m * doubted)[:, None]
    return slips_m
