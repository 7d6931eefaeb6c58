"""What clients and radio servers meet on a node, from the start of its process to the end.

While the node has no service it still takes uplinks, from the tokens that its own archive knows. Those may be
out of date, so each token is judged again before its uplinks are stored.
"""

import contextlib
import sqlite3
import time
from collections.abc import AsyncIterator, Mapping, Sequence
from pathlib import Path

from aiohttp import web
from aiohttp.typedefs import Handler

from soundfix.cluster.files.origin import ARCHIVE_FILE
from soundfix.cluster.files.settings import NodeSettings, Settings
from soundfix.cluster.quorum.holders import Holders
from soundfix.cluster.service import Service
from soundfix.cluster.tasks import keep_running, running
from soundfix.connectors.assembly import Radios
from soundfix.connectors.backup_schedule import BackupSchedule
from soundfix.connectors.mqtt import Place
from soundfix.connectors.node_checks import NodeChecks
from soundfix.connectors.uplink_copies import exchange_uplinks
from soundfix.store.archive.reader import Archive
from soundfix.store.ledger.settings import TOKEN_PREFIX, Role, Token, decode_token, hash_token, new_token
from soundfix.store.schema.blocks import ArchiveDamaged
from soundfix.store.schema.state import Setting
from soundfix.web import radios
from soundfix.web.app import bare_app, create_app
from soundfix.web.calls import TOKEN, Call, bearer


class WebApps:
    """A node's `Apps`. Raises `InputError` if a broker's files are wrong."""

    def __init__(
        self, settings: Settings, node: NodeSettings, site_dir: Path, urls: Sequence[str] = ()
    ) -> None:
        """`urls` are those of all the nodes, if they are not as the settings give them."""
        self._urls = urls or [settings.http.url(each.host, each.port) for each in settings.nodes]
        self._settings, self._archive = settings, node.dir / ARCHIVE_FILE
        place = Place.among(node.name, (each.name for each in settings.nodes), len(settings.replicas))
        self._radios = Radios(node.name, node.dir, settings.mqtt, place)
        self._checks = NodeChecks(settings, node, self._radios.silent_brokers)
        self._node, self._site_dir = node, site_dir
        self._archived: Mapping[str, Setting] = {}

    def running(self) -> contextlib.AbstractAsyncContextManager[None]:
        return self._radios.running()

    async def exchange_uplinks(self, holders: Holders) -> None:
        await exchange_uplinks(self._radios.uplinks, holders)

    def app(self, service: Service) -> web.Application:
        settings = self._settings
        app = create_app(
            service,
            self._radios,
            settings.http.basemap,
            settings.alerts,
            self._urls,
            settings.site,
            self._checks,
            settings.http.tiles,
        )
        schedule = BackupSchedule(service, settings, self._node, self._site_dir)

        async def keep_backing_up(_: web.Application) -> AsyncIterator[None]:
            async with running(keep_running(schedule.run)):
                yield

        app.cleanup_ctx.append(keep_backing_up)
        return app

    def waiting_app(self, first_tokens: Mapping[str, Role], not_ready: Handler) -> web.Application:
        with (
            contextlib.suppress(sqlite3.Error, ArchiveDamaged),
            contextlib.closing(Archive(self._archive)) as archive,
        ):
            self._archived = archive.settings()

        def guarded(call: Call) -> Handler:
            async def serve(request: web.Request) -> web.StreamResponse:
                token = self._token(hash_token(bearer(request)), first_tokens)
                if token is None or token.role not in (call.role, "admin"):
                    return await not_ready(request)
                request[TOKEN] = token
                return await call.handler(request)

            return serve

        app = bare_app(self._radios, _closing)
        for call in radios.calls:
            app.router.add_route(call.method, call.path, guarded(call))
        app.router.add_route("*", "/{path:.*}", not_ready)
        return app

    def _token(self, digest: str, first_tokens: Mapping[str, Role]) -> Token | None:
        if setting := self._archived.get(TOKEN_PREFIX + digest):
            token = decode_token(setting.value)
            return None if token and token.has_expired(time.time()) else token
        return new_token(digest, first_tokens[digest], "", 0.0) if digest in first_tokens else None


@web.middleware
async def _closing(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Keep no connection open, so that a client's next request can meet the service."""
    response = await handler(request)
    response.force_close()
    return response
