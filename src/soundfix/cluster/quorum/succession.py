"""Tells which nodes are the replicas, once spares may have taken dead ones' places. It does no I/O.

A spare is a node that the settings do not call a replica, or one whose place another has. etcd's list of
members is the only record of who has a place. While a majority runs, that list is read from it. Otherwise it
is read from the newest log that any node shows, and every node on that list must answer.

The invariants: no more nodes vote than the settings have replicas, and a log that could elect a removed
member runs only while every node outside the list is known to run none.
"""

from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from soundfix.cluster.files.origin import Origin
from soundfix.cluster.files.settings import Settings
from soundfix.cluster.quorum.etcd_member import raft_url
from soundfix.cluster.quorum.etcd_wal import FOUNDING_TERM
from soundfix.cluster.quorum.membership import Place
from soundfix.cluster.quorum.rejoin import (
    Holding,
    Start,
    Wait,
    find_newest,
    majority,
    ordered_after,
    way_on,
)


class Lineup(NamedTuple):
    """The replicas by the nodes' disks."""

    origin: Origin
    holdings: dict[str, Holding | None]
    """Of the replicas, in the order of the settings."""
    outsiders: dict[str, Holding | None]
    newest: Holding | None
    """The newest log, if any has had a leader."""
    is_contradicted: bool = False
    """Whether one of that log's voters says that it has no vote."""


def choose_replicas(settings: Settings, *ranks: Collection[str]) -> list[str]:
    """Return as many nodes as the settings have replicas, by rank. The settings' own fill any other place."""

    def rank(name: str) -> tuple[int, bool]:
        index = next((index for index, names in enumerate(ranks) if name in names), len(ranks))
        return index, not settings.node(name).replica

    names = [node.name for node in settings.nodes]
    chosen = sorted(names, key=rank)[: len(settings.replicas)]
    return [name for name in names if name in chosen]


def owners(settings: Settings, places: Iterable[Place]) -> set[str]:
    """Return the nodes that have these places, perhaps from an earlier address."""
    taken = {each for place in places for each in (place.name, place.url)}
    return {node.name for node in settings.nodes if taken & {node.name, raft_url(node)}}


def has_room(settings: Settings, name: str, places: Iterable[Place]) -> bool:
    """Return whether this node may vote beside the other voters.

    etcd allows one learner, and only a learner can become a voter. So a learner's answer stays true. More
    voters than replicas mean that the operator is changing their number, and the settings' own then join.
    """
    num_others = len(owners(settings, (place for place in places if not place.learner)) - {name})
    num_replicas = len(settings.replicas)
    return num_others < num_replicas or (num_others > num_replicas and settings.node(name).replica)


def line_up(settings: Settings, origin: Origin, holdings: Mapping[str, Holding | None]) -> Lineup:
    """`holdings` has every node. Until a generation has a log, it has the replicas that it began with."""
    answers = {name: each for name, each in holdings.items() if each and each.origin == origin}
    logs = [each for each in answers.values() if each.end and each.end.term > FOUNDING_TERM]
    names_at = {raft_url(node): node.name for node in settings.nodes}
    if newest := find_newest(logs) if logs else None:
        voters, placed = ({*map(names_at.get, urls)} for urls in (newest.voters, newest.places))
        # A member can take entries after its own removal, and have the only copy of them.
        holder = [name for name, each in answers.items() if each is newest]
        # A node that answers can stand for an empty place. With two empty, any might have the newest records.
        is_nearly_full = None not in placed and len(voters) >= len(settings.replicas) - 1
        fillers = [
            name
            for name, each in holdings.items()
            if each and (settings.node(name).replica or (is_nearly_full and each.could_vote))
        ]
        names = choose_replicas(settings, [*filter(None, voters)], [*filter(None, placed)], holder, fillers)
    else:
        words = {name: each.untried for name, each in answers.items() if each.untried}
        names = choose_replicas(settings, words, [name for each in words.values() for name in each.replicas])

    outsiders = {name: each for name, each in holdings.items() if name not in names}

    def holding_of(name: str) -> Holding | None:
        each, node = holdings[name], settings.node(name)
        if not (each and newest and outsiders) or each.has_member:
            return each
        if not node.replica and raft_url(node) not in newest.places:
            return Holding(origin, archived=0, learner=True, url=raft_url(node))
        # A voter's disk may have gone back to a time when it stood by.
        return replace(each, learner=False) if each.url in newest.voters and newest.members else each

    is_contradicted = bool(
        newest
        and any(each.learner and not each.copied and each.url in newest.voters for each in answers.values())
    )
    return Lineup(origin, {name: holding_of(name) for name in names}, outsiders, newest, is_contradicted)


def line_up_latest(settings: Settings, origin: Origin, holdings: Mapping[str, Holding | None]) -> Lineup:
    """Do as `line_up`, but for any later generation that the operator has ordered."""
    answers = {name: each for name, each in holdings.items() if each}
    while name := ordered_after(origin, answers):
        origin = answers[name].origin
    return line_up(settings, origin, holdings)


def wait_for_outsiders(lineup: Lineup, given_up: Collection[str]) -> Wait | None:
    """Return a wait if the replicas' disks are too doubtful to show that no silent node has a place.

    A former replica's disk may be lost with no harm done, and with it goes a record of who came after.
    """
    if lineup.outsiders and lineup.newest and not lineup.newest.places:
        return Wait("the newest log has yet to show who its members are")
    unheard, answers = _unheard(lineup, given_up), [each for each in lineup.holdings.values() if each]
    if not unheard or len(answers) < majority(len(lineup.holdings)):
        return None
    if newest := lineup.newest:
        sound = [each.url for each in answers if _knows_removals(each, newest) and not each.copied]
        is_sure = len({*newest.voters}.intersection(sound)) >= majority(len(newest.voters))
    else:
        # A new site cannot be told from one whose first replicas have all been replaced.
        is_sure = any(each.untried for each in answers)
    if is_sure and not lineup.is_contradicted:
        return None
    doubt = "too few of the replicas' disks are sound" if newest else "the replicas have no log"
    return Wait(
        f"{doubt}, and {', '.join(unheard)} may have taken a place among them. "
        f"Start every node, even with an empty disk. {way_on(lineup.holdings, unheard)}"
    )


def hold_back(lineup: Lineup, name: str, step: Start | Wait, given_up: Collection[str]) -> Start | Wait:
    """Keep a disk that has missed a removal from voting, while the removed member may run out of reach."""
    own, newest = lineup.holdings[name], lineup.newest
    if isinstance(step, Wait) or not (own and newest and _unheard(lineup, given_up)):
        return step
    return step if _knows_removals(own, newest) else Wait("replicas with newer logs go first")


def _unheard(lineup: Lineup, given_up: Collection[str]) -> list[str]:
    """Return the other nodes that may be running a member."""
    return [
        name
        for name, each in lineup.outsiders.items()
        if (each.running and not each.learner if each else name not in given_up)
    ]


def _knows_removals(holding: Holding, newest: Holding) -> bool:
    # A log that ends with a removal may not know that it was committed.
    knows = holding.num_removed >= newest.num_removed or holding.end == newest.end
    return holding.end is not None and holding.origin == newest.origin and knows
