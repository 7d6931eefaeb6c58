"""The arrays of a world: their habits, where they stand and what their clocks read.

Times are seconds from the world's start. `placements` and `clocks` are in order of array, then time.
"""

from dataclasses import dataclass

import numpy as np
from scipy.spatial import KDTree
from scipy.spatial.transform import Rotation

from soundfix.model.arrays import Floats, Ints, Table
from soundfix.simulator.land import Land, unit_circle
from soundfix.simulator.scenario import DAY_S, YEAR_S, Scenario

_MIN_SPACING_M = 60.0
_MAX_TILT_RAD = np.radians(30)
_MAX_OFFSET_S = 3.0
_MAX_DRIFT = 20e-6
_WANDER_PERIODS_S = np.array([900.0, 5000.0, DAY_S])
_WANDER_RATES = np.array([0.1e-6, 0.3e-6, 1e-6])  # a crystal's rate follows its temperature
_ARRAYS_PER_GATEWAY = 80

SIGNED, FOLDED, LEVEL = range(3)
"""What an array sends of a direction's z: its value, its size, or 0."""

DEVICE = np.dtype(
    [
        ("sensitivity", "f8"),  # scales the range of detection
        ("direction_noise", "f8"),  # scales the direction errors
        ("reliability_centre", "f8"),  # with the slope, this array's own meaning of `reliability`
        ("reliability_slope", "f8"),
        ("gain_db", "f8"),
        ("false_weight", "f8"),
        ("thermometer_bias_c", "f8"),  # NaN without a thermometer
        ("heartbeat_phase", "f8"),
        ("wander_phase_rad", "f8", 3),
        ("seq_modulus", "i8"),
        ("gateway", "i8"),
        ("elevation", "i1"),  # SIGNED, FOLDED or LEVEL
        ("log_delay", "f8"),  # the logarithm of its radio's median delay over the site's
        ("log_scatter", "f8"),  # likewise of the spread of that delay
        ("seasonal_drift", "f8"),  # the most that the seasons add to its clock's rate
    ]
)
PLACEMENT = np.dtype(
    [
        ("array", "i8"),
        ("from_s", "f8"),
        ("until_s", "f8"),
        ("position_m", "f8", 3),
        ("orientation", "f8", 4),  # w, x, y, z; map from array
    ]
)
CLOCK = np.dtype(
    [
        ("array", "i8"),
        ("from_s", "f8"),
        ("boot", "i8"),
        ("first_seq", "i8"),
        ("offset_s", "f8"),  # at `from_s`
        ("drift", "f8"),
        ("off_s", "f8"),  # for how long the array was switched off before `from_s`
    ]
)
CHANGE = np.dtype([("array", "i8"), ("change", "U6"), ("time_s", "f8"), ("until_s", "f8")])


@dataclass(frozen=True, slots=True, kw_only=True)
class Fleet:
    names: list[str]  # the arrays, then any strangers, which have a device and a clock but no placement
    devices: Table
    placements: Table
    clocks: Table
    changes: Table

    def clock_error_s(self, clock: Ints, time_s: Floats) -> Floats:
        """The array's clock minus the true one, for rows of `clocks`."""
        rows = self.clocks[clock]
        angles = 2 * np.pi * time_s[:, None] / _WANDER_PERIODS_S
        phases = self.devices["wander_phase_rad"][rows["array"]]
        wander_s = (np.sin(angles + phases) - np.sin(phases)) @ (
            _WANDER_RATES * _WANDER_PERIODS_S / (2 * np.pi)
        )
        season_rad = 2 * np.pi / YEAR_S * np.array([rows["from_s"], time_s])
        seasonal_drift = self.devices["seasonal_drift"][rows["array"]]
        wander_s += seasonal_drift * YEAR_S / (2 * np.pi) * (np.cos(season_rad[0]) - np.cos(season_rad[1]))
        error_s: Floats = rows["offset_s"] + rows["drift"] * (time_s - rows["from_s"]) + wander_s
        return error_s


def row_in_force(spans: Table, array: Ints, time_s: Floats) -> Ints:
    """For each array, its last row of `spans` that began by that time, or else its first.

    `spans` has `array` and `from_s`, is in that order, and has a row for every array asked about.
    """
    # NumPy orders complex numbers by the real part, then the imaginary: a two-column key.
    found = np.searchsorted(spans["array"] + 1j * spans["from_s"], array + 1j * time_s, side="right") - 1
    return np.maximum(found, np.searchsorted(spans["array"], array))


def in_order(spans: Table) -> Table:
    """Return placements or clocks in order of array, then time."""
    return spans[np.lexsort((spans["from_s"], spans["array"]))]


def draw_fleet(scenario: Scenario, land: Land, rng: np.random.Generator) -> Fleet:
    """Arrays that all stand from the start and never change."""
    count = scenario.num_arrays
    xy_m = _spaced_points(land, rng, count)
    devices = _draw_devices(scenario, rng)
    gateways_m = land.scatter(rng, 1 + count // _ARRAYS_PER_GATEWAY)
    devices["gateway"] = KDTree(gateways_m).query(xy_m + rng.normal(0, 300, (count, 2)))[1]
    everyone = np.arange(count)
    return Fleet(
        names=[f"a{number:04d}" for number in rng.permutation(count)],
        devices=devices,
        placements=draw_placements(land, rng, everyone, xy_m, np.zeros(count)),
        clocks=draw_clocks(rng, everyone, rng.integers(1, 6, count), np.zeros(count)),
        changes=np.zeros(0, CHANGE),
    )


def draw_placements(land: Land, rng: np.random.Generator, array: Ints, xy_m: Floats, from_s: Floats) -> Table:
    count = len(array)
    tilt_axes = np.pad(unit_circle(rng.uniform(0, 2 * np.pi, count)), ((0, 0), (0, 1)))
    tilt = Rotation.from_rotvec(tilt_axes * rng.uniform(0, _MAX_TILT_RAD, (count, 1)))
    heading = Rotation.from_rotvec(rng.uniform(0, 2 * np.pi, (count, 1)) * [0, 0, 1])
    placements = np.zeros(count, PLACEMENT)
    placements["array"] = array
    placements["from_s"] = from_s
    placements["until_s"] = np.inf
    placements["position_m"] = land.above_ground(xy_m, rng.uniform(2, 8, count))
    placements["orientation"] = (tilt * heading).as_quat(scalar_first=True)
    return placements


def draw_clocks(rng: np.random.Generator, array: Ints, boot: Ints, from_s: Floats) -> Table:
    count = len(array)
    clocks = np.zeros(count, CLOCK)
    clocks["array"] = array
    clocks["from_s"] = from_s
    clocks["boot"] = boot
    clocks["first_seq"] = rng.integers(0, 50_000, count)
    clocks["offset_s"] = rng.uniform(-_MAX_OFFSET_S, _MAX_OFFSET_S, count)
    clocks["drift"] = rng.uniform(-_MAX_DRIFT, _MAX_DRIFT, count)
    return clocks


def _spaced_points(land: Land, rng: np.random.Generator, count: int) -> Floats:
    """Random points with clumps and gaps, but none on top of another."""
    candidates_m = land.scatter(rng, 2 * count)
    crowded = KDTree(candidates_m).query_pairs(_MIN_SPACING_M, output_type="ndarray")[:, 1]
    return candidates_m[np.argsort(np.isin(np.arange(2 * count), crowded), kind="stable")[:count]]


def _draw_devices(scenario: Scenario, rng: np.random.Generator) -> Table:
    count = scenario.num_arrays
    has_thermometer = rng.permutation(count) < scenario.thermometer_share * count
    devices = np.zeros(count, DEVICE)
    devices["sensitivity"] = rng.lognormal(0, 0.08, count)
    devices["direction_noise"] = rng.lognormal(0, 0.2, count)
    devices["reliability_centre"] = rng.normal(0.7, 0.6, count)
    devices["reliability_slope"] = rng.uniform(0.4, 1.8, count)
    devices["gain_db"] = rng.normal(0, 2, count)
    devices["false_weight"] = rng.gamma(2.0, size=count)
    devices["thermometer_bias_c"] = np.where(has_thermometer, rng.normal(0, 0.7, count), np.nan)
    devices["heartbeat_phase"] = rng.random(count)
    devices["wander_phase_rad"] = rng.uniform(0, 2 * np.pi, (count, 3))
    devices["seq_modulus"] = 2**16
    return devices
