"""Replicas that move, or must stay out of the log."""

import asyncio
import contextlib
import itertools

import pytest
from aetcd import rpc
from msgspec.structs import replace

from soundfix.cluster.files.keys import any_identity
from soundfix.cluster.ports import private_ports
from soundfix.cluster.quorum.etcd_member import raft_url
from soundfix.cluster.quorum.membership import Majority, connect, find_majority
from soundfix.cluster.tasks import running
from soundfix.model.errors import InputError
from soundfix.store.log.etcd import ORIGIN_REVISION
from tests.support.cluster.logs import append_all


def with_new_ports(node, ports):
    kinds = ("peer_port", "etcd_port", "etcd_peer_port")
    return replace(node, **{kind: ports.claim_first(node.host, private_ports()) for kind in kinds})


def moved(settings, ports, *names):
    nodes = [with_new_ports(node, ports) if node.name in names else node for node in settings.nodes]
    return replace(settings, nodes=nodes)


async def member_urls(settings, voters=False):
    async with connect(settings, any_identity(settings)) as members:
        while not (live := await find_majority(list(members.values()), 1.0)):
            await asyncio.sleep(0.05)
        return {place.url for place in await live.places() if not (voters and place.learner)}


async def trim_on_disk(settings, name, through):
    """Returns once that replica's disk has none of the first log's records before this position."""
    async with connect(settings, any_identity(settings)) as members:
        await members[name].kv.Compact(
            rpc.CompactionRequest(revision=through + ORIGIN_REVISION, physical=True)
        )


async def assert_stays_out(cluster, name, words):
    await cluster.start(name)
    del cluster.backings[name]
    with pytest.raises(InputError, match=words):
        await cluster._tasks.pop(name)


async def until_members(cluster, *names):
    """Waits until these are the members by each of their disks, and all vote."""
    urls = sorted(raft_url(cluster.settings.node(name)) for name in names)
    for name in names:
        while (own := await cluster.backings[name].holding()).members != urls or [*own.voters] != urls:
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


@contextlib.asynccontextmanager
async def majority_of(cluster, name):
    async with connect(cluster.settings, any_identity(cluster.settings)) as members:
        while not (live := await find_majority([members[name]], 1.0)):
            await asyncio.sleep(0.05)
        yield live


async def cut_power(cluster, *back):
    await cluster.kill(*cluster.backings)
    await cluster.start(*back)


def hang_after(monkeypatch, step):
    """Whoever takes this step of `Majority` goes no further. Returns the event of its being taken."""
    reached, do = asyncio.Event(), getattr(Majority, step)

    async def do_and_hang(*arguments):
        await do(*arguments)
        reached.set()
        await asyncio.Event().wait()

    monkeypatch.setattr(Majority, step, do_and_hang)
    return reached
