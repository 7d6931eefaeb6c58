"""Changes to what a working map knows of each array: its boot, its counts, and when it is examined next."""

import numpy as np

from soundfix.calibrate.state.working_map.tables import (
    WATCHED,
    Rows,
)
from soundfix.calibrate.state.working_map.view import MapView
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import (
    NO_ROW,
    Reason,
    Refusal,
    State,
)
from soundfix.model.jit import compiled
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.model.sensing import count_side
from soundfix.model.tables import joined

_FIRST_STRAY_SHARE = 0.5  # This is amid the range of real arrays.
_THERMOMETER_MEMORY_S = 1800.0  # The air changes by about a degree in this time.
_REBOOTED = int(Reason.REBOOTED)


class ArrayRecords(MapView):
    """The layer of a working map that keeps its `arrays`."""

    def know_arrays(self, count: int) -> None:
        """Make sure that there is a row for each of `count` arrays."""
        if count > len(self.arrays):
            new = np.zeros(count - len(self.arrays), WATCHED)
            new["clock"] = new["placement"] = new["boot"] = NO_ROW
            new["stepped_array_time_s"] = -np.inf
            new["reason"], new["temperature_c"], new["stray_share"] = (
                Reason.UNLINKED,
                np.nan,
                _FIRST_STRAY_SHARE,
            )
            self.arrays = joined(self.arrays, new)
            self.gaps.know_arrays(count)

    def note_reports(self, reports: Table, begun: Ints) -> tuple[Mask, Floats]:
        """Count new `REPORT` rows. `begun` has the first id of the new boot that each shows, or NO_ROW.

        An array that has rebooted loses its present clock. Return which reports showed a reboot, and each
        report's temperature by its array's last reading.
        """
        rebooted, temperature_c = np.zeros(len(reports), bool), np.empty(len(reports))
        _note(reports, begun, self.arrays, temperature_c, rebooted)
        return rebooted, temperature_c

    def begin_again(self, arrays: Ints, since_ids: Ints | int, reports: Table) -> None:
        """Have some arrays that lack clocks sought by their reports from these ids on, among `reports`."""
        watched = self.arrays
        watched["since_id"][arrays], watched["review_reports"][arrays] = since_ids, 0
        since = reports["array"][reports["id"] >= watched["since_id"][reports["array"]]]
        num_since = np.bincount(since, minlength=len(watched))
        watched["since_reports"][arrays] = watched["num_reports"][arrays] - num_since[arrays]
        self.clear_watch(arrays)

    def discount_reports(self, arrays: Mask, num_reports: Ints) -> None:
        """Keep each of these arrays' first `num_reports` from counting as spent on the search for a clock."""
        self.arrays["since_reports"][arrays] = np.maximum(self.arrays["since_reports"], num_reports)[arrays]
        self.examine_soon(arrays)

    def examine_soon(self, arrays: Rows) -> None:
        """Let these arrays be sought or audited in the next round."""
        self.arrays["due_reports"][arrays] = 0

    def postpone(self, array: int, num_reports: int) -> None:
        """Keep an array from being sought or audited until it has sent so many more reports."""
        self.arrays["due_reports"][array] = self.arrays["num_reports"][array] + num_reports

    def plan_review(self, arrays: Rows, num_reports: Ints | int) -> None:
        """Have these arrays' young placements reviewed after so many more reports."""
        self.arrays["review_reports"][arrays] = self.arrays["num_reports"][arrays] + num_reports

    def cancel_review(self, arrays: Rows) -> None:
        self.arrays["review_reports"][arrays] = 0

    def plan_recheck(self, array: int, num_reports: int | None) -> None:
        """Have an array's place checked after so many more reports, or not at all."""
        due = 0 if num_reports is None else self.arrays["num_reports"][array] + num_reports
        self.arrays["recheck_reports"][array] = due

    def suspect(self, arrays: Ints, misfit: float, since_ids: Ints) -> None:
        """Give these arrays this much evidence of a change, from these reports on, to have them audited."""
        self.arrays["misfit"][arrays], self.arrays["since_id"][arrays] = misfit, since_ids

    def acquit(self, array: int, share_kept: float) -> None:
        """Note that an audit found no change. The array keeps this share of its symptoms."""
        self.arrays["misfit"][array] = 0.0
        self.arrays["symptoms"][array] *= share_kept

    def excuse_symptoms(self, arrays: Rows) -> None:
        """Forget how these arrays' residuals lean, since a fault of the map explains it."""
        self.arrays["symptoms"][arrays] = 0.0

    def clear_watch(self, arrays: Ints | int) -> None:
        """Forget the signs that these arrays have changed."""
        for name in ("misfit", "symptoms", "symptom_variances", "due_reports"):
            self.arrays[name][arrays] = 0

    def note_steps(self, arrays: Ints, array_times_s: Floats) -> None:
        """Keep these arrays' next clocks from reaching back beyond the times at which they stepped."""
        self.arrays["stepped_array_time_s"][arrays] = array_times_s

    def note_refusal(self, array: int, refusal: Refusal, reason: Reason | None = None) -> None:
        """Note why a search for an array was declined, and perhaps what that shows of it."""
        self.arrays["refusal"][array] = refusal
        if reason is not None:
            self.arrays["reason"][array] = reason

    def note_unfit(self, unfit: Mask, refusal: Refusal) -> None:
        """Give exactly these arrays a refusal that their firmware causes."""
        self.arrays["refusal"][self.arrays["refusal"] == refusal] = Refusal.NONE
        self.arrays["refusal"][unfit] = refusal

    def note_reasons(self, arrays: Rows, reasons: Ints | Reason) -> None:
        """Say why these arrays are out of use."""
        self.arrays["reason"][arrays] = reasons

    def note_second_names(self, arrays: Mask) -> None:
        """Mark exactly these arrays as further names of devices that are in use under another."""
        self.arrays["second_name"] = arrays

    def note_unconfirmed(self, arrays: Mask) -> None:
        """Have exactly these arrays published as `unconfirmed`."""
        self.arrays["state"] = State.UNCONFIRMED * arrays


@compiled
def _note(reports: Table, begun: Ints, arrays: Table, temperature_c: Floats, rebooted: Mask) -> None:
    for i in range(len(reports)):
        report, array = reports[i], arrays[reports[i]["array"]]
        if array["num_deliveries"] == 0:
            array["first_id"] = report["id"]
        array["num_deliveries"] += 1
        array["last_id"], array["last_received_s"] = report["id"], report["received_s"]
        if begun[i] != NO_ROW:
            rebooted[i], array["boot_id"] = array["boot"] != NO_ROW, begun[i]
            array["stepped_array_time_s"] = -np.inf
            array["boot"], array["clock"], array["due_reports"] = report["boot"], NO_ROW, 0
            array["review_reports"] = 0
            array["since_id"], array["since_reports"] = begun[i], array["num_reports"]
            if array["placement"] != NO_ROW:
                array["reason"] = _REBOOTED
        if report["kind"] != HEARTBEAT_KIND:
            array["num_reports"] += 1
            array["since_reports"] += report["id"] < array["boot_id"]  # it is read again after a restart
        if report["reliability"] > 0:
            count_side(array["sides"], report["doa"][2])
        if not np.isnan(report["temperature_c"]):
            array["temperature_c"], array["temperature_s"] = report["temperature_c"], report["received_s"]
        recent = report["received_s"] - array["temperature_s"] < _THERMOMETER_MEMORY_S
        temperature_c[i] = array["temperature_c"] if recent else np.nan
