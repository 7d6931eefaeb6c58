"""Lets a new cell begin although one of its machines has died.

With no majority running, replicas wait for each other, since a silent one may hold the newest records. A cell
that has had neither arrays nor a cut has no record that matters, and the root knows which cells those are.
"""

import asyncio
import contextlib
import logging
from typing import NoReturn

from soundfix.cluster.cells.client import CellClient
from soundfix.cluster.cells.directory import Directory
from soundfix.cluster.errors import Unavailable
from soundfix.cluster.quorum.backing import Backing
from soundfix.cluster.quorum.rejoin import majority
from soundfix.cluster.service import Service
from soundfix.cluster.serving.calls import Call
from soundfix.cluster.tasks import running
from soundfix.store.cells import ROOT

_ASK_EVERY_S = 2.0  # longer than a start takes when every replica is there

_logger = logging.getLogger(__name__)


class ListUnneeded(Call[list[str]]):
    """To a node: the dead members that a cell need not wait for, because it has never been used."""

    cell: int


def answer_new_cells(root: Service, cells: CellClient, directory: Directory) -> None:
    """Have the root answer it."""

    async def list_unneeded(request: ListUnneeded) -> list[str]:
        await root.replica.barrier()
        cell, site = request.cell, root.replica.ledger.state.site
        used = (site and cell in site.cells) or any(move.taker == cell for move in directory.moves.values())
        if used or cell not in cells.specs:
            return []
        nodes = [member.node for member in cells.specs[cell].members]
        dead = sorted(set(nodes).difference(node.name for node in root.health() if node.alive))
        return dead if len(nodes) - len(dead) >= majority(len(nodes)) else []

    root.calls.add(ListUnneeded, list_unneeded)


async def start_without_the_dead(cell: int, backing: Backing, cells: CellClient) -> None:
    """Pass the root's word on to a replica, until that has its vote."""

    async def keep_asking() -> NoReturn:
        told = list[str]()
        while True:
            await asyncio.sleep(_ASK_EVERY_S)
            with contextlib.suppress(Unavailable):
                if dead := await cells.ask(ROOT, ListUnneeded(cell)):
                    backing.go_on_without(dead)
                    if dead != told:
                        _logger.warning("the cell is new, so it begins without %s", ", ".join(told := dead))

    async with running(keep_asking()):
        await backing.until_voting()
