"""Carries a cell's committed reports and notes to the neighbours that need them.

The reader's leader pulls, and commits what it gets together with how far it has pulled. The ledger voids a
record that does not begin where the last one ended, so each report and note arrives once and in order.
"""

import asyncio
import contextlib
import time
from dataclasses import dataclass, field
from typing import NoReturn

import msgspec
import numpy as np

from soundfix.cluster.cells.client import CellClient
from soundfix.cluster.errors import Overloaded, Unavailable
from soundfix.cluster.service import Service
from soundfix.cluster.serving.calls import Call
from soundfix.model.arrays import Mask, Table
from soundfix.model.report import Names, Roster
from soundfix.site.history import Note
from soundfix.store.archive import Archive
from soundfix.store.cells import GROUND_KEY, ROOT, ground_of
from soundfix.store.records import Pulled, Reports, pack_reports

_WAIT_S = 0.25  # a pull with nothing to bring returns after this long
_RETRY_S = 0.05
_LOOK_EVERY_S = 0.1
# A first pull begins this far back, so that it has the whole of every sound that is still open.
_FIRST_PULL_S = 5.0
# These keep a record far below the log's limit, and the event loop's turn short.
_MOST_SCANNED, _MOST_REPORTS, _MOST_NOTES = 16_384, 2000, 500


class Margin(msgspec.Struct, array_like=True):
    """What a pull brings."""

    until: tuple[int, int]
    """The next report's id and the next note's number, in the source."""
    reports: Reports | None
    home_ids: bytes
    notes: list[Note]


class Pull(Call[Margin | None]):
    """The reply is None if the replica must first be told the arrays."""

    patience_s = _WAIT_S + Call.patience_s
    reader: int
    version: int
    """Of the reader's ground."""
    arrays: list[str] | None
    since: tuple[int, int] | None


@dataclass(slots=True)
class _Wanted:
    version: int
    names: frozenset[str]
    mask: Mask = field(default_factory=lambda: np.zeros(0, np.bool_))


class MarginSource:
    """Answers pulls, on any replica."""

    def __init__(self, service: Service) -> None:
        self._service, self._ledger = service, service.replica.ledger
        self._wanted: dict[int, _Wanted] = {}
        self._news = asyncio.Event()
        service.calls.add(Pull, self._answer)
        service.replica.after_entry.append(self._stir)
        service.on_cut.append(self._stir)

    def _stir(self) -> None:
        self._news.set()
        self._news.clear()

    async def _answer(self, pull: Pull) -> Margin | None:
        if pull.arrays is not None:
            self._wanted[pull.reader] = _Wanted(pull.version, frozenset(pull.arrays))
        wanted = self._wanted.get(pull.reader)
        if wanted is None or wanted.version != pull.version:
            return None
        margin = Margin(pull.since or (await self._first_id(), 0), None, b"", [])
        deadline_s, state = time.monotonic() + _WAIT_S, self._ledger.state
        while True:
            margin = await self._gather(pull.reader, wanted, *margin.until)
            if margin.reports or margin.notes or margin.until[0] < state.next_report_id:
                return margin
            try:
                async with asyncio.timeout(deadline_s - time.monotonic()):
                    await self._news.wait()
            except TimeoutError:
                return margin

    async def _first_id(self) -> int:
        archiver, since_s = self._service.replica.archiver, self._service.now_s() - _FIRST_PULL_S
        return await archiver.read(Archive.first_id_since, since_s, archiver.stored.next_report_id)

    async def _gather(self, reader: int, wanted: _Wanted, first_id: int, first_note: int) -> Margin:
        # The notes are chosen first, since each must come after the reports that it names.
        notes, next_note = await self._notes(reader, first_note)
        next_id = self._ledger.state.next_report_id
        stop_id = max(first_id, min(next_id, first_id + _MOST_SCANNED))
        rows = await self._rows(first_id, stop_id)
        if len(rows):
            rows = rows[self._mask(wanted)[rows["array"]] & (rows["home"] == 0)]
        if len(rows) > _MOST_REPORTS:
            rows, stop_id = rows[:_MOST_REPORTS], int(rows["id"][_MOST_REPORTS])
        if stop_id < next_id:
            notes, next_note = [], first_note
        packed = _pack(rows, self._ledger.roster) if len(rows) else None
        return Margin((stop_id, next_note), packed, rows["id"].astype("<i8").tobytes(), notes)

    async def _rows(self, first_id: int, stop_id: int) -> Table:
        recent = self._ledger.reports
        if first_id >= recent.first_id:
            return recent.by_id(first_id, stop_id)
        await self._service.replica.archiver.flush()
        return await self._service.replica.archiver.read(Archive.reports_by_id, first_id, stop_id)

    async def _notes(self, reader: int, first: int) -> tuple[list[Note], int]:
        """Return the reader's next notes, as far as the first that must wait for a cut."""
        found = self._ledger.sent_notes.since(reader, first, _MOST_NOTES)
        if found is None:
            await self._service.replica.archiver.flush()
            found = await self._service.replica.archiver.read(Archive.notes, reader, first, _MOST_NOTES)
        waiting = (row for row, note in enumerate(found) if note.after_cursor > self._service.cut_cursor)
        notes = [Note(self._service.cell, note.body) for note in found[: next(waiting, len(found))]]
        return notes, first + len(notes)

    def _mask(self, wanted: _Wanted) -> Mask:
        """An array with no place may stand on any cell's ground, so each gets the root's."""
        names = self._ledger.roster.arrays.names
        if new := names[len(wanted.mask) :]:
            wanted.mask = np.append(wanted.mask, [name in wanted.names for name in new])
        return wanted.mask | self._service.census.to_place() if self._service.cell == ROOT else wanted.mask


def _pack(rows: Table, roster: Roster) -> Reports:
    """Return the rows as a record, with only their own names."""
    rows, names = rows.copy(), {}
    for column, known in (("array", roster.arrays), ("kind", roster.kinds), ("sender", roster.senders)):
        used, rows[column] = np.unique(rows[column], return_inverse=True)
        names[column] = Names(known.names[number] for number in used)
    record = pack_reports(rows, Roster(names["array"], names["kind"], names["sender"]), 0.0, 0)
    record.senders = record.senders or [(names["sender"].names[0], len(rows))]
    return record


class MarginReader:
    """Pulls from each neighbour, while its node leads the cell."""

    def __init__(self, service: Service, cells: CellClient) -> None:
        self._service, self._cells, self._ledger = service, cells, service.replica.ledger

    async def run(self) -> NoReturn:
        """Work until cancelled."""
        while True:
            version, ground = self._version(), ground_of(self._ledger.settings)
            async with asyncio.TaskGroup() as tasks:
                sources = {ROOT: [], **ground.read} if ground else {}
                pulls = [
                    tasks.create_task(self._keep_pulling(cell, version, arrays))
                    for cell, arrays in sources.items()
                    if cell != self._service.cell
                ]
                while self._version() == version:
                    await asyncio.sleep(_LOOK_EVERY_S)
                for pull in pulls:
                    pull.cancel()

    def _version(self) -> int:
        return self._ledger.setting(GROUND_KEY).version

    async def _keep_pulling(self, cell: int, version: int, arrays: list[str]) -> NoReturn:
        while True:
            with contextlib.suppress(Unavailable, Overloaded):
                await self._pull(cell, version, arrays)
            await asyncio.sleep(_RETRY_S)

    async def _pull(self, cell: int, version: int, arrays: list[str]) -> None:
        """Go on from what is committed, until a record is void."""
        since = committed = self._ledger.state.pulled.get(cell)
        must_tell = False
        while True:
            pull = Pull(self._service.cell, version, arrays if must_tell else None, since)
            margin = await self._cells.ask(cell, pull)
            must_tell = margin is None
            if margin is None:
                continue
            since = margin.until
            if margin.reports or margin.notes or committed is None:
                record = margin.reports or Reports(0.0, 0, [], [], b"")
                record.pulled = Pulled(cell, committed, since, margin.home_ids, margin.notes)
                if not await self._service.store_pulled(record):
                    return
                committed = since
