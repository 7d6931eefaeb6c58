"""Carries the planner's searches to other nodes, and their answers back, on the nodes' authenticated port."""

import io
import ssl
from collections.abc import Awaitable, Callable

import aiohttp
from aiohttp import web

from soundfix.cluster.files.keys import tls_context
from soundfix.cluster.files.settings import Settings
from soundfix.store.log.etcd_quorum import Identity

SEARCH_PATH = "/v1/search"
_MAX_SEARCH_BYTES = 32 * 2**20  # One that names every array of the largest site twice has half as many.
_TIMEOUT = aiohttp.ClientTimeout(total=300.0, connect=5.0)  # A node's first search may have to compile.

Searcher = Callable[[bytes], Awaitable[bytes | None]]
"""Returns the answer to a packed search, or None if it has failed."""


class SearchPort:
    """Both ends. It outlives the node's services."""

    def __init__(self, settings: Settings, identity: Identity) -> None:
        self.searcher: Searcher | None = None
        """Answers the searches that other nodes send."""
        self._addresses = {node.name: node.address(node.peer_port) for node in settings.nodes}
        self._tls = tls_context(identity, ssl.Purpose.SERVER_AUTH)

    async def ask(self, node: str, search: bytes) -> bytes | None:
        """With its node, this is a `Searcher`."""
        if node not in self._addresses:
            return None
        url = f"https://{self._addresses[node]}{SEARCH_PATH}"
        try:
            async with (
                aiohttp.ClientSession(timeout=_TIMEOUT, raise_for_status=True) as session,
                session.post(url, data=io.BytesIO(search), ssl=self._tls) as response,
            ):
                return await response.read()
        except (aiohttp.ClientError, OSError):
            return None

    async def answer(self, request: web.Request) -> web.Response:
        """Serve the path."""
        search = await request.clone(client_max_size=_MAX_SEARCH_BYTES).read()
        if self.searcher is None or (found := await self.searcher(search)) is None:
            raise web.HTTPServiceUnavailable
        return web.Response(body=found)
