"""What the distances by which sounds have drawn arrays off their ties say of the ties' shared error.

An array's *strain* is its place less its tie's. One blunder strains one array. If neighbours are strained
alike, some ties share an error, as from a receiver on another datum, and no sound shows which side is right.
The figures behind the limits are in journal/bugs/offset-ties-are-confirmed.md.
"""

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.estimator.belief import Belief
from soundfix.model.arrays import Floats, Ints

_TESTING_SIGHTINGS = 3
_FARTHEST_M = 250.0  # An array that is farther from its tie was moved, or has another's.
_NEIGHBOURS, _FEWEST_ALIKE = 10, 4
_ALIKE_SHARE = 0.4  # Two strains are alike if they differ by less than this share of one.
_STRAINED_SIGMAS = 3.0
_LEAST_SIGMA_M = 4.0  # Sounds alone may bend a map by so much, however fine its ties are.
_AREA = 60  # So many arrays round one hold it in place.
_FEWEST_SHARING, _SHARING_SHARE = 6, 0.2  # of those; fewer are outvoted, and are placed anew by the rest


def strain_shifts_m(belief: Belief, present: Ints) -> Floats:
    """Return (placements, 2): how far the map may be out, either way, if one group of ties is wrong."""
    shifts_m, own = np.zeros((len(belief.placements), 2)), belief.placements[present]
    firsts = belief.ties[belief.ties["until_s"] == np.inf]
    _, rows, ties = np.intersect1d(own["array"], firsts["array"], return_indices=True)
    tested, ties = own[rows], firsts[ties]
    strains_m = (tested["state"][:, :2] - ties["prior_m"][:, :2]) @ [1, 1j]
    # An array that has moved since its tie says nothing against that of any other.
    is_tested = (tested["num_direct"] >= _TESTING_SIGHTINGS) & (np.abs(strains_m) < _FARTHEST_M)
    is_tested &= (tested["hung_s"] == -np.inf) & (
        (tested["spot"] == ties["spot"]) | (tested["from_s"] <= ties["from_s"])
    )
    if is_tested.sum() < _NEIGHBOURS:
        return shifts_m
    tree, strains_m = KDTree(tested["state"][is_tested, :2]), strains_m[is_tested]
    sigmas_m = np.maximum(ties["prior_sigma_m"][is_tested], _LEAST_SIGMA_M)
    area = tree.query(own["state"][:, :2], min(_AREA, tree.n))[1]
    common_m = _common_m(strains_m[tree.query(tree.data, _NEIGHBOURS)[1]], sigmas_m)[area]
    fewest = max(_FEWEST_SHARING, _SHARING_SHARE * area.shape[1])
    common_m *= np.count_nonzero(common_m, axis=1, keepdims=True) >= fewest
    # The map may lie anywhere between the two groups, so their strains may be opposite.
    one_m = np.take_along_axis(common_m, np.abs(common_m).argmax(axis=1)[:, None], axis=1)
    other_m = (common_m * np.sign(one_m).conj()).real.min(axis=1).clip(max=0)
    apart_m = one_m[:, 0] - np.sign(one_m[:, 0]) * other_m
    shifts_m[present] = np.column_stack([apart_m.real, apart_m.imag])
    return shifts_m


def _common_m(strains_m: Floats, sigmas_m: Floats) -> Floats:
    """Return the strain that the first of each row shares with enough of the rest, or 0."""
    alike = np.abs(strains_m - strains_m[:, :1]) <= _ALIKE_SHARE * np.abs(strains_m[:, :1])
    common_m = np.average(strains_m, axis=1, weights=alike)
    is_shared = (alike.sum(axis=1) >= _FEWEST_ALIKE) & (np.abs(common_m) > _STRAINED_SIGMAS * sigmas_m)
    return np.asarray(common_m * is_shared)
