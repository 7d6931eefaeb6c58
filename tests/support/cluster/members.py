"""Replicas that move, or must stay out of the log."""

import asyncio

import pytest
from msgspec.structs import replace

from soundfix.cluster.files.keys import any_identity
from soundfix.cluster.ports import private_ports
from soundfix.cluster.quorum.membership import connect, find_majority
from soundfix.model.errors import InputError


def with_new_ports(node, ports):
    kinds = ("peer_port", "etcd_port", "etcd_peer_port")
    return replace(node, **{kind: ports.claim_first(node.host, private_ports()) for kind in kinds})


def moved(settings, ports, *names):
    nodes = [with_new_ports(node, ports) if node.name in names else node for node in settings.nodes]
    return replace(settings, nodes=nodes)


async def member_urls(settings):
    async with connect(settings, any_identity(settings)) as members:
        while not (live := await find_majority(list(members.values()), 1.0)):
            await asyncio.sleep(0.05)
        return {place.url for place in await live.places()}


async def assert_stays_out(cluster, name, words):
    await cluster.start(name)
    del cluster.backings[name]
    with pytest.raises(InputError, match=words):
        await cluster._tasks.pop(name)
