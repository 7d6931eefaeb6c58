"""Keeps a replica's etcd member running, and never lets it vote from a disk that may be old.

While a majority runs without this node, its disk is not trusted: the member is removed, wiped, added as a
learner, and promoted once it has caught up. The wipe comes after the removal has been committed, and that
commit puts everything this member ever acknowledged on a majority of the others. With no majority,
`restarting` decides who may start. Only a member that was killed under a living node simply starts again.
"""

import asyncio
import contextlib
import logging
import shutil
import signal
import time
from collections.abc import Callable, Sequence

from aetcd import rpc

from soundfix.cluster.files.folder import NodeFolder
from soundfix.cluster.files.origin import ETCD_FOLDER, set_aside
from soundfix.cluster.files.settings import NodeSettings, Settings
from soundfix.cluster.quorum.admission import Admission
from soundfix.cluster.quorum.advice import (
    explain_move,
    explain_silence,
)
from soundfix.cluster.quorum.channel import Histories, Order, Peers, Progress
from soundfix.cluster.quorum.copied_folder import is_copy, note_current
from soundfix.cluster.quorum.etcd_member import EtcdMember, Mark, Stored, raft_url
from soundfix.cluster.quorum.etcd_remains import has_gap, read_remains
from soundfix.cluster.quorum.given_up import load_given_up, save_given_up
from soundfix.cluster.quorum.membership import Majority, Place, find_majority
from soundfix.cluster.quorum.rejoin import (
    Holding,
    Start,
    Wait,
    can_be_spared,
    majority,
    ordered_after,
)
from soundfix.cluster.quorum.restarting import Restart
from soundfix.cluster.quorum.roster import Roster
from soundfix.cluster.quorum.succession import (
    has_room,
    owners,
)
from soundfix.cluster.quorum.vacating import finish_removal, make_way, remove_surplus, take_silent_vote
from soundfix.cluster.tasks import running
from soundfix.store.log.etcd import ORIGIN_REVISION, LogReplaced, write_origin
from soundfix.store.log.interface import Trimmed
from soundfix.store.log.rest import Rest
from soundfix.store.schema.blocks import ArchiveDamaged

_RETRY_S = 0.1
# A member that has failed sits out this long, in which the others can go on without its disk.
_FAILED_S = 3.0
_RESTART_S = 1.0
# A request to stop has often gone to the whole process group. A node that is leaving should keep its disk.
_GROUP_STOP_S = 3.0
# etcd sets aside two write-ahead segments of 64 MB, and exits when it cannot.
_MEMBER_BYTES = 160_000_000
# Shorter waits are part of every start, and not worth the operator's attention.
_QUIET_WAIT_S = 5.0
_CHECK_EVERY_S = 1.0
_RESTING_CHECK_EVERY_S = 30.0  # A member in use that fails wakes the node.
# A spare that others cannot reach must not keep the place from them. The longest log takes this at 30 Mbit/s.
_SPARE_JOINS_S = 300.0
_CATCHING_UP = "catching up with the other replicas"
_CHECK_PORT = "If this lasts, check that they can reach its `etcd_peer_port`"
_ISOLATED = "its etcd member is paused, or cut off from a majority"

_logger = logging.getLogger(__name__)


class BeginLog(LogReplaced):
    """The operator wants the site to go on with a new log, from this node's archive."""

    def __init__(self, order: Order) -> None:
        super().__init__("too few voters are left, so a new log begins from this node's archive")
        self.order = order


class StoodDown(Exception):
    """Other nodes have the places, and this one's member is gone."""


class _Removed(Exception):
    """The running member has no place. etcd would take five seconds to exit by itself."""


class Voter:
    def __init__(
        self,
        settings: Settings,
        node: NodeSettings,
        folder: NodeFolder,
        replicas: Roster,
        peers: Peers,
        histories: Histories | None,
        rest: Rest,
        progress: Callable[[], Progress],
        *,
        claims: bool = True,
    ) -> None:
        """Unless it `claims` an empty place, it runs only in one that is its own."""
        self._claims = claims
        self.joining = False
        self.has_timed_out = False
        """Whether it is a spare that could not catch up as a learner."""
        self._added_s = 0.0
        # The voters that the settings do not list as replicas, as last seen.
        self.unlisted: list[str] = []
        # None while it votes.
        self.waiting_for: str | None = "starting"
        self._waiting_since_s = time.monotonic()
        self._logged: str | None = None
        self._settings = settings
        self._node = node
        self._folder = folder
        self._peers = peers
        self._rest = rest
        self.member = self._member = EtcdMember(settings, node, peers.links)
        self._replicas = replicas
        self._admission = Admission(node, self._member, replicas, peers, progress)
        self.restart = Restart(
            node, folder, self._member, replicas, peers, histories, self._admission, self.holding
        )
        self._own = replicas.own_member
        # The member was killed under this process, so its disk cannot have been swapped for another.
        self._interrupted = False
        self._failed_until_s = 0.0
        self._given_up: set[str] = set()
        self._gap: tuple[tuple[Stored, int], asyncio.Future[bool]] | None = None
        self._orders = asyncio.Queue[BeginLog]()

    async def run(self) -> None:
        """Raises `StoodDown`, `LogReplaced` or InputError."""

        async def obey() -> None:
            raise await self._orders.get()

        try:
            async with running(obey()):
                while True:
                    await self._start_member()
                    await self._after_exit(await self._run_member())
        finally:
            await self._member.stop()

    async def _run_member(self) -> int:
        """Returns its exit status, which is 0 if it was removed."""
        with contextlib.suppress(_Removed):
            async with running(self._keep_voting()):
                return await self._member.until_exit(self._rest)
        await self._member.stop(grace_s=0.0)
        return 0

    async def read_log_end(self) -> None:
        """Tells the folder what the stopped member's log has past the archive, if that can be relied on."""
        folder = self._folder
        if folder.log_end.position > folder.archived:
            return
        folder.forget_log_end()
        if folder.archived and (await self._member.read()).end is not None:
            with contextlib.suppress(ArchiveDamaged, Trimmed):
                folder.log_end = await asyncio.to_thread(read_remains, folder.path, folder.archived)

    async def holding(self) -> Holding:
        failed = time.monotonic() < self._failed_until_s
        stored, folder = Stored() if failed else await self._member.read(), self._folder
        logged = stored.revision and stored.revision - ORIGIN_REVISION + folder.origin.base
        is_broken = (
            0 < folder.archived < logged and folder.log_end.position < logged and await self._has_gap(stored)
        )
        now_s = time.time()
        return Holding(
            folder.origin,
            folder.archived,
            has_member=self._member.has_data,
            end=stored.end,
            running=self._member.running or self._interrupted,
            learner=self._member.mark is Mark.LEARNER,
            untried=folder.untried and folder.untried.dated(now_s),
            unread=folder.is_unread,
            members=stored.members,
            site=folder.site,
            served_s=folder.served_s,
            wall_s=now_s,
            logged=logged,
            has_gap=is_broken,
            copied=is_copy(folder.path / ETCD_FOLDER),
            url=raft_url(self._node),
            voters=stored.voters,
            num_removed=stored.num_removed,
            places=stored.places,
            given_up=load_given_up(folder.path / ETCD_FOLDER),
        )

    async def _has_gap(self, stored: Stored) -> bool:
        """Every waiting replica asks ten times a second, so the answer is kept while the disk is the same."""
        path, archived = self._folder.path, self._folder.archived
        if self._gap is None or self._gap[0] != (stored, archived):
            self._gap = (stored, archived), asyncio.ensure_future(asyncio.to_thread(has_gap, path, archived))
        return await asyncio.shield(self._gap[1])

    def go_on_without(self, names: Sequence[str]) -> None:
        """Takes the operator's word that these nodes' disks are lost, until there is a majority again.

        The copy on disk counts only once they have been removed: see `proved_outside`.
        """
        self._given_up.update(names)
        with contextlib.suppress(OSError):  # The command asks whether it has been kept.
            save_given_up(folder := self._folder.path / ETCD_FOLDER, {*load_given_up(folder), *names})

    def begin_log(self, order: Order) -> None:
        """Ends `run` with `BeginLog`, unless the member has a majority again."""
        if self.waiting_for is not None:
            self._orders.put_nowait(BeginLog(order))

    def _note_wait(self, reason: str | None) -> None:
        if self.waiting_for is None:
            self._waiting_since_s, self._logged = time.monotonic(), None
        self.waiting_for = reason
        if reason not in (None, self._logged) and time.monotonic() - self._waiting_since_s > _QUIET_WAIT_S:
            _logger.warning("waiting: %s", reason)
            self._logged = reason

    async def _after_exit(self, code: int) -> None:
        self._note_wait("its etcd member has exited")
        self.joining = False
        self._interrupted = code < 0
        if -code in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            await asyncio.sleep(_GROUP_STOP_S)
        _logger.warning("etcd exited with status %d", code)
        if not self._interrupted:
            self._failed_until_s = time.monotonic() + _FAILED_S
            # A member that was removed has not failed, and the site is a voter short until it is replaced.
            await asyncio.sleep(0 if code == 0 else _RESTART_S)

    async def _start_member(self) -> None:
        while (wait := await self._try_to_start()) is not None:
            self._note_wait(wait.reason)
            await asyncio.sleep(_RETRY_S)
        self._interrupted = False
        self.waiting_for = _CATCHING_UP

    async def _try_to_start(self) -> Wait | None:
        try:
            # Replacing it would leave the site a voter short for a while, to no purpose.
            self._interrupted = self._interrupted and (await self._member.read()).end is not None
            if self._interrupted:
                return await self._start_from_disk(Start.RESUME)
            live = await self._replicas.find_majority()
            if live is None or live.origin is None:
                return await self._start_from_disk(await self.restart.compare_disks(self._given_up))
            self._given_up.clear()
            if wait := await self.restart.join(live.origin):
                return wait
            places = await live.places()
            await self._stand_down_unless_needed(live, places)
            voters = [place for place in places if not place.learner]
            others = [place.url for place in places if not self._is_mine(place)]
            if wait := self._wait_for_version(await self._peers.etcd.cluster_version(others)):
                return wait
            dismissed = await live.dismissed(self._replicas.urls.values())
            if wait := await self._admission.claim_name(live, places, dismissed):
                return wait
            own = await self.holding()
            has_log = own.end is not None and own.needs_votes(majority(len(voters)))
            if self._gives_up_place(voters, dismissed, has_log):
                return await self._start_as_learner(live, places)
            # Listing the places was a write that all the other voters took, so only this one can be behind.
            if has_log and (wait := await self._admission.wait_for_removed(voters, own)):
                return wait
            if has_log:
                peers = (await self._peers.progress(self._replicas.others)).values()
                self._folder.check_site([peer.site for peer in peers if peer and peer.origin == live.origin])
                return await self._start_from_disk(Start.RESUME)
            return Wait("too few replicas vote for this one to be replaced: start those that are missing")
        except rpc.AioRpcError as error:
            return Wait(f"etcd refused a change of members: {error.details()}")
        except OSError as error:
            return Wait(f"cannot prepare etcd's folder: {error}")

    async def _stand_down_unless_needed(self, live: Majority, places: list[Place]) -> None:
        settings, node = self._settings, self._node
        self._replicas.follow(places, claims=True)
        self._claims |= node.name in owners(settings, places)
        if await live.dismissed([raft_url(node)]):
            if node.replica:
                return  # `claim_name` decides.
        elif self._claims and has_room(settings, node.name, places):
            return
        if node.name not in owners(settings, (place for place in places if not place.learner)):
            self._folder.keep_log_end()
            await asyncio.to_thread(self._member.wipe, Mark.LEARNER)
            await asyncio.to_thread(note_current, self._folder.path / ETCD_FOLDER)
        elif node.replica:
            return
        raise StoodDown

    def _wait_for_version(self, cluster_version: str) -> Wait | None:
        reason = self._member.why_too_old(cluster_version)
        return Wait(reason) if reason else None

    def _is_mine(self, place: Place) -> bool:
        return place.name == self._node.name or place.url == raft_url(self._node)

    def _gives_up_place(self, voters: list[Place], dismissed: set[str], has_log: bool) -> bool:
        others = [place.name for place in voters if not self._is_mine(place)]
        gone = dismissed - {raft_url(self._node), *(place.url for place in voters)}
        num_replicas = len(self._replicas.urls) - len(gone)
        return len(others) == len(voters) or can_be_spared(len(others), num_replicas, has_log)

    async def _start_as_learner(self, live: Majority, places: list[Place]) -> Wait | None:
        # etcd allows one learner at a time. Waiting before the removal keeps this disk useful meanwhile.
        learners = [place for place in places if place.learner and not self._is_mine(place)]
        for place in learners:
            # One that is no longer joining may just have been promoted.
            if await self._is_joining(place) or place not in await live.places():
                return Wait("another replica is catching up")
        self._folder.keep_log_end()
        for place in (*learners, *filter(self._is_mine, places)):
            if wait := await make_way(live, places, place, self._replicas, self._peers):
                return wait
            places = [each for each in places if each != place]
        await asyncio.to_thread(self._member.wipe, Mark.LEARNER)
        if shutil.disk_usage(self._node.dir).free < _MEMBER_BYTES:
            return Wait(f"the disk is full; etcd needs {_MEMBER_BYTES // 10**6} MB")
        self._member.note_address()
        self.joining, self._added_s = True, time.monotonic()
        try:
            await live.add_learner(raft_url(self._node))
            urls = {
                self._node.name if self._is_mine(place) else place.name or f"{place.id:x}": place.url
                for place in await live.places()
            }
            self._member.start(self._folder.origin, "existing", urls)
        finally:
            self.joining = self._member.running
        _logger.info("joining the running replicas as a learner")
        return None

    async def _is_joining(self, place: Place) -> bool:
        owners = [node for node in self._settings.nodes if raft_url(node) == place.url]
        return any(
            progress and progress.joining for progress in (await self._peers.progress(owners)).values()
        )

    async def _start_from_disk(self, step: Start | Wait) -> Wait | None:
        if isinstance(step, Wait):
            return step
        version = (await self._member.read()).version
        version = version or await self._peers.etcd.cluster_version(map(raft_url, self._replicas.others))
        if wait := self._wait_for_version(version):
            return wait
        urls = self._replicas.urls
        if step is Start.STAND_IN:
            listed = await self._peers.etcd.members(map(raft_url, self._replicas.others))
            if raft_url(self._node) not in listed:
                return Wait("replicas with newer logs go first")
            urls = {name: url for name, url in urls.items() if url in listed}
            if self._member.mark is None:
                set_aside(self._node.dir, ETCD_FOLDER)
            self._member.wipe(Mark.STAND_IN)
        elif not self._member.has_data:
            assert step is Start.FOUND
            self._member.wipe(None)
        self._member.start(self._folder.origin, "new" if step is Start.FOUND else "existing", urls)
        _logger.info("starting etcd to %s", step.value)
        return None

    async def _keep_voting(self) -> None:
        """Makes the member a voter in a majority, and then watches that it stays one."""
        await self._until_voting()
        with contextlib.suppress(OSError):  # A full disk must not cost the vote.
            await asyncio.to_thread(note_current, self._folder.path / ETCD_FOLDER)
        while True:
            self._note_wait(None)
            self._given_up.clear()
            await self._rest.sleep(_CHECK_EVERY_S, _RESTING_CHECK_EVERY_S)
            voted_s = time.monotonic() - _CHECK_EVERY_S
            while (live := await find_majority([self._own], self._peers.links.patience_s)) is None:
                with contextlib.suppress(rpc.AioRpcError):
                    await self._find_place()
                if time.monotonic() - voted_s > _QUIET_WAIT_S:
                    advice = await self._look_for_others()
                    self._note_wait(f"{_ISOLATED}. {advice}" if advice else _ISOLATED)
                await asyncio.sleep(_CHECK_EVERY_S)
            with contextlib.suppress(rpc.AioRpcError, OSError):
                given_up = set(load_given_up(folder := self._folder.path / ETCD_FOLDER))
                places = await live.places()
                self._replicas.follow(places, claims=True)
                voters = {place.name for place in places if place.name and not place.learner}
                self.unlisted = sorted(voters - self._replicas.urls.keys())
                if given_up & voters:
                    save_given_up(folder, given_up - voters)
                await finish_removal(live, places, self._replicas, self._peers)
                await remove_surplus(live, places, self._replicas, self._peers)
                patience_s = self._settings.log.take_vote_after_s
                await take_silent_vote(live, places, self._replicas, self._peers, patience_s)

    async def _until_voting(self) -> None:
        explained_s = time.monotonic()
        while True:
            with contextlib.suppress(rpc.AioRpcError, OSError):
                if await (self._try_promotion() if self.joining else self._try_majority()):
                    await asyncio.to_thread(self._member.sync_folders)
                    self._member.clear_mark()
                    self.joining = False
                    self._given_up.clear()
                    return
            if time.monotonic() - explained_s > _QUIET_WAIT_S:
                moved = None if self.joining else await explain_move(self._node, self._replicas, self._peers)
                advice = await self._look_for_others() or _CHECK_PORT
                self._note_wait(moved or f"{_CATCHING_UP}. {advice}")
                explained_s = time.monotonic()
            await asyncio.sleep(_RETRY_S)

    async def _look_for_others(self) -> str | None:
        """Returns advice for a running member that has no majority. Raises if its log has been given up."""
        if any(each.voting for each in (await self._replicas.ask(self._replicas.others)).values()):
            return None
        lineup = await self.restart.line_up()
        holdings, newest = lineup.holdings, lineup.newest
        answers = {name: each for name, each in holdings.items() if each}
        if name := ordered_after(self._folder.origin, answers):
            raise LogReplaced(f"{name} has begun a new log")
        if self._node.name not in holdings and newest and newest.places:
            raise _Removed
        return explain_silence(holdings)

    async def _find_place(self) -> tuple[Majority, list[Place], Place] | None:
        """Asks the other members, if they have a majority. Raises `_Removed`."""
        live = await self._replicas.find_majority()
        if live is None or live.origin != self._folder.origin:
            return None
        if (place := next(filter(self._is_mine, places := await live.places()), None)) is None:
            raise _Removed
        return live, places, place

    async def _try_promotion(self) -> bool:
        if (found := await self._find_place()) is None:
            return False
        live, places, place = found
        if place.learner:
            if not has_room(self._settings, self._node.name, places):
                raise _Removed
            # etcd's own test is nine tenths of the leader's index, which can pass with minutes missing.
            if not await self._member.reaches(await live.committed()):
                is_late = not self._node.replica and time.monotonic() > self._added_s + _SPARE_JOINS_S
                if is_late and await self._peers.etcd.vacate(live, places, place) == place:
                    _logger.warning("this node could not catch up as a replica. %s", _CHECK_PORT)
                    self._claims, self.has_timed_out = False, True
                    raise _Removed
                return False
            await asyncio.to_thread(self._member.sync_folders)
            # The mark says that no majority has counted on this member, so none may until the mark is gone.
            async with self._member.held_still():
                await live.promote(place)
                self._member.clear_mark()
        return True

    async def _try_majority(self) -> bool:
        live = await find_majority([self._own], self._peers.links.patience_s)
        if live is not None and live.origin is None:
            await write_origin(self._own, self._folder.origin.encode())
        return live is not None and live.origin is not None
