"""How busy a site is, and its newest reports, from which a map from ties can begin at any time."""

import bisect
from collections.abc import Iterable

import numpy as np

from soundfix.calibrate.link import MAX_SPAN_S
from soundfix.calibrate.tied.layout import FEWEST_ARRAYS
from soundfix.calibrate.tied.plan import is_from_ties
from soundfix.model.arrays import Floats, Table
from soundfix.model.calibration import Calibration
from soundfix.model.report import HEARTBEAT_KIND, REPORT
from soundfix.model.tables import Recent, joined, widened

_BUSY_HZ = 1 / 60  # An array that reports sounds this often keeps its clock sharp by them alone.
_BUSY_SPAN_S = 300.0
_BUSY_SHARE = 0.25  # of the arrays must have reported a sound in that time
_QUIET_SHARE = 0.5  # of that rate; between the two, a site keeps whichever map it has
_QUIET_S, _LULL_S = 1200.0, 60.0
_LINKABLE_REPORTS = 8  # With fewer for each array in all the time that linking looks at, it finds no map.
_REPORTS_PER_ARRAY = 300  # These are some days of a quiet site's heartbeats.
_SAMPLED_REPORTS = 80  # So many for each array give the estimator its sightings of a spell.
_MOST_REPORTS = 400_000
_TALLY_S = 60.0
# A name with no tie is idle if it has heard no sound, and has under this share of a tied array's heartbeats.
_IDLE_SHARE = 0.25
# At this rate of reports from each array, sounds overlap too often to tell apart by times alone, and a vote
# on headings has its reports in about a minute. It is measured over the next span.
_RUSH_HZ = 0.2
_RUSH_SPAN_S = 15.0


class Traffic:
    """Give it every report."""

    def __init__(self, previous: Calibration) -> None:
        self.heard = set(previous.clocks["array"].tolist() if is_from_ties(previous) else ())
        """The arrays that have reported."""
        self._heard_again, self._tied = set(self.heard), set[int]()
        self._recent, self.first_s, self._num_beats = Recent(REPORT), np.inf, 0
        self.next_id = 0
        self._beats = Recent(REPORT)
        """The heartbeats alone, which a busy spell does not push out."""
        self._sounded: dict[int, int] = {}
        """By the minute of their receipt: the reports that are no heartbeats."""
        self._sounded_s = np.zeros(0)
        """By array: the receipt of its last."""
        self._beats_by_array, self._num_idle = np.zeros(0, np.int64), 0

    @property
    def recent(self) -> Table:
        return self._recent.rows.copy()

    def split(self, sounds_s: Floats) -> tuple[Table, Table]:
        """Return a stretch of reports with most of these sounds, and those since with all heartbeats."""
        sounded = self._recent.rows[self._recent.rows["kind"] != HEARTBEAT_KIND]
        count, first = min(_SAMPLED_REPORTS * len(self.heard), len(sounded)) * bool(len(sounds_s)), 0
        if count:
            before = np.sort(sounds_s).searchsorted(sounded["received_s"])
            held = before[count - 1 :] - before[: len(before) - count + 1]
            first = len(held) - 1 - int(held[::-1].argmax())
        later = joined(self._beats.rows, sounded[first + count :])
        return sounded[first : first + count], later[np.argsort(later["id"], kind="stable")]

    @property
    def num_arrays(self) -> int:
        """How many of the names that have reported are arrays.

        A name that was garbled on the air reports only once. So does an array at first, and those with ties
        show for what share of the arrays that is still so. Other false names show by falling silent.
        """
        most = len(self.heard) - self._num_idle
        if len(self._heard_again) == len(self.heard):
            return most
        again = len(self._tied & self._heard_again)
        if again < max(FEWEST_ARRAYS, len(self._tied) / 2):
            return most
        return min(most, len(self._heard_again) * len(self._tied) // again)

    def set_tied(self, arrays: Iterable[int]) -> None:
        """Say which of the arrays that have reported have ties."""
        self._tied, self._num_idle = set(arrays), 0
        if len(self._tied) >= FEWEST_ARRAYS and len(self.heard) > len(self._tied):
            beats = widened(self._beats_by_array, max(self.heard) + 1)
            is_idle = (beats > 0) & (beats < _IDLE_SHARE * np.median(beats[tied := list(self._tied)]))
            is_idle[tied] = is_idle[np.flatnonzero(self._sounded_s)] = False
            self._num_idle = int(is_idle.sum())

    def observe(self, reports: Table) -> None:
        if not len(reports):
            return
        counts = np.bincount(reports["array"])
        if not self._heard_again.issuperset(arrays := np.flatnonzero(counts).tolist()):
            self._heard_again.update(self.heard.intersection(arrays), np.flatnonzero(counts > 1).tolist())
            self.heard.update(arrays)
        self._recent.append(reports, capacity := min(_REPORTS_PER_ARRAY * len(self.heard), _MOST_REPORTS))
        self._beats.append(beats := reports.compress(reports["kind"] == HEARTBEAT_KIND), capacity)
        self._beats_by_array = widened(self._beats_by_array, max(len(self._beats_by_array), len(counts)))
        np.add.at(self._beats_by_array, beats["array"], 1)
        self.next_id = int(reports["id"][-1]) + 1
        self.first_s = min(self.first_s, float(reports["received_s"][0]))
        sounded_s = reports["received_s"][reports["kind"] != HEARTBEAT_KIND]
        self._num_beats += len(reports) - len(sounded_s)
        if len(sounded_s):
            self._sounded_s = widened(self._sounded_s, max(len(self._sounded_s), len(counts)))
            self._sounded_s[reports["array"][reports["kind"] != HEARTBEAT_KIND]] = sounded_s
            minutes, counts = np.unique(sounded_s // _TALLY_S, return_counts=True)
            for minute, count in zip(minutes.astype(int).tolist(), counts.tolist(), strict=True):
                self._sounded[minute] = self._sounded.get(minute, 0) + count
            oldest = minutes[-1] - MAX_SPAN_S / _TALLY_S
            while next(iter(self._sounded)) < oldest:
                del self._sounded[next(iter(self._sounded))]

    def is_busy(self, now_s: float) -> bool:
        """Return whether sounds are frequent. At first they are if they outnumber heartbeats."""
        count = self._count_since(now_s - _BUSY_SPAN_S)
        if now_s - self.first_s < _TALLY_S:
            return count > self._num_beats
        # A few arrays that chatter keep nobody else's clock sharp.
        is_shared = (self._sounded_s > now_s - _BUSY_SPAN_S).sum() >= _BUSY_SHARE * self.num_arrays
        return bool(is_shared and count > _BUSY_HZ * _BUSY_SPAN_S * self.num_arrays)

    def has_been_quiet(self, busy_s: float, now_s: float) -> bool:
        """Return whether sounds have been rare for a while, though most radios have worked since a time."""
        if self._count_since(now_s - _QUIET_S) > _QUIET_SHARE * _BUSY_HZ * _QUIET_S * self.num_arrays:
            return False
        return 2 * len(np.unique(self._since(busy_s)["array"])) > self.num_arrays

    def is_in_lull(self, now_s: float) -> bool:
        """Return whether sounds have been rare for the last minute."""
        count = np.count_nonzero(self._since(now_s - _LULL_S)["kind"] != HEARTBEAT_KIND)
        return now_s > self.first_s + _LULL_S and bool(
            count < _QUIET_SHARE * _BUSY_HZ * _LULL_S * self.num_arrays
        )

    def is_rushing(self, now_s: float) -> bool:
        """Return whether reports with directions come far more often than a busy site needs."""
        count = np.count_nonzero(self.rushing(now_s)["reliability"] > 0)
        return bool(count > _RUSH_HZ * min(_RUSH_SPAN_S, now_s - self.first_s) * self.num_arrays)

    def rushing(self, now_s: float) -> Table:
        """Return the last seconds' detections."""
        reports = self._since(now_s - _RUSH_SPAN_S)
        return np.asarray(reports[reports["kind"] != HEARTBEAT_KIND])

    def spell_id(self, now_s: float) -> int:
        """Return the first report of the spell that has lately made the site busy."""
        reports = self._since(now_s - _BUSY_SPAN_S)
        reports = reports[reports["kind"] != HEARTBEAT_KIND]
        if not len(reports):
            return self.next_id
        # The spell is the stretch of reports that most exceeds a busy site's rate.
        excess = np.arange(len(reports)) - _BUSY_HZ * self.num_arrays * (reports["received_s"] - now_s)
        last = int(np.argmax(excess - np.minimum.accumulate(excess)))
        return int(reports["id"][excess[: last + 1].argmin()])

    def can_link(self, now_s: float) -> bool:
        """Return whether sounds alone might give a map."""
        return self._count_since(now_s - MAX_SPAN_S) >= _LINKABLE_REPORTS * self.num_arrays

    def _since(self, since_s: float) -> Table:
        return self._recent.rows[bisect.bisect_left(self._recent.rows["received_s"], since_s) :]

    def _count_since(self, since_s: float) -> int:
        return sum(count for minute, count in self._sounded.items() if minute >= since_s // _TALLY_S)
