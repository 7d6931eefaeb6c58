"""A connection whose socket the front process has, as the node's protocols see it."""

import asyncio
import contextlib
import logging
import socket
from collections import deque
from collections.abc import Container, Iterable
from typing import Any

from soundfix.cluster.front.wire import Diversion, Line, Says, encode

# So much may be on its way to the front and count as sent, as in the kernel's buffer for a socket.
_ON_ITS_WAY_BYTES = 1 << 20
_ECHO_EVERY_BYTES = 1 << 16

_logger = logging.getLogger(__name__)


class LentTransport(asyncio.Transport):
    """The node keeps the socket open too, so it can still ask the kernel about it, or hang up."""

    def __init__(self, line: Line, number: int, link: socket.socket, protocol: asyncio.Protocol) -> None:
        super().__init__({"socket": link, "peername": link.getpeername(), "sockname": link.getsockname()})
        self.label = b"%d" % number
        """What its diverted requests come with."""
        self._line, self._number, self._link, self._protocol = line, number, link, protocol
        self._is_open = self._is_closing = self._is_blocked = False
        self._is_reading_paused = self._is_writing_paused = False
        self._unread = deque[bytes]()
        self._num_served = self._num_written = 0
        """The bytes that protocols have been given, and those written since an echo was last asked for."""
        self._unechoed = deque[int]()
        self._most_on_its_way = _ON_ITS_WAY_BYTES

    def hear(self, says: int, data: bytes) -> None:
        """Take a message from the front."""
        if says == Says.BYTES:
            self._unread.append(data)
        elif says == Says.ECHO:
            self._unechoed.popleft()
        elif says != Says.OPENED:
            self._is_blocked = says == Says.BLOCKED
        self._tell_protocol()

    def hang_up_if_unopened(self, links: Container[socket.socket]) -> None:
        """End it if its socket is one of these, and its protocol has yet to hear of it."""
        if not self._is_open and self._link in links:
            with contextlib.suppress(OSError):
                self._link.shutdown(socket.SHUT_RDWR)

    def divert(self, before_length: bytes, after_length: bytes) -> None:
        """Have further requests with this head diverted. Every request so far must have been answered."""
        head = Diversion(before_length, after_length, self._num_served)
        self._line.send(Says.DIVERT, self._number, encode(head))

    def end(self) -> None:
        """Close the node's own descriptor, once the front no longer uses the socket."""
        self._is_closing = True
        self._link.close()
        if self._is_open:
            asyncio.get_running_loop().call_soon(self._protocol.connection_lost, None)

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if not self._is_closing:
            self._line.send(Says.BYTES, self._number, data := bytes(data))
            self._num_written += len(data)
            if self._num_written >= _ECHO_EVERY_BYTES:
                self._ask_for_echo()

    def writelines(self, pieces: Iterable[bytes | bytearray | memoryview]) -> None:
        self.write(b"".join(pieces))

    def get_write_buffer_size(self) -> int:
        """The front does not say how much it holds for a blocked client, so that counts as much."""
        if self._is_blocked:
            return _ON_ITS_WAY_BYTES
        return max(sum(self._unechoed) - self._most_on_its_way, 0) if self._unechoed else 0

    def set_write_buffer_limits(self, high: int | None = None, low: int | None = None) -> None:
        if high is not None:
            self._most_on_its_way = high
            self._line.send(Says.LIMIT, self._number, b"%d" % high)
            self._ask_for_echo()

    def is_closing(self) -> bool:
        return self._is_closing

    def close(self) -> None:
        if not self._is_closing:
            self._is_closing = True
            self._line.send(Says.CLOSE, self._number)

    def abort(self) -> None:
        self._is_closing = True
        self._line.send(Says.ABORT, self._number)

    def is_reading(self) -> bool:
        return not self._is_reading_paused

    def pause_reading(self) -> None:
        if not self._is_reading_paused:
            self._is_reading_paused = True
            self._line.send(Says.PAUSE, self._number)

    def resume_reading(self) -> None:
        if self._is_reading_paused:
            self._is_reading_paused = False
            self._line.send(Says.RESUME, self._number)
            asyncio.get_running_loop().call_soon(self._tell_protocol)

    def get_protocol(self) -> asyncio.BaseProtocol:
        return self._protocol

    def set_protocol(self, protocol: Any) -> None:
        self._protocol = protocol

    def _ask_for_echo(self) -> None:
        self._line.send(Says.ECHO, self._number)
        self._unechoed.append(self._num_written)
        self._num_written = 0
        self._pace_writer()

    def _tell_protocol(self) -> None:
        try:
            if not self._is_open:
                self._is_open = True
                self._protocol.connection_made(self)
            self._pace_writer()
            while self._unread and not (self._is_reading_paused or self._is_closing):
                self._num_served += len(data := self._unread.popleft())
                self._protocol.data_received(data)
        except Exception:  # As the event loop would, it ends only this connection.
            _logger.exception("a connection failed")
            self.abort()

    def _pace_writer(self) -> None:
        if self._is_writing_paused != (must_pause := self.get_write_buffer_size() > 0):
            self._is_writing_paused = must_pause
            (self._protocol.pause_writing if must_pause else self._protocol.resume_writing)()
