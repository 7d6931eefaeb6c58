"""Calls a monitor's URL every minute while the site takes reports. A dead site can tell nobody by itself."""

import asyncio
import contextlib
import logging
from typing import NoReturn

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.files.origin import TRIAL_KEY
from soundfix.cluster.files.settings import TlsSettings
from soundfix.cluster.service import Service
from soundfix.connectors.alert import Undelivered
from soundfix.connectors.http import HttpTool
from soundfix.connectors.node_checks import unheard_brokers
from soundfix.connectors.problems import PING_FAILING_KEY

_PING_EVERY_S = 60.0
_RETRY_S = 10.0
_UNKNOWN_CHECK = b"OK (not found)"  # healthchecks.io answers so, with the status 200.

_logger = logging.getLogger(__name__)


class Pinger(HttpTool):
    """`run` is for `Service.while_leading`. With no URL it only ends any problem of an earlier one."""

    def __init__(self, service: Service, url: str | None) -> None:
        super().__init__(TlsSettings(name="ping"))
        self._service, self._url = service, url

    async def run(self) -> None:
        """Work until cancelled."""
        try:
            if self._url:
                await self._keep_pinging(self._url)
            elif self._service.known_values(PING_FAILING_KEY):
                await self._service.put_value(PING_FAILING_KEY, None)
        finally:
            await self.aclose()

    async def _keep_pinging(self, url: str) -> NoReturn:
        loop = asyncio.get_running_loop()
        while True:
            began_s, has_arrived = loop.time(), False
            with contextlib.suppress(Unavailable):
                has_arrived = await self._takes_reports() and await self._ping(url)
            await asyncio.sleep(began_s + (_PING_EVERY_S if has_arrived else _RETRY_S) - loop.time())

    async def _takes_reports(self) -> bool:
        """A write must have gone through the log. A trial of a backup must not vouch for the real site."""
        service = self._service
        await service.confirm_lead()
        return service.ready and not (service.has_setting(TRIAL_KEY) or unheard_brokers(service))

    async def _ping(self, url: str) -> bool:
        failure = None
        try:
            (answer := await self._call("GET", url, {}, None)).check()
            if answer.body.strip() == _UNKNOWN_CHECK:
                raise Undelivered("it knows no such check, so the URL is mistyped or the check was deleted")
        except Undelivered as error:
            failure = f"The monitor at `site.ping_url` is not reached: {error}".encode()
        if failure != self._service.known_values(PING_FAILING_KEY).get(PING_FAILING_KEY):
            _logger.warning("%s", (failure or b"the monitor is reached again").decode())
            await self._service.put_value(PING_FAILING_KEY, failure)
        return failure is None
