"""The claimant's side of a border: each sound waits here until it is published, or another cell has it.

Both sides of a border locate its sounds. The cell on whose ground one lies claims it at once. The other lends
its reports unasked, and claims it only if nobody has published it a moment later. An event stays with the
cell that first published it.
Invariant: the arbiter is given only reports that this cell holds.
"""

import heapq
import itertools
import math
from collections import defaultdict
from dataclasses import dataclass, field

import msgspec

from soundfix.locate.proposal import Proposal
from soundfix.site.arbiter import Arbiter, Refit
from soundfix.site.border.ground import Ground
from soundfix.site.border.holdings import Holdings
from soundfix.site.border.lender import Lender
from soundfix.site.border.neighbours import SILENT_S, Neighbours
from soundfix.site.border.notes import Outbox, Rank, Want
from soundfix.site.border.places import Place
from soundfix.site.debts import Debts, add_debt
from soundfix.site.epoch import Epoch
from soundfix.site.history import Revision

ROOT = 0
"""The cell that stores the reports of arrays with no ground yet. It may be locating none of them."""

# How long the backfill leaves a sound to the cell on whose ground it lies, whose sweep may begin later.
_SWEPT_DEFERENCE_S = 10.0
_REVISION_WAIT_S = 3.0  # for loans; a located event is in no hurry
# A sound that lacks some reports is located again, which takes 2 ms. That is done at most this often, after
# a burst of so many, of which revisions leave half to first lines.
_REFIT_GAP_S, _REFIT_BURST = 0.04, 20
_POLL_S = 0.03  # between looks for an answer that names no report
_LIVELY_S = 0.5  # reports are lent unasked only to a cell that has sent one this lately
_FIRST_RETRY_S = 2.0  # a claim is forgotten at a takeover, so it is repeated, each time after twice as long
_KEPT_S = 30.0  # after a sound's last proposal; another cell's event for it may yet be retracted
_LEAST_REPORTS = 3


@dataclass(slots=True, eq=False)
class _Sound:
    live: bool
    number: int
    """Its track's if it is live, and otherwise a negative one of its own."""
    proposal: Proposal
    solved: Epoch
    since_s: float
    proposed_s: float = 0.0
    cell: int = ROOT
    """The one that should publish it."""
    agreed: bool = False
    """Whether notes have settled `cell`, so that a better fix does not change it."""
    settled: bool = False
    """Whether some cell has an event for it."""
    rank: Rank | None = None
    """While it is waiting for loans."""
    waiting_s: float | None = None
    due_s: float = math.inf
    asked_s: float = -math.inf
    retry_s: float = _FIRST_RETRY_S
    asked_for: str | None = None
    """The event in whose name `asked` were wanted."""
    asked: set[int] = field(default_factory=set)
    lent: set[int] = field(default_factory=set)
    tried: list[int] | None = None
    """The part of this proposal's reports that was last located alone."""


class Claims:
    """Lasts for one term. Set `now_s` and `epoch` before each step."""

    def __init__(
        self,
        ground: Ground,
        holdings: Holdings,
        lender: Lender,
        neighbours: Neighbours,
        outbox: Outbox,
        arbiter: Arbiter,
        refit: Refit,
        epoch: Epoch,
    ) -> None:
        self._cell = ground.cell
        self._ground, self._holdings, self._lender = ground, holdings, lender
        self._neighbours, self._outbox, self._refit = neighbours, outbox, refit
        self._arbiter = arbiter
        self.now_s, self.epoch = lender.now_s, epoch
        self._sounds: dict[int, _Sound] = {}
        self._by_report: dict[int, list[_Sound]] = {}
        self._due: list[tuple[float, int, _Sound]] = []
        self._serials = itertools.count(1)
        self._refitted_s = -math.inf
        """When the refits so far would have been done at their steady pace."""
        self._stranded: defaultdict[int, Debts] = defaultdict(dict)
        """By cell that never answered: the sounds that could not be published without its reports."""

    def propose(self, proposal: Proposal, solved: Epoch, live: bool) -> None:
        """Take the next step of a live track, or a sound that the backfill has found."""
        number, report_ids = proposal.track if live else -next(self._serials), proposal.report_ids
        if sound := self._sounds.get(number):
            self._drop(sound)
        if not report_ids:
            self._arbiter.follow(proposal, solved)
            return
        self._holdings.cover(report_ids)
        own, cell = self._arbiter.event_for(proposal, live), self._cell
        if own is None:
            cell = self._cell_of(proposal, solved)
            # The homes of a sound that is wholly in the margin see more of it than this cell does.
            if cell != self._cell and {self._cell, ROOT}.isdisjoint(map(self._holdings.home, report_ids)):
                return
        if cell == self._cell and not self._holdings.missing(report_ids):
            (self._arbiter.follow if live else self._arbiter.offer)(proposal, solved)
            return
        sound = sound or _Sound(live, number, proposal, solved, self.now_s)
        sound.proposal, sound.solved, sound.proposed_s, sound.tried = proposal, solved, self.now_s, None
        sound.cell = sound.cell if sound.agreed else cell
        self._sounds[number] = sound
        for report_id in report_ids:
            self._by_report.setdefault(report_id, []).append(sound)
        self._decide(sound)

    def stir(self, report_ids: list[int], lender: int | None = None) -> None:
        """Look again at the sounds of reports that have come from a lender, or that an event has changed."""
        for sound in dict.fromkeys(each for one in report_ids for each in self._by_report.get(one, ())):
            if lender == sound.cell > self._cell and not sound.agreed and sound.rank is None:
                # Each has left it to the other, so the lower takes it.
                sound.cell, sound.agreed = self._cell, True
            self._wake(sound, self.now_s)

    def work(self) -> None:
        """Decide on the sounds that are due."""
        unready: list[_Sound] = []
        while self._due and self._due[0][0] <= self.now_s:
            due_s, _, sound = heapq.heappop(self._due)
            if sound.due_s != due_s:
                continue
            sound.due_s = math.inf
            # The past is read a little at a time, so that live lines do not wait for it.
            if sound.live or (not unready and next(self._arbiter.prepare(sound.proposal.time_s), True)):
                self._decide(sound)
            else:
                unready.append(sound)
        for sound in unready:
            self._wake(sound, self.now_s)

    def keeps(self, report_id: int, want: Want) -> bool:
        """Return whether a claim of this cell's goes before another's. If not, it gives way."""
        waiting = [sound for sound in self._by_report.get(report_id, ()) if sound.rank]
        if any(sound.rank and sound.rank > want.rank for sound in waiting):
            return True
        for sound in waiting:
            sound.cell, sound.agreed = want.cell, True
        return False

    def needs(self, report_id: int) -> bool:
        """Return whether a sound that has this report is waiting for other loans."""
        return any(sound.rank for sound in self._by_report.get(report_id, ()))

    def debts(self) -> Debts:
        """Return the reports of the sounds that nobody has yet published, which a new leader must look at."""
        debts: Debts = {}
        for stranded in self._stranded.values():
            for array, span in stranded.items():
                add_debt(debts, array, *span)
        for sound in self._sounds.values():
            if not sound.settled and self._lacking(sound.proposal.report_ids, sound.cell):
                self._owe(debts, sound)
        return debts

    def do_chores(self) -> list[Debts]:
        """Drop old sounds, and return what is worth a second look now that a silent cell answers again."""
        for sound in [each for each in self._sounds.values() if self.now_s - each.proposed_s > _KEPT_S]:
            self._drop(sound)
            for cell in () if sound.settled else self._lacking(sound.proposal.report_ids, self._cell):
                if self._is_silent(cell):
                    self._owe(self._stranded[cell], sound)
        return [self._stranded.pop(cell) for cell in list(self._stranded) if not self._is_silent(cell)]

    def _cell_of(self, proposal: Proposal, solved: Epoch) -> int:
        if (cell := self._ground.cell_at(proposal, solved)) is not None:
            return cell
        homes = set(map(self._holdings.home, proposal.report_ids))
        if proposal.fix is not None:
            homes.discard(self._cell)  # it is known to be off this cell's ground
        return min(homes, default=self._cell)

    def _decide(self, sound: _Sound) -> None:
        self._holdings.cover(sound.proposal.report_ids)
        own, sound.rank = self._arbiter.event_for(sound.proposal, sound.live), None
        if own is None and self._defers(sound):
            return
        sound.settled = own is not None
        missing = self._holdings.missing(sound.proposal.report_ids)
        abroad = own is None and sound.cell != self._cell and not self._is_silent(sound.cell)
        self._ask(sound, own, missing, abroad)
        if not self._awaits(sound, own, missing, abroad):
            self._publish(sound, own, missing)

    def _defers(self, sound: _Sound) -> bool:
        """Return whether the sound is left to another cell, which is then lent its reports."""
        twin = self._neighbours.twin_of(sound.proposal)
        if twin and (twin.located or sound.proposal.fix is None):
            sound.settled, sound.waiting_s = True, None
            sound.asked.clear()
            self._lend(sound, twin.cell)
            return True
        if twin:
            sound.cell = twin.cell
        if sound.settled:
            # Its event is gone, and that cell may have another for it by now.
            sound.settled, sound.since_s, sound.asked_s = False, self.now_s, -math.inf
        until_s = sound.since_s + (
            self._neighbours.patience_s(sound.cell) if sound.live else _SWEPT_DEFERENCE_S
        )
        if sound.cell == self._cell or self._is_silent(sound.cell) or self.now_s >= until_s:
            return False
        if sound.cell != ROOT:
            self._lend(sound, sound.cell)
        self._wake(sound, until_s)
        return True

    def _lend(self, sound: _Sound, cell: int) -> None:
        lively = self.now_s - self._ground.reported_s.get(cell, -math.inf) < _LIVELY_S
        if sound.live and lively and not self._is_silent(cell):
            report_ids = [
                each
                for each in sound.proposal.report_ids
                if each not in sound.lent and self._holdings.home(each) == self._cell and not self.needs(each)
            ]
            sound.lent.update(self._lender.give(report_ids, cell))

    def _ask(self, sound: _Sound, own: Revision | None, missing: list[int], abroad: bool) -> None:
        """Claim the missing reports. The cell on whose ground it lies is asked even if it has none."""
        proposal, holdings, event = sound.proposal, self._holdings, own.location.event if own else None
        again = own is None and self.now_s >= sound.asked_s + sound.retry_s
        if again or event != sound.asked_for:
            sound.retry_s *= 2 if sound.asked else 1
            sound.asked, sound.asked_for = set(), event
        wanted: dict[int, list[int]] = {sound.cell: []} if abroad and again else {}
        for report_id in missing:
            if report_id not in sound.asked and not self._is_silent(holder := holdings.holder(report_id)):
                wanted.setdefault(holder, []).append(report_id)
        if not wanted:
            return
        shifts_s = [] if sound.live else sound.solved.misreadings_s(holdings.rows(proposal.report_ids))
        times_s = [proposal.time_s + shift_s for shift_s in (0.0, *shifts_s)]
        names, sound.asked_s = list(map(holdings.name, proposal.report_ids)), self.now_s
        on_own_ground, place = sound.cell == self._cell, Place.of(proposal, sound.solved)
        for cell, report_ids in wanted.items():
            stamped = list(map(holdings.stamped, report_ids))
            self._outbox.send(cell, Want(self._cell, times_s, names, stamped, event, on_own_ground, place))
            self._neighbours.ask(cell, self.now_s)
            sound.asked.update(report_ids)

    def _awaits(self, sound: _Sound, own: Revision | None, missing: list[int], abroad: bool) -> bool:
        """Return whether an answer is worth waiting for. On another's ground that outlasts a takeover."""
        waiting_s = self.now_s if sound.waiting_s is None else sound.waiting_s
        unanswered = abroad and not self._neighbours.has_written(sound.cell, waiting_s)
        lacking = [cell for cell in self._lacking(missing, self._cell) if not self._is_silent(cell)]
        if own and own.location.status == "located":
            until_s = waiting_s + _REVISION_WAIT_S
        else:
            patience_s = max(map(self._neighbours.patience_s, lacking), default=0.0)
            until_s = waiting_s + (SILENT_S if abroad else patience_s)
        if self.now_s >= until_s or not (lacking or unanswered):
            return False
        sound.waiting_s, sound.rank = waiting_s, (own is not None, sound.cell == self._cell, -self._cell)
        self._wake(sound, min(until_s, self.now_s + _POLL_S) if unanswered else until_s)
        return True

    def _publish(self, sound: _Sound, own: Revision | None, missing: list[int]) -> None:
        """Hand the arbiter the sound, or what this cell holds of it."""
        proposal, solved = sound.proposal, sound.solved
        publish = self._arbiter.follow if sound.live else self._arbiter.offer
        held = [report_id for report_id in proposal.report_ids if report_id not in missing]
        whole = not missing and self.epoch.keeps(solved, proposal.region)
        new = not whole and len(held) >= _LEAST_REPORTS and held not in (sound.tried, own and own.report_ids)
        if (
            new
            and (ready_s := self._refitted_s - _REFIT_GAP_S * _REFIT_BURST / (2 if own else 1)) > self.now_s
        ):
            self._wake(sound, ready_s + _REFIT_GAP_S)
            return
        if not missing:
            self._drop(sound)
        if whole:
            publish(proposal, solved)
        elif new:
            sound.tried, self._refitted_s = held, max(self._refitted_s, self.now_s) + _REFIT_GAP_S
            if again := self._refit(held):
                publish(
                    msgspec.structs.replace(again[0], track=proposal.track, kin_ids=proposal.kin_ids),
                    again[1],
                )
        if missing and own is None and (own := self._arbiter.event_for(proposal, sound.live)):
            # The holders must learn that it is published, in case they have published it too.
            sound.settled = True
            self._ask(sound, own, missing, abroad=False)
        elif missing and own is None and self._lacking(missing, self._cell):
            self._wake(sound, max(sound.asked_s + sound.retry_s, self.now_s + SILENT_S))

    def _lacking(self, report_ids: list[int], cell: int) -> set[int]:
        """Return the other cells among `cell` and those that hold some of these reports in no known event."""
        listed = self._neighbours.owners
        return {cell, *(self._holdings.holder(each) for each in report_ids if each not in listed)} - {
            self._cell
        }

    def _is_silent(self, cell: int) -> bool:
        return self._neighbours.is_silent(cell, self.now_s)

    def _owe(self, debts: Debts, sound: _Sound) -> None:
        for report_id, array, _ in self._holdings.rows(sound.proposal.report_ids).tolist():
            add_debt(debts, array, report_id, report_id)

    def _wake(self, sound: _Sound, due_s: float) -> None:
        if due_s < sound.due_s:
            sound.due_s = due_s
            heapq.heappush(self._due, (due_s, next(self._serials), sound))

    def _drop(self, sound: _Sound) -> None:
        del self._sounds[sound.number]
        sound.due_s, sound.rank = math.inf, None
        for report_id in sound.proposal.report_ids:
            self._by_report[report_id].remove(sound)
            if not self._by_report[report_id]:
                del self._by_report[report_id]
