"""Tells a client that reads slowly from one that has stopped.

The event loop cannot: the kernel holds megabytes for a connection, and takes more only once a third of them
have gone, which on a slow link is many minutes. So progress is read from the kernel's own queue.
"""

import asyncio
import contextlib
import fcntl
import termios
from collections.abc import AsyncIterator

STALL_S = 180.0
"""A client that takes nothing for this long is dropped. Its own buffers ask for more only once half a
megabyte has been read from them, which takes 130 s at 4 kB/s."""
_LOOKS = 8  # in each STALL_S


@contextlib.asynccontextmanager
async def while_client_reads(transport: asyncio.Transport | None) -> AsyncIterator[None]:
    """Raise `TimeoutError` once the client has taken nothing for STALL_S."""
    loop = asyncio.get_running_loop()
    timer: asyncio.TimerHandle

    def look(before: int | None) -> None:
        nonlocal timer
        if (unsent := _unsent_bytes(transport)) != before and not timeout.expired():
            timeout.reschedule(loop.time() + STALL_S)
        timer = loop.call_later(STALL_S / _LOOKS, look, unsent)

    async with asyncio.timeout(STALL_S) as timeout:
        timer = loop.call_later(STALL_S / _LOOKS, look, None)
        try:
            yield
        finally:
            timer.cancel()


def _unsent_bytes(transport: asyncio.Transport | None) -> int:
    """Return how much has been written that the client's machine has not acknowledged."""
    if transport is None or transport.is_closing() or (link := transport.get_extra_info("socket")) is None:
        return 0
    queued = memoryview(fcntl.ioctl(link.fileno(), termios.TIOCOUTQ, bytes(4)))
    return transport.get_write_buffer_size() + queued.cast("i")[0]
