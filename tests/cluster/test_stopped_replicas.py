"""What the operator's commands make of real replicas' folders."""

import asyncio
import shutil
import time

import pytest
import uvloop
from msgspec.structs import replace

from bench.replicas import replicas
from soundfix.cluster.backup.backups import back_up
from soundfix.cluster.backup.later_changes import LaterChanges
from soundfix.cluster.backup.restoring import begin_from_archive, begin_from_own_archive, restore
from soundfix.cluster.files.origin import (
    ARCHIVE_FILE,
    Origin,
    Untried,
    declare_origin,
    load_origin,
    load_untried,
)
from soundfix.cluster.files.settings import SETTINGS_FILE, render_settings
from soundfix.cluster.quorum import channel
from soundfix.cluster.quorum.etcd_remains import read_remains
from soundfix.model.errors import InputError
from soundfix.store.archive.writer import create_archive
from soundfix.store.recovery.archive_files import read_state
from soundfix.store.schema.blocks import ArchiveDamaged
from soundfix.store.schema.records import Put, encode_entry, encode_record
from tests.support.cluster.folders import add_reports, history_of, writing
from tests.support.cluster.logs import append_all, read, within_deadline, write
from tests.support.cluster.members import trim_on_disk, until_members
from tests.support.store.ledgers import BASE

COUNT = 300


@pytest.fixture(scope="module")
def killed(tmp_path_factory):
    """Three replicas that were killed with empty archives, just after they acknowledged COUNT puts."""

    async def run(folder):
        async with replicas(folder) as cluster:
            [log] = await cluster.voting("n1")
            puts = [Put(f"key {number}", 0, bytes(1000)) for number in range(COUNT)]
            acknowledged = await append_all(log, [encode_entry([encode_record(put)]) for put in puts])
            await cluster.kill(*cluster.names)
        for node in cluster.settings.nodes:
            create_archive(node.dir / ARCHIVE_FILE)
        (folder / SETTINGS_FILE).write_text(render_settings(cluster.settings.nodes))
        return folder, cluster.settings, acknowledged

    return uvloop.run(within_deadline(run(tmp_path_factory.mktemp("site"))))


def test_the_acknowledged_end_of_a_killed_replicas_log_is_read_at_its_positions(killed):
    _, settings, acknowledged = killed
    logs = [dict(read_remains(node.dir, 0).entries) for node in settings.nodes]
    assert sum(acknowledged.items() <= log.items() for log in logs) >= 2
    assert (
        min(position for node in settings.nodes for position, _ in read_remains(node.dir, 100).entries) == 101
    )


def test_a_backup_of_a_killed_site_has_all_that_it_acknowledged(killed, tmp_path):
    back_up(killed[0], "n3", tmp_path / "n1" / ARCHIVE_FILE)
    assert len(history_of(tmp_path / "n1").settings) == COUNT


def test_a_replica_that_the_settings_now_list_alone_does_not_show_that_a_backup_is_whole(killed, tmp_path):
    (tmp_path / SETTINGS_FILE).write_text(render_settings(killed[1].nodes[:1]))
    with pytest.raises(InputError, match="no longer lists the others"):
        back_up(tmp_path, "n1", tmp_path / "backup")


def test_only_the_voters_of_the_newest_log_show_that_a_backup_is_whole(tmp_path):
    async def run():
        async with replicas(tmp_path, spares=2, take_vote_after_s=1.0) as cluster:
            for number in (1, 2):
                await cluster.kill(f"n{number}")
                await until_members(cluster, *cluster.names[number : number + 3])
            [log] = await cluster.voting("n4")
            await append_all(log, [encode_entry([encode_record(Put("last", 0, b"1"))])])
        return cluster.settings.nodes

    def back_up_with(*names):
        """The other nodes are on other machines."""
        here = [
            node if node.name in names else replace(node, dir=tmp_path / "far" / node.name) for node in nodes
        ]
        (tmp_path / SETTINGS_FILE).write_text(render_settings(here))
        create_archive(tmp_path / names[0] / ARCHIVE_FILE)
        back_up(tmp_path, names[0], tmp_path / "backup" / ARCHIVE_FILE)

    nodes = uvloop.run(within_deadline(run()))
    for names in (["n1", "n2"], ["n2", "n1", "n3"]):
        with pytest.raises(InputError, match="may have gone on"):
            back_up_with(*names)
    back_up_with("n4", "n5")
    assert "last" in history_of(tmp_path / "backup").settings


def test_a_log_begins_from_an_archive_that_the_old_one_has_moved_on_from_only_if_loss_is_accepted(
    tmp_path,
):
    async def run():
        async with replicas(tmp_path) as cluster:
            await write(cluster, "n1", b"record")
            await trim_on_disk(cluster.settings, "n1", 10)
        return cluster.settings

    settings = uvloop.run(within_deadline(run()))
    for name in ("n2", "n3"):
        shutil.rmtree(tmp_path / name)
    add_reports(tmp_path / "n1", 2)
    with pytest.raises(InputError, match="add --accept-loss"):
        begin_from_archive(settings, "n1")
    with pytest.raises(InputError, match="add --accept-loss"):
        begin_from_own_archive(tmp_path / "n1", trust_clock=False, accept_loss=False)
    assert load_origin(tmp_path / "n1") == Origin()
    assert begin_from_archive(settings, "n1", accept_loss=True) == load_origin(tmp_path / "n1").base > 0


def test_a_recovery_takes_in_what_the_archive_lacks_of_the_log(killed, tmp_path):
    _, settings, acknowledged = killed
    best = max(settings.nodes, key=lambda node: len(read_remains(node.dir, 0).entries))
    shutil.copytree(best.dir, tmp_path / best.name)
    moved = [replace(node, dir=tmp_path / node.name) for node in settings.nodes]
    assert begin_from_archive(replace(settings, nodes=moved), best.name) >= max(acknowledged)
    assert len(history_of(tmp_path / best.name).settings) == COUNT


def test_an_undo_takes_in_the_furthest_log_that_was_set_aside(killed, tmp_path):
    nodes = [replace(node, dir=tmp_path / node.name) for node in killed[1].nodes]
    (tmp_path / SETTINGS_FILE).write_text(render_settings(nodes))
    for node in killed[1].nodes:
        shutil.copytree(node.dir, tmp_path / node.name / "set-aside/0001-replaced")
    shutil.rmtree((replaced := tmp_path / "n1/set-aside/0001-replaced") / "etcd")
    restore(replaced / ARCHIVE_FILE, tmp_path, "real", LaterChanges(are_all=True), "n1", replace=True)
    assert history_of(tmp_path / "n1").settings.keys() == {"restore/0", *(f"key {n}" for n in range(COUNT))}


@pytest.mark.parametrize("damage", [b"", b"\xa5" * 65_536])
def test_a_log_whose_database_is_damaged_is_passed_over_by_a_recovery(killed, tmp_path, damage):
    _, settings, _ = killed
    shutil.copytree(settings.nodes[0].dir, tmp_path / "n1")
    (tmp_path / "n1/etcd/member/snap/db").write_bytes(damage)
    with pytest.raises(ArchiveDamaged):
        read_remains(tmp_path / "n1", 0)
    add_reports(tmp_path / "n1", 2)
    begin_from_archive(
        replace(settings, nodes=[replace(n, dir=tmp_path / n.name) for n in settings.nodes]), "n1"
    )
    assert read_state(tmp_path / "n1" / ARCHIVE_FILE).next_report_id == 2


def test_a_restore_without_replace_never_takes_the_place_of_other_machines_histories(tmp_path):
    async def run():
        async with replicas(tmp_path) as cluster:
            [log] = await cluster.voting("n2")
            acknowledged = await append_all(log, [b"%d" % number for number in range(20)])
            await cluster.kill(*cluster.names)
            shutil.rmtree(cluster.folder("n1"))
            declare_origin(cluster.folder("n1"), 1, untried=Untried(replaces=False))
            await cluster.start(*cluster.names, archived=1)
            with pytest.raises(InputError, match="other nodes have a history"):
                await cluster._tasks.pop("n1")
            del cluster.backings["n1"]
            shutil.rmtree(cluster.folder("n1"))
            await cluster.start("n1")
            [log] = await cluster.voting("n2")
            assert acknowledged.items() <= (await read(log, 0, max(acknowledged))).items()

    uvloop.run(within_deadline(run()))


def test_a_node_with_another_sites_archive_never_follows_the_log(tmp_path):
    async def run():
        async with replicas(tmp_path) as cluster:
            [log] = await cluster.voting("n1")
            await append_all(log, [b"record"] * 3)
            for name, site in zip(cluster.names, (BASE, BASE, 2 * BASE), strict=True):
                with writing(cluster.folder(name)) as store:
                    store.state.cursor_base = site
                cluster.backings[name]._folder.note_refill(1)
            with pytest.raises(InputError, match="another site's"):
                await cluster.voting("n3")
            await cluster.voting("n1", "n2")

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(channel, "_PROGRESS_TIMEOUT_S", 60.0)
        patch.setattr(channel, "_CONNECT_TIMEOUT_S", 60.0)
        uvloop.run(within_deadline(run()))


async def until_saying(cluster, name, words):
    while words not in (said := cluster.backings[name].vote_fault() or "it votes"):
        assert said != "it votes"
        await asyncio.sleep(0.01)


def test_a_restore_that_the_site_went_on_without_waits_for_the_operators_word_again(tmp_path):
    async def run():
        async with replicas(tmp_path) as cluster:
            await append_all((await cluster.voting("n2"))[0], [b"before"])
            await cluster.kill(*cluster.names)
            declare_origin(cluster.folder("n1"), 1, untried=Untried(given_s=time.time()))
            await cluster.start("n2", "n3")
            for name in ("n2", "n3"):
                cluster.backings[name].go_on_without(["n1"])
            acknowledged = await append_all((await cluster.voting("n2", "n3"))[0], [b"since"])
            await cluster.kill("n2", "n3")
            await cluster.start(*cluster.names, archived=1)
            for name in cluster.names:
                await until_saying(cluster, name, "have served since")
            assert load_untried(cluster.folder("n1")).heard_s
            await cluster.kill("n1")
            shutil.rmtree(cluster.folder("n1"))
            await cluster.start("n1")
            [log] = await cluster.voting("n2")
            assert acknowledged.items() <= (await read(log, 0, max(acknowledged))).items()

    uvloop.run(within_deadline(run()))


def test_a_restore_goes_into_service_without_a_dead_replica(tmp_path):
    async def run():
        async with replicas(tmp_path) as cluster:
            await append_all((await cluster.voting("n2"))[0], [b"before"])
            await cluster.kill(*cluster.names)
            declare_origin(cluster.folder("n1"), 1, untried=Untried(given_s=time.time()))
            await cluster.start("n1", "n2", archived=1)
            for name in ("n1", "n2"):
                cluster.backings[name].go_on_without(["n3"])
            while cluster.backings["n2"].vote_fault():
                await asyncio.sleep(0.01)
            assert load_origin(cluster.folder("n2")) == load_origin(cluster.folder("n1"))

    uvloop.run(within_deadline(run()))


def test_no_member_starts_from_another_sites_disk(tmp_path):
    async def run():
        async with replicas(tmp_path) as cluster:
            await append_all((await cluster.voting("n1"))[0], [b"record"] * 3)
            await cluster.kill(*cluster.names)
            shutil.rmtree(cluster.folder("n2"))
            for name, site in (("n1", BASE), ("n3", 2 * BASE)):
                with writing(cluster.folder(name)) as store:
                    store.state.cursor_base = site
            await cluster.start(*cluster.names, archived=1)
            for name in cluster.names:
                await until_saying(cluster, name, "of n1 and of n3 are from different sites")

    uvloop.run(within_deadline(run()))
