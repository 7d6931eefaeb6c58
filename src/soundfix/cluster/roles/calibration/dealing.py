"""Shares the planner's searches among the machines.

Every node has the site's reports, and gives the same answer to a search. So one that a node has lost, or is
slow with, is simply given to another as well.
"""

import asyncio
import math
import time
from collections.abc import Callable, Sequence

from soundfix.cluster.roles.messages import Message, Searches
from soundfix.cluster.roles.worker import Worker
from soundfix.cluster.serving.search_port import Searcher
from soundfix.cluster.tasks import running

# A search is overdue once it has taken so many times as long as any that is answered, or else after so long.
_OVERDUE_RATIO = 2.0
_FIRST_PATIENCE_S = 30.0
_LEAST_TOOK_S = 2.0  # A node may need this long to start a process.
_LOOK_EVERY_S = 0.1


async def deal(searches: Sequence[bytes], searchers: Sequence[Searcher]) -> list[bytes]:
    """Return the answers, in order. Some are missing only if every searcher has failed."""
    given_s = dict.fromkeys(range(len(searches)), -math.inf)
    """By search that has no answer yet: when it was last given out."""
    answers, took_s, working = dict[int, bytes](), list[float](), set(range(len(searchers)))

    async def keep_searching(number: int) -> None:
        while given_s and number in working:
            row, now_s = min(given_s, key=given_s.__getitem__), time.monotonic()
            if now_s <= given_s[row] + (_OVERDUE_RATIO * max(took_s) if took_s else _FIRST_PATIENCE_S):
                await asyncio.sleep(_LOOK_EVERY_S)
                continue
            before_s, given_s[row] = given_s[row], now_s
            if (answer := await searchers[number](searches[row])) is None:
                working.remove(number)
            if answer is None and row in given_s:
                given_s[row] = before_s
            elif answer is not None and given_s.pop(row, None) is not None:
                answers[row] = answer
                took_s.append(max(time.monotonic() - now_s, _LEAST_TOOK_S))

    async with running(*map(keep_searching, sorted(working))):
        while given_s and working:
            await asyncio.sleep(_LOOK_EVERY_S)
    return [answers[row] for row in sorted(answers)]


class Dealer:
    """The planner's process as a `Worker` whose searches are answered while its round is waited for."""

    is_still = False

    def __init__(self, planner: Worker, searchers: Callable[[], Sequence[Searcher]]) -> None:
        self._planner, self._searchers = planner, searchers

    def send(self, message: Message) -> None:
        self._planner.send(message)

    async def receive(self, timeout_s: float | None) -> Message:
        while isinstance(message := await self._planner.receive(timeout_s), Searches):
            self._planner.send(Searches(await deal(message.blocks, self._searchers())))
        return message
