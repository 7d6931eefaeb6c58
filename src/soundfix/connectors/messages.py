"""Alerts as SMS, mail and push messages, through Apprise. Each of a table's URLs is a tool of its own."""

import asyncio
import errno
import functools
import logging
import re
import smtplib
import socket
import ssl
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Any

import apprise
import requests

from soundfix.cluster.files.settings import AppriseSettings
from soundfix.connectors.alert import TIMEOUT_S, Alert, Memo, Notice, Traits, Undelivered
from soundfix.connectors.http import asked_wait_s
from soundfix.connectors.locale import Locale
from soundfix.model.errors import InputError
from soundfix.site.feed.incidents import Incident

_THREADS = 16  # Apprise blocks. This leaves room beside the courier's calls for some that it has given up on.
_AT_ONCE = 2  # No gateway is sent a burst.
# A modem may answer only once the phone has the message. Not to wait for that would ring the phone again.
_ANSWER_S = 25.0
_NO_CONNECTION = (errno.ECONNREFUSED, errno.EHOSTUNREACH, errno.ENETUNREACH)
_FALSE = "was false, or is part of another"
_LOST = "may be true, but the site has gone back to a backup, and can no longer check it"
_REFUSING_STATUSES = frozenset({*range(400, 500), 503})


def read_urls(settings: AppriseSettings) -> list[str]:
    """Return a table's URLs. They hold secrets, so a refusal gives only the line's number."""
    where = f"`alerts.urls_file`, {settings.urls_file}"
    if settings.ca or settings.certificate or settings.server_name:
        raise InputError(f"{settings.name}: Apprise takes no `ca`, `certificate` or `server_name`")
    try:
        lines = [line.strip() for line in settings.urls_file.read_text(encoding="utf-8-sig").splitlines()]
    except (OSError, UnicodeDecodeError) as error:
        cause = error.strerror if isinstance(error, OSError) else "it is not text"
        raise InputError(f"cannot read {where}: {cause}") from None
    urls = {number: line for number, line in enumerate(lines, 1) if line and not line.startswith("#")}
    for number, url in urls.items():
        if apprise.Apprise.instantiate(url) is None:
            raise InputError(f"line {number} of {where}, is not a URL that Apprise knows, or lacks a part")
    if not urls:
        raise InputError(f"{where}, has no URL")
    return list(dict.fromkeys(urls.values()))


@dataclass(slots=True)
class _Try:
    """What a gateway has made of one message. Apprise itself returns only whether it was sent."""

    was_refused: bool = False
    """Whether the last call to it was."""
    wait_s: float = 0.0
    refusals: list[bool] = field(default_factory=list)
    """For each failure that Apprise has logged, whether the message is sure not to arrive."""


_thread = threading.local()


@functools.cache
def _watch_apprise() -> None:
    """Each service words its failures in its own way, but nearly all go through one of these two calls.

    Nothing else in a node uses either.
    """
    send, sendmail = requests.Session.send, smtplib.SMTP.sendmail

    def send_and_note(*given: Any, **options: Any) -> requests.Response:
        attempt = getattr(_thread, "attempt", _Try())
        attempt.was_refused = False
        response = send(*given, **options)
        attempt.was_refused = response.status_code in _REFUSING_STATUSES
        attempt.wait_s = asked_wait_s(response.headers)
        return response

    def sendmail_and_note(*given: Any, **options: Any) -> object:
        try:
            return sendmail(*given, **options)
        finally:
            getattr(_thread, "attempt", _Try()).was_refused = _is_refusal(sys.exception())

    requests.Session.send = send_and_note  # type: ignore[method-assign]
    smtplib.SMTP.sendmail = sendmail_and_note  # type: ignore[method-assign, assignment]
    logging.getLogger("apprise").addFilter(_note_failure)


def _note_failure(record: logging.LogRecord) -> bool:
    if record.levelno >= logging.WARNING and (attempt := getattr(_thread, "attempt", None)):
        attempt.refusals.append(attempt.was_refused or _is_refusal(sys.exception()))
    return True


def _is_refusal(error: BaseException | None) -> bool:
    """Return whether the gateway was never reached, or is a mail server that has said no."""
    if error is None:
        return False
    causes = (
        socket.gaierror,
        ssl.SSLCertVerificationError,
        requests.ConnectTimeout,
        smtplib.SMTPRecipientsRefused,
    )
    is_cause = isinstance(error, causes) or getattr(error, "errno", 0) in _NO_CONNECTION
    is_cause |= isinstance(error, smtplib.SMTPResponseException) and error.smtp_code >= 400
    return is_cause or _is_refusal(error.__context__)


def _position(lat: float, lon: float) -> str:
    return f"{lat:.5f}, {lon:.5f}"


class AppriseTool:
    """One URL. A message cannot be changed once it is sent, so each says all that a ranger needs."""

    traits = Traits(shown_for_s=0.0, wakes_people=True, at_once=_AT_ONCE)

    def __init__(self, url: str, locale: Locale) -> None:
        self.address, self._locale = url, locale
        self._threads: ThreadPoolExecutor | None = None
        _watch_apprise()

    def can_show(self, incident: Incident) -> bool:
        return True

    async def send(self, alert: Alert, memo: Memo) -> None:
        """Send the time, the place and the link. A later message quotes what earlier ones said."""
        incident, area, earlier = alert.incident, alert.area, alert.earlier
        heard = self._time(incident.last_time or alert.time_s)
        times = [*dict.fromkeys(map(self._time, earlier.times_s if earlier else ()))]
        if alert.news == "retracted":
            kind = ((earlier or incident).kind or "sound").capitalize()
            title = f"RECORD LOST: {kind}" if alert.is_lost else f"RETRACTED: {kind}"
            when = f" for {', updated to '.join(times)}" if times else ""
            where = f" at {_position(*earlier.lat_lon)}" if earlier and earlier.lat_lon else ""
            lines = [f"The alert{when}{where} {_LOST if alert.is_lost else _FALSE}."]
        else:
            title = "UPDATE: " * (alert.news == "updated") + alert.title
            lines = [heard + (f", in {' or '.join(alert.sections)}" if alert.sections else "")]
            lines += [_position(area.lat, area.lon) if area else "", alert.time_doubt]
            if others := [each for each in times if each != heard]:
                lines.append(f"It replaces the alert for {' and '.join(others)}.")
        # The link ends with the incident's id.
        lines.append(alert.link or f"Incident {incident.incident}")
        await self._notify(title, "\n".join(filter(None, lines)))

    def _time(self, time_s: float) -> str:
        return f"{self._locale.time_of(time_s):%d %b %H:%M:%S %Z}"

    async def notify(self, notice: Notice, time_s: float, memo: Memo) -> None:
        """Send the notice."""
        since = f"Since {self._locale.time_of(notice.since):%d %b %H:%M %Z}"
        await self._notify("OVER: " * notice.over + notice.title, f"{since}\n{notice.link}".strip())

    async def _notify(self, title: str, body: str) -> None:
        def notify() -> None:
            # With a `service_timeout`, all URLs would share one pool, which a gateway that hangs can fill.
            asset = apprise.AppriseAsset(app_id="soundfix", async_mode=False, service_timeout=0)
            sender = apprise.Apprise(self.address, asset=asset)
            for service in sender:
                if not re.search("[?&]cto=", self.address):
                    service.socket_connect_timeout = TIMEOUT_S
                if not re.search("[?&]rto=", self.address):
                    service.socket_read_timeout = _ANSWER_S
            _thread.attempt = attempt = _Try()
            if not sender.notify(body, title, apprise.NotifyType.WARNING, apprise.NotifyFormat.TEXT):
                # Of several recipients, some may have the message.
                refused = sum(map(len, sender)) == 1 and {*attempt.refusals} == {True}
                raise Undelivered(
                    "Apprise could not send it, and has logged why", attempt.wait_s, refused=refused
                )

        self._threads = self._threads or ThreadPoolExecutor(_THREADS, "apprise")
        await asyncio.get_running_loop().run_in_executor(self._threads, notify)

    async def aclose(self) -> None:
        """Drop the messages that have not begun."""
        if threads := self._threads:
            self._threads = None
            threads.shutdown(wait=False, cancel_futures=True)
