"""A sender shuts down its own side of the connection after a whole request, and waits for the answer."""

import asyncio
import socket

from soundfix.store.log.sqlite import SqliteLog
from soundfix.web.lean import _Connection
from tests.support.open_bugs import open_bug
from tests.support.web.lean_path import Link, line, request


@open_bug("the node closes a connection as soon as its input ends, though a request is still being served")
def test_a_sender_that_has_shut_down_its_own_side_is_answered(node, monkeypatch):
    """The log takes the report only after the node has seen the input end, as with any disk that is slow."""
    ended, append, eof_received = asyncio.Event(), SqliteLog.append, _Connection.eof_received

    async def append_once_ended(*arguments, **options):
        await ended.wait()
        return await append(*arguments, **options)

    monkeypatch.setattr(SqliteLog, "append", append_once_ended)
    monkeypatch.setattr(_Connection, "eof_received", lambda self: ended.set() or eof_received(self))
    with Link(node) as link:
        link.socket.sendall(request(line(1), headers="Connection: close\r\n"))
        link.socket.shutdown(socket.SHUT_WR)
        status_line = link.file.readline()
    assert status_line.startswith(b"HTTP/1.1 200")
