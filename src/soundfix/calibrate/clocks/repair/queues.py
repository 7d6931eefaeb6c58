"""Finds the deliveries that waited in a gateway's queue, although their own arrays have no clocks to say so.

The reports that came with one from the arrays round it show that, if their clocks rest on other deliveries.
"""

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.clocks.filters.receipts import CLOCK_SIGMAS, receipt_sigma_s
from soundfix.calibrate.clocks.receipts.one_report_clocks import read_by_runs
from soundfix.calibrate.clocks.receipts.radio_delay import LONGEST_LAG_S
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW

REACH_M = 1500.0
"""Arrays this near to each other share sounds, and most often a gateway."""
LONGEST_HELD_S = 365 * 86_400.0
"""A clock that reads a report as later than this has started again, and tells nothing."""

_TOGETHER_S = 10.0  # a queue sends the reports of a sound within this
_LEAST_LATE = 3
_LATE_PER_PROMPT = 2


def came_queued(arrays: Mask, working_map: WorkingMap, intake: Intake) -> Mask:
    """Return those of some placed arrays whose leads are not steady, and last came amid a backlog."""
    holds, queued = intake.leads.holds, np.zeros(len(arrays), bool)
    doubted = (
        arrays & (holds["score"] > 0) & ~intake.leads.steady & (working_map.arrays["placement"] != NO_ROW)
    )
    if not doubted.any():
        return queued
    received_s = holds["last_received_s"][doubted]
    reports = intake.received_near(received_s, _TOGETHER_S)
    reports, late = _judge(
        reports[working_map.arrays["placement"][reports["array"]] != NO_ROW], working_map, intake
    )
    if late.sum() >= _LEAST_LATE:
        centres = _points(np.flatnonzero(doubted), received_s, working_map)
        num_late, num_prompt = (
            KDTree(_points(each["array"], each["received_s"], working_map)).query_ball_point(
                centres, 1.0, np.inf, return_length=True
            )
            for each in (reports[late], reports[~late])
        )
        queued[doubted] = num_late >= np.maximum(_LEAST_LATE, _LATE_PER_PROMPT * num_prompt)
    return queued


def _judge(reports: Table, working_map: WorkingMap, intake: Intake) -> tuple[Table, Mask]:
    """Return the reports that a clock can judge, and which of them came late."""
    rows, time_s = read_by_runs(reports, working_map.clocks)
    late_s = reports["received_s"] - time_s - working_map.radio.usual_s
    reports, rows, late_s = (each[late_s < LONGEST_HELD_S] for each in (reports, rows, late_s))
    clocks = working_map.clocks.take(rows)
    error_s = intake.leads.tolerance_s + CLOCK_SIGMAS * receipt_sigma_s(clocks, reports["array_time_s"])
    late = late_s > LONGEST_LAG_S + error_s
    # A clock that was read from these very receipts finds them prompt in any case.
    circular = clocks["rough"] & ~intake.leads.steady[reports["array"]]
    circular &= np.abs(clocks["reference_array_time_s"] - reports["array_time_s"]) < _TOGETHER_S
    return reports[late | ~circular], late[late | ~circular]


def _points(arrays: Ints, received_s: Floats, working_map: WorkingMap) -> Floats:
    xy_m = working_map.placements["position_m"][working_map.arrays["placement"][arrays], :2]
    return np.column_stack([xy_m / REACH_M, received_s / _TOGETHER_S])
