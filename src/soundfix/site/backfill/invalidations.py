"""Owes a second look to the reports of a part's own arrays that later epochs show to have been misread."""

import math
from collections.abc import Callable, Iterator
from itertools import chain, pairwise, starmap
from typing import NamedTuple

import numpy as np

from soundfix.model.arrays import Ints, Mask
from soundfix.model.calibration import Calibration
from soundfix.site.backfill.backfill import Backfill
from soundfix.site.backfill.invalidated import Invalidated, first_recent_id, spoiled_since
from soundfix.site.backfill.misreadings import Misreadings
from soundfix.site.backfill.seam_twins import SeamTwins
from soundfix.site.backfill.seams import widened_seams
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.jobs import Jobs, Opener, Steps

# Reports that were read wrongly pass for a surge of false ones. A locator asks too much until that has faded.
_AFTERMATH_S = 20.0
_RETRY_S = 30.0  # Epochs that could not be read are tried again after this.


class _Aftermath(NamedTuple):
    """A fault lately noticed. What its arrays report from `first_id` until it has faded is owed too."""

    faded_s: float
    arrays: Ints
    first_id: int
    epoch: int
    """One before that which showed it. The checkpoint waits there, so a new owner sees the fault too."""


class _Missed(NamedTuple):
    """Some arrays whose former owner had got no further than these epochs and this change."""

    arrays: Ints
    epoch: int
    seams_epoch: int
    last_change: int
    may_have_suspects: bool
    """Whether more than their seams is left."""


class Invalidations:
    """One leader's. Times are on the clock of `received_s`."""

    def __init__(
        self, jobs: Jobs, backfill: Backfill, misreadings: Misreadings, owns: Callable[[Ints], Mask]
    ) -> None:
        self._jobs, self._backfill, self._misreadings, self._owns = jobs, backfill, misreadings, owns
        self.share = 1.0
        """`Ground.share`, which the caller keeps."""
        self._aftermaths: list[_Aftermath] = []
        self._missed: list[_Missed] = []
        self._twins = SeamTwins(jobs, backfill, owns)
        self._reading: Iterator[bool] | None = None
        self._now_s, self._retry_s = jobs.history.head().published_s, -math.inf

    @property
    def progress(self) -> dict[str, int]:
        """Its fields of a `Checkpoint`."""
        epoch = self._jobs.epoch
        numbers = [epoch.number, *(each.epoch for each in self._aftermaths)]
        numbers += [each.epoch for each in self._missed]
        seams = [*numbers, *(each.seams_epoch for each in self._missed), *self._twins.epochs]
        changes = [_last_change(epoch), *(each.last_change for each in self._missed)]
        return {"epoch": min(numbers), "seams_epoch": min(seams), "last_change": min(changes)}

    @property
    def is_reading(self) -> bool:
        """Whether suspects that a former owner had yet to find may still come to light."""
        return self._has_epochs_to_read and any(each.may_have_suspects for each in self._missed)

    @property
    def _has_epochs_to_read(self) -> bool:
        return bool(self._missed) and self._now_s >= self._retry_s

    @property
    def idle_until_s(self) -> float:
        """A time before which it will owe nothing, unless an epoch comes."""
        retry_s = self._retry_s if self._missed else math.inf
        return min([retry_s, self._twins.due_s, *(each.faded_s for each in self._aftermaths)])

    @property
    def settled(self) -> bool:
        """Whether it has no epochs to read, and no seam to search."""
        return not (self._has_epochs_to_read or self._twins.epochs)

    def enter(self, earlier: Epoch, now_s: float) -> None:
        """Owe what the present epoch shows of the one before it."""
        self._now_s, jobs = now_s, self._jobs
        spoiled = spoiled_since(earlier, jobs.epoch, _last_change(earlier), jobs.history, self.share)
        self._owe(spoiled, self._owns, earlier.number)

    def widen(self, own: Mask, newly_read: Mask, stop_id: int) -> None:
        """Owe the past of the `own` arrays whose margin was too thin until the present epoch."""
        if newly_read.any():
            epoch = self._jobs.epoch
            first_id = first_recent_id(epoch, stop_id, self.share)
            self._backfill.owe(arrays := widened_seams(epoch, own, newly_read), first_id, stop_id)
            # So long a debt may wait for spare time. Its twins are wrong answers, and cost little to find.
            if len(arrays):
                arrays = np.union1d(arrays, np.flatnonzero(newly_read))
                self._twins.add(arrays, first_id, stop_id, self._now_s, epoch.number)

    def inherit(self, arrays: Ints, epoch: int, seams_epoch: int, last_change: int) -> None:
        """Go on for some arrays from their former owner's `progress`."""
        present = self._jobs.epoch
        spoiled = spoiled_since(present, present, last_change, self._jobs.history, self.share)
        self._owe(spoiled, _among(arrays), epoch)
        if seams_epoch < present.number:
            self._missed.append(_Missed(arrays, epoch, seams_epoch, last_change, epoch < present.number))

    def owe_faded(self, now_s: float, next_report_id: int) -> None:
        """Owe the aftermaths that are over. Call it about once a second."""
        for each in self._aftermaths:
            if each.faded_s <= now_s:
                self._backfill.owe(each.arrays[self._owns(each.arrays)], each.first_id, next_report_id)
        self._aftermaths = [each for each in self._aftermaths if each.faded_s > now_s]

    def work(self, now_s: float) -> None:
        """Take one small step of reading the epochs that former owners missed, and of searching seams."""
        self._now_s = now_s
        self._twins.work(now_s)
        if self._has_epochs_to_read:
            self._reading = self._reading or self._read_missed()
            if next(self._reading, None) is None:
                self._reading = None

    def _read_missed(self) -> Steps[None]:
        missed, stop = list(self._missed), self._jobs.epoch.number
        first = min(each.seams_epoch for each in missed)
        if not (found := (yield from self._jobs.run(find_spoiled, first, stop, self.share))):
            self._retry_s = self._now_s + _RETRY_S
            return
        del self._missed[: len(missed)]
        for arrays, epoch, seams_epoch, *_ in missed:
            for earlier, spoiled in found[0]:
                if earlier >= seams_epoch:
                    left = [each for each in spoiled if each.is_slight or earlier >= epoch]
                    self._owe(left, _among(arrays[self._owns(arrays)]), earlier)

    def _owe(self, spoiled: list[Invalidated], owns: Callable[[Ints], Mask], earlier: int) -> None:
        for listed, first_id, stop_id, misread_s, lingers, is_slight in spoiled:
            arrays = np.array(listed, np.int64)
            if is_slight:
                # Of two twins, one may be wholly of a neighbour's arrays.
                if owns(arrays).any():
                    self._twins.add(arrays, first_id, stop_id, self._now_s, earlier)
                continue
            self._backfill.owe(arrays := arrays[owns(arrays)], first_id, stop_id)
            if lingers and len(arrays):
                self._aftermaths.append(_Aftermath(self._now_s + _AFTERMATH_S, arrays, stop_id, earlier))
            if misread_s is not None and first_id < stop_id:
                self._misreadings.suspect(arrays, first_id, stop_id - 1, misread_s)


def find_spoiled(
    opener: Opener, calibration: Calibration, first: int, stop: int, share: float
) -> list[tuple[int, list[Invalidated]]]:
    """Return the number of each epoch from `first` until the present one, and what the next showed of it."""
    history = opener()
    epochs = chain(starmap(Epoch, history.calibrations(first, stop)), [Epoch(stop, calibration)])
    return [
        (earlier.number, spoiled_since(earlier, later, _last_change(earlier), history, share))
        for earlier, later in pairwise(epochs)
    ]


def _last_change(epoch: Epoch) -> int:
    return int(epoch.calibration.changes["number"].max(initial=0))


def _among(arrays: Ints) -> Callable[[Ints], Mask]:
    listed = np.append(np.bincount(arrays) > 0, False)
    return lambda others: listed.take(others, mode="clip")
