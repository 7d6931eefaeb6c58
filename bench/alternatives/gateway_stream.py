"""A long-lived stream for each gateway, on aiohttp alone. The product has `web/lean.py` instead.

A gateway opens one WebSocket. Each message is a body of `POST /v1/reports`, and is answered in order with
that call's status and body. The token is judged at each message. `python -m bench.way_in stream` measures it,
and journal/cheap-requests.md says why it is not shipped.
"""

import aiohttp
import msgspec
from aiohttp import web

from soundfix.cluster.errors import Revoked
from soundfix.store.ledger.settings import hash_token
from soundfix.web import ingest
from soundfix.web.calls import SERVICE, answer_by, authorise, bearer, refusal_of

PATH = "/v1/reports/stream"


async def serve(request):
    await authorise(request, "device")
    service, take, digest = (
        request.app[SERVICE],
        request.app[ingest.ADMISSION].take,
        hash_token(bearer(request)),
    )
    socket = web.WebSocketResponse(compress=False, max_msg_size=ingest.MAX_BODY_BYTES)
    await socket.prepare(request)
    async for message in socket:
        if message.type != aiohttp.WSMsgType.BINARY:
            break
        try:
            if (token := service.token_with(digest)) is None:
                raise Revoked
            value, status = await answer_by(take, token.sender, message.data)
        except Exception as error:
            if (refusal := refusal_of(error)) is None:
                raise
            status, _, value = refusal
        await socket.send_bytes(msgspec.json.encode([status, value]))
    return socket


def install(app):
    app.router.add_get(PATH, serve)
