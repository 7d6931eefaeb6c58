"""One request that is put to several nodes, each of which is asked again and again until any has answered."""

import asyncio
import random
import time
import uuid
from collections.abc import Mapping

import aiohttp
import msgspec

_RETRY_S = 0.1  # This is the first wait after a failure, which may only be an election.
_LONGEST_RETRY_S = 1.0  # That is the service's `Retry-After`.
BACKOFF = 1.5  # Each further retry or hedge of a call waits so many times as long.
REPORTS, FEED = "/v1/reports", "/v1/feed"
NETWORK_ERRORS = (aiohttp.ClientError, TimeoutError)


class Race:
    """One request, put to several nodes. The first final answer wins."""

    def __init__(
        self,
        session: aiohttp.ClientSession,
        method: str,
        path: str,
        query: Mapping[str, str | float],
        body: bytes | None,
        is_backlog: bool,
    ) -> None:
        self._session, self._method, self._path, self._query, self._body = session, method, path, query, body
        self.has_reports, self.is_backlog = method != "GET" and path == REPORTS, is_backlog
        self.is_costly = self.has_reports or path == FEED
        self._headers = {"Priority": "u=7"} if is_backlog else {}
        if method != "GET" and not self.has_reports:
            # With this, all the copies of a change act as one. Reports have identities of their own.
            self._headers["Idempotency-Key"] = str(uuid.uuid4())
        self.winner: tuple[str, aiohttp.ClientResponse] | None = None
        self.causes: dict[str, str] = {}
        """For each node that has been asked: why it has not served the request."""
        self.silent: set[str] = set()
        """The nodes that have been asked, and have neither answered nor refused the connection."""
        self.took_s = 0.0
        """How long the winning request took."""
        self._failed: set[str] = set()
        self._stirred = asyncio.Event()
        self._asking: list[asyncio.Task[None]] = []

    def add(self, url: str) -> None:
        """Ask one more node."""
        self.causes[url] = "no answer"
        self.silent.add(url)
        self._asking.append(asyncio.create_task(self._keep_asking(url)))

    def has_last_failed(self) -> bool:
        """Return whether the node that was asked last cannot serve. One that is only busy has not failed."""
        return next(reversed(self.causes)) in self._failed

    async def until_news(self, longest_s: float) -> None:
        """Return once any node answers or fails, or after so long."""
        self._stirred.clear()
        timer = asyncio.get_running_loop().call_later(longest_s, self._stirred.set)
        try:
            await self._stirred.wait()
        finally:
            timer.cancel()

    def end(self) -> None:
        """Hang up on the nodes that have not answered."""
        for task in self._asking:
            task.cancel()

    async def _keep_asking(self, url: str) -> None:
        """Ask one node again and again. The waits are drawn at random, so that clients do not keep step."""
        backoff_s = _RETRY_S
        while True:
            busy_s = None
            try:
                busy_s = await self._ask_once(url)
            except NETWORK_ERRORS as error:
                self.causes[url] = str(error) or "no answer"
                if isinstance(error, aiohttp.ClientConnectorError):
                    self.silent.discard(url)
            self._stirred.set()
            if self.winner:
                return
            if busy_s is None:
                self._failed.add(url)
            await asyncio.sleep((busy_s or 0.0) + backoff_s * random.uniform(0.5, 1.5))
            backoff_s = min(BACKOFF * backoff_s, _LONGEST_RETRY_S)

    async def _ask_once(self, url: str) -> float | None:
        """Return how long to wait, if the node says that it is busy."""
        asked_s = time.monotonic()
        response = await self._session.request(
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
            return float(wait) if wait.isdecimal() else _LONGEST_RETRY_S
        if self.winner:
            response.close()
        elif response.status < 500 and response.status != 408:
            self.winner, self.took_s = (url, response), time.monotonic() - asked_s
        return None


async def _cause(response: aiohttp.ClientResponse) -> str:
    try:
        return msgspec.json.decode(await response.read(), type=dict[str, str])["error"]
    except (msgspec.DecodeError, KeyError):
        return response.reason or "no cause given"
