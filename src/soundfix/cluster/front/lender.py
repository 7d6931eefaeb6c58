"""The node's side of its front process: it runs the process, lends it connections, and reads their bodies."""

import asyncio
import contextlib
import functools
import itertools
import logging
import socket
import time
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

from soundfix.cluster import children
from soundfix.cluster.forking import fork_module
from soundfix.cluster.front.lent import LentTransport
from soundfix.cluster.front.wire import END, NUMBER_BYTES, Line, Message, Says, Settlement, encode
from soundfix.cluster.vitals import Vitals

MODULE = "front_process"

# A front that is silent is ended once five looks find it still. One that runs is given a minute.
_LOOK_EVERY_S, _MOST_LOOKS = 0.2, 300
_FIRST_RESTART_S, _LAST_RESTART_S = 1.0, 60.0
_BUNDLE_BYTES = 32 << 10  # That is about 200 reports, a fifth of a full record.
_LONGEST_UNREAD_S = 0.05  # If no record is made for so long, the bodies are read all the same.

Settle = Callable[[list[int], dict[int, bytes]], None]
"""Takes a `Settlement`'s counts and answers, once."""
TakeBodies = Callable[[list[bytes], list[bytes], float, Settle], None]
"""Takes some diverted requests' labels and bodies, and about when they came."""

_logger = logging.getLogger(__name__)


def refer_all(labels: list[bytes], _bodies: list[bytes], _came_s: float, settle: Settle) -> None:
    """Be the `TakeBodies` of a node that has no service."""
    settle([0] * len(labels), {})


class Lender:
    """While there is no front that works, the node serves new connections itself."""

    def __init__(self, certificate: Path | None = None, key: Path | None = None) -> None:
        self.wanted = asyncio.Event()
        """The process starts once this is set, and is then kept."""
        self.take_bodies: TakeBodies = refer_all
        self.lent: dict[int, LentTransport] = {}
        self.is_up = False
        """Whether the front has answered lately."""
        self._paths = [str(path) for path in (certificate, key) if path]
        self._numbers = itertools.count(1)  # 0 is no connection's.
        self._ends: tuple[Line, socket.socket, _Bodies] | None = None
        self._num_silent_looks = 0

    def lend(self, link: socket.socket, protocol: asyncio.Protocol) -> bool:
        """Have the front serve a new connection to a protocol, and return whether it will."""
        if self._ends is None or not self.is_up:
            return False
        (line, sockets, _), number = self._ends, next(self._numbers)
        try:
            transport = LentTransport(line, number, link, protocol)
            socket.send_fds(sockets, [number.to_bytes(NUMBER_BYTES)], [link.fileno()])
        except OSError:
            return False
        self.lent[number] = transport
        return True

    def read_bodies(self) -> None:
        """Give `take_bodies` all that has come. Call it just before making a record."""
        if self._ends is not None:
            self._ends[2].read()

    async def run(self) -> NoReturn:
        """Keep a front running, from when it is wanted until cancelled."""
        await self.wanted.wait()
        _logger.info("a front process will serve new connections")
        wait_s = _FIRST_RESTART_S
        while True:
            began_s = time.monotonic()
            try:
                cause = await self._run_process()
            except OSError as error:
                cause = str(error)
            _logger.warning(
                "the front process is lost with its connections, and will be restarted: %s", cause
            )
            wait_s = _FIRST_RESTART_S if time.monotonic() > began_s + _LAST_RESTART_S else wait_s
            await asyncio.sleep(wait_s)
            wait_s = min(2 * wait_s, _LAST_RESTART_S)

    async def _run_process(self) -> str:
        with contextlib.ExitStack() as stack:
            ours, theirs = list[socket.socket](), list[socket.socket]()
            for kind in (socket.SOCK_STREAM, socket.SOCK_SEQPACKET, socket.SOCK_STREAM):
                for ends, end in zip((ours, theirs), socket.socketpair(type=kind), strict=True):
                    ends.append(stack.enter_context(end))
                ours[-1].setblocking(False)
            line = Line(self._take)
            await asyncio.get_running_loop().create_unix_connection(lambda: line, sock=ours[0])
            stack.callback(line.transport.abort)
            bodies = stack.enter_context(contextlib.closing(_Bodies(ours[2], line, self)))
            child = fork_module(f"{__package__}.{MODULE}", [end.fileno() for end in theirs], *self._paths)
            try:
                for end in theirs:
                    end.close()
                await child.until_begun()
                self._ends = line, ours[1], bodies
                return await self._watch(line, child.pid)
            finally:
                child.kill()
                self._ends, self.is_up = None, False
                while self.lent:
                    self.lent.popitem()[1].end()
                await children.until_exit(child)

    async def _watch(self, line: Line, pid: int) -> str:
        self._num_silent_looks, vitals = 0, Vitals(pid)
        while self._num_silent_looks < _MOST_LOOKS:
            self._num_silent_looks += 1
            line.send(Says.ECHO)
            if (await asyncio.wait([line.ended], timeout=_LOOK_EVERY_S))[0]:
                return "it has ended"
            self.is_up = self.is_up and self._num_silent_looks < 2
            if self._num_silent_looks and vitals.has_stalled():
                return "it has stopped running"
        return "it does not answer"

    def _take(self, messages: list[Message]) -> None:
        self.is_up, self._num_silent_looks = True, 0
        for says, number, data in messages:
            if (transport := self.lent.get(number)) is None:
                continue
            if says == Says.LOST:
                self.lent.pop(number).end()
            else:
                transport.hear(says, data)


class _Bodies:
    """The stream of diverted requests. It wakes the event loop only after a read has found it empty."""

    def __init__(self, link: socket.socket, line: Line, lender: Lender) -> None:
        self._link, self._line, self._lender = link, line, lender
        self._loop = asyncio.get_running_loop()
        self._rest = b""
        self._read_s = time.monotonic()
        self._timer: asyncio.TimerHandle | None = None
        self._loop.add_reader(link.fileno(), self._wake)

    def read(self) -> None:
        """Take all that has come."""
        if self._timer is not None:
            self._timer.cancel()
            self._take((self._read_s + time.monotonic()) / 2)

    def close(self) -> None:
        """Read no more."""
        self._loop.remove_reader(self._link.fileno())
        if self._timer is not None:
            self._timer.cancel()

    def _wake(self) -> None:
        self._loop.remove_reader(self._link.fileno())
        self._take(time.monotonic())

    def _take(self, came_s: float) -> None:
        self._timer, self._read_s = self._loop.call_later(_LONGEST_UNREAD_S, self.read), time.monotonic()
        num_read, has_read = _BUNDLE_BYTES, False
        with contextlib.suppress(BlockingIOError, ConnectionError):
            while num_read == _BUNDLE_BYTES:
                num_read = len(data := self._link.recv(_BUNDLE_BYTES))
                parts, has_read = (self._rest + data).split(END), True
                whole = len(parts) - 1 & ~1
                self._rest, labels = END.join(parts[whole:]), parts[:whole:2]
                if labels:
                    settle = functools.partial(self._settle, labels)
                    self._lender.take_bodies(labels, parts[1:whole:2], came_s, settle)
        if not has_read:
            self._timer.cancel()
            self._timer = None
            self._loop.add_reader(self._link.fileno(), self._wake)

    def _settle(self, labels: list[bytes], counts: list[int], answers: dict[int, bytes]) -> None:
        self._line.send(Says.SETTLED, 0, encode(Settlement(labels, counts, answers)))
