"""A channel for gRPC's generated stubs, whose messages need no other thread.

The library's own hands each message through three of them. That took a sixth of a busy node's CPU time, and
on a full machine each of those threads also waited for a processor. See journal/what-a-node-pays.md.
"""

import asyncio
import contextlib
import ssl
from collections.abc import AsyncGenerator, Awaitable, Callable
from typing import Any
from urllib.parse import urlsplit

from grpc import StatusCode
from grpc.aio import AioRpcError

from soundfix.store.log.grpc_connection import Call, Connection, request_head
from soundfix.store.log.resolver import Resolver

_CONNECT_TIMEOUT_S = 5.0  # Connecting takes three round trips.
_RECONNECT_S = 0.2  # A server that has come back must be usable at once, however long it was away.

_Serialize = Callable[[Any], bytes]
_Deserialize = Callable[[bytes], Any]


class Channel:
    """It connects for a call. While that keeps failing, calls fail at once. All raise `AioRpcError`."""

    def __init__(self, address: str, tls: ssl.SSLContext) -> None:
        self._address, self._tls, self._resolver = address, tls, Resolver()
        tls.set_alpn_protocols(["h2"])
        self._connection: Connection | None = None
        self._connecting: asyncio.Task[None] | None = None
        self._failure: str | None = None
        self._tried = asyncio.Event()

    @property
    def connection(self) -> Connection | None:
        """The one that a call would use at once, if any is open."""
        return self._connection if self._connection and self._connection.is_open else None

    def unary_unary(
        self, path: str, request_serializer: _Serialize, response_deserializer: _Deserialize, **_: object
    ) -> Callable[..., Awaitable[Any]]:
        """Return a method that takes a request and a `timeout` in seconds, and gives the answer."""

        async def method(request: Any, timeout: float | None = None) -> Any:
            try:
                async with asyncio.timeout(timeout):
                    connection = await self._connected()
                    call = connection.begin(request_head(self._address, path), request_serializer(request))
                    try:
                        while call.status is None:
                            await _next_change(call)
                    finally:
                        connection.end(call)
            except TimeoutError:
                raise AioRpcError(StatusCode.DEADLINE_EXCEEDED, details="Deadline Exceeded") from None
            if call.status[0] is not StatusCode.OK or not call.messages:
                raise AioRpcError(call.status[0], details=call.status[1])
            return response_deserializer(call.messages[0])

        return method

    def unary_stream(
        self, path: str, request_serializer: _Serialize, response_deserializer: _Deserialize, **_: object
    ) -> Callable[[Any], AsyncGenerator[Any, None]]:
        """Return a method that takes a request, and yields the answers until it is closed."""

        async def method(request: Any) -> AsyncGenerator[Any, None]:
            connection = await self._connected()
            call = connection.begin(request_head(self._address, path), request_serializer(request))
            try:
                while call.messages or call.status is None:
                    if call.messages:
                        yield response_deserializer(call.messages.popleft())
                    else:
                        await _next_change(call)
            finally:
                connection.end(call)
            if call.status[0] is not StatusCode.OK:
                raise AioRpcError(call.status[0], details=call.status[1])

        return method

    stream_stream = unary_stream
    """Only one request can be sent on a stream."""

    async def close(self) -> None:
        """Fail every call, also later ones."""
        self._failure = "the channel is closed"
        self._tried.set()
        if self._connection:
            self._connection.close(self._failure)
        if self._connecting:
            self._connecting.cancel()
            await asyncio.wait([self._connecting])

    async def _connected(self) -> Connection:
        while not (connection := self.connection):
            if self._failure:
                raise AioRpcError(StatusCode.UNAVAILABLE, details=self._failure)
            if self._connecting is None:
                self._tried.clear()
                self._connecting = asyncio.create_task(self._connect())
            await self._tried.wait()
        return connection

    async def _connect(self) -> None:
        while True:
            try:
                async with asyncio.timeout(_CONNECT_TIMEOUT_S):
                    self._connection = await self._open()
                    break
            except OSError as error:
                self._failure = f"cannot connect to {self._address}: {str(error) or 'it does not answer'}"
                self._tried.set()
            await asyncio.sleep(_RECONNECT_S)
        self._failure = self._connecting = None
        self._tried.set()

    async def _open(self) -> Connection:
        host, loop = (url := urlsplit(f"//{self._address}")).hostname or "", asyncio.get_running_loop()
        async with self._resolver.reach(host, url.port or 0) as link:
            _, connection = await loop.create_connection(
                Connection, sock=link, ssl=self._tls, server_hostname=host
            )
            with contextlib.ExitStack() as on_failure:
                on_failure.callback(connection.close, "")
                await connection.greeted
                if not connection.is_open:  # A server refuses a certificate only after the handshake.
                    raise ConnectionResetError("it hung up")
                on_failure.pop_all()
        return connection


async def _next_change(call: Call) -> None:
    call.changed.clear()
    await call.changed.wait()
