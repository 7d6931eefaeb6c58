"""Corrupts a good calibration, resumes the calibrator from it, and times what follows.

    python -m bench.corruptions --arrays 300 --seeds 1000 1001

An array is wrong while it is called calibrated and is over 25 m or 60 ms out against most of its frame.
`stop_s` is when fewer than four were wrong for good, `reason_s` when a region first gave a reason, and
`back_s` when 95% were right in one frame. `lost` is the most sound arrays that were out of use at once.
"""

import argparse
import time
from dataclasses import replace

import numpy as np
from scipy.spatial.transform import Rotation

from soundfix.model.calibration import ClockIndex, Reason
from soundfix.simulator.truth import make_world
from tests.support.calibrate.driving import Drive, calibrated, present, true_xy

RIGHT_WITHIN_M, RIGHT_WITHIN_S = 25.0, 0.06


def moved(linear, turned=0.0):
    """Return a corruption that maps a district's places about its middle, and turns its arrays."""

    def corrupt(found, rows, rng):
        places = found.placements["position_m"][rows, :2] @ [1, 1j]
        places = places.mean() + linear(places - places.mean(), rng)
        found.placements["position_m"][rows, :2] = np.column_stack([places.real, places.imag])
        turn = Rotation.from_rotvec([0, 0, turned]).as_matrix()
        found.placements["frame_from_array"][rows] = turn @ found.placements["frame_from_array"][rows]

    return corrupt


def shift(metres):
    return moved(lambda places, rng: places + metres * np.exp(2j * np.pi * rng.random()))


def turn(degrees):
    return moved(lambda places, _: places * np.exp(1j * np.radians(degrees)), np.radians(degrees))


def stretch(ratio):
    return moved(lambda places, _: places * ratio)


def offset(mean_s, spread_s=0.0):
    def corrupt(found, rows, rng):
        clocks = np.flatnonzero(np.isin(found.clocks["placement"], rows))
        found.clocks["offset_s"][clocks] += rng.normal(mean_s, spread_s, len(clocks))

    return corrupt


def speed(ratio):
    def corrupt(found, rows, _):
        found.regions["speed_mps"][np.unique(found.placements["region"][rows])] *= ratio

    return corrupt


def crack(metres):
    """One bank of a line from the district's middle outward slides along it, and the rest gives."""
    return moved(lambda places, _: places + metres * np.angle(-places) / (2 * np.pi))


def bend(metres):
    """The middle stays, and the rim moves this far, with no edge anywhere."""
    return moved(lambda places, _: places + metres * (places / np.abs(places).max()) ** 2)


def district(share):
    def choose(places, rng):
        away = np.abs(places - rng.choice(places))
        return away <= np.quantile(away, share)

    return choose


def scattered(share):
    return lambda places, rng: rng.random(len(places)) < share


CORRUPTIONS = {
    "none": (district(0.2), shift(0.0)),
    "shift 10 m": (district(0.2), shift(10.0)),
    "shift 20 m": (district(0.2), shift(20.0)),
    "shift 40 m": (district(0.2), shift(40.0)),
    "shift 200 m": (district(0.2), shift(200.0)),
    "shift 1.5 km": (district(0.2), shift(1500.0)),
    "shift 20 km": (district(0.2), shift(20_000.0)),
    "shift a few": (district(0.04), shift(120.0)),
    "shift half": (district(0.45), shift(120.0)),
    "shift scattered": (scattered(0.35), shift(120.0)),
    "turn 5": (district(0.2), turn(5.0)),
    "turn 90": (district(0.2), turn(90.0)),
    "stretch 8%": (district(0.2), stretch(1.08)),
    "stretch 30%": (district(0.2), stretch(1.3)),
    "mirror": (district(0.2), moved(lambda places, _: places.conj())),
    "shuffle": (district(0.2), moved(lambda places, rng: rng.permutation(places))),
    "shuffle all": (district(1.0), moved(lambda places, rng: rng.permutation(places))),
    "crack 150 m": (district(1.0), crack(150.0)),
    "bend 30 m": (district(1.0), bend(30.0)),
    "bend 60 m": (district(1.0), bend(60.0)),
    "clocks 0.03 s": (district(0.2), offset(0.03)),
    "clocks 0.06 s": (district(0.2), offset(0.06)),
    "clocks 0.15 s": (district(0.2), offset(0.15)),
    "clocks 2 s": (district(0.2), offset(2.0)),
    "clocks scattered": (scattered(0.4), offset(0.15)),
    "clocks jumbled": (district(0.2), offset(0.0, 0.3)),
    "speed 5%": (district(0.2), speed(1.05)),
    "speed 25%": (district(1.0), speed(0.75)),
}


def corrupted(found, name, seed):
    """Return the calibration with a named corruption, and the arrays that it touched."""
    choose, corrupt = CORRUPTIONS[name]
    tables = {table: getattr(found, table).copy() for table in ("placements", "clocks", "regions")}
    rng, arrays, wrong = np.random.default_rng(seed), calibrated(found), replace(found, **tables)
    arrays = arrays[choose(present(found, arrays)["position_m"][:, :2] @ [1, 1j], rng)]
    corrupt(wrong, found.arrays["placement"][arrays], rng)
    return wrong, arrays


def judge(world, found, now_s):
    """Return the wrong arrays, and the right ones of the best frame."""
    arrays = calibrated(found)
    recent = np.flatnonzero(np.abs(world.origins["time_s"] - world.header.start - now_s - 10) < 10)
    error_s = np.full(len(found.arrays), np.nan)
    read = recent[np.isin(world.reports["array"][recent], arrays)]
    error_s[world.reports["array"][read]] = (
        ClockIndex(found.clocks).read(world.reports[read])[1] - world.origins["time_s"][read]
    )
    frames, wrong, best = found.regions["frame"][present(found, arrays)["region"]], [], []
    for own in (arrays[frames == frame] for frame in np.unique(frames)):
        design = np.column_stack([present(found, own)["position_m"][:, :2] @ [1, 1j], np.ones(len(own))])
        true, weights = true_xy(world, own), np.ones(len(own))
        for _ in range(30):
            fit = np.linalg.lstsq(design * weights[:, None], true * weights)[0]
            weights = 1 / np.hypot(off_m := np.abs(design @ fit - true), 2.0)
        late_s = np.nan_to_num(error_s[own] - np.nanmedian(np.append(error_s[own], 0.0)))
        out = (off_m > RIGHT_WITHIN_M) | (np.abs(late_s) > RIGHT_WITHIN_S)
        wrong, best = [*wrong, *own[out]], max(best, list(own[~out]), key=len)
    return wrong, best


def resume(world, previous, start_s, memory_s=0.0):
    first = np.searchsorted(world.reports["received_s"], world.header.start + start_s - memory_s)
    return Drive(world, world.reports[first:], previous, start_s)


def outcome(world, good, name, seed, start_s, span_s, memory_s):
    previous, touched = corrupted(good, name, seed)
    started_s, drive = time.process_time(), resume(world, previous, start_s, memory_s).until(start_s + span_s)
    cpu_s, stop_s, reason, back_s, lost = time.process_time() - started_s, np.inf, (np.inf, ""), np.inf, 0
    for time_s, found in [(start_s, previous), *drive.epochs]:
        wrong, right = judge(world, found, time_s)
        stop_s = min(stop_s, time_s) if len(wrong) < 4 else np.inf
        back_s = min(back_s, time_s) if len(right) >= 0.95 * len(calibrated(good)) else np.inf
        for fault in found.regions["fault"][found.regions["fault"] > 0][:1]:
            reason = min(reason, (time_s, Reason(fault).name.lower()))
        lost = max(lost, len(np.setdiff1d(calibrated(good), np.union1d(touched, calibrated(found)))))
    times = "".join(f"{time_s - start_s:9.0f}" for time_s in (stop_s, back_s, reason[0]))
    return f"{len(touched):8}{times} {reason[1]:12}{lost:5}{len(wrong):6}{len(right):6}{cpu_s:6.0f}"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("names", nargs="*", default=list(CORRUPTIONS))
    parser.add_argument("--scenario", default="fernmoor")
    parser.add_argument("--arrays", type=int, default=300)
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument("--start", type=float, default=200.0, help="when the calibration is corrupted")
    parser.add_argument("--span", type=float, default=240.0, help="for how long the calibrator then runs")
    parser.add_argument("--memory", type=float, default=0.0, help="seconds of reports that it is given first")
    args = parser.parse_args()
    print(f"{'corruption':18}seed touched   stop_s   back_s reason_s reason       lost wrong right cpu_s")
    for seed in args.seeds:
        world = make_world(
            args.scenario, seed, num_arrays=args.arrays, duration_s=args.start + args.span + 30
        )
        good = Drive(world).until(args.start).last
        for name in args.names:
            line = outcome(world, good, name, seed, args.start, args.span, args.memory)
            print(f"{name:18}{seed:4}{line}", flush=True)


if __name__ == "__main__":
    main()
