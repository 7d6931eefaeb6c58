"""The site's nodes, as one of them sees them."""

import zlib
from collections.abc import Mapping, Sequence

from soundfix.cluster.files.settings import NodeSettings, Settings
from soundfix.cluster.quorum.channel import Peers, Progress
from soundfix.cluster.quorum.etcd_member import raft_url
from soundfix.cluster.quorum.membership import Majority, Place, find_majority
from soundfix.cluster.quorum.succession import choose_replicas, owners
from soundfix.store.log.etcd_quorum import Member


class Roster:
    """`names`, `nodes`, `others` and `urls` are of the present replicas. The others are the `workers`."""

    def __init__(self, settings: Settings, name: str, members: Mapping[str, Member], peers: Peers) -> None:
        self.settings = settings
        self.listed = {node.name: raft_url(node) for node in settings.replicas}
        """The replicas that the settings name."""
        self.layout = zlib.crc32(
            repr(sorted((raft_url(n), n.name, n.replica) for n in settings.nodes)).encode()
        )
        """It is the same on nodes whose settings have the same nodes."""
        self.everyone_else = [node for node in settings.nodes if node.name != name]
        self.own_member = members[name]
        self.members: list[Member] = []
        """Those of the replicas, in the order in which to try them. The list is changed in place."""
        self._name, self._members, self._peers = name, members, peers
        self.set_names([*self.listed])

    def set_names(self, names: Sequence[str]) -> None:
        """Take these nodes as the replicas."""
        self.names = [*names]
        self.nodes = [self.settings.node(name) for name in names]
        self.others = [node for node in self.nodes if node.name != self._name]
        self.workers = [node for node in self.everyone_else if node.name not in names]
        self.urls = {node.name: raft_url(node) for node in self.nodes}
        # A replica starts with its own member, and the other nodes share the members out.
        among = self.names if self._name in names else [node.name for node in self.settings.nodes]
        first = among.index(self._name) % len(names)
        self.members[:] = [self._members[name] for name in self.names[first:] + self.names[:first]]

    def follow(self, places: Sequence[Place], *, claims: bool) -> None:
        """Go by etcd's list. If this node `claims` a place, it counts any empty one as its own."""
        voters = owners(self.settings, (place for place in places if not place.learner))
        self.set_names(
            choose_replicas(self.settings, voters, owners(self.settings, places), [self._name] * claims)
        )

    async def find_majority(self) -> Majority | None:
        """Return the majority behind another node's member, which may be that of a replica not known here."""
        patience_s = self._peers.links.patience_s
        if live := await find_majority([self._members[node.name] for node in self.others], patience_s):
            return live
        answers = await self.ask(self.workers)
        return await find_majority(
            [self._members[name] for name in answers if answers[name].is_replica], patience_s
        )

    async def ask(self, nodes: Sequence[NodeSettings]) -> dict[str, Progress]:
        """Return the progress of those that answer."""
        return {name: each for name, each in (await self._peers.progress(nodes)).items() if each}
