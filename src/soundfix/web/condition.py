"""Which arrays are in fact reporting, now and over time.

An epoch cannot say so. The calibrator notices an array's silence only against the others' reports, and in a
whole site's outage it has none.
"""

import contextlib
from collections import deque
from collections.abc import AsyncIterator
from typing import NoReturn

import msgspec
import numpy as np
from aiohttp import web

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.service import Service
from soundfix.cluster.tasks import keep_running, running
from soundfix.model.calibration import State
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
    past: list[_Sample]
    """Times, and the count from each on, as this node saw it in the last six hours: null if it could not."""


PAST = web.AppKey("past", deque[_Sample])
calls = Calls()


@calls.add("GET /v1/condition", "admin", gives=Condition)
async def get_condition(request: web.Request) -> web.Response:
    """Get the arrays that have fallen silent, and the number that were working over time."""
    return reply(await _look(request.app))


async def keep_sampling(app: web.Application) -> AsyncIterator[None]:
    """Look now and then, so that an outage is on record though no page was open: for `cleanup_ctx`."""

    async def sample() -> NoReturn:
        while True:
            await app[SERVICE].rest.sleep(SAMPLE_EVERY_S, _RESTING_GAPS * SAMPLE_EVERY_S)
            with contextlib.suppress(Unavailable):
                await _look(app)

    async with running(keep_running(sample)):
        yield


async def _look(app: web.Application) -> Condition:
    service, past = app[SERVICE], app[PAST]
    try:
        condition = await _condition(service)
    except Unavailable:
        _note(past, service.now_s(), None)
        raise
    _note(past, service.now_s(), condition.working)
    condition.past = list(past)
    return condition


def _note(past: deque[_Sample], now_s: float, working: int | None) -> None:
    if not past or past[-1][1] != working:
        past.append((round(now_s, 1), working))
    while len(past) > 1 and past[1][0] < now_s - _KEPT_S:
        past.popleft()
    past[0] = max(past[0][0], round(now_s - _KEPT_S, 1)), past[0][1]


async def _condition(service: Service) -> Condition:
    epoch = await service.calibration()
    assert epoch is not None
    heard_s, verdicts = service.last_heard()
    arrays, absent = epoch.calibration.arrays[: len(heard_s)], service.census.absent()[: len(heard_s)]
    calibrated = np.flatnonzero((arrays["state"] == State.CALIBRATED) & ~absent[: len(arrays)])
    all_quiet = bool(len(heard_s) and service.now_s() - heard_s.max() > ALL_QUIET_S)
    silent = np.flatnonzero(~absent)
    if not all_quiet:
        silent = silent[np.isin(silent, verdicts.unreachable) | np.isin(silent, verdicts.overdue_arrays())]
    names = service.roster.arrays.names
    since = {names[array]: round(heard_s.item(array), 1) for array in silent.tolist()}
    gone = [names[array] for array in np.flatnonzero(absent[: len(arrays)] & (arrays["boot"] >= 0)).tolist()]
    return Condition(len(np.setdiff1d(calibrated, silent)), since, all_quiet, gone, [])
