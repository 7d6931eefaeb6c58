"""Whether a node is resting, which it does while its site has nothing to locate.

A resting node beats, polls and writes its archive seldom. It still takes and acknowledges reports at once.
Rest affects only when things are done, so no answer depends on it.
"""

import asyncio
import time

LOOK_S = 1.0
"""How often a resting node looks at what it otherwise watches closely."""


class Rest:
    """One for each node. Its beats begin a rest, and anything may end one."""

    def __init__(self) -> None:
        self.is_resting = False
        self.woken_s = time.monotonic()
        """When the node last had a reason to be awake."""
        self._sleepers: set[asyncio.Event] = set()

    def wake(self) -> None:
        """End the rest, or put the next one off."""
        self.is_resting, self.woken_s = False, time.monotonic()
        while self._sleepers:
            self._sleepers.pop().set()

    async def sleep(self, awake_s: float, resting_s: float = LOOK_S) -> None:
        """Wait for a poll's next turn, which the end of a rest brings at once."""
        if self.is_resting:
            await self.wait(asyncio.Event(), awake_s, resting_s)
        else:
            await asyncio.sleep(awake_s)

    async def wait(self, due: asyncio.Event, awake_s: float, resting_s: float = LOOK_S) -> None:
        """Like `sleep`, but end as soon as `due` is set. It is left set."""
        wait_s = awake_s
        if self.is_resting:
            self._sleepers.add(due)
            # Waking costs more than most polls do, so they all fall on the same instants.
            wait_s = 1.5 * resting_s - (time.monotonic() + resting_s / 2) % resting_s
        timer = asyncio.get_running_loop().call_later(wait_s, due.set)
        try:
            await due.wait()
        finally:
            timer.cancel()
            self._sleepers.discard(due)
