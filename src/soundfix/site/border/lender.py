"""The holder's side of a border: it answers claims, gives reports away, and merges twins.

Invariants: a report is given away only while this cell holds it and none of its live events lists it; and the
note waits for the line that last freed it, so that line precedes any other cell's that takes it.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field

import msgspec

from soundfix.site.arbiter import are_twins
from soundfix.site.border.holdings import Holdings
from soundfix.site.border.notes import Give, Listed, Name, Outbox, Want
from soundfix.site.epoch import Epoch
from soundfix.site.history import Revision
from soundfix.site.pen import Pen
from soundfix.site.published import Published

_STANDING_S = 5.0  # a claim that cannot be met stands this long, by when a sound has been decided on
_RETRY_S = 0.03  # between looks at it
_LIVE_S = 10.0  # the events round a sound that is newer than this are at hand
_IDLE_LOAN_S = 2.0  # a loan that no line has used for this long goes back, since its cell may fail
_MEMORY_S = 40.0  # of a freeing line, which is then long cut; and of who has asked about an event


@dataclass(slots=True)
class _Claim:
    want: Want
    wanted_ids: list[int]
    since_s: float
    due_s: float = 0.0
    told: set[str] = field(default_factory=set)
    """The events that stand in its way, and of which its cell has been told."""
    passed_on: set[int] = field(default_factory=set)


class Lender:
    """Lasts for one term."""

    def __init__(self, holdings: Holdings, published: Published, pen: Pen, outbox: Outbox) -> None:
        self._cell = holdings.cell
        self._holdings, self._published, self._pen, self._outbox = holdings, published, pen, outbox
        self.now_s = pen.now_s
        self._claims: list[_Claim] = []
        self._borrowed_s: dict[int, float] = {}
        self._freed: dict[int, tuple[int, float]] = {}
        """By report: the cursor and the time of the line that freed it."""
        self._freed_cursor = pen.cursor
        """No other report was freed after this line."""
        self._askers: dict[str, tuple[set[int], float]] = {}

    def watch(self, previous: Revision | None, revision: Revision) -> None:
        """Take note of each line as it is written, and tell the cells that it concerns."""
        holdings, old_ids = self._holdings, previous.report_ids if previous else []
        holdings.cover(report_ids := old_ids + revision.report_ids)
        assert set(holdings.missing(revision.report_ids)) <= set(old_ids), "another cell holds a new report"
        if freed := set(old_ids).difference(revision.report_ids):
            self._freed.update(dict.fromkeys(freed, (self._pen.cursor, self.now_s)))
            self._borrowed_s.update(dict.fromkeys(holdings.copies(freed), self.now_s))
        cells = {holdings.home(report_id) for report_id in holdings.copies(report_ids)}
        if askers := self._askers.get(revision.location.event):
            cells |= askers[0]
        if cells:
            listed = self._listed(revision)
            for cell in cells:
                self._outbox.send(cell, listed)

    def give(self, report_ids: Iterable[int], cell: int) -> list[int]:
        """Lend a cell those of these reports that are free, or return them if they are borrowed.

        The events of their time must have been recalled. Return the reports given.
        """
        holdings, owners = self._holdings, self._published.owners
        free = [each for each in report_ids if each not in owners and holdings.holder(each) == self._cell]
        for report_id in free:
            home = holdings.home(report_id)
            holdings.move(report_id, cell if home == self._cell else home)
        for taker, ids in self._by_holder(free).items():
            cursors = (self._freed[report_id][0] for report_id in ids if report_id in self._freed)
            after_cursor = max([self._freed_cursor, *cursors])
            self._outbox.send(taker, Give(list(map(holdings.stamped, ids))), after_cursor=after_cursor)
        return free

    def accept(self, give: Give, sender: int) -> list[int]:
        """Hold the reports of a note, and return their ids. Any with no copy here go straight back."""
        holdings = self._holdings
        holdings.cover(returned := [home_id for home, home_id, _ in give.reports if home == self._cell])
        found = [(holdings.find(report), report) for report in give.reports if report[0] != self._cell]
        if unknown := [report for report_id, report in found if report_id is None]:
            self._outbox.send(sender, Give(unknown))
        report_ids = [report_id for report_id, _ in found if report_id is not None]
        report_ids += [report_id for report_id in returned if holdings.holder(report_id) == sender]
        for report_id in report_ids:
            self._holdings.move(report_id, self._cell)
        self._borrowed_s.update(dict.fromkeys(self._holdings.copies(report_ids), self.now_s))
        return report_ids

    def consider(self, want: Want, epoch: Epoch) -> None:
        """Take a claim, which `serve` answers."""
        wanted_ids = [found for found in map(self._holdings.find, want.wanted) if found is not None]
        if len(epoch.steps_back) and (shifts_s := epoch.misreadings_s(self._holdings.rows(wanted_ids))):
            # Either cell may be the one that has not yet noticed a clock's step.
            others_s = [want.times_s[0] + sign * shift_s for shift_s in shifts_s for sign in (1, -1)]
            want = msgspec.structs.replace(want, times_s=want.times_s + others_s)
        self._claims.append(_Claim(want, wanted_ids, self.now_s))

    def serve(self, keeps: Callable[[int, Want], bool]) -> None:
        """Meet the claims that can be met. `keeps` says if this cell's own goes first for a report."""
        standing, reading = [], False
        for claim in self._claims:
            times_s = claim.want.times_s
            if claim.due_s > self.now_s:
                standing.append(claim)
            elif self.now_s - min(times_s) > _LIVE_S and (reading or (reading := self._reads_on(times_s))):
                claim.since_s = self.now_s
                standing.append(claim)
            elif self._serve(claim, keeps) and self.now_s - claim.since_s < _STANDING_S:
                claim.due_s = self.now_s + _RETRY_S
                standing.append(claim)
        self._claims = standing

    def settle_twins(self, theirs: Listed, cell: int) -> None:
        """Retract this cell's event of a pair if the other goes first, and otherwise say so.

        A located event goes before a delayed one, and then the lower cell's. Each side compares its present
        event with the other's past one, and an event only gains in rank, so never do both give way.
        """
        self._published.recall(theirs.time_s)
        ours = self._published.events.get(theirs.twin or "")
        if ours is None or not ours.report_ids:
            return
        if (theirs.located, -cell) > (ours.location.status == "located", -self._cell):
            self._pen.retract(ours, merged_into=theirs.event)
        else:
            self._tell(cell, ours, theirs.event)

    def do_chores(self, is_needed: Callable[[int], bool]) -> None:
        """Return idle loans, and forget what is old. Call it about once a second."""
        idle = [each for each, since_s in self._borrowed_s.items() if self.now_s - since_s > _IDLE_LOAN_S]
        idle = [report_id for report_id in idle if not is_needed(report_id)]
        # Any line that lists one was written since it came, so it is still among the recalled events.
        self._holdings.cover(idle)
        self.give(idle, self._cell)
        for report_id in idle:
            del self._borrowed_s[report_id]
        since_s = self.now_s - _MEMORY_S
        for report_id in [each for each, (_, freed_s) in self._freed.items() if freed_s < since_s]:
            self._freed_cursor = max(self._freed_cursor, self._freed.pop(report_id)[0])
        self._askers = {event: askers for event, askers in self._askers.items() if askers[1] >= since_s}

    def _reads_on(self, times_s: list[float]) -> bool:
        """Read a little more of the events round these times, if need be. Live lines wait meanwhile."""
        return not all(next(self._published.prepare(time_s), True) for time_s in times_s)

    def _serve(self, claim: _Claim, keeps: Callable[[int, Want], bool]) -> bool:
        """Return whether the claim still stands."""
        want, holdings = claim.want, self._holdings
        for time_s in want.times_s:
            self._published.recall(time_s)
        holdings.cover(claim.wanted_ids)
        taken, sound_ids = False, holdings.known(want.sound)
        for event, shared in self._published.owning(sound_ids):
            is_twin = are_twins(shared, len(want.sound), len(event.report_ids))
            taken |= is_twin and event.location.status == "located"
            if event.location.event not in claim.told:
                claim.told.add(event.location.event)
                self._tell(want.cell, event, want.event if is_twin else None)
        if not taken and not claim.due_s and (same := self._find_by_place(want, sound_ids)):
            self._tell(want.cell, same, want.event, want.sound)
            return False
        if taken:
            return want.event is not None
        given = self.give([each for each in claim.wanted_ids if not keeps(each, want)], want.cell)
        claim.wanted_ids = [
            each
            for each in claim.wanted_ids
            if each not in given
            and holdings.holder(each) != want.cell
            and self._cell in (holdings.home(each), holdings.holder(each))
        ]
        lent = [each for each in holdings.missing(claim.wanted_ids) if each not in claim.passed_on]
        claim.passed_on.update(lent)
        for borrower, ids in self._by_holder(lent).items():
            self._outbox.send(
                borrower, msgspec.structs.replace(want, wanted=list(map(holdings.stamped, ids)))
            )
        return bool(claim.wanted_ids)

    def _find_by_place(self, want: Want, sound_ids: list[int]) -> Revision | None:
        """Return the event of a claim's time and place. An array that reported each has heard two sounds."""
        if (place := want.place) is None:
            return None
        for event in self._published.between(place.time_s, place.time_s):
            if place.agrees_with(event.location):
                arrays = self._holdings.rows({*sound_ids, *event.report_ids})["array"].tolist()
                if len(set(arrays)) == len(arrays):
                    return event
        return None

    def _tell(self, cell: int, event: Revision, twin: str | None, unlisted: Sequence[Name] = ()) -> None:
        """Tell a cell of an event, now and as it changes. A twin is merged only into what the feed has."""
        name = event.location.event
        self._askers[name] = self._askers.get(name, (set(), 0.0))[0] | {cell}, self.now_s
        self._holdings.cover(event.report_ids)
        after_cursor = int(event.location.cursor) if twin else 0
        listed = msgspec.structs.replace(self._listed(event), twin=twin, unlisted=list(unlisted))
        self._outbox.send(cell, listed, after_cursor=after_cursor)

    def _listed(self, event: Revision) -> Listed:
        line, names = event.location, list(map(self._holdings.name, event.report_ids))
        return Listed(line.event, line.time or 0.0, names, line.status == "located")

    def _by_holder(self, report_ids: list[int]) -> dict[int, list[int]]:
        groups = defaultdict(list)
        for report_id in report_ids:
            groups[self._holdings.holder(report_id)].append(report_id)
        return groups
