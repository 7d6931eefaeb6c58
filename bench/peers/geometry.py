"""GTSAM beside the product's geometry solver, in one run: `python -m bench.peers.geometry WORLD`.

It needs `pip install gtsam` (4.3), and one core: run it under `taskset`. GTSAM's Python wheel has no
factor for an arrival time with unknown clocks, so it is given an easier problem: true clocks, times of
emission and air, which turn each time into a range. It has 6 unknowns an array and 3 a sound, against
8 and 4. Both start from the same rough geometry. Building its graph is not timed, and its fastest way counts.
"""

import argparse
import itertools
import time
from dataclasses import replace
from pathlib import Path

import gtsam
import numpy as np
from gtsam.symbol_shorthand import L, X

from bench.geometry_problem import errors, spoiled, true_problem
from soundfix.calibrate.solve.problem import Problem
from soundfix.calibrate.solve.stages import refine
from soundfix.calibrate.solve.uncertainty import assess
from soundfix.simulator.truth import World, load_world

NUM_SOUNDS = 5000
CAUCHY_SIGMAS = 2.0  # the same weights as Student's t with 4 degrees of freedom


def timed(work, repeats=1):
    best_s = np.inf
    for _ in range(repeats):
        began_s = time.process_time()
        result = work()
        best_s = min(best_s, time.process_time() - began_s)
    return result, best_s


def graph_of(truth: Problem, start: Problem) -> tuple[gtsam.NonlinearFactorGraph, gtsam.Values]:
    heard = truth.observations
    clocks, sounds = truth.clocks[heard["clock"]], truth.sounds[heard["sound"]]
    since_s = heard["array_time_s"] - clocks["reference_array_time_s"]
    flight_s = heard["array_time_s"] - clocks["offset_s"] - clocks["drift"] * since_s - sounds["time_s"]
    air = truth.air[sounds["air"]]
    path_m = truth.poses["position_m"][clocks["pose"]] - sounds["position_m"]
    speed_mps = air["speed_mps"] + np.vecdot(air["wind_mps"], path_m[:, :2]) / np.linalg.norm(path_m, axis=1)
    sigma_rad = np.hypot(heard["azimuth_sigma_rad"], heard["elevation_sigma_rad"]).clip(max=10) / np.sqrt(2)
    doa = np.where(heard["doa"].any(axis=1)[:, None], heard["doa"], [1, 0, 0]).astype(float)

    graph, values = gtsam.NonlinearFactorGraph(), gtsam.Values()
    loss = gtsam.noiseModel.mEstimator.Cauchy.Create(CAUCHY_SIGMAS)
    for i, (pose, sound) in enumerate(zip(clocks["pose"].tolist(), heard["sound"].tolist(), strict=True)):
        sigmas = np.array([sigma_rad[i], sigma_rad[i], heard["time_sigma_s"][i] * speed_mps[i]])
        noise = gtsam.noiseModel.Robust.Create(loss, gtsam.noiseModel.Diagonal.Sigmas(sigmas))
        range_m = flight_s[i] * speed_mps[i]
        graph.add(gtsam.BearingRangeFactor3D(X(pose), L(sound), gtsam.Unit3(doa[i]), range_m, noise))
    loose = gtsam.noiseModel.Diagonal.Sigmas(np.array([1.0, 1.0, 1.0, 3e3, 3e3, 3e3]))
    for i, pose in enumerate(start.poses):
        values.insert(X(i), gtsam.Pose3(gtsam.Rot3(pose["frame_from_array"]), pose["position_m"]))
        graph.addPriorPose3(X(i), values.atPose3(X(i)), loose)
    for j, sound in enumerate(start.sounds):
        values.insert(L(j), sound["position_m"])
    return graph, values


def optimise(graph, values, method: str, ordering: str):
    parameters = getattr(gtsam, f"{method}Params")()
    parameters.setOrderingType(ordering)
    parameters.setRelativeErrorTol(1e-3)
    optimiser = getattr(gtsam, f"{method}Optimizer")(graph, values, parameters)
    return optimiser.optimize(), optimiser.iterations()


def with_values(problem: Problem, values: gtsam.Values) -> Problem:
    poses = problem.poses.copy()
    for i, pose in enumerate(poses):
        found = values.atPose3(X(i))
        pose["position_m"], pose["frame_from_array"] = found.translation(), found.rotation().matrix()
    return replace(problem, poses=poses)


def compare(world: World) -> tuple[float, float]:
    """Print each one's figures. Return how many times as fast we are, without and with covariances."""
    truth = true_problem(world, NUM_SOUNDS)
    start = replace(spoiled(truth, bend_m=0.0), air=truth.air.copy())
    truth.air["wind_mps"] = world.events["wind_mps"].mean(axis=0)

    solution, ours_s = timed(lambda: refine(start), 3)
    _, ours_assess_s = timed(lambda: assess(solution.fitted), 3)
    print(f"soundfix: {ours_s:.2f} s, {solution.num_iterations} steps; {errors(solution.fitted, truth)}")

    graph, values = graph_of(truth, start)
    peer_s = np.inf
    for method, ordering in itertools.product(("GaussNewton", "LevenbergMarquardt"), ("COLAMD", "METIS")):
        (result, steps), took_s = timed(lambda m=method, o=ordering: optimise(graph, values, m, o))
        found = errors(with_values(truth, result), truth)
        print(f"GTSAM {method} {ordering}: {took_s:.2f} s, {steps} steps; {found}")
        peer_s = min(peer_s, took_s)
    marginals, factor_s = timed(lambda: gtsam.Marginals(graph, result))
    _, each_s = timed(lambda: [marginals.marginalCovariance(X(i)) for i in range(len(truth.poses))])
    peer_assess_s = factor_s + each_s
    print(f"covariances: soundfix {ours_assess_s:.2f} s, GTSAM {peer_assess_s:.1f} s")
    both = (peer_s + peer_assess_s) / (ours_s + ours_assess_s)
    print(f"soundfix is {peer_s / ours_s:.1f} times as fast, and {both:.1f} times with covariances")
    return peer_s / ours_s, both


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("world", type=Path)
    compare(load_world(parser.parse_args().world))


if __name__ == "__main__":
    main()
