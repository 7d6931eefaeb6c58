"""Sends a detector's reports to a site, as a gateway would."""

import asyncio
import logging
import math
import threading
import time
from collections.abc import Iterable, Sequence
from concurrent.futures import Future
from typing import Any

import click
import msgspec

from soundfix.client import Client, ClientOptions, Unreachable
from soundfix.formats.text import plain
from soundfix.forwarder import Denied, Forwarder, Overflowed
from soundfix.model.report import Report

_WARN_EVERY_S = 300.0

_logger = logging.getLogger(__name__)


def send(
    batches: Iterable[list[Report]], urls: Sequence[str], token: str, options: ClientOptions, *, is_live: bool
) -> None:
    """Return once every report is acknowledged. A refused token ends it only if the audio can be read again.

    The reports are sent on a thread of their own, so that no audio is lost while the site cannot be reached.
    The audio stays on the caller's thread, which must not close it while it is being read.
    """
    sender, loop = _Sender(is_live), asyncio.new_event_loop()
    threading.Thread(target=loop.run_forever, daemon=True).start()
    sending: Future[None] = asyncio.run_coroutine_threadsafe(sender.run(urls, token, options), loop)

    def finish() -> None:
        loop.call_soon_threadsafe(sender.batches.put_nowait, None)
        try:
            sending.result()
        except* Denied as group:
            raise click.ClickException(plain(str(group.exceptions[0]))) from None
        finally:
            loop.call_soon_threadsafe(loop.stop)

    try:
        for batch in batches:
            if sending.done():
                break
            loop.call_soon_threadsafe(sender.batches.put_nowait, batch)
    except Exception:
        finish()  # The reports from before damaged audio are good.
        raise
    finish()


class _Sender:
    def __init__(self, is_live: bool) -> None:
        self.batches = asyncio.Queue[list[Report] | None]()
        self._is_live, self._warned_s = is_live, -math.inf

    async def run(self, urls: Sequence[str], token: str, options: ClientOptions) -> None:
        # Nothing cancels this group from outside, and an array lacks the packages of the server's own.
        async with Client(urls, token, options) as client, asyncio.TaskGroup() as tasks:  # noqa: TID251
            forwarder = Forwarder[None](client, tasks, self._on_receipt, self._on_stall)
            while (batch := await self.batches.get()) is not None:
                for report in batch:
                    forwarder.put(msgspec.json.encode(report) + b"\n", None)

    def _on_receipt(self, _: Sequence[None], __: float, receipt: Any) -> None:
        self._warned_s = -math.inf
        for rejection in receipt["rejected"]:
            click.echo(f"A report was refused: {plain(rejection['error'])}", err=True)

    def _on_stall(self, error: Unreachable) -> None:
        if isinstance(error, Denied) and not self._is_live:
            raise error
        if isinstance(error, Overflowed):
            _logger.warning("%s", error)
        elif time.monotonic() > self._warned_s + _WARN_EVERY_S:
            self._warned_s = time.monotonic()
            _logger.warning("reports are not acknowledged, and will be sent again: %s", plain(str(error)))
