"""What a node and its front process share. It imports little, which keeps that process small."""

import asyncio
import enum
import socket
import ssl
from collections.abc import Callable
from typing import cast

import msgspec

NUMBER_BYTES = 8
"""A connection's number, as it comes with its socket."""
END = b"\0"
"""Follows each number and each body in the stream of diverted requests. No plain body has one."""
FEW_REPORTS = 100
"""A request with more lines than this, or more bytes than the next, is never read as plain."""
FEW_BYTES = 400 * FEW_REPORTS  # A report with every hint takes 400 bytes.
PATIENCE_S = 1.0
"""A request that has not all come after this long goes to aiohttp, which has the limits for slow ones."""

_LENGTH_BYTES = 4
# TLS drops whatever is unsent this long after a close. Meanwhile the connection counts as idle.
_CLOSING_S = 1800.0
# A writer waits once this much is unsent. TLS's own limit, 512 KiB, is too much for 5,000 slow clients.
_UNSENT_BYTES = 16 << 10


class Says(enum.IntEnum):
    """What a message says of a connection."""

    BYTES = 0  # These came from its client, or are for it.
    ECHO = 1  # The front sends it back, so all that came before has been written, or is blocked.
    # To the node:
    OPENED = 2
    LOST = 3
    BLOCKED = 4  # Its client takes no more just now.
    UNBLOCKED = 5
    # To the front:
    CLOSE = 6
    ABORT = 7
    PAUSE = 8
    RESUME = 9
    LIMIT = 10  # It counts as blocked from so many unsent bytes on.
    DIVERT = 11  # With a `Diversion`.
    SETTLED = 12  # With a `Settlement`, of any connections.


class Diversion(msgspec.Struct, array_like=True):
    """The head of the requests to divert, on each side of their length."""

    before_length: bytes
    after_length: bytes
    num_served: int
    """The node has answered so many bytes of the connection. If it has been sent more, this is void."""


class Settlement(msgspec.Struct, array_like=True):
    """What has become of some diverted requests."""

    numbers: list[bytes]
    counts: list[int]
    """How many reports of each are durable, which is all of them or 0."""
    answers: dict[int, bytes]
    """By count: the whole HTTP response. A request that has none goes to the node again."""


Message = tuple[int, int, bytes]
"""What it `Says`, the connection's number, and any bytes."""

encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(list[Message]).decode


class Line(asyncio.Protocol):
    """The stream of messages, from either end. Those of one turn of the loop leave together."""

    def __init__(self, take: Callable[[list[Message]], None]) -> None:
        self._take, self._loop = take, asyncio.get_running_loop()
        self.ended: asyncio.Future[None] = self._loop.create_future()
        self.is_blocked = False
        self.on_unblocked: Callable[[], None] = lambda: None
        self._unsent: list[Message] = []
        self._unread = bytearray()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def connection_lost(self, _: Exception | None) -> None:
        if not self.ended.done():
            self.ended.set_result(None)

    def pause_writing(self) -> None:
        self.is_blocked = True

    def resume_writing(self) -> None:
        self.is_blocked = False
        self.on_unblocked()

    def data_received(self, data: bytes) -> None:
        unread = self._unread
        unread += data
        while len(unread) >= (stop := _LENGTH_BYTES + int.from_bytes(unread[:_LENGTH_BYTES])):
            messages = _decode(unread[_LENGTH_BYTES:stop])
            del unread[:stop]
            self._take(messages)

    def send(self, says: int, number: int = 0, data: bytes = b"") -> None:
        """Queue a message."""
        if not self._unsent:
            self._loop.call_soon(self.flush)
        self._unsent.append((says, number, data))

    def flush(self) -> None:
        """Send what is queued."""
        messages, self._unsent = self._unsent, []
        if messages and not self.transport.is_closing():
            self.transport.write(len(data := encode(messages)).to_bytes(_LENGTH_BYTES) + data)


async def open_connection(
    link: socket.socket,
    protocol: Callable[[], asyncio.BaseProtocol],
    tls: Callable[[], ssl.SSLContext] | None,
) -> bool:
    """Give an accepted socket to a protocol. Return false if the client has gone, or does not speak TLS."""
    try:
        transport, _ = await asyncio.get_running_loop().connect_accepted_socket(
            protocol, link, ssl=tls() if tls else None, ssl_shutdown_timeout=_CLOSING_S if tls else None
        )
    except OSError:
        return False
    if not transport.is_closing():
        transport.set_write_buffer_limits(_UNSENT_BYTES)
    return True


def find_body(data: bytes, before_length: bytes, after_length: bytes) -> tuple[int, int] | None:
    """Return where a request's body begins and ends, if it has this head round a short length."""
    if not data.startswith(before_length):
        return None
    first = len(before_length)
    stop = data.find(b"\r", first, first + 7)
    if stop < 0 or not (digits := data[first:stop]).isdigit() or not data.startswith(after_length, stop):
        return None
    return (start := stop + len(after_length)), start + int(digits)
