"""Looks up one server's name, on a thread of its own.

The event loop's look-ups share two threads, and a timeout does not take one off their queue. A silent name
server would therefore hold up every connection, also to servers whose names need no name server.
"""

import asyncio
import contextlib
import socket
import time
from collections.abc import AsyncIterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor

from aiohappyeyeballs import AddrInfoType, start_connection
from aiohttp.abc import AbstractResolver, ResolveResult

_PATIENCE_S = 0.5  # Once a look-up has taken this long, the addresses of the last good one are used.
_NEXT_ADDRESS_S = 0.25  # as RFC 8305 advises


class Resolver(AbstractResolver):
    """For one host and port. It has at most one look-up under way, which all callers share."""

    def __init__(self) -> None:
        self._thread = ThreadPoolExecutor(1, "resolver")
        self._looking: Future[None] | None = None
        self._began_s = 0.0
        self._found: Sequence[AddrInfoType] = ()
        self._known: list[ResolveResult] = []
        """The same addresses, as aiohttp wants them."""
        self._cause = ""
        self._failed_s: dict[str, float] = {}
        """By address: when a connection that it had taken last failed."""

    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_UNSPEC
    ) -> list[ResolveResult]:
        """Return the server's addresses. Raises `OSError` if none has ever been found."""
        if self._looking is None or self._looking.done():
            self._looking = self._thread.submit(self._look_up, host, port, family)
            self._began_s = time.monotonic()
        patience_s = max(self._began_s + _PATIENCE_S - time.monotonic(), 0.0) if self._known else None
        await asyncio.wait([asyncio.wrap_future(self._looking)], timeout=patience_s)
        if not self._known:
            raise socket.gaierror(socket.EAI_FAIL, self._cause)
        return self._known

    @contextlib.asynccontextmanager
    async def reach(self, host: str, port: int) -> AsyncIterator[socket.socket]:
        """Yield a socket, for a transport to own, to the first address that answers. Raises `OSError`.

        A machine can take connections while its server hangs. So if the block fails, or is given up, that
        address is the last to be tried next time.
        """
        await self.resolve(host, port)
        failed_s = {str(each[4][0]): self._failed_s.get(str(each[4][0]), 0.0) for each in self._found}
        addresses = sorted(self._found, key=lambda each: failed_s[str(each[4][0])])
        connected = await start_connection(addresses, happy_eyeballs_delay=_NEXT_ADDRESS_S)
        address = connected.getpeername()[0]
        try:
            yield connected
        except BaseException:
            self._failed_s = failed_s | {address: time.monotonic()}
            raise

    async def close(self) -> None:
        """The addresses are kept for the next connection."""

    def _look_up(self, host: str, port: int, family: socket.AddressFamily) -> None:
        try:
            self._found = found = socket.getaddrinfo(host, port, family, socket.SOCK_STREAM)
        except (OSError, UnicodeError) as error:
            self._cause = f"cannot look up {host}: {error}"
            return
        self._known = [
            ResolveResult(
                hostname=host,
                # This form keeps the interface of a link-local address.
                host=socket.getnameinfo(address, socket.NI_NUMERICHOST | socket.NI_NUMERICSERV)[0],
                port=port,
                family=each_family,
                proto=protocol,
                flags=socket.AI_NUMERICHOST | socket.AI_NUMERICSERV,
            )
            for each_family, _, protocol, _, address in found
        ]
