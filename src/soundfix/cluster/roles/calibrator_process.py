"""The child process that calibrates an uncut site. It reads the node's archive, at low priority."""

from pathlib import Path

import msgspec
import numpy as np

from soundfix.calibrate.calibrator import Round
from soundfix.cluster.roles.calibration.child import run_host
from soundfix.cluster.roles.calibration.rounds import Rounds, Work, read_roster
from soundfix.cluster.roles.messages import Calibrate, Calibrated, Exclude, Prepare
from soundfix.cluster.roles.pool import SiteWorkers
from soundfix.cluster.roles.progress import Progress
from soundfix.districts.assignment import Assignment, assign
from soundfix.districts.district import MOST_REREAD
from soundfix.districts.plan import WHOLE_SITE
from soundfix.districts.version import Version
from soundfix.model.calibration import NO_ROW, Calibration
from soundfix.model.report import Roster
from soundfix.store.archive.reader import Archive
from soundfix.store.schema.epochs import KEY_FRAME_EVERY, pack_calibration

_PROGRESS_FILE = "calibrator.progress"
# State is saved until the map has gone this long without growing by this factor in one epoch. A grown map's
# epoch holds nearly all that matters, and saving for ever would wear out a small machine's flash.
_GROWING_S, _GROWTH = 120.0, 1.01
_WORTH_SAVING_S = 0.1  # of work, by the calibrator's own count
_STOPPED_PAUSE_S = 15.0  # A calibrator that is too large only waits to be ended.


class CalibratorHost(Rounds):
    """The rounds of district 0, each of whose calibrations is an epoch as it stands."""

    def __init__(self, prepare: Prepare) -> None:
        self._pool = SiteWorkers(Roster(), prepare.processes)
        super().__init__(prepare, Archive(Path(prepare.archive)), self._pool)
        state = self._archive.state()
        settings = msgspec.msgpack.encode([state.cursor_base, state.gaps, prepare.options, prepare.exclude])
        self._progress = Progress(Path(prepare.archive).with_name(_PROGRESS_FILE), settings, SiteWorkers)
        stored = self._archive.calibration(state.stored_epoch)
        if not prepare.resumes:
            self._progress.discard()
        saved: Work | None = self._progress.load(self._pool) if prepare.reread else None
        remaining = self._with_places_forgotten(stored)
        if (
            saved
            and remaining is stored
            and 0 <= state.next_report_id - saved.next_id <= MOST_REREAD
            and _is_among(stored, saved.newest, saved.committed)
        ):
            self._work, self._unsent = saved, not _is_among(stored, saved.newest)
            self._pool.roster = saved.district.roster
            saved.district.pace.wake()
        else:
            self._begin(Roster(), assign(WHOLE_SITE, 0)[0], Version(0), remaining, prepare.exclude)
            self._unsent = remaining is not stored
        self._base: Calibration | None = None
        self._num_packed, self._unsaved_s = 0, 0.0

    def _begin(
        self, roster: Roster, assignment: Assignment, last: Version, start: Calibration, exclude: Exclude
    ) -> None:
        read_roster(roster, self._archive)
        super()._begin(roster, assignment, last, start, exclude)
        self._pool.roster = self._work.district.roster

    def run(self, request: Calibrate) -> Calibrated:
        if self._is_too_large():
            return Calibrated(None, False, _STOPPED_PAUSE_S, outgrown=True)
        try:
            result = super().run(request)
        except Exception:
            self._progress.discard()  # the fault may lie in the state
            raise
        result.outgrown = self._is_outgrown()
        return result

    def _is_outgrown(self) -> bool:
        return len(self._work.district.roster.arrays) > self._prepare.districts.most_uncut

    def _is_too_large(self) -> bool:
        """A site that is mostly mapped keeps its calibrator until the districts take over."""
        return self._is_outgrown() and 2 * _num_placed(self._work.newest) < len(
            self._work.district.roster.arrays
        )

    def _pack(self) -> tuple[bytes, bool]:
        base = self._base if self._num_packed % KEY_FRAME_EVERY else None
        self._base, self._num_packed = self._work.newest, self._num_packed + 1
        return pack_calibration(self._base, base), base is None

    def _note_round(self, done: Round, now_s: float) -> None:
        work = self._work
        if not work.newest.frames or _num_placed(work.newest) > _GROWTH * _num_placed(work.committed):
            work.grew_s = now_s
        self._unsaved_s += done.delay_s
        if now_s > work.grew_s + _GROWING_S or self._is_outgrown():
            self._progress.discard()
        elif done.calibration is not None or self._unsaved_s >= _WORTH_SAVING_S:
            self._progress.save(work)
            self._unsaved_s = 0.0


def _is_among(stored: Calibration, *calibrations: Calibration) -> bool:
    return pack_calibration(stored, None) in [pack_calibration(each, None) for each in calibrations]


def _num_placed(calibration: Calibration) -> int:
    return int(np.count_nonzero(calibration.arrays["placement"] != NO_ROW))


if __name__ == "__main__":
    run_host(lambda prepare, _: CalibratorHost(prepare))
