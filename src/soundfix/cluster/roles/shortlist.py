"""The arrays that a node's calibrator is told of, under numbers of its own with no gaps.

The calibrator sizes its memory and paces its work by the number of arrays, and waits for the typical one to
have heard enough. Names that came to nothing would spoil all three, so they never reach it. A name does once
it has delivered twice, or at once if it has a tie. An array that had a place always does.
"""

import dataclasses
from collections.abc import Iterable

import numpy as np

from soundfix.model.arrays import Ints, Table
from soundfix.model.calibration import ARRAY, NO_ROW, Calibration, Reason
from soundfix.model.report import Roster
from soundfix.model.tables import widened

_LEAST_DELIVERIES = 2


class Shortlist:
    """Translates between the site's numbers and the calibrator's. The site's roster may grow."""

    def __init__(self, site: Roster, previous: Calibration) -> None:
        self.roster = Roster(kinds=site.kinds)
        """The calibrator's."""
        self.tied: Iterable[str] = ()
        self._site = site
        self._site_numbers = np.zeros(0, np.int64)
        self._own_numbers = np.zeros(0, np.int64)
        self._deliveries = np.zeros(0, np.int64)
        named = [table["array"] for table in _tables_naming_arrays(previous).values()]
        self._add(np.unique(np.concatenate([*named, [array for array, _ in previous.rejected_ties]])))
        self.previous = _renumbered(previous, self._own_numbers, self._rows_of(previous.arrays))
        """The calibration to go on from, in the calibrator's numbers."""

    def take(self, reports: Table) -> Table:
        """Return the reports of the listed arrays, in the calibrator's numbers."""
        index = self._site.arrays.index
        self._deliveries = widened(self._deliveries, len(index))
        self._deliveries += np.bincount(reports["array"], minlength=len(index))
        self._deliveries[[index[name] for name in self.tied if name in index]] += _LEAST_DELIVERIES
        heard = np.unique(reports["array"])
        self._add(heard[self._deliveries[heard] >= _LEAST_DELIVERIES])
        reports = reports.compress(self._own_numbers[reports["array"]] != NO_ROW)
        reports["array"] = self._own_numbers[reports["array"]]
        return reports

    def for_site(self, calibration: Calibration) -> Calibration:
        """Return one of the calibrator's calibrations in the site's numbers."""
        numbers = self._site_numbers[: len(calibration.arrays)]
        arrays = _unknown(int(numbers.max(initial=-1)) + 1)
        arrays[numbers] = calibration.arrays
        return _renumbered(calibration, self._site_numbers, arrays)

    def _add(self, arrays: Ints) -> None:
        names, own = self._site.arrays.names, self._own_numbers
        self._own_numbers = own = np.append(own, np.full(len(names) - len(own), NO_ROW))
        arrays = arrays.astype(np.int64)
        new = arrays[own[arrays] == NO_ROW]
        own[new] = [self.roster.arrays.add(names[array]) for array in new.tolist()]
        self._site_numbers = np.append(self._site_numbers, new)

    def _rows_of(self, arrays: Table) -> Table:
        rows, known = _unknown(len(self._site_numbers)), self._site_numbers < len(arrays)
        rows[known] = arrays[self._site_numbers[known]]
        return rows


def _unknown(count: int) -> Table:
    rows = np.zeros(count, ARRAY)
    rows["boot"] = rows["clock"] = rows["placement"] = NO_ROW
    rows["reason"] = Reason.UNLINKED
    return rows


def _tables_naming_arrays(calibration: Calibration) -> dict[str, Table]:
    values = {field.name: getattr(calibration, field.name) for field in dataclasses.fields(calibration)}
    tables = {name: value for name, value in values.items() if isinstance(value, np.ndarray)}
    return {name: table for name, table in tables.items() if "array" in (table.dtype.names or ())}


def _renumbered(calibration: Calibration, numbers: Ints, arrays: Table) -> Calibration:
    tables = {name: table.copy() for name, table in _tables_naming_arrays(calibration).items()}
    for table in tables.values():
        table["array"] = numbers[table["array"]]
    rejected = tuple((int(numbers[array]), cause) for array, cause in calibration.rejected_ties)
    return dataclasses.replace(calibration, arrays=arrays, rejected_ties=rejected, **tables)  # type: ignore[arg-type]
