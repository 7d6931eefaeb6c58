"""Notices when an array's times jump against their receipts, with no calibration and no association.

A delivery's *lead* is its time less its receipt: the array's clock error less the radio's delay. Each array
has a usual lead. Deliveries in a row that agree on another lead are a *run*. A run may be a clock that has
stepped or a radio that has slowed, and `clock_steps.py` decides which. A backlog makes none that lasts,
because it drains, so that its lead keeps rising.
"""

import math

import numpy as np

from soundfix.calibrate.clocks.receipts.radio_delay import LONGEST_LAG_S
from soundfix.calibrate.state.working_map import WorkingMap, grown
from soundfix.locate.kernels.kernel import kernel
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.jit import compiled
from soundfix.model.report import HEARTBEAT_KIND

_TOLERANCE_SIGMAS = 2.5  # of the radio's spread; about one delivery in twenty is further from the usual
_SLIGHT_SHARE = 0.25  # of that; a run begins this far from the usual lead, as one delivery in three is
# A run is firm at these scores, if it is beyond the tolerance or if it is slight. A calm radio gives either
# now and then, and the sounds acquit it.
_FIRM_SCORE = 3
_FIRM_SLIGHT_SCORE = 5
_DRIFT = 15e-6  # the sigma of a cheap crystal's rate, by which a usual lead ages through a silence
_LEAST_GAIN = 1 / 40  # the usual lead is the mean of about so many deliveries
# A usual delivery takes this much from a run's score, and the score is capped so that a few will end it.
_CONTRARY_SCORE = 2
_MOST_SCORE = 6
# A step's run is among the first after the usual lead, since one before may be of a slight one.
_FIRST_RUNS = 2
_QUEUED_S = 1.0  # Deliveries that come closer than this, and whose leads differ by more, have been queued.
_FOLLOWING_SEQS = 64  # a counter that has risen by no more has neither wrapped nor been restarted
# Heartbeats are regular if so many gaps in a row keep their period this well. One may span a few periods.
_REGULAR_GAPS = 3
_ON_BEAT_S = 0.05
_MOST_BEATS = 4

JUMP = np.dtype(
    [
        ("boot", "i8"),
        ("usual_lead_s", "f8"),
        ("usual_variance", "f8"),  # infinite until there is a usual lead
        ("usual_received_s", "f8"),  # of the last delivery that had it
        ("usual_id", "i8"),
        ("usual_since_s", "f8"),  # the receipt of the first
        ("newest_seq", "i8"),
        ("newest_array_time_s", "f8"),  # of the delivery with that counter
        ("beat_array_time_s", "f8"),  # of the last heartbeat
        ("beat_lead_s", "f8"),
        ("even_received_s", "f8"),  # of the heartbeat that began the gaps which have kept the period
        ("period_s", "f8"),  # the heartbeats' last gap, or what that was a multiple of
        ("num_gaps", "i8"),  # in a row that have kept it
        # The run, if its score is above 0.
        ("score", "i4"),
        ("count", "i4"),
        ("num_sounded", "i4"),  # of its deliveries, those that are no heartbeats
        ("num_runs", "i4"),  # since the last usual delivery; a backlog starts one after another
        ("lead_s", "f8"),
        ("first_id", "i8"),
        ("first_array_time_s", "f8"),
        ("first_received_s", "f8"),
        ("last_received_s", "f8"),
        # Its times went back against its counter or its heartbeats' period, which no radio can cause.
        ("reversed", "?"),
        ("audited", "?"),
        ("queued", "?"),  # its only delivery came just after one with another far lead, as in a backlog
    ],
    align=True,
)


class Jumps:
    """A `JUMP` row for each array of a working map."""

    def __init__(self, working_map: WorkingMap) -> None:
        self._working_map, self.rows = working_map, np.zeros(0, JUMP)
        self.rows = grown(self.rows, len(self._working_map.arrays), boot=NO_ROW)
        # After a restart the clocks say what is usual, so a step made in the meantime still shows.
        timed = np.flatnonzero(working_map.arrays["clock"] != NO_ROW)
        clocks = working_map.clocks[working_map.arrays["clock"][timed]]
        self.rows["boot"][timed] = clocks["boot"]
        self.rows["usual_lead_s"][timed] = clocks["offset_s"] - working_map.radio.usual_s
        self.rows["usual_variance"][timed] = working_map.radio.sigma_s**2
        self.rows["usual_received_s"][timed] = clocks["reference_array_time_s"] - clocks["offset_s"]

    @property
    def tolerance_s(self) -> float:
        """How far the radio alone takes a delivery's lead from the usual one, unless it holds it up."""
        return _TOLERANCE_SIGMAS * self._working_map.radio.sigma_s

    def shifts_s(self, arrays: Ints) -> Floats:
        """Return how far these arrays' runs are from their usual leads: their steps, if they have stepped."""
        return np.asarray(self.rows["lead_s"][arrays] - self.rows["usual_lead_s"][arrays])

    def are_firm(self, arrays: Ints) -> Mask:
        """Return whether these arrays' runs are too long to be chance."""
        needed = np.where(self.are_slight(arrays), _FIRM_SLIGHT_SCORE, _FIRM_SCORE)
        return np.asarray(self.rows["score"][arrays] >= needed)

    def have_lasted(self, arrays: Ints, span_s: float) -> Mask:
        """Return whether these arrays' runs have gone on this long, and are no stretch of a backlog."""
        rows = self.rows.take(arrays)
        lasting = rows["last_received_s"] - rows["first_received_s"] > span_s
        return np.asarray(
            lasting & ((rows["num_runs"] <= _FIRST_RUNS) | (rows["score"] >= _FIRM_SLIGHT_SCORE))
        )

    def are_in_runs(self, reports: Table, tolerance_s: float) -> Mask:
        """Return which `REPORT` rows came during their arrays' runs, and have those runs' leads."""
        rows, leads_s = self.rows[reports["array"]], reports["array_time_s"] - reports["received_s"]
        during = (rows["score"] > 0) & (reports["id"] >= rows["first_id"])
        return np.asarray(during & (np.abs(leads_s - rows["lead_s"]) < tolerance_s))

    def are_slight(self, arrays: Ints) -> Mask:
        """Return whether these arrays' runs lie within the radio's own spread."""
        return np.asarray(np.abs(self.shifts_s(arrays)) < self.tolerance_s)

    def on_beat_spans_s(self) -> tuple[Floats, Floats]:
        """Return, by array, the first and last receipts of its regular heartbeats; infinity first if none."""
        rows = self.rows
        since_s = np.where(rows["num_gaps"] >= _REGULAR_GAPS, rows["even_received_s"], np.inf)
        return since_s, rows["beat_array_time_s"] - rows["beat_lead_s"]

    def observe(self, reports: Table) -> None:
        """Take `REPORT` rows in order of id, heartbeats too, once the working map has noted their boots."""
        self.rows = grown(self.rows, len(self._working_map.arrays), boot=NO_ROW)
        _follow(reports, self._working_map.arrays["boot"].copy(), self.rows, self.tolerance_s)

    def accept(self, arrays: Ints) -> None:
        """End these arrays' runs, whose leads are the usual ones from now on."""
        rows = self.rows.take(arrays)
        rows["usual_lead_s"], rows["usual_received_s"] = rows["lead_s"], rows["last_received_s"]
        rows["usual_variance"], rows["score"] = self._working_map.radio.sigma_s**2 / rows["count"], 0
        rows["usual_since_s"], rows["reversed"] = rows["first_received_s"], False
        rows["usual_id"], rows["num_runs"] = rows["first_id"], 0
        self.rows[arrays] = rows


@compiled
def _follow(reports: Table, boots: Ints, jumps: Table, tolerance_s: float) -> None:
    for i in range(len(reports)):
        report, jump = reports[i], jumps[reports[i]["array"]]
        if report["boot"] != boots[report["array"]]:
            continue
        if report["boot"] != jump["boot"]:
            jump["boot"], jump["usual_variance"], jump["score"] = report["boot"], np.inf, 0
            jump["usual_since_s"] = report["received_s"]
        lead_s = report["array_time_s"] - report["received_s"]
        aged = jump["usual_variance"] + (_DRIFT * (report["received_s"] - jump["usual_received_s"])) ** 2
        from_usual_s, from_run_s = lead_s - jump["usual_lead_s"], lead_s - jump["lead_s"]
        drifted_s = _TOLERANCE_SIGMAS * _DRIFT * (report["received_s"] - jump["last_received_s"])
        reach_s = tolerance_s + drifted_s * (abs(from_usual_s) ** 2 > _TOLERANCE_SIGMAS**2 * aged)
        if jump["score"] > 0 and abs(from_run_s) < min(abs(from_usual_s), reach_s):
            jump["score"], jump["count"] = min(jump["score"] + 1, _MOST_SCORE), jump["count"] + 1
            jump["lead_s"] += from_run_s / (jump["count"] if drifted_s < tolerance_s else 1)
            jump["last_received_s"], jump["queued"] = report["received_s"], False
            jump["num_sounded"] += report["kind"] != HEARTBEAT_KIND
        elif abs(from_usual_s) < math.sqrt((_SLIGHT_SHARE * tolerance_s) ** 2 + _TOLERANCE_SIGMAS**2 * aged):
            _note_usual(jump, report, lead_s, aged, (tolerance_s / _TOLERANCE_SIGMAS) ** 2)
        elif jump["score"] <= 1 or from_run_s > 0 or _is_slight(jump, tolerance_s):
            was_far = jump["score"] > 0 and abs(jump["lead_s"] - jump["usual_lead_s"]) > LONGEST_LAG_S
            is_soon = report["received_s"] - jump["last_received_s"] < _QUEUED_S
            jump["queued"] = was_far and is_soon and abs(from_run_s) > _QUEUED_S
            _start_run(jump, report, lead_s)
        else:
            # It may only have been held up, so it weakens the run but does not replace it.
            jump["score"] -= 1
        _note_order(jump, report, tolerance_s)
        if report["kind"] == HEARTBEAT_KIND:
            _note_beat(jump, report, lead_s, tolerance_s)


@kernel
def _note_usual(jump: Table, report: Table, lead_s: float, aged: float, radio_variance: float) -> None:
    gain = max(1 / (1 + radio_variance / aged), _LEAST_GAIN)
    jump["usual_lead_s"] += gain * (lead_s - jump["usual_lead_s"])
    jump["usual_variance"], jump["usual_received_s"] = gain * radio_variance, report["received_s"]
    jump["usual_id"], jump["num_runs"] = report["id"], 0
    jump["score"] = max(jump["score"] - _CONTRARY_SCORE, 0)
    jump["reversed"] &= jump["score"] > 0


@kernel
def _is_slight(jump: Table, tolerance_s: float) -> bool:
    """Whether a run is so weak that it must not hold up the start of another."""
    return bool(jump["score"] < _FIRM_SCORE and abs(jump["lead_s"] - jump["usual_lead_s"]) < tolerance_s)


@kernel
def _start_run(jump: Table, report: Table, lead_s: float) -> None:
    jump["score"], jump["count"], jump["lead_s"], jump["audited"] = 1, 1, lead_s, False
    jump["num_runs"], jump["num_sounded"] = jump["num_runs"] + 1, report["kind"] != HEARTBEAT_KIND
    jump["first_id"], jump["first_array_time_s"] = report["id"], report["array_time_s"]
    jump["first_received_s"] = jump["last_received_s"] = report["received_s"]


@kernel
def _note_order(jump: Table, report: Table, tolerance_s: float) -> None:
    ahead = report["seq"] - jump["newest_seq"]
    if 0 < ahead <= _FOLLOWING_SEQS and jump["score"] > 0:
        back_s = jump["newest_array_time_s"] - report["array_time_s"]
        jump["reversed"] |= back_s > max(tolerance_s, (jump["usual_lead_s"] - jump["lead_s"]) / 4)
    if not -_FOLLOWING_SEQS < ahead <= 0:
        jump["newest_seq"], jump["newest_array_time_s"] = report["seq"], report["array_time_s"]


@kernel
def _note_beat(jump: Table, report: Table, lead_s: float, tolerance_s: float) -> None:
    """A timer runs on through a step back, so one gap between its heartbeats seems short by the step."""
    gap_s, fall_s = report["array_time_s"] - jump["beat_array_time_s"], jump["beat_lead_s"] - lead_s
    period_s = float(jump["period_s"])
    on_beat = _is_on_beat(abs(gap_s), period_s, _ON_BEAT_S)
    if jump["num_gaps"] >= _REGULAR_GAPS and not on_beat and jump["score"] > 0 and fall_s > tolerance_s:
        jump["reversed"] |= _is_on_beat(gap_s + fall_s, period_s, min(tolerance_s, fall_s / 2))
    if not on_beat:
        jump["period_s"], jump["num_gaps"] = abs(gap_s), 0
        jump["even_received_s"] = jump["beat_array_time_s"] - jump["beat_lead_s"]
    jump["beat_array_time_s"], jump["beat_lead_s"] = report["array_time_s"], lead_s
    jump["num_gaps"] += 1


@kernel
def _is_on_beat(gap_s: float, period_s: float, within_s: float) -> bool:
    num_beats = min(max(np.rint(gap_s / max(period_s, _ON_BEAT_S)), 1), _MOST_BEATS)
    return bool(abs(gap_s - num_beats * period_s) < within_s)
