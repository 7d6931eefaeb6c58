"""Says which arrays deliver live, and with what lead. Only a live delivery tells the time on a clock.

A delivery's *lead* is its time less its receipt: the array's clock error less the radio's delay. No delay is
negative, so the highest lead is the best. But the leads of a backlog rise as it drains, and the highest may
still be minutes short. So a lead is believed once it has held for as long as it had gained.

Deliveries that agree on a lead are a *hold*. Each array has its highest, and a lower rival which takes over
if it goes on alone: the clock has then stepped back, or the highest was one wild report.
"""

from collections.abc import Sequence

import numpy as np

from soundfix.calibrate.state.working_map import WorkingMap, grown
from soundfix.locate.kernels.kernel import kernel
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.jit import compiled
from soundfix.model.report import REPORT
from soundfix.model.tables import joined

_TOLERANCE_SIGMAS = 4.0  # `Radio.tolerance_s` in sigmas of the radio's spread
_DRIFT = 15e-6  # the sigma of a cheap crystal's rate
MOST_DRIFT = 3 * _DRIFT
"""Seconds a second by which a lead can change through drift alone."""
_LEAST_GAIN = 1 / 40  # a lead is the mean of about so many deliveries
# No backlog keeps its lead for this long plus so many of the radio's tolerances.
_STEADY_S = 10.0
_STEADY_TOLERANCES = 2.0
# A lead that has held this long, and then moves this far, was a clock's.
_SURE_S = 60.0
_LEAST_STEP_S = 4.0
_MOST_SCORE = 4
_RIVAL_MARGIN = 2
# A queue is empty when a delivery comes this long after the last, and so many times the gap before that.
_IDLE_S = 10.0
_IDLE_GAPS = 4.0
_DRAIN_SHARE = 0.1  # of the time between two deliveries; a smaller gain is the end of one hold-up
# A clock that was within a month of the date is set at each boot, to within this.
_SET_S = 30 * 86_400.0
_SET_ERROR_S = 10.0

_HOLD = np.dtype(
    [
        ("score", "i8"),  # its deliveries, less the newer ones that fell short of it; 0 if there is no hold
        ("count", "i8"),
        ("lead_s", "f8"),
        ("variance", "f8"),
        ("first_lead_s", "f8"),
        ("first_id", "i8"),
        ("last_id", "i8"),
        ("first_received_s", "f8"),
        ("last_received_s", "f8"),
        ("gained_s", "f8"),  # by the rises in a row that led to it
        ("stepped", "?"),  # it took the place of a lead that was no backlog's
    ],
    align=True,
)
_LEADS = np.dtype(
    [
        ("boot", "i8"),
        ("holds", _HOLD, 2),  # the highest, then its rival
        ("received_s", "f8"),  # of the last delivery, and the time since the one before
        ("gap_s", "f8"),
        ("former_lead_s", "f8"),  # the last steady one of an earlier boot, and when it was last seen
        ("former_received_s", "f8"),
        ("sure_leads_s", "f8", 2),  # the last two that several deliveries in a row had, and until when
        ("sure_received_s", "f8", 2),
    ],
    align=True,
)


class ApparentOffsets:
    """Follows the present boot of each array of a working map."""

    def __init__(self, working_map: WorkingMap) -> None:
        self._working_map, self._rows = working_map, np.zeros(0, _LEADS)
        self.queued_ids = np.zeros(0, np.int64)
        """The deliveries that came amid other arrays' backlogs, as `receipt_clocks.py` last found."""
        self._know_arrays()
        timed = np.flatnonzero(working_map.arrays["clock"] != NO_ROW)
        clocks = working_map.clocks[working_map.arrays["clock"][timed]]
        self._rows["former_lead_s"][timed] = clocks["offset_s"]
        self._rows["former_received_s"][timed] = clocks["reference_array_time_s"] - clocks["offset_s"]

    @property
    def holds(self) -> Table:
        """By array: its highest hold."""
        return self._rows["holds"][:, 0]

    @property
    def tolerance_s(self) -> float:
        """How far the radio alone takes a live delivery's lead from its hold's."""
        return self._working_map.radio.tolerance_s

    @property
    def steady(self) -> Mask:
        """By array: whether its lead has held for longer than a backlog's does."""
        holds = self.holds
        held_s = holds["last_received_s"] - holds["first_received_s"]
        return np.asarray((holds["score"] > 0) & (held_s > steady_s(self.tolerance_s)))

    @property
    def live(self) -> Mask:
        """By array: whether its lead is steady, or nothing says that it is a backlog's.

        A reboot says so if by the former clock the first report was made in the silence before it.
        """
        holds = self.holds
        kept = _lateness_if_set_s(self._rows, holds["lead_s"], holds["first_received_s"]) > 0
        held = holds["last_received_s"] - holds["first_received_s"] >= holds["gained_s"]
        held &= ~np.isin(holds["last_id"], self.queued_ids)
        return np.asarray(self.steady | (holds["score"] > 0) & held & ~kept)

    def lateness_if_set_s(self, reports: Table) -> Floats:
        """Return how late `REPORT` rows came, at least, if their clocks are set at each boot; else NaN."""
        leads_s = reports["array_time_s"] - reports["received_s"]
        return _lateness_if_set_s(self._rows[reports["array"]], leads_s, reports["received_s"])

    def leads_s(self, known: Mask) -> Floats:
        """Return the leads of some arrays, and NaN for the others."""
        return np.where(known, self.holds["lead_s"], np.nan)

    def are_held(self, reports: Table) -> Mask:
        """Return which `REPORT` rows are of their arrays' present boots, and have their present leads."""
        arrays, holds = reports["array"], self.holds
        off_s = np.abs(reports["array_time_s"] - reports["received_s"] - holds["lead_s"][arrays])
        age_s = np.abs(holds["last_received_s"][arrays] - reports["received_s"])
        near = off_s < self.tolerance_s + MOST_DRIFT * age_s
        return np.asarray(near & (reports["boot"] == self._rows["boot"][arrays]))

    def last_live_s(self, array: int, lead_s: float, reach_s: float) -> float:
        """Return when an array last delivered live with about this lead, as far as is remembered; or -inf."""
        row = self._rows[array]
        return float(
            row["sure_received_s"][np.abs(row["sure_leads_s"] - lead_s) < reach_s].max(initial=-np.inf)
        )

    def as_deliveries(self, arrays: Ints) -> Table:
        """Return a `REPORT` row for each of some arrays' holds: its last delivery, with its usual lead."""
        reports, holds = np.zeros(len(arrays), REPORT), self.holds[arrays]
        reports["id"], reports["array"], reports["boot"] = (
            holds["last_id"],
            arrays,
            self._rows["boot"][arrays],
        )
        reports["received_s"] = holds["last_received_s"]
        reports["array_time_s"] = holds["last_received_s"] + holds["lead_s"]
        return reports

    def observe(self, reports: Table) -> None:
        """Take `REPORT` rows in order of id, heartbeats too, once the working map has noted their boots."""
        self._know_arrays()
        _follow(joined(reports), self._working_map.arrays["boot"].copy(), self._rows, self.tolerance_s)

    def follow_steps(self, arrays: Ints, first_ids: Ints) -> None:
        """Say that these arrays' clocks have stepped, so that a lead which ended before is none of theirs."""
        holds = self._rows["holds"]
        ended = arrays[holds["last_id"][arrays, 0] < first_ids]
        holds[ended, 0] = holds[ended, 1]
        holds["score"][ended, 1] = holds["count"][ended, 1] = 0

    def _know_arrays(self) -> None:
        self._rows = grown(self._rows, len(self._working_map.arrays), boot=NO_ROW, former_lead_s=np.nan)


def steady_leads_s(runs: Sequence[Table], tolerance_s: float) -> Floats:
    """Return the lead of each of some tables of one clock's reports; NaN unless it ended steady."""
    reports, rows = joined(*runs), np.zeros(len(runs), _LEADS)
    reports["array"], reports["boot"] = np.repeat(np.arange(len(runs)), [len(run) for run in runs]), 1
    _follow(reports, np.ones(len(runs), np.int64), rows, tolerance_s)
    return np.array(
        [hold["lead_s"] if _is_steady(hold, tolerance_s) else np.nan for hold in rows["holds"][:, 0]]
    )


def _lateness_if_set_s(rows: Table, leads_s: Floats, received_s: Floats) -> Floats:
    """A delivery since the former lead was last seen cannot have been made before then."""
    late_s, silence_s = rows["former_lead_s"] - leads_s - _SET_ERROR_S, received_s - rows["former_received_s"]
    kept = (late_s > -2 * _SET_ERROR_S) & (late_s < np.where(silence_s > 0, silence_s, _SET_S))
    return np.where(kept & (np.abs(rows["former_lead_s"]) < _SET_S), late_s.clip(0), np.nan)


@kernel
def steady_s(tolerance_s: float) -> float:
    """Return how long a lead must hold to be no backlog's."""
    return _STEADY_S + _STEADY_TOLERANCES * tolerance_s


@compiled
def _follow(reports: Table, boots: Ints, rows: Table, tolerance_s: float) -> None:
    """It changes the times of the reports that have ages."""
    for i in range(len(reports)):
        report, row = reports[i], rows[reports[i]["array"]]
        if report["boot"] != boots[report["array"]]:
            continue
        # An array's own receipts must not fall, so what they leave of an age goes into the lead directly.
        back_s = min(report["age_s"], max(report["received_s"] - row["received_s"], 0.0))
        report["received_s"] -= back_s
        report["array_time_s"] += report["age_s"] - back_s
        holds, gap_s = row["holds"], report["received_s"] - row["received_s"]
        top, rival, lead_s = holds[0], holds[1], report["array_time_s"] - report["received_s"]
        steady = _is_steady(top, tolerance_s)
        if report["boot"] != row["boot"]:
            if steady:
                row["former_lead_s"], row["former_received_s"] = top["lead_s"], top["last_received_s"]
            row["boot"], top["count"], gap_s = report["boot"], 0, 0.0
        side = _side(top, report, tolerance_s) if top["count"] else 1
        if side == 0:
            _extend(top, report, tolerance_s, _MOST_SCORE)
            if steady and top["score"] == _MOST_SCORE:
                _note_sure(row, top)
            rival["score"] = rival["count"] = 0
        elif side > 0:
            rise_s = lead_s - top["lead_s"]
            idle = gap_s > _IDLE_S and (gap_s > _IDLE_GAPS * row["gap_s"] or rise_s < _DRAIN_SHARE * gap_s)
            gained_s = 0.0 if steady or idle or not top["count"] else top["gained_s"] + rise_s
            held_s = top["last_received_s"] - top["first_received_s"]
            stepped = steady and top["count"] > 0 and held_s > min(top["gained_s"], _SURE_S)
            # After a step in an outage, the backlog's leads go on rising to the new one.
            draining = top["stepped"] and top["count"] > 0 and not steady
            holds[1] = top
            if not (steady and top["count"]):
                rival["score"] = rival["count"] = 0
            _begin(top, report, tolerance_s, gained_s)
            top["stepped"] = draining or (stepped and rise_s > _LEAST_STEP_S)
        else:
            # An older report may come beside the live ones, but a newer one has waited in a queue.
            if report["array_time_s"] > top["last_received_s"] + top["lead_s"]:
                top["score"] = max(top["score"] - 1, 0)
            if rival["count"] and _side(rival, report, tolerance_s) == 0:
                _extend(rival, report, tolerance_s, _MOST_SCORE + _RIVAL_MARGIN)
            else:
                _begin(rival, report, tolerance_s, max(lead_s - rival["lead_s"], 0.0) * (rival["count"] > 0))
            needed = min(top["count"], _MOST_SCORE) + _RIVAL_MARGIN
            if rival["score"] >= needed and _is_steady(rival, tolerance_s):
                fallen = (
                    rival["first_id"] > top["last_id"] and top["lead_s"] - rival["lead_s"] > _LEAST_STEP_S
                )
                rival["stepped"] |= fallen
                holds[0] = rival
                rival["score"] = rival["count"] = 0
        row["received_s"], row["gap_s"] = report["received_s"], gap_s


@kernel
def _note_sure(row: Table, hold: Table) -> None:
    leads_s, received_s = row["sure_leads_s"], row["sure_received_s"]
    if received_s[0] < hold["first_received_s"]:
        leads_s[1], received_s[1] = leads_s[0], received_s[0]
    leads_s[0], received_s[0] = hold["lead_s"], hold["last_received_s"]


@kernel
def _is_steady(hold: Table, tolerance_s: float) -> bool:
    held_s = hold["last_received_s"] - hold["first_received_s"]
    return bool(hold["score"] > 0 and held_s > steady_s(tolerance_s))


@kernel
def _side(hold: Table, report: Table, tolerance_s: float) -> int:
    """Return 1 if a delivery's lead is above a hold's, -1 if it is below, and otherwise 0."""
    lead_s, drift = report["array_time_s"] - report["received_s"], MOST_DRIFT
    reach_s = tolerance_s + drift * (report["received_s"] - hold["last_received_s"])
    # The mean follows a backlog that drains slowly, and the first lead does not.
    crept_s = lead_s - hold["first_lead_s"] - drift * (report["received_s"] - hold["first_received_s"])
    if lead_s > hold["lead_s"] + reach_s or crept_s > tolerance_s:
        return 1
    return -1 if lead_s < hold["lead_s"] - reach_s else 0


@kernel
def _begin(hold: Table, report: Table, tolerance_s: float, gained_s: float) -> None:
    hold["score"], hold["count"], hold["gained_s"] = 1, 1, gained_s
    hold["stepped"] = False
    hold["lead_s"] = hold["first_lead_s"] = report["array_time_s"] - report["received_s"]
    hold["variance"] = (tolerance_s / _TOLERANCE_SIGMAS) ** 2
    hold["first_id"] = hold["last_id"] = report["id"]
    hold["first_received_s"] = hold["last_received_s"] = report["received_s"]


@kernel
def _extend(hold: Table, report: Table, tolerance_s: float, most_score: int) -> None:
    aged = hold["variance"] + (_DRIFT * (report["received_s"] - hold["last_received_s"])) ** 2
    radio_variance = (tolerance_s / _TOLERANCE_SIGMAS) ** 2
    gain = max(aged / (aged + radio_variance), _LEAST_GAIN)
    hold["lead_s"] += gain * (report["array_time_s"] - report["received_s"] - hold["lead_s"])
    hold["score"], hold["count"] = min(hold["score"] + 1, most_score), hold["count"] + 1
    hold["variance"], hold["last_id"] = gain * radio_variance, report["id"]
    hold["last_received_s"] = report["received_s"]
