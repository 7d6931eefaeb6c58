"""A node with no peers rebuilds what its disk damages."""

import contextlib
import errno
import os
import shutil

import numpy as np
import pytest

from soundfix.store.archive_checks import check_archive
from soundfix.store.archive_files import export_archive, mend_segments
from soundfix.store.archive_writer import ArchiveWriter
from soundfix.store.blocks import ArchiveDamaged, OldBlockDamaged
from soundfix.store.salvage import Lost, salvage_archive
from soundfix.store.segments.files import folder_of
from soundfix.store.segments.parity import parity_path, rebuilt, store_parity
from tests.support.open_bugs import open_bug
from tests.support.store.histories import add_days
from tests.support.store.ledgers import Store, report
from tests.support.store.segments import fresh, segment_file
from tests.support.store.spoiling import spoil_block

SECTOR = 4096


@pytest.fixture
def alone(tmp_path):
    with contextlib.closing(Store(tmp_path / "archive.sqlite", has_peers=False)) as store:
        yield store


def all_reports(path):
    with fresh(path) as archive:
        return archive.reports_by_id(0, archive.state().next_report_id).tobytes()


@pytest.mark.parametrize("is_damaged", [False, True])
def test_a_single_node_s_reports_outlast_a_damaged_block(alone, tmp_path, is_damaged):
    first_id = alone.state.next_report_id
    alone.submit([report(seq=seq) for seq in range(20)])
    alone.flush()
    sound = all_reports(alone.path)
    if is_damaged:
        spoil_block(alone.path, "reports", first_id)
    assert salvage_archive(alone.path, tmp_path / "copy").reports == 0
    assert all_reports(alone.path) == sound


def test_a_salvage_loses_nothing_with_a_page_of_open_blocks(alone, tmp_path):
    add_days(alone, range(1))
    sound = all_reports(alone.path)
    alone.archive.select("PRAGMA wal_checkpoint(TRUNCATE)")
    ((page,),) = alone.archive.select("SELECT rootpage FROM sqlite_master WHERE name = 'open_reports'")
    alone.close()
    with alone.path.open("r+b") as file:
        file.seek((page - 1) * SECTOR)
        file.write(bytes(SECTOR))
    assert salvage_archive(alone.path, tmp_path / "copy") == Lost()
    assert all_reports(tmp_path / "copy") == sound


@open_bug("SQLite puts a block and its spare, which are written together, on neighbouring pages")
def test_a_salvage_loses_no_report_with_one_page_of_flash_memory(alone, tmp_path):
    add_days(alone, range(2), flush_share=1)
    alone.archive.select("PRAGMA wal_checkpoint(TRUNCATE)")
    alone.close()
    data, length = alone.path.read_bytes(), 4 * SECTOR
    for start in range(length, len(data) - length + 1, length):
        shutil.rmtree(folder := tmp_path / "damaged", ignore_errors=True)
        folder.mkdir()
        (folder / "archive").write_bytes(data[:start] + bytes(length) + data[start + length :])
        with contextlib.suppress(ArchiveDamaged):  # Both copies of the state may be there too.
            assert salvage_archive(folder / "archive", folder / "copy").reports == 0


def test_a_damaged_open_block_is_sealed_sound_and_its_spare_goes(alone):
    add_days(alone, range(3))
    sound = all_reports(alone.path)
    spoil_block(alone.path, "reports", 0)
    alone.writer.seal_all()
    assert all_reports(alone.path) == sound and not mend_segments(alone.path)
    spares = alone.archive.select("SELECT place FROM spare_blocks")
    assert spares == alone.archive.select("SELECT place FROM directories WHERE key LIKE 'open %' ORDER BY 1")


@pytest.mark.parametrize(
    "damage",
    [
        lambda path: path.write_bytes(b"spoiled" + path.read_bytes()[7:]),
        lambda path: path.write_bytes(path.read_bytes()[:-9]),
        lambda path: path.unlink(),
    ],
    ids=["a block", "the directory", "the file"],
)
def test_a_damaged_segment_is_read_backed_up_and_mended(alone, tmp_path, damage):
    add_days(alone, range(3))
    alone.writer.seal_all()
    sound, data = all_reports(alone.path), (path := segment_file(alone.path, "reports", 0)).read_bytes()
    damage(path)
    assert all_reports(alone.path) == sound and check_archive(alone.path, whole=True)
    export_archive(alone.path, tmp_path / "backup")
    assert all_reports(tmp_path / "backup") == sound
    assert mend_segments(alone.path) == [path.name] and path.read_bytes() == data


def test_damaged_parity_is_written_anew_and_never_gives_a_wrong_segment(alone):
    add_days(alone, range(3))
    alone.writer.seal_all()
    path = segment_file(alone.path, "reports", 0)
    data, parity = path.read_bytes(), parity_path(path).read_bytes()
    parity_path(path).write_bytes(parity[:-50] + bytes(50))
    path.write_bytes(b"")
    with pytest.raises(OldBlockDamaged):
        check_archive(alone.path, whole=True)
    path.write_bytes(data)
    assert not mend_segments(alone.path) and parity_path(path).read_bytes() == parity


def test_a_node_gains_spares_and_parity_when_it_is_left_alone_and_drops_them_among_peers(tmp_path):
    with contextlib.closing(Store(path := tmp_path / "archive.sqlite")) as store:
        add_days(store, range(3))
        store.writer.seal_all()
    sound = all_reports(path)
    for has_peers in (False, True):
        with contextlib.closing(ArchiveWriter(path, has_peers=has_peers)) as writer, writer.transaction():
            pass
        mend_segments(path)
        assert any(folder_of(path).glob("*.parity")) != has_peers
        if not has_peers:
            for first in (0, 2400):
                spoil_block(path, "reports", first)
            assert all_reports(path) == sound
    with fresh(path) as archive:
        assert not archive.has("spare_blocks")


def test_a_node_that_gains_peers_mends_a_segment_before_it_drops_its_parity(alone):
    """The new peers have no copy yet."""
    add_days(alone, range(3))
    alone.writer.seal_all()
    data = (path := segment_file(alone.path, "reports", 0)).read_bytes()
    alone.close()
    path.write_bytes(b"spoiled" + data[7:])
    with contextlib.closing(ArchiveWriter(alone.path, has_peers=True)) as writer, writer.transaction():
        pass
    assert mend_segments(alone.path) == [path.name]
    assert path.read_bytes() == data and not parity_path(path).exists()


@pytest.mark.parametrize("size", [1, SECTOR, 16 * SECTOR + 1, 3_000_001])
def test_parity_rebuilds_any_stretch_of_its_own_size(tmp_path, size):
    draw, path = np.random.default_rng(size), tmp_path / "segment"
    store_parity(path, data := draw.bytes(size))
    assert parity_path(path).stat().st_size <= max(16 * SECTOR, size / 32) + size / 1000 + SECTOR
    length = min(size, max(16, size // SECTOR // 32) * SECTOR)
    for start in range(0, size - length + 1, 37 * SECTOR):
        path.write_bytes(data[:start] + draw.bytes(length) + data[start + length :])
        assert rebuilt(path) == data


def test_parity_rebuilds_sectors_that_the_disk_refuses_to_read(tmp_path, monkeypatch):
    path, read = tmp_path / "segment", os.preadv
    store_parity(path, data := np.random.default_rng(1).bytes(100 * SECTOR))
    path.write_bytes(data)

    def refuse(descriptor, buffers, start):
        if start in (40 * SECTOR, 77 * SECTOR):
            raise OSError(errno.EIO, "Input/output error")
        return read(descriptor, buffers, start)

    monkeypatch.setattr(os, "preadv", refuse)
    assert rebuilt(path) == data
