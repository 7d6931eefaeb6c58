"""Reports on their way into the log: limits, lanes, and the answer to each request.

A request that finds its lane idle goes at once. Those that come meanwhile share the next record, which is
made once the log has had another entry. So a quiet site waits for nothing, and a busy node makes one record
for each entry. A large site's entries are far apart, so there it is made as late as the next entry allows.
A request itself costs a few checks and a place in a queue, and has no task of its own.

Live reports never wait for a backlog, which gets the time that they leave. Every live report of a clock that
was set back must be looked up in the archive, so those have a lane of their own.
"""

import asyncio
import functools
import itertools
import math
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import NoReturn

from soundfix.cluster.errors import Overloaded, Unavailable
from soundfix.cluster.front.wire import FEW_REPORTS
from soundfix.cluster.serving.census import Census
from soundfix.cluster.serving.congestion import Congestion
from soundfix.cluster.serving.flood_gate import LIVE_S, Flooding
from soundfix.cluster.serving.lanes import RECORD_REPORTS, Lane, Pace, Piece, Request, without
from soundfix.cluster.serving.metrics import Metrics
from soundfix.cluster.serving.plain_uploads import Group, PlainUploads
from soundfix.cluster.serving.presence import Presence
from soundfix.cluster.serving.recording import Recorder
from soundfix.cluster.serving.replica import Replica
from soundfix.cluster.serving.throttle import Size, Throttle
from soundfix.cluster.tasks import Tasks, task_group
from soundfix.model.errors import InputError
from soundfix.model.report import Report
from soundfix.store.ledger.senders import NOT_ITS_ARRAY, Sender

MAX_REQUEST_REPORTS = 10_000
_LOOK_UP_MINUTES = 4  # Looking up reports of so few different minutes reads little of the archive.
# After an entry, the gateways that it has answered get this long to bring what they have gathered meanwhile.
_LINGER_S = 0.002
_LONGEST_GAP_S = 0.04  # The next record waits no longer for an entry.
_USUAL_FILL = 0.7  # A record is not put off for longer than it usually takes to become so full.
_LAG_LASTS_S = 0.02  # How far the cores are behind is asked at most this often.
_RATE_OVER_S = 30.0  # The site's rate of reports is averaged over about this long.
_WAITING_S = 3.0  # A busy node's queues hold so long's worth, which outlasts an election in etcd.
_READ_AHEAD = 2 * RECORD_REPORTS  # With so many waiting, a lane can fill its records without reading more.
_STOPPING = "this node is stopping"

LIVE_PACE = Pace(gap_s=0.005, in_flight=6, max_waiting=20_000, max_core_lag_s=3.0, least_core_lag=100_000)
_LOOK_UP_PACE = Pace(gap_s=0.05, in_flight=2, max_waiting=20_000, max_core_lag_s=3.0, least_core_lag=100_000)
_BACKLOG_PACE = Pace(gap_s=0.01, in_flight=4, max_waiting=30_000, max_core_lag_s=0.5, least_core_lag=20_000)


class Room:
    """One request's, from before it is parsed until it is answered. As a context, it gives `admit`."""

    __slots__ = ("_intake", "_num_lines", "_size")

    def __init__(self, intake: "Intake", num_lines: int, size: Size | None) -> None:
        self._intake, self._num_lines, self._size = intake, num_lines, size

    def admit(self, reports: Sequence[Report]) -> None:
        """Take the reports once they are parsed, and before they are submitted. Raises `Overloaded`."""
        intake = self._intake
        if self._size is None:
            size = _live_size(self._num_lines) if intake.is_live(reports) else Size.LARGE
            intake.throttle.hold(self._num_lines, size)
            self._size = size
        if self._size is Size.LARGE:
            intake.throttle.large_are_recent = len(reports) > RECORD_REPORTS and intake.has_recent(reports)

    def release(self) -> None:
        """Give the room up."""
        if self._size is not None:
            self._intake.throttle.in_hand[self._size] -= self._num_lines
            self._size = None

    def __enter__(self) -> Callable[[Sequence[Report]], None]:
        return self.admit

    def __exit__(self, *_: object) -> None:
        self.release()


class Intake:
    """Takes requests' reports to the log."""

    def __init__(self, replica: Replica, presence: Presence, census: Census, metrics: Metrics) -> None:
        self._replica = replica
        self._metrics = metrics
        self._clock, self._presence = presence.now_s, presence
        self._recorder = Recorder(replica, census, presence.now_s, metrics)
        self.congestion = Congestion(replica, presence)
        self.throttle = Throttle(presence, self.congestion, metrics)
        self._live, self._backlog = Lane("live", LIVE_PACE), Lane("backlog", _BACKLOG_PACE)
        self._look_up = Lane("look_up", _LOOK_UP_PACE)
        self._lanes = (self._live, self._look_up, self._backlog)
        self.plain = PlainUploads(
            self._live, self._recorder, self.throttle, presence, metrics, self._plain_room
        )
        for lane in self._lanes:
            self._add_gauge(lane)
        self._loop: asyncio.AbstractEventLoop | None = None
        """It is kept, since asking for it is a system call."""
        self._second_tries = asyncio.Queue[Request]()
        self._next_is_due = asyncio.Event()
        replica.after_entry.append(self._next_is_due.set)
        self._lag, self._lag_s = 0, -math.inf
        self._rate_hz, self._rate_id = 0.0, replica.ledger.state.next_report_id

    def _add_gauge(self, lane: Lane) -> None:
        self._metrics.gauge(f"{lane.name}_queue_reports", "Waiting for the log", lambda: lane.num_waiting)

    async def run(self) -> None:
        """Work until cancelled."""
        self._loop = asyncio.get_running_loop()
        async with task_group() as tasks:
            tasks.create_task(self._keep_trying_again())
            for lane in self._lanes:
                tasks.create_task(self._serve(lane, tasks))

    def _plain_room(self) -> int:
        self._measure_lag(time.monotonic())
        room = min(_READ_AHEAD - self._live.num_waiting, self.throttle.room(Size.SMALL))
        return 0 if self._is_behind(LIVE_PACE) else int(room)

    def has_room(self, size: Size) -> bool:
        """Return whether a request of this size should be read now. If not, it had better wait unread."""
        lane = self._backlog if size is Size.LARGE else self._live
        most_reports = FEW_REPORTS if size is Size.SMALL else RECORD_REPORTS
        # A node that is not ready refuses at once, so that the sender tries another.
        return not self._presence.ready or (
            lane.num_waiting < _READ_AHEAD and self.throttle.has_room(most_reports, size)
        )

    def expecting(self, num_lines: int, is_backlog: bool) -> Room:
        """Keep room for a request while it is parsed and submitted. Raises `Overloaded`."""
        if is_backlog or num_lines > RECORD_REPORTS:
            num_waiting = max(self.throttle.in_hand[Size.LARGE], self._backlog.num_waiting)
            self._check_room(self._backlog, num_waiting + num_lines)
            self.throttle.hold(num_lines, Size.LARGE)
            return Room(self, num_lines, Size.LARGE)
        # It may prove to be a backlog, so until it is parsed it takes none of live reports' room.
        self._check_room(self._live, self._live.num_waiting + num_lines)
        self.throttle.check(num_lines, _live_size(num_lines))
        return Room(self, num_lines, None)

    def submit(
        self, reports: Sequence[Report], sender: Sender, is_backlog: bool
    ) -> asyncio.Future[dict[int, str]]:
        """Give, once the reports are durable, the index and cause of any that were refused."""
        if len(reports) > MAX_REQUEST_REPORTS:
            raise InputError(f"a request may hold at most {MAX_REQUEST_REPORTS} reports")
        request = Request(sender, reports, time.monotonic(), asyncio.Future(loop=self._loop), is_backlog)
        self._offer(request, reports)
        return request.answer

    def is_live(self, reports: Sequence[Report]) -> bool:
        """Return whether a request's reports go by the live lane."""
        # A few old reports cost the live lane nothing, and may well be new ones from a clock at 1970.
        return len(reports) <= FEW_REPORTS or (len(reports) <= RECORD_REPORTS and self.has_recent(reports))

    def has_recent(self, reports: Sequence[Report]) -> bool:
        """Return whether any is from the last minute."""
        since_s = self._clock() - LIVE_S
        return any(each.time > since_s for each in reports)

    def _offer(self, request: Request, reports: Sequence[Report]) -> None:
        # This comes first, so that a token cannot use up the allowance of an array that is not its own.
        if (own := request.sender.arrays) is not None:
            request.refused |= {each.array: NOT_ITS_ARRAY for each in reports if each.array not in own}
            reports = without(reports, request.refused)
        is_live = not request.is_backlog and self.is_live(reports)
        self._enqueue(self._live if is_live else self._backlog, request, reports)
        if not request.num_pieces:
            self._conclude(request)

    def _enqueue(self, lane: Lane, request: Request, reports: Sequence[Report]) -> None:
        now_s = time.monotonic()
        if lane is not self._live:
            # The others' reports are stored even so, lest one array behind a gateway make them all late.
            request.flooding |= self._recorder.gate.waiting(
                reports, lane is self._backlog, self._clock(), now_s
            )
            reports = without(reports, request.flooding)
        try:
            if reports:
                self._check_room(lane, lane.num_waiting + len(reports))
                lane.put(request, reports, now_s)
        except Overloaded as error:
            request.fail(error)

    def _conclude(self, request: Request) -> None:
        """Answer a request none of whose reports is on its way."""
        if request.answer.done():
            return
        if request.refused and not request.is_second_try:
            self._second_tries.put_nowait(request)
        elif request.flooding:
            self._metrics.refusals.labels("flood").inc()
            request.fail(Flooding(frozenset(request.flooding), request.refused))
        else:
            self._metrics.ack.observe(time.monotonic() - request.started_s)
            request.answer.set_result(self._refusals(request) if request.refused else {})

    def _refusals(self, request: Request) -> dict[int, str]:
        """A report that was stored before its token's limit narrowed is a repeat, and is not refused."""
        reports, causes = request.reports, request.refused
        refused = [index for index, report in enumerate(reports) if report.array in causes]
        is_stored = self._recorder.has_from(request.sender, [reports[index] for index in refused])
        return {index: causes[reports[index].array] for index in itertools.compress(refused, ~is_stored)}

    async def _keep_trying_again(self) -> NoReturn:
        """Nobody sends a refused line again, and this node may have missed the change that allows it."""
        waiting, requests = self._second_tries, []
        try:
            while True:
                requests = [await waiting.get()]
                requests += [waiting.get_nowait() for _ in range(waiting.qsize())]
                try:
                    await self._replica.barrier()
                except Unavailable as error:
                    _fail(requests, str(error))
                    continue
                for request in requests:
                    again = [report for report in request.reports if report.array in request.refused]
                    request.sender = self._replica.ledger.applier.permits.as_it_stands(request.sender)
                    request.refused, request.is_second_try = {}, True
                    self._offer(request, again)
        finally:
            _fail([*requests, *(waiting.get_nowait() for _ in range(waiting.qsize()))], _STOPPING)

    def _check_room(self, lane: Lane, num_reports: int) -> None:
        self._measure_lag(time.monotonic())
        is_full = num_reports > lane.pace.max_waiting and num_reports > _WAITING_S * self.congestion.live_hz
        if is_full or (self._lag > lane.pace.least_core_lag and self._is_behind(lane.pace)):
            is_shown = lane is not self._backlog or self._is_behind(LIVE_PACE)
            if is_full:
                raise self.throttle.counted(
                    lane.name, f"this node's {lane.name} queue is full", is_shown=is_shown
                )
            raise self.throttle.counted("core", "locating has fallen behind", is_shown=is_shown)

    def _measure_lag(self, now_s: float) -> None:
        if now_s <= self._lag_s + _LAG_LASTS_S:
            return
        next_id, kept = (
            self._replica.ledger.state.next_report_id,
            math.exp((self._lag_s - now_s) / _RATE_OVER_S),
        )
        self._rate_hz = kept * self._rate_hz + (1 - kept) * (next_id - self._rate_id) / (now_s - self._lag_s)
        self._lag = max(self._presence.core_lag(), self._presence.peers.core_lag(now_s))
        self._lag_s, self._rate_id = now_s, next_id

    def _is_behind(self, pace: Pace) -> bool:
        return self._lag > max(pace.least_core_lag, pace.max_core_lag_s * self._rate_hz)

    async def _serve(self, lane: Lane, tasks: Tasks) -> NoReturn:
        slots = asyncio.Semaphore(lane.pace.in_flight)
        window = self._backlog_window if lane is self._backlog else self.congestion.window
        try:
            while True:
                await slots.acquire()
                if lane is self._live:
                    self.plain.collect()
                room = await lane.until_room(window)
                plain = self.plain.take(room) if lane is self._live else None
                group = lane.take(room - len(plain.batch.rows) if plain else room)
                if plain:
                    sending = tasks.create_task(self._send_plain(plain))
                    sending.add_done_callback(functools.partial(self._end_plain, plain))
                if group:
                    sending = tasks.create_task(self._send(lane, group))
                    sending.add_done_callback(functools.partial(self._end_sending, group))
                if plain or group:
                    sending.add_done_callback(lambda _: slots.release())
                    await self._until_next_record(lane, sum([len(piece.reports) for piece in group]))
                else:
                    slots.release()
        finally:
            _fail([piece.request for piece in lane.take_now(lane.num_waiting)], _STOPPING)
            if lane is self._live:
                self.plain.fail(None, Unavailable(_STOPPING))

    def _backlog_window(self) -> int:
        """While beats are late, one record at a time is on its way."""
        return RECORD_REPORTS * (1 if self._presence.late_beats() else _BACKLOG_PACE.in_flight)

    async def _until_next_record(self, lane: Lane, num_sent: int) -> None:
        if lane is self._live:
            await self._until_next_entry()
        elif lane is self._backlog:
            await asyncio.sleep(
                self.congestion.backlog_gap_s(num_sent, self._live.num_waiting / RECORD_REPORTS)
            )
        else:
            await asyncio.sleep(lane.pace.gap_s)

    def _end_sending(self, group: list[Piece], sending: asyncio.Task[None]) -> None:
        if sending.cancelled() or sending.exception():
            _fail([piece.request for piece in group], _STOPPING)

    def _end_plain(self, group: Group, sending: asyncio.Task[None]) -> None:
        if sending.cancelled() or sending.exception():
            self.plain.fail(group, Unavailable(_STOPPING))

    async def _until_next_entry(self) -> None:
        lane, sent_s = self._live, time.monotonic()
        if lane.num_waiting < RECORD_REPORTS:
            self._next_is_due.clear()
            timer = asyncio.get_running_loop().call_later(_LONGEST_GAP_S, self._next_is_due.set)
            await self._next_is_due.wait()
            timer.cancel()
        slack_s, gap_s = 0.0, lane.pace.gap_s
        if lane.num_waiting < RECORD_REPORTS:
            filling_s = _USUAL_FILL * RECORD_REPORTS / max(self.congestion.live_hz, 1.0)
            slack_s, gap_s = (
                self.congestion.slack_s,
                max(gap_s, min(self._replica.cadence.least_gap_s, filling_s)),
            )
        await asyncio.sleep(max(_LINGER_S, slack_s, sent_s + gap_s - time.monotonic()))

    async def _commit(
        self, lane: Lane, num_reports: int, queued_s: float, storing: Awaitable[None]
    ) -> Unavailable | None:
        """Count a record's reports as sent while it is stored. Return why it was not, if so."""
        self._metrics.batching.observe((sent_s := time.monotonic()) - queued_s)
        lane.num_sent += num_reports
        try:
            await storing
        except Unavailable as error:
            self._metrics.refusals.labels("unavailable").inc()
            return error
        finally:
            lane.num_sent -= num_reports
            if not self._live.num_sent:  # No entry may come, if all its reports were repeats.
                self._next_is_due.set()
        if lane is self._live:
            self.congestion.note_stored(num_reports)
            self.congestion.note_commit(time.monotonic() - sent_s)
        return None

    async def _send_plain(self, group: Group) -> None:
        storing = self._recorder.store_plain(group.batch)
        if error := await self._commit(self._live, len(group.batch.rows), group.came_s, storing):
            self.plain.fail(group, error)
        else:
            self.plain.answer(group)

    async def _send(self, lane: Lane, group: list[Piece]) -> None:
        storing = self._recorder.store(
            group, looks_up=lane is not self._live, is_backlog=lane is self._backlog
        )
        num_reports = sum([len(piece.reports) for piece in group])
        if error := await self._commit(lane, num_reports, group[0].queued_s, storing):
            _fail([piece.request for piece in group], str(error))
            return
        for piece in group:
            request = piece.request
            if piece.unsure:
                self._enqueue(self._lane_of_unsure(lane, piece.unsure), request, piece.unsure)
            request.num_pieces -= 1
            if not request.num_pieces:
                self._conclude(request)

    def _lane_of_unsure(self, last: Lane, reports: Sequence[Report]) -> Lane:
        is_cheap = len({report.time // 60 for report in reports}) <= _LOOK_UP_MINUTES
        return self._look_up if is_cheap and last is not self._backlog else self._backlog


def _live_size(num_lines: int) -> Size:
    return Size.SMALL if num_lines <= FEW_REPORTS else Size.MIDDLING


def _fail(requests: Sequence[Request], message: str) -> None:
    for request in requests:
        request.fail(Unavailable(message))
