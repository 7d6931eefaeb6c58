"""A segment that cannot be read, fetched or found room for costs a node only the reads that need it."""

import asyncio
import contextlib
import errno
import fcntl
import io
import os
import shutil
import time
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest

from soundfix.cluster.files.folder import NodeFolder
from soundfix.cluster.files.origin import ARCHIVE_FILE
from soundfix.cluster.quorum.fetching import Fetcher
from soundfix.store.archive.checks import damaged_segments
from soundfix.store.archive.reader import Archive
from soundfix.store.archive.writer import ArchiveWriter
from soundfix.store.disk import holding_lock
from soundfix.store.feed.recent import RecentLines
from soundfix.store.ledger.machine import Ledger
from soundfix.store.recovery.archive_files import read_catalogue
from soundfix.store.reports.drafts import Draft
from soundfix.store.segments.directory import DAY_S, Series
from soundfix.store.segments.files import (
    SegmentAwaited,
    folder_of,
    make_folder,
    names_in,
    wanted_folder,
    write_segment,
)
from tests.support.cluster.fetching import add_sealed_days
from tests.support.cluster.folders import writing
from tests.support.store.ledgers import START_S, report
from tests.support.store.segments import fresh, segment_file


class BadSector(io.BytesIO):
    def read(self, *_):
        raise OSError(errno.EIO, "Input/output error")


def test_a_bad_sector_counts_as_damage_and_the_check_goes_on(tmp_path, monkeypatch):
    path, open_path = add_sealed_days(tmp_path, range(4)), Path.open
    bad = [segment_file(path, "reports", number) for number in (0, 1)]
    monkeypatch.setattr(
        Path, "open", lambda file, *rest: BadSector() if file in bad else open_path(file, *rest)
    )
    with fresh(path) as archive:
        assert {name for name, _ in damaged_segments(archive, read_catalogue(path))} == {
            each.name for each in bad
        }


@pytest.mark.parametrize("holders", [["n1"], ["n1", "n2"]])
def test_a_worker_that_reads_all_of_history_never_fills_its_disk(check, tmp_path, monkeypatch, holders):
    async def test(cluster):
        own = folder_of(add_sealed_days(tmp_path / "worker", range(9)))
        for name in holders:
            shutil.copytree(own, cluster.folder(name) / own.name)
        wanted = sorted(own.glob("reports-*"))
        total = 6 * max(path.stat().st_size for path in wanted)
        for path in list(own.iterdir()):
            path.unlink()

        def disk_usage(_):
            used = sum(each.stat().st_size for each in own.iterdir())
            return SimpleNamespace(used=used, free=total - used)

        monkeypatch.setattr("soundfix.cluster.quorum.fetching.shutil", SimpleNamespace(disk_usage=disk_usage))
        worker = msgspec.structs.replace(cluster.settings.node("n3"), replica=False)
        fetcher, fetched = Fetcher(cluster.settings, worker, NodeFolder(own.parent, has_peers=True)), []
        for path in wanted:
            await asyncio.to_thread(fetcher._get, path.name)
            fetched.append(path.exists())
            assert disk_usage(own).free >= total / 10
        assert any(fetched) and all(fetched) == (len(holders) == 2)

    check(test)


def test_a_node_whose_start_needs_a_segment_that_no_node_has_takes_a_copy(site):
    site.up("--nodes", "3")
    site.report(last := site.nodes[2])
    site.assert_every_report_is_kept_once()
    site.kill(last)
    path = site.folder / last["name"] / ARCHIVE_FILE
    # It is given a segment that the others lack, as they would once retention had deleted it.
    with contextlib.closing(ArchiveWriter(path)) as writer, fresh(path) as archive:
        state = (ledger := Ledger(archive)).state
        draft = Draft([report("b")], [""], ledger.roster)
        ledger.apply(state.position, draft.record(draft.rows, time.time() + DAY_S, state.next_report_id))
        (changes := ledger.take_changes()).marks = None
        changes.state.checks = ((0, 0.0),)
        writer.write(changes)
        writer.seal_all()
    segment_file(path, "reports", 0).write_bytes(bytes(999))
    site.restart(last)
    site.report(last)
    site.assert_every_report_is_kept_once()


def test_a_revision_s_past_is_asked_for_but_not_waited_for(tmp_path, monkeypatch):
    with writing(tmp_path) as store:
        (first,) = store.publish({})
        later = {"first": first, "revision": 2, "published": START_S + DAY_S}
        (last,) = store.publish(later, published_s=START_S + DAY_S)
        store.flush()
        store.writer.seal_all()
    (missing := segment_file(store.path, "lines", 0)).unlink()
    monkeypatch.setattr(time, "sleep", lambda _: pytest.fail("it waited"))
    wanted = make_folder(wanted_folder(store.path))
    with holding_lock(wanted, fcntl.LOCK_EX), contextlib.closing(Archive(store.path, 3.0)) as archive:
        lines = archive.lines([last])
        with pytest.raises(SegmentAwaited):
            RecentLines(archive, last).with_earlier(lines)
    assert names_in(wanted) == {missing.name}


@pytest.mark.parametrize("is_fetched_again", [False, True])
def test_a_read_that_has_begun_outlasts_the_eviction_of_its_segment(tmp_path, is_fetched_again):
    path = add_sealed_days(tmp_path, range(3))
    file = segment_file(path, "reports", 0)
    with fresh(path) as archive:
        directory, read = next(archive.blocks.segments(Series.REPORTS, lambda each: each.between(0, 1)))
        blocks = list(map(read, units := sorted(directory.chosen())))
        file.unlink()
        if is_fetched_again:  # Another node has cut the same rows into other blocks.
            entries = directory.entries.copy()
            entries["crc"] ^= 1
            write_segment(file, entries, [bytes(len(block)) for block in blocks])
        assert list(map(read, units)) == blocks
        del read
        assert not archive.blocks.files._held


def test_a_worker_keeps_the_segments_that_are_still_in_use_while_it_has_some_room(
    check, tmp_path, monkeypatch
):
    async def test(cluster):
        own = folder_of(add_sealed_days(tmp_path / "worker", range(6)))
        for name in ("n1", "n2"):
            shutil.copytree(own, cluster.folder(name) / own.name)
        disk, before = SimpleNamespace(free=15 << 30, used=85 << 30), names_in(own)
        monkeypatch.setattr(
            "soundfix.cluster.quorum.fetching.shutil", SimpleNamespace(disk_usage=lambda _: disk)
        )
        for name in before:
            os.utime(own / name, (time.time() - 100,) * 2)
        os.utime(old := segment_file(own.parent / ARCHIVE_FILE, "reports", 0), (time.time() - DAY_S,) * 2)
        worker = msgspec.structs.replace(cluster.settings.node("n3"), replica=False)
        await asyncio.to_thread(
            Fetcher(cluster.settings, worker, NodeFolder(own.parent, has_peers=True))._evict
        )
        assert names_in(own) == before - {old.name}

    check(test)
