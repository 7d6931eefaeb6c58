"""Python functions in processes of their own, each with a pipe to the process that asked for it.

A helper ignores Ctrl-C, as its parent decides when to stop, and it ends with its parent, even one that is
killed outright. See `forking.py`. Programs start by `children.spawn`.
"""

import contextlib
import math
import multiprocessing
import os
import pickle
import traceback
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from multiprocessing.connection import Connection
from threading import Event, Thread
from typing import Any, BinaryIO, Generic, Self, TypeVar

from soundfix.cluster.forking import Forked, fork_server
from soundfix.cluster.vitals import LOOK_EVERY_S, Vitals

_TITLE = "soundfix helper"

_Item = TypeVar("_Item")


class Helper:
    """Runs `serve(pipe, *arguments)`, which must be importable by name."""

    def __init__(
        self,
        serve: Callable[..., None],
        *arguments: object,
        look_every_s: float = LOOK_EVERY_S,
        niceness: int = 0,
    ) -> None:
        """It has at least `niceness`. This does not wait for it to start."""
        self._look_every_s = look_every_s
        self._buffers: BinaryIO | None = None
        """A file in memory for `send_large`."""
        self.pipe, theirs = multiprocessing.Pipe()
        with theirs:
            given = [theirs.fileno()]
            self.process = Forked(_title(), _live, serve, arguments, descriptors=given, niceness=niceness)

    def send(self, message: object) -> None:
        """Raises OSError if the process has ended or stalled."""
        data = pickle.dumps(message)
        with self._watched(math.inf):
            self.pipe.send_bytes(data)

    def send_large(self, message: object) -> None:
        """Like `send`, for `receive_large`. The helper must answer before the next is sent.

        NumPy's arrays go by a file in memory. That needs no Python lock, and wakes the helper only once.
        """
        buffers: list[pickle.PickleBuffer] = []
        data = pickle.dumps(message, protocol=5, buffer_callback=buffers.append)
        file = self._buffers = self._buffers or os.fdopen(os.memfd_create("soundfix-buffers"), "wb")
        file.seek(0)
        sizes = [file.write(buffer.raw()) for buffer in buffers]
        file.flush()
        self.send((data, f"/proc/{os.getpid()}/fd/{file.fileno()}", sizes))

    def receive(self, patience_s: float = math.inf) -> Any:
        """Raises EOFError or OSError if the process has ended or stalled, or has worked for too long."""
        with self._watched(patience_s):
            data = self.pipe.recv_bytes()
        return pickle.loads(data)

    @contextlib.contextmanager
    def _watched(self, patience_s: float) -> Iterator[None]:
        """A process that stalls is killed, as nothing else ends a wait in the middle of a message."""

        def watch() -> None:
            vitals, left_s = Vitals(pid), patience_s
            while not done.wait(min(self._look_every_s, left_s)):
                if (left_s := left_s - self._look_every_s) <= 0 or vitals.has_stalled():
                    self.process.kill()
                    return

        pid, done = self.process.pid, Event()
        (watcher := Thread(target=watch, name="watcher", daemon=True)).start()
        try:
            yield
        finally:
            done.set()
            watcher.join()

    def close(self) -> None:
        """End the process."""
        self.process.kill()
        self.process.wait()
        self.pipe.close()
        if self._buffers:
            self._buffers.close()


class Stream(Helper, Generic[_Item]):
    """Yields what `make(*arguments)` does, from a helper that keeps up to `ahead` items ready."""

    def __init__(self, ahead: int, make: Callable[..., Iterable[_Item]], *arguments: object) -> None:
        super().__init__(_send_items, ahead, make, *arguments)
        self._ended = False

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> _Item:
        try:
            item: _Item | Exception = StopIteration() if self._ended else self.pipe.recv()
        except EOFError:
            raise RuntimeError("a helper process died") from None
        if isinstance(item, Exception):
            self._ended = True
            raise item
        return item


def receive_large(pipe: Connection) -> Any:
    """In a helper, return what `Helper.send_large` was given."""
    data, path, sizes = pipe.recv()
    with open(path, "rb") as file:
        for buffer in (buffers := [bytearray(size) for size in sizes]):
            file.readinto(buffer)
    return pickle.loads(data, buffers=buffers)


def _title() -> str:
    """Return, for a core's helper, "soundfix helper of core". A helper's helper has the same title."""
    if not fork_server.title or fork_server.title.startswith(_TITLE):
        return fork_server.title or _TITLE
    return f"{_TITLE} of {fork_server.title.rpartition('.')[2].removesuffix('_process')}"


def _live(descriptors: list[int], serve: Callable[..., None], arguments: tuple[object, ...]) -> None:
    serve(Connection(descriptors[0]), *arguments)


def _send_items(
    pipe: Connection, ahead: int, make: Callable[..., Iterable[object]], *arguments: object
) -> None:
    sending = deque[Future[None]]()
    ending: Exception = StopIteration()
    with ThreadPoolExecutor(1) as sender:
        try:
            for item in make(*arguments):
                sending.append(sender.submit(pipe.send, item))
                if len(sending) > ahead:
                    sending.popleft().result()
        except Exception as error:  # raised again in the parent, which has no other way to see where
            error.add_note("".join(traceback.format_tb(error.__traceback__)))
            ending = error
    pipe.send(ending)
