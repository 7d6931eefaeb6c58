"""Sealed history answers as it did while it was open, reads little, and is never given in part."""

import contextlib
import random
import shutil
from pathlib import Path

import numpy as np
import pytest

from soundfix.model.report import REPORT
from soundfix.simulator.truth import make_world, true_calibration
from soundfix.store.archive.checks import check_archive
from soundfix.store.archive.writer import ArchiveWriter, upgrade_archive, write_segment_file
from soundfix.store.queries.search import find_events, find_incidents
from soundfix.store.recovery.archive_files import read_catalogue
from soundfix.store.recovery.salvage import salvage_archive
from soundfix.store.schema.blocks import ArchiveDamaged, OldBlockDamaged
from soundfix.store.schema.state import Changes, State
from soundfix.store.segments import conversion, files, lines, reader
from soundfix.store.segments.directory import DAY_S, Role, cover
from soundfix.store.segments.files import SegmentMissing, folder_of, names_in, span_of
from soundfix.store.segments.ground import cells_of
from tests.support.districts.sites import cut
from tests.support.store.histories import add_days, all_pages, everything
from tests.support.store.ledgers import BASE, START_S, Store, report
from tests.support.store.segments import fresh, segment_file, store  # noqa: F401
from tests.support.store.spoiling import spoil_block

# ruff: noqa: F811


@pytest.fixture
def blocks_read(monkeypatch):
    units = []
    monkeypatch.setattr(
        reader, "read_block", lambda file, unit: units.append(unit) or files.read_block(file, unit)
    )
    return units


def test_ranges_hold_every_value_and_skip_the_widest_gaps():
    values = np.array([5.0, 900, 1, 20, 2, 100, 6])
    assert cover(values, values, 1, 9).tolist() == [[1, 2], [5, 6], [20, 20], [100, 100], [900, 900]]
    assert cover(values, values, 1, 2).tolist() == [[1, 100], [900, 900]]
    assert cover(np.array([0, 2, 50]), np.array([40, 3, 60]), 5, 9).tolist() == [[0, 40], [50, 60]]


def test_sealing_changes_no_answer_and_makes_a_file_a_day(store):
    add_days(store, range(5))
    before = everything(store.archive)
    store.writer.seal_all()
    assert len(names_in(folder_of(store.path))) == 2 * 4
    with fresh(store.path) as archive:
        assert everything(archive) == everything(store.archive) == before
    assert check_archive(store.path, whole=True)


def test_nodes_that_write_at_different_moments_can_use_each_other_s_segments(store, tmp_path):
    with contextlib.closing(Store(tmp_path / "other" / "archive.sqlite")) as other:
        for each, flush_share in ((store, 0.1), (other, 1.0)):
            add_days(each, range(3), flush_share=flush_share)
            each.writer.seal_all()
    before = everything(store.archive)
    assert read_catalogue(store.path).keys() == read_catalogue(other.path).keys()
    assert len({segment_file(each.path, "lines", 0).read_bytes() for each in (store, other)}) == 2
    shutil.copytree(folder_of(other.path), folder_of(store.path), dirs_exist_ok=True)
    with fresh(store.path) as archive:
        assert everything(archive) == everything(store.archive) == before


def test_two_histories_with_the_same_ids_share_no_segment(store, tmp_path):
    with contextlib.closing(Store(tmp_path / "other" / "archive.sqlite")) as other:
        for each, time_s in ((store, START_S), (other, START_S + 1)):
            each.submit([report(time=time_s)])
            each.submit([report(seq=2)], START_S + DAY_S)
            each.flush()
            each.writer.seal_all()
    assert len({*read_catalogue(store.path), *read_catalogue(other.path)}) == 2


def test_a_read_that_needs_a_missing_segment_fails_and_no_other_does(store):
    add_days(store, range(3))
    store.writer.seal_all()
    old, last = store.archive.reports_by_id(7, 8), store.archive.reports_by_id(1200, 3600)
    segment_file(store.path, "reports", 0).unlink()
    segment_file(store.path, "lines", 0).unlink()
    with fresh(store.path) as archive:
        for read in (
            lambda: archive.holds(old),
            lambda: archive.reports_around(old["received_s"][0], old["received_s"][0] + 1, 3600),
            lambda: all_pages(find_events, archive),
            lambda: all_pages(find_incidents, archive, newest_first=True),
            lambda: check_archive(store.path),
        ):
            with pytest.raises(SegmentMissing):
                read()
        assert archive.reports_by_id(1200, 3600).tobytes() == last.tobytes()
    assert check_archive(store.path, whole=True, partial=True)


def test_no_changed_byte_of_a_segment_goes_unnoticed(store):
    add_days(store, range(2))
    store.writer.seal_all()
    path = segment_file(store.path, "lines", 0)
    sound = path.read_bytes()
    for at in [*range(0, len(sound), 97), *range(len(sound) - 8, len(sound))]:
        path.write_bytes(sound[:at] + bytes([sound[at] ^ 1]) + sound[at + 1 :])
        with pytest.raises(OldBlockDamaged):
            check_archive(store.path)
    for content in (b"", sound[:-9], segment_file(store.path, "reports", 0).read_bytes()):
        path.write_bytes(content)
        with pytest.raises(OldBlockDamaged):
            check_archive(store.path)
        with fresh(store.path) as archive, pytest.raises(ArchiveDamaged):
            all_pages(find_events, archive)


def test_a_damaged_open_block_keeps_no_later_segment_from_being_sealed(store):
    add_days(store, range(3))
    spoil_block(store.path, "reports", 0)
    with pytest.raises(ArchiveDamaged):
        write_segment_file(store.archive, damaged := set())
    while sealed := write_segment_file(store.archive, damaged):
        store.writer.list_sealed(sealed)
    assert sorted(span_of(name)[0] for name in read_catalogue(store.path)) == ["lines", "lines", "reports"]


def test_a_salvage_without_a_whole_segment_gives_no_event_as_it_once_was(store, tmp_path):
    add_days(store, range(4))
    store.writer.seal_all()
    true = all_pages(find_events, store.archive)
    for series in ("reports", "lines"):
        segment_file(store.path, series, 1).unlink()
    spoil_block(store.path, "reports", 2400)
    lost = salvage_archive(store.path, copy := tmp_path / "copy")
    assert lost.lines == 60 and 1200 < lost.reports <= 2400 and check_archive(copy, whole=True)
    salvage_archive(copy, again := tmp_path / "again")
    for path in (copy, again):
        with fresh(path) as archive:
            found = all_pages(find_events, archive)
        assert [line for line in true if line.cursor > BASE + 120] == [
            line for line in found if line.cursor > BASE + 120
        ]
        assert all(line in true for line in found)


def test_a_reader_of_some_arrays_unpacks_only_their_ground(store, blocks_read, tmp_path):
    calibration = true_calibration(world := make_world("fernmoor", 1, duration_s=1))
    draw, count = np.random.default_rng(1), 200_000
    rows = np.zeros(count, REPORT)
    rows["id"], rows["array"] = np.arange(count), draw.integers(0, 810, count)  # The last ten have no place.
    rows["received_s"] = START_S + DAY_S * (rows["id"] == count - 1)
    rows["array_time_s"] = START_S - draw.random(count)
    store.writer.write(Changes(arrays=[f"a{number}" for number in range(810)]))
    store.writer.sort_by(cells_of(cut(world, 32)))
    for part in np.split(rows, [100, 130_000]):
        store.writer.write(Changes(State(next_report_id=int(part["id"][-1]) + 1), reports=part))
    store.writer.seal_all()
    places_m = calibration.placements["position_m"]
    nearest = calibration.placements["array"][np.argsort(np.linalg.norm(places_m - places_m[0], axis=1))[:12]]
    for arrays in (nearest, np.array([805])):
        with fresh(store.path) as archive:
            blocks_read.clear()
            own = rows[50:190_000][np.isin(rows["array"][50:190_000], arrays)]
            assert archive.reports_of(arrays, 50, 190_000).tobytes() == own.tobytes()
            assert sum(unit.role == Role.TILE for unit in blocks_read) < count / 4096 / 4
    assert store.archive.reports_by_id(0, count).tobytes() == rows.tobytes()
    spoil_block(store.path, "reports", 100, Role.TILE)
    assert 0 < salvage_archive(store.path, tmp_path / "copy").reports <= 4096


@pytest.mark.parametrize("newest_first", [False, True])
def test_a_search_of_a_small_area_unpacks_only_its_tiles(store, blocks_read, monkeypatch, newest_first):
    monkeypatch.setattr(lines, "_TILE_LINES", 50)
    monkeypatch.setattr(lines, "_LEAST_TILED", 400)
    draw = random.Random(1)
    places = [(draw.uniform(0, 9000), draw.uniform(0, 9000)) for _ in range(3200)]
    first, *_ = store.publish(
        *(
            {"x": x, "y": y, "lon": x / 1e5, "lat": y / 1e5, "time": START_S + draw.random()}
            for x, y in places
        ),
        {"x": None, "y": None, "status": "delayed", "frame": None},
    )
    store.publish({"first": first, "revision": 2, "published": START_S + DAY_S, "x": 4500.0, "y": 900.0})
    store.flush()
    boxes = [{"bbox": (4000, 500, 5000, 1500), "frame": "f1"}, {"bbox": (0.04, 0.005, 0.05, 0.015)}]
    before = [all_pages(find_events, store.archive, newest_first=newest_first, **box) for box in boxes]
    store.writer.seal_all()
    for box, expected in zip(boxes, before, strict=True):
        with fresh(store.path) as archive:
            blocks_read.clear()
            assert all_pages(find_events, archive, newest_first=newest_first, **box) == expected
        roles = [unit.role for unit in blocks_read]
        assert len(expected) > 20 and 0 < roles.count(Role.TILE) <= 8


@pytest.mark.parametrize("release", ["0.3.0", "0.4.0", "0.5.0"])
def test_an_earlier_release_s_archive_answers_the_same_throughout_its_conversion(
    tmp_path, monkeypatch, release
):
    def answers():
        with fresh(path) as archive:
            epochs = filter(None, map(archive.epoch, range(archive.state().epoch + 1)))
            return everything(archive), [each.calibration.placements.tobytes() for each in epochs]

    monkeypatch.setattr(conversion, "CHUNK_INDEX", 512)
    monkeypatch.setattr(conversion, "_STEP_REPORTS", 4096)
    shutil.unpack_archive(Path(__file__).parents[1] / "cluster" / f"site-{release}.tar.xz", tmp_path)
    path = tmp_path / "n1" / "archive.sqlite"
    before = answers()
    upgrade_archive(path)
    with contextlib.closing(ArchiveWriter(path)) as writer:
        while writer.convert():
            writer.seal_all()
            assert answers() == before and check_archive(path, whole=True)
    with fresh(path) as archive:
        assert not archive.has("events")


def test_look_ups_that_unpack_only_their_own_rows_give_the_same_answers(store, monkeypatch):
    add_days(store, [0, 1])
    whole = everything(store.archive)
    monkeypatch.setattr("soundfix.store.queries.event_index._KEPT_BLOCKS", 0)
    assert everything(store.archive) == whole


def test_a_reader_that_follows_a_growing_chunk_gets_each_line_once(store):
    cursors = []
    for count in (9, 1, 1, 1, 9, 1):
        cursors += store.publish(*[{}] * count)
        store.flush()
        ((_, lines),) = store.archive.chunks_of(cursors[-1:])
        assert lines.heads["cursor"].tolist() == cursors
