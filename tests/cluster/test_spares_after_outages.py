"""Who has the places once a replica that lost its vote is running again. Real etcd members."""

import asyncio
import contextlib

import pytest

from soundfix.cluster.files.settings import NodeSettings
from soundfix.cluster.quorum.etcd_member import raft_url
from soundfix.cluster.quorum.links import Links
from soundfix.cluster.quorum.membership import Majority
from tests.support.cluster.members import until_members
from tests.support.open_bugs import open_bug

TAKE_VOTE_AFTER_S = 1.0


@pytest.fixture(autouse=True)
def only_n3_can_lose_its_vote(monkeypatch):
    """On a busy machine a healthy replica could be silent for so short a time too."""
    silences_s = Links.silences_s
    monkeypatch.setattr(
        Links, "silences_s", lambda links: {name: s for name, s in silences_s(links).items() if name == "n3"}
    )


@open_bug("a replica that returns to a full list stands by, and the spare never gives its place back")
def test_no_building_is_left_with_the_majority_after_another_building_s_outage(check):
    buildings = {"n1": "office", "n2": "gate", "n3": "tower", "n4": "office"}

    async def test(cluster):
        await cluster.kill("n3")
        await until_members(cluster, "n1", "n2", "n4")
        await cluster.start("n3")
        while cluster.backings["n3"].is_replica():
            await asyncio.sleep(0.05)
        # Nothing marks the moment at which a place is not given back, so the nodes get a few rounds for it.
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(4 * TAKE_VOTE_AFTER_S):
                while cluster.backings["n4"].is_replica() or not cluster.backings["n3"].is_replica():
                    await asyncio.sleep(0.05)
        replicas = [name for name, each in cluster.backings.items() if each.is_replica()]
        assert sorted(buildings[name] for name in replicas) == ["gate", "office", "tower"]

    check(test, spares=1, take_vote_after_s=TAKE_VOTE_AFTER_S)


@open_bug("the removed replica joins again at once, and each time the spare's wait begins anew")
def test_a_spare_replaces_a_replica_that_can_call_the_others_but_cannot_be_called(check, monkeypatch):
    add_learner, joined = Majority.add_learner, []

    async def add_and_note(live, url):
        await add_learner(live, url)
        joined.append(url)

    async def test(cluster):
        names = {raft_url(node): node.name for node in cluster.settings.nodes}
        await cluster.kill("n3")
        await until_members(cluster, "n1", "n2")
        monkeypatch.setattr(Majority, "add_learner", add_and_note)
        # It listens at another address than the one that the others call.
        elsewhere = property(lambda node: "127.0.0.2" if node.name == "n3" else node.host)
        monkeypatch.setattr(NodeSettings, "bind_host", elsewhere)
        await cluster.start("n3")
        # It may try twice. By the third time it has taken the place from the spare after two removals.
        while len(joined) < 3 and "n4" not in map(names.get, joined):
            await asyncio.sleep(0.05)
        assert "n4" in [names[url] for url in joined]

    # The spare waits half a minute, as it does by default, though a vote is taken much sooner here.
    monkeypatch.setattr("soundfix.cluster.quorum.standby._VACANT_SHARE", 30 / TAKE_VOTE_AFTER_S)
    check(test, spares=1, take_vote_after_s=TAKE_VOTE_AFTER_S)
