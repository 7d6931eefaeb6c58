"""`GET /v1/arrays`: the arrays as they are now, found by name, state or area. Only an admin may ask."""

import asyncio
import heapq
import itertools
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from functools import partial
from typing import TypeVar

import msgspec
import numpy as np
from aiohttp import web

from soundfix.cluster.service import Service
from soundfix.districts.overview import Overview
from soundfix.formats.exports import ARRAY_COLUMNS, FORMATS, Format
from soundfix.model.arrays import Floats
from soundfix.model.calibration import NO_ROW, State
from soundfix.model.errors import InputError
from soundfix.model.tie import Tie, newest_by_array
from soundfix.site.epochs.calibration_lines import ArrayLine
from soundfix.site.epochs.live_lines import Chosen, LiveArrays, Present, may_have_moved
from soundfix.store.archive.reader import Archive
from soundfix.store.queries.areas import Area
from soundfix.store.queries.array_lines import in_pieces, live_lines, live_text
from soundfix.store.queries.types import MAX_PAGE
from soundfix.web import params
from soundfix.web.calls import SERVICE, Calls, reply
from soundfix.web.condition import silent_arrays
from soundfix.web.downloads import download

_STATES = tuple(state.name.lower() for state in State)
_QUERY = {
    "search": "Only names that contain this, in any case.",
    "state": f"Only these, separated by commas: {', '.join(_STATES)}.",
    "to_visit": "`true` for only those that are suspect, may have moved, have a low battery, or have a "
    "tie and have never reported, and those that are silent here or in `/v1/condition`.",
    "gateway": "Only the arrays of this gateway.",
    **params.AREA,
    "limit": params.PAGING["limit"],
    "page": params.PAGING["page"],
    "format": "`json` (the default) for one page; `geojson`, `gpx` or `csv` for a file of all that match.",
}

_Piece = TypeVar("_Piece")


class Arrays(msgspec.Struct):
    """One page, in order of name. `next` is null on the last."""

    arrays: list[ArrayLine]
    total: int
    """How many match, on all pages."""
    next: str | None


calls = Calls()


@calls.add("GET /v1/arrays", "admin", gives=Arrays, query=_QUERY)
async def get_arrays(request: web.Request) -> web.StreamResponse:
    """Find arrays, with their present states and places, and when each was last heard."""
    states, limit = params.choices_of(request, "state", _STATES), params.count_of(request, "limit")
    suffix = params.choice_of(request, "format", ("json", *FORMATS))
    if not 1 <= (limit := 100 if limit is None else limit) <= MAX_PAGE:
        raise InputError(f"`limit` must be from 1 to {MAX_PAGE}")
    service, query, wanted = request.app[SERVICE], request.query, [State[state.upper()] for state in states]
    arrays, area = await live_arrays(service), params.area_of(request)
    names = await asyncio.to_thread(arrays.find, query.get("search", ""), wanted, query.get("gateway"))
    if params.choice_of(request, "to_visit", ("false", "true")) == "true":
        names = await _to_visit(service, arrays, names)
    names = await within(service, area, arrays.overview, names)
    if suffix != "json":
        pieces = _export(FORMATS[suffix], live_texts(service, arrays, sorted(names), suffix))
        return await download(request, pieces, FORMATS[suffix].media_type, f"arrays.{suffix}")
    after = query.get("page", "")
    first = await asyncio.to_thread(heapq.nsmallest, limit + 1, (name for name in names if name > after))
    lines = [line async for piece in _in_pieces(service, arrays, first[:limit], live_lines) for line in piece]
    lines.sort(key=lambda line: line.array)
    return reply(Arrays(lines, len(names), first[limit - 1] if len(first) > limit else None))


async def _to_visit(service: Service, arrays: LiveArrays, names: list[str]) -> list[str]:
    chosen = set(await asyncio.to_thread(arrays.find, states=(State.SUSPECT, State.SILENT)))
    unsettled = await asyncio.to_thread(arrays.find, states=(State.CALIBRATING, State.UNCONFIRMED))
    async for lines in _in_pieces(service, arrays, unsettled, live_lines):
        chosen.update(line.array for line in lines if line.reason == "unheard" or may_have_moved(line))
    silent = silent_arrays(service, arrays.overview)
    for marked in (silent, arrays.now.heard["battery_low"]):
        chosen.update(itertools.compress(arrays.now.roster.arrays.names, marked.tolist()))
    return [name for name in names if name in chosen]


async def live_arrays(service: Service) -> LiveArrays:
    """Return the arrays as they are now, in a form that another thread may read."""
    overview, ties = await service.epochs.overview(), await newest_ties(service)
    heard = await service.batteries.rows()
    counted = ~service.census.absent()[: len(heard)]
    return await asyncio.to_thread(
        LiveArrays, overview, Present(service.roster, heard, counted, service.last_heard()[1], ties)
    )


async def newest_ties(service: Service) -> Mapping[str, Tie]:
    """Return each array's newest tie."""
    return await service.ties.digest(newest_by_array)


async def within(service: Service, area: Area | None, overview: Overview, names: list[str]) -> list[str]:
    """Return those of some arrays that are in an area. One with no place goes by its tie."""
    if area is None:
        return names
    roster, (tied, lon_lat) = service.roster.arrays, await service.ties.digest(_places_of)

    def choose() -> list[str]:
        inside = {roster.names[array] for array in np.flatnonzero(area.arrays_in(overview)).tolist()}
        frames = np.append(overview.arrays["frame"], NO_ROW)
        for row in np.flatnonzero(area.holds(*lon_lat.T)).tolist() if area.frame is None else ():
            if frames.take(roster.index.get(tied[row], len(frames)), mode="clip") == NO_ROW:
                inside.add(tied[row])
        return [name for name in names if name in inside]

    return await asyncio.to_thread(choose)


def _places_of(ties: Sequence[Tie]) -> tuple[list[str], Floats]:
    newest = newest_by_array(ties)
    return list(newest), np.fromiter(((tie.lon, tie.lat) for tie in newest.values()), (np.float64, 2))


def live_texts(
    service: Service, arrays: LiveArrays, names: list[str], suffix: str | None = None
) -> AsyncIterator[bytes]:
    """Yield the `live_text` of these arrays, a few at a time and district by district."""
    return _in_pieces(service, arrays, names, partial(live_text, suffix=suffix))


async def _in_pieces(
    service: Service, arrays: LiveArrays, names: list[str], work: Callable[[Archive, int, Chosen], _Piece]
) -> AsyncIterator[_Piece]:
    epoch, numbers = arrays.overview.number, await asyncio.to_thread(arrays.numbers_of, names)
    for rows in await service.epochs.read(in_pieces, epoch, numbers):
        yield await service.epochs.read(work, epoch, arrays.choose([names[row] for row in rows.tolist()]))


async def _export(form: Format, pieces: AsyncIterator[bytes]) -> AsyncIterator[bytes]:
    yield form.head(ARRAY_COLUMNS).encode()
    separator = b""
    async for items in pieces:
        yield separator + items
        separator = form.between.encode()
    yield form.tail.encode()
