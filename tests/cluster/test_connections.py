"""Connections that ask for nothing cannot use up a node's files."""

import asyncio
import contextlib
import socket
import ssl

import pytest
import uvloop
from aiohttp import ClientSession, web

from soundfix.cluster import connections
from soundfix.cluster.connections import Port
from soundfix.cluster.files.keys import tls_context
from soundfix.cluster.ports import listen
from tests.support.connectors.tools import loopback_identity

DEADLINE_S = 60


def run(test, tls=None):
    """Give the test a function that connects, and sends a request if it is given a path."""

    async def answer(request):
        response = web.StreamResponse()
        if request.path == "/feed":
            await response.prepare(request)
            await asyncio.Event().wait()
        return web.Response()

    async def main():
        app = web.Application()
        app.router.add_get("/{path:.*}", answer)
        with listen("127.0.0.1", 0) as listener, contextlib.ExitStack() as clients:

            async def connect(path=None):
                reader, writer = await asyncio.open_connection(*listener.getsockname())
                clients.callback(writer.close)
                assert path is None or await is_served((reader, writer), path)
                return reader, writer

            async with asyncio.timeout(DEADLINE_S), Port(listener, tls and (lambda: tls)).serving(app):
                await test(connect)

    uvloop.run(main())


async def is_served(client, path="/"):
    reader, writer = client
    with contextlib.suppress(ConnectionError, asyncio.IncompleteReadError):
        writer.write(f"GET {path} HTTP/1.1\r\nHost: node\r\n\r\n".encode())
        return b" 200 " in await reader.readuntil(b"\r\n\r\n")
    return False


@pytest.mark.parametrize("tls", [None, ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)], ids=["http", "https"])
def test_a_connection_that_sends_no_request_is_closed(monkeypatch, tls):
    monkeypatch.setattr(connections, "_LOOK_EVERY_S", 0.01)

    async def test(connect):
        used = None if tls else await connect("/")
        monkeypatch.setattr(connections, "FIRST_REQUEST_S", 0.05)
        silent, _ = await connect()
        assert await silent.read() == b""
        assert used is None or await is_served(used)

    run(test, tls)


def test_at_the_limit_the_longest_idle_make_room_and_no_feed_is_cut(monkeypatch):
    monkeypatch.setattr(connections, "max_connections", lambda: 4)
    monkeypatch.setattr(connections, "FIRST_REQUEST_S", 10 * DEADLINE_S)

    async def test(connect):
        feeds = [await connect("/feed") for _ in range(2)]
        idle = [await connect(path) for path in ("/", None, None, None)]
        feeds += [await connect("/feed") for _ in range(2)]
        assert [await reader.read() for reader, _ in idle] == [b""] * 4
        assert not await is_served(await connect())
        assert not any(reader.at_eof() for reader, _ in feeds)
        feeds[0][1].close()
        while not await is_served(await connect()):
            pass

    run(test)


def test_little_waits_for_a_slow_client_over_https(tmp_path):
    own = loopback_identity(tmp_path)

    async def limit(request):
        return web.Response(text=str(request.transport.get_write_buffer_limits()[1]))

    async def main():
        app = web.Application()
        app.router.add_get("/", limit)
        with listen("127.0.0.1", 0) as listener:
            url = "https://{}:{}/".format(*listener.getsockname())
            async with (
                Port(listener, lambda: tls_context(own, ssl.Purpose.CLIENT_AUTH)).serving(app),
                ClientSession() as session,
                session.get(url, ssl=tls_context(own, ssl.Purpose.SERVER_AUTH)) as answer,
            ):
                return int(await answer.text())

    assert uvloop.run(main()) <= 128 << 10


@pytest.mark.parametrize("num_turns", range(1, 6))
def test_a_request_that_comes_as_the_application_changes_leaves_no_traceback(caplog, num_turns):
    async def answer(_):
        return web.Response()

    async def main():
        app = web.Application()
        app.router.add_get("/", answer)
        with listen("127.0.0.1", 0) as listener, contextlib.ExitStack() as clients:
            async with Port(listener, None).serving(app):
                for _ in range(num_turns):
                    client = clients.enter_context(socket.create_connection(listener.getsockname()))
                    client.sendall(b"GET / HTTP/1.1\r\nHost: node\r\n\r\n")
                    await asyncio.sleep(0)

    uvloop.run(main())
    assert not caplog.records
