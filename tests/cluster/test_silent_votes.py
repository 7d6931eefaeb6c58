"""A replica that has long been silent loses its vote, and gets it back unasked. Real etcd members."""

import asyncio
import contextlib
import shutil
import signal
import time

import pytest
from aetcd import rpc

from soundfix.cluster.files.origin import Origin, Untried, declare_origin
from soundfix.cluster.files.settings import LogSettings
from soundfix.cluster.quorum import etcd_wal, voter
from soundfix.cluster.quorum.etcd_member import EtcdMember
from soundfix.cluster.quorum.membership import Majority
from tests.support.cluster.logs import assert_kept, until_waiting, write
from tests.support.cluster.lost_replicas import go_on_without
from tests.support.cluster.members import (
    cut_power,
    hang_after,
    majority_of,
    member_urls,
    until_members,
    writing,
)

SOON = {"take_vote_after_s": 1.0}


async def until_overdue_and_judged(cluster, monkeypatch, name):
    """Returns once this replica has weighed taking a vote, with all the silent ones overdue."""
    take, judged = voter.take_silent_vote, asyncio.Event()

    async def take_and_tell(live, places, replicas, peers, patience_s):
        overdue = [each for each in peers.links.silences_s().values() if each >= patience_s]
        await take(live, places, replicas, peers, patience_s)
        if peers is cluster.backings[name]._peers and len(overdue) >= len(cluster.names) - len(
            cluster.backings
        ):
            judged.set()

    monkeypatch.setattr(voter, "take_silent_vote", take_and_tell)
    await judged.wait()


@pytest.mark.parametrize("count", [3, 5])
def test_the_others_ride_out_power_cuts_until_a_dead_replica_returns(check, count):
    async def test(cluster):
        *left, dead = cluster.names
        async with writing(cluster, "n1") as acknowledged:
            await cluster.kill(dead)
            await until_members(cluster, *left)
        for number in range(2):
            await cut_power(cluster, *left)
            await cluster.voting(*left)
            acknowledged |= await write(cluster, "n2", b"after cut %d" % number)
        await cluster.kill("n1")
        await cluster.start("n1")
        await cluster.voting("n1")
        await cluster.start(dead)
        await until_members(cluster, *cluster.names)
        await cluster.kill("n1")
        await assert_kept(cluster, acknowledged, [dead, "n2"])

    check(test, count, **SOON)


def test_a_replica_keeps_its_vote_for_ten_minutes_and_is_waited_for_meanwhile(check):
    async def test(cluster):
        await cluster.kill("n3")
        acknowledged = await write(cluster, "n1", b"without n3")
        while not all(each.progress().unheard for each in cluster.backings.values()):
            await asyncio.sleep(0.05)
        await cut_power(cluster, "n1", "n2")
        await until_waiting(cluster, "n1", "n3 may hold the newest records")
        await cluster.start("n3")
        await assert_kept(cluster, acknowledged)

    assert LogSettings().take_vote_after_s == 600
    check(test)


def test_a_replica_that_died_as_a_learner_is_not_waited_for(check, monkeypatch):
    async def test(cluster):
        await cluster.kill("n3")
        await until_members(cluster, "n1", "n2")
        with monkeypatch.context() as slow:
            slow.setattr(Majority, "committed", lambda _: asyncio.sleep(0, 1 << 60))
            await cluster.start("n3")
            while len(await member_urls(cluster.settings)) < 3:
                await asyncio.sleep(0.05)
            await cluster.kill("n3")
        acknowledged = await write(cluster, "n1", b"on two voters")
        await until_members(cluster, "n1", "n2")
        await cut_power(cluster, "n1", "n2")
        await assert_kept(cluster, acknowledged, ["n1", "n2"])

    check(test, **SOON)


def test_a_replica_whose_member_ran_on_out_of_reach_gets_its_vote_back(check, monkeypatch):
    monkeypatch.setattr("soundfix.cluster.quorum.etcd_member._STILL_LOOKS", 10_000)

    async def test(cluster):
        async with writing(cluster, "n1") as acknowledged, majority_of(cluster, "n1") as live:
            cluster.signal("n3", signal.SIGSTOP)
            await write(cluster, "n1", b"without n3", 1)
            await live.remove(next(place for place in await live.places() if place.name == "n3"))
            await until_members(cluster, "n1", "n2")
            cluster.signal("n3", signal.SIGCONT)
            await until_members(cluster, *cluster.names)
        await cluster.kill("n1")
        await assert_kept(cluster, acknowledged, ["n3", "n2"])

    check(test)


def test_no_vote_is_taken_while_two_of_five_are_silent(check, monkeypatch):
    async def test(cluster):
        await cluster.kill("n4", "n5")
        await until_overdue_and_judged(cluster, monkeypatch, "n1")
        assert len(await member_urls(cluster.settings)) == 5

    check(test, 5, **SOON)


def test_no_second_vote_of_five_is_taken(check, monkeypatch):
    async def test(cluster):
        await cluster.kill("n5")
        await until_members(cluster, "n1", "n2", "n3", "n4")
        await cluster.kill("n4")
        await until_overdue_and_judged(cluster, monkeypatch, "n1")
        assert len(await member_urls(cluster.settings)) == 4

    check(test, 5, **SOON)


def test_no_vote_is_taken_from_a_replica_that_another_still_hears(check, monkeypatch):
    async def test(cluster):
        cluster.backings["n2"]._peers.links.silences_s = dict
        await cluster.kill("n3")
        await until_overdue_and_judged(cluster, monkeypatch, "n1")
        assert len(await member_urls(cluster.settings)) == 3

    check(test, **SOON)


def test_no_vote_is_taken_from_a_replica_that_has_returned_since_the_last_probe(check, monkeypatch):
    async def test(cluster):
        with monkeypatch.context() as slow:
            slow.setattr(EtcdMember, "why_too_old", lambda *_: "it is slow to start")
            await cluster.kill("n3")
            await write(cluster, "n1", b"without n3", 1)
            await cluster.start("n3")
            for name in ("n1", "n2"):
                cluster.backings[name]._peers.links.silences_s = lambda: {"n3": 3600.0}
            await until_overdue_and_judged(cluster, monkeypatch, "n1")
            assert len(await member_urls(cluster.settings)) == 3

    check(test)


def test_a_choice_whose_maker_crashed_is_carried_out_while_all_vote(check):
    async def test(cluster):
        async with writing(cluster, "n1") as acknowledged, majority_of(cluster, "n1") as live:
            places = await live.places()
            chosen = await live.choose_leaver(places, next(place for place in places if place.name == "n3"))
            while chosen in places:
                with contextlib.suppress(rpc.AioRpcError):
                    places = await live.places()
            await until_members(cluster, *cluster.names)
        await assert_kept(cluster, acknowledged)

    check(test)


@pytest.fixture
def choices_stand(monkeypatch):
    monkeypatch.setattr(voter, "finish_removal", lambda *_: asyncio.sleep(0))


@pytest.mark.usefixtures("choices_stand")
def test_of_two_removals_that_were_decided_on_one_list_only_one_lands(check):
    async def test(cluster):
        ports = cluster.backings["n1"]._peers.etcd
        async with majority_of(cluster, "n1") as live:
            _, second, third = places = sorted(await live.places(), key=lambda place: place.name)
            assert await live.choose_leaver(places, third) == third
            assert await ports.vacate(live, places, second) == third
            await cluster.kill("n3")
            acknowledged = await write(cluster, "n1", b"without n3")
            assert await ports.vacate(live, places, third) == third
            assert await ports.vacate(live, places, second) is None
        await assert_kept(cluster, acknowledged, ["n1", "n2"])

    check(test)


@pytest.mark.usefixtures("choices_stand")
def test_a_replica_rejoins_though_another_was_chosen_to_leave_by_a_node_that_then_crashed(check):
    async def test(cluster):
        async with majority_of(cluster, "n1") as live:
            places = await live.places()
            await live.choose_leaver(places, next(place for place in places if place.name == "n3"))
        await cluster.kill("n2")
        acknowledged = await write(cluster, "n1", b"without n2")
        shutil.rmtree(cluster.folder("n2"))
        await cluster.start("n2")
        await until_members(cluster, *cluster.names)
        await assert_kept(cluster, acknowledged)

    check(test)


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_replicas_that_have_forgotten_who_votes_wait_for_the_one_that_knows(check, disk):
    """n3 and n2 lose their votes in turn. n1's disk goes back to the time of n1 and n2, or is lost."""

    async def test(cluster):
        await cluster.kill("n3")
        await until_members(cluster, "n1", "n2")
        acknowledged = await write(cluster, "n1", b"first")
        put_back = cluster.copy_disk("n1")
        await cluster.start("n3")
        await until_members(cluster, *cluster.names)
        await cluster.kill("n2")
        await until_members(cluster, "n1", "n3")
        acknowledged |= await write(cluster, "n1", b"later")
        await cut_power(cluster)
        put_back()
        for name in ("n1", "n2") * (disk == "empty"):
            shutil.rmtree(cluster.folder(name))
        await cluster.start("n1", "n2")
        for name in ("n1", "n2"):
            await until_waiting(cluster, name, "n3 may hold the newest records")
        assert not any(each._voter.member.running for each in cluster.backings.values())
        await cluster.start("n3")
        await assert_kept(cluster, acknowledged, ["n3", "n1", "n2"])

    check(test, **SOON)


def test_two_voters_do_not_resume_a_log_that_one_of_them_has_replaced_with_the_third_replica(check):
    """That needs the disk to be known as a copy. `test_one_command.py` has the case in which it is not."""

    async def test(cluster):
        await cluster.kill("n3")
        await until_members(cluster, "n1", "n2")
        await write(cluster, "n1", b"on two voters")
        put_back = cluster.copy_disk("n2")
        await cut_power(cluster)
        declare_origin(cluster.folder("n2"), 0, untried=Untried(given_s=time.time()))
        shutil.rmtree(cluster.folder("n3"))  # With no archive, n2 could not ask it to give its log up.
        await cluster.start("n2", "n3")
        await go_on_without(cluster, "n1")
        await write(cluster, "n3", b"on the new log")
        await cut_power(cluster)
        put_back()
        await cluster.start("n1", "n2")
        for backing in cluster.backings.values():
            while backing.vote_fault() and "and n3 may hold" not in backing.waiting_for:
                await asyncio.sleep(0.05)
            assert backing.vote_fault() and not backing._voter.member.running

    check(test, **SOON)


@pytest.mark.parametrize("disk", ["empty", "from three voters", "from an earlier two"])
def test_a_bad_disk_does_not_side_with_a_removed_member_that_is_still_running(check, disk):
    async def test(cluster):
        if disk == "from an earlier two":
            await cluster.kill("n3")
            await until_members(cluster, "n1", "n2")
        await write(cluster, "n2", b"first")
        put_back = cluster.copy_disk("n2")
        await cluster.start(*{"n3"} - cluster.backings.keys())
        await until_members(cluster, *cluster.names)
        removed = cluster.backings["n3"]._voter.member
        await cluster.kill("n3")
        await until_members(cluster, "n1", "n2")
        acknowledged = await write(cluster, "n1", b"without n3")
        await cut_power(cluster)
        put_back() if disk != "empty" else shutil.rmtree(cluster.folder("n2"))
        # Only its member runs, as one does whose node is out of the others' reach.
        removed.start(Origin(), "existing", {})
        try:
            await cluster.start("n1", "n2")
            while "n3 may hold the newest records" not in cluster.backings["n2"].waiting_for:
                assert not cluster.backings["n2"]._voter.member.running
                await asyncio.sleep(0.01)
        finally:
            await removed.stop()
        await cluster.start("n3")
        await assert_kept(cluster, acknowledged)

    check(test, **SOON)


@pytest.mark.parametrize("step", ["choose_leaver", "remove", "add_learner", "promote"])
def test_a_power_cut_after_any_step_of_taking_or_returning_a_vote_loses_nothing_though_a_disk_is_old(
    check, monkeypatch, step
):
    async def test(cluster):
        await write(cluster, "n2", b"first")
        put_back = cluster.copy_disk("n2")
        with monkeypatch.context() as hanging:
            reached = hang_after(hanging, step)
            async with writing(cluster, "n1") as acknowledged:
                await cluster.kill("n3")
                if step in ("add_learner", "promote"):
                    await until_members(cluster, "n1", "n2")
                    await cluster.start("n3")
                await reached.wait()
            await cut_power(cluster)
        put_back()
        await cluster.start("n3", "n2")
        await until_waiting(cluster, "n2", "n1 may hold the newest records")
        await cluster.start("n1")
        await assert_kept(cluster, acknowledged)

    check(test, **SOON)


@pytest.mark.parametrize(("member", "is_changing"), [(3, False), (2, True)])
def test_a_second_removal_of_one_member_leaves_the_members_known(monkeypatch, member, is_changing):
    """Both survivors remove a silent replica, and the power may fail before the later one is committed."""

    def removal(member):
        return {etcd_wal._ENTRY_TYPE: 1, etcd_wal._ENTRY_DATA: bytes([0x10, 1, 0x18, member])}

    monkeypatch.setattr(etcd_wal, "_last_entries", lambda _: ({5: removal(3), 6: removal(member)}, 5))
    found = etcd_wal.members_after(None, 4, {1, 2, 3}, {1: "a", 2: "b", 3: "c"})
    assert found == (["a", "b"], ["a", "b"], {3}, [], is_changing)
