"""Searches of history give the same answers from a thread and from a process."""

import contextlib
import os
import signal
import time

import pytest

from soundfix.cluster.serving.archive_work import in_snapshot, open_historian
from soundfix.model.errors import InputError
from soundfix.store.archive.reader import Archive
from soundfix.store.archive.writer import create_archive
from soundfix.store.queries.search import find_events
from soundfix.store.queries.types import Page, Query
from tests.support.cluster.logs import DEADLINE_S


@pytest.fixture
def searcher(tmp_path):
    create_archive(tmp_path / "archive.sqlite")
    with contextlib.closing(open_historian(tmp_path / "archive.sqlite")) as searcher:
        yield searcher


def until_helped(searcher):
    deadline_s = time.monotonic() + DEADLINE_S
    while not searcher._helper_is_up:
        assert searcher.anywhere(in_snapshot, Archive.state, ()).position == 0
        assert time.monotonic() < deadline_s
        time.sleep(0.01)


def test_a_few_searches_start_no_process(searcher):
    assert searcher.anywhere(in_snapshot, find_events, (Query(), [])) == Page([], None)
    assert searcher.anywhere(in_snapshot, Archive.marks, ()) == (0, None)
    assert searcher._helper is None


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_many_move_to_a_process_whose_loss_costs_no_answer(searcher, fault):
    searcher._terms = searcher._terms._replace(worth_s=0.0)
    until_helped(searcher)
    helpers_s = searcher.helpers_cpu_s
    assert searcher.anywhere(in_snapshot, find_events, (Query(), [])) == Page([], None)
    assert helpers_s < (helpers_s := searcher.helpers_cpu_s)
    with pytest.raises(InputError, match="page is not one"):
        searcher.anywhere(in_snapshot, find_events, (Query(page="?"), []))
    assert searcher.helpers_cpu_s > helpers_s
    os.kill(searcher._helper.process.pid, fault)
    assert searcher.anywhere(in_snapshot, find_events, (Query(), [])) == Page([], None)
    assert not searcher._helper_is_up
    until_helped(searcher)
