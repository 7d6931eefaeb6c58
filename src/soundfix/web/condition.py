"""Which arrays are in fact reporting, now and over time.

An epoch cannot say so. The calibrator notices an array's silence only against the others' reports, and in a
whole site's outage it has none.
"""

import asyncio
import contextlib
from collections import deque
from collections.abc import AsyncIterator
from typing import NamedTuple, NoReturn

import msgspec
import numpy as np
from aiohttp import web

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.service import Service
from soundfix.cluster.tasks import keep_running, running
from soundfix.districts.overview import Overview
from soundfix.model.arrays import Ints, Mask
from soundfix.model.calibration import State
from soundfix.store.queries.areas import Area
from soundfix.web import params
from soundfix.web.calls import SERVICE, Calls, reply

SAMPLE_EVERY_S = 10.0
_RESTING_GAPS = 12  # A resting node leaves this many between looks, since each is a write on every replica.
_KEPT_S = 6 * 3600.0
ALL_QUIET_S = 60.0
"""After this long with no report at all, no array is called working, though the forest may only be quiet."""

_Sample = tuple[float, int | None]


class Condition(msgspec.Struct):
    """How many arrays are working: calibrated, and reporting."""

    working: int
    silent: dict[str, float]
    """The arrays that are unreachable or overdue, placed or not, each with the time of its last report."""
    all_quiet: bool
    """Whether that is because no array at all has reported for a minute."""
    absent: list[str]
    """The arrays of the calibration that are retired or have lapsed, which nobody need look at."""
    low_battery: list[str]
    """The arrays whose batteries should be changed."""
    past: list[_Sample]
    """Times, and the count from each on, as this node saw it in the last six hours: null if it could not."""


class _Look(NamedTuple):
    """A `Condition`, with masks by array in the place of names."""

    overview: Overview
    working: int
    silent: Mask
    all_quiet: bool
    absent: Mask


PAST = web.AppKey("past", deque[_Sample])
calls = Calls()


@calls.add("GET /v1/condition", "admin", gives=Condition, query=params.AREA)
async def get_condition(request: web.Request) -> web.Response:
    """Get the arrays that have fallen silent, and the number that were working over time."""
    app, area = request.app, params.area_of(request)
    found, low = await _look(app), await app[SERVICE].batteries.low(app[SERVICE].census.absent())
    return reply(await asyncio.to_thread(_named, found, low, app[SERVICE], area, list(app[PAST])))


async def keep_sampling(app: web.Application) -> AsyncIterator[None]:
    """Look now and then, so that an outage is on record though no page was open: for `cleanup_ctx`."""

    async def sample() -> NoReturn:
        while True:
            await app[SERVICE].rest.sleep(SAMPLE_EVERY_S, _RESTING_GAPS * SAMPLE_EVERY_S)
            with contextlib.suppress(Unavailable):
                await _look(app)

    async with running(keep_running(sample)):
        yield


def silent_arrays(service: Service, overview: Overview) -> Mask:
    """Return, by array, whether `Condition.silent` has it."""
    return _judge(service, overview).silent


def stopped_arrays(service: Service, overview: Overview) -> Mask:
    """Return those of the silent arrays whose silence a quiet forest does not explain."""
    found, (_, verdicts) = _judge(service, overview), service.last_heard()
    stopped = found.silent & (
        np.isin(np.arange(len(found.silent)), verdicts.unreachable) | (not found.all_quiet)
    )
    return np.asarray(stopped | (overview.padded(len(stopped))["state"] == State.SILENT))


async def _look(app: web.Application) -> _Look:
    service, past = app[SERVICE], app[PAST]
    try:
        found = _judge(service, await service.epochs.overview())
    except Unavailable:
        _note(past, service.now_s(), None)
        raise
    _note(past, service.now_s(), found.working)
    return found


def _note(past: deque[_Sample], now_s: float, working: int | None) -> None:
    if not past or past[-1][1] != working:
        past.append((round(now_s, 1), working))
    while len(past) > 1 and past[1][0] < now_s - _KEPT_S:
        past.popleft()
    past[0] = max(past[0][0], round(now_s - _KEPT_S, 1)), past[0][1]


def _judge(service: Service, overview: Overview) -> _Look:
    heard_s, verdicts = service.last_heard()
    arrays, absent = overview.arrays[: len(heard_s)], service.census.absent()[: len(heard_s)]
    all_quiet = bool(len(heard_s) and service.now_s() - heard_s.max() > ALL_QUIET_S)
    silent = np.full(len(absent), all_quiet)
    for unheard in (verdicts.unreachable, verdicts.overdue_arrays()):
        silent |= np.isin(np.arange(len(silent)), unheard)
    working = np.count_nonzero((arrays["state"] == State.CALIBRATED) & ~(absent | silent)[: len(arrays)])
    return _Look(
        overview, int(working), silent & ~absent, all_quiet, absent[: len(arrays)] & arrays["is_known"]
    )


def _named(found: _Look, low: Ints, service: Service, area: Area | None, past: list[_Sample]) -> Condition:
    silent, gone = np.flatnonzero(found.silent), np.flatnonzero(found.absent)
    if area is not None:
        inside = np.append(area.arrays_in(found.overview), False)
        silent, gone, low = (each[inside.take(each, mode="clip")] for each in (silent, gone, low))
    names, heard_s = service.roster.arrays.names, service.heard["received_s"]
    since = {names[array]: round(heard_s.item(array), 1) for array in silent.tolist()}
    absent, low_battery = ([names[array] for array in each.tolist()] for each in (gone, low))
    return Condition(found.working, since, found.all_quiet, absent, low_battery, past)
