"""A short way through HTTP for devices' small requests, which are nearly all that a busy node gets.

Every connection begins here. A request is served here if it is a plain POST of a short body, with a token
that this node knows, to a call that has a `taker`. It then needs no task, and none of aiohttp's objects.
At the first request of any other kind the connection goes to aiohttp, with all its unread bytes. So whatever
is unusual or wrong about a request's head is judged there, and both ways give the same answers.
"""

import asyncio
import contextlib
import email.utils
import functools
import logging
import re
import time
import weakref
from collections.abc import Callable, Iterable, Mapping
from http import HTTPStatus
from typing import NamedTuple, cast

import httptools
import msgspec
from aiohttp import hdrs, web
from aiohttp.typedefs import Handler

from soundfix.cluster.connections import FIRST_PROTOCOL, LENDER
from soundfix.cluster.errors import Revoked
from soundfix.cluster.front.lent import LentTransport
from soundfix.cluster.front.wire import PATIENCE_S, find_body
from soundfix.cluster.serving.lanes import Upload
from soundfix.store.ledger.senders import Sender
from soundfix.store.ledger.settings import hash_token
from soundfix.web.admission import REFUSAL_PACE
from soundfix.web.calls import (
    LAGGING_HEADERS,
    SERVICE,
    USUAL_HEADERS,
    Call,
    Taker,
    can_wait,
    refusal_of,
    secret_in,
)
from soundfix.web.devices import FAULTS, note_refusal
from soundfix.web.diverting import Diverter
from soundfix.web.ingest import is_all_stored, plain_receipt

MAX_BODY_BYTES = 64 << 10
_MAX_HEAD_BYTES = 2048
_MAX_HEADERS = 32
_OTHER_HEADERS = frozenset([b"transfer-encoding", b"content-encoding", b"expect", b"upgrade", b"origin"])
_START = b"POST /v1/"
_LENGTH = re.compile(rb"\r\ncontent-length: ([0-9]{1,6})\r\n", re.IGNORECASE)
# aiohttp cannot give a connection back, so it closes one after so many requests that belong here.
_REQUESTS_UNTIL_CLOSED = 50
# Nor can TLS be passed to a front process, so a connection that it could serve is closed after so many.
_REQUESTS_UNTIL_MOVED = 20
_SHUTDOWN_S = 0.5

_encode = msgspec.json.Encoder().encode
_logger = logging.getLogger(__name__)


class _Head(NamedTuple):
    """A request's head, but for its body's length. A device sends the same one again and again."""

    before_length: bytes
    after_length: bytes
    call: Call
    taker: Taker
    digest: str
    """Of its token's secret."""
    keeps_alive: bool
    is_backlog: bool


class _Fields:
    """What the parser finds in a head."""

    def __init__(self, head: bytes) -> None:
        self.target, self.keeps_alive, self.version = b"", False, ""
        self.headers: list[tuple[bytes, bytes]] = []
        self._parser = httptools.HttpRequestParser(self)
        try:
            self._parser.feed_data(head)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade):
            self.version = ""
        del self._parser

    def on_url(self, target: bytes) -> None:
        self.target += target

    def on_header(self, name: bytes, value: bytes) -> None:
        self.headers.append((name.lower(), value))

    def on_headers_complete(self) -> None:
        self.version, self.keeps_alive = self._parser.get_http_version(), self._parser.should_keep_alive()


class LeanPath:
    """Joins an application, which must be served by a `Port`."""

    def __init__(self, app: web.Application, calls: Iterable[Call]) -> None:
        self.service, self.faults, self.refusal_pace = app[SERVICE], app[FAULTS], app[REFUSAL_PACE]
        self.connections: set[_Connection] = set()
        self._routes = [(_targets_of(call), call, call.taker(app)) for call in calls if call.taker]
        self._num_missed = weakref.WeakKeyDictionary[object, int]()
        """By the task of each of aiohttp's connections: its requests that could have come this way."""
        app[FIRST_PROTOCOL] = self._connect
        app.middlewares.append(self._closing_now_and_then)
        app.on_startup.append(self._start)
        app.on_shutdown.append(self._close)
        self.diverter: Diverter | None = None

    async def _start(self, app: web.Application) -> None:
        if lender := app.get(LENDER):
            self.diverter = Diverter(lender, self.service, self._plain_answer)

    def _plain_answer(self, count: int) -> bytes:
        return self.response(200, b"", bytes(plain_receipt(count)))

    def response(self, status: int, extra: bytes, body: bytes) -> bytes:
        """Return all the bytes of an answer, given the lines of any further headers."""
        if self.service.lag.sheds_gateways:
            extra += _header_lines(LAGGING_HEADERS)
        start = _start_of_answer(status, int(time.time()))
        return b"%b%bContent-Length: %d\r\n\r\n%b" % (start, extra, len(body), body)

    def _connect(self, server: web.Server, tell_busy: Callable[[bool], None], /) -> asyncio.Protocol:
        if self.diverter:
            self.diverter.note_connection()
        return _Connection(self, server, tell_busy)

    def read_head(self, head: bytes) -> _Head | None:
        """Return a head, if its request may come this way."""
        fields, length = _Fields(head), _LENGTH.search(head)
        headers = dict(fields.headers)
        if fields.version != "1.1" or not length or not len(headers) == len(fields.headers) <= _MAX_HEADERS:
            return None
        secret = secret_in(headers.get(b"authorization", b"").decode("latin-1"))
        if secret is None or (route := self._route(fields.target, headers)) is None:
            return None
        before, after = head[: length.start(1)], head[length.end(1) :]
        is_backlog = can_wait(headers.get(b"priority", b"").decode("latin-1"))
        return _Head(before, after, *route, hash_token(secret), fields.keeps_alive, is_backlog)

    def _route(self, target: bytes, headers: Mapping[bytes, bytes]) -> tuple[Call, Taker] | None:
        if b"host" in headers and _OTHER_HEADERS.isdisjoint(headers):
            for targets, call, taker in self._routes:
                if targets.fullmatch(target):
                    return call, taker
        return None

    @web.middleware
    async def _closing_now_and_then(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        response = await handler(request)
        if request.method == "POST" and 0 < (request.content_length or 0) <= MAX_BODY_BYTES:
            headers = {name.lower(): value for name, value in request.raw_headers}
            if self._route(request.raw_path.encode(errors="replace"), headers):
                self._num_missed[request.task] = count = self._num_missed.get(request.task, 0) + 1
                if count >= _REQUESTS_UNTIL_CLOSED:
                    response.force_close()
        return response

    async def _close(self, _: web.Application) -> None:
        closed = [connection.close_when_idle() for connection in list(self.connections)]
        if closed:
            await asyncio.wait(closed, timeout=_SHUTDOWN_S)
        for connection in list(self.connections):
            connection.transport.abort()
        if self.diverter:
            self.diverter.close()


def _targets_of(call: Call) -> re.Pattern[bytes]:
    queries = "".join(rf"|\?{name}=\w*" for name in call.query)
    return re.compile(f"{re.escape(call.path)}({queries})".encode())


class _Connection(asyncio.Protocol):
    """Serves one request at a time. `tell_busy` hears when one begins and ends."""

    transport: asyncio.Transport

    def __init__(
        self,
        path: LeanPath,
        other_protocol: Callable[[], asyncio.Protocol],
        tell_busy: Callable[[bool], None],
    ) -> None:
        self._path, self._other_protocol, self._tell_busy = path, other_protocol, tell_busy
        self._service, self._loop = path.service, asyncio.get_running_loop()
        self._unread = b""
        self._head: _Head | None = None
        self._checked: int | None = None
        """How many changes of tokens there had been when the head's was last found in force."""
        self._sender = Sender()
        self._body_bytes = self._num_missed = 0
        self._is_busy = self._is_blocked = self._is_last = False
        self._timer: asyncio.TimerHandle | None = None
        self._ended = self._loop.create_future()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self._path.connections.add(self)

    def connection_lost(self, _: Exception | None) -> None:
        self._stop_timer()
        self._unread = b""
        self._path.connections.discard(self)
        if self._path.diverter and isinstance(self.transport, LentTransport):
            self._path.diverter.remove(self.transport.label)
        with contextlib.suppress(asyncio.InvalidStateError):
            self._ended.set_result(None)

    def data_received(self, data: bytes) -> None:
        self._unread += data
        if not (self._is_busy or self._is_blocked):
            self._read_request()
        elif len(self._unread) > MAX_BODY_BYTES:
            self.transport.pause_reading()

    def pause_writing(self) -> None:
        self._is_blocked = True

    def resume_writing(self) -> None:
        self._is_blocked = False
        self._loop.call_soon(self._go_on)

    def close_when_idle(self) -> asyncio.Future[None]:
        """Take no further request, and return what is done once the connection has ended."""
        self._is_last = True
        if not self._is_busy:
            self._close()
        return self._ended

    def _close(self) -> None:
        self.transport.close()
        self.connection_lost(None)

    def _go_on(self) -> None:
        """Turn to a request that came before the last was answered."""
        if self._unread and not (self._is_busy or self._is_blocked or self.transport.is_closing()):
            self.transport.resume_reading()
            self._read_request()

    def _read_request(self) -> None:
        if (span := self._find_body()) is None:
            data = self._unread
            if (size := data.find(b"\r\n\r\n", 0, _MAX_HEAD_BYTES)) < 0:
                may_fit = _START.startswith(data[: len(_START)]) and data.count(b"\n") == data.count(b"\r\n")
                return self._wait() if may_fit and len(data) < _MAX_HEAD_BYTES else self._hand_over()
            self._head = self._path.read_head(data[: size + 4]) if data.startswith(_START) else None
            span, self._checked = self._find_body(), None
        if span is None or (head := self._head) is None or not self._has_token():
            return self._hand_over()
        return self._wait() if len(self._unread) < span[1] else self._serve(head, *span)

    def _has_token(self) -> bool:
        """Return whether the head's token is in force, and may make its call."""
        if self._checked != (num_changes := self._service.num_token_changes) and (head := self._head):
            token = self._service.token_with(head.digest)
            if token is None or token.role not in (head.call.role, "admin"):
                return False
            self._checked, self._sender = num_changes, token.sender
        return True

    def _find_body(self) -> tuple[int, int] | None:
        """Return where the body begins and ends, if it is short, and the head is like the last."""
        span = (
            find_body(self._unread, head.before_length, head.after_length) if (head := self._head) else None
        )
        return span if span and span[1] - span[0] <= MAX_BODY_BYTES else None

    def _serve(self, head: _Head, start: int, stop: int) -> None:
        if self._timer is not None:
            self._stop_timer()
        body, self._unread, self._body_bytes = self._unread[start:stop], self._unread[stop:], stop - start
        self._is_busy, self._is_last = True, self._is_last or not head.keeps_alive
        self._tell_busy(True)
        try:
            head.taker(Upload(self._sender, body, self._respond, self.transport.is_closing, head.is_backlog))
        except Exception as error:
            self._respond(error, 0)

    def _respond(self, value: object, status: int) -> None:
        if not isinstance(value, Exception):
            if self._has_token():
                return self._accept(value, status)
            if is_all_stored(value):
                return self._answer(status, b"", _encode(value))
            value = Revoked()  # The token was revoked while the request was on its way.
        status, headers, failure = self._refusal(value)
        answer = status, _header_lines(headers), _encode(failure)
        if hdrs.RETRY_AFTER in headers and (delay_s := self._path.refusal_pace.delay_s(self._body_bytes)):
            self._loop.call_later(delay_s, self._answer, *answer)
        else:
            self._answer(*answer)
        return None

    def _accept(self, value: object, status: int) -> None:
        diverter, transport = self._path.diverter if isinstance(value, msgspec.Raw) else None, self.transport
        if diverter and not isinstance(transport, LentTransport) and diverter.count_request():
            self._num_missed += 1
            self._is_last |= self._num_missed >= _REQUESTS_UNTIL_MOVED
        self._answer(status, b"", _encode(value))
        is_free = not (self._unread or transport.is_closing())
        if diverter and isinstance(transport, LentTransport) and is_free and (head := self._head):
            diverter.add(transport.label, self._sender.name, self._note_use)
            transport.divert(head.before_length, head.after_length)

    def _note_use(self) -> None:
        self._tell_busy(True)
        self._tell_busy(self._is_busy)

    def _answer(self, status: int, extra: bytes, body: bytes) -> None:
        if self._is_last:
            extra += b"Connection: close\r\n"
        if not self.transport.is_closing():
            self.transport.write(self._path.response(status, extra, body))
        self._is_busy = False
        self._tell_busy(False)
        if self._is_last:
            self._close()
        elif self._unread:
            self._loop.call_soon(self._go_on)

    def _refusal(self, error: Exception) -> tuple[int, Mapping[str, str], object]:
        if (refusal := refusal_of(error)) is None:
            _logger.error("a request failed", exc_info=error)
            return 500, {}, {"error": HTTPStatus(500).phrase}
        remote, *_ = self.transport.get_extra_info("peername") or (None,)
        note_refusal(self._path.faults, error, self._sender.name, remote)
        return refusal

    def _wait(self) -> None:
        if self._timer is None:
            self._timer = self._loop.call_later(PATIENCE_S, self._hand_over)

    def _stop_timer(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None

    def _hand_over(self) -> None:
        unread = self._unread
        self.connection_lost(None)
        if not self.transport.is_closing():
            self.transport.set_protocol(protocol := self._other_protocol())
            protocol.connection_made(self.transport)
            protocol.data_received(unread)


@functools.lru_cache(16)
def _start_of_answer(status: int, second: int) -> bytes:
    headers = {"Content-Type": "application/json", "Date": email.utils.formatdate(second, usegmt=True)}
    return f"HTTP/1.1 {status} {HTTPStatus(status).phrase}\r\n".encode() + _header_lines(
        headers | USUAL_HEADERS
    )


def _header_lines(headers: Mapping[str, str]) -> bytes:
    return "".join(f"{name}: {value}\r\n" for name, value in headers.items()).encode()
