"""What a replica asks of the other etcd members before it changes who is among them."""

import asyncio
import contextlib
import io
import itertools

import pytest

from soundfix.cluster.files.keys import identity_of
from soundfix.cluster.quorum import etcd_member
from soundfix.cluster.quorum.channel import Peers
from soundfix.cluster.quorum.etcd_member import raft_url
from soundfix.cluster.quorum.membership import Majority, connect, find_majority
from tests.support.cluster.logs import assert_kept, until_waiting, write


async def open_streams_to(cluster, name, peers):
    """Returns the streams of a machine that has vanished, which the others hold open and nobody reads."""
    async with connect(cluster.settings, identity_of(cluster.settings.keys, name)) as members:
        while (live := await find_majority(list(members.values()), 1.0)) is None:
            pass
        places, cluster_id = await live.places(), await live.cluster_id()
    (own,) = (place for place in places if place.name == name)
    return [
        await peers._session.get(
            f"{place.url}/raft/stream/{kind}/{own.id:x}",
            headers={
                "X-Etcd-Cluster-ID": f"{cluster_id:x}",
                "X-Raft-To": f"{place.id:x}",
                "X-Server-Version": "3.4.0",
            },
        )
        for place in places
        if place is not own
        for kind in ("message", "msgapp")
    ]


def test_a_member_is_removed_only_once_the_others_have_no_old_stream_to_it(check, monkeypatch):
    async def test(cluster):
        async def remove_once_they_have_ended(live, place):
            await asyncio.gather(*(stream.read() for stream in streams))
            removed.append(place.name)
            await remove(live, place)

        remove, removed = Majority.remove, []
        await cluster.kill("n3")
        acknowledged = await write(cluster, "n1", b"without n3")
        async with contextlib.aclosing(Peers(identity_of(cluster.settings.keys, "n3"))) as peers:
            streams = await open_streams_to(cluster, "n3", peers)
            monkeypatch.setattr(Majority, "remove", remove_once_they_have_ended)
            await cluster.start("n3")
            await assert_kept(cluster, acknowledged)
        assert len(streams) == 4 and removed[0] == "n3"

    check(test)


@pytest.mark.parametrize("others", ["running", "stopped"])
def test_an_etcd_that_is_older_than_the_sites_is_named_and_changes_no_member(check, monkeypatch, others):
    async def test(cluster):
        peers, url = cluster.backings["n1"]._peers, raft_url(cluster.settings.node("n1"))
        tickets = itertools.count()  # A node's entries all differ, and the check of a database needs that.
        while not (await cluster.backings["n3"]._voter._member.read()).version.startswith(
            ("3.4", "3.5", "3.6")
        ):
            await write(cluster, "n1", b"until there is a version %d" % next(tickets), 1)
        members = await peers.etcd.members([url])
        await cluster.kill(*(["n3"] if others == "running" else cluster.names))
        await cluster.start(*([] if others == "running" else ["n1", "n2"]))
        with monkeypatch.context() as older:
            older.setattr(etcd_member, "_version_line", lambda _: "etcd Version: 3.3.9")
            older.setattr(etcd_member, "find_etcd", lambda log: log.etcd)
            await cluster.start("n3")
        await until_waiting(cluster, "n3", "is 3.3. Install etcd 3.")
        await cluster.voting("n1")
        assert await cluster.backings["n1"]._peers.etcd.members([url]) == members

    check(test)


def test_only_etcds_errors_reach_the_log(caplog):
    chatter = "WARNING: [core] grpc: Server.processUnaryRPC failed to write status"
    lines = [chatter, f"2027/01/08 10:42:28 {chatter}", '{"level":"error","msg":"WARNING: no space"}']
    etcd_member._relay(io.BytesIO("\n".join(lines).encode()))
    assert caplog.messages == [f"etcd: {lines[-1]}"]
