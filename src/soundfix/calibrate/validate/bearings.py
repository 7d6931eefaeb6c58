"""What sounds that were placed by their times alone show of the rebooted arrays that heard them.

A *sighting* is one report of such a sound. Its bearing had no say in the sound's place, so it tests which way
the array faces. The times test whether the arrays still stand as they stood: an array's clock is equally
wrong for all its sounds, whereas a change of its place makes some of them early and others late.
"""

from enum import IntEnum

import numpy as np
from scipy.linalg import cho_factor, cho_solve
from scipy.spatial.transform import Rotation

from soundfix.calibrate.resect.search import DRIFT_SIGMA
from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.arrays import Floats, Mask, Table
from soundfix.model.calibration import MIRROR, clock_sigma_s
from soundfix.model.handling import REHUNG_RAD


class Facing(IntEnum):
    """Which way some arrays face, against the way that they faced before they were switched off."""

    UNTOUCHED = 0
    REHUNG = 1
    """They face roughly as they did."""
    ANY_WAY = 2
    """They were turned, or carried off, which their bearings cannot tell apart."""


SIGHTING = np.dtype(
    [
        ("id", "i8"),  # of the report
        ("sound", "i8"),  # the id of its sound's first report
        ("array", "i8"),
        ("rebooted", "?"),  # its array had a receipt clock; the others only help to place the sound
        ("time_s", "f8"),
        ("late_s", "f8"),  # against the sound's fit
        ("late_var", "f8"),  # without its clock's error
        ("offset_s", "f8"),  # of the clock that read it
        ("clock_sigma_s", "f8"),
        ("slowness", "f8", 2),  # of the sound on its way to the array, on the level, in seconds a metre
        ("toward", "f8", 3),  # the unit vector from the array to the sound
        ("doa", "f8", 3),
        ("bearing_var", "f8"),  # infinite if it has no bearing worth the name
    ]
)

_WILD_SHARE = 0.2  # of the bearings of arrays that are in place: echoes, cracks and chance reports
_LEAST_LEVEL = 0.7  # of a direction's length; steeper ones are of thunder or aircraft
# Sigmas, on each axis, of the change in an array's place among its neighbours.
_REHUNG_M = 8.0  # it may hang on the next tree
_CARRIED_M = (
    25.0,
    60.0,
)  # a crew repeats a layout elsewhere with care, or roughly; rougher ones fit no sound
_CURVATURE_S = 0.012  # the error of taking a fit's times as linear in the sound's place
# These are far wider than the errors of a sound's place and time.
_FREE_M = 300.0
_FREE_S = 1.0
_STRAY_S = 0.5  # a sigma of the lateness of an echo or a stray that is taken for a direct report
_STRAY_NATS = 3.0  # one report in twenty is such
_MOST_STRAY_SHARE = 0.125  # with more allowed, any layout would fit
_AGREEING_RAD = np.radians(25.0)  # two sightings of one heading differ by their errors and an unknown tilt
_UPRIGHT_WEIGHT = 0.3  # in sightings; an array is hung within about 20 degrees of level


def sightings_of(heard: Association, working_map: WorkingMap, rebooted: Mask) -> Table:
    """Return a `SIGHTING` for each report. All must have sounds. `rebooted` is by array."""
    reports, matches = heard.reports, heard.matches
    placements, sounds = working_map.placements[heard.placements(working_map)], heard.sounds[matches["sound"]]
    clocks, path_m = working_map.clocks[matches["clock"]], sounds["position_m"] - placements["position_m"]
    first_ids = np.full(len(heard.sounds), np.iinfo(np.int64).max)
    np.minimum.at(first_ids, matches["sound"], reports["id"])
    seen, (late_sigma_s, azimuth_rad, _) = np.zeros(len(reports), SIGHTING), heard.sigmas(working_map)
    seen["id"], seen["sound"], seen["array"] = reports["id"], first_ids[matches["sound"]], reports["array"]
    seen["rebooted"], seen["time_s"] = rebooted[reports["array"]], sounds["time_s"]
    seen["late_s"], seen["late_var"] = matches["residual"][:, 0], late_sigma_s**2 + _CURVATURE_S**2
    seen["offset_s"], seen["clock_sigma_s"] = (
        clocks["offset_s"],
        clock_sigma_s(clocks, reports["array_time_s"]),
    )
    range_m = np.linalg.norm(path_m, axis=1).clip(1)
    seen["toward"], seen["doa"] = path_m / range_m[:, None], reports["doa"]
    seen["slowness"] = seen["toward"][:, :2] / working_map.regions["speed_mps"][sounds["region"], None]
    variance = azimuth_rad**2 + np.trace(sounds["covariance_m2"], axis1=1, axis2=2) / 2 / range_m**2
    level = np.hypot(reports["doa"][:, 0], reports["doa"][:, 1]) > _LEAST_LEVEL
    seen["bearing_var"] = np.where((reports["reliability"] > 0) & level & (variance < 1), variance, np.inf)
    return seen


def bearing_nats(seen: Table, placements: Table) -> Floats:
    """Return (sightings, facings): the log-likelihood of each bearing, against that of any bearing."""
    variance = seen["bearing_var"] + placements["heading_sigma_rad"] ** 2
    told, nats = np.isfinite(variance), np.zeros((len(seen), len(Facing)))
    turns_rad = _turns_rad(seen, placements["frame_from_array"])[told]
    for facing, doubt_rad in ((Facing.UNTOUCHED, 0.0), (Facing.REHUNG, REHUNG_RAD)):
        whole = variance[told] + doubt_rad**2
        ratio = np.sqrt(2 * np.pi / whole) * np.exp(-(turns_rad**2) / whole / 2)
        nats[told, facing] = np.log(_WILD_SHARE + (1 - _WILD_SHARE) * ratio)
    return nats


def layout_nats(seen: Table) -> float:
    """Return the log-likelihood ratio of some sightings' times, that the arrays stand as they stood.

    Each sound's place and time, each clock's error and each change of place is integrated out.
    """
    same_array, same_sound = (seen[name][:, None] == seen[name] for name in ("array", "sound"))
    along = seen["slowness"] @ seen["slowness"].T
    # A clock that was read again, or that has run on, no longer has quite the same error.
    apart_s2 = np.subtract.outer(seen["offset_s"], seen["offset_s"]) ** 2
    apart_s2 += (DRIFT_SIGMA * np.subtract.outer(seen["time_s"], seen["time_s"])) ** 2
    clocks = np.outer(seen["clock_sigma_s"], seen["clock_sigma_s"])
    clocks *= np.exp(-apart_s2 / (2 * seen["clock_sigma_s"].max() ** 2))
    covariance = (
        np.diag(seen["late_var"]) + same_array * clocks + same_sound * (_FREE_M**2 * along + _FREE_S**2)
    )
    moves = same_array * along * np.outer(seen["rebooted"], seen["rebooted"])
    stayed, *carried = (
        _log_density(seen["late_s"], covariance + sigma_m**2 * moves) for sigma_m in (_REHUNG_M, *_CARRIED_M)
    )
    return stayed - max(carried)


def measure_axes(seen: Table, old_axes: Floats, least_agreeing: int) -> Floats | None:
    """Return the `frame_from_array` on which most of one array's sightings agree, if enough do."""
    # The array is taken to be the same way up as before, and of the same hand, but its old tilt is gone.
    hand = MIRROR if np.linalg.det(old_axes) < 0 else np.ones(3)
    top = np.array([0.0, 0.0, np.copysign(1.0, old_axes[2, 2])])
    seen = seen[np.isfinite(seen["bearing_var"])]
    turns_rad = _turns_rad(seen, np.diag(hand * [1.0, top[2], top[2]]))
    agree = np.abs(np.angle(np.exp(1j * np.subtract.outer(turns_rad, turns_rad)))) < _AGREEING_RAD
    if not len(seen) or (chosen := agree[agree.sum(axis=1).argmax()]).sum() < least_agreeing:
        return None
    if 2 * chosen.sum() <= len(seen):
        return None
    weights = 1 / (1 + seen["bearing_var"][chosen] / np.median(seen["bearing_var"][chosen]))
    turn = Rotation.align_vectors(
        [*seen["toward"][chosen], [0.0, 0.0, 1.0]],
        [*seen["doa"][chosen] * hand, top],
        [*2 * weights, _UPRIGHT_WEIGHT],
    )[0]
    return np.asarray(turn.as_matrix() * hand)


def _turns_rad(seen: Table, frame_from_array: Floats) -> Floats:
    """Return the angle on the level from each reported direction, by these axes, to its sound."""
    bearing = np.matvec(frame_from_array, seen["doa"])[:, :2] @ [1, 1j]
    return np.asarray(np.angle(seen["toward"][:, :2] @ [1, 1j] * bearing.conj()))


def _log_density(late_s: Floats, covariance: Floats) -> float:
    """Return a normal log density, up to a constant, with the worst few values taken for strays."""
    factor = cho_factor(covariance)
    precision = cho_solve(factor, np.eye(len(late_s)))
    nats = -late_s @ precision @ late_s / 2 - np.log(factor[0].diagonal()).sum()
    for _ in range(int(_MOST_STRAY_SHARE * len(late_s))):
        # Adding a stray's variance to one value changes the precision by a matrix of rank one.
        widening = 1 + _STRAY_S**2 * precision.diagonal()
        gains = ((_STRAY_S * precision @ late_s) ** 2 / widening - np.log(widening)) / 2 - _STRAY_NATS
        if gains[worst := gains.argmax()] < 0:
            break
        nats += gains[worst]
        precision -= _STRAY_S**2 / widening[worst] * np.outer(precision[worst], precision[worst])
    return float(nats)
