"""Finding a repeat in history, whatever the arrays' clocks say."""

import contextlib
import random

import pytest

from soundfix.store.archive import CHUNK_REPORTS, connect
from tests.store.ledgers import START_S, Store, report


@pytest.fixture
def store(tmp_path):
    with contextlib.closing(Store(tmp_path / "archive.sqlite")) as store:
        yield store


def add_boots(store, boots):
    """Each fills a chunk, from clocks that start at 1970."""
    for boot in boots:
        reports = [report(f"a{seq % 50}", boot, seq, seq / 100) for seq in range(CHUNK_REPORTS)]
        store.submit(reports, START_S + 86_400 * boot)
        store.flush()


def chunks_read_to_find(store, report_id, monkeypatch):
    wanted, read, report_chunk = (
        store.archive.reports_by_id(report_id, report_id + 1),
        [],
        store.archive.report_chunk,
    )
    with monkeypatch.context() as patch:
        patch.setattr(store.archive, "report_chunk", lambda chunk: read.append(chunk) or report_chunk(chunk))
        assert store.archive.holds(wanted).all()
    return sorted(read)


def test_a_repeat_from_a_clock_at_1970_is_sought_only_in_its_own_boot(store, monkeypatch):
    add_boots(store, range(6))
    assert chunks_read_to_find(store, 3 * CHUNK_REPORTS + 7, monkeypatch) == [3]


def test_history_that_an_older_release_wrote_is_searched_whole_until_it_is_indexed(store, monkeypatch):
    add_boots(store, range(12))
    with contextlib.closing(connect(store.path)) as db:
        db.executescript("DROP TABLE late_reports; DROP TABLE late_chunks")
    assert chunks_read_to_find(store, 11 * CHUNK_REPORTS, monkeypatch) == list(range(12))
    add_boots(store, [12])
    assert chunks_read_to_find(store, 11 * CHUNK_REPORTS, monkeypatch) == [9, 10, 11, 12]
    add_boots(store, [13])
    assert chunks_read_to_find(store, 11 * CHUNK_REPORTS, monkeypatch) == [11]


def test_every_stored_report_is_found_however_early_or_late_it_came(store):
    draw = random.Random(1)
    for turn in range(40):
        now_s = START_S + 700 * turn
        lags_s = [0, -9000, 3590, 3600, 3610, 20_000, now_s - 1000]
        times_s = [now_s - draw.choice(lags_s) + draw.uniform(-20, 20) for _ in range(500)]
        store.submit([report(f"a{seq % 9}", turn // 15, seq, at) for seq, at in enumerate(times_s)], now_s)
        store.flush()
    stored = store.archive.reports_by_id(0, 20_000)
    assert all(store.archive.holds(stored[row : row + 1]) for row in range(0, len(stored), 17))
    stored["seq"] += 1000
    assert not store.archive.holds(stored).any()
