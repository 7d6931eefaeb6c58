"""Calls to a tool that speaks HTTP. A redirect is a failure: it could carry a secret elsewhere."""

import time
from collections.abc import Mapping
from dataclasses import dataclass
from email.utils import mktime_tz, parsedate_tz

import aiohttp
from aiohttp import hdrs

from soundfix.cluster.files.settings import TlsSettings
from soundfix.cluster.files.tls import explain
from soundfix.connectors.access import client_tls
from soundfix.connectors.alert import TIMEOUT_S, TOO_SLOW, Undelivered
from soundfix.store.log.resolver import Resolver

_MAX_ANSWER_BYTES = 8 << 20
_QUOTED_CHARACTERS = 200
MAX_REST_S = 300
EXTRA_SHOTS = 32
"""A web server takes many calls at once. So many carry 20 gunshots a second if each call takes 1.5 s."""


@dataclass(frozen=True, slots=True)
class Answer:
    """What a tool said."""

    status: int
    wait_s: float
    """How long it asked to be left alone."""
    body: bytes

    def check(self) -> None:
        """Raise `Undelivered` unless it is a success."""
        if not 200 <= self.status < 300:
            # Only a complaint about the alert is quoted. Other pages may echo the address or the token.
            quoted = self.body.decode(errors="replace")[:_QUOTED_CHARACTERS] if self.status == 400 else ""
            cause = f"it answered {self.status}" + (f": {quoted!r}" if quoted else "")
            # A server's error may be that of a proxy, which has passed the request on.
            raise Undelivered(cause, self.wait_s, refused=400 <= self.status < 500)


def asked_wait_s(headers: Mapping[str, str]) -> float:
    """`Retry-After` is a number of seconds, or a date by the tool's own clock. Anything else is no wait."""
    retry_after = headers.get(hdrs.RETRY_AFTER, "")
    try:
        until, now = parsedate_tz(retry_after), parsedate_tz(headers.get(hdrs.DATE, ""))
        wait_s = mktime_tz(until) - (mktime_tz(now) if now else time.time()) if until else int(retry_after)
        return min(max(float(wait_s), 0.0), MAX_REST_S)
    except (ValueError, OverflowError):
        return 0.0


class HttpTool:
    """A tool's own connections, so that it can use up nobody else's."""

    def __init__(self, settings: TlsSettings) -> None:
        self._tls, self._resolver = client_tls(settings), Resolver()
        self._session: aiohttp.ClientSession | None = None

    async def aclose(self) -> None:
        """Release the connections."""
        if session := self._session:
            self._session = None
            await session.close()

    async def _call(self, method: str, url: str, headers: Mapping[str, str], body: bytes | None) -> Answer:
        self._session = self._session or aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(resolver=self._resolver),
            timeout=aiohttp.ClientTimeout(total=TIMEOUT_S),
            headers={hdrs.CONTENT_TYPE: "application/json", hdrs.ACCEPT: "application/json"},
        )
        request = self._session.request(
            method, url, headers=headers, data=body, allow_redirects=False, ssl=self._tls()
        )
        try:
            async with request as response:
                answer = bytearray()
                while len(answer) < _MAX_ANSWER_BYTES and (piece := await response.content.readany()):
                    answer += piece
                return Answer(response.status, asked_wait_s(response.headers), bytes(answer))
        except TimeoutError:
            raise Undelivered(TOO_SLOW) from None
        except aiohttp.ClientConnectorError as error:
            raise Undelivered(explain(error), refused=True) from None
        except (aiohttp.ClientError, OSError) as error:
            # Their messages may quote the URL, and some services put a secret in it.
            raise Undelivered(f"the call broke off ({type(error).__name__})") from None
