"""A node's heavy jobs on its archive, each of which gets a process once it is worth one.

The *historian* searches, the *archivist* writes, the *sealer* makes the files of complete segments, two
*readers* look up repeats and epochs, and the *replayer* reads the feed for clients that are far behind. See
`offloading.py`. Whatever a process had in hand when it was lost is done again, and that must be harmless.
"""

import functools
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

from soundfix.cluster.serving.offloading import Offloaded, Terms
from soundfix.feed.packed.lines import warm_up_reading
from soundfix.store.archive.reader import Archive
from soundfix.store.archive.writer import ArchiveWriter, write_segment_file
from soundfix.store.schema.blocks import ArchiveDamaged
from soundfix.store.schema.state import Changes
from soundfix.store.segments.ground import Cells
from soundfix.store.segments.sealing import Sealed

CLIENT_PATIENCE_S = 3.0
"""How long a client's read waits for one segment to be fetched. It then gets 503."""
EARLY_HELPERS_ARRAYS = 30_000
"""With more arrays than this, those that a peak needs start at once."""

# These three come after live reports, and before the backfill.
_HISTORIAN = Terms(worth_s=0.25, free_cores=0.0, niceness=5)
_REPLAYER = Terms(worth_s=0.25, free_cores=0.01, niceness=5)
_SEALER = Terms(worth_s=2.0, free_cores=0.012, niceness=5)
# Writing takes this share at about 20,000 reports a second. A process saves no CPU time, but on a full
# machine a thread may lose its processor while it has Python's lock, and the event loop then waits too.
# It is looked at often, since a node stops serving if one write takes 5 s.
_ARCHIVIST = Terms(worth_s=1.0, free_cores=0.035, niceness=0, look_every_s=0.2)
_READER = Terms(worth_s=1.0, free_cores=0.035, niceness=0)

_Result = TypeVar("_Result")


def _open(path: Path, terms: Terms) -> Offloaded[Archive]:
    return Offloaded(functools.partial(Archive, path, CLIENT_PATIENCE_S), terms)


def open_reader(path: Path, is_slow: bool) -> Offloaded[Archive]:
    """Return the connection for short reads, or for those that are seldom waited for."""
    return _open(path, _READER._replace(niceness=_HISTORIAN.niceness) if is_slow else _READER)


def open_historian(path: Path) -> Offloaded[Archive]:
    """Return the connection for searches."""
    return _open(path, _HISTORIAN)


def open_replayer(path: Path) -> Offloaded[Archive]:
    """Return the connection for the feed's past."""
    return _open(path, _REPLAYER)


def open_sealer(path: Path) -> Offloaded[Archive]:
    """Return the connection for chores."""
    return _open(path, _SEALER)


def open_writer(path: Path, has_peers: bool) -> Offloaded[ArchiveWriter]:
    """Return the archive's one writer."""
    return Offloaded(functools.partial(ArchiveWriter, path, has_peers=has_peers), _ARCHIVIST, warm_up_reading)


def in_snapshot(archive: Archive, work: Callable[..., _Result], arguments: tuple[Any, ...]) -> _Result:
    """Return `work(archive, *arguments)`, on one moment of the archive."""
    with archive.snapshot():
        return work(archive, *arguments)


def write_once(writer: ArchiveWriter, changes: Changes, cells: Cells | None) -> None:
    """Store changes that move the position on, unless an archivist that was then lost has stored them."""
    if writer.position() < changes.state.position:
        writer.sort_by(cells)
        writer.write(changes)


def seal_next(archive: Archive, damaged: set[int]) -> tuple[Sealed | ArchiveDamaged | None, set[int]]:
    """Do `write_segment_file`. Return its result or the damage that it met, and the set as it leaves it."""
    try:
        return write_segment_file(archive, damaged), damaged
    except ArchiveDamaged as damage:
        return damage, damaged
