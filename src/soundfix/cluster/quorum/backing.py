"""What stands behind a node's service: a log, kept short, and a way to get an archive that fits it.

`Embedded` is the whole of that on one machine. `Replicated` runs this node's part of a cluster.
"""

import asyncio
import contextlib
import functools
import logging
import sqlite3
import time
from collections.abc import AsyncIterator, Callable, Collection, Sequence
from pathlib import Path

from msgspec.structs import replace

from soundfix.cluster.files.folder import NodeFolder
from soundfix.cluster.files.keys import identity_of
from soundfix.cluster.files.origin import EMBEDDED_LOG_FILE, ETCD_FOLDER, SPARE_FILE
from soundfix.cluster.files.settings import LogSettings, NodeSettings, Settings
from soundfix.cluster.quorum.channel import Histories, Order, Peers, Progress, answering
from soundfix.cluster.quorum.copied_folder import is_copy
from soundfix.cluster.quorum.election_timer import ElectionTimer
from soundfix.cluster.quorum.etcd_member import has_no_vote, raft_url
from soundfix.cluster.quorum.fan_out import FanOut
from soundfix.cluster.quorum.fetching import Fetcher
from soundfix.cluster.quorum.holders import Holders
from soundfix.cluster.quorum.interface import Backing, Embedded, Seats, TakeReports
from soundfix.cluster.quorum.leading import Lead
from soundfix.cluster.quorum.links import Links
from soundfix.cluster.quorum.membership import connect, find_majority
from soundfix.cluster.quorum.placing import Burden, DiskTimer, StolenTime
from soundfix.cluster.quorum.refilling import Refiller
from soundfix.cluster.quorum.rejoin import Holding, majority
from soundfix.cluster.quorum.roster import Roster
from soundfix.cluster.quorum.spare import Spare, check_not_emptied
from soundfix.cluster.quorum.standby import Standby
from soundfix.cluster.quorum.superseded import why_superseded
from soundfix.cluster.quorum.trimming import Trimmer
from soundfix.cluster.quorum.voter import StoodDown, Voter
from soundfix.cluster.serving.lag import Lag
from soundfix.cluster.serving.relay import Relay
from soundfix.cluster.serving.search_port import SearchPort
from soundfix.cluster.tasks import running
from soundfix.model.errors import InputError
from soundfix.store.log.etcd import EtcdLog
from soundfix.store.log.etcd_quorum import Member
from soundfix.store.log.interface import Log, Trimmed, Unavailable
from soundfix.store.log.rest import Rest
from soundfix.store.log.sqlite import SqliteLog
from soundfix.store.recovery.archive_files import export_state
from soundfix.store.schema.blocks import ArchiveDamaged
from soundfix.store.schema.state import fingerprint
from soundfix.store.segments.files import NAME, folder_of

_RETRY_S = 0.1
# The log is longer than `keep_s` by at most one part in this many.
_TRIMS_PER_KEEP = 6
_ASK_EVERY_S = 1.0
_ROLL_CALL_S = 0.5  # A client waits for this.

_logger = logging.getLogger(__name__)


def open_backing(
    settings: Settings, node: NodeSettings, folder: NodeFolder, histories: Histories | None = None
) -> contextlib.AbstractAsyncContextManager[Backing]:
    return (
        _embedded(settings.log, folder)
        if settings.embedded
        else _replicated(settings, node, folder, histories)
    )


@contextlib.asynccontextmanager
async def _embedded(settings: LogSettings, folder: NodeFolder) -> AsyncIterator[Backing]:
    async def keep_trimming() -> None:
        trimmer = Trimmer(settings)
        while True:
            if backing.seats() is not None:
                await spare.renew_if_due()
            through = trimmer.trim_through(time.monotonic(), [folder.synced], folder.synced)
            await _trim(log, spare.limit_trim(through))
            await asyncio.sleep(settings.keep_s / _TRIMS_PER_KEEP)

    if folder.origin.base and not (folder.archive.exists() or (folder.path / SPARE_FILE).exists()):
        raise InputError(f"{folder.archive} is missing: restore the site from a backup")
    if folder.is_unread and not (folder.path / EMBEDDED_LOG_FILE).exists():
        raise InputError(f"cannot read {folder.archive}: {folder.damage or 'look for a full disk'}")
    check_not_emptied(folder)
    log = SqliteLog(folder.path / EMBEDDED_LOG_FILE, folder.archived)
    try:
        backing = Embedded(log, spare := Spare(folder, log))
        async with running(keep_trimming()):
            yield backing
    finally:
        await log.close()


class Replicated:
    def __init__(
        self,
        settings: Settings,
        node: NodeSettings,
        folder: NodeFolder,
        members: dict[str, Member],
        peers: Peers,
        histories: Histories | None,
    ) -> None:
        self._histories = histories
        self.rest = Rest()
        self.relay = Relay(settings, identity_of(settings.keys, node.name))
        self.searches = SearchPort(settings, identity_of(settings.keys, node.name))
        self.holders = Holders(settings, node.name, peers)
        self.seats: Seats = lambda: None
        self.lag = Lag()
        self.take_reports: TakeReports | None = None
        self._settings = settings
        self._disk, self._stolen = DiskTimer(node.dir), StolenTime()
        self._names: dict[Member | None, str] = {member: name for name, member in members.items()}
        self._name = node.name
        self._others = [other for other in settings.nodes if other.name != node.name]
        self._folder = folder
        self._peers = peers
        self._replicas = replicas = Roster(settings, node.name, members, peers)
        self._node = node
        self._standby = Standby(node, folder, replicas, peers, self.progress)
        self._new_voter = functools.partial(
            Voter, settings, node, folder, replicas, peers, histories, self.rest, self.progress
        )
        had_place = folder.untried or ((node.dir / ETCD_FOLDER).exists() and not has_no_vote(node))
        self._voter = self._new_voter() if node.replica or (had_place and self._standby.has_etcd) else None
        self._home = members[node.name]
        self._log: asyncio.Future[Log] = asyncio.get_running_loop().create_future()
        self._refiller = Refiller(settings, folder, peers, self._live_peers)
        self._lead = Lead(
            settings,
            node.name,
            members,
            peers,
            self.progress,
            lambda: self._live_peers([each for each in replicas.nodes if each.name != node.name]),
            lambda: self.relay.gatherer() == node.name,
            lambda name: name in self.lag.ready_others,
        )
        self._lacks_copies = False
        self._known_trimmed = 0
        self._logged_bytes: Callable[[], int] = int
        self._etcd_leader: Callable[[], Member | None] = lambda: None
        self._fan_out = FanOut()
        self._orders = asyncio.Queue[Order]()
        self._closing_gap = asyncio.Lock()

    @property
    def waiting_for(self) -> str:
        if fault := self._refiller.waiting_for or self.vote_fault():
            return fault
        if self._lacks_copies:
            return "waiting until a majority of the replicas have a copy of the archive"
        return "starting" if self._log.done() else "looking for a majority of the replicas"

    def is_replica(self) -> bool:
        return self._voter is not None

    def keeps_all(self) -> bool:
        """Whether it is to have every segment."""
        return self._node.replica or self.is_replica() or self._standby.is_chosen

    def vote_fault(self) -> str | None:
        return None if self._voter is None else self._voter.waiting_for

    def unlisted_voters(self) -> list[str]:
        return [] if self._voter is None else self._voter.unlisted

    async def ask_clocks(self) -> dict[str, float]:
        async def ask(node: NodeSettings) -> float | None:
            asked_s, peer = time.monotonic(), (await self._peers.progress([node]))[node.name]
            age_s = self._peers.links.way_back_s(node.name, time.monotonic() - asked_s)
            return None if peer is None or peer.wall_s is None else peer.wall_s + age_s - time.monotonic()

        offsets_s = zip(self._others, await asyncio.gather(*map(ask, self._others)), strict=True)
        return {node.name: offset_s for node, offset_s in offsets_s if offset_s is not None}

    async def find_unready(self, names: Collection[str]) -> set[str]:
        async def is_ready(node: NodeSettings) -> bool:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(self._peers.links.allow_s(_ROLL_CALL_S)):
                    return any(each.is_ready for each in (await self._replicas.ask([node])).values())
            return False

        nodes = [node for node in self._others if node.name in names]
        answers = await asyncio.gather(*map(is_ready, nodes))
        return {node.name for node, answer in zip(nodes, answers, strict=True) if not answer}

    async def log(self) -> Log:
        log = await asyncio.shield(self._log)
        async with self._closing_gap:
            pass  # The caller opens the archive, which must not be replaced under it.
        # A node with no archive yet learns from the log that it must copy one.
        while self._folder.archived and not await self._is_among_copies():
            await asyncio.sleep(_RETRY_S)
        return log

    async def refill(self, cause: str) -> bool:
        return await self._refiller.refill(cause)

    async def until_replaceable(self) -> None:
        await self._refiller.until_replaceable()

    def segment_file(self, name: str) -> Path | None:
        is_sound = NAME.fullmatch(name) and name not in self._folder.lacking
        return folder_of(self._folder.archive) / name if is_sound else None

    def progress(self) -> Progress:
        archived = self._folder.archived
        joining = self._voter is not None and self._voter.joining
        needs_after = self._refiller.fetching or (archived if self.seats() is None else self._folder.synced)
        seats = self.seats() if self._voter is not None and not joining else None
        slowness = self.lag.pause_s, self.lag.sheds_gateways, self._stolen.share()
        burden = None if seats is None else Burden(self._disk.sync_s, seats, *slowness)
        size, site = self._folder.archive_bytes, self._folder.site
        served = 0 if self.seats() is None else self._folder.synced
        known = self._folder.taken_up, self._replicas.listed, served, *self._lacks()
        return Progress(
            *(self._folder.origin, archived, needs_after, joining, size, burden, site, time.time(), *known),
            num_lacking=len(self._folder.lacking),
            is_ready=self.seats() is not None,
            is_trial=self._folder.is_trial,
            unheard=list(self._peers.links.silences_s()),
            voting=self._voter is not None and self._voter.waiting_for is None,
            sync_s=self._peers.links.own_sync_s if self._voter and self._voter.member.has_data else None,
            is_replica=self.is_replica(),
            lineup=self._replicas.names,
            layout=self._replicas.layout,
            is_unlisted=not self._node.replica,
            could_vote=self._standby.could_vote,
            logged=self._folder.log_end.position,
        )

    def _lacks(self) -> tuple[bool, bool]:
        """Returns `Progress.lacks_logged` and `Progress.lacks_base`."""
        positions, base = list(self._folder.lacking.values()) if self._voter else [], self._folder.origin.base
        return max(positions, default=0) > max(base, self._known_trimmed), min(
            positions, default=base + 1
        ) <= base

    async def holding(self) -> Holding:
        if self._voter is None:
            folder, node = self._folder, self._node
            own = Holding(folder.origin, folder.archived, learner=has_no_vote(node), url=raft_url(node))
            own = replace(own, copied=is_copy(node.dir / ETCD_FOLDER))
        else:
            own = await self._voter.holding()
        return replace(own, could_vote=self._standby.could_vote or own.has_member)

    async def histories(self) -> bytes:
        return await asyncio.to_thread(self._histories.tell) if self._histories else b""

    @contextlib.asynccontextmanager
    async def archive_copy(self) -> AsyncIterator[Path]:
        with self._folder.scratch_file() as copy:
            try:
                await asyncio.to_thread(export_state, self._folder.archive, copy)
            except ArchiveDamaged as error:
                self._folder.damage = str(error)
                raise
            yield copy

    def go_on_without(self, names: Sequence[str]) -> None:
        if self._voter is not None:
            self._voter.go_on_without(names)

    def begin_log(self, order: Order) -> None:
        self._orders.put_nowait(order)

    async def obey_orders(self) -> None:
        """Before it begins a log, a node whose own has moved on from its archive copies a later archive.

        Once a node has had a majority its service does that, and the archive may be open.
        """
        while True:
            order = await self._orders.get()
            if (voter := self._voter) is not None:
                async with self._closing_gap:
                    has_gap = not self._log.done() and (await voter.holding()).has_gap
                    with contextlib.suppress(InputError):  # The other node's archive is another history's.
                        if has_gap and await self.refill("its log has moved on from its archive"):
                            await voter.read_log_end()
                voter.begin_log(order)

    async def hold_uplinks(self, copies: bytes) -> bool:
        return await self.holders.receive(copies)

    async def read_log_end(self) -> None:
        if self._voter is not None:
            await self._voter.read_log_end()

    async def keep_member(self) -> None:
        """Runs a member while this node has a place or a claim to one, and otherwise stands by."""
        while True:
            if (voter := self._voter) is None:
                await self._standby.until_needed(self.rest)
                self._voter = voter = self._new_voter(claims=self._standby.is_chosen)
                self.rest.wake()
            timer = ElectionTimer(
                self._name, voter.member, self._replicas, self._peers.links, self._lead.pass_lead
            )
            with contextlib.suppress(StoodDown):
                async with running(timer.run(self._disk, self.rest)):
                    await voter.run()
            _logger.info("standing by, since the replicas are %s", ", ".join(self._replicas.names))
            self._voter = None
            if voter.has_timed_out:
                self._standby.sit_out()
            await asyncio.sleep(_RETRY_S)

    async def time_links(self) -> None:
        await self._peers.links.run(lambda: self._replicas.others, self.rest)

    async def keep_log(self) -> None:
        links, timeout_s = self._peers.links, self._settings.log.election_timeout_s
        members = self._replicas.members
        while not (live := await find_majority([*members], links.patience_s)) or live.origin is None:
            await asyncio.sleep(_RETRY_S)
        while self._voter and await self._voter.restart.join(live.origin):
            await asyncio.sleep(_RETRY_S)
        self._folder.join(live.origin, for_good=True)
        log = EtcdLog(members, live.stamp, live.origin.base, timeout_s, self._fit_home, self.rest)
        log.time_by(lambda: links.patience_s)
        self.relay.gatherer = lambda: self._names.get(log.leader)
        self._logged_bytes, self._etcd_leader = lambda: log.watched_bytes, lambda: log.leader
        try:
            if self._folder.archived > (head := await _first_head(log)):
                raise InputError(f"{self._folder.archive} is ahead of this site's log: it is another site's")
            await self._check_last_entry(log, head)
            await self._check_not_superseded()
            self._log.set_result(log)
            async with running(self._keep_trimming(log), self._lead.run(log, self.rest)):
                while True:
                    await self.rest.sleep(_ASK_EVERY_S, self._settings.log.keep_s)
                    await self._check_not_superseded()
        finally:
            await log.close()

    async def _check_not_superseded(self) -> None:
        """A site may have been recovered without replicas that were only cut off. Workers stop with them."""
        if self._voter is not None:
            peers, url = await self._replicas.ask(self._others), raft_url(self._node)
            if reason := why_superseded(self.progress(), url, peers):
                raise reason

    async def _check_last_entry(self, log: Log, head: int) -> None:
        """Replicas that went on from old disks have given this node's last positions to other records.

        If the log has moved on from there, the copy that the node must take is checked instead.
        """
        folder, doubtful = self._folder, self._folder.log_end.doubtful
        with contextlib.suppress(ArchiveDamaged, Trimmed):
            if doubtful and doubtful[-1][0] <= head and await _has_entry(log, fingerprint(*doubtful[-1])):
                doubtful = []
        is_kept = not doubtful or await asyncio.to_thread(folder.keep_last_requests)
        with contextlib.suppress(ArchiveDamaged, sqlite3.Error, Trimmed):
            if (last := await asyncio.to_thread(folder.last_entry)) and not await _has_entry(log, last):
                raise folder.forked()
            if is_kept:
                folder.forget_log_end()

    async def _is_among_copies(self) -> bool:
        """Whether what this node acknowledges could outlive its disk: the log is no use without its base.

        Raises InputError if its archive is another site's.
        """
        peers, own = await self._live_peers(), self.progress()
        self._folder.check_site([peer.site for peer in peers.values()])
        base, live = self._folder.origin.base, peers | {self._name: own}
        # Once the site has served, a majority had every segment. One that is gone since must stop no node.
        has_served = any(each.is_ready or each.archived > base for each in live.values())
        copies = sum(
            live[node.name].archived >= base and (has_served or not live[node.name].lacks_base)
            for node in self._replicas.nodes
            if node.name in live
        )
        self._lacks_copies = base > 0 and copies < majority(len(self._settings.replicas))
        return not self._lacks_copies

    def _fit_home(self) -> Member | None:
        if self._voter is None:
            rank = sum(node.name < self._name for node in self._replicas.workers)
            place = rank, len(self._replicas.workers) + 1, self._logged_bytes()
            names = self.lag.slow_others(time.monotonic())
            slow = [member for member, name in self._names.items() if member and name in names]
            return self._fan_out.follower(self._replicas.members, self._etcd_leader(), *place, slow)
        stays = not self._peers.links.is_too_long(self._voter.member.election_timeout_s)
        return self._home if stays and self._disk.is_quick else None

    async def _keep_trimming(self, log: EtcdLog) -> None:
        trimmer = Trimmer(self._settings.log)
        while True:
            while self._voter is None:
                await self.rest.sleep(self._settings.log.keep_s)
            if self._lacks()[0]:
                sealed_at = max(list(self._folder.lacking.values()), default=0)
                self._known_trimmed = sealed_at if await log.has_trimmed(sealed_at) else self._known_trimmed
            live = {**await self._live_peers(), self._name: self.progress()}
            # A damaged archive is never copied, so it counts only as far as no node could need a copy.
            everywhere = min(
                max(live[node.name].archived, live[node.name].served) if node.name in live else 0
                for node in self._settings.nodes
            )
            archived = [
                max(live[node.name].archived, everywhere)
                if node.name in live and not live[node.name].lacks_logged
                else 0
                for node in self._replicas.nodes
            ]
            needs_after = min(progress.needs_after for progress in live.values())
            size = max(progress.archive_bytes for progress in live.values())
            await _trim(
                log, trimmer.trim_through(time.monotonic(), archived, needs_after, size, self._logged_bytes())
            )
            await self.rest.sleep(self._settings.log.keep_s / _TRIMS_PER_KEEP, self._settings.log.keep_s)

    async def step_back(self) -> None:
        self.seats = lambda: None
        await self._lead.step_back()

    async def _live_peers(self, nodes: Sequence[NodeSettings] | None = None) -> dict[str, Progress]:
        answers = await self._peers.progress(self._others if nodes is None else nodes)
        return {name: peer for name, peer in answers.items() if peer and peer.origin == self._folder.origin}


@contextlib.asynccontextmanager
async def _replicated(
    settings: Settings, node: NodeSettings, folder: NodeFolder, histories: Histories | None
) -> AsyncIterator[Backing]:
    identity = identity_of(settings.keys, node.name)
    peers = Peers(identity, Links(identity, settings.log))
    async with contextlib.aclosing(peers), connect(settings, identity) as members:
        backing = Replicated(settings, node, folder, members, peers, histories)
        await backing.read_log_end()
        fetcher = Fetcher(settings, node, folder)
        fetcher.keeps_all, fetcher.replicas = backing.keeps_all, lambda: backing._replicas.nodes
        with fetcher.running():
            async with (
                answering(node, identity, backing),
                running(
                    backing.time_links(), backing.keep_member(), backing.keep_log(), backing.obey_orders()
                ),
            ):
                yield backing


async def _first_head(log: EtcdLog) -> int:
    while True:
        await log.until_connected()
        with contextlib.suppress(Unavailable):
            return await log.head()


async def _has_entry(log: Log, wanted: tuple[int, int]) -> bool:
    """Returns whether the entry at a `fingerprint`'s position is that one. Raises `Trimmed`."""
    async with contextlib.aclosing(log.follow(wanted[0] - 1)) as batches:
        entry, *_ = await anext(batches)
    return fingerprint(*entry) == wanted


async def _trim(log: Log, through: int) -> None:
    # The next round trims as much and more.
    with contextlib.suppress(Unavailable):
        await log.trim(through)
