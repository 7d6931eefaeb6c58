"""Moves replicas off a node that stays away, and onto one that has too few. It runs in the root's leader.

Only the cell's spec is changed here. The new replica removes the old one from etcd and joins as a learner,
which it can do only through a surviving majority.
"""

import asyncio
import contextlib
import logging
import time
from collections import Counter
from typing import NoReturn

import msgspec

from soundfix.cluster.cells.answers import ListMembers, OpenPorts
from soundfix.cluster.cells.client import CellClient
from soundfix.cluster.cells.zoning import choose_transfer
from soundfix.cluster.errors import Unavailable
from soundfix.cluster.service import Service
from soundfix.store.cells import CellSpec, cell_key
from soundfix.store.records import Put

_LOOK_EVERY_S = 1.0
# A move restarts the cell's replicas in turn, so none is made while nodes are still coming and going.
_STEADY_S = 60.0

_logger = logging.getLogger(__name__)


async def keep_rebuilding(root: Service, cells: CellClient, after_s: float) -> NoReturn:
    """Replace each replica whose node has not been heard for `after_s`."""
    heard_s: dict[str, float] = {}
    while True:
        await asyncio.sleep(_LOOK_EVERY_S)
        now_s, alive = time.monotonic(), [node.name for node in root.health() if node.alive]
        heard_s |= dict.fromkeys(alive, now_s)
        for number in list(cells.specs):
            spec = cells.specs[number]
            lost = [m.node for m in spec.members if now_s - heard_s.setdefault(m.node, now_s) > after_s]
            if len(lost) == 1:
                with contextlib.suppress(Unavailable):
                    await _replace(root, cells, spec, lost[0], alive, "is lost")


async def keep_balancing(root: Service, cells: CellClient) -> NoReturn:
    """Give a node that is new, or has come back, its share of the replicas. One moves at a time."""
    nodes: list[str] = []
    steady_s, moved = 0.0, None
    while True:
        await asyncio.sleep(_LOOK_EVERY_S)
        if (ready := [node.name for node in root.health() if node.ready]) != nodes:
            nodes, steady_s = ready, time.monotonic() + _STEADY_S
        hosts = {number: [member.node for member in spec.members] for number, spec in cells.specs.items()}
        if not hosts or time.monotonic() < steady_s or not set().union(*hosts.values()) <= set(nodes):
            continue
        if transfer := choose_transfer(nodes, hosts):
            number, giver, taker = transfer
            with contextlib.suppress(Unavailable):
                if all([await _is_settled(cells, cells.specs[each]) for each in {number, moved or number}]):
                    await _replace(
                        root, cells, cells.specs[number], giver, [taker], "has more than its share"
                    )
                    moved = number


async def _is_settled(cells: CellClient, spec: CellSpec, but: str | None = None) -> bool:
    """Return whether the members are well, and have taken up the last change."""
    nodes = [member.node for member in spec.members if member.node != but]
    return all([await cells.ask_replica(spec.number, node, ListMembers()) == spec.members for node in nodes])


async def _replace(
    root: Service, cells: CellClient, spec: CellSpec, old: str, alive: list[str], cause: str
) -> None:
    version = root.replica.ledger.setting(key := cell_key(spec.number)).version
    held = Counter(member.node for each in cells.specs.values() for member in each.members)
    spare = sorted(set(alive).difference(member.node for member in spec.members))
    if not spare or not await _is_settled(cells, spec, but=old):
        return
    new = await cells.ask_node(min(spare, key=held.__getitem__), OpenPorts())
    # The first member is meant to write, so a replacement takes over that duty with the place.
    changed = msgspec.structs.replace(
        spec, members=[new if each.node == old else each for each in spec.members]
    )
    if (await root.replica.commit(Put(key, version, msgspec.msgpack.encode(changed)))).taken:
        _logger.warning(
            "moving the replica of cell %d from %s, which %s, to %s", spec.number, old, cause, new.node
        )
