"""Many feed clients in one process, so cheap that their own waits do not show in what they time."""

import asyncio
import contextlib
import gc
import re
import time
from urllib.parse import urlencode, urlsplit

import numpy as np
import uvloop

_CURSORS = re.compile(rb"\nid: (\d+)\n")


class _Listener(asyncio.Protocol):
    def __init__(self, arrivals: list[tuple[bytes, float]]) -> None:
        self._arrivals = arrivals

    def data_received(self, data: bytes) -> None:
        now_s = time.time()
        self._arrivals += [(cursor, now_s) for cursor in _CURSORS.findall(data)]


def follow_crowd(urls: list[str], token: str, queries: list[dict], span_s: tuple[float, float]) -> tuple:
    """Keep a client for each query, on the nodes in turn. Return each delivery's cursor and time."""
    arrivals: list[tuple[bytes, float]] = []

    async def follow() -> None:
        await asyncio.sleep(span_s[0] - time.time())
        with contextlib.ExitStack() as links:
            for number, query in enumerate(queries):
                node = urlsplit(urls[number % len(urls)])
                link, _ = await asyncio.get_running_loop().create_connection(
                    lambda: _Listener(arrivals), node.hostname, node.port
                )
                links.callback(link.close)
                head = f"GET /v1/feed?{urlencode(query)} HTTP/1.1\r\nHost: {node.netloc}\r\n"
                link.write(f"{head}Authorization: Bearer {token}\r\n\r\n".encode())
            await asyncio.sleep(span_s[1] - time.time())

    gc.disable()
    uvloop.run(follow())
    return np.array([int(cursor) for cursor, _ in arrivals], np.int64), np.array([s for _, s in arrivals])
