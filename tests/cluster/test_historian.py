"""Searches of history give the same answers from a thread and from a process."""

import contextlib
import os
import signal
import time

import pytest

from soundfix.cluster.serving import historian
from soundfix.cluster.serving.historian import Historian
from soundfix.model.errors import InputError
from soundfix.store.archive import Archive
from soundfix.store.archive_search import find_events
from soundfix.store.archive_writer import create_archive
from soundfix.store.queries import Page, Query
from tests.support.cluster.logs import DEADLINE_S


@pytest.fixture
def searcher(tmp_path):
    create_archive(tmp_path / "archive.sqlite")
    with contextlib.closing(Historian(tmp_path / "archive.sqlite")) as searcher:
        yield searcher


def until_helped(searcher):
    deadline_s = time.monotonic() + DEADLINE_S
    while not searcher._helper_is_up:
        assert searcher.answer(Archive.state, ()).position == 0
        assert time.monotonic() < deadline_s
        time.sleep(0.01)


def test_a_few_searches_start_no_process(searcher):
    assert searcher.answer(find_events, (Query(), [])) == Page([], None)
    assert searcher.answer(Archive.marks, ()) == (0, None)
    assert searcher._helper is None


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_many_move_to_a_process_whose_loss_costs_no_answer(searcher, monkeypatch, fault):
    monkeypatch.setattr(historian, "_WORTH_S", 0.0)
    until_helped(searcher)
    spent_s = searcher._spent_s
    assert searcher.answer(find_events, (Query(), [])) == Page([], None)
    with pytest.raises(InputError, match="page is not one"):
        searcher.answer(find_events, (Query(page="?"), []))
    assert searcher._spent_s == spent_s
    os.kill(searcher._helper.process.pid, fault)
    assert searcher.answer(find_events, (Query(), [])) == Page([], None)
    assert not searcher._helper_is_up
    until_helped(searcher)
