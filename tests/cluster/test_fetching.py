"""A node serves before it has every segment, fetches those that it lacks, and never answers from part."""

import asyncio
import json
import shutil
import time
import urllib.error
import zipfile
from types import SimpleNamespace

import msgspec
import pytest

from soundfix.cluster.files.folder import NodeFolder
from soundfix.cluster.files.origin import ARCHIVE_FILE
from soundfix.cluster.quorum.fetching import Fetcher
from soundfix.cluster.quorum.trimming import Trimmer
from soundfix.cluster.tasks import running
from soundfix.store.archive.checks import check_archive
from soundfix.store.recovery.archive_files import read_catalogue
from soundfix.store.segments.files import folder_of, names_in
from tests.support.cluster.fetching import add_sealed_days
from tests.support.cluster.folders import RESTORE_REAL, refusal, soundfix
from tests.support.cluster.logs import write
from tests.support.cluster.sites import eventually
from tests.support.store.histories import everything
from tests.support.store.segments import fresh, segment_file
from tests.support.store.spoiling import spoil_block


def status_of(site, node, *request):
    try:
        site.call(node, *request)
    except urllib.error.HTTPError as error:
        with error:
            return error.status
    return 200


def test_a_node_with_an_empty_disk_serves_while_old_history_is_out_of_reach(site, tmp_path):
    add_sealed_days(tmp_path / "old" / "n1", range(6))
    soundfix("backup", tmp_path / "backup", "--dir", tmp_path / "old")
    soundfix(*RESTORE_REAL, tmp_path / "backup", "--dir", site.folder)
    site.up("--nodes", "3")
    first, _, last = site.nodes
    *others, own = (site.folder / node["name"] / ARCHIVE_FILE for node in site.nodes)
    site.report(first)
    whole = site.call(first, "/v1/reports", "admin")
    eventually(lambda: all(names_in(folder_of(path)) >= set(read_catalogue(path)) for path in others))
    site.kill(last)
    shutil.rmtree(last["dir"])
    oldest = [segment_file(path, "reports", 0) for path in others]
    hidden = [path.rename(tmp_path / str(number)) for number, path in enumerate(oldest)]
    assert status_of(site, first, "/v1/reports", "admin") == 503  # So it knows that it lacks that segment.

    site.restart(last)
    live = b'{"array":"b","boot":1,"seq":1,"time":%d,"kind":"heartbeat"}' % time.time()
    resent = whole.splitlines()[7]
    eventually(lambda: site.call(last, "/v1/reports", "device", live))
    assert status_of(site, last, "/v1/reports", "device", resent) == 503
    assert status_of(site, last, "/v1/reports", "admin") == 503
    eventually(lambda: b"yet to copy 1 segments" in site.call(first, "/v1/status", "admin"))

    hidden[1].rename(oldest[1])
    assert json.loads(eventually(lambda: site.call(last, "/v1/reports", "device", resent)))["accepted"] == 1
    assert site.call(last, "/v1/reports", "admin").splitlines()[:-1] == whole.splitlines()
    # A damaged file is fetched again by itself.
    site.kill(last)
    spoil_block(own, "reports", 1200)
    site.restart(last)
    assert site.call(last, "/v1/reports", "admin").splitlines()[:-1] == whole.splitlines()
    assert check_archive(own, whole=True)


def test_a_segment_that_no_other_node_has_counts_again_once_its_file_is_put_back(check, tmp_path):
    async def test(cluster):
        archive = add_sealed_days(tmp_path / "own", range(2))
        folder, file = NodeFolder(archive.parent, has_peers=True), segment_file(archive, "reports", 0)
        fetcher = Fetcher(cluster.settings, cluster.settings.node("n3"), folder)
        hidden = file.rename(tmp_path / "hidden")
        await asyncio.to_thread(fetcher._get, file.name)
        assert list(folder.lacking) == [file.name]
        hidden.rename(file)
        await asyncio.to_thread(fetcher._get, file.name)
        assert not folder.lacking

    check(test)


def test_a_refilling_replica_vouches_for_the_log_once_it_lacks_nothing_that_the_log_holds(check, monkeypatch):
    async def test(cluster):
        [log] = await cluster.voting("n1")
        *_, sealed_at, _ = sorted(await write(cluster, "n1", b"sealed"))
        await cluster.kill("n3")
        for name in ("n1", "n2"):
            cluster.backings[name]._folder.note_refill(sealed_at)
        backing, seen = cluster.backings["n1"], asyncio.Queue()
        backing._folder.lacking = {f"reports-0-9-{0:016}": sealed_at}

        async def note(_, archived):
            seen.put_nowait(archived)

        monkeypatch.setattr(Trimmer, "trim_through", lambda _, now_s, archived, *rest: archived)
        monkeypatch.setattr("soundfix.cluster.quorum.backing._trim", note)
        async with running(backing._keep_trimming(log)):
            assert await seen.get() == [0, sealed_at, 0]
        await log.trim(max(await write(cluster, "n1", b"later")))
        async with running(backing._keep_trimming(log)):
            while await seen.get() != [sealed_at, sealed_at, 0]:
                pass

    check(test)


@pytest.mark.parametrize(("holders", "num_left"), [(["n1"], 10), (["n1", "n2"], 4)])
def test_a_worker_that_is_short_of_room_evicts_only_what_most_replicas_have(
    check, tmp_path, monkeypatch, holders, num_left
):
    async def test(cluster):
        own = folder_of(add_sealed_days(tmp_path / "worker", range(6)))
        for name in holders:
            shutil.copytree(own, cluster.folder(name) / own.name)
        monkeypatch.setattr("soundfix.cluster.quorum.fetching._LEAST_KEPT_S", 0.0)
        worker = msgspec.structs.replace(cluster.settings.node("n3"), replica=False)
        fetcher = Fetcher(cluster.settings, worker, NodeFolder(own.parent, has_peers=True))
        # The file system reserves most of the second disk.
        for free, used, expected in ((50, 50, 10), (10, 10, 10), (10, 90, num_left)):
            disk = SimpleNamespace(free=free << 30, used=used << 30, total=100 << 30)
            monkeypatch.setattr(shutil, "disk_usage", lambda _, disk=disk: disk)
            await asyncio.to_thread(fetcher._evict)
            assert len(names_in(own)) == expected

    check(test)


def test_a_chain_of_backups_restores_all_of_history_and_names_a_missing_link(tmp_path):
    site, backups = tmp_path / "site", [tmp_path / "backups" / name for name in ("whole", "second", "third")]
    for backup, base, days in zip(backups, [None, *backups], (range(6), [6], [7]), strict=False):
        path = add_sealed_days(site / "n1", days)
        soundfix("backup", backup, "--dir", site, *(["--since", base] if base else []))
    assert [len(zipfile.ZipFile(each).namelist()) for each in backups] == [10, 2, 2]
    backups[1].rename(away := tmp_path / "away")
    restore = (*RESTORE_REAL, backups[2], "--dir", tmp_path / "new")
    assert "adds to the backup second: put that in the same folder" in refusal(*restore)
    away.rename(backups[1])
    sound = backups[0].read_bytes()
    for damaged in (sound[:-100], sound[:-9000] + b"spoiled" + sound[-8993:]):
        backups[0].write_bytes(damaged)
        assert "is not a sound backup" in refusal(*restore)
    backups[0].write_bytes(sound)
    soundfix(*restore)
    with fresh(path) as old, fresh(tmp_path / "new" / "n1" / ARCHIVE_FILE) as new:
        assert everything(new) == everything(old)


def test_a_sound_copy_of_a_chain_is_restored_though_the_original_is_damaged(tmp_path):
    site, original, copy = tmp_path / "site", tmp_path / "backups", tmp_path / "far" / "away"
    add_sealed_days(site / "n1", range(3))
    soundfix("backup", first := original / "monday", "--dir", site)
    path = add_sealed_days(site / "n1", [3])
    soundfix("backup", original / "tuesday", "--dir", site, "--since", first)
    shutil.copytree(original, copy)
    first.write_bytes((sound := first.read_bytes())[:-9000] + b"spoiled" + sound[-8993:])
    soundfix(*RESTORE_REAL, copy / "tuesday", "--dir", tmp_path / "new")
    with fresh(path) as old, fresh(tmp_path / "new" / "n1" / ARCHIVE_FILE) as new:
        assert everything(new) == everything(old)
    (copy / "monday").unlink()
    assert str(first) in refusal(*RESTORE_REAL, copy / "tuesday", "--dir", tmp_path / "none")


@pytest.mark.parametrize("fate", ["kept", "deleted", "damaged", "overwritten"])
def test_a_backup_can_be_restored_whatever_had_become_of_the_first_of_its_chain(tmp_path, fate):
    names = ("week1/monday", "week1/sunday", "week2/monday" if fate in ("kept", "overwritten") else "week2/x")
    site, (first, second, last) = tmp_path / "site", [tmp_path / "backups" / name for name in names]
    for backup, since, days in ((first, [], range(3)), (second, ["--since", first], [3])):
        add_sealed_days(site / "n1", days)
        soundfix("backup", backup, "--dir", site, *since)
    path = add_sealed_days(site / "n1", [4])
    if fate == "deleted":
        first.unlink()
    elif fate == "damaged":
        first.write_bytes((sound := first.read_bytes())[:-9000] + b"spoiled" + sound[-8993:])
    assert str(second) in soundfix("backup", last, "--dir", site, "--since", second)
    if fate == "overwritten":
        last = last.replace(first)
    soundfix(*RESTORE_REAL, last, "--dir", tmp_path / "new")
    with fresh(path) as old, fresh(tmp_path / "new" / "n1" / ARCHIVE_FILE) as new:
        assert everything(new) == everything(old)


def test_no_backup_is_made_of_a_node_that_lacks_a_segment_unless_its_base_has_that(tmp_path):
    path = add_sealed_days(tmp_path / "n1", range(3))
    soundfix("backup", tmp_path / "first", "--dir", tmp_path)
    segment_file(path, "reports", 0).unlink()
    assert "lacks part of history" in refusal("backup", tmp_path / "second", "--dir", tmp_path)
    soundfix("backup", tmp_path / "second", "--dir", tmp_path, "--since", tmp_path / "first")
    assert check_archive(tmp_path / "second", whole=True)
