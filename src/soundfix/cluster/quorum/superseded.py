"""Tells from other nodes' answers that the site has gone on from a later history than this node's. No I/O.

A majority cannot tell that by itself. The machines of a lost data centre are one, if they start again.
"""

from collections.abc import Mapping

from soundfix.cluster.quorum.channel import Progress
from soundfix.model.errors import InputError
from soundfix.store.log.etcd import LogReplaced


class LeftOut(InputError):
    """The later history has another machine in this one's place."""


def why_superseded(own: Progress, own_url: str, peers: Mapping[str, Progress]) -> InputError | None:
    """Return what ends this replica's run, if its history must not serve again."""
    for name, peer in peers.items():
        is_listed = own.is_unlisted or own_url in peer.replicas.values()
        # Being later is not enough, since a disk may come from a drill on other machines.
        has_left = own.origin in peer.taken_up or not is_listed
        # A report is acknowledged from the log, and its node may stop before it has archived anything.
        reached = max(peer.archived, peer.served, peer.logged)
        has_served = peer.origin > own.origin and reached > peer.origin.base
        if has_left and has_served and own.site in (0, peer.site) and (own.is_trial or not peer.is_trial):
            reason = (
                f"the site was restored or recovered, and {name} has served since, so this node's history "
                "must not serve again"
            )
            if is_listed:
                return LogReplaced(f"{reason}. It joins the other replicas once most of them run")
            return LeftOut(f"{reason}. Switch this machine off once it has given the site its reports")
    return None
