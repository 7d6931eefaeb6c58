"""Carries letters between the nodes' cores. Some are lost, as while a link opens; none come out of order."""

from collections.abc import Callable

from soundfix.cluster.files.settings import Settings
from soundfix.cluster.serving.relay import Relay
from soundfix.store.etcd_quorum import Identity

POST_PATH = "/v1/post"
# A node that is this slow to answer a ping is about to miss its beats too.
_UNREACHED_S = 2.0


class Post:
    """Keeps a link to each node that it has written to."""

    def __init__(self, settings: Settings, identity: Identity) -> None:
        self.inbox = Relay(settings, identity, POST_PATH)
        self._links = {node.name: Relay(settings, identity, POST_PATH) for node in settings.nodes}

    def open(self, deliver: Callable[[bytes], None]) -> None:
        """Deliver letters here from now on."""
        self.inbox.deliver = deliver

    def send(self, node: str, body: bytes) -> None:
        """Send a letter, if the link can take it now."""
        if node in self._links:
            self._links[node].send(node, body)

    def unreached(self) -> list[str]:
        """Return the nodes that letters do not get to. One whose core is only slow is not among them."""
        return [node for node, link in self._links.items() if link.silent_s > _UNREACHED_S]

    def keep_only(self, nodes: list[str]) -> None:
        """Close the links to all others. One to a machine that has been lost would never fail by itself."""
        for node in self._links.keys() - nodes:
            self._links[node].drop_link()

    def close(self) -> None:
        """Stop delivering, and close every link."""
        self.inbox.deliver = None
        self.keep_only([])
