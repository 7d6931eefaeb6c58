"""Backups in a `Place`: storing, deleting and fetching them. Every call blocks.

Files are cut into pieces that are named by their SHA-256, so an upload goes on from where it was cut off.
A backup is a manifest that lists the pieces of its SQLite file and of every segment, and it is written last.
Backups share pieces, and none rests on another. A piece that decays spoils all that share it, so after each
backup the next stretch of its pieces is read back, and any bad one is sent again.

    SITE-FLOOR/TIME-POSITION-ID.backup
    SITE-FLOOR/pieces/SHA256

Each history has a folder of its own, since a restore changes the floor of its cursors.
"""

import bisect
import contextlib
import fcntl
import hashlib
import io
import logging
import os
import re
import shutil
import sqlite3
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from multiprocessing.connection import Connection
from pathlib import Path
from typing import IO, NamedTuple

import msgspec

from soundfix.cluster.backup.backups import BACKUP_MARK_FILE, back_up
from soundfix.cluster.backup.encryption import encrypt_secrets, has_no_plain_secrets
from soundfix.cluster.backup.places import Listed, Place, open_place
from soundfix.cluster.backup.stopped import local_folders, read_history
from soundfix.cluster.files.origin import ARCHIVE_FILE
from soundfix.cluster.files.settings import SETTINGS_FILE, BackupSettings, load_settings
from soundfix.cluster.roles.priorities import use_spare_time
from soundfix.model.errors import InputError
from soundfix.store.archive.checks import is_sqlite_file_sound
from soundfix.store.archive.writer import remove_archive
from soundfix.store.disk import OWNER_ONLY, holding_lock
from soundfix.store.recovery.archive_files import read_catalogue, read_state
from soundfix.store.schema.blocks import ArchiveDamaged, seal, unseal
from soundfix.store.schema.state import State
from soundfix.store.segments.files import NAME, SegmentFiles, folder_of, make_folder

PIECE_BYTES = 2 << 20
"""A broken link costs this much at most, which is a minute at 280 kbit/s."""
MANIFEST = re.compile(r"((?:.*/)?)[0-9T-]{19}Z-([0-9]+)-([0-9a-f]{8})\.backup")
"""A manifest's history, its position in the log, and its id."""
_PIECE = re.compile(r"pieces/(?:[0-9a-f]{64}|\.[0-9a-f]{64}\.partial)")
_FAULTS = (OSError, InputError, ArchiveDamaged, sqlite3.Error)
_ABANDONED_S = 86_400.0  # A younger piece that no manifest lists may belong to an upload that goes on.
_READ_BACK_SHARE = 0.01  # However long the history, each piece has its turn within a hundred backups.

_logger = logging.getLogger(__name__)


class Manifest(msgspec.Struct):
    files: dict[str, list[str]]
    """The pieces of each segment, and of ARCHIVE_FILE."""
    versions: dict[str, str]
    """What the place showed of each piece, once all were there."""


class _Name(NamedTuple):
    history: str
    position: int
    key: str
    id: str


class ReadBack(NamedTuple):
    """What a check of a stored backup has found."""

    last: str
    """The piece after which the next check begins."""
    fault: str = ""
    is_withdrawn: bool = False
    """Whether the backup is no backup, since a piece is known to be bad and could not be mended."""


class Outcome(NamedTuple):
    """What came of one try at a scheduled backup."""

    address: str | None
    """Of the new backup, if it was stored."""
    ids: list[str]
    """Of the backups that are left."""
    cause: str
    """Why it was not stored, or why old ones were not deleted."""
    read_back: ReadBack | None = None


def store_and_prune(
    pipe: Connection,
    backups: BackupSettings,
    site_dir: Path,
    name: str,
    folder: Path,
    ids: list[str],
    last_read: str = "",
) -> None:
    """For a `Helper`. Send the `Outcome`."""
    use_spare_time()
    stored, cause, checked, staged = None, "", None, folder / ids[-1]
    try:
        place = open_place(backups, site_dir)
        if staged.exists():
            _make_room(place, staged, ids, backups.keep)
        else:
            shutil.rmtree(folder, ignore_errors=True)
        key = store_backup(place, site_dir, name, staged, ids[-1])
        checked = read_back(place, key, site_dir, name, staged, last_read)
        if checked.is_withdrawn:
            raise OSError(checked.fault)
        stored = f"{place.url}/{key}"
        ids = prune(place, key, ids, backups.keep)
    except _FAULTS as error:
        cause = str(error)
    except Exception as error:
        _logger.exception("the backup met an unforeseen error")
        cause = repr(error)
    pipe.send(Outcome(stored, ids, cause, checked))


def _make_room(place: Place, staged: Path, ids: Sequence[str], keep: int) -> None:
    """Prune before another try, since a place that is full takes no backup until `keep` is lowered."""
    with contextlib.suppress(*_FAULTS):  # A place that lets nothing be deleted must still get the backup.
        if own := [each for each in _names(place.list(_history_of(read_state(staged)))) if each.id in ids]:
            prune(place, own[-1].key, ids, keep)


def store_backup(place: Place, site_dir: Path, name: str | None, staged: Path, backup_id: str) -> str:
    """Back a node up, and return the manifest's key. With the same `staged` file, a later call resumes."""
    folders = _folders_of(site_dir, name)
    if not (staged.exists() and is_sqlite_file_sound(staged) and has_no_plain_secrets(staged)):
        _stage(site_dir, name, staged)
    if read_history(staged).is_trial():
        raise InputError(
            f"this is a trial, whose backup in {place.url} would pass for the real site's newest: "
            "back it up to a file instead"
        )
    state, taken_s = read_state(staged), staged.stat().st_mtime
    listed = place.list(history := _history_of(state))
    manifests = (_read(place, each.key) for each in reversed(_names(listed)))
    last = next(filter(None, manifests), Manifest({}, {}))
    sound = {
        piece: each
        for key, each in listed.items()
        if last.versions.get(piece := key.removeprefix(history), each.version) == each.version
    }

    def is_intact(piece: str, data: bytes) -> bool:
        """For one from an unfinished upload. Most stores' versions are MD5s, which saves reading it."""
        md5 = hashlib.md5(data, usedforsecurity=False).hexdigest()
        return md5 in sound[piece].version or place.get(history + piece) == data

    def send(file: IO[bytes]) -> list[str]:
        pieces = []
        for piece, data in _pieces_of(file):
            if not (piece in sound and (piece in last.versions or is_intact(piece, data))):
                place.put(history + piece, data)
            pieces.append(piece)
        return pieces

    files = {}
    for segment in read_catalogue(staged):
        if (pieces := last.files.get(segment)) and all(each in sound for each in pieces):
            files[segment] = pieces
        else:
            files[segment] = send(_open_file(folders, segment, staged))
    with staged.open("rb") as file:
        files[ARCHIVE_FILE] = send(file)
    listed = place.list(history)
    try:
        versions = {piece: listed[history + piece].version for pieces in files.values() for piece in pieces}
    except KeyError as error:
        raise OSError(f"{place.url} has lost {error} during the upload") from None
    taken = time.strftime("%Y-%m-%dT%H-%M-%SZ", time.gmtime(taken_s))
    place.put(key := f"{history}{taken}-{state.position}-{backup_id}.backup", seal(Manifest(files, versions)))
    with contextlib.suppress(OSError):  # The folder may be on a disk that can only be read.
        (mark := folders[0] / BACKUP_MARK_FILE).touch(0o600)
        os.utime(mark, (taken_s, taken_s))
    return key


def _stage(site_dir: Path, name: str | None, staged: Path) -> None:
    """Make the copy of the SQLite file that will leave the site."""
    for stale in (staged, plain := staged.with_name(f"{staged.name}.plain")):
        remove_archive(stale)
    try:
        back_up(site_dir, name, plain, with_segments=False)
        encrypt_secrets(plain, staged, load_settings(site_dir / SETTINGS_FILE))
    finally:
        remove_archive(plain)


def read_back(place: Place, key: str, site_dir: Path, name: str | None, staged: Path, after: str) -> ReadBack:
    """Check the pieces of a new backup that follow `after` by name, and send again any that is bad.

    The backup is stored already, so a link that breaks meanwhile does not hold it up. But if a piece is
    read, is wrong and stays so, the manifest is deleted, or it would be kept in the place of a sound backup.
    """
    history, num_bytes, num_bad = key.rpartition("/")[0] + "/", 0, 0
    before, is_unsound = after, False
    try:
        if not (manifest := _read(place, key)):
            raise OSError(f"{key} is damaged")
        owners = {piece: file for file, pieces in manifest.files.items() for piece in pieces}
        first = bisect.bisect_right(pieces := sorted(owners), after)
        for count, piece in enumerate(pieces[first:] + pieces[:first]):
            if num_bytes >= place.read_back_bytes and count >= _READ_BACK_SHARE * len(pieces):
                break
            before, after, data = after, piece, b""
            with contextlib.suppress(OSError):  # A bad sector shows as an error, and so does a broken link.
                is_unsound = _name_of(data := place.read_back(history + piece)) != piece
            if _name_of(data) != piece:
                with _open_file(_folders_of(site_dir, name), owners[piece], staged) as file:
                    if not (data := next((own for each, own in _pieces_of(file) if each == piece), b"")):
                        raise OSError(f"{history}{piece} is damaged, and this machine's copy differs")
                place.put(history + piece, data)
                if is_unsound := _name_of(place.read_back(history + piece)) != piece:
                    raise OSError(f"{history}{piece} is damaged, though it was sent again")
                num_bad += 1
            num_bytes += len(data)
    except _FAULTS as error:
        if is_unsound:
            with contextlib.suppress(OSError):  # A place may let nothing be deleted.
                place.delete(key)
            # The next try begins with the same piece.
            return ReadBack(before, f"The new backup in {place.url} is not sound: {error}", is_withdrawn=True)
        return ReadBack(after, f"The backups in {place.url} cannot be shown to be sound: {error}")
    fault = f"Of the backups' pieces in {place.url}, {num_bad} could not be read back, and were sent again"
    return ReadBack(after, f"{fault}: its disk may be failing" if num_bad else "")


def _history_of(state: State) -> str:
    return f"{state.cursor_base}-{state.floor_cursor}/"


def _folders_of(site_dir: Path, name: str | None) -> list[Path]:
    settings = load_settings(site_dir / SETTINGS_FILE)
    return [settings.node(name).dir] if name else local_folders(settings)


def _open_file(folders: Sequence[Path], name: str, staged: Path) -> IO[bytes]:
    """Open one of `Manifest.files` on this machine."""
    return staged.open("rb") if name == ARCHIVE_FILE else io.BytesIO(_read_segment(folders, name, staged))


def _read_segment(folders: Sequence[Path], segment: str, staged: Path) -> bytes:
    for folder in folders:
        with contextlib.suppress(ArchiveDamaged):
            return SegmentFiles(folder / ARCHIVE_FILE, 0).read_whole(segment)
    staged.unlink()  # Retention may have deleted the segment since.
    raise InputError(f"the segment {segment} is missing or damaged on this machine")


def prune(place: Place, newest: str, own_ids: Sequence[str], keep: int) -> list[str]:
    """Delete all but the last `keep` sound backups that have these ids, and return the ids that are left.

    Then delete the pieces that no backup needs, whoever made it. The id of a backup that is not there is
    left, since it may be on a disk that will come back.
    """
    listed = place.list(history := newest.rpartition("/")[0] + "/")
    names = [each for each in _names(listed) if each.history == history]
    manifests = {each.key: _read(place, each.key) for each in names}
    own = [each for each in names if each.id in own_ids]
    oldest_kept = [each for each in own if manifests[each.key]][-keep:][:1]
    freed = set[str]()
    for each in own[: own.index(oldest_kept[0]) if oldest_kept else 0]:
        place.delete(each.key)
        freed.update(gone.versions if (gone := manifests.pop(each.key)) else ())
    if all(manifests.values()):  # One that cannot be read may need any piece.
        needed = {piece for each in manifests.values() if each for piece in each.versions}
        before_s = listed[newest].written_s - _ABANDONED_S
        for key, found in listed.items():
            is_spare = _PIECE.fullmatch(piece := key.removeprefix(history)) and piece not in needed
            if is_spare and (piece in freed or found.written_s < before_s):
                place.delete(key)
    elif stuck := [each.key for each in names if each not in own and not manifests[each.key]]:
        raise OSError(f"{place.url}/{stuck[0]} is damaged, and may need any piece: delete it")
    deleted = {each.id for each in own} - {each.id for each in own if each.key in manifests}
    return [each for each in own_ids if each not in deleted]


def fetch_backup(place: Place, key: str | None, folder: Path) -> tuple[str, Path]:
    """Copy a backup, by default the newest, into a folder. Return its address and its SQLite file.

    Every piece that an earlier call has left there is used, if it is right.
    """
    names = _names(place.list(""))
    choices = "".join(f"\n  {place.url}/{each.key}" for each in names)
    if not (wanted := [each for each in names if key in (None, each.key)]):
        raise InputError(f"{place.url} has no {'such' if names else 'whole'} backup{choices}")
    if len({each.history for each in wanted}) > 1:
        raise InputError(
            f"{place.url} has backups of several sites, or from before and after a restore. "
            f"Name one:{choices}"
        )
    history, _, key, _ = wanted[-1]

    def unsound(cause: str) -> InputError:
        return InputError(f"{place.url}/{key} is not a sound backup: {cause}. There are:{choices}")

    if not (manifest := _read(place, key)):
        raise unsound("it is damaged")
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    segments, listed = make_folder(folder_of(backup := folder / "backup")), place.list(history)

    def fetch(piece: str) -> bytes:
        if history + piece not in listed or _name_of(data := place.get(history + piece)) != piece:
            raise unsound(f"{history}{piece} is missing or damaged")
        return data

    with holding_lock(folder, fcntl.LOCK_EX):
        for name, pieces in manifest.files.items():
            _complete(segments / name if NAME.fullmatch(name) else backup, pieces, fetch)
    return f"{place.url}/{key}", backup


def _complete(path: Path, pieces: Sequence[str], fetch: Callable[[str], bytes]) -> None:
    """Keep as many of a file's first pieces as are right, and add the rest."""
    path.touch(OWNER_ONLY)
    with path.open("r+b") as file:
        num_kept = size = 0
        for wanted, (piece, data) in zip(pieces, _pieces_of(file), strict=False):
            if piece != wanted:
                break
            num_kept, size = num_kept + 1, size + len(data)
        file.truncate(file.seek(size))
        for piece in pieces[num_kept:]:
            file.write(fetch(piece))


def _names(listed: Mapping[str, Listed]) -> list[_Name]:
    """Return the manifests, each history's oldest first. No clock decides that."""
    matches = filter(None, map(MANIFEST.fullmatch, listed))
    return sorted(_Name(each[1], int(each[2]), each[0], each[3]) for each in matches)


def _read(place: Place, key: str) -> Manifest | None:
    with contextlib.suppress(ArchiveDamaged, msgspec.DecodeError):
        return unseal(place.get(key), Manifest)
    return None


def _pieces_of(file: IO[bytes]) -> Iterator[tuple[str, bytes]]:
    while data := file.read(PIECE_BYTES):
        yield _name_of(data), data


def _name_of(data: bytes) -> str:
    return f"pieces/{hashlib.sha256(data).hexdigest()}"
