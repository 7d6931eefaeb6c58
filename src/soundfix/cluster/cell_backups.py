"""The backup of a divided site: a ZIP file of the root's archive and one of each cell.

The root is copied first, so every cell's copy has all the lines that the root's cuts name. The copies are
of different moments, which is harmless unless arrays changed cells in between; the backup then starts again.
"""

import asyncio
import contextlib
import secrets
import shutil
import tempfile
import zipfile
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path

import aiohttp
import msgspec

from soundfix.cluster.cells.decrees import is_decree
from soundfix.cluster.cells.directory import MOVE_PREFIX, Directory
from soundfix.cluster.cells.process import settings_of_cell
from soundfix.cluster.cells.restoring import RESTORED_CELLS_FOLDER, restored_path
from soundfix.cluster.files.carried import Carried
from soundfix.cluster.files.keys import any_identity
from soundfix.cluster.files.origin import ARCHIVE_FILE
from soundfix.cluster.files.settings import Settings
from soundfix.cluster.quorum.channel import Peers
from soundfix.model.errors import InputError
from soundfix.store.archive_files import (
    check_archive,
    export_archive,
    jump_archive,
    read_enclosure,
    read_ledger,
    read_state,
)
from soundfix.store.archive_writer import install, new_draft, remove_archive
from soundfix.store.blocks import ArchiveDamaged
from soundfix.store.cells import ROOT, CellSpec, cell_key, cell_specs
from soundfix.store.cuts import START
from soundfix.store.state import Setting, State

_ATTEMPTS = 3
_ZIP_MAGIC = b"PK\x03\x04"
_SEED_POSITION = 0


def _name(cell: int) -> str:
    return f"cell-{cell}.sqlite"


def back_up_cells(site: Settings, root: Path, destination: Path, carried: Carried | None) -> list[State]:
    """Write the backup, given an archive of the root on this machine. Return where each cell stands."""
    draft = new_draft(destination)
    try:
        for _ in range(_ATTEMPTS):
            if states := _try_backup(site, root, draft, carried):
                install(draft, destination)
                return states
    finally:
        remove_archive(draft)
    raise InputError("arrays kept changing cells, or this node is behind, so nothing was written: try again")


def _try_backup(site: Settings, root: Path, draft: Path, carried: Carried | None) -> list[State] | None:
    with tempfile.TemporaryDirectory(dir=draft.parent) as scratch, zipfile.ZipFile(draft, "w") as whole:
        copy = Path(scratch) / ARCHIVE_FILE
        export_archive(root, copy, whole=True, enclosure=carried)
        whole.write(copy, _name(ROOT))
        state, settings = read_ledger(copy)
        states, version = [state], Directory(settings.values()).version
        for spec in cell_specs(settings).values():
            states.append(asyncio.run(_copy_cell(site, spec, state, copy)))
            whole.write(copy, _name(spec.number))
    unchanged = _arrangement(settings) == _arrangement(read_ledger(root)[1])
    return states if unchanged and all(each.seal <= version for each in states) else None


def _arrangement(settings: Mapping[str, Setting]) -> object:
    """Return what the cells' copies must agree with the root's on."""
    shared = {
        key: each.version for key, each in settings.items() if key.startswith(MOVE_PREFIX) or is_decree(each)
    }
    return list(cell_specs(settings)), shared


async def _copy_cell(site: Settings, spec: CellSpec, root: State, copy: Path) -> State:
    """Copy the furthest replica that is running, or if none is, the furthest on this machine."""
    cursor, epoch = root.site.cells.get(spec.number, START) if root.site else START
    nodes, cause = settings_of_cell(site, spec).nodes if spec.members else [], "no replica is in reach"
    async with contextlib.aclosing(Peers(any_identity(site))) as peers:
        running = {name: each.archived for name, each in (await peers.progress(nodes)).items() if each}
        positions = running or {node.name: _position(node.dir / ARCHIVE_FILE) for node in nodes}
        for node in sorted(nodes, key=lambda node: -positions.get(node.name, 0)):
            if not positions.get(node.name):
                break
            remove_archive(copy)
            try:
                if running:
                    await peers.fetch_archive(node, copy)
                    check_archive(copy, whole=True)
                else:
                    export_archive(node.dir / ARCHIVE_FILE, copy, whole=True)
            except (aiohttp.ClientError, OSError, ArchiveDamaged) as error:
                cause = f"{node.name}: {error}"
                continue
            state = read_state(copy)
            if state.cursor_base == spec.cursor_base and state.cursor >= cursor and state.epoch >= epoch:
                return state
            cause = f"{node.name} is behind the site's feed"
    raise InputError(f"cell {spec.number} cannot be copied ({cause}), so nothing was written")


def _position(archive: Path) -> int:
    with contextlib.suppress(ArchiveDamaged):
        return read_state(archive).position if archive.exists() else 0
    return 0


@dataclass(frozen=True, slots=True)
class Unpacked:
    """The archives of a backup, by cell. Those of cells other than the root are copies."""

    archives: dict[int, Path]
    states: dict[int, State]
    carried: Carried | None

    def restore_cells(self, node_dir: Path, settings: Mapping[str, Setting], now_s: float) -> list[Setting]:
        """Leave the cells' archives for their replicas to fetch. Return the root's settings that say so."""
        shutil.rmtree(node_dir / RESTORED_CELLS_FOLDER, ignore_errors=True)
        restored, changed = 1 + secrets.randbits(62), []
        for number, spec in cell_specs(settings).items():
            jump_archive(self.archives[number], _SEED_POSITION, now_s, sources=self.sources_of(number))
            (path := restored_path(node_dir, number, restored)).parent.mkdir(exist_ok=True)
            install(self.archives[number], path)
            value = msgspec.msgpack.encode(msgspec.structs.replace(spec, members=[], restored=restored))
            changed.append(Setting(key := cell_key(number), settings[key].version + 1, value))
        return changed

    def sources_of(self, reader: int) -> dict[int, tuple[int, int]]:
        """Return how many reports each cell has, and how many notes it has written to one."""
        return {n: (each.next_report_id, each.notes_sent.get(reader, 0)) for n, each in self.states.items()}


@contextlib.contextmanager
def unpacked(backup: Path, node_dir: Path) -> Iterator[Unpacked]:
    """Yield any backup's archives, checked whole. Copies are made on the node's disk."""
    with backup.open("rb") as file, contextlib.ExitStack() as stack:
        try:
            archives = {ROOT: backup}
            if file.read(len(_ZIP_MAGIC)) == _ZIP_MAGIC:
                node_dir.mkdir(mode=0o700, parents=True, exist_ok=True)
                archives = _extract(
                    backup, Path(stack.enter_context(tempfile.TemporaryDirectory(dir=node_dir)))
                )
            for path in archives.values():
                check_archive(path, whole=True)
            carried = read_enclosure(archives[ROOT], Carried)
            if missing := cell_specs(read_ledger(archives[ROOT])[1]).keys() - archives.keys():
                raise ArchiveDamaged(f"it is of a divided site, and lacks cell {min(missing)}")
        except (ArchiveDamaged, zipfile.BadZipFile, KeyError) as error:
            raise InputError(f"{backup} is not a sound backup: {error}") from error
        yield Unpacked(archives, {cell: read_state(path) for cell, path in archives.items()}, carried)


def _extract(backup: Path, folder: Path) -> dict[int, Path]:
    with zipfile.ZipFile(backup) as whole:
        root = Path(whole.extract(_name(ROOT), folder))
        cells = {cell: Path(whole.extract(_name(cell), folder)) for cell in cell_specs(read_ledger(root)[1])}
    for path in cells.values():
        path.chmod(0o600)
    return {ROOT: root, **cells}
