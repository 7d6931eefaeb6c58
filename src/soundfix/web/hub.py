"""Fans the feed out to this node's clients.

A stream is either live, when the hub writes to its socket, or catching up, when its own task does.
Invariants: a stream goes live only when its cursor is the service's; one that falls behind leaves with the
cursor of the last line that it was offered. So there is no gap and no repeat, and a slow client costs a
bounded buffer and never a wait.
"""

import asyncio
import bisect
import functools
import itertools
import math
import operator
import time
from collections import defaultdict, deque
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
from aiohttp.base_protocol import BaseProtocol

from soundfix.cluster.service import Service
from soundfix.connectors.sections import Section
from soundfix.feed.packed.lines import PackedLines
from soundfix.model.arrays import Table
from soundfix.model.location import RegionState
from soundfix.store.feed.stretch import Stretch
from soundfix.store.ledger.settings import Role
from soundfix.store.log.rest import LOOK_S
from soundfix.web.archived_shares import ArchivedShares
from soundfix.web.catching_up import CatchingUp
from soundfix.web.event_boxes import EventBoxes, boxes_of_regions, places_near
from soundfix.web.filters import EVERYTHING, FeedFilter, FilterIndex, areas_of
from soundfix.web.line_events import Events, Text
from soundfix.web.wide_streams import WideStreams
from soundfix.web.written_lines import WrittenLines

MIN_KEEPALIVE_S = 0.2
BATCH_LINES = 200
# A live client with this much unsent goes back to catching up, at its own pace.
_BEHIND_BYTES = 128 << 10
_TICK_S = 0.1
_LONGEST_TICK_S = 1.0  # A longer one was a rest, which ended when a stream joined.
_PASSED_EVERY_S, _PASSED_KEPT = 1.0, 3600
_TOKEN_CHECK_S = 0.25
# A node that lags tells so many streams in each tick. Each that moves costs another node milliseconds.
_TOLD_OF_LAG_A_TICK = 2
_LAG_TOLD_EVERY_S = 30.0  # A client that knows no other node stays.

_Sight = tuple[Role, tuple[Section, ...]]


class Framing(NamedTuple):
    """How one client's stream is written."""

    chunked: bool
    keepalive_s: float
    standard: bool
    """Whether it reads by the rules of Server-Sent Events. Some such clients take a blank line after a
    comment for an empty event, whereas a script that cuts the stream at blank lines needs one."""

    def comment(self, text: bytes) -> bytes:
        """Return a line that is no event."""
        return (b": %b\n" if self.standard else b": %b\n\n") % text

    def keepalive(self, cursor: int) -> bytes:
        """Return a comment with the client's place, so that even a filtered one resumes near the end."""
        return self.comment(b"cursor %d" % cursor)


class Stream:
    """One client's connection."""

    def __init__(
        self, protocol: BaseProtocol, secret: str, role: Role, wanted: FeedFilter, framing: Framing
    ) -> None:
        assert protocol.transport is not None
        self.transport, self._protocol = protocol.transport, protocol
        self.secret = secret
        self.role = role
        self.wanted = wanted
        self.areas = areas_of(wanted)
        self.framing = framing
        self.cursor = 0
        """The last line that it was offered. The hub's own cursor stands for it while it is live."""
        self.regions: dict[str, RegionState] = {}
        """As it last heard of them."""
        self.region_bytes = 0
        """Their changes since it last took a batch. Past a limit, only the sum is sent, with the next."""
        self.own_sections: tuple[Section, ...] = ()
        """Those that its token is limited to, if any."""
        self.wants_marks = False
        self.marks_revision = 0
        """That of the marks when it was last told of them."""
        self.wants_far_regions = True
        self.wrote_s = 0.0
        self.num_bytes = 0
        """Those written since `WideStreams` last looked."""
        self._is_wide = False
        self.told_of_lag_s = -math.inf
        self.is_waiting = self.has_begun = self.ended = False
        """The first is whether it is behind, and waits for the node and not for its client."""
        self.waited_s = 0.0
        """Since it was last live: how much longer it has waited for the node than for its client."""
        self.left = asyncio.Event()
        """Set when it stops being live."""

    @functools.cached_property
    def sight(self) -> _Sight:
        """What decides how a line is written for it. It is fixed once the stream has begun."""
        return self.role, self.own_sections

    @functools.cached_property
    def key(self) -> tuple[FeedFilter, _Sight]:
        """Streams with the same are sent the same lines."""
        return self.wanted, self.sight

    def share_of(self, news: "RegionNews") -> bytes:
        """Return the events of the regions that it wants."""
        if self.wants_far_regions:
            return b"".join(news.events)
        near = places_near(news.boxes, self.areas).tolist()
        places = {news.places[row]: None for row in near if self.wanted.covers(news.states[row])}
        return b"".join(news.events[place] for place in places)

    @property
    def is_full(self) -> bool:
        """Whether it should be sent no more for now."""
        if self.transport.is_closing():
            return True
        return (
            self._protocol.writing_paused
            if self._is_wide
            else self.transport.get_write_buffer_size() > _BEHIND_BYTES
        )

    def widen(self, num_bytes: int) -> None:
        """Let so much be unsent before it counts as full."""
        self._is_wide = True
        self.transport.set_write_buffer_limits(num_bytes)

    def write(self, events: Text, now_s: float) -> None:
        """Send whole Server-Sent Events."""
        if events and not self.transport.is_closing():
            if self.framing.chunked:
                events = b"".join((b"%x\r\n" % len(events), events, b"\r\n"))
            self.transport.write(events)
            self.wrote_s, self.num_bytes = now_s, self.num_bytes + len(events)


@dataclass
class RegionNews:
    """Some regions' events. A change concerns the ground that its region had and that it has."""

    events: list[bytes] = field(default_factory=list)
    states: list[RegionState] = field(default_factory=list)
    places: list[int] = field(default_factory=list)
    """For each of the states, the place of the event that concerns its ground."""

    def add(self, event: bytes, *states: RegionState) -> None:
        """Add an event, before `boxes` is first used."""
        self.states += states
        self.places += [len(self.events)] * len(states)
        self.events.append(event)

    @functools.cached_property
    def boxes(self) -> Table:
        """Those of the states."""
        return boxes_of_regions(self.states)


def region_news(before: dict[str, RegionState], after: dict[str, RegionState]) -> RegionNews:
    """Return the news of each region that changed. One that has ceased to exist is sent with no arrays."""
    news = RegionNews()
    for name, new in after.items():
        if (old := before.get(name)) is None:
            news.add(_region_event(new), new)
        elif old is not new and msgspec.structs.replace(old, published=new.published) != new:
            news.add(_region_event(new), new, old)
    ended = [old for name, old in before.items() if name not in after]
    now_s = max((region.published for region in after.values()), default=0.0) if ended else 0.0
    for old in ended:
        last = RegionState(
            region=old.region, state="healthy", reachable=1.0, arrays=0, published=max(now_s, old.published)
        )
        news.add(_region_event(last), old)
    return news


def _replaced(before: Sequence[RegionState], after: Sequence[RegionState]) -> dict[str, RegionState] | None:
    """Return the states that are new objects, or None unless the lists have the same regions in one order."""
    if len(before) != len(after):
        return None
    places = list(itertools.compress(itertools.count(), map(operator.is_not, before, after)))
    if any(before[place].region != after[place].region for place in places):
        return None
    return {after[place].region: after[place] for place in places}


def _region_event(region: RegionState) -> bytes:
    return b"event: region\ndata: %b\n\n" % msgspec.json.encode(region)


class Hub:
    """The service's listener."""

    def __init__(self, service: Service) -> None:
        self._service = service
        self._loop = asyncio.get_running_loop()
        self.streams: set[Stream] = set()
        self.joined = asyncio.Event()
        """Set by whoever adds a stream."""
        self.catching_up = CatchingUp()
        self.archived = ArchivedShares(service, self.catching_up)
        self.boxes = EventBoxes()
        self.written = WrittenLines()
        self.wide = WideStreams(service.feed.behind_s)
        self._passed = deque[tuple[int, float]](maxlen=_PASSED_KEPT)
        """Some of the feed's cursors, each with when it came."""
        self.region_states: dict[str, RegionState] = {}
        self._live: dict[FeedFilter, set[Stream]] = {}
        self._index = FilterIndex()
        self._num_token_changes = 0
        self._regions: list[RegionState] = []
        self._region_events: dict[str, bytes] = {}
        self._all_regions: RegionNews | None = None
        """What a new stream is told, once one has asked."""
        self.regions(service.regions)

    def lines(self, lines: Stretch) -> None:
        """Send the next lines. Each is written out once for each kind of token that wants it."""
        self.check_tokens()
        self.boxes.add(lines)
        last, now_s = lines.last_cursor, self._loop.time()
        if not self._passed or now_s > self._passed[-1][1] + _PASSED_EVERY_S:
            self._passed.append((last, now_s))
        if EVERYTHING in self._live:
            self._send(lines.lines, {EVERYTHING: range(len(lines))}, last, now_s)
        after = last - len(lines)
        if self._index and len(cursors := self.boxes.near(self._index.areas, after, last, len(lines))):
            self.boxes.narrow(near := lines.only(cursors - (after + 1)))
            self._send(near.lines, self._index.shares(near), last, now_s)

    def regions(self, regions: Sequence[RegionState]) -> None:
        """Send the changes to every stream. One that is catching up hears of them ahead of its lines."""
        self.check_tokens()
        before, now_s = self.region_states, self._loop.time()
        if (replaced := _replaced(self._regions, regions)) is None:
            self.region_states = {region.region: region for region in regions}
            news = region_news(before, self.region_states)
            self._region_events = {
                name: self._region_events[name] if before.get(name) is region else _region_event(region)
                for name, region in self.region_states.items()
            }
        else:
            self.region_states = before | replaced
            news = region_news({name: before[name] for name in replaced}, replaced)
            self._region_events |= {name: _region_event(region) for name, region in replaced.items()}
        self._regions, self._all_regions = list(regions), None
        for stream in (each for each in self.streams if not each.ended):
            live = self._is_live(stream)
            stream.region_bytes += len(own := stream.share_of(news))
            if live or (stream.regions is before and stream.region_bytes <= _BEHIND_BYTES):
                stream.write(own, now_s)
                stream.regions = self.region_states

    def tell_regions(self, stream: Stream) -> None:
        """Send what a stream has not heard of the regions: all at first, then what it had no room for."""
        stream.region_bytes = 0
        if stream.regions is not self.region_states:
            stream.write(self._unheard_regions(stream), self._loop.time())
            stream.regions = self.region_states

    def _unheard_regions(self, stream: Stream) -> bytes:
        if stream.regions:
            return stream.share_of(region_news(stream.regions, self.region_states))
        if self._all_regions is None:
            events, states = list(self._region_events.values()), list(self.region_states.values())
            self._all_regions = RegionNews(events, states, list(range(len(states))))
        return stream.share_of(self._all_regions)

    def cut_off(self) -> None:
        """End every stream, so that its client moves to another node."""
        self._end(self.streams)

    def go_live(self, stream: Stream) -> None:
        """Take over a stream that has been offered every line so far."""
        assert stream.cursor == self._service.cursor
        self.tell_regions(stream)
        stream.left.clear()
        stream.waited_s = 0.0
        if stream.wanted not in self._live and stream.wanted != EVERYTHING:
            self._index.add(stream.wanted)
        self._live.setdefault(stream.wanted, set()).add(stream)

    def release(self, stream: Stream) -> None:
        """Stop writing to a stream, if it was live."""
        peers = self._live.get(stream.wanted, ())
        if stream in peers:
            self._live[stream.wanted].remove(stream)
            if not peers:
                del self._live[stream.wanted]
                if stream.wanted != EVERYTHING:
                    self._index.remove(stream.wanted)
            stream.region_bytes = 0
            stream.left.set()

    def oldest_stream_s(self) -> float:
        """Return how long a stream's next line has waited for this node. A client's slow link is left out."""
        now_s, passed, oldest_s = self._loop.time(), list(self._passed), 0.0
        for stream in (each for each in self.streams if each.waited_s):
            place = bisect.bisect_right(passed, (stream.cursor, math.inf))
            came_s = -math.inf if place == 0 else passed[place][1] if place < len(passed) else now_s
            oldest_s = max(oldest_s, min(stream.waited_s, now_s - came_s))
        return oldest_s

    def _count_waits(self, passed_s: float) -> None:
        for stream in (each for each in self.streams if each.is_waiting or each.waited_s):
            stream.waited_s = max(stream.waited_s + (passed_s if stream.is_waiting else -passed_s), 0.0)

    async def keep_alive(self) -> None:
        """Write to idle streams, and end those whose client has gone."""
        rest, is_slow = self._service.rest, False
        while True:
            self.joined.clear()
            began_s = self._loop.time()
            await (rest.wait(self.joined, _TICK_S) if is_slow else asyncio.sleep(_TICK_S))
            now_s, cursor = self._loop.time(), self._service.cursor
            # A resting node looks seldom, and writes early to streams that cannot wait for its next look.
            is_slow = rest.is_resting and all(each.framing.keepalive_s >= LOOK_S for each in self.streams)
            due_s = now_s + LOOK_S * is_slow
            self._count_waits(min(now_s - began_s, _LONGEST_TICK_S))
            self._tell_of_marks(cursor, now_s)
            self.wide.find(self.streams, now_s)
            self._tell_of_lag(cursor, now_s)
            for stream in [each for each in self.streams if due_s - each.wrote_s >= each.framing.keepalive_s]:
                if stream.transport.is_closing():
                    self._end([stream])
                elif self._is_live(stream):
                    self._offer(stream, stream.framing.keepalive(cursor), cursor, now_s)
                elif stream.is_waiting and not stream.transport.get_write_buffer_size():
                    # In silence its client would leave, and begin again on a node that is just as busy.
                    stream.write(stream.framing.keepalive(stream.cursor), now_s)

    def _tell_of_marks(self, cursor: int, now_s: float) -> None:
        """A stream that is catching up hears of them once it is live."""
        revision = self._service.marks.revision
        for stream in [each for each in self.streams if each.wants_marks]:
            if stream.marks_revision != revision and self._is_live(stream):
                stream.marks_revision = revision
                self._offer(stream, b"event: marks\ndata: {}\n\n", cursor, now_s)

    def _tell_of_lag(self, cursor: int, now_s: float) -> None:
        """Streams of the whole site are told first, since each costs as much as hundreds of an area."""
        lag = self._service.lag
        for stream in self.wide.to_leave(self._is_live, lag.delays_lines(time.monotonic()), now_s):
            self._tell_to_leave(stream, cursor, now_s)
        if not lag.sheds_clients(time.monotonic()):
            return
        due = [each for each in self.streams if now_s > each.told_of_lag_s + _LAG_TOLD_EVERY_S]
        due.sort(key=lambda stream: (stream.told_of_lag_s, bool(stream.wanted.box or stream.wanted.sections)))
        for stream in [each for each in due if each.has_begun and not each.ended][:_TOLD_OF_LAG_A_TICK]:
            self._tell_to_leave(stream, cursor, now_s)

    def _tell_to_leave(self, stream: Stream, cursor: int, now_s: float) -> None:
        stream.told_of_lag_s, word = now_s, stream.framing.comment(b"lagging")
        if self._is_live(stream):
            self._offer(stream, stream.framing.keepalive(cursor) + word, cursor, now_s)
        else:
            stream.write(stream.framing.keepalive(stream.cursor) + word, now_s)

    def _is_live(self, stream: Stream) -> bool:
        return stream in self._live.get(stream.wanted, ())

    async def watch_tokens(self) -> None:
        """End the streams of revoked tokens, also while nothing is written."""
        while True:
            await self._service.rest.sleep(_TOKEN_CHECK_S)
            self.check_tokens()

    def check_tokens(self) -> None:
        """End the streams of revoked tokens. Call it before writing, so that they get nothing later."""
        if self._num_token_changes != self._service.num_token_changes:
            self._num_token_changes = self._service.num_token_changes
            secrets = {stream.secret for stream in self.streams}
            revoked = {secret for secret in secrets if self._service.token_of(secret) is None}
            self._end(stream for stream in self.streams if stream.secret in revoked)

    def _end(self, streams: Iterable[Stream]) -> None:
        for stream in streams:
            stream.ended = True
            self.release(stream)

    def _send(
        self, lines: PackedLines, shares: Mapping[FeedFilter, Sequence[int]], last: int, now_s: float
    ) -> None:
        """Send each filter's rows of some lines. The feed has no others for it up to the cursor `last`."""
        wanted_rows = defaultdict[_Sight, list[Sequence[int]]](list)
        for wanted, rows in shares.items():
            for sight in {stream.sight for stream in self._live[wanted]}:
                wanted_rows[sight].append(rows)
        names = self._service.feed.array_names
        events = {sight: Events.of_some(lines, own, names, *sight) for sight, own in wanted_rows.items()}
        for wanted, rows in shares.items():
            for start in range(0, len(rows), BATCH_LINES):
                batch, pieces = rows[start : start + BATCH_LINES], dict[_Sight, Text]()
                cursor = lines.heads["cursor"].item(batch[-1]) if start + BATCH_LINES < len(rows) else last
                for stream in tuple(self._live.get(wanted, ())):
                    if (sight := stream.sight) not in pieces:
                        pieces[sight] = events[sight].at(batch)
                    self._offer(stream, pieces[sight], cursor, now_s)

    def _offer(self, stream: Stream, events: Text, cursor: int, now_s: float) -> None:
        stream.write(events, now_s)
        if stream.is_full:
            stream.cursor = cursor
            self.release(stream)
