"""One district's work on a node, which outlives a short break between two of that node's terms.

A node that is overloaded may lose touch with the log for a moment, and then win its seats back. Starting all
its districts again would cost minutes of CPU time, just when it has none.
"""

import asyncio
from typing import NamedTuple, NoReturn

from soundfix.cluster.roles.calibration.supervisor import HostNode, Start, Supervisor
from soundfix.cluster.roles.messages import Calibrated
from soundfix.cluster.serving.seats import Tenure
from soundfix.store.schema.records import DistrictPart

_GRACE_S = 5.0  # By then another node has taken the seat, if this one has not.


class _Unstored(NamedTuple):
    """A version that has been made, and may not have been stored yet."""

    block: bytes
    follows: int
    """The number of the district's newest stored block when it was made."""
    stored: asyncio.Event


class DistrictSeat:
    """Its rounds run in a task of their own. Each term commits the versions that they make."""

    def __init__(self, node: HostNode, start: Start, district: int) -> None:
        self.supervisor = Supervisor(node, f"calibrator of district {district}")
        self.cpu_s = 0.0
        """What its rounds have taken on this node."""
        self._precedence = node.precedence
        self._state, self._start, self._district = node.replica.ledger.state, start, district
        self._rounds: asyncio.Task[NoReturn] | None = None
        self._ending: asyncio.TimerHandle | None = None
        self._unstored: _Unstored | None = None
        self._news = asyncio.Event()
        self._term = 0

    async def work(self, tenure: Tenure) -> NoReturn:
        """Work for one term."""
        if self._ending:
            self._ending.cancel()
        if self._rounds is None or self._rounds.done() or tenure.term != self._term + 1:
            self.stop()
            self._rounds = asyncio.create_task(
                self.supervisor.run_rounds(self._start, self._take, self._district)
            )
            self._rounds.add_done_callback(lambda _: self._news.set())
        rounds, self._term = self._rounds, tenure.term
        try:
            while not rounds.done():
                self._news.clear()
                await self._store(tenure)
                await self._news.wait()
            rounds.result()
        finally:
            self._ending = asyncio.get_running_loop().call_later(_GRACE_S, self.stop)

    def stop(self) -> None:
        """End the rounds."""
        if self._rounds:
            self._rounds.cancel()
        self._rounds = self._unstored = None
        self._precedence.forget(self._district)

    async def _store(self, tenure: Tenure) -> None:
        """An earlier term's records can no longer land, so the ledger shows whether they stored it."""
        if unstored := self._unstored:
            if self._state.districts.newest_block(self._district) == unstored.follows:
                await commit_draft(tenure, unstored.block)
            self._unstored = None
            unstored.stored.set()

    async def _take(self, result: Calibrated) -> None:
        self.cpu_s += result.cpu_s
        if result.block:
            follows = self._state.districts.newest_block(self._district)
            self._unstored = _Unstored(result.block, follows, stored := asyncio.Event())
            self._news.set()
            await stored.wait()


async def commit_draft(tenure: Tenure, block: bytes) -> None:
    """Commit a plan, a version or a cut site's epoch."""
    await tenure.commit_pieces(
        block, lambda last, data: DistrictPart(tenure.term, tenure.sequence, last, data)
    )
