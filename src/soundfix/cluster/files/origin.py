"""Where a site's present log began. Each node keeps a copy in its folder, and it is etcd's first write.

A restore, or a recovery from the loss of most disks, begins a new generation of the log from one node's
archive. What other nodes hold from an earlier generation may contradict it, so they put that aside.
"""

import os
import shutil
import time
import zlib
from pathlib import Path
from typing import Self

import msgspec

from soundfix.store.disk import sync_path

ARCHIVE_FILE = "archive.sqlite"
ETCD_FOLDER = "etcd"
EMBEDDED_LOG_FILE = "log.sqlite"
_ORIGIN_FILE = "origin"
_ASIDE_FOLDER = "set-aside"


class Origin(msgspec.Struct, frozen=True, order=True):
    generation: int = 0
    # The log's first record has position `base + 1`.
    base: int = 0

    def encode(self) -> bytes:
        text = b"%d %d" % (self.generation, self.base)
        return b"%s %08x\n" % (text, zlib.crc32(text))

    @classmethod
    def decode(cls, stored: bytes) -> Self:
        """Raises ValueError if `stored` is damaged."""
        generation, base, _ = stored.split()
        origin = cls(int(generation), int(base))
        if origin.encode() != stored:
            raise ValueError("the checksum is wrong")
        return origin


def load_origin(node_dir: Path) -> Origin:
    """A lost or damaged copy reads as the oldest generation, which never overrules another node."""
    try:
        return Origin.decode((node_dir / _ORIGIN_FILE).read_bytes())
    except (FileNotFoundError, ValueError):
        return Origin()


def declare_origin(node_dir: Path, archived: int) -> None:
    """Makes this stopped node's archive, which reaches position `archived`, the start of a new log."""
    # The clock outranks generations that this folder, being empty or old, never heard of.
    generation = max(load_origin(node_dir).generation + 1, int(time.time()))
    set_aside(node_dir, ETCD_FOLDER, EMBEDDED_LOG_FILE)
    write_durably(node_dir / _ORIGIN_FILE, Origin(generation, archived).encode())


def adopt_origin(node_dir: Path, origin: Origin) -> None:
    """Puts aside all that this node holds of an earlier generation."""
    set_aside(node_dir, ETCD_FOLDER, EMBEDDED_LOG_FILE, ARCHIVE_FILE)
    write_durably(node_dir / _ORIGIN_FILE, origin.encode())


def where_set_aside(node_dir: Path, name: str) -> Path:
    """Returns where `set_aside` puts a file."""
    return node_dir / _ASIDE_FOLDER / name / name


def set_aside(node_dir: Path, *names: str) -> None:
    """Moves files or folders, with their journals, out of use. Only the last copy of each name is kept."""
    aside = node_dir / _ASIDE_FOLDER
    for name in names:
        if paths := list(node_dir.glob(f"{name}*")):
            shutil.rmtree(aside / name, ignore_errors=True)
            (aside / name).mkdir(parents=True)
            for path in paths:
                path.rename(aside / name / path.name)
            sync_path(aside / name)
            sync_path(aside)
    sync_path(node_dir)


def write_durably(path: Path, content: bytes) -> None:
    """Replaces a file whole or not at all. Only its owner can read it."""
    partial = path.with_name(f".{path.name}.partial")
    with open(partial, "wb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
    partial.replace(path)
    sync_path(path.parent)
