"""Locates the sounds of a district whose clocks were all lost at once, by a power cut or a time server.

The arrays are still where they were, and a report's receipt tells its clock to a tenth of a second. That
is enough to group reports by their directions. The groups then sharpen the clocks, and those the groups.
Nothing here is kept but the sounds: each clock must still be found from them, by the usual tests.
"""

from dataclasses import replace

import numpy as np
from scipy import ndimage

from soundfix.calibrate.mending.diagnose import DRIFT_CHANGE
from soundfix.calibrate.state.chart import TRACKED, Chart
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.state.hearing import Hearing
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.tracking.follow import follow
from soundfix.calibrate.tracking.watch import MISFIT_ALARM
from soundfix.model.arrays import Ints, Table
from soundfix.model.calibration import NO_ROW

_REACH_M = 1500.0  # arrays this near a waiting one share sounds with it
_NEIGHBOURS, _INNER_SHARE = 9, 0.75  # with so many of its nearest waiting, an array hears no located sound
_WIDEST_SIGMA_S = 0.5  # beyond this, a busy site's reports cannot be grouped
_SIGMA_SHARES, _LEAST_SIGMA_S = (1.0, 0.4, 0.15), 0.012  # of the radio's spread, at each hearing
_TOO_SOON_SHARE = 0.15  # of a district; steps go either way, and some are too small to show
_SWEEPS = 4  # over one hearing's sounds; each carries a correction about one array further


def district_landmarks(waiting: Ints, chart: Chart, intake: Intake, effort: Effort) -> Table:
    """Return the sounds that were made around some arrays since they lost their clocks."""
    first_id = int(np.quantile(chart.arrays["since_id"][waiting], 0.25)) - 2 * len(chart.arrays)
    reports = intake.of(chart.arrays_near(waiting, _REACH_M), first_id)
    if chart.radio.sigma_s > _WIDEST_SIGMA_S or not has_interior(waiting, chart):
        return Hearing.of(reports, chart, effort).landmarks(chart)
    # An array that has not reported for some time has nothing to be timed by.
    waiting = np.intersect1d(waiting, _since_change(reports, chart)["array"])
    draft = replace(chart, arrays=chart.arrays.copy())
    draft.start_clocks(_by_receipt(waiting, reports, chart))
    rows = draft.arrays["clock"][waiting]
    for share in _SIGMA_SHARES:
        draft.clocks["offset_sigma_s"][rows] = max(share * chart.radio.sigma_s, _LEAST_SIGMA_S)
        hearing = Hearing.of(reports, draft, effort).trusted()
        landmarks = hearing.landmarks(draft)
        for _ in range(_SWEEPS):
            effort.spend(Task.LEARN_REPORT, len(hearing.reports))
            followed = replace(draft, clocks=draft.clocks.copy(), regions=chart.regions.copy())
            follow(hearing, landmarks, followed)
            draft.clocks["offset_s"][rows] = followed.clocks["offset_s"][rows]
    return landmarks


def has_interior(waiting: Ints, chart: Chart) -> bool:
    """Return whether any of these arrays stands among hardly any others."""
    near = chart.nearest(waiting, np.flatnonzero(chart.arrays["placement"] != NO_ROW), _NEIGHBOURS)
    return bool((np.isin(near, waiting).mean(axis=1) > _INNER_SHARE).any())


def stepped_district(chart: Chart, intake: Intake) -> Ints:
    """Return the arrays whose reports have stopped fitting, if their clocks seem to have stepped together.

    A quiet forest and a slow radio look much the same. But only a clock makes a report come too soon.
    """
    watched, none = chart.arrays, np.zeros(0, np.int64)
    ailing = (watched["misfit"] > MISFIT_ALARM) & (watched["clock"] != NO_ROW)
    if ailing.sum() < _NEIGHBOURS:
        return none
    reports = _since_change(intake.of(ailing, int(watched["since_id"][ailing].min())), chart)
    if len(arrays := np.unique(reports["array"]).astype(np.int64)) < _NEIGHBOURS:
        return none
    clocks = chart.clocks[watched["clock"][arrays]]
    since_s = watched["last_received_s"][arrays] + clocks["offset_s"] - clocks["reference_array_time_s"]
    soon_s = chart.radio.offsets_s(reports, arrays) - clocks["offset_s"] - clocks["drift"] * since_s
    too_soon = soon_s > chart.radio.slow_s + chart.radio.sigma_s
    return arrays if too_soon.mean() > _TOO_SOON_SHARE and has_interior(arrays, chart) else none


def _since_change(reports: Table, chart: Chart) -> Table:
    watched = chart.arrays[["boot", "since_id"]][reports["array"]]
    return reports.compress((reports["boot"] == watched["boot"]) & (reports["id"] >= watched["since_id"]))


def _by_receipt(waiting: Ints, reports: Table, chart: Chart) -> Table:
    own, clocks = _since_change(reports, chart), np.zeros(len(waiting), TRACKED)
    clocks["array"], clocks["boot"] = waiting, chart.arrays["boot"][waiting]
    clocks["drift_sigma"] = DRIFT_CHANGE
    first_s = ndimage.minimum(own["array_time_s"], own["array"], waiting)
    clocks["from_array_time_s"] = clocks["reference_array_time_s"] = first_s
    clocks["offset_s"] = chart.radio.offsets_s(own, waiting)
    return clocks
