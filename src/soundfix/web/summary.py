"""`GET /v1/summary`: the incidents of a span, counted."""

import asyncio
import dataclasses
from collections.abc import Collection

import msgspec
import numpy as np
from aiohttp import web

from soundfix.model.errors import InputError
from soundfix.store.queries.types import Query
from soundfix.web import params
from soundfix.web.calls import SERVICE, Calls, reply
from soundfix.web.history import BY_VERDICT, is_left_out, marked_incidents, page_size, shown_incidents
from soundfix.web.sections import LOCALE, own_sections, wanted_sections
from soundfix.web.tally import VERDICTS, Summary, Tally

_CELL_M = 500  # a few minutes' walk
_CELLS_M = range(50, 50_001)
_PAGE = 200  # counting so many holds up the live feed for only a few milliseconds
_QUERY = {
    **params.SEARCH,
    **BY_VERDICT,
    "cell_m": f"The side of a hot spot's square, in metres: {_CELL_M} by default.",
}

calls = Calls()


@calls.add("GET /v1/summary", "viewer", gives=Summary, query=_QUERY)
async def get_summary(request: web.Request) -> web.Response:
    """Count the incidents that history lists, by section, hour, kind and verdict, and find hot spots."""
    verdicts, cell_m = params.choices_of(request, "verdict", VERDICTS), params.count_of(request, "cell_m")
    if (cell_m := _CELL_M if cell_m is None else cell_m) not in _CELLS_M:
        raise InputError(f"`cell_m` must be from {_CELLS_M[0]} to {_CELLS_M[-1]}")
    locale, query = (
        request.app[LOCALE],
        dataclasses.replace(params.history_query(request), limit=page_size(request, _PAGE)),
    )
    sections = wanted_sections(request) or tuple(locale.sections.values())
    tally = Tally(locale, sections, (query.since_s, query.until_s), cell_m)
    if query.until_s is None:
        # Otherwise the count would go on for as long as a busy site keeps adding incidents.
        query = dataclasses.replace(query, until_s=request.app[SERVICE].now_s())
    count_page = _count_outlines if query.bbox is None else _count_incidents
    while page := await count_page(request, query, verdicts, tally):
        query = dataclasses.replace(query, page=page)
    summary = tally.summary()
    if own_sections(request):
        # A square of an untied map may be in another section.
        on_earth = [each for each in summary.hot_spots if not each.frame]
        summary = msgspec.structs.replace(summary, hot_spots=on_earth)
    return reply(summary)


async def _count_incidents(
    request: web.Request, query: Query, verdicts: Collection[str], tally: Tally
) -> str | None:
    page = await marked_incidents(verdicts, request, query)
    tally.add(page.items, [each.verdict or "none" for each in page.items])
    return page.next


async def _count_outlines(
    request: web.Request, query: Query, verdicts: Collection[str], tally: Tally
) -> str | None:
    """Only the incidents whose outlines leave a doubt are read."""
    service = request.app[SERVICE]
    outlines = await service.outlines(query)
    unwanted = [code for code, name in outlines.names.items() if is_left_out(query, name)]
    outlines = outlines._replace(rows=outlines.rows.compress(~np.isin(outlines.rows["kind"], unwanted)))
    doubtful = outlines.others
    if "none" in verdicts:
        doubtful += await asyncio.to_thread(tally.add_outlines, outlines, bool(wanted_sections(request)))
    doubtful.sort()
    for start in range(0, len(doubtful), _PAGE):
        incidents = await service.incidents_numbered(doubtful[start : start + _PAGE])
        shown = await shown_incidents(verdicts, request, incidents)
        tally.add(shown, [each.verdict or "none" for each in shown])
    return outlines.next
