"""What an array makes of a wavefront: whether it reports, the direction, and the stamps.

From `detect` on, rows are sorted by array and then by time.
"""

from dataclasses import dataclass

import numpy as np
from numpy.random import Generator
from scipy.spatial.transform import Rotation

from .acoustics import HEARTBEAT, PATH_BEND_RAD, Arrivals, faintness, unit
from .faults import Hardware
from .fleet import Fleet
from .scenarios import Bools, Character, Floats, Ints
from .sounds import HORN, OTHER

# A tetrahedron, flattened so that elevation is the weaker angle. The unit is its half width.
MICROPHONES = np.array([[1, 1, 1], [1, -1, -1], [-1, 1, -1], [-1, -1, 1]]) * [1, 1, 0.6]
BUILD_ERROR = 0.015  # of each microphone's place, in the same unit
HOUSING_RAD = np.radians(0.6)  # an azimuth error that turns with the array, twice a circle
DEAD_TIME_S = (0.05, 0.14)
REBOOT_DEAF_S = (2.0, 6.0)
MAX_OFFSET_S = 3.0
MAX_DRIFT = 20e-6
FIRMWARE_SPEED_MPS = 343.0


@dataclass(frozen=True)
class Bearings:
    """Directions in the array's own frame. They mean nothing where `reliability` is 0."""

    doa: Floats
    reliability: Floats
    sigma_azimuth_rad: Floats
    sigma_elevation_rad: Floats


@dataclass(frozen=True)
class Stamps:
    """The counters and the clock reading on each report."""

    boot: Ints
    seq: Ints
    clock_s: Floats


def heartbeats(fleet: Fleet, period_s: float, end_s: float, rng: Generator) -> Arrivals:
    """A beat for every placement through the whole world; `detect` keeps those in force."""
    beats_s = np.arange(0, end_s - period_s, period_s)
    time_s = (rng.uniform(0, period_s, (len(fleet.names), 1)) + beats_s)[fleet.array].ravel()
    count = len(time_s)
    placement = np.repeat(np.arange(len(fleet.array)), len(beats_s))
    toward = np.tile([1.0, 0, 0], (count, 1))
    return Arrivals.sourceless(placement, HEARTBEAT, np.full(count, OTHER), time_s, toward, np.zeros(count))


def detect(arrivals: Arrivals, fleet: Fleet, deafness: float, rng: Generator) -> Arrivals:
    """Keep what finds its array in place, running, and out of its dead time."""
    time_s, placement = arrivals.time_s, arrivals.placement
    array = fleet.array[placement]
    awake = (time_s >= fleet.from_s[placement]) & (time_s < fleet.until_s[placement])
    for change in fleet.changes:
        if change.what == "reboot":
            # A reboot's time is when the array is up again.
            down = time_s > change.time_s - (change.off_s or rng.uniform(*REBOOT_DEAF_S))
            awake &= ~((array == change.array) & down & (time_s < change.time_s))
    order = np.lexsort((time_s, array))
    arrivals = arrivals.take(order[awake[order]])
    return arrivals.take(_outside_dead_time(arrivals, fleet, deafness, rng))


def _outside_dead_time(arrivals: Arrivals, fleet: Fleet, deafness: float, rng: Generator) -> Bools:
    dead_s = (deafness * rng.uniform(*DEAD_TIME_S, len(fleet.names))).tolist()
    ready_s = [-np.inf] * len(fleet.names)
    arrays, times_s = fleet.array[arrivals.placement].tolist(), arrivals.time_s.tolist()
    kept = arrivals.path == HEARTBEAT
    for row in np.flatnonzero(~kept).tolist():
        array = arrays[row]
        if times_s[row] >= ready_s[array]:
            kept[row] = True
            ready_s[array] = times_s[row] + dead_s[array]
    return np.asarray(kept)


def bearings(
    heard: Arrivals, fleet: Fleet, character: Character, hardware: Hardware, speed_mps: Floats, rng: Generator
) -> Bearings:
    """Fit a plane wave to four noisy delays, as firmware that trusts the drawing would."""
    array, arrays = fleet.array[heard.placement], len(fleet.names)
    count, faint = len(array), faintness(heard.margin_db)
    true = Rotation.from_quat(fleet.map_from_array[heard.placement]).inv().apply(heard.toward)
    built = MICROPHONES + rng.normal(0, BUILD_ERROR, (arrays, 4, 3))
    built[hardware.flat, :, 2] -= MICROPHONES[:, 2]
    sigma_rad = character.direction_noise_rad * (0.6 + 1.3 * faint)
    sigma_rad *= rng.lognormal(0, 0.2, arrays)[array]
    sigma_rad *= np.where(rng.random(count) < 0.12, 2.2, 1.0)  # a reverberant moment
    # The fit averages four microphones, which halves the noise of one.
    lead = np.einsum("nmk,nk->nm", built[array], true)
    lead += 2 * sigma_rad[:, None] * rng.normal(size=(count, 4))
    slipped = np.flatnonzero(rng.random(count) < 0.01 + 0.06 * faint)
    wrong_peak = rng.choice([-1, 1], len(slipped)) * rng.uniform(0.6, 2.5, len(slipped))
    lead[slipped, rng.integers(4, size=len(slipped))] += wrong_peak
    fitted, flat = lead @ np.linalg.pinv(MICROPHONES).T, hardware.flat[array]
    fitted[flat] = _from_a_plane(fitted[flat, :2], hardware.folds[array[flat]], speed_mps[flat])
    doa = unit(fitted)
    azimuth_rad = np.arctan2(doa[:, 1], doa[:, 0]) + rng.uniform(0, np.pi, arrays)[array]
    doa[:, :2] += (HOUSING_RAD * np.sin(2 * azimuth_rad))[:, None] * doa[:, [1, 0]] * [-1, 1]
    felt_rad = sigma_rad.copy()
    felt_rad[slipped] *= 1.8
    reliability = _reliability(felt_rad / character.direction_noise_rad, array, character, rng)
    reliability[rng.random(count) < 0.03 * faint] = 0
    fixed_rad = np.sqrt(PATH_BEND_RAD**2 + HOUSING_RAD**2 / 2 + BUILD_ERROR**2 / 4)
    fixed_rad = np.hypot(fixed_rad, heard.blur_rad)
    return Bearings(
        unit(doa) * hardware.axes,
        reliability,
        np.where(reliability > 0, np.hypot(sigma_rad, fixed_rad), np.pi),
        np.where((reliability > 0) & ~flat, np.hypot(sigma_rad / MICROPHONES[0, 2], fixed_rad), np.pi),
    )


def _from_a_plane(in_plane: Floats, folds: Bools, speed_mps: Floats) -> Floats:
    """A flat array measures only the part of a direction that lies in its plane.

    Firmware that folds takes the rest of a unit vector to point up. Near the plane, that
    magnifies both the noise and the error in the speed of sound that it assumes.
    """
    in_plane = in_plane * (FIRMWARE_SPEED_MPS / speed_mps)[:, None]
    up = np.sqrt(np.maximum(1 - (in_plane**2).sum(axis=1), 0))
    return np.column_stack([in_plane, up * folds])


def _reliability(noise: Floats, array: Ints, character: Character, rng: Generator) -> Floats:
    """A loose hint of the noise, on a scale that depends on the firmware and on the array."""
    shift, gain = rng.normal([0.5, 1.6], [0.5, 0.3], (array.max(initial=0) + 1, 2))[array].T
    score = 1 / (1 + np.exp(gain * np.log(noise) - shift + rng.normal(0, 0.7, len(noise))))
    crowded_at_the_top, mostly_low, five_steps = 0.7 + 0.3 * score, score**2, np.ceil(5 * score) / 5
    styles = (five_steps, mostly_low, crowded_at_the_top)
    return np.asarray(np.maximum(styles[character.reliability_style], 0.01))


def labels(heard: Arrivals, character: Character, rng: Generator) -> Ints:
    """The detector's kinds. Faint sounds are mistaken more often."""
    weight = 0.5 + faintness(heard.margin_db)
    wrong = rng.random(len(weight)) < character.wrong_label_share * weight / weight.mean()
    return np.where(wrong, (heard.kind + rng.integers(1, HORN, len(weight))) % HORN, heard.kind)


def stamp(heard: Arrivals, fleet: Fleet, modulus: int, end_s: float, rng: Generator) -> Stamps:
    """Count and time every report, through reboots and clock steps."""
    count = len(heard.time_s)
    stamps = Stamps(np.zeros(count, np.int64), np.zeros(count, np.int64), heard.time_s.copy())
    edges = np.searchsorted(fleet.array[heard.placement], np.arange(len(fleet.names) + 1))
    for array in range(len(fleet.names)):
        rows = slice(edges[array], edges[array + 1])
        time_s, boot, seq = heard.time_s[rows], stamps.boot[rows], stamps.seq[rows]
        error_s = _clock_error_s(time_s, end_s, rng)
        boot += rng.integers(0, 40)
        first = modulus - rng.integers(1, 400) if rng.random() < 0.2 else rng.integers(modulus)
        seq += first + np.cumsum(1 + (rng.random(len(time_s)) < 0.01))
        for change in (change for change in fleet.changes if change.array == array):
            after = time_s >= change.time_s
            if change.what == "reboot" and after.any():
                boot[after] += 1
                seq[after] -= seq[after][0]
                error_s[after] += rng.uniform(-MAX_OFFSET_S, MAX_OFFSET_S) - error_s[after][0]
            elif change.step_s is not None:
                error_s[after] += change.step_s
            elif change.what == "step" and after.any():
                # A correction, so toward the true time, though it may overshoot.
                size_s = np.exp(rng.uniform(np.log(0.03), np.log(2.5)))
                error_s[after] -= np.copysign(size_s, error_s[after][0])
        seq %= modulus
        stamps.clock_s[rows] += error_s
    for copy, original in fleet.clones:
        if edges[original] < edges[original + 1] and edges[copy] < edges[copy + 1]:
            boot = stamps.boot[edges[copy] : edges[copy + 1]]
            boot += stamps.boot[edges[original]] - boot[0]
    return stamps


def _clock_error_s(time_s: Floats, end_s: float, rng: Generator) -> Floats:
    """Offset, drift, and a rate that swings with the day, the hour and passing shade."""
    drift = rng.uniform(-MAX_DRIFT, MAX_DRIFT)
    offset_s = rng.uniform(-1, 1) * max(MAX_OFFSET_S - abs(drift) * end_s / 2, 0)
    period_s = np.array([86_400, rng.uniform(2000, 9000), rng.uniform(200, 900)])
    swing_s = rng.normal(0, [0.8e-6, 0.3e-6, 0.2e-6]) * period_s / (2 * np.pi)
    wander_s = np.sin(2 * np.pi * (time_s[:, None] / period_s + rng.random(3))) @ swing_s
    return np.asarray(offset_s + drift * (time_s - end_s / 2) + wander_s)
