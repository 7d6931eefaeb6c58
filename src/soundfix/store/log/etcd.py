"""The log of three or five replicas, in etcd.

Every record is a put to one and the same key, and nothing else is written after the origin. So etcd's
revisions are the dense positions, its history is the log, and compaction is trimming.

The watch is only a fast path: etcd 3.4's watches can skip, repeat or go silent, and one that starts in the
past blocks its member's writes. It therefore always starts at the present, and whatever it does not deliver
is read by revision. While a node is paused, another cluster can take this one's addresses. So every watch and
every read is checked against the stamp, and a write goes only over a connection that has shown it.

`head` is a write too, an empty one. Raft orders it after everything that was committed before it was sent,
whatever has been paused meanwhile, which etcd's reads have not always been.
"""

import asyncio
import contextlib
import itertools
import logging
import secrets
import time
import zlib
from collections import deque
from collections.abc import AsyncGenerator, Awaitable, Callable, Sequence

from aetcd import rpc

from soundfix.model.errors import InputError
from soundfix.store.log.etcd_quorum import NONCE_KEY, ORIGIN_KEY, READ_STAMP, Home, Member, Quorum, stamp_in
from soundfix.store.log.interface import Entry, Trimmed, Unavailable, check_size
from soundfix.store.log.rest import Rest

_RECORD_KEY = b"log"
# An empty etcd is at revision 1, and the origin takes the next.
ORIGIN_REVISION = 2
_CRC_BYTES = 4
# Bounds one answer at 64 MiB; etcd allows 128 operations a transaction.
_READ_RECORDS = 64
# What the watch has delivered stays in memory for followers that are a little behind, since reading it again
# would burden etcd just when the site is busiest. It stays for this long, within these bounds.
_RECENT_S = 5.0
_LEAST_RECENT_BYTES = 4 << 20
_MOST_RECENT_BYTES = 64 << 20
# A write is never given up early: on a slow disk, hardly any would get through.
_WRITE_TIMEOUT_S = 10.0
_READ_TIMEOUT_S = 5.0
# A write is sent again at once when the leader or the member changes. One can also be dropped with no such
# sign, as while etcd's leader tries in vain to hand over. So it is sent again after this many times the
# slowest of late, within bounds in the quorum's ticks. The wait doubles, to spare a cluster that is slow.
_WRITES_TO_RESEND, _WRITES_TIMED = 3, 16
_FEWEST_TICKS_TO_RESEND, _MOST_TICKS_TO_RESEND = 2, 16
# In the quorum's ticks: a watch that trails the head for this long is replaced.
_TICKS_TO_REWATCH = 10
_RESTING_TICKS_TO_REWATCH = 100  # Reads by revision bring the records meanwhile.
_REPLACED = "the replicas have founded or restored a site while this node ran"

# Writes through a member, and gives the revision.
_Send = Callable[[Member], Awaitable[int]]

_logger = logging.getLogger(__name__)


class LogReplaced(InputError):
    """The site goes on with another log, which a node can take up only as it starts."""


async def write_origin(member: Member, origin: bytes) -> None:
    """Makes `origin` the first write of a new cluster. It changes nothing in one that has begun."""
    absent = rpc.Compare(key=ORIGIN_KEY, target=rpc.Compare.VERSION, result=rpc.Compare.EQUAL, version=0)
    values = {ORIGIN_KEY: origin, NONCE_KEY: secrets.token_hex(8).encode()}
    puts = [rpc.RequestOp(request_put=rpc.PutRequest(key=key, value=value)) for key, value in values.items()]
    await member.kv.Txn(rpc.TxnRequest(compare=[absent], success=puts), timeout=_WRITE_TIMEOUT_S)


class EtcdLog:
    """Implements `Log` over the cluster with this `stamp`, whose first record has position `base + 1`."""

    def __init__(
        self,
        members: Sequence[Member],
        stamp: bytes,
        base: int,
        election_timeout_s: float,
        home: Home = lambda: None,
        rest: Rest | None = None,
    ) -> None:
        self._members = members
        self._quorum = Quorum(members, stamp, election_timeout_s, home, rest)
        self._base = base
        self._position_from_revision = base - ORIGIN_REVISION
        # base <= _overdue <= _known. Both are committed; the watch has had time to deliver up to _overdue.
        self._known = self._overdue = base
        self._watched = base
        self._num_breaks = 0
        """How often a watch has ended. The replicas may have restarted each time."""
        self._recent: dict[int, bytes] = {}
        self._arrivals = deque[tuple[float, int]]()
        """When each of those came, and its position."""
        self._recent_bytes = 0
        self.watched_bytes = 0
        self._writes_s = deque([0.0], maxlen=_WRITES_TIMED)
        self._grown = asyncio.Event()
        self._wanting_head = asyncio.Queue[asyncio.Future[int]]()
        chores = (self._track_head, self._keep_watching, self._answer_heads)
        self._quorum.replaced.add_done_callback(lambda _: self._wake_followers())
        self._tasks = [asyncio.create_task(chore()) for chore in chores]

    def time_by(self, election_timeout_s: Callable[[], float]) -> None:
        """From now on, follows an election timeout that may change."""
        self._quorum.election_timeout_s = election_timeout_s

    async def append(self, record: bytes) -> int:
        check_size(record)
        value = _checksum(record) + record
        return await self._write(lambda member: member.put(_RECORD_KEY, value))

    async def follow(self, after: int) -> AsyncGenerator[list[Entry], None]:
        if after < self._base:
            raise Trimmed(f"the log begins after position {self._base}")
        last: Entry | None = None
        num_breaks = self._num_breaks
        while not self._quorum.replaced.done():
            batch = self._from_memory(after)
            if not batch and after < max(self._overdue, self._watched):
                batch = await self._read(after)
            elif not batch:
                await self._grown.wait()
            if batch and last and (seen := self._num_breaks) != num_breaks:
                if not await self._still_has(last):
                    continue
                num_breaks = seen
            if batch:
                after = (last := batch[-1])[0]
                yield batch
        raise LogReplaced(_REPLACED)

    async def _still_has(self, entry: Entry) -> bool:
        """Returns false if no member can say just now. Raises InputError if another has its position."""
        try:
            batch = await self._read(entry[0] - 1)
        except Trimmed:
            return True  # Only the nodes' digests can tell now.
        if batch and batch[0] != entry:
            raise InputError(
                "this node has records that the site has gone on without, from older disks: move its data "
                "folder away. `soundfix restore` can open its archive in a new folder"
            )
        return bool(batch)

    async def head(self) -> int:
        self._quorum.require()
        self._wanting_head.put_nowait(head := asyncio.Future[int]())
        return await head

    async def has_trimmed(self, position: int) -> bool:
        """Whether the entry at a position is known to have left the log."""
        try:
            await self._read(position - 1)
        except Trimmed:
            return True
        return False

    async def trim(self, through: int) -> None:
        if through <= self._base:
            return
        request = rpc.CompactionRequest(revision=through - self._position_from_revision)
        if not await self._quorum.may_write_through(member := self._quorum.member):
            raise Unavailable("cannot trim the log: its member has not shown this log's stamp")
        try:
            await member.kv.Compact(request, timeout=_WRITE_TIMEOUT_S)
        except rpc.AioRpcError as error:
            if not _is_compacted(error):
                raise Unavailable(f"cannot trim the log: {error.details()}") from error

    @property
    def connected(self) -> bool:
        return self._quorum.connected

    @property
    def leader(self) -> Member | None:
        """etcd's leader, if this node knows it and is in touch with a majority."""
        return self._quorum.leader if self.connected else None

    async def until_connected(self) -> None:
        """Raises `LogReplaced` if that can no longer happen."""
        if not await self._quorum.until_connected():
            raise LogReplaced(_REPLACED)

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.wait(self._tasks)
        self._quorum.disconnect()

    async def _write(self, send: _Send) -> int:
        """Sends until any copy is answered, and returns its position."""
        copies: set[asyncio.Task[int | None]] = set()
        tick_s = self._quorum.tick_s
        patience_s = max(_WRITES_TO_RESEND * max(self._writes_s), _FEWEST_TICKS_TO_RESEND * tick_s)
        patience_s = min(patience_s, _MOST_TICKS_TO_RESEND * tick_s)
        try:
            async with asyncio.timeout(_WRITE_TIMEOUT_S):
                while True:
                    self._quorum.require()
                    copies.add(asyncio.create_task(self._send_copy(send, self._quorum.member)))
                    timed_out = not await self._quorum.wait_for(copies, patience_s)
                    for copy in [copy for copy in copies if copy.done()]:
                        copies.remove(copy)
                        if (position := copy.result()) is not None:
                            return position
                    if timed_out:
                        patience_s *= 2
                        self._quorum.rest.wake()
        except TimeoutError:
            raise Unavailable(f"the replicas took no write for {_WRITE_TIMEOUT_S:.0f} s") from None
        finally:
            for copy in copies:
                copy.cancel()

    async def _send_copy(self, send: _Send, member: Member) -> int | None:
        """Returns the position, or None after a pause if the member refused."""
        if await self._quorum.may_write_through(member):
            with contextlib.suppress(rpc.AioRpcError):
                sent_s = time.monotonic()
                position = await send(member) + self._position_from_revision
                self._writes_s.append(time.monotonic() - sent_s)
                self._known = max(self._known, position)
                return position
        await asyncio.sleep(self._quorum.tick_s)
        return None

    async def _answer_heads(self) -> None:
        """One write serves all who asked before it was sent."""
        asking, heads = self._wanting_head, []
        try:
            while True:
                heads = [await asking.get(), *_drain(asking)]
                try:
                    position = await self._write(lambda member: member.catch_up())
                except Unavailable as error:
                    _refuse(heads, str(error))
                for head in heads:
                    if not head.done():
                        head.set_result(position)
        finally:
            _refuse([*heads, *_drain(asking)], "the log is closed")

    async def _track_head(self) -> None:
        while True:
            head = await self._quorum.confirm() + self._position_from_revision
            # What was known a whole round trip ago and is still not here, the watch may never bring.
            self._overdue, self._known = self._known, max(self._known, head)
            if self._overdue > self._watched:
                self._wake_followers()

    async def _keep_watching(self) -> None:
        while await self._quorum.until_connected():
            member = self._quorum.member
            watching = asyncio.create_task(self._watch(member))
            try:
                await self._until_stale(member, watching)
            finally:
                self._num_breaks += 1
                watching.cancel()

    async def _until_stale(self, member: Member, watching: asyncio.Task[None]) -> None:
        while self._quorum.member is member and not watching.done():
            owed = self._known
            num_ticks = _RESTING_TICKS_TO_REWATCH if self._quorum.rest.is_resting else _TICKS_TO_REWATCH
            moved = await self._quorum.wait_for([watching], num_ticks * self._quorum.tick_s)
            if not moved and self._watched < owed:
                return

    async def _watch(self, member: Member) -> None:
        async with contextlib.aclosing(member.changes(_RECORD_KEY)) as answers:
            async for answer in answers:
                if answer.canceled or (
                    answer.created and not await self._quorum.shows_stamp(member, _READ_TIMEOUT_S)
                ):
                    break
                if answer.created:
                    self._watched_to(answer.header.revision + self._position_from_revision)
                for event in answer.events:
                    self._remember(event.kv.mod_revision + self._position_from_revision, event.kv.value)
                self._quorum.note_commit(answer.header.raft_term)
                self._wake_followers()
        self._num_breaks += 1
        await asyncio.sleep(self._quorum.tick_s)

    def _watched_to(self, position: int) -> None:
        self._watched = max(self._watched, position)
        self._known = max(self._known, position)

    def _remember(self, position: int, value: bytes) -> None:
        record, now_s = verified(value), time.monotonic()
        if position > self._watched and record is not None:
            self._recent[position] = record
            self._arrivals.append((now_s, position))
            self._recent_bytes += len(value)
            self.watched_bytes += len(value)
        self._watched_to(position)
        while self._recent_bytes > _LEAST_RECENT_BYTES and (
            self._recent_bytes > _MOST_RECENT_BYTES or self._arrivals[0][0] < now_s - _RECENT_S
        ):
            self._recent_bytes -= len(self._recent.pop(self._arrivals.popleft()[1])) + _CRC_BYTES

    def _wake_followers(self) -> None:
        self._grown.set()
        self._grown.clear()

    def _from_memory(self, after: int) -> list[Entry]:
        held = itertools.takewhile(self._recent.__contains__, itertools.count(after + 1))
        return [(position, self._recent[position]) for position in held]

    async def _read(self, after: int) -> list[Entry]:
        """Returns the next known records, or none if no member can give them now."""
        positions = range(after + 1, min(self._known, after + _READ_RECORDS) + 1)
        first = self._quorum.member
        for member in [first, *(other for other in self._members if other is not first)]:
            if not self._quorum.connected:
                await self._quorum.wait_for([], self._quorum.tick_s)
                return []
            reading = asyncio.create_task(self._read_from(member, positions))
            try:
                await self._quorum.wait_for([reading])
                if not reading.done():
                    return []
                if batch := reading.result():
                    return batch
            finally:
                reading.cancel()
        await asyncio.sleep(self._quorum.tick_s)
        return []

    async def _read_from(self, member: Member, positions: range) -> list[Entry]:
        # The read is linearizable only so that the member first applies what another has already shown.
        revisions = (position - self._position_from_revision for position in positions)
        reads = [
            rpc.RequestOp(request_range=rpc.RangeRequest(key=_RECORD_KEY, revision=r)) for r in revisions
        ]
        reads.append(rpc.RequestOp(request_range=READ_STAMP))
        try:
            answer = await member.kv.Txn(rpc.TxnRequest(success=reads), timeout=_READ_TIMEOUT_S)
        except rpc.AioRpcError as error:
            if _is_compacted(error):
                raise Trimmed(f"position {positions[0]} has left the log") from None
            return []
        *responses, stamp = answer.responses
        if not self._quorum.recognizes(member, stamp_in(stamp.response_range)):
            return []
        batch = []
        for position, response in zip(positions, responses, strict=True):
            found = response.response_range.kvs
            in_place = found and found[0].mod_revision + self._position_from_revision == position
            record = verified(found[0].value) if in_place else None
            if record is None:
                _logger.error("the etcd member at %s holds a damaged record %d", member.address, position)
                break
            batch.append((position, record))
        return batch


def _drain(queue: asyncio.Queue[asyncio.Future[int]]) -> list[asyncio.Future[int]]:
    return [queue.get_nowait() for _ in range(queue.qsize())]


def _refuse(heads: list[asyncio.Future[int]], cause: str) -> None:
    for head in heads:
        if not head.done():
            head.set_exception(Unavailable(cause))


def _checksum(record: bytes) -> bytes:
    # etcd checks its write-ahead log, but not the values in its database.
    return zlib.crc32(record).to_bytes(_CRC_BYTES)


def verified(value: bytes) -> bytes | None:
    """Returns the record in one of etcd's values, unless it is damaged."""
    record = value[_CRC_BYTES:]
    return record if value[:_CRC_BYTES] == _checksum(record) else None


def _is_compacted(error: rpc.AioRpcError) -> bool:
    return "revision has been compacted" in (error.details() or "")
