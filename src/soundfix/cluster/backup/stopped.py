"""What stopped nodes' folders hold, for the commands that copy or replace a history.

Reading changes no history. The caller locks each folder first.
"""

import asyncio
import contextlib
import logging
import os
import shutil
import sqlite3
import tempfile
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from pathlib import Path

from soundfix.cluster.files.log_end import load_log_end
from soundfix.cluster.files.origin import (
    ARCHIVE_FILE,
    EMBEDDED_LOG_FILE,
    SPARE_FILE,
    TRIAL_KEY,
    archives_set_aside,
    load_origin,
    load_untried,
    resumed_s,
)
from soundfix.cluster.files.settings import Settings
from soundfix.cluster.quorum.etcd_remains import count_members, read_remains, voted_end
from soundfix.model.errors import InputError
from soundfix.store.archive.checks import is_sqlite_file_sound
from soundfix.store.database import may_pass
from soundfix.store.log.interface import Entry, Trimmed
from soundfix.store.log.sqlite import SqliteLog
from soundfix.store.recovery.archive_files import ledger_after
from soundfix.store.recovery.damaged import DamagedArchive
from soundfix.store.schema.blocks import ArchiveDamaged
from soundfix.store.schema.state import Setting, State

WITHHELD_PREFIX = "withheld/"
"""Before a token's key: a restore left it out, and no admin revoked it. In a trial this holds the token."""
UNREADABLE = (ArchiveDamaged, Trimmed, InputError, sqlite3.Error)
"""What reading a history raises if its archive or its log is missing or damaged."""
# SQLite makes side files even to read.
_ROOM_TO_READ_BYTES = 1 << 20

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class History:
    """An archive, as it stands after the rest of its log."""

    path: Path
    state: State
    settings: dict[str, Setting]
    rest: Sequence[Entry] = ()
    """The entries that the archive has still to take in."""
    begun_s: float = 0.0
    """As `Origin.begun_s`."""
    is_promoted: bool = False
    """Whether it is a trial's, whose mark a restore has just removed."""
    num_replicas: int = 0
    """How many its log had, or 0 if that is not known."""

    def shares_log(self, other: "History") -> bool:
        """Return whether one is a continuation of the other. Only then can their counters be compared."""
        return (self.state.cursor_base, self.state.gaps) == (other.state.cursor_base, other.state.gaps)

    def covers(self, other: "History") -> bool:
        """Return whether this has every record of the other."""
        return self.shares_log(other) and self.state.position >= other.state.position

    def began_after(self, other: "History") -> bool:
        """Return whether this is from a later restore or recovery of the site, which may be only a trial."""
        mine, theirs = self.state, other.state
        return mine.cursor_base == theirs.cursor_base and mine.floor_cursor > theirs.floor_cursor

    def was_trial_of(self, other: "History") -> bool:
        """Return whether this never replaced the other: it is a trial by name, or began while that served."""
        return self.is_declared_trial_of(other) or (
            self.began_after(other) and 0 < self.begun_s < other.state.active_s
        )

    def is_declared_trial_of(self, other: "History") -> bool:
        """Return whether this is a trial by name, and the other any real history of the same site."""
        is_apart = self.state.cursor_base == other.state.cursor_base and not self.shares_log(other)
        return is_apart and self.is_trial() and not other.is_trial()

    def is_trial(self) -> bool:
        """Return whether it comes from `restore --trial`."""
        return self.is_promoted or bool(self.settings.get(TRIAL_KEY, Setting(TRIAL_KEY)).value)

    def has_withheld(self, key: str) -> bool:
        """Return whether a restore left out the token with this key."""
        return self.settings.get(WITHHELD_PREFIX + key, Setting(key)).value is not None

    def has_served(self) -> bool:
        """Return whether the history in a node's folder has gone past its origin."""
        return self.state.position > load_origin(self.path.parent).base

    def served_s(self) -> float:
        """Return the last time at which the history in a node's folder is known to have been in service."""
        return max(self.state.active_s, resumed_s(self.path.parent))

    def counted_s(self) -> float:
        """Return when its counters were as they are: a restore makes them jump, and leaves its times."""
        untried = self.path.name == ARCHIVE_FILE and load_untried(self.path.parent, self.state.position)
        return max(self.state.active_s, untried.given_s if untried else 0.0)


def local_folders(settings: Settings) -> list[Path]:
    """Return the data folders that are on this machine. Nodes on different machines may name the same one."""
    return list({node.dir.resolve(): node.dir for node in settings.nodes if node.dir.is_dir()}.values())


@contextlib.contextmanager
def readable_folder(folder: Path, spare: Path, *names: str) -> Iterator[Path]:
    """Yield a node's folder, or if its disk is full or read-only, a copy of these SQLite files."""
    if os.access(folder, os.W_OK) and shutil.disk_usage(folder).free >= _ROOM_TO_READ_BYTES:
        yield folder
        return
    with tempfile.TemporaryDirectory(prefix=".soundfix-", dir=spare) as copy:
        _copy_sqlite_files(folder, names, Path(copy))
        yield Path(copy)


@contextlib.contextmanager
def mended_folder(folder: Path, readable: Path, room: Path) -> Iterator[tuple[Path, str | None]]:
    """Yield a `readable_folder`, or one with a single node's spare and log if those have more.

    If the log cannot bring that spare up to date, the reason to doubt it comes too.
    """
    spare, archive = folder / SPARE_FILE, readable / ARCHIVE_FILE
    position, own_position = _position_of(spare), _position_of(archive)
    is_later = position > own_position
    if position >= 0 and (is_later or not is_sqlite_file_sound(archive)):
        with tempfile.TemporaryDirectory(prefix=".soundfix-", dir=room) as name:
            shutil.copyfile(spare, (copy := Path(name)) / ARCHIVE_FILE)
            _copy_sqlite_files(folder, [EMBEDDED_LOG_FILE], copy)
            is_whole = asyncio.run(_has_log_after(copy / EMBEDDED_LOG_FILE, position))
            if (is_whole or is_later) and (own_position < 0 or is_sqlite_file_sound(copy / ARCHIVE_FILE)):
                yield (
                    copy,
                    None if is_whole else "only an earlier copy of it can be read, without the log since",
                )
                return
    yield readable, None


def _position_of(path: Path) -> int:
    """Return -1 for an archive that is missing, or too damaged to say."""
    with contextlib.suppress(*UNREADABLE), contextlib.closing(DamagedArchive(path)) as archive:
        return archive.state().position
    return -1


async def _has_log_after(path: Path, position: int) -> bool:
    with contextlib.suppress(*UNREADABLE):
        if path.exists() and path.stat().st_size:
            log = SqliteLog(path)
            try:
                return await log.has_all_after(position)
            finally:
                await log.close()
    return False


def _copy_sqlite_files(folder: Path, names: Sequence[str], destination: Path) -> None:
    for name in names:
        for path in (*folder.glob(name), *folder.glob(f"{name}-wal")):
            shutil.copyfile(path, destination / path.name)


def read_history(path: Path, rest: Sequence[Entry] = ()) -> History:
    """Raises one of UNREADABLE."""
    # A backup's folder is no node's, and may hold anything.
    begun_s = load_origin(path.parent).begun_s if path.name == ARCHIVE_FILE else 0.0
    with contextlib.closing(DamagedArchive(path)) as archive:
        if rest:
            ledger = ledger_after(archive, rest)
            return History(path, ledger.state, ledger.settings, rest, begun_s)
        return History(path, archive.state(), archive.settings(), begun_s=begun_s)


def voters_among(folders: Sequence[Path], folder: Path) -> list[Path]:
    """Return those that have a Raft log of the same generation as `folder`, the furthest first."""
    ends = {each: voted_end(each) for each in folders if load_origin(each) == load_origin(folder)}
    return [each for _, each in sorted(((end, each) for each, end in ends.items() if end), reverse=True)]


def rest_of_log(folder: Path, voters: Sequence[Path]) -> list[Entry]:
    """Return what a folder's archive lacks: a node's last records are only in the log. Raises UNREADABLE."""
    with contextlib.closing(DamagedArchive(folder / ARCHIVE_FILE)) as archive:
        position = archive.state().position
    if (folder / EMBEDDED_LOG_FILE).exists():
        return asyncio.run(_read_embedded_log(folder / EMBEDDED_LOG_FILE, position))
    end = read_remains(voters[0], position) if voters else load_log_end(folder)
    return [entry for entry in end.entries if entry[0] > position] if end else []


def furthest_from(folder: Path, folders: Sequence[Path]) -> tuple[History, Exception | None]:
    """Return a folder's archive with the furthest log that can be read on from it.

    If that is not the furthest log of all, the reason is returned too.
    """
    fault: Exception | None = None
    for voters in (*([voter] for voter in voters_among(folders, folder)), []):
        try:
            history = read_history(folder / ARCHIVE_FILE, rest_of_log(folder, voters))
        except UNREADABLE as error:
            fault = fault or error
        else:
            if fault:
                _logger.warning("the newest log cannot be added to %s: %s", history.path, fault)
            return history, fault
    raise InputError(f"{folder} is damaged ({fault}): use another node's, or a backup") from fault


async def _read_embedded_log(path: Path, after: int) -> list[Entry]:
    rest: list[Entry] = []
    log = SqliteLog(path)
    try:
        batches = log.follow(after)
        while after + len(rest) < await log.head():
            rest += await anext(batches)
    finally:
        await log.close()
    return rest


def read_survivors(folders: Sequence[Path]) -> list[History]:
    """Return whatever can still be read of these folders' histories.

    Raises OSError for one that may be readable later, as on a full disk: it may hold a revocation.
    """
    found = []
    for folder in folders:
        try:
            found.append(read_history(path := folder / ARCHIVE_FILE))
            # A node that has kept the end of its log has since been given another, which may have forked.
            voters = [] if load_log_end(folder) else voters_among([folder], folder)
            whole = read_history(path, rest_of_log(folder, voters))
            is_sole = (folder / EMBEDDED_LOG_FILE).exists()
            found[-1] = replace(whole, num_replicas=1 if is_sole else count_members(folder))
        except UNREADABLE as error:
            if isinstance(error, sqlite3.Error) and may_pass(error) and path.exists():
                raise OSError(
                    f"cannot read {path} ({error}): make room on its disk, or move it away"
                ) from error
    return found


def read_set_aside(folders: Sequence[Path]) -> list[History]:
    """Return the same of those that they have set aside."""
    return read_survivors([path.parent for folder in folders for path in archives_set_aside(folder)])
