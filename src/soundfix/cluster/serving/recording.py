"""Makes one record of many requests' reports, and commits it.

All that can be done once for a record is done here, on a table: numbering, quotas, repeats, copies and the
flood gate. A report that might repeat one from long ago is looked up in the archive here, off the event
loop, so that applying its record needs only what is in memory.
"""

import asyncio
import itertools
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator, Sequence

import numpy as np

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.serving.census import Census
from soundfix.cluster.serving.flood_gate import LIVE_S, FloodGate
from soundfix.cluster.serving.lanes import Piece, without
from soundfix.cluster.serving.metrics import Metrics
from soundfix.cluster.serving.quotas import SITE_IS_FULL, QuotaKeeper
from soundfix.cluster.serving.replica import Replica
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.report import Report, Roster
from soundfix.model.tables import joined, rows_of
from soundfix.site.feed.withdrawals import is_reserve
from soundfix.site.storage.repeats import among
from soundfix.store.archive.reader import Archive
from soundfix.store.ledger.machine import Outcome
from soundfix.store.ledger.senders import Sender, over_quota
from soundfix.store.reports.drafts import Draft, pack_copies
from soundfix.store.reports.last_heard import LastHeard
from soundfix.store.reports.plain import PlainReader
from soundfix.store.reports.repeats import COPIED, NEW, REPEAT, UNSURE
from soundfix.store.schema.copies import copies_among, not_in_reserve
from soundfix.store.schema.records import DeviceHints, PackedCopies, Quotas


class _Batch(Draft, ABC):
    """The draft of some requests. It is told of the rows that their record does not simply store."""

    @abstractmethod
    def note_unsure(self, chosen: Mask) -> None:
        """These rows must be looked up in the archive."""

    @abstractmethod
    def note_flooding(self, chosen: Mask) -> None:
        """These rows' arrays must wait."""

    @abstractmethod
    def note_refusals(self, outcome: Outcome) -> None:
        """The ledger has left some rows out."""

    @abstractmethod
    def hints(self, chosen: Mask, heard: LastHeard, are_old: bool) -> DeviceHints | None:
        """Return the news among these rows' hints."""


class PlainBatch(_Batch):
    """The rows of some plain bodies."""

    def __init__(self, rows: Table, counts: Ints, roster: Roster) -> None:
        super().__init__([], [], roster, rows)
        self.counts = counts
        """How many each body has."""
        self._unsettled: Mask | None = None

    def settled(self) -> list[int]:
        """Return the `counts`, with 0 for each body that needs more than its record has done."""
        counts = self.counts if self._unsettled is None else _counts_without(self.counts, self._unsettled)
        return list(counts.tolist())

    def note_unsure(self, chosen: Mask) -> None:
        self._unsettled = chosen if self._unsettled is None else chosen | self._unsettled

    note_flooding = note_unsure

    def note_refusals(self, outcome: Outcome) -> None:
        self._unsettled = np.ones(len(self.rows), np.bool_)

    def hints(self, chosen: Mask, heard: LastHeard, are_old: bool) -> None:
        return None


class _ParsedBatch(_Batch):
    """The draft of some pieces, as the roster stands."""

    def __init__(self, pieces: Sequence[Piece], roster: Roster) -> None:
        self.pieces = pieces
        self.reports: list[Report] = []
        senders: list[str] = []
        for piece in pieces:
            self.reports += piece.reports
            senders += [piece.request.sender.name] * len(piece.reports)
        super().__init__(self.reports, senders, roster)

    def renewed(self, roster: Roster) -> "_ParsedBatch":
        """Return the draft as the roster stands now."""
        return self if self.is_current(roster) else _ParsedBatch(self.pieces, roster)

    def owners(self, chosen: Mask) -> Iterator[tuple[Piece, Report]]:
        """Yield the piece and the report of each chosen row."""
        every = ((piece, report) for piece in self.pieces for report in piece.reports)
        return itertools.compress(every, chosen.tolist())

    def note_unsure(self, chosen: Mask) -> None:
        for piece, report in self.owners(chosen):
            piece.unsure.append(report)

    def note_flooding(self, chosen: Mask) -> None:
        for piece, report in self.owners(chosen):
            piece.request.flooding.add(report.array)

    def note_refusals(self, outcome: Outcome) -> None:
        for piece in self.pieces:
            _refuse(piece, _refused_by_ledger(outcome, piece))

    def hints(self, chosen: Mask, heard: LastHeard, are_old: bool) -> DeviceHints | None:
        sent = itertools.compress(zip(self.arrays, self.reports, strict=True), chosen.tolist())
        return heard.news_in(sent, are_old) or None


class Recorder:
    """One node's."""

    def __init__(
        self, replica: Replica, census: Census, clock: Callable[[], float], metrics: Metrics
    ) -> None:
        self._replica, self._ledger, self._clock = replica, replica.ledger, clock
        self._quotas = QuotaKeeper(census, replica.ledger)
        self._reader = PlainReader(self._ledger.roster, self._ledger.array_names, self._ledger.applier.heard)
        self.gate = FloodGate(replica.ledger.roster.arrays)
        self._turns = {is_backlog: asyncio.Lock() for is_backlog in (False, True)}
        """They keep a lane's records in order, though only some must wait for the archive."""
        self._counts = metrics.reports
        self._counts.update(stored=0, repeated_or_refused=0)

    def read(self, bodies: Sequence[bytes], senders: Sequence[str | None]) -> PlainBatch:
        """Return the draft of the plain bodies, but for any that a quota or a token's limit may bear on."""
        roster = self._ledger.roster
        (rows, counts), num_known = self._reader.read(bodies, senders), len(roster.arrays)
        doubtful = self._quotas.entering(rows, num_known)
        if unproven := self._ledger.applier.permits.unproven(rows, num_known):
            doubtful = np.zeros(len(rows), np.bool_) if doubtful is None else doubtful
            doubtful[unproven] = True
        if doubtful is not None:
            kept = _counts_without(counts, doubtful)
            rows, counts = rows_of(rows, np.flatnonzero(np.repeat(kept, counts))), kept
        return PlainBatch(rows, counts, roster)

    def has_from(self, sender: Sender, reports: Sequence[Report]) -> Mask:
        """Return which of these reports memory shows to be stored as this sender's."""
        ledger = self._ledger
        rows = Draft(reports, [sender.name] * len(reports), ledger.roster).rows
        stored = ledger.reports.repeated_by(rows)
        stored = stored[stored["sender"] == ledger.roster.senders.index.get(sender.name, 0)]
        return np.asarray((ledger.applier.repeats.peek(rows) == REPEAT) | among(rows, stored))

    async def store_plain(self, batch: PlainBatch) -> None:
        """Return once the reports are durable, but for those of the bodies that are not then `settled`."""
        await self._commit(batch, None, None, False)

    async def store(self, pieces: Sequence[Piece], *, looks_up: bool, is_backlog: bool) -> None:
        """Return once the reports are durable, but for those that it notes in their pieces and requests."""
        roster, looked_up = self._ledger.roster, None
        batch = _ParsedBatch(pieces, roster)
        if looks_up:
            async with self._turns[is_backlog]:
                batch = batch.renewed(roster)
                looked_up = await self._look_up(batch.rows, is_backlog)
            batch = batch.renewed(roster)
        if (entering := self._quotas.entering(batch.rows, batch.num_known)) is None:
            await self._commit(batch, None, looked_up, is_backlog)
            return
        names: dict[Sender, dict[str, None]] = {}
        for piece, report in batch.owners(entering):
            names.setdefault(piece.request.sender, {})[report.array] = None
        with self._quotas.admitting(names) as (quotas, refused):
            for piece in pieces:
                if causes := refused.get(piece.request.sender):
                    _refuse(piece, causes)
                    piece.reports = without(piece.reports, causes)
            batch = _ParsedBatch(pieces, roster) if refused else batch
            await self._commit(batch, quotas, looked_up, is_backlog)

    async def _look_up(self, rows: Table, slow: bool) -> tuple[Table, Table] | None:
        """Return the rows that memory cannot settle, and what they repeat of all that is not in memory."""
        archiver, recent = self._replica.archiver, self._ledger.reports
        rows = rows[np.isin(self._ledger.applier.repeats.peek(rows), (UNSURE, COPIED))]
        if not len(rows := rows[~_have_originals(rows, recent.repeated_by(rows))]):
            return None
        stop_id = archiver.stored.next_report_id
        older = await archiver.read(Archive.repeated_by, rows, slow=slow, may_move=True)
        while stop_id < recent.first_id:  # That took so long that later reports have left memory too.
            first_id, stop_id = stop_id, archiver.stored.next_report_id
            wanted = np.unique(rows["array"]), first_id, stop_id
            later = await archiver.read(Archive.reports_of, *wanted, may_move=True)
            older = joined(older, later[among(later, rows)])
        return rows, older

    async def _commit(
        self, batch: _Batch, quotas: Quotas | None, looked_up: tuple[Table, Table] | None, is_backlog: bool
    ) -> None:
        ledger, clock_s, rows = self._ledger, self._clock(), batch.rows
        verdicts = ledger.applier.repeats.peek(rows)
        new, stored, num_settled = verdicts == NEW, None, len(rows)
        if np.count_nonzero(verdicts):
            if np.count_nonzero(verdicts >= UNSURE):
                stored, num_unsure = self._settle(batch, verdicts, looked_up, new)
                num_settled -= num_unsure
            rows = rows_of(rows, np.flatnonzero(new))
        repeats = None if stored is None else rows_of(batch.rows, np.flatnonzero(~new))
        if (
            fit := self.gate.charge(rows, batch.num_known, is_backlog, clock_s, time.monotonic())
        ) is not None:
            charged = new.copy()
            new[charged], rows, num_settled = fit, rows[fit], num_settled - int(np.count_nonzero(~fit))
            batch.note_flooding(charged & ~new)
        record = batch.record(rows, clock_s, ledger.state.next_report_id)
        if repeats is not None and stored is not None:
            record.copies = _copies(repeats, stored, record.received_s)
        kept = rows[:0]
        if len(rows) or record.copies:
            are_old = is_backlog and batch.rows["array_time_s"].max() <= clock_s - LIVE_S
            record.quotas, record.hints = quotas, batch.hints(new, ledger.applier.heard, are_old)
            try:
                outcome = await self._replica.commit(record)
                if outcome.reports is None:
                    raise Unavailable("the reports took too long to reach the log")
                kept = outcome.reports
            finally:
                if len(kept) != len(rows) or record.new_names:
                    self.gate.charge(rows, batch.num_known, is_backlog, clock_s, time.monotonic(), -1)
                    self.gate.charge(kept, len(ledger.roster.arrays), is_backlog, clock_s, time.monotonic())
            if outcome.barred or outcome.over_quota or outcome.refused_arrays:
                batch.note_refusals(outcome)
        self._counts["stored"] += len(kept)
        self._counts["repeated_or_refused"] += num_settled - len(kept)

    def _settle(
        self, batch: _Batch, verdicts: np.ndarray, looked_up: tuple[Table, Table] | None, new: Mask
    ) -> tuple[Table, int]:
        """Return the stored reports that the doubtful rows repeat, and how many rows stay in doubt.

        Those that prove to be new are added to `new`.
        """
        rows, places = batch.rows, np.flatnonzero(verdicts >= UNSURE)
        doubtful = rows_of(rows, places)
        stored = self._ledger.reports.repeated_by(doubtful)
        unsure = np.zeros(len(rows), np.bool_)
        unsure[places] = ~_have_originals(doubtful, stored)
        if looked_up is not None:
            stored, known = joined(looked_up[1], stored), unsure & among(rows, looked_up[0])
            # A repeat of a deleted report cannot be told from a new report of a clock that has gone back.
            new |= known & (verdicts == UNSURE) & ~among(rows, stored)
            unsure &= ~known
        if num_unsure := int(np.count_nonzero(unsure)):
            batch.note_unsure(unsure)
        return stored, num_unsure


def _counts_without(counts: Ints, chosen: Mask) -> Ints:
    """Return how many rows each body has, or 0 if any of them is chosen."""
    kept = counts.copy()
    kept[counts.cumsum().searchsorted(np.flatnonzero(chosen), "right")] = 0
    return kept


def _have_originals(rows: Table, stored: Table) -> Mask:
    return among(rows, rows_of(stored, np.flatnonzero(~is_reserve(stored))))


def _copies(repeats: Table, stored: Table, received_s: float) -> PackedCopies | None:
    places, copies = copies_among(repeats, stored)
    if copies["differs"].any() or is_reserve(stored).any():
        is_first = not_in_reserve(repeats[places], stored)
        places, copies = places[is_first], copies[is_first]
    return pack_copies(rows_of(repeats, places), copies, received_s) if len(places) else None


def _refuse(piece: Piece, causes: dict[str, str]) -> None:
    piece.request.refused |= {
        each.array: causes[each.array] for each in piece.reports if each.array in causes
    }


def _refused_by_ledger(outcome: Outcome, piece: Piece) -> dict[str, str]:
    sender, causes = piece.request.sender, {}
    for array in {report.array for report in piece.reports}:
        if cause := outcome.barred.get((sender.name, array)):
            causes[array] = cause
        elif (sender.name, array) in outcome.over_quota:
            causes[array] = over_quota(sender.max_unplaced)
        elif array in outcome.refused_arrays:
            causes[array] = SITE_IS_FULL
    return causes
