"""Judges by receipts what an array's boot counter is worth, since firmware counts boots in many ways.

On many chips a wake from sleep is a restart, though the clock runs on. Each such boot ends before its clock
could be learned. So an array whose boots are brief, and all have one *lead* (time less receipt), is given
the one boot `EVERY_BOOT`. A true restart of its clock is then found as a step.

A clock that starts again at every wake is of use only in a long wake, and its array is named.
"""

import numpy as np

from soundfix.calibrate.clocks.receipts.receipt_offsets import MOST_DRIFT
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.calibration import EVERY_BOOT
from soundfix.model.jit import compiled
from soundfix.model.tables import widened

# An array whose clock is set well at each boot keeps its lead too, but it seldom reboots so often in a row.
_TELLING_WAKES = 3
_LONGEST_WAKE_S = 600.0  # from a boot's first delivery to its last; a saw may keep an array awake for this
_LASTING_S = 6 * 3600.0  # a boot that has gone on for this long shows that the firmware has changed
_TELLING_RESTARTS = 8  # of a clock; an array is not sought with fewer reports than this

_HABIT = np.dtype(
    [
        ("known", "?"),
        ("boots", "i8", 2),  # that of its last delivery, and the one before
        ("since_s", "f8"),  # the first receipt of that boot, and the last
        ("received_s", "f8"),
        ("lead_s", "f8"),  # the highest of that boot, less what drift may have taken since
        ("num_wakes", "i8"),  # brief boots in a row whose lead the next one kept
        ("restart_array_time_s", "f8"),  # of the last delivery whose lead fell, and its receipt
        ("restart_received_s", "f8"),
        ("num_restarts", "i8"),  # such falls in a row that took the clock back to about the same time
        ("lost_lead_s", "f8"),  # the lead at the second of them
    ],
    align=True,
)


class BootHabits:
    """Follows each array. The boots of the last epoch carry its verdicts through a restart."""

    def __init__(self, boots: Ints) -> None:
        self._habits = np.zeros(len(boots), _HABIT)
        self._habits["num_wakes"] = _TELLING_WAKES * (boots == EVERY_BOOT)

    def steadied(self, reports: Table, tolerance_s: float) -> Table:
        """Return `REPORT` rows, in order of id, with `EVERY_BOOT` where the counter means nothing.

        Their `seq` is then 0, since it may start again at each wake, and would put reports out of order.
        """
        if (count := int(reports["array"].max(initial=-1)) + 1) > len(self._habits):
            self._habits = widened(self._habits, count)
        if (waking := _follow(reports, self._habits, tolerance_s)).any():
            reports = reports.copy()
            reports["boot"][waking], reports["seq"][waking] = EVERY_BOOT, 0
        return reports

    def are_restless(self, num_arrays: int) -> Mask:
        """Return, by array, whether its clock keeps starting again."""
        return np.asarray(widened(self._habits["num_restarts"][:num_arrays], num_arrays) >= _TELLING_RESTARTS)


@compiled
def _follow(reports: Table, habits: Table, tolerance_s: float) -> Table:
    waking = np.zeros(len(reports), np.bool_)
    for i in range(len(reports)):
        report, habit = reports[i], habits[reports[i]["array"]]
        boots, now_s = habit["boots"], report["received_s"]
        lead_s, drift_s = report["array_time_s"] - now_s, MOST_DRIFT * (now_s - habit["received_s"])
        _note_restart(habit, report, tolerance_s)
        # The boot before the last may still be delivering, or be that of a second device with this name.
        if not habit["known"] or (report["boot"] != boots[0] and report["boot"] != boots[1]):
            if habit["known"] and habit["num_wakes"] < _TELLING_WAKES:
                was_brief = habit["received_s"] - habit["since_s"] < _LONGEST_WAKE_S
                ran_on = abs(lead_s - habit["lead_s"]) < tolerance_s + drift_s
                habit["num_wakes"] = was_brief * (habit["num_wakes"] + ran_on)
            boots[1], boots[0] = boots[0] if habit["known"] else report["boot"], report["boot"]
            habit["known"], habit["since_s"], habit["received_s"], habit["lead_s"] = (
                True,
                now_s,
                now_s,
                lead_s,
            )
        elif report["boot"] == boots[0]:
            habit["received_s"], habit["lead_s"] = now_s, max(lead_s, habit["lead_s"] - drift_s)
            habit["num_wakes"] *= now_s - habit["since_s"] < _LASTING_S
        waking[i] = habit["num_wakes"] >= _TELLING_WAKES
    return waking


@kernel
def _note_restart(habit: Record, report: Record, tolerance_s: float) -> None:
    """Count a delivery by which the clock has made less than half its way since the last such one.

    The pieces of a slow backlog do that too. But a clock that has started again never regains its lead.
    """
    lead_s = report["array_time_s"] - report["received_s"]
    if lead_s > habit["lost_lead_s"] + tolerance_s:
        habit["num_restarts"] = min(habit["num_restarts"], 1)
    shown_s = report["array_time_s"] - habit["restart_array_time_s"]
    passed_s = report["received_s"] - habit["restart_received_s"]
    if abs(shown_s) > _LONGEST_WAKE_S:
        habit["num_restarts"] = 0
    elif passed_s > 2 * max(abs(shown_s), tolerance_s):
        habit["num_restarts"] += 1
    else:
        return
    if habit["num_restarts"] == 2:
        habit["lost_lead_s"] = lead_s
    habit["restart_array_time_s"], habit["restart_received_s"] = report["array_time_s"], report["received_s"]
