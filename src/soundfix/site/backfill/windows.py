"""Cuts owed reports into the stretches of time that are looked at one by one, and reads such a stretch."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from scipy.spatial import KDTree

from soundfix.feed.history import History
from soundfix.locate.locator import Locator
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.tables import are_among, joined
from soundfix.site.backfill.past_calibration import shown_at
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.feed.refit import read_reports

BEFORE_S, AFTER_S = 6.0, 4.0
"""The other reports of a sound, and of any sound that it may be an echo of, lie within this span of one."""
LATE_S = Locator.HORIZON_S - 3.0
"""A later report is owed a look. A neighbour's locator may own its sound, and be some seconds further on."""
SETTLE_S = Locator.HORIZON_S + 8.0
"""A sweep leaves the last stretch to the live locator, so that the two never work on one sound."""
WINDOW_S = 30.0
"""In a busy part, a quarter of a million reports are read for this long, however few of them are owed."""

# Where owed reports come this thickly, and at this share of their highest rate, most of what is read is owed.
# The margins are then associated twice for nothing, so a window is longer.
_THICK_HZ, _THICK_SHARE, _THICK_WINDOW_S = 300, 0.25, 120.0
# A look holds all its ground's reports and events, in 0.5 kB for each second of each array at peak.
_MOST_ARRAY_SECONDS = 480_000
_FRINGE_S = 3  # A thick stretch thins out over this long at each end.
_REACH_HALF_RANGES = 4.0  # from an array to the others that hear its sound, and to those of any rival sound
# Late reports are filed by their array's clock, which history is searched this far round.
_CLOCK_SLACK_S = 4.0


class Window(NamedTuple):
    """A stretch of site time, and the missed reports in the middle of it."""

    missed_ids: Ints
    known_ids: Ints
    """All the owed reports of the stretch. History may file them elsewhere, by a clock that was wrong."""
    since_s: float
    until_s: float
    arrays: Ints | None = None
    """Those of the missed reports, if they are known."""


def cut_windows(site_time_s: Floats, num_arrays: int = 0) -> Iterator[slice]:
    """Yield the rows of each window, given the rising times of the owed reports among so many arrays."""
    thick_window_s = min(max(_MOST_ARRAY_SECONDS / max(num_arrays, 1), WINDOW_S), _THICK_WINDOW_S)
    seconds, rows, counts = np.unique(np.floor(site_time_s), return_inverse=True, return_counts=True)
    thick_s = seconds[counts >= max(_THICK_HZ, _THICK_SHARE * counts.max(initial=0))]
    first, stop = thick_s.searchsorted([seconds - _FRINGE_S, seconds + _FRINGE_S + 1])
    is_thick, start = (first < stop)[rows], 0
    for end in [*(np.flatnonzero(np.diff(is_thick)) + 1).tolist(), len(is_thick)]:
        while start < end:
            until_s = site_time_s[start] + (thick_window_s if is_thick[start] else WINDOW_S)
            yield (window := slice(start, min(int(site_time_s.searchsorted(until_s)), end)))
            start = window.stop


def arrays_round(window: Window, epoch: Epoch) -> Ints | None:
    """Return the only arrays that a look needs, if they are few. On a quiet site it needs the weather."""
    calibration = epoch.calibration
    if window.arrays is None or any(frame.by_receipts for frame in calibration.frames):
        return None
    arrays, reach_m = (
        calibration.placements["array"],
        _REACH_HALF_RANGES * calibration.noise.half_range_m.max(),
    )
    own = KDTree(epoch.ground_m[np.isin(arrays, window.arrays)])
    is_near = own.query(epoch.ground_m, p=np.inf, distance_upper_bound=reach_m)[0] < np.inf
    return np.union1d(arrays[is_near], window.arrays) if is_near.sum() < len(arrays) / 2 else None


def heard_around(history: History, window: Window, epoch: Epoch, arrays: Ints | None = None) -> Table:
    """Return the reports of a window, and some others. Any that came after its known ones may be missing.

    If the history is a view `of` some arrays, give them.
    """
    reports = history.reports_around(window.since_s - _CLOCK_SLACK_S, window.until_s + SETTLE_S)
    if len(spans_s := _shown_by_absent(reports, window, epoch, arrays)):
        stop_id = int(window.known_ids.max()) + 1
        late = history.reports_showing(spans_s, history.first_id_since(window.since_s, stop_id), stop_id)
        reports = joined(reports, late.compress(~are_among(late["id"], reports["id"])))
    if len(unfiled := np.sort(window.known_ids[~are_among(window.known_ids, reports["id"])])):
        reports = joined(reports, read_reports(unfiled.tolist(), history))
    return reports


def _shown_by_absent(reports: Table, window: Window, epoch: Epoch, arrays: Ints | None) -> Floats:
    """Return (n, 2): what far-off clocks showed in a window, if their arrays may have had a backlog."""
    clocks, (rows, time_s) = epoch.calibration.clocks, epoch.clock_index.read(reports)
    since_s, until_s = shown_at(clocks, window.since_s), shown_at(clocks, window.until_s)
    absent = np.abs(since_s - window.since_s) > _CLOCK_SLACK_S
    absent &= (since_s < clocks["until_array_time_s"]) & (until_s >= clocks["from_array_time_s"])
    if arrays is not None:
        absent &= np.isin(clocks["array"], arrays)
    # A radio that was delivering at both ends of the window had no outage worth the name within it.
    early, late = (np.abs(time_s - at_s) < AFTER_S for at_s in (window.since_s, window.until_s))
    absent[np.intersect1d(rows[early], rows[late])] = False
    order = np.flatnonzero(absent)[np.argsort(since_s[absent])]
    since_s, until_s = since_s[order], np.maximum.accumulate(until_s[order])
    apart = np.append(True, since_s[1:] > until_s[:-1])[: len(order)]
    return np.column_stack([since_s[apart], until_s[np.roll(apart, -1)]])
