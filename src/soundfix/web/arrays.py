"""`GET /v1/arrays`: the arrays as they are now, found by name or by state. Only an admin may ask."""

import asyncio
from collections.abc import Collection

import msgspec
import numpy as np
from aiohttp import web

from soundfix.formats.exports import ARRAY_COLUMNS, FORMATS, Format, flatten
from soundfix.model.calibration import State
from soundfix.model.errors import InputError
from soundfix.site.epochs.calibration_lines import ArrayLine
from soundfix.site.epochs.live_lines import Present, live_lines
from soundfix.store.epochs import StoredEpoch
from soundfix.store.queries import MAX_PAGE
from soundfix.web import params
from soundfix.web.admin import encoded_lines, present
from soundfix.web.calls import SERVICE, Calls, reply

_STATES = tuple(state.name.lower() for state in State)
_QUERY = {
    "search": "Only names that contain this, in any case.",
    "state": f"Only these, separated by commas: {', '.join(_STATES)}.",
    "limit": params.PAGING["limit"],
    "page": params.PAGING["page"],
    "format": "`json` (the default) for one page; `geojson`, `gpx` or `csv` for a file of all that match.",
}

_decode = msgspec.json.Decoder(ArrayLine).decode


class Arrays(msgspec.Struct):
    """One page, in order of name. `next` is null on the last."""

    arrays: list[ArrayLine]
    total: int
    """How many match, on all pages."""
    next: str | None


calls = Calls()


@calls.add("GET /v1/arrays", "admin", gives=Arrays, query=_QUERY)
async def get_arrays(request: web.Request) -> web.Response:
    """Find arrays, with their present states and places, and when each was last heard."""
    states, limit = params.choices_of(request, "state", _STATES), params.count_of(request, "limit")
    suffix = params.choice_of(request, "format", ("json", *FORMATS))
    if not 1 <= (limit := 100 if limit is None else limit) <= MAX_PAGE:
        raise InputError(f"`limit` must be from 1 to {MAX_PAGE}")
    epoch = await request.app[SERVICE].calibration()
    assert epoch is not None
    encoded, search = await encoded_lines(request.app, epoch), request.query.get("search", "")
    now = await present(request.app[SERVICE])
    lines = await asyncio.to_thread(_find, epoch, encoded, now, search, states)
    if suffix != "json":
        body = await asyncio.to_thread(_export, FORMATS[suffix], lines)
        headers = {"Content-Disposition": f'attachment; filename="arrays.{suffix}"'}
        return web.Response(body=body, content_type=FORMATS[suffix].media_type, headers=headers)
    rest = [line for line in lines if line.array > request.query.get("page", "")]
    return reply(Arrays(rest[:limit], len(lines), rest[limit - 1].array if len(rest) > limit else None))


def _find(
    epoch: StoredEpoch, encoded: dict[str, bytes], now: Present, search: str, states: Collection[str]
) -> list[ArrayLine]:
    wanted, names = search.strip().casefold(), now.names[: len(now.counted)]
    counted = now.counted & np.array([wanted in name.casefold() for name in names], np.bool_)
    known = (encoded.get(names[array]) for array in np.flatnonzero(counted).tolist())
    lines = [_decode(line) for line in known if line]
    ties = [tie for tie in now.ties if wanted in tie.array.casefold()]
    lines = live_lines(epoch.number, epoch.published_s, lines, now._replace(counted=counted, ties=ties))
    return sorted((line for line in lines if line.state in states), key=lambda line: line.array)


def _export(form: Format, lines: list[ArrayLine]) -> bytes:
    items = form.between.join(form.item(flatten(line, ARRAY_COLUMNS)) for line in lines)
    return (form.head(ARRAY_COLUMNS) + items + form.tail).encode()
