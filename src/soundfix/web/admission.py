"""Admission control: in which order requests of reports are read, and how fast refusals are sent.

A request that the intake has no room for waits here unread, which costs only its memory. So a node reads no
more than it can store, whatever it is offered. A request whose sender has hung up meanwhile is never read.
Smaller requests go first and backlogs last, so the gateways of crowded ground do not hold up the others. Once
a queue has stood for a while its newest request goes first, since its sound can still be located in time.
"""

import asyncio
import math
import time
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from aiohttp import hdrs, web
from aiohttp.typedefs import Handler

from soundfix.cluster.errors import RETRY_AFTER_S
from soundfix.cluster.serving.intake import Intake
from soundfix.cluster.serving.lanes import Upload
from soundfix.cluster.serving.throttle import Size

# Each queue's largest body, and what its requests are to the intake. A report takes 160 to 250 bytes.
_QUEUES = ((4 << 10, Size.SMALL), (16 << 10, Size.SMALL), (256 << 10, Size.MIDDLING), (math.inf, Size.LARGE))
_STANDING_S = 0.25  # A queue whose oldest request has waited so long is no passing burst.
_LONGEST_WAIT_S = 3.0  # This outlasts an election in etcd, and is shorter than senders' timeouts.
_LOOK_EVERY_S = 0.002  # This is well under the time between two records.
_READING_SHARE = 0.5  # Reading gets at most this share of the event loop, whatever the bodies hold.
_READING_BURST_S = 0.005  # It may hold the loop for so long at once.
_LONGEST_STEP_S = 0.05  # A step that seems longer was interrupted, as by a pause of the machine.
# So many refusals a second are sent at once, after a burst of as many. They take a few hundredths of a core.
_PROMPT_REFUSALS_HZ = 200.0
_BYTES_A_REFUSAL = 32 << 10  # Receiving so much of a body costs about as much as a refusal does.
_REFUSED_BYTES_PER_S = 50_000  # A sender that is held back can have bodies refused no faster than this.
_LONGEST_HOLD_S = 10.0  # Senders of large bodies wait longer than this for an answer.


class _Budget:
    """A token bucket, which may be overdrawn once."""

    def __init__(self, per_s: float, burst: float) -> None:
        self._per_s, self._burst_s, self._full_s = per_s, burst / per_s, -math.inf

    def is_spent(self, now_s: float) -> bool:
        return self._full_s > now_s + self._burst_s

    def spend(self, amount: float, now_s: float) -> None:
        self._full_s = max(self._full_s, now_s) + amount / self._per_s


class _Waiting(NamedTuple):
    upload: Upload
    steps: Iterator[bool]
    since_s: float


@dataclass(slots=True)
class _Queue:
    most_bytes: float
    size: Size
    unread: deque[_Waiting] = field(default_factory=deque)
    begun: _Waiting | None = None
    """The request that is partly read."""

    def __bool__(self) -> bool:
        return bool(self.unread or self.begun)


class Admission:
    """One node's queues. `read` gives the steps that read a request and submit its reports."""

    def __init__(self, intake: Intake, read: Callable[[Upload], Iterator[bool]]) -> None:
        self._intake, self._read = intake, read
        self._queues = [_Queue(*each) for each in _QUEUES]
        self._time = _Budget(_READING_SHARE, _READING_BURST_S)
        self._is_looking = False

    def take(self, upload: Upload) -> None:
        """Read a request now, or in its turn, or refuse it once it has waited too long."""
        num_bytes, now_s = math.inf if upload.is_backlog else len(upload.body), time.monotonic()
        request, is_next = _Waiting(upload, self._read(upload), now_s), True
        for queue in self._queues:
            is_next = is_next and not (self._is_looking and queue)
            if num_bytes <= queue.most_bytes:
                break
        if is_next and not self._time.is_spent(now_s) and self._intake.has_room(queue.size):
            self._step(queue, request, now_s)
        else:
            queue.unread.append(request)
        if queue and not self._is_looking:
            self._look_soon()

    def _look_soon(self) -> None:
        self._is_looking = True
        asyncio.get_running_loop().call_later(_LOOK_EVERY_S, self._look)

    def _look(self) -> None:
        for queue in self._queues:
            while not self._time.is_spent(now_s := time.monotonic()) and (
                request := self._next(queue, now_s)
            ):
                self._step(queue, request, now_s)
            while queue.unread and now_s - queue.unread[0].since_s > _LONGEST_WAIT_S:
                if not (upload := queue.unread.popleft().upload).is_abandoned():
                    upload.respond(self._intake.throttle.refusal(queue.size), 0)
        self._is_looking = False
        if any(self._queues):
            self._look_soon()

    def _next(self, queue: _Queue, now_s: float) -> _Waiting | None:
        if queue.begun:
            return queue.begun
        while (unread := queue.unread) and self._intake.has_room(queue.size):
            request = unread.pop() if now_s - unread[0].since_s > _STANDING_S else unread.popleft()
            if not request.upload.is_abandoned():
                return request
        return None

    def _step(self, queue: _Queue, request: _Waiting, began_s: float) -> None:
        queue.begun = None
        try:
            if next(request.steps, False):
                queue.begun = request
        except Exception as error:
            request.upload.respond(error, 0)
        self._time.spend(min(time.monotonic() - began_s, _LONGEST_STEP_S), began_s)


class RefusalPace:
    """Holds refusals back once they are many, so that senders who retry at once cannot keep a node busy."""

    def __init__(self) -> None:
        self._budget = _Budget(_PROMPT_REFUSALS_HZ, _PROMPT_REFUSALS_HZ)

    def delay_s(self, body_bytes: int) -> float:
        """Return how long to wait before answering a request with 429 or 503."""
        if self._budget.is_spent(now_s := time.monotonic()):
            return min(RETRY_AFTER_S + body_bytes / _REFUSED_BYTES_PER_S, _LONGEST_HOLD_S)
        self._budget.spend(min(1 + body_bytes / _BYTES_A_REFUSAL, _PROMPT_REFUSALS_HZ), now_s)
        return 0.0


REFUSAL_PACE = web.AppKey("refusal_pace", RefusalPace)


@web.middleware
async def pacing_refusals(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Give each answer that asks for a retry at the application's `RefusalPace`."""
    response = await handler(request)
    if hdrs.RETRY_AFTER in response.headers and not response.prepared:
        await asyncio.sleep(request.app[REFUSAL_PACE].delay_s(request.content_length or 0))
    return response
