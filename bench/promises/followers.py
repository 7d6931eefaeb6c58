"""Feed clients that keep a checksum and the time of every line, and fail over by cursor.

Each has a home node, and goes back to it when it is ready again, so that no node is left without clients.
"""

import asyncio
import contextlib
import socket
import statistics
import struct
import time
import zlib
from collections.abc import AsyncIterator, Callable
from multiprocessing.sharedctypes import Synchronized
from pathlib import Path

import aiohttp
import msgspec
import uvloop

from bench.promises.record import Follower, Stream
from bench.promises.site import Site

FAILURES = (aiohttp.ClientError, OSError, TimeoutError)
NOT_YET = 2**62
"""The last cursor, while the run goes on."""
# The documented pair for a client that must not wait: three missed keep-alives mean a paused node.
_KEEPALIVE_S, _SILENCE_S = 0.2, 0.6
_RETRY_S = 0.2
_HOME_EVERY_S = 3.0
_VISIT_S = 5.0  # of a client that is then away
_PROBE_S = 2
_pack_delivery = struct.Struct("qqd").pack


def open_session() -> aiohttp.ClientSession:
    connector = aiohttp.TCPConnector(limit=0, socket_factory=_probing_socket)
    session = aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout())
    # Or it would send a PUT again when its connection breaks, and the record would show one request for two.
    session._retry_connection = False
    return session


def _probing_socket(address: aiohttp.AddrInfoType) -> socket.socket:
    """A machine that loses power closes nothing, and only TCP's probes find that its end has gone.

    The kernel answers them for a paused or cut-off node, so a stream that such a node keeps open stays open.
    """
    link = socket.socket(*address[:3])
    link.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
        link.setsockopt(socket.IPPROTO_TCP, option, _PROBE_S)
    return link


async def is_ready(session: aiohttp.ClientSession, url: str) -> bool:
    try:
        async with asyncio.timeout(1), session.get(f"{url}/readyz") as answer:
            return answer.ok
    except FAILURES:
        return False


async def blocks_of(answer: aiohttp.ClientResponse) -> AsyncIterator[list[bytes]]:
    """Yield the whole Server-Sent Events of each read. One that the stream's end cuts short is dropped."""
    rest = b""
    async for chunk in answer.content.iter_any():
        *blocks, rest = (rest + chunk).split(b"\n\n")
        yield blocks


class Following:
    """`on_block` is told of each location and region event, with its time of arrival."""

    def __init__(
        self, follower: Follower, site: Site, on_block: Callable[[bytes, float], None] | None = None
    ) -> None:
        self._follower = follower
        self._site = site
        self._on_block = on_block
        self._cursor = 0
        self._opening_s = _SILENCE_S
        """How long a stream may take to open. That needs a write, so a slow log can take longer."""

    async def run(self, last_cursor: Synchronized, folder: Path) -> None:
        """Follow to the last cursor, or until that is made 0, and then write the record."""
        async with open_session() as session:
            following = asyncio.create_task(self._follow(session, last_cursor))
            while self._cursor < last_cursor.value and not following.done():
                await asyncio.sleep(_RETRY_S)
            following.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await following
        path = folder / f"clients/{self._follower.number}.msgpack"
        path.write_bytes(msgspec.msgpack.encode(self._follower))

    async def _follow(self, session: aiohttp.ClientSession, last_cursor: Synchronized) -> None:
        follower, node, num_refusals = self._follower, self._follower.home, 0
        while True:
            stream = Stream(node, time.time())
            follower.streams.append(stream)
            homecoming = asyncio.create_task(self._until_home_is_ready(session, node))
            try:
                with contextlib.suppress(*FAILURES):
                    await self._read(session, stream, homecoming.done)
                if follower.moves:
                    node = follower.home if homecoming.done() else self._site.after(node)
            finally:
                homecoming.cancel()
                stream.ended_s = time.time()
            back_s = stream.ended_s + follower.away_s * bool(stream.opened_s)
            while time.time() < back_s and last_cursor.value == NOT_YET:
                await asyncio.sleep(_RETRY_S)
            num_refusals = 0 if stream.opened_s else num_refusals + 1
            if stream.opened_s and stream.opened_s < stream.asked_s + _SILENCE_S:
                self._opening_s = _SILENCE_S
            if num_refusals >= (len(self._site.names) if follower.moves else 1):
                # The wait doubles only once most nodes in a whole round have been too slow.
                waits_s = [each.ended_s - each.asked_s for each in follower.streams[-num_refusals:]]
                self._opening_s *= 2 if statistics.median_low(waits_s) > 0.9 * self._opening_s else 1
                num_refusals = 0
                await asyncio.sleep(_RETRY_S)

    async def _until_home_is_ready(self, session: aiohttp.ClientSession, node: str) -> None:
        home = self._follower.home
        await asyncio.sleep(_HOME_EVERY_S)
        while node == home or not await is_ready(session, self._site.urls[home]):
            await asyncio.sleep(_HOME_EVERY_S)

    async def _read(self, session: aiohttp.ClientSession, stream: Stream, leave: Callable[[], bool]) -> None:
        follower, loop = self._follower, asyncio.get_running_loop()
        query, headers = {**follower.query, "keepalive": _KEEPALIVE_S}, self._site.bearer(follower.role)
        # Both ways of resuming get their turn.
        if len(follower.streams) % 2:
            query["after"] = self._cursor
        else:
            headers["Last-Event-ID"] = str(self._cursor)
        url, has_regions = f"{self._site.urls[stream.node]}/v1/feed", False
        async with (
            asyncio.timeout(self._opening_s if follower.moves else None) as silence,
            session.get(url, params=query, headers=headers) as answer,
        ):
            stream.status = answer.status
            if not answer.ok:
                return
            stream.opened_s, had_lines = time.time(), bool(follower.packed)
            async for blocks in blocks_of(answer):
                if follower.moves:
                    silence.reschedule(loop.time() + _SILENCE_S)
                if blocks and not has_regions:
                    has_regions = True
                    stream.regions_first = blocks[0].startswith(b"event: region") or not had_lines
                self._take(blocks)
                if leave() or (follower.away_s and time.time() > stream.opened_s + _VISIT_S):
                    return

    def _take(self, blocks: list[bytes]) -> None:
        now_s, packed = time.time(), self._follower.packed
        for block in blocks:
            if block.startswith(b"id: "):
                cursor, _, text = block[4:].partition(b"\ndata: ")
                self._cursor = int(cursor)
                packed += _pack_delivery(self._cursor, zlib.crc32(text), now_s)
            elif block.startswith(b": cursor "):
                self._cursor = int(block[9:])
                continue
            if self._on_block:
                self._on_block(block, now_s)


def follow_all(followers: list[Follower], site: Site, last_cursor: Synchronized, folder: Path) -> None:
    """The whole life of a process of clients."""

    async def follow() -> None:
        await asyncio.gather(*(Following(each, site).run(last_cursor, folder) for each in followers))

    uvloop.run(follow())
