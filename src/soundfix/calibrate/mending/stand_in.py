"""Gives an array that has lost its clock a rough one, read from its receipts, until sounds give a true one.

In a quiet forest that can take days, and after a power cut no array would be left to locate with. With a
stand-in its directions are used. A stand-in is a row of the array's boot that is open-ended, but is not its
present clock: the array is not `calibrated`, and is neither followed nor audited.
"""

import numpy as np
from scipy import ndimage

from soundfix.calibrate.resect.search import DRIFT_SIGMA
from soundfix.calibrate.state.chart import TRACKED, Chart
from soundfix.calibrate.state.intake import Intake
from soundfix.model.arrays import Floats, Table
from soundfix.model.calibration import NO_ROW, Reason, clock_sigma_s

STILL_IN_PLACE = (Reason.REBOOTED, Reason.CLOCK_STEPPED)
"""The reasons for which an array lacks only its clock."""

_WAIT_S = 10.0  # from its first report; a busy site has usually found the true clock by then
_NEWEST_S = 600.0  # over this long a crystal's drift is small beside the radio's spread
_LONE_FACTOR = 2.0  # on the sigma of a clock that is read from one report
_STALE_FACTOR = 1.5  # a stand-in is replaced, which costs an epoch, when its error is this many new sigmas


def provide_stand_ins(chart: Chart, intake: Intake, now_s: float) -> None:
    """Start or refresh the stand-ins of the rebooted arrays, and end those of any that no longer fit."""
    watched, held = chart.arrays, chart.stand_ins()
    rebooted = (watched["clock"] == NO_ROW) & np.isin(watched["reason"], STILL_IN_PLACE)
    chart.void_clocks(np.flatnonzero(held & ~rebooted[chart.clocks["array"]]))
    due = rebooted & (watched["since_id"] < intake.first_id_after(now_s - _WAIT_S))
    if len(reports := intake.since_change(due)):
        clocks = clocks_by_receipt(reports, chart)
        stale = _errors_s(clocks, chart.clocks[held]) > _STALE_FACTOR * clocks["offset_sigma_s"]
        chart.set_stand_ins(clocks[stale])


def clocks_by_receipt(reports: Table, chart: Chart) -> Table:
    """Return a `TRACKED` row, for all its present boot, for each array that made any of these reports."""
    arrays, rows = np.unique(reports["array"].astype(np.int64), return_inverse=True)
    clocks = np.zeros(len(arrays), TRACKED)
    clocks["array"], clocks["boot"], clocks["from_array_time_s"] = (
        arrays,
        chart.arrays["boot"][arrays],
        -np.inf,
    )
    clocks["reference_array_time_s"] = ndimage.maximum(reports["array_time_s"], reports["array"], arrays)
    newest = reports["array_time_s"] > clocks["reference_array_time_s"][rows] - _NEWEST_S
    clocks["offset_s"], clocks["drift_sigma"] = chart.radio.offsets_s(reports[newest], arrays), DRIFT_SIGMA
    clocks["offset_sigma_s"] = chart.radio.sigma_s * np.where(
        np.bincount(rows[newest]) > 1, 1.0, _LONE_FACTOR
    )
    return clocks


def _errors_s(clocks: Table, held: Table) -> Floats:
    """Return how wrong each new clock's forerunner is, or may be; infinite if it has none."""
    errors_s = np.full(len(clocks), np.inf)
    _, new, old = np.intersect1d(clocks["array"], held["array"], return_indices=True)
    sigma_s = clock_sigma_s(held[old], clocks["reference_array_time_s"][new])
    errors_s[new] = np.maximum(np.abs(clocks["offset_s"][new] - held["offset_s"][old]), sigma_s)
    return errors_s
