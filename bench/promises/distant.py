"""A site whose nodes reach each other through a proxy that can delay every link, as a satellite does.

The proxy listens at the addresses in the settings, and the nodes on another loopback address. Clients, and
a node's calls to its own etcd member, are not delayed. Run as a program, this is such a node.
"""

import asyncio
import contextlib
import functools
import re
import runpy
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import uvloop

from bench.promises.faults import Machine
from bench.promises.site import Site
from soundfix.cluster.files.settings import LOOPBACK, NodeSettings
from soundfix.cluster.ports import Ports, private_ports

_BEHIND_PROXY = "127.0.0.2"
_START_TIMEOUT_S = 600.0  # A first start compiles.


class Proxy:
    """Passes connections on, and holds what they carry for half a round trip each way."""

    def __init__(self) -> None:
        self.round_trip_s = 0.0
        self._links: set[asyncio.Task] = set()

    async def serve(self, targets: dict[int, int], stopping: threading.Event) -> None:
        """`targets` gives the port behind each of the proxy's. Those with the same number are delayed."""
        servers = [
            await asyncio.start_server(functools.partial(self._link, target, port == target), LOOPBACK, port)
            for port, target in targets.items()
        ]
        await asyncio.to_thread(stopping.wait)
        for server in servers:
            server.close()
        await asyncio.gather(*self._links)

    async def _link(
        self, port: int, is_delayed: bool, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        self._links.add(task := asyncio.current_task())
        task.add_done_callback(self._links.discard)
        with contextlib.closing(writer), contextlib.suppress(OSError):
            await asyncio.sleep(is_delayed * self.round_trip_s)  # This stands for TCP's own handshake.
            far_reader, far_writer = await asyncio.open_connection(_BEHIND_PROXY, port)
            await asyncio.gather(
                self._carry(reader, far_writer, is_delayed), self._carry(far_reader, writer, is_delayed)
            )

    async def _carry(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, is_delayed: bool
    ) -> None:
        async def receive() -> None:
            with contextlib.suppress(OSError):
                while data := await reader.read(1 << 16):
                    held.put_nowait((time.monotonic() + is_delayed * self.round_trip_s / 2, data))
            held.put_nowait(None)

        async def deliver() -> None:
            with contextlib.closing(writer):
                while piece := await held.get():
                    await asyncio.sleep(piece[0] - time.monotonic())
                    if not writer.is_closing():
                        writer.write(piece[1])

        held = asyncio.Queue[tuple[float, bytes] | None]()
        await asyncio.gather(receive(), deliver())


class DistantMachine(Machine):
    """All the site's links change together."""

    def __init__(self, site: Site, name: str, command: list[str], proxy: Proxy, round_trip_s: float) -> None:
        super().__init__(site, name, command)
        self._proxy, self._round_trip_s = proxy, round_trip_s

    def delay_links(self) -> None:
        self._proxy.round_trip_s = self._round_trip_s

    def restore_links(self) -> None:
        self._proxy.round_trip_s = 0.0


@contextlib.contextmanager
def distant_running(
    folder: Path, num_nodes: int, round_trip_s: float, starts_far: bool
) -> Iterator[tuple[Site, dict[str, Machine]]]:
    with contextlib.ExitStack() as stack:
        claim_port = functools.partial(stack.enter_context(Ports()).claim_first, LOOPBACK, private_ports())
        init = [sys.executable, "-m", "soundfix", "init", folder]
        subprocess.run([*init, *[LOOPBACK] * num_nodes, "--data=data"], check=True, stdout=subprocess.DEVNULL)
        settings = folder / "soundfix.toml"
        settings.write_text(re.sub(r"port = \d+", lambda _: f"port = {claim_port()}", settings.read_text()))
        subprocess.run(
            init, check=True, stdout=subprocess.DEVNULL
        )  # This puts the new ports in cluster.json.
        site, proxy, machines, targets = Site.load(folder), Proxy(), {}, {}
        proxy.round_trip_s = starts_far * round_trip_s
        for name, table in site.settings.items():
            assert site.urls[name].endswith(f":{table['port']}"), "clients would call some other site"
            targets |= {table[key]: table[key] for key in ("peer_port", "etcd_port", "etcd_peer_port")}
            far, table["etcd_port"] = table["etcd_port"], (near := claim_port())
            targets[near] = far
            command = [sys.executable, "-m", __name__, str(far), str(near)]
            command += ["node", "--settings", str(settings), "--name", name]
            machines[name] = DistantMachine(site, name, command, proxy, round_trip_s)
        stopping = threading.Event()
        (serving := threading.Thread(target=uvloop.run, args=[proxy.serve(targets, stopping)])).start()
        stack.callback(serving.join)
        stack.callback(stopping.set)
        for machine in machines.values():
            stack.callback(lambda children=machine.children: [child.wait() for child in children])
            stack.callback(machine.kill)
            machine.start()
        deadline_s = time.monotonic() + _START_TIMEOUT_S
        while not all(map(site.is_ready, site.names)):
            if time.monotonic() > deadline_s:
                raise RuntimeError(f"the site did not start: see the logs in {folder}")
            time.sleep(0.1)
        yield site, machines


if __name__ == "__main__":
    _far, _near, _address = int(sys.argv.pop(1)), int(sys.argv.pop(1)), NodeSettings.address
    NodeSettings.bind_host = _BEHIND_PROXY
    NodeSettings.address = lambda node, port: _address(node, _near if port == _far else port)
    runpy.run_module("soundfix", run_name="__main__")
