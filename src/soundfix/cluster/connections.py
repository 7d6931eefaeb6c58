"""A node's HTTP port, and the bounds on its connections.

A connection needs no token, and takes one of the files that the archive and the log also need. So one that
sends no request is closed, and past a limit the one that has been idle longest makes room for a new one.
"""

import asyncio
import contextlib
import functools
import resource
import socket
import ssl
import time
import weakref
from collections import OrderedDict
from collections.abc import AsyncIterator, Callable

from aiohttp import web
from aiohttp.typedefs import Handler

from soundfix.cluster.front.lender import Lender
from soundfix.cluster.front.wire import open_connection

FIRST_REQUEST_S = 30.0
"""Long enough for a TLS handshake and a request's head on the worst link."""
MAX_IDLE = 8192
"""More than all the feed clients of a failed node, which come over at once."""
# Kept for all that is not a client, at least: this share of the process's limit, and this many.
_OWN_FILES_SHARE, _OWN_FILES = 8, 256
# Feeds never finish by themselves, so a stop waits for open requests only this long.
_SHUTDOWN_S = 0.5
# A busy node's turns of the loop are long, so it accepts this many in each. A new stream takes about 0.5 ms.
_ACCEPTS_PER_TURN = 8
_LOOK_EVERY_S = 1.0

FIRST_PROTOCOL = web.AppKey[Callable[[web.Server, Callable[[bool], None]], asyncio.Protocol]](
    "first_protocol"
)
"""If an application has one, it makes what each new connection meets before aiohttp.

It is given the maker of aiohttp's protocol, and a function to tell whether it has a request in hand.
"""
LENDER = web.AppKey("lender", Lender)
"""The port gives an application its own, if it has one."""
_ProtocolFor = Callable[[socket.socket], asyncio.Protocol]


def max_connections() -> int:
    """Return how many clients' connections this process has files for."""
    most_files, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    return most_files - max(most_files // _OWN_FILES_SHARE, min(_OWN_FILES, most_files // 2))


class Port:
    """A listening socket that outlives the applications on it, so that no client is refused in between."""

    def __init__(
        self, listener: socket.socket, tls: Callable[[], ssl.SSLContext] | None, lender: Lender | None = None
    ) -> None:
        """`tls` gives the context for each new connection that the `lender` does not take."""
        self._listener, self._tls, self._lender = listener, tls, lender
        self._max_open = max_connections()
        self._open: dict[int, socket.socket] = {}
        """By file descriptor, as are the next two. One that has closed stays until the next sweep."""
        self._idle = OrderedDict[int, None]()
        """Those with no request in hand, the longest idle first."""
        self._accepted_s: dict[int, float] = {}
        """Of those that have sent no request yet."""

    @contextlib.asynccontextmanager
    async def serving(self, app: web.Application) -> AsyncIterator[None]:
        """Give new connections to this application until the block ends."""
        app.middlewares.insert(0, self._note_request)
        if self._lender:
            app[LENDER] = self._lender
        runner = web.AppRunner(app, access_log=None, shutdown_timeout=_SHUTDOWN_S, handler_cancellation=True)
        await runner.setup()
        server, first = runner.server, app.get(FIRST_PROTOCOL)
        assert server is not None
        links = weakref.WeakSet[socket.socket]()

        def protocol_for(link: socket.socket) -> asyncio.Protocol:
            links.add(link)
            return (
                first(server, functools.partial(self._note_busy, link.fileno(), link)) if first else server()
            )

        loop, tasks = asyncio.get_running_loop(), set[asyncio.Task[None]]()
        sweeping = asyncio.create_task(self._keep_sweeping())
        try:
            with self._listener.dup() as listener:
                listener.setblocking(False)
                loop.add_reader(listener.fileno(), self._accept, listener, protocol_for, tasks)
                try:
                    yield
                finally:
                    loop.remove_reader(listener.fileno())
                    if tasks:
                        # One that is cancelled closes its connection under a request that may have come.
                        await asyncio.wait(tasks, timeout=_SHUTDOWN_S)
        finally:
            for task in (sweeping, *tasks):
                task.cancel()
            # The application closes only the connections that it has heard of, and the front may be late.
            for lent in self._lender.lent.values() if self._lender else ():
                lent.hang_up_if_unopened(links)
            await runner.cleanup()

    def _accept(
        self, listener: socket.socket, protocol_for: _ProtocolFor, tasks: set[asyncio.Task[None]]
    ) -> None:
        if len(self._open) >= self._max_open:
            self._sweep()
        for _ in range(_ACCEPTS_PER_TURN):
            try:
                link, _ = listener.accept()
            except OSError:
                return
            self._forget(number := link.fileno())
            if len(self._open) >= self._max_open or len(self._idle) >= MAX_IDLE:
                if not self._idle:
                    link.close()
                    continue
                self._hang_up(next(iter(self._idle)))
            self._open[number], self._idle[number], self._accepted_s[number] = link, None, time.monotonic()
            tasks.add(task := asyncio.create_task(self._connect(link, protocol_for)))
            task.add_done_callback(tasks.discard)

    async def _connect(self, link: socket.socket, protocol_for: _ProtocolFor) -> None:
        protocol = protocol_for(link)
        if not (self._lender and self._lender.lend(link, protocol)):
            await open_connection(link, lambda: protocol, self._tls)

    @web.middleware
    async def _note_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        own = request.get_extra_info("socket")
        link = self._open.get(number := -1 if own is None else own.fileno())
        self._note_busy(number, link, True)
        try:
            return await handler(request)
        finally:
            self._note_busy(number, link, False)

    def _note_busy(self, number: int, link: socket.socket | None, is_busy: bool) -> None:
        if is_busy:
            self._idle.pop(number, None)
            self._accepted_s.pop(number, None)
        elif link is not None and self._open.get(number) is link:
            self._idle[number] = None

    async def _keep_sweeping(self) -> None:
        while True:
            await asyncio.sleep(_LOOK_EVERY_S)
            self._sweep()

    def _sweep(self) -> None:
        for number in [number for number, link in self._open.items() if link.fileno() != number]:
            self._forget(number)
        before_s = time.monotonic() - FIRST_REQUEST_S
        for number in [number for number, accepted_s in self._accepted_s.items() if accepted_s < before_s]:
            self._hang_up(number)

    def _hang_up(self, number: int) -> None:
        """Whichever loop has the socket closes it on seeing its end, also during a TLS handshake."""
        with contextlib.suppress(OSError):
            self._open[number].shutdown(socket.SHUT_RDWR)
        self._forget(number)

    def _forget(self, number: int) -> None:
        for table in (self._open, self._idle, self._accepted_s):
            table.pop(number, None)
