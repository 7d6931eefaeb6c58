"""One node's service: the single face that the web layer, the connectors and the node's assembly see.

It puts the parts together and owns none of their logic. Every coroutine may raise `Unavailable`. Every
read but the feed's first passes the barrier, so none is older than one that any node has answered.
"""

import asyncio
import contextlib
import functools
import logging
import math
import time
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import NoReturn

from soundfix.cluster.errors import CursorGone, Unavailable
from soundfix.cluster.gauges import add_gauges
from soundfix.cluster.history_api import HistoryApi
from soundfix.cluster.roles.calibration.supervisor import HostNode
from soundfix.cluster.roles.calibrator import CalibratorRole
from soundfix.cluster.roles.core import Surroundings
from soundfix.cluster.roles.cores import CoreRole
from soundfix.cluster.roles.messages import Prepare
from soundfix.cluster.roles.old_debts import must_hold_old_debts
from soundfix.cluster.roles.parts_planner import PartsPlanner
from soundfix.cluster.roles.placer import Placer
from soundfix.cluster.roles.worker import shorten_pauses
from soundfix.cluster.service_options import ServiceOptions
from soundfix.cluster.serving.archive_work import CLIENT_PATIENCE_S
from soundfix.cluster.serving.archiver import Archiver
from soundfix.cluster.serving.batteries import Batteries
from soundfix.cluster.serving.bundler import GAP_BOUNDS_S, Bundler
from soundfix.cluster.serving.census import Census
from soundfix.cluster.serving.day_sums import DaySums
from soundfix.cluster.serving.epochs_api import EpochsApi
from soundfix.cluster.serving.feed import FeedTail, Listener
from soundfix.cluster.serving.field_notes import Marks
from soundfix.cluster.serving.fixes import Fixes
from soundfix.cluster.serving.housekeeping import Housekeeping
from soundfix.cluster.serving.intake import Intake, Room
from soundfix.cluster.serving.metrics import Metrics
from soundfix.cluster.serving.peers import NodeHealth
from soundfix.cluster.serving.presence import Presence
from soundfix.cluster.serving.replica import Replica
from soundfix.cluster.serving.retention import Retention
from soundfix.cluster.serving.seats import Seats, Tenure
from soundfix.cluster.serving.senders_api import SendersApi
from soundfix.cluster.serving.usage import Usages
from soundfix.cluster.serving.vacancies import mark_vacancies
from soundfix.cluster.serving.warm import warm_up
from soundfix.cluster.tasks import keep_running, running, task_group
from soundfix.model.arrays import Floats
from soundfix.model.report import Report
from soundfix.site.balancing.capacity import Capacity
from soundfix.site.health.reachability import Verdicts
from soundfix.site.parts.checkpoint import Backlog, site_backlog, site_verdicts
from soundfix.store.archive.reader import Archive
from soundfix.store.archive.writer import create_archive
from soundfix.store.feed.stretch import Stretch
from soundfix.store.ledger.fix_sets import KNOWN_SOUNDS, TIES
from soundfix.store.ledger.machine import Ledger
from soundfix.store.ledger.senders import Sender
from soundfix.store.ledger.settings import Token
from soundfix.store.ledger.tail import Tail
from soundfix.store.log.interface import Log
from soundfix.store.schema.records import CALIBRATOR, LEADER, SeatName

_LOOK_EVERY_S = 0.025
_ANYBODY = Sender()

_logger = logging.getLogger(__name__)


class Service(SendersApi, HistoryApi):
    """Opens the archive at once, creating it if there is none; `run` does the rest, and closes it."""

    def __init__(
        self, name: str, log: Log, archive_path: Path, options: ServiceOptions | None = None
    ) -> None:
        self.name = name
        self._options = options = options or ServiceOptions()
        self._num_expiries, self._next_expiry_s = 0, math.inf
        self.rest, self.lag = options.rest, options.lag
        self.late_fault: Callable[[], str | None] = lambda: None
        """What an admin did in a history that this node has set aside, and the site has not done."""
        metrics = Metrics()
        self.registry, self.crashes = metrics.registry, metrics.crashes
        """This node's metrics, to which others may add, and `Metrics.crashes`."""
        self._pauses = metrics.pause
        if not archive_path.exists():
            create_archive(archive_path)
        with contextlib.ExitStack() as files:
            archive = files.enter_context(contextlib.closing(Archive(archive_path, CLIENT_PATIENCE_S)))
            ledger = Ledger(archive)
            self._archiver = files.enter_context(
                contextlib.closing(
                    Archiver(archive_path, ledger, metrics, self.rest, options.num_replicas > 1)
                )
            )
            tail = files.enter_context(contextlib.closing(Tail(ledger.reports, ledger.state.next_report_id)))
            self._files = files.pop_all()
        warm_up(ledger)
        self.roster = ledger.roster
        self._state = ledger.state
        gap_bounds_s = GAP_BOUNDS_S if options.num_replicas > 1 else (0.0, 0.0)
        bundler = Bundler(log, gap_bounds_s, max(len(options.nodes), 1))
        self._replica = replica = Replica(name, log, bundler, options.relay, ledger, self._archiver, metrics)
        replica.passed_over, replica.cadence.is_spaced = options.passed_over, options.num_replicas > 1
        self._presence = presence = Presence(
            name,
            options.num_replicas,
            options.nodes,
            replica,
            options.wall_clock,
            options.ask_clocks,
            self.lag,
        )
        self.agreement, presence.agreement.is_replica = presence.agreement, options.is_replica
        self.census = census = Census(replica, archive, presence.now_s)
        usages = Usages(replica, options.hardware, lambda: self._core.cpu_s() | self._calibrator.cpu_s())
        prepare = Prepare(
            str(archive_path), options.calibrator, options.calibrator_processes, districts=options.districts
        )
        host = HostNode(replica, presence, census, metrics, prepare)
        if spare_cpus := options.spare_cpus:
            spare_cpus.is_node_late, spare_cpus.mapping_share = self.lag.needs_cpus, host.precedence.cpu_share
            spare_cpus.pause_s = lambda: self.lag.pause_s
        holds = functools.partial(must_hold_old_debts, presence, census, usages, host.precedence)
        surroundings = Surroundings(replica, presence, census, metrics, tail, holds_old_debts=holds)
        self._core: CoreRole = CoreRole(surroundings, options.start_worker)
        self.feed = FeedTail(replica, presence, metrics)
        self.marks = Marks(replica, presence)
        self.ties = Fixes(TIES, replica, presence.now_s)
        self.test_sounds = Fixes(KNOWN_SOUNDS, replica, presence.now_s)
        self.epochs = EpochsApi(replica, self.barrier)
        self.retention = Retention(replica, metrics, presence.now_s)
        self.intake = Intake(replica, presence, census, metrics)
        self._calibrator: CalibratorRole = CalibratorRole(host, options.start_worker, options.searches)
        self._seats = Seats(replica, presence, metrics, {LEADER: self._core, CALIBRATOR: self._calibrator})
        self._seats.used_share = lambda: usages.used_share(presence.peers.beats(time.monotonic()))
        self._seats.on_silence = self._core.expect
        self._leader_work = self._core.leader_work
        self._leader_work.append(self._run_leader_tasks)
        presence.faults, presence.core_lag = self.faults, self._core.site_lag
        presence.core_lag_s = self._core.held_lag_s
        planner = PartsPlanner(replica, presence, census, usages, options.parts)
        self._balancing = [planner.work, Placer(replica, presence, census, usages, planner).work]
        self._leader_work += self._balancing
        presence.usage, self._usages = usages.if_due, usages
        self._leader_tasks: list[Callable[[], Awaitable[None]]] = [self.retention.keep_deleting]
        self.batteries = Batteries(self, lambda: self.heard, presence.now_s)
        self._leader_tasks.append(self.batteries.keep_recording)
        add_gauges(surroundings, self._core, options.relay)

    async def run(self) -> None:
        """Serve until cancelled. Raises `Trimmed` or `ArchiveDamaged` if the archive must be refilled."""
        parts = [self._replica.run, self._archiver.run, self._presence.run, self._core.run, self.intake.run]
        parts += [
            self._replica.cadence.run,
            self.census.run,
            self.census.keep_reading_ahead,
            self._calibrator.run,
        ]
        parts += [Housekeeping(self._archiver, self._replica.ledger).run, self.retention.keep_measuring]
        parts += [self._seats.run, lambda: mark_vacancies(self._replica, self._presence)]
        parts += [lambda: keep_running(self._compare_histories)]
        try:
            async with running(*(part() for part in parts)):
                await self._watch_readiness()
        except asyncio.CancelledError:
            self._archiver.write_rest()
            raise
        finally:
            self._set_ready(False)
            self._replica.close()
            self._files.close()

    async def hand_over(self) -> None:
        """Before a stop, give this node's parts to others as they become ready. It waits only briefly."""
        if self.ready:
            await self._seats.hand_over()

    @property
    def ready(self) -> bool:
        """Whether the node is caught up, warm, able to store, and in touch with a majority."""
        return self._presence.ready

    @property
    def vote_fault(self) -> str | None:
        """Why this replica has no vote. It can still serve, through the others' members."""
        return (cause := self._options.vote_fault()) and f"it has no vote: {cause}"

    def faults(self) -> list[str]:
        """Return what on this node does not work."""
        namesake = "another machine runs under its name" if self._presence.has_namesake else None
        damage = (cause := self._options.damage()) and f"its archive is damaged: {cause}"
        count = self._options.num_lacking() * self._options.is_replica()
        lacking = f"it has yet to copy {count} segments of history from other nodes" if count else None
        filling = self.retention.fault() if self._options.is_replica() else None
        parts = (
            damage or self._options.history_fault(),
            self.late_fault(),
            lacking,
            filling,
            self._archiver.failure,
            self._core.fault(),
            self._calibrator.fault(),
        )
        unlisted = [
            f"{name} has a vote, but is not in its settings" for name in self._options.unlisted_voters()
        ]
        votes = self.vote_fault, namesake, *unlisted
        return list(filter(None, (*votes, *parts, self.intake.throttle.fault())))

    @property
    def seats(self) -> list[SeatName]:
        """Those that this node is working in."""
        return list(self._presence.holds)

    @property
    def synced_position(self) -> int:
        """How much of the log this node's archive has safe from a power cut."""
        return self._archiver.synced_position

    @property
    def cursor(self) -> int:
        """The last line given to listeners."""
        return self.feed.cursor

    @property
    def floor_cursor(self) -> int:
        """The cursor that the last restore jumped to, or 0."""
        return self._state.floor_cursor

    @property
    def num_token_changes(self) -> int:
        """Rises as a token is issued, revoked or expires, before listeners hear of any later line."""
        if self._next_expiry_s < math.inf and self._presence.now_s() >= self._next_expiry_s:
            self._num_expiries, self._next_expiry_s = self._num_expiries + 1, math.inf
        return self.feed.num_token_changes + self._num_expiries

    def token_with(self, digest: str) -> Token | None:
        """Its caller may go by the answer for as long as `num_token_changes` stands."""
        if (token := super().token_with(digest)) and token.expires:
            self._next_expiry_s = min(self._next_expiry_s, token.expires)
        return token

    def now_s(self) -> float:
        """Return the time on the service's clock."""
        return self._presence.now_s()

    def health(self) -> list[NodeHealth]:
        """Return every node of the site, and any other that has been heard lately."""
        return self._presence.peers.health(time.monotonic(), self._presence.nodes)

    def capacity(self) -> Capacity:
        """Return how near the site is to its limit."""
        return self._usages.capacity(self._presence.peers.beats(time.monotonic()), self._options.num_replicas)

    async def checked_health(self) -> list[NodeHealth]:
        """Like `health`, but vouch only for nodes that are heard from now. A beat may be 13 s old."""
        asked_s = time.monotonic()
        unready = await self._options.find_unready([node.name for node in self.health() if node.ready])
        unheard = await self._presence.find_unheard(unready, asked_s)
        return [node.unheard() if node.name in unheard else node for node in self.health()]

    def last_heard(self) -> tuple[Floats, Verdicts]:
        """Return when each array last reported, and what the leader last made of their silences."""
        heard_s = self._replica.ledger.last_heard["received_s"]
        return heard_s, site_verdicts(self._state.checkpoints, len(heard_s))

    def backlog(self) -> Backlog | None:
        """Return what the parts' backfills have yet to locate, as of their last checkpoints."""
        return site_backlog(self._state.checkpoints, self.now_s())

    def while_leading(self, task: Callable[[], Awaitable[None]]) -> None:
        """Start the task whenever this node begins to lead, and cancel it when it stops."""
        self._leader_tasks.append(task)

    def expecting(self, num_lines: int, is_backlog: bool = False) -> Room:
        """Keep room for a request while it is parsed and submitted. Raises `Overloaded`."""
        self._require_ready()
        return self.intake.expecting(num_lines, is_backlog)

    async def submit(self, reports: Sequence[Report], sender: Sender = _ANYBODY) -> dict[int, str]:
        """Return once the reports are durable, with the index and cause of any that were refused.

        Raises `Overloaded`, and `InputError` past `intake.MAX_REQUEST_REPORTS`.
        """
        return await self.submit_soon(reports, sender)

    def submit_soon(
        self, reports: Sequence[Report], sender: Sender, is_backlog: bool = False
    ) -> asyncio.Future[dict[int, str]]:
        """Like `submit`, for a caller that has no task. A sender may say that its reports can wait."""
        self._require_ready()
        return self.intake.submit(reports, sender, is_backlog)

    def _require_ready(self) -> None:
        if not self.ready:
            is_behind = self._presence.is_behind() and self._replica.log.connected
            cause = ": it has fallen behind the log, as when overloaded" if is_behind else ""
            raise Unavailable(self._archiver.failure or f"this node is not ready{cause}")

    def subscribe(self, listener: Listener) -> Callable[[], None]:
        """Tell the listener of everything after `cursor`. Call the result to stop."""
        self.feed.listeners.append(listener)
        return lambda: self.feed.listeners.remove(listener)

    async def resolve_cursor(self, text: str | None) -> int:
        """Return where a feed resumes: "0" is the start and None the present end. Raises `CursorGone`."""
        # From a cursor that this node has reached, the stream brings everything later whenever it is applied.
        if text is not None and self.ready:
            with contextlib.suppress(CursorGone):
                return self.feed.resolve(text)
        await self.barrier()
        return self.cursor if text is None else self.feed.resolve(text)

    async def lines_after(self, cursor: int, limit: int = 500) -> Stretch:
        """Return the next lines. A client that is given none joins the live ones with no gap."""
        return await self.feed.lines_after(cursor, limit)

    async def _compare_histories(self) -> None:
        options = self._options
        sums = DaySums(
            self.name,
            lambda: [node.name for node in self.health()],
            options.num_replicas,
            self._replica,
            self.agreement,
        )
        await sums.run(lambda: self.ready and not options.num_lacking())

    async def _run_leader_tasks(self, _: Tenure) -> None:
        async with task_group() as tasks:
            for task in self._leader_tasks:
                tasks.create_task(keep_running(task))

    async def _watch_readiness(self) -> NoReturn:
        shorten_pauses()
        while True:
            due_s = math.inf if self.rest.is_resting else time.monotonic() + _LOOK_EVERY_S
            await self.rest.sleep(_LOOK_EVERY_S)
            self.lag.note_pause(late_s := max(time.monotonic() - due_s, 0.0))
            if due_s < math.inf:
                self._pauses.observe(late_s)
            ready = self._presence.current and self._core.has_run and not self._archiver.failure
            if ready and not self.ready:
                try:
                    await self._add_first_tokens(self._options.first_tokens)
                    # It is made now, so that every backup has it.
                    await self.evidence_secret()
                except Unavailable:
                    continue
            self._set_ready(ready)

    def _set_ready(self, ready: bool) -> None:
        if ready != self.ready:
            _logger.info("%s is %s", self.name, "ready" if ready else "not ready")
            self._presence.ready = ready
            self.rest.wake()
            if not ready:
                for listener in list(self.feed.listeners):
                    listener.cut_off()
