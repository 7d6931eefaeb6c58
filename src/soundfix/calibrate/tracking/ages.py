"""Takes a report's stated age off its receipt, so that a queue or a slow link is not mistaken for a clock."""

import numpy as np

from soundfix.calibrate.state.chart import Chart
from soundfix.calibrate.tracking.receipts import receipt_sigma_s
from soundfix.model.arrays import Table
from soundfix.model.calibration import CLOCK, NO_ROW, ClockIndex
from soundfix.model.tables import recast

_CLOCK_SIGMAS = 3.0  # of a clock's error, by which a report may seem to have come before its sound


class Ages:
    """Receipts must not fall as ids rise, so an age takes its report back only as far as the one before."""

    def __init__(self, chart: Chart) -> None:
        self._chart, self._received_s = chart, -np.inf

    def deducted(self, reports: Table) -> Table:
        """Return `REPORT` rows, in order of id, as if they had not waited.

        An age by which a report would have come before its sound is faulty, and is passed over.
        """
        if reports["age_s"].any():
            reports, clocks = reports.copy(), self._chart.clocks[~self._chart.clocks["rough"]]
            heard_s = reports["received_s"] - reports["age_s"]
            rows, made_s = ClockIndex(recast(clocks, CLOCK)).read(reports)
            read = np.flatnonzero(rows != NO_ROW)
            error_s = _CLOCK_SIGMAS * receipt_sigma_s(clocks[rows[read]], reports["array_time_s"][read])
            faulty = read[heard_s[read] < made_s[read] - error_s - self._chart.radio.tolerance_s]
            heard_s[faulty] = reports["received_s"][faulty]
            reports["received_s"] = np.maximum.accumulate(heard_s.clip(self._received_s))
        self._received_s = reports["received_s"][-1:].max(initial=self._received_s)
        return reports
