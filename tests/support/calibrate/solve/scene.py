"""A small site that obeys the solver's own model exactly. Noise is a separate step."""

from dataclasses import replace

import numpy as np
from scipy.spatial import KDTree
from scipy.spatial.transform import Rotation

from soundfix.calibrate.solve.partition import cut
from soundfix.calibrate.solve.problem import AIR, OBSERVATION, POSE, SOUND, TIMEBASE, Problem, blank

START_S = 1.8e9
SPACING_M, HEARD_M = 270.0, 650.0


def square(side):
    return SPACING_M * np.indices((side, side)).reshape(2, -1).T


def ring(side):
    xy_m = square(side)
    radius = np.linalg.norm(xy_m - xy_m.mean(axis=0), axis=1) / SPACING_M
    return xy_m[(radius > side / 2 - 3) & (radius < side / 2)]


def clean_scene(xy_m, seed=0, sounds_per_array=8, arrays_per_region=16, wind_mps=(3.0, -1.0)):
    """Each array has two clocks, one for each half of ten minutes, and each half has its own air."""
    rng, count = np.random.default_rng(seed), len(xy_m)
    poses = blank(POSE, count)
    poses["position_m"] = _on_ground(xy_m + rng.uniform(-80, 80, xy_m.shape))
    lean = Rotation.from_rotvec(rng.normal(0, 0.15, (count, 3)))
    poses["frame_from_array"] = (
        lean * Rotation.from_rotvec(rng.uniform(-3, 3, (count, 1)) * [0, 0, 1])
    ).as_matrix()
    poses["frame_from_array"][1] = poses["frame_from_array"][1] @ np.diag([1, -1, -1])
    poses["region"] = cut(poses["position_m"], arrays_per_region)
    clocks = blank(TIMEBASE, 2 * count)
    clocks["pose"], half = np.divmod(np.arange(2 * count), 2)
    clocks["offset_s"], clocks["drift"] = rng.uniform(-3, 3, 2 * count), rng.uniform(-2e-5, 2e-5, 2 * count)
    clocks["reference_array_time_s"] = START_S + 150 + 300 * half
    air = blank(AIR, 2)
    air["speed_mps"], air["wind_mps"] = 340.0, wind_mps

    sounds = blank(SOUND, sounds_per_array * count)
    sounds["position_m"] = _on_ground(
        np.repeat(xy_m, sounds_per_array, 0) + rng.uniform(-135, 135, (len(sounds), 2))
    )
    sounds["time_s"] = START_S + rng.uniform(0, 600, len(sounds))
    sounds["air"], sounds["onset_sigma_s"] = sounds["time_s"] > START_S + 300, 0.002
    pairs = KDTree(sounds["position_m"]).sparse_distance_matrix(
        KDTree(poses["position_m"]), HEARD_M, output_type="ndarray"
    )
    heard = blank(OBSERVATION, len(pairs))
    heard["sound"], heard["clock"] = pairs["i"], 2 * pairs["j"] + sounds["air"][pairs["i"]]
    toward = (sounds["position_m"][pairs["i"]] - poses["position_m"][pairs["j"]]) / pairs["v"][:, None]
    apparent = toward + np.array([*wind_mps, 0]) / 340
    heard["doa"] = np.vecmat(
        apparent / np.linalg.norm(apparent, axis=1, keepdims=True), poses["frame_from_array"][pairs["j"]]
    )
    clock = clocks[heard["clock"]]
    since_s = sounds["time_s"][pairs["i"]] - clock["reference_array_time_s"] + clock["offset_s"]
    since_s += pairs["v"] / (340 - toward[:, :2] @ wind_mps)
    heard["array_time_s"] = clock["reference_array_time_s"] + since_s / (1 - clock["drift"])
    heard["azimuth_sigma_rad"], heard["elevation_sigma_rad"], heard["time_sigma_s"] = 0.04, 0.07, 0.002
    return Problem(poses, clocks, air, sounds, heard)


def exact(problem):
    """Say that the measurements are nearly exact, so that no prior bends the answer."""
    heard = problem.observations.copy()
    for name in ("azimuth_sigma_rad", "elevation_sigma_rad", "time_sigma_s"):
        heard[name] /= 100
    return replace(problem, observations=heard, outdoors=False)


def noisy(problem, seed=0):
    rng, heard = np.random.default_rng(seed), problem.observations.copy()
    error = rng.standard_t(4, (len(heard), 3))
    x, y, z = heard["doa"].T
    elevation = np.arcsin(z.clip(-1, 1)) + error[:, 1] * heard["elevation_sigma_rad"]
    azimuth = np.arctan2(y, x) + error[:, 0] * heard["azimuth_sigma_rad"]
    heard["doa"] = np.column_stack(
        [np.cos(azimuth) * np.cos(elevation), np.sin(azimuth) * np.cos(elevation), np.sin(elevation)]
    )
    heard["array_time_s"] += error[:, 2] * heard["time_sigma_s"]
    return replace(problem, observations=heard)


def _on_ground(xy_m):
    return np.column_stack([xy_m, 15 * np.sin(xy_m[:, 0] / 400) + 10 * np.cos(xy_m[:, 1] / 300)])
