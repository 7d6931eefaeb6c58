"""The child process that runs some of a node's districts, each on a thread, and the planner's searches."""

import logging
import threading
from collections.abc import Callable
from concurrent.futures import Executor, ThreadPoolExecutor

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
from soundfix.cluster.roles.priorities import use_only_idle_time
from soundfix.cluster.roles.worker import Parent, run_child
from soundfix.model.report import Roster
from soundfix.store.blocks import ArchiveDamaged

_logger = logging.getLogger(__name__)


class Threads:
    """Gives each message to its thread, and sends that thread's answers."""

    def __init__(self, send: Callable[[Addressed], None], new_thread: Callable[[], Executor]) -> None:
        self._send, self._sending, self._new_thread = send, threading.Lock(), new_thread
        self._threads: dict[int, Executor] = {}
        self.hosts: dict[int, DistrictHost] = {}
        self._roster = Roster()

    def take(self, message: Addressed) -> None:
        """Return at once."""
        if message.thread not in self._threads:
            self._threads[message.thread] = self._new_thread()
        self._threads[message.thread].submit(self._answer, message.thread, message.body)
        if not message.body:
            self._threads.pop(message.thread).shutdown(wait=False)

    def _answer(self, thread: int, body: bytes) -> None:
        try:
            answer = self._run(thread, *Unframer().feed(body))
        except Exception as error:
            _logger.exception("a calibrator's thread failed")
            answer = Failed(repr(error), isinstance(error, ArchiveDamaged))
        if answer is not None:
            with self._sending:
                self._send(Addressed(thread, frame(answer)))

    def _run(self, thread: int, request: Message | None = None) -> Message | None:
        match request:
            case Seek():
                return answer_search(request)
            case Prepare():
                self.hosts[thread] = DistrictHost(request, self._roster)
            case Calibrate():
                return self.hosts[thread].run(request)
            case None if thread in self.hosts:
                self.hosts.pop(thread).close()
        return None


def _serve(parent: Parent) -> None:
    use_only_idle_time()
    threads = Threads(parent.send, lambda: ThreadPoolExecutor(1))
    while True:
        for message in parent.receive(None):
            assert isinstance(message, Addressed)
            threads.take(message)


if __name__ == "__main__":
    run_child(_serve)
