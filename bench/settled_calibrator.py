"""Restart a calibrator from a world's true calibration. Print its cost, its clocks' errors, and its repairs.

    python -m bench.settled_calibrator --arrays 800
    python -m bench.settled_calibrator --arrays 800 --faults --sampled

With `--faults`, arrays reboot, step or change places at moments spread through the run. An array is back
with the first epoch that reads its reports of that time to 30 ms, from a place within 15 m.
"""

import argparse
import time
from dataclasses import dataclass

import numpy as np
from scipy.spatial import KDTree

from soundfix.model.calibration import Calibration, ClockIndex
from soundfix.simulator.truth import make_world, true_calibration
from soundfix.simulator.world import World
from tests.support.calibrate.driving import Drive, after, true_xy

FIRST_S = 80.0  # The cost of these first seconds is given apart.
RIGHT_S = 0.03
RIGHT_M = 15.0


@dataclass
class Fault:
    kind: str
    time_s: float
    arrays: np.ndarray


def with_faults(world: World, duration_s: float) -> tuple[np.ndarray, list[Fault]]:
    """Return the reports with faults of each kind. In a move, two neighbours change places and clocks."""
    rng, reports, faults = np.random.default_rng(0), world.reports.copy(), []
    xy_m = true_xy(world, np.arange(len(world.placements))).view(float).reshape(-1, 2)
    unused = np.arange(len(xy_m))
    for kind, count in [("district's step", 40), *[("reboot", 1), ("step", 1), ("move", 2)] * 8]:
        arrays = unused[KDTree(xy_m[unused]).query(xy_m[rng.choice(unused)], range(1, count + 1))[1]]
        faults.append(fault := Fault(kind, rng.uniform(FIRST_S, duration_s - 150), arrays))
        rows, unused = after(world, world.reports, arrays, fault.time_s), np.setdiff1d(unused, arrays)
        reports["array_time_s"][rows] += {"reboot": 3.7, "step": 0.08, "district's step": 0.08}.get(kind, 0.0)
        if kind in ("reboot", "move"):
            reports["boot"][rows] = world.reports["boot"].max() + 1
        if kind == "move":
            reports["array"][rows] = arrays.sum() - reports["array"][rows]
    return reports, faults


def errors_s(
    world: World, reports: np.ndarray, true_s: np.ndarray, found: Calibration, at_s: float
) -> tuple[np.ndarray, ...]:
    """Return the arrays of the next reports, and their errors in time; infinite where the place is wrong."""
    rows = slice(*np.searchsorted(reports["received_s"], world.header.start + at_s + np.array([0, 15])))
    clocks, read_s = ClockIndex(found.clocks).read(reports[rows])
    error_s = read_s - true_s[rows]
    xy_m = found.placements["position_m"][found.clocks["placement"][clocks], :2] @ [1, 1j]
    placed = (clocks >= 0) & (np.abs(xy_m - true_xy(world, world.reports["array"][rows])) < RIGHT_M)
    return reports["array"][rows], np.where(placed, np.abs(error_s - np.nanmedian(error_s)), np.inf)


def measure(world: World, args: argparse.Namespace) -> None:
    reports, faults = with_faults(world, args.duration) if args.faults else (world.reports, [])
    drive = Drive(world, reports, truth := true_calibration(world))
    if args.sampled:
        from bench.alternatives.sampling import sample

        sample(drive.calibrator)
    Drive(world, reports, truth).until(20)  # This loads the compiled code.
    received_s = reports["received_s"] - world.header.start
    for since_s, until_s in ((0.0, FIRST_S), (FIRST_S, args.duration)):
        began_s, count = time.process_time(), np.sum((since_s < received_s) & (received_s <= until_s))
        drive.until(until_s)
        print(
            f"{since_s:.0f}-{until_s:.0f} s: {(time.process_time() - began_s) / count * 1e6:.0f} µs a report"
        )
    true_s = ClockIndex(truth.clocks).read(world.reports)[1]
    judged = [(at_s, *errors_s(world, reports, true_s, found, at_s)) for at_s, found in drive.epochs]
    error_s = np.concatenate([each for at_s, _, each in judged if at_s > FIRST_S])
    print(f"clocks' error, p95: {np.quantile(error_s[error_s < np.inf], 0.95) * 1e3:.1f} ms")
    waits_s: dict[str, list[float]] = {}
    for fault in faults:
        own = ((at_s, each[np.isin(arrays, fault.arrays)]) for at_s, arrays, each in judged)
        back = (
            at_s for at_s, each in own if at_s > fault.time_s and np.sum(each < RIGHT_S) > 0.9 * len(each)
        )
        waits_s.setdefault(fault.kind, []).append(next(back, np.inf) - fault.time_s)
    for kind, each in waits_s.items():
        print(f"back after a {kind}, s:", *(f"{wait_s:.0f}" for wait_s in sorted(each)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--arrays", type=int, default=800)
    parser.add_argument("--seed", type=int, default=81)
    parser.add_argument("--duration", type=float, default=400.0)
    parser.add_argument("--uneven", action="store_true")
    parser.add_argument("--faults", action="store_true")
    parser.add_argument("--sampled", action="store_true", help="use bench/alternatives/sampling.py")
    args = parser.parse_args()
    sizes = {"num_arrays": args.arrays, "duration_s": args.duration + 20}
    measure(make_world("fernmoor", args.seed, uneven=args.uneven, **sizes), args)


if __name__ == "__main__":
    main()
