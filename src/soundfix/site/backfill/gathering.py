"""The backfill's first job: it reads the owed reports back, a group at a time, and dates them."""

from typing import NamedTuple

import numpy as np

from soundfix.locate.locator import Locator
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, Calibration
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.model.tables import joined
from soundfix.site.backfill.past import UNNOTICED_S
from soundfix.site.backfill.past_calibration import read_past
from soundfix.site.backfill.ranges import Why, in_ranges, next_held_id, rows_holding, unfinished
from soundfix.site.backfill.unread_reports import find_doubts
from soundfix.site.backfill.windows import LATE_S, SETTLE_S
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.jobs import Opener

# With fewer, the margins of a busy part's windows are much of the work.
_GROUP_REPORTS = 330_000
_REFINED_S = 2.0  # A clock that has since moved by more has all its reports owed again.


class Gathered(NamedTuple):
    """A group of owed reports."""

    ids: Ints
    """Those that can be read, in order of the next."""
    site_time_s: Floats
    doubts: Table
    next_id: int
    """The id to go on from."""
    arrays: Ints
    """Those of the `ids`."""


def gather_debts(
    opener: Opener, calibration: Calibration, sweep: Table, first_id: int, stop_id: int, now_s: float
) -> Gathered:
    """Return the next group of owed reports."""
    history, epoch, doubts = opener(), Epoch(0, calibration), list[Table]()
    ids, arrays, times_s, head = list[Ints](), list[Ints](), list[Floats](), history.head()
    first_id = max(first_id, min(head.first_report_id, stop_id - 1))
    debtors = history.of(np.unique(unfinished(sweep)["array"]))
    while first_id < stop_id and sum(map(len, ids)) < _GROUP_REPORTS:
        reports, first_id = debtors.scan(first_id, stop_id)
        first_id = min(next_held_id(sweep, first_id), stop_id)
        reports = reports.compress(reports["kind"] != HEARTBEAT_KIND)
        reports = reports.compress(in_ranges(reports, sweep) & ~_old_strays(reports, epoch, now_s))
        time_s = read_past(reports, history, calibration)
        forgotten = np.isfinite(time_s) & (epoch.clock_index.read(reports)[0] == NO_ROW)
        doubts.append(find_doubts(reports.compress(~forgotten), epoch, now_s))
        possible = (time_s >= head.kept_from_s) & (time_s < now_s + Locator.HORIZON_S)
        only_late = sweep["why"][rows_holding(sweep, reports["array"], reports["id"])] == Why.LATE
        possible &= ~only_late | (reports["received_s"] - time_s >= LATE_S - _REFINED_S)
        ids.append(reports["id"][possible])
        arrays.append(reports["array"][possible])
        times_s.append(time_s[possible])
    site_time_s = np.concatenate(times_s)
    order = np.argsort(site_time_s, kind="stable")
    return Gathered(
        np.concatenate(ids)[order],
        site_time_s[order],
        joined(*doubts),
        first_id,
        np.concatenate(arrays)[order],
    )


def _old_strays(detections: Table, epoch: Epoch, now_s: float) -> Mask:
    """Return which of some consecutive detections are over a day old, came promptly, and came alone.

    A quiet site's past is mostly these. None can be part of a sound, and each would cost a look.
    """
    received_s = detections["received_s"]
    strays = received_s < now_s - UNNOTICED_S
    if strays.any():
        # One at either end may have company beyond it.
        apart = np.diff(received_s, prepend=received_s[0], append=received_s[-1]) > SETTLE_S
        strays &= apart[:-1] & apart[1:]
        strays &= ~(received_s - epoch.clock_index.read(detections)[1] > Locator.HORIZON_S)
    return np.asarray(strays)
