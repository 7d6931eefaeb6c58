"""The one gate through which a placement is published, whether a solve or a resection has made it.

| Stage | Reached when | Published |
|---|---|---|
| rough | It is placed. | No, and its array's `refusal` says why. |
| provisional | It has enough sounds, is sharp, and stands where the map bends little. | With a wide ellipse |
| confirmed | Many distinct spots bear it out; or a fair number do, and no rival place nearby fits. | Yes. |

A few spots can fit a wrong place, or one echo can pull a right one far aside, and the fit's own sigma shows
neither. Nothing can at the time. So a placement is used as soon as it is sharp, and doubted until
more spots have sounded.
"""

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.stage_options import GATE
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import Refusal

# Of 2,000 placements that were first shown on this many distinct spots or more, none was 30 m out.
CONFIRMING_SPOTS = 10
PLAIN_SPOTS = 16  # With this many, no rival place need be sought.
# Sounds in one such cell of bearing and range round an array check each other little.
_SPOT_RAD = 0.4
_SPOT_LOG_RANGE = 0.6
_CELLS = 64  # more than there are of either, at any range on the Earth


def admit(working_map: WorkingMap, rows: Ints, supported: Mask, bending_m2: Floats, checked: Mask) -> Mask:
    """Show those of some placements of one frame that pass. Return the ones that lack only a check.

    `supported` says which rest on enough sounds, and `bending_m2` how the map bends where each stands.
    `checked` says whose sounds were matched with a map that a solve had already made firm there.
    """
    placements = working_map.placements
    candidates, frames = placements[rows], working_map.frame_of_placements()
    context = np.flatnonzero(frames == frames[rows[0]])
    whole_m2 = placements["bending_covariance_m2"].copy()
    whole_m2[rows] = bending_m2
    stiff = is_stiff(placements[context], whole_m2[context], np.searchsorted(context, rows))
    refusals = np.select(
        [~supported, candidates["position_sigma_m"] >= GATE.shown_sigma_m, ~stiff, ~checked],
        [Refusal.FEW_SPOTS, Refusal.VAGUE, Refusal.LOOSE_MAP, Refusal.UNCHECKED],
        Refusal.NONE,
    )
    passed = (refusals == Refusal.NONE) & ~candidates["shown"]
    if placements["shown"][context].sum() + passed.sum() < GATE.min_shown:
        refusals[passed], passed[:] = Refusal.LOOSE_MAP, False
    # A placement that has ended gains no evidence, so once withdrawn it would be lost to its array's past.
    may_stay = (candidates["position_sigma_m"] < GATE.withdrawn_sigma_m) | (candidates["until_s"] < np.inf)
    shown = (candidates["shown"] | passed) & may_stay
    working_map.show(rows, shown, refusals)
    return np.asarray(~shown & (refusals == Refusal.UNCHECKED))


def confirm(
    working_map: WorkingMap, rows: Ints | int, num_spots: Floats | float, unrivalled: bool = False
) -> None:
    """Confirm those of some placements that so many distinct spots bear out."""
    working_map.confirm(rows, num_spots >= (CONFIRMING_SPOTS if unrivalled else PLAIN_SPOTS))


def count_spots(paths_m: Floats, placement: Ints, num_placements: int) -> Floats:
    """Return how many distinct spots each placement has heard, given the (n, 3) paths to its sounds."""
    bearing = np.floor(np.arctan2(paths_m[:, 1], paths_m[:, 0]) / _SPOT_RAD)
    log_range = np.floor(np.log1p(np.hypot(paths_m[:, 0], paths_m[:, 1])) / _SPOT_LOG_RANGE)
    cells = np.unique(placement * _CELLS**2 + bearing % _CELLS * _CELLS + log_range).astype(np.int64)
    return np.bincount(cells // _CELLS**2, minlength=num_placements).astype(float)


def is_stiff(placements: Table, bending_m2: Floats, rows: Ints) -> Mask:
    """Return whether the map bends little at some rows, or no more than it does where it is shown."""
    positions_m, shown = placements["position_m"], placements["shown"]
    half_m2, skew_m2 = (bending_m2[:, 0, 0] + sign * bending_m2[:, 1, 1] for sign in (1, -1))
    bending_m = np.sqrt((half_m2 + np.hypot(skew_m2, 2 * bending_m2[:, 0, 1])) / 2)
    arm_m = np.linalg.norm(positions_m[rows] - positions_m.mean(axis=0), axis=1)
    nearest = KDTree(positions_m[shown], balanced_tree=False, compact_nodes=False).query(positions_m[rows])[1]
    limit_m = np.where(placements["provisional"][rows], GATE.shown_bending_m, GATE.confirmed_bending_m)
    limit_m = np.maximum(limit_m, GATE.shown_bending_share * arm_m)
    limit_m = np.maximum(limit_m, GATE.beside_bending_ratio * np.append(bending_m[shown], 0.0)[nearest])
    return np.asarray((bending_m[rows] < limit_m) | is_usual(bending_m, shown)[rows])


def is_usual(bending_m: Floats, shown: Mask) -> Mask:
    """Return where the map bends not much more than it does, as a rule, where it is shown."""
    usual_m = np.median(bending_m[shown]) if shown.any() else 0.0
    return np.asarray(bending_m < GATE.usual_bending_ratio * usual_m)
