"""Calibration by district in the ledger and the archive."""

import gc
import weakref
from contextlib import closing
from dataclasses import replace

import numpy as np
import pytest
from msgspec import structs
from msgspec.msgpack import encode

from soundfix.calibrate.options import CalibratorOptions
from soundfix.cluster.serving.housekeeping import delete_files
from soundfix.districts.compose import compose
from soundfix.districts.epochs import EpochMaker
from soundfix.districts.overview import briefs_of
from soundfix.districts.plan import WHOLE_SITE, Plan
from soundfix.store.archive import districts as district_reader
from soundfix.store.archive.checks import check_archive
from soundfix.store.archive.reader import Archive
from soundfix.store.queries.deletion import plan_deletion
from soundfix.store.queries.search import find_events
from soundfix.store.recovery.archive_files import export_archive, restore_archive
from soundfix.store.recovery.salvage import salvage_archive
from soundfix.store.schema import district_epochs
from soundfix.store.schema.blocks import OldBlockDamaged
from soundfix.store.schema.district_epochs import EpochChain, VersionChain, pack_plan
from soundfix.store.schema.epochs import KEY_FRAME_EVERY, TABLES, pack_calibration
from soundfix.store.schema.records import CALIBRATOR, CalibrationPart, GuardedPut
from soundfix.store.schema.retention import DELETED_EPOCHS_PREFIX, DELETED_VERSIONS_PREFIX, HORIZON_KEY
from soundfix.store.segments import versions
from soundfix.store.segments.directory import DAY_S
from soundfix.store.segments.files import folder_of, names_in
from tests.support.districts.drawn import NOW_S, DrawnSite
from tests.support.store.cut_sites import CutStore
from tests.support.store.histories import all_pages
from tests.support.store.ledgers import report
from tests.support.store.spoiling import spoil_block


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


def run_on(store, num_epochs, moving=()):
    """Each epoch is ten minutes after the last, and has a new version of two districts."""
    for turn in range(num_epochs):
        store.now_s += 600
        store.submit([report("0", 0, store.state.epoch, store.now_s)], store.now_s)
        assert store.add_version(store.retimed(1))
        assert store.add_version(
            store.shifted(2, np.arange(0, 900, 9), 3.0) if turn in moving else store.retimed(2)
        )
        store.add_epoch()
        store.writer.seal_all()


def test_retention_deletes_the_versions_that_no_kept_epoch_needs(store, monkeypatch):
    monkeypatch.setattr(district_epochs, "KEY_FRAME_EVERY", 8)
    store.shoot([5])
    run_on(store, 36, moving=[11])
    (marked,) = store.shoot([5])
    run_on(store, 30)
    store.submit([report("0", 1, 0, later_s := store.now_s + 3 * DAY_S)], later_s)
    store.flush()
    archive = store.archive
    before = {each: pack_calibration(archive.calibration(each), None) for each in range(1, 68)}
    found, files = all_pages(find_events, archive), names_in(folder_of(store.path))
    deletion = plan_deletion(archive, 1, [marked.incident])
    beside = {
        f"{DELETED_EPOCHS_PREFIX}1": encode(deletion.epochs),
        f"{DELETED_VERSIONS_PREFIX}1": encode(deletion.versions),
    }
    assert store.apply(GuardedPut(HORIZON_KEY, 0, encode(deletion.horizon), beside=beside)).taken
    store.restart()
    delete_files(archive := store.archive)
    kept = [each for (each,) in archive.select("SELECT epoch FROM epochs")]
    assert kept == [*range(1, 17), *range(33, 41), 65, 66, 67]
    assert all(pack_calibration(archive.calibration(each), None) == before[each] for each in kept)
    assert all_pages(find_events, archive) == found
    assert sum(name.startswith("versions") for name in files - names_in(folder_of(store.path))) == 8
    check_archive(store.path, whole=True)


def carry_on(path):
    """Store a version and an epoch as a district and a stitcher would that had just started."""
    store = CutStore(path)
    reader, number = store.archive.districts, store.state.stored_epoch
    maker = EpochMaker(CalibratorOptions(), reader.site_epoch(number), reader.versions(number))
    maker.offer(version := replace(reader.version(1), number=reader.version(1).number + 1), NOW_S)
    assert store.commit(VersionChain().pack(version), "district/1")
    assert store.commit(EpochChain().pack(maker.advance(NOW_S)))
    store.flush()
    assert len(store.archive.calibration(number + 1).placements) == 900
    return store


def test_a_restored_site_has_its_districts_and_carries_on(store, tmp_path):
    run_on(store, 9, moving=[3])
    export_archive(store.path, tmp_path / "backup")
    state = restore_archive(tmp_path / "backup", tmp_path / "restored", store.now_s + 99)
    restored = carry_on(tmp_path / "restored")
    for old, new in ((4, 4), (10, state.epoch)):
        assert_alike(store.archive.calibration(old), restored.archive.calibration(new))
    restored.close()


def test_a_damaged_version_is_found_and_a_salvage_goes_back_to_the_epoch_before_it(store, tmp_path):
    run_on(store, 9)
    spoil_block(store.path, "versions", store.archive.districts.cut(6).blocks[1])
    with pytest.raises(OldBlockDamaged):
        check_archive(store.path, whole=True)
    assert salvage_archive(store.path, tmp_path / "copy").epochs == 5
    salvaged = carry_on(tmp_path / "copy")
    assert_alike(store.archive.calibration(5), salvaged.archive.calibration(11))
    salvaged.close()
    check_archive(tmp_path / "copy", whole=True)


def test_a_quiet_districts_chain_begins_anew_once_others_have_written_many_blocks(store):
    chain, reader = VersionChain(), store.archive.districts
    for last_block, length in ((10, 1), (4000, 2), (8000, 1), (8001, 2)):
        store.maker.offer(version := store.retimed(1), NOW_S)
        assert store.commit(chain.pack(version, last_block), "district/1")
        store.flush()
        assert len(list(reader.blocks_behind([store.state.districts.newest_block(1)]))) == length


def test_sounds_are_restated_alike_though_the_epoch_in_which_their_map_moved_is_lost(
    store, tmp_path, monkeypatch
):
    monkeypatch.setattr(district_epochs, "KEY_FRAME_EVERY", 4)
    store.shoot(np.arange(0, 900, 50))
    store.retie({array: structs.replace(tie, lat=tie.lat + 3e-4) for array, tie in store.site.ties.items()})
    run_on(store, 5)
    spoil_block(store.path, "epochs", 2)
    assert salvage_archive(store.path, tmp_path / "copy").epochs == 3
    with closing(Archive(tmp_path / "copy")) as copy:
        moves_deg = [at.location.lat - at.location.as_published.lat for at in all_pages(find_events, copy)]
    np.testing.assert_allclose(moves_deg, [3e-4] * 18, 0.05)


def test_a_reader_that_is_closed_holds_no_map_until_the_next_collection(store):
    """A node checks a copy of its archive for every other node that starts beside it."""
    store.flush()
    gc.disable()
    try:
        with closing(Archive(store.path)) as archive:
            epoch = archive.state().stored_epoch
            kept = weakref.ref(archive.districts.versions(epoch, [1])[0].calibration.placements)
            assert kept() is not None
        assert kept() is None
    finally:
        gc.enable()
