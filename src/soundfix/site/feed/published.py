"""The arbiter's view of the feed: the newest revision of each event, and who owns each report.

The feed is far larger than memory, so this is a cache over `History`, in buckets of sound time.
Invariant: after `recall(t)`, every event that could share a report with a sound at t is here, whether
this arbiter published it or an earlier one did.
"""

import math
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

from soundfix.site.feed.grouping import LONGEST_GAP_S, Incidents
from soundfix.site.storage.history import MOST_LINES_FOLLOWED, History, Revision

# Live reports wait while a bucket is loaded or dropped. At the largest site's peak this is 400 events.
_BUCKET_S = 0.5
# Two events can claim one report only if their times are within the locator's horizon plus the
# travel time of a sound, which this many buckets cover on either side.
_REACH_BUCKETS = 40
# A bucket is dropped after this many calls of `age` without use, by when its stragglers have been swept.
# Past this many events, of 5 kB each, it goes as soon as its lines are surely committed.
_IDLE_AGES, _CROWDED_EVENTS, _CROWDED_IDLE_AGES = 50, 60_000, 15
_EVENTS_A_STEP = 200
# An incident reaches further than the buckets do. Its events are read in stretches of this length, nearest
# first, and only so many in one age: the largest site has a hundred thousand within reach.
_STRETCH_S, _STRETCH_EVENTS_AN_AGE = 4.0, 2000
_STRETCH_STEPS = sorted(
    range(-math.ceil(LONGEST_GAP_S / _STRETCH_S) - 1, math.ceil(LONGEST_GAP_S / _STRETCH_S) + 2), key=abs
)
_INCIDENT_AGES = round(1.25 * LONGEST_GAP_S)  # an incident is remembered for at least this long


@dataclass(slots=True)
class _Bucket:
    used_age: int
    recalled_age: int = -1
    """When its neighbours were last made sure of."""
    events: dict[str, Revision] = field(default_factory=dict)


class Published:
    """Recent and recalled events."""

    def __init__(self, history: History) -> None:
        self._history = history
        self._buckets: dict[int, _Bucket] = {}
        self._age = 0
        self._followed_cursor, self._newest_s = history.head().cursor, history.head().published_s
        self._stretches: dict[int, int] = {}
        """Those whose lines `incidents` knows, each with the age at which it was read."""
        self._num_stretch_events = 0
        self.events: dict[str, Revision] = {}
        self.owners: dict[int, str] = {}
        """The live event of each report id."""
        self.incidents = Incidents()

    def recall(self, time_s: float) -> None:
        """Make sure of the events around this sound time."""
        centre = math.floor(time_s / _BUCKET_S)
        bucket = self._buckets.get(centre)
        if bucket is None or bucket.recalled_age != self._age:
            for number in range(centre - _REACH_BUCKETS, centre + _REACH_BUCKETS + 1):
                self._load(number).used_age = self._age
            self._buckets[centre].recalled_age = self._age
            self._recall_incidents(time_s)

    def prepare(self, time_s: float) -> Iterator[None]:
        """Load what `recall` will need, pausing now and then."""
        centre, count = math.floor(time_s / _BUCKET_S), len(self.events)
        if centre in self._buckets and self._buckets[centre].recalled_age == self._age:
            return
        for number in range(centre - _REACH_BUCKETS, centre + _REACH_BUCKETS + 1):
            self._load(number).used_age = self._age
            if len(self.events) >= count + _EVENTS_A_STEP:
                yield
                count = len(self.events)

    def owning(self, report_ids: Iterable[int]) -> list[tuple[Revision, int]]:
        """Return the events that own any of these reports, and how many, most first."""
        counts = Counter(filter(None, map(self.owners.get, report_ids)))
        return [(self.events[event], shared) for event, shared in counts.most_common()]

    def record(self, revision: Revision) -> None:
        """Take note of a new line. Its reports must be free, or already its event's."""
        if old := self.events.get(revision.location.event):
            self._drop(old)
        assert self.owners.keys().isdisjoint(revision.report_ids), "a report is in two live events"
        self._keep(revision)

    def follow(self) -> None:
        """Catch up with the lines that another arbiter has committed, so that a standby starts warm.

        A bucket that was loaded meanwhile is ahead of some of them. Taking them all in order puts that right.
        """
        after, self._followed_cursor = self._followed_cursor, self._history.head().cursor
        if not self._buckets or self._followed_cursor - after > MOST_LINES_FOLLOWED:
            self._buckets, self.events, self.owners, self._stretches = {}, {}, {}, {}
            return
        lines = self._history.lines_between(after, self._followed_cursor)
        newest = {revision.location.event: revision for revision in lines}
        for old in filter(None, map(self.events.get, newest)):
            self._drop(old)
        for revision in lines:
            at = revision.location
            if revision is newest[at.event] and math.floor((at.time or 0.0) / _BUCKET_S) in self._buckets:
                self._keep(revision)
            else:
                self.incidents.learn(revision.location)

    def between(self, since_s: float, until_s: float) -> list[Revision]:
        """Return the events of this span of sound time, and of up to a second either side."""
        numbers = range(math.floor(since_s / _BUCKET_S) - 1, math.floor(until_s / _BUCKET_S) + 2)
        return [event for number in numbers for event in self._load(number).events.values()]

    def age(self) -> None:
        """Drop what has gone unused. Call it at most once a second."""
        self._age += 1
        for number, bucket in list(self._buckets.items()):
            idle_ages = _IDLE_AGES if len(self.events) < _CROWDED_EVENTS else _CROWDED_IDLE_AGES
            if self._age - bucket.used_age > idle_ages:
                for revision in list(bucket.events.values()):
                    self._drop(revision)
                del self._buckets[number]
        self._stretches = {n: age for n, age in self._stretches.items() if self._age - age < _INCIDENT_AGES}
        self._num_stretch_events = 0
        if self._age % _INCIDENT_AGES == 0:
            self.incidents.sweep()

    def _recall_incidents(self, time_s: float) -> None:
        """Learn of the incidents that a sound at this time may join, whoever published them."""
        self._newest_s = max(self._newest_s, time_s)
        for step in _STRETCH_STEPS:
            number = math.floor(time_s / _STRETCH_S) + step
            if self._num_stretch_events >= _STRETCH_EVENTS_AN_AGE:
                return
            if number not in self._stretches and number * _STRETCH_S <= self._newest_s:
                self._stretches[number] = self._age
                for revision in self._history.events_between(number * _STRETCH_S, (number + 1) * _STRETCH_S):
                    if revision.location.event not in self.events:
                        self.incidents.learn(revision.location)
                        self._num_stretch_events += 1

    def _load(self, number: int) -> _Bucket:
        bucket = self._buckets.get(number)
        if bucket is None:
            bucket = self._buckets[number] = _Bucket(self._age)
            for revision in self._history.events_between(number * _BUCKET_S, (number + 1) * _BUCKET_S):
                if revision.location.event not in self.events:
                    self._keep(revision)
        return bucket

    def _bucket_of(self, revision: Revision) -> _Bucket:
        assert revision.location.time is not None
        return self._load(math.floor(revision.location.time / _BUCKET_S))

    def _keep(self, revision: Revision) -> None:
        event = revision.location.event
        self.events[event] = self._bucket_of(revision).events[event] = revision
        self.owners.update(dict.fromkeys(revision.report_ids, event))
        self.incidents.learn(revision.location)

    def _drop(self, revision: Revision) -> None:
        event = revision.location.event
        del self.events[event], self._bucket_of(revision).events[event]
        for report_id in revision.report_ids:
            if self.owners.get(report_id) == event:
                del self.owners[report_id]
