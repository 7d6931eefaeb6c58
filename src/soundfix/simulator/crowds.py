"""Crowds: parts of a site where sounds are made many times as densely as at Fernmoor's peak."""

from dataclasses import replace

import numpy as np

from soundfix.model.arrays import Floats
from soundfix.simulator.land import Land, unit_circle
from soundfix.simulator.laws import Laws

_DENSITY = (5.0, 20.0)  # a crowd's, as a multiple of the peak's
_AREA_M2 = (0.2e6, 2.5e6)  # from a village to a logging concession
_ELSEWHERE = (0.2, 0.8)  # the density of the rest of the site
_ROAD_WIDTH_M = 200.0
_DEAD_TIME_S = (0.04, 0.3)
_ECHO_SHARE = (0.1, 0.3)  # clearings and buildings echo more than the forest does


def draw_density(land: Land, rng: np.random.Generator) -> Floats:
    """Return each cell's density of sounds as a multiple of the peak's, with two or three crowds."""
    density = np.full(len(land.cells_m), rng.uniform(*_ELSEWHERE))
    for number in rng.permutation(3)[: rng.integers(2, 4)]:
        shape = (_field, _hub, _road)[number]
        area_m2 = np.exp(rng.uniform(*np.log(_AREA_M2)))
        ((cosine, sine),) = unit_circle(rng.uniform(0, np.pi, 1))
        along_m, across_m = (
            np.array([[cosine, sine], [-sine, cosine]]) @ (land.cells_m - land.scatter(rng, 1)).T
        )
        density = np.maximum(density, rng.uniform(*_DENSITY) * shape(along_m, across_m, area_m2))
    return density


def with_crowds_laws(laws: Laws, rng: np.random.Generator) -> Laws:
    """Return laws with a wider range of dead times and echoes, which both matter more in a crowd."""
    dead_time_s = np.exp(rng.uniform(*np.log(_DEAD_TIME_S)))
    return replace(laws, dead_time_s=dead_time_s, echo_share=rng.uniform(*_ECHO_SHARE))


def _field(along_m: Floats, across_m: Floats, area_m2: float) -> Floats:
    """An even disc with a sharp edge."""
    return np.asarray(np.pi * (along_m**2 + across_m**2) < area_m2, float)


def _hub(along_m: Floats, across_m: Floats, area_m2: float) -> Floats:
    """A bell that holds as many sounds as that disc."""
    return np.asarray(np.exp(-np.pi * (along_m**2 + across_m**2) / area_m2))


def _road(along_m: Floats, across_m: Floats, area_m2: float) -> Floats:
    """A straight strip, which may run off the site."""
    inside = (2 * np.abs(across_m) < _ROAD_WIDTH_M) & (2 * np.abs(along_m) < area_m2 / _ROAD_WIDTH_M)
    return np.asarray(inside, float)
