"""Locates afterwards what the live locator could not: backlogs, and sounds heard before calibration.

A report that comes too late, or from an array that has no clock yet, is a debt of its array. A sweep reads
the debts back, associates each with everything heard around it at the time, and offers the sounds to the
arbiter. Reading and association run on the executor, and the rest in small steps, so live events never wait
long. A debt stays in the checkpoint until its sweep ends.

A report that makes association fail costs only its own array's part in one window. Whatever else cannot
be read or associated stays owed, and is tried again later, while the sweep goes on without it.
"""

from collections.abc import Callable, Generator, Iterable, Iterator
from concurrent.futures import Executor
from typing import TypeVar

import numpy as np

from soundfix.calibrate.workers import Workers
from soundfix.locate.locator import Locator
from soundfix.locate.proposal import Proposal, Sort
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.site.arbiter import Arbiter
from soundfix.site.debts import Debtors, Debts
from soundfix.site.epoch import Epoch
from soundfix.site.history import History
from soundfix.site.labels import Labels
from soundfix.site.passages import newest_first
from soundfix.site.second_look import (
    AFTER_S,
    BEFORE_S,
    SETTLE_S,
    Window,
    gather_debts,
    look_again,
    open_parcel,
)

_WINDOW_S = 30.0  # on the largest site this is half a million reports
_MOST_HARMFUL = 8  # arrays in one window; with more, the fault is hardly theirs
_LEAST_PUT_OFF = 2000  # report ids; a stretch that cannot be read is narrowed down to this

_Result = TypeVar("_Result")
_Steps = Generator[bool, None, _Result]
"""Yields True after each step, and False while waiting."""
_Sounds = tuple[list[bytes], Epoch]
_Found = tuple[Proposal, Table, Epoch]
"""An event of a run, with its reports and the epoch that located it."""


class Backfill:
    """Keeps the debts, and sweeps them while this node leads."""

    def __init__(
        self,
        history: History,
        arbiter: Arbiter,
        labels: Labels,
        executor: Executor,
        workers: Workers,
        debts: Debts,
    ) -> None:
        """Jobs run on `executor`, and share a large site's association among `workers`."""
        self._workers = workers
        self._history = history
        self._arbiter = arbiter
        self._labels = labels
        self._executor = executor
        self._debtors = Debtors(debts)
        self._sweep: Iterator[bool] | None = None
        self._now_s = -np.inf
        self._epoch: Epoch
        self.busy = False
        """Whether `work` has more to do at once."""

    @property
    def debts(self) -> Debts:
        """Everything not yet on the feed."""
        return self._debtors.outstanding()

    @property
    def settled(self) -> bool:
        """Whether no usable array is owed anything."""
        return self._sweep is None and not self._debtors.any_due

    def note(self, reports: Table, epoch: Epoch) -> None:
        """Owe a second look to those of these new reports that the live locator passes over."""
        _, site_time_s = epoch.clock_index.read(reports)
        timely = np.abs(reports["received_s"] - site_time_s) < Locator.HORIZON_S
        if timely.all():
            return
        missed = ~timely & (reports["kind"] != HEARTBEAT_KIND)
        self._debtors.owe(reports["array"][missed], reports["id"][missed], reports["id"][missed])
        if np.isfinite(site_time_s[missed]).any():
            self._debtors.expect_more(float(reports["received_s"][-1]))

    def owe(self, arrays: Iterable[int], first_id: int, stop_id: int) -> None:
        """Owe a second look to every report of these arrays in this span of ids."""
        if first_id < stop_id:
            self._debtors.owe(np.fromiter(arrays, np.int64), first_id, stop_id - 1)

    def plan(self, now_s: float, epoch: Epoch) -> None:
        """Start a sweep if one is due. Call it about once a second."""
        self._debtors.note_frames(epoch.frame_names, now_s)
        if self._sweep is None and (spans := self._debtors.begin_sweep(now_s, epoch.usable)) is not None:
            self._sweep = self._run(spans)

    def work(self, now_s: float, epoch: Epoch) -> None:
        """Take one small step of the sweep, if there is one."""
        if self._sweep is not None:
            self._now_s, self._epoch = now_s, epoch
            busy = next(self._sweep, None)
            self.busy = bool(busy)
            if busy is None:
                self._sweep = None
                self._debtors.end_sweep()

    def _run(self, spans: Table) -> _Steps[None]:
        first_id, stop_id = int(spans["first_id"].min()), int(spans["last_id"].max()) + 1
        reach_id = stop_id
        while first_id < stop_id:
            found = yield from self._elsewhere(gather_debts, spans, first_id, reach_id)
            if found:
                (ids, site_time_s, premature, first_id), _ = found
                if len(premature):
                    self._debtors.put_off(int(premature[0]), int(premature[-1]), self._now_s)
                # A report from the future has a clock that is wrong, and waiting for it would never end.
                possible = site_time_s < self._now_s + Locator.HORIZON_S
                yield from self._sweep_group(ids[possible], site_time_s[possible])
            elif reach_id - first_id > _LEAST_PUT_OFF:
                reach_id = (first_id + reach_id) // 2
            else:
                self._debtors.put_off(first_id, reach_id - 1, self._now_s)
                first_id = reach_id
            reach_id = reach_id if first_id < reach_id else stop_id
            self._debtors.swept_to(first_id)

    def _sweep_group(self, ids: Ints, site_time_s: Floats) -> _Steps[None]:
        start, runs = 0, list[_Found]()
        while start < len(ids):
            stop = int(np.searchsorted(site_time_s, site_time_s[start] + _WINDOW_S))
            while site_time_s[stop - 1] > self._now_s - SETTLE_S:
                yield False
            since_s, until_s = site_time_s[start] - BEFORE_S, site_time_s[stop - 1] + AFTER_S
            missed, near = ids[start:stop], slice(*np.searchsorted(site_time_s, [since_s, until_s]))
            if found := (yield from self._look(Window(missed, ids[near], since_s, until_s))):
                parcels, epoch = found
                for parcel in parcels:
                    proposals, used = open_parcel(parcel)
                    runs += [
                        (each, used[np.isin(used["id"], each.report_ids)], epoch)
                        for each in proposals
                        if each.sort != Sort.BANG
                    ]
                    bangs = [each for each in proposals if each.sort == Sort.BANG]
                    yield from self._offer(bangs, used, epoch)
            else:
                self._debtors.put_off(int(missed.min()), int(missed.max()), self._now_s)
            start = stop
        yield from self._offer_runs(runs)

    def _offer_runs(self, runs: list[_Found]) -> _Steps[None]:
        for index, event in newest_first([event for event, _, _ in runs]):
            _, used, epoch = runs[index]
            if self._epoch.keeps(epoch, event.region):
                yield from self._offer([event], used, epoch)
            else:
                self._debtors.put_off(event.report_ids[0], event.report_ids[-1], self._now_s)

    def _look(self, window: Window) -> _Steps[_Sounds | None]:
        """Find a window's sounds, without a few arrays if their reports make that fail. Else return None."""
        shunned = np.zeros(len(self._epoch.usable), bool)
        # The first failure may be bad luck, such as a process killed from outside.
        found = yield from self._try(window, shunned)
        while found is None and (found := (yield from self._try(window, shunned))) is None:
            if shunned.sum() == _MOST_HARMFUL or not (yield from self._try(window, np.ones_like(shunned))):
                return None
            shunned[(yield from self._find_harmful(window, shunned))] = True
        return found

    def _find_harmful(self, window: Window, shunned: Mask) -> _Steps[int]:
        """Return the first array with which the look fails."""
        num_safe, num_failing = 0, len(shunned)
        while num_failing - num_safe > 1:
            count = (num_safe + num_failing) // 2
            found = yield from self._try(window, shunned | (np.arange(len(shunned)) >= count))
            num_safe, num_failing = (num_safe, count) if found is None else (count, num_failing)
        return num_safe

    def _try(self, window: Window, shunned: Mask) -> _Steps[_Sounds | None]:
        return self._elsewhere(look_again, window, shunned, self._workers)

    def _offer(self, proposals: list[Proposal], used: Table, epoch: Epoch) -> _Steps[None]:
        self._labels.recall(used)
        shifts_s = (0.0, *epoch.misreadings_s(used))
        for proposal in proposals:
            for shift_s in shifts_s:
                for _ in self._arbiter.prepare(proposal.time_s + shift_s):
                    yield True
            self._arbiter.offer(proposal, epoch)
        yield True

    def _elsewhere(
        self, work: Callable[..., _Result], *arguments: object
    ) -> _Steps[tuple[_Result, Epoch] | None]:
        """Run a job on the executor, and again if a frame that it used has gone. Return None if it fails."""
        while True:
            epoch = self._epoch
            try:
                job = self._executor.submit(work, self._history.opener(), epoch.calibration, *arguments)
                while not job.done():
                    yield False
                if epoch.frame_names <= self._epoch.frame_names:
                    return job.result(), epoch
            except Exception:  # the executor logs it
                yield True
                return None
