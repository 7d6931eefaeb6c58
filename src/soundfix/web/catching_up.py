"""When feed clients that are behind get the event loop. All else comes first.

Hundreds come at once when another node fails or lags. If they made this node late, its own would follow.
"""

import asyncio
import time
from collections import deque

_SLICE_S = 0.002  # No further client begins its step once those of one turn of the loop have taken this.
_WOKEN_AT_ONCE = 16
_IDLE_TURN_S = 0.0003  # A turn of the loop that is quicker than this had nothing to do.
# On a loop that is never idle, others get so many times as long as the last slice took, up to the next.
_OTHERS_SHARE, _LONGEST_SLICE_S = 4.0, 0.05


class CatchingUp:
    """Gives out slices of the loop in order: at once if it is idle, and otherwise a fifth of its time."""

    def __init__(self) -> None:
        self._waiting = deque[asyncio.Future[None]]()
        self._passed_over: list[asyncio.Future[None]] = []
        self._began_s: float | None = None
        self._giving: asyncio.Task[None] | None = None

    async def step(self) -> None:
        """Wait until the caller may work. All that it does until it next waits counts as its step."""
        loop = asyncio.get_running_loop()
        self._waiting.append(turn := loop.create_future())
        if self._giving is None or self._giving.done():
            self._giving = loop.create_task(self._give_slices())
        while True:
            await turn
            if self._began_s is None:
                self._began_s = time.monotonic()
            if time.monotonic() < self._began_s + _SLICE_S:
                return
            self._passed_over.append(turn := loop.create_future())

    async def _give_slices(self) -> None:
        while self._waiting:
            self._began_s = None
            for _ in range(min(len(self._waiting), _WOKEN_AT_ONCE)):
                if not (turn := self._waiting.popleft()).done():
                    turn.set_result(None)
            await asyncio.sleep(0)  # Those who were woken run just before this goes on.
            self._waiting.extendleft(reversed(self._passed_over))
            self._passed_over.clear()
            await self._let_others_work()

    async def _let_others_work(self) -> None:
        now_s = time.monotonic()
        spent_s = 0.0 if self._began_s is None else now_s - self._began_s
        until_s = now_s + _OTHERS_SHARE * min(spent_s, _LONGEST_SLICE_S)
        while now_s < until_s:
            await asyncio.sleep(0)
            turn_s, now_s = time.monotonic() - now_s, time.monotonic()
            if turn_s < _IDLE_TURN_S:
                return
