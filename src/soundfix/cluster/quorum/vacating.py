"""Removes members unasked, one from any list of them, so that no race leaves too few voters.

A replica that restarts gives up its own place. One that has long been silent loses it, so that after a power
cut the others can prove that they need not wait for it. Either joins again as a learner.
"""

import logging
from collections.abc import Sequence

from soundfix.cluster.quorum.channel import Peers
from soundfix.cluster.quorum.etcd_member import raft_url
from soundfix.cluster.quorum.membership import Majority, Place
from soundfix.cluster.quorum.rejoin import Wait
from soundfix.cluster.quorum.roster import Roster

_logger = logging.getLogger(__name__)


async def make_way(
    live: Majority, places: Sequence[Place], place: Place, replicas: Roster, peers: Peers
) -> Wait | None:
    """Remove a place for a replica that is to rejoin, unless another has been chosen to go first."""
    if (leaver := await peers.etcd.vacate(live, places, place)) is None:
        return Wait("the replicas' places are changing")
    if leaver == place:
        return None
    # Whoever chose it may have crashed, but a removal that it sent can still land, so the choice stands.
    answers = await replicas.ask(replicas.others)
    chosen = answers.get(leaver.name)
    if chosen is None or (chosen.voting and len(answers) == len(replicas.others)):
        await peers.etcd.vacate(live, places, leaver)
    return Wait(f"{leaver.name or leaver.url} gives up its place first. If this lasts, start every replica")


async def finish_removal(live: Majority, places: Sequence[Place], replicas: Roster, peers: Peers) -> None:
    """Carry out a choice that its maker has left, now that all vote. Later it could cost the majority."""
    if (leaver := await live.find_leaver(places)) is not None:
        answers = await replicas.ask(replicas.others)
        if leaver.name in answers and sum(each.voting for each in answers.values()) == len(replicas.others):
            await peers.etcd.vacate(live, places, leaver)


async def remove_surplus(live: Majority, places: Sequence[Place], replicas: Roster, peers: Peers) -> None:
    """Remove a learner that found the place taken, and stopped before it could leave."""
    for place in (place for place in places if place.learner):
        nodes = [node for node in replicas.workers if raft_url(node) == place.url]
        if nodes and not any(each.joining for each in (await replicas.ask(nodes)).values()):
            await peers.etcd.vacate(live, places, place)


async def take_silent_vote(
    live: Majority, places: Sequence[Place], replicas: Roster, peers: Peers, patience_s: float
) -> None:
    """Remove a replica that has been silent for so long, if all the others vote and none of them hears it.

    Only one place is ever left empty. A majority of two is two, and of four is three, so each record stays on
    as many disks as before. Of two that are silent, one goes only for a spare, since nothing else would gain.
    """
    overdue = [name for name, silent_s in peers.links.silences_s().items() if silent_s >= patience_s]
    is_full = sorted(place.url for place in places) == sorted(replicas.urls.values())
    if not (is_full and (silents := [p for p in places if p.url in map(replicas.urls.get, overdue)])):
        return
    silent = min(silents, key=lambda place: (not place.learner, place.url))
    name = next(name for name in overdue if replicas.urls.get(name) == silent.url)
    answers = await replicas.ask(replicas.everyone_else if len(silents) > 1 else replicas.others)
    agreeing = {
        other
        for other, each in answers.items()
        if each.voting and name in each.unheard and each.replicas == replicas.listed
    }
    if (
        answers.keys().isdisjoint(overdue)
        and agreeing == {node.name for node in replicas.others} - {*overdue}
        and (len(silents) == 1 or any(each.is_ready_spare(replicas.layout) for each in answers.values()))
        and not any(place.learner for place in places if place != silent)
        and not await peers.etcd.members([silent.url])
        and await peers.etcd.vacate(live, places, silent) == silent
    ):
        _logger.warning("%s has been silent for %.0f s, and has no vote until it returns", name, patience_s)
        # etcd syncs its note that an entry is committed only with a later entry.
        await live.via.catch_up(live.timeout_s)
