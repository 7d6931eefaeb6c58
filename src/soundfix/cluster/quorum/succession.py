"""Chooses the next change to the set of replicas. It does no I/O.

A replica that has had no vote for long is removed, and a spare node is then added in its place. Unasked, at
most one place is ever left empty. A majority of the rest is then as large as a majority of all, so each
record is still on as many disks as the settings promise.
"""

from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field

import msgspec

from soundfix.cluster.files.replica_set import Cause, ReplicaSet
from soundfix.cluster.files.settings import NodeSettings, Settings
from soundfix.cluster.quorum.rejoin import majority

# Room for etcd's own files, and for the log at the longest that `keep_s` lets it grow.
_ETCD_BYTES = 520_000_000


class Room(msgspec.Struct, frozen=True):
    """What decides whether a node could be a replica."""

    has_etcd: bool
    free_bytes: int
    archive_bytes: int
    segment_bytes: int

    def spare_bytes(self, replica: "Room") -> int:
        """Return what would be free with all of a replica's segments, a second archive file, and etcd."""
        lacking_bytes = max(replica.segment_bytes - self.segment_bytes, 0)
        return self.free_bytes - lacking_bytes - replica.archive_bytes - _ETCD_BYTES


@dataclass(frozen=True, kw_only=True)
class Survey:
    """The replicas, as the node that leads etcd finds them."""

    voting: Collection[str]
    """They vote, and have the present set on their disks."""
    placed: Collection[str]
    """etcd counts their votes, whether or not they run."""
    overdue: Mapping[str, Cause] = field(default_factory=dict)
    """They have not voted for long enough, or the operator has given them up."""
    are_complete: bool = True
    """Whether each that votes has all of history."""


def fewest_to_change(num_replicas: int) -> int:
    """Return how many replicas must be voting. Of two, one is enough to remove one that never joined."""
    return min(majority(num_replicas), max(num_replicas - 1, 1))


def next_change(
    settings: Settings, replicas: ReplicaSet, survey: Survey, spares: Sequence[NodeSettings]
) -> tuple[str, Cause] | None:
    """`spares` are the other nodes that could be replicas, the best first."""
    names, nodes = replicas.names(settings), replicas.nodes(settings)
    absent = [name for name in names if name not in survey.voting]
    # One that is only restarting may be between two places, and so change the size of a majority.
    if len(survey.voting) < fewest_to_change(len(names)) or set(absent) - set(survey.overdue):
        return None
    if placeless := [name for name in absent if name not in survey.placed]:
        return placeless[0], survey.overdue[placeless[0]]
    num_vacant = len(settings.replicas) - len(names)
    if num_vacant > 0 and (spare := _first_that_fits(settings, nodes, spares)):
        return spare.name, Cause.ADDED
    for name in absent:
        if num_vacant <= 0 or survey.overdue[name] is Cause.LOST:
            return name, survey.overdue[name]
    if absent or num_vacant > 0 or not survey.are_complete:
        return None
    for node in (node for node in nodes if not node.replica):
        rest = [other for other in nodes if other is not node]
        if num_vacant < 0 or (not _fits(settings, rest, node) and _first_that_fits(settings, rest, spares)):
            return node.name, Cause.SURPLUS
    return None


def wanted_spares(settings: Settings, replicas: ReplicaSet) -> list[NodeSettings]:
    """Return the nodes that `next_change` might have a use for, which are none on a site that is whole."""
    nodes = replicas.nodes(settings)
    rests = [[other for other in nodes if other is not node] for node in nodes]
    rests = [rest for node, rest in zip(nodes, rests, strict=True) if not _fits(settings, rest, node)]
    if len(nodes) < len(settings.replicas):
        rests = [nodes]
    others = [node for node in settings.nodes if node not in nodes]
    return [node for node in others if any(_fits(settings, rest, node) for rest in rests)]


def rank_spares(replicas: ReplicaSet, rooms: Mapping[str, Room | None], replica: Room) -> list[str]:
    """Return the nodes that have room, the best first. One that has failed as a replica comes last."""
    spare_bytes = {name: room.spare_bytes(replica) for name, room in rooms.items() if room and room.has_etcd}

    def rank(name: str) -> tuple[int, int, str]:
        return replicas.changes[name].number if name in replicas.changes else 0, -spare_bytes[name], name

    return sorted((name for name in spare_bytes if spare_bytes[name] >= 0), key=rank)


def _first_that_fits(
    settings: Settings, replicas: Sequence[NodeSettings], spares: Sequence[NodeSettings]
) -> NodeSettings | None:
    return next((spare for spare in spares if _fits(settings, replicas, spare)), None)


def _fits(settings: Settings, replicas: Sequence[NodeSettings], node: NodeSettings) -> bool:
    """A zone or a host may have as many replicas as the settings give it, or else a minority."""
    minority = len(settings.replicas) - majority(len(settings.replicas))
    planned, present = (
        Counter(place for each in group for place in _fails_with(each))
        for group in (settings.replicas, replicas)
    )
    return all(present[place] < max(planned[place], minority) for place in _fails_with(node))


def _fails_with(node: NodeSettings) -> list[tuple[str, str]]:
    return [("zone", node.zone), ("host", node.host)]
