"""The past as a node's core sees it, and the process in which its backfill reads that past."""

import bisect
import copy
import gc
import logging
import math
import operator
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from functools import lru_cache, partial
from pathlib import Path
from typing import ParamSpec, Self, TypeVar
from uuid import UUID, uuid4

import msgspec
import numpy as np
from cachetools import LRUCache

from soundfix.cluster.roles.pool import ProcessPool
from soundfix.cluster.roles.priorities import use_spare_time
from soundfix.feed.history import (
    LAST_CURSOR,
    SCAN_REPORTS,
    Batch,
    Head,
    History,
    News,
    Page,
    Revision,
    showing,
)
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import Calibration
from soundfix.model.report import HEARTBEAT_KIND, REPORT
from soundfix.site.feed.withdrawals import Withdrawn, is_withdrawn
from soundfix.store.archive.reader import Archive
from soundfix.store.feed.following import Inbox
from soundfix.store.feed.ground import GroundLines
from soundfix.store.ledger.tail import SharedReports
from soundfix.store.schema.blocks import ArchiveDamaged, join
from soundfix.store.schema.state_rows import HeadReader
from soundfix.store.segments.reader import KeptTables

_NICENESS = 10  # after live reports, and before calibration
_PART_NICENESS = 19  # after calibration too
_CACHED_EPOCHS = 6
_YOUNG_OBJECTS = 100_000  # A job makes fewer, so it is seldom held up by collections of all the code's own.
# A moment's sounds have lines all over 12 s of the feed's index, which is 40 MB on the largest site. With
# less room, each half second that a core reads would unpack all of that again.
_KEPT_SHARES = 4
_HELD_S = 3600.0
_IDLE_S = 30.0
_SCAN_STEPS = 8  # Each is twice as long as the last, so one scan passes at most about a segment.
_RUN_GAP_REPORTS = 4096  # a sound's reports further apart than this, as after a backlog, are read apart

_logger = logging.getLogger(__name__)

_Arguments = ParamSpec("_Arguments")
_Result = TypeVar("_Result")


def open_archive(path: Path) -> Archive:
    """Return a reader for a core or its backfill."""
    archive = Archive(path)
    archive.blocks.kept = KeptTables(_KEPT_SHARES)
    return archive


class ArchiveHistory:
    """Implements `History` over a node's archive, and the reports that have not reached it yet."""

    def __init__(self, path: Path, archive: Archive, first_id: int, masked_id: int, tail: str = "") -> None:
        self.reports = SharedReports(archive, first_id, tail)
        self._path, self._archive = path, archive
        self.inbox = Inbox()
        self._lines = GroundLines(archive, self.inbox.own)
        self._masked_id = masked_id
        self._epochs: LRUCache[int, Calibration] = LRUCache(_CACHED_EPOCHS)
        self.withdrawals: Sequence[Withdrawn] = ()
        """Their reports read as heartbeats without a time, which nothing is located from."""
        self._head: tuple[object, Head] = None, Head()
        """With SQLite's count of the archive's changes when it was read."""
        self._heads, self._run = HeadReader(), uuid4()
        self._arrays: Ints | None = None
        self._mask: Mask | None = None
        self._whole: ArchiveHistory | None = None
        """Of a view: its arrays, the same as in `Following`, and the history whose withdrawals it goes by."""

    def head(self) -> Head:
        if (version := self._archive.select("PRAGMA data_version")) != self._head[0]:
            with self._archive.snapshot():
                head = self._heads.read([block for (block,) in self._archive.essential("state")])
                horizon = self._archive.horizon()
            kept = {"kept_from_s": horizon.time_s or -math.inf, "first_report_id": horizon.report_id}
            self._head = version, msgspec.structs.replace(head, **kept)
        return msgspec.structs.replace(self._head[1], next_report_id=self.reports.next_id)

    def reports_by_id(self, first_id: int, stop_id: int) -> Table:
        if stop_id == first_id + 1 and len(own := self._archived_with_ids(np.array([first_id]))):
            return self._without_withdrawn(own)
        return self._without_withdrawn(self.reports.by_id(first_id, stop_id))

    def reports_with_ids(self, ids: Ints) -> Table:
        parts = []
        for run in np.split(ids, np.flatnonzero(np.diff(ids) > _RUN_GAP_REPORTS) + 1):
            if len(rows := self._archived_with_ids(run)) < len(run):
                rows = self.reports.stored(int(run[0]), int(run[-1]) + 1)[run - run[0]]
            parts.append(rows)
        return self._without_withdrawn(join(parts, REPORT))

    def first_id_since(self, received_s: float, stop_id: int) -> int:
        def receipt_s(report_id: int) -> float:
            return float(self.reports.by_id(report_id, report_id + 1)["received_s"][0])

        archived_id = min(self.reports.first_id, stop_id)
        if archived_id < stop_id and receipt_s(archived_id) < received_s:
            return bisect.bisect_left(range(stop_id), received_s, archived_id, key=receipt_s)
        return self._archive.first_id_since(received_s, archived_id)

    def scan(self, first_id: int, stop_id: int) -> tuple[Table, int]:
        if self._arrays is None or first_id >= (archived_id := min(self.reports.first_id, stop_id)):
            return self.reports_by_id(first_id, next_id := min(first_id + SCAN_REPORTS, stop_id)), next_id
        next_id, parts = self._archive.first_id_of(self._arrays, first_id, archived_id), list[Table]()
        while next_id < archived_id and 2 * sum(map(len, parts)) < SCAN_REPORTS and len(parts) < _SCAN_STEPS:
            first_id, next_id = next_id, min(next_id + (SCAN_REPORTS << len(parts)), archived_id)
            parts.append(self._archive.reports_of(self._arrays, first_id, next_id))
        return self._without_withdrawn(join(parts, REPORT)), next_id

    def reports_around(self, since_s: float, until_s: float) -> Table:
        return self.mask(self._without_withdrawn(self.reports.around(since_s, until_s, self._arrays)))

    def reports_showing(self, spans_s: Floats, first_id: int, stop_id: int) -> Table:
        archived_id = self.reports.first_id
        older = self._archive.reports_showing(spans_s, first_id, min(stop_id, archived_id), self._arrays)
        reports = join([older, self.reports.by_id(max(first_id, archived_id), stop_id)], REPORT)
        return reports.compress(showing(self._without_withdrawn(reports), spans_s))

    def calibrations(self, first: int, stop: int) -> Iterator[tuple[int, Calibration]]:
        sql = "SELECT epoch FROM epochs WHERE epoch >= ? AND epoch < ? ORDER BY epoch"
        return ((epoch, self._calibration(epoch)) for (epoch,) in self._archive.select(sql, first, stop))

    def calibration_at(self, time_s: float) -> Calibration:
        return self._calibration(self._archive.epoch_at(time_s))

    def events_between(
        self, since_s: float, until_s: float, cursor: int = LAST_CURSOR, arrays: Mask | None = None
    ) -> list[Revision]:
        return self._lines.events_between(since_s, until_s, cursor, self._mask if arrays is None else arrays)

    def lasting_between(self, since_s: float, until_s: float, cursor: int, arrays: Mask) -> list[Revision]:
        return self._lines.events_between(since_s, until_s, cursor, arrays, lasting=True)

    def read_back(self, since_s: float) -> bool:
        return self._lines.read_back(since_s)

    def page_before(self, cursor: int) -> Page:
        return self._lines.page_before(cursor, self._mask)

    def news(self, after: int | None, sent: list[Batch]) -> News | None:
        return self.inbox.news(after, sent)

    def of(self, arrays: Ints) -> Self:
        view = copy.copy(self)
        view._arrays, view._whole, view._epochs = arrays, self._whole or self, LRUCache(_CACHED_EPOCHS)
        view._mask = np.append(np.bincount(arrays) > 0, False)
        return view

    def opener(self) -> Callable[[], History]:
        recent = range(self.reports.first_id, self.reports.next_id)
        withdrawals = (self._whole or self).withdrawals
        return partial(_reopen, self._path, self._run, self.reports.tail, recent, withdrawals, self._arrays)

    def mask(self, reports: Table) -> Table:
        """Turn the reports that the live locator must not hear into heartbeats without a time, in place.

        The backfill hears them in its own process, where it can find the harmful ones and locate the rest.
        """
        if len(reports) and reports["id"][0] < self._masked_id:
            _silence(reports, reports["id"] < self._masked_id)
        return reports

    def _calibration(self, epoch: int) -> Calibration:
        if epoch not in self._epochs:
            self._epochs[epoch] = self._archive.districts.around(epoch, self._arrays)
        return self._epochs[epoch]

    def _archived_with_ids(self, ids: Ints) -> Table:
        """Return those that a view finds among its own arrays' reports, which are far fewer than all."""
        if self._arrays is None or ids[-1] >= self.reports.first_id:
            return np.zeros(0, REPORT)
        rows = self._archive.reports_of(self._arrays, int(ids[0]), int(ids[-1]) + 1)
        return rows.compress(np.isin(rows["id"], ids))

    def _without_withdrawn(self, reports: Table) -> Table:
        if (found := is_withdrawn(reports, (self._whole or self).withdrawals)).any():
            _silence(reports, found)
        return reports


def _silence(reports: Table, chosen: Mask) -> None:
    reports["kind"][chosen] = HEARTBEAT_KIND
    reports["reliability"][chosen] = reports["doa"][chosen] = 0
    reports["array_time_s"][chosen] = np.nan


class BackfillProcess(Executor):
    """Starts with a job, and ends when it is idle. A thread would hold the core up by Python's lock."""

    def __init__(self) -> None:
        self.is_of_part = False
        """Whether its core has ever been that of one among several parts."""
        self._pool, self._waiter = ProcessPool(1), ThreadPoolExecutor(1, "backfill")
        self._damage: ArchiveDamaged | None = None
        self._end_s = math.inf

    def end_if_idle(self) -> None:
        """Call it often. A quiet site has a job for each part now and then, and each process takes 100 MB."""
        if time.monotonic() > self._end_s:
            self._end_s = math.inf
            self._waiter.submit(self._pool.close)

    def raise_damage(self) -> None:
        """Raise any `ArchiveDamaged` that a job has met. Only another archive lets that job succeed."""
        if self._damage:
            raise self._damage

    def submit(
        self, fn: Callable[_Arguments, _Result], /, *args: _Arguments.args, **kwargs: _Arguments.kwargs
    ) -> Future[_Result]:
        return self._waiter.submit(self._run, partial(fn, *args, **kwargs))

    def _run(self, job: Callable[[], _Result]) -> _Result:
        self._end_s = math.inf
        try:
            self._pool.niceness = _PART_NICENESS if self.is_of_part else _NICENESS
            self._pool.host([job])
            results: list[_Result] = self._pool.call(
                _in_spare_time if self.is_of_part else operator.call, [()]
            )
        except ArchiveDamaged as damage:
            self._damage = damage
            raise
        except Exception:
            _logger.exception("a look at stored reports failed; any that cause this will be left out")
            raise
        finally:
            self._end_s = time.monotonic() + _IDLE_S
        return results[0]


class Held(Executor):
    """Fails every job for an hour, so that the backfill's debts are put off, and then passes them on."""

    def __init__(self, executor: Executor) -> None:
        self._executor, self._until_s = executor, time.monotonic() + _HELD_S

    def submit(
        self, fn: Callable[_Arguments, _Result], /, *args: _Arguments.args, **kwargs: _Arguments.kwargs
    ) -> Future[_Result]:
        if time.monotonic() < self._until_s:
            raise RuntimeError("the backfill is held")
        return self._executor.submit(fn, *args, **kwargs)


def _in_spare_time(job: Callable[[], _Result]) -> _Result:
    use_spare_time()
    gc.set_threshold(_YOUNG_OBJECTS)
    return job()


def _reopen(
    path: Path, run: UUID, tail: str, recent: range, withdrawals: Sequence[Withdrawn], arrays: Ints | None
) -> History:
    history = ArchiveHistory(path, _lasting_archive(run, path), recent.start, masked_id=0, tail=tail)
    history.reports.next_id = recent.stop
    history.withdrawals = withdrawals
    history = history if arrays is None else history.of(arrays)
    history._lines, history._epochs = _lasting_caches(run, path, None if arrays is None else arrays.tobytes())
    return history


@lru_cache(1)
def _lasting_caches(run: UUID, path: Path, _: bytes | None) -> tuple[GroundLines, LRUCache[int, Calibration]]:
    """The jobs of one ground read the same lines and epochs again and again."""
    return GroundLines(_lasting_archive(run, path)), LRUCache(_CACHED_EPOCHS)


@lru_cache(1)
def _lasting_archive(run: UUID, path: Path) -> Archive:
    """One core's jobs share a reader. One each would keep its file and caches until a full collection."""
    return open_archive(path)
