"""Stand-ins for separate machines on one: each node has a network, a small disk, a clock and two cores.

All traffic goes through a router, which drops packets in silence to make a partition. It must run as root
under `unshare --net --mount`, so that none of it touches the real machine. The disks are in memory.
"""

import contextlib
import os
import re
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from bench.promises.faults import Machine, fill_disk
from bench.promises.site import Site

_DISK_MB = 1500
_CORES = 2  # for each node; the recorder has those that are left, and as many at least


def _run(command: str) -> None:
    subprocess.run(command.split(), check=True)


class Disk:
    """A file system in an image, which holds only what a real disk would have been sent."""

    def __init__(self, folder: Path) -> None:
        self._folder, platter = folder, folder.with_suffix(".platter")
        self._image = platter / "image"
        folder.mkdir()
        platter.mkdir()
        _run(f"mount -t tmpfs -o size={2 * _DISK_MB}m tmpfs {platter}")
        _run(f"truncate --size {_DISK_MB}M {self._image}")
        _run(f"mkfs.ext4 -q -m 0 -E lazy_itable_init=0 {self._image}")
        self._mount()

    def lose_unsynced(self) -> None:
        """Unmounting writes everything out, so the image is put back as it was before."""
        before = self._image.with_suffix(".before")
        _run(f"cp --sparse=always {self._image} {before}")
        _run(f"umount --lazy {self._folder}")
        before.replace(self._image)
        self._mount()

    def _mount(self) -> None:
        # With no commit by the clock, only a sync saves a file's name or size.
        _run(f"mount -o loop,commit=600 {self._image} {self._folder}")


class RackMachine(Machine):
    def __init__(self, site: Site, name: str, entering: str) -> None:
        self.lose_unsynced = Disk(site.folder / name).lose_unsynced
        settings = ["--settings", str(site.folder / "soundfix.toml"), "--name", name]
        node = [sys.executable, "-m", "bench.promises.wrong_clock", "node", *settings]
        super().__init__(site, name, [*entering.split(), *node])
        host = site.settings[name]["host"]
        others = [table["host"] for table in site.settings.values() if table["host"] != host]
        self._outward = [f"from {host} to {other}" for other in others]
        self._inward = [f"from {other} to {host}" for other in others]
        self._priority = 1 + site.names.index(name)
        self._dropped: list[str] = []

    def cut(self) -> None:
        self._drop(self._outward + self._inward)

    def mute(self) -> None:
        self._drop(self._outward)

    def deafen(self) -> None:
        self._drop(self._inward)

    def heal(self) -> None:
        while self._dropped:
            _run(f"ip rule del {self._dropped.pop()} blackhole")

    def fill(self) -> None:
        fill_disk(self.filler)

    def put_clock_on(self) -> None:
        os.kill(self.pid, signal.SIGUSR1)

    def put_clock_back(self) -> None:
        os.kill(self.pid, signal.SIGUSR2)

    def _drop(self, ways: list[str]) -> None:
        # Its own priority keeps a rule apart from the same one of another machine's.
        for way in ways:
            self._dropped.append(f"{way} priority {self._priority}")
            _run(f"ip rule add {self._dropped[-1]} blackhole")


@contextlib.contextmanager
def rack_running(
    folder: Path, num_nodes: int, tables: str = "", take_vote_after_s: float | None = None
) -> Iterator[tuple[Site, dict[str, Machine]]]:
    """`tables` are added to the settings."""
    if any(name.startswith(("eth", "en", "wl")) for _, name in socket.if_nameindex()):
        sys.exit("--apart needs namespaces of its own: run it under `unshare --net --mount`")
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < _CORES * (num_nodes + 1):
        sys.exit(f"--apart needs {_CORES} cores for each node, and {_CORES} for the recorder")
    hosts = [f"10.1.{number}.2" for number in range(num_nodes)]
    command = [
        sys.executable,
        "-m",
        "soundfix",
        "init",
        folder,
        *hosts,
        "--listen=0.0.0.0",
        "--plain-http",
        "--data=disk",
    ]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    settings = folder / "soundfix.toml"
    text = settings.read_text().replace("\n[calibration]\n", "\n")
    if take_vote_after_s:
        text = text.replace("[log]\n", f"[log]\ntake_vote_after_s = {take_vote_after_s}\n", 1)
    settings.write_text(re.sub(r'"disk/(\w+)"', r'"\1/data"', text) + tables)
    _run("ip link set lo up")
    site, machines = Site.load(folder), {}
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    with contextlib.ExitStack() as stack:
        for name, host in zip(site.names, hosts, strict=True):
            pinned = f"taskset --cpu-list {','.join(str(cores.pop()) for _ in range(_CORES))}"
            machines[name] = RackMachine(site, name, f"{pinned} {stack.enter_context(_wired(name, host))}")
            machines[name].start()
            stack.callback(machines[name].kill)
            usage = [sys.executable, "-m", "bench.promises.usage", folder, name, folder.parent]
            stack.callback(subprocess.Popen([*pinned.split(), *usage]).terminate)
        stack.callback(os.sched_setaffinity, 0, os.sched_getaffinity(0))
        os.sched_setaffinity(0, cores)
        yield site, machines


@contextlib.contextmanager
def _wired(name: str, host: str) -> Iterator[str]:
    """Yield the command that runs another in a new namespace, which has a link to the router."""
    router = f"{host.rpartition('.')[0]}.1"
    # The namespace lasts as long as `cat`, which ends with its input.
    with subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE) as holder:
        while os.readlink(f"/proc/{holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        entering = f"nsenter --net --target {holder.pid}"
        _run(f"ip link add name {name} type veth peer name uplink netns {holder.pid}")
        for prefix, link, address in (("", name, router), (entering, "uplink", host)):
            _run(f"{prefix} ip address add {address}/24 dev {link}")
            _run(f"{prefix} ip link set {link} up")
        _run(f"{entering} ip link set lo up")
        _run(f"{entering} ip route add default via {router}")
        yield entering
