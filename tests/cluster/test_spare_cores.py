"""Processes that load their code beside a working core give way to it."""

import asyncio
import contextlib
import io
import os
from pathlib import Path

from soundfix.cluster.roles.history import BackfillProcess
from soundfix.cluster.roles.messages import Warm
from soundfix.cluster.roles.worker import CORE, head_start
from soundfix.cluster.serving.offloading import Offloaded, Terms


def niceness_of_threads(pid):
    found = set()
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(ProcessLookupError):
            found.add(os.getpriority(os.PRIO_PROCESS, int(task.name)) - os.nice(0))
    return found


def test_a_second_core_loads_at_a_low_priority_and_then_has_the_usual_one():
    async def load(worker):
        seen, warm = set(), asyncio.ensure_future(worker.receive(None))
        while not warm.done():
            seen |= niceness_of_threads(worker._child.pid)
            await asyncio.sleep(0.02)
        assert warm.result() == Warm()
        return max(seen), os.getpriority(os.PRIO_PROCESS, worker._child.pid) - os.nice(0)

    async def test():
        async with head_start() as start, start(CORE) as first, start(CORE) as second:
            return await asyncio.gather(load(first), load(second))

    assert asyncio.run(test()) == [(0, 0), (min(10, 19 - os.nice(0)), 0)]


def test_a_backfill_is_lowered_by_its_parent_before_it_has_loaded_anything():
    backfill = BackfillProcess()
    backfill.is_of_part = True
    try:
        assert backfill.submit(os.nice, 0).result() == 19
    finally:
        backfill._pool.close()


def where(_):
    return os.getpid(), os.nice(0)


def test_long_work_never_runs_in_the_node_even_the_first_time():
    with contextlib.closing(Offloaded(io.BytesIO, Terms(worth_s=1.0, free_cores=0.0, niceness=5))) as work:
        assert work.anywhere(where)[0] == os.getpid()
        pid, niceness = work.elsewhere(where)
        assert pid != os.getpid() and niceness == max(5, os.nice(0))
