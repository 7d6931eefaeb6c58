"""The part of a front that reads. In a divided site, each method hands over to one that asks the cells."""

import functools
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import ParamSpec, TypeVar

from soundfix.cluster.cells import reads
from soundfix.cluster.cells.client import CellClient
from soundfix.cluster.cells.decrees import Decrees
from soundfix.cluster.cells.directory import Directory
from soundfix.cluster.cells.site_condition import SiteCondition
from soundfix.cluster.cells.site_exports import merged_calibration, merged_reports
from soundfix.cluster.cells.site_history import SiteHistory
from soundfix.cluster.cells.stamps import Stamps
from soundfix.cluster.service import Service
from soundfix.cluster.serving.tally import Roll, Tally
from soundfix.store.queries import Line, Page, Query, StoredIncident
from soundfix.store.senders import Withdrawal

_Answer = TypeVar("_Answer")
_Question = ParamSpec("_Question")


class SiteReads(Service):
    """See `Service` for each method."""

    cells: CellClient
    stamps: Stamps
    directory: Directory

    @property
    def divided(self) -> bool:
        """Whether there is any cell but the root."""
        return bool(self.cells.specs)

    def _open_reads(self) -> None:
        self._decrees = Decrees(self)
        self._history = SiteHistory(self.replica, self.cells, self.stamps)
        self._condition = SiteCondition(self, self.cells, self._history, self._decrees, self.directory)

    async def event(self, event: str) -> Line | None:
        """Ask the cell that the id names."""
        return await self._either(super().event, self._history.event, event)

    async def events(self, query: Query) -> Page[Line]:
        """Merge the pages of the cells that may hold the box."""
        return await self._either(super().events, self._history.events, query)

    async def incident(self, incident: str) -> StoredIncident | None:
        """Ask the cell that the id names."""
        return await self._either(super().incident, self._history.incident, incident)

    async def incidents(self, query: Query) -> Page[StoredIncident]:
        """Merge the pages of the cells that may hold the box."""
        return await self._either(super().incidents, self._history.incidents, query)

    async def incident_ids(self, query: Query, after_cursor: int) -> list[str]:
        """Take the site's cursor, and order the incidents by its feed."""
        return await self._either(super().incident_ids, self._history.incident_ids, query, after_cursor)

    async def restated_since(self, epoch: int) -> tuple[int, bool]:
        """Take and give the site's epochs."""
        return await self._either(super().restated_since, self._history.restated_since, epoch)

    def first_cursor(self, name: str) -> int:
        """Give the site's cursor."""
        return self._history.first_cursor(name)

    async def reports(self, since_s: float | None, until_s: float | None) -> AsyncIterator[bytes]:
        """Merge the cells' own reports."""
        cells = await self._condition.cells_in_use()
        request = reads.FindReports(self._decrees.version, since_s, until_s)
        whole = (
            merged_reports(self.cells, cells, request) if self.divided else super().reports(since_s, until_s)
        )
        async for chunk in whole:
            yield chunk

    async def calibration_lines(self, epoch: int | None) -> AsyncIterator[bytes] | None:
        """Take one of the site's epochs."""
        return await self._either(super().calibration_lines, self._site_calibration, epoch)

    async def tally(self) -> Tally:
        """Add up the cells' counts."""
        return await self._either(super().tally, self._condition.tally)

    async def roll(self, others_quiet: bool = True) -> Roll:
        """Join the cells' rolls."""
        return await self._either(super().roll, self._condition.roll)

    async def metrics(self) -> bytes:
        """Add those of this node's replicas of cells."""
        return await super().metrics() + (await self._condition.metrics() if self.divided else b"")

    async def retired(self) -> list[str]:
        """Ask each array's home, which alone knows whether it has reported since."""
        return await self._either(super().retired, self._condition.retired)

    async def withdrawals(self) -> list[tuple[Withdrawal, bool]]:
        """Ask every cell how far it has got."""
        return await self._either(super().withdrawals, self._condition.withdrawals)

    async def has_brought(self, sender: str) -> bool:
        """A gateway's reports may all have gone to one cell."""
        return await super().has_brought(sender) or await self._condition.has_brought(sender)

    async def _site_calibration(self, epoch: int | None) -> AsyncIterator[bytes] | None:
        await self.barrier()
        if (epoch := self.epoch if epoch is None else epoch) > self.epoch:
            return None
        if (published_s := self.stamps.epoch_published_s(epoch)) is None:
            return await super().calibration_lines(epoch)
        homes_of = functools.partial(self.directory.homes_of, version=self.stamps.directory_version(epoch))
        return merged_calibration(self.cells, epoch, published_s, self.stamps.local_epochs(epoch), homes_of)

    async def _either(
        self,
        own: Callable[_Question, Awaitable[_Answer]],
        whole: Callable[_Question, Awaitable[_Answer]],
        *arguments: _Question.args,
        **named: _Question.kwargs,
    ) -> _Answer:
        """A node may learn of the division only from the barrier that the root's own answer passes."""
        if not self.divided:
            answer = await own(*arguments, **named)
            if not self.divided:
                return answer
        return await whole(*arguments, **named)
