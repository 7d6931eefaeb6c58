"""Checks an archive for damage. Every call blocks.

A *partial* check is for a node of several, which may lack segments and mends them one by one. It leaves the
segments' files out.
"""

import contextlib
import functools
import os
import sqlite3
from collections.abc import Iterable, Iterator
from pathlib import Path

import numpy as np

from soundfix.store.archive.reader import Archive
from soundfix.store.archive.writer import FIRST_SCHEMA, LATER_TABLES
from soundfix.store.database import connect, error_code, may_pass, naming_damage
from soundfix.store.schema.blocks import ArchiveDamaged, OldBlockDamaged, verify
from soundfix.store.segments.directory import Series, cover
from soundfix.store.segments.files import verify_segment
from soundfix.store.segments.frozen import FROZEN_SCHEMA, has_frozen_tables
from soundfix.store.segments.reports import CHUNK_REPORTS
from soundfix.store.segments.sealing import catalogue_of

# An archive up to this size is read whole at start-up, in about a second. In a larger one, damage
# to old history is found when that is next read, or by the node's daily check.
_SMALL_BYTES = 128 * 2**20
_COLUMNS = """
SELECT m.name, c.cid, c.name, c.pk FROM sqlite_master AS m, pragma_table_info(m.name) AS c
UNION SELECT m.name, c.seqno, c.name, c.cid FROM sqlite_master AS m, pragma_index_info(m.name) AS c
"""


def check_archive(path: Path, *, whole: bool = False, partial: bool = False) -> int:
    """Return the archive's position, or raise `ArchiveDamaged`. Unless `whole`, it takes bounded time."""
    position = _check_own_file(path, whole, partial)
    if not partial and (damage := find_lost_segment(path, whole=whole)):
        raise damage
    return position


def find_lost_segment(path: Path, *, whole: bool = False) -> OldBlockDamaged | None:
    """Return the damage of a segment that is past rebuilding. Unless `whole`, a large archive is not read."""
    with _blaming_the_file(), contextlib.closing(Archive(path, patience_s=0)) as archive:
        with archive.snapshot():
            names = catalogue_of(archive.blocks) if whole or archive_bytes(archive) <= _SMALL_BYTES else {}
        # This can take hours, for which a snapshot would keep the write-ahead file growing.
        return next((damage for _, damage in damaged_segments(archive, names)), None)


def _check_own_file(path: Path, whole: bool, partial: bool) -> int:
    """Unless `partial`, this includes the newest segments, without which no node can start."""
    with _blaming_the_file(), contextlib.closing(Archive(path, patience_s=0)) as archive, archive.snapshot():
        _check_schema(archive)
        position = archive.state().position
        archive.roster()
        archive.settings()
        with contextlib.suppress(*[OldBlockDamaged] * partial):
            read_newest(archive)
        if whole or path.stat().st_size <= _SMALL_BYTES:
            _check_tables(archive)
        return position


def is_sqlite_file_sound(path: Path) -> bool:
    """Return whether all but an archive's segments is sound. `sqlite3.Error` and `OSError` may pass."""
    try:
        check_archive(path, whole=True, partial=True)
    except ArchiveDamaged:
        return False
    return True


def take_over(path: Path, *, whole: bool = False, partial: bool = False) -> int:
    """Like `check_archive`, for a node that is about to write it. `sqlite3.Error` and `OSError` may pass.

    With `whole`, what the write-ahead file holds is first written anew, which makes good a failed sync.
    Without it, older segments are left to `find_lost_segment`, since a node can serve without them.
    """
    with _blaming_the_file(), naming_damage(), contextlib.closing(connect(path)) as db:
        if not all(os.access(each, os.W_OK) for each in (path.parent, *path.parent.glob(f"{path.name}*"))):
            raise PermissionError(f"{path} is read-only")
        try:
            db.executescript("BEGIN IMMEDIATE; ROLLBACK;")
        except sqlite3.OperationalError as error:
            if error_code(error) == sqlite3.SQLITE_READONLY:
                raise ArchiveDamaged("its header forbids writing") from error
            raise
        if whole and db.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchone()[0]:
            raise BlockingIOError("another program is reading it")
    return (
        check_archive(path, whole=True, partial=partial) if whole else _check_own_file(path, whole, partial)
    )


def read_newest(archive: Archive) -> None:
    """Read from each segment that a node needs in order to start."""
    state, (marks_id, _) = archive.state(), archive.marks()
    first_id = min(marks_id, state.least_checked_id)
    archive.reports_by_id(max(0, state.next_report_id - CHUNK_REPORTS), state.next_report_id)
    list(archive.blocks.segments(Series.REPORTS, lambda each: each.between(first_id, state.next_report_id)))
    archive.lines_before(state.cursor + 1)
    archive.lines(np.arange(state.least_seen, state.cursor) + 1)
    archive.districts.site_epoch(state.stored_epoch)
    archive.districts.versions(state.stored_epoch, [0])
    list(
        archive.districts.blocks_behind(
            each.block for chain in state.districts.chains.values() for each in chain
        )
    )


def archive_bytes(archive: Archive) -> int:
    """Return the size of the SQLite file and of all the segments that it lists."""
    with archive.snapshot():
        catalogues = [archive.blocks.directory(series, sealed=True) for series in Series]
        ((own,),) = archive.select("SELECT page_count * page_size FROM pragma_page_count, pragma_page_size")
    return int(own + sum(catalogue.units["size"].sum() for catalogue in catalogues))


def damaged_segments(archive: Archive, names: Iterable[str]) -> Iterator[tuple[str, OldBlockDamaged]]:
    """Yield those of these segments that are damaged or missing, and still in the catalogue."""
    for name in names:
        try:
            archive.blocks.files.use(name, functools.partial(verify_segment, name=name))
        except OldBlockDamaged as damage:
            if archive.blocks.lists(name):
                yield name, damage


@contextlib.contextmanager
def _blaming_the_file() -> Iterator[None]:
    """For fixed statements, which fail on a sound archive only for a passing cause."""
    try:
        yield
    except sqlite3.Error as error:
        if may_pass(error) or error_code(error) == sqlite3.SQLITE_READONLY:
            raise
        raise ArchiveDamaged(str(error)) from error


def _check_schema(archive: Archive) -> None:
    is_upgraded = archive.has("tallies") or archive.has("directories")
    is_frozen = has_frozen_tables(archive) or archive.has("reports")
    if missing := _columns(is_upgraded, is_frozen) - set(archive.select(_COLUMNS)):
        raise ArchiveDamaged(f"the schema of {min(missing)[0]} is wrong")


@functools.cache
def _columns(is_upgraded: bool, is_frozen: bool) -> frozenset[tuple[str, int, str, int]]:
    with contextlib.closing(sqlite3.connect(":memory:")) as db:
        db.executescript(FIRST_SCHEMA + FROZEN_SCHEMA * is_frozen)
        for table in LATER_TABLES * is_upgraded:
            db.execute(f"CREATE {table}")
        return frozenset(db.execute(_COLUMNS))


def _check_tables(archive: Archive) -> None:
    (verdict,) = archive.select("PRAGMA integrity_check(1)")[0]
    if verdict != "ok":
        raise ArchiveDamaged(verdict)
    state, frozen = archive.state(), ["reports", "lines"] * has_frozen_tables(archive)
    no_lines = [(0, state.cursor_base + 1), *((after + 1, last + 1) for after, last in state.holes)]
    _check_unbroken(archive, Series.REPORTS, [(0, archive.horizon().report_id)], state.next_report_id)
    _check_unbroken(archive, Series.LINES, no_lines, state.cursor + 1)
    try:
        for table in [*frozen, "epochs", *["copies"] * archive.has("copies")]:
            for (block,) in archive.scan(f"SELECT block FROM {table} WHERE block != x''"):
                verify(block)
        for table in Series:
            directory, read = archive.blocks.open_segment(table)
            for unit in directory.chosen():
                read(unit)
    except ArchiveDamaged as error:
        raise OldBlockDamaged(f"among the {table}, {error}") from error


def _check_unbroken(archive: Archive, series: Series, absent: list[tuple[int, int]], stop: int) -> None:
    spans = [*absent, (stop, stop)]
    for sealed in (False, True):
        spans += archive.blocks.directory(series, sealed=sealed).units[["first", "stop"]].tolist()
    if has_frozen_tables(archive):
        spans += archive.select(f"SELECT first, first + count FROM {series}")
    firsts, stops = np.array(spans).T
    if cover(firsts, stops, 0, 2).tolist() != [[0, stop]]:
        raise ArchiveDamaged(f"some {series} are missing")
