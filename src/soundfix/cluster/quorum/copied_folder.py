"""Tells a replica's etcd folder that was put back from a copy of its files, and so may be old.

The kernel sets a file's time of last change, and no tool that copies files can keep it. So one file holds
that time of another. A snapshot of a whole disk keeps both, and cannot be told from the disk itself.
"""

from pathlib import Path

from soundfix.cluster.files.origin import write_durably

_WITNESS_FILE = "witness"
_TIME_FILE = "witness-time"


def note_current(folder: Path) -> None:
    """Record that the folder, as it lies here, has caught up with a majority."""
    if not (folder / _TIME_FILE).exists() or is_copy(folder):
        write_durably(folder / _WITNESS_FILE, b"")
        write_durably(folder / _TIME_FILE, _changed_ns(folder))


def note_old(folder: Path) -> None:
    """Have a folder that is known to be old count as a copy, until it has caught up."""
    if not is_copy(folder):
        write_durably(folder / _WITNESS_FILE, b"")
        write_durably(folder / _TIME_FILE, b"0")


def is_copy(folder: Path) -> bool:
    """Return whether the folder's files have been copied since it last caught up."""
    try:
        return (folder / _TIME_FILE).read_bytes() != _changed_ns(folder)
    except FileNotFoundError:
        return False


def _changed_ns(folder: Path) -> bytes:
    return b"%d" % (folder / _WITNESS_FILE).stat().st_ctime_ns
