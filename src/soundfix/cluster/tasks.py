"""Background work whose life is a `with` block, and a main task that signals can end."""

import asyncio
import contextlib
import logging
import signal
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine
from typing import Any

import uvloop

_RETRY_S = 5.0

_logger = logging.getLogger(__name__)


@contextlib.asynccontextmanager
async def running(*work: Coroutine[Any, Any, None]) -> AsyncIterator[None]:
    """Runs `work` until the block ends. The first failure, on either side, ends both and is raised bare."""
    try:
        async with asyncio.TaskGroup() as group:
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
