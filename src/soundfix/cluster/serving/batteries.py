"""Keeps each array's battery level once a day, in values that the leader writes and every node reads."""

import asyncio
import contextlib
import itertools
from collections.abc import Callable
from typing import NoReturn

import msgspec
import numpy as np

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.serving.settings_api import SettingsApi
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.tables import extended, recast
from soundfix.site.health.batteries import CHANGED_PERCENT, drains, is_low
from soundfix.store.ledger.settings import VALUE_PREFIX

_DAY_S = 86_400.0
_KEPT_DAYS = 21
_LOOK_EVERY_S = 600.0
_PAGE_ARRAYS = 60_000  # With a byte for each, they fit in one value.
_NO_READING = 255
# It is written after that day's pages, and so says that they are whole.
_NEWEST_DAY = "batteries/day"


class _Page(msgspec.Struct, array_like=True):
    day: int
    percents: bytes


class Batteries:
    """`heard` gives `LastHeard.rows`. A day's pages replace those of `_KEPT_DAYS` before."""

    def __init__(self, api: SettingsApi, heard: Callable[[], Table], now_s: Callable[[], float]) -> None:
        self._api, self._heard, self._now_s = api, heard, now_s
        self._forecast_day: bytes | None = None
        self._daily = self._newest = np.zeros(0)

    async def keep_recording(self) -> NoReturn:
        """Run this on the leader."""
        while True:
            await asyncio.sleep(_LOOK_EVERY_S)
            with contextlib.suppress(Unavailable):
                await self.record(self._now_s())

    async def record(self, now_s: float) -> None:
        """Store the levels of the arrays that were heard in the last day, unless this day has its own."""
        day, heard = int(now_s // _DAY_S), self._heard()
        is_fresh = ~np.isnan(heard["battery_percent"]) & (heard["received_s"] > now_s - _DAY_S)
        if self._value(_NEWEST_DAY) == b"%d" % day or not is_fresh.any():
            return
        percents = np.where(is_fresh, heard["battery_percent"].round(), _NO_READING).astype(np.uint8)
        for number, first in enumerate(range(0, len(percents), _PAGE_ARRAYS)):
            page = _Page(day, percents[first : first + _PAGE_ARRAYS].tobytes())
            await self._api.put_value(_name(day, number), msgspec.msgpack.encode(page))
        await self._api.put_value(_NEWEST_DAY, b"%d" % day)

    async def rows(self) -> Table:
        """Return a copy of `heard`, with `battery_low`, and `battery_days`, which is NaN if unknown."""
        if (day := self._value(_NEWEST_DAY)) and day != self._forecast_day:
            days = {each: self._percents(each) for each in range(int(day) - _KEPT_DAYS + 1, int(day) + 1)}
            forecast = await asyncio.to_thread(drains, days, max(map(len, days.values())))
            self._forecast_day, (self._daily, self._newest) = day, forecast
        heard = self._heard()
        rows = recast(heard, extended(heard.dtype, ("battery_days", "f4"), ("battery_low", "?")))
        percents, known = rows["battery_percent"], slice(min(len(rows), len(self._daily)))
        is_same = percents[known] <= self._newest[known] + CHANGED_PERCENT
        rows["battery_days"] = np.nan
        rows["battery_days"][known] = np.where(is_same, percents[known] / self._daily[known], np.nan).round()
        rows["battery_low"] = is_low(percents, rows["battery_days"])
        return rows

    async def low(self, absent: Mask) -> Ints:
        """Return the arrays whose batteries should be changed, but for those that are absent."""
        return np.flatnonzero((await self.rows())["battery_low"][: len(absent)] & ~absent)

    def _percents(self, day: int) -> Floats:
        values = itertools.takewhile(bool, (self._value(_name(day, number)) for number in itertools.count()))
        pages = (msgspec.msgpack.decode(value, type=_Page) for value in values)
        stored = np.frombuffer(b"".join(page.percents for page in pages if page.day == day), np.uint8)
        return np.where(stored == _NO_READING, np.float32(np.nan), stored)

    def _value(self, name: str) -> bytes:
        setting = self._api.settings.get(VALUE_PREFIX + name)
        return (setting and setting.value) or b""


def _name(day: int, number: int) -> str:
    return f"batteries/{day % _KEPT_DAYS}/{number}"
