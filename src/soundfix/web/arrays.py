"""`GET /v1/arrays`: the arrays as they are now, found by name or by state. Only an admin may ask."""

import asyncio
import heapq
from collections.abc import AsyncIterator

import msgspec
from aiohttp import web

from soundfix.cluster.service import Service
from soundfix.formats.exports import ARRAY_COLUMNS, FORMATS, Format, flatten
from soundfix.model.calibration import State
from soundfix.model.errors import InputError
from soundfix.site.epochs.calibration_lines import ArrayLine
from soundfix.site.epochs.live_lines import LiveArrays, Present
from soundfix.store.queries import MAX_PAGE
from soundfix.web import params
from soundfix.web.calls import SERVICE, Calls, reply
from soundfix.web.downloads import download

_STATES = tuple(state.name.lower() for state in State)
_QUERY = {
    "search": "Only names that contain this, in any case.",
    "state": f"Only these, separated by commas: {', '.join(_STATES)}.",
    "gateway": "Only the arrays of this gateway.",
    "limit": params.PAGING["limit"],
    "page": params.PAGING["page"],
    "format": "`json` (the default) for one page; `geojson`, `gpx` or `csv` for a file of all that match.",
}
_PIECE_ARRAYS = 2000  # Their lines take under a tenth of a second, and a megabyte.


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
    arrays, query = await live_arrays(request.app[SERVICE]), request.query
    wanted = [State[state.upper()] for state in states]
    names = await asyncio.to_thread(arrays.find, query.get("search", ""), wanted, query.get("gateway"))
    if suffix != "json":
        pieces = _export(FORMATS[suffix], in_pieces(arrays, sorted(names)))
        return await download(request, pieces, FORMATS[suffix].media_type, f"arrays.{suffix}")
    return reply(await asyncio.to_thread(_page, arrays, names, query.get("page", ""), limit))


async def live_arrays(service: Service) -> LiveArrays:
    """Return the arrays as they are now, in a form that another thread may read."""
    epoch, ties = await service.calibration(), (await service.ties.in_force()).rows
    assert epoch is not None
    heard = service.heard.copy()
    counted = ~service.census.absent()[: len(heard)]
    now = Present(service.roster, heard, counted, service.last_heard()[1], ties)
    return await asyncio.to_thread(
        LiveArrays, epoch.number, epoch.published_s, epoch.calibration, now, widened=epoch.widened
    )


async def in_pieces(arrays: LiveArrays, names: list[str]) -> AsyncIterator[list[ArrayLine]]:
    """Yield the lines of these arrays, a few at a time."""
    for start in range(0, len(names), _PIECE_ARRAYS):
        yield await asyncio.to_thread(arrays.lines, names[start : start + _PIECE_ARRAYS])


def _page(arrays: LiveArrays, names: list[str], after: str, limit: int) -> Arrays:
    first = heapq.nsmallest(limit + 1, (name for name in names if name > after))
    return Arrays(arrays.lines(first[:limit]), len(names), first[limit - 1] if len(first) > limit else None)


async def _export(form: Format, pieces: AsyncIterator[list[ArrayLine]]) -> AsyncIterator[bytes]:
    def items(lines: list[ArrayLine]) -> str:
        return form.between.join(form.item(flatten(line, ARRAY_COLUMNS)) for line in lines)

    yield form.head(ARRAY_COLUMNS).encode()
    separator = ""
    async for lines in pieces:
        yield (separator + await asyncio.to_thread(items, lines)).encode()
        separator = form.between
    yield form.tail.encode()
