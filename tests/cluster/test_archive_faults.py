"""A node replaces a damaged archive only by a sound copy, and takes nothing else for damage."""

import asyncio
import contextlib
import sqlite3
import sys
from unittest import mock

import pytest

from soundfix.cluster import node as node_module
from soundfix.cluster import scrubbing
from soundfix.cluster.files.folder import NodeFolder
from soundfix.cluster.files.origin import ARCHIVE_FILE, archives_set_aside
from soundfix.cluster.tasks import running
from soundfix.store.archive.checks import check_archive
from soundfix.store.archive.reader import Archive
from soundfix.store.schema.blocks import ArchiveDamaged
from tests.support.cluster.folders import RESTORE_REAL, add_reports, refusal, soundfix
from tests.support.cluster.logs import within_deadline
from tests.support.cluster.sites import eventually
from tests.support.store.spoiling import spoil_block

# A node whose syncs of the archive fail for as long as a file exists. It counts them in that file.
FAILING_NODE = """
import errno, os, runpy, sys
flag, fsync = sys.argv.pop(1), os.fsync
def failing(file):
    name = os.readlink(f"/proc/self/fd/{file if isinstance(file, int) else file.fileno()}")
    if name.endswith("archive.sqlite-wal") and os.path.exists(flag):
        os.truncate(flag, os.path.getsize(flag) + 1)
        raise OSError(errno.ENOSPC, "No space left on device")
    fsync(file)
os.fsync = failing
runpy.run_module("soundfix", run_name="__main__")
"""


def test_no_archive_is_set_aside_until_a_sound_copy_has_come(site):
    site.up("--nodes", "3")
    site.report(site.nodes[0])
    site.assert_every_report_is_kept_once()
    folders = [site.folder / node["name"] for node in site.nodes]
    sound = {}
    for node, folder in zip(site.nodes, folders, strict=True):
        site.kill(node)
        with contextlib.closing(sqlite3.connect(folder / ARCHIVE_FILE)) as db:
            db.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        sound[folder] = (folder / ARCHIVE_FILE).read_bytes()
        (folder / ARCHIVE_FILE).write_bytes(sound[folder].replace(b"KEY, block", b"KEY, blnck"))
    for node in site.nodes:
        node["pid"] = site.start(node["command"]).pid
    for node in site.nodes:
        eventually(lambda node=node: "no node has sent a sound copy" in site.why_not_ready(node))
    assert not any(map(archives_set_aside, folders))

    site.kill(site.nodes[0])
    (folders[0] / ARCHIVE_FILE).write_bytes(sound[folders[0]])
    site.restart(site.nodes[0])
    site.assert_every_report_is_kept_once()
    assert [len(archives_set_aside(folder)) for folder in folders] == [0, 1, 1]


def test_the_daily_check_notes_a_damaged_old_block_and_stops_at_other_damage(tmp_path, monkeypatch):
    async def scrub_until(condition):
        async with running(scrubbing.keep_scrubbing(folder)):
            while not condition():
                await asyncio.sleep(0.05)

    def change(sql):
        with contextlib.closing(sqlite3.connect(folder.archive, isolation_level=None)) as db:
            db.execute(sql)

    monkeypatch.setattr(scrubbing, "_FIRST_AFTER_S", 0.0)
    add_reports(tmp_path, 9000)
    (folder := NodeFolder(tmp_path)).inspect_archive()
    spoil_block(folder.archive, "reports", 0)
    asyncio.run(within_deadline(scrub_until(lambda: folder.damage)))
    assert folder.archived == 0 < folder.synced
    change("DELETE FROM directories WHERE place = 1")
    with pytest.raises(ArchiveDamaged, match="directory of the open reports"):
        asyncio.run(within_deadline(scrub_until(lambda: False)))


def back_up_with_a_damaged_old_block(folder):
    add_reports(folder / "n1", 9000)
    spoil_block(folder / "n1" / ARCHIVE_FILE, "reports", 0)
    command = ("backup", folder / "backup", "--dir", folder)
    assert "--incomplete" in refusal(*command)
    soundfix(*command, "--incomplete")
    return folder / "backup"


def test_an_archive_with_a_damaged_old_block_can_be_copied(tmp_path):
    with contextlib.closing(Archive(back_up_with_a_damaged_old_block(tmp_path))) as archive:
        assert archive.reports_by_id(4096, 9000)["seq"].tolist() == list(range(4096, 9000))


def test_the_rest_of_an_archive_with_a_damaged_old_block_can_be_restored(tmp_path):
    said = soundfix(*RESTORE_REAL, back_up_with_a_damaged_old_block(tmp_path), "--dir", tmp_path / "new")
    assert "4096 of those reports, and 0 more lines, were LOST" in said


def test_a_single_node_goes_on_by_itself_after_failed_syncs(site, tmp_path):
    site.up()
    [node], flag = site.nodes, tmp_path / "full"
    site.kill(node)
    arguments = node["command"][node["command"].index("node") :]
    node["command"] = [sys.executable, "-c", FAILING_NODE, str(flag), *arguments]
    site.restart(node)
    site.report(node)
    flag.touch()
    eventually(lambda: flag.stat().st_size >= 2)
    flag.unlink()
    site.report(node)
    site.assert_every_report_is_kept_once()
    assert not archives_set_aside(site.folder / node["name"])


class Alone:
    """A node's backing whose one peer seems to have a sound archive, and never sends it."""

    def __init__(self, folder):
        self.folder, self.num_copies_tried = folder, 0

    async def log(self):
        return None

    async def step_back(self):
        pass

    async def refill(self, cause):
        self.num_copies_tried += 1
        return False

    async def until_replaceable(self):
        while not self.folder.damage:
            await asyncio.sleep(0.01)


def run_node_until(folder, monkeypatch, on_service):
    """Run a node's loop round stand-ins for its service, until `on_service` returns true for one."""

    async def forever(*_):
        await asyncio.Event().wait()

    async def run():
        done = asyncio.Event()

        def service(*_):
            if on_service():
                done.set()
            return mock.Mock(run=forever, synced_position=1, hand_over=mock.AsyncMock(side_effect=OSError))

        monkeypatch.setattr(node_module, "Service", service)
        port = mock.Mock(serving=lambda _: contextlib.nullcontext())
        async with running(
            node_module._Node(
                "n1", node_module.ServiceOptions(), folder, backing, port, mock.Mock(), False
            ).run()
        ):
            await done.wait()

    backing = Alone(folder)
    asyncio.run(within_deadline(run()))
    return backing


def test_a_node_with_a_damaged_old_block_serves_again_if_no_copy_comes(tmp_path, monkeypatch):
    monkeypatch.setattr(scrubbing, "_FIRST_AFTER_S", 0.0)
    add_reports(tmp_path, 9000)
    (folder := NodeFolder(tmp_path)).inspect_archive()
    spoil_block(folder.archive, "reports", 0)
    assert run_node_until(folder, monkeypatch, lambda: folder.damage).num_copies_tried == 1


def test_a_working_service_is_not_ended_before_a_sound_copy_is_at_hand(check):
    async def test(cluster):
        await cluster.voting(*cluster.names)
        backings = [cluster.backings[name] for name in cluster.names]
        own, *others = folders = [each._folder for each in backings]
        for folder in folders:
            add_reports(folder.path, 9000)
            sound = folder.archive.read_bytes()
            spoil_block(folder.archive, "reports", 0)
            folder.note_refill(2)
        own.damage = "a block fails its checksum"
        replaceable = asyncio.create_task(backings[0].until_replaceable())
        # The others find their own damage only when they are asked for a copy.
        while not (replaceable.done() or all(folder.damage for folder in others)):
            await asyncio.sleep(0.05)
        assert not replaceable.done()
        others[-1].archive.write_bytes(sound)
        others[-1].note_refill(2)
        await replaceable
        await cluster.kill("n3")
        assert await backings[0].refill(own.damage)
        assert check_archive(own.archive, whole=True) and not any((own.path / "scratch").iterdir())

    check(test)


def test_an_earlier_release_s_archive_is_indexed_before_the_node_serves(tmp_path, monkeypatch):
    add_reports(tmp_path, 10)
    (folder := NodeFolder(tmp_path)).inspect_archive()
    found = []
    with contextlib.closing(sqlite3.connect(folder.archive, isolation_level=None)) as db:
        db.execute("DROP INDEX settings_twin")
        sql = "SELECT count(*) FROM sqlite_master WHERE name = 'settings_twin'"
        run_node_until(folder, monkeypatch, lambda: found.append(db.execute(sql).fetchone()) or True)
    assert found == [(1,)]
