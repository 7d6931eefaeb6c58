"""Answers searches of history. Once they are many, it does so from a process of its own.

A thread that searches holds Python's lock, which the event loop then waits for at every turn. A process
costs memory, and a second to start. So searches begin on the caller's thread, and go back there if it ends
or stalls.
"""

import contextlib
import os
import time
from collections.abc import Callable
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, TypeVar

from soundfix.cluster.helpers import Helper
from soundfix.store.archive import Archive

CLIENT_PATIENCE_S = 3.0
"""How long a client's read waits for one segment to be fetched. It then gets 503."""

# The CPU time in searches that is worth a process.
_WORTH_S = 0.25
_NICENESS = 5  # after live reports, and before the backfill

_Result = TypeVar("_Result")


def in_snapshot(archive: Archive, work: Callable[..., _Result], arguments: tuple[Any, ...]) -> _Result:
    """Return `work(archive, *arguments)`, on one moment of the archive."""
    with archive.snapshot():
        return work(archive, *arguments)


class Historian:
    """It belongs to one thread at a time, and its calls block."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._archive = Archive(path, CLIENT_PATIENCE_S)
        self._spent_s = 0.0
        self._helper: Helper | None = None
        self._helper_is_up = False

    def answer(self, work: Callable[..., _Result], arguments: tuple[Any, ...]) -> _Result:
        """Like `in_snapshot`. The work must be importable by name."""
        if (reply := self._ask_helper(work, arguments)) is not None:
            result: _Result | Exception = reply[0]
            if isinstance(result, Exception):
                raise result
            return result
        began_s = time.thread_time()
        try:
            return in_snapshot(self._archive, work, arguments)
        finally:
            self._spent_s += time.thread_time() - began_s

    def close(self) -> None:
        """Release the file, and end the process."""
        self._end_helper()
        self._archive.close()

    def _ask_helper(self, *question: object) -> tuple[Any] | None:
        try:
            if self._helper is None and self._spent_s >= _WORTH_S:
                self._helper = Helper(_serve, self._path)
            if self._helper is not None and (self._helper_is_up or self._helper.pipe.poll()):
                self._helper_is_up = self._helper_is_up or self._helper.receive()
                self._helper.send(question)
                return (self._helper.receive(),)
        except (EOFError, OSError):
            self._end_helper()
        return None

    def _end_helper(self) -> None:
        if self._helper is not None:
            self._helper.close()
        self._helper, self._helper_is_up, self._spent_s = None, False, 0.0


def _serve(pipe: Connection, path: Path) -> None:
    os.nice(_NICENESS)
    with (
        contextlib.suppress(EOFError, ConnectionError),
        contextlib.closing(Archive(path, CLIENT_PATIENCE_S)) as archive,
    ):
        pipe.send(True)
        while True:
            work, arguments = pipe.recv()
            try:
                result = in_snapshot(archive, work, arguments)
            except Exception as error:  # raised again in the node
                result = error
            pipe.send(result)
