"""What only an admin may do: see the arrays' places, and raw reports."""

import asyncio
from dataclasses import dataclass, field
from typing import Annotated

import msgspec
from aiohttp import web

from soundfix.model.errors import InputError
from soundfix.model.report import Roster
from soundfix.site.epochs.calibration_lines import calibration_lines
from soundfix.store.epochs import StoredEpoch
from soundfix.web import params
from soundfix.web.arrays import in_pieces, live_arrays
from soundfix.web.calls import SERVICE, Calls, read_json, reply
from soundfix.web.downloads import download

_JSON_LINES = "application/x-ndjson"

_encode_lines = msgspec.json.Encoder().encode_lines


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
    calibration: tuple[int, bytes] = (0, b"")
    """The epoch last asked for, and its lines."""


SHELF = web.AppKey("shelf", Shelf)
calls = Calls()


@calls.add("GET /v1/reports", "admin", gives=_JSON_LINES, query=params.SPAN)
async def get_reports(request: web.Request) -> web.StreamResponse:
    """Download the stored reports by time of receipt, as lines that `soundfix replay` takes."""
    pieces = request.app[SERVICE].reports(*params.span_of(request))
    return await download(request, pieces, _JSON_LINES, "reports.jsonl")


_CALIBRATION_QUERY = {
    "epoch": "By default the one in force.",
    "live": "With `true`, every array's state as of now, and when it was last heard.",
}


@calls.add("GET /v1/calibration", "admin", gives=_JSON_LINES, query=_CALIBRATION_QUERY)
async def get_calibration(request: web.Request) -> web.StreamResponse:
    """Get one epoch, a line for each array. Epoch 0 has no lines, unless they are live."""
    service, number = request.app[SERVICE], params.count_of(request, "epoch")
    live = params.choice_of(request, "live", ("false", "true")) == "true"
    if live and number is not None:
        raise InputError("`live` is of the epoch in force, so leave `epoch` out")
    if live:
        arrays = await live_arrays(service)
        pieces = in_pieces(arrays, await asyncio.to_thread(arrays.find))
        return await download(
            request, (_encode_lines(lines) async for lines in pieces), _JSON_LINES, "calibration.jsonl"
        )
    epoch = await service.calibration(number)
    if epoch is None:
        raise web.HTTPNotFound(text=f"there is no epoch {number}")
    shelved, body = request.app[SHELF].calibration
    if shelved != epoch.number:
        body = await asyncio.to_thread(_encode_epoch, epoch, service.roster)
        request.app[SHELF].calibration = epoch.number, body
    return web.Response(body=body, content_type=_JSON_LINES)


def _encode_epoch(epoch: StoredEpoch, roster: Roster) -> bytes:
    return _encode_lines(
        calibration_lines(epoch.number, epoch.published_s, epoch.calibration, roster, widened=epoch.widened)
    )


@calls.add("GET /v1/overlay", "admin", gives=Overlay)
async def get_overlay(request: web.Request) -> web.Response:
    """Get the points that this node draws over an admin's map."""
    return reply(request.app[SHELF].overlay)


@calls.add("PUT /v1/overlay", "admin", takes=Overlay)
async def put_overlay(request: web.Request) -> web.Response:
    """Replace those points. They stay in this node's memory only."""
    request.app[SHELF].overlay = await read_json(request, Overlay)
    return web.Response(status=204)
