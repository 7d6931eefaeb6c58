"""Locates the sounds of a district whose arrays have all lost their clocks, as after a power cut.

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
from soundfix.model.arrays import Ints, Table
from soundfix.model.calibration import CLOCK, NO_ROW, ClockIndex
from soundfix.model.tables import recast

_REACH_M = 1500.0  # arrays this near a waiting one share sounds with it
_NEIGHBOURS, _INNER_SHARE = 9, 0.75  # with so many of its nearest waiting, an array hears no located sound
_RADIO_REPORTS = 5000  # from before the change, which show the radio's delays
_WIDEST_SIGMA_S = 0.5  # beyond this, a busy site's reports cannot be grouped
_SIGMA_SHARES, _LEAST_SIGMA_S = (1.0, 0.4, 0.15), 0.012  # of the radio's spread, at each hearing
_SWEEPS = 4  # over one hearing's sounds; each carries a correction about one array further


def district_landmarks(waiting: Ints, chart: Chart, intake: Intake, effort: Effort) -> Table:
    """Return the sounds that were made around some arrays since they lost their clocks."""
    first_id = int(np.quantile(chart.arrays["since_id"][waiting], 0.25)) - 2 * len(chart.arrays)
    reports = intake.of(chart.arrays_near(waiting, _REACH_M), first_id)
    delay_s, spread_s = _radio(intake.reports[: -len(intake.since(first_id))][-_RADIO_REPORTS:], chart)
    if spread_s > _WIDEST_SIGMA_S or not has_interior(waiting, chart):
        return Hearing.of(reports, chart, effort).landmarks(chart)
    draft = replace(chart, arrays=chart.arrays.copy())
    draft.start_clocks(_by_receipt(waiting, reports, delay_s, chart))
    rows = draft.arrays["clock"][waiting]
    for share in _SIGMA_SHARES:
        draft.clocks["offset_sigma_s"][rows] = max(share * spread_s, _LEAST_SIGMA_S)
        hearing = Hearing.of(reports, draft, effort).trusted()
        landmarks = hearing.landmarks(draft)
        for _ in range(_SWEEPS):
            effort.spend(Task.LEARN_REPORT, len(hearing.reports))
            followed = replace(draft, clocks=draft.clocks.copy(), regions=chart.regions.copy())
            follow(hearing, landmarks, followed)
            draft.clocks["offset_s"][rows] = followed.clocks["offset_s"][rows]
    return landmarks


def has_interior(waiting: Ints, chart: Chart) -> bool:
    """Return whether any of these clockless arrays stands among few that have a clock."""
    near = chart.nearest(waiting, np.flatnonzero(chart.arrays["placement"] != NO_ROW), _NEIGHBOURS)
    return bool(((chart.arrays["clock"][near] == NO_ROW).mean(axis=1) > _INNER_SHARE).any())


def _radio(reports: Table, chart: Chart) -> tuple[float, float]:
    """Return the median delay of some reports, and its interquartile range; infinite if none has a clock."""
    clocks, site_time_s = ClockIndex(recast(chart.clocks, CLOCK)).read(reports)
    if not len(delays_s := (reports["received_s"] - site_time_s)[clocks != NO_ROW]):
        return 0.0, np.inf
    low_s, median_s, high_s = np.quantile(delays_s, [0.25, 0.5, 0.75]).tolist()
    return median_s, high_s - low_s


def _by_receipt(waiting: Ints, reports: Table, delay_s: float, chart: Chart) -> Table:
    watched = chart.arrays[["boot", "since_id"]][reports["array"]]
    own = reports.compress((reports["boot"] == watched["boot"]) & (reports["id"] >= watched["since_id"]))
    clocks = np.zeros(len(waiting), TRACKED)
    clocks["array"], clocks["boot"], clocks["drift_sigma"] = (
        waiting,
        chart.arrays["boot"][waiting],
        DRIFT_CHANGE,
    )
    first_s = ndimage.minimum(own["array_time_s"], own["array"], waiting)
    clocks["from_array_time_s"] = clocks["reference_array_time_s"] = first_s
    clocks["offset_s"] = (
        ndimage.median(own["array_time_s"] - own["received_s"], own["array"], waiting) + delay_s
    )
    return clocks
