"""Restart a district from a settled map. Print its cost, its clocks' errors, its misses and its repairs.

    python -m bench.settled_calibrator --cache world.pickle
    python -m bench.settled_calibrator --cache world.pickle --from-s 500 --faults arrays
    python -m bench.settled_calibrator --cache world.pickle --faults shift --design sums

It starts from the true calibration, or with `--from-s` from what a cold start has made by then. That and the
world are kept in the cache, so that another release can be given the same. Faults come at moments spread
through the run. Misses are those of a batch of sounds that each epoch locates just before the next.
"""

import argparse
import pickle
import tempfile
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.options import CalibratorOptions
from soundfix.districts.assignment import Assignment
from soundfix.districts.district import District
from soundfix.districts.version import Version
from soundfix.formats.ties import parse_ties
from soundfix.locate.batch import associate
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import Calibration, ClockIndex, State
from soundfix.model.tie import Tie
from soundfix.simulator.truth import make_world, true_calibration
from soundfix.simulator.world import NO_EVENT, World
from soundfix.store.schema.district_epochs import VersionChain

FIRST_S = 120.0  # The cost of these first seconds is given apart.
REREAD_S = 70.0
JUDGED_EVERY_S, JUDGED_FOR_S = 40.0, 5.0
RIGHT_S, RIGHT_M = 0.03, 15.0
SPEED_MPS = 345.0
FAULTS = {
    "arrays": [("reboot", 1), ("step", 1), ("turn", 1), ("move", 1), ("move with a reboot", 1)] * 8,
    "step": [("step", 40)],
    "shift": [("shift", 60)],
    "bulge": [("bulge", 150)],
    "bend": [("bend", 1000)],
}

Epochs = list[tuple[float, Calibration]]


@dataclass
class Fault:
    kind: str
    time_s: float
    arrays: Ints
    moves_m: Floats
    """As complex numbers."""


class Run:
    """Times are seconds from the world's start."""

    def __init__(self, world: World, ties: Sequence[Tie], reports: Table, start: Calibration, now_s: float):
        own = np.arange(len(world.roster.arrays))
        version = Version(1, plan=1, arrays=own, calibration=start)
        assignment = Assignment(1, 1, own, own[:0], own[::7])
        self.district = District(world.roster, assignment, version, CalibratorOptions())
        self.district.set_ties(ties)
        self.now_s, self.epochs, self._start_s = now_s, [(now_s, start)], world.header.start
        self._reports, self._received_s = reports, reports["received_s"] - world.header.start
        self._next, self._chain = int(np.searchsorted(self._received_s, now_s - REREAD_S)), VersionChain()

    def until(self, end_s: float) -> float:
        """Return the CPU time for each report that came meanwhile."""
        began_s, first = time.process_time(), int(np.searchsorted(self._received_s, self.now_s))
        while self.now_s < end_s:
            stop = int(np.searchsorted(self._received_s, self.now_s, "right"))
            self.district.observe(self.district.select(self._reports[self._next : stop]))
            done, version = self.district.run(self._start_s + self.now_s)
            self._next, self.now_s = stop, self.now_s + done.delay_s
            if version:
                self._chain.pack(version)
                self.epochs.append((self.now_s, version.calibration))
            self.now_s += max(done.pause_s, 0.01)
        return (time.process_time() - began_s) / max(self._next - first, 1)


def true_xy(world: World) -> Floats:
    return np.asarray(world.placements[np.argsort(world.placements["array"])]["position_m"][:, :2] @ [1, 1j])


def with_faults(
    world: World, name: str, times_s: tuple[float, float], seed: int
) -> tuple[Table, list[Fault]]:
    """Return the reports as they would have been with the faults of this name."""
    rng, reports, faults, xy_m = np.random.default_rng(seed), world.reports.copy(), [], true_xy(world)
    sent = np.bincount(reports["array"])
    unused = np.flatnonzero(sent > np.median(sent) / 2)
    for kind, count in FAULTS.get(name, ()):
        centre_m = xy_m[rng.choice(unused)]
        arrays = np.argsort(np.abs(xy_m - centre_m))[:count]
        arms = (xy_m[arrays] - centre_m) / max(np.abs(xy_m[arrays] - centre_m).max(), 1.0)
        sizes_m = {
            "shift": 70.0,
            "bulge": 120.0 * (1 - np.abs(arms) ** 2),
            "bend": 60.0 * np.cos(np.pi * np.abs(arms) / 2) ** 2,
        }.get(kind, 150.0 * kind.startswith("move"))
        moves_m = np.broadcast_to(sizes_m * np.exp(2j * np.pi * rng.random()), count)
        faults.append(Fault(kind, rng.uniform(*times_s), arrays, moves_m))
        spoil(reports, world, faults[-1])
        unused = np.setdiff1d(unused, arrays)
    return reports, faults


def spoil(reports: Table, world: World, fault: Fault) -> None:
    """Change the reports as one fault would have."""
    later = world.origins["time_s"] > world.header.start + fault.time_s
    rows = np.flatnonzero(np.isin(reports["array"], fault.arrays) & later)
    own, event, moves_m = reports[rows], world.origins["event"][rows], np.zeros_like(true_xy(world))
    moves_m[fault.arrays] = fault.moves_m
    old_m = world.events["position_m"][event, :2] @ [1, 1j] - true_xy(world)[own["array"]]
    new_m = old_m - moves_m[own["array"]] * (event != NO_EVENT)
    own["array_time_s"] += (np.abs(new_m) - np.abs(old_m)) / SPEED_MPS + 0.08 * (fault.kind == "step")
    turn = np.exp(1j * (np.angle(new_m / old_m) + np.radians(20) * (fault.kind == "turn")))
    level = own["doa"][:, :2] @ [1, 1j] * turn
    own["doa"][:, 0], own["doa"][:, 1] = level.real, level.imag
    if fault.kind.endswith("reboot"):
        own["boot"], own["array_time_s"] = own["boot"] + 1, own["array_time_s"] + 3.7
    reports[rows] = own


class Judge:
    """Compares epochs with the truth, after the similarity that fits their arrays."""

    def __init__(self, world: World, reports: Table, faults: list[Fault]) -> None:
        self._world, self._reports, self._faults = world, reports, faults
        self._true_s = ClockIndex(true_calibration(world).clocks).read(world.reports)[1]

    def _rows(self, at_s: float, for_s: float) -> slice:
        times_s = self._world.header.start + at_s + np.array([0, for_s])
        return slice(*np.searchsorted(self._world.reports["received_s"], times_s))

    def places(self, found: Calibration, at_s: float) -> tuple[Floats, Floats]:
        """Return each array's error, NaN unless it is calibrated; and the similarity, as a polynomial."""
        true_m, used = true_xy(self._world), found.arrays["state"] == State.CALIBRATED
        is_well = used.copy()
        for fault in self._faults:
            true_m[fault.arrays] += fault.moves_m * (fault.time_s < at_s)
            is_well[fault.arrays] = False
        found_m = found.placements["position_m"][found.arrays["placement"], :2] @ [1, 1j]
        fit = np.polyfit(found_m[is_well], true_m[is_well], 1) if is_well.sum() > 2 else np.array([1, 0])
        return np.where(used, np.abs(np.polyval(fit, found_m) - true_m), np.nan), fit

    def clocks(self, found: Calibration, at_s: float) -> tuple[Ints, Floats]:
        """Return the next reports' arrays and errors, less the plane that a wind and an origin would make."""
        rows = self._rows(at_s, 15.0)
        arrays, error_s = self._reports["array"][rows], ClockIndex(found.clocks).read(self._reports[rows])[1]
        error_s -= self._true_s[rows] + self._reports["array_time_s"][rows]
        error_s += self._world.reports["array_time_s"][rows] + self._own_steps_s(rows)
        error_s -= np.nanmedian(error_s)
        xy_m, near = true_xy(self._world)[arrays], np.abs(error_s) < 0.1
        design = np.column_stack([np.ones(len(arrays)), xy_m.real, xy_m.imag])
        return arrays, np.abs(error_s - design @ np.linalg.lstsq(design[near], error_s[near])[0])

    def _own_steps_s(self, rows: slice) -> Floats:
        steps_s = np.zeros(rows.stop - rows.start)
        for fault in self._faults:
            later = self._world.origins["time_s"][rows] > self._world.header.start + fault.time_s
            size_s = 0.08 * (fault.kind == "step") + 3.7 * fault.kind.endswith("reboot")
            steps_s += size_s * (later & np.isin(self._reports["array"][rows], fault.arrays))
        return steps_s

    def sounds(self, found: Calibration, at_s: float, near_m: Floats) -> tuple[Floats, Floats, Floats, int]:
        """Return the next sounds' squared errors in sigmas and in metres, and their semi-major axes.

        Last is how many sounds four arrays heard.
        """
        world, rows = self._world, self._rows(at_s - 3.0, JUDGED_FOR_S + 6.0)
        since_s = world.events["time_s"] - world.header.start - at_s
        wanted = (since_s > 0) & (since_s < JUDGED_FOR_S) & world.bangs & (world.num_direct() >= 4)
        tree = KDTree(np.column_stack([near_m.real, near_m.imag]))
        wanted[wanted] = tree.query(world.events["position_m"][wanted, :2])[0] < 400.0
        heard, fit = associate(self._reports[rows], found), self.places(found, at_s)[1]
        used = (heard.matches["sound"] >= 0) & np.append(wanted, False)[world.origins["event"][rows]]
        pairs = np.column_stack([heard.matches["sound"], world.origins["event"][rows]])[used]
        pairs, counts = np.unique(pairs, axis=0, return_counts=True)
        sound, event = pairs[2 * counts > heard.sounds["support"][pairs[:, 0]]].T
        true_m = (world.events["position_m"][event, :2] @ [1, 1j] - fit[1]) / fit[0]
        error_m = heard.sounds["position_m"][sound, :2] - np.column_stack([true_m.real, true_m.imag])
        sigmas = np.vecdot(error_m, np.matvec(np.linalg.inv(heard.sounds["covariance_m2"][sound]), error_m))
        majors_m = np.sqrt(5.99 * np.linalg.eigvalsh(heard.sounds["covariance_m2"][sound])[:, 1])
        return sigmas, np.vecdot(error_m, error_m), majors_m, int(wanted.sum())

    def waits_s(self, epochs: Epochs, fault: Fault) -> tuple[float, float]:
        """Return how long it took until an epoch allowed for a fault, and until one had mended it."""
        noticed_s = np.inf
        before = [found for at_s, found in epochs if at_s <= fault.time_s][-1]
        arrays = fault.arrays[np.abs(fault.moves_m) >= np.abs(fault.moves_m).max() / 2]
        for at_s, found in (each for each in epochs if each[0] > fault.time_s):
            old, new = (each.placements[each.arrays["placement"][arrays]] for each in (before, found))
            widened = np.trace(new["shared_covariance_m2"] - old["shared_covariance_m2"], 0, 1, 2) > 200.0
            is_changed = np.isin(
                arrays,
                found.changes["array"][found.changes["number"] > before.changes["number"].max(initial=-1)],
            )
            error_m = self.places(found, at_s)[0][arrays]
            if (widened | is_changed | np.isnan(error_m)).sum() >= min(len(arrays), 10):
                noticed_s = min(noticed_s, at_s - fault.time_s)
            heard, error_s = self.clocks(found, at_s)
            own_s = error_s[np.isin(heard, arrays)]
            is_right = np.sum(own_s < RIGHT_S) > 0.9 * len(own_s) and np.mean(error_m < RIGHT_M) > 0.9
            if is_right and noticed_s < np.inf:
                return noticed_s, at_s - fault.time_s
        return noticed_s, np.inf


def report(judge: Judge, epochs: Epochs, faults: list[Fault], near_m: Floats, end_s: float) -> None:
    first_s = min((fault.time_s for fault in faults), default=epochs[0][0] + JUDGED_EVERY_S)
    times_s = np.arange(first_s, end_s - 15, JUDGED_EVERY_S / (2 if faults else 1))
    in_force = [(at_s, [found for since_s, found in epochs if since_s <= at_s][-1]) for at_s in times_s]
    clocks_ms = np.array(
        [np.nanquantile(judge.clocks(found, at_s)[1], [0.5, 0.95]) for at_s, found in in_force]
    )
    print(
        f"{len(epochs) - 1} versions; clocks, p50 and p95, ms:",
        *(clocks_ms.mean(axis=0) * 1e3).round(2),
        end="",
    )
    print("; p95 by time:", *(clocks_ms[:, 1] * 1e3).round(1))
    sigmas, errors_m2, majors_m, heard = zip(
        *(judge.sounds(found, at_s, near_m) for at_s, found in in_force), strict=True
    )
    print(
        f"sounds: {sum(map(len, sigmas)) / sum(heard):.2%} located,"
        f" {np.mean(np.concatenate(sigmas) > 5.99):.2%}"
        f" missed, median error {np.median(np.concatenate(errors_m2)) ** 0.5:.2f} m; arrays' median error"
        f" {np.nanmedian(judge.places(epochs[-1][1], end_s)[0]):.2f} m; {len(epochs[-1][1].changes)} changes"
    )
    if faults:
        counts = [np.sum(found.arrays["state"] == State.CALIBRATED) for _, found in in_force]
        print("calibrated, every 20 s:", *counts)
        print("missed, %:", *(f"{100 * np.mean(each > 5.99):.0f}" for each in sigmas))
        print(
            "located, %:",
            *(f"{100 * len(each) / max(count, 1):.0f}" for each, count in zip(sigmas, heard, strict=True)),
        )
        print("median error, m:", *(f"{np.median(each) ** 0.5:.1f}" for each in errors_m2))
        print("median semi-major, m:", *(f"{np.median(each):.0f}" for each in majors_m))
    for kind in dict.fromkeys(fault.kind for fault in faults):
        waits_s = np.sort([judge.waits_s(epochs, fault) for fault in faults if fault.kind == kind], axis=0)
        print(
            f"{kind}: noticed after", *waits_s[:, 0].round(), "s; mended after", *waits_s[:, 1].round(), "s"
        )


def load(args: argparse.Namespace) -> tuple[World, Calibration, Sequence[Tie]]:
    """Return the world, the calibration to start from, and eight ties."""
    if not args.cache.exists():
        with tempfile.TemporaryDirectory() as folder:
            world = make_world(
                "fernmoor", args.seed, Path(folder), num_arrays=args.arrays, duration_s=900.0, uneven=True
            )
            ties = parse_ties((Path(folder) / "ties.csv").read_bytes())
        args.cache.write_bytes(pickle.dumps((world, true_calibration(world), ties)))
    world, start, ties = pickle.loads(args.cache.read_bytes())
    if args.from_s:
        if not (file := args.cache.with_suffix(f".{args.from_s:.0f}")).exists():
            (run := Run(world, ties, world.reports, Calibration(), 0.0)).until(args.from_s)
            file.write_bytes(pickle.dumps(run.epochs[-1][1]))
        start = pickle.loads(file.read_bytes())
    return world, start, ties


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--cache", type=Path, required=True)
    parser.add_argument("--arrays", type=int, default=2800)
    parser.add_argument("--seed", type=int, default=81, help="of a new world, and of the faults")
    parser.add_argument("--from-s", type=float, default=0.0)
    parser.add_argument("--until-s", type=float, default=880.0)
    parser.add_argument("--faults", choices=FAULTS)
    parser.add_argument("--design", help="one of bench/alternatives/sleeping.py")
    parser.add_argument("--fault-s", type=float, help="the moment of every fault")
    parser.add_argument("--cost-only", action="store_true")
    args = parser.parse_args()
    (world, start, ties), from_s = load(args), args.from_s or REREAD_S
    if args.design:
        from bench.alternatives.sleeping import DESIGNS

        DESIGNS[args.design]()
    times_s = (args.fault_s,) * 2 if args.fault_s else (from_s + 40, args.until_s - 130)
    reports, faults = with_faults(world, args.faults, times_s, args.seed)
    Run(world, ties, reports, start, from_s).until(from_s + 10)  # This loads the compiled code.
    run = Run(world, ties, reports, start, from_s)
    for until_s in (from_s + FIRST_S, args.until_s):
        print(
            f"from {run.now_s:.0f} to {until_s:.0f} s: {run.until(until_s) * 1e6:.1f} µs a report", flush=True
        )
    if not args.cost_only:
        arrays = np.concatenate([fault.arrays for fault in faults]) if faults else slice(None)
        report(Judge(world, reports, faults), run.epochs, faults, true_xy(world)[arrays], args.until_s)


if __name__ == "__main__":
    main()
