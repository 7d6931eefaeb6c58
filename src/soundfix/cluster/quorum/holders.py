"""Finds other nodes to hold a copy of uplinks that the log does not have yet. It needs no majority."""

import asyncio
import contextlib
import math
import time
from collections.abc import AsyncGenerator, Awaitable, Callable
from itertools import compress

from soundfix.cluster.files.settings import NodeSettings, Settings
from soundfix.cluster.quorum.channel import Peers

_LOOK_AGAIN_S = 5.0  # A search waits for the silent nodes, so it is rare while any other takes copies.


class Holders:
    """One node's. With its own disk, the copies are on as many as would make a majority of the replicas."""

    def __init__(self, settings: Settings, name: str, peers: Peers) -> None:
        self.receive: Callable[[bytes], Awaitable[bool]] = lambda _: asyncio.sleep(0, False)
        """Takes another node's copies, and returns whether this one's disk has them."""
        self._others = [node for node in settings.nodes if node.name != name]
        self.num_wanted = max(len(settings.replicas) // 2, 1)
        self._name, self._replicas, self._peers = name, {node.name for node in settings.replicas}, peers
        self._chosen: list[NodeSettings] = []
        self._witnesses: list[NodeSettings] = []
        """With the chosen, these last showed that this node was not cut off."""
        self._looked_s = self._failed_s = -math.inf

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

    async def reaches_majority(self) -> bool:
        """Return whether most of the nodes, or most of the replicas, are in reach. Call it after `send`.

        Those that took the copies count. On a larger site, so do the nodes that made up the number last time.
        """
        if self._is_majority(self._chosen):
            return True
        asked = [node for node in self._witnesses if node not in self._chosen]
        answers = await asyncio.gather(*map(self._answers, asked))
        self._witnesses = list(compress(asked, answers))
        if not self._has_majority() and time.monotonic() > self._failed_s + _LOOK_AGAIN_S:
            untried = [node for node in self._others if node not in (*self._chosen, *self._witnesses)]
            async with contextlib.aclosing(self._answering(untried)) as nodes:
                while not self._has_majority() and (node := await anext(nodes, None)):
                    self._witnesses.append(node)
            self._failed_s = -math.inf if self._has_majority() else time.monotonic()
        return self._has_majority()

    def _has_majority(self) -> bool:
        return self._is_majority([*self._chosen, *self._witnesses])

    def _is_majority(self, others: list[NodeSettings]) -> bool:
        names = {self._name, *(node.name for node in others)}
        return 2 * len(names) > len(self._others) + 1 or 2 * len(names & self._replicas) > len(self._replicas)

    async def _choose_among(self, nodes: list[NodeSettings], copies: bytes) -> None:
        """The first to answer get the copies. If all got them, all would later send them to the log."""
        async with contextlib.aclosing(self._answering(nodes)) as answering:
            while len(self._chosen) < self.num_wanted and (node := await anext(answering, None)):
                if await self._peers.give_uplinks(node, copies):
                    self._chosen.append(node)

    async def _answering(self, nodes: list[NodeSettings]) -> AsyncGenerator[NodeSettings, None]:
        """Yield those of some nodes that answer, as they do."""
        waiting = {asyncio.create_task(self._answers(node)): node for node in nodes}
        try:
            while waiting:
                done, _ = await asyncio.wait(waiting, return_when=asyncio.FIRST_COMPLETED)
                node = waiting.pop(first := done.pop())
                if first.result():
                    yield node
        finally:
            for each in waiting:
                each.cancel()

    async def _answers(self, node: NodeSettings) -> bool:
        return bool((await self._peers.progress([node]))[node.name])
