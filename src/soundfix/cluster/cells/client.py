"""Reaches any cell of the site, through whichever of its replicas answers."""

import asyncio
import zlib

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.serving.calls import Call, Calls, Network, Reply
from soundfix.store.cells import ROOT, CellSpec


class CellClient:
    """Every coroutine may raise `Unavailable`, and whatever the handler raises."""

    def __init__(self, node: str, network: Network | None, root: Calls | None) -> None:
        """`root` is given in the node's own process. Every node follows the root, so it is never far."""
        self.specs: dict[int, CellSpec] = {}
        """Every cell but the root."""
        self._node, self._network, self._root = node, network, root
        self._preferred: dict[int, str] = {}

    def prefer(self, cell: int, node: str) -> None:
        """Ask this replica first from now on, until another answers sooner."""
        self._preferred[cell] = node

    async def ask(self, cell: int, request: Call[Reply]) -> Reply:
        """Return the first reply. A replica that fails or is slow is joined by the next."""
        if cell == ROOT:
            return await self.ask_node(self._node, request)
        untried, cause = self._replicas(cell), "it is not known here"
        asking: dict[asyncio.Task[Reply], str] = {}
        try:
            while untried or asking:
                if untried:
                    node = untried.pop(0)
                    asking[asyncio.create_task(self.ask_replica(cell, node, request))] = node
                wait_s = request.patience_s if untried else None
                done, _ = await asyncio.wait(asking, timeout=wait_s, return_when=asyncio.FIRST_COMPLETED)
                for task in done:
                    node = asking.pop(task)
                    if not isinstance(error := task.exception(), Unavailable):
                        self._preferred[cell] = node
                        return task.result()
                    cause = str(error)
        finally:
            for task in asking:
                if not task.cancel() and not task.cancelled():
                    task.exception()  # or asyncio would log it
        raise Unavailable(f"cell {cell} does not answer: {cause}")

    async def ask_replica(self, cell: int, node: str, request: Call[Reply]) -> Reply:
        """Ask one replica of a cell."""
        if cell == ROOT:
            return await self.ask_node(node, request)
        spec = self.specs.get(cell)
        for member in spec.members if spec else ():
            if member.node == node:
                return await self._ask(node, member.peer_port, request)
        raise Unavailable(f"{node} has no replica of cell {cell}")

    async def ask_node(self, node: str, request: Call[Reply]) -> Reply:
        """Ask a node's own process."""
        if self._root and node == self._node:
            return await self._root.answer(request)
        return await self._ask(node, None, request)

    async def _ask(self, node: str, port: int | None, request: Call[Reply]) -> Reply:
        assert self._network, "a site of one node has one cell"
        try:
            async with asyncio.timeout(request.timeout_s):
                return await self._network.ask(node, port, request)
        except TimeoutError:
            raise Unavailable(f"{node} did not reply in {request.timeout_s:g} s") from None

    def _replicas(self, cell: int) -> list[str]:
        """Return the nodes to ask, in order. Callers with no reason to choose are spread over them."""
        nodes = [member.node for member in self.specs[cell].members] if cell in self.specs else []
        if not nodes:
            return nodes
        preferred = self._preferred.get(cell, self._node)
        first = nodes.index(preferred) if preferred in nodes else zlib.crc32(self._node.encode()) % len(nodes)
        return nodes[first:] + nodes[:first]
