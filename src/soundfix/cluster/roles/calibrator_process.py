"""The child process that runs the calibrator. It reads reports from the node's archive, at low priority."""

import dataclasses
import logging
import math
import os
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np

from soundfix.calibrate.calibrator import Calibrator
from soundfix.calibrate.pace import Pace
from soundfix.calibrate.signs import Signs
from soundfix.calibrate.tied.calibrator import SiteCalibrator
from soundfix.calibrate.unfit import describe_unfit
from soundfix.cluster.roles.absentees import Absentees, crowd
from soundfix.cluster.roles.forgetting import with_places_forgotten
from soundfix.cluster.roles.messages import Calibrate, Calibrated, Exclude, Prepare
from soundfix.cluster.roles.pool import SiteWorkers
from soundfix.cluster.roles.progress import Progress
from soundfix.cluster.roles.shortlist import Shortlist
from soundfix.cluster.roles.worker import Parent, run_child
from soundfix.model.calibration import NO_ROW, Calibration, Refusal
from soundfix.model.report import Roster
from soundfix.site.epochs.state_times import with_state_times
from soundfix.site.feed.withdrawals import before_awaited, without_withdrawn
from soundfix.store.archive import Archive, extend_roster
from soundfix.store.epochs import KEY_FRAME_EVERY, pack_calibration
from soundfix.store.fix_sets import KNOWN_SOUNDS, TIES, Register, Row
from soundfix.store.segments.reports import CHUNK_REPORTS

_NICENESS = 15
_PROGRESS_FILE = "calibrator.progress"
# State is saved until the map has gone this long without growing by this factor in one epoch. A grown map's
# epoch holds nearly all that matters, and saving for ever would wear out a small machine's flash.
_GROWING_S, _GROWTH = 120.0, 1.01
_WORTH_SAVING_S = 0.1  # of work, by the calibrator's own count
_MOST_REREAD = 3_000_000  # reports; the calibrator holds no more
_SLICE_REPORTS = 32 * CHUNK_REPORTS

_logger = logging.getLogger(__name__)


@dataclass(slots=True)
class _Work:
    """All that a calibrator's process holds between rounds."""

    roster: Roster
    shortlist: Shortlist
    calibrator: SiteCalibrator
    next_id: int
    absentees: Absentees
    newest: Calibration
    """In the site's numbers. It may not have been committed yet."""
    committed: Calibration
    ties: bytes | None = None
    test_sounds: bytes | None = None
    grew_s: float = -math.inf


class CalibratorHost:
    """Runs rounds for one term. Each calibration that it returns must be committed, or the term ends."""

    def __init__(self, prepare: Prepare) -> None:
        self._archive = Archive(Path(prepare.archive))
        self._prepare, self._workers = prepare, SiteWorkers(Roster(), prepare.processes)
        state = self._archive.state()
        settings = msgspec.msgpack.encode([state.cursor_base, state.gaps, prepare.options, prepare.exclude])
        self._progress = Progress(Path(prepare.archive).with_name(_PROGRESS_FILE), settings, SiteWorkers)
        stored = self._archive.calibration(state.stored_epoch)
        if not prepare.resumes:
            self._progress.discard()
        saved: _Work | None = self._progress.load(self._workers) if prepare.reread else None
        remaining = with_places_forgotten(stored, self._archive, prepare.exclude.withdrawals)
        if remaining is not stored:
            remaining = with_state_times(remaining, stored, state.received_s)
        if (
            saved
            and remaining is stored
            and 0 <= state.next_report_id - saved.next_id <= _MOST_REREAD
            and _is_among(stored, saved.newest, saved.committed)
        ):
            self._work, self._unsent = saved, not _is_among(stored, saved.newest)
            self._workers.roster = saved.shortlist.roster
        else:
            self._work, self._unsent = self._begin(remaining, prepare.exclude), remaining is not stored
        self._base: Calibration | None = None
        self._unfit = set[tuple[str, Refusal]]()
        self._num_packed, self._unsaved_s = 0, 0.0
        self._signs, self._pace, self._pause_s = Signs(), Pace(), 0.0

    def _begin(self, stored: Calibration, exclude: Exclude) -> _Work:
        prepare, state, roster = self._prepare, self._archive.state(), self._archive.roster()
        listed = Shortlist(roster, stored)
        self._workers.roster = listed.roster
        # A restore's floor for revisions rises faster than frames can be named, so it serves for them too.
        options = dataclasses.replace(prepare.options, frame_floor=state.revision_floor)
        calibrator = SiteCalibrator(listed.roster, listed.previous, options, self._workers)
        absentees = Absentees(exclude.absent_mask(), state.next_report_id)
        return _Work(roster, listed, calibrator, self._first_id(stored), absentees, stored, stored)

    def _first_id(self, stored: Calibration) -> int:
        """Return the first report that a calibrator reads if it begins now."""
        state = self._archive.state()
        if not self._prepare.reread:
            return state.next_report_id
        since_s, next_id = (
            state.received_s - SiteCalibrator.memory_s(stored, state.received_s),
            state.next_report_id,
        )
        first_id = min(
            self._archive.first_id_since(since_s, next_id), next_id - Calibrator.memory_reports(stored)
        )
        return max(first_id, next_id - _MOST_REREAD, 0)

    def run(self, request: Calibrate) -> Calibrated:
        """Run one round, or hand over a calibration that an earlier process did not see committed."""
        exclude = request.exclude or self._prepare.exclude
        absent = exclude.absent_mask()
        if crowd(self._work.shortlist.newcomers, absent):
            return Calibrated(None, False, 0.0, crowded=True)
        if (
            request.ties != self._work.ties
            and self._prepare.options.true_clocks
            and not self._work.newest.frames
        ):
            # A survey can locate with an array's only report, which was passed over while it had no tie.
            self._work = self._begin(self._work.newest, exclude)
        work, pause_s, is_new = self._work, 0.0, self._unsent
        if not self._unsent:
            try:
                pause_s = self._run_round(request)
            except Exception:
                self._progress.discard()  # the fault may lie in the state
                raise
            is_new = work.newest is not work.committed
        self._unsent = False
        lacking = work.absentees.are_missed(absent, work.newest, lambda: self._first_id(work.newest))
        if not is_new:
            return Calibrated(None, False, pause_s, lacking=lacking)
        base = self._base if self._num_packed % KEY_FRAME_EVERY else None
        self._base, self._num_packed = work.newest, self._num_packed + 1
        block = pack_calibration(work.newest, base)
        return Calibrated(block, base is None, pause_s, lacking=lacking)

    def _run_round(self, request: Calibrate) -> float:
        """Return how long to wait before the next."""
        work = self._work
        work.committed = work.newest
        if request.ties != work.ties:
            work.ties, ties = request.ties, self._rows(TIES, request.ties)
            work.shortlist.tied = [tie.array for tie in ties]
            work.calibrator.set_ties(ties)
            self._pace.wake()
        if request.test_sounds != work.test_sounds:
            work.test_sounds = request.test_sounds
            work.calibrator.set_test_sounds(self._rows(KNOWN_SOUNDS, request.test_sounds))
            self._pace.wake()
        work.calibrator.note_uptime(request.now_s, request.uptime_s)
        if (read_s := self._read_news(request)) < self._pace.due_s:
            return self._pause_s
        outcome = work.calibrator.run(read_s)
        self._pace.ran(read_s, outcome)
        self._pause_s = outcome.pause_s
        # A site whose arrays are all unfit has no epoch to say it in.
        for warning in describe_unfit(set(outcome.unfit) - self._unfit):
            _logger.warning("%s", warning)
        self._unfit.update(outcome.unfit)
        if outcome.calibration is not None:
            found = with_state_times(work.shortlist.for_site(outcome.calibration), work.newest, read_s)
            work.newest = dataclasses.replace(found, forgotten=work.newest.forgotten)
        if not work.newest.frames or _num_placed(work.newest) > _GROWTH * _num_placed(work.committed):
            work.grew_s = request.now_s
        self._unsaved_s += outcome.delay_s
        if request.now_s > work.grew_s + _GROWING_S:
            self._progress.discard()
        elif outcome.calibration is not None or self._unsaved_s >= _WORTH_SAVING_S:
            self._progress.save(work)
            self._unsaved_s = 0.0
        return outcome.pause_s

    def _rows(self, register: Register[Row], value: bytes | None) -> list[Row]:
        return register.rows(self._archive.settings(), register.pieces(value))

    def _read_news(self, request: Calibrate) -> float:
        """Return the time up to which it has read."""
        withdrawals, read_s = (request.exclude or self._prepare.exclude).withdrawals, request.now_s
        work, stop_id = self._work, self._archive.state().next_report_id
        roster = self._archive.roster()
        extend_roster(work.roster, roster.arrays.names, roster.kinds.names)
        work.roster.gateways.update(roster.gateways)
        for first_id in range(work.next_id, stop_id, _SLICE_REPORTS):
            stored = self._archive.reports_by_id(first_id, min(first_id + _SLICE_REPORTS, stop_id))
            settled = before_awaited(stored, withdrawals, request.awaited_since_s)
            reports = work.absentees.pass_over(without_withdrawn(settled, withdrawals))
            work.calibrator.observe(listed := work.shortlist.take(reports))
            self._pace.note(self._signs.find(listed), len(work.shortlist.roster.arrays))
            if len(settled) < len(stored):
                stop_id, read_s = first_id + len(settled), min(read_s, stored["received_s"][len(settled)])
                break
        work.next_id = stop_id
        return float(read_s)


def _is_among(stored: Calibration, *calibrations: Calibration) -> bool:
    return pack_calibration(stored, None) in [pack_calibration(each, None) for each in calibrations]


def _num_placed(calibration: Calibration) -> int:
    return int(np.count_nonzero(calibration.arrays["placement"] != NO_ROW))


def _serve(parent: Parent) -> None:
    os.nice(_NICENESS)
    host = None
    while True:
        for message in parent.receive(None):
            if isinstance(message, Prepare):
                host = CalibratorHost(message)
            else:
                assert host is not None and isinstance(message, Calibrate)
                parent.send(host.run(message))


if __name__ == "__main__":
    run_child(_serve)
