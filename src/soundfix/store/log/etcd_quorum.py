"""Connections to the etcd members, and which of them can reach a majority right now.

The failure detector is a linearizable read, made whenever the log falls silent and now and then in any case.
A member that answers it can be used, a new Raft term in the answer means that writes in flight may have been
dropped, and no answer means that this node is cut off. Nothing that a client is told rests on it, for after a
pause etcd can answer from the past (etcd issue 20418).

The member in use is this machine's own, which costs no packets beyond Raft's. Where there is none, or it is
slow, it is etcd's leader, so that no follower's failure or slow disk holds this node up. On the busiest
logs a node with no member is given a follower as its home: see `cluster/quorum/fan_out.py`.
"""

import asyncio
import contextlib
import ssl
import statistics
import time
from collections import deque
from collections.abc import AsyncGenerator, Callable, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from aetcd import rpc

from soundfix.store.log.grpc_channel import Channel
from soundfix.store.log.interface import Unavailable
from soundfix.store.log.rest import LOOK_S, Rest

# The first write to a new cluster sets both. Their values together, its stamp, tell it from any other on the
# same addresses. The second is random, and a cluster that an earlier release founded has none.
ORIGIN_KEY, NONCE_KEY = b"origin", b"origin/nonce"
READ_STAMP = rpc.RangeRequest(key=ORIGIN_KEY, range_end=NONCE_KEY + b"\0")
# etcd puts a deletion through its Raft log like any write. That of a key which is never there makes no
# revision, so the other nodes see nothing.
_EMPTY_WRITE = rpc.DeleteRangeRequest(key=b"absent")

# In election timeouts. An election takes one to two of them, so a healthy majority is not called cut off.
_TICK = 0.25
# Over a slow link, or to a slow disk or a busy member, a tick lasts as long as the median of so many reads.
_READS_TIMED = 3
_LONGEST_TICK_S = 2.0
_TICKS_BETWEEN_READS = 2
# The member in use is chosen afresh, and read from, this often however lively the log is.
_TICKS_BETWEEN_CHOICES = 12
# A resting node that is cut off must still end its streams in time for its clients to get a shot elsewhere.
# It reads once in each of its looks, and chooses its member this often.
_RESTING_CHOICE_S = 10.0
_TICKS_TO_HEDGE = 2
# Members that are electing still say how they are, so a node that hears no majority of them need not wait.
_TICKS_TO_ALONE = 7
_TICKS_TO_CUT_OFF = 14
# A second read of a member would only queue behind the first, so that is not given up early.
_READ_TIMEOUT_S = 10.0
# The event loop rounds a shorter wait down to none.
_SHORTEST_WAIT_S = 0.001


@dataclass(frozen=True)
class Identity:
    """The PEM files with which a node proves itself to the others, and checks them."""

    authority: Path
    certificate: Path
    key: Path

    def tls(self, purpose: ssl.Purpose) -> ssl.SSLContext:
        """Returns a context that shows this certificate, and accepts only the authority's own."""
        context = ssl.create_default_context(purpose, cafile=self.authority)
        context.load_cert_chain(self.certificate, self.key)
        context.verify_mode = ssl.CERT_REQUIRED
        return context


def stamp_in(answer: Any) -> bytes | None:
    """Returns what `READ_STAMP` found."""
    return b"".join(each.value for each in answer.kvs) or None


class Member:
    """The calls of one etcd member, over mutual TLS."""

    def __init__(self, address: str, identity: Identity) -> None:
        self.address = address
        self.channel = Channel(address, identity.tls(ssl.Purpose.SERVER_AUTH))
        self.kv = rpc.KVStub(self.channel)
        self.watch = rpc.WatchStub(self.channel)
        self.cluster = rpc.ClusterStub(self.channel)
        self.lease = rpc.LeaseStub(self.channel)
        self.maintenance = rpc.MaintenanceStub(self.channel)
        self._last_shown: tuple[object, bytes | None] = (None, None)

    @property
    def stamp(self) -> bytes | None:
        """What `read_origin` last found over the connection that is open now.

        A connection ends with the server's process, so a call that is made at once goes to that cluster.
        """
        connection, stamp = self._last_shown
        return stamp if connection is not None and connection is self.channel.connection else None

    async def read_origin(self, timeout_s: float) -> tuple[bytes | None, Any]:
        """Returns the stamp, if it has been written, and the answer's header. It needs a majority."""
        answer = await self.kv.Range(READ_STAMP, timeout=timeout_s)
        self._last_shown = self.channel.connection, (stamp := stamp_in(answer))
        return stamp, answer.header

    async def catch_up(self, timeout_s: float | None = None) -> int:
        """Returns the revision, once the member has applied all that was committed before this call."""
        return int((await self.kv.DeleteRange(_EMPTY_WRITE, timeout=timeout_s)).header.revision)

    async def put(self, key: bytes, value: bytes) -> int:
        """Returns the revision that the write made."""
        return int((await self.kv.Put(rpc.PutRequest(key=key, value=value))).header.revision)

    async def changes(self, key: bytes) -> AsyncGenerator[Any, None]:
        """Yields the answers of a watch that starts at the present, until it fails."""
        request = rpc.WatchRequest(create_request=rpc.WatchCreateRequest(key=key))
        with contextlib.suppress(rpc.AioRpcError):
            async with contextlib.aclosing(self.watch.Watch(request)) as answers:
                async for answer in answers:
                    yield answer

    async def led_term(self, timeout_s: float) -> int | None:
        """Returns the Raft term that the member takes itself to lead: 0 for none, or None for no answer."""
        try:
            status = await self.maintenance.Status(rpc.StatusRequest(), timeout=timeout_s)
        except rpc.AioRpcError:
            return None
        return int(status.raftTerm) if status.leader == status.header.member_id else 0

    async def aclose(self) -> None:
        await self.channel.close()


# Gives the member to prefer to the leader, if there is one.
Home = Callable[[], Member | None]


class Quorum:
    """Tracks the cluster with this `stamp`. The first of `members` is tried first."""

    def __init__(
        self,
        members: Sequence[Member],
        stamp: bytes,
        election_timeout_s: float,
        home: Home = lambda: None,
        rest: Rest | None = None,
    ) -> None:
        self.rest = rest or Rest()
        self.leader: Member | None = None
        self.member = members[0]
        self.connected = False
        # Resolved once another cluster has answered in this one's place.
        self.replaced: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        # Resolved and replaced whenever `member`, the Raft term or `connected` changes.
        self._changed: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self.election_timeout_s: Callable[[], float] = lambda: election_timeout_s
        self._usual_read_s = 0.0
        self._members = members
        self._stamp = stamp
        self._shown: dict[Member, bytes | None] = {}
        self._reads_s = deque([0.0], maxlen=_READS_TIMED)
        self._term = 0
        self._leader_term: int | None = None
        self._home = home
        self._choose_at_s = self._lively_s = 0.0

    @property
    def tick_s(self) -> float:
        """The unit of all waits for the log."""
        return max(_TICK * self.election_timeout_s(), self._usual_read_s)

    def require(self) -> None:
        if not self.connected:
            raise Unavailable("this node cannot reach a majority of the replicas")

    async def until_connected(self) -> bool:
        """Returns false once the cluster has been `replaced`."""
        while not (self.connected or self.replaced.done()):
            await asyncio.wait([self._changed])
        return not self.replaced.done()

    async def wait_for(self, calls: Iterable[asyncio.Task[Any]], timeout_s: float | None = None) -> bool:
        """Waits until a call ends or may have been lost to a change. Returns false on a timeout."""
        either: list[asyncio.Future[Any]] = [*calls, self._changed]
        done, _ = await asyncio.wait(either, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
        return bool(done)

    def note_commit(self, term: int) -> None:
        """Takes a commit that the member in use has just shown as a sign of life, which saves a read."""
        if term == self._term:
            self._lively_s = time.monotonic()

    async def confirm(self) -> int:
        """Waits until a read is due, then reads a recent revision, however long that takes."""
        self._lively_s, first = time.monotonic(), self.member
        while self.connected and (wait_s := self._read_due_s() - time.monotonic()) > 0:
            await self.rest.sleep(max(wait_s, _SHORTEST_WAIT_S))
        if self.connected and time.monotonic() >= self._choose_at_s:
            first = await self._choose()
        member, header = await self._first_answer(first)
        if (member, header.raft_term, True) != (self.member, self._term, self.connected):
            if (header.raft_term, True) != (self._term, self.connected):
                self._choose_at_s = 0.0
            self.member, self._term, self.connected = member, header.raft_term, True
            self._announce()
        return int(header.revision)

    def recognizes(self, member: Member, stamp: bytes | None) -> bool:
        """Returns whether an answer came from this cluster. One member's stamp may only be damaged."""
        self._shown[member] = stamp
        is_agreed = 2 * [*self._shown.values()].count(stamp) > len(self._members)
        if stamp not in (None, self._stamp) and is_agreed and not self.replaced.done():
            self.replaced.set_result(None)
            self.disconnect()
        return stamp == self._stamp

    async def shows_stamp(self, member: Member, timeout_s: float) -> bool:
        try:
            return self.recognizes(member, (await member.read_origin(timeout_s))[0])
        except rpc.AioRpcError:
            return False

    async def may_write_through(self, member: Member) -> bool:
        """Returns whether a write that is sent at once reaches this cluster, and no other in its place."""
        while member.stamp != self._stamp:
            if not await self.shows_stamp(member, _READ_TIMEOUT_S):
                return False
        return True

    def disconnect(self) -> None:
        self.connected = False
        self._announce()

    def _read_due_s(self) -> float:
        if self.rest.is_resting:
            return min(self._lively_s + LOOK_S / 4, self._choose_at_s + _RESTING_CHOICE_S)
        return min(self._lively_s + _TICKS_BETWEEN_READS * self.tick_s, self._choose_at_s)

    async def _choose(self) -> Member:
        # Slow reads do not put this off, since only further reads can show that the log is quick again.
        self._choose_at_s = time.monotonic() + _TICKS_BETWEEN_CHOICES * _TICK * self.election_timeout_s()
        if self._leader_term != self._term:
            self.leader = await self._find_leader()
            self._leader_term = self._term if self.leader else None
        home = self._home()
        if home and (home is self.member or await self.shows_stamp(home, self.tick_s)):
            return home
        return self.leader or self.member

    async def _find_leader(self) -> Member | None:
        timeout_s = _TICKS_BETWEEN_READS * self.tick_s
        members = list(self._members)
        terms = await asyncio.gather(*(member.led_term(timeout_s) for member in members))
        # A deposed leader that was paused still claims its old term.
        claims = zip(members, terms, strict=True)
        return next((member for member, term in claims if term and term >= self._term), None)

    async def _first_answer(self, first: Member) -> tuple[Member, Any]:
        # Waits are counted and not timed, so that a stall of this process is not taken for a partition.
        asking = [asyncio.create_task(self._keep_asking(first))]
        greeting: list[asyncio.Task[None]] = []
        ticks, lively_s = 0, self._lively_s
        try:
            while True:
                done, _ = await asyncio.wait(asking, timeout=self.tick_s, return_when=asyncio.FIRST_COMPLETED)
                if done:
                    return next(task for task in asking if task in done).result()
                ticks += 1
                if greeting and self._lively_s > lively_s:
                    # Commits still come, so the majority is only slow.
                    ticks = _TICKS_TO_HEDGE
                elif ticks == _TICKS_TO_HEDGE:
                    self.rest.wake()
                    others = (member for member in self._members if member is not first)
                    asking += [asyncio.create_task(self._keep_asking(member)) for member in others]
                    greeting = [asyncio.create_task(self._until_heard(member)) for member in self._members]
                lively_s = self._lively_s
                alone = 2 * sum(task.done() for task in greeting) <= len(self._members)
                if ticks == _TICKS_TO_CUT_OFF or (ticks == _TICKS_TO_ALONE and alone):
                    self.disconnect()
        finally:
            for task in (*asking, *greeting):
                task.cancel()

    async def _until_heard(self, member: Member) -> None:
        while await member.led_term(_READ_TIMEOUT_S) is None:
            await asyncio.sleep(self.tick_s)

    async def _keep_asking(self, member: Member) -> tuple[Member, Any]:
        while True:
            with contextlib.suppress(rpc.AioRpcError):
                asked_s = time.monotonic()
                stamp, header = await member.read_origin(_READ_TIMEOUT_S)
                if self.recognizes(member, stamp):
                    self._note_read(time.monotonic() - asked_s)
                    return member, header
            await asyncio.sleep(self.tick_s / 2)

    def _note_read(self, took_s: float) -> None:
        self._reads_s.append(took_s)
        self._usual_read_s = min(statistics.median_low(self._reads_s), _LONGEST_TICK_S)

    def _announce(self) -> None:
        self.rest.wake()
        self._changed.set_result(None)
        self._changed = asyncio.get_running_loop().create_future()
