"""PyOcto beside the product's association, in one run and on one core each.

    python -m bench.peers.association WORLD --peer-python PATH

PATH is a Python that has `pip install pyocto` (0.2.2). Both get the true geometry, clocks and mean speed of
sound. PyOcto gets times only, in batch, in tiles, and is run at each of several settings. The product is run
as it runs live, and again with every direction, level and label taken away.
"""

import argparse
import subprocess
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass, replace
from pathlib import Path

import msgspec
import numpy as np

from bench.locator import learned_calibration, majority, stream
from soundfix.locate.options import LocatorOptions
from soundfix.model.calibration import Calibration
from soundfix.model.report import OTHER_KIND
from soundfix.simulator.truth import World, load_world
from soundfix.simulator.world import NO_EVENT

# Tiles a side, tolerance in seconds, smallest node in metres, the fewest picks of an event, and how far its
# search looks for them in metres. Of some forty, these had the best recall, speed and share of ghosts.
SETTINGS = ((10, 0.035, 30, 7, 600), (10, 0.03, 25, 7, 500), (5, 0.03, 25, 7, 550))
PYOCTO_DURATION_S = 12.0  # of the world; it would take a quarter of an hour over ten minutes
# A sound this near the end of the window has not been heard out.
EDGE_S = 4.0


@dataclass(frozen=True)
class Outcome:
    name: str
    reports_per_s: float
    recall: float
    ghosts: float


def judge(name: str, world: World, groups: list[list[int]], until_s: float, reports_per_s: float) -> Outcome:
    event_of = world.origins["event"].tolist()
    events = np.array([majority([event_of[row] for row in group]) for group in groups])
    counted = (world.num_direct() >= 3) & (world.events["time_s"] < until_s - EDGE_S)
    recall, ghosts = np.isin(np.flatnonzero(counted), events).mean(), np.mean(events == NO_EVENT)
    return Outcome(name, reports_per_s, recall, ghosts)


def run_product(name: str, world: World, calibration: Calibration) -> Outcome:
    proposals, cpu_s = stream(world, calibration, LocatorOptions())
    newest = {proposal.track: proposal.report_ids for proposal in proposals}
    groups = [ids for ids in newest.values() if ids]
    return judge(name, world, groups, world.header.end, len(world.reports) / cpu_s.sum())


def run_pyocto(world: World, python: str) -> Iterator[Outcome]:
    until_s = world.header.start + PYOCTO_DURATION_S
    rows = np.flatnonzero(world.origins["time_s"] < until_s)
    with tempfile.TemporaryDirectory() as scratch:
        source, target = Path(scratch, "in.npz"), Path(scratch, "out.npz")
        np.savez(
            source,
            position_m=world.placements["position_m"],
            speed_mps=world.events["speed_mps"][world.events["time_s"] < until_s].mean(),
            placement=world.origins["placement"][rows],
            time_s=world.origins["time_s"][rows] - world.header.start + 10,
        )
        for setting in SETTINGS:
            script = Path(__file__).with_name("run_pyocto.py")
            subprocess.run([python, script, source, target, *map(str, setting)], check=True)
            found = np.load(target)
            groups = [
                rows[found["sound"] == each].tolist() for each in np.unique(found["sound"]) if each >= 0
            ]
            name = "PyOcto: {0} x {0} tiles, {1} s, {2} m, {3} picks".format(*setting)
            yield judge(name, world, groups, until_s, len(rows) / float(found["cpu_s"]))


def compare(world: World, peer_python: str) -> list[Outcome]:
    """Print every outcome, and return the product's followed by PyOcto's."""
    ours = run_product("soundfix, streaming", world, learned_calibration(world))
    blind = world.reports[: len(world.reports) // 10].copy()
    blind["reliability"], blind["doa"], blind["level_db"], blind["kind"] = 0, 0, np.nan, OTHER_KIND
    header = msgspec.structs.replace(world.header, end=float(blind["received_s"][-1]))
    times_only = replace(world, header=header, reports=blind, origins=world.origins[: len(blind)])
    ours_blind = run_product("soundfix, streaming, times only", times_only, learned_calibration(world, blind))
    theirs = list(run_pyocto(world, peer_python))
    print(f"{'':44} {'reports/s':>10} {'recall':>8} {'ghosts':>8}")
    for each in (ours, ours_blind, *theirs):
        print(f"{each.name:44} {each.reports_per_s:10,.0f} {each.recall:8.2%} {each.ghosts:8.2%}")
    return [ours, *theirs]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("world", type=Path)
    parser.add_argument("--peer-python", required=True)
    arguments = parser.parse_args()
    compare(load_world(arguments.world), arguments.peer_python)


if __name__ == "__main__":
    main()
