"""What the ledger keeps once for each array: its last delivery, its battery and its gateway.

A delivery's time and sender can be read again from the stored reports. The battery and the gateway are
*device hints*, which no stored report holds. The log and the archive carry one only when it changes.
"""

import math
from collections.abc import Iterable, Sequence

import numpy as np

from soundfix.model.arrays import Table
from soundfix.model.report import Report, Roster
from soundfix.model.tables import extended, recast
from soundfix.store.records import DeviceHints
from soundfix.store.state import LAST_HEARD

# A reading of a battery is noisy, so it is kept only once it is this far from the one that is known.
_LEAST_CHANGE_PERCENT = 2.0
_LEAST_CHANGE_V = 0.03
# Start-up reads at most this many blocks of changed hints. The next is written whole, and replaces them.
_MOST_BLOCKS = 1000

_BATTERIES = ("battery_percent", "battery_v")
_ROW = extended(LAST_HEARD, *((name, "f4") for name in _BATTERIES))
_UNHEARD = np.array((0.0, 0, np.nan, np.nan), _ROW)


class LastHeard:
    """A row for each array of a roster, which may grow. The gateways are kept in that roster."""

    def __init__(self, roster: Roster, marks: Table | None, stored: Sequence[DeviceHints]) -> None:
        """Go on from an archive's marks and hints."""
        self._roster = roster
        self._rows = np.full(len(roster.arrays), _UNHEARD)
        if marks is not None:
            self._rows[["received_s", "sender"]][: len(marks)] = recast(marks, LAST_HEARD)
        for hints in stored:
            self._set(hints)
        self._num_blocks, self._unstored = len(stored), DeviceHints()

    @property
    def rows(self) -> Table:
        """By array: a `LAST_HEARD`, with `battery_percent` and `battery_v`, which are NaN if unknown."""
        if len(self._rows) < (count := len(self._roster.arrays)):
            self._rows = np.concatenate([self._rows, np.full(count, _UNHEARD)], dtype=_ROW)
        return self._rows[:count]

    def note(self, reports: Table) -> None:
        """Take `REPORT` rows that have been stored."""
        rows, arrays = self.rows, reports["array"].astype(np.intp)
        for name in ("received_s", "sender"):
            rows[name][arrays] = reports[name]

    def news_in(self, reports: Iterable[Report], are_old: bool) -> DeviceHints:
        """Return, by their place among the reports, each array's last hints that differ from those known.

        Reports that `are_old` may be out of date, so they give only hints that are not known at all.
        """
        gateways, percents, volts = {}, {}, {}
        for row, report in enumerate(reports):
            if report.gateway is not None:
                gateways[report.array] = row, str(report.gateway)
            if report.battery_percent is not None:
                percents[report.array] = row, report.battery_percent
            if report.battery_v is not None:
                volts[report.array] = row, report.battery_v
        index, changed = self._roster.arrays.index, {}
        for array, (row, name) in gateways.items():
            known = self._roster.gateways.get(index.get(array, -1))
            if name and name != known and not (known and are_old):
                changed[row] = name
        return DeviceHints(
            changed,
            self._changed(percents, "battery_percent", math.inf if are_old else _LEAST_CHANGE_PERCENT),
            self._changed(volts, "battery_v", math.inf if are_old else _LEAST_CHANGE_V),
        )

    def _changed(self, readings: dict[str, tuple[int, float]], column: str, least: float) -> dict[int, float]:
        index, known = self._roster.arrays.index, self.rows[column]
        return {
            row: value
            for array, (row, value) in readings.items()
            if array not in index or not abs(value - known.item(index[array])) < least
        }

    def note_hints(self, by_row: DeviceHints, array_of_row: dict[int, int]) -> dict[int, str]:
        """Take the hints of those of a record's rows that were stored. Return the gateways, by array."""
        hints = DeviceHints()
        for name in DeviceHints.__struct_fields__:
            given = getattr(by_row, name).items()
            setattr(hints, name, {array_of_row[row]: value for row, value in given if row in array_of_row})
            getattr(self._unstored, name).update(getattr(hints, name))
        self._set(hints)
        return hints.gateway

    def take_unstored(self) -> tuple[DeviceHints, bool]:
        """Return the hints for the archive, and whether they replace all that it has."""
        hints, self._unstored = self._unstored, DeviceHints()
        self._num_blocks += bool(hints)
        if self._num_blocks <= _MOST_BLOCKS:
            return hints, False
        self._num_blocks = 1
        batteries = (
            {array: value for array, value in enumerate(self.rows[name].tolist()) if not math.isnan(value)}
            for name in _BATTERIES
        )
        return DeviceHints(dict(self._roster.gateways), *batteries), True

    def _set(self, hints: DeviceHints) -> None:
        self._roster.gateways.update(hints.gateway)
        for name in _BATTERIES:
            if readings := getattr(hints, name):
                self.rows[name][list(readings)] = list(readings.values())
