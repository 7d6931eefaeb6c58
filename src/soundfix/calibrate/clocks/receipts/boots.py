"""Decides which reports begin a new boot, and keeps each boot's clock rows to that boot.

A higher boot is a reboot at once. A lower one is a backlog, unless it goes on alone and live: then the
counter has been reset. No report is a reboot if an ended clock shows it to be from the end of its run.
"""

import numpy as np

from soundfix.calibrate.clocks.receipts.one_report_clocks import cover_one_report
from soundfix.calibrate.clocks.receipts.receipt_offsets import MOST_DRIFT
from soundfix.calibrate.state.working_map import WorkingMap, array_time_s, grown
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import CLOCK, NO_ROW, ClockIndex, clock_sigma_s
from soundfix.model.jit import compiled
from soundfix.model.tables import recast

# A lower boot is live once its lead has held for so many deliveries and so long. On a radio that is too
# uneven for that, it must only have stopped rising, for many more.
_RESET_DELIVERIES = 8
_RESET_S = 20.0
_UNEVEN_DELIVERIES = 60
_UNEVEN_S = 600.0
_END_SIGMAS = 4.0  # of a clock's error; a boot's clock goes on so far beyond the first receipt from the next
_UNFOLLOWED_S = 60.0  # a report may be this much older than the last that its clock was followed by

_LOWER = np.dtype(
    [
        ("boot", "i8"),  # NO_ROW unless the last delivery was of a lower boot
        ("first_id", "i8"),
        ("lead_s", "f8"),  # its highest, and since when
        ("since_s", "f8"),
        ("count", "i8"),  # the deliveries since then
        ("held_lead_s", "f8"),  # that lead, or a lower one if the clock has stepped back; and since when
        ("held_since_s", "f8"),
        ("score", "i8"),  # the deliveries with it, less those without
    ],
    align=True,
)


class Boots:
    """Follows the boot counter of each array of a working map."""

    def __init__(self, working_map: WorkingMap) -> None:
        self._working_map, self._lower = working_map, np.zeros(0, _LOWER)

    def begun(self, reports: Table, tolerance_s: float) -> Ints:
        """Take `REPORT` rows in order of id. Return the first id of the boot that each shows, or NO_ROW."""
        arrays = self._working_map.arrays
        self._lower = grown(self._lower, len(arrays), boot=NO_ROW)
        # A restarted calibrator reads again what came before the present boot.
        past = (reports["id"] < arrays["boot_id"][reports["array"]]) | self._are_left_over(reports)
        return _follow(reports, past, arrays["boot"].copy(), self._lower, tolerance_s)

    def _are_left_over(self, reports: Table) -> Mask:
        working_map = self._working_map
        other = reports["boot"] != working_map.arrays["boot"][reports["array"]]
        if other.any():
            clocks = working_map.clocks
            ended = clocks.compress((clocks["until_array_time_s"] < np.inf) & ~cover_one_report(clocks))
            ended["from_array_time_s"] = ended["updated_array_time_s"] - _UNFOLLOWED_S
            other[other] = ClockIndex(recast(ended, CLOCK)).read(reports[other])[0] != NO_ROW
        return np.asarray(other)


def end_boots(working_map: WorkingMap, arrays: Ints, received_s: Floats) -> None:
    """End the clocks of some arrays, whose next boots were heard from at these times."""
    if len(arrays):
        until_s = np.full(len(working_map.arrays), np.inf)
        np.minimum.at(until_s, arrays, received_s)
        rows = (working_map.clocks["until_array_time_s"] == np.inf) & np.isin(
            working_map.clocks["array"], arrays
        )
        clocks = working_map.clocks[rows]
        shown_s = array_time_s(clocks, until_s[clocks["array"]])
        working_map.end_clocks(rows, shown_s + _END_SIGMAS * clock_sigma_s(clocks, shown_s))


def ended_clocks(working_map: WorkingMap) -> Mask:
    """Return the clock rows of the present boots that have been withdrawn. A boot's number may recur."""
    clocks, watched = working_map.clocks, working_map.arrays[["boot", "boot_id"]][working_map.clocks["array"]]
    present = (clocks["boot"] == watched["boot"]) & (clocks["first_id"] >= watched["boot_id"])
    until_s = clocks["until_array_time_s"]
    return np.asarray(
        present & (clocks["from_array_time_s"] < until_s) & (until_s < np.inf) & ~cover_one_report(clocks)
    )


def last_ended_clocks(working_map: WorkingMap) -> Ints:
    """Return, by array, the newest of those rows, or NO_ROW."""
    rows, last = np.flatnonzero(ended_clocks(working_map)), np.full(len(working_map.arrays), NO_ROW)
    rows = rows[np.argsort(working_map.clocks["first_id"][rows], kind="stable")]
    last[working_map.clocks["array"][rows]] = rows
    return last


@compiled
def _follow(reports: Table, past: Mask, boots: Ints, lowers: Table, tolerance_s: float) -> Ints:
    begun = np.full(len(reports), NO_ROW, np.int64)
    for i in range(len(reports)):
        report, array = reports[i], reports[i]["array"]
        lower, now_s = lowers[array], report["received_s"]
        if past[i]:
            continue
        if report["boot"] >= boots[array]:
            begun[i] = report["id"] if report["boot"] > boots[array] else NO_ROW
            boots[array], lower["boot"] = report["boot"], NO_ROW
            continue
        lead_s = report["array_time_s"] - now_s
        if report["boot"] != lower["boot"]:
            lower["boot"], lower["first_id"], lower["lead_s"] = report["boot"], report["id"], -np.inf
            lower["score"] = 0
        if lead_s > lower["lead_s"] + tolerance_s + MOST_DRIFT * (now_s - lower["since_s"]):
            lower["lead_s"], lower["since_s"], lower["count"] = lead_s, now_s, 0
        lower["count"] += 1
        reach_s = tolerance_s + MOST_DRIFT * (now_s - lower["held_since_s"])
        if lower["score"] == 0 or lead_s > lower["held_lead_s"] + reach_s:
            lower["held_lead_s"], lower["held_since_s"], lower["score"] = lead_s, now_s, 0
        lower["score"] += 1 if lead_s > lower["held_lead_s"] - reach_s else -1
        steady = lower["score"] >= _RESET_DELIVERIES and now_s - lower["held_since_s"] > _RESET_S
        if steady or (lower["count"] >= _UNEVEN_DELIVERIES and now_s - lower["since_s"] > _UNEVEN_S):
            begun[i], boots[array], lower["boot"] = lower["first_id"], report["boot"], NO_ROW
    return begun
