"""Locates afterwards what the live locator could not: backlogs, and sounds heard before calibration.

A report that comes too late, or from an array that has no clock yet, is a debt of its array. A sweep reads
the debts back, associates each with everything heard around it at the time, and offers the sounds to the
arbiter. Reading and association run on the executor, and the rest in small steps, so live events never wait
long. A debt stays in the checkpoint, and shrinks there as the sweep's windows are done.
The older share of a very long sweep is set apart, and gives way to recent debts, but never altogether.

A report that no sound clock has read is owed again when its clocks change: see `unread_reports.py`. One that
makes association fail holds back only its own array's part in one window. Whatever cannot be read or
associated stays owed, and is tried again later, while the sweep goes on without it.
"""

from collections.abc import Callable, Iterator
from functools import partial
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from soundfix.feed.history import Revision
from soundfix.locate.locator import Locator
from soundfix.locate.proposal import Proposal, Sort
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.numbering import UNNUMBERED
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.model.tables import joined, recast
from soundfix.site.backfill.backfill_queue import DEBT, MOST_LISTED, Debtors, as_debts
from soundfix.site.backfill.copies import Copies
from soundfix.site.backfill.gathering import Gathered, gather_debts
from soundfix.site.backfill.misreadings import Misreadings
from soundfix.site.backfill.passages import newest_first
from soundfix.site.backfill.ranges import (
    LAST_ID,
    STORED_DEBT,
    Why,
    in_ranges,
    merged,
    next_held_id,
    pack_ranges,
    shrink,
    unfinished,
    unpack_ranges,
    within,
)
from soundfix.site.backfill.second_look import Looked, look_again, open_parcel
from soundfix.site.backfill.solutions import new_solutions
from soundfix.site.backfill.unread_reports import (
    DOUBT,
    Cause,
    UnreadReports,
    as_stored,
    find_doubts,
    tabulated,
)
from soundfix.site.backfill.waiting_stragglers import LATEST_S, WaitingStragglers
from soundfix.site.backfill.windows import AFTER_S, BEFORE_S, LATE_S, SETTLE_S, WINDOW_S, Window, cut_windows
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.feed.arbiter import Arbiter
from soundfix.site.jobs import Jobs, Steps
from soundfix.site.parts.checkpoint import Checkpoint
from soundfix.site.storage.labels import Labels

# While late reports are so rare they are stragglers, and any that the live locator has tried are done with.
_RARE_SHARE = 0.01
_RARE_LATE_S = Locator.HORIZON_S - 0.5  # the clocks of cores that keep up differ by less than the slack
_BUSY_HZ = 2000.0  # With more reports than this, stragglers wait for the others of their time.
_LEAST_COUNTED_S = 0.1  # A shorter span gives no rate.
_WAY_S = 3.0  # the arrays that locate a sound hear it within this
_MOST_HARMFUL = 8  # arrays in one window; with more, the fault is hardly theirs
_RECENT_REPORTS = 300_000  # A debt is old once its ground has made so many more: 40 s of a busy part.
_LONG_REPORTS = 100_000  # A second sweep of a span in which its ground made so many would take seconds.
_SEARCHED_S = 12.0  # A search for one line's copies reads the events of so long.
_LEAST_PUT_OFF = 2000  # report ids; a stretch that cannot be read is narrowed down to this
_LEAST_SAVED = 10_000  # reports; a sweep that has looked at so many stops to take them out of its debts
_OLD_TURN_S = 10.0  # While recent sweeps wait for their jobs, an old one may begin a job this often.

_Sounds = tuple[Looked, Epoch]


class _Found(NamedTuple):
    """Some sounds that wait to be offered."""

    sounds: list[Proposal]
    reports: Table
    epoch: Epoch
    num_gross: int
    """`Misreadings.num_gross` before they were looked for."""
    num_releases: int
    """How often the backfill had released arrays by then."""
    sweep: Table
    """What their sweep still owes."""


class Backfill:
    """Keeps the debts, and sweeps them while this node leads."""

    def __init__(
        self,
        jobs: Jobs,
        arbiter: Arbiter,
        copies: Copies,
        labels: Labels,
        misreadings: Misreadings,
        whole_from_s: Callable[[Ints], Floats],
    ) -> None:
        """The live locator has passed over each array's sounds before its `whole_from_s`."""
        self._jobs, self._arbiter, self._labels, self._misreadings = jobs, arbiter, labels, misreadings
        self._copies = copies
        self._debtors, self._doubts = Debtors(), UnreadReports(np.zeros(0, DOUBT))
        self._noted: list[Table] = []
        self._read_s: list[Floats] = []
        self._noted_epoch = self._planned_epoch = jobs.epoch
        self._whole_from_s = whole_from_s
        self._sweeps: list[Iterator[bool]] = []
        """Newest first."""
        self._old_debtors, self._old_sweeps = Debtors(), list[Iterator[bool]]()
        self._old_turn_s = -np.inf
        self._stragglers, self._straggler_sweeps = WaitingStragglers(), list[Iterator[bool]]()
        self._uncompared, self._compared_s = list[Revision](), -np.inf
        self._now_s, self._num_releases = -np.inf, 0
        self._num_settling = 0
        """How many sweeps wait, in this step, for the live locator to finish with their sounds."""
        self.busy = False
        """Whether `work` has more to do at once."""
        self.holds_old = False
        """Whether old debts must wait, because the machine's time is wanted for calibration."""

    @property
    def debts(self) -> Table:
        """All that is owed, as `DEBT` rows."""
        return merged(joined(self._old_debtors.outstanding(), self._debtors.outstanding()))

    @property
    def settled(self) -> bool:
        """Whether all that is owed waits for a clock, or for another try."""
        return (
            not (self._sweeps or self._old_sweeps or self._uncompared)
            and self.swept_id() == LAST_ID
            and self._misreadings.settled
        )

    @property
    def idle_until_s(self) -> float:
        """A time before which it will do nothing, unless it is told more."""
        if self._sweeps or self._old_sweeps or len(self._stragglers.rows) or not self._misreadings.settled:
            return -np.inf
        return min(self._debtors.next_sweep_s(), self._old_debtors.next_sweep_s())

    def written_in(self, checkpoint: Checkpoint) -> Checkpoint:
        """Return a checkpoint with the debts and the doubts."""
        doubts = self._doubts.outstanding()
        # Many unread reports take less room as debts, and a sweep will doubt them again.
        are_debts = (doubts["cause"] == Cause.UNREAD) & (len(doubts) > MOST_LISTED)
        debts = self._debtors.summary(
            joined(doubts.compress(are_debts), recast(self._stragglers.rows, DOUBT))
        )
        return replace(
            checkpoint,
            owed=pack_ranges(debts),
            old_owed=pack_ranges(self._old_debtors.summary(doubts[:0])),
            doubts=as_stored(doubts.compress(~are_debts)),
        )

    def inherit(self, checkpoint: Checkpoint) -> None:
        """Take over a former owner's debts and doubts."""
        self._doubts.add(tabulated(checkpoint.doubts))
        self._debtors.inherit(unpack_ranges(checkpoint.owed, STORED_DEBT))
        self._old_debtors.inherit(unpack_ranges(checkpoint.old_owed, STORED_DEBT))

    def release(self, arrays: Ints) -> None:
        """Leave the work on these arrays to their next owner."""
        self._take_noted()
        self._num_releases += len(arrays) > 0
        if np.isin((stragglers := self._stragglers.rows)["array"], arrays).any():
            self._debtors.owe(stragglers["array"], stragglers["first_id"], stragglers["last_id"])
            self._stragglers, self._straggler_sweeps = WaitingStragglers(), []
        self._debtors.release(arrays)
        self._old_debtors.release(arrays)
        self._doubts.release(arrays)
        self._misreadings.release(arrays)

    def swept_id(self) -> int:
        """Return an id before which all that is owed waits for a clock, or for another try."""
        waiting_id = int(self._stragglers.rows["first_id"].min(initial=LAST_ID))
        return min(self._debtors.swept_id(), self._old_debtors.swept_id(), waiting_id)

    def note(self, reports: Table, epoch: Epoch, read_s: Floats | float) -> None:
        """Take new reports, which the live locator has read with this epoch, at these times or on receipt."""
        if epoch is not self._noted_epoch:
            self._take_noted()
        self._noted.append(reports)
        self._read_s.append(np.maximum(reports["received_s"], read_s))
        self._noted_epoch = epoch

    def owe(self, arrays: Ints, first_id: int, stop_id: int, why: Why = Why.CALIBRATED) -> None:
        """Owe a second look to every report of these arrays in this span of ids."""
        if first_id < stop_id:
            self._debtors.owe(arrays, first_id, stop_id - 1, why=why)

    def owe_reports(self, reports: Table) -> None:
        """Owe a second look to these `REPORT` rows, if their arrays have local numbers."""
        reports = reports.compress(reports["array"] < UNNUMBERED)
        self._debtors.owe(reports["array"], reports["id"], reports["id"])

    def owe_looks(self, reports: Table, time_s: Floats) -> None:
        """Owe a second look to just these `REPORT` rows, of these site times, and to none between them."""
        self._stragglers.add(reports, time_s)

    def seek_copies(self, lines: list[Revision]) -> None:
        """Compare some events with their neighbours, though none of their reports is owed a look."""
        if len(self._stragglers.rows):
            # A busy part may have some every second.
            self._uncompared += lines
            return
        for line in lines:
            self._copies.note(line.location.time or 0.0, line.location.time or 0.0, set(line.report_ids))
        if lines:
            self._sweeps.insert(0, self._copies.merge(waiting=True))

    def plan(self, now_s: float, next_report_id: int, share: float, leapt: bool) -> None:
        """Start a sweep if one is due. Call it about once a second, and say if the clock may have leapt.

        The part reads this `share` of the site's reports.
        """
        epoch = self._jobs.epoch
        self._debtors.num_site_arrays = self._old_debtors.num_site_arrays = round(len(epoch.clocked) / share)
        self._take_noted()
        earlier, self._planned_epoch = self._planned_epoch, epoch
        if epoch is not earlier and (sounds := new_solutions(earlier.calibration, epoch.calibration)):
            reports = self._labels.reports(sorted(each for sound in sounds for each in sound.report_ids))
            rest = self._misreadings.num_gross, self._num_releases, np.zeros(0, DEBT)
            self._sweeps.insert(0, self._offer(_Found(sounds, reports, epoch, *rest)))
        lifted, misread_s = self._doubts.lift(epoch, leapt)
        if len(lifted):
            self._debtors.owe(lifted["array"], lifted["first_id"], lifted["last_id"], lifted["since_s"])
        if len(misread := lifted.compress(misread_s > 0)):
            ends = misread["first_id"], misread["last_id"]
            self._misreadings.suspect(misread["array"], *ends, misread_s[misread_s > 0])
        self._debtors.note_frames(epoch.frame_names, now_s)
        recent_ids, long_ids = round(_RECENT_REPORTS / share), round(_LONG_REPORTS / share)
        if self.holds_old:
            self._old_debtors.take_unclocked(self._debtors, epoch.clocked, recent_ids)
        terms = now_s, epoch.clocked, long_ids, self._misreadings.gross["array"]
        if (sweep := self._debtors.begin_sweep(*terms)) is not None:
            self._old_debtors.take_older(sweep, next_report_id - recent_ids, recent_ids)
            self._sweeps.insert(0, self._run(self._debtors, sweep))
        self._old_debtors.note_frames(epoch.frame_names, now_s)
        if not self._old_sweeps and (sweep := self._old_debtors.begin_sweep(*terms)) is not None:
            self._old_sweeps.append(self._run(self._old_debtors, sweep))
        if not self._straggler_sweeps and len(due := self._stragglers.due(now_s, WINDOW_S)):
            self._straggler_sweeps.append(self._sweep_stragglers(due))
        if self._uncompared and (now_s > self._compared_s + WINDOW_S or not len(self._stragglers.rows)):
            self._compare_together(now_s)

    def work(self, now_s: float) -> None:
        """Take one small step of the newest sweep that is not waiting."""
        self._now_s, self.busy, self._num_settling = now_s, self._misreadings.work(now_s), 0
        if self._misreadings.holds_sweeps:
            return
        if _step(self._sweeps) or _step(self._straggler_sweeps):
            self.busy = True
        elif not self.holds_old and (self._num_settling == len(self._sweeps) or now_s >= self._old_turn_s):
            if _step(self._old_sweeps):
                self.busy = True
            else:
                self._old_turn_s = now_s + _OLD_TURN_S

    def _compare_together(self, now_s: float) -> None:
        """Do `seek_copies` for the lines that have waited, with one search for those of about one time."""
        sounds = sorted((line.location.time or 0.0, line.report_ids) for line in self._uncompared)
        gaps = np.flatnonzero(np.diff([time_s for time_s, _ in sounds]) > _SEARCHED_S) + 1
        for start, stop in pairwise([0, *gaps.tolist(), len(sounds)]):
            times_s, id_lists = zip(*sounds[start:stop], strict=True)
            self._copies.note(times_s[0], times_s[-1], set().union(*id_lists))
        self._sweeps.insert(0, self._copies.merge(waiting=True))
        self._uncompared, self._compared_s = [], now_s

    def _take_noted(self) -> None:
        """Owe a look to the reports that the live locator passed over, and doubt any that it may misread."""
        if not self._noted:
            return
        reports, read_s, epoch = joined(*self._noted), np.concatenate(self._read_s), self._noted_epoch
        time_s, self._noted, self._read_s = epoch.clock_index.read(reports)[1], [], []
        # An array that has never had a clock needs no doubts, as its debt is not due until it has one.
        clocked = np.append(epoch.clocked, False).take(reports["array"], mode="clip")
        late, sounded = read_s - time_s >= LATE_S, reports["kind"] != HEARTBEAT_KIND
        cut_short = time_s < self._whole_from_s(reports["array"]) + _WAY_S
        is_busy = sounded.sum() > _BUSY_HZ * max(read_s[-1] - read_s[0], _LEAST_COUNTED_S)
        if (late & sounded).sum() < _RARE_SHARE * sounded.sum():
            late = read_s - time_s >= _RARE_LATE_S
            if is_busy:
                waits = sounded & late & ~cut_short & (read_s - time_s < LATEST_S)
                self._stragglers.add(reports.compress(waits), time_s[waits])
                late &= ~waits
        is_owed = sounded & (late | cut_short | ~clocked) & (reports["array"] < UNNUMBERED)
        # Looking at prompt reports beside late ones may mend what a wrong clock did, but is dear if busy.
        came_late = is_busy & (reports["received_s"] - time_s >= LATE_S)
        why = np.select([~clocked, came_late], [Why.CALIBRATED, Why.LATE], Why.MISSED)
        owed = reports.compress(is_owed)
        self._debtors.owe(owed["array"], owed["id"], owed["id"], why=why[is_owed])
        self._doubts.add(find_doubts(reports.compress(clocked), epoch))
        if (late & sounded).any():
            self._debtors.expect_more(float(reports["received_s"][late & sounded][-1]))

    def _run(self, debtors: Debtors, sweep: Table) -> Steps[None]:
        first_id = 0
        reach_id = stop_id = int(sweep["last_id"].max()) + 1
        while (first_id := next_held_id(sweep, first_id)) < stop_id:
            reach_id = reach_id if first_id < reach_id else stop_id
            if found := (yield from self._jobs.run(gather_debts, sweep, first_id, reach_id, self._now_s)):
                group, first_id = found[0], found[0].next_id
                self._doubts.add(
                    group.doubts.compress(np.isin(group.doubts["array"], unfinished(sweep)["array"]))
                )
                yield from self._sweep_group(debtors, sweep, group)
            elif reach_id - first_id > _LEAST_PUT_OFF:
                reach_id = (first_id + reach_id) // 2
            else:
                debtors.put_off(within(sweep, first_id, reach_id - 1), self._now_s)
                first_id = reach_id
            sweep[:] = within(sweep, first_id, LAST_ID)
        debtors.end_sweep(sweep)

    def _sweep_group(self, debtors: Debtors, sweep: Table, group: Gathered) -> Steps[None]:
        ids, arrays, site_time_s = group.ids, group.arrays, group.site_time_s
        runs, num_saved = list[_Found](), 0
        for rows in cut_windows(site_time_s, len(self._jobs.epoch.clocked)):
            if rows.start - num_saved >= _LEAST_SAVED:
                yield from self._copies.merge(waiting=True)
                num_saved, is_left = rows.start, np.arange(len(ids)) >= rows.start
                is_left |= np.isin(ids, [each for run in runs for each in run.sounds[0].report_ids])
                shrink(sweep, arrays[is_left], ids[is_left], group.next_id)
            while site_time_s[rows][-1] > self._now_s - SETTLE_S:
                self._num_settling += 1
                yield False
            since_s, until_s = site_time_s[rows][0] - BEFORE_S, site_time_s[rows][-1] + AFTER_S
            near = slice(*np.searchsorted(site_time_s, [since_s, until_s]))
            # At the edge of the margin, a released array's reports could pass for another sound.
            missed = ids[rows][is_owed := np.isin(arrays[rows], unfinished(sweep)["array"])]
            window = Window(missed, ids[near], since_s, until_s, np.unique(arrays[rows][is_owed]))
            if len(missed) and not (yield from self._sweep_window(window, sweep, runs)):
                debtors.put_off(within(sweep, int(missed.min()), int(missed.max())), self._now_s)
        yield from self._copies.merge(waiting=True)
        yield from self._offer_runs(runs)

    def _sweep_stragglers(self, due: Table) -> Steps[None]:
        """Nothing says that their clocks were wrong, so no copies are sought."""
        ids, time_s, runs = due["first_id"].copy(), due["time_s"], list[_Found]()
        sweep = merged(as_debts(due["array"], ids, ids))
        window = Window(ids, ids, time_s.min() - BEFORE_S, time_s.max() + AFTER_S, np.unique(due["array"]))
        if not (yield from self._sweep_window(window, sweep, runs, seeks_copies=False)):
            self._debtors.put_off(sweep, self._now_s)
        yield from self._offer_runs(runs)
        self._stragglers.remove(due)

    def _offer_runs(self, runs: list[_Found]) -> Steps[None]:
        """Offer the events that carry on a saw of the feed's, oldest first, and then the rest."""
        rest = []
        for run in sorted(runs, key=lambda each: each.sounds[0].time_s):
            for _ in self._arbiter.prepare(run.sounds[0].time_s, run.reports["received_s"]):
                yield True
            if self._arbiter.carries_on(run.sounds[0], run.epoch):
                yield from self._offer(run)
            else:
                rest.append(run)
        for index, event in newest_first([run.sounds[0] for run in rest]):
            yield from self._offer(rest[index]._replace(sounds=[event]))

    def _sweep_window(
        self, window: Window, sweep: Table, runs: list[_Found], seeks_copies: bool = True
    ) -> Steps[bool]:
        """Offer a window's bangs, and add its runs' events to `runs`. Return whether all arrays counted."""
        shunned = np.zeros(len(self._jobs.epoch.clocked), bool)
        before = self._misreadings.num_gross, self._num_releases, sweep
        if not (looked := (yield from self._look(window, shunned))):
            return False
        ((parcels, may_have_copies, arrays), epoch), offered_ids, divided = looked, set[int](), list[_Found]()
        for sounds, used in map(open_parcel, parcels):
            runs += [
                _Found([each], used[np.isin(used["id"], each.report_ids)], epoch, *before)
                for each in sounds
                if each.sort != Sort.BANG
            ]
            bangs = [each for each in sounds if each.sort == Sort.BANG]
            yield from self._offer(_Found(bangs, used, epoch, *before))
            offered_ids.update(*(each.report_ids for each in bangs))
            if again := list(filter(self._arbiter.is_divided, bangs)):
                divided.append(_Found(again, used, epoch, *before))
        # Other sounds may since have taken their own reports back, and left two events of one.
        for found in divided:
            yield from self._offer(found)
        if seeks_copies and may_have_copies:
            ids = offered_ids or set(window.missed_ids.tolist())
            self._copies.note(window.since_s, window.until_s, ids, arrays)
            yield from self._copies.merge(waiting=False)
        return not shunned.any()

    def _offer(self, found: _Found) -> Steps[None]:
        """Offer some sounds. Their reports are owed again if their frame or their clocks have since gone."""
        self._labels.recall(found.reports)
        ids, received_s = found.reports["id"].tolist(), found.reports["received_s"].tolist()
        receipts_s = dict(zip(ids, received_s, strict=True))
        for sound in found.sounds:
            for _ in self._arbiter.prepare(sound.time_s, np.array([*map(receipts_s.get, sound.report_ids)])):
                yield True
            self._arbiter.transactor.transact(partial(self._offer_one, sound, found))
            if not self._jobs.keeps(found.epoch):
                break
            # A contest may need a refit, which reads the archive. In a crowd most sounds have one.
            if self._arbiter.is_divided(sound):
                yield True
        yield True

    def _offer_one(self, sound: Proposal, found: _Found) -> None:
        owed, has_shrunk = found.reports, found.num_releases != self._num_releases
        if has_shrunk:
            owed = owed.compress(in_ranges(owed, found.sweep))
        if not self._jobs.keeps(found.epoch):
            self.owe_reports(owed)
            return
        is_owed = not has_shrunk or np.isin(sound.report_ids, owed["id"]).any()
        if is_owed and not self._withholds(sound, found, owed):
            self._arbiter.offer(sound, found.epoch)

    def _withholds(self, sound: Proposal, found: _Found, owed: Table) -> bool:
        """Owe a sound's reports again if a grossly wrong clock may have dated it, or an event of theirs."""
        gross = self._misreadings.gross
        if found.num_gross == self._misreadings.num_gross and not len(gross):
            return False
        reports, owed = (
            each.compress(np.isin(each["id"], sound.report_ids)) for each in (found.reports, owed)
        )
        if in_ranges(reports, gross).any():
            owed = owed.compress(owed["array"] < UNNUMBERED)
            self._debtors.put_off(as_debts(owed["array"], owed["id"], owed["id"]), self._now_s)
        elif self._misreadings.have_turned_gross(reports["array"], found.num_gross):
            self.owe_reports(owed)
        else:
            return False
        return True

    def _look(self, window: Window, shunned: Mask) -> Steps[_Sounds | None]:
        """Find a window's sounds, and add to `shunned` any arrays whose reports make that fail."""
        # The first failure may be bad luck, such as a process killed from outside.
        found = yield from self._try(window, shunned)
        while found is None and (found := (yield from self._try(window, shunned))) is None:
            if shunned.sum() == _MOST_HARMFUL or not (yield from self._try(window, np.ones_like(shunned))):
                return None
            harmful = yield from self._find_harmful(window, shunned)
            if found := (yield from self._try(window, shunned)):
                break
            if shunned[harmful]:
                return None
            shunned[harmful] = True
        return found

    def _find_harmful(self, window: Window, shunned: Mask) -> Steps[int]:
        """Return the first array with which the look fails, if it does with all."""
        num_safe, num_failing = 0, len(shunned)
        while num_failing - num_safe > 1:
            count = (num_safe + num_failing) // 2
            found = yield from self._try(window, shunned | (np.arange(len(shunned)) >= count))
            num_safe, num_failing = (num_safe, count) if found is None else (count, num_failing)
        return num_safe

    def _try(self, window: Window, shunned: Mask) -> Steps[_Sounds | None]:
        return self._jobs.run(look_again, window, shunned, self._jobs.workers)


def _step(sweeps: list[Iterator[bool]]) -> bool:
    """Advance the first of some sweeps that is not waiting, and return whether there was one."""
    for sweep in list(sweeps):
        if (busy := next(sweep, None)) is None:
            sweeps.remove(sweep)
        elif busy:
            return True
    return False
