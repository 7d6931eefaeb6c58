"""How often each array makes strays, which are the detections that belong to no sound."""

import math

import numpy as np

from soundfix.model.arrays import Floats, Mask, Table
from soundfix.model.report import GUNSHOT_KIND, MAX_KINDS
from soundfix.model.tables import widened

KEPT_S = 30.0
"""A detection that no sound has claimed by this age is a stray."""
_HABIT_S = 6 * 3600.0  # the memory of each array's usual rate
_WEATHER_S = 90.0  # and that of its present one
# A surge is under way at an array with so many strays in the shorter memory, or in a site with this mean.
_SURGE_STRAYS, _SITE_SURGE_STRAYS = 3.0, 0.4
_LEAST_WATCHED_S = 5.0
_FIRST_WEIGHT_S = 1800.0  # the site's mean rate counts for as much as watching the array for this long
_FIRST_KIND_SHARE = 1 / 3  # of strays that bear any one label, at first
_FIRST_KIND_WEIGHT = 30.0  # as if so many had been seen


class Background:
    """Rain, birds and engines raise only the present rates. As usual ones they would hide shots for hours."""

    def __init__(self) -> None:
        self._usual, self._present, self._watched_s = np.zeros(0), np.zeros(0), np.zeros(0)
        """Fading counts by array, and the time for which each array has been known."""
        self._usual_kinds, self._present_kinds = np.zeros(MAX_KINDS), np.zeros(MAX_KINDS)

    @property
    def present_hz(self) -> Floats:
        """Each array's rate over the last minute or two."""
        return self._present / _WEATHER_S

    def learn(self, strays: Table, span_s: float, num_arrays: int) -> None:
        """Take the strays of a further span of time."""
        kept, lasting = math.exp(-span_s / _WEATHER_S), math.exp(-span_s / _HABIT_S)
        self._watched_s = widened(lasting * self._watched_s + span_s, num_arrays)
        self._present, self._present_kinds = (
            kept * widened(self._present, num_arrays),
            kept * self._present_kinds,
        )
        self._usual, self._usual_kinds = (
            lasting * widened(self._usual, num_arrays),
            lasting * self._usual_kinds,
        )
        if not len(strays):
            return
        np.add.at(self._present, strays["array"], 1)
        np.add.at(self._present_kinds, strays["kind"], 1)
        if self._present.clip(max=_SURGE_STRAYS).mean() <= _SITE_SURGE_STRAYS:
            calm = strays[self._present[strays["array"]] <= _SURGE_STRAYS]
            np.add.at(self._usual, calm["array"], 1)
            np.add.at(self._usual_kinds, calm["kind"], 1)

    def usual_hz(self, num_uncounted: int) -> Floats:
        """Return each array's rate in calm weather. Until it has shown one, it has the site's, taken high."""
        counted_s = (self._watched_s - KEPT_S).clip(_LEAST_WATCHED_S)
        total = self._usual.sum() + num_uncounted
        mean_hz = (total + math.sqrt(total) + 1) / counted_s.sum()
        return np.asarray((self._usual + mean_hz * _FIRST_WEIGHT_S) / (counted_s + _FIRST_WEIGHT_S))

    def share_of(self, kind: int) -> float:
        """Return the share of strays that bear a label, usually or at present, whichever is more."""
        return max(
            float(counts[kind] + _FIRST_KIND_SHARE * _FIRST_KIND_WEIGHT)
            / float(counts.sum() + _FIRST_KIND_WEIGHT)
            for counts in (self._usual_kinds, self._present_kinds)
        )

    def shots_among(self, arrays: Mask, others_hz: float) -> tuple[float, float]:
        """Return how many of some arrays' late strays were called shots, and in how long a time.

        A noise that has since grown to `others_hz` of the other labels would have taken less time over them.
        """
        counts = self._present_kinds * self._present[arrays].sum() / max(self._present.sum(), 1.0)
        num_shots = float(counts[GUNSHOT_KIND])
        return num_shots, min(float(counts.sum() - num_shots) / others_hz, _WEATHER_S)
