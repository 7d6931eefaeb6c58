"""What a viewer may ask: events, incidents, marks, regions and exports. None shows an array's place."""

import dataclasses
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from typing import Annotated, Any

import msgspec
from aiohttp import web

from soundfix.cluster.service import Service
from soundfix.formats.exports import EVENT_COLUMNS, FORMATS, INCIDENT_COLUMNS, Format, Row, flatten
from soundfix.model.errors import InputError
from soundfix.model.location import Location, RegionState
from soundfix.site.incidents import Incident
from soundfix.store.queries import Page, Query
from soundfix.store.settings import Mark, Verdict
from soundfix.web import params
from soundfix.web.calls import SERVICE, TOKEN, Calls, read_json, reply
from soundfix.web.downloads import download

# Few enough rows that writing them holds up the live feed for only a few milliseconds.
_EXPORT_PAGE = 50
_HISTORY = {
    **params.SPAN,
    **params.FILTER,
    **params.PAGING,
    "format": "`json` (the default) for one page; `geojson`, `gpx` or `csv` for a file of every page.",
}


class MarkedIncident(Incident, frozen=True, omit_defaults=True, kw_only=True):
    """An incident, with a ranger's word on it if there is one."""

    mark: Mark | None = None


class Events(msgspec.Struct):
    """One page. `next` is null on the last."""

    events: list[Location]
    next: str | None


class Incidents(msgspec.Struct):
    """One page. `next` is null on the last."""

    incidents: list[MarkedIncident]
    next: str | None


class Regions(msgspec.Struct):
    """Every region."""

    regions: list[RegionState]


class Marks(msgspec.Struct):
    """The newest mark of each marked incident."""

    marks: list[Mark]


class NewMark(msgspec.Struct, forbid_unknown_fields=True):
    """A ranger's word on an incident. It replaces any earlier one."""

    verdict: Verdict
    note: Annotated[str, msgspec.Meta(max_length=500)] = ""


calls = Calls()


@calls.add("GET /v1/events/{id}", "viewer", gives=Location)
async def get_event(request: web.Request) -> web.Response:
    """Get an event's newest revision."""
    line = await request.app[SERVICE].event(request.match_info["id"])
    if line is None:
        raise web.HTTPNotFound(text="there is no such event")
    return reply(msgspec.Raw(line.json_for(request[TOKEN].role)))


@calls.add("GET /v1/events", "viewer", gives=Events, query=_HISTORY)
async def get_events(request: web.Request) -> web.StreamResponse:
    """List events by their newest revision, without the retracted ones."""
    if _is_export(request):
        return await _export(request, "events", EVENT_COLUMNS, _event_rows)
    page = await request.app[SERVICE].events(params.history_query(request))
    events = [msgspec.Raw(line.json_for(request[TOKEN].role)) for line in page.items]
    return reply({"events": events, "next": page.next})


@calls.add("GET /v1/incidents/{id}", "viewer", gives=MarkedIncident)
async def get_incident(request: web.Request) -> web.Response:
    """Get an incident as it stands."""
    return reply((await _marked(request.app[SERVICE], [await _incident(request)]))[0])


@calls.add("GET /v1/incidents", "viewer", gives=Incidents, query=_HISTORY)
async def get_incidents(request: web.Request) -> web.StreamResponse:
    """List the incidents that have a matching event."""
    if _is_export(request):
        return await _export(request, "incidents", INCIDENT_COLUMNS, _incident_rows)
    service = request.app[SERVICE]
    page = await service.incidents(params.history_query(request))
    return reply(Incidents(await _marked(service, page.items), page.next))


@calls.add("PUT /v1/incidents/{id}/mark", "viewer", takes=NewMark, gives=Mark)
async def put_mark(request: web.Request) -> web.Response:
    """Mark an incident seen, confirmed or false. The mark is signed with the token's label."""
    mark, token = await read_json(request, NewMark), request[TOKEN]
    incident = await _incident(request)
    return reply(await request.app[SERVICE].set_mark(incident.incident, mark.verdict, mark.note, token.label))


@calls.add("GET /v1/marks", "viewer", gives=Marks, query={"since": "Only marks made from this time on."})
async def get_marks(request: web.Request) -> web.Response:
    """List marks."""
    since_s = params.span_of(request)[0] or 0.0
    marks = await request.app[SERVICE].marks()
    return reply(Marks([mark for mark in marks.values() if mark.time >= since_s]))


@calls.add("GET /v1/regions", "viewer", gives=Regions)
async def get_regions(request: web.Request) -> web.Response:
    """Get each region's state and its share of reachable arrays."""
    service = request.app[SERVICE]
    await service.barrier()
    return reply(Regions(service.regions))


async def _incident(request: web.Request) -> Incident:
    incident: Incident | None = await request.app[SERVICE].incident(request.match_info["id"])
    if incident is None:
        raise web.HTTPNotFound(text="there is no such incident")
    return incident


async def _marked(service: Service, incidents: Sequence[Incident]) -> list[MarkedIncident]:
    marks = await service.marks([incident.incident for incident in incidents])
    return [
        MarkedIncident(**msgspec.structs.asdict(incident), mark=marks.get(incident.incident))
        for incident in incidents
    ]


_Rows = Callable[[Service, Query], Awaitable[Page[Row]]]


async def _event_rows(service: Service, query: Query) -> Page[Row]:
    page = await service.events(query)
    return Page([flatten(line.location, EVENT_COLUMNS) for line in page.items], page.next)


async def _incident_rows(service: Service, query: Query) -> Page[Row]:
    page = await service.incidents(query)
    rows = []
    for incident in await _marked(service, page.items):
        words: dict[str, Any] = dataclasses.asdict(incident.mark) if incident.mark else {}
        rows.append(flatten(incident, INCIDENT_COLUMNS, verdict=words.get("verdict"), note=words.get("note")))
    return Page(rows, page.next)


def _is_export(request: web.Request) -> bool:
    return params.choice_of(request, "format", ("json", *FORMATS)) != "json"


async def _export(request: web.Request, name: str, columns: Sequence[str], rows: _Rows) -> web.StreamResponse:
    service, suffix = request.app[SERVICE], request.query["format"]
    query = dataclasses.replace(params.history_query(request), limit=_EXPORT_PAGE)
    if suffix == "gpx":
        await service.barrier()
        if not any(region.bbox for region in service.regions):
            raise InputError(
                "GPX needs latitude and longitude, and the map is not tied yet: add ties, or use CSV"
            )
    pieces = _pieces(FORMATS[suffix], columns, service, query, rows)
    return await download(request, pieces, FORMATS[suffix].media_type, f"{name}.{suffix}")


async def _pieces(
    form: Format, columns: Sequence[str], service: Service, query: Query, rows: _Rows
) -> AsyncIterator[bytes]:
    head, lead = form.head(columns), ""
    while True:
        page = await rows(service, query)
        items = lead + form.between.join(map(form.item, page.items)) if page.items else ""
        yield (head + items + ("" if page.next else form.tail)).encode()
        if page.next is None:
            return
        head, lead = "", form.between if items else lead
        query = dataclasses.replace(query, page=page.next)
