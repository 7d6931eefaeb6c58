"""The devices whose reports are refused or are of little use."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from typing import NoReturn

import msgspec
from aiohttp import hdrs, web
from aiohttp.typedefs import Handler

from soundfix.cluster.errors import Revoked, Unavailable
from soundfix.cluster.tasks import keep_running, running
from soundfix.connectors.device_faults import DeviceFault, DeviceFaults, site_device_faults
from soundfix.model.errors import DeviceError, InputError
from soundfix.store.ledger.senders import NOT_IN_FORCE
from soundfix.web.calls import SERVICE, TOKEN, Calls, reply

_SHARE_EVERY_S = 2.0
_DEVICE_PATHS = ("/v1/reports", "/v1/uplinks/")

FAULTS = web.AppKey("device_faults", DeviceFaults)
calls = Calls()


class FaultyDevices(msgspec.Struct):
    """Those of the last day, from every node."""

    faults: list[DeviceFault]


@calls.add("GET /v1/device-faults", "admin", gives=FaultyDevices)
async def get_device_faults(request: web.Request) -> web.Response:
    """List the devices whose reports are refused or are of little use, each with the cause."""
    return reply(FaultyDevices(site_device_faults(request.app[SERVICE])))


@web.middleware
async def noting_refusals(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Note a device whose whole request is refused for good. One with no token at all may be anybody."""
    try:
        return await handler(request)
    except Exception as error:
        is_upload = request.method != hdrs.METH_GET and request.path.startswith(_DEVICE_PATHS)
        if is_upload and hdrs.AUTHORIZATION in request.headers:
            sender = request[TOKEN].id if TOKEN in request else ""
            note_refusal(request.app[FAULTS], error, sender, request.remote)
        raise


def note_refusal(faults: DeviceFaults, error: Exception, sender: str, remote: str | None) -> None:
    """Note the error of a device's request, if sending it again cannot help."""
    if isinstance(error, InputError | Revoked | web.HTTPClientError):
        cause = error.text if isinstance(error, web.HTTPClientError) else str(error) or NOT_IN_FORCE
        faults.note(
            sender, error.array if isinstance(error, DeviceError) else None, f"{cause} (from {remote})"
        )


async def keep_sharing(app: web.Application) -> AsyncIterator[None]:
    """Put this node's list in the log whenever it has grown: for `cleanup_ctx`."""

    async def share() -> NoReturn:
        while True:
            await asyncio.sleep(_SHARE_EVERY_S)
            with contextlib.suppress(Unavailable):
                if app[SERVICE].ready:
                    await app[FAULTS].share(app[SERVICE])

    async with running(keep_running(share)):
        yield
