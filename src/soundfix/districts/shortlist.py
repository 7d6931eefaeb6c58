"""The arrays that a calibrator is told of, under numbers of its own with no gaps.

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

LEAST_DELIVERIES = 2


class Shortlist:
    """Translates between the site's numbers and the calibrator's. The site's roster may grow."""

    def __init__(self, site: Roster, previous: Calibration, arrays: Ints | None = None) -> None:
        """`previous` is in the site's numbers. The list begins with `arrays`, or with those that it names."""
        self.roster = Roster()
        """The calibrator's."""
        self.tied: Iterable[str] = ()
        self._site = site
        self._numbering = Numbering()
        self._deliveries = np.zeros(0, np.int64)
        self.add(arrays_named(previous) if arrays is None else arrays)
        self.previous = self._numbering.narrow(previous)
        """The calibration to go on from, in the calibrator's numbers."""

    @property
    def arrays(self) -> Ints:
        """By the calibrator's number of an array: its number in the site's roster."""
        return self._numbering.arrays

    @property
    def newcomers(self) -> Ints:
        """The arrays that are listed for their reports alone, in the site's numbers."""
        return self._numbering.arrays[len(self.previous.arrays) :]

    def take(self, reports: Table) -> Table:
        """Return the reports of the listed arrays, in the calibrator's numbers."""
        counts = np.bincount(reports["array"], minlength=len(self._deliveries))
        index, heard = self._site.arrays.index, np.flatnonzero(counts)
        self._deliveries = widened(self._deliveries, len(counts)) + counts
        if len(unlisted := heard[self._numbering.of(heard) == UNNUMBERED]):
            is_tied = np.isin(unlisted, [index[name] for name in self.tied if name in index])
            self.add(unlisted[is_tied | (self._deliveries[unlisted] >= LEAST_DELIVERIES)])
        for kind in self._site.kinds.names[len(self.roster.kinds) : reports["kind"].max(initial=0) + 1]:
            self.roster.kinds.add(kind)
        return self._numbering.reports(reports.compress(self._numbering.of(reports["array"]) != UNNUMBERED))

    def for_site(self, calibration: Calibration) -> Calibration:
        """Return one of the calibrator's calibrations in the site's numbers."""
        return self._numbering.widen(calibration)

    def add(self, arrays: Ints) -> None:
        """List some distinct arrays, whatever they have delivered."""
        self._numbering = self._numbering.extended(arrays)
        for array in self._numbering.arrays[len(self.roster.arrays) :].tolist():
            self.roster.arrays.add(self._site.arrays.names[array])
