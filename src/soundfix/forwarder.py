"""A gateway's queue of reports: it sends each at once, and keeps it until the site has acknowledged it.

    async with Client(urls, token) as client, asyncio.TaskGroup() as tasks:
        forwarder = Forwarder(client, tasks, on_receipt, on_stall)
        async for line, key in radio:
            forwarder.put(line, key)

A report that could not be delivered while it was fresh joins the backlog. That is sent beside the fresh
reports, oldest first and at a low priority, so new sounds are on time as soon as an outage is over.

The queue is in memory, and has no bound. A gateway that must outlast its own restart also keeps each report
on its disk until `on_receipt` names it, and puts what is left again when it starts.
"""

import asyncio
import contextlib
import heapq
import itertools
import time
from collections import deque
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, Generic, NamedTuple, Protocol, TypeVar

from soundfix.client import Client, Unreachable

_FRESH_S = 2.0  # A report that has waited so long, besides a usual answer, is too late for a prompt location.
_NEWEST_S = 0.5  # After a longer outage only so long's worth is fresh, as all gateways send it at once.
_MOST_OPEN = 3  # So many requests of fresh reports may await their answers. A stalled site needs no more.
# The next request leaves when the last is answered, or after half a usual answer but at least this long.
# A request costs its node as much as twenty reports do, so a shorter gap would lengthen every wait.
_LEAST_GAP_S = 0.05
_FEW_REPORTS = 250  # So many fit in the 64 KiB that a node reads most cheaply.
_MOST_REPORTS = 1000  # A node takes a larger request of recent reports for a sign of overload.
_BACKLOG_REQUESTS = 8  # A backlog goes in larger requests only if it needs more than so many.

Key = TypeVar("Key")


class _TaskGroup(Protocol):
    def create_task(self, work: Coroutine[Any, Any, None], /) -> object: ...


class _Queued(NamedTuple, Generic[Key]):
    number: int
    since_s: float
    line: bytes
    key: Key


class Forwarder(Generic[Key]):
    """Its requests are tasks of the group, which so ends once all is acknowledged, or fails with `Refused`.

    `on_receipt` is given the keys of a request's reports, the Unix time when it was sent, and its receipt.
    `on_stall` hears of each request that no node took, and that will be sent again.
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
        body, sent_s = b"".join([each.line for each in reports]), time.time()
        try:
            with self._batch.trying(len(reports)) if is_backlog else contextlib.nullcontext():
                receipt = await self._client.post(body, is_backlog=is_backlog)
        except Unreachable as error:
            self._on_stall(error)
            self._put_off(reports)
        else:
            self._on_receipt([each.key for each in reports], sent_s, receipt)
