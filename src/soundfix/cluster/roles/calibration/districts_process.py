"""The child process that runs some of a node's districts, each on a thread, and the planner's searches."""

import gc
import logging
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from typing import Any, TypeVar

from soundfix.calibrate.workers import InProcess
from soundfix.cluster.roles.calibration.district_host import DistrictHost
from soundfix.cluster.roles.calibration.searching import answer_search
from soundfix.cluster.roles.messages import (
    Addressed,
    Calibrate,
    Failed,
    Message,
    Prepare,
    Seek,
    Unframer,
    frame,
)
from soundfix.cluster.roles.priorities import use_spare_time
from soundfix.cluster.roles.worker import Parent, run_child
from soundfix.model.report import Roster
from soundfix.store.schema.blocks import ArchiveDamaged

_Result = TypeVar("_Result")
_logger = logging.getLogger(__name__)


class _Ended(Exception):
    """Nobody waits for this thread's round any more."""


class _Stoppable(InProcess):
    """A thread's `Workers`. All its heavy work passes through them, so they can cut a round short."""

    has_ended = gives_way = False

    def __init__(self, new_thread: Callable[[], Executor]) -> None:
        super().__init__()
        self._new_thread = new_thread
        self._started: Future[Any] | None = None

    def start(self, work: Callable[[Any], _Result], argument: Any) -> Callable[[], _Result]:
        """A long solve has a thread of its own, so that its district goes on mending reboots."""
        self._started = (executor := self._new_thread()).submit(work, argument)
        executor.shutdown(wait=False)
        return self._started.result

    def is_late(self) -> bool:
        return self._started is not None and not self._started.done()

    def must_give_way(self) -> bool:
        return self.gives_way

    def call(self, method: Callable[..., _Result], arguments: Sequence[tuple[Any, ...]]) -> list[_Result]:
        if self.has_ended:
            raise _Ended
        return super().call(method, arguments)


class Threads:
    """Gives each message to its thread, and sends that thread's answers."""

    def __init__(self, send: Callable[[Addressed], None], new_thread: Callable[[], Executor]) -> None:
        self._send, self._sending, self._new_thread = send, threading.Lock(), new_thread
        self._threads: dict[int, tuple[Executor, _Stoppable]] = {}
        self.hosts: dict[int, DistrictHost] = {}
        self._roster = Roster()

    def take(self, message: Addressed) -> None:
        """Return at once."""
        if message.thread not in self._threads:
            self._threads[message.thread] = self._new_thread(), _Stoppable(self._new_thread)
        executor, workers = self._threads[message.thread]
        if message.body:
            executor.submit(self._answer, message.thread, workers, *Unframer().feed(message.body))
        else:
            workers.has_ended = True
            executor.submit(self._close, message.thread)
            self._threads.pop(message.thread)[0].shutdown(wait=False)

    def _close(self, thread: int) -> None:
        if thread in self.hosts:
            self.hosts.pop(thread).close()
            gc.collect()  # A calibrator's parts refer to each other, and hold hundreds of megabytes.

    def _answer(self, thread: int, workers: _Stoppable, request: Message) -> None:
        try:
            answer = self._run(thread, workers, request)
        except _Ended as ended:
            answer = Failed(repr(ended), is_damage=False)
        except Exception as error:
            _logger.exception("a calibrator's thread failed")
            answer = Failed(repr(error), isinstance(error, ArchiveDamaged))
        if answer is not None:
            with self._sending:
                self._send(Addressed(thread, frame(answer)))

    def _run(self, thread: int, workers: _Stoppable, request: Message) -> Message | None:
        match request:
            case Seek():
                return answer_search(request)
            case Prepare():
                self.hosts[thread] = DistrictHost(request, self._roster, workers)
            case Calibrate():
                workers.gives_way = request.gives_way
                return self.hosts[thread].run(request)
        return None


def _serve(parent: Parent) -> None:
    use_spare_time()
    threads = Threads(parent.send, lambda: ThreadPoolExecutor(1))
    while True:
        for message in parent.receive(None):
            assert isinstance(message, Addressed)
            threads.take(message)


if __name__ == "__main__":
    run_child(_serve)
