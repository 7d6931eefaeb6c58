"""A core's live locator, and the tracks that it has lately proposed.

Every hot core of a part locates all that it reads, its margin too. Whoever takes some arrays over therefore
has their recent tracks at hand, and brings the feed up to them.
"""

import math
from collections import Counter, OrderedDict
from typing import NamedTuple

import numpy as np
from scipy.spatial import KDTree

from soundfix.locate.locator import Locator, Setting
from soundfix.locate.proposal import Proposal
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import Calibration
from soundfix.site.epochs.epoch import Epoch

MEMORY_S = 10.0
"""How long a track is remembered after its last proposal. It is far longer than a takeover."""
CUT_SHORT_S = 3.0
"""A locator that starts in the middle of things has missed reports of the sounds up to this much later."""

# A locator has heard only the fringe of an array's sounds if it lacked so many arrays within this distance.
_UNREAD_NEIGHBOURS = 3
_NEIGHBOURLY_HALF_RANGES = 2.0


class Track(NamedTuple):
    """A recent track as it stands."""

    proposal: Proposal
    """Its newest that had reports."""
    solved: Epoch
    withdrawn: bool
    decided_s: float


class Tracks:
    """Arrays go by local number, and times are on the clock of `received_s`."""

    def __init__(self) -> None:
        self.is_cold = False
        """Whether it locates nothing."""
        self.recent: OrderedDict[int, Track] = OrderedDict()
        """By number, oldest first."""
        self._epoch = Epoch(0, Calibration())
        self.locator = Locator(self._epoch.calibration)
        self.setting = self.locator.prepare(self._epoch.calibration)
        self._whole_from_s = np.full(1, -math.inf)
        """By array. The last entry stands for all further ones."""
        self._reachable = self._degraded = np.zeros(0, np.bool_)
        self._ignored: Counter[str] = Counter()

    def enter(self, epoch: Epoch, setting: Setting) -> None:
        """Go on with the calibration that the locator last prepared."""
        self._epoch, self.setting = epoch, setting
        self.locator.enter(setting)

    def set_reachable(self, reachable: Mask, degraded: Mask) -> None:
        """As for a locator."""
        self._reachable, self._degraded = reachable, degraded
        self.locator.set_reachable(reachable, degraded)

    def whole_from_s(self, arrays: Ints) -> Floats:
        """Return, for each of some arrays, since when the locator has heard the whole of its sounds."""
        return self._whole_from_s.take(arrays, mode="clip")

    def begin_at(self, time_s: float, arrays: Ints | None = None) -> None:
        """Say that the locator lacks what some arrays, or by default all, reported before this time."""
        if arrays is None:
            self._whole_from_s = np.full(1, time_s + CUT_SHORT_S)
        elif len(arrays):
            self._whole_from_s = self.whole_from_s(np.arange(max(arrays.max() + 2, len(self._whole_from_s))))
            self._whole_from_s[arrays] = time_s + CUT_SHORT_S

    def begin_beside(self, time_s: float, new: Mask, others: Mask) -> None:
        """Do `begin_at` for some new arrays of the epoch, and for any of the `others` near them."""
        placed, ground_m = self._epoch.placed, self._epoch.placed_ground_m
        reach_m = _NEIGHBOURLY_HALF_RANGES * self._epoch.calibration.noise.half_range_m.max()
        tree = KDTree(ground_m[new[placed]])
        apart_m, _ = tree.query(ground_m[others[placed]], [_UNREAD_NEIGHBOURS], distance_upper_bound=reach_m)
        near = placed[others[placed]][apart_m[:, 0] < np.inf]
        self.begin_at(time_s, np.append(np.flatnonzero(new), near))

    def step(self, reports: Table, now_s: float) -> list[Proposal]:
        """Take the next reports, let time run to `now_s`, and return what is proposed."""
        proposals, recent = [] if self.is_cold else self.locator.step(reports, now_s), self.recent
        for new in proposals:
            earlier = recent.pop(new.track, None)
            if new.report_ids:
                recent[new.track] = Track(new, self._epoch, False, new.decided_s)
            elif earlier:
                recent[new.track] = earlier._replace(withdrawn=True, decided_s=new.decided_s)
        return proposals

    def forget(self, now_s: float) -> None:
        """Drop old tracks. Call it about once a second."""
        while self.recent and next(iter(self.recent.values())).decided_s < now_s - MEMORY_S:
            self.recent.popitem(last=False)

    def go_cold(self) -> None:
        """Give up the locator's memory, and its tracks."""
        self._renew(is_cold=True)

    def resume(self, from_s: float) -> None:
        """Start a new locator, which must then be given the reports received since this time."""
        self._renew(is_cold=False)
        self.begin_at(from_s)

    def take_ignored(self) -> dict[str, int]:
        """Return, by cause, the reports turned away since the last call."""
        ignored = Counter(self.locator.ignored())
        new, self._ignored = ignored - self._ignored, ignored
        return dict(new)

    def _renew(self, *, is_cold: bool) -> None:
        self._ignored.subtract(self.locator.ignored())
        self.is_cold, self.locator = is_cold, Locator(Calibration(), share=0.0 if is_cold else 1.0)
        self.locator.enter(self.setting)
        self.locator.set_reachable(self._reachable, self._degraded)
        self.recent.clear()
