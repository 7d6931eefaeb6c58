"""Lets a restored node learn from the other nodes' histories, which stay in place until it has."""

import asyncio
from collections.abc import Sequence

from soundfix.cluster.files.folder import NodeFolder
from soundfix.cluster.files.origin import Origin
from soundfix.cluster.files.settings import NodeSettings
from soundfix.cluster.quorum.channel import Histories, Peers
from soundfix.cluster.quorum.rejoin import Wait, majority
from soundfix.cluster.quorum.roster import Roster


async def merge_later(
    folder: NodeFolder,
    origin: Origin,
    histories: Histories | None,
    peers: Peers,
    roster: Roster,
    heard: Sequence[NodeSettings],
) -> Wait:
    """Do so, if `origin` was declared in this folder. The site has not gone on without any of `heard`."""
    if folder.origin == origin and (untried := folder.untried):
        told = await peers.histories(heard)
        if silent := [name for name, each in told.items() if each is None]:
            return Wait(
                f"{', '.join(silent)} cannot read its history, which may hold revocations: "
                "make room on its disk, or stop it and move its data folder away"
            )
        # A worker's history counts too, but none is waited for: it may be gone for good.
        alive = await peers.progress(roster.workers)
        also = await peers.histories([each for each in roster.workers if alive[each.name]])
        if histories:
            replicas, workers = ([each for each in some.values() if each] for some in (told, also))
            await asyncio.to_thread(
                histories.merge_later, untried, replicas, workers, majority(len(roster.nodes))
            )
        folder.note_merged()
    return Wait("the restored node has yet to read the other replicas' histories")
