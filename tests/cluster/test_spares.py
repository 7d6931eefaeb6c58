"""Replicas die for good, and spares take their places with no operator. Real etcd members."""

import asyncio
import shutil

import pytest

from soundfix.cluster.files.origin import ETCD_FOLDER, Origin
from soundfix.cluster.quorum.etcd_member import EtcdMember
from soundfix.cluster.quorum.membership import Majority
from soundfix.cluster.quorum.standby import Standby
from tests.support.cluster.logs import assert_kept, until_waiting, write
from tests.support.cluster.lost_replicas import go_on_without, pretend
from tests.support.cluster.members import cut_power, hang_after, member_urls, until_members, writing

SOON = {"take_vote_after_s": 1.0}


async def until_standing_by(cluster, *names):
    while any(cluster.backings[name].is_replica() for name in names):
        await asyncio.sleep(0.05)


def test_every_listed_replica_is_replaced_in_turn_and_returns_as_a_spare(check):
    async def test(cluster):
        async with writing(cluster, "n7") as acknowledged:
            for number in (1, 2, 3):
                await cluster.kill(f"n{number}")
                await until_members(cluster, *cluster.names[number : number + 3])
        # All three are back with the disks that they died with, before any of the present replicas.
        await cut_power(cluster, "n1", "n2", "n3")
        await until_waiting(cluster, "n3", "n4, n5 may hold the newest records")
        assert not any(each._voter.member.running for each in cluster.backings.values())
        await cluster.start("n4", "n5", "n6")
        await until_standing_by(cluster, "n1", "n2", "n3")
        await assert_kept(cluster, acknowledged, ["n4", "n5", "n6", "n1", "n2", "n3"])
        await cluster.kill("n5")
        await until_members(cluster, "n1", "n4", "n6")

    check(test, spares=4, **SOON)


def test_two_of_five_that_die_together_are_replaced_and_power_cuts_need_neither(check):
    async def test(cluster):
        left = ["n1", "n2", "n3", "n6", "n7"]
        async with writing(cluster, "n1") as acknowledged:
            await cluster.kill("n4", "n5")
            await until_members(cluster, *left)
        await cut_power(cluster, *left)
        await until_members(cluster, *left)
        await cluster.kill("n1", "n2")
        await assert_kept(cluster, acknowledged, ["n6", "n7", "n3"])

    check(test, 5, spares=2, **SOON)


def test_a_spare_takes_a_place_only_once_it_has_all_of_history(check):
    async def test(cluster):
        spare = cluster.backings["n4"]
        catch_up = pretend(cluster, "n4", num_lacking=3)
        spare._standby._progress = lambda: spare.progress()
        assert not spare.keeps_all()
        await cluster.kill("n3")
        while not spare.keeps_all():
            await asyncio.sleep(0.05)
        assert not await spare._standby._look() and len(await member_urls(cluster.settings)) == 2
        catch_up()
        await until_members(cluster, "n1", "n2", "n4")

    check(test, spares=1, **SOON)


def test_of_all_the_nodes_that_claim_one_place_only_one_gets_a_vote(check, monkeypatch):
    monkeypatch.setattr(Standby, "_is_next", lambda *_: asyncio.sleep(0, True))
    promote, num_places = Majority.promote, []

    async def promote_and_count(live, place):
        await promote(live, place)
        num_places.append(sum(not each.learner for each in await live.applied_places()))

    async def test(cluster):
        monkeypatch.setattr(Majority, "promote", promote_and_count)
        async with writing(cluster, "n1") as acknowledged:
            await cluster.kill("n3")
            while not (num_places and sum(each.is_replica() for each in cluster.backings.values()) == 3):
                await asyncio.sleep(0.05)
        assert num_places == [3]
        await assert_kept(cluster, acknowledged, [*cluster.backings])

    check(test, spares=3, **SOON)


@pytest.mark.parametrize("disk", ["empty", "old", "from when it stood by"])
def test_a_substitute_whose_disk_is_lost_in_a_power_cut_gets_its_vote_back(check, disk):
    async def test(cluster):
        if disk == "from when it stood by":
            await cluster.kill("n4")
            (cluster.folder("n4") / ETCD_FOLDER).mkdir()
            await cluster.start("n4")
            await until_standing_by(cluster, "n4")
        put_back = cluster.copy_disk("n4")
        await cluster.kill("n3")
        await until_members(cluster, "n1", "n2", "n4")
        acknowledged = await write(cluster, "n4", b"with n4")
        await cut_power(cluster)
        put_back() if disk != "empty" else shutil.rmtree(cluster.folder("n4"))
        await cluster.start("n1", "n2", "n4")
        await until_members(cluster, "n1", "n2", "n4")
        await assert_kept(cluster, acknowledged, ["n4", "n1"])

    check(test, spares=1, **SOON)


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_replicas_that_have_forgotten_their_replacement_wait_for_the_substitutes(check, disk):
    """Of the present replicas only n1 has a bad disk. n2 is a new machine, and so is n3 if n1 is empty."""

    async def test(cluster):
        acknowledged = await write(cluster, "n1", b"first")
        put_back = cluster.copy_disk("n1")
        await cluster.kill("n3")
        await until_members(cluster, "n1", "n2", "n4")
        await cluster.kill("n2")
        await until_members(cluster, "n1", "n4", "n5")
        acknowledged |= await write(cluster, "n1", b"later")
        await cut_power(cluster)
        put_back()
        for name in ("n1", "n2", "n3") if disk == "empty" else ("n2",):
            shutil.rmtree(cluster.folder(name))
        await cluster.start("n1", "n2", "n3")
        for name in ("n1", "n2", "n3"):
            await until_waiting(cluster, name, "n4, n5 may have taken a place")
        assert not any(each._voter.member.running for each in cluster.backings.values())
        await cluster.start("n4", "n5")
        await assert_kept(cluster, acknowledged, ["n4", "n5", "n1"])

    check(test, spares=2, **SOON)


def test_a_new_site_starts_without_a_spare_at_the_operator_s_word(check):
    async def test(cluster):
        await cut_power(cluster)
        for name in cluster.names:
            shutil.rmtree(cluster.folder(name))
        await cluster.start("n1", "n2", "n3")
        await until_waiting(cluster, "n1", "`soundfix recover --without n4`")
        await go_on_without(cluster, "n4")
        await assert_kept(cluster, await write(cluster, "n1", b"first"), ["n1", "n2", "n3"])

    check(test, spares=1)


@pytest.mark.parametrize("step", ["remove", "add_learner", "promote"])
def test_a_power_cut_after_any_step_of_a_replacement_loses_nothing_though_a_disk_is_old(
    check, monkeypatch, step
):
    async def test(cluster):
        await write(cluster, "n2", b"first")
        put_back = cluster.copy_disk("n2")
        with monkeypatch.context() as hanging:
            reached = hang_after(hanging, step)
            async with writing(cluster, "n1") as acknowledged:
                await cluster.kill("n3")
                await reached.wait()
            await cut_power(cluster)
        put_back()
        await cluster.start("n3", "n2", "n4")
        await until_waiting(cluster, "n2", "n1 may hold the newest records")
        await cluster.start("n1")
        await assert_kept(cluster, acknowledged, ["n1", "n2"])
        while sum(each.progress().voting for each in cluster.backings.values()) != 3:
            await asyncio.sleep(0.05)

    check(test, spares=1, **SOON)


def test_an_old_disk_does_not_side_with_a_replaced_member_that_is_still_running(check, monkeypatch):
    async def test(cluster):
        await write(cluster, "n2", b"first")
        put_back, replaced = cluster.copy_disk("n2"), cluster.backings["n3"]._voter.member
        await cluster.kill("n3")
        await until_members(cluster, "n1", "n2", "n4")
        acknowledged = await write(cluster, "n1", b"without n3")
        await cut_power(cluster)
        put_back()
        # Only its member runs, as one does whose node is out of the others' reach.
        replaced.start(Origin(), "existing", {})
        try:
            with monkeypatch.context() as slow:
                slow.setattr(
                    EtcdMember, "why_too_old", lambda member, _: member._node.name != "n2" and "slow"
                )
                await cluster.start("n1", "n4", "n2")
                while "newer logs go first" not in cluster.backings["n2"].waiting_for:
                    assert not cluster.backings["n2"]._voter.member.running
                    await asyncio.sleep(0.01)
            await assert_kept(cluster, acknowledged, ["n1", "n2", "n4"])
        finally:
            await replaced.stop()

    check(test, spares=1, **SOON)


def test_a_replica_that_dies_in_a_power_cut_is_replaced_after_one_command(check):
    async def test(cluster):
        await cluster.kill("n3")
        await until_members(cluster, "n1", "n2", "n4")
        acknowledged = await write(cluster, "n4", b"with n4")
        await cut_power(cluster, "n1", "n2", "n5")
        await until_waiting(cluster, "n1", "`soundfix recover --without n4`")
        await go_on_without(cluster, "n4")
        await until_members(cluster, "n1", "n2", "n5")
        await assert_kept(cluster, acknowledged, ["n5", "n1"])

    check(test, spares=2, **SOON)


def test_a_disk_that_is_lost_before_the_spare_has_joined_needs_one_command(check, monkeypatch):
    async def test(cluster):
        with monkeypatch.context() as slow:
            slow.setattr(Standby, "_is_next", lambda *_: asyncio.sleep(0, False))
            await cluster.kill("n3")
            await until_members(cluster, "n1", "n2")
            acknowledged = await write(cluster, "n1", b"on two voters")
            await cut_power(cluster)
        shutil.rmtree(cluster.folder("n2"))
        await cluster.start("n1", "n2", "n4")
        await until_waiting(cluster, "n1", "`soundfix recover --without n3`")
        await go_on_without(cluster, "n3")
        await until_members(cluster, "n1", "n2", "n4")
        await assert_kept(cluster, acknowledged, ["n4", "n2", "n1"])

    check(test, spares=1, **SOON)


def test_a_spare_that_cannot_catch_up_leaves_the_place_to_another(check, monkeypatch):
    reaches = EtcdMember.reaches

    async def reaches_unless_n4(member, index):
        return member._node.name != "n4" and await reaches(member, index)

    async def test(cluster):
        await cluster.kill("n3")
        while not cluster.backings["n4"].progress().joining:
            await asyncio.sleep(0.05)
        await until_members(cluster, "n1", "n2", "n5")
        await until_standing_by(cluster, "n4")

    monkeypatch.setattr(EtcdMember, "reaches", reaches_unless_n4)
    monkeypatch.setattr("soundfix.cluster.quorum.voter._SPARE_JOINS_S", 3.0)
    check(test, spares=2, **SOON)
