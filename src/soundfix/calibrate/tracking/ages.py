"""Takes a report's stated age off its receipt, so that a queue or a slow link is not mistaken for a clock."""

import numpy as np

from soundfix.calibrate.clocks.filters.receipts import CLOCK_SIGMAS, receipt_sigma_s
from soundfix.calibrate.clocks.receipts.receipt_offsets import MOST_DRIFT
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.arrays import Mask, Table
from soundfix.model.calibration import CLOCK, NO_ROW, ClockIndex
from soundfix.model.jit import compiled
from soundfix.model.tables import recast, widened

_MOST_CREDIT = 8  # an array's ages are judged by about so many of the last that said anything

_RECORD = np.dtype(
    [
        ("lead_s", "f8"),  # the time less the receipt of its last delivery, then that one's receipt and age
        ("received_s", "f8"),
        ("age_s", "f8"),
        ("credit", "i8"),  # the times that a change of age explained that of the lead, less those it made one
    ],
    align=True,
)


class Ages:
    """Receipts must not fall as ids rise, so an age takes its report back only as far as the one before."""

    def __init__(self, working_map: WorkingMap) -> None:
        self._working_map, self._received_s = working_map, -np.inf
        self._records = np.zeros(0, _RECORD)

    def deducted(self, reports: Table) -> Table:
        """Return `REPORT` rows, in order of id, as if they had not waited.

        An age is passed over if by it the report came before its sound, or if its array's ages make their
        leads less steady, as when they are in milliseconds. Each `age_s` is left as what is believed of it
        and could not be taken off.
        """
        if (count := int(reports["array"].max(initial=-1)) + 1) > len(self._records):
            self._records = widened(self._records, count)
        tolerance_s = self._working_map.radio.tolerance_s
        believed = _judge(reports, self._records, tolerance_s)
        if reports["age_s"].any():
            reports, clocks = reports.copy(), self._working_map.clocks[~self._working_map.clocks["rough"]]
            heard_s = reports["received_s"] - believed * reports["age_s"]
            rows, made_s = ClockIndex(recast(clocks, CLOCK)).read(reports)
            read = np.flatnonzero(rows != NO_ROW)
            error_s = CLOCK_SIGMAS * receipt_sigma_s(clocks[rows[read]], reports["array_time_s"][read])
            faulty = read[heard_s[read] < made_s[read] - error_s - tolerance_s]
            heard_s[faulty] = reports["received_s"][faulty]
            reports["received_s"] = np.maximum.accumulate(heard_s.clip(self._received_s))
            reports["age_s"] = reports["received_s"] - heard_s
        self._received_s = reports["received_s"][-1:].max(initial=self._received_s)
        return reports


@compiled
def _judge(reports: Table, records: Table, tolerance_s: float) -> Mask:
    """Return which reports have an age, and are of an array whose ages have not been found faulty."""
    believed = np.zeros(len(reports), np.bool_)
    for i in range(len(reports)):
        report, record = reports[i], records[reports[i]["array"]]
        lead_s, aged_s = report["array_time_s"] - report["received_s"], report["age_s"] - record["age_s"]
        reach_s = tolerance_s + MOST_DRIFT * (report["received_s"] - record["received_s"])
        if abs(aged_s) > 2 * reach_s:
            risen_s = lead_s - record["lead_s"]
            credit = record["credit"] + (abs(risen_s + aged_s) < reach_s) - (abs(risen_s) < reach_s)
            record["credit"] = min(max(credit, -_MOST_CREDIT), _MOST_CREDIT)
        record["lead_s"], record["received_s"], record["age_s"] = (
            lead_s,
            report["received_s"],
            report["age_s"],
        )
        believed[i] = report["age_s"] > 0 and record["credit"] >= 0
    return believed
