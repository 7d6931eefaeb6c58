"""Real etcd members die for good under load, and other nodes take their votes with no change of settings."""

import asyncio
import contextlib
import itertools
import shutil
import signal
import time

import pytest
from msgspec.structs import replace

from soundfix.cluster import recovery
from soundfix.cluster.files.origin import Untried, declare_origin, load_origin
from soundfix.cluster.files.replica_set import load_replica_set
from soundfix.cluster.quorum.membership import Majority
from soundfix.cluster.quorum.rejoin import Holding
from soundfix.cluster.quorum.replica_tracker import ReplicaTracker
from soundfix.cluster.tasks import running
from tests.cluster.logs import append_all, assert_kept, until_waiting, write
from tests.cluster.test_members import member_urls

SOON = {"replace_after_s": 2.0}


async def until_replicas(cluster, *names):
    """Waits until these are the replicas by each of their disks, and all vote."""
    while any(sorted(load_replica_set(cluster.folder(n)).names(cluster.settings)) != [*names] for n in names):
        await asyncio.sleep(0.05)
    await cluster.voting(*names)


@contextlib.asynccontextmanager
async def writing(cluster, name):
    """Yields the records that have been acknowledged to a writer that goes on until the block ends."""
    log, acknowledged = await cluster.backings[name].log(), {}

    async def keep_writing():
        for number in itertools.count():
            acknowledged.update(await append_all(log, [b"load %d" % number]))
            await asyncio.sleep(0.02)

    async with running(keep_writing()):
        yield acknowledged


async def cut_power(cluster, *back):
    await cluster.kill(*cluster.backings)
    await cluster.start(*back)


def test_every_first_replica_is_replaced_in_turn_and_returns_as_a_plain_node(check):
    async def test(cluster):
        async with writing(cluster, "n6") as acknowledged:
            for dead in ("n1", "n2", "n3"):
                await cluster.kill(dead)
                while dead in (names := cluster.backings["n6"].replica_status().names) or len(names) < 3:
                    await asyncio.sleep(0.05)
                await until_replicas(cluster, *sorted(names))
        # All three of the settings' replicas are now back, with sound disks, and without the present ones.
        await cut_power(cluster, "n1", "n2", "n3")
        await until_waiting(cluster, "n3", "may hold the newest records")
        assert not any(each.progress().voting for each in cluster.backings.values())
        await cluster.start("n4", "n5", "n6")
        await assert_kept(cluster, acknowledged, ["n4", "n5", "n6", "n1", "n2", "n3"])
        assert len(await member_urls(cluster.settings)) == 3
        assert not any((cluster.folder(name) / "etcd").exists() for name in ("n1", "n2", "n3"))

    check(test, spares=3, **SOON)


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_replicas_that_have_forgotten_their_replacement_wait_for_the_substitutes(check, disk):
    """Of the present replicas only n1 has a bad disk. n2 is a new machine, and so is n3 if n1 is empty."""

    async def test(cluster):
        acknowledged = await write(cluster, "n1", b"first")
        put_back = cluster.copy_disk("n1")
        await cluster.kill("n3", "n5")
        await until_replicas(cluster, "n1", "n2", "n4")
        await cluster.start("n5")
        await cluster.kill("n2")
        await until_replicas(cluster, "n1", "n4", "n5")
        acknowledged |= await write(cluster, "n1", b"later")
        await cut_power(cluster)
        put_back()
        for name in ("n1", "n2", "n3") if disk == "empty" else ("n2",):
            shutil.rmtree(cluster.folder(name))
        await cluster.start("n1", "n2", "n3")
        while not all("n4, n5 may have taken" in str(cluster.backings[n].vote_fault()) for n in ("n1", "n3")):
            assert not any(each.progress().voting for each in cluster.backings.values())
            await asyncio.sleep(0.05)
        await cluster.start("n4", "n5")
        await until_replicas(cluster, "n1", "n4", "n5")
        await assert_kept(cluster, acknowledged, ["n4", "n5", "n1"])

    check(test, spares=2, **SOON)


def test_a_new_site_starts_without_its_spares_at_the_operator_s_word(check):
    async def test(cluster):
        await cut_power(cluster)
        for name in cluster.names:
            shutil.rmtree(cluster.folder(name))
        await cluster.start("n1", "n2", "n3")
        await until_waiting(cluster, "n1", "`soundfix recover --without n4 --without n5`")
        await recovery.go_on_without(cluster.settings, ["n4", "n5"])
        await assert_kept(cluster, await write(cluster, "n1", b"first"), ["n1", "n2", "n3"])

    check(test, spares=2)


def test_two_of_five_are_replaced(check):
    async def test(cluster):
        async with writing(cluster, "n1") as acknowledged:
            await cluster.kill("n4", "n5")
            await until_replicas(cluster, "n1", "n2", "n3", "n6", "n7")
        await cluster.kill("n1", "n2")
        await assert_kept(cluster, acknowledged, ["n6", "n7", "n3"])

    check(test, 5, spares=2, **SOON)


def test_a_replica_that_restarts_is_not_replaced(check):
    async def test(cluster):
        await cluster.kill("n3")
        while any("n3" not in cluster.backings[name]._replacer._absent_since_s for name in ("n1", "n2")):
            await asyncio.sleep(0.05)
        acknowledged = await write(cluster, "n1", b"meanwhile")
        await cluster.start("n3")
        await assert_kept(cluster, acknowledged)
        assert not any(each.replica_status().notes for each in cluster.backings.values())

    check(test, spares=1)


def test_with_no_spare_two_replicas_ride_out_power_cuts_until_the_third_returns(check):
    async def test(cluster):
        async with writing(cluster, "n1") as acknowledged:
            await cluster.kill("n3")
            await until_replicas(cluster, "n1", "n2")
        for _ in range(2):
            await cut_power(cluster, "n1", "n2")
            acknowledged |= await write(cluster, "n2", b"after %d" % len(acknowledged))
        await cluster.start("n3")
        await until_replicas(cluster, "n1", "n2", "n3")
        await cluster.kill("n1")
        await assert_kept(cluster, acknowledged, ["n3", "n2"])

    check(test, **SOON)


@pytest.mark.parametrize(("count", "lost"), [(3, ["n3"]), (5, ["n4", "n5"])])
def test_the_operator_says_only_once_that_replicas_are_lost(check, count, lost):
    async def test(cluster):
        left = cluster.names[: -len(lost)]
        async with writing(cluster, "n1") as acknowledged:
            await cluster.kill(*lost)
            acknowledged.update(await write(cluster, "n2", b"before"))
        await cut_power(cluster, *left)
        await until_waiting(cluster, "n1", f"`soundfix recover --without {' --without '.join(lost)}`")
        await recovery.go_on_without(cluster.settings, lost)
        await recovery.until_removed(cluster.settings, lost)
        await cut_power(cluster, *left)
        acknowledged |= await write(cluster, "n2", b"after")
        await cluster.voting(*left)
        await cluster.kill("n1")
        await cluster.start("n1")
        await assert_kept(cluster, acknowledged, left)

    check(test, count)


@pytest.mark.parametrize("step", ["decide_change", "remove", "stored_by_majority", "add_learner", "promote"])
def test_a_power_cut_after_any_step_of_a_replacement_loses_nothing_though_a_disk_is_old(
    check, monkeypatch, step
):
    async def test(cluster):
        reached, do = asyncio.Event(), getattr(Majority, step)

        async def do_and_hang(*arguments):
            await do(*arguments)
            reached.set()
            await asyncio.Event().wait()

        await write(cluster, "n2", b"first")
        put_back = cluster.copy_disk("n2")
        with monkeypatch.context() as hanging:
            hanging.setattr(Majority, step, do_and_hang)
            async with writing(cluster, "n1") as acknowledged:
                await cluster.kill("n3")
                await reached.wait()
            await cluster.kill(*cluster.backings)
        put_back()
        await cluster.start("n3", "n2", "n4")
        await until_waiting(cluster, "n2", "n1 may hold the newest records")
        await cluster.start("n1")
        await assert_kept(cluster, acknowledged, ["n1", "n2"])
        while sum(each.progress().voting for each in cluster.backings.values()) != 3:
            await asyncio.sleep(0.05)

    check(test, spares=1, **SOON)


@pytest.mark.parametrize("has_floor", [True, False])
def test_an_old_disk_does_not_side_with_a_removed_replica_that_is_still_running(
    check, monkeypatch, has_floor
):
    """n3 is cut off and removed. After a power cut n2 has a disk from before that, and reaches n3 first."""

    async def test(cluster):
        await write(cluster, "n2", b"first")
        put_back, n3 = cluster.copy_disk("n2"), cluster.backings["n3"]._voter._member
        await cluster.kill("n3")
        await until_replicas(cluster, "n1", "n2")
        acknowledged = await write(cluster, "n1", b"without n3")
        await cluster.kill("n1", "n2")
        put_back()
        if not has_floor:
            monkeypatch.setattr(Holding, "under", lambda holding, _: holding)
        # Only its member runs, as one does whose node has yet to hear of anything.
        n3.start(load_replica_set(cluster.folder("n3")).origin, "existing", {})
        try:
            await cluster.start("n1")
            n1 = cluster.backings["n1"]._voter
            with monkeypatch.context() as slow:
                slow.setattr(n1._member, "why_too_old", lambda _: "it is slow to start")
                await cluster.start("n2")
                if not has_floor:
                    assert min(await write(cluster, "n2", b"instead", 1)) <= max(acknowledged)
                    return
                await until_waiting(cluster, "n2", "n3 may still count on its vote")
        finally:
            await n3.stop()
        await cluster.start("n3")
        await assert_kept(cluster, acknowledged)

    check(test, **SOON)


def refuse_to_store(_):
    raise OSError("the disk is full")


def test_a_removal_that_only_a_lost_disk_had_recorded_needs_no_operator(check):
    async def test(cluster):
        await write(cluster, "n2", b"first")
        cluster.backings["n1"]._folder.learn = refuse_to_store
        async with writing(cluster, "n1") as acknowledged:
            await cluster.kill("n3")
            while "n3" in cluster.backings["n2"].replica_status().names:
                await asyncio.sleep(0.05)
        await cluster.kill("n1", "n2")
        shutil.rmtree(cluster.folder("n2"))
        await cluster.start(*cluster.names)
        await assert_kept(cluster, acknowledged)

    check(test, **SOON)


def test_a_disk_can_be_lost_before_the_substitute_has_joined(check, monkeypatch):
    async def test(cluster):
        with monkeypatch.context() as slow:
            slow.setattr(ReplicaTracker, "is_widely_known", lambda *_: asyncio.sleep(0, False))
            async with writing(cluster, "n1") as acknowledged:
                await cluster.kill("n3")
                await until_waiting(cluster, "n4", "have yet to confirm")
            await cluster.kill("n2")
        shutil.rmtree(cluster.folder("n2"))
        await cluster.start("n2", "n3")
        await assert_kept(cluster, acknowledged)

    check(test, spares=1, **SOON)


@pytest.mark.parametrize("must_be_known", [True, False])
def test_a_substitute_does_not_vote_while_one_disk_alone_knows_of_it(check, monkeypatch, must_be_known):
    async def test(cluster):
        await cluster.kill("n3", "n4")
        await until_replicas(cluster, "n1", "n2")
        put_back, cluster.backings["n2"]._folder.learn = cluster.copy_disk("n1"), refuse_to_store
        await cluster.start("n4")
        if must_be_known:
            await until_waiting(cluster, "n4", "have yet to confirm")
            assert len(await member_urls(cluster.settings)) == 2
            return
        while not cluster.backings["n4"].progress().voting:
            await asyncio.sleep(0.05)
        await cluster.kill("n2")
        acknowledged = await write(cluster, "n4", b"on n1 and n4")
        await cluster.kill("n1", "n4")
        put_back()
        await cluster.start("n1", "n2")
        assert min(await append_all(await cluster.backings["n2"].log(), [b"instead"])) <= max(acknowledged)

    if not must_be_known:
        monkeypatch.setattr(ReplicaTracker, "is_widely_known", lambda *_: asyncio.sleep(0, True))
    check(test, spares=1, **SOON)


def test_a_paused_replica_that_was_replaced_wakes_as_a_plain_node(check, monkeypatch):
    monkeypatch.setattr("soundfix.cluster.quorum.replacer._LEAST_TO_JOIN_S", 0.0)
    monkeypatch.setattr("soundfix.cluster.quorum.etcd_member._STILL_LOOKS", 10_000)

    async def test(cluster):
        async with writing(cluster, "n3") as acknowledged:
            with monkeypatch.context() as deaf:
                deaf.setattr(cluster.backings["n3"]._replicas, "hear", lambda _: None)
                cluster.signal("n3", signal.SIGSTOP)
                while "n3" in cluster.backings["n1"].replica_status().names:
                    await asyncio.sleep(0.05)
                monkeypatch.setattr("soundfix.cluster.quorum.replacer._LEAST_TO_JOIN_S", 300.0)
                await until_replicas(cluster, "n1", "n2", "n4")
                cluster.signal("n3", signal.SIGCONT)
                # It still takes itself for a replica, and tries to join again.
                await until_waiting(cluster, "n3", "have yet to confirm")
            await cluster.voting("n3")
        assert len(await member_urls(cluster.settings)) == 3
        await assert_kept(cluster, acknowledged)

    check(test, spares=1, **SOON)


def test_a_substitute_steps_down_once_the_settings_name_a_new_replica(check):
    async def test(cluster):
        await cluster.kill("n3", "n5")
        await until_replicas(cluster, "n1", "n2", "n4")
        acknowledged = await write(cluster, "n4", b"before")
        n1, n2, _, n4, n5 = cluster.settings.nodes
        cluster.settings = replace(cluster.settings, nodes=[n1, n2, n4, replace(n5, replica=True)])
        await cluster.kill(*cluster.backings)
        await cluster.start("n1", "n2", "n4", "n5", archived=1)
        await until_replicas(cluster, "n1", "n2", "n5")
        await assert_kept(cluster, acknowledged, ["n5", "n4"])

    check(test, spares=2, **SOON)


def test_a_log_that_begins_in_an_empty_folder_calls_the_settings_replicas_back(check):
    async def test(cluster):
        await cluster.kill("n3")
        await until_replicas(cluster, "n1", "n2", "n4")
        await cluster.start("n3")
        await cluster.voting("n3")
        await cluster.kill(*cluster.backings)
        shutil.rmtree(cluster.folder("n1"))
        declare_origin(cluster.folder("n1"), 1, untried=Untried(given_s=time.time()))
        await cluster.start(*cluster.names, archived=1)
        while [name for name, each in cluster.backings.items() if each.progress().voting] != [
            "n1",
            "n2",
            "n3",
        ]:
            await asyncio.sleep(0.05)
        assert {load_origin(cluster.folder(name)).base for name in ("n1", "n2", "n3")} == {1}

    check(test, spares=1, **SOON)
