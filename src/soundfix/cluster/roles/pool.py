"""Calibration's `Workers` as a pool of processes, for the calibrator's role and for a large replay."""

import contextlib
import functools
import os
from collections.abc import Callable, Iterator, Sequence
from multiprocessing.connection import Connection
from typing import Any, TypeVar

from soundfix.calibrate.workers import InProcess, processes_for
from soundfix.cluster.children import lower_priority
from soundfix.cluster.helpers import Helper
from soundfix.model.report import Roster

_Result = TypeVar("_Result")

_ASIDE_PATIENCE_S = 900.0  # beyond the time at which a long job was due


class WorkerLostError(RuntimeError):
    """A worker died or stopped answering. What was hosted is gone, and the pool is ready for new work."""


class ProcessPool:
    """Deals objects round processes, which start on first use and end with their parent."""

    def __init__(self, num_processes: int, patience_s: float = 300.0) -> None:
        """`patience_s` bounds one call, which may include compiling on a busy machine."""
        self.niceness = 0
        """Its processes have at least this."""
        self._num_processes = num_processes
        self._patience_s = patience_s
        self._aside: ProcessPool | None = None
        self.helpers: list[Helper] = []

    def host(self, objects: Sequence[Any]) -> None:
        self.helpers = self.helpers or [Helper(_serve) for _ in range(self._num_processes)]
        with self._watching():
            for helper in self.helpers if self.niceness else ():
                lower_priority(helper.process.pid, self.niceness)
        self._exchange(None, objects)

    def call(self, method: Callable[..., _Result], arguments: Sequence[tuple[Any, ...]]) -> list[_Result]:
        results: list[Any] = [None] * len(arguments)
        for first, share in enumerate(self._exchange(method, arguments)):
            results[first :: self._num_processes] = share
        return results

    def start(self, work: Callable[[Any], _Result], argument: Any) -> Callable[[], _Result]:
        """The job has a process of its own, whose memory goes back to the machine when it is done."""
        aside = self._aside = ProcessPool(1, _ASIDE_PATIENCE_S)
        aside.host([argument])
        aside._send(work, [()])
        return _Started(aside, work, argument)

    def is_late(self) -> bool:
        return False

    must_give_way = is_late

    def close(self) -> None:
        """End the processes."""
        if self._aside is not None:
            self._aside.close()
        while self.helpers:
            self.helpers.pop().close()

    def _exchange(self, method: Callable[..., Any] | None, items: Sequence[Any]) -> list[Any]:
        self._send(method, items)
        return self._replies()

    def _send(self, method: Callable[..., Any] | None, items: Sequence[Any]) -> None:
        with self._watching():
            for first, helper in enumerate(self.helpers):
                helper.send((method, items[first :: self._num_processes]))

    @contextlib.contextmanager
    def _watching(self) -> Iterator[None]:
        try:
            yield
        except (EOFError, OSError) as error:
            self.close()
            raise WorkerLostError("a calibration worker died or stopped answering") from error

    def _replies(self) -> list[Any]:
        with self._watching():
            replies = [helper.receive(self._patience_s) for helper in self.helpers]
        for reply in replies:
            if isinstance(reply, Exception):
                raise reply
        return replies


class _Started:
    """Waits for a long job. A saved copy has no process, so it does the job itself."""

    def __init__(self, pool: ProcessPool, work: Callable[[Any], Any], argument: Any) -> None:
        self._pool, self._job = pool, (work, argument)

    def __call__(self) -> Any:
        with contextlib.closing(self._pool):
            return self._pool._replies()[0][0]

    def __reduce__(self) -> tuple[Any, ...]:
        return functools.partial, self._job


class SiteWorkers:
    """As many processes as given, or else as a growing site is worth and the machine has cores."""

    def __init__(self, roster: Roster, num_processes: int | None = None) -> None:
        self.roster, self._given = roster, num_processes
        self._num_processes = 1
        self._workers: InProcess | ProcessPool = InProcess()

    def host(self, objects: Sequence[Any]) -> None:
        wanted = self._given or min(processes_for(len(self.roster.arrays)), len(os.sched_getaffinity(0)))
        if wanted > self._num_processes:
            self.close()
            self._num_processes, self._workers = wanted, ProcessPool(wanted)
        self._workers.host(objects)

    def call(self, method: Callable[..., _Result], arguments: Sequence[tuple[Any, ...]]) -> list[_Result]:
        return self._workers.call(method, arguments)

    def start(self, work: Callable[[Any], _Result], argument: Any) -> Callable[[], _Result]:
        self.host([])
        return self._workers.start(work, argument)

    def is_late(self) -> bool:
        return False

    must_give_way = is_late

    def close(self) -> None:
        """End the processes."""
        if isinstance(self._workers, ProcessPool):
            self._workers.close()


def _serve(pipe: Connection) -> None:
    local = InProcess()
    try:
        while True:
            pipe.send(_answer(local, *pipe.recv()))
    except (EOFError, ConnectionError):
        return


def _answer(local: InProcess, method: Callable[..., Any] | None, items: Sequence[Any]) -> Any:
    if method is None:
        return local.host(items)
    try:
        return local.call(method, items)
    except Exception as error:  # raised again in the caller
        return error
