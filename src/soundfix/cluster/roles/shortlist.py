"""The arrays that a node's calibrator is told of, under numbers of its own with no gaps.

The calibrator sizes its memory and paces its work by the number of arrays, and waits for the typical one to
have heard enough. Names that came to nothing would spoil all three, so they never reach it. A name does once
it has delivered twice, or at once if it has a tie. An array that had a place always does.
"""

from collections.abc import Iterable

import numpy as np

from soundfix.model.arrays import Ints, Table
from soundfix.model.calibration import Calibration
from soundfix.model.numbering import UNNUMBERED, Numbering, arrays_named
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
        self._numbering = Numbering()
        self._deliveries = np.zeros(0, np.int64)
        self._add(arrays_named(previous))
        self.previous = self._numbering.narrow(previous)
        """The calibration to go on from, in the calibrator's numbers."""

    @property
    def newcomers(self) -> Ints:
        """The arrays that are listed for their reports alone, in the site's numbers."""
        return self._numbering.arrays[len(self.previous.arrays) :]

    def take(self, reports: Table) -> Table:
        """Return the reports of the listed arrays, in the calibrator's numbers."""
        index = self._site.arrays.index
        self._deliveries = widened(self._deliveries, len(index))
        self._deliveries += np.bincount(reports["array"], minlength=len(index))
        self._deliveries[[index[name] for name in self.tied if name in index]] += _LEAST_DELIVERIES
        heard = np.unique(reports["array"])
        self._add(heard[self._deliveries[heard] >= _LEAST_DELIVERIES])
        for array, number in zip(heard.tolist(), self._numbering.of(heard).tolist(), strict=True):
            if number != UNNUMBERED and array in self._site.gateways:
                self.roster.gateways[number] = self._site.gateways[array]
        return self._numbering.reports(reports.compress(self._numbering.of(reports["array"]) != UNNUMBERED))

    def for_site(self, calibration: Calibration) -> Calibration:
        """Return one of the calibrator's calibrations in the site's numbers."""
        return self._numbering.widen(calibration)

    def _add(self, arrays: Ints) -> None:
        self._numbering = self._numbering.extended(arrays)
        for array in self._numbering.arrays[len(self.roster.arrays) :].tolist():
            self.roster.arrays.add(self._site.arrays.names[array])
