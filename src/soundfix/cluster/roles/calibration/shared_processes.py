"""The processes that a node's districts share, from the node's end. Each district has a thread in one.

A thread looks like a child process of its own to its caller. One that fails ends alone, and one that is in a
long solve leaves the others their share of the processor. The planner's searches run here too.
"""

import asyncio
import contextlib
import itertools
import os
import time
from collections.abc import AsyncIterator
from typing import NoReturn

from soundfix.cluster.roles.calibration.supervisor import Start
from soundfix.cluster.roles.messages import Addressed, Failed, Message, Prepare, Unframer, frame
from soundfix.cluster.roles.worker import Worker, WorkerEnded
from soundfix.cluster.tasks import running, task_group
from soundfix.store.schema.blocks import ArchiveDamaged

# A process is home to no more arrays than this. With margins, full memories and a solve, they take 2 GB.
_MOST_OWN_ARRAYS = 4000
# A machine with more districts than these processes hold can only be a quiet site's. Each of its districts
# then takes under 100 MB, and on the largest site each further process would take 400.
_MOST_PROCESSES_A_CORE = 2
_LINGER_S = 60.0  # An idle process is kept for this long, since a new one must read the roster again.


class SharedProcesses:
    """There is at most one process for each core, or two if memory calls for more."""

    def __init__(self, start: Start, prepare: Prepare) -> None:
        self._start = start
        self._usual_count = prepare.processes or len(os.sched_getaffinity(0))
        self._most_districts = max(_MOST_OWN_ARRAYS // prepare.districts.own_arrays, 1)
        self._processes: list[_Process] = []
        self._unstarted = asyncio.Queue[_Process]()

    async def run(self) -> NoReturn:
        """Keep the processes until cancelled."""
        async with task_group() as tasks:
            while True:
                tasks.create_task((await self._unstarted.get()).run(self._start))

    @contextlib.asynccontextmanager
    async def loaded(self, num_districts: int) -> AsyncIterator[None]:
        """Keep the processes that so many districts will need, for the length of a `with`."""
        async with contextlib.AsyncExitStack() as threads:
            for _ in range(min(num_districts, self._usual_count)):
                await threads.enter_async_context(self.thread(is_district=False))
            yield

    @contextlib.asynccontextmanager
    async def thread(self, *, is_district: bool) -> AsyncIterator[Worker]:
        """Give a thread in the least busy process, for the length of a `with`."""
        self._processes = [each for each in self._processes if not each.ending.done()]
        roomy = [each for each in self._processes if each.num_districts + is_district <= self._most_districts]
        if not roomy and len(self._processes) >= _MOST_PROCESSES_A_CORE * self._usual_count:
            roomy = self._processes
        process = min(roomy, key=lambda each: each.burden(is_district), default=None)
        if process is None or (process.threads and len(self._processes) < self._usual_count):
            self._processes.append(process := _Process())
            self._unstarted.put_nowait(process)
        with contextlib.closing(_Thread(process, is_district)) as thread:
            yield thread


class _Process:
    def __init__(self) -> None:
        self.threads: dict[int, _Thread] = {}
        self.numbers = itertools.count()
        self.ending = asyncio.Future[Exception]()
        """Why it has ended, or is about to."""
        self._worker: Worker | None = None
        self._unsent: list[Addressed] = []
        self._used_s = time.monotonic()
        self._asked = asyncio.Event()

    @property
    def num_districts(self) -> int:
        return sum(thread.is_district for thread in self.threads.values())

    def burden(self, for_district: bool) -> tuple[int, int, float]:
        """Return what is least for the process that should take the next thread."""
        num_alike = self.num_districts if for_district else len(self.threads) - self.num_districts
        return num_alike, len(self.threads), self._used_s

    def send(self, message: Addressed) -> None:
        (self._worker.send if self._worker else self._unsent.append)(message)
        self._used_s = time.monotonic()
        self._asked.set()

    def end(self, cause: Exception) -> None:
        if not self.ending.done():
            self.ending.set_result(cause)
            for thread in self.threads.values():
                thread.deliver(cause)

    async def run(self, start: Start) -> None:
        try:
            async with start() as self._worker, running(self._keep_receiving(self._worker)):
                while self._unsent:
                    self._worker.send(self._unsent.pop(0))
                await asyncio.shield(self.ending)
        finally:
            self.end(WorkerEnded("the node is stopping", crashed=False))

    async def _keep_receiving(self, worker: Worker) -> None:
        """A child that is waited for must keep running, so it is waited for only while it owes an answer."""
        try:
            while True:
                while any(thread.is_owed for thread in self.threads.values()):
                    message = await worker.receive(None)
                    assert isinstance(message, Addressed)
                    if thread := self.threads.get(message.thread):
                        thread.deliver(*Unframer().feed(message.body))
                self._asked.clear()
                async with asyncio.timeout(None if self.threads else _LINGER_S):
                    await self._asked.wait()
        except TimeoutError:
            self.end(WorkerEnded("it was idle", crashed=False))
        except (WorkerEnded, ArchiveDamaged) as cause:
            self.end(cause)


class _Thread:
    """A `Worker`."""

    is_still = False

    def __init__(self, process: _Process, is_district: bool) -> None:
        self.is_district, self.is_owed = is_district, False
        self._process, self._number = process, next(process.numbers)
        self._inbox = asyncio.Queue[Message | Exception]()
        process.threads[self._number] = self

    def send(self, message: Message) -> None:
        self.is_owed |= not isinstance(message, Prepare) and self._inbox.empty()
        self._process.send(Addressed(self._number, frame(message)))

    def deliver(self, answer: Message | Exception) -> None:
        self.is_owed = False
        self._inbox.put_nowait(answer)

    async def receive(self, timeout_s: float | None) -> Message:
        stuck = WorkerEnded(f"a thread of it said nothing for {timeout_s} s", crashed=True)
        try:
            async with asyncio.timeout(timeout_s):
                answer = await self._inbox.get()
        except TimeoutError:
            self._process.end(answer := stuck)  # Nothing else can stop a thread.
        if isinstance(answer, Failed):
            raise (
                ArchiveDamaged(answer.cause) if answer.is_damage else WorkerEnded(answer.cause, crashed=True)
            )
        if isinstance(answer, Exception):
            raise answer
        return answer

    def close(self) -> None:
        del self._process.threads[self._number]
        self._process.send(Addressed(self._number, b""))
