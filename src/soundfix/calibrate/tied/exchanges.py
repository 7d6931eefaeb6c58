"""Remembers which arrays stand at other arrays' ties, and gives their stations those ties.

An epoch has no table for this. It is read back from the placements that lie at a tie which is not their own.
"""

from typing import NamedTuple

import numpy as np
from scipy.spatial import KDTree
from scipy.spatial.distance import cdist

from soundfix.calibrate.tied.review import SAME_BOOT_S
from soundfix.calibrate.tied.stations import SAME_PLACE_M, matched, nearest_ties, present, unoriented
from soundfix.calibrate.tied.tie_matching import NEAR_M
from soundfix.model.arrays import Floats, Mask, Table
from soundfix.model.calibration import NO_ROW

EXCHANGED = "sounds show that its array stands at another array's tie, as when a file's names slip a row"

_AT_TIE_SIGMAS = 4.0  # A fit leaves a station so near to the tie that holds it.
_OF_THE_PLACE = [
    "region",
    "position_m",
    "position_sigma_m",
    "height_sigma_m",
    "fix_m",
    "fix_sigma_m",
    "altitude_sigma_m",
]


class _Exchange(NamedTuple):
    own_m: Floats
    """The array's own tie, or NaN. The exchange holds only while both ties stay where they were."""
    taken_m: Floats


class Exchanges:
    """`listed` is always as `stations.of_arrays` gives it, and `tied` is `Plan.tied`."""

    def __init__(self) -> None:
        self._by_start = dict[tuple[int, float], _Exchange]()

    def note(self, array: int, since_s: float, tied: Table, tie: int) -> None:
        """Have an array stand at a row of `tied` from this time on. NO_ROW only ends its later exchanges."""
        self._by_start = {
            key: each
            for key, each in self._by_start.items()
            if key[0] != array or key[1] < since_s - SAME_BOOT_S
        }
        if tie != NO_ROW:
            own_m = tied["fix_m"][(tied["array"] == array) & (tied["from_s"] <= since_s)]
            self._by_start[array, since_s] = _Exchange([np.full(3, np.nan), *own_m][-1], tied["fix_m"][tie])

    def resume(self, placements: Table, listed: Table, tied: Table) -> None:
        """Take up the exchanges of an earlier epoch."""
        before, after = matched(placements, listed)
        places_m, own = placements["position_m"][before], listed[after]
        rows = nearest_ties(tied, places_m)
        for k in np.flatnonzero((rows != NO_ROW) & ~_are_near(places_m, own["fix_m"])).tolist():
            tie, (array, from_s, until_s) = tied[rows[k]], own[["array", "from_s", "until_s"]][k].item()
            is_shared = (
                (rows == rows[k]) & (own["until_s"] >= until_s) & (own["from_s"] < until_s)
            ).sum() > 1
            if (
                np.hypot(*(places_m[k] - tie["fix_m"])[:2]) < _AT_TIE_SIGMAS * tie["fix_sigma_m"]
                and not is_shared
            ):
                self._by_start[array, from_s] = _Exchange(own["fix_m"][k].copy(), tie["fix_m"])

    def apply(self, listed: Table, tied: Table) -> None:
        """Give some stations the ties that they stand at."""
        own = listed.copy()
        starts = sorted(self._by_start)
        ties = nearest_ties(tied, np.reshape([self._by_start[key].taken_m for key in starts], (-1, 3)))
        for (array, since_s), tie in zip(starts, ties.tolist(), strict=True):
            own_m, taken_m = self._by_start[array, since_s]
            rows = (own["array"] == array) & (own["from_s"] >= since_s)
            if np.isnan(own_m[0]):
                rows &= np.isnan(own["fix_m"][:, 0])
            else:
                rows &= (own["tied_from_s"] <= since_s) & _are_near(own["fix_m"], own_m)
            listed[rows] = taken = own[rows]
            if tie != NO_ROW and not _are_near(own_m, taken_m):
                taken[_OF_THE_PLACE], taken["exchanged"] = tied[_OF_THE_PLACE][tie], True
                listed[rows] = unoriented(taken)


def restore_neighbours(old: Table, new: Table) -> None:
    """Put back at their ties the stations that were set aside round exchanges which new ties have confirmed.

    A run's end is seldom known, so right arrays beyond it were set aside too. Whoever has corrected the run
    knows where it ends, and the next burst tests those ties again.
    """
    before = old[old["exchanged"] & (old["until_s"] == np.inf)]
    after = new[present(new, int(new["array"].max(initial=0)) + 1)[before["array"]]]
    confirmed = ~after["exchanged"] & _are_near(after["fix_m"], before["fix_m"])
    if not confirmed.any():
        return
    standing = new["until_s"] == np.inf
    rows = np.flatnonzero(standing & ~new["placed"] & ~np.isnan(new["fix_m"][:, 0]))
    ties_m, others_m = new["fix_m"][rows, :2], new["position_m"][standing & new["placed"], :2]
    votes = (cdist(ties_m, before["fix_m"][:, :2]) < NEAR_M) @ np.where(confirmed, 1, -1)
    rows = rows[(votes > 0) & (KDTree(others_m).query(ties_m)[0] > SAME_PLACE_M)]
    new["anchored"][rows] = new["placed"][rows] = True
    new["position_m"][rows, :2] = new["fix_m"][rows, :2]


def _are_near(ones_m: Floats, others_m: Floats) -> Mask:
    return np.asarray(np.linalg.norm((ones_m - others_m)[..., :2], axis=-1) < SAME_PLACE_M)
