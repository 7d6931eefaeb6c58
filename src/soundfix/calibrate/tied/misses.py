"""Finds the arrays that report, but not the sounds that are made near their places.

On a busy site an unmatched report cannot be given to any one sound, so such an array has no sightings by
which a search could judge its tie.
"""

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.gate import count_spots
from soundfix.calibrate.tied.evidence import Evidence
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.tables import widened

_FEWEST_TRIALS = 15.0  # An array near so many sounds, and with as many unmatched reports, can be judged.
_LEAST_MATCHED = 0.2  # In its right place it would have matched at least this share of those sounds.
_TRIALS_MEMORY = 30.0
_SURE_HALF_RANGES = 0.75  # An array hears about nine in ten of the sounds within this range.
# Those from so many spots in a row are seldom all lost. A reboot makes a move far likelier.
_SILENT_SPOTS = 12
_SILENT_SPOTS_AFTER_REBOOT = 6
_ONE_SIDED = 0.95  # Unit bearings whose mean is longer lie within about 60°, which one ridge can hide.
_ALIVE_S = 3600.0  # An array that has sent nothing for longer may be off, or out of the radio's reach.
_AHEAD_S = 30.0  # A sound was made less than this long before it was learned from.

_SILENCE = np.dtype([("heard_s", "f8"), ("first_s", "f8"), ("last_s", "f8")])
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
        self._missed_m = dict[int, Floats]()
        """By array: the (n, 3) paths to the distinct spots that it has missed since it last matched."""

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
        paths_m = sounds["position_m"] - stations["position_m"][:, None]
        # A small gun does not carry as far as its kind does, so some array must have heard it from farther.
        reaches_m = np.zeros(len(heard.sounds) + 1)
        np.fmax.at(reaches_m, heard.matches["sound"], heard.matches["range_m"])
        sure_m = _SURE_HALF_RANGES * np.minimum(
            evidence.noise.half_range_m[sounds["kind"]], reaches_m[:-1][tried]
        )
        near, arrays = np.linalg.norm(paths_m, axis=2) < sure_m, stations["array"]
        renewed = arrays[stations["from_s"] > rows["first_s"][arrays]]
        hearers = heard.reports["array"][heard.matches["sound"] != NO_ROW]
        for array in self._missed_m.keys() & {*renewed.tolist(), *hearers.tolist()}:
            del self._missed_m[array]
        # Each miss needs a sign of life of its own, or one outage of the radio would count many times.
        is_alive = rows["heard_s"][arrays] > np.maximum(rows["last_s"][arrays], now_s - _ALIVE_S)
        deaf = dict[int, float]()
        for row in np.flatnonzero(near.any(axis=1) & is_alive & ~np.isin(arrays, hearers)).tolist():
            if (array := int(arrays[row])) not in self._missed_m:
                rows["first_s"][array] = now_s - _AHEAD_S
            rows["last_s"][array] = now_s
            missed_m = np.array([*self._missed_m.get(array, ()), paths_m[row, near[row].argmax()]])
            if count_spots(missed_m, np.zeros(len(missed_m), np.int64), 1)[0] < len(missed_m):
                continue
            self._missed_m[array] = missed_m
            least = _SILENT_SPOTS_AFTER_REBOOT if array in rebooted else _SILENT_SPOTS
            if len(missed_m) >= least and abs(np.sign(missed_m[:, :2] @ [1, 1j]).mean()) < _ONE_SIDED:
                deaf[array] = float(rows["first_s"][array])
                del self._missed_m[array]
        return deaf
