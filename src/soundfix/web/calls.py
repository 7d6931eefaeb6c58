"""What every call shares: its declaration, its guard, and the shape of its errors.

A call is declared once. The router, the check of its token and the OpenAPI document all come from that
declaration, so no call can be served unguarded or undocumented.
"""

import asyncio
import contextlib
import gzip
import io
import re
import zlib
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass, field
from typing import Any, TypeVar

import msgspec
from aiohttp import hdrs, web
from aiohttp.typedefs import Handler

from soundfix.cluster.errors import (
    RETRY_AFTER_S,
    Conflict,
    CursorGone,
    Expired,
    Overloaded,
    Overrules,
    Revoked,
    Unavailable,
)
from soundfix.cluster.service import Service
from soundfix.cluster.serving.lanes import Upload
from soundfix.cluster.serving.writes import Caller
from soundfix.model.errors import InputError
from soundfix.store.ledger.marks import Mark
from soundfix.store.ledger.senders import NOT_IN_FORCE, Sender
from soundfix.store.ledger.settings import Role, Token

SERVICE = web.AppKey("service", Service)
TOKEN = web.RequestKey("token", Token)
CALLER = web.RequestKey("caller", Caller)
IS_JUDGED = web.RequestKey("is_judged", bool)
"""Whether the ledger has judged a request's token, as it made the request's change."""
"""Of a viewer's or an admin's request that changes something."""
_BODY = web.RequestKey("body", bytes)

IDEMPOTENCY_KEY = "Idempotency-Key"
# A new token's secret follows from its request's key, so a key must be too long to guess.
_KEY_LENGTHS = range(16, 256)
# A call that also answers on a node that is cut off waits this long for the others' revocations.
_CATCH_UP_S = 1.0
MAX_SMALL_BODY_BYTES = 1 << 20
# Long enough for the largest body at 1 Mbit/s.
_BODY_TIMEOUT_S = 90.0
_REPEATABLE = (
    "kind",
    "section",
)
_LOW_PRIORITY = re.compile(r"\bu=[4-7]\b")  # In RFC 9218 the usual urgency is 3, and the lowest 7.
_CUT_SHORT = "the body is cut short or wrongly encoded"

USUAL_HEADERS = {"X-Content-Type-Options": "nosniff", "Cache-Control": "no-store"}
LAGGING_HEADERS = {"Soundfix-Lagging": "true"}
"""Every answer has these too, while callers that know another node should use that."""
"""Of every answer. A file's may be cached."""


Taker = Callable[[Upload], None]
"""Begins on a device's request, with no task."""

_Body = TypeVar("_Body")


class Failure(msgspec.Struct, omit_defaults=True):
    """The body of every refusal."""

    error: str
    mark: Mark | None = None
    """The verdict that a refused mark would have overruled."""


@dataclass(frozen=True, slots=True)
class Call:
    """One method on one path. `takes` and `gives` are each a type, sent as JSON, or a media type."""

    method: str
    path: str
    role: Role | None
    handler: Handler
    takes: Any = None
    gives: Any = None
    query: Mapping[str, str] = field(default_factory=dict)
    """The meaning of each query parameter."""
    max_body_bytes: int = MAX_SMALL_BODY_BYTES
    """Of a viewer's or an admin's request."""
    when_cut_off: bool = False
    """Whether it answers also on a node that cannot reach the others, by the tokens that it then knows."""
    taker: Callable[[web.Application], Taker] | None = None
    """Makes what serves its small requests in the handler's place. See `web/lean.py`."""

    async def serve(self, request: web.Request) -> web.StreamResponse:
        """Check the token and the names of the parameters, then answer.

        This node may have missed a revocation, so it catches up before it trusts a token. Reports need not
        wait for that, since the ledger judges their token when it stores them.
        """
        if self.role is None:
            return await self.handler(request)
        await authorise(request, self.role)
        self._check_query(request)
        if self.role != "device":
            if self.method != hdrs.METH_GET:
                request[_BODY] = await read_body(request, self.max_body_bytes)
                request[CALLER], request[IS_JUDGED] = _caller(request), True
            await self._catch_up(request.app[SERVICE])
            check_token(request)
        response = await self.handler(request)
        # An answer may be newer than the check. A change was judged with its token, and may have revoked it.
        if not (request.get(IS_JUDGED) or response.prepared):
            check_token(request)
        return response

    async def _catch_up(self, service: Service) -> None:
        if self.when_cut_off:
            with contextlib.suppress(Unavailable, TimeoutError):
                async with asyncio.timeout(_CATCH_UP_S):
                    await service.barrier()
        else:
            await service.catch_up()

    def _check_query(self, request: web.Request) -> None:
        """A filter that was passed over would give an answer that looks filtered, and is not."""
        for name in request.query:
            if name not in self.query:
                known = ", ".join(f"`{each}`" for each in self.query) or "none"
                raise InputError(f"`{name}` is not a parameter of this call, which takes {known}")
            if name not in _REPEATABLE and len(request.query.getall(name)) > 1:
                raise InputError(f"`{name}` is given more than once")


class Calls(list[Call]):
    """The calls of one module."""

    def add(self, line: str, role: Role | None, **described: Any) -> Callable[[Handler], Handler]:
        """Declare the decorated handler as, for example, "GET /v1/regions". Its docstring is the summary."""

        def declare(handler: Handler) -> Handler:
            method, path = line.split()
            self.append(Call(method, path, role, handler, **described))
            return handler

        return declare


def bearer(request: web.Request) -> str:
    """Return the secret that came with the request."""
    if (secret := secret_in(request.headers.get(hdrs.AUTHORIZATION, ""))) is None:
        raise _unauthorised("send the header `Authorization: Bearer TOKEN`")
    return secret


def secret_in(authorization: str) -> str | None:
    """Return the secret in the value of an `Authorization` header, if that has the right form."""
    scheme, _, secret = authorization.partition(" ")
    return secret.strip() if scheme.lower() == "bearer" and secret.isascii() else None


def can_wait(priority: str) -> bool:
    """Return whether the value of a `Priority` header says that its request is not urgent."""
    return bool(_LOW_PRIORITY.search(priority))


async def answer_by(
    taker: Taker, sender: Sender, body: bytes, is_backlog: bool = False
) -> tuple[object, int]:
    """Give a request to a taker, and return the value and the status of its answer, or raise its refusal."""
    answer = asyncio.Future[tuple[object, int]]()

    def respond(value: object, status: int) -> None:
        if not answer.done():
            answer.set_result((value, status))

    taker(upload := Upload(sender, body, respond, answer.cancelled, is_backlog))
    try:
        value, status = await answer
    finally:
        upload.body = b""  # An abandoned request may stay in a queue for a while.
    if isinstance(value, Exception):
        raise value
    return value, status


async def authorise(request: web.Request, role: Role) -> None:
    """Refuse the request unless its token has this role. An admin may do everything."""
    token = await request.app[SERVICE].authenticate(bearer(request))
    if token is None:
        raise Revoked
    if token.role not in (role, "admin"):
        raise web.HTTPForbidden(
            text=f"this call needs the role {role}, but the token has the role {token.role}"
        )
    request[TOKEN] = token


def check_token(request: web.Request) -> None:
    """Raise `Revoked` if this node has applied the revocation of the request's token."""
    if request.app[SERVICE].token_of(bearer(request)) is None:
        raise Revoked


def _caller(request: web.Request) -> Caller:
    if (key := request.headers.get(IDEMPOTENCY_KEY)) is None:
        return Caller(bearer(request))
    if len(key) not in _KEY_LENGTHS or not key.isascii():
        raise InputError(f"`{IDEMPOTENCY_KEY}` must be 16 to 255 ASCII characters, such as a random UUID")
    line = f"{key}\n{request.method} {request.raw_path}\n".encode(errors="replace")
    return Caller(bearer(request), line + request[_BODY])


def _unauthorised(cause: str) -> web.HTTPException:
    return web.HTTPUnauthorized(text=cause, headers={hdrs.WWW_AUTHENTICATE: "Bearer"})


def too_large(cause: str) -> web.HTTPException:
    """Return a 413."""
    return web.HTTPRequestEntityTooLarge(0, 0, text=cause)


async def read_body(
    request: web.Request, max_bytes: int = MAX_SMALL_BODY_BYTES, held: Callable[[int], None] = lambda _: None
) -> bytes:
    """Return the body unzipped, telling `held` the size of each piece."""
    if _BODY in request:
        return request[_BODY]
    has_length = hdrs.CONTENT_LENGTH in request.headers or hdrs.TRANSFER_ENCODING in request.headers
    if not has_length and request.method != hdrs.METH_DELETE:
        # HTTP takes such a request for an empty one, so what follows its head would be dropped unseen.
        raise web.HTTPLengthRequired(text="send the header `Content-Length`, with the body's size in bytes")
    encoding = request.headers.get(hdrs.CONTENT_ENCODING, "").strip().lower() or "identity"
    if encoding != "identity" and encoding not in _UNZIPPERS:
        raise web.HTTPUnsupportedMediaType(text=f"the body is encoded with {encoding}: use gzip, or nothing")
    body = await _read_whole(request, max_bytes, held)
    if encoding == "identity":
        return body
    try:
        # On a thread, since a hostile body can take seconds.
        body = await asyncio.to_thread(_UNZIPPERS[encoding], body, max_bytes + 1)
    except (EOFError, gzip.BadGzipFile, zlib.error):
        raise InputError(_CUT_SHORT) from None
    if len(body) > max_bytes:
        raise too_large(f"the body is larger than {max_bytes} bytes unzipped")
    held(len(body))
    return body


def _gunzip(body: bytes, most_bytes: int) -> bytes:
    if not body:
        raise EOFError
    with gzip.open(io.BytesIO(body)) as file:
        return file.read(most_bytes)


def _inflate(body: bytes, most_bytes: int) -> bytes:
    stream = zlib.decompressobj()
    text = stream.decompress(body, most_bytes)
    if len(text) < most_bytes and (stream.unused_data or not stream.eof):
        raise EOFError
    return text


_UNZIPPERS = {"gzip": _gunzip, "deflate": _inflate}


async def _read_whole(request: web.Request, max_bytes: int, held: Callable[[int], None]) -> bytes:
    """One that declares too much is not read."""
    body = bytearray()
    if (request.content_length or 0) <= max_bytes:
        try:
            async with asyncio.timeout(None if request.content.is_eof() else _BODY_TIMEOUT_S):
                while len(body) <= max_bytes and (piece := await request.content.readany()):
                    body += piece
                    held(len(piece))
        except TimeoutError:
            raise web.HTTPRequestTimeout(text=f"the body took over {_BODY_TIMEOUT_S:g} s") from None
        except (web.RequestPayloadError, ConnectionError):
            raise InputError(_CUT_SHORT) from None
        if len(body) <= max_bytes:
            return bytes(body)
    raise too_large(f"the body is larger than {max_bytes} bytes")


async def read_json(request: web.Request, shape: type[_Body]) -> _Body:
    """Return a small JSON body of this shape."""
    try:
        return msgspec.json.decode(await read_body(request), type=shape)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InputError(f"the body is not the JSON expected: {error}") from None


def reply(value: Any, status: int = 200, headers: Mapping[str, str] | None = None) -> web.Response:
    """Return a value as JSON."""
    body = msgspec.json.encode(value)
    return web.Response(body=body, status=status, headers=headers, content_type="application/json")


@web.middleware
async def refusals(
    request: web.Request, handler: Callable[[web.Request], Awaitable[web.StreamResponse]]
) -> web.StreamResponse:
    """Answer each kind of refusal with its status and a JSON cause."""
    try:
        return await handler(request)
    except Exception as error:
        if (refusal := refusal_of(error)) is None:
            raise
        error.__traceback__ = None  # Its frames may hold a large body, in a cycle with the error.
        status, headers, failure = refusal
        return reply(failure, status, headers)


def refusal_of(error: Exception) -> tuple[int, Mapping[str, str], Failure] | None:
    """Return the status, headers and body that answer an error, or None if it is no refusal."""
    match error:
        case InputError():
            return _refusal(400, str(error))
        case Revoked():
            return _refusal(401, NOT_IN_FORCE, {hdrs.WWW_AUTHENTICATE: "Bearer"})
        case Overrules():
            return 409, {}, Failure(str(error), error.rival)
        case Conflict():
            return _refusal(409, str(error))
        case CursorGone() | Expired():
            return _refusal(410, str(error))
        case Overloaded() | Unavailable():
            status = 429 if isinstance(error, Overloaded) else 503
            wait = {hdrs.RETRY_AFTER: str(RETRY_AFTER_S)}
            return _refusal(status, str(error) or "try again, on any node", wait)
        case web.HTTPClientError():
            names = (hdrs.ALLOW, hdrs.WWW_AUTHENTICATE)
            kept = {name: error.headers[name] for name in names if name in error.headers}
            return _refusal(error.status, error.text or error.reason, kept)
    return None


def _refusal(
    status: int, cause: str, headers: Mapping[Any, str] | None = None
) -> tuple[int, Mapping[str, str], Failure]:
    # A cause may quote a URL whose bytes were not UTF-8.
    return status, headers or {}, Failure(cause.encode(errors="replace").decode())
