"""Picks out the few reports that show that something has happened, so that a quiet site can rest.

Nearly all of a quiet forest's reports are heartbeats that come as expected, or strays that no other array
hears. Each verdict rests only on earlier reports, and not on how the stream is cut into calls.
"""

from enum import IntEnum

import numpy as np

from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.jit import compiled
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.model.tables import widened

_TOGETHER_S = 8.0  # three arrays' reports of one sound are received within this, even over a slow radio
_STEP_S = 0.5  # receipts cannot show a smaller step of a clock
_LATE_S = 5.0  # a report that the radio held for longer may complete a sound of the past
_USUAL_LEADS = 8  # the range of so many leads covers the radio's usual scatter
_LOW_LEADS = 3  # so many late receipts in a row are no chance


class Sign(IntEnum):
    """What a report shows. Each includes the ones before it."""

    NONE = 0
    LATE = 1
    """It is a detection that was long on its way."""
    CLOCK = 2
    """Its array is new or has rebooted, or its clock has stepped."""
    SOUND = 3
    """It is at least the third array's detection within a few seconds."""


SIGN = np.dtype([("received_s", "f8"), ("sign", "i8")])
# A report's lead is its own time less that of its receipt. The newest come first.
_ARRAY = np.dtype([("boot", "i8"), ("num_leads", "i8"), ("leads_s", "f8", _LOW_LEADS + _USUAL_LEADS)])
_LATE, _CLOCK, _SOUND = int(Sign.LATE), int(Sign.CLOCK), int(Sign.SOUND)


class Signs:
    """Reads one site's reports in order of id."""

    def __init__(self) -> None:
        self._arrays = np.zeros(0, _ARRAY)
        self._hearers, self._heard_s = np.full(2, -1), np.full(2, -np.inf)
        """The last two arrays to have detected anything, newest first, and when."""

    def find(self, reports: Table) -> Table:
        """Return a `SIGN` for each of the next `REPORT` rows that shows anything."""
        if (size := int(reports["array"].max(initial=-1)) + 1) > len(self._arrays):
            self._arrays = widened(self._arrays, 2 * size)
        signs = np.zeros(len(reports), SIGN)
        _find(np.ascontiguousarray(reports), self._arrays, self._hearers, self._heard_s, signs)
        return signs.compress(signs["sign"] != Sign.NONE)


@compiled
def _find(reports: Table, arrays: Table, hearers: Ints, heard_s: Floats, signs: Table) -> None:
    for row in range(len(reports)):
        report, array, sign = reports[row], arrays[reports[row]["array"]], 0
        received_s, leads_s = report["received_s"], array["leads_s"]
        lead_s, count = report["array_time_s"] - received_s, array["num_leads"]
        if count == 0 or report["boot"] != array["boot"] or _has_stepped(lead_s, leads_s[:count]):
            sign, count = _CLOCK, 0
        elif report["kind"] != HEARTBEAT_KIND and lead_s < leads_s[:count].max() - _LATE_S:
            sign = _LATE
        for older in range(len(leads_s) - 1, 0, -1):
            leads_s[older] = leads_s[older - 1]
        leads_s[0], array["boot"], array["num_leads"] = lead_s, report["boot"], min(count + 1, len(leads_s))
        if report["kind"] != HEARTBEAT_KIND:
            if report["array"] != hearers[0]:
                if report["array"] != hearers[1] and received_s - heard_s[1] <= _TOGETHER_S:
                    sign = _SOUND
                hearers[1], heard_s[1] = hearers[0], heard_s[0]
            hearers[0], heard_s[0] = report["array"], received_s
        signs[row]["received_s"], signs[row]["sign"] = received_s, sign


@compiled
def _has_stepped(lead_s: float, earlier_s: Floats) -> bool:
    """Return whether this lead is above all the earlier ones, or the last few are all below them."""
    least_s = _STEP_S if len(earlier_s) >= _USUAL_LEADS else _LATE_S
    if lead_s > earlier_s.max() + least_s:
        return True
    last_s, before_s = earlier_s[: _LOW_LEADS - 1], earlier_s[_LOW_LEADS - 1 :]
    return len(before_s) > 0 and bool(max(lead_s, last_s.max()) < before_s.min() - least_s)
