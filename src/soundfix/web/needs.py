"""What the calibration is waiting for: as a call for admins, and in the leader's log."""

import asyncio
import contextlib
import functools
import logging
from typing import NoReturn

import numpy as np
from aiohttp import web

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.service import Service
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.site.health.needs import Needs, find_needs
from soundfix.store.archive.reader import Archive
from soundfix.web.arrays import newest_ties
from soundfix.web.calls import SERVICE, Calls, reply
from soundfix.web.condition import stopped_arrays
from soundfix.web.known_sounds import first_receipt_s

_LOOK_EVERY_S = 60.0
_RECENT_S = 15.0
_SAMPLED_REPORTS = 2000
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
    rate_hz = 0.0 if overview.frames else await service.epochs.read(_detections_hz, service.now_s())
    began_s = await service.epochs.read(first_receipt_s) if rate_hz else None
    waited_s = service.now_s() - began_s if began_s else 0.0
    return await asyncio.to_thread(
        find_needs, overview, service.roster, present, ties, made.rows, stopped, rate_hz, waited_s
    )


def _detections_hz(archive: Archive, now_s: float) -> float:
    with archive.snapshot():
        stop_id = archive.state().next_report_id
        first_id = archive.first_id_since(now_s - _RECENT_S, stop_id)
        sample = archive.reports_by_id(max(first_id, stop_id - _SAMPLED_REPORTS), stop_id)
    return (
        float((stop_id - first_id) * np.mean(sample["kind"] != HEARTBEAT_KIND) / _RECENT_S)
        if len(sample)
        else 0.0
    )
