"""A child process that stands still is noticed, and one that is only busy is left alone."""

import asyncio
import contextlib
import fcntl
import os
import resource
import signal
import socket
import subprocess
import sys

import pytest

from soundfix.cluster import children
from soundfix.cluster.roles.history import BackfillProcess
from soundfix.cluster.roles.messages import Warm, frame
from soundfix.cluster.roles.worker import CALIBRATOR, Parent, WorkerEnded, _Process, start_process
from soundfix.cluster.vitals import Vitals
from soundfix.store.schema.blocks import ArchiveDamaged, verify
from tests.support.cluster.logs import within_deadline
from tests.support.cluster.sites import eventually


@pytest.mark.parametrize(
    ("code", "stalls"), [("import signal; signal.pause()", True), ("while 1: pass", False)]
)
def test_a_child_that_waits_for_ever_has_stalled_and_a_busy_one_has_not(code, stalls):
    with children.spawn([sys.executable, "-c", code]) as child:
        try:
            vitals = Vitals(child.pid)
            if stalls:
                eventually(vitals.has_stalled)
            else:
                assert not any(vitals.has_stalled() for _ in range(100))
        finally:
            child.kill()


@pytest.mark.parametrize("spins", [False, True])
def test_a_silent_child_is_still_unless_one_of_its_threads_is_busy(spins):
    work = "while 1: pass" if spins else "signal.pause()"
    code = f"import signal, threading as t; t.Thread(target=lambda: exec({work!r})).start(); print()"

    async def watch(child):
        ours, theirs = socket.socketpair()
        with theirs:
            reader, writer = await asyncio.open_unix_connection(sock=ours)
            worker = _Process(child, reader, writer)
            with contextlib.closing(writer), pytest.raises(WorkerEnded):
                await worker.receive(1.0 if spins else None)
        return worker.is_still

    with subprocess.Popen([sys.executable, "-uc", code], stdout=subprocess.PIPE) as child:
        try:
            child.stdout.readline()
            assert asyncio.run(within_deadline(watch(child))) != spins
        finally:
            child.kill()


def test_a_paused_calibrator_is_given_up_and_no_report_is_blamed():
    async def pause():
        async with start_process(CALIBRATOR) as worker:
            os.kill(worker._child.pid, signal.SIGSTOP)
            await worker.receive(None)

    with pytest.raises(WorkerEnded, match="stopped running") as ended:
        asyncio.run(within_deadline(pause()))
    assert not ended.value.crashed


def test_a_child_can_wait_on_a_descriptor_with_a_high_number():
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
    ours, theirs = socket.socketpair()
    try:
        parent = Parent(fcntl.fcntl(theirs, fcntl.F_DUPFD, 1100))
        with ours, theirs, parent._socket:
            assert parent.receive(0) == []
            ours.sendall(frame(Warm()))
            assert parent.receive(None) == [Warm()]
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)


def test_damage_that_the_backfill_meets_reaches_the_core_and_other_errors_do_not():
    backfill = BackfillProcess()
    try:
        assert isinstance(backfill.submit(int, "x").exception(), ValueError)
        backfill.raise_damage()
        backfill.submit(verify, b"\x01no frame").exception()
        with pytest.raises(ArchiveDamaged):
            backfill.raise_damage()
    finally:
        backfill._pool.close()
