"""Finds the backups that carry the segments which a backup lists. Every call blocks.

A segment's name says what it holds, so any backup that carries a file of that name will do, whatever the
backup is called. The table `backup` only says where to look first. Its column `base` has the paths of the
backups that this one rests on, or in format 3 the bare name of the one that it adds to.
"""

import contextlib
import glob
import os
import sqlite3
import zipfile
from collections import defaultdict, deque
from collections.abc import Iterator
from pathlib import Path
from typing import IO

from soundfix.store.database import connect


class Carriers:
    """Opens no more of a backup's chain than it must. `bases` is that backup's column `base`."""

    def __init__(self, backup: Path, bases: list[str]) -> None:
        self._backups = self._chain(backup, bases)
        self.found: dict[str, Path] = {}
        """By segment, the backup that it is read from, of those that have been opened."""
        self._untried = defaultdict[str, deque[Path]](deque)
        # A chain may have more files than a process can keep open.
        self._open: tuple[Path, zipfile.ZipFile] | None = None
        self.advice = _advice(backup, bases[0]) if bases else ""
        """What to do about a segment that none of them carries."""

    def close(self) -> None:
        """Close the backup that was last read."""
        if self._open:
            self._open[1].close()
            self._open = None

    def _list_next(self) -> bool:
        """Note what one more backup carries, and return whether there was one."""
        if backup := next(self._backups, None):
            with contextlib.suppress(zipfile.BadZipFile), zipfile.ZipFile(backup) as carrier:
                for each in carrier.namelist():
                    if self.found.setdefault(each, backup) != backup:
                        self._untried[each].append(backup)
        return backup is not None

    def _carrier_of(self, name: str) -> Path | None:
        while name not in self.found and self._list_next():
            pass
        return self.found.get(name)

    def try_another(self, name: str) -> bool:
        """Read a damaged segment from another backup from now on. Return whether any carries it."""
        while not self._untried[name]:
            if not self._list_next():
                return False
        self.found[name] = self._untried[name].popleft()
        return True

    def open(self, name: str) -> IO[bytes]:
        """Return a segment's file, or raise `FileNotFoundError`."""
        if (backup := self._carrier_of(name)) is None:
            raise FileNotFoundError(name)
        if self._open is None or self._open[0] != backup:
            self.close()
            self._open = backup, zipfile.ZipFile(backup)
        return self._open[1].open(name)

    def _chain(self, backup: Path, bases: list[str]) -> Iterator[Path]:
        """Yield the backup, then those that it names, and so on, and then any others near it."""
        yield (backup := backup.resolve())
        seen, named = {backup}, deque(self._places(backup, bases))
        others = _neighbours(backup) if bases else iter(())
        while path := named.popleft() if named else next(others, None):
            if path not in seen and (own := _bases_of(path)) is not None:
                seen.add(path)
                yield path
                named += self._places(path, own)

    def _places(self, backup: Path, bases: list[str]) -> Iterator[Path]:
        for base in bases:
            places = backup.parent / base, backup.with_name(Path(base).name)
            if not (found := [each.resolve() for each in places if os.path.isfile(each)]):
                self.advice = _advice(backup, base)
            yield from found


def _advice(backup: Path, base: str) -> str:
    return (
        f". {backup.name} adds to the backup {Path(base).name}: put that in the same folder, "
        "with any that it adds to in turn, under any names"
    )


def _neighbours(backup: Path) -> Iterator[Path]:
    """Yield the files in a backup's folder, and in those within and beside it.

    Only its owner's files on the same disk count, since anybody may be able to make such a folder.
    """
    own, folder = backup.stat(), backup.parent
    for above, pattern in ((folder, "*"), (folder, "*/*"), (folder.parent, "*/*")):
        for path in (above / name for name in sorted(glob.glob(pattern, root_dir=above))):
            with contextlib.suppress(OSError):
                is_own = ((found := path.stat()).st_dev, found.st_uid) == (own.st_dev, own.st_uid)
                # An unfinished backup ends in `.part`, and will be renamed or removed.
                if is_own and path.is_file() and path.suffix != ".part":
                    yield path.resolve()


def _bases_of(path: Path) -> list[str] | None:
    """Return None for any file but a backup. It is neither locked nor changed."""
    with (
        contextlib.suppress(sqlite3.Error, UnicodeDecodeError),
        contextlib.closing(connect(path, "ro&immutable=1")) as db,
    ):
        return [base for (base,) in db.execute("SELECT base FROM backup") if isinstance(base, str)]
    return None
