"""Reading a site's history: its events, incidents, reports and calibrations.

Every read first passes the barrier, so none is older than one that any node has answered.
"""

from collections.abc import AsyncIterator, Collection

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.gathering import gather
from soundfix.cluster.serving.archiver import Archiver
from soundfix.cluster.serving.census import Census
from soundfix.cluster.serving.epochs_api import EpochsApi
from soundfix.cluster.serving.feed import FeedTail
from soundfix.cluster.serving.replica import Replica
from soundfix.cluster.serving.retention import Retention
from soundfix.evidence.record import EpochNote, Sound
from soundfix.model.arrays import Ints, Table
from soundfix.model.ids import is_id, number_of
from soundfix.model.location import RegionState
from soundfix.model.report import Roster
from soundfix.site.feed.incidents import Incident
from soundfix.store.archive.reader import Archive
from soundfix.store.ledger.marks import marked_incidents
from soundfix.store.queries.areas import Area
from soundfix.store.queries.atlas import moved_since
from soundfix.store.queries.events import read_incident, read_incidents, read_incidents_of_kinds, restate
from soundfix.store.queries.export import export_reports
from soundfix.store.queries.outlines import Outlines, find_outlines
from soundfix.store.queries.search import find_events, find_incidents, list_incidents
from soundfix.store.queries.types import Line, Page, Query, StoredIncident
from soundfix.store.schema.epochs import StoredEpoch
from soundfix.store.schema.state import State

_MOST_SKIPPED = 16  # For few arrays, one read covers up to so many times as many ids. They may be busy.
_EXPORT_REPORTS = 2048


class HistoryApi:
    """A part of `Service`. Every coroutine may raise `Unavailable`."""

    census: Census
    epochs: EpochsApi
    retention: Retention
    roster: Roster
    _archiver: Archiver
    feed: FeedTail
    _replica: Replica
    _state: State

    @property
    def epoch(self) -> int:
        """The calibration in force."""
        return self._state.epoch

    @property
    def regions(self) -> list[RegionState]:
        """As last given to listeners."""
        return self._state.regions

    @property
    def heard(self) -> Table:
        """By array: its last delivery and its battery, as in `LastHeard.rows`."""
        return self._replica.ledger.last_heard

    async def barrier(self) -> None:
        """Return once this node has applied everything that any node may have answered with."""
        await self._replica.barrier()
        self.feed.tell_lines()

    async def event(self, event: str) -> Line | None:
        """Return an event's newest revision, by the epoch in force. So is all the history below."""
        await self.barrier()
        line = await self.feed.newest(event) if is_id(event, "e") else None
        return None if line is None else await self.restated(line)

    async def restated(self, line: Line) -> Line:
        """Return a line of the feed by the epoch in force."""
        if line.location.solved_epoch in (None, self.epoch):
            return line
        await self._archiver.flush()
        return await self._archiver.read(restate, line)

    async def events(self, query: Query) -> Page[Line]:
        """Return the newest revisions of the matching events."""
        await self.until_archived()
        return await self._archiver.search(find_events, query, self.regions)

    async def incident(self, incident: str) -> StoredIncident | None:
        """Return an incident as it stands, or None if it has no events."""
        await self.until_archived()
        if not is_id(incident, "i"):
            return None
        return await self._archiver.read(read_incident, number_of(incident))

    async def evidence(self, incident: str) -> tuple[StoredIncident, list[Sound], list[EpochNote]] | None:
        """Return an incident with all that its position rests on, or None if it has no events."""
        await self.until_archived()
        if not is_id(incident, "i"):
            return None
        return await self._archiver.search(gather, self._archiver.path, number_of(incident))

    async def incidents_of_kinds(
        self, names: list[str], kinds: Collection[str], told: Collection[str] = ()
    ) -> tuple[int, list[Incident]]:
        """Return a number that rises with each change, and the incidents as they stood at it.

        One with no standing event of these kinds is given as retracted. But for one that a tool has been
        `told` of, an event that was once of these kinds is enough, since that sound was not false.
        """
        await self.until_archived()
        return await self._archiver.read(read_incidents_of_kinds, names, kinds, told)

    async def incidents(self, query: Query) -> Page[StoredIncident]:
        """Return the incidents that have a matching event."""
        await self.until_archived()
        return await self._archiver.search(find_incidents, query, self.regions)

    async def outlines(self, query: Query) -> Outlines:
        """Return many of the same in outline. The query must have no box."""
        await self.until_archived()
        return await self._archiver.search(
            find_outlines, query, marked_incidents(self._replica.ledger.settings)
        )

    async def incidents_numbered(self, numbers: list[int]) -> list[StoredIncident]:
        """Return those of these incidents that are not retracted."""
        found = await self._archiver.search(read_incidents, numbers)
        return [each for each in found.values() if each.status != "retracted"]

    async def incident_ids(self, query: Query, after_cursor: int) -> list[str]:
        """Return, oldest first, all incidents with an event of these times and kinds after a cursor."""
        await self.until_archived()
        return await self._archiver.search(list_incidents, query, after_cursor)

    async def restated_since(self, epoch: int, area: Area | None = None) -> tuple[int, bool]:
        """Return the epoch in force, and whether it gives positions otherwise than an earlier one did."""
        await self.until_archived()
        return await self._archiver.read(moved_since, epoch, area, slow=self.epochs.is_cut)

    async def reports(
        self, since_s: float | None, until_s: float | None, arrays: Ints | None = None
    ) -> AsyncIterator[bytes]:
        """Yield as JSON Lines the reports, of all or some arrays, with since_s <= received < until_s."""
        await self.until_archived()
        search, stop_id = self._archiver.search, self._archiver.stored.next_report_id
        first_id = await search(Archive.first_id_since, since_s or 0.0, stop_id)
        if until_s is not None:
            stop_id = await search(Archive.first_id_since, until_s, stop_id)
        step = _EXPORT_REPORTS * (
            1 if arrays is None else min(len(self.heard) // (len(arrays) + 1) + 1, _MOST_SKIPPED)
        )
        for start in range(first_id, stop_id, step):
            ids, others = range(start, min(start + step, stop_id)), (self.roster.kinds, self.roster.senders)
            receipts = self._replica.ledger.applier.receipts.within(ids)
            chunk = await search(export_reports, ids, arrays, *others, self.census.withdrawals, receipts)
            if start < self.retention.horizon.report_id:
                raise Unavailable("some of these reports were deleted while they were being read")
            yield chunk

    async def calibration(self, epoch: int | None = None) -> StoredEpoch | None:
        """Return the whole of an epoch, by default the one in force, if it exists. See also `epochs`."""
        epoch = await self.epochs.in_force() if epoch is None else epoch
        return await self.epochs.read(Archive.epoch, epoch) if await self.epochs.has(epoch) else None

    async def until_archived(self) -> None:
        """Return once this node's archive has everything that any node may have answered with."""
        await self.barrier()
        await self._archiver.flush()
