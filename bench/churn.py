"""Spoil a calm world's reports half way through, and see what the calibrator makes of it.

    python -m bench.churn WORLD... [--trials calm steps wander blackout ...]

`false` counts changes declared for arrays that had none, and how many of those were shown as `suspect`.
`clocks` is the 95th percentile of the clocks' errors after the change, less each array's usual one.
"""

import argparse
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import pairwise, product
from pathlib import Path

import numpy as np
from scipy.spatial.transform import Rotation

from soundfix.calibrate.calibrator import Calibrator, CalibratorOptions
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import NO_ROW, Calibration, ClockIndex, State
from soundfix.simulator.world import World, load_world

STEPS_S = (0.005, 0.01, 0.02, 0.04)
STEPPED_SHARE = 0.03  # of the arrays, for each size
WANDER = 1e-6  # per root second: a bare crystal under moving shade, whose rate swings 10 ppm in 100 s

Epochs = list[tuple[float, Calibration]]


class Trial:
    """One world's reports, to be spoiled in place."""

    def __init__(self, world: World) -> None:
        self.world, self.reports, self.rng = world, world.reports.copy(), np.random.default_rng(0)
        self.num_arrays = len(world.roster.arrays)
        self.change_s = float(np.median(world.origins["time_s"]))
        self.after = world.origins["time_s"] > self.change_s
        self.groups: dict[str, Ints] = {}
        """The arrays that were changed, by how."""

    def shift(self, name: str, arrays: Ints, by_s: Floats | float, reboot: bool = False) -> None:
        shifts_s, rows = np.zeros(self.num_arrays), self.after & np.isin(self.reports["array"], arrays)
        shifts_s[arrays], self.groups[name] = by_s, arrays
        self.reports["array_time_s"][rows] += shifts_s[self.reports["array"][rows]]
        self.reports["boot"][rows] += reboot

    def nearest(self, share: float) -> Ints:
        xy_m = self.world.placements["position_m"][:, :2]
        by_range = self.world.placements["array"][np.argsort(np.hypot(*(xy_m - xy_m.mean(axis=0)).T))]
        return np.asarray(by_range[: round(share * self.num_arrays)])


def steps(trial: Trial) -> None:
    count, order = round(STEPPED_SHARE * trial.num_arrays), trial.rng.permutation(trial.num_arrays)
    for k, step_s in enumerate(STEPS_S):
        arrays = order[k * count : (k + 1) * count]
        trial.shift(f"{1000 * step_s:.0f} ms", arrays, step_s * trial.rng.choice([-1, 1], count))


def nudges(trial: Trial) -> None:
    """Some arrays are moved 10 m east and keep their heading, and others are turned by 10 degrees."""
    count, order = round(STEPPED_SHARE * trial.num_arrays), trial.rng.permutation(trial.num_arrays)
    moved, turned = trial.groups["10 m"], trial.groups["10 degrees"] = order[:count], order[count : 2 * count]
    world, reports = trial.world, trial.reports
    rows = trial.after & np.isin(reports["array"], moved) & world.direct
    events, origins = world.events[world.origins["event"][rows]], world.origins[rows]
    path_m = events["position_m"] - world.placements["position_m"][origins["placement"]]
    longer_m = np.linalg.norm(path_m - (10, 0, 0), axis=1) - np.linalg.norm(path_m, axis=1)
    reports["array_time_s"][rows] += longer_m / events["speed_mps"]
    rows = trial.after & np.isin(reports["array"], turned)
    reports["doa"][rows] = Rotation.from_euler("z", 10, degrees=True).apply(reports["doa"][rows])


def wander(trial: Trial) -> None:
    since_s = trial.world.origins["time_s"] - trial.world.origins["time_s"].min()
    tick_s = since_s.max() / 4000
    rates = trial.rng.normal(0, WANDER * np.sqrt(tick_s), (trial.num_arrays, 4001)).cumsum(axis=1)
    errors_s = tick_s * rates.cumsum(axis=1)
    trial.reports["array_time_s"] += errors_s[trial.reports["array"], (since_s / tick_s).astype(int)]


def together(trial: Trial, share: float, reboot: bool) -> None:
    arrays = trial.nearest(share)
    trial.shift("together", arrays, trial.rng.uniform(-3, 3, len(arrays)), reboot)


def reset(trial: Trial) -> None:
    arrays = trial.rng.permutation(trial.num_arrays)[: round(STEPPED_SHARE * trial.num_arrays)]
    trial.shift("to 1970, no reboot", arrays, -trial.change_s)


def silence(trial: Trial, days: float) -> None:
    """Meanwhile each clock's rate is 3 ppm off."""
    silent_s = days * 86_400
    trial.shift("", np.arange(trial.num_arrays), silent_s * trial.rng.normal(1, 3e-6, trial.num_arrays))
    trial.reports["received_s"][trial.after] += silent_s
    trial.world.origins["time_s"][trial.after] += silent_s
    trial.reports = trial.reports[order := np.argsort(trial.reports["received_s"], kind="stable")]
    trial.world.origins[:], trial.after = trial.world.origins[order], trial.after[order]
    trial.reports["id"], trial.groups = np.arange(len(order)), {}


TRIALS: dict[str, Callable[[Trial], None]] = {
    "calm": lambda trial: None,
    "steps": steps,
    "nudges": nudges,
    "wander": wander,
    "blackout": partial(together, share=1.0, reboot=True),
    "district": partial(together, share=0.4, reboot=True),
    "district-step": partial(together, share=0.4, reboot=False),
    "site-step": partial(together, share=1.0, reboot=False),
    "1970": reset,
    "silent-day": partial(silence, days=1),
    "silent-month": partial(silence, days=30),
}


def calibrate(world: World, reports: Table) -> Epochs:
    calibrator = Calibrator(world.roster, Calibration(), CalibratorOptions())
    epochs, received_s, next_row = [], reports["received_s"].copy(), 0
    now_s = float(received_s[0])
    while next_row < len(reports):
        stop = int(np.searchsorted(received_s, now_s, "right"))
        calibrator.observe(reports[next_row:stop])
        result, next_row = calibrator.run(now_s), stop
        now_s += result.delay_s
        if result.calibration is not None:
            epochs.append((now_s, result.calibration))
        now_s = max(now_s + max(result.pause_s, 0.01), received_s[min(stop, len(reports) - 1)])
    return epochs


def num_clocks(calibration: Calibration, num_arrays: int) -> Ints:
    """Stand-ins and void rows are left out."""
    clocks = calibration.clocks
    real = (clocks["from_array_time_s"] < clocks["until_array_time_s"]) & (
        calibration.arrays["clock"][clocks["array"]] != NO_ROW
    )
    return np.bincount(clocks["array"][real], minlength=num_arrays)


def relearned_s(trial: Trial, epochs: Epochs) -> Floats:
    """By array: how long after the change it first had a further clock."""
    before = [num_clocks(found, trial.num_arrays) for at_s, found in epochs if at_s <= trial.change_s][-1]
    taken_s = np.full(trial.num_arrays, np.inf)
    for at_s, found in reversed([epoch for epoch in epochs if epoch[0] > trial.change_s]):
        taken_s[num_clocks(found, trial.num_arrays) > before] = at_s - trial.change_s
    return taken_s


def false_alarms(trial: Trial, epochs: Epochs) -> tuple[int, int]:
    healthy = np.ones(trial.num_arrays, bool)
    healthy[trial.world.changes["array"][trial.world.changes["change"] != "outage"]] = False
    for arrays in trial.groups.values():
        healthy[arrays] = False
    suspect = np.zeros(trial.num_arrays, bool)
    for _, found in epochs:
        suspect[: len(found.arrays)] |= found.arrays["state"] == State.SUSPECT
    clocks = epochs[-1][1].clocks
    ended = clocks["array"][np.isfinite(clocks["until_array_time_s"])]
    return int(healthy[ended].sum()), int((suspect & healthy).sum())


def clock_error_s(trial: Trial, epochs: Epochs) -> float:
    reports, errors_s = trial.reports, np.full(len(trial.reports), np.nan)
    received_s = reports["received_s"].copy()
    for (at_s, found), (next_s, _) in pairwise([*epochs, (np.inf, epochs[-1][1])]):
        rows = slice(*np.searchsorted(received_s, [at_s, next_s]))
        clocks, site_time_s = ClockIndex(found.clocks).read(reports[rows])
        if (clocks != NO_ROW).any():
            errors_s[rows] = site_time_s - trial.world.origins["time_s"][rows]
            errors_s[rows] -= np.nanmedian(errors_s[rows])
    read = np.flatnonzero(~np.isnan(errors_s))
    read = read[np.argsort(reports["array"][read], kind="stable")]
    for rows in np.split(read, np.flatnonzero(np.diff(reports["array"][read])) + 1):
        errors_s[rows] -= np.median(errors_s[rows])
    return float(np.nanpercentile(np.abs(errors_s[trial.after]), 95))


def run(folder: Path, name: str) -> str:
    trial = Trial(load_world(folder))
    TRIALS[name](trial)
    epochs = calibrate(trial.world, trial.reports)
    taken_s, last = relearned_s(trial, epochs), epochs[-1][1]
    line = "{} {}: false {}, {} suspect".format(folder.name, name, *false_alarms(trial, epochs))
    line += f"; clocks {1000 * clock_error_s(trial, epochs):.1f} ms; wander {last.clocks['wander'].max():.0e}"
    line += f"; calibrated {np.mean(last.arrays['clock'] != NO_ROW):.1%}"
    replaced = last.placements["array"][np.isfinite(last.placements["until_s"])]
    for group, arrays in trial.groups.items():
        median_s, most_s = np.quantile(taken_s[arrays], [0.5, 0.9], method="lower")
        line += (
            f"; {group}: {np.isfinite(taken_s[arrays]).sum()}/{len(arrays)} in {median_s:.0f}, {most_s:.0f} s"
        )
        line += f", {np.isin(arrays, replaced).sum()} placed anew"
    return line


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("worlds", nargs="+", type=Path)
    parser.add_argument("--trials", nargs="+", default=list(TRIALS), choices=TRIALS)
    parser.add_argument("--jobs", type=int, default=4)
    args = parser.parse_args()
    with ProcessPoolExecutor(args.jobs) as pool:
        for line in pool.map(run, *zip(*product(args.worlds, args.trials), strict=True)):
            print(line, flush=True)


if __name__ == "__main__":
    main()
