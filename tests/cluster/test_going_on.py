"""`recover --without` is said once, and is refused where it could not work."""

import asyncio
import shutil
from pathlib import Path

import pytest

from soundfix.cluster.quorum.membership import Majority
from soundfix.cluster.quorum.rejoin import best_source, needs_new_log
from tests.support.cluster.logs import assert_kept, until_waiting, write
from tests.support.cluster.lost_replicas import go_on_without


@pytest.mark.parametrize(("count", "lost"), [(3, ["n3"]), (5, ["n4", "n5"])])
def test_the_operator_says_only_once_that_replicas_are_lost(check, count, lost):
    async def test(cluster):
        left = cluster.names[: -len(lost)]
        await cluster.voting(*cluster.names)
        acknowledged = await write(cluster, "n2", b"before")
        await cluster.kill(*cluster.names)
        await cluster.start(*left)
        await until_waiting(cluster, "n1", f"`soundfix recover --without {' --without '.join(lost)}`")
        await go_on_without(cluster, *lost)
        for names in (left, ["n1"]):
            await cluster.kill(*names)
            await cluster.start(*names)
            await cluster.voting(*left)
            acknowledged |= await write(cluster, "n1", b"after %d" % len(names))
        await cluster.start(*lost)
        await assert_kept(cluster, acknowledged)
        while (await cluster.backings["n1"].holding()).given_up:
            await asyncio.sleep(0.05)

    check(test, count)


def test_a_replica_that_was_given_up_does_not_hold_up_a_site_that_has_lost_a_disk(check):
    async def test(cluster):
        await cluster.voting(*cluster.names)
        await cluster.kill("n3")
        await go_on_without(cluster, "n3")
        acknowledged = await write(cluster, "n1", b"on two voters")
        await cluster.kill("n1", "n2")
        shutil.rmtree(cluster.folder("n2"))
        await cluster.start(*cluster.names)
        await assert_kept(cluster, acknowledged)

    check(test)


@pytest.mark.parametrize("stopped", [["n3"], ["n1", "n2", "n3"]])
def test_a_replica_that_dies_while_another_rejoins_leaves_the_last_voter_to_begin_a_new_log(
    check, monkeypatch, stopped
):
    async def test(cluster):
        await cluster.voting(*cluster.names)
        with monkeypatch.context() as rejoining:
            rejoining.setattr(Majority, "committed", lambda _: asyncio.sleep(0, 1 << 60))
            await cluster.kill("n2")
            acknowledged = await write(cluster, "n1", b"without n2")
            await cluster.start("n2")
            while not (
                cluster.backings["n2"].progress().joining and cluster.backings["n2"]._voter.member.running
            ):
                await asyncio.sleep(0.05)
            acknowledged |= await write(cluster, "n1", b"on two voters")
            await cluster.kill(*stopped)
            await cluster.start(*stopped[:-1])
            cluster.backings["n1"]._folder.note_refill(1)
            for name in ("n1", "n2"):
                await until_waiting(cluster, name, "`soundfix recover --without n3`")
            holdings = await cluster.backings["n2"]._peers.holdings(cluster.settings.replicas)
            assert needs_new_log(holdings) and best_source(holdings) == "n1"
        await cluster.start("n3")
        await assert_kept(cluster, acknowledged)

    check(test)


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_one_of_two_voters_can_lose_its_disk_while_the_third_replica_is_dead(check, disk):
    async def test(cluster):
        await write(cluster, "n2", b"first")
        put_back = cluster.copy_disk("n2")
        await cluster.kill("n3")
        await go_on_without(cluster, "n3")
        acknowledged = await write(cluster, "n1", b"on two voters")
        await cluster.kill("n2")
        put_back() if disk == "old" else shutil.rmtree(cluster.folder("n2"))
        await cluster.start("n2")
        await until_waiting(cluster, "n2", "`soundfix recover --without n3`")
        await go_on_without(cluster, "n3")
        await assert_kept(cluster, acknowledged, ["n2", "n1"])

    check(test)


def test_a_member_that_is_held_still_has_no_running_thread(check):
    async def test(cluster):
        await cluster.voting(*cluster.names)
        member = cluster.backings["n1"]._voter.member
        for _ in range(20):
            async with member.held_still():
                threads = Path(f"/proc/{member._process.pid}/task").glob("*/stat")
                assert {each.read_text().rpartition(")")[2].split()[0] for each in threads} <= {"T"}

    check(test)
