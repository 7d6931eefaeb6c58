"""A client that moves between a site's nodes by itself.

    async with Client(["http://n1:8401", "http://n2:8401"], token) as client:
        async for news in client.follow():
            print(news)

A call goes to the node that answered last. If that node is silent for a moment the next one is asked as
well, and the first answer counts, so a paused node costs that moment and no timeout. The moment
grows while the nodes that do answer are slow, so that an overloaded site is not asked everything many times.
"""

import asyncio
import contextlib
import logging
import ssl
import time
import uuid
from collections import defaultdict
from collections.abc import AsyncGenerator, AsyncIterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Self

import aiohttp
import msgspec

from soundfix.model.location import Location, RegionState
from soundfix.model.report import Rejection, Report

Params = Mapping[str, str | float | None]
"""Query parameters, such as since, until, kind, bbox and frame. Those that are None are left out."""

_BATCH_REPORTS = 2000
# A node that has not answered may still be receiving the body, so it is given the time for that at this rate.
_SLOWEST_BYTES_PER_S = 16_000
_RETRY_S = 0.1
_KEEPALIVE_S = 0.2
_READ_TIMEOUT_S = 30.0
_MAX_EVENT_BYTES = 1 << 22
# Patience is at least this many usual answers. The newest answer has the other weight in what is usual.
_PATIENT_ANSWERS, _NEWEST_WEIGHT = 2.0, 0.2
_NETWORK_ERRORS = (aiohttp.ClientError, TimeoutError)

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


@dataclass(frozen=True, slots=True, kw_only=True)
class ClientOptions:
    """The defaults suit a wired network. On a slow radio link, raise the first two."""

    patience_s: float = 0.25
    """How long one node is waited for before the next is asked as well."""
    silence_s: float = 0.6
    """How long a feed may be silent before it is resumed on another node."""
    give_up_s: float = 5.0
    """How long a call waits for any answer, after the time for its body. `send` and `follow` then go on."""
    tls: ssl.SSLContext | None = None
    working_s: float = 0.0
    """How much longer it waits for a node that has taken the request, as for a search of a long history."""


class Client:
    """One token's connection to a site. Use it with `async with`."""

    def __init__(self, urls: Sequence[str], token: str, options: ClientOptions | None = None) -> None:
        if not urls:
            raise ValueError("a client needs at least one URL")
        self._urls = [url.rstrip("/") for url in urls]  # the one to ask first comes first
        self._options = options or ClientOptions()
        self._usual_s: defaultdict[str, float] = defaultdict(float)
        """By method: how long the node that answered has lately taken."""
        self._batch_reports = _BATCH_REPORTS
        self._stalled = False
        self._session = aiohttp.ClientSession(
            headers={"Authorization": f"Bearer {token}"},
            timeout=aiohttp.ClientTimeout(sock_read=_READ_TIMEOUT_S + self._options.working_s),
            connector=aiohttp.TCPConnector(ssl=self._options.tls or True, limit=0),
        )

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._session.close()

    async def send(self, reports: Sequence[Report]) -> list[Rejection]:
        """Resend until every report is durable or refused. Return the refused ones, numbered from 1."""
        rejected: list[Rejection] = []
        start = 0
        while batch := reports[start : start + self._batch_reports]:
            if receipt := await self._send_once(batch):
                rejected += [Rejection(start + item["line"], item["error"]) for item in receipt["rejected"]]
                start += len(batch)
        return rejected

    async def _send_once(self, batch: Sequence[Report]) -> Any:
        """Return the receipt, or None. Batches shrink until the link carries one, and then grow again."""
        began_s = time.monotonic()
        try:
            receipt = await self.call("POST", "/v1/reports", body=msgspec.json.Encoder().encode_lines(batch))
        except Unreachable as error:
            if isinstance(error, _Unanswered):
                self._batch_reports = max(1, len(batch) // 2)
            if not self._stalled:
                _logger.warning("reports are not acknowledged, and will be sent again: %s", error)
            self._stalled = True
            return None
        if time.monotonic() - began_s < self._options.give_up_s / 2:
            self._batch_reports = min(2 * self._batch_reports, _BATCH_REPORTS)
        self._stalled = False
        return receipt

    async def follow(
        self, after: str | None = None, **filters: str | None
    ) -> AsyncGenerator[Location | RegionState | Lost, None]:
        """Yield the feed for ever, with no gap or repeat, from a cursor or else from now.

        The filters are kind, bbox and frame. Every region's state comes again after each reconnection.
        """
        keepalive_s = min(max(_KEEPALIVE_S, self._options.silence_s / 3), 60.0)
        lost = False
        while True:
            try:
                response = await self._ask(
                    "GET", "/v1/feed", {**filters, "after": after, "keepalive": keepalive_s}
                )
            except Unreachable as error:
                if not lost:
                    yield Lost(str(error))
                lost = True
                continue
            lost = False
            async with response:
                async for event in _events(response, self._options.silence_s):
                    news, after = _read_event(event, after)
                    if news is not None:
                        yield news
            self._urls.append(self._urls.pop(0))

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
        response = await self._ask(method, path, params or {}, body)
        try:
            async with response:
                async for piece in response.content.iter_any():
                    yield piece
        except _NETWORK_ERRORS as error:
            raise Unreachable(f"the answer was cut short: {error}") from error

    async def _ask(
        self, method: str, path: str, params: Params, body: bytes | None = None
    ) -> aiohttp.ClientResponse:
        """Bring in one node after another, until any answers."""
        # Asked of two nodes at once, these would make two of a thing, or find the token already revoked.
        alone = method != "GET" and path.startswith(("/v1/tokens", "/v1/withdrawals"))
        if alone:
            (await self._ask("GET", "/readyz", {})).release()
        race = _Race(method, path, {name: value for name, value in params.items() if value is not None}, body)
        asking = []
        patience_s = max(self._options.patience_s, _PATIENT_ANSWERS * self._usual_s[method])
        limit_s = self._options.give_up_s + self._options.working_s + len(body or b"") / _SLOWEST_BYTES_PER_S
        patience_s = min(patience_s, limit_s / 2)
        try:
            async with asyncio.timeout(limit_s) as limit:
                asking.append(asyncio.create_task(race.end_if_all_answer(limit, self._options.give_up_s)))
                for url in self._urls[: 1 if alone else None]:
                    race.stirred.clear()
                    asking.append(asyncio.create_task(race.keep_asking(self._session, url)))
                    with contextlib.suppress(TimeoutError):
                        async with asyncio.timeout(patience_s):
                            await race.stirred.wait()
                    if race.won.done():
                        break
                url, response = await race.won
        except TimeoutError:
            failure = _Unanswered if race.silent else Unreachable
            raise failure("; ".join(f"{url}: {cause}" for url, cause in race.causes.items())) from None
        finally:
            for task in asking:
                task.cancel()
        self._usual_s[method] += _NEWEST_WEIGHT * (race.took_s - self._usual_s[method])
        self._urls.sort(key=lambda other: other != url)
        if response.status >= 300:
            raise Refused(response.status, race.causes[url])
        return response


class _Race:
    """One request, put to several nodes. The first final answer wins."""

    def __init__(self, method: str, path: str, query: Mapping[str, str | float], body: bytes | None) -> None:
        self._method, self._path, self._query, self._body = method, path, query, body
        needs_key = method != "GET" and path != "/v1/reports"
        self._headers = {"Idempotency-Key": str(uuid.uuid4())} if needs_key else {}
        """With this, all the copies of a change act as one. Reports have identities of their own."""
        self.won: asyncio.Future[tuple[str, aiohttp.ClientResponse]] = asyncio.Future()
        self.stirred = asyncio.Event()
        """Set when any node answers or fails."""
        self.causes: dict[str, str] = {}
        self.silent: set[str] = set()
        """The nodes that have been asked, and have neither answered nor refused the connection."""
        self.took_s = 0.0
        """How long the winning request took."""

    async def end_if_all_answer(self, limit: asyncio.Timeout, after_s: float) -> None:
        """End the race after this long, unless the body may still be on its way."""
        await asyncio.sleep(after_s)
        if not self.silent and not limit.expired():
            limit.reschedule(asyncio.get_running_loop().time())

    async def keep_asking(self, session: aiohttp.ClientSession, url: str) -> None:
        """Ask one node again and again, until the race is won."""
        self.causes[url] = "no answer"
        self.silent.add(url)
        while not self.won.done():
            try:
                wait_s = await self._ask_once(session, url)
            except _NETWORK_ERRORS as error:
                self.causes[url], wait_s = str(error) or "no answer", _RETRY_S
                if isinstance(error, aiohttp.ClientConnectorError):
                    self.silent.discard(url)
            self.stirred.set()
            await asyncio.sleep(wait_s)

    async def _ask_once(self, session: aiohttp.ClientSession, url: str) -> float:
        """Return how long to wait before asking this node again."""
        asked_s = time.monotonic()
        response = await session.request(
            self._method,
            url + self._path,
            params=self._query,
            data=self._body,
            headers=self._headers,
            allow_redirects=False,
        )
        if response.status != 408:
            self.silent.discard(url)
        if response.status >= 300:
            self.causes[url] = await _cause(response)
        if response.status == 429:
            wait = response.headers.get("Retry-After", "")
            return float(wait) if wait.isdecimal() else 1.0
        if self.won.done():
            response.close()
        elif response.status < 500 and response.status != 408:
            self.took_s = time.monotonic() - asked_s
            self.won.set_result((url, response))
        return _RETRY_S


async def _cause(response: aiohttp.ClientResponse) -> str:
    try:
        return msgspec.json.decode(await response.read(), type=dict[str, str])["error"]
    except (msgspec.DecodeError, KeyError):
        return response.reason or "no cause given"


async def _events(response: aiohttp.ClientResponse, silence_s: float) -> AsyncIterator[bytes]:
    """Yield whole events, until the stream ends, breaks or falls silent."""
    rest = b""
    with contextlib.suppress(*_NETWORK_ERRORS):
        while len(rest) < _MAX_EVENT_BYTES:
            async with asyncio.timeout(silence_s):
                piece = await response.content.readany()
            if not piece:
                return
            *events, rest = (rest + piece).split(b"\n\n")
            for event in events:
                yield event


_decode_location = msgspec.json.Decoder(Location).decode


def _read_event(event: bytes, cursor: str | None) -> tuple[Location | RegionState | None, str | None]:
    """Return what an event says, and the cursor to resume from after it."""
    head, _, data = event.partition(b"\ndata: ")
    if head.startswith(b"id: "):
        location = _decode_location(data)
        return location, location.cursor
    if head == b"event: region":
        return msgspec.json.decode(data, type=RegionState), cursor
    if head.startswith(b": cursor "):
        return None, head.removeprefix(b": cursor ").decode()
    return None, cursor
