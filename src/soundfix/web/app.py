"""One node's HTTP application: the API and the map page, with the connectors joined to their service."""

import functools
import logging
from collections import deque
from collections.abc import AsyncIterator, Sequence
from pathlib import Path

from aiohttp import web
from aiohttp.http_exceptions import HttpProcessingError
from aiohttp.typedefs import Middleware

from soundfix.cluster.files.settings import AlertSettings, SiteSettings
from soundfix.cluster.service import Service
from soundfix.cluster.tasks import keep_running, running
from soundfix.connectors.assembly import Radios, add_couriers
from soundfix.connectors.locale import Locale
from soundfix.connectors.node_checks import NodeChecks
from soundfix.formats.tiles import TileFile
from soundfix.web import (
    admin,
    arrays,
    basemap,
    condition,
    devices,
    evidence,
    feed,
    health,
    history,
    ingest,
    known_sounds,
    needs,
    problems,
    radios,
    retention,
    sections,
    senders,
    summary,
    ties,
)
from soundfix.web.admission import REFUSAL_PACE, RefusalPace, pacing_refusals
from soundfix.web.calls import LAGGING_HEADERS, SERVICE, USUAL_HEADERS, refusals, reply
from soundfix.web.lean import LeanPath
from soundfix.web.openapi import openapi
from soundfix.web.siblings import ORIGINS, add_siblings

CALLS = (
    *ingest.calls,
    *radios.calls,
    *feed.calls,
    *history.calls,
    *summary.calls,
    *evidence.calls,
    *admin.calls,
    *arrays.calls,
    *ties.calls,
    *known_sounds.calls,
    *condition.calls,
    *needs.calls,
    *senders.calls,
    *retention.calls,
    *devices.calls,
    *problems.calls,
    *sections.calls,
    *health.calls,
    *basemap.calls,
)
_STATIC = Path(__file__).parent / "static"
_CONTENT_SECURITY_POLICY = (
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' data:; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; connect-src 'self'"
)


def bare_app(receivers: Radios, *outer: Middleware) -> web.Application:
    """Return an application with no calls yet, which reads bodies and words refusals as every call needs."""
    logging.getLogger("aiohttp.server").addFilter(_is_not_bad_http)
    # aiohttp's own unzipping takes a body that is cut short for a whole one.
    app = web.Application(
        middlewares=[*outer, pacing_refusals, refusals, devices.noting_refusals],
        handler_args={"auto_decompress": False},
    )
    app[REFUSAL_PACE] = RefusalPace()
    app[radios.UPLINKS], app[devices.FAULTS] = receivers.uplinks, receivers.uplinks.faults
    return app


def create_app(
    service: Service,
    receivers: Radios,
    basemap_path: Path | None = None,
    tools: Sequence[AlertSettings] = (),
    node_urls: Sequence[str] = (),
    site: SiteSettings | None = None,
    checks: NodeChecks | None = None,
    tiles_path: Path | None = None,
) -> web.Application:
    """Return the application. The basemap is a GeoJSON file to draw under the map."""
    app = bare_app(receivers)
    app[SERVICE] = service
    ingest.add_queues(app)
    app[admin.SHELF] = admin.Shelf()
    app[condition.PAST] = deque()
    app[basemap.BASEMAP] = basemap.read_basemap(basemap_path)
    app[basemap.TILES] = TileFile(tiles_path) if tiles_path else None
    service.registry.register(receivers.registry)
    needs.log_needs(service)
    site = site or SiteSettings()
    app[sections.LOCALE] = locale = Locale.read(site, node_urls[0] if node_urls else "")
    app[problems.BACKUP_DAYS] = site.backup_days
    add_couriers(service, tools, locale, site)
    for call in CALLS:
        app.router.add_route(call.method, call.path, call.serve)
    LeanPath(app, CALLS)
    add_siblings(app, node_urls, [call.path for call in CALLS])
    app.router.add_get("/openapi.json", _get_openapi)
    app.router.add_get("/", _get_page)
    app.router.add_get("/offline.js", _get_service_worker)
    app.router.add_static("/static", _STATIC)
    app.cleanup_ctx.append(feed.run_hub)
    app.cleanup_ctx.append(condition.keep_sampling)
    app.cleanup_ctx.append(functools.partial(_store_uplinks, receivers))
    app.cleanup_ctx.append(devices.keep_sharing)
    if checks:
        app.cleanup_ctx.append(functools.partial(_keep_checking, checks))
    app.on_shutdown.append(feed.end_streams)
    app.on_response_prepare.append(_add_headers)
    return app


async def _store_uplinks(receivers: Radios, app: web.Application) -> AsyncIterator[None]:
    async with receivers.storing(app[SERVICE]):
        yield


async def _keep_checking(checks: NodeChecks, app: web.Application) -> AsyncIterator[None]:
    check = functools.partial(checks.keep_checking, app[SERVICE], app[feed.HUB].oldest_stream_s)
    async with running(keep_running(check)):
        yield


def _is_not_bad_http(record: logging.LogRecord) -> bool:
    """The parser's errors quote the faulty line, which may be a token that was pasted with its line end."""
    return not (record.exc_info and isinstance(record.exc_info[1], HttpProcessingError))


@functools.cache
def _document() -> object:
    return openapi(CALLS)


async def _get_openapi(request: web.Request) -> web.Response:
    return reply(_document())


async def _get_page(request: web.Request) -> web.FileResponse:
    return web.FileResponse(_STATIC / "index.html")


async def _get_service_worker(request: web.Request) -> web.FileResponse:
    """A service worker acts only for pages at or below its own folder."""
    return web.FileResponse(_STATIC / "offline.js")


async def _add_headers(request: web.Request, response: web.StreamResponse) -> None:
    response.headers.update(USUAL_HEADERS)
    if (service := request.app.get(SERVICE)) and service.lag.sheds_gateways:
        response.headers.update(LAGGING_HEADERS)
    if isinstance(response, web.FileResponse):
        response.headers["Content-Security-Policy"] = " ".join(
            [_CONTENT_SECURITY_POLICY, *request.app[ORIGINS]]
        )
        response.headers["Referrer-Policy"] = "no-referrer"
        response.headers["Cache-Control"] = "no-cache"
