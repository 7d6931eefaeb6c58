"""Reports as blocks.

A site that brings few reports in a write keeps them in order of id, in chunks. One that brings many sorts
each write's by ground, into tiles, so that a reader of some arrays unpacks only their tiles.

Clocks that start at 1970 give the same times in every boot, so a time alone would find a share of all
history. Where many reports came long after their times, a sealed segment also indexes them by array and boot.
"""

import math
from collections.abc import Callable, Iterator

import numpy as np

from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.report import HEARTBEAT_KIND, REPORT
from soundfix.model.tables import recast, widened
from soundfix.store.schema.blocks import Columns, join, pack_table, seal, unpack_table, unseal
from soundfix.store.segments.directory import (
    DAY_S,
    Column,
    Directory,
    NewBlock,
    Role,
    Series,
    Unit,
    cover,
    digest_of,
    hashes_of,
    one_range,
    runs_of,
)
from soundfix.store.segments.ground import Cells, cell_of
from soundfix.store.segments.planes import outermost, pack_quickly, tile_order
from soundfix.store.segments.reader import BlockReader, Segment, Test
from soundfix.store.segments.writer import BlockWriter, Chunking

CHUNK_REPORTS = 4096
"""Long enough to compress well, and short enough to unpack in under a millisecond."""
SEGMENT_REPORTS = 2**21
"""That is about 40 MB, which another node can fetch while a client waits."""
TIME_GRAIN_S = 16.0
"""A gap in a block's times that is shorter than this is not worth a range."""
MOST_BLOCK_RANGES = 64
"""A block's ranges of one column then take 5% of its size at the most."""

_MOST_SORTED = 32 * CHUNK_REPORTS  # A read of one report by its id unpacks all that were sorted with it.
# The next three are part of the format.
_LATE_S = 3600.0  # A report is late if it was received so long after its time.
_PERIOD_S = 1024.0  # The index of late reports tells their times apart to this.
_LEAST_LATE_SHARE = 1 / 16  # Fewer late reports than this in a block are found well enough by their times.

_PACKED_REPORT = np.dtype(REPORT.descr)
_LATE_KEY = np.dtype([("key", "u8"), ("first", "i8"), ("stop", "i8")])


def unpack_reports(block: bytes) -> Table:
    """Return a block's `REPORT` rows."""
    return _as_reports(unpack_table(block))


def _as_reports(rows: Table) -> Table:
    return rows.view(REPORT) if rows.dtype == _PACKED_REPORT else recast(rows, REPORT)


class Picker:
    """Unpacks only some arrays' reports, and a reader keeps only those.

    On a large site they are a tenth of the tiles that have any, and making rows is half of a tile's cost.
    """

    def __init__(self, is_wanted: Mask | None = None) -> None:
        """`is_wanted` is by array, and its last entry is False and stands for all further ones."""
        self._is_wanted = np.zeros(1, np.bool_) if is_wanted is None else is_wanted

    def covering(self, arrays: Ints) -> "Picker":
        """Return one that picks these arrays too. Readers ask again and again for parts of one ground."""
        if self._is_wanted.take(arrays, mode="clip").all():
            return self
        is_wanted = widened(self._is_wanted, max(len(self._is_wanted), int(arrays.max()) + 2))
        is_wanted[arrays] = True
        return Picker(is_wanted)

    def __call__(self, block: bytes) -> Table:
        columns = Columns(block)
        is_picked = self._is_wanted.take(columns.column("array"), mode="clip")
        return _as_reports(columns.rows(np.flatnonzero(is_picked)))


def lost_rows(ids: Ints, received_s: float | Floats) -> Table:
    """Return rows that only keep the ids of reports that were lost or deleted. See `is_lost`."""
    rows = np.zeros(len(ids), REPORT)
    rows["id"], rows["received_s"] = ids, received_s
    rows["seq"], rows["kind"], rows["array_time_s"] = -1, HEARTBEAT_KIND, np.nan
    return rows


def add_reports(writer: BlockWriter, reports: Table, cells: Cells | None = None) -> None:
    """Add reports with consecutive ids. With no `cells`, none are sorted by ground."""
    # A running site's receipts never fall, so the two ends mostly show that all are of one segment.
    is_whole = cells is not None and len(reports) and not np.ptp(_segment_numbers(reports.take([0, -1])))
    for start, stop in [(0, len(reports))] if is_whole else runs_of(_segment_numbers(reports)):
        rows = reports[start:stop]
        segment = int(_segment_numbers(rows[:1])[0])
        if cells is None or len(rows) < 2 * CHUNK_REPORTS:
            writer.extend(_CHUNKS, segment, int(rows["id"][0]), rows)
            continue
        own_cells = _cells_of_segment(writer, segment, int(rows["id"][0]), cells)
        for part in np.array_split(rows, math.ceil(len(rows) / _MOST_SORTED)):
            writer.add(Series.REPORTS, segment, list(_tiles(part, own_cells)))


def _segment_numbers(reports: Table) -> Ints:
    return np.asarray((reports["received_s"] / DAY_S).astype(np.int64) + reports["id"] // SEGMENT_REPORTS)


def _cells_of_segment(writer: BlockWriter, segment: int, first_id: int, newest: Cells) -> Cells:
    """All of a segment's tiles go by the cells that its first one did, and it keeps those."""
    stored = writer.reader.open_segment(Series.REPORTS)
    directory = stored.directory
    for unit in directory.chosen(directory.of_role(Role.GROUND) & (directory.units["low"] == segment)):
        return writer.reader.table(stored, unit, _unpack_cells)
    writer.add(
        Series.REPORTS, segment, [NewBlock(Role.GROUND, first_id, first_id, seal(newest.tobytes()), {})]
    )
    return newest


def _unpack_cells(block: bytes) -> Cells:
    return np.frombuffer(unseal(block, bytes), np.uint8)


def _tiles(reports: Table, cells: Cells) -> Iterator[NewBlock]:
    first, order, start = int(reports["id"][0]), np.empty(len(reports), np.int64), 0
    bounds = np.empty((math.ceil(len(reports) / CHUNK_REPORTS), 3), np.int64)
    tile_order(cell_of(cells, reports["array"]), order, bounds)
    for stop, lowest, highest in bounds.tolist():
        block, start = _pack(first, reports.take(order[start:stop])), stop
        ranges = {**block.ranges, Column.CELL: one_range(lowest, highest)}
        yield block._replace(role=Role.TILE, stop=first + len(reports), ranges=ranges)


def _pack(first: int, rows: Table) -> NewBlock:
    received_s, times_s = rows["received_s"].copy(), rows["array_time_s"].copy()
    late = received_s > times_s + _LATE_S
    late &= np.count_nonzero(late) >= _LEAST_LATE_SHARE * len(rows)
    ranges = {Column.STORED_S: one_range(received_s[0], received_s[-1])}
    ranges[Column.ARRAY] = one_range(0, rows["array"].max())
    grain_s = max(TIME_GRAIN_S, received_s[-1] - received_s[0])
    # A lost report has no time.
    for column, chosen in ((Column.ARRAY_TIME_S, ~late & ~np.isnan(times_s)), (Column.LATE_TIME_S, late)):
        ranges[column] = cover(
            own_s := outermost(times_s[chosen], grain_s), own_s, grain_s, MOST_BLOCK_RANGES
        )
    data, digest = (
        pack_quickly(rows, rising=("id", "received_s")),
        digest_of(received_s, times_s, rows["sender"] < 0),
    )
    return NewBlock(Role.ROWS, first, first + len(rows), data, ranges, digest)


_CHUNKS = Chunking(
    Series.REPORTS,
    Role.ROWS,
    CHUNK_REPORTS,
    _pack,
    lambda block, rows: join([unpack_reports(block), rows], REPORT),
)


def index_of_late(segment: Segment) -> list[NewBlock]:
    """Return the block that says between which ids each array's late reports of a boot and a period are."""
    directory, parts = segment.directory, []
    for unit in (units := directory.chosen(directory.meeting(Column.LATE_TIME_S, [-np.inf], [np.inf]))):
        parts.append(part := np.zeros(len(keys := _late_keys_in(segment.read(unit))), _LATE_KEY))
        part["key"], part["first"], part["stop"] = keys, unit.first, unit.stop
    if not parts:
        return []
    rows = join(parts, _LATE_KEY)
    rows = rows.take(np.argsort(rows["key"], kind="stable"))
    index = rows.take(starts := np.unique(rows["key"], return_index=True)[1])
    index["stop"] = np.maximum.reduceat(rows["stop"], starts)
    return [NewBlock(Role.INDEX, units[0].first, units[0].first, pack_table(index), {})]


def _keys_of(reports: Table) -> Table:
    periods = (reports["array_time_s"] // _PERIOD_S).astype(np.int64)
    return np.unique(hashes_of(reports["array"], reports["boot"], periods) >> np.uint64(32))


def _late_keys_in(block: bytes) -> Table:
    rows = unpack_reports(block)
    return _keys_of(rows.compress(rows["received_s"] > rows["array_time_s"] + _LATE_S))


def _time_keys(arrays: Ints, times_s: Floats) -> Table:
    """A reader can keep 20 times as many of these as of tiles, and resends come many at a time."""
    # Adding zero makes the bits of -0.0 those of 0.0, which equals it.
    return np.sort(hashes_of(arrays.astype(np.int64), times_s + 0.0).astype(np.uint32))


def _time_keys_in(tile: bytes) -> Table:
    return _time_keys(*map(Columns(tile).column, ("array", "array_time_s")))


def read_blocks(
    reader: BlockReader,
    test: Test,
    narrow: Callable[[Segment, Mask], Mask] = lambda _, passed: passed,
    unpack: Callable[[bytes], Table] = unpack_reports,
) -> Iterator[Table]:
    """Yield the reports of each block that passes a test, and that `narrow` then leaves. Ids rise in each."""
    for segment in reader.segments(Series.REPORTS, test):
        directory = segment.directory
        if (passed := test(directory) & (directory.units["role"] <= Role.TILE)).any():
            for unit in directory.chosen(narrow(segment, passed)):
                yield reader.table(segment, unit, unpack)


def in_order_of_id(parts: list[Table]) -> Table:
    """Join tables in each of which the ids rise. Only the tiles of one write overlap, and need sorting."""
    groups, last_id = list[list[Table]](), -1
    for rows in sorted(filter(len, parts), key=lambda rows: rows["id"][0]):
        if rows["id"][0] > last_id:
            groups.append([])
        groups[-1].append(rows)
        last_id = max(last_id, rows["id"][-1])
    joined, start = join([rows for group in groups for rows in group], REPORT), 0
    for group in groups:
        rows = joined[start : (start := start + sum(map(len, group)))]
        if len(group) > 1:
            rows.view(np.uint8)[:] = rows.take(np.argsort(rows["id"])).view(np.uint8)
    return joined


def with_arrays(reader: BlockReader, arrays: Ints) -> Callable[[Segment, Mask], Mask]:
    """Return what narrows blocks to those that can have a report of these arrays."""

    def narrow(segment: Segment, passed: Mask) -> Mask:
        directory = segment.directory
        wanted = directory.of_role(Role.ROWS)
        for unit in directory.chosen(directory.of_role(Role.GROUND)):
            cells = np.unique(cell_of(reader.table(segment, unit, _unpack_cells), arrays))
            wanted |= (directory.units["low"] == unit.segment) & directory.meeting(Column.CELL, cells, cells)
        return wanted & passed

    return narrow


def showing_times(lows_s: Floats, highs_s: Floats, directory: Directory) -> Mask:
    """Return which units may have an `array_time_s` in any of these ranges."""
    on_time, late = (
        directory.meeting(each, lows_s, highs_s) for each in (Column.ARRAY_TIME_S, Column.LATE_TIME_S)
    )
    return np.asarray(on_time | late)


def read_possible_originals(reader: BlockReader, reports: Table) -> Iterator[Table]:
    """Yield each block that may have a report which one of these repeats."""
    times_s, keys = np.unique(reports["array_time_s"]), _keys_of(reports)
    on_their_ground = with_arrays(reader, reports["array"])
    time_keys = _time_keys(reports["array"], reports["array_time_s"])

    def narrow(segment: Segment, passed: Mask) -> Mask:
        directory, passed = segment.directory, on_their_ground(segment, passed)
        wanted = directory.meeting(Column.ARRAY_TIME_S, times_s, times_s) & passed
        # The clocks of a tile's many arrays differ, so its ranges hold far more times than it has.
        for row in np.flatnonzero(wanted & directory.of_role(Role.TILE)).tolist():
            own = reader.keys(segment, Unit._make(directory.units[row].item()), _time_keys_in)
            wanted[row] = (own.take(own.searchsorted(time_keys), mode="clip") == time_keys).any()
        for unit in directory.chosen(directory.of_role(Role.INDEX)):
            index = reader.table(segment, unit, unpack_table)
            for _, first, stop in index[np.isin(index["key"], keys)].tolist():
                wanted |= directory.between(first, stop)
            return np.asarray(wanted & passed)
        # Open blocks have no index yet, so each reader works out their keys once.
        for unit in directory.chosen(
            passed & ~wanted & directory.meeting(Column.LATE_TIME_S, times_s, times_s)
        ):
            if np.isin(keys, reader.keys(segment, unit, _late_keys_in)).any():
                wanted |= directory.units["place"] == unit.place
        return wanted

    return read_blocks(reader, lambda directory: showing_times(times_s, times_s, directory), narrow)


def first_id_since(reader: BlockReader, received_s: float, stop_id: int) -> int:
    """Return the id of the first report received at or after this time; `stop_id` if none before it."""

    def earliest(directory: Directory) -> Mask:
        passed = directory.meeting(Column.STORED_S, [received_s], [np.inf])
        firsts = directory.units["first"]
        return np.asarray(passed & (firsts == firsts[passed].min(initial=stop_id)))

    found = (rows["id"][rows["received_s"] >= received_s][0] for rows in read_blocks(reader, earliest))
    return int(min([stop_id, *found]))
