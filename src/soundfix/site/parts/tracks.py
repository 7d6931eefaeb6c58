"""A core's live locator, and the tracks that it has lately proposed.

Every hot core of a part locates all that it reads, its margin too. Whoever takes some arrays over therefore
has their recent tracks at hand, and brings the feed up to them. A warm core builds its tracks from the feed's
lines instead. It keeps back the reports that the holder has not been seen to pass, and goes on from there.
"""

import bisect
import math
from collections import Counter, OrderedDict
from collections.abc import Callable

import msgspec
import numpy as np
from scipy.spatial import KDTree

from soundfix.feed.history import Revision
from soundfix.locate.locator import Locator, Setting
from soundfix.locate.proposal import Proposal
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import Calibration
from soundfix.model.report import REPORT
from soundfix.model.tables import joined
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.feed.published import Published
from soundfix.site.parts.rereading import REREAD_S
from soundfix.site.parts.told_lines import ToldLines

MEMORY_S = 10.0
"""How long a track is remembered after its last proposal. It is far longer than a takeover."""
CUT_SHORT_S = 3.0
"""A locator that starts in the middle of things has missed reports of the sounds up to this much later."""

# A locator has heard only the fringe of an array's sounds if it lacked so many arrays within this distance.
_UNREAD_NEIGHBOURS = 3
_NEIGHBOURLY_HALF_RANGES = 2.0
# A warm core locates by itself the reports that its holder has not passed in this long.
_LONGEST_KEPT_S = 1.5
_FOLLOWED_MEMORY_S = 4.0  # A track that the feed has had for this long will not be withdrawn any more.
_PROMPT_S = 0.5  # A locator that is no further behind than this catches up within a few steps.


class Track(msgspec.Struct, frozen=True, gc=False):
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
        self.told: ToldLines | None = None
        """While it is warm: the feed's lines, which the caller adds with `tell`."""
        self.followed_s = -math.inf
        """The tracks that were decided by this time only stand for lines of the feed."""
        self._waits_from_s = -math.inf
        self.waiting = np.zeros(0, REPORT)
        """The reports that it has been given, and has yet to locate."""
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

    @property
    def all_whole_from_s(self) -> float:
        """The latest of those times."""
        return float(self._whole_from_s.max())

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

    def add(self, reports: Table) -> None:
        """Take the next reports."""
        if len(reports) and not self.is_cold:
            self.waiting = joined(self.waiting, reports) if len(self.waiting) else reports

    def tell(
        self, lines: list[Revision], published: Published, is_home: Callable[[Revision], bool], now_s: float
    ) -> None:
        """Give a warm core the feed's new lines. At first it is given all those of the reports that wait."""
        if self.told:
            passed_id = self.told.passed_id
            self.told.add(lines, is_home)
            if self.told.passed_id > passed_id:
                self._waits_from_s = -math.inf  # The holder is alive after all.
        elif len(self.waiting):
            self.told = ToldLines(self.locator.new_number)
            since_s = max(self.reached_s(now_s), now_s - REREAD_S) - CUT_SHORT_S
            self.told.add(published.between(since_s, now_s), is_home)

    def reached_s(self, now_s: float) -> float:
        """Return how far the locator has come, if it has been given the reports up to this time."""
        return float(self.waiting[0]["received_s"]) if len(self.waiting) else now_s

    def reached_id(self, stop_id: int) -> int:
        """Return the same as a report's id."""
        return int(self.waiting[0]["id"]) if len(self.waiting) else stop_id

    def is_behind(self, now_s: float) -> bool:
        """Return whether a `step` has more to do at once."""
        return bool(self._num_passed() or self._num_due(now_s))

    def is_prompt(self, now_s: float) -> bool:
        """Return whether it is not cold, and is nearly as far on as it should be."""
        return not (
            self.is_cold or self.reached_s(now_s) < now_s - _PROMPT_S - _LONGEST_KEPT_S * bool(self.told)
        )

    def stop_waiting(self, now_s: float) -> None:
        """Keep nothing back for a while, or until the holder's next line, since it may be lost."""
        self._waits_from_s = now_s + _LONGEST_KEPT_S

    def skip(self, now_s: float) -> None:
        """Give up the reports that wait."""
        self.waiting = self.waiting[:0]
        self.begin_at(now_s)

    def step(self, now_s: float, most: float = math.inf) -> list[Proposal]:
        """Locate at most so many reports, and return the proposals. With none left, time runs to `now_s`."""
        if self.is_cold:
            return []
        if self._num_passed():
            return self.follow(most)
        reports = self._take(min(self._num_due(now_s), most))
        is_through = not (len(self.waiting) or self.told)
        return self._kept(self.locator.step(reports, now_s if is_through else -math.inf))

    def follow(self, most: float = math.inf) -> list[Proposal]:
        """Do the share of a warm core's `step` that the holder has done already."""
        if not (self.told and len(reports := self._take(min(self._num_passed(), most)))):
            return []
        self.followed_s = float(reports[-1]["received_s"])
        return self._kept(self.locator.follow(reports, self.told.take(int(reports[-1]["id"]) + 1)))

    def forget(self, now_s: float) -> None:
        """Drop old tracks. Call it about once a second."""
        until_s = max(now_s - MEMORY_S, self.followed_s - _FOLLOWED_MEMORY_S)
        while self.recent and next(iter(self.recent.values())).decided_s < until_s:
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

    def _num_passed(self) -> int:
        return bisect.bisect_right(self.waiting["id"], self.told.passed_id) if self.told else 0

    def _num_due(self, now_s: float) -> int:
        if not self.told or now_s < self._waits_from_s:
            return len(self.waiting)
        return bisect.bisect_right(self.waiting["received_s"], now_s - _LONGEST_KEPT_S)

    def _take(self, count: float) -> Table:
        taken, self.waiting = self.waiting[: int(count)], self.waiting[int(count) :]
        return taken

    def _kept(self, proposals: list[Proposal]) -> list[Proposal]:
        recent = self.recent
        for new in proposals:
            earlier = recent.pop(new.track, None)
            if new.report_ids:
                recent[new.track] = Track(new, self._epoch, False, new.decided_s)
            elif earlier:
                recent[new.track] = Track(earlier.proposal, earlier.solved, True, new.decided_s)
        return proposals

    def _renew(self, *, is_cold: bool) -> None:
        self._ignored.subtract(self.locator.ignored())
        self.is_cold, self.locator = is_cold, Locator(Calibration(), share=0.0 if is_cold else 1.0)
        self.locator.enter(self.setting)
        self.locator.set_reachable(self._reachable, self._degraded)
        self.recent.clear()
        self.told, self.waiting = None, self.waiting[:0]
