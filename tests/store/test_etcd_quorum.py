"""Which of the members' answers are believed, and how soon a node knows that it is cut off."""

import asyncio
import time
from types import SimpleNamespace

import pytest
from aetcd import rpc

from soundfix.store.log.etcd import EtcdLog, LogReplaced
from soundfix.store.log.etcd_quorum import Quorum
from soundfix.store.log.interface import Unavailable
from tests.support.cluster.logs import within_deadline
from tests.support.cluster.simulation import Loop

ELECTION_TIMEOUT_S = 0.1


class Scripted:
    """A member whose reads are at revision 12, however far its log has got."""

    stamp = b"origin"

    def __init__(self, leading=False, term=2):
        self.term = term
        self.leading, self.has_majority, self.reachable, self.revision = leading, True, True, 12

    async def changes(self, _):
        yield await never()

    async def read_origin(self, timeout_s):
        if not (self.has_majority and self.reachable):
            await asyncio.sleep(timeout_s)
            raise rpc.AioRpcError(rpc.StatusCode.DEADLINE_EXCEEDED, (), ())
        return b"origin", SimpleNamespace(raft_term=2, revision=12)

    async def catch_up(self):
        revision = self.revision
        await asyncio.sleep(0.01)
        return revision

    async def led_term(self, _):
        return self.leading * self.term if self.reachable else None


async def never(*_):
    await asyncio.Event().wait()


def test_the_head_comes_from_a_write_that_was_sent_after_the_call_and_never_from_a_read():
    async def test():
        member = Scripted(leading=True)
        log = EtcdLog([member], b"origin", 0, ELECTION_TIMEOUT_S)
        await log.until_connected()
        earlier = asyncio.create_task(log.head())
        await asyncio.sleep(0.005)
        member.revision = 27
        assert await log.head() == 25
        await earlier
        await log.close()

    asyncio.run(test())


@pytest.mark.parametrize(("write_s", "soonest_s", "latest_s"), [(0.002, 0.05, 0.06), (0.1, 0.3, 0.32)])
def test_a_write_that_vanishes_is_sent_again_as_soon_as_the_logs_speed_allows(
    write_s, soonest_s, latest_s, monkeypatch
):
    async def put(_, value):
        sent_s.setdefault(value[4:], []).append(now_s)
        if value.endswith(b"dropped") and len(sent_s[b"dropped"]) == 1:
            await never()
        await asyncio.sleep(write_s)
        return 13

    async def append_three():
        member = Scripted(leading=True)
        member.put = put
        log = EtcdLog([member], b"origin", 0, ELECTION_TIMEOUT_S)
        await log.until_connected()
        for record in (b"first", b"usual", b"dropped"):
            await log.append(record)
        await log.close()

    now_s, sent_s, loop = 0.0, {}, Loop()
    monkeypatch.setattr(time, "monotonic", lambda: now_s)
    appending = loop.create_task(append_three())
    while not appending.done():
        loop.step()
        now_s += 0.001
    loop.close()
    appending.result()
    assert len(sent_s[b"usual"]) == 1
    first_s, second_s = sent_s[b"dropped"]
    assert soonest_s - 1e-9 <= second_s - first_s <= latest_s


def test_a_node_moves_to_the_member_that_leads():
    async def test():
        members = [Scripted(), Scripted(), Scripted(leading=True)]
        quorum = Quorum(members, b"origin", ELECTION_TIMEOUT_S)
        for _ in range(2):
            await quorum.confirm()
        assert quorum.member is members[2]

    asyncio.run(test())


def test_a_deposed_leader_is_not_believed():
    async def test():
        members = [Scripted(), Scripted(leading=True, term=1), Scripted(leading=True)]
        quorum = Quorum(members, b"origin", ELECTION_TIMEOUT_S)
        for _ in range(2):
            await quorum.confirm()
        assert quorum.leader is members[2]

    asyncio.run(test())


def test_a_node_uses_its_own_member_only_while_that_is_fit_and_answers():
    async def until_using(member):
        while quorum.member is not member:
            await quorum.confirm()

    async def test():
        nonlocal quorum
        members, home, fit = [Scripted(), Scripted(leading=True), Scripted()], Scripted(), True
        quorum = Quorum(members, b"origin", ELECTION_TIMEOUT_S, lambda: home if fit else None)
        await until_using(home)
        assert quorum.leader is members[1]
        fit = False
        await until_using(members[1])
        fit = True
        await until_using(home)
        home.reachable = False
        await until_using(members[1])
        assert quorum.connected

    quorum = None
    asyncio.run(within_deadline(test()))


@pytest.mark.parametrize(("term", "fewest", "most"), [(2, 3, 5), (3, 15, 25)], ids=["same", "new"])
def test_commits_save_reads_unless_they_show_a_new_term(term, fewest, most, monkeypatch):
    async def keep_confirming():
        while True:
            await quorum.confirm()
            reads.append(now_s)

    now_s, reads, loop = 0.0, [], Loop()
    monkeypatch.setattr(time, "monotonic", lambda: now_s)
    making = loop.create_task(make_quorum())
    loop.step()
    quorum, confirming = making.result(), loop.create_task(keep_confirming())
    for _ in range(100):
        quorum.note_commit(term)
        loop.step()
        now_s += 0.01
    confirming.cancel()
    loop.step()
    loop.close()
    assert fewest <= len(reads) <= most


async def make_quorum():
    return Quorum([Scripted(leading=True)], b"origin", ELECTION_TIMEOUT_S)


@pytest.mark.parametrize(("num_reachable", "ticks"), [(1, 7), (2, 14)], ids=["cut off", "electing"])
def test_a_node_waits_for_an_election_only_if_it_hears_a_majority(num_reachable, ticks, monkeypatch):
    async def test():
        members, waits = [Scripted(leading=True), Scripted(), Scripted()], []
        quorum = Quorum(members, b"origin", ELECTION_TIMEOUT_S)
        await quorum.confirm()
        for number, member in enumerate(members):
            member.has_majority, member.reachable = False, number < num_reachable
        wait = asyncio.wait
        monkeypatch.setattr(asyncio, "wait", lambda *a, **k: waits.append(quorum.connected) or wait(*a, **k))
        confirming = asyncio.create_task(quorum.confirm())
        while quorum.connected:
            await asyncio.sleep(quorum.tick_s)
        confirming.cancel()
        assert sum(waits) == ticks

    asyncio.run(test())


def in_virtual_time(work, monkeypatch):
    now_s, loop = 0.0, Loop()
    monkeypatch.setattr(time, "monotonic", lambda: now_s)
    task = loop.create_task(work)
    while not task.done():
        loop.step()
        now_s += 0.005
    loop.close()
    return task.result()


def test_waits_are_short_again_soon_after_a_stutter(monkeypatch):
    async def time_recovery():
        quorum = await make_quorum()
        await quorum.confirm()
        for _ in range(3):
            quorum._note_read(2.0)
        while quorum.tick_s > ELECTION_TIMEOUT_S:
            await quorum.confirm()
        return time.monotonic()

    assert in_virtual_time(time_recovery(), monkeypatch) < 1


@pytest.mark.parametrize("num_others", [1, 2])
def test_only_a_majority_with_another_stamp_shows_that_the_cluster_was_replaced(num_others):
    async def test():
        quorum = Quorum(members := [Scripted(), Scripted(), Scripted()], b"origin", ELECTION_TIMEOUT_S)
        for member in members[:num_others] * 2:
            assert not quorum.recognizes(member, b"other")
        assert quorum.replaced.done() == (num_others == 2)

    asyncio.run(test())


class Replaced(Scripted):
    """Another cluster has taken its address, so its connection is new and has shown no stamp."""

    def __init__(self):
        super().__init__()
        self.origin, self.written = b"origin", []
        self.kv = SimpleNamespace(Compact=lambda request, timeout: self.put(None, request))

    def replace(self):
        self.origin, self.stamp, self.revision = b"other", None, 2

    async def read_origin(self, timeout_s):
        self.stamp = self.origin
        return self.origin, SimpleNamespace(raft_term=2, revision=self.revision)

    async def put(self, _, value):
        self.written.append(value)
        return self.revision


@pytest.mark.parametrize(
    "call",
    [EtcdLog.head, lambda log: log.append(b"old"), lambda log: log.trim(5)],
    ids=["head", "append", "trim"],
)
def test_nothing_is_written_to_a_cluster_that_has_replaced_this_one(call):
    async def test():
        log = EtcdLog(members := [Replaced(), Replaced(), Replaced()], b"origin", 0, ELECTION_TIMEOUT_S)
        await log.until_connected()
        for member in members:
            member.replace()
        with pytest.raises(Unavailable):
            await call(log)
        assert not any(member.written for member in members)
        await log.close()

    asyncio.run(within_deadline(test()))


def test_the_wait_for_a_majority_ends_once_the_cluster_has_been_replaced():
    async def test():
        for member in (members := [Replaced(), Replaced(), Replaced()]):
            member.replace()
        log = EtcdLog(members, b"origin", 0, ELECTION_TIMEOUT_S)
        with pytest.raises(LogReplaced):
            await log.until_connected()
        await log.close()

    asyncio.run(within_deadline(test()))
