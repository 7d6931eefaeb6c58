"""Numbers without gaps for some of a site's arrays.

The roster numbers every name that has ever reported, and most of them may have come to nothing. Whatever
keeps kilobytes for each array, or takes the number of rows for the size of the site, works in these instead.
"""

import dataclasses
from typing import Any

import numpy as np

from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.calibration import ARRAY, NO_ROW, Calibration, Reason
from soundfix.model.tables import joined

UNNUMBERED = 2**30
"""Stands for an array that is left out. It lies beyond every table."""
# A locator keeps 6 kB for each array. This is above a park's cold start, and one token's default quota.
_MOST_WAITING = 30_000


class Numbering:
    """Immutable. An array keeps its number in every numbering that extends this one."""

    def __init__(self, arrays: Ints | None = None) -> None:
        self.arrays = np.zeros(0, np.int64) if arrays is None else arrays
        """By number: the array's index in the roster."""
        self._numbers = np.full(int(self.arrays.max(initial=-1)) + 2, UNNUMBERED)
        self._numbers[self.arrays] = np.arange(len(self.arrays))
        self._is_roster = len(self._numbers) == len(self.arrays) + 1 and bool(
            (np.diff(self.arrays) > 0).all()
        )

    def extended(self, arrays: Ints) -> "Numbering":
        """Return one that has these arrays too. They must be distinct."""
        new = arrays[self.of(arrays) == UNNUMBERED]
        return Numbering(np.append(self.arrays, new)) if len(new) else self

    def of(self, arrays: Ints) -> Ints:
        """Return the numbers of some arrays of the roster, or UNNUMBERED."""
        return self._numbers.take(arrays, mode="clip")

    def reports(self, reports: Table) -> Table:
        """Return `REPORT` rows in these numbers. An array that is left out has one beyond them."""
        if self._is_roster:
            return reports
        reports = joined(reports)
        reports["array"] = self.of(reports["array"])
        return reports

    def mask(self, by_array: Mask, fill: bool) -> Mask:
        """Return a mask by number, given one by array that may stop short."""
        return np.append(by_array, fill).take(self.arrays, mode="clip")

    def narrow(self, calibration: Calibration) -> Calibration:
        """Return a calibration in these numbers, which must include those of `arrays_named` in it."""
        if self._is_roster and len(calibration.arrays) <= len(self.arrays):
            return calibration
        rows = np.concatenate([calibration.arrays, unknown_arrays(1)], dtype=ARRAY).take(
            self.arrays, mode="clip"
        )
        return _renumbered(calibration, self._numbers, rows)

    def widen(self, calibration: Calibration) -> Calibration:
        """Undo `narrow`. A row that only fills a gap has NO_ROW for its boot."""
        arrays = self.arrays[: len(calibration.arrays)]
        rows = unknown_arrays(int(arrays.max(initial=-1)) + 1)
        rows[arrays] = calibration.arrays
        return _renumbered(calibration, self.arrays, rows)


def arrays_named(calibration: Calibration) -> Ints:
    """Return, rising, the arrays that a calibration has a place, a clock or any other record of."""
    named = [table["array"] for table in tables_naming_arrays(calibration).values()]
    return np.unique(
        np.concatenate([*named, np.array([array for array, _ in calibration.rejected_ties], int)])
    )


def arrays_known(calibration: Calibration) -> Ints:
    """Return, rising, a calibration's arrays. A flood of names with no place or clock is left out."""
    named = arrays_named(calibration)
    known = np.union1d(np.flatnonzero(calibration.arrays["boot"] != NO_ROW), named)
    return known if len(known) - len(named) <= _MOST_WAITING else named


def unknown_arrays(count: int) -> Table:
    """Return `ARRAY` rows for arrays that no calibrator has heard of."""
    rows = np.zeros(count, ARRAY)
    rows["boot"] = rows["clock"] = rows["placement"] = NO_ROW
    rows["reason"] = Reason.UNLINKED
    return rows


def tables_naming_arrays(calibration: Calibration) -> dict[str, Table]:
    """Return, by field, those of a calibration's tables that have an `array` column."""
    values = {field.name: getattr(calibration, field.name) for field in dataclasses.fields(calibration)}
    tables = {name: value for name, value in values.items() if isinstance(value, np.ndarray)}
    return {name: table for name, table in tables.items() if "array" in (table.dtype.names or ())}


def _renumbered(calibration: Calibration, numbers: Ints, arrays: Table) -> Calibration:
    tables: dict[str, Any] = {name: table.copy() for name, table in tables_naming_arrays(calibration).items()}
    for table in tables.values():
        table["array"] = numbers[table["array"]]
    rejected = tuple((int(numbers[array]), cause) for array, cause in calibration.rejected_ties)
    return dataclasses.replace(calibration, arrays=arrays, rejected_ties=rejected, **tables)
