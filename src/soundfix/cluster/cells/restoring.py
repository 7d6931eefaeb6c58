"""Brings a restored site's cells back to life.

A restore leaves each cell's archive on one node, and the cell with no members, since the site may now have
other nodes. The root's leader gives it members. They fetch that archive as a new cell's fetch their seed.
"""

import asyncio
import contextlib
import itertools
import time
from collections.abc import Sequence
from pathlib import Path

import msgspec

from soundfix.cluster.cells import zoning
from soundfix.cluster.cells.answers import ListMembers, OpenPorts
from soundfix.cluster.cells.client import CellClient
from soundfix.cluster.errors import Unavailable
from soundfix.cluster.files.folder import NodeFolder
from soundfix.cluster.files.origin import Origin, adopt_origin, write_durably
from soundfix.cluster.service import Service
from soundfix.cluster.serving.calls import Call
from soundfix.cluster.tasks import all_of
from soundfix.store.archive_files import import_archive
from soundfix.store.cells import CellSpec, cell_key
from soundfix.store.log import Log, Trimmed
from soundfix.store.records import Put

RESTORED_CELLS_FOLDER = "restored-cells"
_LINEAGE_FILE = "lineage"
_PIECE_BYTES = 4 * 2**20
_LOOK_EVERY_S = 1.0
# Cells are placed once no node has become ready for this long, so that the first three do not get them all.
_SETTLED_S = 5.0


class GetRestored(Call[bytes]):
    """To a node: a piece of a cell's restored archive. There is none past its end."""

    timeout_s = 30.0
    cell: int
    restored: int
    offset: int


def restored_path(node_dir: Path, cell: int, restored: int) -> Path:
    """Return where a node keeps a cell's archive from one restore."""
    return node_dir / RESTORED_CELLS_FOLDER / f"{cell}-{restored}.sqlite"


def claim_folder(folder: Path, spec: CellSpec) -> None:
    """Set aside what a replica's folder has of another cell with this number, or from before a restore."""
    path, lineage = folder / _LINEAGE_FILE, b"%d %d\n" % (spec.cursor_base, spec.restored)
    if not path.exists() or path.read_bytes() != lineage:
        if path.exists() or spec.restored:
            adopt_origin(folder, Origin())
        write_durably(path, lineage)


async def fetch_restored(
    folder: NodeFolder, log: Log, spec: CellSpec, cells: CellClient, nodes: Sequence[str]
) -> None:
    """Give a replica its archive. Raises `Trimmed` once another replica has a newer one to copy."""
    for node in itertools.cycle(nodes):
        with contextlib.suppress(Unavailable), folder.scratch_file() as copy, copy.open("wb") as file:
            if await log.head():
                raise Trimmed("the cell has gone on from its restored archive")
            while piece := await cells.ask_node(node, GetRestored(spec.number, spec.restored, file.tell())):
                await asyncio.to_thread(file.write, piece)
            file.close()
            await asyncio.to_thread(import_archive, copy, folder.archive)
            return
        await asyncio.sleep(_LOOK_EVERY_S / len(nodes))


class RestoredCells:
    """One node's part. In a site that has not just been restored it does nothing."""

    def __init__(self, root: Service, cells: CellClient) -> None:
        self._root, self._cells, self._node_dir = root, cells, root.replica.archiver.path.parent
        root.calls.add(GetRestored, self._piece)
        root.while_leading(self._place)

    async def run(self) -> None:
        """Delete each restored archive that this node has, once all its cell's replicas are serving."""
        paths = {
            number: path
            for number, spec in self._cells.specs.items()
            if (path := restored_path(self._node_dir, number, spec.restored)).exists()
        }
        while paths:
            await asyncio.sleep(_SETTLED_S)
            for number in list(paths):
                members = self._cells.specs[number].members
                with contextlib.suppress(Unavailable):
                    if await all_of(self._cells.ask_replica(number, m.node, ListMembers()) for m in members):
                        await asyncio.to_thread(paths.pop(number).unlink, missing_ok=True)

    async def _piece(self, ask: GetRestored) -> bytes:
        def read() -> bytes:
            with restored_path(self._node_dir, ask.cell, ask.restored).open("rb") as file:
                file.seek(ask.offset)
                return file.read(_PIECE_BYTES)

        try:
            return await asyncio.to_thread(read)
        except FileNotFoundError:
            raise Unavailable("the site was not restored on this node") from None

    async def _place(self) -> None:
        nodes, changed_s = list[str](), time.monotonic()
        while unplaced := [spec for spec in self._cells.specs.values() if not spec.members]:
            if nodes != (ready := [node.name for node in self._root.health() if node.ready]):
                nodes, changed_s = ready, time.monotonic()
            if len(nodes) >= zoning.NUM_REPLICAS and time.monotonic() > changed_s + _SETTLED_S:
                with contextlib.suppress(Unavailable):
                    await self._give_members(unplaced[0], nodes)
                    continue
            await asyncio.sleep(_LOOK_EVERY_S)

    async def _give_members(self, spec: CellSpec, nodes: list[str]) -> None:
        version = self._root.replica.ledger.setting(key := cell_key(spec.number)).version
        placed = ([m.node for m in each.members] for each in self._cells.specs.values() if each.members)
        members = [await self._cells.ask_node(n, OpenPorts()) for n in zoning.choose_nodes(nodes, placed)]
        value = msgspec.msgpack.encode(msgspec.structs.replace(spec, members=members))
        await self._root.replica.commit(Put(key, version, value))
