"""Making files safe from a power cut. Every call blocks."""

import contextlib
import fcntl
import os
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

OWNER_ONLY = 0o600


def sync_path(path: Path) -> None:
    """Sync a file's contents, or a folder's list of names."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


@contextlib.contextmanager
def holding_lock(folder: Path, kind: int) -> Iterator[None]:
    """Hold a lock of `fcntl.flock` on a folder."""
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, kind)
        yield
    finally:
        os.close(descriptor)


def create(path: Path, mode: int = OWNER_ONLY) -> BinaryIO:
    """Open a new file in the place of any old one, whose readers would keep their access."""
    path.unlink(missing_ok=True)
    return _open_new(path, mode)


def _open_new(path: Path, mode: int) -> BinaryIO:
    return open(path, "xb", opener=lambda name, flags: os.open(name, flags, mode))


@contextlib.contextmanager
def exclusive(path: Path, mode: int = OWNER_ONLY) -> Iterator[BinaryIO]:
    """Yield a new file, and remove it unless it was renamed. Whoever wants the same name waits till then."""
    while True:
        try:
            file, is_new = _open_new(path, mode), True
        except FileExistsError:
            try:
                file, is_new = path.open("r+b"), False
            except FileNotFoundError:
                if path.is_symlink():
                    path.unlink()
                continue
        with file:
            fcntl.flock(file, fcntl.LOCK_EX)
            try:
                if is_new and _is_at(file, path):
                    yield file
                    return
            finally:
                # One that is not new was left by a process that has ended.
                if _is_at(file, path):
                    path.unlink()


def _is_at(file: BinaryIO, path: Path) -> bool:
    try:
        return os.path.samestat(os.fstat(file.fileno()), path.stat())
    except FileNotFoundError:
        return False


@contextlib.contextmanager
def replacing(path: Path, mode: int = OWNER_ONLY) -> Iterator[BinaryIO]:
    """Yield a new file, which takes the place of `path` only once it is whole and on the disk."""
    partial = path.with_name(f".{path.name}.partial")
    with exclusive(partial, mode) as file:
        yield file
        file.flush()
        os.fsync(file.fileno())
        partial.replace(path)
    sync_path(path.parent)
