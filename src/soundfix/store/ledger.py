"""The state machine that every node runs over the log. The same records always give the same state.

Whether a record counts is decided here and nowhere else. Invariants:
- A report is stored once, but for its reserves, and ids are dense. `received_s` never falls as the id rises.
- A seat's records count only in their own term and in sequence, so a former holder's are void.
- Cursors rise by one, and neither the epoch nor `published` falls, from each line to the next.
- No guarded record counts after the revocation of the token that it came by.
- The format of the entries that count never falls, so a node of an earlier release changes nothing.
"""

import copy
import itertools
import math
from collections import defaultdict
from collections.abc import Collection
from dataclasses import dataclass, field

import msgspec
import numpy as np
from numpy.typing import NDArray

from soundfix.model.arrays import Table
from soundfix.model.location import RegionState
from soundfix.model.report import MAX_ARRAYS, REPORT, Roster
from soundfix.model.tables import recast
from soundfix.site.feed.withdrawals import without_withdrawn
from soundfix.site.storage.repeats import REPEAT, UNSURE, Repeats, among, first_copies
from soundfix.store.archive import Archive
from soundfix.store.blocks import join
from soundfix.store.copies import COPY, Original, not_in_reserve, originals_of
from soundfix.store.last_heard import LastHeard
from soundfix.store.recent import RecentCopies, RecentReports
from soundfix.store.records import (
    CALIBRATOR,
    LEADER,
    CalibrationPart,
    Claim,
    Copy,
    Feed,
    GuardedPut,
    GuardedReports,
    PlainBeat,
    Put,
    Record,
    Regained,
    Reports,
    Resign,
    SeatName,
    Step,
    decode_entry,
    decode_outline,
    decode_step,
    format_of,
    needs_guard,
    unpack_rows,
)
from soundfix.store.segments.directory import DAY_S
from soundfix.store.senders import (
    NOT_ITS_ARRAY,
    REGAINED_PREFIX,
    RETIREMENT_PREFIX,
    RETURN_PREFIX,
    REVOKED,
    SENDER_PREFIX,
    Retirement,
    Sender,
    read_all,
)
from soundfix.store.settings import TOKEN_PREFIX, counter_of, decode_token, token_id_of
from soundfix.store.state import (
    NOBODY,
    STORED_MARK,
    Changes,
    Committed,
    Seat,
    Setting,
    fingerprint,
)
from soundfix.store.versions import ALWAYS_GUARDED_FORMAT, GUARDED_KEY

# Start-up reads at most twice this many reports to recognise repeats again: about 0.1 s.
_MARKS_EVERY = 250_000
_UNKNOWN = -1


@dataclass(slots=True)
class Outcome:
    """What a record did."""

    taken: bool = True
    """False if it was void."""
    reports: Table | None = None
    """Those that were new, without any reserves."""
    copies: Table | None = None
    """A `COPY` for each that another sender had brought before."""
    refused_arrays: frozenset[str] = frozenset()
    """New arrays for which the roster has no room."""
    barred: dict[tuple[str, str], str] = field(default_factory=dict)
    """By sender and array: why its token did not let those reports in."""
    over_quota: set[tuple[str, str]] = field(default_factory=set)
    """The senders and new arrays for which a quota had no room."""
    gateways: dict[int, str] = field(default_factory=dict)
    """By array: those that it changed."""
    lines: list[Committed] = field(default_factory=list)
    regions: list[RegionState] | None = None
    replaced: Setting | None = None


class Ledger:
    """Goes on from where an archive ends. It only reads the archive; `take_changes` says what to write."""

    def __init__(self, archive: Archive, max_arrays: int = MAX_ARRAYS) -> None:
        self.state = archive.state()
        self.roster = archive.roster()
        self.settings = archive.settings()
        self.reports = RecentReports(archive, self.state.next_report_id)
        self.copies = RecentCopies(archive)
        self._max_arrays = max_arrays
        self._changes = Changes()
        self._taken = self.state.next_report_id, len(self.roster.arrays), len(self.roster.kinds)
        self._marks_id, marks = archive.marks()
        self._marks_day = math.nan
        self._repeats = Repeats(marks)
        self._last_heard = LastHeard(self.roster, marks, archive.hints())
        self.changed_hints = self._last_heard.news_in
        since_marks = archive.reports_by_id(self._marks_id, self.state.next_report_id)
        self._repeats.note(since_marks := without_withdrawn(since_marks, ()))
        self._last_heard.note(since_marks)
        for name in read_all(self.settings, SENDER_PREFIX, str):
            self.roster.senders.add(name)
        self._token_keys: dict[str, str] = {}
        """By id."""
        self._retired_s: dict[str, float] = {}
        """When each array was last retired, if it has not reported since."""
        for key in self.settings:
            self._note_key(key)

    @property
    def guarded(self) -> bool:
        """Whether the ledger judges tokens. It does not among the entries of a release before 0.5.0."""
        return self.state.format >= ALWAYS_GUARDED_FORMAT or GUARDED_KEY in self.settings

    @property
    def last_heard(self) -> Table:
        """`LastHeard.rows`, one for each array of the roster."""
        return self._last_heard.rows

    def begin_entry(self, position: int, entry: bytes) -> list[Record]:
        """Move on to the log's next entry, and return the records to `apply`."""
        records, state = decode_entry(entry), self.state
        state.position, state.last_entry = position, fingerprint(position, entry)
        if format_of(entry) < state.format:
            return []
        if format_of(entry) >= ALWAYS_GUARDED_FORMAT:  # Release 0.5.0 mixed the two formats before that.
            state.format = format_of(entry)
        return records

    def apply(self, position: int, record: Record) -> Outcome:
        """Apply the next record. Those of one entry share a position, with no `take_changes` between them."""
        assert position >= self.state.position, "records must be applied in order"
        match record:
            case _ if self.state.format < ALWAYS_GUARDED_FORMAT and self.guarded and needs_guard(record):
                outcome = Outcome(taken=False)
            case Reports():
                outcome = self._add_reports(record)
            case Feed():
                outcome = self._add_steps(record)
            case PlainBeat():
                outcome = Outcome(self._beat(record))
            case Claim():
                outcome = Outcome(self._claim(record))
            case Resign():
                outcome = Outcome(self._resign(record))
            case CalibrationPart():
                outcome = Outcome(self._add_part(record))
            case Put():
                outcome = self._put(record)
        if outcome.copies is not None:
            self.copies.add(position, outcome.copies)
            self._changes.copies.append(outcome.copies)
        self.state.position = position
        return outcome

    def take_changes(self) -> Changes:
        """Return everything since the last call."""
        changes, self._changes = self._changes, Changes()
        changes.state = copy.copy(self.state)
        changes.state.seats = {name: copy.copy(seat) for name, seat in self.state.seats.items()}
        first_id, num_arrays, num_kinds = self._taken
        stop_id = self.state.next_report_id
        changes.arrays = self.roster.arrays.names[num_arrays:]
        changes.kinds = self.roster.kinds.names[num_kinds:]
        changes.hints, changes.hints_are_whole = self._last_heard.take_unstored()
        if stop_id > first_id:
            changes.reports = self.reports.by_id(first_id, stop_id)
        # With marks from each day, start-up needs no older segment, which retention may have deleted.
        day = self.state.received_s // DAY_S
        if stop_id >= self._marks_id + _MARKS_EVERY or (stop_id > first_id and day != self._marks_day):
            self._marks_day = day
            marks = recast(self._repeats.marks(len(self.roster.arrays)), STORED_MARK)
            marks[["received_s", "sender"]] = self.last_heard[["received_s", "sender"]]
            self._marks_id, changes.marks = stop_id, marks
        self._taken = stop_id, len(self.roster.arrays), len(self.roster.kinds)
        return changes

    def recognise(self, draft: Table, names: Roster) -> tuple[Table, NDArray[np.uint8]]:
        """Return a draft with the site's array numbers, and `Repeats.peek` of it. Nothing changes."""
        numbers = self._numbers_of(names.arrays.names)
        table = draft.copy()
        table["array"] = np.array(numbers, np.int32)[draft["array"]]
        return table, self._repeats.peek(table)

    def setting(self, key: str) -> Setting:
        """Return a setting, which has version 0 if it was never written."""
        return self.settings.get(key) or Setting(key)

    def num_settings(self, prefix: str) -> int:
        """Return how many keys begin so. It goes through all of them."""
        return sum(key.startswith(prefix) for key in self.settings)

    def regained(self, sender: str) -> Regained:
        """Return a sender's count as it stands, with no names yet."""
        value = self.setting(REGAINED_PREFIX + sender).value
        count = 0 if value is None else msgspec.msgpack.decode(value, type=int)
        return Regained(count, self.state.received_s, [])

    def as_it_stands(self, sender: Sender) -> Sender:
        """Return a sender with the present limits of its token, if it has one in force."""
        token = decode_token(self.setting(self._token_keys.get(sender.name, "")).value)
        return sender if token is None else token.sender

    def barred(self, sender: str, arrays: Collection[str]) -> dict[str, str]:
        """Return the cause for each of these arrays that a sender's token may not report for."""
        if (key := self._token_keys.get(sender)) is None:
            return {}  # A broker has no token.
        if (token := decode_token(self.settings[key].value)) is None:
            return dict.fromkeys(arrays, REVOKED)
        return {} if token.arrays is None else dict.fromkeys(set(arrays) - token.arrays, NOT_ITS_ARRAY)

    def _add_reports(self, record: Reports) -> Outcome:
        table, outcome = unpack_rows(record.rows), Outcome()
        senders, start = table["sender"], 0
        for name, count in record.senders:
            senders[start : (start := start + count)] = self._number_sender(name)
        arrays, kinds = record.arrays, record.kinds
        if isinstance(record, GuardedReports):
            table["age_s"] = record.ages_s or 0.0
            table["id"] = np.arange(len(table))  # Until a row is appended, this is its place in the record.
            table = self._permitted(record, table, outcome)
            # A name that only refused rows have must not enter the roster.
            arrays, kinds = _in_use(arrays, table["array"]), _in_use(kinds, table["kind"])
        numbers = self._numbers_of(arrays)
        if _UNKNOWN in numbers:
            numbers = [self._enrol(name, record.num_absent) for name in arrays]
        table["array"] = np.array(numbers, np.int32)[table["array"]]
        table["kind"] = np.array([self.roster.add_kind(kind) for kind in kinds], np.int32)[table["kind"]]
        verdicts = self._repeats.note(table)
        new = (verdicts != REPEAT) & (table["array"] != _UNKNOWN)
        if (unsure := verdicts == UNSURE).any():
            since_checked = self.reports.by_id(record.checked_id, self.state.next_report_id)
            new[unsure] = first_copies(table)[unsure] & ~among(table[unsure], since_checked)
        repeated = table[:0]
        if not new.all():
            table, repeated = table[new], table[~new]
        self.state.received_s = max(self.state.received_s, record.received_s)
        if isinstance(record, GuardedReports) and record.hints:
            outcome.gateways = self._last_heard.note_hints(
                record.hints, dict(table[["id", "array"]].tolist())
            )
        self._append(table)
        self._last_heard.note(table)
        self._note_returns(arrays)
        outcome.reports = table
        if isinstance(record, GuardedReports) and (len(repeated) or record.copies):
            self._note_copies(record, repeated, outcome)
        if _UNKNOWN in numbers:
            outcome.refused_arrays = frozenset(arrays).difference(self.roster.arrays.index)
        return outcome

    def _append(self, table: Table) -> None:
        state = self.state
        table["received_s"] = state.received_s
        table["id"] = np.arange(state.next_report_id, state.next_report_id + len(table))
        state.next_report_id += len(table)
        self.reports.add(table.tobytes())

    def _note_copies(self, record: GuardedReports, repeated: Table, outcome: Outcome) -> None:
        since_checked = self.reports.by_id(record.checked_id, self.state.next_report_id)
        found = list(originals_of(repeated, since_checked))
        earlier, originals = self._permitted_copies(record.copies, outcome)
        deliveries = join([earlier, repeated[[row for row, _ in found]]], REPORT)
        originals += [original for _, original in found]
        copies = np.zeros(len(originals), COPY)
        copies[list(Original._fields)] = originals
        copies["sender"], copies["received_s"] = deliveries["sender"], self.state.received_s
        copies["next_id"] = self.state.next_report_id
        differing = np.flatnonzero(copies["differs"])
        new = differing[not_in_reserve(deliveries[differing], since_checked)]
        reserves = deliveries[new]
        reserves["sender"] *= -1
        self._append(reserves)
        copies["next_id"][new] = reserves["id"]
        copies = join([copies[~copies["differs"]], copies[new]], COPY)
        outcome.copies = copies if len(copies) else None

    def _permitted_copies(self, copies: list[Copy], outcome: Outcome) -> tuple[Table, list[Original]]:
        """Return those that their senders may bring. The row of an exact one has only its sender."""
        brought = defaultdict(set)
        for each in copies:
            brought[each.sender].add(each.array)
        for sender, arrays in brought.items():
            self._number_sender(sender)
            outcome.barred |= {(sender, array): cause for array, cause in self.barred(sender, arrays).items()}
        copies = [each for each in copies if (each.sender, each.array) not in outcome.barred]
        rows, differing = np.zeros(len(copies), REPORT), [each for each in copies if each.row]
        whole = unpack_rows(b"".join(each.row for each in differing))
        whole["array"] = self._numbers_of([each.array for each in differing])
        whole["kind"] = [self.roster.add_kind(each.kind) for each in differing]
        rows[np.array([bool(each.row) for each in copies], np.bool_)] = whole
        rows["sender"] = [self.roster.senders.index[each.sender] for each in copies]
        return rows, [Original(each.id, each.owner, each.first_s, bool(each.row)) for each in copies]

    def _permitted(self, record: GuardedReports, table: Table, outcome: Outcome) -> Table:
        """Return the rows that their senders may bring, and note the others in the outcome."""
        senders = self.roster.senders
        rows = list(zip(table["sender"].tolist(), table["array"].tolist(), strict=True))
        brought = defaultdict(list)
        for number, array in dict.fromkeys(rows):
            brought[senders.names[number]].append(record.arrays[array])
        for sender, arrays in brought.items():
            barred = self.barred(sender, arrays)
            outcome.barred |= {(sender, array): cause for array, cause in barred.items()}
            if sender in record.room:
                over = self._past_quota(record, sender, [name for name in arrays if name not in barred])
                outcome.over_quota.update((sender, array) for array in over)
        if not (refused := outcome.over_quota.union(outcome.barred)):
            return table
        return table[[(senders.names[number], record.arrays[array]) not in refused for number, array in rows]]

    def _past_quota(self, record: GuardedReports, sender: str, arrays: list[str]) -> list[str]:
        """Return the names that a sender's quota has no room for, and count those that it regains."""
        now, index, number = (
            self.regained(sender),
            self.roster.arrays.index,
            self.roster.senders.index[sender],
        )
        count, then, heard = now.num_before, record.regained.get(sender, now), self.last_heard
        num_since = (
            int(np.count_nonzero(heard["sender"][record.num_known :] == number)) + count - then.num_before
        )
        room, rows = max(record.room[sender] - num_since, 0), heard[[index[name] for name in then.arrays]]
        counted = (rows["sender"] == number) & (rows["received_s"] > then.received_s)
        known = set(itertools.compress(then.arrays, ~counted))
        entering = [name for name in arrays if name not in index or name in known]
        if num_taken := len(known.intersection(entering[:room])):
            key = REGAINED_PREFIX + sender
            self._store(
                Setting(key, self.setting(key).version + 1, msgspec.msgpack.encode(count + num_taken))
            )
        return entering[room:]

    def _numbers_of(self, arrays: list[str]) -> list[int]:
        return list(map(self.roster.arrays.index.get, arrays, itertools.repeat(_UNKNOWN)))

    def _heard_s(self, array: str) -> float:
        number = self.roster.arrays.index.get(array)
        return -math.inf if number is None else float(self.last_heard["received_s"][number])

    def _note_returns(self, arrays: list[str]) -> None:
        for array in filter(self._retired_s.__contains__, arrays):
            if (heard_s := self._heard_s(array)) > self._retired_s[array]:
                del self._retired_s[array]
                # A node that applied this entry under its own release did not store it.
                if self.guarded:
                    key = RETURN_PREFIX + array
                    self._store(Setting(key, self.setting(key).version + 1, msgspec.msgpack.encode(heard_s)))

    def _number_sender(self, name: str) -> int:
        senders = self.roster.senders
        if name not in senders.index:
            # The zeros make the keys' order that of the numbers.
            key = f"{SENDER_PREFIX}{len(senders):010}"
            self._store(Setting(key, 1, msgspec.msgpack.encode(name)))
        return senders.add(name)

    def _enrol(self, name: str, num_absent: int) -> int:
        arrays = self.roster.arrays
        number = arrays.index.get(name)
        if number is None:
            return arrays.add(name) if len(arrays) - num_absent < self._max_arrays else _UNKNOWN
        return number

    def _beat(self, beat: PlainBeat) -> bool:
        state = self.state
        if not state.cursor_base:
            state.cursor_base = state.cursor = beat.cursor_base
        for name, term in beat.holds.items():
            if state.seats[name].term == term:
                state.seats[name].pulse += 1
        return True

    def _claim(self, claim: Claim) -> bool:
        seat = self.state.seats[claim.seat]
        if (seat.term, seat.pulse) != (claim.term, claim.pulse):
            return False
        self.state.seats[claim.seat] = Seat(seat.term + 1, claim.node, claim.origin)
        return True

    def _resign(self, resign: Resign) -> bool:
        seat = self.state.seats[resign.seat]
        if seat.term != resign.term:
            return False
        seat.origin = NOBODY
        return True

    def _pass_fence(self, name: SeatName, record: Feed | CalibrationPart) -> bool:
        seat = self.state.seats[name]
        if (seat.origin, seat.term, seat.sequence) != (record.origin, record.term, record.sequence):
            return False
        seat.sequence += 1
        seat.pulse += 1
        return True

    def _add_steps(self, feed: Feed) -> Outcome:
        if not self._pass_fence(LEADER, feed):
            return Outcome(taken=False)
        outcome = Outcome()
        outcome.taken = all(self._add_step(decode_step(step), outcome) for step in feed.steps)
        if not outcome.taken:
            # The leader has lost track of the feed. A new term starts again from what is committed.
            self.state.seats[LEADER].origin = NOBODY
        self._changes.lines += outcome.lines
        return outcome

    def _add_step(self, step: Step, outcome: Outcome) -> bool:
        state = self.state
        lines = [
            Committed(cursor, entry, decode_outline(entry.json))
            for cursor, entry in enumerate(step.entries, state.cursor + 1)
        ]
        in_order = state.epoch <= step.epoch <= state.stored_epoch and step.published_s >= state.published_s
        if not in_order or any(line.location.cursor != str(line.cursor) for line in lines):
            return False
        if step.epoch > state.epoch:
            self._changes.in_force.append((state.epoch, step.epoch, step.published_s))
        state.epoch, state.published_s = step.epoch, step.published_s
        state.cursor += len(lines)
        outcome.lines += lines
        if step.regions is not None:
            state.regions = outcome.regions = step.regions
        if step.checkpoint is not None:
            whole = state.seats[LEADER].gather(step.checkpoint, not step.checkpoint_continues)
            state.checkpoint = whole or state.checkpoint
        return True

    def _add_part(self, part: CalibrationPart) -> bool:
        if not self._pass_fence(CALIBRATOR, part):
            return False
        state = self.state
        if (block := state.seats[CALIBRATOR].gather(part.data, part.last)) is not None:
            state.stored_epoch += 1
            self._changes.calibrations.append((state.stored_epoch, part.key_frame, block))
        return True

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
        outcome = Outcome(replaced=self.setting(put.key))
        self._store(Setting(counter, put.version + 1, put.value if counter == put.key else None))
        self._changes.settings[put.key] = Setting(put.key, put.version + 1, put.value)
        for key, value in beside.items():
            self._store(Setting(key, 1, value))
        return outcome

    def _store(self, setting: Setting) -> None:
        self.settings[setting.key] = self._changes.settings[setting.key] = setting
        self._note_key(setting.key)

    def _note_key(self, key: str) -> None:
        if key.startswith(TOKEN_PREFIX):
            self._token_keys[token_id_of(key.removeprefix(TOKEN_PREFIX))] = key
        elif key.startswith(RETIREMENT_PREFIX) and (value := self.settings[key].value):
            retirement = msgspec.msgpack.decode(value, type=Retirement)
            for array in retirement.arrays:
                if self._heard_s(array) <= retirement.time:
                    self._retired_s[array] = max(self._retired_s.get(array, -math.inf), retirement.time)


def _in_use(names: list[str], column: NDArray[np.int32]) -> list[str]:
    """Return the names that a column refers to, and make it index those."""
    used, column[:] = np.unique(column, return_inverse=True)
    return [names[number] for number in used.tolist()]
