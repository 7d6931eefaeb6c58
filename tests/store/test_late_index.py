"""Finding a repeat in history, whatever the arrays' clocks say."""

import contextlib
import random

import pytest

from soundfix.store.segments.reports import CHUNK_REPORTS, read_possible_originals
from tests.support.store.ledgers import START_S, Store, report


@pytest.fixture
def store(tmp_path):
    with contextlib.closing(Store(tmp_path / "archive.sqlite")) as store:
        yield store


def add_boots(store, boots):
    """Each fills a chunk, from clocks that start at 1970."""
    for boot in boots:
        reports = [report(f"a{seq % 50}", boot, seq, seq / 100) for seq in range(CHUNK_REPORTS)]
        store.submit(reports, START_S + 20_000 * boot)
        store.flush()


@pytest.mark.parametrize("is_sealed", [False, True])
def test_a_repeat_from_a_clock_at_1970_is_sought_only_in_its_own_boot(store, is_sealed):
    add_boots(store, range(12))
    if is_sealed:
        store.writer.seal_all()
    wanted = store.archive.reports_by_id(5 * CHUNK_REPORTS + 7, 5 * CHUNK_REPORTS + 8)
    assert store.archive.holds(wanted).all()
    assert [rows["boot"][0] for rows in read_possible_originals(store.archive.blocks, wanted)] == [5]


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
