"""What an operator can do that the nodes will not do by themselves."""

import asyncio
import contextlib
import math
import time
from collections.abc import Mapping, Sequence

import aiohttp
from aetcd import rpc

from soundfix.cluster.files.keys import any_identity
from soundfix.cluster.files.origin import Origin
from soundfix.cluster.files.settings import NodeSettings, Settings
from soundfix.cluster.quorum.channel import Order, Peers, Progress
from soundfix.cluster.quorum.etcd_member import raft_url
from soundfix.cluster.quorum.membership import Majority, connect, find_majority
from soundfix.cluster.quorum.rejoin import (
    Holding,
    best_source,
    majority,
    may_lose,
    needs_new_log,
    proved_outside,
)
from soundfix.cluster.quorum.succession import Lineup, line_up_latest
from soundfix.model.errors import InputError
from soundfix.store.log.etcd_quorum import Member

_FEWEST_VOTERS = 3
# The replica that has just been stopped may have led, and a read fails while the others elect another.
_SEARCHES = 8
_GOING_ON_S = 90.0  # Replicas resume in seconds, or within a minute by satellite.
_ASK_EVERY_S = 0.2
_NOTICING_S = 20.0  # A voter says within this long that it has lost its majority.
_STOPPING_S = 30.0  # A node has stopped answering this long after it was told to begin a log.
_BEGINNING_S = 3600.0  # It copies all of history meanwhile.


async def go_on_without(
    settings: Settings, lost: Sequence[str], accept_loss: bool = False, trust_clock: bool = False
) -> list[str]:
    """Tells every other replica to stop waiting for the `lost` ones, and returns their names.

    If too few of them vote, the one with the best disk begins a new log. Unless `accept_loss`, it refuses if
    the disks that are left may lack an acknowledged record.
    """
    async with contextlib.aclosing(Peers(any_identity(settings))) as peers:
        try:
            # Only a stopped member's log can be read, so a gap in a running one shows at the first try.
            for is_last_try in (False, True):
                lineup, left = await _ask_replicas(settings, peers, lost)
                holdings, everyone = lineup.holdings, lineup.holdings | lineup.outsiders
                _check_left(holdings, left, accept_loss)
                is_needed = not all(map(everyone.get, lost)) and needs_new_log(holdings)
                if not (is_needed and await _has_stopped(peers, left)):
                    break
                source = holdings[name := best_source(holdings)]
                gives_up = accept_loss and (is_last_try or not (source and source.running))
                if await _begin_log(
                    peers, settings.node(name), source, Order([*holdings], trust_clock, gives_up)
                ):
                    break
            else:
                raise InputError(f"{name} has not begun a new log from its archive. Its own messages say why")
            for node in left:
                await peers.tell_to_go_on(node, lost)
        except (aiohttp.ClientError, OSError) as error:
            raise InputError(
                f"a replica has stopped answering ({error!r}): run this command again"
            ) from error
    return [node.name for node in left]


def _check_left(
    holdings: Mapping[str, Holding | None], left: Sequence[NodeSettings], accept_loss: bool
) -> None:
    if len(left) < majority(len(holdings)):
        raise InputError("that leaves no majority: start empty nodes in their place, and use --from-archive")
    if silent := [node.name for node in left if holdings[node.name] is None]:
        raise InputError(f"{', '.join(silent)} must be running, but did not answer")
    if not accept_loss and may_lose(holdings):
        raise InputError(_why_lossy(holdings))


async def take_votes(settings: Settings, lost: Sequence[str]) -> None:
    """Follows `go_on_without`. Returns once the others run, and no restart would wait for the `lost` ones.

    A lost replica that does return joins like any other that has no place.
    """
    identity = any_identity(settings)
    async with connect(settings, identity) as members, contextlib.aclosing(Peers(identity)) as peers:
        patience_s = peers.links.allow_s(settings.log.election_timeout_s)

        async def is_done() -> bool:
            lineup, named = await _ask_replicas(settings, peers, lost)
            holdings = lineup.holdings
            left = [node for node in named if holdings[node.name]]
            for node in left:  # One that starts afresh for a new log has forgotten it.
                await peers.tell_to_go_on(node, lost)
            live = await find_majority([members[node.name] for node in left], patience_s)
            if live is None or live.origin is None:
                return False
            places, urls = await live.places(), {name: raft_url(settings.node(name)) for name in holdings}
            # With fewer voters than this, a record could be acknowledged from one disk.
            if sum(not p.learner and p.url in map(raft_url, left) for p in places) < majority(len(urls)):
                return False
            silent = {name for name in lost if name in urls and holdings[name] is None}
            for place in places:
                is_replaced = place.name in lost and place.url not in urls.values()
                if is_replaced or place.url in map(urls.get, silent):
                    if await peers.etcd.members([place.url]):
                        raise InputError(f"a member is running at {place.url}, so it keeps its vote")
                    await peers.etcd.remove(live, place)
                    return False
            return {name for name in urls if holdings[name] is None} <= proved_outside(holdings, urls)

        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_GOING_ON_S):
                while True:
                    with contextlib.suppress(rpc.AioRpcError, aiohttp.ClientError, OSError):
                        if await is_done():
                            return
                    await asyncio.sleep(_ASK_EVERY_S)
    raise InputError(
        "the other replicas have been told, but do not all vote yet, so a restart may wait again. "
        "Each node's /readyz says what it waits for. See to that, and run this command again"
    )


async def _ask_replicas(
    settings: Settings, peers: Peers, lost: Sequence[str]
) -> tuple[Lineup, list[NodeSettings]]:
    """Returns the present replicas, and those of them that are not `lost`."""
    gone, holdings = [settings.node(name) for name in lost], await peers.holdings(settings.nodes)
    origin = max((each.origin for each in holdings.values() if each and each.end), default=Origin())
    lineup = line_up_latest(settings, origin, holdings)
    return lineup, [node for node in map(settings.node, lineup.holdings) if node not in gone]


async def _has_stopped(peers: Peers, left: Sequence[NodeSettings]) -> bool:
    """Returns whether none has a majority. The lost replica may be out of only this machine's reach."""
    deadline_s = time.monotonic() + _NOTICING_S
    while any(each and each.voting for each in (await peers.progress(left)).values()):
        if time.monotonic() > deadline_s:
            return False
        await asyncio.sleep(_ASK_EVERY_S)
    return True


async def _begin_log(peers: Peers, source: NodeSettings, before: Holding | None, order: Order) -> bool:
    """Returns whether that node has declared a new origin. The others learn of it by themselves."""
    if before is None or not before.archived:
        raise InputError("too few voters are left, and none has a sound archive: restore a backup")
    await peers.tell_to_begin(source, order)
    busy_s = told_s = time.monotonic()
    while time.monotonic() - told_s < _BEGINNING_S:
        if answer := (await peers.progress([source]))[source.name]:
            if answer.origin > before.origin or answer.voting:
                return True
            if answer.needs_after > answer.archived:  # It is copying a later archive.
                busy_s = time.monotonic()
            if time.monotonic() - busy_s > _STOPPING_S:
                break
        await asyncio.sleep(_ASK_EVERY_S)
    return False


def _why_lossy(holdings: Mapping[str, Holding | None]) -> str:
    copies = [name for name, each in holdings.items() if each and each.copied]
    cause = "too few disks are sound"
    if copies:
        cause = f"the data of {', '.join(copies)} was put back from a copy"
    elif gaps := [name for name, each in holdings.items() if each and each.has_gap]:
        cause = f"the log of {', '.join(gaps)} cannot be read on from any archive"
    return (
        f"{cause}, so only the missing disks may have the newest acknowledged reports. "
        "Start a missing replica if you can. To give those reports up, add --accept-loss"
    )


async def remove_replica(settings: Settings, name: str, accept_loss: bool = False) -> None:
    """Unless `accept_loss`, it refuses until the replicas that remain have all of history."""
    url = raft_url(settings.node(name))
    identity = any_identity(settings)
    async with connect(settings, identity) as members, contextlib.aclosing(Peers(identity)) as peers:
        others = [member for other, member in members.items() if other != name]
        live = await _await_majority(others, settings.log.election_timeout_s)
        try:
            places = await live.places()
            voters = {place.url for place in places if place.url != url and not place.learner}
            if len(voters) < _FEWEST_VOTERS:
                raise InputError(f"that leaves fewer than {_FEWEST_VOTERS} voters: replace {name} instead")
            if not accept_loss:
                left = [node for node in settings.nodes if raft_url(node) in voters]
                _check_copies(name, await peers.progress(left), len(voters))
            await live.dismiss(url)
            for place in places:
                if place.url == url:
                    await peers.etcd.remove(live, place)
        except rpc.AioRpcError as error:
            raise InputError(f"etcd refused: {error.details()}") from error


def _check_copies(name: str, left: Mapping[str, Progress | None], num_voters: int) -> None:
    answers = {other: each for other, each in left.items() if each}
    if copying := [other for other, each in answers.items() if each.lacks_history(answers.values())]:
        raise InputError(
            f"{name} may have one of the last copies of history that has yet to reach {', '.join(copying)}. "
            f"Keep {name} running until `soundfix status` shows no fault for those, and try again. "
            "If what they lack is lost everywhere, add --accept-loss"
        )
    if len(answers) < majority(num_voters):
        raise InputError("most of the other replicas must be running, to show that they have all of history")


async def _await_majority(members: Sequence[Member], election_timeout_s: float) -> Majority:
    """Each search waits longer than the last, in case the links are slow."""
    for number in range(1, _SEARCHES + 1):
        if (live := await find_majority(members, math.sqrt(number) * election_timeout_s)) is not None:
            return live
        await asyncio.sleep(election_timeout_s)
    raise InputError("no majority of the replicas is running")
