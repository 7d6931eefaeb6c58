"""Takes withdrawn reports out of the feed: each event that rests on one is located without it, or retracted.

The feed is read backwards from its end, so what rangers are acting on now is put right first. The checkpoint
says how far each withdrawal's reading has got. Reading a stretch again changes nothing, so a takeover is
safe. A step reads one page, for every withdrawal that needs it. The reading that is least far back goes
first, so withdrawals that are made one after another soon share their pages.

Each part reads the lines that concern it. An event is best put right by the part that is home to its first
report. But that part may have finished before a neighbour wrote it, so the others see to any that are left.
"""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass

import msgspec
import numpy as np

from soundfix.feed.history import CLOCK_SLACK_S, History, Page, Revision
from soundfix.locate.proposal import Proposal
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.site.backfill.corrections import Corrections
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.feed.arbiter import Arbiter, Refit
from soundfix.site.feed.feed_writer import FeedWriter
from soundfix.site.feed.published import Published
from soundfix.site.feed.refit import in_place_of, read_reports
from soundfix.site.feed.transactor import Bookmark
from soundfix.site.jobs import Steps

DONE = 0
"""In place of a cursor, once a withdrawal has been carried out."""

# Copies seldom come for a report that has this many spared ids after it: a minute of a large site.
_UNSETTLED_IDS = 2**15
_HOME_S = 5.0  # Each part has this long to put its own events right, before its neighbours try.
_MOST_LEFT = 2000  # So many lines, of 1 kB each, may wait for that.

Screen = Callable[[Proposal, Epoch], tuple[Proposal, Epoch]]


class Withdrawn(msgspec.Struct, frozen=True):
    """The reports of one sender or one array that were received from `since_s` and before `until_s`."""

    name: str
    """It changes when the withdrawal is cancelled, and when another strikes out copies that it had spared."""
    column: str
    """`sender` or `array`."""
    number: int
    since_s: float
    until_s: float
    first_id: int
    """No earlier report is among them."""
    cancelled: bool = False
    spared: bytes = b""
    """A bit for each report from `first_id` on, lowest first.

    It is set if another sender's copy counts, or for a reserve that counts in the place of one of these.
    """
    forgets: str = ""
    """Its id, if the places that were learned from its reports are to be forgotten."""
    flipped: bytes = b""
    """The first and the stop of each run of ids that `received_s` puts on the wrong side of the span.

    Another history gave those reports back, and they are judged by when it received them.
    """

    def spans(self, reports: Table) -> Mask:
        """Return which of these `REPORT` rows were first received within the span."""
        found = (self.since_s <= reports["received_s"]) & (reports["received_s"] < self.until_s)
        if self.flipped:
            found ^= np.frombuffer(self.flipped, np.int64).searchsorted(reports["id"], "right") % 2 == 1
        return np.asarray(found)

    def spares(self, ids: Ints) -> Mask:
        """Return which of these reports count all the same."""
        offsets, bits = ids - self.first_id, np.frombuffer(self.spared, np.uint8)
        inside = (offsets >= 0) & (offsets < 8 * len(bits))
        inside[inside] = bits[offsets[inside] // 8] >> (offsets[inside] % 8) & 1
        return inside


def is_reserve(reports: Table) -> Mask:
    """Return which are a later sender's version of a stored report. They have its number, negated."""
    return np.asarray(reports["sender"] < 0)


def is_lost(reports: Table) -> Mask:
    """Return which rows only keep the id of a report that was lost to damage: heartbeats without a time."""
    return np.asarray(reports["seq"] < 0)


def is_withdrawn(reports: Table, withdrawals: Sequence[Withdrawn]) -> Mask:
    """Return which `REPORT` rows do not count."""
    found = is_reserve(reports)
    in_force = [each for each in withdrawals if not each.cancelled and each.number >= 0]
    for each in in_force if in_force and found.any() else ():
        found &= ~each.spares(reports["id"])
    for each in in_force:
        if (own := reports[each.column] == each.number).any():
            # A lost report has array 0, and its event must not be taken to rest on that array.
            own &= ~each.spares(reports["id"]) if each.column == "sender" else ~is_lost(reports)
            found |= own & each.spans(reports)
    return found


def without_withdrawn(reports: Table, withdrawals: Sequence[Withdrawn]) -> Table:
    """Return the `REPORT` rows that count."""
    found = is_withdrawn(reports, withdrawals) | is_lost(reports)
    return reports.compress(~found) if found.any() else reports


def before_awaited(reports: Table, withdrawals: Sequence[Withdrawn], since_s: float) -> Table:
    """Return the `REPORT` rows up to the first, received after `since_s`, that a copy might still spare.

    Locators and the calibrator take reports only in order, so they cannot be given that one later.
    """
    by_sender = [each for each in withdrawals if each.column == "sender"]
    awaited = is_withdrawn(reports, by_sender) & ~is_reserve(reports) & (reports["received_s"] > since_s)
    return reports[: awaited.argmax()] if awaited.any() else reports


def names_of(withdrawals: Sequence[Withdrawn]) -> list[tuple[str, int]]:
    """Return what changes with the withdrawals, but not when more reports are spared."""
    return [(each.name, each.number) for each in withdrawals]


def _spared_key(withdrawn: Withdrawn) -> str:
    return f"{withdrawn.name.partition('+')[0]}/spared"


def _below(bits: int, stop: int) -> int:
    return bits & ((1 << stop) - 1)


@dataclass(slots=True)
class _Reading:
    """How far back the feed has been read for one withdrawal."""

    withdrawn: Withdrawn
    end: Bookmark
    """This part's lines after this have been screened."""
    cursor: int | None = None
    """None until history has the feed up to its `end`, and DONE once it has gone back far enough."""


class Withdrawals:
    """One leader's work on the withdrawals."""

    def __init__(
        self,
        history: History,
        feed_writer: FeedWriter,
        corrections: Corrections,
        refit: Refit,
        progress: dict[str, int],
    ) -> None:
        self._history, self._feed_writer, self._corrections, self._refit = (
            history,
            feed_writer,
            corrections,
            refit,
        )
        self.progress = dict(progress)
        """By name: the cursor from which the feed has been put right, or DONE. See also `newly_spared`."""
        self._all: Sequence[Withdrawn] = ()
        self._clean_from_id = 0
        """Every locator knew of every withdrawal before it read this report."""
        self._readings: dict[str, _Reading] = {}
        self._steps, self._has_finished_one = self._read_back(), False
        self._spared: dict[str, int] = {}

    @property
    def busy(self) -> bool:
        """Whether `work` has more to do."""
        return bool(self._readings)

    def inherit(self, progress: dict[str, int]) -> None:
        """Go back to a former owner's progress wherever that is behind. Then call `take`."""
        for name in self._readings.keys() - self.progress.keys():
            del self._readings[name]
        for name, own in list(self.progress.items()):
            if name.endswith("/spared") and progress.get(name, 0) < own:
                self._spared.pop(name, None)
                self.progress |= {
                    key: progress.get(key, 0) for key in (name, f"{name}/stop", f"{name}/settled")
                }
            elif "/spared" not in name and progress.get(name) not in (DONE, own):
                del self.progress[name]
                self._readings.pop(name, None)

    def take(self, withdrawals: Sequence[Withdrawn], next_report_id: int) -> list[Withdrawn]:
        """Take the present withdrawals. Return those newly cancelled, whose reports are owed a look.

        Those are read back too, for events that rest on reserves.
        """
        earlier, self._all = self._all, [each for each in withdrawals if not each.cancelled]
        self._clean_from_id = next_report_id if withdrawals else 0
        undone = [each for each in withdrawals if self.progress.get(each.name) != DONE]
        cancelled = [each for each in undone if each.cancelled and each.name not in self._readings]
        self._readings = {
            each.name: self._readings.get(each.name)
            or _Reading(each, self._feed_writer.transactor.bookmark())
            for each in undone
        }
        for each in self._all if names_of(earlier) != names_of(self._all) else ():
            # What is struck out now must be news if it counts again, however soon. An earlier leader may have
            # retracted anything by a withdrawal that has since been cancelled.
            if (key := _spared_key(each)) in self._spared:
                self._spared[key] &= int.from_bytes(each.spared, "little")
            elif any(other.column == "sender" for other in cancelled):
                self._spared[key] = 0
        return cancelled

    def newly_spared(self, stop_id: int) -> Iterator[range]:
        """Yield spans of ids below `stop_id` whose reports have come to count since a leader last asked."""
        for each in self._all:
            key = _spared_key(each)
            bits = int.from_bytes(each.spared, "little")
            if (num_read := max(stop_id - each.first_id, 0)) < bits.bit_length():
                bits = _below(bits, num_read)
            # What an earlier leader knew is not kept, but the count shows whether there is more.
            is_same = self.progress.get(key, 0) == bits.bit_count()
            if key not in self._spared:
                self._spared[key] = bits if is_same else self._settled(key, bits)
            if new := bits & ~self._spared[key]:
                yield range(each.first_id + (new & -new).bit_length() - 1, each.first_id + new.bit_length())
            self._spared[key] = bits
            if not is_same:
                self.progress[key] = bits.bit_count()
                stop = self.progress[f"{key}/stop"] = max(bits.bit_length() - _UNSETTLED_IDS, 0)
                self.progress[f"{key}/settled"] = _below(bits, stop).bit_count()

    def _settled(self, key: str, bits: int) -> int:
        """Return all but the newest bits if an earlier leader counted as many there, or else none."""
        older = _below(bits, self.progress.get(f"{key}/stop", 0))
        return older if older.bit_count() == self.progress.get(f"{key}/settled") else 0

    def work(self) -> bool:
        """Take one small step. Return whether any withdrawal has been carried out by it."""
        self._has_finished_one = False
        if self._readings:
            next(self._steps)
        return self._has_finished_one

    def screen(self, proposal: Proposal, solved: Epoch) -> tuple[Proposal, Epoch]:
        """Return a proposal without any withdrawn reports, and with none at all if the rest make no sound."""
        report_ids = proposal.report_ids
        if not report_ids or report_ids[0] >= self._clean_from_id:
            return proposal, solved
        if len(kept := self.kept(report_ids)) == len(report_ids):
            return proposal, solved
        if again := self._refit(kept, proposal.sort):
            return in_place_of(proposal, again)
        return msgspec.structs.replace(proposal, report_ids=[], fix=None), solved

    def kept(self, report_ids: list[int]) -> list[int]:
        """Return those of these reports that count."""
        reports = read_reports(report_ids, self._history)
        kept: list[int] = reports["id"][~is_withdrawn(reports, self._all)].tolist()
        return kept

    def _read_back(self) -> Steps[None]:
        """Serve whatever readings there are, for ever."""
        writer, others, due_s = self._feed_writer, list[Revision](), 0.0
        while True:
            if cursors := [each.cursor for each in self._begun() if each.cursor]:
                page = self._history.page_before(max(cursors))
                sharing = [each for each in self._readings.values() if (each.cursor or 0) > page.cursor]
                own = list[Revision]()
                for line in self._resting_on([each.withdrawn for each in sharing], page):
                    if writer.labels.is_home(line):
                        own.append(line)
                    else:
                        others.append(line)
                        due_s = writer.now_s + _HOME_S
                yield from writer.transactor.until_it_stands(self._put_right, own)
                for each in sharing:
                    is_far_enough = page.published_s < each.withdrawn.since_s - CLOCK_SLACK_S
                    each.cursor = DONE if is_far_enough else page.cursor
            # Put right whatever other parts leave of their events, once they have had their time.
            while len(others) >= _MOST_LEFT and writer.now_s < due_s:
                yield False
            if others and writer.now_s >= due_s:
                yield from writer.transactor.until_it_stands(self._put_right, others)
                others = []
            if not others:
                self._note_progress()
            yield True

    def _begun(self) -> Iterator[_Reading]:
        for name, each in self._readings.items():
            if each.cursor is None and each.end.cursor is not None and each.end.is_in(self._history):
                each.cursor = self.progress.get(name, each.end.cursor + 1)
            if each.cursor is not None:
                yield each

    def _note_progress(self) -> None:
        for name, each in list(self._readings.items()):
            if each.cursor is not None:
                self.progress[name] = each.cursor
            if each.cursor == DONE:
                del self._readings[name]
                self._has_finished_one = True

    def _resting_on(self, withdrawals: list[Withdrawn], page: Page) -> list[Revision]:
        """Return the lines that hold a withdrawn report, newest first."""
        if not (withdrawals and (ids := page.report_ids(min(each.first_id for each in withdrawals)))):
            return []
        reports = read_reports(ids, self._history)
        bad_ids = set(reports["id"][is_withdrawn(reports, withdrawals)].tolist())
        return [line for line in reversed(page.lines) if not bad_ids.isdisjoint(line.report_ids)]

    def _put_right(self, line: Revision) -> Steps[None]:
        """The event may have been revised since this line, so it is judged as it stands."""
        while event := (yield from self._corrections.standing(line)):
            if len(kept := self.kept(event.report_ids)) == len(event.report_ids):
                return
            yield from self._corrections.put_right(event, kept)


class ScreenedArbiter(Arbiter):
    """Locators and sweeps that were at work when reports were withdrawn may still propose them."""

    def __init__(self, published: Published, feed_writer: FeedWriter, refit: Refit, screen: Screen) -> None:
        super().__init__(published, feed_writer, refit)
        self._screen = screen

    def follow(self, proposal: Proposal, solved: Epoch) -> None:
        super().follow(*self._screen(proposal, solved))

    def offer(self, proposal: Proposal, solved: Epoch) -> None:
        proposal, solved = self._screen(proposal, solved)
        if proposal.report_ids:
            super().offer(proposal, solved)

    def correct(self, event: Revision, found: tuple[Proposal, Epoch] | None) -> bool:
        found = found and self._screen(*found)
        return super().correct(event, found if found and found[0].report_ids else None)
