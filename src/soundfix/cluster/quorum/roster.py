"""The site's nodes, as one of them sees them."""

from collections.abc import Mapping, Sequence

from soundfix.cluster.files.settings import NodeSettings, Settings
from soundfix.cluster.quorum.channel import Peers, Progress
from soundfix.cluster.quorum.etcd_member import raft_url
from soundfix.store.log.etcd_quorum import Member


class Roster:
    """`names`, `nodes`, `others` and `urls` are of the replicas. The other nodes are the `workers`."""

    def __init__(self, settings: Settings, name: str, members: Mapping[str, Member], peers: Peers) -> None:
        self.nodes = settings.replicas
        self.names = [node.name for node in self.nodes]
        self.others = [node for node in self.nodes if node.name != name]
        self.workers = [node for node in settings.nodes if not node.replica]
        self.urls = {node.name: raft_url(node) for node in self.nodes}
        self.other_members = [members[node.name] for node in self.others]
        self._name, self._members, self._peers = name, members, peers

    @property
    def own_member(self) -> Member:
        """Only a replica has one."""
        return self._members[self._name]

    async def ask(self, nodes: Sequence[NodeSettings]) -> dict[str, Progress]:
        """Return the progress of those that answer."""
        return {name: each for name, each in (await self._peers.progress(nodes)).items() if each}
