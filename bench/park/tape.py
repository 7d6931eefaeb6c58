"""A witness of a whole feed that is too fast to parse as it comes.

The bytes go to numbered reels as the node sent them, each piece after a line with the time it was seen.
"""

import asyncio
import contextlib
import itertools
import re
import time

from soundfix.client import ClientOptions

REEL_BYTES = 64 << 20  # one job's work when the reels are read
KEEPALIVE_S = 0.2
_CURSOR = re.compile(rb"(?:id:|: cursor) (\d+)")
_SEEN, _DATA = b": seen ", b"data: "


def reels(folder):
    return sorted(folder.glob("*.reel"))


async def witness(site, folder):
    folder.mkdir()
    async with site.client() as client, contextlib.aclosing(_pieces(client)) as pieces:
        for number in itertools.count():
            with (folder / f"{number:05d}.reel").open("wb") as reel:
                while reel.tell() < REEL_BYTES:
                    piece = await anext(pieces)
                    reel.write(b"%b%.6f\n%b\n\n" % (_SEEN, time.time(), piece))


async def _pieces(client):
    """Whole events. After a silence it asks again from its cursor, and the first node to answer serves."""
    silence_s, after = ClientOptions().silence_s, "0"
    while True:
        rest, query = b"", {"after": after, "keepalive": KEEPALIVE_S}
        with contextlib.suppress(OSError, StopAsyncIteration):
            async with contextlib.aclosing(client.download("/v1/feed", query)) as stream:
                patience_s = None  # the client has its own limits until a node answers
                while True:
                    async with asyncio.timeout(patience_s):
                        whole, _, rest = (rest + await anext(stream)).rpartition(b"\n\n")
                    patience_s = silence_s
                    after = _last_cursor(whole) or after
                    yield whole


def _last_cursor(events):
    while events:
        events, _, last = events.rpartition(b"\n\n")
        if found := _CURSOR.match(last):
            return found[1].decode()
    return None


def read(reel):
    """Yield each event's data, when it was seen, and if it is a location."""
    seen_s, head = 0.0, b""
    with reel.open("rb") as file:
        for line in file:
            if line.startswith(_DATA):
                yield line[len(_DATA) : -1], seen_s, head.startswith(b"id: ")
            elif line.startswith(_SEEN):
                seen_s = float(line[len(_SEEN) :])
            head = line
