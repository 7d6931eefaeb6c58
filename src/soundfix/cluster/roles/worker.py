"""A child process and the socket to it, from both ends."""

import asyncio
import contextlib
import gc
import itertools
import logging
import math
import select
import signal
import socket
import sys
import time
from collections import deque
from collections.abc import AsyncIterator, Callable
from typing import Protocol

from soundfix.cluster import children
from soundfix.cluster.forking import fork_module
from soundfix.cluster.roles.free_memory import FreeMemory
from soundfix.cluster.roles.messages import Message, Status, Unframer, frame
from soundfix.cluster.vitals import LOOK_EVERY_S, Vitals
from soundfix.districts.recovery import CRASH_MEMORY_S
from soundfix.store.log.rest import LOOK_S
from soundfix.store.schema.blocks import ArchiveDamaged

CORE, CALIBRATOR = "core_process", "calibrator_process"
DISTRICTS = "calibration.districts_process"

_READ_BYTES = 1 << 20
# A child that has left this much unread is stuck.
_MAX_UNSENT_BYTES = 64 * 2**20
_EXIT_WAIT_S = 2.0
# Two of these are longer than the rests of a core that has nothing to do.
_GLANCE_EVERY_S = 0.2
_EXIT_DAMAGED = 3

_LONGEST_BACKOFF_S = 10.0


class WorkerEnded(Exception):
    """The child is gone. `crashed` unless something outside killed it."""

    def __init__(self, cause: str, crashed: bool) -> None:
        super().__init__(cause)
        self.crashed = crashed


class Worker(Protocol):
    """A running child, from the node's end."""

    is_still: bool
    """Whether it is silent, and no thread of it has lately run, or waited for a core or a disk."""

    def send(self, message: Message) -> None:
        """Queue a message. It never waits and never raises."""

    async def receive(self, timeout_s: float | None) -> Message:
        """Return the next message, or raise `WorkerEnded`. A child that has stalled is not waited for."""


StartWorker = Callable[[str], contextlib.AbstractAsyncContextManager[Worker]]
"""Runs the named module of this package for the length of a `with`."""


class Crashes:
    """Counts a child's recent crashes, to tell bad luck from something that it meets every time."""

    def __init__(self) -> None:
        self._times_s: deque[float] = deque()

    def __len__(self) -> int:
        while self._times_s and self._times_s[0] < time.monotonic() - CRASH_MEMORY_S:
            self._times_s.popleft()
        return len(self._times_s)

    def add(self) -> None:
        """Count a crash."""
        self._times_s.append(time.monotonic())

    async def back_off(self, ended: WorkerEnded) -> None:
        """Count an ending, and wait the longer the more crashes there have been."""
        if ended.crashed:
            self.add()
        await asyncio.sleep(min(0.1 * 2 ** len(self), _LONGEST_BACKOFF_S))


@contextlib.asynccontextmanager
async def start_process(module: str) -> AsyncIterator[Worker]:
    """The real `StartWorker`. It waits while the fork server loads its code."""
    ours, theirs = socket.socketpair()
    with ours, theirs:
        child = fork_module(f"{__package__}.{module}", [theirs.fileno()], can_wait=module == DISTRICTS)
        theirs.close()
        try:
            await child.until_begun()
            reader, writer = await asyncio.open_unix_connection(sock=ours, limit=_READ_BYTES)
            try:
                yield _Process(child, reader, writer)
            finally:
                writer.transport.abort()
        finally:
            child.kill()
            await children.until_exit(child)


class _Process:
    def __init__(
        self, child: children.Child, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        self.is_still = False
        self._child = child
        self._reader = reader
        self._writer = writer
        self._unframer = Unframer()
        self._messages: deque[Message] = deque()
        self._glance_s = _GLANCE_EVERY_S
        self._turn: asyncio.Timeout | None = None

    def send(self, message: Message) -> None:
        if isinstance(message, Status):
            self._allow_silence(_GLANCE_EVERY_S + LOOK_S * message.resting)
        if self._writer.transport.get_write_buffer_size() > _MAX_UNSENT_BYTES:
            self._writer.transport.abort()
        if not self._writer.is_closing():
            self._writer.write(frame(message))

    def _allow_silence(self, glance_s: float) -> None:
        """A core that is told to rest speaks seldom. When that ends it is looked at, lest it be paused."""
        if glance_s < self._glance_s and self._turn and not self._turn.expired():
            self._turn.reschedule(asyncio.get_running_loop().time())
        self._glance_s = glance_s

    async def receive(self, timeout_s: float | None) -> Message:
        while not self._messages:
            self._messages += self._unframer.feed(await self._read(timeout_s))
        return self._messages.popleft()

    async def _read(self, timeout_s: float | None) -> bytes:
        # The wait is in short turns, so that one pause of the whole node is not taken for the child's.
        try:
            pid = self._child.pid
        except ProcessLookupError:
            raise await self._ending() from None
        vitals, glances, left_s = Vitals(pid), Vitals(pid, 1), timeout_s or math.inf
        for turn in itertools.takewhile(lambda turn: turn * _GLANCE_EVERY_S <= left_s, itertools.count(1)):
            try:
                async with asyncio.timeout(self._glance_s) as self._turn:
                    data = await self._reader.read(_READ_BYTES)
            except TimeoutError:
                self.is_still = glances.has_stalled() or glances.is_paused
                if turn % round(LOOK_EVERY_S / _GLANCE_EVERY_S) == 0 and vitals.has_stalled():
                    raise WorkerEnded("it has stopped running", crashed=not vitals.is_paused) from None
                continue
            except ConnectionError:
                data = b""
            finally:
                self._turn = None
            if data:
                self.is_still = False
                return data
            raise await self._ending()
        raise WorkerEnded(f"it said nothing for {timeout_s} s", crashed=True)

    async def _ending(self) -> Exception:
        try:
            async with asyncio.timeout(_EXIT_WAIT_S):
                code = await children.until_exit(self._child)
        except TimeoutError:
            return WorkerEnded("it stopped reading", crashed=True)
        if code == _EXIT_DAMAGED:
            return ArchiveDamaged("a child process met damage in the archive")
        return WorkerEnded(f"exit code {code}", crashed=code not in (-signal.SIGKILL, -signal.SIGTERM))


class Parent:
    """The node, from a child's end. Calls block."""

    def __init__(self, descriptor: int) -> None:
        self._socket = socket.socket(fileno=descriptor)
        self._socket.set_inheritable(False)
        self._unframer = Unframer()
        # The descriptor has the number that it had in the node, which may be too high for `select`.
        self._poll = select.poll()
        self._poll.register(self._socket, select.POLLIN)
        self._free_memory = FreeMemory()

    def send(self, message: Message) -> None:
        """Send a message."""
        self._socket.sendall(frame(message))

    def receive(self, timeout_s: float | None) -> list[Message]:
        """Return the messages that have come, waiting this long for any; perhaps none."""
        self._free_memory.release_if_quiet()
        if not self._poll.poll(None if timeout_s is None else 1000 * timeout_s):
            return []
        if not (data := self._socket.recv(_READ_BYTES)):
            raise ConnectionError("the node has gone")
        return self._unframer.feed(data)


def run_child(serve: Callable[[Parent], None]) -> None:
    """The whole life of a child process."""
    logging.basicConfig(level=logging.WARNING, format="%(asctime)s %(levelname)s %(name)s: %(message)s")
    try:
        with contextlib.suppress(ConnectionError):
            serve(Parent(int(sys.argv[1])))
    except ArchiveDamaged:
        logging.getLogger(__name__).exception("the archive is damaged")
        sys.exit(_EXIT_DAMAGED)


def shorten_pauses() -> None:
    """Call once a process that rangers wait on has loaded its code."""
    # What exists now lasts for ever, and a full collection would walk all of it for tens of milliseconds.
    gc.collect()
    gc.freeze()
    gc.set_threshold(5000, 10, 100)
    # A background thread may hold Python's lock this long each time that the main thread wants it.
    sys.setswitchinterval(0.0005)
