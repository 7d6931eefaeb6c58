"""Priorities reach every thread that they should. None can be undone, so each case has its own process."""

import os
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from soundfix.cluster.helpers import Stream
from soundfix.cluster.roles.calibration.precedence import Precedence
from soundfix.cluster.roles.history import BackfillProcess
from soundfix.cluster.roles.old_debts import must_hold_old_debts
from soundfix.cluster.roles.priorities import use_spare_time, yield_to_node
from soundfix.store.schema.records import Usage


def nicenesses():
    with ThreadPoolExecutor(1) as earlier:
        other = earlier.submit(threading.get_native_id).result()
        yield_to_node()
        return [os.getpriority(os.PRIO_PROCESS, thread) for thread in (0, other)]


def test_all_of_a_cores_threads_yield_to_its_node():
    stream = Stream(2, nicenesses)
    assert list(stream) == [max(4, os.nice(0))] * 2
    stream.close()


def policies_beside_a_hog():
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    with subprocess.Popen([sys.executable, "-c", "while True: pass"]) as hog:
        try:
            use_spare_time()
            (watcher,) = (each for each in threading.enumerate() if "_keep_from_starving" in each.name)
            policies = [os.SCHED_OTHER]
            while watcher.is_alive() and len(policies) < 3:
                policies += {os.sched_getscheduler(0)} - {policies[-1]}
            return policies
        finally:
            hog.kill()


def test_a_district_does_not_stay_idle_on_a_core_that_another_program_fills():
    stream = Stream(3, policies_beside_a_hog)
    # A process that could not leave the idle policy never takes it.
    assert list(stream) in ([os.SCHED_OTHER, os.SCHED_IDLE, os.SCHED_BATCH], [os.SCHED_OTHER])
    stream.close()


def test_the_backfill_has_the_lowest_priority_once_the_site_has_parts():
    backfill = BackfillProcess()
    assert backfill.submit(os.nice, 0).result() == max(10, os.nice(0))
    backfill.is_of_part = True
    assert backfill.submit(os.nice, 0).result() == 19
    backfill._pool.close()


@pytest.mark.parametrize(
    ("seat", "idle_cores", "placed_share", "free_s"),
    [
        ("district/3", 0.0, 0.6, 10),
        ("district/3", 0.0, 0.95, 200),
        ("district/3", 0.5, 0.6, 1200),
        ("calibrator", 0.0, 0.6, 1200),
    ],
)
def test_old_debts_wait_only_beside_districts_on_a_full_machine_and_never_for_ever(
    monkeypatch, seat, idle_cores, placed_share, free_s
):
    presence = SimpleNamespace(name="n1", holds={"part/2": 1, seat: 1})
    census = SimpleNamespace(placed_share=lambda: placed_share)
    usages = SimpleNamespace(of=lambda _: Usage(3.0, 1.0, 14e9, idle_cores=idle_cores))
    held = []
    for second in range(1200):
        monkeypatch.setattr(time, "monotonic", lambda second=second: second + 0.5)
        held.append(must_hold_old_debts(presence, census, usages, Precedence(4)))
    assert held.count(False) == free_s
