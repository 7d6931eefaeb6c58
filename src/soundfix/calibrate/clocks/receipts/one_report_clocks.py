"""A *one-report clock* is a rough clock row that covers one report, and dates it by its receipt.

It is made for a report that is known to have come live, while the other rows misread it. Of the rows that
cover a report the likeliest is taken, so it prevails without any change to them. It is no run of a clock.
"""

import numpy as np

from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import CLOCK, NO_ROW, ClockIndex
from soundfix.model.tables import recast


def cover_one_report(clocks: Table) -> Mask:
    """Return which `CLOCK` rows are one-report clocks."""
    return np.asarray(clocks["until_array_time_s"] == np.nextafter(clocks["from_array_time_s"], np.inf))


def read_by_runs(reports: Table, clocks: Table) -> tuple[Ints, Floats]:
    """Return what `ClockIndex.read` would if there were no one-report clocks."""
    runs = np.flatnonzero(~cover_one_report(clocks))
    rows, time_s = ClockIndex(recast(clocks, CLOCK).take(runs)).read(reports)
    return np.append(runs, NO_ROW)[rows], time_s
