"""Tells a client that reads slowly from one that has stopped.

The event loop cannot: the kernel holds megabytes for a connection, and takes more only once a third of them
have gone. So progress is what the client's machine has acknowledged. That too stands still while the client
reads from its own buffers, but they cannot hold more than it has ever taken, which bounds the wait.
"""

import asyncio
import contextlib
import socket
import struct
from collections.abc import AsyncIterator

STALL_S = 1800.0
"""The longest that a client may take nothing. It is enough to read Linux's largest usual buffer, of 6 MB."""
_LEAST_STALL_S = 20.0  # a mobile link may pause for this long
_SLOWEST_BYTES_PER_S = 4000.0
_LOOK_EVERY_S = 2.0
_BYTES_ACKED = struct.Struct("120xQ")  # in Linux's tcp_info


@contextlib.asynccontextmanager
async def while_client_reads(transport: asyncio.Transport | None) -> AsyncIterator[None]:
    """Raise `TimeoutError` once the client has taken nothing for longer than the slowest reader would."""
    loop, gap_s = asyncio.get_running_loop(), min(_LOOK_EVERY_S, STALL_S / 4)
    timer: asyncio.TimerHandle

    def look(before: int | None) -> None:
        nonlocal timer
        if (taken := _taken_bytes(transport)) != before and not timeout.expired():
            timeout.reschedule(loop.time() + min(max(taken / _SLOWEST_BYTES_PER_S, _LEAST_STALL_S), STALL_S))
        timer = loop.call_later(gap_s, look, taken)

    async with asyncio.timeout(None) as timeout:
        timer = loop.call_later(gap_s, look, None)
        try:
            yield
        finally:
            timer.cancel()


def _taken_bytes(transport: asyncio.Transport | None) -> int:
    if transport is None or transport.is_closing() or (link := transport.get_extra_info("socket")) is None:
        return 0
    return int(
        _BYTES_ACKED.unpack(link.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _BYTES_ACKED.size))[0]
    )
