"""A core's history has every report, whether the archive or the node's shared memory holds it."""

import contextlib
import tracemalloc
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from soundfix.model.report import REPORT
from soundfix.store.archive.reader import around, only_of
from soundfix.store.ledger.recent import RecentReports
from soundfix.store.ledger.tail import SharedReports, Tail


@pytest.mark.parametrize("capacity", [2**10, 2**12, 2**14, 2**21])
def test_a_reader_gets_every_report_however_far_the_node_has_gone_on(monkeypatch, capacity):
    monkeypatch.setattr("soundfix.store.ledger.tail._CAPACITY", capacity)
    reports, draw = np.zeros(20_000, REPORT), np.random.default_rng(1)
    reports["id"], reports["seq"] = np.arange(len(reports)), draw.integers(1, 2**40, len(reports))

    def read_archive(first_id, stop_id):
        assert stop_id <= archived_id
        return reports[first_id:stop_id]

    archive, archived_id = SimpleNamespace(reports_by_id=read_archive), 777
    with contextlib.closing(Tail(recent := RecentReports(archive, archived_id), archived_id)) as tail:
        reader = SharedReports(archive, archived_id, tail.path)
        while recent.next_id < len(reports):
            archived_id = recent.next_id
            recent.add(reports[archived_id:][: draw.integers(0, 400)].tobytes())
            tail.catch_up()
            tail.note_archived(archived_id)
            reader.next_id = recent.next_id
            first_id = max(reader.next_id - int(draw.integers(0, 3000)), 0)
            assert (reader.by_id(first_id, len(reports)) == reports[first_id : reader.next_id]).all()
        assert 512 * Path(tail.path).stat().st_blocks < reports.nbytes / (8 if capacity > 2**12 else 4)


def test_a_busy_site_keeps_the_pages_through_some_hurried_writes_and_a_quiet_one_gives_them_back():
    with contextlib.closing(Tail(recent := RecentReports(None, 0), 0)) as tail:

        def bytes_after(*counts):
            for count in counts:
                recent.add(bytes(count * REPORT.itemsize))
                tail.note_archived(recent.next_id)
            return 512 * Path(tail.path).stat().st_blocks

        busy_bytes = bytes_after(*[25_000] * 20)
        assert bytes_after(*[500] * 6, 25_000) > busy_bytes > 250_000 * REPORT.itemsize
        assert bytes_after(*[100] * 20) < 100_000


@pytest.mark.parametrize("archived_id", [1000, 250_000, 600_000])
def test_a_reader_of_some_arrays_never_holds_the_whole_site_s_newest_reports(archived_id):
    reports, arrays = np.zeros(600_000, REPORT), np.array([3, 40])
    reports["id"] = np.arange(len(reports))
    reports["array"], reports["received_s"] = reports["id"] % 100, reports["id"] / 1000
    own = only_of(arrays)(reports)

    def read_archive(since_s, until_s, stop_id, _):
        assert stop_id <= archived_id
        return around(own[own["id"] < stop_id], since_s, until_s)

    archive = SimpleNamespace(reports_around=read_archive)
    with contextlib.closing(Tail(recent := RecentReports(archive, 1000), 1000)) as tail:
        reader = SharedReports(archive, 1000, tail.path)
        recent.add(reports[1000:].tobytes())
        reader.next_id = 590_000
        for _ in range(5):
            tail.note_archived(archived_id)
        tracemalloc.start()
        try:
            found, most_bytes = reader.around(0.5, 999.0, arrays), tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()
    assert found["id"].tolist() == own["id"][(own["id"] >= 500) & (own["id"] < 590_000)].tolist()
    assert most_bytes < reports.nbytes / 5
