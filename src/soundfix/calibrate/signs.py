"""Picks out the few reports that show that something has happened, so that a quiet site can rest.

Nearly all of a quiet forest's reports are heartbeats that come as expected, or strays that no other array
hears. Each verdict rests only on earlier reports, and not on how the stream is cut into calls.
"""

from enum import IntEnum

import numpy as np

from soundfix.calibrate.clocks.receipts.boot_habits import BootHabits
from soundfix.locate.kernels.cache import LINE_BYTES, fetch
from soundfix.locate.kernels.kernel import kernel
from soundfix.model.arrays import Floats, Table
from soundfix.model.jit import compiled, inlined
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.model.tables import widened

_TOGETHER_S = 8.0  # three arrays' reports of one sound are received within this, even over a slow radio
_SIGMAS = 4.0  # by which the detections of that time must exceed the usual strays
_MOST_USUAL = 8.0  # strays in that time; more are taken for traffic, so that a busy site never rests
_USUAL_GAIN = 0.02  # the weight of the newest span of that length
_MOST_SPANS = 500.0  # after so many empty spans, no strays are usual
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
    """It is at least the third array's detection within a few seconds, and strays are seldom so thick."""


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
_SITE = np.dtype(
    [
        ("hearers", "i8", 2),  # the last two arrays to have detected anything, newest first
        ("heard_s", "f8", 2),
        ("times_s", "f8", 32),  # a ring of the last detections' receipts
        ("newest", "i8"),
        ("span", "f8"),  # the number of the present span of _TOGETHER_S, and its detections so far
        ("count", "i8"),
        ("usual", "f8"),  # the strays of such a span
    ]
)
_ARRAY_LINES, _FETCHED_AHEAD = _ARRAY.itemsize // LINE_BYTES + 1, 6
_LATE = int(Sign.LATE)
_CLOCK = int(Sign.CLOCK)
_SOUND = int(Sign.SOUND)


class Signs:
    """Reads one site's reports in order of id."""

    def __init__(self) -> None:
        self._arrays, self._boot_habits = np.zeros(0, _ARRAY), BootHabits(np.zeros(0, np.int64))
        self._site = np.zeros(1, _SITE)
        self._site["hearers"], self._site["heard_s"], self._site["times_s"] = -1, -np.inf, -np.inf

    def find(self, reports: Table) -> Table:
        """Return a `SIGN` for each of the next `REPORT` rows that shows anything."""
        signs = self.read(reports)
        return signs.compress(signs["sign"] != Sign.NONE)

    def read(self, reports: Table) -> Table:
        """Return a `SIGN` for every one of the next `REPORT` rows."""
        if (size := int(reports["array"].max(initial=-1)) + 1) > len(self._arrays):
            self._arrays = widened(self._arrays, 2 * size)
        signs, reports = np.zeros(len(reports), SIGN), self._boot_habits.steadied(reports, _STEP_S)
        _find(np.ascontiguousarray(reports), self._arrays, self._site, signs)
        return signs


@compiled
def _find(reports: Table, arrays: Table, site: Table, signs: Table) -> None:
    for row in range(len(reports)):
        fetch(arrays[reports[min(row + _FETCHED_AHEAD, len(reports) - 1)]["array"]], _ARRAY_LINES)
        report, received_s = reports[row], reports[row]["received_s"]
        sign, held_s = _take_lead(report, arrays[report["array"]])
        if report["kind"] != HEARTBEAT_KIND and _take_detection(report["array"], received_s, site[0]):
            sign = _SOUND
        signs[row]["received_s"], signs[row]["sign"] = received_s, sign
        signs[row]["made_s"] = received_s - held_s


@kernel
def _take_detection(array: int, received_s: float, site: np.void) -> bool:
    """Return whether it is a third array's within a few seconds, and they are more than the usual strays."""
    hearers, heard_s, times_s = site["hearers"], site["heard_s"], site["times_s"]
    is_third = array != hearers[0] and array != hearers[1] and received_s - heard_s[1] <= _TOGETHER_S
    if array != hearers[0]:
        hearers[1], heard_s[1] = hearers[0], heard_s[0]
    hearers[0], heard_s[0] = array, received_s
    for _ in range(int(min(received_s // _TOGETHER_S - site["span"], _MOST_SPANS))):
        # It rises slowly and falls fast, so sounds in some of the spans do not pass for strays.
        most = np.sqrt(site["usual"]) + 1
        change = min(max(site["count"] - site["usual"], -most), most / 3)
        site["usual"], site["count"] = min(site["usual"] + _USUAL_GAIN * change, _MOST_USUAL), 0
    site["span"], site["count"] = received_s // _TOGETHER_S, site["count"] + 1
    newest = site["newest"] = (site["newest"] + 1) % len(times_s)
    times_s[newest] = received_s
    many = int(site["usual"] + _SIGMAS * np.sqrt(site["usual"]))
    return bool(is_third and received_s - times_s[newest - many] <= _TOGETHER_S)


@kernel
def _take_lead(report: np.void, array: np.void) -> tuple[int, float]:
    """Return what a report shows of its array's clock and radio, and how much it lags the quickest."""
    received_s, leads_s, count = report["received_s"], array["leads_s"], array["num_leads"]
    lead_s, sign = report["array_time_s"] - received_s, 0
    if np.isnan(lead_s):
        return sign, 0.0
    for older in range(len(leads_s)):
        leads_s[older] -= _MOST_DRIFT * (received_s - array["received_s"])
    array["received_s"] = received_s
    is_new = count == 0 or report["boot"] != array["boot"]
    held_s = 0.0 if is_new else _extremes(leads_s, 0, count)[1] - lead_s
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


@kernel
def _has_stepped(lead_s: float, earlier_s: Floats) -> bool:
    """Return whether this lead is above all the earlier ones, or the last few are all below them."""
    if len(earlier_s) < _USUAL_LEADS:
        return False
    newest_s = _extremes(earlier_s, 0, _LOW_LEADS - 1)[1]
    least_s, most_s = _extremes(earlier_s, _LOW_LEADS - 1, len(earlier_s))
    return bool(lead_s > max(newest_s, most_s) + _STEP_S or max(lead_s, newest_s) < least_s - _STEP_S)


@inlined
def _extremes(leads_s: Floats, start: int, stop: int) -> tuple[float, float]:
    least_s = most_s = leads_s[start]
    for place in range(start + 1, stop):
        least_s, most_s = min(least_s, leads_s[place]), max(most_s, leads_s[place])
    return least_s, most_s
