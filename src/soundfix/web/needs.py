"""What the calibration is waiting for: as a call for admins, and in the leader's log."""

import asyncio
import contextlib
import functools
import logging
from typing import NoReturn

from aiohttp import web

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.service import Service
from soundfix.site.health.needs import Needs, find_needs
from soundfix.store.queries.traffic import detections_hz, reporting_s
from soundfix.web.arrays import newest_ties
from soundfix.web.calls import SERVICE, Calls, reply
from soundfix.web.condition import stopped_arrays

_LOOK_EVERY_S = 60.0
_NEWS_RATIO = 1.5  # a count that has changed by less is not logged again

_logger = logging.getLogger(__name__)
calls = Calls()


@calls.add("GET /v1/calibration/needs", "admin", gives=Needs)
async def get_needs(request: web.Request) -> web.Response:
    """Get what the calibration is waiting for, and where the next test sounds would help most."""
    return reply(await _look(request.app[SERVICE]))


def log_needs(service: Service) -> None:
    """Have the leader log them whenever they have changed much."""
    service.while_leading(functools.partial(_keep_logging, service))


async def _keep_logging(service: Service) -> NoReturn:
    logged = Needs(0, [], [], [])
    while True:
        await asyncio.sleep(_LOOK_EVERY_S)
        with contextlib.suppress(Unavailable):
            if is_news(needs := await _look(service), logged):
                _logger.info("calibration: %s", " ".join(needs.summary) or "It is waiting for nothing.")
                logged = needs


def is_news(needs: Needs, logged: Needs) -> bool:
    """Return whether something else is lacking, or is lacking in many more or fewer arrays."""
    new, old = ({need.lacks: need.arrays for need in each.waiting_for} for each in (needs, logged))
    return new.keys() != old.keys() or any(
        max(new[lack], old[lack]) > _NEWS_RATIO * min(new[lack], old[lack]) for lack in new
    )


async def _look(service: Service) -> Needs:
    overview, ties = await service.epochs.overview(), await newest_ties(service)
    made, stopped = await service.test_sounds.in_force(), stopped_arrays(service, overview)
    present = ~service.census.absent()[: len(stopped)]
    rate_hz = 0.0 if overview.frames else await service.epochs.read(detections_hz, service.now_s())
    waited_s = await service.epochs.read(reporting_s, service.now_s()) if rate_hz else 0.0
    return await asyncio.to_thread(
        find_needs, overview, service.roster, present, ties, made.rows, stopped, rate_hz, waited_s
    )
