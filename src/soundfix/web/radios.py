"""The webhooks of LoRaWAN servers. 200 means in the log; 202 on this node's disk, while it keeps trying."""

import asyncio
import contextlib

import msgspec
from aiohttp import web

from soundfix.cluster.errors import Overloaded, Unavailable
from soundfix.cluster.files.settings import RadioServer
from soundfix.connectors.envelopes import MAX_UPLINK_BYTES
from soundfix.connectors.uplinks import Uplinks
from soundfix.formats.frames import count_reports
from soundfix.model.errors import DeviceError
from soundfix.web.calls import TOKEN, Calls, read_body, reply

# ChirpStack posts to its list of nodes in turn, so a node that cannot store must not keep it long.
_PATIENCE_S = 0.5

UPLINKS = web.AppKey("uplinks", Uplinks)
calls = Calls()


class UplinkReceipt(msgspec.Struct):
    """`accepted` counts the reports that the log has, repeats too. `held` means that only this node has."""

    accepted: int
    held: bool


_WEBHOOK = {
    "takes": "application/json",
    "gives": UplinkReceipt,
    "query": {"event": "The type of event, which ChirpStack adds. The body says as much."},
}


@calls.add("POST /v1/uplinks/chirpstack", "device", **_WEBHOOK)
async def post_chirpstack(request: web.Request) -> web.Response:
    """Take an event of ChirpStack's HTTP integration. Any but an uplink on our port is ignored."""
    return await _take(request, "chirpstack")


@calls.add("POST /v1/uplinks/things-stack", "device", **_WEBHOOK)
async def post_things_stack(request: web.Request) -> web.Response:
    """Take a message of The Things Stack's webhook. Any but an uplink on our port is ignored."""
    return await _take(request, "things-stack")


async def _take(request: web.Request, server: RadioServer) -> web.Response:
    uplinks, sender = request.app[UPLINKS], request[TOKEN].sender
    arrival = uplinks.read(server, await read_body(request, MAX_UPLINK_BYTES), sender)
    if arrival is None:
        return reply(UplinkReceipt(0, False))
    uplink = arrival.uplink
    try:
        held, hold = uplinks.take(arrival, sender), uplinks.hold
    except Overloaded:
        uplinks.outcomes.labels("dropped").inc()
        raise
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(_PATIENCE_S):
            await hold.until(lambda: held.settled)
    await hold.until(lambda: held.safe or hold.failure)
    if held.refusal:
        raise DeviceError(uplink.array, held.refusal)
    if not held.safe:
        raise Unavailable(hold.failure)
    if not held.settled:
        return reply(UplinkReceipt(0, True), 202)
    return reply(UplinkReceipt(count_reports(uplink.frame), False))
