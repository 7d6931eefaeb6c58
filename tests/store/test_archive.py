"""The archive gives back what it was given, compactly, or says that it is damaged."""

import contextlib
import dataclasses
import pickle
import random
import resource
import shutil
import sqlite3
from pathlib import Path

import numpy as np
import pytest

from soundfix.model.calibration import Calibration, Frame
from soundfix.model.errors import InputError
from soundfix.model.location import RegionState
from soundfix.model.report import Report, parse_reports
from soundfix.model.tables import recast
from soundfix.simulator.truth import make_world, true_calibration
from soundfix.store.archive.checks import check_archive, take_over
from soundfix.store.archive.reader import Archive
from soundfix.store.archive.writer import ArchiveWriter, create_archive
from soundfix.store.ledger.machine import Ledger
from soundfix.store.queries.events import lines_between, revisions_between
from soundfix.store.queries.export import export_reports
from soundfix.store.queries.search import find_events, find_incidents
from soundfix.store.queries.types import Query
from soundfix.store.recovery.archive_files import export_archive, restore_archive
from soundfix.store.schema.blocks import ArchiveDamaged, pack_table, unpack_table
from soundfix.store.schema.records import Put
from soundfix.store.schema.state import Changes, State
from soundfix.store.schema.versions import FORMAT, NewerFormat
from tests.support.store.archive import FORMAT_1, change_unseen
from tests.support.store.ledgers import BASE, START_S, Store, name_of, report

FIRST_OF_LINES = "(SELECT block FROM open_lines ORDER BY place LIMIT 1)"


def exported(archive, count, roster):
    return export_reports(archive, range(count), None, roster.kinds, roster.senders, ())


@pytest.fixture
def store(tmp_path):
    store = Store(tmp_path / "archive.sqlite")
    yield store
    store.close()


def write_small_site(path):
    """This made the file FORMAT_1, which must never be made again: it stands for sites in the field."""
    store = Store(path)
    store.submit([report(level_db=71.5), Report(array="å2", boot=0, seq=7, time=12.25, kind="heartbeat")])
    first = true_calibration(make_world("grove", 1, num_arrays=8, duration_s=20))
    store.calibrate(first)
    store.calibrate(dataclasses.replace(first, frames=(Frame("f2", (54.3, -2.4)),)), base=first)
    (event,) = store.publish({}, epoch=1)
    store.publish({"first": event, "revision": 2, "x": 4.5}, epoch=2)
    store.apply(Put("value/place", 0, b"7"))
    store.flush()
    store.close()
    export_archive(path, path.with_name("copy.sqlite"))
    return path.with_name("copy.sqlite")


def test_a_site_stored_in_format_1_is_still_read(tmp_path):
    store = Store(Path(shutil.copy(FORMAT_1, tmp_path)))
    archive = store.archive
    reports, _, _ = parse_reports(exported(archive, 2, archive.roster()).splitlines())
    assert reports[0] == report(level_db=71.5, received=START_S) and reports[1].array == "å2"
    assert [line.location.x for line in lines_between(archive, BASE, BASE + 2)] == [0.0, 4.5]
    old, new = archive.calibration(1), archive.calibration(2)
    assert new.frames[0].origin_lat_lon == (54.3, -2.4) and len(new.arrays) == 8
    assert np.array_equal(old.placements["position_m"], new.placements["position_m"])
    assert store.ledger.setting("value/place").value == b"7"
    assert len(store.submit([report(), report(seq=2)]).reports) == 1
    store.close()


def test_an_archive_of_a_newer_format_is_refused_by_name(tmp_path):
    path = Path(shutil.copy(FORMAT_1, tmp_path))
    sqlite3.connect(path).execute(f"PRAGMA user_version = {FORMAT + 1}").connection.close()
    with pytest.raises(NewerFormat, match="upgrade"):
        Archive(path)


def test_a_field_that_a_stored_table_lacks_reads_as_zero():
    old = np.array([(1, 2.5), (3, -1.0)], [("id", "i8"), ("gone", "f4")])
    table = recast(unpack_table(pack_table(old, rising=["id"])), np.dtype([("added", "f8", 2), ("id", "i8")]))
    assert table["id"].tolist() == [1, 3] and not table["added"].any()


def test_reports_take_under_32_bytes_each_and_keep_their_times_exactly(store):
    """The worst case: every hint, and every number at full precision."""
    draw = random.Random(1)
    sent = [
        report(
            f"a{draw.randrange(800)}",
            draw.randrange(50),
            draw.randrange(2**16),
            START_S + number / 20 + draw.uniform(-3, 3),
            doa=(np.cos(angle := draw.uniform(0, 7)).item(), np.sin(angle).item(), draw.gauss(0, 0.1)),
            reliability=draw.random(),
            level_db=draw.uniform(40, 100),
            temperature_c=draw.uniform(0, 35),
            duration_s=draw.random(),
        )
        for number in range(60_000)
    ]
    for start in range(0, len(sent), 100):
        store.submit(sent[start : start + 100], START_S + start / 20)
        store.flush()
    export_archive(store.path, copy := store.path.with_name("copy"))
    assert copy.stat().st_size / len(sent) <= 32
    back, _, _ = parse_reports(exported(store.archive, len(sent), store.ledger.roster).splitlines())
    assert [(r.array, r.boot, r.seq, r.time) for r in back] == [
        (r.array, r.boot, r.seq, r.time) for r in sent
    ]
    assert np.allclose([r.level_db for r in back], [r.level_db for r in sent], rtol=1e-3)
    unit = np.array([r.doa for r in sent]) / np.linalg.norm([r.doa for r in sent], axis=1, keepdims=True)
    assert np.allclose([r.doa for r in back], unit, atol=7e-5)


def test_reports_are_found_by_either_time_in_the_archive_and_in_memory(store):
    draw = random.Random(2)
    for step in range(100):
        times_s = [draw.choice([0, START_S - 500, START_S]) + step + draw.random() for _ in range(100)]
        store.submit([report(time=time_s) for time_s in times_s], START_S + step)
        if step < 90:
            store.flush()
    rows = store.ledger.reports.by_id(0, 10_000)
    for since_s in (40.5, START_S - 410, START_S + 85):
        within = [
            (rows[name] >= since_s) & (rows[name] < since_s + 10) for name in ("received_s", "array_time_s")
        ]
        found = store.ledger.reports.around(since_s, since_s + 10)
        assert found["id"].tolist() == np.flatnonzero(within[0] | within[1]).tolist() != []
    assert store.archive.first_id_since(START_S + 50, 9000) == 5000


def test_every_epoch_stays_readable_in_any_order(store):
    calibrations = [true_calibration(make_world("grove", 1, num_arrays=20, duration_s=20))]
    store.calibrate(calibrations[0])
    for number in range(1, 9):
        clocks = np.resize(calibrations[-1].clocks, 15 + number % 3 * 5)
        clocks["offset_s"][number] += 0.001
        calibrations.append(
            dataclasses.replace(calibrations[-1], clocks=clocks, rejected_ties=((number, "far"),))
        )
        store.calibrate(calibrations[-1], calibrations[-2] if number % 4 else None)
    store.flush()
    for number in (8, 2, 3, 3, 7, 0, 5):
        read, written = store.archive.calibration(number + 1), calibrations[number]
        assert np.array_equal(read.clocks, written.clocks) and np.array_equal(
            read.placements, written.placements
        )
        assert (read.frames, read.rejected_ties) == (written.frames, written.rejected_ties)
        assert np.array_equal(read.noise.half_range_m, written.noise.half_range_m)


def publish_events(store, draw):
    """Return the newest line of each of some hundreds of events, a few of them in each incident."""
    newest = {}
    for _ in range(900):
        fields = {
            "time": START_S + draw.randrange(300) / 3,
            "kind": draw.choice(["gunshot", "chainsaw"]),
            "x": draw.uniform(0, 100),
            "lon": draw.choice([179.5, -179.5, 0.0]),
            "lat": 1.0,
        }
        if newest and draw.random() < 0.5:
            first = draw.choice(list(newest))
            fields |= {
                "first": first,
                "revision": newest[first]["revision"] + 1,
                "incident": newest[first]["incident"],
            }
            fields["status"] = draw.choice(["located"] * 4 + ["retracted"])
        else:
            first = store.state.cursor + 1
            fields |= {
                "revision": 1,
                "status": "located",
                "incident": name_of("i", BASE + draw.randrange(99)),
            }
        store.publish(fields)
        newest[first] = fields
        if draw.random() < 0.1:
            store.flush()
    store.flush()
    return newest


def every_page(find, archive, **filters):
    items, page = [], None
    while True:
        found = find(archive, Query(limit=17, page=page, **filters), [])
        items, page = items + found.items, found.next
        if page is None:
            return items


@pytest.mark.parametrize("newest_first", [False, True])
def test_paged_queries_agree_with_a_scan(store, newest_first):
    newest = publish_events(store, random.Random(3))
    since_s, until_s = START_S + 10 / 3, START_S + 200 / 3
    for filters, matches in [
        ({}, lambda at: True),
        ({"since_s": since_s, "until_s": until_s}, lambda at: since_s <= at["time"] < until_s),
        (
            {"kinds": ("chainsaw",), "frame": "f1", "bbox": (0, -1, 50, 1)},
            lambda at: at["kind"] == "chainsaw" and at["x"] <= 50,
        ),
        ({"bbox": (179, 0, -179, 2)}, lambda at: at["lon"] != 0),
    ]:
        live = [
            (at["time"], first) for first, at in newest.items() if at["status"] == "located" and matches(at)
        ]
        expected = [first for _, first in sorted(live, reverse=newest_first)]
        events = every_page(find_events, store.archive, newest_first=newest_first, **filters)
        assert [line.location.event for line in events] == [name_of("e", first) for first in expected] != []
        assert [line.location.x for line in events] == [newest[first]["x"] for first in expected]
        incidents = every_page(find_incidents, store.archive, newest_first=newest_first, **filters)
        assert [found.incident for found in incidents] == list(
            dict.fromkeys(newest[first]["incident"] for first in expected)
        )
    assert len(revisions_between(store.archive, START_S, START_S + 100)) == len(newest)
    with pytest.raises(InputError, match="page"):
        find_events(store.archive, Query(page="1; DROP TABLE events"), [])


def test_an_event_with_no_position_matches_by_its_region(store):
    store.publish({"status": "delayed", "x": None, "y": None})
    store.flush()
    regions = [
        RegionState(region="r1", state="degraded", reachable=0, arrays=9, published=0, bbox_m=(0, 0, 9, 9))
    ]
    found = [
        find_events(store.archive, Query(frame="f1", bbox=(west, 5, 20, 6)), regions) for west in (8, 10)
    ]
    assert [len(page.items) for page in found] == [1, 0]


def test_damage_to_any_block_is_found(tmp_path):
    path = write_small_site(tmp_path / "archive.sqlite")
    sound = path.read_bytes()
    archive = Archive(path)
    tables = ("state", "names", "settings", "open_reports", "open_lines", "open_epochs")
    blocks = [archive.select(f"SELECT block FROM {table}")[0][0] for table in tables]
    archive.close()
    for at in [sound.index(block[:24]) + 20 for block in blocks] + [3, 4096]:
        path.write_bytes(sound[:at] + bytes([sound[at] ^ 0xFF]) + sound[at + 1 :])
        with pytest.raises(ArchiveDamaged):
            check_archive(path)
    for length in (0, len(sound) // 2):
        path.write_bytes(sound[:length])
        with pytest.raises(ArchiveDamaged):
            check_archive(path)


@pytest.mark.parametrize(
    ("text", "offset", "bit"),
    [
        (b"KEY, block", 6, 0x01),
        (b"CREATE TABLE open_reports", 8, 0x80),
        (b"ON directories (key", 17, 0x01),
        (b"SQLite format", 47, 0x08),
        (b"SQLite format", 18, 0x04),
    ],
)
def test_damage_to_the_header_or_the_schema_is_found(tmp_path, text, offset, bit):
    data = bytearray((path := write_small_site(tmp_path / "archive.sqlite")).read_bytes())
    assert take_over(path) == check_archive(path)
    data[data.index(text) + offset] ^= bit
    path.write_bytes(data)
    with pytest.raises(ArchiveDamaged):
        take_over(path)


@pytest.mark.parametrize(
    ("change", "read"),
    [
        ("UPDATE epochs SET key_frame = 1 WHERE epoch = 2", lambda archive: archive.calibration(2)),
        ("UPDATE epochs SET published_s = published_s + 64", lambda archive: archive.epoch(1)),
        ("UPDATE marks SET stop_id = stop_id - 1", Ledger),
        ("UPDATE open_lines SET place = -place", lambda archive: archive.lines([BASE + 2])),
        (
            f"UPDATE open_lines SET block = {FIRST_OF_LINES}",
            lambda archive: find_events(archive, Query(), []),
        ),
        ("DELETE FROM tallies WHERE key = 'open lines'", lambda archive: find_events(archive, Query(), [])),
        ("UPDATE tallies SET tally = tally / 2", lambda archive: archive.reports_around(0, START_S, 2)),
    ],
)
def test_damage_outside_the_blocks_is_found(tmp_path, monkeypatch, change, read):
    monkeypatch.setattr("soundfix.store.reports.marks._MARKS_EVERY", 1)
    path = write_small_site(tmp_path / "archive.sqlite")
    change_unseen(path, change)
    with pytest.raises(ArchiveDamaged):
        check_archive(path)
    with contextlib.closing(Archive(path)) as archive, pytest.raises(ArchiveDamaged):
        read(archive)


def search_everything(path):
    with contextlib.closing(Archive(path)) as archive:
        queries = Query(), Query(kinds=frozenset({"gunshot"})), Query(bbox=(4, -1, 5, 1), frame="f1")
        return [
            *(find(archive, query, []) for find in (find_events, find_incidents) for query in queries),
            revisions_between(archive, START_S - 1, START_S + 1),
            list(lines_between(archive, BASE, BASE + 2)),
            archive.reports_around(0, 20, 2).tobytes(),
            archive.holds(archive.reports_by_id(0, 2)).tolist(),
        ]


@pytest.mark.parametrize("name", ["directories_twin", "tallies", "open_lines", "open_reports"])
def test_no_flipped_bit_of_an_index_changes_what_a_search_finds(tmp_path, name):
    path = write_small_site(tmp_path / "archive.sqlite")
    sound, expected, num_found = path.read_bytes(), search_everything(path), 0
    with contextlib.closing(sqlite3.connect(path)) as db:
        ((page, size),) = db.execute(
            "SELECT rootpage, page_size FROM sqlite_master, pragma_page_size WHERE name = ?", [name]
        )
    start = (page - 1) * size
    first_cell = start + int.from_bytes(sound[start + 5 : start + 7])
    for offset in [*range(start, start + 12), *range(first_cell, start + size)]:
        data = bytearray(sound)
        data[offset] ^= 1
        path.write_bytes(data)
        try:
            assert search_everything(path) == expected, offset - start
        except (ArchiveDamaged, sqlite3.OperationalError):  # After either, a node checks its archive.
            num_found += 1
    assert num_found > 5


def test_a_lack_of_descriptors_fails_no_sync_and_is_no_damage(store):
    store.submit([report()])
    store.flush()
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
    try:
        store.writer.sync()
        with pytest.raises(sqlite3.OperationalError, match="unable to open"):
            check_archive(store.path)
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)


def test_a_write_that_meets_a_full_disk_can_be_made_again(store):
    store.submit([report(seq=seq, time=START_S + seq * 0.731) for seq in range(5000)])
    changes = store.ledger.take_changes()
    store.writer._db.execute("PRAGMA max_page_count = 1")
    with pytest.raises(sqlite3.OperationalError, match="full"):
        store.writer.write(changes)
    assert store.archive.state().next_report_id == 0
    store.writer._db.execute("PRAGMA max_page_count = 1000000")
    store.writer.write(changes)
    assert store.archive.reports_by_id(0, 5000)["seq"].tolist() == list(range(5000))


def test_each_restore_jumps_past_the_one_before(store, tmp_path):
    store.calibrate(Calibration(frames=(Frame("f1"),)))
    store.publish({}, epoch=1)
    store.flush()
    export_archive(store.path, backup := tmp_path / "backup")
    first, second = (
        restore_archive(backup, tmp_path / f"{hours}", START_S + hours * 3600) for hours in (1, 2)
    )
    # An hour of the largest site: 2,250 lines and an epoch a second.
    assert store.state.cursor + 2250 * 3600 < first.cursor < second.cursor - 2250 * 3600
    assert store.state.epoch + 3600 < first.epoch < second.epoch - 3600
    assert 3600 < first.revision_floor < second.revision_floor - 3600
    restored = Store(tmp_path / "2")
    assert restored.publish({}, published_s=second.published_s) == [second.cursor + 1]
    restored.flush()
    assert [restored.archive.epoch(epoch).calibration.frames for epoch in (1, second.epoch)] == [
        (Frame("f1"),)
    ] * 2
    restored.close()
    assert check_archive(tmp_path / "2", whole=True) > 1


def test_a_checkpoint_is_written_only_when_it_changes_and_cannot_go_missing(tmp_path):
    create_archive(path := tmp_path / "archive.sqlite")
    large = [random.Random(seed).randbytes(200_000) for seed in range(3)]
    steps = [{0: large[0], 3: large[1]}, {0: large[2], 3: large[1], 1: b""}, {3: large[1], 1: large[1]}]
    with contextlib.closing(ArchiveWriter(path)) as writer, contextlib.closing(Archive(path)) as archive:
        for position, checkpoints in enumerate(steps):
            writer.write(Changes(state := State(position, checkpoints=checkpoints)))
            assert archive.state() == state and list(archive.state().checkpoints) == list(checkpoints)
            archive.select("VACUUM")
            archive.select("PRAGMA wal_checkpoint(TRUNCATE)")
        news = Changes(state := State(8, checkpoints=steps[-1] | {2: b"new"})).without_checkpoints(steps[-1])
        writer.write(pickle.loads(sent := pickle.dumps(news)))
        assert archive.state() == state and len(sent) < 5000
        writer.write(Changes(state := State(9, checkpoints=steps[-1])))
        assert (archive.state(), writer.position()) == (state, 9)
        assert path.with_name(f"{path.name}-wal").stat().st_size < 50_000
        archive.select("DELETE FROM state WHERE rowid = (SELECT max(rowid) FROM state)")
        with pytest.raises(ArchiveDamaged):
            archive.state()
