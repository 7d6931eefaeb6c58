"""Says which lines `may_repeat` a sound that their incident has already.

A second event of one sound can look just like a second shot. To lose a shot is worse than to count one twice,
so such an event is published, and is marked if it has one of these signs:

- No array gave a report to both events, as when some clocks have stepped or a link is slow. Any of the
  incident's last few sounds may be the other, and any time may lie between them.
- It is a shot of the same moment as the other, and far vaguer. The other's cracks and echoes may make it.
- Nearly every recent shot has been followed at once by another, as when detectors fire twice.
- It follows the other at once on a quiet site, and not by the same gap at every array.
- It may be the echo of a shot, which then has another incident: see `doubts.py`.
"""

from collections import OrderedDict, deque
from collections.abc import Sequence
from itertools import islice

import numpy as np

from soundfix.feed.history import Revision
from soundfix.locate.clutter.retriggers import LONGEST_GAP_S
from soundfix.model.location import Location, MayBe
from soundfix.site.dating.link_lags import LONGEST_FALL_S
from soundfix.site.feed.grouping import VAGUE_CLOCKS_M, Beside
from soundfix.site.feed.places import SHOT
from soundfix.site.feed.published import Published
from soundfix.site.storage.labels import Labels

MOST_COPIES_APART_M = 300.0
"""Two copies of one sound are no further apart than this, on either axis."""
LEAST_COPIED_ARRAYS = 7
"""Fewer arrays may each have missed one of two sounds."""

_MOMENT_S = 2.0  # Two events of one sound are within this time, unless receipts show their clocks' step.
_REMAINS_S = 0.8  # An echo that is loud enough to be reported has gone under 270 m out of its way.
_REMAINS_FACTOR = 1.5  # A shot's cracks and echoes make an event whose semi-major is so many times its own.
_DOUBLED_SHARE = 0.75  # Of real incidents of gunfire, far fewer have a quick second shot.
_KEPT_SHARE = 0.95  # Each incident of gunfire leaves the earlier ones this weight, so about twenty count.
_PRIOR_SINGLES = 1.0  # So many single shots are assumed at first. Three double ones outweigh that.
_SAME_EVENT_S = 0.04  # Revisions move an event's time by less than this, and no gun fires so fast.
_DEAF_S = 0.5  # Two real sounds within this time may share no array, as detectors stay deaf. Both must stand.
_FEWEST_GAPS, _ROUGH_GAP_S = 3, 0.006  # Half of a second shot's gaps are this near to their median.
_RETRIGGER_S = 0.7  # Few detectors that fire again in a shot's tail take longer.
_MOST_QUIET_EVENTS = 20  # Among more in some seconds, the arrays soon learn their own gaps.
_SETTLED_S = 10.0  # By this time after its first line, an event has all its prompt reports.
_HIDDEN_STEP_S = 4.0  # The receipts of even a slow radio show a longer step.
_LOUD_REPORTS = 9  # of both events
_RECENT_SOUNDS, _RECENT_INCIDENTS = 4, 2000
_MOST_UNSIFTED_EVENTS = 60  # Among no more in some seconds, a search for copies costs little.
_MOST_COMPARED = 2  # Each look costs a job. A step that makes more is soon found, and swept.


class Repeats:
    """One leader's. Show it each located bang that is to be written, once that has its incident."""

    def __init__(self, published: Published, labels: Labels) -> None:
        self._published, self._labels = published, labels
        self._num_first, self._num_second = _PRIOR_SINGLES, 0.0
        """Fading counts of the shots that began an incident, and of those that followed one at once."""
        self._copies = list[Revision]()
        """The first lines that shared no array with the sound before them, oldest first."""
        self._recent = OrderedDict[str | None, deque[list[str]]]()
        """By incident, least recent first: its newest sounds, each as the events that may be of it."""

    @property
    def pending(self) -> bool:
        """Whether `take_copies` will have something once time has passed."""
        return bool(self._copies)

    def may_repeat(self, new: Revision, old: Location | None, beside: Beside | None, is_quiet: bool) -> bool:
        """Return whether to mark a line that revises `old`, if any. With no `beside`, it is alone."""
        is_marked = self._repeats_incident(new, old, beside) or new.location.may_be == MayBe.ECHO
        return is_marked or (is_quiet and new.location.kind == SHOT and self._may_be_retriggers(new))

    def _repeats_incident(self, new: Revision, old: Location | None, beside: Beside | None) -> bool:
        """Only a first fix can gain the mark by these signs."""
        line, is_first = new.location, old is None or old.ellipse is None
        if old and not (is_first or old.may_repeat):
            return False
        is_new_shot = is_first and line.kind == SHOT
        if not beside:
            if is_new_shot:
                self._num_first = _KEPT_SHARE * self._num_first + 1
                self._num_second *= _KEPT_SHARE
            return not is_first
        arrays = set(self._arrays(new))
        other, has_twin = self._published.events.get(beside.event), self._has_twin(new, arrays, beside.event)
        if beside.silence_s > _MOMENT_S or not (other and other.report_ids):
            return has_twin
        is_quick = line.kind == SHOT and beside.silence_s < LONGEST_GAP_S
        self._num_second += is_new_shot and is_quick and beside.span_s < _SAME_EVENT_S
        if arrays.isdisjoint(self._arrays(other)):
            # The backfill compares the events that it finds for itself.
            is_live = line.published - (line.time or 0.0) < _SETTLED_S
            if is_first and is_live and beside.silence_s > _DEAF_S:
                self._copies.append(new)
            return True
        is_habit = is_quick and self._num_second > _DOUBLED_SHARE * self._num_first
        return has_twin or is_habit or _may_be_remains(line, other.location)

    def take_copies(self, now_s: float) -> list[Revision]:
        """Return the lines that may be copies by other clocks, once they are ready to be compared."""
        count = sum(each.location.published + _SETTLED_S <= now_s for each in self._copies)
        taken, self._copies = self._copies[:count], self._copies[count:]
        return list(islice(filter(self._is_worth_comparing, taken), _MOST_COMPARED))

    def _is_worth_comparing(self, first: Revision) -> bool:
        """A first line has few reports, so a busy part has one every second that shares no array by chance.

        Its event nearly always does by now. Such a part soon notices a long step of clocks by itself.
        """
        time_s, own = first.location.time or 0.0, self._published.events.get(first.location.event, first)
        others = self._published.between(time_s - _MOMENT_S, time_s + _MOMENT_S, thoroughly=False)
        return len(others) <= _MOST_UNSIFTED_EVENTS or any(
            map(set(self._arrays(own)).isdisjoint, map(self._arrays, _could_be_merged(own, others)))
        )

    def _has_twin(self, new: Revision, arrays: set[int], beside: str) -> bool:
        """Note a line, and return whether it shares no array with one of its incident's recent sounds."""
        line, recent = new.location, self._recent
        if (sounds := recent.get(line.incident)) is None:
            sounds = recent[line.incident] = deque([[beside]], _RECENT_SOUNDS)
        recent.move_to_end(line.incident)
        if len(recent) > _RECENT_INCIDENTS:
            recent.popitem(last=False)
        for names in sounds:
            if line.event in names:
                return self._is_twin(new, arrays, names[: names.index(line.event)])
        for names in reversed(sounds):
            if self._is_twin(new, arrays, names):
                names.append(line.event)
                return True
        sounds.append([line.event])
        return False

    def _is_twin(self, new: Revision, arrays: set[int], names: list[str]) -> bool:
        for place, name in enumerate(names):
            # A sound whose copies have been merged already lacks some of its arrays, as if it had another.
            if not ((other := self._published.events.get(name)) and other.report_ids):
                return False
            if not ((place or _may_be_one(new, other)) and arrays.isdisjoint(self._arrays(other))):
                return False
        return bool(names)

    def _may_be_retriggers(self, new: Revision) -> bool:
        """A quiet site's arrays have had no time to show their habits, so each pair of events is judged."""
        line, time_s = new.location, new.location.time or 0.0
        others = self._published.between(time_s, time_s)
        return len(others) <= _MOST_QUIET_EVENTS and any(
            self._has_rough_gaps(new, other)
            for other in others
            if (shot := other.location).incident == line.incident and shot.event != line.event
            if shot.ellipse and not (shot.sort or shot.may_repeat)
            if abs((shot.time or 0.0) - time_s) < _RETRIGGER_S
        )

    def _has_rough_gaps(self, new: Revision, other: Revision) -> bool:
        """Each array times the gap between two events on its own clock, so all find one gun's the same."""
        ones, others = (self._labels.reports(each.report_ids) for each in (new, other))
        _, rows, other_rows = np.intersect1d(ones["array"], others["array"], return_indices=True)
        gaps_s = ones["array_time_s"][rows] - others["array_time_s"][other_rows]
        return len(gaps_s) >= _FEWEST_GAPS and np.median(np.abs(gaps_s - np.median(gaps_s))) > _ROUGH_GAP_S

    def _arrays(self, line: Revision) -> Sequence[int]:
        return line.listed_arrays or self._labels.arrays(line.report_ids).tolist()


def _could_be_merged(one: Revision, others: list[Revision]) -> list[Revision]:
    """Return the events that are as near a bang, and as well heard, as the backfill asks of copies."""
    own, most_m = one.location, MOST_COPIES_APART_M
    x_m, y_m, time_s = own.x or 0.0, own.y or 0.0, own.time or 0.0
    return [
        each
        for each in (others if own.ellipse else ())
        if (at := each.location).x is not None and -most_m <= at.x - x_m <= most_m
        if abs((at.y or 0.0) - y_m) <= most_m and abs((at.time or 0.0) - time_s) <= _MOMENT_S
        if at.kind == own.kind and len(one.report_ids) + len(each.report_ids) >= LEAST_COPIED_ARRAYS
    ]


def _may_be_one(new: Revision, other: Revision) -> bool:
    """A faint sound may share no array with its neighbours by chance, so it counts only at about one time."""
    apart_s = abs((new.location.time or 0.0) - (other.location.time or 0.0))
    is_loud = len(new.report_ids) + len(other.report_ids) >= _LOUD_REPORTS
    return apart_s < (LONGEST_FALL_S if is_loud else _HIDDEN_STEP_S)


def _may_be_remains(line: Location, other: Location) -> bool:
    is_close = abs((line.time or 0.0) - (other.time or 0.0)) < _REMAINS_S
    if not (is_close and line.kind == SHOT and line.ellipse and other.ellipse):
        return False
    return line.ellipse.semi_major_m >= max(VAGUE_CLOCKS_M, _REMAINS_FACTOR * other.ellipse.semi_major_m)
