"""Carries calls over the nodes' mutual TLS, on one WebSocket for each pair of processes."""

import asyncio
import contextlib
import itertools
import logging
import ssl
from typing import Any

import aiohttp
import msgspec
from aiohttp import web

from soundfix.cluster.errors import Conflict, CursorGone, Overloaded, Unavailable
from soundfix.cluster.files.keys import tls_context
from soundfix.cluster.files.settings import Settings
from soundfix.cluster.serving.calls import Call, Calls, Reply, reply_decoder
from soundfix.model.errors import InputError
from soundfix.store.etcd_quorum import Identity

CALLS_PATH = "/v1/calls"
_CONNECT_TIMEOUT_S = 1.0
_RETRY_S = 0.25
_HEARTBEAT_S = 4.0  # a link to a machine that has vanished is given up after one and a half of these
_MAX_MESSAGE_BYTES = 128 * 2**20
_ERRORS = {kind.__name__: kind for kind in (Unavailable, Overloaded, InputError, Conflict, CursorGone)}

_logger = logging.getLogger(__name__)
_encode = msgspec.msgpack.Encoder().encode
# A ticket, then the name of the request or of the error, then the request, the reply or the error's message.
_decode = msgspec.msgpack.Decoder(tuple[int, str, msgspec.Raw]).decode


class CallServer:
    """The answering end. It outlives the services that it answers for."""

    def __init__(self) -> None:
        self.calls: Calls | None = None

    async def serve(self, request: web.Request) -> web.StreamResponse:
        """Serve the path. A caller that goes away cancels what it has asked."""
        socket = web.WebSocketResponse(compress=False, max_msg_size=_MAX_MESSAGE_BYTES)
        try:
            await socket.prepare(request)
        except ConnectionError:
            return web.Response()
        answers: set[asyncio.Task[None]] = set()
        try:
            async for message in socket:
                if message.type == aiohttp.WSMsgType.BINARY:
                    answers.add(answer := asyncio.create_task(self._answer(socket, *_decode(message.data))))
                    answer.add_done_callback(answers.discard)
        except ConnectionError:
            pass  # A process that wakes from a pause answers the pings of callers that have gone.
        finally:
            for answer in answers:
                answer.cancel()
        return socket

    async def _answer(self, socket: web.WebSocketResponse, ticket: int, name: str, body: msgspec.Raw) -> None:
        try:
            if self.calls is None:
                raise Unavailable("the replica is starting")
            data = _encode((ticket, "", await self.calls.answer(self.calls.decode(name, body))))
        except Exception as error:
            known = [known for known, kind in _ERRORS.items() if isinstance(error, kind)]
            if not known:
                _logger.exception("could not answer %s", name)
            data = _encode((ticket, (*known, Unavailable.__name__)[0], str(error)))
        with contextlib.suppress(ConnectionError):
            await socket.send_bytes(data)


class _Link:
    """One connection, from its opening to its loss."""

    def __init__(self, session: aiohttp.ClientSession, url: str, name: str) -> None:
        self._name = name
        self._tickets = itertools.count()
        self._waiting: dict[int, asyncio.Future[tuple[str, msgspec.Raw]]] = {}
        self._socket: aiohttp.ClientWebSocketResponse | None = None
        self._tried = asyncio.Event()
        self.task = asyncio.create_task(self._carry(session, url))

    async def ask(self, request: Call[Any]) -> Any:
        await self._tried.wait()
        if self._socket is None:
            raise Unavailable(f"{self._name} cannot be reached")
        reply = self._waiting[ticket := next(self._tickets)] = asyncio.get_running_loop().create_future()
        try:
            await self._socket.send_bytes(_encode((ticket, type(request).__name__, request)))
            error, body = await reply
        except ConnectionError:
            raise Unavailable(f"the link to {self._name} was lost") from None
        finally:
            del self._waiting[ticket]
        if error:
            raise _ERRORS[error](msgspec.msgpack.decode(body))
        return reply_decoder(type(request))(body)

    async def _carry(self, session: aiohttp.ClientSession, url: str) -> None:
        options: dict[str, Any] = {"max_msg_size": _MAX_MESSAGE_BYTES, "heartbeat": _HEARTBEAT_S}
        with contextlib.suppress(aiohttp.ClientError, OSError):
            async with session.ws_connect(url, **options) as self._socket:
                self._tried.set()
                async for message in self._socket:
                    if message.type == aiohttp.WSMsgType.BINARY:
                        self._settle(*_decode(message.data))
                self._fail()
        self._fail()
        await asyncio.sleep(_RETRY_S)

    def _settle(self, ticket: int, error: str, body: msgspec.Raw) -> None:
        if (reply := self._waiting.get(ticket)) and not reply.done():
            reply.set_result((error, body))

    def _fail(self) -> None:
        self._socket = None
        self._tried.set()
        for ticket in self._waiting:
            cause = _encode(f"the link to {self._name} was lost")
            self._settle(ticket, Unavailable.__name__, msgspec.Raw(cause))


class Wire:
    """The asking end. Implements `Network`."""

    def __init__(self, settings: Settings, identity: Identity) -> None:
        self._nodes = {node.name: node for node in settings.nodes}
        connector = aiohttp.TCPConnector(ssl=tls_context(identity, ssl.Purpose.SERVER_AUTH), limit=0)
        timeout = aiohttp.ClientTimeout(_CONNECT_TIMEOUT_S)
        self._session = aiohttp.ClientSession(connector=connector, timeout=timeout)
        self._links: dict[tuple[str, int | None], _Link] = {}

    async def ask(self, node: str, port: int | None, request: Call[Reply]) -> Reply:
        """Ask the process at a node's port, by default the node's own. Raises `Unavailable`."""
        link = self._links.get((node, port))
        if link is None or link.task.done():
            if (known := self._nodes.get(node)) is None:
                raise Unavailable(f"{node} is not in this node's settings")
            url = f"https://{known.address(port or known.peer_port)}{CALLS_PATH}"
            link = self._links[node, port] = _Link(self._session, url, node)
        reply: Reply = await link.ask(request)
        return reply

    async def aclose(self) -> None:
        """Close every link."""
        for link in self._links.values():
            link.task.cancel()
        await self._session.close()
