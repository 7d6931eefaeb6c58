"""What nodes say to each other outside the log: how far they have got, and copies of their archives.

Both ends show a certificate of the site. Nothing here needs a majority, or a working log.
"""

import asyncio
import contextlib
import io
import logging
import os
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Sequence
from pathlib import Path
from typing import Protocol, TypeVar

import aiohttp
import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from soundfix.cluster.files.keys import tls_context
from soundfix.cluster.files.origin import Origin, Untried
from soundfix.cluster.files.settings import LogSettings, NodeSettings
from soundfix.cluster.quorum.links import SATELLITE_S, Links
from soundfix.cluster.quorum.placing import Burden
from soundfix.cluster.quorum.raft_port import RaftPorts
from soundfix.cluster.quorum.rejoin import Holding
from soundfix.cluster.serving.relay import RELAY_PATH, Relay
from soundfix.cluster.serving.search_port import SEARCH_PATH, SearchPort
from soundfix.cluster.tasks import running
from soundfix.store.log.etcd_quorum import Identity
from soundfix.store.schema.blocks import ArchiveDamaged

SEGMENTS_PATH = "/v1/segments"

_CONNECT_TIMEOUT_S = 1.0
_PROGRESS_TIMEOUT_S = 1.0
_UPLINKS_TIMEOUT_S = 2.0
_REPORTS_TIMEOUT_S = 300.0  # That is a few megabytes on a thin link.
# Answering means reading up to 128 MB of write-ahead log.
_HOLDING_TIMEOUT_S = 10.0
_HISTORIES_TIMEOUT_S = 120.0  # the same, for each history that it has set aside
# An earlier release's archive can take minutes to copy. Meanwhile the sender shows that it lives.
_COPYING, _COPIED = b".", b"\n"
_COPYING_EVERY_S = 1.0
_ARCHIVE_SILENCE_S = 15.0
_CHUNK_BYTES = 1 << 20

_T = TypeVar("_T")
_logger = logging.getLogger(__name__)


class Progress(msgspec.Struct, frozen=True):
    """Asked afresh for every decision, so it always speaks of the disk that the node has now."""

    origin: Origin
    # The archive is synced through this position.
    archived: int
    # It would like the log kept after this position: `archived`, or where the copy that it is fetching ends.
    needs_after: int
    # Whether its etcd member is on its way from learner to voter.
    joining: bool
    archive_bytes: int
    # None unless it is a replica that is ready.
    burden: Burden | None = None
    # As `NodeFolder.site`.
    site: int = 0
    # The machine's own clock.
    wall_s: float | None = None
    # As `NodeFolder.taken_up`.
    taken_up: list[Origin] = []
    # The Raft addresses of the replicas that its settings list, by name.
    replicas: dict[str, str] = {}
    # As `archived`, though an old block be damaged. 0 unless the node is ready.
    served: int = 0
    # Whether it lacks a segment with records that the log still holds, and so may not vouch for them.
    lacks_logged: bool = False
    # Whether it lacks a segment from before the log began.
    lacks_base: bool = False
    # Whether its etcd member is a voter in a majority.
    voting: bool = False
    # How long its disk takes to make a write durable. None unless it has an etcd member.
    sync_s: float | None = None
    # How many segments it has no sound file of.
    num_lacking: int = 0
    # As `NodeFolder.is_trial`.
    is_trial: bool = False
    # Whether its service is.
    is_ready: bool = False
    # The replicas that did not answer its last probe.
    unheard: list[str] = []
    # Whether it runs an etcd member, or is trying to.
    is_replica: bool = False
    # As `Roster.names` and `Roster.layout`.
    lineup: list[str] = []
    layout: int = 0
    # Whether its own settings leave it out of `replicas`.
    is_unlisted: bool = False
    # As `Standby.could_vote`.
    could_vote: bool = False
    # The last position that its member's log had past the archive when the node started, or 0.
    logged: int = 0

    def is_ready_spare(self, layout: int) -> bool:
        """Returns whether it could take an empty place among nodes with this `layout`."""
        return self.could_vote and self.is_ready and not self.is_replica and self.layout == layout

    def lacks_history(self, replicas: Iterable["Progress"]) -> bool:
        """Returns whether it has yet to copy some. One that is not ready may not know which."""
        is_behind = not (self.archived and self.served) and any(each.served for each in replicas)
        return is_behind or self.num_lacking > 0


class Order(msgspec.Struct, frozen=True):
    """The operator's word that a node is to begin a new log from its archive, with these replicas."""

    replicas: list[str]
    trust_clock: bool
    accept_loss: bool = False
    """Whether it may do so though its log cannot be read on from its archive."""


class Histories(Protocol):
    """The histories in a node's folder. Both calls block."""

    def tell(self) -> bytes:
        """Returns what a restore on another machine must know of them. Raises OSError."""

    def merge_later(
        self, untried: Untried, replicas: Sequence[bytes], workers: Sequence[bytes], majority: int
    ) -> None:
        """Amends the restored archive by what the other nodes tell. Raises OSError."""


class Answers(Protocol):
    relay: Relay
    searches: SearchPort
    take_reports: Callable[[bytes], Awaitable[bool]] | None

    def progress(self) -> Progress: ...

    async def holding(self) -> Holding: ...

    async def histories(self) -> bytes: ...

    def archive_copy(self) -> contextlib.AbstractAsyncContextManager[Path]: ...

    def segment_file(self, name: str) -> Path | None: ...

    def go_on_without(self, names: Sequence[str]) -> None: ...

    def begin_log(self, order: Order) -> None: ...

    async def hold_uplinks(self, copies: bytes) -> bool: ...


@contextlib.asynccontextmanager
async def answering(node: NodeSettings, identity: Identity, answers: Answers) -> AsyncIterator[None]:
    async def progress(_: web.Request) -> web.Response:
        return web.Response(body=msgspec.json.encode(answers.progress()))

    async def holding(_: web.Request) -> web.Response:
        return web.Response(body=msgspec.json.encode(await answers.holding()))

    async def histories(_: web.Request) -> web.Response:
        try:
            return web.Response(body=msgspec.json.encode(await answers.histories()))
        except OSError as error:
            raise web.HTTPServiceUnavailable from error

    async def archive(request: web.Request) -> web.StreamResponse:
        response = web.StreamResponse()
        with contextlib.suppress(ConnectionError):
            await response.prepare(request)
            try:
                await _send_archive(response, answers)
            except ArchiveDamaged as error:
                _logger.error("the archive is damaged, so no copy was sent: %s", error)
        return response

    async def segment(request: web.Request) -> web.StreamResponse:
        if (path := answers.segment_file(request.match_info["name"])) is None:
            raise web.HTTPNotFound
        return web.FileResponse(path, _CHUNK_BYTES)

    async def without(request: web.Request) -> web.Response:
        answers.go_on_without(msgspec.json.decode(await request.read(), type=list[str]))
        return web.Response()

    async def begin(request: web.Request) -> web.Response:
        answers.begin_log(msgspec.json.decode(await request.read(), type=Order))
        return web.Response()

    async def reports(request: web.Request) -> web.Response:
        if not (answers.take_reports and await answers.take_reports(await request.content.read())):
            raise web.HTTPServiceUnavailable
        return web.Response()

    async def uplinks(request: web.Request) -> web.Response:
        if not await answers.hold_uplinks(await request.content.read()):
            raise web.HTTPServiceUnavailable
        return web.Response()

    @web.middleware
    async def while_open(request: web.Request, handler: Handler) -> web.StreamResponse:
        # A connection that was still being set up outlives the runner, and must not speak for a later run.
        if runner.sites:
            return await handler(request)
        (refusal := web.Response(status=503)).force_close()
        return refusal

    app = web.Application(middlewares=[while_open])
    app.add_routes(
        [
            web.get("/v1/progress", progress),
            web.get("/v1/holding", holding),
            web.get("/v1/histories", histories),
            web.get("/v1/archive", archive),
            web.get(SEGMENTS_PATH + "/{name}", segment),
            web.put("/v1/without", without),
            web.put("/v1/begin", begin),
            web.put("/v1/reports", reports),
            web.put("/v1/uplinks", uplinks),
            web.get(RELAY_PATH, answers.relay.answer),
            web.post(SEARCH_PATH, answers.searches.answer),
        ]
    )
    runner = web.AppRunner(app, access_log=None, shutdown_timeout=0.1)
    await runner.setup()
    try:
        context = tls_context(identity, ssl.Purpose.CLIENT_AUTH)
        await web.TCPSite(runner, node.bind_host, node.peer_port, ssl_context=context).start()
        yield
    finally:
        await runner.cleanup()


async def _send_archive(response: web.StreamResponse, answers: Answers) -> None:
    async def show_life() -> None:
        with contextlib.suppress(ConnectionError):
            while True:
                await asyncio.sleep(_COPYING_EVERY_S)
                await response.write(_COPYING)

    async with contextlib.AsyncExitStack() as stack:
        async with running(show_life()):
            path = await stack.enter_async_context(answers.archive_copy())
        await response.write(_COPIED)
        with path.open("rb") as file:
            while chunk := await asyncio.to_thread(file.read, _CHUNK_BYTES):
                await response.write(chunk)


class Peers:
    """Asks other nodes. One that does not answer in time gives None."""

    def __init__(self, identity: Identity, links: Links | None = None) -> None:
        self.links = links or Links(identity, LogSettings(), SATELLITE_S)
        connector = aiohttp.TCPConnector(ssl=tls_context(identity, ssl.Purpose.SERVER_AUTH))
        self._session = aiohttp.ClientSession(connector=connector, raise_for_status=True)
        self.etcd = RaftPorts(self._session, self.links)

    async def progress(self, nodes: Sequence[NodeSettings]) -> dict[str, Progress | None]:
        return await self._ask_all(nodes, "progress", Progress, _PROGRESS_TIMEOUT_S)

    async def holdings(self, nodes: Sequence[NodeSettings]) -> dict[str, Holding | None]:
        # The quick question first, so that one paused node does not cost the long wait.
        alive = await self.progress(nodes)
        if None in alive.values():
            nodes = [node for node in nodes if alive[node.name] is not None]
        return dict.fromkeys(alive) | await self._ask_all(nodes, "holding", Holding, _HOLDING_TIMEOUT_S)

    async def histories(self, nodes: Sequence[NodeSettings]) -> dict[str, bytes | None]:
        return await self._ask_all(nodes, "histories", bytes, _HISTORIES_TIMEOUT_S)

    async def fetch_archive(self, node: NodeSettings, path: Path) -> None:
        """Raises aiohttp.ClientError or OSError."""
        timeout = aiohttp.ClientTimeout(
            connect=self.links.allow_s(_CONNECT_TIMEOUT_S), sock_read=_ARCHIVE_SILENCE_S
        )
        async with self._session.get(_url(node, "archive"), timeout=timeout) as response:
            while await response.content.read(1) == _COPYING:
                pass
            with path.open("wb") as file:
                async for chunk in response.content.iter_chunked(_CHUNK_BYTES):
                    await asyncio.to_thread(file.write, chunk)
                file.flush()
                await asyncio.to_thread(os.fsync, file.fileno())

    async def tell_to_go_on(self, node: NodeSettings, without: Sequence[str]) -> None:
        """Raises aiohttp.ClientError or OSError."""
        timeout = aiohttp.ClientTimeout(total=_HOLDING_TIMEOUT_S)
        async with self._session.put(_url(node, "without"), json=list(without), timeout=timeout):
            pass

    async def tell_to_begin(self, node: NodeSettings, order: Order) -> None:
        """Has a replica begin a new log from its archive. Raises aiohttp.ClientError or OSError."""
        timeout = aiohttp.ClientTimeout(total=_HOLDING_TIMEOUT_S)
        async with self._session.put(_url(node, "begin"), data=msgspec.json.encode(order), timeout=timeout):
            pass

    async def give_reports(self, node: NodeSettings, reports: bytes) -> None:
        """Returns once that node's site has them. Raises aiohttp.ClientError or OSError."""
        timeout = aiohttp.ClientTimeout(total=_REPORTS_TIMEOUT_S)
        async with self._session.put(_url(node, "reports"), data=io.BytesIO(reports), timeout=timeout):
            pass

    async def give_uplinks(self, node: NodeSettings, copies: bytes) -> bool:
        """Returns whether that node's disk has them."""
        timeout = aiohttp.ClientTimeout(total=self.links.allow_s(_UPLINKS_TIMEOUT_S))
        try:
            async with self._session.put(_url(node, "uplinks"), data=io.BytesIO(copies), timeout=timeout):
                return True
        except (aiohttp.ClientError, OSError):
            return False

    async def aclose(self) -> None:
        await self._session.close()

    async def _ask_all(
        self, nodes: Sequence[NodeSettings], question: str, kind: type[_T], timeout_s: float
    ) -> dict[str, _T | None]:
        answers = await asyncio.gather(*(self._get(_url(node, question), kind, timeout_s) for node in nodes))
        return {node.name: answer for node, answer in zip(nodes, answers, strict=True)}

    async def _get(self, url: str, kind: type[_T], timeout_s: float) -> _T | None:
        allow_s = self.links.allow_s
        timeout = aiohttp.ClientTimeout(total=allow_s(timeout_s), connect=allow_s(_CONNECT_TIMEOUT_S))
        try:
            async with self._session.get(url, timeout=timeout) as response:
                return msgspec.json.decode(await response.read(), type=kind)
        except (aiohttp.ClientError, OSError):
            return None


def _url(node: NodeSettings, question: str) -> str:
    return f"https://{node.address(node.peer_port)}/v1/{question}"
