"""What the ledger keeps once for each array: its last delivery, its battery and its gateway.

A delivery's time and sender can be read again from the stored reports. The battery and the gateway are
*device hints*, which no stored report holds. The log and the archive carry one only when it changes.
"""

import math
from collections.abc import Iterable, Sequence

import numpy as np

from soundfix.compiler.prefetch import fetch_at
from soundfix.model.arrays import Ints, Table
from soundfix.model.jit import brief
from soundfix.model.name_table import hash_names
from soundfix.model.report import Report, Roster
from soundfix.model.tables import extended, joined, recast
from soundfix.store.reports.repeats import NEW
from soundfix.store.schema.records import DeviceHints
from soundfix.store.schema.state import LAST_HEARD

# A reading of a battery is noisy, so it is kept only once it is this far from the one that is known.
LEAST_CHANGE_PERCENT = 2.0
LEAST_CHANGE_V = 0.03
# After so many blocks of changed hints, all are written again, and the older blocks are deleted.
_MOST_BLOCKS = 1000
_SLICE_ARRAYS = 4096  # So many arrays' hints go with each write meanwhile, which takes about 2 ms.

_BATTERIES = ("battery_percent", "battery_v")
_ROW = extended(
    LAST_HEARD, *((name, "f4") for name in _BATTERIES), ("is_awaited", "?"), ("gateway_hash", "i8")
)


class LastHeard:
    """A row for each array of a roster, which may grow. The gateways are kept in that roster."""

    def __init__(self, roster: Roster, marks: Table | None, stored: Sequence[DeviceHints]) -> None:
        """Go on from an archive's marks and hints."""
        self._roster = roster
        self._rows = _unheard(len(roster.arrays))
        if marks is not None:
            self._rows[["received_s", "sender"]][: len(marks)] = recast(marks, LAST_HEARD)
        for hints in stored:
            self._set(hints)
        self._num_blocks, self._unstored = len(stored), DeviceHints()
        self._num_rewritten = self._num_new_blocks = 0
        """The arrays that have been written again, and the blocks that they are in."""

    @property
    def rows(self) -> Table:
        """By array: a `LAST_HEARD`, with `battery_percent` and `battery_v`, which are NaN if unknown.

        `is_awaited` is for the ledger to set, on an array whose next report it must hear of.
        `gateway_hash` is as `hash_names` gives it, or 0 if no gateway is known.
        """
        if len(self._rows) < (count := len(self._roster.arrays.names)):
            self._rows = joined(self._rows, _unheard(count))
        return self._rows[:count]

    def note(self, reports: Table) -> bool:
        """Take `REPORT` rows that have been stored, and return whether any is of an awaited array."""
        return note_rows(reports, np.zeros(len(reports), np.uint8), self.rows)

    def news_in(self, reports: Iterable[tuple[int, Report]], are_old: bool) -> DeviceHints:
        """Return, by their place among the reports, each array's last hints that differ from those known.

        Each report comes with its array's number in a `Draft`. Reports that `are_old` may be out of date,
        so they give only hints that are not known at all.
        """
        known = self._roster.gateways
        gateways, percents, volts = {}, {}, {}
        for row, (array, report) in enumerate(reports):
            if report.gateway is not None and (report.gateway != known.get(array) or array in gateways):
                gateways[array] = row, str(report.gateway)
            if report.battery_percent is not None:
                percents[array] = row, report.battery_percent
            if report.battery_v is not None:
                volts[array] = row, report.battery_v
        changed = {
            row: name
            for array, (row, name) in gateways.items()
            if name and name != known.get(array) and not (are_old and known.get(array))
        }
        return DeviceHints(
            changed,
            self._changed(percents, "battery_percent", math.inf if are_old else LEAST_CHANGE_PERCENT),
            self._changed(volts, "battery_v", math.inf if are_old else LEAST_CHANGE_V),
        )

    def _changed(self, readings: dict[int, tuple[int, float]], column: str, least: float) -> dict[int, float]:
        known = self._rows[column]
        return {
            row: value
            for array, (row, value) in readings.items()
            if array >= len(known) or not abs(value - known.item(array)) < least
        }

    def note_hints(self, by_row: DeviceHints, array_at: Ints) -> None:
        """Take a record's hints. `array_at` is -1 for a row not stored."""
        hints = DeviceHints()
        for name in DeviceHints.__struct_fields__:
            given = getattr(by_row, name).items()
            setattr(hints, name, {array: value for row, value in given if (array := array_at.item(row)) >= 0})
            getattr(self._unstored, name).update(getattr(hints, name))
        self._set(hints)

    def take_unstored(self) -> tuple[DeviceHints, int | None]:
        """Return the hints for the archive, and now and then how many of its last blocks it still needs."""
        hints, self._unstored = self._unstored, DeviceHints()
        self._num_blocks += bool(hints)
        if self._num_blocks <= _MOST_BLOCKS:
            return hints, None
        first, gateways = self._num_rewritten, self._roster.gateways
        stop = self._num_rewritten = first + _SLICE_ARRAYS
        hints.gateway |= {array: gateways[array] for array in range(first, stop) if array in gateways}
        for name in _BATTERIES:
            readings = enumerate(self.rows[name][first:stop].tolist(), first)
            getattr(hints, name).update({array: value for array, value in readings if not math.isnan(value)})
        if stop < len(self.rows):
            self._num_new_blocks += bool(hints)
            return hints, None
        num_kept, self._num_rewritten, self._num_new_blocks = self._num_new_blocks, 0, 0
        self._num_blocks = num_kept + 1
        return hints, num_kept

    def _set(self, hints: DeviceHints) -> None:
        if gateways := hints.gateway:
            self._roster.gateways.update(gateways)
            self.rows["gateway_hash"][list(gateways)] = hash_names(list(gateways.values()))
        for name in _BATTERIES:
            if readings := getattr(hints, name):
                self.rows[name][list(readings)] = list(readings.values())


def _unheard(count: int) -> Table:
    rows = np.zeros(count, _ROW)
    for name in _BATTERIES:
        rows[name] = np.nan
    return rows


@brief
def note_rows(reports: Table, verdicts: Table, rows: Table) -> bool:
    """Do as `LastHeard.note`, with the reports that are NEW."""
    is_awaited = False
    for report in reports:
        fetch_at(rows[report["array"]], 0)
    for place, report in enumerate(reports):
        if verdicts[place] == NEW:
            row = rows[report["array"]]
            row["received_s"], row["sender"] = report["received_s"], report["sender"]
            is_awaited |= row["is_awaited"]
    return is_awaited
