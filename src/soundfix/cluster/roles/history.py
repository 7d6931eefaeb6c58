"""The past as a node's core sees it, and the process in which its backfill reads that past."""

import logging
import math
import os
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import ParamSpec, TypeVar

import msgspec
import numpy as np
from cachetools import LRUCache

from soundfix.cluster.roles.pool import ProcessPool
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import Calibration
from soundfix.model.report import HEARTBEAT_KIND, REPORT
from soundfix.site.feed.withdrawals import Withdrawn, is_withdrawn
from soundfix.site.storage.history import SCAN_REPORTS, Head, Revision, SiteHistory, showing
from soundfix.store.archive import Archive
from soundfix.store.archive_events import as_revisions, revisions_between
from soundfix.store.blocks import ArchiveDamaged, join
from soundfix.store.recent import RecentReports

_NICENESS = 10  # after live reports, and before calibration
_CACHED_EPOCHS = 6
_HELD_S = 3600.0
_RUN_GAP_REPORTS = 4096  # a sound's reports further apart than this, as after a backlog, are read apart

_logger = logging.getLogger(__name__)

_Arguments = ParamSpec("_Arguments")
_Result = TypeVar("_Result")


class ArchiveHistory:
    """Implements `History` over a node's archive, and the reports that have not reached it yet."""

    def __init__(self, path: Path, archive: Archive, first_id: int, masked_id: int) -> None:
        self.reports = RecentReports(archive, first_id)
        self._path, self._archive = path, archive
        self._masked_id = masked_id
        self._epochs: LRUCache[int, Calibration] = LRUCache(_CACHED_EPOCHS)
        self.withdrawals: Sequence[Withdrawn] = ()
        """Their reports read as heartbeats without a time, which nothing is located from."""

    def head(self) -> Head:
        head, horizon = self._archive.state().head(), self._archive.horizon()
        return msgspec.structs.replace(
            head,
            next_report_id=self.reports.next_id,
            kept_from_s=horizon.time_s or -math.inf,
            first_report_id=horizon.report_id,
        )

    def reports_by_id(self, first_id: int, stop_id: int) -> Table:
        return self._without_withdrawn(self.reports.by_id(first_id, stop_id))

    def reports_with_ids(self, ids: Ints) -> Table:
        runs = np.split(ids, np.flatnonzero(np.diff(ids) > _RUN_GAP_REPORTS) + 1)
        return join([self.reports_by_id(int(run[0]), int(run[-1]) + 1)[run - run[0]] for run in runs], REPORT)

    def scan(self, first_id: int, stop_id: int) -> tuple[Table, int]:
        return self.reports_by_id(first_id, next_id := min(first_id + SCAN_REPORTS, stop_id)), next_id

    def reports_around(self, since_s: float, until_s: float) -> Table:
        return self.mask(self._without_withdrawn(self.reports.around(since_s, until_s)))

    def reports_showing(self, spans_s: Floats, first_id: int, stop_id: int) -> Table:
        archived_id = self.reports.first_id
        older = self._archive.reports_showing(spans_s, first_id, min(stop_id, archived_id))
        reports = join([older, self.reports.by_id(max(first_id, archived_id), stop_id)], REPORT)
        return reports.compress(showing(self._without_withdrawn(reports), spans_s))

    def calibrations(self, first: int, stop: int) -> Iterator[tuple[int, Calibration]]:
        sql = "SELECT epoch FROM epochs WHERE epoch >= ? AND epoch < ? ORDER BY epoch"
        return ((epoch, self._calibration(epoch)) for (epoch,) in self._archive.select(sql, first, stop))

    def calibration_at(self, time_s: float) -> Calibration:
        return self._calibration(self._archive.epoch_at(time_s))

    def events_between(self, since_s: float, until_s: float) -> list[Revision]:
        return revisions_between(self._archive, since_s, until_s)

    def lines_between(self, after: int, last: int) -> list[Revision]:
        return as_revisions(self._archive.lines(np.arange(after, last) + 1))

    def lines_before(self, cursor: int) -> list[Revision]:
        return as_revisions(self._archive.lines_before(cursor))

    def of(self, arrays: Ints) -> SiteHistory:
        return self

    def opener(self) -> Callable[[], SiteHistory]:
        first_id = self.reports.first_id
        rows = self.reports.by_id(first_id, self.reports.next_id).tobytes()
        return partial(_reopen, self._path, first_id, rows, self.withdrawals)

    def mask(self, reports: Table) -> Table:
        """Turn the reports that the live locator must not hear into heartbeats without a time, in place.

        The backfill hears them in its own process, where it can find the harmful ones and locate the rest.
        """
        if len(reports) and reports["id"][0] < self._masked_id:
            _silence(reports, reports["id"] < self._masked_id)
        return reports

    def _calibration(self, epoch: int) -> Calibration:
        if epoch not in self._epochs:
            self._epochs[epoch] = self._archive.calibration(epoch)
        return self._epochs[epoch]

    def _without_withdrawn(self, reports: Table) -> Table:
        if (found := is_withdrawn(reports, self.withdrawals)).any():
            _silence(reports, found)
        return reports


def _silence(reports: Table, chosen: Mask) -> None:
    reports["kind"][chosen] = HEARTBEAT_KIND
    reports["reliability"][chosen] = reports["doa"][chosen] = 0
    reports["array_time_s"][chosen] = np.nan


class BackfillProcess(Executor):
    """Starts with its first job, and ends with the core. A thread would hold the core up by Python's lock."""

    def __init__(self) -> None:
        self._pool, self._waiter = ProcessPool(1), ThreadPoolExecutor(1, "backfill")
        self._damage: ArchiveDamaged | None = None

    def raise_damage(self) -> None:
        """Raise any `ArchiveDamaged` that a job has met. Only another archive lets that job succeed."""
        if self._damage:
            raise self._damage

    def submit(
        self, fn: Callable[_Arguments, _Result], /, *args: _Arguments.args, **kwargs: _Arguments.kwargs
    ) -> Future[_Result]:
        return self._waiter.submit(self._run, partial(fn, *args, **kwargs))

    def _run(self, job: Callable[[], _Result]) -> _Result:
        try:
            self._pool.host([job])
            results: list[_Result] = self._pool.call(_politely, [()])
        except ArchiveDamaged as damage:
            self._damage = damage
            raise
        except Exception:
            _logger.exception("a look at stored reports failed; any that cause this will be left out")
            raise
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


def _politely(job: Callable[[], _Result]) -> _Result:
    os.setpriority(os.PRIO_PROCESS, 0, max(_NICENESS, os.getpriority(os.PRIO_PROCESS, 0)))
    return job()


def _reopen(path: Path, first_id: int, rows: bytes, withdrawals: Sequence[Withdrawn]) -> SiteHistory:
    history = ArchiveHistory(path, Archive(path), first_id, masked_id=0)
    history.reports.add(rows)
    history.withdrawals = withdrawals
    return history
