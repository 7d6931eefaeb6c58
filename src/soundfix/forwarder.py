"""A gateway's queue of reports: it sends each at once, and keeps it until the site has acknowledged it.

    async with Client(urls, token) as client, asyncio.TaskGroup() as tasks:
        forwarder = Forwarder(client, tasks, on_receipt, on_stall)
        async for line, key in radio:
            forwarder.put(line, key)

A report that could not be delivered while it was fresh joins the backlog. That is sent beside the fresh
reports, oldest first and at a low priority, so new sounds are on time as soon as an outage is over.

A refusal that can pass, such as that of an expired token, is a stall like any other. A report is given up
only if the site refuses it for its content, or if it is the oldest of a full backlog.

The queue is in memory. A gateway that must outlast its own restart also keeps each report on its disk until
`on_receipt` names it, and puts what is left again when it starts.
"""

import asyncio
import contextlib
import heapq
import itertools
import time
from collections import deque
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, Generic, NamedTuple, Protocol, TypeVar

from soundfix.client import Client, Refused, Unreachable

_FRESH_S = 2.0  # A report that has waited so long, besides a usual answer, is too late for a prompt location.
_NEWEST_S = 0.5  # After a longer outage only so long's worth is fresh, as all gateways send it at once.
_MOST_OPEN = 3  # So many requests of fresh reports may await their answers. A stalled site needs no more.
# The next request leaves when the last is answered, or after half a usual answer but at least this long.
# A request costs its node as much as twenty reports do, so a shorter gap would lengthen every wait.
_LEAST_GAP_S = 0.05
_FEW_REPORTS = 250  # So many fit in the 64 KiB that a node reads most cheaply.
_MOST_REPORTS = 1000  # A node takes a larger request of recent reports for a sign of overload.
_BACKLOG_REQUESTS = 8  # A backlog goes in larger requests only if it needs more than so many.
MOST_BACKLOG = 500_000  # That is about 250 MB, and months of a quiet gateway's reports.
_DROPPED_SHARE = 0.01  # So much of a full backlog goes at once, so that `on_stall` hears of it seldom.
_FIRST_RETRY_S, _LONGEST_RETRY_S = 1.0, 10.0  # A refused request is sent again after so long.
_ABOUT_CONTENT = (400, 413, 415, 422)

Key = TypeVar("Key")


class Denied(Unreachable):
    """A node refused a request for a cause that an admin can end, such as an expired token."""


class Overflowed(Unreachable):
    """The backlog was full, so its oldest reports were dropped. `on_receipt` will never name their `keys`."""

    def __init__(self, keys: Sequence[Any]) -> None:
        super().__init__(f"the backlog is full, so its oldest {len(keys)} reports were dropped")
        self.keys = keys


class _TaskGroup(Protocol):
    def create_task(self, work: Coroutine[Any, Any, None], /) -> object: ...


class _Queued(NamedTuple, Generic[Key]):
    number: int
    since_s: float
    line: bytes
    key: Key


class Forwarder(Generic[Key]):
    """Its requests are tasks of the group, which so ends once all is acknowledged.

    `on_receipt` is given the keys of a request's reports, the Unix time when it was sent, and its receipt.
    `on_stall` hears of each request that no node took, and that will be sent again, and of a full backlog.
    To give up instead, raise an exception there.
    """

    def __init__(
        self,
        client: Client,
        tasks: _TaskGroup,
        on_receipt: Callable[[Sequence[Key], float, Any], None],
        on_stall: Callable[[Unreachable], None],
    ) -> None:
        self._client, self._tasks, self._on_receipt, self._on_stall = client, tasks, on_receipt, on_stall
        self._numbers = itertools.count()
        self._fresh = deque[_Queued[Key]]()
        self._backlog: list[_Queued[Key]] = []
        """A heap."""
        self._batch = client.batch_size(_MOST_REPORTS)
        """The most of the backlog that the link has lately carried in one request."""
        self._open_since_s: list[float] = []
        """When each request of fresh reports was sent that still awaits its answer."""
        self._may_send = asyncio.Event()
        self._is_sending = self._is_draining = False
        self._retry_s = _FIRST_RETRY_S

    def put(self, line: bytes, key: Key) -> None:
        """Take a report, as a line of JSON with its line end. The key is anything that names it."""
        self._fresh.append(_Queued(next(self._numbers), time.monotonic(), line, key))
        if not self._is_sending:
            self._is_sending = True
            self._tasks.create_task(self._send_fresh())

    async def _send_fresh(self) -> None:
        """Make one request, with all that has come by its turn. Only one such task waits for its turn."""
        await self._until_turn()
        stale_s = time.monotonic() - _FRESH_S - self._client.usual_s()
        if self._fresh[0].since_s < stale_s:
            stale_s += _FRESH_S - _NEWEST_S
        while self._fresh and (self._fresh[0].since_s < stale_s or len(self._fresh) > _MOST_REPORTS):
            self._put_off([self._fresh.popleft()])
        reports, self._is_sending = list(self._fresh), False
        self._fresh.clear()
        if reports:
            self._open_since_s.append(sent_s := time.monotonic())
            await self._post(reports, is_backlog=False)
            self._open_since_s.remove(sent_s)
            self._may_send.set()

    async def _until_turn(self) -> None:
        while opened_s := self._open_since_s:
            wait_s = opened_s[-1] + max(_LEAST_GAP_S, self._client.usual_s() / 2) - time.monotonic()
            if wait_s <= 0 and len(opened_s) < _MOST_OPEN:
                return
            self._may_send.clear()
            timer = asyncio.get_running_loop().call_later(wait_s, self._may_send.set) if wait_s > 0 else None
            await self._may_send.wait()
            if timer:
                timer.cancel()

    def _put_off(self, reports: Sequence[_Queued[Key]]) -> None:
        for report in reports:
            heapq.heappush(self._backlog, report)
        if (excess := len(self._backlog) - MOST_BACKLOG) > 0:
            count = excess + round(_DROPPED_SHARE * MOST_BACKLOG)
            self._on_stall(Overflowed([heapq.heappop(self._backlog).key for _ in range(count)]))
        if not self._is_draining:
            self._is_draining = True
            self._tasks.create_task(self._drain())

    async def _drain(self) -> None:
        while backlog := self._backlog:
            wanted = max(_FEW_REPORTS, len(backlog) // _BACKLOG_REQUESTS)
            count = min(wanted, self._batch.reports, len(backlog))
            await self._post([heapq.heappop(backlog) for _ in range(count)], is_backlog=True)
        self._is_draining = False

    async def _post(self, reports: Sequence[_Queued[Key]], *, is_backlog: bool) -> None:
        sent_s = time.time()
        try:
            with self._batch.trying(len(reports)) if is_backlog else contextlib.nullcontext():
                receipt = await self._offer(b"".join([each.line for each in reports]), is_backlog)
        except Unreachable as error:
            self._on_stall(error)
            if isinstance(error, Denied) and is_backlog:
                wait_s, self._retry_s = self._retry_s, min(2 * self._retry_s, _LONGEST_RETRY_S)
                await asyncio.sleep(wait_s)
            self._put_off(reports)
            return
        self._retry_s = _FIRST_RETRY_S
        if not isinstance(receipt, Refused):
            self._on_receipt([each.key for each in reports], sent_s, receipt)
        elif len(reports) == 1:
            rejection = {"line": 1, "error": str(receipt)}
            self._on_receipt([reports[0].key], sent_s, {"accepted": 0, "rejected": [rejection]})
        else:
            for half in (reports[: len(reports) // 2], reports[len(reports) // 2 :]):
                await self._post(half, is_backlog=is_backlog)

    async def _offer(self, body: bytes, is_backlog: bool) -> Any:
        """Return the receipt, or the refusal of a whole body for its content. Raises `Unreachable`."""
        try:
            return await self._client.post(body, is_backlog=is_backlog)
        except Refused as refusal:
            if refusal.status not in _ABOUT_CONTENT or not body:
                raise Denied(str(refusal)) from refusal
            # A proxy that is set up wrongly gives those statuses too, but also to a request with no reports.
            await self._offer(b"", is_backlog)
            return refusal
