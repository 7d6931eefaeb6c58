"""What stands behind a node's service: a log, kept short, and a way to get an archive that fits it.

`Embedded` is the whole of that on one machine. `Replicated` runs this node's part of a cluster.
"""

import asyncio
import contextlib
import errno
import logging
import math
import shutil
import sqlite3
import time
from collections.abc import AsyncIterator, Callable, Collection, Sequence
from pathlib import Path

import aiohttp
from aetcd import rpc

from soundfix.cluster.files.folder import REFILL_PATIENCE_S, NodeFolder
from soundfix.cluster.files.keys import identity_of
from soundfix.cluster.files.origin import EMBEDDED_LOG_FILE, SPARE_FILE
from soundfix.cluster.files.settings import LogSettings, NodeSettings, Settings
from soundfix.cluster.quorum.channel import Histories, Peers, Progress, answering
from soundfix.cluster.quorum.election_timer import ElectionTimer
from soundfix.cluster.quorum.fetching import Fetcher
from soundfix.cluster.quorum.holders import Holders
from soundfix.cluster.quorum.interface import Backing, Embedded, Seats, TakeReports
from soundfix.cluster.quorum.links import Links
from soundfix.cluster.quorum.membership import connect, find_majority
from soundfix.cluster.quorum.placing import LEAVING, Burden, DiskTimer, better_place
from soundfix.cluster.quorum.rejoin import Holding, majority
from soundfix.cluster.quorum.roster import Roster
from soundfix.cluster.quorum.spare import Spare
from soundfix.cluster.quorum.superseded import why_superseded
from soundfix.cluster.quorum.trimming import Trimmer
from soundfix.cluster.quorum.voter import Voter
from soundfix.cluster.serving.lag import Lag
from soundfix.cluster.serving.relay import Relay
from soundfix.cluster.serving.search_port import SearchPort
from soundfix.cluster.tasks import running
from soundfix.model.errors import InputError
from soundfix.store.archive.checks import check_archive, read_newest
from soundfix.store.archive.reader import Archive
from soundfix.store.log.etcd import EtcdLog
from soundfix.store.log.etcd_quorum import Member
from soundfix.store.log.interface import Log, Trimmed, Unavailable
from soundfix.store.log.rest import Rest
from soundfix.store.log.sqlite import SqliteLog
from soundfix.store.recovery.archive_files import export_state
from soundfix.store.schema.blocks import ArchiveDamaged
from soundfix.store.schema.state import fingerprint
from soundfix.store.segments.files import NAME, folder_of, make_folder

_RETRY_S = 0.1
_LOOK_FOR_COPY_S = 1.0
_MOST_BETWEEN_COPIES_S = 3600.0
# The log is longer than `keep_s` by at most one part in this many.
_TRIMS_PER_KEEP = 6
_ASK_EVERY_S = 1.0
_ROLL_CALL_S = 0.5  # A client waits for this.
_FULL_DISK_S = 60.0  # A disk that could not hold a copy is tried again then, or with more room.
_PLACE_EVERY_S = 0.5
_RESTING_PLACE_EVERY_S = 60.0  # A change of seats wakes the site.
# Handing over etcd's lead holds writes up for a moment, so it is not tried again sooner than this.
_PLACE_REST_S = 5.0
_SLOW_LEAD_S = 30.0  # A busy loop keeps the lead this long, or on full machines it would go round and round.
_STEP_BACK_S = 2.0  # That allows for one peer that does not answer. Failing this, etcd holds an election.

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
        self._disk = DiskTimer(node.dir)
        self._named_members = members
        self._names: dict[Member | None, str] = {member: name for name, member in members.items()}
        self._name = node.name
        self._others = [other for other in settings.nodes if other.name != node.name]
        self._folder = folder
        self._peers = peers
        self._replicas = replicas = Roster(settings, node.name, members, peers)
        self._voter = (
            Voter(settings, node, folder, replicas, peers, histories, self.rest, self.progress)
            if node.replica
            else None
        )
        self._home = members.get(node.name)
        # A replica starts with its own member, and the other nodes share the members out.
        first = (
            list(members).index(node.name)
            if node.replica
            else settings.nodes.index(settings.node(node.name)) % len(members)
        )
        self._members = [*members.values()][first:] + [*members.values()][:first]
        self._log: asyncio.Future[Log] = asyncio.get_running_loop().create_future()
        # Where the archive being fetched ends, at the least.
        self._fetching: int | None = None
        self._copy: Path | None = None
        self._scratch = contextlib.ExitStack()
        self._lacks_copies = False
        # The room that was too little for the last copy, and when that showed.
        self._too_few_bytes, self._filled_s = 0, -math.inf
        self._known_trimmed = 0
        self._logged_bytes: Callable[[], int] = int

    @property
    def waiting_for(self) -> str:
        if self._fetching is not None:
            return "copying another node's archive"
        if time.monotonic() < self._filled_s + _FULL_DISK_S:
            return "its disk has no room for a copy of another node's archive"
        if fault := self.vote_fault():
            return fault
        if self._lacks_copies:
            return "waiting until a majority of the replicas have a copy of the archive"
        return "starting" if self._log.done() else "looking for a majority of the replicas"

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
        # A node with no archive yet learns from the log that it must copy one.
        while self._folder.archived and not await self._is_among_copies():
            await asyncio.sleep(_RETRY_S)
        return log

    async def refill(self, cause: str) -> bool:
        try:
            if (copy := self._copy or await self._fetch(cause)) is not None:
                await asyncio.to_thread(self._folder.take_copy, copy)
            return copy is not None
        except (OSError, sqlite3.Error, ArchiveDamaged) as error:
            _logger.warning("could not put the copy in the archive's place: %r", error)
            return False
        finally:
            self._drop_copy()

    async def until_replaceable(self) -> None:
        wait_s = _LOOK_FOR_COPY_S
        while True:
            if self._folder.damage and any(peer.archived for peer in (await self._live_peers()).values()):
                if await self._fetch(self._folder.damage):
                    return
                wait_s = min(2 * wait_s, _MOST_BETWEEN_COPIES_S)
            await asyncio.sleep(wait_s)

    def _drop_copy(self) -> None:
        self._copy = self._fetching = None
        self._folder.is_refilling = False
        self._scratch.close()

    async def _fetch(self, cause: str) -> Path | None:
        """Returns a sound copy of another node's SQLite file, which stays until `_drop_copy`."""
        free_bytes = shutil.disk_usage(self._folder.path).free
        if free_bytes <= self._too_few_bytes and time.monotonic() < self._filled_s + _FULL_DISK_S:
            return None
        live = await self._live_peers()
        ahead = [name for name in live if live[name].archived > self._folder.archived]
        for name in sorted(
            filter(self._folder.may_copy, ahead), key=lambda name: live[name].archived, reverse=True
        ):
            _logger.info("copying the archive of %s: %s", name, cause)
            self._fetching, self._folder.is_refilling = live[name].archived, True
            try:
                copy = self._scratch.enter_context(self._folder.scratch_file())
                await self._peers.fetch_archive(self._settings.node(name), copy)
                await asyncio.to_thread(self._check_copy, copy)
                self._copy, self._filled_s = copy, -math.inf
                return copy
            except (aiohttp.ClientError, OSError, sqlite3.Error, ArchiveDamaged) as error:
                _logger.warning("could not copy the archive of %s: %r", name, error)
                if isinstance(error, OSError) and error.errno == errno.ENOSPC:
                    self._too_few_bytes, self._filled_s = free_bytes, time.monotonic()
                    break
            finally:
                if self._copy is None:
                    self._drop_copy()
        return None

    def _check_copy(self, copy: Path) -> None:
        """Also fetches the few segments without which the node could not start."""
        check_archive(copy, whole=True, partial=True)
        make_folder(folder_of(self._folder.archive))
        with contextlib.closing(Archive(copy, REFILL_PATIENCE_S, self._folder.archive)) as archive:
            read_newest(archive)

    def segment_file(self, name: str) -> Path | None:
        is_sound = NAME.fullmatch(name) and name not in self._folder.lacking
        return folder_of(self._folder.archive) / name if is_sound else None

    def progress(self) -> Progress:
        archived = self._folder.archived
        joining = self._voter is not None and self._voter.joining
        needs_after = self._fetching or (archived if self.seats() is None else self._folder.synced)
        seats = self.seats() if self._voter is not None and not joining else None
        burden = None if seats is None else Burden(self._disk.sync_s, seats, self.lag.pause_s, self.lag.lags)
        size, site = self._folder.archive_bytes, self._folder.site
        served = 0 if self.seats() is None else self._folder.synced
        known = self._folder.taken_up, self._replicas.urls, served, *self._lacks()
        return Progress(
            *(self._folder.origin, archived, needs_after, joining, size, burden, site, time.time(), *known),
            num_lacking=len(self._folder.lacking),
            is_ready=self.seats() is not None,
            is_trial=self._folder.is_trial,
            unheard=list(self._peers.links.silences_s()),
            voting=self._voter is not None and self._voter.waiting_for is None,
            sync_s=self._peers.links.own_sync_s if self._voter and self._voter.member.has_data else None,
        )

    def _lacks(self) -> tuple[bool, bool]:
        """Returns `Progress.lacks_logged` and `Progress.lacks_base`."""
        positions, base = list(self._folder.lacking.values()) if self._voter else [], self._folder.origin.base
        return max(positions, default=0) > max(base, self._known_trimmed), min(
            positions, default=base + 1
        ) <= base

    async def holding(self) -> Holding:
        if self._voter is None:
            return Holding(self._folder.origin, self._folder.archived)
        return await self._voter.holding()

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

    def begin_log(self, trust_clock: bool) -> None:
        if self._voter is not None:
            self._voter.begin_log(trust_clock)

    async def hold_uplinks(self, copies: bytes) -> bool:
        return await self.holders.receive(copies)

    async def read_log_end(self) -> None:
        if self._voter is not None:
            await self._voter.read_log_end()

    async def keep_member(self) -> None:
        if (voter := self._voter) is not None:
            timer = ElectionTimer(
                self._name, voter.member, self._replicas, self._peers.links, self._pass_lead
            )
            async with running(timer.run(self._disk, self.rest)):
                await voter.run()

    async def time_links(self) -> None:
        await self._peers.links.run(lambda: self._replicas.others, self.rest)

    async def keep_log(self) -> None:
        links, timeout_s = self._peers.links, self._settings.log.election_timeout_s
        while not (live := await find_majority(self._members, links.patience_s)) or live.origin is None:
            await asyncio.sleep(_RETRY_S)
        while self._voter and await self._voter.join(live.origin):
            await asyncio.sleep(_RETRY_S)
        self._folder.join(live.origin, for_good=True)
        log = EtcdLog(self._members, live.stamp, live.origin.base, timeout_s, self._fit_home, self.rest)
        log.time_by(lambda: links.patience_s)
        self.relay.gatherer = lambda: self._names.get(log.leader)
        self._logged_bytes = lambda: log.watched_bytes
        try:
            if self._folder.archived > (head := await _first_head(log)):
                raise InputError(f"{self._folder.archive} is ahead of this site's log: it is another site's")
            await self._check_last_entry(log, head)
            await self._check_not_superseded()
            self._log.set_result(log)
            chores = (self._keep_trimming(log), self._keep_placing(log)) if self._voter else ()
            async with running(*chores):
                while True:
                    await self.rest.sleep(_ASK_EVERY_S, self._settings.log.keep_s)
                    await self._check_not_superseded()
        finally:
            await log.close()

    async def _check_not_superseded(self) -> None:
        """A site may have been recovered without replicas that were only cut off. Workers stop with them."""
        if self._voter is not None:
            peers, url = await self._replicas.ask(self._others), self._replicas.urls[self._name]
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
            for node in self._settings.replicas
            if node.name in live
        )
        self._lacks_copies = base > 0 and copies < majority(len(self._settings.replicas))
        return not self._lacks_copies

    def _fit_home(self) -> Member | None:
        stays = self._voter and not self._peers.links.is_too_long(self._voter.member.election_timeout_s)
        return self._home if stays and self._disk.is_quick else None

    async def _keep_trimming(self, log: EtcdLog) -> None:
        trimmer = Trimmer(self._settings.log)
        while True:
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
                for node in self._settings.replicas
            ]
            needs_after = min(progress.needs_after for progress in live.values())
            size = max(progress.archive_bytes for progress in live.values())
            await _trim(
                log, trimmer.trim_through(time.monotonic(), archived, needs_after, size, self._logged_bytes())
            )
            await self.rest.sleep(self._settings.log.keep_s / _TRIMS_PER_KEEP, self._settings.log.keep_s)

    async def _keep_placing(self, log: EtcdLog) -> None:
        """While this node's member leads etcd, looks for a replica that should do so instead."""
        followed_s = time.monotonic()
        while True:
            await self.rest.sleep(_PLACE_EVERY_S, _RESTING_PLACE_EVERY_S)
            if self._names.get(log.leader) != self._name:
                followed_s = time.monotonic() if log.leader else followed_s
            elif own := self.progress().burden:
                if time.monotonic() < followed_s + _SLOW_LEAD_S:
                    own = Burden(own.sync_s, own.seats)
                name = better_place(own, await self._burdens())
                # Where the others are slow to answer, a handover holds writes up for seconds.
                if name and not self._peers.links.is_too_short(self._settings.log.election_timeout_s):
                    await self._hand_lead_to(name)
                    await asyncio.sleep(_PLACE_REST_S)

    async def step_back(self) -> None:
        self.seats = lambda: None
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_STEP_BACK_S):
                await self._pass_lead()

    async def _pass_lead(self) -> None:
        if self.relay.gatherer() == self._name and (name := better_place(LEAVING, await self._burdens())):
            await self._hand_lead_to(name)
            # The other nodes relay their records through this one until they have learned of it.
            await asyncio.sleep(2 * self._settings.log.election_timeout_s)

    async def _burdens(self) -> dict[str, Burden]:
        return {name: peer.burden for name, peer in (await self._live_peers()).items() if peer.burden}

    async def _hand_lead_to(self, name: str) -> None:
        timeout_s = self._peers.links.election_timeout_s
        # A refusal means that the lead or the members have changed, and the next look will show how.
        with contextlib.suppress(rpc.AioRpcError):
            # etcd takes no write while it waits for a member that is behind, as a ready node's may be.
            await self._named_members[name].catch_up(timeout_s)
            live = await find_majority(self._members[:1], timeout_s)
            if live is not None and await live.hand_lead_to(name):
                _logger.info("handed etcd's lead to %s", name)

    async def _live_peers(self) -> dict[str, Progress]:
        answers = await self._peers.progress(self._others)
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
        with Fetcher(settings, node, folder).running():
            async with (
                answering(node, identity, backing),
                running(backing.time_links(), backing.keep_member(), backing.keep_log()),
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
