"""What a replica tells the operator, when other nodes' answers show that it cannot go on by itself."""

from collections.abc import Mapping

from soundfix.cluster.files.origin import Origin
from soundfix.cluster.files.settings import NodeSettings
from soundfix.cluster.quorum.channel import Peers
from soundfix.cluster.quorum.etcd_member import raft_url
from soundfix.cluster.quorum.rejoin import (
    Holding,
    Wait,
    lacks_voters,
    majority,
    way_on,
)
from soundfix.cluster.quorum.roster import Roster


def explain_silence(holdings: Mapping[str, Holding | None]) -> str | None:
    """Returns what to do if a running member finds no majority because voters are missing."""
    if any(holdings.values()) and lacks_voters(holdings):
        return f"Start or reconnect the others if you can. {way_on(holdings)}"
    return None


async def explain_move(node: NodeSettings, replicas: Roster, peers: Peers) -> str | None:
    """etcd calls the addresses that it has stored, and only a majority can change them."""
    members = await peers.etcd.members([raft_url(node)])
    moved = [url for url in members if url not in replicas.urls.values()]
    if len(members) - len(moved) >= majority(len(members)) or not moved:
        return None
    holdings = await peers.holdings(replicas.nodes)
    ends = [(each.end, name) for name, each in holdings.items() if each and each.end]
    newest = max(ends)[1] if ends else node.name
    return (
        f"the replicas' addresses have changed from {', '.join(sorted(moved))}. "
        f"Stop every node, run `soundfix recover --from-archive {newest}`, and start them again"
    )


async def with_workers(wait: Wait, replicas: Roster, origin: Origin) -> Wait:
    """A node that is no replica may have a better archive than the one that the operator is sent to."""
    if wait.reach is None or (best := await _worker_past(replicas, origin, wait.reach)) is None:
        return wait
    return Wait(
        f"{wait.reason}. But {best}, which is no replica, has a later archive. To keep that, run "
        f"`soundfix backup FILE --name {best} --incomplete` there instead, and restore that file here"
    )


async def beside_workers(replicas: Roster, origin: Origin) -> Wait | None:
    """A worker that has stayed up would take a new log for the rest of its own."""
    if (best := await _worker_past(replicas, origin, origin.base)) is None:
        return None
    return Wait(
        f"the replicas have no log, but {best}, which is no replica, has a history. To keep that, run "
        f"`soundfix backup FILE --name {best} --incomplete` there, and restore that file here. "
        f"To begin afresh, stop {best}, move its data folder away, and start it"
    )


async def _worker_past(replicas: Roster, origin: Origin, position: int) -> str | None:
    """Returns the running worker whose archive is furthest, if that is past a position of this log."""
    ends = {
        name: (each.origin, each.archived)
        for name, each in (await replicas.ask(replicas.workers)).items()
        if each.archived and (each.origin, each.archived) > (origin, position)
    }
    return max(ends, key=ends.__getitem__, default=None)
