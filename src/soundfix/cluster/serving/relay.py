"""Passes bytes to one other node at a time. Nothing is acknowledged or retried here.

Records go this way to share the leader's entries in the log, which is only a saving: a sender that does not
see its record come back appends it itself, and a second copy is harmless.
"""

import asyncio
import contextlib
import ssl
from collections.abc import Callable

import aiohttp
from aiohttp import web

from soundfix.cluster.files.keys import tls_context
from soundfix.cluster.files.settings import Settings
from soundfix.cluster.tasks import running
from soundfix.store.log.etcd_quorum import Identity

RELAY_PATH = "/v1/relay"
_CONNECT_TIMEOUT_S = 5.0  # Nothing waits for a link, and one by satellite takes seconds to open.
_RETRY_S = 1.0
_PING_S = 10.0  # A record that does not come back shows a dead link sooner than any ping.
_CLOSING = aiohttp.ClientWSTimeout(ws_close=0.1)  # A link is mostly closed because its far end is silent.
_MAX_WAITING = 64
_MAX_MESSAGE_BYTES = 8 * 2**20  # That is far more than etcd would take.


class Relay:
    """Both ends, over WebSockets on the nodes' own authenticated port."""

    def __init__(self, settings: Settings, identity: Identity) -> None:
        self.deliver: Callable[[bytes], None] | None = None
        """Takes the records that other nodes send."""
        self.gatherer: Callable[[], str | None] = lambda: None
        """Gives the node to send them to: the one whose member leads etcd, where they must go in any case."""
        self._urls = {
            node.name: f"https://{node.address(node.peer_port)}{RELAY_PATH}" for node in settings.nodes
        }
        self._tls = tls_context(identity, ssl.Purpose.SERVER_AUTH)
        self._target: str | None = None
        self._link: asyncio.Task[None] | None = None
        self._waiting: asyncio.Queue[bytes] | None = None

    def send(self, node: str, record: bytes) -> bool:
        """Return whether the record is on its way. A link that is not up yet is opened for the next."""
        if node != self._target and node in self._urls:
            self.drop_link()
            self._target = node
        if node == self._target and self._link is None:
            self._link = asyncio.create_task(self._carry(self._urls[node]))
        if node != self._target or self._waiting is None or self._waiting.full():
            return False
        self._waiting.put_nowait(record)
        return True

    def drop_link(self) -> None:
        """Close the link, if there is one."""
        if self._link is not None:
            self._link.cancel()
        self._target = self._link = self._waiting = None

    async def answer(self, request: web.Request) -> web.StreamResponse:
        """Serve the path."""
        if self.deliver is None:
            raise web.HTTPServiceUnavailable  # Better no link than one that loses everything.
        socket = web.WebSocketResponse(compress=False, max_msg_size=_MAX_MESSAGE_BYTES)
        try:
            await socket.prepare(request)
        except ConnectionError:
            return web.Response()  # The sender has turned to a new leader meanwhile.
        with contextlib.suppress(ConnectionError):  # The sender has left before its ping was answered.
            async for message in socket:
                if message.type == aiohttp.WSMsgType.BINARY and self.deliver is not None:
                    self.deliver(message.data)
        return socket

    async def _carry(self, url: str) -> None:
        with contextlib.suppress(aiohttp.ClientError, OSError):
            async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(_CONNECT_TIMEOUT_S)) as session:
                socket = await session.ws_connect(url, ssl=self._tls, autoping=False, timeout=_CLOSING)
                self._waiting = waiting = asyncio.Queue[bytes](_MAX_WAITING)
                async with socket, running(self._keep_pinging(socket)):
                    while True:
                        await socket.send_bytes(await waiting.get())
        self._waiting = None
        await asyncio.sleep(_RETRY_S)
        self._link = None

    async def _keep_pinging(self, socket: aiohttp.ClientWebSocketResponse) -> None:
        while True:
            await socket.ping()
            if (await socket.receive()).type != aiohttp.WSMsgType.PONG:
                raise ConnectionResetError("the far end has closed the link")
            await asyncio.sleep(_PING_S)
