"""A part's view of the feed: the newest revision of each event, and who owns each report.

The view is the committed feed up to `cursor`, and on top of that the *draft*: this core's lines that the
ledger has yet to judge. Only events with a report of a *followed* array count. The feed is far larger than
memory, so this is a cache over `History`, in buckets of sound time. It keeps each line that history may lack.

Invariants:
- After `recall(t)`, every such event that could share a report with a sound at t is here, whoever wrote it.
- An event that has reports here has no later line up to `cursor`. One that is not followed is given none.
"""

import math
from collections import Counter, defaultdict, deque
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import chain
from typing import NamedTuple

from msgspec.structs import force_setattr

from soundfix.feed.history import (
    AT_HAND_S,
    BACKLOG_AT_HAND_S,
    CLOCK_SLACK_S,
    Batch,
    Following,
    History,
    Revision,
    Verdict,
)
from soundfix.model.ids import make_id, number_of
from soundfix.model.location import Location
from soundfix.site.feed.first_lines import FirstLines
from soundfix.site.feed.followed import Followed
from soundfix.site.feed.grouping import LONGEST_GAP_S, Incidents
from soundfix.site.feed.past_incidents import INCIDENT_AGES, PastIncidents
from soundfix.site.feed.places import SAW

# Live reports wait while a bucket is loaded or dropped. At the largest part's peak this is 400 events.
_BUCKET_S = 0.5
# Two events can claim one report only if their times are within the locator's horizon plus the
# travel time of a sound, which this many buckets cover on either side.
_REACH_BUCKETS = 40
# A bucket is dropped after this many calls of `age` without use, by when its stragglers have been swept.
_IDLE_AGES = 50
_CROWDED_EVENTS = 60_000  # Each takes 2 kB. Past so many, a bucket goes after the next number of calls.
_CROWDED_IDLE_AGES = 15
_EVENTS_A_STEP = 200
_DROPS_AN_AGE = 2500  # The cache shrinks by about so many events at most, which take 10 ms to drop.
# History sifts the whole feed for a part's lines. It gets through so many, and decodes the part's, in 20 ms.
_SIFTED_LINES_A_STEP = 2000
# A busy past is as dear to read once the site has fallen silent. So each `age` keeps this share of the pace.
_KEPT_PACE = 0.998
_LONGEST_REACH_S = (
    LONGEST_GAP_S + 20.0
)  # A burst is judged within seconds, by the lines of a saw's longest rest.
_NEW_GROUND_SHARE = 0.02  # Fewer new arrays only fringe the margin, whose incidents are known.
_LONGEST_STEP_S = 1e6  # This stands for no limit.
_STEPS_AT_ONCE = 10  # Work that lacks no more than so many steps' reading does it without a pause.
_MOST_PASSES = 3  # Ground that keeps growing must not put off for ever the work that waits for its past.
_READS_BACK_A_STEP = 4  # Each takes up to 6 ms.
_MOST_STEPS_BACK = 1500  # The largest site's feed is read back for BACKLOG_AT_HAND_S in so many.


@dataclass(slots=True)
class _Bucket:
    is_loaded: bool = False
    """Otherwise it only holds lines until history has them."""
    used_age: int = 0
    recalled_age: int = -1
    """When its neighbours were last made sure of."""
    changed_cursor: int = 0
    """History has all its lines once it has the line with this cursor."""
    events: dict[str, Revision] = field(default_factory=dict)


class Taken(NamedTuple):
    """What `Published.follow` has learned."""

    lines: list[Revision]
    """Newly committed ones. Those of any one event are in order."""
    verdict: Verdict | None
    ended: list[Revision]
    """The last live lines of the events that another writer has retracted with no heir."""


class Published:
    """Recent and recalled events."""

    def __init__(self, history: History) -> None:
        self._history = history
        self._buckets = defaultdict[int, _Bucket](_Bucket)
        self._partial: set[int] = set()
        """The buckets that were loaded before some arrays came to be followed."""
        self._age = self._stored_cursor = self._aged_cursor = self._num_kept = 0
        self._has_read_incidents = False
        """Whether it has done so since it last followed the feed."""
        self._newest_s = history.head().published_s
        """No line that concerns it was published later."""
        self._past_incidents = PastIncidents(self._newest_s)
        self.step_s = _LONGEST_STEP_S
        """So many seconds of the past can be read without holding up live sounds, by the feed's pace."""
        self.draft: list[Revision] = []
        """Their cursors, and the ids made from those, are provisional. The verdict corrects them in place."""
        self.replaced: list[Revision | None] = []
        """For each line of the draft: its event's line before it."""
        self.has_begun = False
        """Whether it has been told where the feed ends. Until then nothing may be written."""
        self.cursor = self.epoch = 0
        self.followed = Followed()
        self.events: dict[str, Revision] = {}
        self.owners: dict[int, str] = {}
        """The live event of each report id."""
        self.incidents = Incidents()
        self._first_lines = FirstLines(history)
        self.follow()

    def recall(self, time_s: float, *, thoroughly: bool = True) -> None:
        """Make sure of the events around this sound time. Unless `thoroughly`, it may stay partial."""
        centre, thoroughly = math.floor(time_s / _BUCKET_S), thoroughly and bool(self._partial)
        if thoroughly or self._buckets[centre].recalled_age != self._age:
            self._load(_within_reach(time_s), thoroughly)
            self._buckets[centre].recalled_age = self._age
            deque(self._recall_incidents(time_s), 0)

    def prepare(self, *times_s: float) -> Iterator[None]:
        """Load what `recall` will need for some times, pausing now and then.

        That may take minutes on a busy site, so what it has read is kept from being dropped meanwhile.
        """
        kept_age = self._age
        for _ in range(_MOST_PASSES):
            for _ in chain.from_iterable(map(self._prepare_one, times_s)):
                if kept_age != self._age:
                    kept_age = self._age
                    for bucket in filter(None, map(self._buckets.get, _within_reach_of_any(times_s))):
                        bucket.used_age = kept_age
                yield
            if not self.is_dear(*times_s):
                return

    def is_dear(self, *times_s: float) -> bool:
        """Return whether a `recall` of these times would hold up live sounds, so that it needs `prepare`."""
        most = _STEPS_AT_ONCE * self.step_s / _BUCKET_S
        if most >= len(times_s) * (2 * _REACH_BUCKETS + 1):
            return False
        ahead = (self._newest_s + CLOCK_SLACK_S) / _BUCKET_S
        return most < sum(
            number in self._partial or not ((bucket := self._buckets.get(number)) and bucket.is_loaded)
            for number in _within_reach_of_any(times_s)
            if number < ahead
        )

    def owning(self, report_ids: Iterable[int]) -> list[tuple[Revision, int]]:
        """Return the events that own any of these reports, and how many, most first."""
        counts = Counter(filter(None, map(self.owners.get, report_ids)))
        return [(self.events[event], shared) for event, shared in counts.most_common()]

    def between(self, since_s: float, until_s: float, *, thoroughly: bool = True) -> list[Revision]:
        """Return the live events of this span of sound time, and of up to a second either side."""
        numbers = range(math.floor(since_s / _BUCKET_S) - 1, math.floor(until_s / _BUCKET_S) + 2)
        self._load(numbers, thoroughly)
        return [
            each for number in numbers for each in self._buckets[number].events.values() if each.report_ids
        ]

    def lasting_between(self, since_s: float, until_s: float) -> list[Revision]:
        """Return at least those of the same events that are a saw's or a run's, or have no position.

        They are sought over minutes, in which a part of a large site has too many others to load at once.
        """
        if self.step_s >= until_s - since_s:
            return self.between(since_s, until_s)
        numbers = range(math.floor(since_s / _BUCKET_S) - 1, math.floor(until_s / _BUCKET_S) + 2)
        buckets = {number: bucket for number in numbers if (bucket := self._buckets.get(number))}
        found = {event: line for bucket in buckets.values() for event, line in bucket.events.items()}
        known = {number for number, bucket in buckets.items() if bucket.is_loaded} - self._partial
        if lacking := [number for number in numbers if number not in known]:
            span_s = lacking[0] * _BUCKET_S, (lacking[-1] + 1) * _BUCKET_S
            stored = self._history.lasting_between(*span_s, self.cursor, self.followed.mask)
            for line in self.followed.narrowed(stored):
                if not ((old := self.events.get(line.location.event)) and _supersedes(old, line)):
                    found[line.location.event] = line
        return sorted(filter(_is_lasting, found.values()), key=_number_of_bucket)

    def prepare_lasting(self, time_s: float) -> Iterator[None]:
        """Read what `lasting_between` will need for a sound of the past, pausing now and then."""
        since_s, reach_s = time_s - _LONGEST_REACH_S, _REACH_BUCKETS * _BUCKET_S
        if self.step_s >= _LONGEST_REACH_S:
            return
        while since_s > self._newest_s - AT_HAND_S:
            if self._history.read_back(since_s):
                return
            yield
        for count in range(math.ceil(_LONGEST_REACH_S / reach_s / 2)):
            yield from self.prepare(since_s + (2 * count + 1) * reach_s)

    def read_back(self, now_s: float) -> bool:
        """Return whether all that a new sound may lead to is cheap to read. If not, read a little."""
        return self.followed.arrays is None or self._history.read_back(now_s - _LONGEST_REACH_S)

    def is_newest(self, line: Revision) -> bool:
        """Return whether a line is that of a live event as it stands. Its time must have been recalled."""
        event = self.events.get(line.location.event)
        return bool(event and event.report_ids and event.location.cursor == line.location.cursor)

    def first_published_s(self, event: str, *, thoroughly: bool) -> float | None:
        """Return when a committed event began, if that is known. Unless `thoroughly`, nothing is read."""
        if (known_s := self._first_lines.remembered_s(event)) is not None or not thoroughly:
            return known_s
        return self._first_lines.read_s(event, self._stored_cursor)

    def record(self, revision: Revision) -> None:
        """Add a line to the draft. Its reports must be free, or already its event's.

        The writer sees to it that the `incidents` learn of the line.
        """
        new_ids = self._make_way(old := self.events.get(revision.location.event), revision)
        assert self.owners.keys().isdisjoint(new_ids), "a report is in two live events"
        self.draft.append(revision)
        self.replaced.append(old)
        self._keep(revision, new_ids)

    def follow(self, sent: Sequence[Batch] = ()) -> Taken | None:
        """Catch up with the committed feed. Any draft has been `sent`, and that waits for its verdicts."""
        assert bool(sent) == bool(self.draft), "the feed must not move under a draft"
        if (news := self._history.news(self.cursor if self.has_begun else None, list(sent))) is None:
            return None
        if not self.has_begun:
            self._buckets.clear()
            self._past_incidents.forget()
            self._aged_cursor = news.cursor
        lines, ended = self._settle(news.verdict) if news.verdict else [], list[Revision]()
        self._first_lines.note(lines, news.verdict.published_s if news.verdict else 0.0)
        self.has_begun, self.cursor, self.epoch = True, news.cursor, news.epoch
        self._stored_cursor, self._has_read_incidents = news.stored_cursor, False
        lines += self._take(news.lines, ended)
        for change in news.changes:
            self._follow_anew(change)
            lines += self._take(change.lines, ended)
        if news.changes and self.followed.arrays is not None and self.step_s == _LONGEST_STEP_S:
            self._set_pace(self._recent_pace())
        self._newest_s = max(self._newest_s, lines[-1].location.published if lines else -math.inf)
        return Taken(lines, news.verdict, ended)

    def abandon_draft(self) -> None:
        """Undo the draft. Whatever the ledger takes of it will come like any other writer's lines."""
        self._settle(Verdict(0.0, [0] * len(self.draft)))

    def age(self, now_s: float) -> None:
        """Drop what has gone unused. Call it at most once a second."""
        self._age += 1
        fewest = min(len(self.events), self._num_kept) - _DROPS_AN_AGE
        for number, bucket in list(self._buckets.items()):
            idle_ages = _IDLE_AGES if len(self.events) < _CROWDED_EVENTS else _CROWDED_IDLE_AGES
            is_idle = not bucket.is_loaded or self._age - bucket.used_age > idle_ages
            if is_idle and bucket.changed_cursor <= self._stored_cursor and len(self.events) > fewest:
                for revision in list(bucket.events.values()):
                    self._drop(revision)
                del self._buckets[number]
                self._partial.discard(number)
        self._num_kept = len(self.events)
        self._set_pace(0 if self.followed.arrays is None else self.cursor - self._aged_cursor)
        self._aged_cursor = self.cursor
        if self.step_s < _REACH_BUCKETS * _BUCKET_S:
            # A quiet part of a busy site would otherwise have all this to read at its next sound.
            self.recall(now_s, thoroughly=False)
        self._past_incidents.age(max(now_s, self._newest_s))
        if self._age % INCIDENT_AGES == 0:
            self.incidents.sweep()

    def _set_pace(self, lines_hz: float) -> None:
        pace = max(lines_hz, _KEPT_PACE * _SIFTED_LINES_A_STEP / self.step_s)
        self.step_s = min(_SIFTED_LINES_A_STEP / pace, _LONGEST_STEP_S)

    def _recent_pace(self) -> float:
        """Return the whole feed's lines a second as it ends. A new core has not seen them come."""
        head = self._history.head()
        page = self._history.page_before(head.cursor + 1)
        return (head.cursor - page.cursor) / max(head.published_s - page.published_s, _BUCKET_S)

    def _settle(self, verdict: Verdict) -> list[Revision]:
        """Undo the draft's void lines, and give the others their final numbers. Return those."""
        draft, replaced, seen, cursors = self.draft, self.replaced, self.cursor, verdict.cursors
        self.draft, self.replaced = [], []
        for row in verdict.marked:
            force_setattr(draft[row].location, "delayed", True)
        if cursors == list(range(seen + 1, seen + 1 + len(draft))):
            self.incidents.settle(seen, None)
            return draft
        self.incidents.settle(seen, cursors)
        for row in reversed(range(len(draft))) if 0 in cursors else ():
            if not cursors[row]:
                self._drop(draft[row])
                if old := replaced[row]:
                    self._keep(old)
        # One event's final id may be another's provisional one, so all are taken out before any is put back.
        newest = [line for line in draft if self.events.get(line.location.event) is line]
        renamed = [line for line in newest if number_of(line.location.event) > seen]
        for line in renamed:
            del self.events[line.location.event], self._bucket_of(line).events[line.location.event]
        for line, cursor in zip(draft, cursors, strict=True):
            _renumber(line.location, cursor, seen, cursors)
            bucket = self._bucket_of(line)
            bucket.changed_cursor = max(bucket.changed_cursor, cursor)
        for line in renamed:
            self._keep(line)
        return [line for line, cursor in zip(draft, cursors, strict=True) if cursor]

    def _take(self, lines: list[Revision], ended: list[Revision]) -> list[Revision]:
        """Take committed lines, some of which may be known or superseded. Return those that are news."""
        lines, taken = self.followed.narrowed(lines), []
        newest = {line.location.event: line for line in lines}
        self._first_lines.note(lines)
        for line in lines:
            at = line.location
            if old := self.events.get(at.event):
                if _supersedes(old, line):
                    continue
                if at.status == "retracted" and not at.merged_into and old.report_ids:
                    ended.append(old)
            if line is newest[at.event]:
                self._replace(line)
            self.incidents.learn(at)
            taken.append(line)
        return taken

    def _follow_anew(self, change: Following) -> None:
        head = self._history.head()
        self._newest_s = max(self._newest_s, head.published_s)
        gained_share, has_lost = self.followed.change(change, head.next_report_id)
        for line in self.followed.narrowed(list(self.events.values())) if has_lost else ():
            if line is not self.events[line.location.event]:
                self._replace(line)
        if gained_share:
            # The future's buckets are mostly empty, and cost far less to read now than once they are full.
            ahead = (self._newest_s + CLOCK_SLACK_S) / _BUCKET_S
            for number, bucket in self._buckets.items():
                bucket.is_loaded &= number < ahead or bool(bucket.events)
                bucket.recalled_age = -1
            self._partial = {number for number, bucket in self._buckets.items() if bucket.is_loaded}
        if gained_share > _NEW_GROUND_SHARE:
            self._past_incidents.forget()

    def _prepare_one(self, time_s: float) -> Iterator[None]:
        num_events, read_s = len(self.events), 0.0
        if self._partial or self._buckets[math.floor(time_s / _BUCKET_S)].recalled_age != self._age:
            steps_left = _MOST_STEPS_BACK * self.is_dear(time_s)
            for number in _within_reach(time_s):
                while steps_left and not self._read_back_for(time_s):
                    steps_left -= 1
                    yield
                read_s += _BUCKET_S * self._load(range(number, number + 1))
                if len(self.events) >= num_events + _EVENTS_A_STEP or read_s >= self.step_s:
                    yield
                    num_events, read_s = len(self.events), 0.0
            yield from self._recall_incidents(time_s)

    def _read_back_for(self, time_s: float) -> bool:
        """Return whether this time's events are as cheap to read as they will get. If not, read a little.

        After a backlog, one moment's lines lie all over the feed, which history would sift for each bucket.
        """
        is_new = time_s > self._newest_s - LONGEST_GAP_S
        # A new sound's incidents are left to `read_back`, since its line must not wait for them.
        since_s = time_s - ((_REACH_BUCKETS + 1) * _BUCKET_S if is_new else _LONGEST_REACH_S)
        return since_s <= self._newest_s - BACKLOG_AT_HAND_S or any(
            self._history.read_back(since_s) for _ in range(_READS_BACK_A_STEP)
        )

    def _recall_incidents(self, time_s: float) -> Iterator[None]:
        """Learn in small steps of the incidents that a sound at this time may join, whoever wrote them."""
        if self._has_read_incidents and self.step_s < _REACH_BUCKETS * _BUCKET_S:
            return
        num_read = 0
        for span_s in self._past_incidents.near(time_s, self.step_s):
            self._has_read_incidents = True
            for revision in (lines := self._read(*span_s)):
                if revision.location.event not in self.events:
                    self.incidents.learn(revision.location)
                    self._past_incidents.num_events += 1
            if (num_read := num_read + len(lines)) >= _EVENTS_A_STEP:
                num_read = 0
                yield

    def _read(self, since_s: float, until_s: float) -> list[Revision]:
        return self._history.events_between(since_s, until_s, self.cursor, self.followed.mask)

    def _load(self, numbers: range, thoroughly: bool = True) -> bool:
        """Make sure of some buckets, and return whether any had to be read. Neighbours are read together."""
        runs: list[list[int]] = []
        for number in numbers:
            bucket = self._buckets[number]
            bucket.used_age = self._age
            if not bucket.is_loaded or (thoroughly and number in self._partial):
                if not runs or runs[-1][-1] != number - 1:
                    runs.append([])
                runs[-1].append(number)
        for run in runs:
            lines = self._read(run[0] * _BUCKET_S, (run[-1] + 1) * _BUCKET_S)
            for number in run:
                self._begin_loading(number)
            self._take(lines, [])
        return bool(runs)

    def _begin_loading(self, number: int) -> None:
        (bucket := self._buckets[number]).is_loaded = True
        if number in self._partial:
            self._partial.remove(number)
            # A line that does not number its arrays goes to every core, but the next of its event may not.
            for line in list(bucket.events.values()):
                if not line.labels and int(line.location.cursor) <= self._stored_cursor:
                    self._drop(line)

    def _replace(self, revision: Revision) -> None:
        self._keep(revision, self._make_way(self.events.get(revision.location.event), revision))

    def _make_way(self, old: Revision | None, new: Revision) -> list[int]:
        """Take out an event's line for its next. Return the reports that must still be given to it."""
        if old is None:
            return new.report_ids
        if new.report_ids[: (count := len(old.report_ids))] == old.report_ids:
            del self._bucket_of(old).events[old.location.event]
            return new.report_ids[count:]
        self._drop(old)
        return new.report_ids

    def _bucket_of(self, revision: Revision) -> _Bucket:
        return self._buckets[math.floor((revision.location.time or 0.0) / _BUCKET_S)]

    def _keep(self, revision: Revision, new_ids: list[int] | None = None) -> None:
        at = revision.location
        bucket = self._bucket_of(revision)
        self.events[at.event] = bucket.events[at.event] = revision
        bucket.changed_cursor = max(bucket.changed_cursor, int(at.cursor))
        self.owners.update(dict.fromkeys(new_ids or revision.report_ids, at.event))

    def _drop(self, revision: Revision) -> None:
        event, owners = revision.location.event, self.owners
        del self.events[event], self._bucket_of(revision).events[event]
        for report_id in revision.report_ids:
            if owners.get(report_id) == event:
                del owners[report_id]


def _within_reach(time_s: float) -> range:
    """Return the buckets whose events could share a report with a sound at this time."""
    centre = math.floor(time_s / _BUCKET_S)
    return range(centre - _REACH_BUCKETS, centre + _REACH_BUCKETS + 1)


def _within_reach_of_any(times_s: Iterable[float]) -> set[int]:
    return set(chain.from_iterable(map(_within_reach, times_s)))


def _supersedes(known: Revision, line: Revision) -> bool:
    """Return whether a line of the same event has nothing to add. The known one may have been narrowed."""
    own, other = int(known.location.cursor), int(line.location.cursor)
    return own > other or (own == other and bool(known.report_ids or not line.report_ids))


def _is_lasting(line: Revision) -> bool:
    at = line.location
    return bool(line.report_ids and (at.sort or at.kind == SAW or at.x is None))


def _number_of_bucket(line: Revision) -> int:
    return math.floor((line.location.time or 0.0) / _BUCKET_S)


def _renumber(line: Location, cursor: int, seen: int, cursors: list[int]) -> None:
    """Give a draft's line its cursor and ids, in place, so that all who hold it have them.

    A void line's cursor is 0, and so is that in the id of an event that it began. No event has such an id.
    """
    force_setattr(line, "cursor", str(cursor))
    if (row := number_of(line.event) - seen - 1) >= 0:
        force_setattr(line, "event", make_id("e", cursors[row]))
    if line.incident and (row := number_of(line.incident) - seen - 1) >= 0:
        force_setattr(line, "incident", make_id("i", cursors[row]))
    if line.merged_into and (row := number_of(line.merged_into) - seen - 1) >= 0:
        force_setattr(line, "merged_into", make_id("e", cursors[row]))
