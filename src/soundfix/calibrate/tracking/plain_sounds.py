"""Finds the sounds that a settled map makes plain, for about a twentieth of what association costs.

A *plain* sound is one that many arrays reported where and when the map says. Its first report and one of a
neighbour give a place, and the other neighbours' reports then fit that or not. No rival is weighed, and
nothing is made of echoes, cracks or lasting sources. So the reports that are left say little of their arrays.
"""

from typing import NamedTuple

import numpy as np

from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.calibrate.tracking.plain_fit import LISTENER, NEIGHBOURS, Laws
from soundfix.calibrate.tracking.plain_search import MISS, MOMENT_S, find_sounds
from soundfix.locate.batch import MATCH, SOUND
from soundfix.model.arrays import Floats, Mask, Table
from soundfix.model.calibration import NO_ROW, clock_sigma_s
from soundfix.model.tables import renumbering, rows_of

_SURGE_NEIGHBOURS = 9
_LEFT_OVER = 0.6  # For each report of a plain sound, a crowd has up to so many echoes and reports of others.


class Tried(NamedTuple):
    """Plain sounds, and the `MISS` rows of those sounds."""

    heard: Association
    misses: Table

    def settled(self, received_s: float, excused: Mask) -> "Tried":
        """Return the sounds that had begun by this time, with only their reports. Some arrays are excused."""
        heard, misses = self
        chosen = heard.settled(received_s) & (heard.matches["sound"] != NO_ROW)
        numbers = renumbering(np.bincount(heard.matches["sound"][chosen], minlength=len(heard.sounds)) > 0)
        misses = misses.compress((numbers[misses["sound"]] != NO_ROW) & ~excused[misses["array"]])
        misses["sound"] = numbers[misses["sound"]]
        return Tried(heard.part(chosen), misses)


class PlainSounds:
    """Keeps each array's neighbours for as long as the map stays as it is."""

    def __init__(self, working_map: WorkingMap) -> None:
        self._working_map, self._places = working_map, b""
        self._neighbours = np.zeros((0, NEIGHBOURS), np.int64)
        """By array: itself and then the nearest others of its frame, filled up with NO_ROW."""

    def find(self, reports: Table) -> Tried:
        """Return the plain sounds among `REPORT` rows."""
        working_map, matches = self._working_map, np.zeros(len(reports), MATCH)
        matches["id"], matches["sound"] = reports["id"], NO_ROW
        clocks, time_s = working_map.read(reports)
        matches["clock"], matches["site_time_s"] = clocks, time_s
        rows = np.flatnonzero((clocks != NO_ROW) & (clocks == working_map.arrays["clock"][reports["array"]]))
        if not len(rows):
            return Tried(Association(reports, matches, np.zeros(0, SOUND)), np.zeros(0, MISS))
        rows, noise = rows[np.argsort(time_s[rows], kind="stable")], working_map.calibration.noise
        self._find_neighbours()
        laws = Laws._make(np.asarray(getattr(noise, name), float)[()] for name in Laws._fields)
        listeners = self._listeners(float(time_s[rows[-1]]))
        sounds, misses = find_sounds(
            reports, rows, listeners, self._neighbours, working_map.regions, laws, matches
        )
        matches["surge_hz"] = self._surges_hz(reports, matches)[reports["array"]]
        return Tried(Association(reports, matches, sounds), misses)

    def _find_neighbours(self) -> None:
        working_map, rows = self._working_map, self._working_map.arrays["placement"]
        frames = working_map.frame_of_arrays()
        places = frames.tobytes() + working_map.placements["position_m"][rows].tobytes()
        if places != self._places:
            placed = np.flatnonzero(rows != NO_ROW)
            nearest = working_map.nearest(placed, placed, NEIGHBOURS)
            nearest[frames[nearest] != frames[placed, None]] = NO_ROW
            self._places, self._neighbours = places, np.full((len(rows), NEIGHBOURS), NO_ROW)
            self._neighbours[placed, : nearest.shape[1]] = nearest

    def _listeners(self, time_s: float) -> Table:
        working_map = self._working_map
        placements = rows_of(working_map.placements, working_map.arrays["placement"])
        clocks = rows_of(working_map.clocks, working_map.arrays["clock"])
        listeners = np.zeros(len(placements), LISTENER)
        for name in ("position_m", "frame_from_array", "sensing", "region"):
            listeners[name] = placements[name]
        for name in ("direction_scale", "range_scale"):
            listeners[name] = np.where(placements[name], placements[name], 1.0)
        misplaced_s = placements["position_sigma_m"] / working_map.regions["speed_mps"][placements["region"]]
        sigma_s = np.hypot(clock_sigma_s(clocks, time_s + clocks["offset_s"]), misplaced_s)
        sigmas = (
            sigma_s,
            placements["heading_sigma_rad"],
            placements["tilt_sigma_rad"],
            placements["height_sigma_m"],
        )
        listeners["variance"] = np.column_stack(sigmas) ** 2
        return listeners

    def _surges_hz(self, reports: Table, matches: Table) -> Floats:
        """Return, by array, how far the strays of its neighbourhood are over their usual rate."""
        working_map = self._working_map
        counts = np.where(matches["sound"] == NO_ROW, 1.0, -_LEFT_OVER)
        strays = np.bincount(reports["array"], counts, len(working_map.arrays))
        usual_hz = working_map.placements["clutter_hz"][working_map.arrays["placement"]]
        excess_hz = strays / max(float(np.ptp(reports["received_s"])), MOMENT_S) - usual_hz
        return np.asarray(
            np.append(excess_hz, 0.0)[self._neighbours[:, :_SURGE_NEIGHBOURS]].mean(axis=1).clip(0)
        )
