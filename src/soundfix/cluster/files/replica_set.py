"""Which nodes are the replicas now: those that the settings name, with the changes that the site has made.

Each change adds or removes one node. It is decided in etcd's log, under the next number. A removal enters a
`ReplicaSet` only once etcd has carried it out. So of two sets of one generation, the one with the higher
number is the later, and a node may take it from anyone. Every node keeps a copy in its folder, because after
a power cut it must know whose disks to ask before any log runs.
"""

import enum
from pathlib import Path
from typing import Self

import msgspec
from msgspec.structs import replace

from soundfix.cluster.files.origin import REPLICA_SET_FILE, Origin, load_origin, write_durably
from soundfix.cluster.files.settings import NodeSettings, Settings
from soundfix.formats.times import format_time
from soundfix.store.blocks import ArchiveDamaged, seal, unseal


class Cause(enum.Enum):
    """Why a node became a replica, or ceased to be one."""

    ADDED = "added"
    ABSENT = "absent"
    LOST = "lost"
    SURPLUS = "surplus"


_WORDS = {
    Cause.ADDED: "became a replica",
    Cause.ABSENT: "ceased to be a replica, because it had not voted for too long",
    Cause.LOST: "ceased to be a replica, because the operator gave it up",
    Cause.SURPLUS: "ceased to be a replica, because it was no longer needed as a substitute",
}


class Change(msgspec.Struct, frozen=True):
    number: int
    cause: Cause
    time_s: float


class Recovery(msgspec.Struct, frozen=True):
    """The operator's word that a minority of the replicas is to go on, in a new generation."""

    source: str
    """The node whose archive it begins from."""
    origin: Origin
    """Of the set that it replaces."""
    number: int
    """The same set's."""
    kept_until_s: float = 0.0
    """When the source's history was last in service."""

    def describe(self) -> str:
        return (
            f"The site went on from the archive of {self.source}, which ends at "
            f"{format_time(self.kept_until_s)}. Any report, mark, tie or change of tokens that was "
            "acknowledged after that is missing. If a lost node returns, it "
            "keeps those in its `set-aside` folder"
        )


class ReplicaSet(msgspec.Struct, frozen=True, omit_defaults=True):
    origin: Origin = Origin()
    number: int = 0
    changes: dict[str, Change] = {}
    """The last of each node."""
    floor: tuple[int, int] = (0, 0)
    """A Raft term and index after the last removal. A log that ends earlier still counts the removed vote."""
    recovery: Recovery | None = None
    """How this generation began, if it was by such a word."""

    def has(self, node: NodeSettings) -> bool:
        change = self.changes.get(node.name)
        return node.replica if change is None else change.cause is Cause.ADDED

    def nodes(self, settings: Settings) -> list[NodeSettings]:
        return settings.nodes if settings.embedded else list(filter(self.has, settings.nodes))

    def names(self, settings: Settings) -> list[str]:
        """Return those of `nodes`, and of any added replica that these settings do not list."""
        added = [name for name, change in self.changes.items() if change.cause is Cause.ADDED]
        return list(dict.fromkeys([*(node.name for node in self.nodes(settings)), *added]))

    def former(self, settings: Settings) -> list[NodeSettings]:
        """Return the nodes that have ceased to be replicas."""
        return [node for node in settings.nodes if node.name in self.changes and not self.has(node)]

    def changed(self, name: str, cause: Cause, time_s: float) -> Self:
        change = Change(self.number + 1, cause, time_s)
        return replace(self, number=change.number, changes=self.changes | {name: change})

    def replaces(self, other: "ReplicaSet") -> bool:
        """Return whether the operator has given up the other's generation for this one."""
        return bool(self.recovery and other.origin <= self.recovery.origin and not self.contradicts(other))

    def contradicts(self, other: "ReplicaSet") -> bool:
        """Return whether this is a recovery whose source the operator has, on the other side, given up."""
        if self.recovery is None or other.origin != self.recovery.origin:
            return False
        change = other.changes.get(self.recovery.source)
        return change is not None and change.cause is Cause.LOST and change.number > self.recovery.number

    def carried_over(self, settings: Settings) -> "ReplicaSet":
        """Return the set for a restored log: this one, if it still fits the settings."""
        names = [node.name for node in self.nodes(settings)]
        fits = names == self.names(settings) and 0 < len(names) <= len(settings.replicas)
        is_in_use = fits and not settings.embedded
        return ReplicaSet(number=self.number, changes=self.changes) if is_in_use else ReplicaSet()

    def describe(self, after: int = 0) -> list[str]:
        """Return a sentence for each node's last change, if its number is past `after`, the oldest first."""
        changes = sorted(self.changes.items(), key=lambda each: each[1].number)
        return [
            f"At {format_time(change.time_s)}, {name} {_WORDS[change.cause]}"
            for name, change in changes
            if change.number > after
        ]

    def save(self, folder: Path) -> None:
        write_durably(folder / REPLICA_SET_FILE, seal(self))


def load_replica_set(node_dir: Path) -> ReplicaSet:
    """A lost or damaged copy reads as the first set, as an old disk would."""
    try:
        stored = unseal((node_dir / REPLICA_SET_FILE).read_bytes(), ReplicaSet)
    except (FileNotFoundError, ArchiveDamaged):
        stored = ReplicaSet()
    # The file moves with the origin's, and is written before a new origin has been drawn.
    return replace(stored, origin=load_origin(node_dir))


def latest(sets: list[ReplicaSet]) -> ReplicaSet:
    return max(sets, key=lambda each: (each.origin, each.number), default=ReplicaSet())


class ReplicaStatus(msgspec.Struct, frozen=True):
    """Which nodes vote and keep all of history."""

    names: list[str] = []
    wanted: int = 0
    """How many the settings ask for. It is 0 on a site of one node."""
    notes: list[str] = []
    """Sentences that say how they came to differ from the settings'."""
    rivals: list[str] = []
    """Nodes that serve another history, because the operator told each side to go on without the other."""
    unlisted: list[str] = []
    """Nodes that have a vote, though the answering node does not know them as replicas."""

    def faults(self) -> list[str]:
        return [
            *(f"{name} has a vote, but is not in its settings" for name in self.unlisted),
            *(f"{name} has another history, since each side was told to go on alone" for name in self.rivals),
        ]
