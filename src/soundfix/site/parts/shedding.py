"""Leaves the busiest regions of a part that cannot keep up to the backfill, so that the rest stay on time.

The locator's *pace* is the seconds of reports that it gets through in a second. A region's *work* is its
reports a second, of which those in a crowd count for more.
"""

import math

import numpy as np

from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.tables import widened
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.parts.lateness import CAUGHT_UP_S, LOOK_S, MARKED_S
from soundfix.site.parts.tracks import Tracks

_WATCHED_LAG_S = 1.0  # The pace is measured while the locator is further behind than this.
_LONGEST_LAG_S = 2.0  # At this lag all its lines are late anyway.
_LEAST_PACE = 1.1  # At a lower pace it would not catch up within 20 s.
_WANTED_PACE = 1.4  # It sheds until it would have this pace, at which it catches up within 5 s.
_LEAST_KEPT_SHARE = (
    0.25  # One look sheds no more than the rest of the work, since a pause also slows the pace.
)
_LEAST_SHED_S = 5.0  # No region is taken up again sooner, since that too leaves some seconds to the backfill.
_BUSIEST_SHARE = 0.8  # Regions are taken up again as far as the core is then busy for this share of its time.
_FIXED_SHARE = 0.1  # About this share goes on chores, however little it locates.
_LEAST_CAPACITY = 3000.0  # Any core could do this much work, whatever the little that it has left suggests.
_DOUBLING_HZ = 4.0  # A report takes about twice the usual work if its array makes so many a second.


class Shedding:
    """One leader's. Arrays go by local number, and times are on the clock of `received_s`."""

    def __init__(self, tracks: Tracks) -> None:
        self.kept_share = 1.0
        """The share of the part's work that the locator is given."""
        self._tracks = tracks
        self._shed: list[Ints] = []
        """The arrays of each region that is shed."""
        self._shed_s = -math.inf
        self._marked_until_s = np.zeros(0)
        self._look: tuple[float, float] | None = None
        """While it watches: a recent time, and how far the locator had come by then."""
        self._heard: list[Ints] = []

    def look(self, now_s: float, heard_s: float, reports: Table, epoch: Epoch, busy_share: float) -> bool:
        """Take a step's new reports, and return whether more has been shed."""
        reached_s = self._tracks.reached_s(heard_s)
        if (lag_s := heard_s - reached_s) <= _WATCHED_LAG_S and not self._shed:
            self._look = None
        elif self._look is None:
            self._look, self._heard = (now_s, reached_s), []
        else:
            self._heard.append(reports["array"])
            if (span_s := now_s - self._look[0]) >= LOOK_S:
                rates_hz = np.bincount(np.concatenate(self._heard)) / span_s
                work = widened(rates_hz * (1 + rates_hz / _DOUBLING_HZ), len(epoch.calibration.arrays))
                pace, self._look, self._heard = (reached_s - self._look[1]) / span_s, (now_s, reached_s), []
                return self._adjust(heard_s, lag_s, pace, work, epoch, busy_share)
        return False

    def regions(self, heard_s: float, epoch: Epoch) -> set[str]:
        """Return those whose sounds may be missing from the feed because of it."""
        until_s, calibration = self._marked_until_s, epoch.calibration
        arrays = np.intersect1d(np.flatnonzero(until_s > heard_s), epoch.placed, assume_unique=True)
        rows = calibration.placements["region"][calibration.arrays["placement"][arrays]]
        return {epoch.region_names[row] for row in np.unique(rows).tolist()}

    def _adjust(
        self, heard_s: float, lag_s: float, pace: float, work: Floats, epoch: Epoch, busy_share: float
    ) -> bool:
        count = len(self._shed)
        if lag_s > _LONGEST_LAG_S and pace < _LEAST_PACE:
            self._shed_more(work, epoch, max(pace / _WANTED_PACE, _LEAST_KEPT_SHARE))
            self._shed_s = heard_s
        elif lag_s < CAUGHT_UP_S and heard_s > self._shed_s + _LEAST_SHED_S:
            self._take_up(work, busy_share)
        if len(self._shed) != count:
            self._tracks.shed(np.concatenate([np.zeros(0, np.int64), *self._shed]), heard_s)
        self.kept_share = float((self._kept(work).sum() + 1) / (work.sum() + 1))
        unheard = self._tracks.given_up
        self._marked_until_s = widened(self._marked_until_s, len(unheard))
        self._marked_until_s[np.flatnonzero(unheard)] = heard_s + MARKED_S
        return len(self._shed) > count

    def _shed_more(self, work: Floats, epoch: Epoch, share: float) -> None:
        """Keep at most this share of the work that is left, but never shed the last region.

        Busy regions round the busiest go first, so that little ground lies beside what is shed.
        """
        calibration, work = epoch.calibration, self._kept(work)[epoch.placed]
        regions = calibration.placements["region"][calibration.arrays["placement"][epoch.placed]]
        if not len(rest := np.flatnonzero(sums := np.bincount(regions, work))):
            return
        sizes = np.bincount(regions)[rest]
        x_m, y_m = (np.bincount(regions, each_m)[rest] / sizes for each_m in epoch.placed_ground_m.T)
        busiest = np.argmax(density := sums[rest] / sizes)
        order = rest[np.argsort(np.hypot(x_m - x_m[busiest], y_m - y_m[busiest]) / density)]
        left = sums.sum() - np.cumsum(sums[order]) + sums[order]
        for region in order[:-1][left[:-1] > share * sums.sum()]:
            self._shed.append(epoch.placed[regions == region])

    def _take_up(self, work: Floats, busy_share: float) -> None:
        self._shed.sort(key=lambda arrays: -work[arrays].sum())
        located_share = max(busy_share - _FIXED_SHARE, _FIXED_SHARE / 10)
        room = max(self._kept(work).sum() / located_share, _LEAST_CAPACITY) * max(
            _BUSIEST_SHARE - busy_share, 0.0
        )
        while self._shed and (room := room - work[self._shed[-1]].sum()) >= 0:
            self._shed.pop()

    def _kept(self, work: Floats) -> Floats:
        work = work.copy()
        for arrays in self._shed:
            work[arrays] = 0.0
        return work
