"""Which of the members' answers are believed, and how soon a node knows that it is cut off."""

import asyncio
from types import SimpleNamespace

import pytest

from soundfix.store.etcd_log import EtcdLog
from soundfix.store.etcd_quorum import Quorum

ELECTION_TIMEOUT_S = 0.1


class Scripted:
    """A member whose reads are at revision 12, however far its log has got."""

    def __init__(self, leading=False):
        self.leading, self.has_majority, self.reachable, self.revision = leading, True, True, 12
        self.watch = SimpleNamespace(Watch=lambda: SimpleNamespace(write=never, cancel=lambda: None))

    async def read_origin(self, _):
        if not (self.has_majority and self.reachable):
            await never()
        return b"origin", SimpleNamespace(raft_term=2, revision=12)

    async def catch_up(self):
        revision = self.revision
        await asyncio.sleep(0.01)
        return revision

    async def leads(self, _):
        return self.leading if self.reachable else None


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


def test_a_node_moves_to_the_member_that_leads():
    async def test():
        members = [Scripted(), Scripted(), Scripted(leading=True)]
        quorum = Quorum(members, b"origin", ELECTION_TIMEOUT_S)
        for _ in range(2):
            await quorum.confirm()
        assert quorum.member is members[2]

    asyncio.run(test())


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
