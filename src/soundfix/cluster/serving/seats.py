"""Taking a seat when its holder falls silent, and working in it until it is lost.

Timing affects only how soon a takeover happens. Safety is the ledger's: a former holder's records are void.
So is a claim if the holder has shown any sign of life since the claimant looked, unless it is a *handover*:
the claim of a node that is ready, on a seat that is meant for it or whose holder is stopping or lags.

A holder's silence does not count during a rest that its beat has announced. It counts again from the first
entry that wakes the site, so a sound that finds the holder gone waits no longer than it would under load.

A slow log is no reason for a seat to move, since the next holder would write to the same log. So a claimant's
patience grows with the time that its own writes take, and a holder whose term the log has cut short *renews*
it: it does not resign, and is the first to claim the next.
"""

import asyncio
import contextlib
import hashlib
import logging
import math
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import NoReturn, Protocol, cast

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.serving.damping import Damping
from soundfix.cluster.serving.manners import MANNERS, Manners
from soundfix.cluster.serving.metrics import Metrics
from soundfix.cluster.serving.peers import SLOWEST_BEAT_S
from soundfix.cluster.serving.presence import Presence, Standing
from soundfix.cluster.serving.replica import Replica
from soundfix.cluster.tasks import Tasks, task_group
from soundfix.store.ledger.machine import Outcome
from soundfix.store.schema.records import (
    CALIBRATOR,
    LEADER,
    Beat,
    Claim,
    Fenced,
    PlainBeat,
    Record,
    Resign,
    SeatName,
    seat_kind,
)
from soundfix.store.schema.state import NOBODY

_LOOK_EVERY_S = 0.025
# An election in etcd silences a healthy holder too. Once the log works, its beats get this long to land, or
# so many times as long as a write then takes.
_LAST_WORD_S = 0.075
_LAST_WORD_WRITES = 3
_RESIGN_TIMEOUT_S = 0.25
_PIECE_BYTES = 96 * 1024  # Reports and lines wait behind each piece of a map or a plan.
# With no placing, a node that is not ready claims this much later, by when a standby's claim has landed.
_UNREADY_WAIT_S = 0.25
# Elsewhere the nodes take turns to claim, this far apart. A turn is lost only if its node has failed too.
_TURN_S = 0.15
# Nobody waits for a seat that has just opened, so the node that it is meant for has time to start a process.
_FIRST_TURN_S = 5.0
# A node that is stopping waits this long for a cold core to become ready. Its launcher allows it 8 s in all.
_LEAVING_S = 5.0
# The node that should have a seat takes it from its holder once it has been ready for this long.
_STEADY_S = 3.0
# A site that was at rest so recently is not overloaded, so its takeovers add nothing to anyone's patience.
_JUST_WOKEN_S = 5.0
FULL_SHARE = 0.6
"""Machines that are fuller than this have little to spare once one is lost."""
_SETTLING_IN_S = 2.0  # On those, a node that is handed a seat may take this long to show that it holds it.
_INHERITING_S = 30.0  # One that has taken a lost node's part takes no other by a handover for this long.

_logger = logging.getLogger(__name__)


class SeatLost(Exception):
    """The term's work cannot go on. The message says why."""


class Tenure:
    """One term in a seat."""

    def __init__(self, replica: Replica, term: int, seat: SeatName = LEADER) -> None:
        self.seat = seat
        self.term = term
        self.sequence = 0
        """What the next record must carry."""
        self._replica = replica
        self._newest = asyncio.Event()
        """Set once the newest record has been taken."""
        self._newest.set()
        self._tangled = False

    async def until_in_order(self) -> None:
        """Return once another record can follow those on their way, with no need to send it twice."""
        while self._tangled and not self._newest.is_set():
            await self._newest.wait()
        self._tangled = False

    async def commit(self, record: Fenced) -> None:
        """Commit the term's next record. If that is not certain to have happened, the term is over.

        Calls may overlap. A record that overtakes an earlier one is void, and is sent again after it.
        """
        self.sequence, record.seat = self.sequence + 1, self.seat
        earlier, own = self._newest, asyncio.Event()
        self._newest, overlaps = own, not earlier.is_set()
        taken = await self._send(record)
        if overlaps and not taken:
            self._tangled = True
            await earlier.wait()
            # A stray first copy may land just before the second.
            taken = await self._send(record) or self._has_passed(record)
        if not taken:
            raise SeatLost("the ledger refused a record")
        own.set()

    async def commit_pieces(self, block: bytes, make: Callable[[bool, bytes], Fenced]) -> None:
        """Commit a block of any size. `make` is given whether a piece is the last, and its bytes."""
        for start in range(0, len(block), _PIECE_BYTES):
            await self.commit(make(start + _PIECE_BYTES >= len(block), block[start : start + _PIECE_BYTES]))

    async def _send(self, record: Fenced) -> bool:
        """A map is as good however late it lands. Lines are not, since they say when they were published."""
        persists = seat_kind(self.seat) == CALIBRATOR
        return (await self._replica.commit(cast(Record, record), persists=persists)).taken

    def _has_passed(self, record: Fenced) -> bool:
        if (seat := self._replica.ledger.state.seats.get(self.seat)) is None:
            return False
        return (seat.origin, seat.term) == (record.origin, record.term) and seat.sequence > record.sequence


class Role(Protocol):
    """What works in the seats of one kind."""

    def able(self, seat: SeatName, /) -> bool:
        """Return whether it could begin in a seat now; or, if it holds it, whether it makes progress."""

    def ready(self, seat: SeatName, /) -> bool:
        """Return whether it could take a seat over with no stall."""

    async def work(self, tenure: Tenure, /) -> None:
        """Work for one term. It is cancelled when the term is over, and may end it by `SeatLost`."""


@dataclass(slots=True)
class _Sign:
    """The last sign of life in a seat."""

    manners: Manners
    term: int
    pulse: int
    heard_s: float
    """From when the holder's silence counts. During its rest this is in the future."""
    origin: int
    spared_until_s: float = -math.inf


@dataclass(frozen=True, slots=True)
class _Won:
    """A seat that this node holds."""

    since_s: float
    ending: asyncio.Future[Exception]
    """Why the term must end."""


class Seats:
    """Competes for every seat of the site, and runs its role during each term that this node wins.

    One task watches them all. A seat has a task of its own only while this node claims or holds it.
    """

    def __init__(
        self, replica: Replica, presence: Presence, metrics: Metrics, roles: Mapping[SeatName, Role]
    ) -> None:
        """`roles` is by kind of seat."""
        self.used_share: Callable[[], float] = float
        """Gives the share of the busiest machine that live work takes."""
        self.on_silence: Callable[[SeatName], None] = lambda _: None
        """Is told of each seat that this node is about to compete for."""
        self._replica = replica
        self._state = replica.ledger.state
        self._presence = presence
        self._metrics = metrics
        self._roles = roles
        self._signs: dict[SeatName, _Sign] = {}
        self._excused_until_s = self._next_due_s = self._woken_s = -math.inf
        self._inherited_s = -math.inf
        """When it last took a part from a silent holder, while the machines were full."""
        self._engaged: set[SeatName] = set()
        """Those that it is claiming or holding."""
        self._won: dict[SeatName, _Won] = {}
        self._ready_since_s: dict[SeatName, float] = {}
        self._damping = Damping()
        self._resigned: dict[SeatName, int] = {}
        """The last term that it gave up in each. The log may not show that yet."""
        self._offered: dict[SeatName, int] = {}
        """The terms that it may end by a handover."""
        self._cut_off_s = math.inf
        """Since when this node has been cut off from the log."""
        self._claiming = asyncio.Lock()
        self._is_leaving = False
        self._look_again = asyncio.Event()
        self._list_seats()
        presence.standing = self._standing
        replica.observers.append(self._observe)

    async def run(self) -> None:
        """Compete until cancelled."""
        async with task_group() as tasks:
            while True:
                self._check_terms()
                self._excuse_holders()
                self._begin_claims(tasks)
                self._look_again.clear()
                await self._replica.rest.wait(self._look_again, _LOOK_EVERY_S)

    async def hand_over(self) -> None:
        """Claim nothing more. Return once no part is left here that another node could take."""
        self._is_leaving, until_s = True, time.monotonic() + _LEAVING_S
        self._presence.hurry()
        while LEADER in map(seat_kind, self._engaged) and (now_s := time.monotonic()) < until_s:
            if not self._presence.peers.other_is_able(LEADER, now_s):
                return
            await asyncio.sleep(_LOOK_EVERY_S)

    def _begin_claims(self, tasks: Tasks) -> None:
        own, due = self._presence.name, self._due()
        # One write shows that the log works, for all the seats that fall silent together.
        last_word = None if all(map(self._is_vacant, due)) else tasks.create_task(self._last_word())
        self._engaged.update(due)
        for name in due:
            self.on_silence(name)
            claim = Claim(own, name, self._signs[name].term, self._signs[name].pulse)
            tasks.create_task(self._compete(claim, None if self._is_vacant(name) else last_word))
        while self._offered:
            name, term = self._offered.popitem()
            if name not in self._engaged and self._is_ready(name):
                self._engaged.add(name)
                tasks.create_task(self._compete(Claim(own, name, term, None)))

    def _note_offers(self, beat: Beat, now_s: float) -> None:
        """Note the seats to take from a holder that is alive: those meant for this node, and a leaver's."""
        if beat.origin == self._replica.origin:
            self._ready_since_s = {name: self._ready_since_s.get(name, now_s) for name in beat.ready}
            for name, since_s in self._ready_since_s.items():
                is_meant = self._state.placing.get(name, [])[:1] == [beat.node] and name in self._signs
                is_meant = is_meant and self._has_time_for(name, now_s)
                if is_meant and now_s - since_s >= _STEADY_S and self._damping.may_take_back(name, now_s):
                    self._offered[name] = self._signs[name].term
        elif not beat.able:
            for name in beat.holds.keys() & self._ready_since_s.keys():
                self._offered[name] = beat.holds[name]
        elif beat.lags and LEADER in beat.holds and self._may_relieve_leader(now_s):
            self._offered[LEADER] = beat.holds[LEADER]
        if self._offered:
            self._look_again.set()

    def _has_time_for(self, name: SeatName, now_s: float) -> bool:
        """Return whether this node would do a seat's work no worse than a holder that is alive."""
        lag, holder = self._presence.lag, self._state.seats[name].node
        if lag.is_strained(now_s) or seat_kind(name) != LEADER:
            return not lag.is_strained(now_s)
        theirs = (beat for beat in self._presence.peers.beats(now_s) if beat.node == holder)
        return not (now_s < self._inherited_s + _INHERITING_S or any(map(lag.is_outdone_by, theirs)))

    def _may_relieve_leader(self, now_s: float) -> bool:
        """A placing, if there is one, moves the parts of a node that lags."""
        is_fit = LEADER in self._ready_since_s and not self._presence.lag.lags
        return is_fit and not self._state.placing and self._damping.may_take_back(LEADER, now_s)

    def _standing(self) -> Standing:
        standing, holds = Standing([], {}, []), self._presence.holds
        for kind, role in self._roles.items():
            held = [name for name in holds if seat_kind(name) == kind]
            wanted = dict.fromkeys([kind, *held, *self._state.seats_of(self._presence.name, kind)])
            able = [name for name in wanted if role.able(name)]
            standing.holds.update((name, holds[name]) for name in able if name in holds)
            if able and not self._is_leaving:
                standing.able.append(kind)
                standing.ready.extend(name for name in able if name not in holds and self._is_ready(name))
        return standing

    def _is_ready(self, name: SeatName) -> bool:
        """A role knows only that it has kept up with its node, which may itself trail the log."""
        return self._roles[seat_kind(name)].ready(name) and not self._presence.lag.trails

    def _list_seats(self) -> None:
        self._listed, now_s = self._state.seats, time.monotonic()
        self._signs = {
            name: self._signs.get(name)
            or _Sign(MANNERS[seat_kind(name)], seat.term, seat.pulse, now_s, seat.origin)
            for name, seat in self._listed.items()
        }
        self._hurry()

    def _hurry(self) -> None:
        self._next_due_s = -math.inf
        self._look_again.set()

    def _observe(self, record: Record, outcome: Outcome) -> None:
        now_s, waking_position = time.monotonic(), self._presence.waking_position
        if self._state.seats is not self._listed:
            self._list_seats()
        if self._excused_until_s > now_s and waking_position == self._state.position:
            self._excused_until_s = self._woken_s = now_s
            for sign in self._signs.values():
                sign.heard_s = min(sign.heard_s, now_s)
            self._hurry()
        if isinstance(record, PlainBeat):
            rests = isinstance(record, Beat) and record.position >= waking_position and record.rest_s
            for name in record.holds:
                self._note(name, now_s + rests)
            if isinstance(record, Beat):
                self._damping.note_beat(record.origin, now_s)
                self._note_offers(record, now_s)
        elif isinstance(record, (Fenced, Claim, Resign)):
            if isinstance(record, Claim) and outcome.taken:
                self._note_move(record, now_s)
            self._note(record.seat, now_s)

    def _note_move(self, claim: Claim, now_s: float) -> None:
        former = self._signs[claim.seat]
        if claim.pulse is None and self.used_share() > FULL_SHARE:
            former.spared_until_s = now_s + _SETTLING_IN_S
        if former.origin == self._replica.origin != claim.origin:
            self._damping.note_loss(claim.seat, now_s)
        # A node that is catching up sees the takeovers of a long time all at once.
        is_telling = self._presence.current and now_s - self._woken_s > _JUST_WOKEN_S
        if claim.pulse is not None and former.origin not in (NOBODY, claim.origin) and is_telling:
            self._damping.note_takeover(former.origin, former.heard_s, now_s)
            if seat_kind(claim.seat) == LEADER and self.used_share() > FULL_SHARE:
                self._damping.note_loss_when_full(former.origin, now_s)
                self._inherited_s = now_s if claim.origin == self._replica.origin else self._inherited_s

    def _note(self, name: SeatName, heard_s: float) -> None:
        if (seat := self._state.seats.get(name)) is None:
            return
        sign = self._signs[name]
        if seat.origin == NOBODY or seat.term != sign.term:
            sign.origin = seat.origin
            self._hurry()
        if (seat.term, seat.pulse) != (sign.term, sign.pulse):
            if seat.term == sign.term and (late_s := time.monotonic() - self._due_s(sign)) > 0:
                self._damping.note_late_sign(late_s, time.monotonic())
            sign.term, sign.pulse, sign.heard_s = seat.term, seat.pulse, max(sign.heard_s, heard_s)
            self._excused_until_s = max(self._excused_until_s, heard_s)

    def _due(self) -> list[SeatName]:
        """Return the seats that are vacant, or silent for too long, and that this node could work in."""
        if (now_s := time.monotonic()) < self._next_due_s:
            return []
        extra_s = self._damping.extra_patience_s(now_s)
        due_s = {
            name: now_s
            if self._is_vacant(name)
            else self._due_s(sign) + extra_s + self._damping.wariness_s(sign.origin, now_s)
            for name, sign in self._signs.items()
            if name not in self._engaged
        }
        self._next_due_s = min(due_s.values(), default=math.inf)
        return [name for name, each_s in due_s.items() if each_s <= now_s and self._may_claim(name)]

    def _due_s(self, sign: _Sign) -> float:
        """Return when the usual patience with a holder ends."""
        manners = sign.manners
        patience_s = manners.patience_s + manners.num_round_trips * self._presence.round_trip_s
        return max(sign.heard_s + patience_s, sign.spared_until_s)

    def _excuse_holders(self) -> None:
        """Silence does not count while this node could not hear them, or they could not write."""
        if (times_out := self._presence.keeps_timing_out) or not self._replica.log.connected:
            for sign in self._signs.values():
                sign.heard_s = max(sign.heard_s, time.monotonic() + times_out * SLOWEST_BEAT_S)

    def _may_claim(self, name: SeatName) -> bool:
        is_in_touch = self._presence.current or (self._is_renewal(name) and self._replica.log.connected)
        return is_in_touch and not self._is_leaving and self._roles[seat_kind(name)].able(name)

    def _is_renewal(self, name: SeatName) -> bool:
        seat = self._state.seats.get(name)
        return seat is not None and seat.origin == self._replica.origin and not self._has_resigned(name)

    def _has_resigned(self, name: SeatName) -> bool:
        return self._state.seats[name].term == self._resigned.get(name)

    def _is_vacant(self, name: SeatName) -> bool:
        seat = self._state.seats[name]
        is_own = seat.node == self._presence.name and not self._presence.has_namesake
        return seat.origin == NOBODY or (is_own and not self._has_resigned(name))

    async def _last_word(self) -> bool:
        """Return whether the log works, once the holders' beats have had time to land.

        The first write may wait through an election. The second shows whether the log has become slow.
        """
        allowed_s = self._presence.round_trip_s
        try:
            await self._replica.barrier()
            works_s = time.monotonic()
            await self._replica.barrier()
        except Unavailable:
            return False
        write_s = time.monotonic() - works_s
        await asyncio.sleep(max(_LAST_WORD_S - write_s, _LAST_WORD_WRITES * (write_s - allowed_s)))
        return True

    async def _compete(self, claim: Claim, last_word: asyncio.Task[bool] | None = None) -> None:
        try:
            with contextlib.suppress(Unavailable):
                is_silent = last_word is None or await last_word
                is_due = claim.pulse is None or (is_silent and await self._until_turn(claim))
                if is_due and await self._claim(claim):
                    await self._serve(claim.seat, claim.term + 1)
        finally:
            self._engaged.discard(claim.seat)
            self._note(claim.seat, time.monotonic())  # The next claim must start from the seat as it now is.
            self._next_due_s = -math.inf

    async def _claim(self, claim: Claim) -> bool:
        """Seats that it is not ready for are claimed one by one, since each may use up its last spare."""
        is_ready = self._roles[seat_kind(claim.seat)].ready(claim.seat)
        async with contextlib.nullcontext() if is_ready else self._claiming:
            return self._may_claim(claim.seat) and (await self._replica.commit(claim)).taken

    async def _until_turn(self, claim: Claim) -> bool:
        """Give better nodes their head start. Return whether the seat is still to be had."""
        since_s = time.monotonic()
        while (seat := self._state.seats.get(claim.seat)) and self._may_claim(claim.seat):
            if (seat.term, seat.pulse) != (claim.term, claim.pulse):
                break
            if self._is_renewal(claim.seat) or time.monotonic() - since_s >= self._head_start_s(claim.seat):
                return True
            await asyncio.sleep(_LOOK_EVERY_S)
        return False

    def _head_start_s(self, name: SeatName) -> float:
        kind, own, listed = seat_kind(name), self._presence.name, self._state.placing.get(name, [])
        former = self._state.seats[name].node
        is_ready = self._is_ready(name) and not self._has_resigned(name)
        beats = self._presence.peers.beats(time.monotonic())
        rivals = [beat for beat in beats if kind in beat.able and beat.node not in (own, former)]
        if name == kind and not listed:
            deference_s = MANNERS[name].deference_s if self._is_better_elsewhere(name) else 0.0
            is_outdone = not is_ready and any(name in beat.ready for beat in rivals)
            wait_s = max(deference_s, _UNREADY_WAIT_S * is_outdone)
            return wait_s and wait_s + self._presence.round_trip_s

        if kind == LEADER and len(listed) > 2 and former:
            # The last is the one that is leaving. It has a core, which the newcomer may not have begun.
            listed = [former, *(node for node in reversed(listed) if node != former)]

        def rank(node: str, is_ready: bool) -> tuple[bool, int, bytes]:
            # The hash spreads the seats that no node is meant for.
            place = listed.index(node) if node in listed else len(listed)
            return bool(former) and not is_ready, place, hashlib.sha256(f"{node} {name}".encode()).digest()

        own_rank = rank(own, is_ready)
        turn = sum(rank(beat.node, name in beat.ready) < own_rank for beat in rivals)
        return (
            turn * max(_TURN_S, self._presence.round_trip_s)
            if former
            else (turn + (not listed)) * _FIRST_TURN_S
        )

    def _is_better_elsewhere(self, name: SeatName) -> bool:
        busy = MANNERS[name].other_seat in self._presence.holds
        return busy and self._presence.peers.other_is_able(name, time.monotonic())

    async def _serve(self, name: SeatName, term: int) -> None:
        presence = self._presence
        _logger.info("%s is the %s in term %d", presence.name, _holder_of(name), term)
        self._metrics.terms.labels(name.partition("/")[0]).inc()
        presence.holds[name] = term
        won = self._won[name] = _Won(time.monotonic(), asyncio.Future())
        presence.hurry()
        renews = False
        try:
            async with task_group() as tasks:
                tasks.create_task(_end_with(won.ending))
                await self._roles[seat_kind(name)].work(Tenure(self._replica, term, name))
        except* (SeatLost, Unavailable) as ended:
            _logger.warning(
                "%s is no longer the %s: %s", presence.name, _holder_of(name), ended.exceptions[0]
            )
            renews = ended.subgroup(SeatLost) is None
        finally:
            del presence.holds[name], self._won[name]
            if not renews:
                await self._resign(name, term)

    def _check_terms(self) -> None:
        is_cut_off = self._won and not self._replica.log.connected
        self._cut_off_s = min(self._cut_off_s, time.monotonic()) if is_cut_off else math.inf
        for name, won in self._won.items():
            if not won.ending.done() and (cause := self._cause_to_end(name)):
                won.ending.set_result(cause)

    def _cause_to_end(self, name: SeatName) -> Exception | None:
        seat, term = self._state.seats.get(name), self._presence.holds[name]
        if seat is None or (seat.term, seat.origin) != (term, self._replica.origin):
            return SeatLost(self._why_over(name, term))
        if time.monotonic() - self._cut_off_s >= self._signs[name].manners.cut_off_s:
            return Unavailable("it is cut off")
        if name in MANNERS and not self._state.placing.get(name):
            is_early = time.monotonic() - self._won[name].since_s < MANNERS[name].yielding_s
            if is_early and self._is_better_elsewhere(name):
                return SeatLost("another node has less to do")
        return SeatLost(failure) if (failure := self._replica.archiver.failure) else None

    def _why_over(self, name: SeatName, term: int) -> str:
        if (seat := self._state.seats.get(name)) is None:
            return "the plan no longer has it"
        if not self._roles[seat_kind(name)].able(name):
            return f"term {term} is over, since its process had stopped answering"
        is_meant = self._state.placing.get(name, [])[:1] == [seat.node]
        is_handover = self._is_leaving or self._presence.lag.lags or is_meant
        return f"{seat.node} has taken over" if is_handover and seat.term > term else f"term {term} is over"

    async def _resign(self, name: SeatName, term: int) -> None:
        if (seat := self._state.seats.get(name)) and seat.term == term:
            self._resigned[name] = term
            self._damping.note_loss(name, time.monotonic())
            with contextlib.suppress(Unavailable, TimeoutError):
                async with asyncio.timeout(_RESIGN_TIMEOUT_S):
                    await self._replica.commit(Resign(name, term))


async def _end_with(cause: asyncio.Future[Exception]) -> NoReturn:
    raise await cause


def _holder_of(name: SeatName) -> str:
    return name if name in MANNERS else f"holder of {name}"
