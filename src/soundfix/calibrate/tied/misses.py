"""Finds the arrays that report, but not the sounds that are made near their places.

On a busy site an unmatched report cannot be given to any one sound, so such an array has no sightings by
which a search could judge its tie.
"""

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.state.association import Association
from soundfix.calibrate.tied.evidence import Evidence
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.tables import widened

_FEWEST_TRIALS = 15.0  # An array near so many sounds, and with as many unmatched reports, can be judged.
_LEAST_MATCHED = 0.2  # In its right place it would have matched at least this share of those sounds.
_TRIALS_MEMORY = 30.0
_SURE_HALF_RANGES = 0.75  # An array hears about nine in ten of the sounds within this range.
# So many of those in a row are seldom all lost on the radio. A reboot makes a move far likelier.
_SILENT_SOUNDS = 12
_SILENT_SOUNDS_AFTER_REBOOT = 6
_ALIVE_S = 3600.0  # An array that has sent nothing for longer may be off, or out of the radio's reach.
_AHEAD_S = 30.0  # A sound was made less than this long before it was learned from.

_SILENCE = np.dtype([("heard_s", "f8"), ("count", "i8"), ("first_s", "f8"), ("last_s", "f8")])
_COUNTS = np.dtype([("trials", "f8"), ("matched", "f8"), ("unmatched", "f8")])


class Misses:
    """Fading counts, by array."""

    def __init__(self) -> None:
        self._counts = np.zeros(0, _COUNTS)

    def misplaced(self, heard: Association, tried: Mask, placements: Table, range_m: float) -> Ints:
        """Count the `tried` sounds within this range of present placements, and return the arrays that fail.

        Each spot should be tried once, since its paths' errors repeat. An array that fails begins afresh.
        """
        arrays, sound = heard.reports["array"], heard.matches["sound"]
        size = int(max(len(self._counts), arrays.max(initial=0) + 1, placements["array"].max() + 1))
        news = np.zeros(size, _COUNTS)
        tree = KDTree(heard.sounds["position_m"][tried])
        news["trials"][placements["array"]] = tree.query_ball_point(
            placements["position_m"], range_m, return_length=True
        )
        near = np.append(tried, False)[sound] & (heard.matches["range_m"] < range_m)
        news["matched"] = np.bincount(arrays, near, size)
        news["unmatched"] = np.bincount(arrays, (sound == NO_ROW) & (heard.matches["clock"] != NO_ROW), size)
        counts = self._counts = widened(self._counts, size)
        for name in _COUNTS.names or ():
            counts[name] = counts[name] * np.exp(-news["trials"] / _TRIALS_MEMORY) + news[name]
        failed = np.minimum(counts["trials"], counts["unmatched"]) >= _FEWEST_TRIALS
        failed &= counts["matched"] < _LEAST_MATCHED * counts["trials"]
        counts[failed] = 0
        return np.flatnonzero(failed)


class Silences:
    """Counts the sounds in a row that each array should have reported. One that was carried off has none."""

    def __init__(self) -> None:
        self._rows = np.zeros(0, _SILENCE)

    def observe(self, reports: Table) -> None:
        """Take every report, since heartbeats show that an array is alive."""
        self._rows = widened(self._rows, max(len(self._rows), int(reports["array"].max()) + 1))
        self._rows["heard_s"][reports["array"]] = reports["received_s"]

    def deaf(
        self, heard: Association, tried: Mask, evidence: Evidence, rebooted: list[int], now_s: float
    ) -> dict[int, float]:
        """Count the `tried` sounds. Return the arrays that have missed too many, and since when."""
        stations, sounds = evidence.stations, heard.sounds[tried]
        rows = self._rows = widened(self._rows, max(len(self._rows), int(stations["array"].max()) + 1))
        stations = stations[
            stations["placed"] & (stations["until_s"] == np.inf) & (stations["num_direct"] > 0)
        ]
        ranges_m = np.linalg.norm(stations["position_m"][:, None] - sounds["position_m"], axis=2)
        near = (ranges_m < _SURE_HALF_RANGES * evidence.noise.half_range_m[sounds["kind"]]).any(axis=1)
        arrays = stations["array"][near]
        rows["count"][stations["array"][stations["from_s"] > rows["first_s"][stations["array"]]]] = 0
        # Each miss needs a sign of life of its own, or one outage of the radio would count many times.
        arrays = arrays[rows["heard_s"][arrays] > np.maximum(rows["last_s"][arrays], now_s - _ALIVE_S)]
        rows["first_s"][arrays[rows["count"][arrays] == 0]] = now_s - _AHEAD_S
        rows["last_s"][arrays] = now_s
        rows["count"][arrays] += 1
        rows["count"][heard.reports["array"][heard.matches["sound"] != NO_ROW]] = 0
        least = np.where(np.isin(arrays, rebooted), _SILENT_SOUNDS_AFTER_REBOOT, _SILENT_SOUNDS)
        deaf = arrays[rows["count"][arrays] >= least]
        rows["count"][deaf] = 0
        return dict(zip(deaf.tolist(), rows["first_s"][deaf].tolist(), strict=True))
