"""Compares ways to solve a site's geometry: `python -m bench.stitching WORLD [WAY ...]`.

Each way refines the same rough start from about six sounds an array, in a fresh process on one thread.
`stitched-4` is the product on four worker processes. Put `joint` first to see the others' distance from it.
"""

import argparse
import multiprocessing
import pickle
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
from scipy.spatial import KDTree

from bench.alternatives.stitchers import Joint, Overlapping, Unstitched, by_similarity_fits
from bench.geometry_problem import align, errors, spoiled, true_problem
from soundfix.calibrate.solve.problem import Problem
from soundfix.calibrate.solve.stages import refine, refine_system
from soundfix.calibrate.solve.system import System
from soundfix.calibrate.solve.uncertainty import smoother
from soundfix.calibrate.workers import InProcess
from soundfix.cluster.roles.pool import ProcessPool
from soundfix.model.arrays import Floats
from soundfix.simulator.truth import load_world, make_world

SOUNDS_PER_ARRAY = 6.25
BORDER_NEIGHBOURS = 6  # an array is on a border if one of these is in another region
SYSTEMS = {"joint": Joint, "stitched": System, "overlapping": Overlapping, "unstitched": Unstitched}
WAYS = [*SYSTEMS, "stitched-4", "similarity"]


class Metered(InProcess):
    """Counts the bytes that would travel between processes."""

    num_bytes = 0

    def call(self, method, arguments):
        results = super().call(method, arguments)
        self.num_bytes += len(pickle.dumps((arguments, results)))
        return results


def peak_mb(pid: int | str = "self") -> float:
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) / 1024


def run(way: str, start: Problem) -> tuple[Floats, str]:
    """Return the poses, and a line of costs."""
    pool = ProcessPool(4) if way == "stitched-4" else None
    warm_up = true_problem(make_world("fernmoor", 1, duration_s=5.0), 200)
    refine(warm_up, pool)
    began_s = time.perf_counter()
    if way == "similarity":
        fitted, rounds = by_similarity_fits(start), ""
    else:
        solution = refine_system(SYSTEMS.get(way, System)(start, pool))
        fitted, rounds = solution.fitted, f", {solution.num_iterations} steps, {solution.num_rounds} rounds"
    costs = f"{time.perf_counter() - began_s:.2f} s, {peak_mb():.0f} MB{rounds}"
    if pool:
        costs += f", largest worker {max(peak_mb(each.process.pid) for each in pool.helpers):.0f} MB"
        pool.close()
        refine(start, meter := Metered())
        costs += f", traffic {meter.num_bytes / 1e6:.0f} MB"
    return fitted.poses, costs


def seams(fitted: Problem, truth: Problem) -> str:
    """Describe each array's error against its neighbours', on the borders and inside."""
    found = errors(fitted, truth)
    poses, error_m = truth.poses[found.judged], found.shape_m[:, :2]
    local_m = np.hypot(*(error_m - smoother(poses["position_m"], np.ones(len(poses))) @ error_m).T)
    nearest = KDTree(poses["position_m"]).query(poses["position_m"], BORDER_NEIGHBOURS + 1)[1]
    border = np.ptp(poses["region"][nearest], axis=1) > 0
    on_m, inside_m = np.median(local_m[border]), np.median(local_m[~border])
    return f"local error on borders {on_m:.2f} m, inside {inside_m:.2f} m"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("world", type=Path)
    parser.add_argument("ways", nargs="*", default=WAYS, metavar="WAY", help=", ".join(WAYS))
    arguments = parser.parse_args()
    world = load_world(arguments.world)
    truth = true_problem(world, round(SOUNDS_PER_ARRAY * len(world.placements)))
    start, joint_m = spoiled(truth), None
    print(f"{len(truth.poses)} arrays, {len(truth.sounds)} sounds, {len(truth.observations)} observations")
    for way in arguments.ways:
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as fresh:
            poses, costs = fresh.submit(run, way, start).result()
        fitted = Problem(poses, truth.clocks, truth.air, truth.sounds, truth.observations)
        print(f"{way}: {costs}\n    {errors(fitted, truth)}\n    {seams(fitted, truth)}", flush=True)
        if way == "joint":
            joint_m = poses["position_m"]
        elif joint_m is not None:
            apart_m = np.hypot(
                *(align(poses["position_m"], joint_m).apply(poses["position_m"]) - joint_m)[:, :2].T
            )
            median_m, worst_m = np.quantile(apart_m, [0.5, 0.99])
            print(f"    from the joint solve: median {median_m:.3f} m, p99 {worst_m:.3f} m")


if __name__ == "__main__":
    main()
