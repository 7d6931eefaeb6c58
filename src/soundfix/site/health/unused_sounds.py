"""Why a test sound cannot be of use, and how many arrays heard it."""

import math
from collections.abc import Iterable, Sequence

import numpy as np
from scipy.spatial import KDTree

from soundfix.model.arrays import Floats, Table
from soundfix.model.earth import METRES_A_DEGREE
from soundfix.model.known_sound import KnownSound
from soundfix.model.location import Location
from soundfix.model.report import HEARTBEAT_KIND

_EARSHOT_M = 5000.0  # No horn or shot is heard from farther, even over open ground.
_HELD_S = 86400.0  # Arrays may have held their first reports for so long, until their gateway was up.
_SPEED_MPS = 340.0
_AGREEING_S = 3.0  # The reports of one sound come within this time, once each has had its travel taken off.
_USUAL_TRAVEL_S = 1.0  # This stands for that of an array with no place.
_NEAREST = 100
_ACCURACIES = 3.0  # A phone's fix is seldom out by more than so many times what it states.
_WIDEST_ELLIPSE_M = 200.0  # A vaguer event may as well be of any other sound.
LATEST_RECEIPT_S = _EARSHOT_M / _SPEED_MPS + _AGREEING_S
"""A report that comes straight from its array is received within this time of its sound."""


def travel_times_s(sound: KnownSound, arrays_lat_lon: Floats, with_unplaced: bool) -> Floats:
    """Return by array when the sound would reach it, or NaN if it is not among the nearest."""
    away_m = np.linalg.norm(
        _in_space_m(arrays_lat_lon) - _in_space_m(np.array([(sound.lat, sound.lon)])), axis=1
    )
    reach_m = np.sort(away_m[away_m <= _EARSHOT_M])[:_NEAREST].max(initial=0.0)
    others_s = np.where(np.isnan(away_m) & with_unplaced, _USUAL_TRAVEL_S, np.nan)
    return np.where(away_m <= reach_m, away_m / _SPEED_MPS, others_s)


def count_hearers(sound: KnownSound, reports: Table, travel_s: Floats) -> int:
    """Return the most arrays whose reports agree on one moment at which the sound may have been made."""
    made_s = reports["received_s"] - travel_s[reports["array"]]
    fits = (reports["kind"] != HEARTBEAT_KIND) & (
        abs(made_s - sound.time) <= sound.time_accuracy_s + _AGREEING_S
    )
    order = np.argsort(made_s[fits])
    made_s, arrays = made_s[fits][order], reports["array"][fits][order].tolist()
    stops = np.searchsorted(made_s, made_s + _AGREEING_S, "right").tolist()
    return max((len(set(arrays[start:stop])) for start, stop in enumerate(stops)), default=0)


def span_of(sound: KnownSound) -> tuple[float, float]:
    """Return the times between which an event may be of a test sound."""
    doubt_s = sound.time_accuracy_s + _AGREEING_S
    return sound.time - doubt_s, sound.time + doubt_s


def box_round(sound: KnownSound) -> tuple[float, float, float, float]:
    """Return the west, south, east and north of the ground on which an event may be of a test sound."""
    north_deg = (_reach_m(sound) + _WIDEST_ELLIPSE_M) / METRES_A_DEGREE
    east_deg = north_deg / math.cos(math.radians(sound.lat))
    west, east = ((sound.lon + side * east_deg + 180) % 360 - 180 for side in (-1, 1))
    return west, sound.lat - north_deg, east, sound.lat + north_deg


def count_locators(sound: KnownSound, events: Iterable[Location]) -> int:
    """Return the most reports by which one of these events was located at the sound's place, or else 0."""
    counts = [0]
    for event in events:
        if event.lat is not None and event.ellipse and event.ellipse.semi_major_m <= _WIDEST_ELLIPSE_M:
            here, there = _in_space_m(np.array([(sound.lat, sound.lon), (event.lat, event.lon)]))
            if math.dist(here, there) <= _reach_m(sound) + event.ellipse.semi_major_m:
                counts.append(event.heard_by or 0)
    return max(counts)


def _reach_m(sound: KnownSound) -> float:
    """Return how far from its noted place it may have been made."""
    return _ACCURACIES * sound.accuracy_m


def why_unused(sounds: Sequence[KnownSound], arrays_lat_lon: Floats, began_s: float) -> list[str | None]:
    """Return a cause for each sound, or None if none is known. `began_s` is when the first report came."""
    tree = KDTree(_in_space_m(arrays_lat_lon))

    def cause(sound: KnownSound) -> str | None:
        readings = np.array([(sound.lat, sound.lon), (sound.lon, sound.lat)])
        away_m, swapped_m = np.asarray(tree.query(_in_space_m(readings))[0])
        if len(arrays_lat_lon) and away_m > _EARSHOT_M:
            hint = ". Its latitude and longitude seem to be swapped" if swapped_m <= _EARSHOT_M else ""
            return f"the nearest array with a known place is {away_m / 1000:,.0f} km away{hint}"
        if sound.time + sound.time_accuracy_s < began_s - _HELD_S:
            return "it is dated before any array had reported"
        return None

    return list(map(cause, sounds))


def _in_space_m(lat_lon: Floats) -> Floats:
    lat, lon = np.radians(lat_lon).T
    directions = np.column_stack([np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)])
    return np.asarray(np.degrees(directions) * METRES_A_DEGREE)
