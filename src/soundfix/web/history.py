"""What a viewer may ask: events, incidents, marks, regions and exports. None shows an array's place."""

import asyncio
import contextlib
import dataclasses
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Sequence
from functools import partial
from typing import Annotated

import msgspec
from aiohttp import web

from soundfix.cluster.service import Service
from soundfix.cluster.serving.field_notes import Choice
from soundfix.connectors.sections import area_round, is_in_any
from soundfix.formats.exports import EVENT_COLUMNS, FORMATS, INCIDENT_COLUMNS, Format, flatten
from soundfix.model.errors import InputError
from soundfix.model.ids import number_of
from soundfix.model.kinds import kind_key
from soundfix.model.location import Location, RegionState
from soundfix.model.report import MAX_TIME_S
from soundfix.store.ledger.marks import Mark, Verdict, standing_mark, verdict_of
from soundfix.store.queries.types import MAX_PAGE, Line, Page, Query, StoredIncident
from soundfix.web import params
from soundfix.web.calls import CALLER, SERVICE, TOKEN, Calls, read_json, reply
from soundfix.web.downloads import download
from soundfix.web.sections import as_shown, is_shown, line_as_shown, own_sections, wanted_sections
from soundfix.web.tally import VERDICTS

# Few enough rows that writing them holds up the live feed for only a few milliseconds.
_EXPORT_PAGE = 50
_MARKED_PAGE = 200
_HISTORY = {
    **params.SEARCH,
    **params.PAGING,
    "format": "`json` (the default) for one page; `geojson`, `gpx` or `csv` for a file of every page.",
}
BY_VERDICT = {"verdict": f"Only these, separated by commas: {', '.join(VERDICTS)}. Pages may then be short."}


class MarkedIncident(StoredIncident, frozen=True, omit_defaults=True, kw_only=True):
    """An incident, with the rangers' words on it."""

    mark: Mark | None = None
    """The newest verdict among `marks` that covers all its sounds, or else the newest such `seen`."""
    verdict: Verdict | None = None
    """Its marks in a word. Unlike `mark`, a `confirmed` or a `seen` outlasts further sounds."""
    marks: list[Mark]
    """All of them, oldest first. One that names another incident was made before its sound moved to this."""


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
    """Those of each incident are oldest first."""

    marks: list[Mark]


class NewMark(msgspec.Struct, forbid_unknown_fields=True):
    """A ranger's word on an incident. It is added to the earlier ones."""

    verdict: Verdict
    note: Annotated[str, msgspec.Meta(max_length=500)] = ""
    cursor: Annotated[str, msgspec.Meta(pattern="^[0-9]{1,19}$")] | None = None
    """The incident's `cursor` as the ranger saw it, if that may be behind. Later sounds are not covered."""
    take_back: bool = False
    """With `seen`: it ends the `confirmed` or `false` that is in force."""
    ends: float | None = None
    """With `take_back`: the `time` of the verdict to end instead. Sending that again ends no other."""


class Restated(msgspec.Struct):
    """Whether history has changed without a line on the feed."""

    epoch: int
    """In force."""
    restated: bool


calls = Calls()


@calls.add("GET /v1/events/{id}", "viewer", gives=Location)
async def get_event(request: web.Request) -> web.Response:
    """Get an event's newest revision, placed by the best ties now known."""
    line = await request.app[SERVICE].event(request.match_info["id"])
    if line is None or not await is_shown(request, line.location):
        raise web.HTTPNotFound(text="there is no such event")
    return reply(msgspec.Raw(line_as_shown(request, line).json_for(request[TOKEN].role)))


@calls.add("GET /v1/events", "viewer", gives=Events, query=_HISTORY)
async def get_events(request: web.Request) -> web.StreamResponse:
    """List events by their newest revision, without the retracted ones."""
    if _is_export(request):
        return await _export(request, "events", EVENT_COLUMNS, partial(_event_rows, request))
    page = await _events(request, params.history_query(request))
    events = [msgspec.Raw(line.json_for(request[TOKEN].role)) for line in page.items]
    return reply({"events": events, "next": page.next})


@calls.add("GET /v1/incidents/{id}", "viewer", gives=MarkedIncident)
async def get_incident(request: web.Request) -> web.Response:
    """Get an incident as it stands."""
    return reply((await _marked(request.app[SERVICE], [await _incident(request)]))[0])


@calls.add("GET /v1/incidents", "viewer", gives=Incidents, query=_HISTORY | BY_VERDICT)
async def get_incidents(request: web.Request) -> web.StreamResponse:
    """List the incidents that have a matching event."""
    verdicts = params.choices_of(request, "verdict", VERDICTS)
    if _is_export(request):
        return await _export(
            request, "incidents", INCIDENT_COLUMNS, partial(marked_incidents, verdicts, request)
        )
    page = await marked_incidents(verdicts, request, params.history_query(request))
    return reply(Incidents(page.items, page.next))


@calls.add("PUT /v1/incidents/{id}/mark", "viewer", takes=NewMark, gives=Mark)
async def put_mark(request: web.Request) -> web.Response:
    """Mark an incident seen, confirmed or false. The mark is signed with the token's label."""
    service, wish = request.app[SERVICE], await read_json(request, NewMark)
    incident, by = await _incident(request), request[TOKEN].label
    cursor = min(int(incident.cursor), int(wish.cursor or incident.cursor))
    if wish.take_back and wish.verdict != "seen":
        raise InputError("`take_back` goes only with `seen`: another verdict replaces the last by itself")
    if wish.ends is not None and not wish.take_back:
        raise InputError("`ends` goes only with `take_back`")
    time_s, keeps_verdict = round(service.now_s(), 3), wish.verdict == "seen" and not wish.take_back
    mark = Mark(incident.incident, wish.verdict, wish.note, by, time_s, str(cursor), keeps_verdict)
    mark = msgspec.structs.replace(mark, ends=wish.ends, token=request[TOKEN].id)
    choice = _choice_of(request)
    earlier = (await service.marks.of([incident]))[0] if choice or wish.take_back else []
    inherited = [each for each in earlier if each.incident != incident.incident]
    return reply(await service.marks.add(mark, request[CALLER], choice, inherited))


@calls.add("GET /v1/marks", "viewer", gives=Marks, query={"since": "Only marks made from this time on."})
async def get_marks(request: web.Request) -> web.Response:
    """List marks."""
    service = request.app[SERVICE]
    marks = await service.marks.since(params.span_of(request)[0] or 0.0)
    if own_sections(request):
        incidents = _incidents_named(service, sorted({mark.incident for mark in marks}))
        shown = {each.incident async for each in incidents if await is_shown(request, each)}
        marks = [mark for mark in marks if mark.incident in shown]
    return reply(Marks(marks))


@calls.add(
    "GET /v1/restated",
    "viewer",
    gives=Restated,
    query={"epoch": "That of the caller's copy.", **params.AREA, "section": "Only this section's ground."},
)
async def get_restated(request: web.Request) -> web.Response:
    """Ask whether new ties or a new map have moved earlier positions since an epoch."""
    epoch = params.count_of(request, "epoch") or 0
    return reply(
        Restated(
            *await request.app[SERVICE].restated_since(
                epoch, params.area_of(request) or area_round(wanted_sections(request))
            )
        )
    )


@calls.add(
    "GET /v1/regions",
    "viewer",
    gives=Regions,
    query=params.AREA | {"section": "Only this section's regions."},
)
async def get_regions(request: web.Request) -> web.Response:
    """Get each region's state and its share of reachable arrays."""
    service = request.app[SERVICE]
    await service.barrier()
    wanted = params.feed_filter(request)
    if "section" not in request.query:
        wanted = wanted._replace(sections=())
    return reply(Regions(list(filter(wanted.covers, service.regions))))


def _choice_of(request: web.Request) -> Choice | None:
    if (made := request.headers.get("Marked-At")) is None:
        return None
    with contextlib.suppress(ValueError):
        made_s, shown_s, *own_s = map(float, [made, *request.headers.get("Marks-Known", made).split()])
        if all(0 <= each <= MAX_TIME_S for each in (made_s, shown_s, *own_s)):
            return Choice(shown_s, own_s)
    raise InputError("`Marked-At` and `Marks-Known` take times in seconds since 1970")


async def _incident(request: web.Request) -> StoredIncident:
    incident = await request.app[SERVICE].incident(request.match_info["id"])
    if incident is None or not await is_shown(request, incident):
        raise web.HTTPNotFound(text="there is no such incident")
    return as_shown(own_sections(request), incident)


async def _incidents_named(service: Service, names: Sequence[str]) -> AsyncIterator[StoredIncident]:
    """Yield those that the archive has. One read is made at a time, since all callers share its queue."""
    await service.until_archived()
    for start in range(0, len(names), _MARKED_PAGE):
        page = names[start : start + _MARKED_PAGE]
        standing = {each.incident: each for each in await service.incidents_numbered([*map(number_of, page)])}
        for name in page:
            if incident := standing.get(name) or await service.incident(name):
                yield incident


async def _marked(service: Service, incidents: Sequence[StoredIncident]) -> list[MarkedIncident]:
    marks = await service.marks.of(incidents)
    return [
        MarkedIncident(
            **msgspec.structs.asdict(incident),
            mark=standing_mark(own, incident),
            verdict=verdict_of(own, incident),
            marks=own,
        )
        for incident, own in zip(incidents, marks, strict=True)
    ]


async def _events(request: web.Request, query: Query) -> Page[Line]:
    sections, page = wanted_sections(request), await request.app[SERVICE].events(query)
    lines = [line_as_shown(request, line) for line in page.items if is_in_any(sections, line.location)]
    return Page(lines, page.next)


async def marked_incidents(
    verdicts: Collection[str], request: web.Request, query: Query
) -> Page[MarkedIncident]:
    """Return a page of the incidents that have these verdicts, and that the request may be shown."""
    page = await request.app[SERVICE].incidents(query)
    return Page(await shown_incidents(verdicts, request, page.items), page.next)


async def shown_incidents(
    verdicts: Collection[str], request: web.Request, incidents: Sequence[StoredIncident]
) -> list[MarkedIncident]:
    """Return the same of some incidents."""
    sections, query = wanted_sections(request), params.history_query(request)
    wanted = [each for each in incidents if is_in_any(sections, each) and not is_left_out(query, each.kind)]
    own = own_sections(request)
    marked = await _marked(request.app[SERVICE], [as_shown(own, each) for each in wanted])
    return [each for each in marked if (each.verdict or "none") in verdicts]


def is_left_out(query: Query, kind: str | None) -> bool:
    """Return whether an incident's own kind is unwanted, whatever some of its sounds were taken for."""
    return kind is not None and kind_key(kind) in query.except_kinds


_Rows = Callable[[Query], Awaitable[Page[Location] | Page[MarkedIncident]]]


async def _event_rows(request: web.Request, query: Query) -> Page[Location]:
    page = await _events(request, query)
    return Page([line.location for line in page.items], page.next)


def page_size(request: web.Request, usual: int) -> int:
    """Return how many items to read at once, for a whole answer. On a large site each page costs much."""
    return MAX_PAGE if request.app[SERVICE].epochs.is_cut else usual


def _is_export(request: web.Request) -> bool:
    return params.choice_of(request, "format", ("json", *FORMATS)) != "json"


async def _check_tied(service: Service) -> None:
    """A frame outlives its regions, which go when their arrays are retired."""
    await service.barrier()
    if any(region.bbox for region in service.regions):
        return
    if not any(frame.origin_lat_lon for frame in (await service.epochs.overview()).frames):
        raise InputError(
            "GPX needs latitude and longitude, and the map is not tied yet: add ties, or use CSV"
        )


async def _export(request: web.Request, name: str, columns: Sequence[str], rows: _Rows) -> web.StreamResponse:
    service, suffix = request.app[SERVICE], request.query["format"]
    query = dataclasses.replace(params.history_query(request), limit=page_size(request, _EXPORT_PAGE))
    if suffix == "gpx":
        await _check_tied(service)
    pieces = _pieces(FORMATS[suffix], columns, query, rows)
    return await download(request, pieces, FORMATS[suffix].media_type, f"{name}.{suffix}")


async def _pieces(form: Format, columns: Sequence[str], query: Query, rows: _Rows) -> AsyncIterator[bytes]:
    head, lead = form.head(columns), ""
    while True:
        page = await rows(query)
        texts = []
        for start in range(0, len(page.items), _EXPORT_PAGE):
            texts += [form.item(flatten(each, columns)) for each in page.items[start : start + _EXPORT_PAGE]]
            await asyncio.sleep(0)  # The live feed comes first.
        items = lead + form.between.join(texts) if texts else ""
        yield (head + items + ("" if page.next else form.tail)).encode()
        if page.next is None:
            return
        head, lead = "", form.between if items else lead
        query = dataclasses.replace(query, page=page.next)
