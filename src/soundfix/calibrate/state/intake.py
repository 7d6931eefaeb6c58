"""What every report tells at once, with no association: who is there, in which boot, and how warm it is."""

import numpy as np

from soundfix.calibrate.clocks.receipts.boots import Boots, end_boots
from soundfix.calibrate.clocks.receipts.jumps import Jumps
from soundfix.calibrate.clocks.receipts.radio import LONGEST_DELAY_S
from soundfix.calibrate.clocks.receipts.receipt_offsets import ApparentOffsets
from soundfix.calibrate.stage_options import SAMPLING
from soundfix.calibrate.state.namesakes import Namesakes
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, Reason
from soundfix.model.jit import compiled
from soundfix.model.report import HEARTBEAT_KIND, MAX_ARRAYS, REPORT
from soundfix.model.tables import Recent, rows_of

# Enough for a cold start where nine sounds in ten come from a few spots, within 300 MB at any size.
_REPORTS_PER_ARRAY = 1000
_CAPACITY = (20_000, 3_000_000)
# In birdsong it takes this many, which are kept while unplaced arrays have sent this share of the reports.
_STARTING_REPORTS_PER_ARRAY = 2500
_STARTING_SHARE = 0.05
_ROOM_PER_REPORT = 50  # a name that has said little claims no more room than this for each report
# An array is silent once it has missed this many of its usual deliveries, and for this long.
_MISSED_DELIVERIES = 40.0
_MIN_SILENCE_S = 60.0
# Once this share of the reports are a backlog's, room is made for all that come, for so long after the last.
_BACKLOG_SHARE = 0.1
_BACKLOG_KEPT_S = 600.0
_BACKLOG_REPORTS = 3  # a backlog counts as so many, which is enough for a search as soon as it has drained


class Intake:
    """Keeps the recent reports, without heartbeats, and brings the map's arrays up to date with them."""

    def __init__(self, working_map: WorkingMap) -> None:
        self._working_map = working_map
        self._recent = Recent(REPORT)
        self.last_id = -1
        self._num_late, self._late_s = 0, -np.inf
        self.jumps = Jumps(working_map)
        self.leads = ApparentOffsets(working_map)
        self._namesakes = Namesakes(working_map)
        self._boots = Boots(working_map)
        self._barred = np.zeros(MAX_ARRAYS, bool)
        self._barred[: len(working_map.arrays)] = self._namesakes.shared

    @property
    def reports(self) -> Table:
        return self._recent.rows

    def observe(self, reports: Table) -> None:
        """Take `REPORT` rows in order of id. Those of a new array may be older than some that it has."""
        if not len(reports):
            return
        working_map = self._working_map
        working_map.know_arrays(int(reports["array"].max()) + 1)
        begun = self._boots.begun(reports, self.leads.tolerance_s)
        rebooted, temperature_c = working_map.note_reports(reports, begun)
        end_boots(working_map, reports["array"][rebooted], reports["received_s"][rebooted])
        working_map.note_sensing(np.flatnonzero(np.bincount(reports["array"])))
        self.jumps.observe(reports)
        self.leads.observe(reports)
        self._discount_backlogs(max(int(reports["id"][0]), self.last_id + 1))
        self._namesakes.observe(reports)
        own_name = ~self._namesakes.shared[reports["array"]]
        for row in np.flatnonzero(rebooted & own_name).tolist():
            array, time_s = reports[["array", "received_s"]][row].item()
            working_map.changes.add(array, Reason.REBOOTED, time_s, int(begun[row]))
        sounded = (reports["kind"] != HEARTBEAT_KIND) & own_name
        kept = reports.compress(sounded)
        kept["temperature_c"] = temperature_c[sounded]
        self._recent.append(kept, min(_capacity(working_map.arrays) + self._backlog_room(kept), _CAPACITY[1]))
        if reports["id"][0] < self.last_id:
            held = self.reports
            held[:] = rows_of(held, np.argsort(held["id"], kind="stable"))
            held["received_s"] = np.maximum.accumulate(held["received_s"])
        self.last_id = max(self.last_id, int(reports["id"][-1]))

    def bar_shared_names(self, now_s: float) -> None:
        """Leave each name that two devices share without a place, until one of them has it alone."""
        working_map, watched, shared = self._working_map, self._working_map.arrays, self._namesakes.shared
        working_map.note_reasons(~shared & (watched["reason"] == Reason.SHARED_NAME), Reason.UNLINKED)
        for array in np.flatnonzero(shared & ~self._barred[: len(shared)]).tolist():
            working_map.changes.add(array, Reason.SHARED_NAME, now_s)
        self._barred[: len(shared)] = shared
        if shared.any():
            working_map.unplace(np.flatnonzero(shared), now_s, self.last_id + 1, Reason.SHARED_NAME)

    def end_segments(
        self,
        arrays: Ints,
        until_s: Floats | float,
        since_ids: Ints | int,
        reason: Reason = Reason.CLOCK_STEPPED,
    ) -> Ints:
        """End some arrays' present clocks at these site times, and return those segments' rows.

        New clocks are sought by each array's reports from its `since_ids` on.
        """
        rows, unfit = self._working_map.arrays["clock"][arrays], self.since(int(np.min(since_ids)))
        self._working_map.withdraw_clocks(arrays, until_s, since_ids, unfit, reason)
        return np.asarray(rows)

    def since(self, first_id: int) -> Table:
        """Return a view of the reports from this id on."""
        return self.reports[_bisect(self.reports["id"], first_id) :]

    def first_id_after(self, received_s: float) -> int:
        """Return the id of the first report held that was received at or after this time."""
        row = _bisect(self.reports["received_s"], received_s)
        return int(self.reports["id"][row]) if row < len(self.reports) else self.last_id + 1

    def received_near(self, times_s: Floats, within_s: float) -> Table:
        """Return the reports that were received within so long of any of these times."""
        received_s, chosen = self.reports["received_s"], np.zeros(len(self.reports), bool)
        for time_s in np.unique(np.round(times_s)).tolist():
            chosen[_bisect(received_s, time_s - within_s) : _bisect(received_s, time_s + within_s)] = True
        return self.reports.compress(chosen)

    def of(self, arrays: Mask, first_id: int, most: int | None = None) -> Table:
        """Return the reports of some arrays from this id on, or only the newest so many."""
        reports = self.since(first_id)
        rows = np.flatnonzero(arrays[reports["array"]])
        return reports.take(rows if most is None else rows[max(len(rows) - most, 0) :])

    def since_change(self, arrays: Mask) -> Table:
        """Return the reports that some arrays have made in their present boots, each from its `since_id`."""
        watched = self._working_map.arrays
        reports = self.of(arrays, int(watched["since_id"][arrays].min(initial=self.last_id + 1)))
        own = reports["boot"] == watched["boot"][reports["array"]]
        return reports.compress(own & (reports["id"] >= watched["since_id"][reports["array"]]))

    def of_present_runs(self, arrays: Mask, first_id: int) -> Table:
        """Return some arrays' reports from this id on, without those from before a reboot or a known step."""
        watched, reports = self._working_map.arrays, self.of(arrays, first_id)
        stepped = (watched["stepped_array_time_s"] > -np.inf) & (watched["clock"] == NO_ROW)
        own = reports["boot"] == watched["boot"][reports["array"]]
        return reports.compress(own & (reports["id"] >= (stepped * watched["since_id"])[reports["array"]]))

    def silent(self, now_s: float) -> Mask:
        """Return, by array, whether it has stayed silent while others delivered."""
        arrays = self._working_map.arrays
        share = arrays["num_deliveries"] / np.maximum(arrays["last_id"] - arrays["first_id"], len(arrays))
        unheard = arrays["num_deliveries"] == 0
        missed = np.where(
            unheard,
            arrays["num_deliveries"].sum() / max(len(arrays), 1),
            share * (self.last_id - arrays["last_id"]),
        )
        return np.asarray(
            (missed > _MISSED_DELIVERIES) & (now_s - arrays["last_received_s"] > _MIN_SILENCE_S)
        )

    def _backlog_room(self, reports: Table) -> int:
        """Return how many reports have lately come in backlogs. A step among them may be found only later."""
        leads_s = reports["array_time_s"] - reports["received_s"]
        is_late = leads_s < self.jumps.rows["usual_lead_s"][reports["array"]] - LONGEST_DELAY_S
        is_late &= self._working_map.arrays["clock"][reports["array"]] != NO_ROW
        if reports["received_s"][-1:].sum() > self._late_s + _BACKLOG_KEPT_S:
            self._num_late = 0
        if is_late.sum() > _BACKLOG_SHARE * len(reports):
            self._num_late, self._late_s = self._num_late + len(reports), float(reports["received_s"][-1])
        return self._num_late

    def _discount_backlogs(self, first_id: int) -> None:
        """No clock can be found while its backlog drains, so those reports must not use up the search."""
        watched, holds = self._working_map.arrays, self.leads.holds
        rising = (holds["first_id"] >= first_id) & (holds["gained_s"] > LONGEST_DELAY_S / 4)
        rising &= (watched["placement"] != NO_ROW) & (watched["clock"] == NO_ROW)
        counted = watched["num_reports"] - holds["count"] + 1 - _BACKLOG_REPORTS
        self._working_map.discount_reports(rising, counted)


def _capacity(arrays: Table) -> int:
    sent = arrays["num_reports"]
    starting = sent @ (arrays["placement"] == NO_ROW) > _STARTING_SHARE * sent.sum()
    most = _STARTING_REPORTS_PER_ARRAY if starting else _REPORTS_PER_ARRAY
    most = SAMPLING.kept_reports if len(arrays) >= SAMPLING.large_arrays and not starting else most
    return int(np.clip(np.minimum(_ROOM_PER_REPORT * sent, most).sum(), *_CAPACITY))


@compiled
def _bisect(column: Ints | Floats, value: float) -> int:
    """NumPy's own search would first copy the whole column."""
    return int(np.searchsorted(column, value))
