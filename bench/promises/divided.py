"""The whole check on one machine, for five nodes whose site divides into cells while they fail.

    python -m bench.promises.divided RECORD fernmoor --arrays 400 --backlog 480 --duration 540 --clients 20

One node stays away until the site has four cells, so that its return splits one. A step is KIND:AIM@CHANGE.
The aim may be `cellN`, for that cell's writer, or `giver`, for the writer of the cell that hands over.
The fault waits for the change, if one is named: a `founding`, a `handover` or a replica's `move`.
"""

import argparse
import dataclasses
import random
import signal
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.promises import check, held_handover, record
from bench.promises.faults import LONG_S, Machine, script
from bench.promises.local import site_running
from bench.promises.recorder import Load, add_load_arguments, record_run
from bench.promises.site import Site

USUAL_STEPS = (
    "leave:n5 kill:leader@founding kill:leader@handover copy:all return:n5 pause:leader@founding "
    "kill:giver@handover stall:cell2 empty:cell3 old:cell4 lose:cell1 "
    "leave:cell2 kill:leader@move return:all pause:cell3 kill:all kill:leader@move"
)
NUM_NODES = 5
_REBUILD_AFTER_S = 35  # longer than any fault here but `leave`
_GATEWAYS_ACROSS = 4
_PORTS, _NUM_PORTS = range(16_000, 30_000, 200), 200
_POLL_S = 0.05
_REST_S = 8.0  # from when all is well again until the next fault

Cells = dict[int, dict]


class RanOut(Exception):
    """The world ended first."""


def _members(cells: Cells) -> dict[int, list[str]]:
    return {number: [each["name"] for each in cell["replicas"]] for number, cell in cells.items()}


class Driver:
    """It adds the faults `leave` and `return`, and `stall` and `lose` for a cell's majority."""

    def __init__(self, site: Site, machines: dict[str, Machine], folder: Path) -> None:
        self._site, self._machines, self._folder = site, machines, folder
        self.stopping = threading.Event()
        self._away: set[str] = set()
        self._cells: Cells = {}
        self._settled: Cells = {}
        """The cells before the change that is awaited."""
        self._giver = ""
        self._holders: dict[str, str] = {}

    def run(self, steps: list[str]) -> list[str]:
        """Return the steps for which there was no time."""
        for number, step in enumerate(steps):
            try:
                self._take(step)
            except RanOut:
                return steps[number:]
        return []

    def _take(self, step: str) -> None:
        fault, _, change = step.partition("@")
        kind, _, aim = fault.partition(":")
        changes = {"founding": self._is_founding, "move": self._is_moving}
        if change == "handover":
            self._await_handover()
        elif change:
            self._until(lambda: self._are_nodes_ready() and changes[change]())
        elif self._cells and kind != "return":
            self._until(self._is_well)
            self._rest(_REST_S)
            self._until(self._is_well)
            self._settled = self._cells
        aim = self._giver if aim == "giver" else aim
        victims = self._victims(kind, aim)
        print(f"{time.strftime('%T')} {step}: {victims}, cells {_members(self._cells)}", file=sys.stderr)
        noted = record.Fault(kind, victims, time.time(), 0.0, during=change)
        if kind in ("stall", "lose"):
            cell = int(aim.removeprefix("cell"))
            noted.outage, noted.lost_cells = True, [cell] if kind == "stall" else self._lost_without(victims)
            self._take_majority(victims, cell if kind == "stall" else None)
        elif kind in ("leave", "return"):
            self._away = self._away | {*victims} if kind == "leave" else set()
            for name in victims:
                self._machines[name].kill() if kind == "leave" else self._machines[name].start()
        else:
            steps = sorted(script(kind, victims, self._site))
            noted.nodes, noted.minority = sorted({step.node for step in steps}), victims * (kind == "alone")
            noted.outage = bool(self._lost_without(noted.nodes))
            for at_s, name, action in steps:
                time.sleep(max(noted.start_s + at_s - time.time(), 0))
                getattr(self._machines[name], action)()
        noted.end_s = time.time()
        if kind not in ("copy", "return") and self._cells:
            record.append(self._folder, noted)

    def _victims(self, kind: str, aim: str) -> list[str]:
        if aim == "all":
            return sorted(self._away) if kind == "return" else self._site.names
        if not aim.startswith("cell"):
            return [self._holders.get(each, each) for each in aim.split("+")]
        replicas = self._cells[int(aim.removeprefix("cell"))]["replicas"]
        writer_first = sorted(replicas, key=lambda replica: "leader" not in replica["roles"])
        return [replica["name"] for replica in writer_first[: 2 if kind in ("stall", "lose") else 1]]

    def _lost_without(self, names: list[str]) -> list[int]:
        down = {*names, *self._away}
        return [number for number, nodes in _members(self._cells).items() if len({*nodes} & down) > 1]

    def _take_majority(self, victims: list[str], only_cell: int | None) -> None:
        """Pause two replicas of one cell, or kill their machines, with all else that runs on those."""
        for machine in map(self._machines.get, victims):
            machine.signal_replica(only_cell, signal.SIGSTOP) if only_cell else machine.kill()
        time.sleep(LONG_S)
        for machine in map(self._machines.get, victims):
            machine.signal_replica(only_cell, signal.SIGCONT) if only_cell else machine.start()

    def _rest(self, seconds: float) -> None:
        if self.stopping.wait(seconds):
            raise RanOut

    def _until(self, is_so: Callable[[], bool]) -> None:
        while True:
            self._holders |= self._site.holders()
            cells = self._site.cells([name for name in self._site.names if name not in self._away])
            self._cells = cells or self._cells
            if cells and is_so():
                return
            self._rest(_POLL_S)

    def _are_nodes_ready(self) -> bool:
        """Until the last victim is back, another would be one more than the fault says."""
        return all(self._site.is_ready(name) for name in self._site.names if name not in self._away)

    def _is_founding(self) -> bool:
        return len(self._cells) > len(self._settled)

    def _await_handover(self) -> None:
        """Return while the giver is sealed, and its marks are not yet committed."""
        self._until(self._are_nodes_ready)
        (self._site.folder / held_handover.ASKED).touch()
        held = self._site.folder / held_handover.HELD
        while not held.exists():
            self._rest(_POLL_S)
        self._giver = f"cell{held.read_text()}"
        held.unlink()
        self._settled = self._cells

    def _is_moving(self) -> bool:
        return _members(self._cells) != _members(self._settled)

    def _is_well(self) -> bool:
        replicas = (replica for cell in self._cells.values() for replica in cell["replicas"])
        whole = all(replica["ready"] or replica["name"] in self._away for replica in replicas)
        serving = all(cell["serving"] and cell["arrays"] for cell in self._cells.values())
        return whole and serving and self._are_nodes_ready()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add_load_arguments(parser)
    parser.add_argument("--most-arrays", type=int, default=110, help="in a cell")
    parser.add_argument("--steps", default=USUAL_STEPS, help="taken in turn, each once all is well again")
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    load = dataclasses.replace(Load.of(args), gateways_across=_GATEWAYS_ACROSS)
    folder, port = args.record.absolute(), random.choice(_PORTS)
    settings = (
        f"\n[cells]\nmost_arrays = {args.most_arrays}\nrebuild_after_s = {_REBUILD_AFTER_S}\n"
        f"ports = [{port}, {port + _NUM_PORTS - 1}]\n"
    )
    running = site_running(folder / "site", NUM_NODES, [held_handover.__name__], more_settings=settings)
    with running as (site, machines):
        driver, start_s = Driver(site, machines, folder), load.write_world(folder)
        with ThreadPoolExecutor(1) as pool:
            driving = pool.submit(_drive, driver, args.steps.split(), start_s, load.duration_s)
            try:
                record_run(site, folder, load, start_s)
            finally:
                driver.stopping.set()
            left = driving.result()
    failed = check.report(folder, folder / "site")
    sys.exit(f"There was no time for {' '.join(left)}" if left else failed)


def _drive(driver: Driver, steps: list[str], start_s: float, duration_s: float) -> list[str]:
    """No fault begins so late that it would outlast the world, and no node is left away."""
    alarm = threading.Timer(start_s + duration_s - LONG_S - time.time(), driver.stopping.set)
    alarm.daemon = True
    alarm.start()
    driver.stopping.wait(start_s - time.time())
    left = driver.run(steps)
    driver.run(["return:all"])
    return left


if __name__ == "__main__":
    main()
