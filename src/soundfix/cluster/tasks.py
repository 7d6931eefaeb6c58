"""Background work whose life is a `with` block, and a main task that signals can end."""

import asyncio
import contextlib
import logging
import signal
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine
from typing import Any, TypeVar

import uvloop

_RETRY_S = 5.0
_T = TypeVar("_T")

_logger = logging.getLogger(__name__)


class Tasks:
    """Those of one `task_group`."""

    def __init__(self, group: asyncio.TaskGroup) -> None:
        self._group = group
        self.pending: set[asyncio.Task[Any]] = set()

    def create_task(self, work: Coroutine[Any, Any, _T]) -> asyncio.Task[_T]:
        self.pending.add(task := self._group.create_task(work))
        task.add_done_callback(self.pending.discard)
        return task


@contextlib.asynccontextmanager
async def task_group() -> AsyncIterator[Tasks]:
    """Like `asyncio.TaskGroup`, but a cancellation from outside goes before any failure.

    With that class, a caller who handles the failure and tries again can outlive its own cancellation.
    """
    host = asyncio.current_task()
    assert host is not None
    num_cancels = host.cancelling()
    try:
        async with asyncio.TaskGroup() as group:
            yield (tasks := Tasks(group))
            # If a task failed during the group's own wait, Python 3.11 would count that as a cancellation.
            while tasks.pending:
                await asyncio.wait(tasks.pending)
    except ExceptionGroup as failures:
        if host.cancelling() <= num_cancels:
            raise
        _logger.warning("a task failed as it was being cancelled: %r", failures.exceptions[0])
        await asyncio.sleep(0)  # Python 3.13 has queued the cancellation again, and it must not hit clean-up.
        raise asyncio.CancelledError from failures


@contextlib.asynccontextmanager
async def running(*work: Coroutine[Any, Any, None]) -> AsyncIterator[None]:
    """Runs `work` until the block ends. The first failure, on either side, ends both and is raised bare."""
    try:
        async with task_group() as group:
            tasks = [group.create_task(coroutine) for coroutine in work]
            yield
            for task in tasks:
                task.cancel()
    except ExceptionGroup as failures:
        first = failures.exceptions[0]
        raise first from first.__cause__


async def keep_running(task: Callable[[], Awaitable[None]]) -> None:
    """Starts a task again whenever it fails, so that a fault on the side never stops the main job."""
    while True:
        try:
            return await task()
        except Exception:
            _logger.exception("a task failed, and will be started again")
            await asyncio.sleep(_RETRY_S)


def run_until_signalled(main: Coroutine[Any, Any, None]) -> None:
    """Runs `main` on uvloop. SIGTERM, SIGINT or SIGHUP cancels it, but never its clean-up."""

    async def cancellable() -> None:
        task = asyncio.create_task(main)
        for number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP):
            if number != signal.SIGHUP or signal.getsignal(number) != signal.SIG_IGN:
                asyncio.get_running_loop().add_signal_handler(
                    number, lambda: task.cancelling() or task.cancel()
                )
        with contextlib.suppress(asyncio.CancelledError):
            await task

    uvloop.run(cancellable())
