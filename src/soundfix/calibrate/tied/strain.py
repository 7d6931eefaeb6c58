"""What the distances by which sounds have drawn stations off their ties say of the ties' shared error.

A station's *strain* is its place less its tie's. One blunder strains one station. If neighbours are strained
alike, some ties share an error, as from a receiver on another datum, and no sound shows which side is right.
If most are strained every way, the ties are worse than they claim, or the arrays were rehung nearby.
The figures behind the limits are in journal/bugs/offset-ties-are-confirmed.md.
"""

from typing import NamedTuple

import numpy as np
from scipy.spatial import KDTree

from soundfix.model.arrays import Floats, Mask, Table

_TESTING_SIGHTINGS = 3
_FARTHEST_M = 250.0  # A station that is farther from its tie was moved, or has another's.
_NEIGHBOURS, _FEWEST_ALIKE = 10, 4
_ALIKE_SHARE = 0.4  # Two strains are alike if they differ by less than this share of one.
_STRAINED_SIGMAS = 3.0
_LEAST_SIGMA_M = 4.0  # Sounds alone may bend a map by so much, however fine its ties are.
_AREA = 60  # So many stations round one hold it in place.
_FEWEST_SHARING, _SHARING_SHARE = 6, 0.2  # of those; fewer are outvoted, and are placed anew by the rest
_LOOSE_SIGMAS = 1.8  # The median strain of honest ties is at most 1.2 sigmas.


class Strain(NamedTuple):
    """By station."""

    shifts_m: Floats
    """(n, 2): how far the map there may be out, either way, if one group of ties is wrong."""
    loose_m2: Floats
    """The variance on each axis that it owes to ties which are all looser than they claim."""


def strain_of(stations: Table, present: Mask) -> Strain:
    """Return what the `present` stations show. The others get zeros."""
    found = Strain(np.zeros((len(stations), 2)), np.zeros(len(stations)))
    strains_m = (stations["position_m"] - stations["fix_m"])[:, :2] @ [1, 1j]
    tested = present & (stations["num_direct"] >= _TESTING_SIGHTINGS) & (np.abs(strains_m) < _FARTHEST_M)
    if tested.sum() < _NEIGHBOURS:
        return found
    tree, strains_m = KDTree(stations["position_m"][tested, :2]), strains_m[tested]
    sigmas_m = np.maximum(stations["fix_sigma_m"][tested], _LEAST_SIGMA_M)
    area = tree.query(stations["position_m"][present, :2], min(_AREA, tree.n))[1]
    common_m = _common_m(strains_m[tree.query(tree.data, _NEIGHBOURS)[1]], sigmas_m)[area]
    # An array that sounds have shown to have moved says nothing against the ties of those that stayed.
    moved = (stations["from_s"] > stations["tied_from_s"])[tested][area]
    common_m *= ~moved | (moved.mean(axis=1, keepdims=True) > 1 / 2)
    fewest = max(_FEWEST_SHARING, _SHARING_SHARE * area.shape[1])
    common_m *= np.count_nonzero(common_m, axis=1, keepdims=True) >= fewest
    # The map may lie anywhere between the two groups, so their strains may be opposite.
    one_m = np.take_along_axis(common_m, np.abs(common_m).argmax(axis=1)[:, None], axis=1)
    shifts_m = one_m[:, 0] - np.sign(one_m[:, 0]) * (common_m * np.sign(one_m).conj()).real.min(axis=1).clip(
        max=0
    )
    found.shifts_m[present] = np.column_stack([shifts_m.real, shifts_m.imag])
    is_loose = np.median((np.abs(strains_m) / sigmas_m)[area], axis=1) > _LOOSE_SIGMAS
    found.loose_m2[present] = is_loose * np.median(np.abs(strains_m)[area], axis=1) ** 2 / 2

    return found


def _common_m(strains_m: Floats, sigmas_m: Floats) -> Floats:
    """Return the strain that the first of each row shares with enough of the rest, or 0."""
    alike = np.abs(strains_m - strains_m[:, :1]) <= _ALIKE_SHARE * np.abs(strains_m[:, :1])
    common_m = np.average(strains_m, axis=1, weights=alike)
    is_shared = (alike.sum(axis=1) >= _FEWEST_ALIKE) & (np.abs(common_m) > _STRAINED_SIGMAS * sigmas_m)
    return np.asarray(common_m * is_shared)
