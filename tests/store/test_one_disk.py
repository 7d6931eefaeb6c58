"""A node with no peers rebuilds the segments that its disk damages."""

import contextlib
import errno
import os

import numpy as np
import pytest

from soundfix.store.archive.checks import check_archive
from soundfix.store.archive.writer import ArchiveWriter
from soundfix.store.recovery.archive_files import export_archive, mend_segments
from soundfix.store.schema.blocks import OldBlockDamaged
from soundfix.store.segments.files import folder_of
from soundfix.store.segments.parity import parity_path, rebuilt, store_parity
from tests.support.store.histories import add_days
from tests.support.store.ledgers import Store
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


def test_a_node_gains_parity_when_it_is_left_alone_and_drops_it_among_peers(tmp_path):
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
            spoil_block(path, "reports", 0)
            assert all_reports(path) == sound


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
