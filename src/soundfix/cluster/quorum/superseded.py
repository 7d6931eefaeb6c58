"""Tells from other nodes' answers that the site has gone on from a later history than this node's. No I/O.

A majority cannot tell that by itself. The machines of a lost data centre are one, if they start again.
"""

from collections.abc import Mapping

from soundfix.cluster.quorum.channel import Progress


def why_superseded(own: Progress, own_url: str, peers: Mapping[str, Progress]) -> str | None:
    """Return the message for the operator, if this replica's history must not serve again."""
    for name, peer in peers.items():
        # Being later is not enough, since a disk may come from a drill on other machines.
        has_left = own.origin in peer.taken_up or own_url not in peer.replicas.values()
        has_served = peer.origin > own.origin and max(peer.archived, peer.served) > peer.origin.base
        if has_left and has_served and own.site in (0, peer.site) and (own.is_trial or not peer.is_trial):
            return (
                f"the site was restored or recovered, and {name} has served since, so this node's history "
                "must not serve again. If this machine was replaced, switch it off. Otherwise stop every "
                f"node, and go on from the archive of {name} as docs/operations.md describes"
            )
    return None
