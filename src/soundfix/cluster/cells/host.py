"""Runs this node's replicas of cells, each as a process in the node's own process group."""

import asyncio
import logging
import random
import signal
import subprocess
import sys
from collections.abc import Mapping
from typing import NoReturn

import msgspec

from soundfix.cluster import children
from soundfix.cluster.cells.answers import ListMembers
from soundfix.cluster.cells.client import CellClient
from soundfix.cluster.errors import Unavailable
from soundfix.cluster.files.settings import NodeSettings, Settings
from soundfix.cluster.ports import Ports
from soundfix.cluster.serving.calls import Network
from soundfix.store.cells import CellSpec, Member

_PROCESS = "soundfix.cluster.cells.process"
_STOP_GRACE_S = 4.0
_RESTART_S = 1.0

_logger = logging.getLogger(__name__)


class Orders(msgspec.Struct):
    """What a cell's process is told as it starts."""

    settings: Settings
    node: str
    spec: CellSpec


class Host:
    """It outlives the node's service, so that a fault of the root stops no cell."""

    def __init__(self, settings: Settings, node: NodeSettings, network: Network) -> None:
        self._cells = CellClient(node.name, network, None)
        self._settings, self._node = settings, node
        self._ports = Ports()
        self._wanted: dict[int, CellSpec] = {}
        self._changed = asyncio.Event()

    def follow(self, specs: Mapping[int, CellSpec]) -> None:
        """Run a replica of each of these cells that names this node, and of no other."""
        self._wanted = {}
        for spec in specs.values():
            for member in (each for each in spec.members if each.node == self._node.name):
                self._wanted[spec.number] = spec
                for port in (member.peer_port, member.etcd_port, member.etcd_peer_port):
                    self._ports.claim(self._node.bind_host, port)
        self._cells.specs = self._wanted
        self._changed.set()

    def open_ports(self) -> Member:
        """Set free ports aside for a new replica."""
        first, last = self._settings.cells.ports
        candidates = iter(random.sample(range(first, last + 1), last + 1 - first))
        ports = [self._ports.claim_first(self._node.bind_host, candidates) for _ in range(3)]
        return Member(self._node.name, *ports)

    async def run(self) -> NoReturn:
        """Work until cancelled."""
        running: dict[int, tuple[CellSpec, asyncio.Task[None]]] = {}
        with self._ports:
            async with asyncio.TaskGroup() as tasks:
                while True:
                    await self._changed.wait()
                    self._changed.clear()
                    for number, (spec, task) in list(running.items()):
                        if (new := self._wanted.get(number)) != spec and await self._may_stop(new):
                            task.cancel()
                            await asyncio.wait([running.pop(number)[1]])
                    for number, spec in self._wanted.items():
                        if number not in running:
                            running[number] = spec, tasks.create_task(self._keep_running(spec))
                    if any(self._wanted.get(number) != spec for number, (spec, _) in running.items()):
                        asyncio.get_running_loop().call_later(_RESTART_S, self._changed.set)

    async def _may_stop(self, new: CellSpec | None) -> bool:
        """Replicas take up new members one at a time, in order, and only while the others are a majority."""
        if new is None:
            return True
        nodes = [member.node for member in new.members]
        listed = await asyncio.gather(*(self._members_at(new.number, node) for node in nodes))
        own = nodes.index(self._node.name)
        return listed[own] is None or (all(listed) and all(each == new.members for each in listed[:own]))

    async def _members_at(self, cell: int, node: str) -> list[Member] | None:
        try:
            return await self._cells.ask_replica(cell, node, ListMembers())
        except Unavailable:
            return None

    async def _keep_running(self, spec: CellSpec) -> None:
        orders = msgspec.json.encode(Orders(self._settings, self._node.name, spec), enc_hook=str)
        while True:
            _logger.info("starting a replica of cell %d", spec.number)
            command = [sys.executable, "-P", "-m", _PROCESS, str(spec.number), orders.decode()]
            child = children.spawn(command, signal.SIGKILL, stdin=subprocess.DEVNULL)
            try:
                code = await children.until_exit(child)
            finally:
                await children.stop(child, _STOP_GRACE_S)
            _logger.warning("the replica of cell %d exited with status %d", spec.number, code)
            await asyncio.sleep(_RESTART_S)
