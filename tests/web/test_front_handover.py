"""A connection does not outlive the application that it was accepted for."""

import asyncio
import contextlib
import socket

import psutil
from aiohttp import web

from soundfix.cluster import children
from soundfix.cluster.connections import Port
from soundfix.cluster.front.lender import MODULE, Lender
from soundfix.cluster.tasks import running


async def until(condition):
    while not condition():
        await asyncio.sleep(0.01)


async def answer_after_the_application_has_stopped():
    (lender := Lender()).wanted.set()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        async with asyncio.timeout(60), running(lender.run()):
            await until(lambda: lender.is_up)
            (front,) = map(psutil.Process, children.pids(MODULE))
            async with Port(listener, None, lender).serving(web.Application()):
                front.suspend()
                lender.is_up = True
                reader, writer = await asyncio.open_connection(*listener.getsockname())
                await until(lambda: lender.lent)
            front.resume()
            with contextlib.closing(writer), contextlib.suppress(ConnectionError):
                writer.write(b"GET / HTTP/1.1\r\nHost: n\r\n\r\n")
                return await reader.readline()


def test_a_connection_that_the_front_opens_late_is_not_served_by_a_stopped_application():
    assert not asyncio.run(answer_after_the_application_has_stopped())
