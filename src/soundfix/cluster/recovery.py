"""What an operator can do that the nodes will not do by themselves."""

import asyncio
import contextlib
import math
from collections.abc import Mapping, Sequence

import aiohttp
from aetcd import rpc

from soundfix.cluster.files.keys import any_identity
from soundfix.cluster.files.settings import Settings
from soundfix.cluster.quorum.channel import Peers
from soundfix.cluster.quorum.etcd_member import raft_url
from soundfix.cluster.quorum.membership import Majority, connect, find_majority
from soundfix.cluster.quorum.rejoin import Holding, majority
from soundfix.model.errors import InputError
from soundfix.store.etcd_quorum import Member

_FEWEST_VOTERS = 3
# The replica that has just been stopped may have led, and a read fails while the others elect another.
_SEARCHES = 8


async def go_on_without(settings: Settings, lost: Sequence[str], accept_loss: bool = False) -> list[str]:
    """Tells every other replica to stop waiting for the `lost` ones, and returns their names.

    Unless `accept_loss`, it refuses if the disks that are left may lack an acknowledged record.
    """
    lost_nodes = [settings.node(name) for name in lost]
    left = [node for node in settings.replicas if node not in lost_nodes]
    if len(left) < majority(len(settings.replicas)):
        raise InputError("that leaves no majority: start empty nodes in their place, and use --from-archive")
    async with contextlib.aclosing(Peers(any_identity(settings))) as peers:
        if not accept_loss:
            _check_disks(await peers.holdings(left), len(settings.replicas))
        for node in left:
            try:
                await peers.tell_to_go_on(node, lost)
            except (aiohttp.ClientError, OSError) as error:
                raise InputError(f"{node.name} must be running, but did not answer: {error}") from error
    return [node.name for node in left]


def _check_disks(left: Mapping[str, Holding | None], num_replicas: int) -> None:
    """A record is on a majority of the disks, so every majority must have one that is sound."""
    copies, num_sound = [], 0
    for name, holding in left.items():
        if holding is None:
            raise InputError(f"{name} must be running, but did not answer")
        copies += [name] * holding.copied
        num_sound += holding.end is not None and not holding.copied
    if copies and num_replicas - num_sound >= majority(num_replicas):
        raise InputError(
            f"the data of {', '.join(copies)} was put back from a copy, so only the missing disks may have "
            "the newest acknowledged reports. Start a missing replica if you can. To give those reports up, "
            "add --accept-loss"
        )


async def remove_replica(settings: Settings, name: str) -> None:
    url = raft_url(settings.node(name))
    identity = any_identity(settings)
    async with connect(settings, identity) as members, contextlib.aclosing(Peers(identity)) as peers:
        others = [member for other, member in members.items() if other != name]
        live = await _await_majority(others, settings.log.election_timeout_s)
        try:
            places = await live.places()
            if sum(place.url != url and not place.learner for place in places) < _FEWEST_VOTERS:
                raise InputError(f"that leaves fewer than {_FEWEST_VOTERS} voters: replace {name} instead")
            await live.dismiss(url)
            for place in places:
                if place.url == url:
                    await peers.etcd.remove(live, place)
        except rpc.AioRpcError as error:
            raise InputError(f"etcd refused: {error.details()}") from error


async def _await_majority(members: Sequence[Member], election_timeout_s: float) -> Majority:
    """Each search waits longer than the last, in case the links are slow."""
    for number in range(1, _SEARCHES + 1):
        if (live := await find_majority(members, math.sqrt(number) * election_timeout_s)) is not None:
            return live
        await asyncio.sleep(election_timeout_s)
    raise InputError("no majority of the replicas is running")
