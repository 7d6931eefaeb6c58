"""The questions about history and arrays that a front asks a cell, and the cell's answers.

A cell answers in its own cursors and epochs, with `Service`'s methods. They are called through the class,
because the root's service is a front, whose own methods would ask every cell again.
"""

import dataclasses
from typing import Generic, TypeVar

import msgspec

from soundfix.cluster.cells.decrees import DecreeFollower
from soundfix.cluster.errors import Unavailable
from soundfix.cluster.service import Service
from soundfix.cluster.serving.calls import Call, Reply
from soundfix.cluster.serving.peers import NodeHealth
from soundfix.cluster.serving.tally import Roll, Tally
from soundfix.model.ids import number_of
from soundfix.model.location import Location
from soundfix.store.archive_events import prompt_events
from soundfix.store.cuts import Point
from soundfix.store.epochs import StoredEpoch
from soundfix.store.export import Exported
from soundfix.store.queries import Key, Line, Page, Query, StoredIncident

Value = TypeVar("Value")
# A second replica would only repeat a search that is long.
_SEARCH_PATIENCE_S, _SEARCH_TIMEOUT_S = 1.0, 20.0
# The operator's view must not wait long for a cell that is down, since showing that is its purpose.
_TALLY_TIMEOUT_S = 2.0


class AsOf(msgspec.Struct, Generic[Value], array_like=True):
    """An answer that must not be passed on until the site's feed has taken the cell's up to `point`."""

    value: Value
    point: Point


class Found(msgspec.Struct, Generic[Value], array_like=True):
    """One cell's page."""

    items: list[tuple[Key, Value]]
    has_more: bool


class CellIncident(msgspec.Struct, array_like=True):
    """An incident, and those of its located events that the cell did not publish as delayed."""

    summary: StoredIncident
    prompt: list[Location]


StoredLine = tuple[int, bytes]
"""A line's cursor and JSON."""


class GetEvent(Call[AsOf[StoredLine | None]]):
    """See `Service.event`."""

    event: str


class FindEvents(Call[AsOf[Found[StoredLine]]]):
    """See `Service.events`."""

    patience_s, timeout_s = _SEARCH_PATIENCE_S, _SEARCH_TIMEOUT_S
    query: Query


class GetIncident(Call[AsOf[CellIncident | None]]):
    """See `Service.incident`."""

    incident: str


class FindIncidents(Call[AsOf[Found[CellIncident]]]):
    """See `Service.incidents`."""

    patience_s, timeout_s = _SEARCH_PATIENCE_S, _SEARCH_TIMEOUT_S
    query: Query


class ListIncidents(Call[AsOf[list[str]]]):
    """See `Service.incident_ids`."""

    patience_s, timeout_s = _SEARCH_PATIENCE_S, _SEARCH_TIMEOUT_S
    query: Query
    after_cursor: int


class HasRestated(Call[AsOf[bool]]):
    """See `Service.restated_since`."""

    patience_s = _SEARCH_PATIENCE_S
    epoch: int


class ListCalibrated(Call[list[str]]):
    """The arrays that have a line in one of the cell's epochs."""

    patience_s = _SEARCH_PATIENCE_S
    epoch: int


class PrintEpoch(Call[bytes]):
    """Some arrays' lines in one of the cell's epochs, stamped as the site's."""

    patience_s, timeout_s = _SEARCH_PATIENCE_S, _SEARCH_TIMEOUT_S
    epoch: int
    site_epoch: int
    published_s: float
    arrays: list[str]


class HasBrought(Call[bool]):
    """See `Service.has_brought`."""

    sender: str


class Decreed(Call[Reply]):
    """A question that is answered once the cell has the root's decrees up to this version."""

    decrees: int


class FindReports(Decreed[tuple[int, int]]):
    """See `Service.report_ids`."""

    patience_s, timeout_s = _SEARCH_PATIENCE_S, _SEARCH_TIMEOUT_S
    since_s: float | None
    until_s: float | None


class ExportReports(Decreed[tuple[Exported, int]]):
    """The first few of some reports, and the id of the next."""

    patience_s, timeout_s = _SEARCH_PATIENCE_S, _SEARCH_TIMEOUT_S
    first_id: int
    stop_id: int


class TakeTally(Decreed[tuple[Tally, list[NodeHealth]]]):
    """The cell's arrays and its replicas."""

    timeout_s = _TALLY_TIMEOUT_S


class CallRoll(Decreed[Roll]):
    """See `Service.roll`."""

    others_quiet: bool


class ListRetired(Decreed[list[str]]):
    """See `Service.retired`."""


class ListCarriedOut(Decreed[AsOf[list[tuple[str, bool]]]]):
    """The id of each withdrawal that the cell has carried out, and whether that was its cancellation."""


class GetMetrics(Call[bytes]):
    """One replica's metrics."""

    timeout_s = _TALLY_TIMEOUT_S


class CellReads:
    """Answers them, on any replica."""

    def __init__(self, service: Service, decrees: DecreeFollower) -> None:
        self._service, self._decrees = service, decrees
        add = service.calls.add
        add(GetEvent, self._event)
        add(FindEvents, self._events)
        add(GetIncident, self._incident)
        add(FindIncidents, self._incidents)
        add(ListIncidents, self._incident_ids)
        add(HasRestated, self._has_restated)
        add(ListCalibrated, self._calibrated)
        add(PrintEpoch, self._print_epoch)
        add(HasBrought, self._has_brought)
        add(FindReports, self._report_ids)
        add(ExportReports, self._export)
        add(TakeTally, self._tally)
        add(CallRoll, self._roll)
        add(ListRetired, self._retired)
        add(ListCarriedOut, self._carried_out)
        add(GetMetrics, lambda _: Service.metrics(service))

    def _as_of_now(self, value: Value) -> AsOf[Value]:
        """What an answer leaves out may rest on a new line too, such as a retraction. So all must be cut."""
        state = self._service.replica.ledger.state
        return AsOf(value, (state.cursor if state.num_lines else 0, state.epoch))

    async def _event(self, ask: GetEvent) -> AsOf[StoredLine | None]:
        line = await Service.event(self._service, ask.event)
        return self._as_of_now(_stored(line) if line else None)

    async def _events(self, ask: FindEvents) -> AsOf[Found[StoredLine]]:
        page = await Service.events(self._service, ask.query)
        return self._as_of_now(_found(page, list(map(_stored, page.items))))

    async def _incident(self, ask: GetIncident) -> AsOf[CellIncident | None]:
        incident = await Service.incident(self._service, ask.incident)
        return self._as_of_now((await self._with_prompt([incident]))[0] if incident else None)

    async def _incidents(self, ask: FindIncidents) -> AsOf[Found[CellIncident]]:
        page = await Service.incidents(self._service, ask.query)
        return self._as_of_now(_found(page, await self._with_prompt(page.items)))

    async def _with_prompt(self, incidents: list[StoredIncident]) -> list[CellIncident]:
        numbers = [number_of(incident.incident) for incident in incidents]
        prompt = await self._service.replica.archiver.read(prompt_events, numbers, slow=len(numbers) > 1)
        return list(map(CellIncident, incidents, prompt))

    async def _incident_ids(self, ask: ListIncidents) -> AsOf[list[str]]:
        return self._as_of_now(await Service.incident_ids(self._service, ask.query, ask.after_cursor))

    async def _has_restated(self, ask: HasRestated) -> AsOf[bool]:
        return self._as_of_now((await Service.restated_since(self._service, ask.epoch))[1])

    async def _epoch(self, number: int) -> StoredEpoch:
        if (epoch := await self._service.calibration(number)) is None:
            raise Unavailable(f"the replica lacks its epoch {number}")
        return epoch

    async def _calibrated(self, ask: ListCalibrated) -> list[str]:
        return self._service.epoch_printer.arrays_of((await self._epoch(ask.epoch)).calibration)

    async def _print_epoch(self, ask: PrintEpoch) -> bytes:
        own = await self._epoch(ask.epoch)
        stamped = dataclasses.replace(own, number=ask.site_epoch, published_s=ask.published_s)
        return await self._service.epoch_printer.lines(stamped, ask.arrays)

    async def _has_brought(self, ask: HasBrought) -> bool:
        await self._service.barrier()
        return await Service.has_brought(self._service, ask.sender)

    async def _report_ids(self, ask: FindReports) -> tuple[int, int]:
        await self._decrees.reach(ask.decrees)
        ids = await self._service.report_ids(ask.since_s, ask.until_s)
        return ids.start, ids.stop

    async def _export(self, ask: ExportReports) -> tuple[Exported, int]:
        await self._decrees.reach(ask.decrees)
        chunk, rest = await self._service.export(range(ask.first_id, ask.stop_id))
        return chunk, rest.start

    async def _tally(self, ask: TakeTally) -> tuple[Tally, list[NodeHealth]]:
        await self._decrees.reach(ask.decrees)
        return await Service.tally(self._service), self._service.health()

    async def _roll(self, ask: CallRoll) -> Roll:
        await self._decrees.reach(ask.decrees)
        return await Service.roll(self._service, ask.others_quiet)

    async def _retired(self, ask: ListRetired) -> list[str]:
        await self._decrees.reach(ask.decrees)
        return await Service.retired(self._service)

    async def _carried_out(self, ask: ListCarriedOut) -> AsOf[list[tuple[str, bool]]]:
        await self._decrees.reach(ask.decrees)
        withdrawals = await Service.withdrawals(self._service)
        return self._as_of_now([(each.id, each.cancelled) for each, done in withdrawals if done])


def _stored(line: Line) -> StoredLine:
    return line.cursor, line.json


def _found(page: Page[Line] | Page[StoredIncident], items: list[Value]) -> Found[Value]:
    return Found(list(zip(page.keys, items, strict=True)), page.next is not None)
