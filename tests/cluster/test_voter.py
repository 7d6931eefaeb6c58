"""Real etcd members lose their processes and their disks, and no acknowledged record goes with them."""

import asyncio
import math
import shutil
import signal
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from soundfix.cluster import recovery
from soundfix.cluster.files.origin import declare_origin
from soundfix.cluster.quorum import leading
from soundfix.cluster.quorum.etcd_wal import read_end
from soundfix.cluster.quorum.membership import Majority
from soundfix.cluster.quorum.placing import DiskTimer
from soundfix.cluster.quorum.rejoin import Start
from soundfix.cluster.tasks import running
from soundfix.model.errors import InputError
from soundfix.store.log.etcd_quorum import Member
from soundfix.store.log.interface import Trimmed, Unavailable
from tests.support.cluster.logs import append_all, assert_kept, read, until_waiting, write


def test_a_replica_uses_its_own_member_again_after_a_crash_and_knows_where_etcd_leads(check):
    async def until_home(backing):
        while (await backing.log())._quorum.member is not backing._home:
            await asyncio.sleep(0.05)

    async def test(cluster):
        backing = cluster.backings["n2"]
        backing._disk = SimpleNamespace(is_quick=True, sync_s=0.0)
        await until_home(backing)
        acknowledged = await write(cluster, "n2", b"before")
        killed = backing._voter._member._process
        cluster.signal("n2", signal.SIGKILL)
        acknowledged |= await write(cluster, "n2", b"meanwhile")
        while backing._voter._member._process is killed:
            await asyncio.sleep(0.05)
        await until_home(backing)
        await assert_kept(cluster, acknowledged, ["n2"])
        while backing.relay.gatherer() != await cluster.leader():
            await asyncio.sleep(0.05)

    check(test)


def damage(folder):
    for path in [*folder.rglob("*.wal"), *folder.rglob("db")]:
        with path.open("r+b") as file:
            file.seek(600)
            file.write(b"\xa5" * 20_000)


def test_appends_go_on_when_the_leader_is_paused_or_killed(check):
    async def test(cluster):
        leader = await cluster.leader()
        other = next(name for name in cluster.names if name != leader)
        cluster.signal(leader, signal.SIGSTOP)
        acknowledged = await write(cluster, other, b"paused")
        cluster.signal(leader, signal.SIGCONT)
        # Only the member dies, so its node must bring it back.
        leader = await cluster.leader()
        cluster.signal(leader, signal.SIGKILL)
        acknowledged |= await write(cluster, leader, b"killed")
        await cluster.kill(other if other != leader else next(n for n in cluster.names if n != leader))
        await assert_kept(cluster, acknowledged, [leader])

    check(test)


def test_a_member_that_is_killed_under_its_node_keeps_its_vote(check, caplog):
    async def test(cluster):
        leader = await cluster.leader()
        follower = next(name for name in cluster.names if name != leader)
        caplog.set_level("INFO")
        caplog.clear()
        cluster.signal(follower, signal.SIGKILL)
        while "starting etcd" not in caplog.text and "learner" not in caplog.text:
            await asyncio.sleep(0.05)
        assert "resume from its own disk" in caplog.text
        await cluster.kill(leader)
        await assert_kept(cluster, await write(cluster, follower, b"on two"), [follower])

    check(test)


def test_a_minority_refuses_until_the_majority_is_back(check):
    async def test(cluster):
        [log] = await cluster.voting("n1")
        acknowledged = await write(cluster, "n1", b"before")
        for name in ("n2", "n3"):
            cluster.signal(name, signal.SIGSTOP)
        for call in (log.append(b"alone"), log.head()):
            with pytest.raises(Unavailable):
                await call
        while log.connected:
            await asyncio.sleep(0.05)
        for name in ("n2", "n3"):
            cluster.signal(name, signal.SIGCONT)
        await assert_kept(cluster, acknowledged)

    check(test)


def test_every_disk_can_be_lost_one_after_another(check):
    async def test(cluster):
        acknowledged = await write(cluster, "n1", b"first")
        put_back = cluster.copy_disk("n1")
        losses = {
            "n1": put_back,
            "n2": lambda: shutil.rmtree(cluster.folder("n2")),
            "n3": lambda: damage(cluster.folder("n3")),
        }
        for name, lose in losses.items():
            acknowledged |= await write(cluster, name, name.encode())
            await cluster.kill(name)
            lose()
            await cluster.start(name)
            await cluster.voting(name)
        await assert_kept(cluster, acknowledged)

    check(test)


async def lose_a_disk_and_the_leader(cluster, disk):
    """Stops all three. Only the leader still has the last records: one member lagged, and one forgets."""
    leader = await cluster.leader()
    forgetful, lagging = (name for name in cluster.names if name != leader)
    acknowledged = await write(cluster, leader, b"on all three")
    put_back = cluster.copy_disk(forgetful)
    await cluster.kill(lagging)
    acknowledged |= await write(cluster, leader, b"on two")
    await cluster.kill(leader, forgetful)
    folder = cluster.folder(forgetful)
    {"old": put_back, "empty": lambda: shutil.rmtree(folder), "damaged": lambda: damage(folder)}[disk]()
    return acknowledged, leader, [lagging, forgetful]


@pytest.mark.parametrize("disk", ["old", "empty", "damaged"])
def test_a_bad_disk_does_not_vote_while_the_leader_is_down_and_the_third_member_lags(check, disk):
    async def test(cluster):
        acknowledged, leader, others = await lose_a_disk_and_the_leader(cluster, disk)
        await cluster.start(*others)
        for name in others:
            await until_waiting(cluster, name, f"{leader} may hold the newest records")
        await cluster.start(leader)
        await assert_kept(cluster, acknowledged, [*others, leader])

    check(test)


@pytest.mark.parametrize("disk", ["empty", "damaged"])
def test_a_disk_can_be_lost_while_another_replica_is_half_replaced(check, monkeypatch, disk):
    async def test(cluster):
        with monkeypatch.context() as full_disk:
            full_disk.setattr("soundfix.cluster.quorum.voter._MEMBER_BYTES", 1 << 80)
            await cluster.kill("n1")
            await cluster.start("n1")
            await until_waiting(cluster, "n1", "the disk is full")
            acknowledged = await write(cluster, "n2", b"on two voters")
            await cluster.kill(*cluster.names)
        {"empty": shutil.rmtree, "damaged": damage}[disk](cluster.folder("n2"))
        await cluster.start(*cluster.names)
        await assert_kept(cluster, acknowledged)

    check(test)


def test_etcds_lead_leaves_a_slow_disk_and_then_the_leaders_seat(check, monkeypatch):
    async def until_led_by(cluster, name):
        while await cluster.leader() != name:
            await asyncio.sleep(0.05)

    async def test(cluster):
        slow, second, third = sorted(cluster.names, key=(await cluster.leader()).__ne__)
        monkeypatch.setattr(
            DiskTimer, "sync_s", property(lambda disk: 0.1 * (disk._path.parent.name == slow))
        )
        acknowledged = await write(cluster, slow, b"before")
        cluster.backings[slow].seats = cluster.backings[second].seats = list
        await until_led_by(cluster, second)
        cluster.backings[second].seats, cluster.backings[third].seats = lambda: ["leader"], list
        await until_led_by(cluster, third)
        await assert_kept(cluster, acknowledged)

    check(test)


@pytest.mark.parametrize("is_ready", [False, True])
def test_etcds_lead_leaves_a_node_that_is_too_slow_to_be_ready_or_stalls_at_once(
    check, monkeypatch, is_ready
):
    async def test(cluster):
        slow, quick, _ = sorted(cluster.names, key=(await cluster.leader()).__ne__)
        acknowledged = await write(cluster, slow, b"before")
        cluster.backings[quick].seats = list
        if is_ready:
            cluster.backings[slow].seats, cluster.backings[slow].lag.pause_s = list, 0.05
        while await cluster.leader() != quick:
            await asyncio.sleep(0.05)
        await assert_kept(cluster, acknowledged)

    monkeypatch.setattr(leading, "_SLOW_LEAD_S", math.inf)
    monkeypatch.setattr(DiskTimer, "sync_s", 0.0)
    check(test)


def test_another_replica_takes_etcds_lead_from_a_node_that_does_nothing(check, monkeypatch):
    async def test(cluster):
        stuck, quick, _ = sorted(cluster.names, key=(await cluster.leader()).__ne__)
        acknowledged = await write(cluster, stuck, b"before")
        cluster.backings[stuck]._lead._burdens = asyncio.Event().wait
        cluster.backings[quick].seats = list
        while await cluster.leader() != quick:
            await asyncio.sleep(0.05)
        await assert_kept(cluster, acknowledged)

    check(test)


def test_etcds_lead_is_handed_on_also_while_every_write_is_slow(check, monkeypatch):
    async def slowly(member, timeout_s=None):
        async with asyncio.timeout(timeout_s):
            await asyncio.sleep(0.5)
            return await catch_up(member)

    async def test(cluster):
        first, second, _ = sorted(cluster.names, key=(await cluster.leader()).__ne__)
        monkeypatch.setattr(Member, "catch_up", slowly)
        while await cluster.leader() != second:
            await cluster.backings[first]._lead._hand_lead_to(second)

    catch_up = Member.catch_up
    check(test)


def test_etcds_lead_is_offered_only_to_a_member_that_is_up_to_date(check, monkeypatch):
    async def note_offer(_, name):
        offered.append(name)

    async def test(cluster):
        leader, behind, current = sorted(cluster.names, key=(await cluster.leader()).__ne__)
        monkeypatch.setattr(Majority, "hand_lead_to", note_offer)
        cluster.signal(behind, signal.SIGSTOP)
        await cluster.backings[leader]._lead._hand_lead_to(behind)
        while not offered:
            await cluster.backings[leader]._lead._hand_lead_to(current)
        cluster.signal(behind, signal.SIGCONT)
        assert offered == [current]

    offered = []
    check(test)


def test_a_learner_makes_no_majority_until_its_disk_says_that_it_votes(check, monkeypatch):
    async def test(cluster):
        promoted, promote = asyncio.Event(), Majority.promote

        async def promote_and_hang(live, place):
            await promote(live, place)
            promoted.set()
            await asyncio.Event().wait()

        monkeypatch.setattr(Majority, "promote", promote_and_hang)
        await cluster.kill("n1")
        # If n1 led, the others first elect. Started meanwhile, it would resume and never be a learner.
        await write(cluster, "n2", b"without n1", 1)
        await cluster.start("n1")
        await promoted.wait()
        leader = await cluster.leader()
        [log] = await cluster.voting(leader)
        cluster.signal({"n2": "n3", "n3": "n2"}[leader], signal.SIGSTOP)
        # After a power cut n1 would pass for a learner, and the leader's disk alone would have this.
        with pytest.raises(Unavailable):
            await log.append(b"on the leader and n1")

    check(test)


def test_a_new_members_folders_are_synced_before_it_serves(check, monkeypatch):
    synced = []
    monkeypatch.setattr(
        "soundfix.cluster.quorum.etcd_member.sync_path", lambda folder: synced.extend(folder.iterdir())
    )

    async def test(cluster):
        for member in (cluster.folder(name) / "etcd" / "member" for name in cluster.names):
            assert {member, member / "wal", member / "snap", member / "snap" / "db"} <= set(synced)

    check(test)


def test_the_naive_restart_on_an_old_disk_does_lose_records(check, monkeypatch):
    async def test(cluster):
        acknowledged, _, others = await lose_a_disk_and_the_leader(cluster, "old")
        monkeypatch.setattr("soundfix.cluster.quorum.restarting.decide", lambda *_: Start.RESUME)
        await cluster.start(*others)
        assert min(await write(cluster, others[0], b"after", 1)) <= max(acknowledged)

    check(test)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="No node can tell: journal/bugs/r5-r6-an-old-copy-that-votes.md",
)
def test_a_resumed_snapshot_loses_nothing_though_the_only_newer_disk_is_away(check):
    async def test(cluster):
        acknowledged, _, others = await lose_a_disk_and_the_leader(cluster, "old")
        await cluster.start(*others)
        for name in others:
            cluster.backings[name]._voter._interrupted = True
        assert min(await write(cluster, others[0], b"after", 1)) > max(acknowledged)

    check(test)


def test_going_on_without_the_only_newer_disk_is_refused_beside_an_old_copy(check):
    async def test(cluster):
        await cluster.voting(*cluster.names)
        acknowledged, leader, others = await lose_a_disk_and_the_leader(cluster, "old")
        await cluster.start(*others)
        with pytest.raises(InputError, match=f"data of {others[1]} was put back from a copy"):
            await recovery.go_on_without(cluster.settings, [leader])
        for name in others:
            await until_waiting(cluster, name, f"{leader} may hold the newest records")
        await cluster.start(leader)
        await assert_kept(cluster, acknowledged, [*others, leader])

    check(test)


@pytest.mark.parametrize("count", [3, 5])
def test_a_power_cut_under_load_loses_nothing(check, count):
    async def test(cluster):
        [log] = await cluster.voting("n2")
        acknowledged = {}

        async def keep_writing(label):
            while True:
                acknowledged.update(await append_all(log, [b"%d %d" % (label, len(acknowledged))]))

        writers = [asyncio.create_task(keep_writing(label)) for label in range(8)]
        while len(acknowledged) < 200:
            await asyncio.sleep(0.01)
        for writer in writers:
            writer.cancel()
        await cluster.kill(*cluster.names)
        await cluster.start(*cluster.names)
        await assert_kept(cluster, acknowledged)

    check(test, count)


def test_the_operator_can_go_on_without_a_node_that_never_returns(check):
    async def test(cluster):
        acknowledged = await write(cluster, "n3", b"before")
        await cluster.kill(*cluster.names)
        await cluster.start("n1", "n2")
        await until_waiting(cluster, "n1", "recover --without n3")
        with pytest.raises(InputError, match="no majority"):
            await recovery.go_on_without(cluster.settings, ["n2", "n3"])
        await recovery.go_on_without(cluster.settings, ["n3"])
        await assert_kept(cluster, acknowledged, ["n1", "n2"])

    check(test)


def test_losing_most_disks_needs_the_operator_and_begins_a_new_log(check):
    async def test(cluster):
        archived = max(await write(cluster, "n1", b"before"))
        await cluster.kill(*cluster.names)
        for name in ("n2", "n3"):
            shutil.rmtree(cluster.folder(name))
        await cluster.start("n1", archived=archived)
        await cluster.start("n2", "n3")
        await until_waiting(cluster, "n2", "recover --from-archive n1")
        await cluster.kill(*cluster.names)

        declare_origin(cluster.folder("n1"), archived)
        await cluster.start("n1", archived=archived)
        await cluster.start("n2", "n3")
        # Nothing may be acknowledged while one disk has the only archive.
        opening = asyncio.create_task(cluster.voting("n1"))
        await until_waiting(cluster, "n1", "have a copy of the archive")
        await cluster.voting("n2")
        assert not opening.done()
        cluster.backings["n2"]._folder.note_refill(archived)
        await opening
        *_, log = await cluster.voting(*cluster.names)
        assert min(await write(cluster, "n2", b"after")) > archived
        assert (await read(log, archived, archived + 1))[archived + 1].startswith(b"after")
        with pytest.raises(Trimmed):
            await read(log, 0, 1)

    check(test)


def test_the_end_of_a_real_write_ahead_log_is_read_up_to_a_torn_write(check):
    async def test(cluster):
        leader = await cluster.leader()
        await write(cluster, leader, b"whole")
        wal = cluster.folder(leader) / "etcd" / "member" / "wal"
        await write(cluster, leader, b"about to be torn", 1)
        await cluster.kill(*cluster.names)
        whole = read_end(wal)
        assert whole.term >= 2
        assert whole.index_ > 21

        [segment] = wal.glob("*.wal")
        with segment.open("r+b") as file:
            file.seek(file.read(1 << 20).index(b"about to be torn"))
            file.write(bytes(8))
        assert 21 < read_end(wal).index_ < whole.index_

    check(test)


def test_three_replicas_grow_to_five_and_shrink_again_under_load(check):
    async def test(cluster):
        five = cluster.settings
        three = replace(five, nodes=five.nodes[:3])
        [log] = await cluster.voting("n1")
        acknowledged = {}

        async def keep_writing():
            while True:
                acknowledged.update(await append_all(log, [b"%d" % len(acknowledged)]))
                await asyncio.sleep(0.01)

        async with running(keep_writing()):
            for name in ("n5", "n4"):
                await cluster.kill(name)
                await recovery.remove_replica(five, name)
                shutil.rmtree(cluster.folder(name))
            with pytest.raises(InputError, match="fewer than 3"):
                await recovery.remove_replica(five, "n3")
            # Two of three are a majority now, where two of five were not.
            await cluster.kill("n3")
            acknowledged.update(await write(cluster, "n2", b"on two"))
            for settings, names in ((three, ["n3"]), (five, ["n4", "n5"])):
                cluster.settings = settings
                await cluster.start(*names)
                await cluster.voting(*names)
        await cluster.kill("n1", "n2")
        await assert_kept(cluster, acknowledged, ["n4", "n5", "n3"])

    check(test, 5)


def test_the_disks_of_replicas_that_rejoined_count_them_as_voters(check):
    """The database of etcd 3.5.1 to 3.5.19 goes on calling them learners."""

    async def test(cluster):
        for name in ("n1", "n2"):
            await cluster.kill(name)
            await write(cluster, "n3", b"without " + name.encode(), 1)
            await cluster.start(name)
            await cluster.voting(name)
        # So many changes make etcd commit its database.
        acknowledged = await write(cluster, "n3", b"on three", 300)
        for backing in cluster.backings.values():
            while not (voters := (await backing.holding()).voters):
                await asyncio.sleep(0.05)
            assert len(voters) == 3
        await cluster.kill(*cluster.names)
        await cluster.start(*cluster.names)
        await assert_kept(cluster, acknowledged)

    check(test)
