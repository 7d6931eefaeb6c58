"""The archive is written by a process of its own, whose loss costs nothing that was acknowledged."""

import asyncio
import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time

import psutil
import pytest

from soundfix.cluster.files.origin import ARCHIVE_FILE
from soundfix.cluster.serving import archive_work
from soundfix.cluster.serving.archive_work import open_writer, write_once
from soundfix.cluster.serving.offloading import Terms
from soundfix.store.archive.checks import check_archive
from soundfix.store.archive.reader import Archive
from soundfix.store.archive.writer import ArchiveWriter
from soundfix.store.segments import reports as segments_of_reports
from soundfix.store.segments.directory import Series
from tests.support.store.ledgers import Store, report
from tests.support.web.lean_path import line
from tests.support.web.scripted import Node, wait_for

AT_ONCE = Terms(worth_s=0.0, free_cores=0.0, niceness=0, look_every_s=0.2)


@pytest.fixture(autouse=True)
def at_once(monkeypatch):
    monkeypatch.setattr(archive_work, "_ARCHIVIST", AT_ONCE)
    monkeypatch.setattr(archive_work, "_SEALER", AT_ONCE)


def until_helped(writer):
    wait_for(lambda: (writer.anywhere(ArchiveWriter.position), writer._helper_is_up)[1])
    return writer._helper.process.pid


def write_and_fail(writer, changes, parent, moment, fault):
    """In the archivist, meet a fault at some moment of a write."""

    def fail(*_):
        if os.getpid() != parent:
            os.kill(os.getpid(), fault)

    if moment == "before":
        fail()
    if moment == "during" and os.getpid() != parent:
        write = writer._write
        writer._write = lambda given: fail(write(given))
    write_once(writer, changes, None)
    fail()


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
@pytest.mark.parametrize("moment", ["before", "during", "after"])
def test_a_write_counts_once_whenever_its_process_is_lost(tmp_path, moment, fault):
    store = Store(tmp_path / ARCHIVE_FILE)
    with contextlib.closing(store), contextlib.closing(open_writer(store.path, True)) as writer:
        for name in ("a", "b", "c"):
            store.submit([report(name, seq=seq) for seq in range(10)])
            store.publish({})
            changes = store.ledger.take_changes()
            if name == "b":
                pid = until_helped(writer)
                writer.anywhere(write_and_fail, changes, os.getpid(), moment, fault)
                assert not psutil.pid_exists(pid)
            else:
                writer.anywhere(write_once, changes, None)
        assert store.archive.roster().arrays.names == ["a", "b", "c"]
        assert store.archive.reports_by_id(0, 30)["id"].tolist() == list(range(30))
        assert store.archive.state() == store.state
    check_archive(store.path)


def test_the_process_ends_once_there_is_little_to_write(tmp_path):
    store = Store(tmp_path / ARCHIVE_FILE)
    with contextlib.closing(store), contextlib.closing(open_writer(store.path, True)) as writer:
        pid = until_helped(writer)
        writer._terms = AT_ONCE._replace(worth_s=1.0, free_cores=1.0)
        wait_for(lambda: (writer.anywhere(ArchiveWriter.position), not psutil.pid_exists(pid))[1])


def test_a_paused_archivist_does_not_outlive_its_node(tmp_path):
    Store(tmp_path / ARCHIVE_FILE).close()
    script = f"""
import os, pathlib, signal
from tests.cluster.test_archivist import *
archive_work._ARCHIVIST = AT_ONCE
writer = open_writer(pathlib.Path({str(tmp_path / ARCHIVE_FILE)!r}), True)
os.kill(pid := until_helped(writer), signal.SIGSTOP)
print(pid, flush=True)
os.kill(os.getpid(), signal.SIGKILL)
"""
    with subprocess.Popen([sys.executable, "-c", script], stdout=subprocess.PIPE) as node:
        pid = int(node.stdout.readline())

    def has_gone():
        with contextlib.suppress(psutil.NoSuchProcess):
            return psutil.Process(pid).status() == psutil.STATUS_ZOMBIE
        return True

    wait_for(has_gone)


def test_a_node_serves_all_that_it_acknowledged_while_its_archivists_are_lost(tmp_path):
    draw, sent, done = random.Random(), [], threading.Event()

    def keep_sending():
        while not done.is_set():
            first = len(sent)
            body = b"\n".join(line(seq, f"a{seq // 300}") for seq in range(first, first + 20))
            if node.ask("POST", "/v1/reports", body, "device").status == 200:
                sent.extend(range(first, first + 20))
            node.on_loop(archiver.hurry)

    with Node(tmp_path) as node:
        archiver = node.service._archiver
        writer, sender = archiver._writer.connection, threading.Thread(target=keep_sending)
        sender.start()
        try:
            for fault in [signal.SIGKILL, signal.SIGSTOP] * 2:
                before_s = writer.helpers_cpu_s
                wait_for(lambda before_s=before_s: writer.helpers_cpu_s > before_s)
                time.sleep(draw.uniform(0, 0.05))
                os.kill(pid := writer._helper.process.pid, fault)
                acknowledged = list(sent)
                stored = [
                    json.loads(each)["seq"] for each in node.ask("GET", "/v1/reports").body.splitlines()
                ]
                assert stored[: len(acknowledged)] == acknowledged
                wait_for(lambda pid=pid: not psutil.pid_exists(pid) and not writer._helper_is_up)
            wait_for(lambda: writer._helper_is_up)
        finally:
            done.set()
            sender.join()
        pid = writer._helper.process.pid
    assert not psutil.pid_exists(pid)
    with contextlib.closing(Archive(tmp_path / ARCHIVE_FILE)) as archive:
        assert archive.reports_by_id(0, archive.state().next_report_id)["seq"].tolist() == sent
        assert len(archive.roster().arrays) == len({seq // 300 for seq in sent})
    check_archive(tmp_path / ARCHIVE_FILE)


def test_segments_are_sealed_by_another_process(tmp_path, monkeypatch):
    store = Store(tmp_path / ARCHIVE_FILE)
    monkeypatch.setattr(segments_of_reports, "SEGMENT_REPORTS", 10)
    with contextlib.closing(store), contextlib.closing(archive_work.open_sealer(store.path)) as sealer:
        store.submit([report(seq=seq) for seq in range(25)])
        store.flush()
        wait_for(lambda: (sealer.anywhere(Archive.state), sealer._helper_is_up)[1])
        while sealed := sealer.anywhere(archive_work.seal_next, set())[0]:
            store.writer.list_sealed(sealed)
        assert len(store.archive.blocks.directory(Series.REPORTS, sealed=True)) == 2
        assert store.archive.reports_by_id(0, 25)["seq"].tolist() == list(range(25))


def test_a_segment_that_a_lost_archivist_has_listed_is_not_listed_again(tmp_path, monkeypatch):
    store = Store(tmp_path / ARCHIVE_FILE)
    monkeypatch.setattr(segments_of_reports, "SEGMENT_REPORTS", 10)
    with contextlib.closing(store), contextlib.closing(open_writer(store.path, True)) as writer:
        store.submit([report(seq=seq) for seq in range(15)])
        store.flush()
        until_helped(writer)
        sealed, _ = archive_work.seal_next(store.archive, set())
        for run in (writer.anywhere, writer.here):
            run(ArchiveWriter.list_sealed, sealed)
            assert len(store.archive.blocks.directory(Series.REPORTS, sealed=True)) == 1
        assert store.archive.reports_by_id(0, 15)["seq"].tolist() == list(range(15))


def test_a_stop_stores_a_write_that_had_yet_to_begin(tmp_path):
    with Node(tmp_path) as node:
        archiver, is_stopping = node.service._archiver, threading.Event()
        archiver._writer._executor.submit(is_stopping.wait)
        stop = archiver._writer.stop
        archiver._writer.stop = lambda: (is_stopping.set(), stop())
        for seq in range(2):
            assert node.ask("POST", "/v1/reports", line(seq), "device").status == 200
            wait_for(lambda: archiver._in_hand)
    with contextlib.closing(Archive(tmp_path / ARCHIVE_FILE)) as archive:
        assert archive.state().next_report_id == 2


def process_id(_archive):
    return os.getpid()


@pytest.mark.parametrize("is_large", [False, True])
def test_a_large_site_s_searches_and_look_ups_leave_the_node_s_process(tmp_path, monkeypatch, is_large):
    monkeypatch.setattr(archive_work, "EARLY_HELPERS_ARRAYS", 0 if is_large else 1)

    def done(work):
        return asyncio.run_coroutine_threadsafe(work, node._loop).result()

    with Node(tmp_path) as node:
        node.ask("POST", "/v1/reports", line(0), "device")
        archiver = node.service._archiver
        done(archiver.flush())
        assert (done(archiver.search(process_id)) != os.getpid()) == is_large
        wait_for(lambda: (done(archiver.read(process_id, may_move=True)) != os.getpid()) == is_large)
