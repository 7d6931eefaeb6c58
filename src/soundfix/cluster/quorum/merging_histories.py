"""Lets a restored node learn from the other nodes' histories, which stay in place until it has."""

import asyncio
import statistics
import time
from collections.abc import Sequence

from msgspec.structs import replace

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
            untried = replace(untried, given_s=untried.given_s + await _clock_behind_s(peers, heard))
            replicas, workers = ([each for each in some.values() if each] for some in (told, also))
            await asyncio.to_thread(
                histories.merge_later, untried, replicas, workers, majority(len(roster.nodes))
            )
        folder.note_merged()
    return Wait("the restored node has yet to read the other replicas' histories")


async def _clock_behind_s(peers: Peers, others: Sequence[NodeSettings]) -> float:
    """Return by how much this machine's clock is behind the median of the replicas'."""
    answers, now_s = (await peers.progress(others)).values(), time.time()
    return statistics.median_low([0.0, *(each.wall_s - now_s for each in answers if each and each.wall_s)])
