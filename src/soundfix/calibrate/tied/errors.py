"""A sighting's three errors and their slopes, and how far it is to be trusted."""

from typing import NamedTuple

import numpy as np

from soundfix.calibrate.tied.evidence import AZIMUTH, ELEVATION, TIME, Evidence
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import has_heading
from soundfix.model.jit import compiled
from soundfix.model.measurement import (
    aim,
    angle_by_sound,
    angle_by_turn,
    angle_by_wind,
    read_direction,
    time_by_air,
    time_by_sound,
    trace,
    travel_s,
)
from soundfix.model.vectors import top_of, turned, vector

SOUND_TERMS = 7
"""A sound's unknowns: x, y, z, its time, the speed of sound, and the wind along x and y."""
ABSENT = 1e6
"""The variance of an angle that was not measured, in square radians."""
LEAST_WEIGHT = 1e-4
"""A sighting with this weight has no say."""

_NEAREST_M = 10.0  # Closer than this, a direction is lost in the errors of both places.
_DOF = 4.0  # of the Student-t law of direct reports, as in `model.noise`
_T_PEAK = 0.375  # that law's density at its centre
_INDIRECT_SHARE = 0.12  # of an array's first reports of sounds, those that are echoes or strays
_ECHO_DELAY_S = 0.4  # An echo is typically this much late.
_STRAY_SHARE = 0.2  # of the indirect reports, those that may come at any time within `_STRAY_SPAN_S`
_MISDATED_S = 6.0  # No sound is heard for so long after it was made.
_STRAY_SPAN_S = 4.0
_WILD_SHARE = 0.05  # of direct reports, those whose direction says nothing


class Errors(NamedTuple):
    """Predictions less reports, by `TIME`, `AZIMUTH` and `ELEVATION`. The time is read by its lead alone."""

    errors: Floats
    by_sound: Floats
    """(n, 3, SOUND_TERMS). The slopes by the station's position are the opposite of the first three."""
    by_turn: Floats
    """(n, 3, 3): by a small turn of the station about each of the frame's axes."""


def compare(evidence: Evidence, rows: Ints) -> Errors:
    """Return the errors of some sightings as their stations and sounds stand, and note their noise."""
    seen, count = evidence.seen, len(rows)
    found = Errors(np.zeros((count, 3)), np.zeros((count, 3, SOUND_TERMS)), np.zeros((count, 3, 3)))
    ranges_m, worths = np.zeros(count), np.zeros(count)
    _compare(evidence.stations, evidence.sounds, seen, rows, *found, ranges_m, worths)
    stations, kinds = seen["station"][rows], evidence.sounds["kind"][seen["sound"][rows]]
    scales = evidence.stations["direction_scale"][stations]
    sigmas = evidence.noise.sigmas(
        seen["reliability"][rows], kinds, ranges_m, np.where(scales > 0, scales, 1.0)
    )
    noise = np.square(np.column_stack(sigmas))
    noise[:, ELEVATION] /= worths + 1 / ABSENT
    noise[~has_heading(evidence.stations)[stations], AZIMUTH:] = ABSENT
    seen["noise"][rows] = np.minimum(noise, ABSENT)
    return found


def forget_misdated(evidence: Evidence) -> None:
    """Drop the sightings whose times no place, lag or echo could explain. A fit would move arrays to suit."""
    rows = np.flatnonzero(evidence.stations["placed"][evidence.seen["station"]])
    kept = np.ones(len(evidence.seen), bool)
    kept[rows] = np.abs(compare(evidence, rows).errors[:, TIME]) < _MISDATED_S
    evidence.keep(kept)


def reweigh(seen: Table, rows: Ints) -> None:
    """Judge some sightings by what the other reports predict of them, and move their weights that way."""
    surprise = seen["surprise"][rows]
    variance = seen["noise"][rows] + seen["station_variance"][rows] + seen["sound_variance"][rows]
    squares = surprise**2 / variance
    # An azimuth that is vaguer than a radian is no better than chance, and no worse.
    pointing = 2 * np.pi * _student(surprise[:, AZIMUTH], variance[:, AZIMUTH])
    pointing = np.where(variance[:, AZIMUTH] < 1, pointing, 1.0) * (1 - _WILD_SHARE)
    direct, indirect = time_densities(surprise[:, TIME], variance[:, TIME])
    direct *= pointing + _WILD_SHARE
    seen["direct"][rows] = chance = direct / (direct + indirect)
    seen["aimed"][rows] = aimed = chance * pointing / (pointing + _WILD_SHARE)
    weights = np.column_stack([chance, aimed, aimed]) * np.minimum((_DOF + 1) / (_DOF + squares), 1.0)
    # Two sightings that contradict each other would otherwise be dropped and taken back together, in turn.
    seen["weight"][rows] = np.maximum((2 * weights + seen["weight"][rows]) / 3, LEAST_WEIGHT)


def time_densities(errors_s: Floats, variances_s2: Floats) -> tuple[Floats, Floats]:
    """Return the densities of these errors of time for direct reports and for others, times their shares."""
    late_s, blur_s = -errors_s, np.sqrt(variances_s2)
    echo = (late_s > -blur_s) * np.exp(-late_s.clip(0) / _ECHO_DELAY_S) / (_ECHO_DELAY_S + blur_s)
    indirect = (1 - _STRAY_SHARE) * echo + _STRAY_SHARE / _STRAY_SPAN_S
    return (1 - _INDIRECT_SHARE) * _student(errors_s, variances_s2), _INDIRECT_SHARE * indirect


def _student(errors: Floats, variances: Floats) -> Floats:
    return np.asarray(_T_PEAK / np.sqrt(variances) * (1 + errors**2 / variances / _DOF) ** (-(_DOF + 1) / 2))


@compiled
def _compare(
    stations: Table,
    sounds: Table,
    seen: Table,
    rows: Ints,
    errors: Floats,
    by_sound: Floats,
    by_turn: Floats,
    ranges_m: Floats,
    worths: Floats,
) -> None:
    for i in range(len(rows)):
        sighting = seen[rows[i]]
        station, sound = stations[sighting["station"]], sounds[sighting["sound"]]
        here, there, air = station["position_m"], sound["position_m"], sound["air_mps"].astype(np.float64)
        path = trace((there[0] - here[0], there[1] - here[1], there[2] - here[2]), air[0], air[1:])
        ranges_m[i] = path.range_m
        errors[i, TIME] = sound["time_s"] - sighting["array_time_s"] + sighting["lead_s"] + travel_s(path)
        by_sound[i, TIME, :3], by_sound[i, TIME, 3] = time_by_sound(path), 1.0
        by_sound[i, TIME, 4:] = time_by_air(path)
        if not sighting["reliability"] > 0:
            continue
        turn = station["frame_from_array"]
        aimed = aim(
            path, read_direction(turned(turn, vector(sighting["doa"])), top_of(turn), station["sensing"])
        )
        worths[i] = aimed.elevation_worth
        for part, angle in ((AZIMUTH, aimed.azimuth), (ELEVATION, aimed.elevation)):
            errors[i, part], by_turn[i, part] = angle.error_rad, angle_by_turn(path, angle)
            by_sound[i, part, :3] = angle_by_sound(path, angle, _NEAREST_M)
            by_sound[i, part, 5:] = angle_by_wind(path, angle)
