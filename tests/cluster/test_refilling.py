"""A node gets its history back despite bad links and small disks, and is not vouched for meanwhile."""

import asyncio
import errno
import json
from types import SimpleNamespace

from soundfix.cluster.files.folder import NodeFolder
from soundfix.cluster.files.origin import Origin, adopt_origin, archives_set_aside
from soundfix.cluster.quorum.fetching import Fetcher
from soundfix.store.segments.files import folder_of, make_folder, wanted_folder
from tests.support.cluster.fetching import add_sealed_days
from tests.support.cluster.lost_replicas import pretend
from tests.support.cluster.sites import eventually
from tests.support.store.segments import segment_file


def test_a_segment_that_a_copy_needs_is_still_wanted_after_a_failed_fetch(check, tmp_path):
    async def test(cluster):
        await cluster.kill(*cluster.names)
        folder = NodeFolder(cluster.folder("n3"), has_peers=True)
        (request := make_folder(wanted_folder(folder.archive)) / f"reports-0-9-{0:016}").touch()
        fetcher = Fetcher(cluster.settings, cluster.settings.node("n3"), folder)
        for is_refilling in (True, False):
            folder.is_refilling = is_refilling
            await asyncio.to_thread(fetcher._get, request.name)
            assert request.exists() == is_refilling

    check(test)


def test_a_segment_of_the_history_that_was_set_aside_takes_no_room_again(check, tmp_path):
    async def test(cluster):
        file = segment_file(add_sealed_days(tmp_path / "own", range(2)), "reports", 0)
        adopt_origin(tmp_path / "own", Origin(5, 1))
        fetcher = Fetcher(cluster.settings, cluster.settings.node("n3"), NodeFolder(tmp_path / "own"))
        await asyncio.to_thread(fetcher._get, file.name)
        assert file.samefile(folder_of(*archives_set_aside(tmp_path / "own")) / file.name)

    check(test)


def test_a_node_with_no_room_for_a_copy_asks_again_only_with_more(check, monkeypatch):
    async def fill_disk(*_):
        asked.append(disk.free)
        raise OSError(errno.ENOSPC, "No space left on device")

    async def test(cluster):
        backing = cluster.backings["n3"]
        backing._peers.fetch_archive = fill_disk
        pretend(cluster, "n1", archived=5)
        for disk.free in (10, 20):
            while disk.free not in asked:
                await backing.refill("it is empty")
            assert not await backing.refill("it is empty")
        assert asked == [10, 20]

    asked, disk = [], SimpleNamespace()
    monkeypatch.setattr(
        "soundfix.cluster.quorum.refilling.shutil", SimpleNamespace(disk_usage=lambda _: disk)
    )
    check(test)


def test_no_answer_vouches_for_a_node_that_has_just_been_killed(site):
    site.up("--nodes", "3")
    first, _, last = site.nodes
    eventually(lambda: json.loads(site.call(first, "/v1/nodes", "viewer"))["nodes"][-1]["ready"])
    site.kill(last)
    for path in ("/v1/nodes", "/v1/status"):
        answer = eventually(lambda path=path: site.call(first, path, "viewer"))
        assert not json.loads(answer)["nodes"][-1]["ready"]
