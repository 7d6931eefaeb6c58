"""Whole archives: checking, copying and restoring them. Every call blocks."""

import contextlib
import math
import sqlite3
from collections.abc import Iterable
from pathlib import Path
from typing import TypeVar

from soundfix.store.archive import CHUNK_LINES, CHUNK_REPORTS, Archive, connect, naming_damage
from soundfix.store.archive_writer import ArchiveWriter, install, new_draft, remove_archive
from soundfix.store.blocks import ArchiveDamaged, seal, unseal, verify
from soundfix.store.epochs import pack_calibration
from soundfix.store.state import Changes, Setting, State

RESTORED_POSITION = 1
"""Where a restored archive stands. Its new log begins after it."""

# An archive up to this size is read whole at start-up, in about a second. In a larger one, damage
# to old history is found when that is next read.
_SMALL_BYTES = 128 * 2**20
_BLOCK_TABLES = ("reports", "lines", "epochs", "marks")

# A restore must jump past whatever the site did after the backup, also under an earlier restore of
# the same backup. So the jump grows with the backup's age, faster than any site can count.
_CURSORS_PER_S = 1_000_000
_EPOCHS_PER_S = 10
_REVISIONS_PER_S = 10
_MIN_AGE_S = 3600.0  # allows for a clock that is behind

_Value = TypeVar("_Value")


def read_state(path: Path) -> State:
    """Return where an archive stands."""
    with contextlib.closing(Archive(path)) as archive:
        return archive.state()


def check_archive(path: Path, *, whole: bool = False) -> int:
    """Return the archive's position, or raise `ArchiveDamaged`. Unless `whole`, it takes bounded time."""
    with contextlib.closing(Archive(path)) as archive, archive.snapshot():
        state = archive.state()
        archive.roster()
        archive.settings()
        archive.calibration(state.stored_epoch)
        archive.reports_by_id(max(0, state.next_report_id - CHUNK_REPORTS), state.next_report_id)
        archive.line_chunk(state.cursor // CHUNK_LINES)
        if whole or path.stat().st_size <= _SMALL_BYTES:
            _check_everything(archive, state)
        return state.position


def _check_everything(archive: Archive, state: State) -> None:
    (verdict,) = archive.select("PRAGMA integrity_check(1)")[0]
    if verdict != "ok":
        raise ArchiveDamaged(verdict)
    for table in _BLOCK_TABLES:
        for (block,) in archive.scan(f"SELECT block FROM {table}"):
            verify(block)
    for table, expected in (("reports", state.next_report_id), ("lines", state.num_lines)):
        if archive.select(f"SELECT total(count) FROM {table}")[0][0] != expected:
            raise ArchiveDamaged(f"some {table} are missing")


def export_archive(path: Path, copy_path: Path, *, whole: bool = False, enclosure: object = None) -> int:
    """Write a checked copy of the archive at one moment, and return its position. The node may be running.

    An enclosure goes with the copy, for `read_enclosure`, and is no part of an archive restored from it.
    """
    draft = _copy(path, copy_path)
    try:
        if enclosure is not None:
            with contextlib.closing(connect(draft)) as db:
                db.execute("DROP TABLE IF EXISTS enclosure")
                db.execute("CREATE TABLE enclosure AS SELECT ? AS block", [seal(enclosure)])
        position = check_archive(draft, whole=whole)
        install(draft, copy_path)
    finally:
        remove_archive(draft)
    return position


def read_enclosure(path: Path, kind: type[_Value]) -> _Value | None:
    """Return what `export_archive` enclosed, if anything."""
    with contextlib.closing(Archive(path)) as archive:
        if archive.select("SELECT 1 FROM sqlite_master WHERE name = 'enclosure'"):
            return unseal(archive.select("SELECT block FROM enclosure")[0][0], kind)
    return None


def import_archive(copy_path: Path, path: Path) -> int:
    """Move a copy, on the same disk, into the place of a stopped node's archive. Return its position."""
    position = check_archive(copy_path, whole=True)
    copy_path.chmod(0o600)
    install(copy_path, path)
    return position


def restore_archive(backup: Path, path: Path, now_s: float, kept: Iterable[Setting] = ()) -> State:
    """Make a stopped node's archive from a checked backup, to start a new log. Return its state.

    Cursors, epochs and revisions jump past any that clients may have seen since the backup. The `kept`
    settings replace the backup's.
    """
    draft = _copy(backup, path)
    with contextlib.closing(connect(draft)) as db:
        # It holds secrets, and an archive is copied from node to node.
        db.executescript("PRAGMA secure_delete = ON; DROP TABLE IF EXISTS enclosure;")
    state = jump_archive(draft, RESTORED_POSITION, now_s, kept)
    install(draft, path)
    return state


def jump_archive(path: Path, position: int, now_s: float, kept: Iterable[Setting] = ()) -> State:
    """Make a stopped node's archive stand at this position of a new log, past all that the old one gave."""
    with contextlib.closing(Archive(path)) as archive, contextlib.closing(ArchiveWriter(path)) as writer:
        old = archive.state()
        state = _jump(old, position, now_s)
        changes = Changes(state, in_force=[(old.epoch, state.epoch, state.published_s)])
        key_frame = pack_calibration(archive.calibration(old.stored_epoch), None)
        changes.calibrations.append((state.epoch, True, key_frame))
        changes.settings = {setting.key: setting for setting in kept}
        writer.write(changes)
        writer.sync()
    return state


def _copy(path: Path, destination: Path) -> Path:
    draft = new_draft(destination)
    try:
        with contextlib.closing(connect(path)) as source, contextlib.closing(connect(draft)) as copy:
            with naming_damage():
                source.backup(copy)
            copy.execute("PRAGMA journal_mode = DELETE")
    except BaseException as error:
        remove_archive(draft)
        if isinstance(error, sqlite3.OperationalError):
            raise OSError(f"cannot copy {path} to {destination}: {error}") from error
        raise
    return draft


def _jump(old: State, position: int, now_s: float) -> State:
    age_s = max(0.0, now_s - max(old.published_s, old.received_s)) + _MIN_AGE_S
    cursor = old.cursor + math.ceil(age_s * _CURSORS_PER_S)
    epoch = old.stored_epoch + math.ceil(age_s * _EPOCHS_PER_S)
    return State(
        position=position,
        cursor_base=old.cursor_base,
        gaps=[*old.gaps, (old.cursor, cursor)],
        cursor=cursor,
        epoch=epoch,
        stored_epoch=epoch,
        published_s=max(old.published_s, now_s),
        received_s=old.received_s,
        revision_floor=old.revision_floor + math.ceil(age_s * _REVISIONS_PER_S),
        next_report_id=old.next_report_id,
        regions=old.regions,
        checkpoint=old.checkpoint,
    )
