"""The webhooks of LoRaWAN servers. 200 means durable; 202 only that this node holds it and keeps trying."""

import asyncio

import msgspec
from aiohttp import web

from soundfix.cluster.files.settings import RadioServer
from soundfix.connectors.uplinks import MAX_UPLINK_BYTES, Uplinks
from soundfix.web.calls import TOKEN, Calls, read_body, reply

# ChirpStack posts to its list of nodes in turn, so a node that cannot store must not keep it long.
_PATIENCE_S = 0.5

UPLINKS = web.AppKey("uplinks", Uplinks)
calls = Calls()


class UplinkReceipt(msgspec.Struct):
    """`accepted` counts the reports that are durable, repeats too. `held` means that they are not yet."""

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
    body = await read_body(request, MAX_UPLINK_BYTES)
    stored = request.app[UPLINKS].take(server, body, request[TOKEN].sender)
    await asyncio.wait([stored], timeout=_PATIENCE_S)
    return (
        reply(UplinkReceipt(stored.result(), False)) if stored.done() else reply(UplinkReceipt(0, True), 202)
    )
