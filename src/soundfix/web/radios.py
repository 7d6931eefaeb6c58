"""The webhooks of LoRaWAN servers. 200 means in the log; 202 on the disks of the nodes in reach."""

import asyncio
import functools

import msgspec
from aiohttp import web

from soundfix.cluster.errors import Overloaded, Unavailable
from soundfix.cluster.files.settings import RadioServer
from soundfix.cluster.serving.lanes import Respond, Upload
from soundfix.connectors.envelopes import MAX_UPLINK_BYTES
from soundfix.connectors.hold import Held, Hold
from soundfix.connectors.uplinks import Uplinks
from soundfix.model.errors import DeviceError
from soundfix.web.calls import TOKEN, Calls, Taker, answer_by, read_body, reply

# ChirpStack posts to its list of nodes in turn, so a node that cannot store must not keep it long.
_PATIENCE_S = 0.5

UPLINKS = web.AppKey("uplinks", Uplinks)
calls = Calls()


class UplinkReceipt(msgspec.Struct):
    """`accepted` counts the reports that the log has, repeats too. `held` means that it has none yet."""

    accepted: int
    held: bool


def _taker(server: RadioServer, app: web.Application) -> Taker:
    return functools.partial(_begin, app[UPLINKS], server)


_WEBHOOK = {
    "takes": "application/json",
    "gives": UplinkReceipt,
    "query": {"event": "The type of event, which ChirpStack adds. The body says as much."},
}


@calls.add("POST /v1/uplinks/chirpstack", "device", taker=functools.partial(_taker, "chirpstack"), **_WEBHOOK)
async def post_chirpstack(request: web.Request) -> web.Response:
    """Take an event of ChirpStack's HTTP integration. Any but an uplink on our port is ignored."""
    return await _take(request, "chirpstack")


@calls.add(
    "POST /v1/uplinks/things-stack", "device", taker=functools.partial(_taker, "things-stack"), **_WEBHOOK
)
async def post_things_stack(request: web.Request) -> web.Response:
    """Take a message of The Things Stack's webhook. Any but an uplink on our port is ignored."""
    return await _take(request, "things-stack")


async def _take(request: web.Request, server: RadioServer) -> web.Response:
    body = await read_body(request, MAX_UPLINK_BYTES)
    return reply(*await answer_by(_taker(server, request.app), request[TOKEN].sender, body))


def _begin(uplinks: Uplinks, server: RadioServer, upload: Upload) -> None:
    if (arrival := uplinks.read(server, upload.body, upload.sender)) is None:
        upload.respond(UplinkReceipt(0, False), 200)
        return
    try:
        _Waiter(uplinks.hold, uplinks.take(arrival, upload.sender), upload.respond)
    except Overloaded:
        uplinks.outcomes.labels("dropped").inc()
        raise


class _Waiter:
    """Answers for an uplink once it is settled, or after a while, once the disk has it or has failed."""

    __slots__ = ("_held", "_hold", "_respond", "_waiting")

    def __init__(self, hold: Hold, held: Held, respond: Respond) -> None:
        self._hold, self._held, self._respond = hold, held, respond
        self._waiting: asyncio.TimerHandle | asyncio.Task[None] | None
        self._waiting = asyncio.get_running_loop().call_later(_PATIENCE_S, self._lose_patience)
        held.on_settled += (self._answer,)

    def _lose_patience(self) -> None:
        self._waiting = asyncio.create_task(self._answer_when_safe())

    async def _answer_when_safe(self) -> None:
        await self._hold.until(lambda: self._hold.may_confirm(self._held) or self._hold.failure)
        self._answer()

    def _answer(self) -> None:
        if self._waiting is None:
            return
        self._waiting.cancel()
        held, self._waiting = self._held, None
        if held.refusal:
            self._respond(DeviceError(held.uplink.array, held.refusal), 400)
        elif not held.safe:
            self._respond(Unavailable(self._hold.failure), 503)
        elif not held.settled:
            self._respond(UplinkReceipt(0, True), 202)
        else:
            self._respond(UplinkReceipt(held.num_reports, False), 200)
