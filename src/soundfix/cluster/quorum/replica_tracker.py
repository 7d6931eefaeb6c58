"""Keeps a node's copy of the set of replicas up to date, from other nodes' answers and from etcd's log."""

import asyncio
import contextlib
import logging
import math
import time
import zlib
from collections.abc import Callable, Iterable, Mapping, Sequence

from aetcd import rpc
from msgspec.structs import replace

from soundfix.cluster.files.folder import NodeFolder
from soundfix.cluster.files.replica_set import Cause, ReplicaSet, ReplicaStatus
from soundfix.cluster.files.settings import NodeSettings, Settings
from soundfix.cluster.quorum.channel import Peers, Progress
from soundfix.cluster.quorum.etcd_member import raft_url
from soundfix.cluster.quorum.membership import NUM_CHANGE_CODES, Majority, Place
from soundfix.cluster.quorum.rejoin import Holding, majority
from soundfix.cluster.quorum.succession import fewest_to_change
from soundfix.store.etcd_quorum import Member
from soundfix.store.log import Unavailable

_TRUSTED_S = 10.0  # No operator notices an outage and gives a side up in less.

_logger = logging.getLogger(__name__)


class NewGeneration(Exception):
    """The node must close its log and its archive, and take up the generation of this set."""

    def __init__(self, replicas: ReplicaSet) -> None:
        self.replicas = replicas


class ReplicaTracker:
    def __init__(
        self,
        settings: Settings,
        node: NodeSettings,
        folder: NodeFolder,
        members: Mapping[str, Member],
        peers: Peers,
    ) -> None:
        self.members: list[Member] = []
        """The replicas' etcd members, in the order in which to try them. It is changed in place."""
        self.own_member = members[node.name]
        self.successor: asyncio.Future[ReplicaSet] = asyncio.get_running_loop().create_future()
        """Resolved once this node's generation has been given up for another."""
        self.is_just_added = False
        """Whether this node has seen itself become a replica, by the very next change to the set it had."""
        self._settings = settings
        self._node = node
        self._folder = folder
        self._peers = peers
        self._all_members = members
        self._rivals: set[str] = set()
        self.checked_s = -math.inf
        """When it last began to ask the other nodes, while it was in touch with a majority."""
        self._changed = asyncio.Event()
        self._known = folder.replica_set
        folder.on_new_replica_set = self._note_change
        self._list_members()

    @property
    def is_replica(self) -> bool:
        return self._folder.replica_set.has(self._node)

    @property
    def names(self) -> list[str]:
        return self._folder.replica_set.names(self._settings)

    @property
    def nodes(self) -> list[NodeSettings]:
        return self._folder.replica_set.nodes(self._settings)

    @property
    def others(self) -> list[NodeSettings]:
        """The replicas but for this node."""
        return [node for node in self.nodes if node.name != self._node.name]

    @property
    def workers(self) -> list[NodeSettings]:
        """The nodes that are no replicas."""
        return [node for node in self._settings.nodes if not self._folder.replica_set.has(node)]

    @property
    def urls(self) -> dict[str, str]:
        """The replicas' Raft addresses by name."""
        return {node.name: raft_url(node) for node in self.nodes}

    def status(self, unlisted: list[str]) -> ReplicaStatus:
        replicas = self._folder.replica_set
        notes = [*([replicas.recovery.describe()] if replicas.recovery else []), *replicas.describe()]
        return ReplicaStatus(self.names, len(self._settings.replicas), notes, sorted(self._rivals), unlisted)

    async def until(self, holds: Callable[[], bool]) -> None:
        """Return once something is true of the set."""
        while not holds():
            await self._changed.wait()

    async def ask(self, nodes: Sequence[NodeSettings] | None = None) -> dict[str, Progress]:
        """Return the progress of those that answer, by default of all other nodes, and learn from it."""
        if nodes is None:
            nodes = [node for node in self._settings.nodes if node.name != self._node.name]
        answers = {name: each for name, each in (await self._peers.progress(nodes)).items() if each}
        with contextlib.suppress(OSError):  # A full disk keeps its set, and the node says which that is.
            self.hear(answers.values())
        own = self._folder.replica_set
        self._rivals -= {node.name for node in nodes}
        for name, each in answers.items():
            if own.contradicts(each.replica_set) or each.replica_set.contradicts(own):
                self._rivals.add(name)
        self._follow_restore(answers)
        return answers

    async def confirm(self) -> None:
        """Raise `Unavailable` if this side was given up while it was paused, or had no majority."""
        if time.monotonic() - self.checked_s > _TRUSTED_S:
            await self.ask()
        if self.successor.done():
            raise Unavailable("the site has gone on without this node's history")

    def hear(self, answers: Iterable[Progress | Holding]) -> None:
        """Take any later set from nodes of this site. Raises OSError if it cannot be stored."""
        folder = self._folder
        for each in answers:
            if each.replica_set.number and (each.site == folder.site or not (each.site and folder.site)):
                if each.replica_set.replaces(folder.replica_set):
                    self.give_way_to(each.replica_set)
                folder.learn(each.replica_set)

    def give_way_to(self, replicas: ReplicaSet) -> None:
        if not self.successor.done():
            self.successor.set_result(replicas)

    async def propose(self, live: Majority, after: int, name: str, cause: Cause) -> None:
        """Decide the change that follows the number `after`, unless one has been. Raises as `live` does."""
        await live.decide_change(after + 1, _code_of(name, cause))
        await self.settle(live)

    async def settle(self, live: Majority) -> set[str]:
        """Carry out the last change that was decided, and return the replicas that may still be removed.

        Any node may do so, since the one that decided may have stopped. Raises OSError, or as `live` does.
        """
        own = self._folder.replica_set
        # The places are read first, so that none of them can be from after a later change.
        places = await live.places()
        if (number := await live.last_change()) <= own.number:
            return set()
        names = {*self.names, *(node.name for node in self._settings.nodes)}
        changes = {_code_of(name, cause): (name, cause) for name in names for cause in Cause}
        if number > own.number + 1 or (change := changes.get(await live.change_code(number))) is None:
            await self.ask()
            return names
        name, cause = change
        if cause is not Cause.ADDED:
            if not await self._remove(live, places, name):
                return {name}
            own = replace(own, floor=await live.stored_by_majority())
        self._folder.learn(own.changed(name, cause, time.time()))
        return set()

    async def is_widely_known(self, voters: Sequence[Place]) -> bool:
        """Return whether most voters have this set on their disks, so that no restart can overlook it.

        A site that has made no change needs only one of them to say so.
        """
        names = set(map(self.name_of, voters))
        answers = await self.ask([node for node in self.others if node.name in names])
        own = self._folder.replica_set
        count = sum(each.has_set(own) for each in answers.values())
        return count >= (majority(len(names - {self._node.name})) if own.number else 1)

    def name_of(self, place: Place) -> str:
        """A place has no name of its own until its member has first started."""
        at_address = (node.name for node in self._settings.nodes if raft_url(node) == place.url)
        return place.name or next(at_address, "")

    async def _remove(self, live: Majority, places: list[Place], name: str) -> bool:
        """Return whether the node is left with no place."""
        for place in (place for place in places if self.name_of(place) == name):
            rest = [self.name_of(other) for other in places if other is not place and not other.learner]
            if not place.learner and await self._num_running(live, rest) < fewest_to_change(len(self.names)):
                return False
            await self._peers.etcd.remove(live, place)
        return name not in map(self.name_of, await live.places())

    async def _num_running(self, live: Majority, names: list[str]) -> int:
        """A member that runs now is not about to give up its own place in ignorance of the removal."""

        async def runs(name: str) -> bool:
            with contextlib.suppress(rpc.AioRpcError):
                await self._all_members[name].catch_up(live.timeout_s)
                return True
            return False

        return sum(await asyncio.gather(*(runs(name) for name in names if name in self._all_members)))

    def _follow_restore(self, answers: Mapping[str, Progress]) -> None:
        """A restore to an empty folder has the settings' replicas, so a former one may be needed again."""
        if self._node.replica and not self.is_replica and not self._folder.untried:
            sets = [answers[name].replica_set for name in self.names if name in answers]
            for each in (each for each in sets if each.origin > self._folder.origin):
                if sum(other.origin == each.origin for other in sets) >= max(majority(len(self.names)), 2):
                    self.give_way_to(each)

    def _note_change(self) -> None:
        known, self._known = self._known, self._folder.replica_set
        is_next = (self._known.origin, self._known.number) == (known.origin, known.number + 1)
        self.is_just_added = is_next and self.is_replica and not known.has(self._node)
        for sentence in self._known.describe(after=known.number if known.origin == self._known.origin else 0):
            _logger.warning("%s. The replicas are %s", sentence, ", ".join(self.names))
        self._list_members()
        self._changed.set()
        self._changed.clear()

    def _list_members(self) -> None:
        """A replica starts with its own member, and the other nodes share the members out."""
        names = [node.name for node in self.nodes]
        among = names if self.is_replica else [node.name for node in self._settings.nodes]
        first = among.index(self._node.name) % max(len(names), 1)
        self.members[:] = [self._all_members[name] for name in names[first:] + names[:first]]


def _code_of(name: str, cause: Cause) -> int:
    return zlib.crc32(f"{name} {cause.value}".encode()) % NUM_CHANGE_CODES
