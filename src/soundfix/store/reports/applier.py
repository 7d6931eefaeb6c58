"""The part of the ledger that applies records of reports.

Compiled code handles every row. Python sees only the exceptions: a new name, a refused row, a changed hint,
and a copy that differs from its original.

A record is judged against the reports from its `checked_id` on, and no others. Those are kept in memory, so a
record that was checked before `State.least_checked_id` is void, and its sender is told to try again.
What `Repeats` remembers depends on when the node started, so it serves only to draft records.
"""

import itertools
import math
from collections.abc import Callable, Mapping

import msgspec
import numpy as np

from soundfix.model.arrays import Table
from soundfix.model.report import REPORT, Roster
from soundfix.model.tables import joined, rows_of
from soundfix.site.feed.withdrawals import without_withdrawn
from soundfix.store.archive.reader import Archive
from soundfix.store.ledger.senders import (
    REGAINED_PREFIX,
    RETIREMENT_PREFIX,
    RETURN_PREFIX,
    SENDER_PREFIX,
    Retirement,
    read_all,
)
from soundfix.store.ledger.settings import TOKEN_PREFIX
from soundfix.store.reports.drafts import NAMED_COLUMNS, size_of
from soundfix.store.reports.first_receipts import FirstReceipts
from soundfix.store.reports.index import IndexedReports
from soundfix.store.reports.last_heard import LastHeard
from soundfix.store.reports.marks import MarkGatherer
from soundfix.store.reports.opening import open_record
from soundfix.store.reports.permits import Permits
from soundfix.store.reports.repeats import NEW, UNSURE, Repeats, split_new
from soundfix.store.reports.usual import UNPROVEN, apply_rows
from soundfix.store.schema.copies import copies_among, not_in_reserve
from soundfix.store.schema.records import GivenReports, PackedReports, Quotas, Regained, Reports, RosterSize
from soundfix.store.schema.retention import HORIZON_KEY, decode_horizon
from soundfix.store.schema.state import Changes, Setting, State

# A record counts at least until either of these has passed since its check, and at most twice that.
# Both are part of the format. The bytes are those of 2 s of the reserve's reports, in memory.
_CHECK_LASTS_S = 10.0
_CHECK_LASTS_BYTES = 32 * 2**20
_CHECK_LASTS_REPORTS = _CHECK_LASTS_BYTES // REPORT.itemsize
_NO_ROOM = -1


class ReportsOutcome(msgspec.Struct, kw_only=True):
    """What a record did to the site's reports."""

    reports: Table | None = None
    """Those that were new, without any reserves."""
    copies: Table | None = None
    """A `COPY` for each that another sender had brought before."""
    refused_arrays: frozenset[str] = frozenset()
    """New arrays for which the roster has no room."""
    barred: dict[tuple[str, str], str] = {}
    """By sender and array: why its token did not let those reports in."""
    over_quota: set[tuple[str, str]] = set()
    """The senders and new arrays for which a quota had no room."""


class ReportsApplier:
    """Shares the ledger's state, roster and settings. It writes a setting through `store`."""

    def __init__(
        self,
        archive: Archive,
        state: State,
        roster: Roster,
        settings: Mapping[str, Setting],
        store: Callable[[Setting], None],
    ) -> None:
        self._state, self._roster, self._settings, self._store = state, roster, settings, store
        for name in read_all(settings, SENDER_PREFIX, str):
            roster.senders.add(name)
        self.permits = Permits(settings, roster.senders)
        self.receipts = FirstReceipts(settings)
        self.num_regained: dict[str, int] = {}
        """By sender: how often a name of the roster has entered its quota."""
        self._retired_s: dict[str, float] = {}
        """When each array was last retired, if it has not reported since."""
        self._last_size: RosterSize | None = None
        """One that the roster has had."""
        self._first_kept_id = 0
        """Retention has deleted the reports below it."""
        marks_id, marks = archive.marks()
        self.repeats, self.heard = Repeats(marks), LastHeard(roster, marks, archive.hints())
        self._gatherer = MarkGatherer(self.repeats, marks_id)
        stop_id = state.next_report_id
        for first_id in range(marks_id, stop_id, _CHECK_LASTS_REPORTS):
            rows = archive.reports_by_id(first_id, min(first_id + _CHECK_LASTS_REPORTS, stop_id))
            self.repeats.note(rows := without_withdrawn(rows, ()))
            self.heard.note(self._newest(rows))
        self._taken = stop_id, len(roster.arrays), len(roster.kinds)
        for setting in settings.values():
            self.note_setting(setting)
        self.recent = IndexedReports(archive, stop_id)
        self.recent.recall(max(state.least_checked_id, self._first_kept_id))

    def apply(
        self, given: PackedReports | Reports, max_arrays: int, guarded: bool, outcome: ReportsOutcome
    ) -> bool:
        """Fill in what a record does, and return False if it is void."""
        if isinstance(given, PackedReports) and not self._is_current(given):
            return False
        if type(given) is PackedReports and self._apply_usual(given, guarded, outcome):
            return True
        record, rows, copies, is_unguarded = open_record(given)
        state, roster = self._state, self._roster
        state.received_s = max(state.received_s, record.received_s)
        _renumber(record, rows, "sender", self._number_sender)
        if not is_unguarded:
            rows = self._within_quotas(record, _without(rows, self._barred(record, rows, outcome)), outcome)
        # A name that only refused rows have must not enter the roster.
        _renumber(record, rows, "kind", roster.add_kind, is_unguarded)
        if "array" in record.new_names:
            rows = self._enrol(record, rows, max_arrays, is_unguarded, outcome)
        places = rows["id"].copy() if record.hints else None
        verdicts = self.repeats.note(rows, len(roster.arrays.names))
        if isinstance(given, PackedReports):  # Earlier formats had no retention, and went by memory.
            verdicts[:] = UNSURE
        if record.checked_id < self.recent.first_id and (verdicts.any() or copies):
            self.recent.recall(record.checked_id)  # Only a record of an earlier format can be so old.
        outcome.reports, repeats = rows, None
        first_s = rows["received_s"].copy() if isinstance(given, GivenReports) else None
        if self.recent.append(rows, verdicts, record.checked_id, state.received_s) < len(rows):
            outcome.reports, repeats = split_new(rows, verdicts)
        state.next_report_id = self.recent.next_id
        if first_s is not None:
            self.receipts.add(outcome.reports["id"], first_s[verdicts == NEW], state.received_s, self._store)
        if record.hints and places is not None:
            array_at = np.full(record.num_rows, -1)
            array_at[places[verdicts == NEW]] = outcome.reports["array"]
            self.heard.note_hints(record.hints, array_at)
        if self.heard.note(self._newest(outcome.reports)):
            self._note_returns(outcome.reports["array"], guarded)
        if copies or (repeats is not None and not is_unguarded and len(roster.senders) > 2):
            self._note_copies(record, rows[:0] if repeats is None else repeats, copies, outcome)
        return True

    def _apply_usual(self, record: PackedReports, guarded: bool, outcome: ReportsOutcome) -> bool:
        """Do the rest of `apply` if the record is usual, and otherwise change nothing and return False."""
        state, recent, count = self._state, self.recent, record.num_rows
        has_more = record.new_names or record.quotas or record.copies or record.hints
        if has_more or record.checked_id < recent.first_id:
            return False
        rows, verdicts, heard = np.empty(count, REPORT), np.empty(count, np.uint8), self.heard.rows
        received_s = max(state.received_s, record.received_s)
        num_new, is_awaited = apply_rows(
            *(record.rows, record.received_s, record.checked_id, record.roster.counts[0]),
            *(recent.next_id, received_s, rows, verdicts),
            *(self.permits.tables(), self.repeats.tables(len(heard)), recent.tables(count), heard),
        )
        if num_new == UNPROVEN:
            return False
        state.received_s = received_s
        state.next_report_id = recent.next_id = recent.next_id + num_new
        outcome.reports, repeats = (rows, None) if num_new == count else split_new(rows, verdicts)
        if is_awaited:
            self._note_returns(outcome.reports["array"], guarded)
        if repeats is not None and len(self._roster.senders) > 2:
            self._note_copies(record, repeats, None, outcome)
        return True

    def take_changes(self, changes: Changes, lends: bool) -> None:
        """Add everything since the last call. See `Ledger.take_changes`."""
        roster, stop_id = self._roster, self._state.next_report_id
        first_id, num_arrays, num_kinds = self._taken
        self._taken = stop_id, len(roster.arrays), len(roster.kinds)
        changes.arrays, changes.kinds = roster.arrays.names[num_arrays:], roster.kinds.names[num_kinds:]
        changes.hints, changes.hint_blocks_kept = self.heard.take_unstored()
        if stop_id > first_id:
            changes.reports = (self.recent.view if lends else self.recent.by_id)(first_id, stop_id)
        changes.marks = self._gatherer.step(self._state, stop_id > first_id, self.heard.rows)

    def regained(self, sender: str) -> Regained:
        """Return a sender's count as it stands, with no names yet."""
        return Regained(self.num_regained.get(sender, 0), self._state.received_s, [])

    def note_setting(self, setting: Setting) -> None:
        """Take note of a setting that has been stored."""
        key, value = setting.key, setting.value
        if key.startswith(TOKEN_PREFIX):
            self.permits.note_token(key)
        elif key == HORIZON_KEY:
            self._first_kept_id = decode_horizon(value).report_id
        elif key.startswith(REGAINED_PREFIX) and value:
            self.num_regained[key.removeprefix(REGAINED_PREFIX)] = msgspec.msgpack.decode(value, type=int)
        elif key.startswith(RETIREMENT_PREFIX) and value:
            retirement, heard = msgspec.msgpack.decode(value, type=Retirement), self.heard.rows
            for name in retirement.arrays:
                array = self._roster.arrays.index.get(name)
                if array is None or heard["received_s"][array] <= retirement.time:
                    self._retired_s[name] = max(self._retired_s.get(name, -math.inf), retirement.time)
                    if array is not None:
                        heard["is_awaited"][array] = True

    def _newest(self, reports: Table) -> Table:
        """Return stored reports for `heard`. One that was given back may not be its array's newest."""
        if (dated := self.receipts.as_first_received(reports)) is reports:
            return reports
        return dated.compress(dated["received_s"] >= self.heard.rows["received_s"][dated["array"]])

    def _is_current(self, record: PackedReports) -> bool:
        """Return whether it was drafted on this history, and lately enough. If so, move the limit on."""
        state = self._state
        if not max(state.least_checked_id, self._first_kept_id) <= record.checked_id <= state.next_report_id:
            return False
        # A deposed member's log may end with records that were drafted on entries which it never had.
        if record.roster != self._last_size and size_of(self._roster, record.roster.counts) != record.roster:
            return False
        self._last_size = record.roster
        last_id, last_s = state.checks[-1] if state.checks else (0, -math.inf)
        now_s = max(state.received_s, record.received_s)
        if now_s >= last_s + _CHECK_LASTS_S or state.next_report_id >= last_id + _CHECK_LASTS_REPORTS:
            state.checks = (*state.checks[-1:], (state.next_report_id, now_s))
        return True

    def _barred(self, record: PackedReports, rows: Table, outcome: ReportsOutcome) -> list[int]:
        """Return the places of the rows that their senders' tokens do not allow, and note them."""
        places, new = [], record.new_names.get("array", ())
        known, num_known = self._roster.arrays.names, record.roster.counts[0]
        for place, sender, array, cause in self.permits.barred(rows, known, num_known, new):
            if not rows["received_s"][place]:
                places.append(place)
                outcome.barred[sender, array] = cause
        return places

    def _within_quotas(self, record: PackedReports, rows: Table, outcome: ReportsOutcome) -> Table:
        """Return the rows whose names their senders have room for, and note the others."""
        if (quotas := record.quotas) is None or not quotas.room:
            return rows
        index, senders = self._roster.arrays.index, self._roster.senders.names
        num_known = record.roster.counts[0]
        regained = (name for each in quotas.regained.values() for name in each.arrays)
        names = {index[name]: name for name in regained if index[name] < num_known}
        names.update(enumerate(record.new_names.get("array", ()), num_known))
        entering = np.flatnonzero(np.isin(rows["array"], list(names), kind="sort"))
        places_of: dict[str, dict[str, list[int]]] = {sender: {} for sender in quotas.room}
        for place, (sender, array) in zip(
            entering.tolist(), rows[["sender", "array"]][entering].tolist(), strict=True
        ):
            places_of.get(senders[sender], {}).setdefault(names[array], []).append(place)
        refused = []
        for sender, places in places_of.items():
            for name in self._past_quota(quotas, sender, list(places)) if places else ():
                outcome.over_quota.add((sender, name))
                refused += places[name]
        return _without(rows, refused)

    def _past_quota(self, quotas: Quotas, sender: str, arrays: list[str]) -> list[str]:
        """Return the names that a sender's quota has no room for, and count those that it regains."""
        index, number, heard = self._roster.arrays.index, self._roster.senders.index[sender], self.heard.rows
        now = self.regained(sender)
        then = quotas.regained.get(sender, now)
        num_new = int(np.count_nonzero(heard["sender"][quotas.num_known :] == number))
        room = max(quotas.room[sender] - num_new - (now.num_before - then.num_before), 0)
        rows = heard[[index[name] for name in then.arrays]]
        counted = (rows["sender"] == number) & (rows["received_s"] > then.received_s)
        known = set(itertools.compress(then.arrays, ~counted))
        entering = [name for name in arrays if name not in index or name in known]
        if num_taken := len(known.intersection(entering[:room])):
            self._write(REGAINED_PREFIX + sender, now.num_before + num_taken)
        return entering[room:]

    def _enrol(
        self, record: PackedReports, rows: Table, max_arrays: int, every_name: bool, outcome: ReportsOutcome
    ) -> Table:
        """Give the new arrays their numbers, and return the rows without those that there is no room for."""
        arrays, refused = self._roster.arrays, []
        most = max_arrays + (record.quotas.num_absent if record.quotas else 0)

        def number_of(name: str) -> int:
            if name not in arrays.index and len(arrays) >= most:
                refused.append(name)
                return _NO_ROOM
            array = arrays.add(name)
            if name in self._retired_s:
                self.heard.rows["is_awaited"][array] = True
            return array

        _renumber(record, rows, "array", number_of, every_name)
        outcome.refused_arrays = frozenset(refused)
        return rows.compress(rows["array"] != _NO_ROOM) if refused else rows

    def _number_sender(self, name: str) -> int:
        senders = self._roster.senders
        if name not in senders.index:
            # The zeros make the keys' order that of the numbers.
            self._store(Setting(f"{SENDER_PREFIX}{senders.add(name):010}", 1, msgspec.msgpack.encode(name)))
            self.permits.note_sender(name)
        return senders.index[name]

    def _note_returns(self, arrays: Table, guarded: bool) -> None:
        heard = self.heard.rows
        for array in dict.fromkeys(arrays[heard["is_awaited"][arrays]].tolist()):
            name, heard_s = self._roster.arrays.names[array], heard["received_s"].item(array)
            if heard_s > self._retired_s[name]:
                del self._retired_s[name]
                heard["is_awaited"][array] = False
                # A node that applied this entry under its own release did not store it.
                if guarded:
                    self._write(RETURN_PREFIX + name, heard_s)

    def _note_copies(
        self,
        record: PackedReports,
        repeats: Table,
        given: tuple[Table, Table] | None,
        outcome: ReportsOutcome,
    ) -> None:
        state, recent = self._state, self.recent
        places, copies = copies_among(repeats, recent.repeated_by(repeats, record.checked_id))
        deliveries = rows_of(repeats, places)
        if given:
            _renumber(record, given[0], "sender", self._number_sender)
            barred = self._barred(record, given[0], outcome)
            earlier, their_copies = (_without(table, barred) for table in given)
            _renumber(record, earlier, "array", self._roster.arrays.index.__getitem__)
            _renumber(record, earlier, "kind", self._roster.add_kind)
            deliveries, copies = joined(earlier, deliveries), joined(their_copies, copies)
        copies["sender"], copies["next_id"] = deliveries["sender"], state.next_report_id
        first_s = deliveries["received_s"]
        copies["received_s"] = np.where(first_s > 0, np.minimum(first_s, state.received_s), state.received_s)
        copies["first_s"] = self.receipts.of(copies["id"], copies["first_s"])
        if len(differing := np.flatnonzero(copies["differs"])):
            stored = recent.repeated_by(deliveries[differing], record.checked_id)
            new = differing[not_in_reserve(deliveries[differing], stored)]
            reserves = deliveries[new]
            reserves["sender"] *= -1
            recent.append(reserves, np.full(len(new), NEW, np.uint8), recent.next_id, state.received_s)
            state.next_report_id, copies["next_id"][new] = recent.next_id, reserves["id"]
            self.receipts.add(reserves["id"], first_s[new], state.received_s, self._store)
            copies = joined(copies[~copies["differs"]], copies[new])
        outcome.copies = copies if len(copies) else None

    def _write(self, key: str, value: object) -> None:
        version = self._settings[key].version if key in self._settings else 0
        self._store(Setting(key, version + 1, msgspec.msgpack.encode(value)))


def _renumber(
    record: PackedReports, rows: Table, column: str, number_of: Callable[[str], int], every_name: bool = False
) -> None:
    """Put the site's numbers for the record's new names into a column. Unused names get none by default."""
    if names := record.new_names.get(column):
        values, first = rows[column], record.roster.counts[NAMED_COLUMNS.index(column)]
        places = np.flatnonzero(values >= first)
        used = range(len(names)) if every_name else sorted(set((values[places] - first).tolist()))
        numbers = np.zeros(len(names), np.int32)
        numbers[used] = [number_of(names[each]) for each in used]
        values[places] = numbers[values[places] - first]


def _without(table: Table, places: list[int]) -> Table:
    return np.delete(table, places) if places else table
