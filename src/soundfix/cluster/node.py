"""One node put together: its folder, its log, its service and its HTTP port.

The port is open from the first moment, and answers 503 with a reason until the node has a service. Uplinks
are taken all the while. A service that fails is replaced without disturbing the etcd member, and one whose
member has no vote works through the others'.
"""

import asyncio
import contextlib
import functools
import logging
import socket
import sqlite3
from collections.abc import Mapping
from dataclasses import dataclass, replace
from typing import Protocol

from aiohttp import web
from aiohttp.typedefs import Handler

from soundfix.cluster.backup.flushing import answer_flushes
from soundfix.cluster.backup.restore_peers import FolderHistories
from soundfix.cluster.backup.restoring import begin_from_own_archive
from soundfix.cluster.backup.trials import check_trial
from soundfix.cluster.connections import Port
from soundfix.cluster.files.folder import NodeFolder, locked
from soundfix.cluster.files.keys import load_first_tokens
from soundfix.cluster.files.origin import finish_adoption, name_founders
from soundfix.cluster.files.settings import NodeSettings, Settings
from soundfix.cluster.files.tls import clients_context
from soundfix.cluster.files.void_records import VoidRecords
from soundfix.cluster.front.lender import Lender
from soundfix.cluster.giving_back import give_back_last_requests
from soundfix.cluster.late_histories import merge_set_aside
from soundfix.cluster.ports import listen
from soundfix.cluster.quorum.backing import open_backing
from soundfix.cluster.quorum.channel import Order
from soundfix.cluster.quorum.holders import Holders
from soundfix.cluster.quorum.interface import Backing
from soundfix.cluster.quorum.superseded import LeftOut
from soundfix.cluster.quorum.voter import BeginLog
from soundfix.cluster.replaced_histories import hand_in, take_reports
from soundfix.cluster.roles.spare_cpus import SpareCpus
from soundfix.cluster.scrubbing import keep_scrubbing
from soundfix.cluster.service import Service
from soundfix.cluster.service_options import ServiceOptions
from soundfix.cluster.serving.usage import ThisMachine
from soundfix.cluster.serving.warm import KERNELS
from soundfix.cluster.splits import Splits
from soundfix.cluster.tasks import keep_running, running
from soundfix.compiler.cache import load_cached
from soundfix.model.errors import InputError
from soundfix.store.archive.writer import SyncFailed, upgrade_archive
from soundfix.store.ledger.inapplicable import Inapplicable
from soundfix.store.ledger.settings import Role
from soundfix.store.log.etcd import LogReplaced
from soundfix.store.log.interface import Trimmed
from soundfix.store.schema.blocks import ArchiveDamaged
from soundfix.store.schema.versions import NewerFormat
from soundfix.store.segments.files import SegmentAwaited, SegmentGone

_RESTART_S = 1.0
# A node is out of service while it copies, so one that can serve does not try again at once.
_COPY_AGAIN_S = 3600.0
_FORESEEN = (Trimmed, ArchiveDamaged, SyncFailed, SegmentAwaited)

_logger = logging.getLogger(__name__)


class _Replaceable(ArchiveDamaged):
    """The service was working, and was ended only to take a copy."""


class Apps(Protocol):
    """What clients and radio servers meet. It outlives the node's services."""

    def running(self) -> contextlib.AbstractAsyncContextManager[None]:
        """Does, until the block ends, the work that needs no service. The node's folder is locked."""

    async def exchange_uplinks(self, holders: Holders) -> None:
        """Has other nodes hold copies of its uplinks, and holds theirs, until cancelled."""

    def app(self, service: Service) -> web.Application:
        """Returns the application of a service that has not begun to run."""

    def waiting_app(self, first_tokens: Mapping[str, Role], not_ready: Handler) -> web.Application:
        """Returns the application for a time with no service. `not_ready` answers whatever needs one."""


async def run_node(
    settings: Settings, node: NodeSettings, apps: Apps, inherited: socket.socket | None = None
) -> None:
    """Runs until cancelled. Raises InputError for what only an operator can mend.

    `inherited` is the node's port, if its launcher has opened it.
    """
    try:
        await _run_in_folder(settings, node, apps, inherited)
    except LeftOut:
        with locked(node.dir):
            await hand_in(settings, node)
        raise


async def _run_in_folder(
    settings: Settings, node: NodeSettings, apps: Apps, inherited: socket.socket | None
) -> None:
    first_tokens = load_first_tokens(settings.keys)
    with locked(node.dir), inherited or listen(settings.http.listen, node.port) as listener:
        check_trial(settings, node)
        files = settings.http.certificate, settings.http.key
        port = Port(listener, clients_context(*files), lender := Lender(*files))
        spare_cpus = SpareCpus()
        async with running(lender.run(), spare_cpus.run()), apps.running():
            options = ServiceOptions(
                first_tokens=first_tokens,
                num_replicas=len(settings.replicas),
                nodes=[each.name for each in settings.nodes],
                calibrator=settings.calibration.options(),
                calibrator_processes=settings.calibration.processes,
                districts=settings.calibration.districts(),
                spare_cpus=spare_cpus,
                parts=settings.parts.options(),
                hardware=ThisMachine(runs_etcd=node.replica and not settings.embedded),
            )
            while True:
                try:
                    await _run_on_log(settings, node, options, port, apps)
                except LogReplaced as reason:
                    _logger.warning("starting afresh: %s", reason)
                    await (
                        _begin_log(node, reason.order)
                        if isinstance(reason, BeginLog)
                        else asyncio.sleep(_RESTART_S)
                    )


async def _begin_log(node: NodeSettings, order: Order) -> None:
    try:
        await asyncio.to_thread(begin_from_own_archive, node.dir, order.trust_clock, order.accept_loss)
        name_founders(node.dir, order.replicas)
    except (InputError, OSError, sqlite3.Error) as error:
        _logger.error("cannot begin a new log: %s", error)
        finish_adoption(node.dir)


async def _run_on_log(
    settings: Settings, node: NodeSettings, options: ServiceOptions, port: Port, apps: Apps
) -> None:
    folder = NodeFolder(node.dir, has_peers=not settings.embedded)
    folder.check_log(node.name, alone=settings.embedded)
    # A full disk must not silence the node: after a power cut the others wait for its answer.
    with contextlib.suppress(sqlite3.Error, OSError):
        folder.inspect_archive()
    async with open_backing(settings, node, folder, FolderHistories(node.dir)) as backing:
        backing.lag = options.lag
        options = replace(
            options,
            rest=backing.rest,
            relay=backing.relay,
            searches=backing.searches,
            vote_fault=backing.vote_fault,
            unlisted_voters=backing.unlisted_voters,
            damage=lambda: folder.damage or folder.lost_segment,
            is_replica=backing.is_replica,
            num_lacking=lambda: len(folder.lacking),
            ask_clocks=backing.ask_clocks,
            find_unready=backing.find_unready,
        )
        chores = [apps.exchange_uplinks(backing.holders)] if backing.holders else []
        async with running(*chores):
            await _Node(node.name, options, folder, backing, port, apps, settings.embedded).run()


@dataclass
class _Node:
    name: str
    options: ServiceOptions
    folder: NodeFolder
    backing: Backing
    port: Port
    apps: Apps
    is_alone: bool
    trouble: str | None = None
    """What keeps the archive from being opened."""
    copy_after_s: float = 0.0
    """How long it serves before it looks for a copy of a damaged archive."""

    def __post_init__(self) -> None:
        self._splits = Splits(self.folder)
        self._void = void = VoidRecords(self.folder.path)
        self.options = replace(
            self.options, history_fault=lambda: self._splits.fault or void.fault(), passed_over=void.files
        )

    @property
    def waiting_for(self) -> str:
        return "; ".join(filter(None, [self.trouble, self.backing.waiting_for]))

    async def run(self) -> None:
        failure: Exception | None = None
        while True:
            async with contextlib.AsyncExitStack() as not_ready:
                waiting = self.apps.waiting_app(self.options.first_tokens, self._answer_not_ready)
                await not_ready.enter_async_context(self.port.serving(waiting))
                await self._recover(failure)
                try:
                    await self._serve(not_ready)
                except (InputError, NewerFormat):
                    raise
                except Exception as error:
                    if not isinstance(error, _FORESEEN) and repr(error) != repr(failure):
                        _logger.exception("the service failed, and will start again")
                    failure = error

    async def _serve(self, not_ready: contextlib.AsyncExitStack) -> None:
        self.trouble = "bringing its archive to this release's format"
        await asyncio.to_thread(upgrade_archive, self.folder.archive)
        self.trouble = None
        # After a power cut the replicas hold an election meanwhile.
        await asyncio.to_thread(list, load_cached(KERNELS))
        service = Service(self.name, await self.backing.log(), self.folder.archive, self.options)
        # Made first, because it may add tasks that the service must have before it leads.
        app = self.apps.app(service)
        self.backing.seats = lambda: service.seats if service.ready else None
        self.backing.take_reports = functools.partial(take_reports, service, self.folder.archive)
        with self.folder.archiving(lambda: service.synced_position):
            flushes = answer_flushes(self.folder.path, service.until_archived, self.options.rest)
            merging = keep_running(lambda: merge_set_aside(self.folder.path, service))
            giving = keep_running(lambda: give_back_last_requests(self.folder.path, service))
            chores = flushes, merging, giving, keep_scrubbing(self.folder), self._splits.run(service)
            async with running(service.run(), *chores), self.port.serving(app):
                await not_ready.aclose()
                try:
                    await asyncio.sleep(self.copy_after_s)
                    await self.backing.until_replaceable()
                finally:
                    self.backing.take_reports = None
                    await self._hand_over(service)
        raise _Replaceable(self.folder.damage)

    async def _hand_over(self, service: Service) -> None:
        # A failure here must not take the place of a cancellation, or a stopped node would start again.
        try:
            await asyncio.gather(self.backing.step_back(), service.hand_over())
        except Exception:
            _logger.exception("its seats could not be handed over")

    async def _answer_not_ready(self, request: web.Request) -> web.Response:
        if request.path == "/healthz":
            return web.json_response({"alive": True})
        error = {"error": f"not ready: {self.waiting_for}"}
        return web.json_response(error, status=503, headers={"Retry-After": "1"})

    async def _recover(self, failure: Exception | None) -> None:
        """Returns once the archive is fit to be opened. Only a sound copy ever takes its place."""
        folder = self.folder
        if isinstance(failure, Inapplicable):
            with contextlib.suppress(OSError):  # It is tried again, until the disk has room for its entry.
                self._void.note(failure)
        if isinstance(failure, Trimmed):
            while not await self.backing.refill(str(failure)):
                await self._wait_with(f"the log has moved on from its archive ({failure})")
        elif isinstance(failure, ArchiveDamaged | SegmentGone):
            folder.damage = str(failure)
            # A check may miss what a read has met, so another node's copy is the better choice.
            self.copy_after_s = 0.0
            if not await self.backing.refill(folder.damage):
                await self._rest(f"checking its archive: {failure}")
                await self._inspect(whole=True)
                if isinstance(failure, _Replaceable) and folder.lacks_only_old_blocks:
                    self.trouble, self.copy_after_s = None, _COPY_AGAIN_S
                    return
        elif failure is not None or (folder.is_unread and not folder.damage):
            await self._rest(f"checking its archive: {failure or 'it could not be read'}")
            await self._inspect(whole=isinstance(failure, SyncFailed))
        while folder.damage and not await self.backing.refill(folder.damage):
            await self._wait_with(f"its archive is damaged ({folder.damage})")
        self.trouble = None

    async def _inspect(self, *, whole: bool) -> None:
        while True:
            try:
                return await asyncio.to_thread(self.folder.inspect_archive, whole=whole)
            except (sqlite3.Error, OSError) as error:
                await self._rest(f"cannot open the archive yet: {error}")

    async def _wait_with(self, fault: str) -> None:
        if self.is_alone:
            raise InputError(
                f"{self.folder.path} is unusable, as {fault}: restore the site from a backup. "
                "`soundfix backup FILE --incomplete` makes one of all that can still be read"
            )
        await self._rest(f"{fault}, and no node has sent a sound copy. If none has one, restore a backup")

    async def _rest(self, trouble: str) -> None:
        if trouble != self.trouble:
            _logger.warning("waiting: %s", trouble)
        self.trouble = trouble
        await asyncio.sleep(_RESTART_S)
