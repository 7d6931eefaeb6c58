"""A quiet site's processes keep no memory that they have no use for."""

import os
import time

import psutil
import pytest

from soundfix.cluster.helpers import Stream
from soundfix.cluster.roles import free_memory, history
from soundfix.cluster.roles.history import BackfillProcess


def free_a_heap(is_quiet):
    """Yield how many MB go back to the machine, of 52 that were freed between blocks in use."""
    free_memory._EVERY_S = 0.2
    blocks = [bytearray(b"x") * 100_000 for _ in range(1100)]
    del blocks[::2]
    before, memory = psutil.Process().memory_info().rss, free_memory.FreeMemory()
    if is_quiet:
        time.sleep(0.5)
    else:
        free_memory._QUIET_CORES = 1e-4
        until_s = time.process_time() + 0.2
        while time.process_time() < until_s:
            pass
    memory.release_if_quiet()
    yield before - psutil.Process().memory_info().rss >> 20


@pytest.mark.parametrize("is_quiet", [True, False])
def test_only_a_quiet_process_gives_freed_memory_back(is_quiet):
    stream = Stream(1, free_a_heap, is_quiet)
    assert (next(stream) > 40) == is_quiet
    stream.close()


def test_an_idle_backfill_ends_and_the_next_job_gets_a_new_process(monkeypatch):
    backfill = BackfillProcess()
    try:
        first = backfill.submit(os.getpid).result()
        backfill.end_if_idle()
        monkeypatch.setattr(history, "_IDLE_S", -1.0)
        assert backfill.submit(os.getpid).result() == first
        backfill.end_if_idle()
        assert backfill.submit(os.getpid).result() != first and not psutil.pid_exists(first)
    finally:
        backfill._pool.close()
