"""A client that moves between a site's nodes by itself.

    async with Client(["http://n1:8401", "http://n2:8401"], token) as client:
        async for news in client.follow():
            print(news)

A call goes to the node that the client is using. If that is silent for a moment another is asked as well,
which is a *hedge*, and the first answer counts. So a paused node costs that moment and no timeout.
The moment follows how long answers take. Hedges of reports also have a budget, so a slow site is not sent
everything twice. The client also leaves a node that says that it lags, or whose feed falls behind, and
returns later.
"""

import asyncio
import contextlib
import logging
import math
import random
import re
import ssl
import statistics
import time
from collections import defaultdict, deque
from collections.abc import AsyncGenerator, AsyncIterator, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Self

import aiohttp
import msgspec

from soundfix.client.lateness import Lateness
from soundfix.client.race import BACKOFF, FEED, NETWORK_ERRORS, REPORTS, Race
from soundfix.model.location import Location, RegionState
from soundfix.model.report import Rejection, Report

Params = Mapping[str, str | float | None]
"""Query parameters, such as since, until, kind, bbox and frame. Those that are None are left out."""

_BATCH_REPORTS = 2000
# A node that has not answered may still be receiving the body, so it is given the time for that at this rate.
_SLOWEST_BYTES_PER_S = 16_000
_USUAL_BYTES_PER_S = 1e6  # A hedge waits for the body at this rate, which a busy node still reads.
_HEDGES_PER_S = 0.5  # That is a few in a hundred of a busy gateway's requests.
_HEDGE_BURST = 4  # That is enough to pass two lost nodes twice.
_RETURN_S = 10.0  # A client that has left its first node asks about this often whether that is ready.
_RETURNS_AFTER_LAG = 6  # It asks so many times more seldom if that lagged, so the load returns slowly.
# A new stream costs a node far more than an open one. After two in a row that fail sooner than this, a client
# is twice as patient each time: with silences, with a node that does not answer, and before it asks at all.
_BRIEF_STREAM_S = 10.0
_MOST_PATIENCE = 16
_SPREAD_S = 0.25
_LAGGING_HEADER, _LAGGING_COMMENT = "Soundfix-Lagging", b": lagging\n\n"
_CURSOR = re.compile(rb"(?:id:|: cursor) (\S+)")
_KEEPALIVE_S = 0.2
_READ_TIMEOUT_S = 30.0
_MAX_EVENT_BYTES = 1 << 22
_PATIENT_ANSWERS = 3.0  # A hedge waits for so many median answers. About one answer in a hundred is slower.
_TIMED_ANSWERS = 15  # The median is that of so many, which the few that one stall holds up do not move.

_logger = logging.getLogger(__name__)


class Refused(Exception):
    """The request is wrong, and no other node would take it."""

    def __init__(self, status: int, cause: str) -> None:
        super().__init__(status, cause)
        self.status = status

    def __str__(self) -> str:
        return f"{self.args[1]} (HTTP {self.status})"


class Unreachable(OSError):
    """No node could serve the request."""


class _Unanswered(Unreachable):
    """Some node gave no answer at all, so the link may be too slow for the body."""


@dataclass(frozen=True, slots=True)
class Lost:
    """Stands in the feed when no node can be reached. The client goes on trying."""

    cause: str


class Elsewhere(Location, frozen=True, kw_only=True):
    """Ends an event for a token of some sections. It is `retracted` only for them, and stands in another."""

    elsewhere: bool = False


@dataclass(frozen=True, slots=True, kw_only=True)
class ClientOptions:
    """The defaults suit a wired network. On a slow radio link, raise the first two."""

    patience_s: float = 0.25
    """How long one node is waited for, at least, before another is asked as well."""
    silence_s: float = 0.6
    """How long a feed may be silent, or how far it may fall behind, before it is resumed on another node."""
    give_up_s: float = 5.0
    """How long a call waits for any answer, after the time for its body. `send` and `follow` then go on."""
    tls: ssl.SSLContext | None = None
    working_s: float = 0.0
    """How much longer it waits for a node that has taken the request, as for a search of a long history."""


class BatchSize:
    """How many reports go in one request. It shrinks until the link carries that, and then grows again."""

    def __init__(self, most: int, options: ClientOptions) -> None:
        self.reports = self._most = most
        self._quick_s = options.give_up_s / 2

    @contextlib.contextmanager
    def trying(self, num_reports: int) -> Iterator[None]:
        """Learn from a request of so many."""
        began_s = time.monotonic()
        try:
            yield
        except _Unanswered:
            self.reports = max(1, num_reports // 2)
            raise
        if time.monotonic() - began_s < self._quick_s:
            self.reports = min(2 * self.reports, self._most)


class Client:
    """One token's connection to a site. Use it with `async with`.

    It uses the first node while that works. It tries the others in an order of its own, so that the clients
    of a lost node spread evenly over the rest.
    """

    def __init__(self, urls: Sequence[str], token: str, options: ClientOptions | None = None) -> None:
        if not urls:
            raise ValueError("a client needs at least one URL")
        self._home, *others = dict.fromkeys(url.rstrip("/") for url in urls)
        self._urls = [self._home, *random.sample(others, len(others))]  # the one to ask first comes first
        self._options = options or ClientOptions()
        self._answers_s = defaultdict[str, deque[float]](lambda: deque(maxlen=_TIMED_ANSWERS))
        """By method: how long the last answers took."""
        self._hedges_paid_s = -math.inf
        """When the budget of hedges will be whole again."""
        self._returning: asyncio.Task[None] | None = None
        self._num_returns = 0
        self._left_s: dict[str, float] = {}
        """When it last left each node that lagged."""
        self._batch = self.batch_size(_BATCH_REPORTS)
        self._stalled = False
        self._session = aiohttp.ClientSession(
            headers={"Authorization": f"Bearer {token}"},
            timeout=aiohttp.ClientTimeout(sock_read=_READ_TIMEOUT_S + self._options.working_s),
            connector=aiohttp.TCPConnector(ssl=self._options.tls or True, limit=0),
        )

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        if self._returning:
            self._returning.cancel()
        await self._session.close()

    def usual_s(self, method: str = "POST") -> float:
        """Return how long calls have lately taken, as their median."""
        return statistics.median(self._answers_s[method] or [0.0])

    def batch_size(self, most: int) -> BatchSize:
        """Return a size for a sender's batches, which begins at this."""
        return BatchSize(most, self._options)

    async def post(self, lines: bytes, *, is_backlog: bool = False) -> Any:
        """Offer reports as JSON Lines, and return the receipt. A backlog lets all live reports go first."""
        response = await self._ask("POST", REPORTS, {}, lines, is_backlog)
        return msgspec.json.decode(b"".join([piece async for piece in _pieces(response)]))

    async def send(self, reports: Sequence[Report]) -> list[Rejection]:
        """Resend until every report is durable or refused. Return the refused ones, numbered from 1."""
        rejected: list[Rejection] = []
        start = 0
        while batch := reports[start : start + self._batch.reports]:
            if receipt := await self._send_once(batch):
                rejected += [Rejection(start + item["line"], item["error"]) for item in receipt["rejected"]]
                start += len(batch)
        return rejected

    async def _send_once(self, batch: Sequence[Report]) -> Any:
        """Return the receipt, or None."""
        try:
            with self._batch.trying(len(batch)):
                receipt = await self.post(msgspec.json.Encoder().encode_lines(batch))
        except Unreachable as error:
            if not self._stalled:
                _logger.warning("reports are not acknowledged, and will be sent again: %s", error)
            self._stalled = True
            return None
        self._stalled = False
        return receipt

    async def follow(
        self, after: str | None = None, **filters: str | None
    ) -> AsyncGenerator[Location | RegionState | Lost, None]:
        """Yield the feed for ever, with no gap or repeat, from a cursor or else from now.

        The filters are kind, bbox and frame. Every region's state comes again after each reconnection.
        """
        async with contextlib.aclosing(self.follow_bytes(after, **filters)) as pieces:
            async for piece in pieces:
                for news in [piece] if isinstance(piece, Lost) else map(_read_event, piece.split(b"\n\n")):
                    if news is not None:
                        yield news

    @property
    def url(self) -> str:
        """The node that it uses at present."""
        return self._urls[0]

    async def follow_bytes(
        self, after: str | None = None, **filters: str | None
    ) -> AsyncGenerator[bytes | Lost, None]:
        """Like `follow`, but yield whole Server-Sent Events as they came, several at a time."""
        keepalive_s = min(max(_KEEPALIVE_S, self._options.silence_s / 3), 60.0)
        lost, num_brief = False, 0
        lateness = Lateness(self._options.silence_s)
        while True:
            patience = min(2 ** max(num_brief - 1, 0), _MOST_PATIENCE)
            await asyncio.sleep(random.uniform(0, patience - 1) * _SPREAD_S)
            query = {**filters, "after": after, "keepalive": keepalive_s}
            try:
                response = await self._ask("GET", FEED, query, patience=patience)
            except Unreachable as error:
                if not lost:
                    yield Lost(str(error))
                lost = True
                continue
            lost, url, num_returns, held = False, self._urls[0], self._num_returns, b""
            opened_s = asked_s = time.monotonic()
            lateness.begin_stream()
            async with response:
                async for events in _events(response, self._options.silence_s, patience):
                    held += events
                    # The regions come before the stream's place, without which it could not be resumed.
                    if (after := _last_cursor(events) or after) is None:
                        continue
                    is_late = lateness.is_late(events, (now_s := time.monotonic()) - asked_s, now_s)
                    yield held
                    held, asked_s = b"", time.monotonic()
                    if is_late or events.startswith(_LAGGING_COMMENT) or b"\n" + _LAGGING_COMMENT in events:
                        self._leave(url)
                        if url != self._urls[0]:
                            break
                    if num_returns != self._num_returns and url != self._urls[0]:
                        break
                else:
                    self._urls.sort(key=url.__eq__)
                    num_brief += 1
            num_brief *= time.monotonic() < opened_s + patience * _BRIEF_STREAM_S

    async def event(self, event: str) -> Location:
        """Return an event's newest revision."""
        return msgspec.convert(await self.call("GET", f"/v1/events/{event}"), Location)

    async def events(self, **query: str | float | None) -> AsyncIterator[Location]:
        """Yield the events that match since, until, kind, bbox and frame, through every page."""
        while True:
            page = await self.call("GET", "/v1/events", query)
            for event in msgspec.convert(page["events"], list[Location]):
                yield event
            if page["next"] is None:
                return
            query["page"] = page["next"]

    async def regions(self) -> list[RegionState]:
        """Return every region's state."""
        return msgspec.convert((await self.call("GET", "/v1/regions"))["regions"], list[RegionState])

    async def call(
        self, method: str, path: str, params: Params | None = None, body: bytes | None = None
    ) -> Any:
        """Make any call whose answer is JSON, or empty. Raises `Refused` or `Unreachable`."""
        answer = b"".join([piece async for piece in self.download(path, params, method, body)])
        return msgspec.json.decode(answer) if answer else None

    async def download(
        self, path: str, params: Params | None = None, method: str = "GET", body: bytes | None = None
    ) -> AsyncIterator[bytes]:
        """Yield an answer piece by piece. One that is cut short raises `Unreachable`."""
        async with contextlib.aclosing(_pieces(await self._ask(method, path, params or {}, body))) as pieces:
            async for piece in pieces:
                yield piece

    async def _ask(
        self,
        method: str,
        path: str,
        params: Params,
        body: bytes | None = None,
        is_backlog: bool = False,
        patience: int = 1,
    ) -> aiohttp.ClientResponse:
        """Bring in one node after another, until any answers."""
        # Asked of two nodes at once, these would make two of a thing, or find the token already revoked.
        alone = method != "GET" and path.startswith(("/v1/tokens", "/v1/withdrawals"))
        if alone:
            (await self._ask("GET", "/readyz", {})).release()
        options, num_bytes = self._options, len(body or b"")
        query = {name: value for name, value in params.items() if value is not None}
        race = Race(self._session, method, path, query, body, is_backlog)
        limit_s = options.give_up_s + options.working_s + num_bytes / _SLOWEST_BYTES_PER_S
        patience_s = max(patience * options.patience_s, _PATIENT_ANSWERS * self.usual_s(method))
        try:
            await self._run(
                race, alone, min(patience_s + num_bytes / _USUAL_BYTES_PER_S, limit_s / 2), limit_s
            )
        finally:
            race.end()
        if race.winner is None:
            self._urls.sort(key=race.silent.__contains__)
            failure = _Unanswered if race.silent else Unreachable
            raise failure("; ".join(f"{url}: {cause}" for url, cause in race.causes.items()))
        url, response = race.winner
        if not is_backlog:
            self._answers_s[method].append(race.took_s)
            # The client may have gone home while the node that it asked first was answering.
            self._prefer(self._urls[0] if url == next(iter(race.causes)) else url)
        # A stream says so itself.
        if _LAGGING_HEADER in response.headers and path != FEED:
            self._leave(url)
        if response.status >= 300:
            raise Refused(response.status, race.causes[url])
        return response

    async def _run(self, race: Race, alone: bool, patience_s: float, limit_s: float) -> None:
        """Return once the race is won, or has lasted too long."""
        began_s = now_s = time.monotonic()
        race.add(self._urls[0])
        hedge_s, give_up_s = now_s + patience_s, now_s + self._options.give_up_s
        # Only a node that is silent may still be receiving the body, or working on the answer.
        while race.winner is None and now_s < (end_s := began_s + limit_s if race.silent else give_up_s):
            url = None if alone else next((url for url in self._urls if url not in race.causes), None)
            if url and (race.has_last_failed() or (now_s >= hedge_s and self._may_hedge(race, url, now_s))):
                race.add(url)
                patience_s *= BACKOFF if race.is_costly and now_s >= hedge_s else 1.0
                hedge_s = now_s + patience_s
            elif now_s >= hedge_s:
                hedge_s = now_s + patience_s
            await race.until_news(min(hedge_s if url else math.inf, end_s) - now_s)
            now_s = time.monotonic()

    def _may_hedge(self, race: Race, url: str, now_s: float) -> bool:
        """Take a hedge from the budget. It costs nothing if another call has since moved to that node."""
        if not race.has_reports or url == self._urls[0]:
            return True
        paid_s = max(self._hedges_paid_s, now_s) + 1 / _HEDGES_PER_S
        if race.is_backlog or paid_s > now_s + _HEDGE_BURST / _HEDGES_PER_S:
            return False
        self._hedges_paid_s = paid_s
        return True

    def _prefer(self, url: str) -> None:
        self._urls.sort(key=url.__ne__)
        if url != self._home and (self._returning is None or self._returning.done()):
            self._returning = asyncio.create_task(self._return_home())

    def _leave(self, url: str) -> None:
        """Turn from a node that lags. If the client is back there soon, it has found no better one."""
        if time.monotonic() > self._left_s.get(url, -math.inf) + _RETURN_S:
            self._left_s[url] = time.monotonic()
            self._urls.sort(key=url.__eq__)
            self._prefer(self._urls[0])

    async def _return_home(self) -> None:
        """Otherwise the first node to start after a power cut would keep every client."""
        lags = time.monotonic() < self._left_s.get(self._home, -math.inf) + _RETURN_S
        while self._urls[0] != self._home:
            await asyncio.sleep(_RETURN_S * (_RETURNS_AFTER_LAG if lags else 1) * random.uniform(0.5, 1.5))
            with contextlib.suppress(*NETWORK_ERRORS):
                # A connection that has had this call would not serve reports by the node's cheapest way.
                asking = self._session.get(
                    self._home + "/readyz", headers={"Connection": "close"}, allow_redirects=False
                )
                async with asyncio.timeout(_RETURN_S), asking as answer:
                    lags = _LAGGING_HEADER in answer.headers
                    if answer.status == 200 and not lags and self._urls[0] != self._home:
                        self._num_returns += 1
                        self._prefer(self._home)


async def _pieces(response: aiohttp.ClientResponse) -> AsyncGenerator[bytes, None]:
    try:
        async with response:
            async for piece in response.content.iter_any():
                yield piece
    except NETWORK_ERRORS as error:
        raise Unreachable(f"the answer was cut short: {error}") from error


async def _events(response: aiohttp.ClientResponse, silence_s: float, patience: int) -> AsyncIterator[bytes]:
    """Yield whole events, several at a time, until the stream ends, breaks or falls silent.

    At first it may be silent for `patience` times as long.
    """
    rest, settled_s = b"", time.monotonic() + patience * _BRIEF_STREAM_S
    with contextlib.suppress(*NETWORK_ERRORS):
        while len(rest) < _MAX_EVENT_BYTES:
            async with asyncio.timeout(silence_s * (patience if time.monotonic() < settled_s else 1)):
                piece = await response.content.readany()
            if not piece:
                return
            events, end, rest = (rest + piece).rpartition(b"\n\n")
            if end:
                yield events + end


def _last_cursor(events: bytes) -> str | None:
    """Return where to resume after some events, if any of them says."""
    stop = len(events) - 2
    while stop > 0:
        start = events.rfind(b"\n\n", 0, stop)
        if found := _CURSOR.match(events, start + 2 if start >= 0 else 0):
            return found[1].decode()
        stop = start
    return None


_decode_location = msgspec.json.Decoder(Location).decode


def _read_event(event: bytes) -> Location | RegionState | None:
    head, _, data = event.partition(b"\ndata: ")
    if head.startswith(b"id: "):
        location = _decode_location(data)
        if location.status == "retracted" and (ending := msgspec.json.decode(data, type=Elsewhere)).elsewhere:
            location = ending
        return location
    return msgspec.json.decode(data, type=RegionState) if head == b"event: region" else None
