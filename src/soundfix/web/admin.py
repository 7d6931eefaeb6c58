"""What only an admin may do: see the arrays' places, and raw reports."""

import asyncio
from collections.abc import AsyncIterator, Container
from dataclasses import dataclass, field
from typing import Annotated

import msgspec
import numpy as np
from aiohttp import web

from soundfix.cluster.service import Service
from soundfix.model.errors import InputError
from soundfix.store.queries.areas import Area
from soundfix.store.queries.array_lines import in_pieces, known_arrays, stored_text
from soundfix.web import params
from soundfix.web.arrays import live_arrays, live_texts, newest_ties, within
from soundfix.web.calls import SERVICE, Calls, read_json, reply
from soundfix.web.downloads import download

_JSON_LINES = "application/x-ndjson"


class Overlay(msgspec.Struct, forbid_unknown_fields=True):
    """Points from outside the service, such as a survey, to draw over the map. They affect no result."""

    label: Annotated[str, msgspec.Meta(max_length=64)] = ""
    frame: str | None = None
    arrays: dict[str, tuple[float, float]] = {}
    """By name. Each point is x and y in the frame, or with no frame longitude and latitude."""
    sounds: list[tuple[float, float]] = []


@dataclass
class Shelf:
    """What this node keeps in memory for the operator's view."""

    overlay: Overlay = field(default_factory=Overlay)


SHELF = web.AppKey("shelf", Shelf)
calls = Calls()


@calls.add("GET /v1/reports", "admin", gives=_JSON_LINES, query=params.SPAN | params.AREA)
async def get_reports(request: web.Request) -> web.StreamResponse:
    """Download the stored reports by time of receipt, as lines that `soundfix replay` takes."""
    service, area = request.app[SERVICE], params.area_of(request)
    arrays = None if area is None else np.flatnonzero(area.arrays_in(await service.epochs.overview()))
    pieces = service.reports(*params.span_of(request), arrays)
    return await download(request, pieces, _JSON_LINES, "reports.jsonl")


_CALIBRATION_QUERY = {
    "epoch": "By default the one in force.",
    "live": "With `true`, every array's state as of now, and when it was last heard.",
    "tied": "With `true`, only the arrays that have a tie now.",
    **params.AREA,
}


@calls.add("GET /v1/calibration", "admin", gives=_JSON_LINES, query=_CALIBRATION_QUERY)
async def get_calibration(request: web.Request) -> web.StreamResponse:
    """Get one epoch, a line for each array. Epoch 0 has no lines, unless they are live."""
    service, number = request.app[SERVICE], params.count_of(request, "epoch")
    live = params.choice_of(request, "live", ("false", "true")) == "true"
    if live and number is not None:
        raise InputError("`live` is of the epoch in force, so leave `epoch` out")
    if number is not None and not await service.epochs.has(number):
        raise web.HTTPNotFound(text=f"there is no epoch {number}")
    area, is_tied = params.area_of(request), params.choice_of(request, "tied", ("false", "true")) == "true"
    only = await newest_ties(service) if is_tied else None
    pieces = _live_texts(service, area, only) if live else _stored_texts(service, number, area, only)
    return await download(request, pieces, _JSON_LINES, "calibration.jsonl")


async def _live_texts(
    service: Service, area: Area | None, only: Container[str] | None
) -> AsyncIterator[bytes]:
    arrays = await live_arrays(service)
    names = await asyncio.to_thread(lambda: [name for name in arrays.find() if only is None or name in only])
    async for text in live_texts(service, arrays, await within(service, area, arrays.overview, names)):
        yield text


async def _stored_texts(
    service: Service, epoch: int | None, area: Area | None, only: Container[str] | None
) -> AsyncIterator[bytes]:
    epoch = await service.epochs.in_force() if epoch is None else epoch
    names, arrays = service.roster.arrays.names, await service.epochs.read(known_arrays, epoch, area)
    if only is not None:
        arrays = await asyncio.to_thread(np.fromiter, (at for at in arrays if names[at] in only), np.int64)
    for rows in await service.epochs.read(in_pieces, epoch, arrays):
        own = arrays[rows]
        yield await service.epochs.read(stored_text, epoch, own, [names[array] for array in own.tolist()])


@calls.add("GET /v1/overlay", "admin", gives=Overlay)
async def get_overlay(request: web.Request) -> web.Response:
    """Get the points that this node draws over an admin's map."""
    return reply(request.app[SHELF].overlay)


@calls.add("PUT /v1/overlay", "admin", takes=Overlay)
async def put_overlay(request: web.Request) -> web.Response:
    """Replace those points. They stay in this node's memory only."""
    request.app[SHELF].overlay = await read_json(request, Overlay)
    return web.Response(status=204)
