"""A part's view of the archive gives all that concerns its arrays, and reads little else."""

import gc
import pickle
from pathlib import Path

import numpy as np
import pytest

from soundfix.cluster.roles.history import ArchiveHistory
from soundfix.model.report import HEARTBEAT_KIND, REPORT
from soundfix.site.feed.withdrawals import Withdrawn
from soundfix.store.archive.reader import Archive
from soundfix.store.schema.state import Changes
from soundfix.store.segments import reports
from soundfix.store.segments.ground import cells_of
from tests.support.districts.drawn import NOW_S, DrawnSite
from tests.support.store.cut_sites import CutStore

NUM_ARRAYS, STOP_ID, NEWCOMER_ID = 1200, 400_000, 390_000


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    store = CutStore(tmp_path_factory.mktemp("cut") / "archive.sqlite")
    store.lay_out(DrawnSite(12, 1, 100, 0, 1.0, 1, side_m=2700.0))
    rows = np.zeros(STOP_ID - NUM_ARRAYS, REPORT)
    rows["id"], rows["kind"] = np.arange(NUM_ARRAYS, STOP_ID), HEARTBEAT_KIND + 1
    rows["array"] = np.random.default_rng(1).integers(0, NUM_ARRAYS, len(rows))
    rows["array"][rows["id"] == NEWCOMER_ID] = NUM_ARRAYS
    rows["received_s"] = rows["array_time_s"] = NOW_S + rows["id"] // 1000
    store.writer.sort_by(cells_of(store.site.plan))
    for part in np.array_split(rows, 4):
        store.state.next_report_id = int(part["id"][-1]) + 1
        store.writer.write(Changes(store.state, reports=part))
    store.rows = store.archive.reports_by_id(0, STOP_ID)
    yield store
    store.close()


@pytest.fixture
def history(store, monkeypatch):
    history = ArchiveHistory(store.path, archive := Archive(store.path), STOP_ID, 0)
    history.unpacked, unpack, pick = [], reports.unpack_table, reports.Picker.__call__

    def counting(block):
        history.unpacked.append(len(rows := unpack(block)))
        return rows

    def picking(picker, block):
        counting(block)
        return pick(picker, block)

    monkeypatch.setattr(reports, "unpack_table", counting)
    monkeypatch.setattr(reports.Picker, "__call__", picking)
    yield history
    archive.close()


def scanned(view):
    ids, next_id = [], 0
    while next_id < STOP_ID:
        rows, next_id = view.scan(next_id, STOP_ID)
        ids += rows["id"].tolist()
    return ids


def test_a_view_has_all_its_own_reports_and_unpacks_few_others(store, history):
    arrays = store.site.plan.own(5, NUM_ARRAYS)
    own = store.rows[np.isin(store.rows["array"], arrays)]
    view, span_s = pickle.loads(pickle.dumps(history.of(arrays).opener()))(), (NOW_S + 90, NOW_S + 130)
    timely = own[(span_s[0] <= own["received_s"]) & (own["received_s"] < span_s[1])]["id"].tolist()
    assert scanned(view) == own["id"].tolist()
    assert view.reports_around(*span_s)["id"].tolist() == timely
    assert view.reports_showing(np.array([span_s]), 0, STOP_ID)["id"].tolist() == timely
    assert view.reports_with_ids(own["id"][::999])["array"].tolist() == own["array"][::999].tolist()
    assert sum(history.unpacked) < STOP_ID / 5
    assert view.reports_with_ids(ids := np.arange(7, STOP_ID, 3001))["id"].tolist() == ids.tolist()
    assert [view.first_id_since(NOW_S + at_s, STOP_ID) for at_s in (0, 122.5, 999)] == [0, 123_000, STOP_ID]
    assert sorted(view.calibration_at(NOW_S + 99).placements["array"]) == arrays.tolist()


def test_a_scan_skips_the_history_from_before_its_arrays_first_reported(history):
    assert scanned(history.of(np.array([NUM_ARRAYS]))) == [NEWCOMER_ID]
    assert len(history.unpacked) == 1


def test_a_view_follows_later_withdrawals(history):
    view = history.of(np.array([3]))
    history.withdrawals = [
        Withdrawn(name="w", column="array", number=3, since_s=0.0, until_s=np.inf, first_id=0)
    ]
    for each in (view, view.opener()()):
        assert set(each.reports_around(NOW_S, NOW_S + 400)["kind"]) == {HEARTBEAT_KIND}


def test_a_gateways_resent_reports_are_found_among_the_tiles_of_its_ground(store, history):
    own = store.rows[np.isin(store.rows["array"], store.site.plan.own(5, NUM_ARRAYS)[:9])]
    assert sorted(history._archive.repeated_by(own)["id"]) == own["id"].tolist()
    assert sum(history.unpacked) < STOP_ID / 5


def test_a_backfill_s_jobs_leave_no_files_for_the_garbage_collector(store, history):
    def num_open():
        return sum(each.resolve() == store.path for each in Path("/proc/self/fd").iterdir())

    opener, before = pickle.dumps(history.opener()), num_open()
    gc.disable()
    try:
        for _ in range(5):
            assert len(pickle.loads(opener)().reports_by_id(NUM_ARRAYS, NUM_ARRAYS + 3)) == 3
        assert num_open() <= before + 1
    finally:
        gc.enable()


def test_a_reader_keeps_only_its_own_ground_s_reports_and_serves_any_part_of_it_from_those(store, history):
    archive, arrays = history._archive, store.site.plan.own(5, NUM_ARRAYS)
    own = archive.reports_of(arrays, 0, STOP_ID)
    assert sum(table.nbytes for table in archive.blocks.kept._tables.values()) < 1.1 * own.nbytes
    count = len(history.unpacked)
    for some in (arrays[::3], np.append(arrays[:5], store.site.plan.own(7, NUM_ARRAYS)[:5]), arrays[:0]):
        wanted = store.rows[np.isin(store.rows["array"], some)]
        assert archive.reports_of(some, 0, STOP_ID).tobytes() == wanted.tobytes()
        assert (len(history.unpacked) == count) == (len(some) != 10)
        count = len(history.unpacked)
