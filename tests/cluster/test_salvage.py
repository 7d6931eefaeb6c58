"""`backup --incomplete` makes a sound backup of all that can be read of a damaged archive."""

import contextlib
import dataclasses
import itertools
import re
import shutil
import sqlite3
from unittest import mock

import pytest
import zstandard

from soundfix.cluster.files.origin import ARCHIVE_FILE
from soundfix.cluster.serving.feed import CursorGone
from soundfix.store.archive.checks import check_archive
from soundfix.store.archive.reader import Archive
from soundfix.store.ledger.senders import Sender
from soundfix.store.queries.events import read_incident, revisions_of
from soundfix.store.queries.search import find_events
from soundfix.store.queries.types import Query
from soundfix.store.recovery.archive_files import RESTORED_POSITION
from soundfix.store.schema.blocks import seal, verify
from tests.support.cluster.copies import at_level, bring, withdraw
from tests.support.cluster.folders import (
    RESTORE_REAL,
    history_of,
    leave_in_log,
    put_token,
    refusal,
    reports_for,
    soundfix,
    writing,
)
from tests.support.cluster.service import stored_reports
from tests.support.cluster.simulation import Cluster
from tests.support.cluster.withdrawals import HONEST, ROGUE
from tests.support.store.ledgers import BASE, START_S, name_of, report
from tests.support.store.spoiling import spoil_block
from tests.support.web.locating import calibration

PAGE_BYTES = 4096


@pytest.fixture
def old(tmp_path):
    """9,000 reports, 3 more in the log, 700 lines, and 6 epochs of which the first and fourth are key frames.

    Line 300 retracts the event of line 1, and line 600 revises that of line 301.
    """
    with writing(tmp_path / "old" / "n1") as store:
        store.submit([report(seq=seq, time=START_S + seq**0.5) for seq in range(9000)])
        lines = [{"time": START_S + number, "x": number**0.5} for number in range(700)]
        lines[299] = {"first": BASE + 1, "revision": 2, "status": "retracted"}
        lines[599] = {"first": BASE + 301, "revision": 2}
        store.publish(*lines)
        for epoch in range(1, 7):
            store.calibrate(numbered(epoch), None if epoch in (1, 4) else numbered(epoch - 1))
        store.publish(epoch=6)
        for secret, role in (("gateway", "device"), ("revoked", None)):
            store.apply(put_token(store, secret, role))
    leave_in_log(tmp_path / "old" / "n1", lambda store: reports_for(store, 3))
    return tmp_path / "old"


def numbered(epoch):
    placements = calibration().placements.copy()
    placements["position_m"][0, 2] = epoch
    return dataclasses.replace(calibration(), placements=placements)


def spoil(site, table, where):
    """`where` is a block's first number, or for a table that is no series an SQL condition."""
    if isinstance(where, int):
        spoil_block(site / "n1" / ARCHIVE_FILE, table, where)
        return
    with contextlib.closing(sqlite3.connect(site / "n1" / ARCHIVE_FILE, isolation_level=None)) as db:
        assert db.execute(f"UPDATE {table} SET block = substr(block, 1, 30) WHERE {where}").rowcount


def salvaged(site):
    """Returns what `backup` said, and the archive of a site beside it that is restored from that."""
    said = soundfix("backup", backup := site.parent / "backup", "--dir", site, "--incomplete")
    soundfix(*RESTORE_REAL, backup, "--dir", site.parent, "--trust-clock", "--replace")
    check_archive(path := site.parent / "n1" / ARCHIVE_FILE, whole=True)
    backup.unlink()
    return said, contextlib.closing(Archive(path))


def kept_settings(archive):
    """Returns all but the note that the restore itself has left."""
    settings = archive.settings()
    del settings["restore/0"]
    return settings


def test_a_restored_site_serves_all_but_the_damaged_blocks(old, monkeypatch, tmp_path):
    spoil(old, "reports", 4096)
    spoil(old, "lines", BASE + 256)
    assert "--incomplete" in refusal("backup", tmp_path / "backup", "--dir", old)
    said, archive = salvaged(old)
    archive.thing.close()
    assert "lost 4096 of those reports, 256 more lines, 0 epochs" in said
    with Cluster(monkeypatch, tmp_path, calibration(), START_S + 1000, 0, 1, RESTORED_POSITION) as cluster:
        cluster.start()
        (node,) = cluster.nodes
        assert [each["seq"] for each in stored_reports(cluster, node)] == [*range(4096), *range(8192, 9003)]
        cursors = [BASE]
        while lines := cluster.call(node, node.service.lines_after(cursors[-1])):
            cursors += [line.cursor for line in lines]
        assert [each - BASE for each in cursors] == [*range(256), *range(512, 701)]
        with pytest.raises(CursorGone, match="damage"):
            cluster.call(node, node.service.resolve_cursor(str(BASE + 300)))
        again = [report(seq=seq, time=START_S + seq**0.5) for seq in (5, 5000)]
        assert cluster.call(node, node.service.submit(again)) == {}
        assert [each["seq"] for each in stored_reports(cluster, node)[-2:]] == [9002, 5000]


@pytest.mark.parametrize(
    ("table", "where", "at_first"),
    [("reports", 0, "honest"), ("reports", 4096, "rogue"), ("copies", "true", "rogue")],
    ids=["the report", "its reserves", "its copies"],
)
def test_one_version_of_a_report_counts_whichever_part_was_lost(
    monkeypatch, tmp_path, table, where, at_first
):
    def bring_all():
        for sender, level_db in senders.items():
            bring(cluster, sender, at_level(level_db, 3))
            bring(cluster, Sender("other"), [report("other", seq=next(seqs)) for _ in range(fill.pop())])

    def counting():
        stored = stored_reports(cluster, cluster.nodes[0])
        return [each["token"] for each in stored if each["token"] != "other" and not each.get("withdrawn")]

    senders = {ROGUE: 10.0, HONEST: 20.0, Sender("third"): 30.0}
    # The first three reports begin the first block, and all their reserves are in the second.
    seqs, fill = itertools.count(), [1, 1, 4096, 1, 4093]
    with Cluster(monkeypatch, old := tmp_path / "old", calibration(), START_S, 0, 1) as cluster:
        cluster.start()
        bring_all()
        cluster.run(2)
    spoil(old, table, where)
    salvaged(old)[1].thing.close()
    with Cluster(monkeypatch, tmp_path, calibration(), START_S + 1000, 0, 1, RESTORED_POSITION) as cluster:
        cluster.start()
        assert counting() == [at_first] * 3
        del senders[ROGUE]
        bring_all()
        assert counting() == [at_first] * 3
        withdraw(cluster, ROGUE)
        assert counting() == ["honest"] * 3
        withdraw(cluster, HONEST)
        assert counting() == ["third"] * 3


def test_an_event_whose_newest_line_is_lost_is_not_given_as_it_once_was(old):
    spoil(old, "lines", BASE + 256)
    with salvaged(old)[1] as archive:
        found = [line.cursor - BASE for line in find_events(archive, Query(limit=1000), []).items]
        assert sorted(found) == [*range(2, 256), *range(512, 701)]
        assert not revisions_of(archive, [name_of("e", BASE + 1)])
        assert read_incident(archive, BASE + 1) is None
        assert read_incident(archive, BASE + 301).events == 1


@pytest.mark.parametrize(("damaged", "left"), [(2, [1, 4, 5, 6]), (5, [1, 2, 3, 4]), (4, [1, 2, 3])])
def test_the_epochs_that_do_not_rest_on_a_damaged_one_are_kept(old, damaged, left):
    spoil(old, "epochs", damaged)
    with salvaged(old)[1] as archive:
        epochs = [archive.epoch(number) for number in (*range(1, 7), archive.state().epoch)]
        heights_m = [each.calibration.placements["position_m"][0, 2] for each in epochs if each]
    assert heights_m == [*left, left[-1]]


def test_a_page_of_zeros_costs_only_what_was_on_it(old, tmp_path):
    path = old / "n1" / ARCHIVE_FILE
    sound, settings = path.read_bytes(), history_of(old / "n1").settings
    for start in range(PAGE_BYTES, len(sound), PAGE_BYTES):
        shutil.copytree(old, site := tmp_path / str(start) / "old")
        (site / "n1" / ARCHIVE_FILE).write_bytes(
            sound[:start] + bytes(PAGE_BYTES) + sound[start + PAGE_BYTES :]
        )
        with salvaged(site)[1] as archive:
            state = archive.state()
            seqs = archive.reports_by_id(0, state.next_report_id)["seq"]
            assert all(seq in (number, -1) for number, seq in enumerate(seqs)) and len(seqs) == 9003
            assert [seqs.min() < 0, state.num_lines < 700, not archive.epoch(6)].count(True) <= 1
            assert archive.roster().arrays.names == ["a1"] and kept_settings(archive) == settings


@pytest.mark.parametrize("copy", [0, 1])
@pytest.mark.parametrize("table", ["state", "names", "settings"])
def test_a_changed_byte_in_either_copy_of_what_cannot_be_done_without_costs_nothing(old, table, copy):
    path, before = old / "n1" / ARCHIVE_FILE, history_of(old / "n1")
    with contextlib.closing(Archive(path)) as archive:
        (block,) = archive.select(f"SELECT block FROM {table}")[-1]
    data = bytearray(path.read_bytes())
    data[[each.end() for each in re.finditer(re.escape(block), data)][copy] - 1] ^= 1
    path.write_bytes(data)
    said, opened = salvaged(old)
    with opened as archive:
        assert "lost 0 of those reports, 0 more lines" in said and archive.state().next_report_id == 9003
        assert kept_settings(archive) == before.settings and archive.roster().arrays.names == ["a1"]


def test_damage_to_both_copies_of_a_setting_is_refused(old, tmp_path):
    spoil(old, "settings", "true")
    assert "settings cannot be read" in refusal("backup", tmp_path / "backup", "--dir", old, "--incomplete")


def test_the_data_folder_of_a_replica_does_not_pass_for_a_whole_site(old, tmp_path):
    (old / "n1" / "etcd").mkdir()
    assert "one of several replicas" in refusal("backup", tmp_path / "backup", "--dir", old)


def test_a_lack_of_memory_is_not_taken_for_damage(monkeypatch):
    error = zstandard.ZstdError("zstd decompressor error: Allocation error : not enough memory")
    monkeypatch.setattr(
        zstandard,
        "ZstdDecompressor",
        mock.Mock(**{"return_value.decompressobj.return_value.decompress.side_effect": error}),
    )
    with pytest.raises(MemoryError):
        verify(seal(1))
