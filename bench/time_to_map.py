"""How long the calibrator takes from a cold start, beside what the sounds allow.

    python -m bench.time_to_map fernmoor --uneven --seeds 101 102 103
    python -m bench.time_to_map FOLDER

`floor` is when nine arrays in ten had each heard eight different spots directly. The other times are when
one frame first held that share of the arrays, published and within 50 m after a turn, a shift and a scale.
`wrong` counts the arrays that any epoch called calibrated while they were further out.
"""

import argparse
import time

import numpy as np

from soundfix.calibrate.calibrator import Calibrator, CalibratorOptions
from soundfix.model.calibration import Calibration, State
from soundfix.simulator.laws import DIRECT
from soundfix.simulator.scenario import SCENARIOS
from soundfix.simulator.truth import load_world, make_world

SHARES = (0.25, 0.5, 0.9)
RIGHT_WITHIN_M = 50.0
# A placement and a clock are eight unknowns. Eight spots fix them with enough to spare to prove it.
FLOOR_SPOTS, SPOT_M = 8, 30.0


def floor_s(world):
    direct = world.origins["path"] == DIRECT
    reports, events = world.reports[direct], world.events[world.origins["event"][direct]]
    keys = np.column_stack([reports["array"], events["position_m"][:, :2] // SPOT_M])
    firsts = reports[np.sort(np.unique(keys, axis=0, return_index=True)[1])]
    times_s = (firsts["received_s"][firsts["array"] == array] for array in range(len(world.roster.arrays)))
    ready_s = [own[FLOOR_SPOTS - 1] if len(own) >= FLOOR_SPOTS else np.inf for own in times_s]
    return np.quantile(ready_s, SHARES[-1], method="higher") - world.header.start


def frame_errors_m(world, calibration):
    """Yield each frame's calibrated arrays, and how far out they are."""
    true = np.zeros(len(world.roster.arrays), complex)
    true[world.placements["array"][::-1]] = world.placements["position_m"][::-1, :2] @ [1, 1j]
    arrays = np.flatnonzero(calibration.arrays["state"] == State.CALIBRATED)
    placements = calibration.placements[calibration.arrays["placement"][arrays]]
    frames = calibration.regions["frame"][placements["region"]]
    for own in frames == np.unique(frames)[:, None]:
        design = np.column_stack([placements["position_m"][own, :2] @ [1, 1j], np.ones(own.sum())])
        fitted = design @ np.linalg.lstsq(design, true[arrays[own]])[0]
        yield arrays[own], np.abs(fitted - true[arrays[own]])


def measure(world):
    calibrator = Calibrator(world.roster, Calibration(), CalibratorOptions())
    started_s, now_s, taken = time.process_time(), world.header.start, 0
    reached_s, wrong, worst_m = {}, set(), 0.0
    while now_s < world.header.end and len(reached_s) < len(SHARES):
        stop = np.searchsorted(world.reports["received_s"], now_s, "right")
        calibrator.observe(world.reports[taken:stop])
        result, taken = calibrator.run(now_s), stop
        now_s += result.delay_s
        for arrays, errors_m in frame_errors_m(world, result.calibration) if result.calibration else ():
            wrong.update(arrays[errors_m > RIGHT_WITHIN_M].tolist())
            worst_m = max(worst_m, errors_m.max())
            for share in SHARES:
                if np.sum(errors_m <= RIGHT_WITHIN_M) >= share * len(world.roster.arrays):
                    reached_s.setdefault(share, now_s - world.header.start)
        now_s += result.pause_s
    times = "".join(f"{reached_s.get(share, np.inf):7.0f}" for share in SHARES)
    sounds = np.sum(world.events["time_s"] < now_s)
    cpu_s = time.process_time() - started_s
    return f"{floor_s(world):7.0f}{times}{sounds:7}{len(wrong):6}{worst_m:8.0f}{cpu_s:6.0f}"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("worlds", nargs="+", help="scenarios, or world folders")
    parser.add_argument("--seeds", nargs="+", type=int, default=[1], help="for scenarios")
    parser.add_argument("--uneven", action="store_true", help="for scenarios")
    parser.add_argument("--duration", type=float, default=1500.0, help="for scenarios, in seconds")
    options = parser.parse_args()
    changes = {"uneven": options.uneven, "duration_s": options.duration, "silence_s": 0.0}
    measure(make_world("grove", duration_s=120.0))  # compiles
    print(f"{'world':24}floor_s  25%_s  50%_s  90%_s sounds wrong worst_m cpu_s")
    for name in options.worlds:
        for seed in options.seeds if name in SCENARIOS else [""]:
            world = make_world(name, seed, **changes) if name in SCENARIOS else load_world(name)
            print(f"{f'{name} {seed}'[-24:]:24}{measure(world)}", flush=True)


if __name__ == "__main__":
    main()
