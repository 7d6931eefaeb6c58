"""When feed clients that are behind get the event loop. All else comes first.

Hundreds come at once when another node fails or lags. If they made this node late, its own would follow.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import AsyncIterator

_AT_ONCE = 8  # So many may wait for the archive together.
_IDLE_TURN_S = 0.0003  # A turn of the loop that is quicker than this had nothing to do.
# On a loop that is never idle, others get so many times as long as the last step took, up to the next.
_OTHERS_SHARE, _LONGEST_STEP_S = 4.0, 0.05


class CatchingUp:
    """Gives one step in a turn of the loop: at once if that is idle, and otherwise a fifth of its time."""

    def __init__(self) -> None:
        self._steps, self._next = asyncio.Semaphore(_AT_ONCE), asyncio.Lock()
        self._began_s = -math.inf

    @contextlib.asynccontextmanager
    async def step(self) -> AsyncIterator[None]:
        """Wait until the caller may read and send some past lines."""
        async with self._steps:
            async with self._next:
                now_s = time.monotonic()
                until_s = now_s + _OTHERS_SHARE * min(now_s - self._began_s, _LONGEST_STEP_S)
                while True:
                    await asyncio.sleep(0)
                    turn_s, now_s = time.monotonic() - now_s, time.monotonic()
                    if turn_s < _IDLE_TURN_S or now_s > until_s:
                        break
                self._began_s = now_s
            yield
