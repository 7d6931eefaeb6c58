"""The process that runs one replica of one cell. It is a node with no public port."""

import asyncio
import contextlib
import functools
import logging
import sys
from dataclasses import replace
from pathlib import Path
from typing import NoReturn

import msgspec

from soundfix.cluster.cells.answers import GetSeed, GetSetting, ListCells, ListMembers
from soundfix.cluster.cells.assembly import equip_cell
from soundfix.cluster.cells.client import CellClient
from soundfix.cluster.cells.first_start import start_without_the_dead
from soundfix.cluster.cells.host import Orders
from soundfix.cluster.cells.restoring import claim_folder, fetch_restored
from soundfix.cluster.errors import Unavailable
from soundfix.cluster.files.folder import locked
from soundfix.cluster.files.keys import identity_of
from soundfix.cluster.files.settings import Settings
from soundfix.cluster.node import Keeper, open_keeper
from soundfix.cluster.service import Service
from soundfix.cluster.serving.wire import Wire
from soundfix.cluster.tasks import run_until_signalled, running
from soundfix.store.archive_writer import create_archive
from soundfix.store.cells import ROOT, CellSpec, Member, cell_key, seed_key
from soundfix.store.state import Changes, State

CELLS_FOLDER = "cells"
# Every machine has a cell's calibrator, and no cores to spare. With two, a long solve holds up no round.
_CALIBRATOR_PROCESSES = 2
_RETRY_S = 0.25
_LIST_EVERY_S = 1.0

_logger = logging.getLogger(__name__)


def settings_of_cell(site: Settings, spec: CellSpec) -> Settings:
    """Return the settings of a site that is only this cell."""
    nodes = [
        msgspec.structs.replace(
            node := site.node(member.node),
            dir=node.dir / CELLS_FOLDER / str(spec.number),
            replica=True,
            peer_port=member.peer_port,
            etcd_port=member.etcd_port,
            etcd_peer_port=member.etcd_peer_port,
        )
        for member in spec.members
    ]
    processes = site.calibration.processes or _CALIBRATOR_PROCESSES
    calibration = msgspec.structs.replace(site.calibration, processes=processes)
    return msgspec.structs.replace(site, nodes=nodes, calibration=calibration, mqtt=(), alerts=())


async def run_cell(orders: Orders) -> None:
    """Run until cancelled."""
    spec, settings = orders.spec, settings_of_cell(orders.settings, orders.spec)
    node = settings.node(orders.node)
    async with contextlib.aclosing(Wire(orders.settings, identity_of(settings.keys, node.name))) as wire:
        cells = CellClient(node.name, wire, None)
        with locked(node.dir):
            claim_folder(node.dir, spec)
            in_force = functools.partial(_is_in_force, spec, cells)
            async with (
                open_keeper(settings, node, in_force) as keeper,
                running(_keep_listing(cells), start_without_the_dead(spec.number, keeper.backing, cells)),
            ):
                await keeper.keep(lambda failure: _serve(keeper, orders, cells, failure))


async def _serve(keeper: Keeper, orders: Orders, cells: CellClient, failure: Exception | None) -> None:
    await keeper.recover(failure)
    spec, log = orders.spec, await keeper.backing.log()
    if spec.restored and not keeper.folder.archive.exists():
        await fetch_restored(keeper.folder, log, spec, cells, [node.name for node in orders.settings.nodes])
    if not keeper.folder.archive.exists():
        await _seed(keeper.folder.archive, spec, cells)
    options = replace(keeper.options, cell=spec.number, lineup=[member.node for member in spec.members])
    service = Service(keeper.name, log, keeper.folder.archive, options)
    equip_cell(service, cells)

    async def list_members(_: ListMembers) -> list[Member]:
        return spec.members

    service.calls.add(ListMembers, list_members)
    async with keeper.running(service):
        await asyncio.Event().wait()


async def _is_in_force(spec: CellSpec, cells: CellClient) -> bool:
    try:
        stored = await cells.ask(ROOT, GetSetting(cell_key(spec.number)))
    except Unavailable:
        return False
    return stored is not None and msgspec.msgpack.decode(stored, type=CellSpec) == spec


async def _keep_listing(cells: CellClient) -> NoReturn:
    while True:
        with contextlib.suppress(Unavailable):
            cells.specs = {spec.number: spec for spec in await cells.ask(ROOT, ListCells())}
        await asyncio.sleep(_LIST_EVERY_S)


async def _seed(path: Path, spec: CellSpec, cells: CellClient) -> None:
    """Make the archive as it was before the log's first entry."""
    while True:
        with contextlib.suppress(Unavailable):
            listed = await cells.ask(ROOT, GetSetting(seed_key(spec.number)))
            wanted = msgspec.msgpack.decode(listed or b"", type=list[str])
            names, kinds, block = await cells.ask(
                spec.parent, GetSeed(spec.number, spec.parent_epoch, wanted)
            )
            state = State(cursor_base=spec.cursor_base, cursor=spec.cursor_base, stored_epoch=1)
            return create_archive(path, Changes(state, names, kinds, calibrations=[(1, True, block)]))
        await asyncio.sleep(_RETRY_S)


def _main() -> None:
    orders = msgspec.json.decode(sys.argv[2], type=Orders, dec_hook=lambda kind, text: kind(text))
    name = f"{orders.node} cell {orders.spec.number}"
    logging.basicConfig(level=logging.INFO, format=f"%(asctime)s {name} %(levelname)s %(message)s")
    run_until_signalled(run_cell(orders))


if __name__ == "__main__":
    _main()
