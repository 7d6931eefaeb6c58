"""Damage to the tables of an earlier release is found before they are converted, and can be salvaged."""

import contextlib
import shutil
import sqlite3
from pathlib import Path

import pytest

from soundfix.store.archive.checks import check_archive
from soundfix.store.archive.writer import ArchiveWriter
from soundfix.store.queries.search import find_events
from soundfix.store.recovery.salvage import salvage_archive
from soundfix.store.schema.blocks import ArchiveDamaged
from tests.support.store.archive import change_unseen
from tests.support.store.histories import all_pages, everything
from tests.support.store.segments import fresh


@pytest.fixture
def path(tmp_path):
    shutil.unpack_archive(Path(__file__).parents[1] / "cluster" / "site-0.5.0.tar.xz", tmp_path)
    return tmp_path / "n1" / "archive.sqlite"


def convert(path):
    with contextlib.closing(ArchiveWriter(path)) as writer:
        while writer.convert():
            pass


@pytest.mark.parametrize(
    "change",
    [
        "UPDATE lines SET first = first + 1 WHERE first = (SELECT max(first) FROM lines)",
        "UPDATE events SET retracted = 1",
        "UPDATE events SET x = 5.5",
        "UPDATE events SET revisions = '0 0 '",
        "UPDATE report_times SET chunk = chunk + 9",
        "DELETE FROM events WHERE id % 2",
        "DELETE FROM lines WHERE first = (SELECT min(first) FROM lines)",
        "DELETE FROM reports WHERE first = (SELECT max(first) FROM reports)",
    ],
)
def test_damage_outside_the_blocks_is_found_and_never_converted_into_a_wrong_answer(path, change):
    with fresh(path) as archive:
        sound = everything(archive)
    change_unseen(path, change)
    with pytest.raises(ArchiveDamaged):
        check_archive(path)
    with fresh(path) as archive, pytest.raises(ArchiveDamaged):
        everything(archive)
    try:
        convert(path)
    except ArchiveDamaged:
        return
    with fresh(path) as archive:
        assert everything(archive) == sound


def test_a_damaged_block_stops_the_conversion_and_costs_a_salvage_only_itself(path, tmp_path):
    with fresh(path) as archive:
        true = all_pages(find_events, archive)
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as db:
        sql = """UPDATE {0} SET block = substr(block, 1, 30)
            WHERE first = (SELECT max(first) FROM {0}) RETURNING count"""
        counts = [db.execute(sql.format(table)).fetchall()[0][0] for table in ("reports", "lines")]
    with pytest.raises(ArchiveDamaged):
        convert(path)
    lost = salvage_archive(path, tmp_path / "copy")
    assert [lost.reports, lost.lines] == counts and check_archive(tmp_path / "copy", whole=True)
    with fresh(tmp_path / "copy") as archive:
        last = archive.state().cursor - lost.lines
        assert all_pages(find_events, archive) == [line for line in true if line.cursor <= last]
