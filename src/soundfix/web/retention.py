"""How long reports are kept, and how long the disk will last."""

from typing import Annotated

import msgspec
from aiohttp import web

from soundfix.store.archive.growth import Room
from soundfix.web.calls import CALLER, SERVICE, Calls, read_json, reply

_MOST_DAYS = 36_500  # A century is as good as no limit.


class RetentionLimit(msgspec.Struct, forbid_unknown_fields=True):
    """For how many whole days before today reports are kept. null keeps them for ever."""

    days: Annotated[int, msgspec.Meta(ge=1, le=_MOST_DAYS)] | None


class RetentionState(Room, kw_only=True):
    """The limit, what it has deleted, and the disk of the node that answers."""

    days: int | None
    deleted_before: float | None
    """Reports received before this time are deleted, and their events can no longer be corrected."""
    node: str


calls = Calls()


@calls.add("GET /v1/retention", "admin", gives=RetentionState)
async def get_retention(request: web.Request) -> web.Response:
    """Show how long reports are kept, and how long this node's disk will last."""
    service = request.app[SERVICE]
    await service.until_archived()
    retention = service.retention
    room, deleted_before = msgspec.structs.asdict(await retention.room()), retention.horizon.time_s or None
    return reply(
        RetentionState(**room, days=retention.days, deleted_before=deleted_before, node=service.name)
    )


@calls.add("PUT /v1/retention", "admin", takes=RetentionLimit, gives=RetentionState)
async def put_retention(request: web.Request) -> web.StreamResponse:
    """Set how long reports are kept. Older ones are deleted for good, beginning a minute or two later."""
    wish = await read_json(request, RetentionLimit)
    await request.app[SERVICE].retention.limit(wish.days, request[CALLER])
    return await get_retention(request)
