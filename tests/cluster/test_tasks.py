"""Work that is cancelled ends, whatever fails at the same moment."""

import asyncio
import contextlib

import pytest

from soundfix.cluster import tasks
from soundfix.cluster.errors import Unavailable


async def turns(count):
    for _ in range(count):
        await asyncio.sleep(0)


async def fail_after(count):
    await turns(count)
    raise Unavailable


async def beside_a_block():
    async with tasks.running(fail_after(3)):
        await asyncio.Future()


async def at_the_end_of_a_block():
    async with tasks.task_group() as group:
        group.create_task(fail_after(3))
        group.create_task(turns(1000))


async def nested():
    async with tasks.running(turns(1000)):
        await at_the_end_of_a_block()


@pytest.mark.parametrize("attempt", [beside_a_block, at_the_end_of_a_block, nested])
def test_a_loop_that_retries_ends_when_it_is_cancelled_and_not_before(attempt):
    async def retry(cleaned_up):
        try:
            while True:
                with contextlib.suppress(Unavailable, ExceptionGroup):
                    await attempt()
        finally:
            await turns(2)
            cleaned_up.append(True)

    async def cancel_after(count):
        task = asyncio.create_task(retry(cleaned_up := []))
        await turns(count)
        was_running = task.cancel()
        await turns(100)
        has_ended = task.cancelled()
        while task.cancel():
            await turns(1)
        return was_running and has_ended and cleaned_up

    assert [count for count in range(1, 40) if not asyncio.run(cancel_after(count))] == []
