"""`GET /v1/feed`: one client's stream, from its catching up to its end. The hub serves it while live."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from aiohttp import HttpVersion11, hdrs, web
from prometheus_client import Counter, Gauge

from soundfix.cluster.errors import CursorGone, Overloaded, Unavailable
from soundfix.cluster.service import Service
from soundfix.feed.packed.lines import NO_LINES, PackedLines
from soundfix.model.errors import InputError
from soundfix.web import params
from soundfix.web.archived_shares import Share, lines_past
from soundfix.web.calls import SERVICE, TOKEN, Calls, bearer, check_token
from soundfix.web.filters import EVERYTHING, FilterIndex
from soundfix.web.hub import BATCH_LINES, MIN_KEEPALIVE_S, Framing, Hub, Stream
from soundfix.web.line_events import location_events
from soundfix.web.pacing import while_client_reads
from soundfix.web.sections import own_sections, with_latitudes
from soundfix.web.written_lines import Piece

MAX_STREAMS = 5000
_MEDIA_TYPE = "text/event-stream"
_KEEPALIVE_S = 1.0
_MAX_KEEPALIVE_S = 60.0
_STEP_LINES = 20 * BATCH_LINES  # A client that is behind is read so many at once, and holds them packed.

HUB = web.AppKey("hub", Hub)
_DROPPED = web.AppKey("dropped", Counter)
calls = Calls()


async def run_hub(app: web.Application) -> AsyncIterator[None]:
    """Keep a hub for as long as the application runs."""
    service = app[SERVICE]
    hub = app[HUB] = Hub(service)
    clients = Gauge("soundfix_feed_clients", "Open feed streams", registry=service.registry)
    clients.set_function(hub.streams.__len__)
    oldest = Gauge(
        "soundfix_feed_oldest_stream_seconds",
        "How far behind this node has left a feed stream",
        registry=service.registry,
    )
    oldest.set_function(hub.oldest_stream_s)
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
    stream = Stream(request.protocol, bearer(request), request[TOKEN].role, wanted, framing)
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
        hub.wide.forget(stream)
    return response


async def _serve(request: web.Request, stream: Stream, service: Service, hub: Hub) -> None:
    hub.tell_regions(stream)
    stream.write(stream.framing.keepalive(stream.cursor), asyncio.get_running_loop().time())
    stream.has_begun, index = True, FilterIndex()
    index.add(stream.wanted)
    while not stream.ended and not stream.transport.is_closing():
        if stream.cursor == service.cursor:
            hub.go_live(stream)
            await stream.left.wait()
            await _drain(request, stream)
            continue
        stream.is_waiting = True
        lines, last = await _next_share(stream, service, hub, index)
        while lines := await _send(lines, last, stream, service, hub):
            await _drain(request, stream)
            stream.is_waiting = True
            await hub.catching_up.step()
        await _drain(request, stream)


async def _drain(request: web.Request, stream: Stream) -> None:
    stream.is_waiting = False
    if stream.transport.get_write_buffer_size():
        async with while_client_reads(stream.transport):
            await request.writer.drain()


async def _next_share(stream: Stream, service: Service, hub: Hub, index: FilterIndex) -> Share:
    """Return, in a step of its own, the next lines for a stream that is behind.

    Those in memory are read within that step, so that the stream can go live before the feed has grown.
    """
    if stream.cursor >= service.feed.forgotten or hub.written.has(stream.key, stream.cursor):
        await hub.catching_up.step()
        _send_written(stream, hub)
        if stream.ended or stream.is_full or hub.written.has(stream.key, stream.cursor):
            return Share(NO_LINES, stream.cursor)
    is_recent = stream.cursor >= service.feed.forgotten
    if stream.wanted == EVERYTHING:
        # Reads end at round numbers, so that clients make the same ones.
        lines = await service.lines_after(stream.cursor, _STEP_LINES - stream.cursor % _STEP_LINES)
        share = Share(lines.lines, lines.last_cursor if lines else service.cursor)
    elif is_recent:
        cursors = hub.boxes.near(stream.areas, stream.cursor, last := service.cursor, _STEP_LINES)
        if not len(cursors):
            return Share(NO_LINES, last)
        near = await service.feed.lines_at(cursors)
        own = near.lines.take(index.shares(near).get(stream.wanted, []))
        share = Share(own, last if len(cursors) < _STEP_LINES else near.last_cursor)
    else:
        share = await hub.archived.next(stream.wanted, stream.cursor)
    if share.lines and not is_recent:
        await hub.catching_up.step()
    return share


async def _send(lines: PackedLines, last: int, stream: Stream, service: Service, hub: Hub) -> PackedLines:
    """Send a stream as much of its share as it has room for, and return the rest."""
    _send_written(stream, hub)
    if stream.cursor > last:
        return NO_LINES
    lines = lines_past(lines, stream.cursor)
    if lines and stream.is_full:
        return lines
    # Restating more at once could leave the stream silent for longer than its client waits.
    for _ in range(1 if stream.own_sections else _STEP_LINES // BATCH_LINES):
        batch, lines = lines[:BATCH_LINES], lines[BATCH_LINES:]
        placed = await with_latitudes(service, batch.locations()) if stream.own_sections else ()
        hub.check_tokens()
        if stream.ended or stream.transport.is_closing():
            return NO_LINES
        hub.tell_regions(stream)
        cursors = batch.heads["cursor"].tolist()
        events = location_events(batch, service.feed.array_names, *stream.sight, placed) if batch else []
        piece = Piece(stream.cursor, cursors[-1] if lines else last, cursors, events)
        if not stream.own_sections:  # What such a stream is sent changes with the ties.
            hub.written.add(stream.key, piece)
        _write(stream, events, piece.last)
        if not lines or stream.is_full:
            break
    return lines


def _send_written(stream: Stream, hub: Hub) -> None:
    """Send a stream the next lines that others like it have been sent, as far as it has room."""
    hub.check_tokens()
    for _ in range(_STEP_LINES // BATCH_LINES):
        if stream.ended or stream.is_full or not hub.written.has(stream.key, stream.cursor):
            return
        hub.tell_regions(stream)
        _write(stream, *hub.written.after(stream.key, stream.cursor, BATCH_LINES))


def _write(stream: Stream, events: list[bytes], cursor: int) -> None:
    stream.cursor, now_s = cursor, asyncio.get_running_loop().time()
    if events:
        stream.write(b"".join(events), now_s)
    elif now_s - stream.wrote_s >= MIN_KEEPALIVE_S:
        stream.write(stream.framing.keepalive(cursor), now_s)


def _keepalive_of(request: web.Request) -> float:
    with contextlib.suppress(ValueError):
        keepalive_s = float(request.query.get("keepalive", _KEEPALIVE_S))
        if MIN_KEEPALIVE_S <= keepalive_s <= _MAX_KEEPALIVE_S:
            return keepalive_s
    raise InputError(f"`keepalive` must be from {MIN_KEEPALIVE_S} to {_MAX_KEEPALIVE_S:g} seconds")
