"""Moves the frozen tables of formats 1 and 2 into segments, a little at a time and the newest rows first."""

import numpy as np

from soundfix.feed.packed.packing import JsonLine, keep_json
from soundfix.model.report import REPORT
from soundfix.store.schema.blocks import join, unseal, verify
from soundfix.store.schema.mirrors import add_mirrors
from soundfix.store.segments.directory import END
from soundfix.store.segments.epochs import add_epoch
from soundfix.store.segments.frozen import FROZEN_TABLES, OLD_CHUNK_REPORTS, Frozen
from soundfix.store.segments.lines import CHUNK_INDEX, add_lines, index_rows, unlist
from soundfix.store.segments.reports import add_reports
from soundfix.store.segments.writer import BlockWriter

# Each of these takes some tens of milliseconds, for which new reports wait to be archived.
_STEP_REPORTS = 8 * OLD_CHUNK_REPORTS
_STEP_EPOCHS = 8
_STEP_DELETED_REPORTS = 256 * OLD_CHUNK_REPORTS


class Conversion:
    """Each step is in the caller's transaction, so a row is always in exactly one of the two places."""

    def __init__(self, writer: BlockWriter) -> None:
        self._writer, self._frozen = writer, Frozen(writer.reader)
        self._db = writer.reader.db
        self._epochs_below = END

    def delete_reports(self, kept_id: int) -> bool:
        """Delete a few of the chunks that lie wholly below an id, and return whether there were any."""
        ids = self._frozen.numbers("reports")
        stop_id = ids.stop if ids.stop <= kept_id else kept_id - kept_id % OLD_CHUNK_REPORTS
        self._db.select(
            "DELETE FROM reports WHERE first < ?", min(stop_id, ids.start + _STEP_DELETED_REPORTS)
        )
        return ids.start < stop_id

    def step(self, kept_id: int, has_lost_lines: bool) -> None:
        """Move some rows, or drop the tables if they are empty. Reports below `kept_id` are deleted."""
        if not any(
            [
                self.delete_reports(kept_id) or self._move_reports(),
                self._move_lines(has_lost_lines),
                self._move_epochs(),
            ]
        ):
            for table in FROZEN_TABLES:
                self._db.select(f"DROP TABLE IF EXISTS {table}")
            add_mirrors(self._db)

    def _move_reports(self) -> bool:
        if ids := self._frozen.numbers("reports"):
            first = ids[-1] - ids[-1] % _STEP_REPORTS
            add_reports(self._writer, join(list(self._frozen.reports_between(first, ids.stop)), REPORT))
            self._db.select("DELETE FROM reports WHERE first >= ?", first)
        return bool(ids)

    def _move_lines(self, has_lost_lines: bool) -> bool:
        if cursors := self._frozen.numbers("lines"):
            start, runs = cursors[-1] - cursors[-1] % CHUNK_INDEX, list[tuple[int, list[JsonLine]]]()
            for first, block in self._frozen.blocks("lines", start, cursors.stop):
                if not runs or first != runs[-1][0] + len(runs[-1][1]):
                    runs.append((first, []))
                runs[-1][1].extend(unseal(block, list[JsonLine]))
            for _, stored in runs:
                index = index_rows(lines := keep_json(stored))
                # A salvage took out of `events` those whose newest line was lost.
                if has_lost_lines:
                    listed = list(self._frozen.last_cursors(index["event"]))
                    unlist(index, ~np.isin(index["event"], listed))
                add_lines(self._writer, lines, index)
            self._db.select("DELETE FROM lines WHERE first >= ?", start)
            self._db.select("DELETE FROM events WHERE id >= ?", start)
        return bool(cursors)

    def _move_epochs(self) -> bool:
        sql = """SELECT epoch, published_s, block FROM epochs WHERE epoch < ? AND length(block)
            ORDER BY epoch DESC LIMIT ?"""
        rows = self._db.select(sql, self._epochs_below, _STEP_EPOCHS)
        # This step may yet be rolled back, so only what earlier ones have moved is passed over from now on.
        self._epochs_below = rows[0][0] + 1 if rows else 0
        for epoch, published_s, block in rows:
            verify(block)
            add_epoch(self._writer, epoch, block, published_s or 0.0)
            self._db.select("UPDATE epochs SET block = x'' WHERE epoch = ?", epoch)
        return bool(rows)
