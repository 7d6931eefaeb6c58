"""A single node loses nothing that it has confirmed, wherever one patch of its files is damaged."""

import asyncio
import contextlib
import shutil
import sqlite3
import sys
import time

import msgspec
import numpy as np
import pytest

from bench.ports import lay_out
from soundfix.cluster.files.folder import NodeFolder
from soundfix.cluster.files.origin import ARCHIVE_FILE, EMBEDDED_LOG_FILE, SPARE_FILE, archives_set_aside
from soundfix.cluster.files.settings import SETTINGS_FILE, load_settings
from soundfix.cluster.quorum.backing import open_backing
from soundfix.cluster.quorum.spare import Spare
from soundfix.model.errors import InputError
from soundfix.site.parts.checkpoint import Checkpoint
from soundfix.store.archive.writer import ArchiveWriter
from soundfix.store.log.interface import Trimmed
from soundfix.store.log.rest import Rest
from soundfix.store.log.sqlite import LogDamaged, SqliteLog
from soundfix.store.recovery.archive_files import ledger_after, read_state
from soundfix.store.schema.records import encode_entry, encode_record
from soundfix.store.segments.files import folder_of
from tests.support.cluster.fetching import add_sealed_days
from tests.support.cluster.folders import refusal, soundfix, writing
from tests.support.cluster.logs import within_deadline
from tests.support.cluster.retention import delete
from tests.support.cluster.sites import eventually
from tests.support.open_bugs import open_bug
from tests.support.store.histories import add_days
from tests.support.store.ledgers import Store, report
from tests.support.store.segments import fresh
from tests.support.store.spoiling import spoil_block

SECTOR = 4096


def all_reports(path):
    with fresh(path) as archive:
        return archive.reports_by_id(0, archive.state().next_report_id).tobytes()


def overwrite(path, start, length):
    with path.open("r+b") as file:
        file.seek(start)
        file.write(np.random.default_rng(start).bytes(min(length, path.stat().st_size - start)))


@contextlib.asynccontextmanager
async def started(path):
    """Yields a node's folder, log and spare, as it has them before it serves."""
    (folder := NodeFolder(path)).inspect_archive()
    log = SqliteLog(path / EMBEDDED_LOG_FILE, folder.archived)
    try:
        yield folder, log, Spare(folder, log)
    finally:
        await log.close()


async def catch_up(folder, log):
    rest, batches = [], log.follow(position := read_state(folder.archive).position)
    while position + len(rest) < await log.head():
        rest += await anext(batches)
    with contextlib.closing(ArchiveWriter(folder.archive)) as writer, fresh(folder.archive) as archive:
        writer.write(ledger_after(archive, rest).take_changes())


async def confirm(folder, log, spare, rounds):
    """Stores reports and trims the log as far as a node ever would."""
    for _ in range(rounds):
        with contextlib.closing(Store(folder.archive, has_peers=False)) as store:
            first, now_s = store.state.next_report_id, store.state.received_s + 100
            reports = [report(seq=seq, time=now_s + seq**0.5) for seq in range(first, first + 200)]
            record = store.record_of(reports, now_s)
        await log.append(encode_entry([encode_record(record)]))
        await catch_up(folder, log)
        await spare.renew_if_due()
        await log.trim(spare.limit_trim(await log.head()))


@pytest.fixture
def stopped(tmp_path):
    """The folder of a node whose spare has been renewed, and lacks the last reports."""

    async def serve():
        async with started(path) as (folder, log, spare):
            await spare.make_first()
            first = log.trimmed
            while not first < log.trimmed < await log.head() - 1:
                await confirm(folder, log, spare, 1)

    with contextlib.closing(
        Store((path := tmp_path / "site" / "n1") / ARCHIVE_FILE, has_peers=False)
    ) as store:
        add_days(store, range(3), flush_share=1)
        store.writer.seal_all()
    asyncio.run(within_deadline(serve()))
    return path


async def restart(path):
    async with started(path) as (folder, log, spare):
        assert not folder.damage or await spare.refill(folder.damage)
        await spare.make_first()
        await catch_up(folder, log)


@pytest.mark.parametrize("length", [4 * SECTOR, 32 * SECTOR, 2**30])
@pytest.mark.parametrize("name", [ARCHIVE_FILE, SPARE_FILE])
def test_no_patch_of_damage_loses_a_report(stopped, tmp_path, name, length):
    sound = all_reports(stopped / ARCHIVE_FILE)
    for start in range(0, (stopped / name).stat().st_size, length):
        shutil.rmtree(path := tmp_path / "damaged", ignore_errors=True)
        overwrite(shutil.copytree(stopped, path) / name, start, length)
        asyncio.run(restart(path))
        assert all_reports(path / ARCHIVE_FILE) == sound


@pytest.mark.parametrize("length", [SECTOR, 2**30])
def test_a_backup_of_a_stopped_node_with_a_damaged_archive_is_whole(stopped, tmp_path, length):
    sound = all_reports(stopped / ARCHIVE_FILE)
    overwrite(stopped / ARCHIVE_FILE, 0, length)
    soundfix("backup", tmp_path / "backup", "--dir", stopped.parent)
    assert all_reports(tmp_path / "backup") == sound


def test_damage_that_a_renewal_meets_keeps_the_last_spare_and_is_mended_from_it(stopped):
    async def test():
        async with started(stopped) as (folder, log, spare):
            with fresh(folder.archive) as archive:
                first = int(archive.blocks.directory("reports").units["first"].min())
            spoil_block(folder.archive, "reports", first)
            log.logged_bytes += 2**30
            await spare.renew_if_due()
            await spare.until_needed(Rest())
            assert await spare.refill(folder.damage)
            await catch_up(folder, log)

    sound = all_reports(stopped / ARCHIVE_FILE)
    asyncio.run(within_deadline(test()))
    assert all_reports(stopped / ARCHIVE_FILE) == sound


@pytest.mark.parametrize("log_is", ["trimmed past it", "lost"])
def test_a_spare_is_not_used_without_the_rest_of_the_log(stopped, log_is):
    async def test():
        async with started(stopped) as (_, log, _):
            await log.trim(await log.head() - 1)
        if log_is == "lost":
            (stopped / EMBEDDED_LOG_FILE).unlink()
        overwrite(stopped / ARCHIVE_FILE, 0, SECTOR)
        async with started(stopped) as (folder, _, spare):
            assert not await spare.refill(folder.damage)

    asyncio.run(test())


def spoil_first_record_after_the_spare(path):
    position = read_state(path / SPARE_FILE).position + 1
    with contextlib.closing(sqlite3.connect(path / EMBEDDED_LOG_FILE)) as db, db:
        db.execute("UPDATE records SET record = zeroblob(length(record)) WHERE position = ?", (position,))


def test_a_spare_whose_log_is_damaged_never_takes_the_place_of_an_archive_that_has_more(stopped, tmp_path):
    async def test():
        async with started(stopped) as (folder, _, spare):
            assert folder.damage and not await spare.refill(folder.damage)

    sound = all_reports(stopped / ARCHIVE_FILE)
    spoil_first_record_after_the_spare(stopped)
    with contextlib.closing(sqlite3.connect(stopped / ARCHIVE_FILE)) as db:
        (size,) = db.execute("PRAGMA page_size").fetchone()
        (page,) = db.execute("SELECT max(rootpage) FROM sqlite_master WHERE type = 'index'").fetchone()
    overwrite(stopped / ARCHIVE_FILE, (page - 1) * size, size)
    asyncio.run(within_deadline(test()))
    soundfix("backup", tmp_path / "backup", "--dir", stopped.parent, "--incomplete")
    assert all_reports(tmp_path / "backup") == sound


@pytest.mark.parametrize("damaged", [EMBEDDED_LOG_FILE, SPARE_FILE])
def test_a_spare_that_could_not_be_used_is_renewed_before_it_is_needed(stopped, damaged):
    async def serve():
        async with started(stopped) as (_, log, spare):
            log.logged_bytes = 0
            await spare.renew_if_due()

    sound = all_reports(stopped / ARCHIVE_FILE)
    if damaged == SPARE_FILE:
        with fresh(stopped / SPARE_FILE) as archive:
            first = int(archive.blocks.directory("reports").units["first"].min())
        spoil_block(stopped / SPARE_FILE, "reports", first)
    else:
        spoil_first_record_after_the_spare(stopped)
    asyncio.run(within_deadline(serve()))
    overwrite(stopped / ARCHIVE_FILE, 0, 2**30)
    asyncio.run(within_deadline(restart(stopped)))
    assert all_reports(stopped / ARCHIVE_FILE) == sound


async def open_log(path):
    settings = load_settings(path.parent / SETTINGS_FILE)
    (folder := NodeFolder(path)).inspect_archive()
    async with open_backing(settings, settings.nodes[0], folder) as backing:
        await backing.log()


@pytest.mark.parametrize("log_is", ["missing", "empty", "new", "trimmed past it"])
def test_a_node_that_has_only_its_spare_refuses_to_start_and_can_be_backed_up_from_it(
    stopped, tmp_path, log_is
):
    async def change_log():
        log = SqliteLog(stopped / EMBEDDED_LOG_FILE)
        await log.trim(await log.head())
        await log.close()

    lay_out(stopped.parent, 1)
    kept, count = (stopped / SPARE_FILE).read_bytes(), read_state(stopped / SPARE_FILE).next_report_id
    (stopped / ARCHIVE_FILE).unlink()
    if log_is != "trimmed past it":
        (stopped / EMBEDDED_LOG_FILE).unlink()
    if log_is == "empty":
        (stopped / EMBEDDED_LOG_FILE).touch()
    elif log_is != "missing":
        asyncio.run(change_log())
    with pytest.raises(InputError, match="--incomplete` makes one of its spare"):
        asyncio.run(open_log(stopped))
    assert (stopped / SPARE_FILE).read_bytes() == kept
    backup = "backup", tmp_path / "backup", "--dir", stopped.parent
    assert "only an earlier copy of it can be read" in refusal(*backup)
    assert f": {count} reports" in soundfix(*backup, "--incomplete")


def test_a_node_with_no_archive_is_sent_to_its_spare_though_a_record_before_that_is_damaged(stopped):
    async def spoil_before_a_new_spare():
        spoil_first_record_after_the_spare(stopped)
        async with started(stopped) as (_, _, spare):
            await spare.renew_if_due()

    async def test():
        async with started(stopped) as (folder, log, spare):
            with pytest.raises(Trimmed) as cause:  # Only this makes a node turn to its spare.
                await anext(log.follow(0))
            assert await spare.refill(str(cause.value))
            await catch_up(folder, log)

    sound = all_reports(stopped / ARCHIVE_FILE)
    asyncio.run(within_deadline(spoil_before_a_new_spare()))
    (stopped / ARCHIVE_FILE).unlink()
    asyncio.run(within_deadline(test()))
    assert all_reports(stopped / ARCHIVE_FILE) == sound


def test_a_node_that_has_only_its_segments_does_not_start_as_a_new_site(stopped):
    lay_out(stopped.parent, 1)
    for name in (ARCHIVE_FILE, EMBEDDED_LOG_FILE, SPARE_FILE):
        (stopped / name).unlink()
    with pytest.raises(InputError, match="and its log are missing"):
        asyncio.run(open_log(stopped))


def test_a_backup_of_a_stopped_node_whose_archive_is_missing_is_whole(stopped, tmp_path):
    sound = all_reports(stopped / ARCHIVE_FILE)
    (stopped / ARCHIVE_FILE).unlink()
    soundfix("backup", tmp_path / "backup", "--dir", stopped.parent)
    assert all_reports(tmp_path / "backup") == sound


def test_what_retention_deletes_leaves_the_spare(stopped):
    async def test():
        async with started(stopped) as (folder, log, spare):
            log.logged_bytes = 0
            with contextlib.closing(Store(folder.archive, has_peers=False)) as store:
                delete(store, 1)
                store.flush()
            await spare.renew_if_due()

    asyncio.run(test())
    with fresh(stopped / SPARE_FILE) as spare, fresh(stopped / ARCHIVE_FILE) as archive:
        assert spare.horizon().report_id == archive.horizon().report_id > 0


def test_a_log_is_trimmed_past_damage_to_its_old_records(tmp_path):
    async def test():
        log = SqliteLog(path := tmp_path / EMBEDDED_LOG_FILE)
        await asyncio.gather(*(log.append(b"%500d" % number) for number in range(1, 1001)))
        await log.close()
        overwrite(path, 4 * SECTOR, SECTOR)
        await (log := SqliteLog(path)).trim(998)
        await log.append(b"next")
        await log.close()
        log = SqliteLog(path)
        assert await anext(log.follow(998)) == [
            *((number, b"%500d" % number) for number in (999, 1000)),
            (1001, b"next"),
        ]
        assert log.trimmed == 998
        await log.close()

    asyncio.run(within_deadline(test()))


def test_a_log_takes_records_though_the_room_that_a_trim_freed_is_damaged(tmp_path):
    async def test():
        log = SqliteLog(path := tmp_path / EMBEDDED_LOG_FILE)
        await asyncio.gather(*(log.append(bytes(500)) for _ in range(1000)))
        await log.trim(999)
        await log.close()
        first_free_page = int.from_bytes(path.read_bytes()[32:36], "big")
        overwrite(path, (first_free_page - 1) * 1024, 1024)
        await (log := SqliteLog(path)).append(bytes(5000))
        assert await anext(log.follow(999)) == [(1000, bytes(500)), (1001, bytes(5000))]
        await log.close()

    asyncio.run(within_deadline(test()))


def test_a_node_goes_on_though_one_patch_takes_the_logs_free_room_and_records_that_the_spare_needs(stopped):
    async def free_room():
        async with started(stopped) as (_, log, _):
            await log.trim(read_state(stopped / SPARE_FILE).position)

    async def test():
        async with started(stopped) as (folder, log, spare):
            with pytest.raises(LogDamaged, match="Move it away"):
                await anext(log.follow(log.trimmed))
            log.logged_bytes = 0
            await confirm(folder, log, spare, 1)

    asyncio.run(free_room())
    position, path = read_state(stopped / SPARE_FILE).position + 1, stopped / EMBEDDED_LOG_FILE
    with contextlib.closing(sqlite3.connect(path)) as db:
        (record,) = db.execute("SELECT record FROM records WHERE position = ?", (position,)).fetchone()
    data = path.read_bytes()
    # A long record lies on a chain of pages, each of which begins with the number of the next.
    pages = [
        at
        for at in range(0, len(data), 1024)
        if len({*(page := data[at + 4 : at + 1024])}) > 9 and page in record
    ]
    first_free_page = int.from_bytes(data[32:36], "big")
    assert pages and first_free_page
    for start in (*pages, (first_free_page - 1) * 1024):
        overwrite(path, start, 1024)
    asyncio.run(within_deadline(test()))
    sound = all_reports(stopped / ARCHIVE_FILE)
    overwrite(stopped / ARCHIVE_FILE, 0, 2**30)
    asyncio.run(within_deadline(restart(stopped)))
    assert all_reports(stopped / ARCHIVE_FILE) == sound


def test_a_single_node_starts_past_a_lost_segment_and_rebuilds_an_archive_that_is_deleted_under_it(site):
    lay_out(site.folder, 1)
    with writing(site.folder / "n1") as store:
        for day in range(9):
            now_s = time.time() - (9 - day) * 86_400
            store.submit(
                [report(boot=day, seq=seq, time=now_s, kind="heartbeat") for seq in range(1200)], now_s
            )
            store.flush()
        store.state.put_checkpoint(0, msgspec.msgpack.encode(Checkpoint(done_report_id=9 * 1200)))
        store.flush()
        store.writer.seal_all()
    min(folder_of(path := site.folder / "n1" / ARCHIVE_FILE).glob("reports-*")).unlink()
    site.up()
    (node,) = site.nodes
    site.report(node)
    eventually(lambda: b"its archive is damaged" in site.call(node, "/v1/nodes", "admin"))
    count = eventually(lambda: read_state(path).next_report_id > 9 * 1200 and read_state(path).next_report_id)
    for suffix in ("", "-wal", "-shm"):
        path.with_name(path.name + suffix).unlink()
    eventually(path.exists)
    site.report(node)
    eventually(lambda: read_state(path).next_report_id == count + 1)


@open_bug("a worker that needs a lost segment stops a single node")
def test_a_single_node_goes_on_though_a_lost_segment_has_reports_that_it_has_yet_to_judge(site):
    lay_out(site.folder, 1)
    path = add_sealed_days(site.folder / "n1", range(9))
    min(folder_of(path).glob("reports-*")).unlink()
    (node,), first = load_settings(site.folder / SETTINGS_FILE).nodes, read_state(path).position
    command = [sys.executable, "-m", "soundfix", "node", "--settings", site.folder / SETTINGS_FILE]
    soundfix("init", site.folder)
    process = site.start([*command, "--name", node.name])
    eventually(lambda: process.poll() is not None or read_state(path).position > first + 200)
    assert process.poll() is None


def test_a_single_node_mends_its_archive_by_itself(site):
    site.up()
    (node,), path = site.nodes, site.folder / "n1" / ARCHIVE_FILE
    for spoil in (lambda: overwrite(path, 0, SECTOR), lambda: overwrite(path, SECTOR, 2**30), path.unlink):
        site.report(node)
        site.assert_every_report_is_kept_once()
        site.kill(node)
        with contextlib.closing(sqlite3.connect(path)) as db:
            db.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        spoil()
        site.restart(node)
        site.assert_every_report_is_kept_once()
    assert len(archives_set_aside(path.parent)) == 2
