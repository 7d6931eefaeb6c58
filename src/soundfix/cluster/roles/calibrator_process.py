"""The child process that runs the calibrator. It reads reports from the node's archive, at low priority."""

import os
from pathlib import Path

import numpy as np

from soundfix.calibrate.calibrator import Calibrator
from soundfix.calibrate.surveyed.calibrator import calibrator_for
from soundfix.cluster.roles.messages import Calibrate, Calibrated, Prepare
from soundfix.cluster.roles.pool import SiteWorkers
from soundfix.cluster.roles.shortlist import Shortlist
from soundfix.cluster.roles.worker import Parent, run_child
from soundfix.model.calibration import Calibration
from soundfix.site.withdrawals import without_withdrawn
from soundfix.store.archive import CHUNK_REPORTS, Archive, extend_roster
from soundfix.store.epochs import KEY_FRAME_EVERY, pack_calibration
from soundfix.store.settings import read_ties

_NICENESS = 15
_SLICE_REPORTS = 32 * CHUNK_REPORTS


class CalibratorHost:
    """Runs rounds for one term. Each calibration that it returns must be committed, or the term ends."""

    def __init__(self, prepare: Prepare) -> None:
        self._archive = Archive(Path(prepare.archive))
        state = self._archive.state()
        self._roster = self._archive.roster()
        self._shortlist = listed = Shortlist(self._roster, self._archive.calibration(state.stored_epoch))
        workers = SiteWorkers(listed.roster, prepare.processes)
        self._calibrator = calibrator_for(listed.roster, listed.previous, prepare.options, workers)
        self._next_id = state.next_report_id
        if prepare.reread:
            self._next_id = self._archive.first_id_since(
                state.received_s - Calibrator.MEMORY_S, self._next_id
            )
        self._withdrawals = prepare.exclude.withdrawals
        self._absent = np.flatnonzero(prepare.exclude.absent_mask())
        """Until the first round is over. A later report brings its array back."""
        self._ties: bytes | None = None
        self._base: Calibration | None = None
        self._num_packed = 0

    def run(self, request: Calibrate) -> Calibrated:
        """Run one round."""
        if request.ties != self._ties:
            self._ties, ties = request.ties, read_ties(request.ties)
            self._shortlist.tied = [tie.array for tie in ties]
            self._calibrator.set_ties(ties)
        self._read_news()
        outcome = self._calibrator.run(request.now_s)
        if outcome.calibration is None:
            return Calibrated(None, False, outcome.pause_s)
        base = self._base if self._num_packed % KEY_FRAME_EVERY else None
        self._base, self._num_packed = self._shortlist.for_site(outcome.calibration), self._num_packed + 1
        return Calibrated(pack_calibration(self._base, base), base is None, outcome.pause_s)

    def _read_news(self) -> None:
        stop_id = self._archive.state().next_report_id
        roster = self._archive.roster()
        extend_roster(self._roster, roster.arrays.names, roster.kinds.names)
        for first_id in range(self._next_id, stop_id, _SLICE_REPORTS):
            reports = self._archive.reports_by_id(first_id, min(first_id + _SLICE_REPORTS, stop_id))
            reports = without_withdrawn(reports, self._withdrawals)
            reports = reports.compress(~np.isin(reports["array"], self._absent))
            self._calibrator.observe(self._shortlist.take(reports))
        self._next_id, self._absent = stop_id, self._absent[:0]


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
