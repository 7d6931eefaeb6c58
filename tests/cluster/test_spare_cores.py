"""Processes that work beside a core give way to it."""

import contextlib
import io
import os

from soundfix.cluster.roles.history import BackfillProcess
from soundfix.cluster.serving.offloading import Offloaded, Terms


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
