"""An admin who withdraws reports and adds ties through each node in turn, while the nodes fail."""

import asyncio
import contextlib
import csv
import itertools
import random
import time
from collections.abc import Callable
from pathlib import Path

import aiohttp
import msgspec

from bench.promises import record
from bench.promises.followers import FAILURES
from bench.promises.site import Site

_EVERY_S = 9.0  # It shares no period with the faults, so edits meet each phase of them.
_TIES_A_WITHDRAWAL = 6  # A withdrawal starts a calibrator again, so there are few.
_WITHDRAWN_S = 30.0
_TIMEOUT_S = 3.0


class Admin:
    """`cited` returns the reports of the feed's newest line."""

    def __init__(
        self, site: Site, session: aiohttp.ClientSession, folder: Path, cited: Callable[[], list]
    ) -> None:
        self._site = site
        self._session = session
        self._folder = folder
        self._cited = cited

    async def run(self, until_s: float) -> None:
        ties = list(csv.DictReader((self._folder / "world/ties.csv").read_text().splitlines()))
        for number, node in enumerate(itertools.cycle(self._site.names)):
            await asyncio.sleep(_EVERY_S)
            if time.time() > until_s:
                return
            # The tie is of an array that never reports, so that it moves no map.
            name, near = f"unheard-{number}", random.choice(ties)
            text = f"array,lat,lon,accuracy_m\n{name},{near['lat']},{near['lon']},8\n"
            await self._send(record.Edit("ties", name, node), text.encode())
            if number % _TIES_A_WITHDRAWAL == 0 and self._cited():
                array, now_s = self._cited()[0][0], time.time()
                body = {"array": array, "since": now_s - _WITHDRAWN_S, "until": now_s, "places": "keep"}
                await self._send(record.Edit("withdrawals", array, node), msgspec.json.encode(body))

    async def _send(self, edit: record.Edit, body: bytes) -> None:
        url, headers = f"{self._site.urls[edit.node]}/v1/{edit.call}", self._site.bearer("admin")
        with contextlib.suppress(*FAILURES):
            async with (
                asyncio.timeout(_TIMEOUT_S),
                self._session.post(url, data=body, headers=headers) as answer,
            ):
                edit.status = answer.status
        record.append(self._folder, edit)
