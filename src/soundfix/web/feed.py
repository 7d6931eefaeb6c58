"""`GET /v1/feed`: one client's stream, from its catching up to its end. The hub serves it while live."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from aiohttp import HttpVersion11, hdrs, web
from prometheus_client import Counter, Gauge

from soundfix.cluster.errors import CursorGone, Overloaded, Unavailable
from soundfix.cluster.service import Service
from soundfix.model.errors import InputError
from soundfix.store.feed.stretch import Stretch
from soundfix.web import params
from soundfix.web.calls import SERVICE, TOKEN, Calls, bearer, check_token
from soundfix.web.filters import FilterIndex
from soundfix.web.hub import BATCH_LINES, MIN_KEEPALIVE_S, Framing, Hub, Stream, location_events
from soundfix.web.pacing import while_client_reads
from soundfix.web.sections import own_sections, with_latitudes

MAX_STREAMS = 5000
_MEDIA_TYPE = "text/event-stream"
_KEEPALIVE_S = 1.0
_MAX_KEEPALIVE_S = 60.0
_MOST_BATCHES = 20  # in one read: about 2 MB, which a slow client then holds
_MOST_SENT_LINES = _MOST_BATCHES * BATCH_LINES
_FAR_PAGE_LINES = 16_384  # The archive takes 0.15 s for so many, and each client of a small area 0.4 ms.
_NEAR_PAGE_LINES = 1024  # The last page is never complete, so clients seldom share it.

HUB = web.AppKey("hub", Hub)
_DROPPED = web.AppKey("dropped", Counter)
calls = Calls()


async def run_hub(app: web.Application) -> AsyncIterator[None]:
    """Keep a hub for as long as the application runs."""
    service = app[SERVICE]
    hub = app[HUB] = Hub(service)
    clients = Gauge("soundfix_feed_clients", "Open feed streams", registry=service.registry)
    clients.set_function(hub.streams.__len__)
    app[_DROPPED] = Counter(
        "soundfix_feed_dropped", "Clients that stopped reading", registry=service.registry
    )
    unsubscribe = service.subscribe(hub)
    chores = asyncio.gather(hub.keep_alive(), hub.watch_tokens())
    yield
    unsubscribe()
    chores.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await chores


async def end_streams(app: web.Application) -> None:
    """Let the server stop without waiting for its clients."""
    app[HUB].cut_off()


@calls.add(
    "GET /v1/feed",
    "viewer",
    gives=_MEDIA_TYPE,
    query={
        "after": "Resume after this cursor; 0 is the start. The header Last-Event-ID overrides it.",
        **params.FILTER,
        "regions": "`all` (the default), or `near` for those with ground in the `bbox` or the sections.",
        "marks": "With `true`, an empty event named `marks` says that `/v1/marks` may have new ones.",
        "keepalive": f"Seconds of silence before a comment is sent: {MIN_KEEPALIVE_S} to 60; 1 by default.",
    },
)
async def feed(request: web.Request) -> web.StreamResponse:
    """Follow locations and the states of regions, as Server-Sent Events."""
    service, hub = request.app[SERVICE], request.app[HUB]
    wanted, standard = params.feed_filter(request), _MEDIA_TYPE in request.headers.get(hdrs.ACCEPT, "")
    framing = Framing(request.version >= HttpVersion11, _keepalive_of(request), standard)
    # A browser reconnects to the same URL, so its header is newer than the URL's `after`.
    after = request.headers.get("Last-Event-ID") or request.query.get("after")
    cursor = await service.resolve_cursor(after)
    if len(hub.streams) >= MAX_STREAMS:
        raise Overloaded(f"this node already has {MAX_STREAMS} feed clients")
    if not service.ready or request.transport is None:
        raise Unavailable("this node is not ready")
    check_token(request)
    stream = Stream(request.transport, bearer(request), request[TOKEN].role, wanted, framing)
    stream.cursor, stream.wants_marks = (
        cursor,
        params.choice_of(request, "marks", ("false", "true")) == "true",
    )
    stream.own_sections, stream.marks_revision = own_sections(request), service.marks.revision
    stream.wants_far_regions = params.choice_of(request, "regions", ("all", "near")) == "all"
    response = web.StreamResponse(headers={"Content-Type": _MEDIA_TYPE, "X-Accel-Buffering": "no"})
    response.force_close()
    hub.streams.add(stream)
    hub.joined.set()
    try:
        await response.prepare(request)
        if standard and after is None and cursor:
            # It ignores comments, so it learns its place with whichever event comes first.
            stream.write(b"id: %d\n" % cursor, asyncio.get_running_loop().time())
        await _serve(request, stream, service, hub)
    except TimeoutError:
        request.app[_DROPPED].inc()
        stream.transport.abort()
    except (ConnectionError, Unavailable, CursorGone):
        pass  # The stream ends, and the client learns the cause when it asks again.
    finally:
        hub.release(stream)
        hub.streams.remove(stream)
    return response


async def _serve(request: web.Request, stream: Stream, service: Service, hub: Hub) -> None:
    hub.tell_regions(stream)
    stream.write(stream.framing.keepalive(stream.cursor), asyncio.get_running_loop().time())
    index = FilterIndex()
    index.add(stream.wanted)
    while not stream.ended and not stream.transport.is_closing():
        if stream.cursor == service.cursor:
            hub.go_live(stream)
            await stream.left.wait()
        else:
            stream.is_waiting, is_of_area = True, stream.wanted.box or stream.wanted.sections
            await (_catch_up_by_area if is_of_area else _catch_up)(stream, service, hub, index)
            stream.is_waiting = False
        async with while_client_reads(stream.transport):
            await request.writer.drain()


async def _catch_up(stream: Stream, service: Service, hub: Hub, index: FilterIndex) -> None:
    """Send one read of past lines. Reads end at round numbers, so that clients make the same ones.

    Each is twice as long as the feed grew during the last, or the client of a busy site would never gain.
    """
    async with hub.catching_up.step():
        newest = service.cursor
        lines = await service.lines_after(
            stream.cursor, stream.batches * BATCH_LINES - stream.cursor % BATCH_LINES
        )
        stream.batches = min(1 + 2 * (service.cursor - newest) // BATCH_LINES, _MOST_BATCHES)
        await _send(lines, stream, service, hub, index)


async def _catch_up_by_area(stream: Stream, service: Service, hub: Hub, index: FilterIndex) -> None:
    """Send some past lines to a client that wants few of them.

    Reading the others is most of the cost, so all such clients read the same pages. One that is far behind
    asks for its page before its turn, together with all who need that page. One that is near reads on to
    the end within one turn.
    """
    is_far = service.cursor - stream.cursor > _FAR_PAGE_LINES
    page = await service.page_around(stream.cursor, _FAR_PAGE_LINES) if is_far else None
    async with hub.catching_up.step():
        num_sent = 0
        for _ in range(1 if page else 2 * _FAR_PAGE_LINES // _NEAR_PAGE_LINES):
            lines = page or await service.page_around(stream.cursor, _NEAR_PAGE_LINES)
            num_sent += await _send(lines, stream, service, hub, index)
            if stream.ended or stream.cursor == service.cursor or num_sent >= _MOST_SENT_LINES:
                break


async def _send(lines: Stretch, stream: Stream, service: Service, hub: Hub, index: FilterIndex) -> int:
    """Send a stream its share of those lines that follow its cursor, and return how many that was."""
    after, last = stream.cursor, lines.last_cursor if lines else service.cursor
    first = last + 1 - len(lines)
    rows = [row for row in index.shares(lines).get(stream.wanted, ()) if first + row > after]
    # Restating more at once could leave the stream silent for longer than its client waits.
    if len(rows) > (most := BATCH_LINES if stream.own_sections else _MOST_SENT_LINES):
        last, rows = first + rows[most - 1], rows[:most]
    published = lines.lines.take(rows).locations() if rows and stream.own_sections else ()
    placed = await with_latitudes(service, published)
    hub.check_tokens()
    if stream.ended:
        return 0
    hub.tell_regions(stream)
    stream.cursor = last
    events, now_s = (
        b"".join(location_events(lines, rows, *stream.sight, placed)) if rows else b"",
        asyncio.get_running_loop().time(),
    )
    if events or now_s - stream.wrote_s >= MIN_KEEPALIVE_S:
        stream.write(events or stream.framing.keepalive(stream.cursor), now_s)
    return len(rows)


def _keepalive_of(request: web.Request) -> float:
    with contextlib.suppress(ValueError):
        keepalive_s = float(request.query.get("keepalive", _KEEPALIVE_S))
        if MIN_KEEPALIVE_S <= keepalive_s <= _MAX_KEEPALIVE_S:
            return keepalive_s
    raise InputError(f"`keepalive` must be from {MIN_KEEPALIVE_S} to {_MAX_KEEPALIVE_S:g} seconds")
