"""A fix's whole G C Gᵀ, against the two parts that an epoch carries.

    python -m bench.alternatives.joint_covariance WORLD ...

C is the joint covariance of the positions, headings and clocks of the arrays that heard it, from draws of
the solver's error. An epoch carries only each array's own sigmas, and the error shared around the nearest.
It prints both as sigmas of a fix, for sounds among the arrays and for those heard from one side.
"""

import argparse
from pathlib import Path

import numpy as np
from scipy.spatial import KDTree

from bench.geometry_problem import spoiled, true_problem
from soundfix.calibrate.solve import uncertainty
from soundfix.calibrate.solve.problem import Problem
from soundfix.calibrate.solve.stages import calibrate
from soundfix.calibrate.solve.system import System, split
from soundfix.model.arrays import Floats
from soundfix.simulator.truth import load_world

SOUNDS_PER_ARRAY, NUM_SAMPLES = 6, 96
ONE_SIDED = 0.6  # the length of the mean of the unit vectors toward the arrays


def sensitivity(fitted: Problem) -> tuple[Floats, Floats]:
    """Return G, as (observations, 2, 4) by the array's x, y, heading and offset; and the unit paths."""
    heard, speed_mps = fitted.observations, fitted.air["speed_mps"].mean()
    arrays_m = fitted.poses["position_m"][fitted.clocks["pose"][heard["clock"]]]
    path_m = (fitted.sounds["position_m"][heard["sound"]] - arrays_m)[:, :2]
    range_m = np.linalg.norm(path_m, axis=1, keepdims=True) + 1.0
    by_array = np.zeros((len(heard), 2, 4))
    by_array[:, 0, :2], by_array[:, 0, 3] = path_m / range_m / speed_mps, -1.0
    by_array[:, 1, :2], by_array[:, 1, 2] = path_m[:, ::-1] * [-1, 1] / range_m**2, 1.0
    by_array /= np.column_stack([heard["time_sigma_s"], heard["azimuth_sigma_rad"]])[:, :, None]
    by_sound = by_array[:, :, [0, 1, 3]]
    covariance = np.linalg.inv(by_sounds(fitted, by_sound.mT @ by_sound) + 1e-9 * np.eye(3))
    return (covariance[heard["sound"]] @ by_sound.mT @ by_array)[:, :2], path_m / range_m


def by_sounds(fitted: Problem, values: Floats) -> Floats:
    totals = np.zeros((len(fitted.sounds), *values.shape[1:]))
    np.add.at(totals, fitted.observations["sound"], values)
    return totals


def compare(fitted: Problem) -> None:
    uncertainty.settle(system := System(fitted))
    rng = np.random.default_rng(0)
    gradients = np.column_stack([system.draw_gradient(rng) for _ in range(NUM_SAMPLES)])
    samples = system.solve(gradients, uncertainty.TOLERANCE, 0.0)
    found, arrays_m = uncertainty.summarise(system, samples), fitted.poses["position_m"]
    poses, clocks = (samples[rows] for rows in split(fitted, np.arange(len(samples)))[:2])
    clock, (gain, toward) = fitted.observations["clock"], sensitivity(fitted)
    pose = fitted.clocks["pose"][clock]

    # A slope across the clocks goes with the wind, and a swelling with the speed, so neither moves a fix.
    plane = np.column_stack([arrays_m[fitted.clocks["pose"], :2], np.ones(len(clocks))])
    offsets_s = clocks[:, 0] - plane @ np.linalg.lstsq(plane, clocks[:, 0])[0]
    poses = uncertainty.without_similarity(arrays_m, np.ones(len(poses)), poses)[0]
    drawn = np.concatenate([poses[pose][:, [0, 1, 5]], offsets_s[clock, None]], axis=1)
    joint_m2 = uncertainty._TAIL_FACTOR * (by_sounds(fitted, gain @ drawn) ** 2).mean(axis=(1, 2))

    own = [found.position_sigma_m[pose]] * 2 + [found.heading_sigma_rad[pose], found.offset_sigma_s[clock]]
    parts_m2 = by_sounds(fitted, (gain * np.column_stack(own)[:, None]) ** 2).sum(axis=(1, 2)) / 2
    shared_m2 = np.trace(found.bending_covariance_m2, axis1=1, axis2=2) / 2 / uncertainty._BENDING_MARGIN
    parts_m2 += shared_m2[KDTree(arrays_m).query(fitted.sounds["position_m"])[1]]

    count = np.bincount(fitted.observations["sound"])
    outside = np.linalg.norm(by_sounds(fitted, toward), axis=1) > ONE_SIDED * count
    for name, rows in (("among the arrays", ~outside), ("from one side", outside)):
        low, middle, high = np.sqrt(np.quantile((joint_m2 / parts_m2)[rows], [0.05, 0.5, 0.95]))
        print(
            f"    {rows.sum():5} {name:17} joint {np.sqrt(np.median(joint_m2[rows])):.2f} m; "
            f"over the two parts {middle:.2f} ({low:.2f} to {high:.2f})"
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("worlds", nargs="+", type=Path)
    for folder in parser.parse_args().worlds:
        world = load_world(folder)
        print(folder.name)
        truth = true_problem(world, SOUNDS_PER_ARRAY * len(world.placements))
        compare(calibrate(spoiled(truth)).joint.fitted)
