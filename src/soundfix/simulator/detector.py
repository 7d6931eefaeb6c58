"""What an array makes of a wavefront's direction and strength, whatever caused it."""

import numpy as np
from scipy.spatial.transform import Rotation
from scipy.special import expit

from soundfix.model.arrays import Floats, Ints, Table
from soundfix.simulator.fleet import FOLDED, LEVEL
from soundfix.simulator.land import unit_circle
from soundfix.simulator.stage import Stage

DETECTION = np.dtype(
    [
        ("array", "i8"),
        (
            "event",
            "i8",
        ),  # counts through the stage's sounds, then its sources; meaningless if nothing made it
        ("path", "i1"),
        ("kind", "i1"),
        ("onset_s", "f8"),  # true clock, from the world's start, noise included
        ("doa", "f8", 3),  # in the array's frame; NaN without a direction
        ("reliability", "f8"),
        ("level_db", "f8"),
        ("temperature_c", "f8"),
        ("sigma_time_s", "f8"),
        ("sigma_azimuth_rad", "f8"),
        ("sigma_elevation_rad", "f8"),
    ]
)

_REPEATING_DIRECTION_SHARE = 0.3  # of a direction's standard deviation, which is fixed by its path
_NO_DIRECTION_SHARE = 0.01
_THRESHOLD_DB = 50.0


class Detector:
    def __init__(self, stage: Stage, rng: np.random.Generator) -> None:
        self._stage = stage
        self._placements = placements = stage.fleet.placements
        self._devices = stage.fleet.devices[placements["array"]]
        self._array_from_map = (
            Rotation.from_quat(placements["orientation"], scalar_first=True).inv().as_matrix()
        )
        self._direction_scale_rad = self._fit_direction_scale(rng)

    def observe(
        self, rng: np.random.Generator, placement: Ints, toward: Floats, faintness: Floats, repeating: Floats
    ) -> Table:
        """Detections with their array, direction, reliability and level filled in."""
        laws, count, devices = self._stage.laws, len(placement), self._devices[placement]
        noise = _direction_noise(faintness) * devices["direction_noise"]
        scale_rad = (self._direction_scale_rad * noise)[:, None] * [1, laws.elevation_factor]
        error, tail = self._direction_errors(rng, repeating)
        doa = _turned(np.matvec(self._array_from_map[placement], toward), error * scale_rad)
        # The detector senses faintness, and a little of its own bad luck.
        quality = -np.log(noise * np.sqrt(tail)) + rng.normal(0, 0.4, count)
        reliability = expit(devices["reliability_centre"] + devices["reliability_slope"] * quality)
        blind = rng.random(count) < _NO_DIRECTION_SHARE
        sigma_rad = scale_rad * np.sqrt(laws.direction_tail / (laws.direction_tail - 2))
        sigma_rad[blind] = doa[blind] = np.nan
        # Microphones in one plane cannot tell above it from below.
        folded, level = devices["elevation"] == FOLDED, devices["elevation"] == LEVEL
        doa[folded, 2] = np.abs(doa[folded, 2])
        doa[level] *= [1, 1, 0] / np.hypot(doa[level, :1], doa[level, 1:2])
        sigma_rad[folded | level, 1] = np.nan
        if "mirrored" in self._stage.scenario.effects:
            doa[:, 1] *= -1

        detections = np.zeros(count, DETECTION)
        detections["array"] = self._placements["array"][placement]
        detections["doa"] = doa
        detections["reliability"] = np.where(blind, 0, reliability.clip(0.01))
        spreading_db = 20 * np.log10(faintness + 0.01) + 6 * (faintness - 1)
        detections["level_db"] = _THRESHOLD_DB - spreading_db + devices["gain_db"] + rng.normal(0, 3, count)
        detections["sigma_azimuth_rad"], detections["sigma_elevation_rad"] = sigma_rad.T
        return detections

    def _direction_errors(self, rng: np.random.Generator, repeating: Floats) -> tuple[Floats, Floats]:
        """(n, 2) errors of unit scale from Student's t, and the (n,) factors that made its tails."""
        freedom = self._stage.laws.direction_tail
        tail = np.sqrt(freedom / rng.chisquare(freedom, len(repeating)))
        fresh = np.sqrt(1 - _REPEATING_DIRECTION_SHARE**2) * rng.normal(size=repeating.shape)
        return (fresh + _REPEATING_DIRECTION_SHARE * repeating) * tail[:, None], tail

    def _fit_direction_scale(self, rng: np.random.Generator) -> float:
        """The scale that gives the drawn median error, over arrays spread evenly round a sound."""
        laws, count = self._stage.laws, 20_000
        error, _ = self._direction_errors(rng, rng.normal(size=(count, 2)))
        size = np.hypot(error[:, 0], error[:, 1] * laws.elevation_factor)
        return float(
            laws.direction_median_rad / np.median(size * _direction_noise(np.sqrt(rng.random(count))))
        )


def _direction_noise(faintness: Floats) -> Floats:
    return 0.6 + 0.8 * faintness**2


def _turned(direction: Floats, error_rad: Floats) -> Floats:
    """Unit vectors, off by (n, 2) errors of azimuth and elevation."""
    x, y, z = direction.T
    azimuth_rad = np.arctan2(y, x) + error_rad[:, 0]
    elevation_rad = np.arctan2(z, np.hypot(x, y)) + error_rad[:, 1]
    return np.column_stack([unit_circle(azimuth_rad) * np.cos(elevation_rad)[:, None], np.sin(elevation_rad)])
