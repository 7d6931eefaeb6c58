"""Answers that are too long to hold in memory."""

import asyncio
import socket
import struct
from collections.abc import AsyncIterator

from aiohttp import HttpVersion11, web

from soundfix.cluster.errors import Revoked, Unavailable
from soundfix.web.calls import check_token
from soundfix.web.pacing import while_client_reads


async def download(
    request: web.Request, pieces: AsyncIterator[bytes], media_type: str, filename: str
) -> web.StreamResponse:
    """Stream the pieces. A failure before the first gets its status.

    A later one breaks the connection, so that a part of a file cannot pass for the whole. So does the
    token's revocation.
    """
    first = await anext(pieces, b"")
    check_token(request)
    response = web.StreamResponse(headers={"Content-Disposition": f'attachment; filename="{filename}"'})
    response.content_type, response.charset = media_type, "utf-8"
    try:
        _reset_on_close(request, True)
        await response.prepare(request)
        await response.write(first)
        async for piece in pieces:
            check_token(request)
            async with while_client_reads(request.transport):
                await response.write(piece)
            await asyncio.sleep(0)  # The live feed comes first.
        if request.version < HttpVersion11 and request.transport is not None:
            request.transport.set_write_buffer_limits(1)
            async with while_client_reads(request.transport):
                await request.writer.drain()
        _reset_on_close(request, False)
    except (Revoked, Unavailable, ConnectionError, TimeoutError):
        if request.transport is not None:
            request.transport.abort()
    return response


def _reset_on_close(request: web.Request, reset: bool) -> None:
    """By HTTP/1.0 an orderly close ends the body, and the kernel makes one even for a node that is killed."""
    if request.transport is not None and not request.transport.is_closing():
        linger = struct.pack("ii", reset, 0)
        request.transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
