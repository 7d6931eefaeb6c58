"""Replicas without a service: real etcd members under the product's own supervision, all on one event loop.

The log's benchmark and its tests both drive them.
"""

import asyncio
import contextlib
import os
import shutil
import signal
import time
from collections.abc import AsyncIterator, Callable
from pathlib import Path

from aetcd import rpc

from soundfix.cluster.children import try_to_pause
from soundfix.cluster.files.folder import NodeFolder
from soundfix.cluster.files.keys import certify, identity_of
from soundfix.cluster.files.settings import LOOPBACK, LogSettings, NodeSettings, Settings
from soundfix.cluster.ports import Ports, private_ports
from soundfix.cluster.quorum.backing import open_backing
from soundfix.cluster.quorum.interface import Backing
from soundfix.cluster.quorum.membership import connect, find_majority
from soundfix.store.log.interface import Log

# Where scripts/get-etcd puts it.
TOOLS = Path(__file__).resolve().parents[1] / ".tools" / "bin"
_PAUSE_DEADLINE_S = 60.0


def tools_path() -> str:
    return os.pathsep.join([os.environ["PATH"], str(TOOLS)])


class Replicas:
    def __init__(self, settings: Settings) -> None:
        self.settings = settings
        self.names = [node.name for node in settings.nodes]
        self.backings: dict[str, Backing] = {}
        self.are_ready = len(settings.replicas) < len(settings.nodes)
        """Whether the nodes say that they serve. Only such a spare takes a place."""
        self._tasks: dict[str, asyncio.Task[None]] = {}

    async def start(self, *names: str, archived: int = 0) -> None:
        """Starts the nodes, without waiting for their members."""
        for name in names:
            opened = asyncio.Event()
            self._tasks[name] = asyncio.create_task(self._run(name, archived, opened))
            await opened.wait()

    async def voting(self, *names: str) -> list[Log]:
        """Waits until the nodes vote, and returns their logs."""
        for name in names:
            while self.backings[name].vote_fault():
                await asyncio.sleep(0.01)
        return [await self.backings[name].log() for name in names]

    def signal(self, name: str, number: int) -> None:
        """Signals the node's etcd member, if it has one. A pause has taken effect when this returns."""
        if (voter := self.backings[name]._voter) and (process := voter._member._process):
            process.send_signal(number)
            deadline_s = time.monotonic() + _PAUSE_DEADLINE_S
            while number == signal.SIGSTOP and not try_to_pause(process):
                if time.monotonic() > deadline_s:
                    raise TimeoutError(f"the etcd member of {name} did not stop")
                os.sched_yield()

    async def kill(self, *names: str) -> None:
        for name in names:
            self.signal(name, signal.SIGKILL)
            self._tasks[name].cancel()
        for name in names:
            with contextlib.suppress(asyncio.CancelledError):
                await self._tasks.pop(name)
            del self.backings[name]

    def folder(self, name: str) -> Path:
        return self.settings.node(name).dir

    def copy_disk(self, name: str) -> Callable[[], None]:
        """Returns a function that puts the node's disk back as it is now."""
        folder, copy = self.folder(name), self.folder(name).with_suffix(".old")
        shutil.rmtree(copy, ignore_errors=True)
        self.signal(name, signal.SIGSTOP)
        shutil.copytree(folder, copy, ignore=shutil.ignore_patterns("*.tmp"))
        self.signal(name, signal.SIGCONT)

        def put_back() -> None:
            shutil.rmtree(folder)
            copy.rename(folder)

        return put_back

    async def until_whole(self) -> None:
        """Waits until every member runs and votes, also one that has died under its node."""
        while True:
            await self.voting(*self.names)
            voters = [backing._voter for backing in self.backings.values() if backing._voter]
            if len(voters) == len(self.settings.replicas) and all(
                voter._member.running and not (voter.joining or voter.waiting_for) for voter in voters
            ):
                return
            await asyncio.sleep(0.05)

    async def leader(self) -> str:
        async with connect(self.settings, identity_of(self.settings.keys, "n1")) as members:
            # It makes no write, since etcd drops those that meet a handover.
            while True:
                if live := await find_majority(list(members.values()), 1.0):
                    status = await live.via.maintenance.Status(rpc.StatusRequest())
                    for member in (await live.via.cluster.MemberList(rpc.MemberListRequest())).members:
                        if status.leader == member.ID:
                            return member.name
                await asyncio.sleep(0.05)

    async def _run(self, name: str, archived: int, opened: asyncio.Event) -> None:
        node = self.settings.node(name)
        node.dir.mkdir(exist_ok=True)
        try:
            async with open_backing(self.settings, node, NodeFolder(node.dir, archived)) as backing:
                self.backings[name] = backing
                if self.are_ready:
                    backing.seats = list
                opened.set()
                await asyncio.Event().wait()
        finally:
            opened.set()


@contextlib.asynccontextmanager
async def replicas(
    folder: Path, count: int = 3, election_timeout_ms: int = 200, spares: int = 0, **log_settings: float
) -> AsyncIterator[Replicas]:
    """Yields a new cluster in which every replica votes. The spares come after them."""
    with Ports() as ports:
        candidates = private_ports()
        nodes = [
            NodeSettings(
                name=f"n{number}",
                dir=folder / f"n{number}",
                replica=number <= count,
                port=number,
                peer_port=ports.claim_first(LOOPBACK, candidates),
                etcd_port=ports.claim_first(LOOPBACK, candidates),
                etcd_peer_port=ports.claim_first(LOOPBACK, candidates),
            )
            for number in range(1, count + spares + 1)
        ]
        etcd = shutil.which("etcd", path=tools_path()) or "etcd"
        log = LogSettings(etcd=etcd, election_timeout_ms=election_timeout_ms, **log_settings)
        cluster = Replicas(Settings(nodes=nodes, keys=folder / "keys", log=log))
        certify(cluster.settings.keys, nodes)
        try:
            await cluster.start(*cluster.names)
            await cluster.voting(*cluster.names)
            yield cluster
        finally:
            await cluster.kill(*cluster.backings)
