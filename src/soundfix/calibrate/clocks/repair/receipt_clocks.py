"""Gives an array that has lost its clock a rough one, read from its receipts, until sounds give a true one.

In a quiet forest that can take days, and after a power cut no array would be left to locate with. With this
*receipt clock* its directions are used. It is a `rough`, open-ended segment of the array's boot, but is not
its present clock: the array is not `calibrated`, and is neither followed nor audited.

Only live deliveries are read. Until there is one the array has no clock, and its reports stay owed.
"""

import numpy as np

from soundfix.calibrate.clocks.receipts.boots import last_ended_clocks
from soundfix.calibrate.clocks.receipts.radio_delay import LAG_DOUBT, LONGEST_LAG_S
from soundfix.calibrate.clocks.repair.queues import came_queued
from soundfix.calibrate.resect.search import DRIFT_SIGMA
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.working_map import TRACKED, WorkingMap, array_time_s, site_time_s
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, Reason, clock_sigma_s

STILL_IN_PLACE = (Reason.REBOOTED, Reason.CLOCK_STEPPED)
"""The reasons for which an array lacks only its clock."""

# From the first delivery with its lead. By then a backlog has shown itself, and a busy site has usually found
# the true clock.
_WAIT_S = 10.0
_LONE_FACTOR = 2.0  # on the sigma of a clock that is read from one report
# A receipt clock is replaced, which costs an epoch, when its error is this many new sigmas.
_STALE_FACTOR = 1.5
_EARLY_SIGMAS = 3.0  # of a receipt clock; it is wrong if a delivery seems to come so far ahead of its sound


def provide_receipt_clocks(working_map: WorkingMap, intake: Intake, now_s: float) -> None:
    """Start or refresh the receipt clocks of the rebooted arrays, and end those of any that no longer fit."""
    watched, holds, rows = (
        working_map.arrays,
        intake.leads.holds,
        np.flatnonzero(working_map.receipt_clocks()),
    )
    rebooted = (watched["clock"] == NO_ROW) & np.isin(watched["reason"], STILL_IN_PLACE)
    held = working_map.clocks[rows]
    queued = came_queued(rebooted, working_map, intake)
    intake.leads.queued_ids = holds["last_id"][queued]
    # A lead that has left a steady one is a step or one wild report. Nothing changes until that shows.
    undecided = holds["stepped"] & (holds["first_id"] > watched["since_id"]) & ~intake.leads.steady
    refuted = _are_refuted(held, intake) & ~(intake.leads.live | undecided)[held["array"]]
    # One that sounds have given is ahead of a queued delivery's lead.
    refuted |= (queued & ~undecided)[held["array"]] & (
        held["offset_s"] < holds["lead_s"][held["array"]] + LONGEST_LAG_S
    )
    working_map.void_clocks(rows[unfit := ~rebooted[held["array"]] | refuted])
    due = np.flatnonzero(rebooted & ~undecided & (holds["first_received_s"] < now_s - _WAIT_S))
    if len(clocks := clocks_by_receipt(due, working_map, intake)):
        _begin_after_steps(clocks, held[~unfit], working_map)
        record_steps(clocks[~np.isin(clocks["array"], held["array"])], working_map)
        errors_s, ahead = _errors_s(clocks, held[~unfit], intake)
        # Of two readings that are each a guess, the later may be of a report that was held up.
        believed = ahead | intake.leads.steady[clocks["array"]]
        working_map.set_receipt_clocks(
            clocks[believed & (errors_s > _STALE_FACTOR * clocks["offset_sigma_s"])]
        )


def clocks_by_receipt(arrays: Ints, working_map: WorkingMap, intake: Intake) -> Table:
    """Return a rough `TRACKED` row, for all its present boot, for each of these arrays that is live.

    It must also have heard something, so that a silent forest's reboots cost no epochs.
    """
    leads, watched = intake.leads, working_map.arrays
    heard = (watched["num_reports"] > watched["since_reports"]) & (
        leads.holds["last_id"] >= watched["since_id"]
    )
    arrays = arrays[(leads.live & heard)[arrays]]
    clocks, holds = np.zeros(len(arrays), TRACKED), leads.holds[arrays]
    clocks["array"], clocks["boot"], clocks["rough"] = arrays, watched["boot"][arrays], True
    clocks["from_array_time_s"], clocks["drift_sigma"] = -np.inf, DRIFT_SIGMA
    clocks["reference_array_time_s"] = holds["last_received_s"] + holds["lead_s"]
    radio, lags_s = working_map.radio, last_lags_s(arrays, working_map)
    clocks["offset_s"] = holds["lead_s"] + radio.usual_s + lags_s
    sigmas_s = radio.sigma_s * np.where(holds["count"] > 1, 1.0, _LONE_FACTOR)
    clocks["offset_sigma_s"] = np.maximum(sigmas_s, LAG_DOUBT * np.abs(lags_s))
    return clocks


def last_lags_s(arrays: Ints, working_map: WorkingMap) -> Floats:
    """Return the lags of some arrays that have lost their clocks. A step will have passed for one."""
    stepped = working_map.arrays["reason"][arrays] == Reason.CLOCK_STEPPED
    return np.where(stepped, 0.0, working_map.radio.links.lags_s(arrays, working_map.radio.usual_s))


def _begin_after_steps(clocks: Table, held: Table, working_map: WorkingMap) -> None:
    """Keep new receipt clocks to their own runs where a restart has forgotten the moments of the steps."""
    ended = last_ended_clocks(working_map)[clocks["array"]]
    forgotten = np.flatnonzero(
        (ended != NO_ROW) & (working_map.arrays["stepped_array_time_s"][clocks["array"]] == -np.inf)
    )
    before = working_map.clocks[ended[forgotten]]
    from_s = array_time_s(clocks[forgotten], site_time_s(before, before["until_array_time_s"]))
    clocks["from_array_time_s"][forgotten] = from_s - _WAIT_S / 2
    first_ids = np.zeros(len(working_map.arrays), np.int64)
    first_ids[before["array"]] = before["first_id"]
    first_ids[held["array"]] = held["first_id"]
    clocks["first_id"] = first_ids[clocks["array"]]


def record_steps(clocks: Table, working_map: WorkingMap) -> None:
    """List the plain steps that some new clocks show, which has the events since then put right."""
    for clock, row in zip(clocks, last_ended_clocks(working_map)[clocks["array"]].tolist(), strict=True):
        if row != NO_ROW:
            end_s, array = working_map.clocks["until_array_time_s"][row], int(clock["array"])
            at_s = float(site_time_s(working_map.clocks[row], end_s))
            if abs(step_s := float(array_time_s(clock, at_s) - end_s)) > 2 * working_map.radio.tolerance_s:
                working_map.changes.add(
                    array, Reason.CLOCK_STEPPED, at_s, int(working_map.arrays["since_id"][array]), step_s
                )


def _are_refuted(clocks: Table, intake: Intake) -> Mask:
    """Return whether a delivery has come before these clocks say that it was made."""
    holds = intake.leads.holds[clocks["array"]]
    shown_s = array_time_s(clocks, holds["last_received_s"])
    early_s = holds["last_received_s"] + holds["lead_s"] - shown_s
    reach_s = intake.leads.tolerance_s + _EARLY_SIGMAS * clock_sigma_s(clocks, shown_s)
    return np.asarray((holds["count"] > 0) & (early_s > reach_s))


def _errors_s(clocks: Table, held: Table, intake: Intake) -> tuple[Floats, Mask]:
    """Return how wrong each new clock's forerunner is, or may be, and whether the new one is no slower."""
    errors_s, ahead = np.full(len(clocks), np.inf), np.ones(len(clocks), bool)
    _, new, old = np.intersect1d(clocks["array"], held["array"], return_indices=True)
    sigma_s = clock_sigma_s(held[old], clocks["reference_array_time_s"][new])
    ahead_s = clocks["offset_s"][new] - held["offset_s"][old]
    errors_s[new] = np.maximum(np.abs(ahead_s), sigma_s)
    ahead[new] = ahead_s > -intake.leads.tolerance_s - _EARLY_SIGMAS * sigma_s
    return errors_s, ahead
