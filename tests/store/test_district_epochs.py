"""Calibration by district in the ledger and the archive."""

from dataclasses import replace

import numpy as np
import pytest

from soundfix.districts.compose import compose
from soundfix.districts.overview import briefs_of
from soundfix.districts.plan import WHOLE_SITE, Plan
from soundfix.store import district_reader
from soundfix.store.archive import Archive
from soundfix.store.district_epochs import EpochChain, VersionChain, pack_plan
from soundfix.store.epochs import KEY_FRAME_EVERY, TABLES, pack_calibration
from soundfix.store.records import CALIBRATOR, CalibrationPart
from soundfix.store.segments import versions
from tests.districts.drawn import DrawnSite
from tests.store.cut_sites import CutStore


def drawn():
    return DrawnSite(3, 2, 150, 8, 1.0, 1, side_m=3400.0)


@pytest.fixture
def store(tmp_path, monkeypatch):
    monkeypatch.setattr(versions, "SEGMENT_VERSIONS", 8)
    store = CutStore(tmp_path / "archive.sqlite").lay_out(drawn())
    yield store
    store.close()


def assert_alike(one, other):
    """Stored estimates are rounded, to a quarter of a millimetre or of a microsecond."""
    assert (one.frames, one.rejected_ties) == (other.frames, other.rejected_ties)
    for table in TABLES:
        for column in getattr(one, table).dtype.names:
            values = (getattr(each, table)[column].astype(float) for each in (one, other))
            rtol = 0 if column.endswith("time_s") else 5e-4 if "sigma" in column or "m2" in column else 1e-9
            np.testing.assert_allclose(*values, rtol, 3e-4 if "_m" in column else 1e-6, err_msg=column)


def test_every_epoch_reads_back_in_any_order_across_key_frames_and_segments(store):
    expected = {}
    for turn in range(KEY_FRAME_EVERY + 4):
        assert store.add_version(store.retimed(1))
        assert store.add_version(store.shifted(2 + turn % 4, np.arange(0, 900, 9), 0.3))
        epoch = store.add_epoch()
        expected[epoch.number] = compose(store.site.plan, epoch.stitch, list(store.maker.versions.values()))
        assert_alike(store.archive.calibration(epoch.number), expected[epoch.number])
        store.writer.seal_all()
    store.restart()
    for number in np.random.default_rng(1).permutation(list(expected)).tolist():
        assert_alike(store.archive.calibration(number), expected[number])
    reader = store.archive.districts
    assert reader.version(1).serial == store.state.districts.newest(1) == (1, KEY_FRAME_EVERY + 5)
    assert reader.version(1, (1, 3), ()).serial == (1, 3)
    assert [reader.version(*each) for each in ((1, (1, 99)), (1, (1, 0)), (9,))] == [None] * 3
    assert np.array_equal(reader.plan().home, store.site.plan.home) and reader.plan(0) is WHOLE_SITE


def test_an_epoch_for_some_arrays_has_their_rows_and_reads_only_their_districts(store, monkeypatch):
    home, read = store.site.plan.home, []
    arrays = np.random.default_rng(2).permutation(np.flatnonzero(np.isin(home, (1, 3))))[:200]
    monkeypatch.setattr(
        district_reader, "read_link", lambda *at: read.append(versions.read_link(*at)) or read[-1]
    )
    reader = Archive(store.path)
    for change, chains in (
        (None, {-1, 1, 3}),
        (store.retimed, {1}),
        (lambda d: store.shifted(d, arrays, 2.0), {1}),
    ):
        for district in (1, 4) if change else ():
            assert store.add_version(change(district))
        number = store.add_epoch().number
        read.clear()
        own = reader.districts.for_arrays(number, arrays)
        assert {link.chain for link in read} == chains and len(read) == len(chains)
        whole = compose(store.site.plan, store.maker.epoch.stitch, store.archive.districts.versions(number))
        for table, link, columns in (
            ("placements", "placement", ("position_m", "shared_covariance_m2", "frame_from_array")),
            ("clocks", "clock", ("offset_s", "drift")),
        ):
            mine, theirs = (
                getattr(own, table)[own.arrays[link]],
                getattr(whole, table)[whole.arrays[link][arrays]],
            )
            assert np.array_equal(mine["array"], np.arange(len(arrays)))
            for column in columns:
                np.testing.assert_allclose(mine[column], theirs[column], 1e-12, 1e-9)
    reader.close()


def test_the_overview_agrees_with_the_whole_calibration(store):
    rows, expected = store.archive.districts.overview(1).arrays, briefs_of(store.archive.calibration(1))
    for column in rows.dtype.names:
        np.testing.assert_allclose(rows[column], expected[column], 0, 1.5 * (column == "position_m"))


def test_the_ledger_voids_a_version_that_is_stale_foreign_or_without_its_base(store):
    first, before = store.maker.newest[1], store.state.districts
    second, chain = replace(first, number=2), VersionChain()
    chain.pack(second)
    assert not store.commit(chain.pack(replace(first, number=3)), "district/1")
    assert not store.commit(VersionChain().pack(first), "district/1")
    assert not store.commit(VersionChain().pack(replace(first, plan=2)), "district/1")
    assert not store.commit(VersionChain().pack(second), "district/2")
    assert store.state.districts == before
    assert store.commit(VersionChain().pack(second), "district/1")


def test_the_ledger_voids_an_epoch_that_names_what_it_lacks_or_has_passed(store):
    first = store.maker.epoch
    assert store.add_version(store.retimed(1))
    good = replace(store.add_epoch(), number=3)
    lost = EpochChain()
    lost.pack(replace(good, number=7))
    assert not store.commit(lost.pack(good))
    for wrong in (
        replace(good, number=4),
        replace(good, plan=2),
        replace(good, versions=good.versions | {1: (1, 3)}),
        replace(good, versions=good.versions | {9: (1, 1)}),
        replace(good, versions=first.versions),
    ):
        assert not store.commit(EpochChain().pack(wrong))
    assert not store.commit(EpochChain().pack(good), "district/1")
    assert store.state.stored_epoch == 2
    assert store.commit(EpochChain().pack(good)) and store.state.stored_epoch == 3


def test_seats_follow_the_plan_and_an_ended_district_lasts_until_an_epoch_leaves_it_out(store):
    old, epoch = store.site.plan, store.maker.epoch
    merged = Plan(old.home.clip(max=4), {each: old.margins[each] for each in range(5)})
    assert not store.commit(pack_plan(merged, 3))
    assert store.commit(pack_plan(merged, 2))
    assert "district/4" in store.state.seats and "district/5" not in store.state.seats
    assert store.commit(EpochChain().pack(replace(epoch, number=2)))
    named = {each: epoch.versions[each] for each in range(5)}
    assert store.commit(EpochChain().pack(replace(epoch, number=3, plan=2, versions=named)))
    store.restart()
    reader = store.archive.districts
    assert store.state.districts.newest(5) is None and len(reader.versions(2)) == 6
    assert [len(reader.plan(each).districts) for each in (1, 2, None)] == [6, 5, 5]
    assert [reader.last_epoch_before(plan) for plan in (1, 2, 3)] == [0, 2, 3]


def test_an_uncut_epoch_reads_as_district_0_and_none_follows_a_plan(tmp_path):
    store, site = CutStore(tmp_path / "archive.sqlite"), drawn()
    store.calibrate(small := site.versions[0].calibration)
    store.flush()
    reader = store.archive.districts
    assert reader.version(0).serial == reader.site_epoch(1).versions[0] == (0, 1)
    own = reader.for_arrays(1, np.array([7, 3]))
    assert np.array_equal(
        own.placements["position_m"][own.arrays["placement"]], small.placements["position_m"][[7, 3]]
    )
    store.lay_out(site)
    part = CalibrationPart(*store._fence(CALIBRATOR), True, True, pack_calibration(small, None))
    assert not store.apply(part).taken
    assert [len(store.archive.calibration(each).placements) for each in (1, 2)] == [
        len(small.placements),
        900,
    ]
    store.close()
