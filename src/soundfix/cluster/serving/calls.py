"""Typed requests between a site's processes, and the table of those that a service answers.

A request may be answered more than once, by several replicas, so each must be harmless to repeat.
"""

import functools
from collections.abc import Awaitable, Callable
from typing import Any, ClassVar, Generic, Protocol, TypeVar, get_args

import msgspec

from soundfix.cluster.errors import Unavailable

Reply = TypeVar("Reply")
_Request = TypeVar("_Request", bound="Call[Any]")


class Call(msgspec.Struct, Generic[Reply], array_like=True):
    """A request, whose subclass names the type of its reply."""

    patience_s: ClassVar[float] = 0.15
    """After this long with no reply, the next replica is asked as well."""
    timeout_s: ClassVar[float] = 5.0
    needs_ready: ClassVar[bool] = True


class Network(Protocol):
    """The way to other processes."""

    async def ask(self, node: str, port: int | None, request: Call[Reply]) -> Reply:
        """Ask the process at a node's port, by default the node's own. Raises `Unavailable`."""


@functools.cache
def reply_decoder(kind: type) -> Callable[[Any], Any]:
    """Return what decodes the reply to a type of request."""
    (reply,) = get_args(vars(kind)["__orig_bases__"][0])
    return msgspec.msgpack.Decoder(reply).decode


class Calls:
    """What one service answers."""

    def __init__(self, is_ready: Callable[[], bool]) -> None:
        self._is_ready = is_ready
        self._kinds: dict[str, type[Call[Any]]] = {}
        self._handlers: dict[type, Callable[[Any], Awaitable[Any]]] = {}

    def add(self, kind: type[_Request], handler: Callable[[_Request], Awaitable[object]]) -> None:
        """Answer a type of request from now on. Its name must be its own."""
        assert kind.__name__ not in self._kinds
        self._kinds[kind.__name__], self._handlers[kind] = kind, handler

    def decode(self, name: str, body: msgspec.Raw) -> Call[Any]:
        """Return a request that has come from another process."""
        if name not in self._kinds:
            raise Unavailable(f"this node does not answer {name}")
        request: Call[Any] = msgspec.msgpack.decode(body, type=self._kinds[name])
        return request

    async def answer(self, request: Call[Reply]) -> Reply:
        """Raises `Unavailable` unless the service is ready."""
        if request.needs_ready and not self._is_ready():
            raise Unavailable("the replica is not ready")
        reply: Reply = await self._handlers[type(request)](request)
        return reply
