"""OpenSoundscape's `soundfinder` beside the product's fusion, on reports that are already grouped.

    python -m bench.peers.locating WORLD

It needs `pip install --no-deps opensoundscape` (0.13). Both get the true groups, geometry and clocks.
`soundfinder` takes times only, with each sound's true speed, and is tried in the plane and in space. The
product's time includes reading each report with its clock and pose, the robust fit and the ellipse. It has
no entry point for grouped reports, so this one is put together from its kernels.
"""

import argparse
import importlib.util
import runpy
import time
import warnings
from pathlib import Path

import numba
import numpy as np

from bench.locator import AIR_S, learned_calibration, with_air
from soundfix.locate.associate.intake import read
from soundfix.locate.fit.ellipse import honest_covariance
from soundfix.locate.fit.fuse import fit, start_among, weigh_members
from soundfix.locate.options import LocatorOptions
from soundfix.locate.state.memory import MAX_MEMBERS, Memory
from soundfix.locate.state.room import empty_memory, with_room
from soundfix.locate.state.scene import Scene, lay_out
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import Calibration, ClockIndex
from soundfix.simulator.truth import World, load_world

# The fewest that `soundfinder` can use in space, and one more.
LEAST_REPORTS = 5
REPEATS = 5


@numba.njit
def locate_groups(
    scene: Scene, memory: Memory, reports: Table, clock_rows: Ints, times_s: Floats, starts: Ints
) -> Floats:
    """Return x, y, xx, xy and yy for each group, whose reports are in order of time."""
    fixes, track = np.zeros((len(starts) - 1, 5)), memory.drafts[0]
    for group in range(len(fixes)):
        track["count"] = min(starts[group + 1] - starts[group], MAX_MEMBERS)
        for k in range(track["count"]):
            row = starts[group] + k
            read(scene, memory.heard[k], reports[row], clock_rows[row], times_s[row])
            track["members"][k] = k
        start_among(scene, memory, track)
        fit(scene, memory, track)
        weigh_members(scene, memory, track)
        fixes[group, 0], fixes[group, 1] = track["source"][0], track["source"][1]
        fixes[group, 2], fixes[group, 3], fixes[group, 4] = honest_covariance(scene, memory, track)
    return fixes


def run_product(reports: Table, starts: Ints, calibration: Calibration) -> tuple[Floats, float]:
    scene, clocks = lay_out(calibration, [0], LocatorOptions()), ClockIndex(calibration.clocks)
    memory, cpu_s = with_room(empty_memory(streaming=False), 0, MAX_MEMBERS), []
    for _ in range(REPEATS):
        began_s = time.process_time()
        fixes = locate_groups(scene, memory, reports, *clocks.read(reports), starts)
        cpu_s.append(time.process_time() - began_s)
    return fixes[:, :2], min(cpu_s)


def run_soundfinder(world: World, groups: list[Ints], dimensions: int) -> tuple[Floats, float]:
    package = importlib.util.find_spec("opensoundscape")
    if package is None or package.origin is None:
        raise SystemExit("pip install --no-deps opensoundscape")
    # Importing the package would import PyTorch.
    module = Path(package.origin).parent / "localization" / "localization_algorithms.py"
    localize = runpy.run_path(str(module))["soundfinder_localize"]
    warnings.filterwarnings("ignore", "Discriminant negative")
    origins, cpu_s = [world.origins[rows] for rows in groups], []
    given = [
        (
            world.placements["position_m"][each["placement"], :dimensions],
            each["time_s"] - each["time_s"].min(),
            world.events["speed_mps"][each["event"][0]],
        )
        for each in origins
    ]
    for _ in range(REPEATS):
        began_s = time.process_time()
        fixes = [localize(*arguments)[:2] for arguments in given]
        cpu_s.append(time.process_time() - began_s)
    return np.array(fixes), min(cpu_s)


def compare(world: World) -> tuple[float, float]:
    """Print each one's figures. Return how many times as fast and as accurate we are as the peer's best."""
    from_s, until_s = world.header.start, world.header.start + 2 * AIR_S
    calibration = with_air(world, learned_calibration(world), from_s, until_s)
    chosen = (world.num_direct() >= LEAST_REPORTS) & (world.events["time_s"] < until_s)
    rows = np.flatnonzero(world.direct & chosen[world.origins["event"]])
    rows = rows[np.lexsort((world.origins["time_s"][rows], world.origins["event"][rows]))]
    starts = np.concatenate([[0], np.cumsum(world.num_direct()[chosen])])
    groups, blind = np.split(rows, starts[1:-1]), world.reports[rows]
    blind["reliability"], blind["doa"] = 0, 0
    print(f"{len(groups)} sounds{'':24} {'events/s':>10} {'median m':>9} {'p95 m':>9}")
    costs = {}
    for name, (fixes_m, cpu_s) in {
        "soundfix": run_product(world.reports[rows], starts, calibration),
        "soundfix, times only": run_product(blind, starts, calibration),
        "soundfinder, in the plane": run_soundfinder(world, groups, 2),
        "soundfinder, in space": run_soundfinder(world, groups, 3),
    }.items():
        error_m = np.nan_to_num(np.hypot(*(fixes_m - world.events["position_m"][chosen, :2]).T), nan=np.inf)
        median_m, p95_m = np.quantile(error_m, [0.5, 0.95])
        print(f"{name:35} {len(groups) / cpu_s:10,.0f} {median_m:9.2f} {p95_m:9.2f}")
        costs[name] = np.array([cpu_s, median_m])
    best = np.minimum(costs["soundfinder, in the plane"], costs["soundfinder, in space"])
    return tuple(best / costs["soundfix"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("world", type=Path)
    compare(load_world(parser.parse_args().world))


if __name__ == "__main__":
    main()
