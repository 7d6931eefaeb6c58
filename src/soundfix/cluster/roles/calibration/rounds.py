"""One district's rounds over a node's archive. The calibrator of an uncut site is that of district 0."""

import dataclasses
import logging
import math
import threading
from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial

from soundfix.calibrate.calibrator import Round
from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.unfit import describe_unfit
from soundfix.calibrate.workers import Workers
from soundfix.cluster.roles.absentees import Absentees, crowd
from soundfix.cluster.roles.forgetting import with_places_forgotten
from soundfix.cluster.roles.messages import Calibrate, Calibrated, Exclude, Prepare
from soundfix.districts.assignment import Assignment
from soundfix.districts.district import District
from soundfix.districts.version import Version
from soundfix.model.arrays import Ints, Table
from soundfix.model.calibration import Calibration, Refusal
from soundfix.model.numbering import Numbering, arrays_named
from soundfix.model.report import Roster
from soundfix.model.tie import Tie
from soundfix.site.epochs.state_times import with_state_times
from soundfix.site.feed.withdrawals import before_awaited, without_withdrawn
from soundfix.store.archive.reader import Archive, extend_roster
from soundfix.store.ledger.fix_sets import KNOWN_SOUNDS, TIES, Register, Row
from soundfix.store.segments.reports import CHUNK_REPORTS

_SLICE_REPORTS = 32 * CHUNK_REPORTS
_MOST_SLICES_AT_ONCE = 16  # A district that has all the traffic of a large site then reads 180 MB at a time.

_logger = logging.getLogger(__name__)
_extending = threading.Lock()


@dataclass(slots=True)
class Work:
    """All that a calibrator holds between rounds."""

    roster: Roster
    """The site's."""
    district: District
    next_id: int
    absentees: Absentees
    newest: Calibration
    """In the site's numbers. It may not have been committed yet."""
    committed: Calibration
    ties: bytes | None = None
    test_sounds: bytes | None = None
    grew_s: float = -math.inf


class Rounds:
    """Runs rounds for one term. Each block that it returns must be committed, or the term ends."""

    _work: Work

    def __init__(self, prepare: Prepare, archive: Archive, workers: Workers) -> None:
        self._prepare, self._archive, self._workers = prepare, archive, workers
        self._afresh, self._unsent = prepare.afresh, False
        """Whether it has something to commit before it runs a round."""
        self._unfit = set[tuple[str, Refusal]]()
        self._pause_s = 0.0

    def _pack(self) -> tuple[bytes, bool]:
        """Return the block of the newest calibration, and whether it is a key frame."""
        raise NotImplementedError

    def _note_round(self, done: Round, now_s: float) -> None:
        """Take note of a round that has ended."""

    def _with_places_forgotten(self, stored: Calibration) -> Calibration:
        remaining = with_places_forgotten(stored, self._archive, self._prepare.exclude.withdrawals)
        if remaining is stored:
            return stored
        return with_state_times(remaining, stored, self._archive.state().received_s)

    def _begin(
        self, roster: Roster, assignment: Assignment, last: Version, start: Calibration, exclude: Exclude
    ) -> None:
        """Start a calibrator from a calibration in the site's numbers. Its versions will follow `last`."""
        arrays = arrays_named(start)
        version = dataclasses.replace(last, arrays=arrays, calibration=Numbering(arrays).narrow(start))
        options = after_restores(self._prepare.options, self._archive)
        district = District(
            roster, assignment, version, options, self._workers, lists_all=False, afresh=self._afresh
        )
        absentees = Absentees(exclude.absent_mask(), self._archive.state().next_report_id)
        self._work = Work(roster, district, 0, absentees, start, start)
        self._work.next_id = self._first_id()

    def _read_arrays(self) -> Ints | None:
        """Return the arrays that it reads, or None for all."""
        district = self._work.district
        return None if district.assignment.is_whole_site else district.read_arrays

    def _first_id(self) -> int:
        """Return the first report that a calibrator reads if it begins now."""
        received_s, next_id = (state := self._archive.state()).received_s, state.next_report_id
        since = partial(self._archive.first_id_since, stop_id=next_id)
        return self._work.district.first_id(received_s, next_id, since) if self._prepare.reread else next_id

    def run(self, request: Calibrate) -> Calibrated:
        """Run one round, or hand over a calibration that must be committed first."""
        exclude, work = request.exclude or self._prepare.exclude, self._work
        absent = exclude.absent_mask()
        if crowd(work.district.shortlist.newcomers, absent):
            return Calibrated(None, False, 0.0, crowded=True)
        if request.ties != work.ties and self._prepare.options.true_clocks and not work.newest.frames:
            # A survey can locate with an array's only report, which was passed over while it had no tie.
            self._begin(work.roster, work.district.assignment, work.district.version, work.newest, exclude)
        work, pause_s, is_new = self._work, 0.0, self._unsent
        if not self._unsent:
            before, pause_s = work.district.version, self._run_round(request)
            is_new = work.district.version is not before
        self._unsent = False
        lacking = work.absentees.are_missed(absent, work.newest, self._first_id)
        block, key_frame = self._pack() if is_new else (None, False)
        frames = [frame.name for frame in work.newest.frames]
        return Calibrated(block, key_frame, pause_s, lacking=lacking, frames=frames)

    def _read_fixes(self, request: Calibrate) -> None:
        """Give the calibrator the ties and the test sounds, if they have changed."""
        work = self._work
        if request.ties != work.ties:
            work.ties = request.ties
            work.district.set_ties(self._read_ties(request.ties))
        if request.test_sounds != work.test_sounds:
            work.test_sounds = request.test_sounds
            work.district.set_test_sounds(fixes_named(self._archive, KNOWN_SOUNDS, request.test_sounds))

    def _read_ties(self, value: bytes | None) -> list[Tie]:
        """Return at least those of a setting's ties that its district needs."""
        return fixes_named(self._archive, TIES, value)

    def _run_round(self, request: Calibrate) -> float:
        """Return how long to wait before the next."""
        work = self._work
        work.committed = work.newest
        self._read_fixes(request)
        work.district.calibrator.note_uptime(request.now_s, request.uptime_s)
        if (read_s := self._read_news(request)) < work.district.pace.due_s or self._is_too_large():
            return self._pause_s
        done, _ = work.district.run(read_s)
        self._pause_s = done.pause_s
        # A site whose arrays are all unfit has no epoch to say it in.
        for warning in describe_unfit(set(done.unfit) - self._unfit):
            _logger.warning("%s", warning)
        self._unfit.update(done.unfit)
        if done.calibration is not None:
            found = with_state_times(work.district.shortlist.for_site(done.calibration), work.newest, read_s)
            work.newest = dataclasses.replace(found, forgotten=work.newest.forgotten)
            self._afresh = False
        self._note_round(done, request.now_s)
        return done.pause_s

    def _is_too_large(self) -> bool:
        """Return whether it has found more arrays than it should try to map."""
        return False

    def _read_news(self, request: Calibrate) -> float:
        """Return the time up to which it has read."""
        withdrawals, work = (request.exclude or self._prepare.exclude).withdrawals, self._work
        for stored, stop_id in read_slices(self._archive, work.roster, self._read_arrays(), work.next_id):
            settled = before_awaited(stored, withdrawals, request.awaited_since_s)
            work.district.observe(work.absentees.pass_over(without_withdrawn(settled, withdrawals)))
            if len(settled) < len(stored):
                work.next_id = int(stored["id"][len(settled)])
                return min(request.now_s, float(stored["received_s"][len(settled)]))
            work.next_id = stop_id
            if self._is_too_large():
                break
        return request.now_s


def read_slices(
    archive: Archive, roster: Roster, arrays: Ints | None, first_id: int, end_id: int | None = None
) -> Iterator[tuple[Table, int]]:
    """Yield the reports of some arrays, or of all, from an id on; each slice with the id that it stops at.

    The roster is given any names that they need.
    """
    end_id = archive.outline().next_report_id if end_id is None else end_id
    sparseness = 1 if arrays is None else len(roster.arrays) // max(len(arrays), 1) or 1
    size = _SLICE_REPORTS * min(sparseness, _MOST_SLICES_AT_ONCE)
    for start_id in range(first_id, end_id, size):
        ids = start_id, min(start_id + size, end_id)
        reports = archive.reports_by_id(*ids) if arrays is None else archive.reports_of(arrays, *ids)
        if (reports["array"] >= len(roster.arrays)).any() or (reports["kind"] >= len(roster.kinds)).any():
            read_roster(roster, archive)
        yield reports, ids[1]


def read_roster(roster: Roster, archive: Archive) -> None:
    """Bring a roster up to date with an archive's. Threads may share it."""
    with _extending:
        stored = archive.roster()
        extend_roster(roster, stored.arrays.names[len(roster.arrays) :], stored.kinds.names)
        roster.gateways.update(stored.gateways)


def fixes_named(archive: Archive, register: Register[Row], value: bytes | None) -> list[Row]:
    """Return the ties or the test sounds that a setting's value names."""
    return register.rows(archive.settings(), register.pieces(value))


def after_restores(options: CalibratorOptions, archive: Archive) -> CalibratorOptions:
    """A restore's floor for revisions rises faster than frames can be named, so it serves for them too."""
    return dataclasses.replace(options, frame_floor=archive.state().revision_floor)
