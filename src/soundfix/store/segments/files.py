"""The files of sealed segments, and how a reader gets one that its node lacks. Every call blocks.

A file holds its blocks end to end, then their directory as one more block, and last a `TRAILER`.
The files lie in a folder beside the SQLite file. A backup has them in a ZIP that follows its SQLite pages.

A reader that finds a file damaged or missing rebuilds it in memory, if it has parity. Otherwise it leaves
an empty file of that name in the folder `wanted`. The node's fetcher, which holds a lock on that folder,
removes it once there is a sound copy. While the other nodes answer that they have none, it leaves `NOWHERE`
in the file.
"""

import contextlib
import errno
import fcntl
import functools
import io
import math
import os
import re
import shutil
import struct
import time
import weakref
import zipfile
import zlib
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import IO, TypeVar

import numpy as np
from cachetools import LRUCache

from soundfix.model.arrays import Table
from soundfix.model.tables import recast
from soundfix.store.database import Database
from soundfix.store.disk import holding_lock, replacing, sync_path
from soundfix.store.schema.blocks import ArchiveDamaged, OldBlockDamaged, pack_table, unpack_table
from soundfix.store.segments.carriers import Carriers
from soundfix.store.segments.directory import ENTRY, Column, Directory, Series, Unit
from soundfix.store.segments.parity import parity_path, rebuilt, store_parity

NAME = re.compile(r"(reports|lines|epochs|versions)-([0-9]+)-([0-9]+)-[0-9a-f]{16}")
"""A segment's series, its first number, its stop and its digest."""

TRAILER = struct.Struct("<II")
"""The length and the checksum of a file's directory."""

NOWHERE = b"nowhere"

# A bad sector, or a checksum or a structure of the file system that fails, shows as one of these.
_DAMAGE_CODES = (errno.EIO, errno.EBADMSG, errno.EUCLEAN)
_LOOK_EVERY_S = 0.02  # A segment takes ten times as long to fetch.
_KEPT_REBUILT = 2
_MOST_HELD = 16  # By one reader. Nearly all reads take one segment after another.

_Result = TypeVar("_Result")


class SegmentMissing(OldBlockDamaged):
    """A segment's file is absent, and nothing here will fetch it."""


class SegmentAwaited(TimeoutError):
    """The node is still trying to fetch a segment. The same read may work later."""


class SegmentGone(SegmentAwaited):
    """The nodes that answer lack it too, as when retention has deleted it."""


def name_of(series: Series, unit: Unit) -> str:
    """Return the name of a segment of the catalogue."""
    return f"{series}-{unit.first}-{unit.stop}-{unit.digest:016x}"


def span_of(name: str) -> tuple[Series, int, int]:
    """Return a segment's series, its first number and its stop."""
    series, first, stop, _ = name.split("-")
    return Series(series), int(first), int(stop)


def folder_of(archive: Path) -> Path:
    """Return where an archive's segments lie. It is named like SQLite's side files, and moves with them."""
    return archive.with_name(f"{archive.name}-segments")


def wanted_folder(archive: Path) -> Path:
    """Return where readers ask for segments."""
    return archive.with_name("wanted")


def names_in(folder: Path) -> set[str]:
    """Return the segments that a folder has a file for."""
    return set(filter(NAME.fullmatch, os.listdir(folder))) if folder.exists() else set()


def make_folder(folder: Path) -> Path:
    """Return a folder, which is made if need be."""
    if not folder.exists():
        folder.mkdir(0o700, exist_ok=True)
        sync_path(folder.parent)
    return folder


def whole_of(directory: Directory) -> Unit:
    """Return the unit that stands for all of a segment's blocks."""
    units = directory.units
    first, stop = int(units["first"].min()), int(units["stop"].max())
    return Unit(0, first, stop, int(units["digest"].sum()), int(units["size"].sum()), 0, 0, 0, 0.0, 0.0)


def write_segment(path: Path, entries: Table, blocks: Iterable[bytes]) -> None:
    """Write a file durably, given the blocks in the order of their entries."""
    entries = entries.copy()
    entries["place"] = (np.cumsum(entries["size"]) - entries["size"]) * (entries["column"] == Column.SEGMENT)
    make_folder(path.parent)
    with replacing(path) as file:
        file.writelines(blocks)
        file.write((footer := pack_table(entries)) + TRAILER.pack(len(footer), zlib.crc32(footer)))


def store_copy(source: IO[bytes], path: Path) -> None:
    """Copy a segment durably. Raises `ArchiveDamaged`, and changes nothing, unless the copy is sound."""
    make_folder(path.parent)
    with replacing(path) as file:
        shutil.copyfileobj(source, file, 1 << 20)
        file.flush()
        with open(file.name, "rb") as copy:
            verify_segment(copy, path.name)


def read_trailer(file: IO[bytes]) -> tuple[int, int]:
    """Return a file's `TRAILER`, which also tells it from another node's file of the same segment."""
    file.seek(max(file.seek(0, os.SEEK_END) - TRAILER.size, 0))
    length, crc = TRAILER.unpack(file.read().ljust(TRAILER.size))
    return length, crc


def read_directory(file: IO[bytes], name: str) -> Directory:
    """Return the directory at the end of the named segment's file."""
    length, crc = read_trailer(file)
    file.seek(max(file.tell() - TRAILER.size - length, 0))
    if zlib.crc32(block := file.read()[:length]) != crc:
        raise ArchiveDamaged("the directory fails its checksum")
    directory = Directory(recast(unpack_table(block), ENTRY))
    if name != name_of(span_of(name)[0], whole_of(directory)):
        raise ArchiveDamaged("it is another segment")
    return directory


def read_block(file: IO[bytes], unit: Unit) -> bytes:
    """Return one block of a segment's file."""
    file.seek(unit.place)
    return checked(file.read(unit.size), unit)


def checked(data: object, unit: Unit) -> bytes:
    """Return a block, or raise `ArchiveDamaged` if it is not the one that its directory lists."""
    if not isinstance(data, bytes) or zlib.crc32(data) != unit.crc:
        raise ArchiveDamaged(f"the block from {unit.first} fails its checksum")
    return data


def verify_segment(file: IO[bytes], name: str) -> None:
    """Raise `ArchiveDamaged` unless this is the whole of the named segment."""
    for unit in sorted(read_directory(file, name).chosen()):
        read_block(file, unit)


def delete_segment(path: Path) -> None:
    """Delete a segment's file and its parity."""
    parity_path(path).unlink(missing_ok=True)
    path.unlink(missing_ok=True)


class HeldFile:
    """An open file, which is closed once nobody has this. It stays readable if it is deleted or replaced."""

    def __init__(self, path: Path) -> None:
        self.file: IO[bytes] = path.open("rb")
        weakref.finalize(self, self.file.close)


class SegmentFiles:
    """One reader's way to the files. It waits up to `patience_s` for one to be fetched."""

    def __init__(self, archive: Path, patience_s: float) -> None:
        self._archive, self._patience_s = archive, patience_s
        self._open_files = contextlib.ExitStack()
        self._held = weakref.WeakSet[HeldFile]()
        self._rebuilt: LRUCache[str, bytes] = LRUCache(_KEPT_REBUILT)

    def close(self) -> None:
        """Close the backups that it has opened."""
        self._open_files.close()

    @functools.cached_property
    def carriers(self) -> Carriers | None:
        """Where the segments are, if the archive is a backup."""
        if not self._archive.exists() or folder_of(self._archive).exists():
            return None
        # Only a backup is opened as a plain file, since closing one drops SQLite's locks on it.
        with contextlib.closing(Database(self._archive)) as db:
            if not db.has("backup"):
                return None
            bases = [base for (base,) in db.select("SELECT base FROM backup") if base]
        return self._open_files.enter_context(contextlib.closing(Carriers(self._archive, bases)))

    @contextlib.contextmanager
    def without_waiting(self) -> Iterator[None]:
        """Within the block, ask for a missing file, but raise `SegmentAwaited` at once."""
        usual_s, self._patience_s = self._patience_s, -math.inf
        try:
            yield
        finally:
            self._patience_s = usual_s

    def use(self, name: str, work: Callable[[IO[bytes]], _Result]) -> _Result:
        """Return what `work` makes of a segment's file. Raises `OldBlockDamaged` or `SegmentAwaited`."""
        try:
            return self._use(name, work)
        except OldBlockDamaged as error:
            if (carriers := self.carriers) and name in carriers.found:
                if carriers.try_another(name):
                    return self.use(name, work)
                raise OldBlockDamaged(f"{error}, in {carriers.found[name]}") from error
            if not (self._rebuild(name) or (self._patience_s and self._ask_for(name))):
                raise
        return self._use(name, work)

    def hold(self, name: str) -> "HeldFile | None":
        """Keep a segment's present file readable for as long as the result lives, where that can be done."""
        if self.carriers or name in self._rebuilt or len(self._held) >= _MOST_HELD:
            return None
        try:
            self._held.add(held := HeldFile(folder_of(self._archive) / name))
        except OSError:
            return None
        return held

    def read_whole(self, name: str) -> bytes:
        """Return a segment's file, checked."""

        def read(file: IO[bytes]) -> bytes:
            verify_segment(io.BytesIO(data := file.read()), name)
            return data

        return self.use(name, read)

    def mend(self, name: str) -> bool:
        """Make a segment's file and its parity sound, and return whether the file had to be rebuilt."""
        data, path = self.read_whole(name), folder_of(self._archive) / name
        if was_damaged := self._rebuilt.pop(name, None) is not None:
            store_copy(io.BytesIO(data), path)
        store_parity(path, data)
        return was_damaged

    def _rebuild(self, name: str) -> bool:
        """Return whether its parity gives the whole of a damaged segment."""
        if (data := rebuilt(folder_of(self._archive) / name)) is not None:
            with contextlib.suppress(ArchiveDamaged):
                verify_segment(io.BytesIO(data), name)
                self._rebuilt[name] = data
        return name in self._rebuilt

    def _open(self, name: str) -> contextlib.AbstractContextManager[IO[bytes]]:
        if name in self._rebuilt:
            return io.BytesIO(self._rebuilt[name])
        return self.carriers.open(name) if self.carriers else (folder_of(self._archive) / name).open("rb")

    def _use(self, name: str, work: Callable[[IO[bytes]], _Result]) -> _Result:
        carriers = self.carriers
        try:
            with self._open(name) as file:
                return work(file)
        except FileNotFoundError:
            raise SegmentMissing(
                f"the segment {name} is missing{carriers.advice if carriers else ''}"
            ) from None
        except (ArchiveDamaged, zipfile.BadZipFile) as error:
            raise OldBlockDamaged(f"in the segment {name}, {error}") from error
        except OSError as error:
            if error.errno in _DAMAGE_CODES:
                raise OldBlockDamaged(f"in the segment {name}, the disk fails: {error.strerror}") from error
            raise

    def _ask_for(self, name: str) -> bool:
        """Return whether a fetcher has dealt with it."""
        request, until_s = wanted_folder(self._archive) / name, time.monotonic() + self._patience_s
        if not _has_fetcher(request.parent):
            return False
        request.touch()
        while request.exists():
            if time.monotonic() > until_s or not _has_fetcher(request.parent):
                raise (SegmentGone if _is_nowhere(request) else SegmentAwaited)(
                    f"this node has yet to fetch that part of history ({name})"
                )
            time.sleep(_LOOK_EVERY_S)
        return True


def _is_nowhere(request: Path) -> bool:
    with contextlib.suppress(FileNotFoundError):
        return request.read_bytes() == NOWHERE
    return False


def _has_fetcher(wanted: Path) -> bool:
    try:
        with holding_lock(wanted, fcntl.LOCK_SH | fcntl.LOCK_NB):
            return False
    except FileNotFoundError:
        return False
    except BlockingIOError:
        return True
