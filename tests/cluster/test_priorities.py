"""Priorities reach every thread that they should. None can be undone, so each case has its own process."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor

from soundfix.cluster.helpers import Stream
from soundfix.cluster.roles.history import BackfillProcess
from soundfix.cluster.roles.priorities import yield_to_node


def nicenesses():
    with ThreadPoolExecutor(1) as earlier:
        other = earlier.submit(threading.get_native_id).result()
        yield_to_node()
        return [os.getpriority(os.PRIO_PROCESS, thread) for thread in (0, other)]


def test_all_of_a_cores_threads_yield_to_its_node():
    stream = Stream(2, nicenesses)
    assert list(stream) == [max(4, os.nice(0))] * 2
    stream.close()


def test_the_backfill_takes_only_idle_time_once_the_site_has_parts():
    backfill = BackfillProcess()
    assert backfill.submit(os.sched_getscheduler, 0).result() == os.sched_getscheduler(0)
    backfill.is_of_part = True
    assert backfill.submit(os.sched_getscheduler, 0).result() == os.SCHED_IDLE
    backfill._pool.close()
