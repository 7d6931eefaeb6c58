"""Notes the moments at which many neighbours broke a silence together, whether or not the map explains them.

A map that is wrong for a whole group of arrays finds no sounds by which to mend itself. Bursts are the
evidence against it, unless they have an innocent reading: a far sound, or clocks that were misread.
"""

import math
from typing import NamedTuple

import numpy as np

from soundfix.calibrate.estimator.belief import Belief, Sound
from soundfix.calibrate.estimator.clock_errors import runs_of
from soundfix.calibrate.estimator.detections import Window
from soundfix.calibrate.estimator.options import GroupOptions
from soundfix.calibrate.estimator.search import arrivals_of
from soundfix.calibrate.tied.receipts import Receipts
from soundfix.locate.any_source import HEARING, likeliest_source
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.tables import recast

_MOMENT_S = 8.0
_FAR_SHARE = 0.5  # A far source must fit this share of a burst's placed hearers.
_BEYOND_REACH = 1.3  # times the range of a sound's farthest direct report
_SAME_SPOT_S, _ALIKE_SHARE = 0.05, 2 / 3  # So many hearers' times agree so well for one spot.


class Burst(NamedTuple):
    time_s: float
    centre_m: Floats
    onsets: Table
    """Each hearer's first `DETECTION` row."""
    listening: Ints
    lead_variances_s2: Floats | float = 0.0
    """What receipts leave unknown of the onsets' times."""
    fitting_share: float = 0.0
    """Of its hearers, those that one source fitted by the map of its time, believed or not."""

    def share_of(self, sound: Sound) -> float:
        """Return the share of its hearers that have a direct report of a sound."""
        return float(np.isin(self.onsets["array"], sound.direct["array"]).mean())

    def sounds_among(self, sounds: list[Sound]) -> list[Sound]:
        """Return the sounds of its moment that any of its hearers heard, with the largest share first."""
        own = (each for each in sounds if abs(each.time_s - self.time_s) < _MOMENT_S and self.share_of(each))
        return sorted(own, key=self.share_of, reverse=True)

    def redated(self, receipts: Receipts) -> "Burst":
        """Return it as its hearers' clocks now date it. Those whose receipts are gone keep their dates."""
        onsets = self.onsets.copy()
        onsets["run"], times_s = runs_of(receipts, onsets), onsets["array_time_s"]
        leads_s, covariances_s2, is_known = receipts.posterior(onsets["run"], times_s[:, None])
        is_known = is_known[:, 0] & (onsets["run"] != NO_ROW)
        onsets["time_s"][is_known] = (times_s - leads_s[:, 0])[is_known]
        time_s, variances_s2 = float(np.median(onsets["time_s"])), covariances_s2[:, 0, 0].clip(0) * is_known
        return self._replace(time_s=time_s, onsets=onsets, lead_variances_s2=variances_s2)

    def unless_far(self, belief: Belief, receipts: Receipts, speed_mps: float) -> "Burst | None":
        """Return it with its `fitting_share`, unless its best source lies beyond where faults seek one."""
        rows, options = belief.rows_at(self.onsets["array"], self.time_s), belief.options.groups
        if len(onsets := self.onsets[rows != NO_ROW]) < options.smallest_group:
            return self
        found = arrivals_of(belief, onsets, belief.placements[rows[rows != NO_ROW]], np.ones(1), receipts)
        read = recast(found, HEARING)
        read["clock_sigma_s"], read["speed_mps"] = found["sigma_s"], speed_mps
        read["bearing_rad"][np.isinf(found["bearing_variance"])] = np.nan
        near, far = (likeliest_source(read, options.reach_m, is_far, True) for is_far in (False, True))
        if far.nats > near.nats and len(far.arrays) >= _FAR_SHARE * len(read):
            return None
        return self._replace(fitting_share=len(near.arrays) / len(self.onsets))

    def is_of_two_guns(self, belief: Belief) -> bool:
        """Return whether a sound fits many of its hearers, and another does too, or a group is out of reach.

        Layouts take a burst for one sound, so they would find that the second gun's hearers have been moved.
        """
        options, sounds = belief.options.groups, self.sounds_among(belief.sounds)
        if not sounds or len(sounds[0].direct) < options.burst_hearers:
            return False
        # One shot stands twice at about one place if some of its hearers' links have changed.
        others = (each for each in sounds[1:] if len(each.direct) >= options.burst_hearers)
        if any(math.dist(each.place_m, sounds[0].place_m) > belief.learned.half_range_m for each in others):
            return True

        def ranges_m(arrays: Ints) -> Floats:
            rows = np.setdiff1d(belief.rows_at(arrays, self.time_s), NO_ROW)
            return np.asarray(
                np.linalg.norm(belief.placements["state"][rows, :2] - sounds[0].place_m, axis=1)
            )

        reach_m = ranges_m(sounds[0].direct["array"]).max(initial=belief.learned.half_range_m)
        return bool(
            (ranges_m(self.onsets["array"]) > _BEYOND_REACH * reach_m).sum() >= options.smallest_group
        )


def find_burst(window: Window, centre_m: Floats, options: GroupOptions) -> Burst | None:
    """Return the window's burst, if it has one."""
    rows = window.rows[np.unique(window.rows["array"], return_index=True)[1]]
    onsets = rows[rows["clutter_hz"] < options.onset_hz]
    if len(onsets) < options.burst_hearers:
        return None
    time_s = float(np.median(onsets["time_s"]))
    onsets = onsets[np.abs(onsets["time_s"] - time_s) < options.crossing_s]
    return Burst(time_s, centre_m, onsets, window.listening) if len(onsets) >= options.burst_hearers else None


def of_distinct_spots(bursts: list[Burst]) -> list[Burst]:
    """Return each spot's newest burst. All from one spot have the same shadows and echoes, and count once."""
    return [
        one for at, one in enumerate(bursts) if not any(_are_alike(one, each) for each in bursts[at + 1 :])
    ]


def _are_alike(one: Burst, other: Burst) -> bool:
    _, rows, others = np.intersect1d(one.onsets["array"], other.onsets["array"], return_indices=True)
    if 2 * len(rows) <= max(len(one.onsets), len(other.onsets)):
        return False
    apart_s = one.onsets["time_s"][rows] - other.onsets["time_s"][others]
    return bool(np.mean(np.abs(apart_s - np.median(apart_s)) < _SAME_SPOT_S) >= _ALIKE_SHARE)
