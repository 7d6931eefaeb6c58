"""Picks out the few reports that show that something has happened, so that a quiet site can rest.

Nearly all of a quiet forest's reports are heartbeats that come as expected, or strays that no other array
hears. Each verdict rests only on earlier reports, and not on how the stream is cut into calls.
"""

from enum import IntEnum

import numpy as np

from soundfix.calibrate.state.boot_habits import BootHabits
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.jit import compiled
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.model.tables import widened

_TOGETHER_S = 8.0  # three arrays' reports of one sound are received within this, even over a slow radio
_STEP_S = 0.5  # receipts cannot show a smaller step of a clock
_LATE_S = 5.0  # a report that the radio held for longer may complete a sound of the past
_USUAL_LEADS = 8  # the range of so many leads covers the radio's usual scatter
_LOW_LEADS = 3  # so many late receipts in a row are no chance
_STEADY_S = 30.0  # a backlog gains on the present within this, and a clock that has stepped back does not
_MOST_DRIFT = 25e-6  # a lead can fall at this rate with no step


class Sign(IntEnum):
    """What a report shows. Each includes the ones before it."""

    NONE = 0
    LATE = 1
    """It is a detection that was long on its way."""
    CLOCK = 2
    """Its array is new or has rebooted, or its clock has stepped."""
    SOUND = 3
    """It is at least the third array's detection within a few seconds."""


SIGN = np.dtype(
    [
        ("received_s", "f8"),
        ("sign", "i8"),
        (
            "made_s",
            "f8",
        ),  # when it would have come, had its radio been at its quickest; NaN if that is unknown
    ]
)
# A report's lead is its own time less that of its receipt. The newest come first.
_ARRAY = np.dtype(
    [
        ("boot", "i8"),
        ("received_s", "f8"),
        ("num_leads", "i8"),
        ("leads_s", "f8", _LOW_LEADS + _USUAL_LEADS),
        ("num_late", "i8"),  # its reports in a row that seem equally late, which are not among the leads
        ("late_lead_s", "f8"),
        ("late_since_s", "f8"),
    ]
)
_LATE, _CLOCK, _SOUND = int(Sign.LATE), int(Sign.CLOCK), int(Sign.SOUND)


class Signs:
    """Reads one site's reports in order of id."""

    def __init__(self) -> None:
        self._arrays, self._boot_habits = np.zeros(0, _ARRAY), BootHabits(np.zeros(0, np.int64))
        self._hearers, self._heard_s = np.full(2, -1), np.full(2, -np.inf)
        """The last two arrays to have detected anything, newest first, and when."""

    def find(self, reports: Table) -> Table:
        """Return a `SIGN` for each of the next `REPORT` rows that shows anything."""
        signs = self.read(reports)
        return signs.compress(signs["sign"] != Sign.NONE)

    def read(self, reports: Table) -> Table:
        """Return a `SIGN` for every one of the next `REPORT` rows."""
        if (size := int(reports["array"].max(initial=-1)) + 1) > len(self._arrays):
            self._arrays = widened(self._arrays, 2 * size)
        signs, reports = np.zeros(len(reports), SIGN), self._boot_habits.steadied(reports, _STEP_S)
        _find(np.ascontiguousarray(reports), self._arrays, self._hearers, self._heard_s, signs)
        return signs


@compiled
def _find(reports: Table, arrays: Table, hearers: Ints, heard_s: Floats, signs: Table) -> None:
    for row in range(len(reports)):
        report, received_s = reports[row], reports[row]["received_s"]
        sign, held_s = _take_lead(report, arrays[report["array"]])
        if report["kind"] != HEARTBEAT_KIND:
            if report["array"] != hearers[0]:
                if report["array"] != hearers[1] and received_s - heard_s[1] <= _TOGETHER_S:
                    sign = _SOUND
                hearers[1], heard_s[1] = hearers[0], heard_s[0]
            hearers[0], heard_s[0] = report["array"], received_s
        signs[row]["received_s"], signs[row]["sign"], signs[row]["made_s"] = (
            received_s,
            sign,
            received_s - held_s,
        )


@compiled
def _take_lead(report: np.void, array: np.void) -> tuple[int, float]:
    """Return what a report shows of its array's clock and radio, and how much it lags the quickest."""
    received_s, leads_s, count = report["received_s"], array["leads_s"], array["num_leads"]
    lead_s, sign = report["array_time_s"] - received_s, 0
    if np.isnan(lead_s):
        return sign, 0.0
    leads_s -= _MOST_DRIFT * (received_s - array["received_s"])
    array["received_s"] = received_s
    is_new = count == 0 or report["boot"] != array["boot"]
    held_s = 0.0 if is_new else leads_s[:count].max() - lead_s
    if held_s > _LATE_S:
        if array["num_late"] == 0 or abs(lead_s - array["late_lead_s"]) > _LATE_S:
            array["num_late"], array["late_lead_s"], array["late_since_s"] = 0, lead_s, received_s
        array["num_late"] += 1
        if array["num_late"] < _LOW_LEADS or received_s < array["late_since_s"] + _STEADY_S:
            return _LATE * (report["kind"] != HEARTBEAT_KIND), held_s
    if is_new or abs(held_s) > _LATE_S or _has_stepped(lead_s, leads_s[:count]):
        # A lead that leaps ahead may be a backlog's, which is gaining on the present.
        sign, count, held_s = _CLOCK, 0, np.nan if held_s < -_LATE_S else 0.0
    for older in range(len(leads_s) - 1, 0, -1):
        leads_s[older] = leads_s[older - 1]
    leads_s[0], array["boot"] = lead_s, report["boot"]
    array["num_leads"], array["num_late"] = min(count + 1, len(leads_s)), 0
    return sign, 0.0 if held_s < 0 else held_s


@compiled
def _has_stepped(lead_s: float, earlier_s: Floats) -> bool:
    """Return whether this lead is above all the earlier ones, or the last few are all below them."""
    if len(earlier_s) < _USUAL_LEADS:
        return False
    last_s = max(lead_s, earlier_s[: _LOW_LEADS - 1].max())
    return bool(lead_s > earlier_s.max() + _STEP_S or last_s < earlier_s[_LOW_LEADS - 1 :].min() - _STEP_S)
