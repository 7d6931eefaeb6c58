"""What an operator can do that the nodes will not do by themselves."""

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Mapping, Sequence
from dataclasses import dataclass

import aiohttp
from aetcd import rpc

from soundfix.cluster.files.keys import any_identity
from soundfix.cluster.files.replica_set import Cause, Recovery, ReplicaSet, latest
from soundfix.cluster.files.settings import NodeSettings, Settings
from soundfix.cluster.quorum.channel import Peers
from soundfix.cluster.quorum.etcd_member import raft_url
from soundfix.cluster.quorum.membership import Majority, connect, find_majority
from soundfix.cluster.quorum.rejoin import Holding, majority
from soundfix.cluster.quorum.succession import Room, rank_spares
from soundfix.model.errors import InputError
from soundfix.store.etcd_quorum import Member

_FEWEST_VOTERS = 3
# The replica that has just been stopped may have led, and a read fails while the others elect another.
_SEARCHES = 8
_ASK_EVERY_S = 0.2


@dataclass(frozen=True)
class WentOn:
    """What became of the operator's word."""

    replicas: ReplicaSet
    is_new: bool = False
    """Whether a new generation has begun, as the set's `recovery` says."""
    passed_over: Sequence[str] = ()
    """Why archives that reach further than its source could not be used."""


async def go_on_without(settings: Settings, lost: Sequence[str], accept_loss: bool = False) -> WentOn:
    """Makes the running nodes go on without the `lost` replicas.

    Unless `accept_loss`, it refuses if the disks that are left may lack an acknowledged record.
    """
    async with contextlib.aclosing(Peers(any_identity(settings))) as peers:
        running = {name: each for name, each in (await peers.progress(settings.nodes)).items() if each}
        replicas = latest([each.replica_set for name, each in running.items() if name not in lost])
        names = replicas.names(settings)
        for name in set(lost) - set(names):
            settings.node(name)
        left = [node for node in replicas.nodes(settings) if node.name not in lost]
        if len(left) < majority(len(names)) and not accept_loss:
            raise InputError(
                f"that leaves no majority of the replicas, which are {', '.join(names)}. The lost ones may "
                "have acknowledged reports that never reached the rest. If they are switched off, and you "
                "would give up such reports, add --accept-loss"
            )
        if silent := [node.name for node in left if node.name not in running]:
            raise InputError(f"{', '.join(silent)} must be running, but did not answer")
        if len(left) < majority(len(names)):
            if alive := [name for name in lost if name in running]:
                raise InputError(f"{alive[0]} is running, so it is not lost. Stop it, or leave it out")
            if following := [name for name, each in running.items() if each.following]:
                raise InputError(f"{following[0]} still reaches a majority, so the others are only cut off")
            return await _go_on_alone(settings, peers, replicas, list(map(settings.node, running)))
        if not accept_loss:
            _check_disks(await peers.holdings(left), len(names))
        for node in left:
            await _tell(node, peers.tell_to_go_on(node, lost))
    return WentOn(replicas)


async def until_removed(settings: Settings, lost: Sequence[str]) -> None:
    """Returns once every remaining replica has it on its disk that the `lost` ones are replicas no more."""
    async with contextlib.aclosing(Peers(any_identity(settings))) as peers:
        while True:
            answers = await peers.progress([node for node in settings.nodes if node.name not in lost])
            sets = {name: each.replica_set for name, each in answers.items() if each}
            names = latest(list(sets.values())).names(settings)
            if all(name in sets and not set(lost) & set(sets[name].names(settings)) for name in names):
                return
            await asyncio.sleep(_ASK_EVERY_S)


async def _go_on_alone(
    settings: Settings, peers: Peers, replicas: ReplicaSet, survivors: list[NodeSettings]
) -> WentOn:
    """Has the survivor with the most records begin a new generation. All other nodes learn of it by asking.

    Nothing is lost or decided until that one node has changed its folder, which it does whole or not at all.
    """
    for node in survivors:
        await _tell(node, peers.tell_to_stop_member(node))
    holdings = {name: each for name, each in (await peers.holdings(survivors)).items() if each}
    rooms = {name: each for name, each in (await peers.rooms(survivors)).items() if each and each.has_etcd}
    passed_over: list[str] = []
    for name in _best_first({n: each for n, each in holdings.items() if each.origin == replicas.origin}):
        if name not in rooms:
            passed_over.append(f"{name}: it has no etcd")
            continue
        source, chosen = settings.node(name), _choose_replicas(settings, replicas, name, rooms)
        await _tell(source, peers.tell_to_begin(source, chosen))
        if isinstance(outcome := await _until_begun(peers, source, replicas), ReplicaSet):
            return WentOn(outcome, True, passed_over)
        passed_over.append(f"{name}: {outcome}")
    causes = "; ".join(passed_over) or "none has one"
    raise InputError(f"no running node has an archive to go on from ({causes}): restore a backup")


def _best_first(holdings: Mapping[str, Holding]) -> list[str]:
    """A log that ends in an earlier Raft term can be the longer only by entries that were replaced."""
    newest = max((each.end for each in holdings.values() if each.end), default=None)

    def reach(name: str) -> tuple[int, bool, str]:
        each = holdings[name]
        is_outvoted = each.end is not None and newest is not None and each.end.term < newest.term
        return each.archived if is_outvoted else each.reach, each.has_member, name

    return sorted((name for name, each in holdings.items() if each.archived), key=reach, reverse=True)


def _choose_replicas(
    settings: Settings, old: ReplicaSet, source: str, rooms: Mapping[str, Room]
) -> ReplicaSet:
    """Takes as many survivors as there should be replicas, whatever their zones, since no others are left."""
    replicas = [name for name in old.names(settings) if name in rooms]
    ranked = [source, *replicas, *rank_spares(old, rooms, rooms[source])]
    chosen, before = list(dict.fromkeys(ranked))[: len(settings.replicas)], old.names(settings)
    new = ReplicaSet(old.origin, old.number, old.changes, recovery=Recovery(source, old.origin, old.number))
    for name in (name for name in before if name not in chosen):
        new = new.changed(name, Cause.LOST, time.time())
    for name in (name for name in chosen if name not in before):
        new = new.changed(name, Cause.ADDED, time.time())
    return new


async def _until_begun(peers: Peers, source: NodeSettings, old: ReplicaSet) -> ReplicaSet | str:
    """Returns the new generation's set, or why there is none. The node is silent meanwhile."""
    while True:
        if answer := (await peers.progress([source]))[source.name]:
            if answer.origin > old.origin:
                return answer.replica_set
            if answer.recovery_failure:
                return answer.recovery_failure
            if not answer.is_giving_way:
                raise InputError(
                    f"{source.name} was restarted before it had finished: run this command again"
                )
        await asyncio.sleep(_ASK_EVERY_S)


async def _tell(node: NodeSettings, telling: Awaitable[None]) -> None:
    try:
        await telling
    except (aiohttp.ClientError, OSError) as error:
        raise InputError(f"{node.name} must be running, but did not answer: {error}") from error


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
