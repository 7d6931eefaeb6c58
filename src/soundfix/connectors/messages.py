"""Alerts as SMS, mail and push messages, through Apprise. Each of a table's URLs is a tool of its own."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import apprise

from soundfix.cluster.files.settings import AppriseSettings
from soundfix.connectors.alert import Alert, Memo, Notice, Traits, Undelivered
from soundfix.connectors.locale import Locale
from soundfix.model.errors import InputError
from soundfix.site.feed.incidents import Incident

_THREADS = 2  # Apprise blocks. An alert can pass one that hangs, and no gateway is sent a burst.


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


class AppriseTool:
    """One URL. A message cannot be changed once it is sent, so each says all that a ranger needs."""

    traits = Traits(shown_for_s=0.0, wakes_people=True)

    def __init__(self, url: str, locale: Locale) -> None:
        self.address, self._locale = url, locale
        self._threads: ThreadPoolExecutor | None = None

    def can_show(self, incident: Incident) -> bool:
        return True

    async def send(self, alert: Alert, memo: Memo) -> None:
        """Send the time, the place and the link."""
        incident, area = alert.incident, alert.area
        heard = f"{self._locale.time_of(incident.last_time or alert.time_s):%d %b %H:%M:%S %Z}"
        if alert.news == "retracted":
            title = f"RETRACTED: {(incident.kind or 'sound').capitalize()}"
            lines = [f"The alert for {heard} was false, or is part of another."]
        else:
            title = "UPDATE: " * (alert.news == "updated") + alert.title
            lines = [heard + (f", in {' or '.join(alert.sections)}" if alert.sections else "")]
            lines += [f"{area.lat:.5f}, {area.lon:.5f}" if area else "", alert.time_doubt]
        await self._notify(title, "\n".join(filter(None, [*lines, alert.link])))

    async def notify(self, notice: Notice, time_s: float, memo: Memo) -> None:
        """Send the notice."""
        since = f"Since {self._locale.time_of(notice.since):%d %b %H:%M %Z}"
        await self._notify("OVER: " * notice.over + notice.title, f"{since}\n{notice.link}".strip())

    async def _notify(self, title: str, body: str) -> None:
        def notify() -> bool:
            sender = apprise.Apprise(
                self.address, asset=apprise.AppriseAsset(app_id="soundfix", async_mode=False)
            )
            return bool(sender.notify(body, title, apprise.NotifyType.WARNING, apprise.NotifyFormat.TEXT))

        self._threads = self._threads or ThreadPoolExecutor(_THREADS, "apprise")
        if not await asyncio.get_running_loop().run_in_executor(self._threads, notify):
            raise Undelivered("Apprise could not send it, and has logged why")

    async def aclose(self) -> None:
        """Drop the messages that have not begun."""
        if threads := self._threads:
            self._threads = None
            threads.shutdown(wait=False, cancel_futures=True)
