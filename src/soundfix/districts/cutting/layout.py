"""What is known of which arrays are near each other."""

import numpy as np
from scipy.spatial import KDTree

from soundfix.districts.cutting.bisection import across_shortest_cut, bisected
from soundfix.districts.cutting.places import are_known, spaces
from soundfix.districts.plan import NO_DISTRICT
from soundfix.model.arrays import Floats, Ints, Mask

# An array is astray if it has at least the fewest neighbours, and none of the nearest shares its home.
_FEWEST_NEIGHBOURS = 3
_NEIGHBOURS = 16
_MARGIN_SLACK = 0.15  # A margin stays as it is while its width is right to this share.


class Layout:
    """The places of a site's arrays, as (arrays, 3) points of `places`."""

    def __init__(self, points_m: Floats, margin_m: float) -> None:
        self._points_m = points_m
        self._margin_m = margin_m
        self._space = spaces(points_m)
        self.known: Mask = are_known(points_m)
        """Which arrays can be given a district."""

    def housed(self, home: Ints) -> Ints:
        """Return the homes, where each array that has none, or is astray, has taken its nearest array's."""
        home = home.copy()
        hosts, arrays = np.flatnonzero(self.known & (home != NO_DISTRICT)), np.flatnonzero(self.known)
        if len(hosts) <= _NEIGHBOURS:
            return home
        tree = KDTree(self._points_m[hosts])
        nearest = tree.query(self._points_m[arrays], _NEIGHBOURS + 1, distance_upper_bound=self._margin_m)[1]
        theirs = np.append(home[hosts], NO_DISTRICT)[nearest]
        astray = (theirs[:, 1:] != home[arrays, None]).all(axis=1) & (
            theirs[:, _FEWEST_NEIGHBOURS] != NO_DISTRICT
        )
        home[arrays] = np.select([home[arrays] == NO_DISTRICT, astray], theirs.T[:2], home[arrays])
        return home

    def pieces(self, arrays: Ints, count: int) -> list[Ints]:
        """Cut some arrays into so many compact pieces. Those of which nothing is known are left out."""
        arrays = arrays[self.known[arrays]]
        return bisected(
            arrays,
            min(count, len(arrays)),
            lambda some, share: across_shortest_cut(self._points_m[some], share),
        )

    def margin(self, own: Ints, old: Ints) -> Ints:
        """Return the margin of a district with these arrays, which is its old one if that is near enough."""
        old = np.setdiff1d(old, own)
        placed = own[self.known[own]]
        if not len(placed):
            return old
        widest_m, own_m = (1 + _MARGIN_SLACK) * self._margin_m, self._points_m[placed]
        others = np.arange(len(self._points_m))
        for axis_m, low_m, high_m in zip(self._points_m.T, own_m.min(axis=0), own_m.max(axis=0), strict=True):
            others = others[np.abs(axis_m[others] - (low_m + high_m) / 2) <= (high_m - low_m) / 2 + widest_m]
        others = np.setdiff1d(others, own)
        away_m = KDTree(own_m).query(self._points_m[others], distance_upper_bound=widest_m)[0]
        is_measured = self._space[old] == np.bincount(self._space[placed]).argmax()
        kept = old[~is_measured | np.isin(old, others[away_m <= widest_m])]
        needed = others[away_m <= (1 - _MARGIN_SLACK) * self._margin_m]
        if len(kept) == len(old) and np.isin(needed, old).all():
            return old
        return np.union1d(kept, others[away_m <= self._margin_m])
