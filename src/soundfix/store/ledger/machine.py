"""The state machine that every node runs over the log. The same records always give the same state.

Whether a record counts is decided here and nowhere else. Invariants:
- A report is stored once, but for its reserves, and ids are dense. `received_s` never falls as the id rises.
- A seat's records count only in their own term and in sequence, so a former holder's are void.
- Cursors rise by one, and neither the epoch nor `published` falls, from each line to the next.
- No guarded record counts after the revocation of the token that it came by. Only a report that another
  history took before that may still be given back.
- The format of the entries that count never falls, so a node of an earlier release changes nothing.
"""

import copy
import struct
import zlib
from collections.abc import Sequence

from msgspec.structs import replace

from soundfix.feed.history import Verdict
from soundfix.feed.packed.lines import NO_LINES, PackedLines
from soundfix.model.arrays import Table
from soundfix.model.location import RegionReason, RegionState
from soundfix.model.name_table import NameTable
from soundfix.model.report import MAX_ARRAYS
from soundfix.store.archive.reader import Archive
from soundfix.store.feed.ledger import FeedLedger
from soundfix.store.ledger.districts import add_district_part
from soundfix.store.ledger.recent import RecentCopies
from soundfix.store.ledger.settings import TEST_SOUNDS_KEY, TIES_KEY, counter_of
from soundfix.store.reports.applier import ReportsApplier, ReportsOutcome
from soundfix.store.schema.records import (
    LEADER,
    PARTS_PLAN_KEY,
    CalibrationPart,
    Claim,
    DistrictPart,
    Feed,
    Fenced,
    GuardedPut,
    PackedReports,
    PartsPlan,
    Placing,
    PlainBeat,
    Put,
    Record,
    Reports,
    Resign,
    Unserved,
    decode_entry,
    format_of,
    needs_guard,
    seat_number,
)
from soundfix.store.schema.state import (
    NOBODY,
    Changes,
    Seat,
    Setting,
    fingerprint,
)
from soundfix.store.schema.versions import (
    ALWAYS_GUARDED_FORMAT,
    DIGEST_FORMAT,
    GUARDED_KEY,
    JUMPING_SETS_FORMAT,
)

_pack_effects = struct.Struct("<7q").pack


class Outcome(ReportsOutcome):
    """What a record did."""

    taken: bool = True
    """False if it was void."""
    lines: PackedLines = NO_LINES
    verdicts: Sequence[Verdict] = ()
    regions: list[RegionState] | None = None
    replaced: Setting | None = None


class Ledger:
    """Goes on from where an archive ends. It only reads the archive; `take_changes` says what to write."""

    def __init__(self, archive: Archive, max_arrays: int = MAX_ARRAYS) -> None:
        self.state = archive.state()
        self.roster = archive.roster()
        self.array_names = NameTable(self.roster.arrays.names)
        """Whoever reads it has it catch up first."""
        self.settings = archive.settings()
        self.feed = FeedLedger(archive, self.state, lambda: self.setting(PARTS_PLAN_KEY).version)
        self._max_arrays = max_arrays
        self._changes = Changes()
        self.applier = ReportsApplier(archive, self.state, self.roster, self.settings, self._store)
        """What applies reports. Others may only ask it."""
        self.reports = self.applier.recent
        self.copies = RecentCopies(archive, self.applier.receipts)
        self.failure: Exception | None = None
        """What left an entry half applied."""

    @property
    def guarded(self) -> bool:
        """Whether the ledger judges tokens. It does not among the entries of a release before 0.5.0."""
        return self.state.format >= ALWAYS_GUARDED_FORMAT or GUARDED_KEY in self.settings

    @property
    def last_heard(self) -> Table:
        """`LastHeard.rows`, one for each array of the roster."""
        return self.applier.heard.rows

    def begin_entry(self, position: int, entry: bytes, *, is_void: bool = False) -> list[Record]:
        """Move on to the log's next entry, and return the records to `apply`."""
        records, state = [] if is_void else decode_entry(entry), self.state
        state.position, state.last_entry = position, fingerprint(position, entry)
        if format_of(entry) < state.format:
            return []
        if format_of(entry) >= ALWAYS_GUARDED_FORMAT:  # Release 0.5.0 mixed the two formats before that.
            state.format = format_of(entry)
        return records

    def apply(self, position: int, record: Record, *, is_void: bool = False) -> Outcome:
        """Apply the next record. Those of one entry share a position, with no `take_changes` between them."""
        assert position >= self.state.position, "records must be applied in order"
        # The first two kinds are nearly all of a large site's records, and `match` is slow to find them.
        if is_void:
            outcome = Outcome(False)
        elif type(record) is PackedReports:
            outcome = self._add_reports(record)
        elif type(record) is Feed:
            outcome = self._add_steps(record) if self._pass_fence(record) else Outcome(False)
        else:
            outcome = self._apply_other(record)
        if outcome.copies is not None:
            self.copies.add(position, outcome.copies)
            self._changes.copies.append(outcome.copies)
        self.state.position = position
        if self.state.format >= DIGEST_FORMAT:
            self._digest(outcome)
        return outcome

    def take_changes(self, *, lends: bool = False) -> Changes:
        """Return everything since the last call. Raises the `failure`, so that no half is stored.

        If it `lends` the reports, they are no copy, and last only until `reports` forgets them.
        """
        if self.failure:
            raise self.failure
        changes, self._changes = self._changes, Changes()
        self.feed.give_changes(changes)
        changes.state = copy.copy(self.state)
        changes.state.seats = {name: copy.copy(seat) for name, seat in self.state.seats.items()}
        self.applier.take_changes(changes, lends)
        return changes

    def setting(self, key: str) -> Setting:
        """Return a setting, which has version 0 if it was never written."""
        return self.settings.get(key) or Setting(key)

    def next_version(self, key: str) -> int:
        """Return the version that a setting's next write gives it.

        Clients see those of ties and test sounds, so these pass any that a restore may have lost.
        """
        jumps = key in (TIES_KEY, TEST_SOUNDS_KEY) and self.state.format >= JUMPING_SETS_FORMAT
        return max(self.setting(key).version, self.state.revision_floor if jumps else 0) + 1

    def num_settings(self, prefix: str) -> int:
        """Return how many keys begin so. It goes through all of them."""
        return sum(key.startswith(prefix) for key in self.settings)

    def _digest(self, outcome: Outcome) -> None:
        """What enters it is part of the format. The counts also show a difference from before it began."""
        state, num_copies = self.state, 0 if outcome.copies is None else len(outcome.copies)
        num_arrays = len(self.roster.arrays.names)
        counts = state.next_report_id, num_arrays, state.cursor, state.epoch, state.stored_epoch
        state.digest = zlib.crc32(_pack_effects(outcome.taken, num_copies, *counts), state.digest)

    def _apply_other(self, record: Record) -> Outcome:
        match record:
            case PlainBeat():
                return Outcome(self._beat(record))
            case _ if self.state.format < ALWAYS_GUARDED_FORMAT and self.guarded and needs_guard(record):
                return Outcome(taken=False)
            case PackedReports() | Reports():
                return self._add_reports(record)
            case Fenced():
                return self._apply_fenced(record) if self._pass_fence(record) else Outcome(taken=False)
            case Claim():
                return Outcome(self._claim(record))
            case Unserved():
                return self._mark_unserved(record)
            case Resign():
                return Outcome(self._resign(record))
            case Put():
                return self._put(record)

    def _add_reports(self, record: PackedReports | Reports) -> Outcome:
        outcome = Outcome()
        outcome.taken = self.applier.apply(record, self._max_arrays, self.guarded, outcome)
        return outcome

    def _beat(self, beat: PlainBeat) -> bool:
        state = self.state
        if not state.cursor_base:
            self.feed.found(beat.cursor_base)
        for name, term in beat.holds.items():
            if (seat := state.seats.get(name)) and seat.term == term:
                seat.pulse += 1
        return True

    def _claim(self, claim: Claim) -> bool:
        seat = self.state.seats.get(claim.seat)
        if seat is None or seat.term != claim.term or claim.pulse not in (seat.pulse, None):
            return False
        self.state.seats[claim.seat] = Seat(seat.term + 1, claim.node, claim.origin)
        return True

    def _resign(self, resign: Resign) -> bool:
        seat = self.state.seats.get(resign.seat)
        if seat is None or seat.term != resign.term:
            return False
        seat.origin = NOBODY
        return True

    def _mark_unserved(self, mark: Unserved) -> Outcome:
        state, part, reason = self.state, seat_number(mark.seat), RegionReason.UNSERVED.value
        if (
            mark.seat not in state.seats
            or state.seats[mark.seat].pulse != mark.pulse
            or not self._resign(mark)
        ):
            return Outcome(taken=False)
        # Arrays that have no place are `calibrating` whatever happens.
        marked = [
            replace(
                each,
                state="degraded" if each.frame else each.state,
                reason=reason,
                published=mark.published_s,
            )
            for each in state.served_regions(part)
        ]
        state.put_regions(part, marked, gone=())
        return Outcome(regions=state.regions)

    def _pass_fence(self, record: Fenced) -> bool:
        seat, fence = self.state.seats.get(record.seat), (record.origin, record.term, record.sequence)
        if seat is None or (seat.origin, seat.term, seat.sequence) != fence:
            return False
        seat.sequence += 1
        seat.pulse += 1
        return True

    def _apply_fenced(self, record: Fenced) -> Outcome:
        match record:
            case PartsPlan():
                self._add_parts_plan(record)
            case Placing():
                self.state.placing = record.nodes
            case DistrictPart():
                return Outcome(add_district_part(self.state, self._changes, record))
            case CalibrationPart() if self.state.districts.plan:
                return Outcome(taken=False)
            case CalibrationPart():
                self._add_part(record)
        return Outcome()

    def _add_parts_plan(self, piece: PartsPlan) -> None:
        if (plan := self.state.seats[piece.seat].gather(piece.data, piece.last, "plan")) is not None:
            self._store(Setting(PARTS_PLAN_KEY, self.setting(PARTS_PLAN_KEY).version + 1, plan))
            self.state.set_seats(LEADER, piece.parts)

    def _add_steps(self, feed: Feed) -> Outcome:
        in_order, lines, regions, verdicts = self.feed.add(feed.steps, feed.seat)
        return Outcome(in_order, lines, verdicts, regions)

    def _add_part(self, part: CalibrationPart) -> None:
        state = self.state
        if (block := state.seats[part.seat].gather(part.data, part.last)) is not None:
            state.add_epoch(part.frames)
            self._changes.calibrations.append((state.stored_epoch, part.key_frame, block))

    def _put(self, put: Put) -> Outcome:
        leader = self.state.seats[LEADER]
        fenced_out = put.term is not None and (leader.origin, leader.term) != (put.origin, put.term)
        guards, beside = (put.guards, put.beside) if isinstance(put, GuardedPut) else ({}, {})
        versions = [
            (counter := counter_of(put.key), put.version),
            *guards.items(),
            *((key, 0) for key in beside),
        ]
        if fenced_out or any(self.setting(key).version != version for key, version in versions):
            return Outcome(taken=False)
        if isinstance(put, GuardedPut) and put.counts != {
            each: self.num_settings(each) for each in put.counts
        }:
            return Outcome(taken=False)
        outcome, version = Outcome(replaced=self.setting(put.key)), self.next_version(counter)
        self._store(Setting(counter, version, put.value if counter == put.key else None))
        self._changes.settings[put.key] = Setting(put.key, version, put.value)
        for key, value in beside.items():
            self._store(Setting(key, 1, value))
        return outcome

    def _store(self, setting: Setting) -> None:
        self.settings[setting.key] = self._changes.settings[setting.key] = setting
        self.applier.note_setting(setting)
