"""Faults as scripts: who does what, and when. Every machine works out the same script, and does its part.

    python -m bench.promises.faults SITE kill:leader --node n2     on each server of a site
    python -m bench.promises.faults SITE kill:leader --record DIR  on the recorder's machine, to note it

A fault is KIND:AIM, and its aim is a role, a node, or several of them joined by `+`.
Several faults are caused in turn, from `--start`. `rest:all` passes a turn, as after a long outage.
A node that is `gone` takes no part in later faults. In `power-old`, all lose power and the aim's disk is old.
"""

import argparse
import contextlib
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import psutil

from bench.promises import record
from bench.promises.site import Site

DOWN_S = 8.0
LONG_S = 20.0  # a full disk or a wrong clock needs time to show
SLOW_S = 15.0
SKEW_S = 300.0
_AWAY_S = 25.0  # for the faults whose names begin with `long-`
_AGREE_S = 2.0  # every machine has asked for the roles before any acts
_LAG_S = 4.0
_DEAD_S = 1.0  # a killed node has let go of its files
_STARVED_RUN_S = 0.01  # of each second, which is less than any part needs
_SLOW_SYNC_MS = 400
_DAMAGE_BYTES = 1 << 16
# What is done to a killed node's disk.
_DISK_ACTIONS = {
    "kill": [],
    "power": ["lose_unsynced"],
    "empty": ["wipe"],
    "old": ["put_back"],
    "damaged": ["damage"],
}
_MINORITIES = ("alone", "cut", "mute", "deaf")
# The node itself starts these again.
_CHILDREN_KILLED = ("kill-etcd", "kill-core", "kill-helpers", "kill-calibration")
_LEAVE_THE_LOG = (
    "pause-core",
    "pause-helpers",
    "starve-core",
    "kill-core",
    "kill-helpers",
    "kill-calibration",
)
# These last until another fault ends them, as `start` ends `down`.
_LASTING = {
    "down": "kill",
    "gone": "kill",
    "slow-disk": "slow_disk",
    "quick-disk": "restore_disk",
    "far": "delay_links",
    "near": "restore_links",
}
_UNDONE_BY = {
    "pause": ("pause", "resume", DOWN_S),
    "pause-node": ("pause_node", "resume", DOWN_S),
    "pause-etcd": ("pause_etcd", "resume", DOWN_S),
    "pause-core": ("pause_core", "resume", DOWN_S),
    "pause-helpers": ("pause_helpers", "resume", DOWN_S),
    "cut": ("cut", "heal", DOWN_S),
    "mute": ("mute", "heal", DOWN_S),
    "deaf": ("deafen", "heal", DOWN_S),
    "slow": ("slow_disk", "restore_disk", SLOW_S),
    "full": ("fill", "free", LONG_S),
    "ahead": ("put_clock_on", "put_clock_back", LONG_S),
    "behind": ("put_clock_back", "put_clock_on", LONG_S),
}


class Step(NamedTuple):
    at_s: float
    node: str
    action: str


class Machine:
    """One node's processes and disk. Its methods are the actions of a script."""

    def __init__(self, site: Site, name: str, command: Sequence[str]) -> None:
        self._command = command
        self._recovery = ["recover", "--settings", str(site.folder / "soundfix.toml"), "--from-archive", name]
        self._data = site.folder / site.settings[name]["dir"]
        self._old_copy = self._data.with_suffix(".old")
        self.filler = self._data.with_suffix(".filler")
        self._log = site.folder / f"{name}.log"
        self._pid_file = site.folder / f"{name}.pid"
        self.children: list[subprocess.Popen] = []

    @property
    def pid(self) -> int:
        return int(self._pid_file.read_text())

    def adopt(self, pid: int) -> None:
        self._pid_file.write_text(str(pid))

    def start(self) -> None:
        with self._log.open("ab") as log:
            self.children.append(
                subprocess.Popen(self._command, stdout=log, stderr=log, start_new_session=True)
            )
        self.adopt(self.children[-1].pid)

    def kill(self) -> None:
        self._signal(signal.SIGKILL)
        self._pid_file.unlink(missing_ok=True)

    def stop(self) -> None:
        os.kill(self.pid, signal.SIGTERM)

    def pause(self) -> None:
        self._signal(signal.SIGSTOP)

    def resume(self) -> None:
        self._signal(signal.SIGCONT)

    def pause_node(self) -> None:
        os.kill(self.pid, signal.SIGSTOP)

    def pause_etcd(self) -> None:
        self._signal_children("--data-dir", signal.SIGSTOP)

    def pause_core(self) -> None:
        self._signal_children("core_process", signal.SIGSTOP)

    def pause_helpers(self) -> None:
        self._signal_children("soundfix helper", signal.SIGSTOP)

    def run_core_briefly(self) -> None:
        cores = self._children("core_process")
        self.resume()
        time.sleep(_STARVED_RUN_S)
        for core in cores:
            with contextlib.suppress(psutil.NoSuchProcess):
                core.suspend()

    def kill_etcd(self) -> None:
        self._signal_children("--data-dir", signal.SIGKILL)

    def kill_core(self) -> None:
        self._signal_children("core_process", signal.SIGKILL)

    def kill_helpers(self) -> None:
        """The processes that write, seal and read history, backfill, and solve for the calibrator."""
        self._signal_children("soundfix helper", signal.SIGKILL)

    def kill_calibration(self) -> None:
        """The processes of the districts, the planner and the stitcher."""
        self._signal_children("roles.calibration.", signal.SIGKILL)

    def recover(self) -> None:
        subprocess.run([sys.executable, "-m", "soundfix", *self._recovery], check=True)

    def wipe(self) -> None:
        shutil.rmtree(self._data)

    def copy(self) -> None:
        shutil.rmtree(self._old_copy, ignore_errors=True)
        # A running node may remove a file meanwhile.
        with contextlib.suppress(shutil.Error):
            shutil.copytree(self._data, self._old_copy)
        # Or a power loss would turn the old disk into a damaged one.
        subprocess.run(["sync", *self._old_copy.rglob("*")], check=True)

    def put_back(self) -> None:
        self.wipe()
        shutil.copytree(self._old_copy, self._data)

    def damage(self) -> None:
        for path in (self._data / "archive.sqlite", *self._data.glob("etcd/member/wal/*.wal")):
            with path.open("r+b") as file:
                file.seek(_DAMAGE_BYTES)
                file.write(b"\x5a" * _DAMAGE_BYTES)

    def free(self) -> None:
        self.filler.unlink()

    def slow_disk(self) -> None:
        """Tracing slows the node's other calls too, so this is somewhat worse than a slow disk."""
        node = psutil.Process(self.pid)
        traced = [node, *(child for child in node.children() if child.name() == "etcd")]
        delay = ["--trace=fsync,fdatasync", f"--inject=fsync,fdatasync:delay_exit={_SLOW_SYNC_MS}ms"]
        attach = [f"--attach={process.pid}" for process in traced]
        self._tracer = subprocess.Popen(["strace", "-fqq", "-o/dev/null", *delay, *attach])
        self.children.append(self._tracer)

    def restore_disk(self) -> None:
        self._tracer.terminate()
        self._tracer.wait()

    def _signal(self, number: int) -> None:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            os.killpg(self.pid, number)

    def _children(self, in_command: str) -> list[psutil.Process]:
        found = []
        for child in psutil.Process(self.pid).children(recursive=True):
            with contextlib.suppress(psutil.NoSuchProcess):
                found += [child] * (in_command in " ".join(child.cmdline()))
        return found

    def _signal_children(self, in_command: str, number: int) -> None:
        for child in self._children(in_command):
            with contextlib.suppress(psutil.NoSuchProcess):
                child.send_signal(number)
                print(f"  signalled {child.name()}, process {child.pid}", file=sys.stderr)


class OwnMachine(Machine):
    """A node on a machine that is there to be tested, so that its disk and its clock may be spoiled."""

    def fill(self) -> None:
        fill_disk(self.filler)

    def put_clock_on(self) -> None:
        time.clock_settime(time.CLOCK_REALTIME, time.time() + SKEW_S)

    def put_clock_back(self) -> None:
        time.clock_settime(time.CLOCK_REALTIME, time.time() - SKEW_S)


def fill_disk(path: Path) -> None:
    with path.open("wb", buffering=0) as file, contextlib.suppress(OSError):
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(path).free - 2**24)
        file.seek(0, os.SEEK_END)
        while True:
            file.write(bytes(1 << 16))


def script(kind: str, victims: list[str], site: Site) -> list[Step]:
    others = [name for name in site.names if name not in victims]
    if kind == "rest":
        return []
    if kind in ("start", "copy"):
        return [Step(0, name, kind) for name in victims]
    if kind in _CHILDREN_KILLED:
        return [Step(0, name, kind.replace("-", "_")) for name in victims]
    if kind in _LASTING:
        return [Step(0, name, _LASTING[kind]) for name in victims]
    if kind in _UNDONE_BY:
        do, undo, lasts_s = _UNDONE_BY[kind]
        return [step for name in victims for step in (Step(0, name, do), Step(lasts_s, name, undo))]
    if kind in _DISK_ACTIONS:
        return _crash(victims, kind, 0, DOWN_S)
    if (all_kind := kind.partition("-")[0]) in ("kill", "power") and kind.endswith(("-old", "-empty")):
        spoilt = _DISK_ACTIONS[kind.partition("-")[2]]
        steps = [Step(2 * _DEAD_S, name, action) for name in victims for action in spoilt]
        return [*_crash(site.names, all_kind, 0, DOWN_S), *steps]
    if kind == "new-log":
        return [*_crash(site.names, "kill", 0, DOWN_S), Step(_DEAD_S, victims[0], "recover")]
    if kind == "stop":
        actions = ((0, "stop"), (DOWN_S - _DEAD_S, "kill"), (DOWN_S, "start"))
        return [Step(at_s, name, action) for name in victims for at_s, action in actions]
    if kind == "starve-core":
        actions = [*((at_s, "run_core_briefly") for at_s in range(round(LONG_S))), (LONG_S, "resume")]
        return [Step(at_s, name, action) for name in victims for at_s, action in actions]
    if kind.startswith("long-"):
        steps = script(kind.removeprefix("long-"), victims, site)
        return [step._replace(at_s=_AWAY_S) if step.at_s == DOWN_S else step for step in steps]
    if kind == "alone":
        return script("pause", others, site)
    if not kind.startswith("lag-"):
        raise ValueError(f"there is no fault {kind!r}")
    # The victim dies with a bare majority's last writes, and the rest of that majority loses its disks.
    # What is left would elect a leader that lacks those writes, if it were let.
    lagging, losers = others[: len(others) // 2], others[len(others) // 2 :]
    return [
        *(step for name in lagging for step in (Step(0, name, "pause"), Step(_LAG_S + 1, name, "resume"))),
        *_crash(victims, "kill", _LAG_S, LONG_S),
        *_crash(losers, kind.removeprefix("lag-"), _LAG_S, _LAG_S + 3),
    ]


def _crash(names: list[str], kind: str, at_s: float, back_s: float) -> list[Step]:
    actions = [(at_s, "kill"), *((at_s + _DEAD_S, each) for each in _DISK_ACTIONS[kind]), (back_s, "start")]
    return [Step(time_s, name, action) for name in names for time_s, action in actions]


def can_cause(fault: str, site: Site, machine: Machine) -> bool:
    return all(
        hasattr(machine, step.action) for step in script(fault.partition(":")[0], site.names[:1], site)
    )


def cause(fault: str, site: Site, machines: dict[str, Machine], folder: Path | None) -> None:
    """Do the part of these machines, and note the whole in the record's folder."""
    kind, _, aim = fault.partition(":")
    num_replicas = sum(table.get("replica", True) for table in site.settings.values())
    site = site.without(record.gone_in(folder)) if folder else site
    began_s, victims = time.monotonic(), site.names
    if aim != "all":
        holders = site.aims()
        aims = {holders.get(each, each) for each in aim.split("+")}
        victims = [name for name in site.names if name in aims] or site.names[:1]
        began_s += _AGREE_S
    steps = sorted(script(kind, victims, site))
    if folder and kind not in ("start", "copy", "rest"):
        start_s = time.time() + began_s - time.monotonic()
        hit = sorted({step.node for step in steps})
        minority = victims * (kind.removeprefix("long-") in _MINORITIES)
        is_most = 2 * len(hit) > len(site.names) or 2 * (len(site.names) - len(hit)) < num_replicas
        outage = is_most and kind not in _LEAVE_THE_LOG
        record.append(folder, record.Fault(kind, hit, start_s, start_s + steps[-1].at_s, minority, outage))
    for step in steps:
        if step.node in machines:
            time.sleep(max(began_s + step.at_s - time.monotonic(), 0))
            print(f"{time.strftime('%T')} {fault}: {step.action} {step.node}", file=sys.stderr)
            getattr(machines[step.node], step.action)()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("site", type=Path, help="a copy of the folder that `soundfix init` made")
    parser.add_argument("faults", nargs="+")
    parser.add_argument("--start", type=float, default=time.time(), help="Unix time of the first")
    parser.add_argument("--every", type=float, default=30.0, help="seconds")
    parser.add_argument("--node", action="append", default=[], help="the node on this machine")
    parser.add_argument("--record", type=Path)
    args = parser.parse_args()
    site = Site.load(args.site)
    command = [sys.executable, "-m", "soundfix", "node", "--settings", str(args.site / "soundfix.toml")]
    is_shared = len({table["host"] for table in site.settings.values()}) < len(site.names)
    kind = Machine if is_shared else OwnMachine
    machines = {name: kind(site, name, [*command, "--name", name]) for name in args.node}
    for fault in args.faults:
        if not all(can_cause(fault, site, machine) for machine in machines.values()):
            sys.exit(f"the fault `{fault}` cannot be caused on this machine")
    for number, fault in enumerate(args.faults):
        time.sleep(max(args.start + number * args.every - time.time(), 0))
        cause(fault, site, machines, args.record)


if __name__ == "__main__":
    main()
