"""Finds other nodes to hold a copy of uplinks that the log does not have yet. It needs no majority."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable

from soundfix.cluster.files.settings import NodeSettings, Settings
from soundfix.cluster.quorum.channel import Peers
from soundfix.cluster.tasks import task_group

_LOOK_AGAIN_S = 5.0  # A search waits for the silent nodes, so it is rare while any other takes copies.


class Holders:
    """One node's. With its own disk, the copies are on as many as would make a majority of the replicas."""

    def __init__(self, settings: Settings, name: str, peers: Peers) -> None:
        self.receive: Callable[[bytes], Awaitable[bool]] = lambda _: asyncio.sleep(0, False)
        """Takes another node's copies, and returns whether this one's disk has them."""
        self._others = [node for node in settings.nodes if node.name != name]
        self.num_wanted = max(len(settings.replicas) // 2, 1)
        self._peers = peers
        self._chosen: list[NodeSettings] = []
        self._looked_s = -math.inf

    async def send(self, copies: bytes) -> frozenset[str]:
        """Returns the other nodes whose disks have them."""
        answers = await asyncio.gather(*(self._peers.give_uplinks(node, copies) for node in self._chosen))
        untried = [node for node in self._others if node not in self._chosen]
        self._chosen = [node for node, has_them in zip(self._chosen, answers, strict=True) if has_them]
        is_due = not (answers and all(answers)) or time.monotonic() > self._looked_s + _LOOK_AGAIN_S
        if len(self._chosen) < self.num_wanted and is_due:
            await self._choose_among(untried, copies)
            self._looked_s = time.monotonic()
        return frozenset(node.name for node in self._chosen)

    async def _choose_among(self, nodes: list[NodeSettings], copies: bytes) -> None:
        """The first to answer get the copies. If all got them, all would later send them to the log."""

        async def call(node: NodeSettings) -> NodeSettings | None:
            return node if (await self._peers.progress([node]))[node.name] else None

        async with task_group() as group:
            waiting = {group.create_task(call(node)) for node in nodes}
            while waiting and len(self._chosen) < self.num_wanted:
                done, _ = await asyncio.wait(waiting, return_when=asyncio.FIRST_COMPLETED)
                waiting.remove(first := done.pop())
                if (node := first.result()) and await self._peers.give_uplinks(node, copies):
                    self._chosen.append(node)
            for each in waiting:
                each.cancel()
