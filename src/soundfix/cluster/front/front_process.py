"""The front process. Its arguments are its three sockets to the node, and any certificate and key."""

import asyncio
import signal
import socket
import sys
from pathlib import Path
from typing import cast

import msgspec
import uvloop

from soundfix.cluster.files.tls import clients_context
from soundfix.cluster.front import wire
from soundfix.cluster.front.wire import (
    END,
    FEW_BYTES,
    FEW_REPORTS,
    Diversion,
    Line,
    Message,
    Says,
    Settlement,
)

_ECHO_EVERY_S = 0.25
# All connections read into this. Otherwise TLS would map and unmap 256 KiB for each read.
_buffer = memoryview(bytearray(256 << 10))
_decode_diversion = msgspec.msgpack.Decoder(Diversion).decode
_decode_settlement = msgspec.msgpack.Decoder(Settlement).decode


class _Client(asyncio.BufferedProtocol):
    """One connection. It has at most one diverted request at a time, and then nothing else with the node."""

    transport: asyncio.Transport

    def __init__(self, front: "_Front", number: int) -> None:
        self._front, self._line, self._number = front, front.line, number
        self.label = b"%d" % number
        self._head: Diversion | None = None
        self._unread = b""
        """It begins with the diverted request, if there is one."""
        self._diverted_bytes = self._num_passed = 0
        self._is_paused = self._is_blocked = self._is_last = False
        self._timer: asyncio.TimerHandle | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self._front.clients[self._number] = self._front.labelled[self.label] = self
        self._line.send(Says.OPENED, self._number)

    def connection_lost(self, _: Exception | None) -> None:
        del self._front.clients[self._number], self._front.labelled[self.label]
        self._line.send(Says.LOST, self._number)

    def pause_writing(self) -> None:
        self._is_blocked = True
        self._line.send(Says.BLOCKED, self._number)

    def resume_writing(self) -> None:
        self._is_blocked = False
        self._line.send(Says.UNBLOCKED, self._number)

    def get_buffer(self, _: int) -> memoryview:
        return _buffer

    def buffer_updated(self, num_bytes: int) -> None:
        self._unread = data = self._unread + _buffer[:num_bytes]
        if self._diverted_bytes:
            return self.read_if_free()
        span = (head := self._head) and wire.find_body(data, head.before_length, head.after_length)
        if not span or self._is_blocked or span[1] - span[0] > FEW_BYTES:
            return self._pass_on()
        start, stop = span
        if len(data) < stop:
            self._timer = self._timer or asyncio.get_running_loop().call_later(wire.PATIENCE_S, self._pass_on)
            return None
        if END in (body := data[start:stop]) or body.count(b"\n", 0, -1) >= FEW_REPORTS:
            return self._pass_on()
        if self._timer is not None:
            self._stop_timer()
        self._diverted_bytes = stop
        return self._front.divert(self.label, body)

    def settle(self, answer: bytes | None) -> None:
        """Answer the diverted request, or with None pass it to the node."""
        size, self._diverted_bytes = self._diverted_bytes, 0
        if answer is not None and not self.transport.is_closing():
            self._unread = self._unread[size:]
            self.transport.write(answer)
        if self._is_last:
            self.transport.close()
        elif self._unread:
            self._pass_on()

    def obey(self, says: int, data: bytes) -> None:
        """Take a message from the node, other than bytes."""
        if says == Says.DIVERT:
            if (head := _decode_diversion(data)).num_served == self._num_passed:
                self._head = head
        elif says == Says.CLOSE:
            self._is_last = True
            if not self._diverted_bytes:
                self.transport.close()
        elif says == Says.ABORT:
            self.transport.abort()
        elif says == Says.LIMIT:
            if not self.transport.is_closing():
                self.transport.set_write_buffer_limits(int(data))
        else:
            self._is_paused = says == Says.PAUSE
            self.read_if_free()

    def read_if_free(self) -> None:
        """Read, unless the node has no room for more."""
        if not self.transport.is_closing():
            is_full = self._is_paused or self in self._front.held or len(self._unread) > 2 * FEW_BYTES
            (self.transport.pause_reading if is_full else self.transport.resume_reading)()

    def _pass_on(self) -> None:
        self._stop_timer()
        self._line.send(Says.BYTES, self._number, self._unread)
        self._head, self._num_passed, self._unread = None, self._num_passed + len(self._unread), b""
        if self._line.is_blocked:
            self._front.held.add(self)
        self.read_if_free()

    def _stop_timer(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None


class _Front:
    def __init__(self, certificate: Path | None = None, key: Path | None = None) -> None:
        self.line = Line(self._take)
        self.line.on_unblocked = self._release
        self.clients: dict[int, _Client] = {}
        self.labelled: dict[bytes, _Client] = {}
        self.held: set[_Client] = set()
        """They are not read until the node has caught up."""
        self._tls = clients_context(certificate, key)
        self._loop = asyncio.get_running_loop()
        self._opening: set[asyncio.Task[None]] = set()
        self._diverted: list[bytes] = []
        self._echoed_s = 0.0

    async def run(self, line: socket.socket, sockets: socket.socket, bodies: socket.socket) -> None:
        await self._loop.create_unix_connection(lambda: self.line, sock=line)
        self._bodies, _ = await self._loop.create_unix_connection(asyncio.Protocol, sock=bodies)
        self._loop.add_reader(sockets.fileno(), self._borrow, sockets)
        await self.line.ended

    def divert(self, label: bytes, body: bytes) -> None:
        if not self._diverted:
            self._loop.call_soon(self._send_bodies)
        self._diverted += label, body

    def _send_bodies(self) -> None:
        diverted, self._diverted = self._diverted, []
        if not self._bodies.is_closing():
            self._bodies.write(END.join([*diverted, b""]))

    def _borrow(self, sockets: socket.socket) -> None:
        label, descriptors, *_ = socket.recv_fds(sockets, wire.NUMBER_BYTES, 1)
        if descriptors:
            link = socket.socket(fileno=descriptors[0])
            self._opening.add(task := asyncio.create_task(self._open(int.from_bytes(label), link)))
            task.add_done_callback(self._opening.discard)
        elif label:  # This process has no file left.
            self.line.send(Says.LOST, int.from_bytes(label))

    async def _open(self, number: int, link: socket.socket) -> None:
        if not await wire.open_connection(link, lambda: _Client(self, number), self._tls):
            self.line.send(Says.LOST, number)

    def _take(self, messages: list[Message]) -> None:
        # The node's own echo may wait behind megabytes for clients.
        if (now_s := self._loop.time()) > self._echoed_s + _ECHO_EVERY_S:
            self._echoed_s = now_s
            self.line.send(Says.ECHO)
        for says, number, data in messages:
            if says == Says.SETTLED:
                self._settle(_decode_settlement(data))
            elif says == Says.ECHO:
                self.line.send(says, number, data)
            elif (client := self.clients.get(number)) is None:
                continue
            elif says != Says.BYTES:
                client.obey(says, data)
            elif not client.transport.is_closing():
                client.transport.write(data)

    def _settle(self, settled: Settlement) -> None:
        clients, answers = map(self.labelled.get, settled.numbers), map(settled.answers.get, settled.counts)
        for client, answer in zip(clients, answers, strict=True):
            if client:
                client.settle(answer)

    def _release(self) -> None:
        held, self.held = self.held, set()
        for client in held:
            client.read_if_free()


async def _serve(*arguments: str) -> None:
    links = (socket.socket(fileno=int(each)) for each in arguments[:3])
    await _Front(*map(Path, arguments[3:])).run(*links)


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The node decides when to stop.
    uvloop.run(_serve(*sys.argv[1:]))
