"""Backing a site up from one node's archive. A backup has all that was acknowledged before it, or is refused.

A running node shows that by passing the log's barrier. For a stopped site the proof is its log: a single
node's own, or the furthest of a majority of the voters'.
"""

import contextlib
import logging
import sqlite3
import tempfile
import time
from collections.abc import Mapping, Sequence
from pathlib import Path

import msgspec

from soundfix.cluster.backup.flushing import first_to_flush
from soundfix.cluster.backup.held_uplinks import held_in
from soundfix.cluster.backup.stopped import (
    UNREADABLE,
    local_folders,
    mended_folder,
    read_survivors,
    readable_folder,
    rest_of_log,
    voters_among,
)
from soundfix.cluster.files.carried import collect
from soundfix.cluster.files.folder import InUse, is_one_of_several, locked
from soundfix.cluster.files.origin import (
    ARCHIVE_FILE,
    EMBEDDED_LOG_FILE,
    ETCD_FOLDER,
    SPARE_FILE,
    load_origin,
    load_untried,
)
from soundfix.cluster.files.settings import SETTINGS_FILE, Settings, settings_in
from soundfix.cluster.files.site_folder import FIRST_NODE
from soundfix.cluster.quorum.etcd_remains import has_last_word
from soundfix.cluster.quorum.rejoin import majority
from soundfix.model.errors import InputError
from soundfix.store.disk import exclusive
from soundfix.store.log.interface import Entry
from soundfix.store.recovery.archive_files import export_archive, read_catalogue, read_state, segments_held
from soundfix.store.recovery.salvage import Lost, salvage_archive
from soundfix.store.schema.blocks import ArchiveDamaged
from soundfix.store.schema.state import State
from soundfix.store.segments.files import SegmentMissing, folder_of, names_in

# Long enough for a node to start, or to outlast a disk's stall or an election.
_FLUSH_TIMEOUT_S = 20.0
BACKUP_MARK_FILE = "last-backup"
"""In a node's folder. Its time is that of the newest whole backup of that node."""
_NO_ANSWER = "no node here has caught up when asked: none is ready"

_logger = logging.getLogger(__name__)


def back_up(
    site_dir: Path,
    name: str | None,
    destination: Path,
    incomplete: bool = False,
    held: Mapping[str, Path] = {},
    with_segments: bool = True,
) -> tuple[State, Lost | None]:
    """Copy the named node's archive, or the furthest here, with the settings. The site may be running.

    With `incomplete`, it is copied even if the site may have acknowledged more, and so is what can be
    read of a damaged archive. What was lost of that is returned too. The segments that are `held_by`
    earlier backups are left out. A copy without any segments is only the start of a backup.
    """
    destination.parent.mkdir(parents=True, exist_ok=True)
    with exclusive(destination.with_name(f".{destination.name}.lock")):
        if destination.exists():
            raise InputError(f"{destination} exists already: a backup never replaces a file")
        return _back_up(site_dir, name, destination, incomplete, held if with_segments else None)


def _back_up(
    site_dir: Path, name: str | None, destination: Path, incomplete: bool, held: Mapping[str, Path] | None
) -> tuple[State, Lost | None]:
    settings = settings_in(site_dir)
    folders = local_folders(settings) if settings else list(site_dir.glob(FIRST_NODE))
    named = settings.node(name).dir if settings and name else None
    uplinks = held_in(folders, destination.parent)
    with contextlib.ExitStack() as scratch, contextlib.ExitStack() as locks:
        stopped = []
        for each in folders:
            with contextlib.suppress(InUse):
                locks.enter_context(locked(each, to_read=True))
                stopped.append(each)
        wanted = [
            each
            for each in ([named] if named else folders)
            if (each / ARCHIVE_FILE).exists() or (each / SPARE_FILE).exists()
        ]
        if not wanted:
            raise InputError(f"{name or 'no node'} of {site_dir} has {'no' if name else 'an'} archive here")
        wanted = [each for each in wanted if not _lacks_segments(each, held or {})] or wanted
        rest: Sequence[Entry] = ()
        if running := [each for each in wanted if not any(map(each.samefile, stopped))]:
            locks.close()
            flushed = first_to_flush(running, _FLUSH_TIMEOUT_S)
            doubt = None if flushed else _NO_ANSWER
            folder = readable = flushed or _furthest(wanted)
        else:
            folder = _furthest(wanted)
            readable = scratch.enter_context(
                readable_folder(folder, destination.parent, ARCHIVE_FILE, EMBEDDED_LOG_FILE)
            )
            readable, spare_doubt = scratch.enter_context(mended_folder(folder, readable, destination.parent))
            rest, doubt = _rest_of_stopped(settings, folder, readable, stopped)
            doubt = spare_doubt or doubt
            locks.close()
        if uplinks and not settings:
            doubt = doubt or f"it holds uplinks, and --dir is not the folder with {SETTINGS_FILE}"
        if doubt and not incomplete:
            raise InputError(
                f"{folder / ARCHIVE_FILE} may lack what the site has acknowledged, since {doubt}. "
                "Back up a node that is running and ready, or give --incomplete to copy it as it is"
            )
        if doubt:
            _logger.warning("the backup may lack what the site has acknowledged, since %s", doubt)
        carried = msgspec.structs.replace(collect(site_dir), uplinks=uplinks) if settings else None
        try:
            export_archive(
                readable / ARCHIVE_FILE,
                destination,
                enclosure=carried,
                rest=rest,
                held=held,
                segments_of=folder / ARCHIVE_FILE,
            )
            with contextlib.suppress(OSError):  # The folder may be on a disk that can only be read.
                if not doubt and held is not None:
                    (folder / BACKUP_MARK_FILE).touch(0o600)
            return read_state(destination), None
        except ArchiveDamaged as error:
            if not incomplete:
                fault = "lacks part of history" if isinstance(error, SegmentMissing) else "is damaged"
                raise InputError(
                    f"{folder / ARCHIVE_FILE} {fault} ({error}): name another node, or give --incomplete "
                    "to copy all that can be read"
                ) from error
        spare = scratch.enter_context(
            tempfile.TemporaryDirectory(prefix=".soundfix-", dir=destination.parent)
        )
        try:
            lost = salvage_archive(
                readable / ARCHIVE_FILE, sound := Path(spare, ARCHIVE_FILE), rest, folder / ARCHIVE_FILE
            )
            export_archive(sound, destination, enclosure=carried)
        except ArchiveDamaged as error:
            raise InputError(f"{folder / ARCHIVE_FILE} is damaged ({error}): name another node") from error
        except sqlite3.Error as error:
            raise InputError(f"cannot copy {folder / ARCHIVE_FILE} to {destination}: {error}") from error
    return read_state(destination), lost


def held_by(base: Path, destination: Path) -> dict[str, Path]:
    """Return the segments that a backup which adds to another may leave out, each with its carrier.

    It rests on no file that has its own name, since one of the two may later be copied over the other.
    """
    try:
        return {name: path for name, path in segments_held(base).items() if path.name != destination.name}
    except UNREADABLE as error:
        raise InputError(f"{base} is not a sound backup: {error}") from error


def _lacks_segments(folder: Path, held: Mapping[str, Path]) -> bool:
    with contextlib.suppress(*UNREADABLE):
        path = folder / ARCHIVE_FILE
        return bool(read_catalogue(path).keys() - held.keys() - names_in(folder_of(path)))
    return False


def _furthest(folders: Sequence[Path]) -> Path:
    """Positions count only within a generation. An archive that cannot be read comes last in its own."""

    def position(folder: Path) -> int:
        with contextlib.suppress(*UNREADABLE):
            return read_state(folder / ARCHIVE_FILE).position
        return -1

    return max(folders, key=lambda folder: (load_origin(folder), position(folder)))


def _rest_of_stopped(
    settings: Settings | None, folder: Path, readable: Path, stopped: Sequence[Path]
) -> tuple[list[Entry], str | None]:
    """Return what the archive lacks of the logs here, and why there may be more."""
    voters = voters_among(stopped, folder)
    try:
        rest = rest_of_log(readable, voters)
    except UNREADABLE as error:
        return [], f"its log cannot be applied ({error})"
    if settings is None and (is_one_of_several(folder) or (folder / ETCD_FOLDER).exists()):
        return rest, f"it is one of several replicas, and --dir is not the folder with {SETTINGS_FILE}"
    if settings is None or settings.embedded:
        is_shrunk = is_one_of_several(folder)
        return rest, f"{SETTINGS_FILE} no longer lists the others of its site" if is_shrunk else None
    if any(load_origin(each) > load_origin(folder) for each in local_folders(settings)):
        return rest, "the site has been restored or recovered without that node"
    if has_last_word(voters):
        return rest, None
    needed = majority(len(settings.replicas))
    replicas = [
        each for each in stopped if each.resolve() in {node.dir.resolve() for node in settings.replicas}
    ]
    # Nothing has been acknowledged since a restore, if a majority of the replicas have not served since.
    untried = load_untried(folder, read_state(readable / ARCHIVE_FILE).position)
    if untried is not None and untried.outranked_by is None:
        word = untried.dated(now_s := time.time())
        with contextlib.suppress(OSError):
            if sum(word.foresaw(each.served_s(), now_s) for each in read_survivors(replicas)) >= needed:
                return rest, None
    return rest, "the node is stopped, and the others may have gone on"
