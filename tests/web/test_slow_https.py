"""An answer over HTTPS reaches a slow client whole, also if its connection is not kept."""

import asyncio
import socket

from aiohttp import web

from soundfix.cluster.connections import Port
from soundfix.cluster.files.tls import client_context, server_context
from soundfix.cluster.ports import listen
from tests.support.connectors.certificates import issue

BODY = b"x" * (20 << 20)


def test_the_end_of_an_answer_outlasts_the_usual_wait_for_a_close(tmp_path, monkeypatch):
    async def answer(request):
        return web.Response(body=BODY)

    def read(port):
        with client_context(tmp_path / "ca.pem").wrap_socket(
            socket.socket(), server_hostname="127.0.0.1"
        ) as link:
            link.connect(("127.0.0.1", port))
            link.sendall(b"GET / HTTP/1.0\r\n\r\n")
            return b"".join(iter(lambda: link.recv(256), b""))

    async def run():
        (app := web.Application()).router.add_get("/", answer)
        tls = server_context(tmp_path / "https.pem", tmp_path / "https.key")
        with listen("127.0.0.1", 0) as listener:
            async with Port(listener, lambda: tls).serving(app):
                return await asyncio.to_thread(read, listener.getsockname()[1])

    monkeypatch.setattr(asyncio.constants, "SSL_SHUTDOWN_TIMEOUT", 0.001)
    issue(tmp_path, "ca")
    issue(tmp_path, "https", "127.0.0.1")
    assert len(asyncio.run(run()).partition(b"\r\n\r\n")[2]) == len(BODY)
