"""The child process that runs the calibrator. It reads reports from the node's archive, at low priority."""

import os
from pathlib import Path

from soundfix.calibrate.calibrator import Calibrator
from soundfix.calibrate.surveyed.calibrator import calibrator_for
from soundfix.cluster.roles.messages import Calibrate, Calibrated, Prepare
from soundfix.cluster.roles.pool import SiteWorkers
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
        workers = SiteWorkers(self._roster, prepare.processes)
        previous = self._archive.calibration(state.stored_epoch)
        self._calibrator = calibrator_for(self._roster, previous, prepare.options, workers)
        self._next_id = state.next_report_id
        if prepare.reread:
            self._next_id = self._archive.first_id_since(
                state.received_s - Calibrator.MEMORY_S, self._next_id
            )
        self._withdrawals = prepare.withdrawals
        self._ties: bytes | None = None
        self._base: Calibration | None = None
        self._num_packed = 0

    def run(self, request: Calibrate) -> Calibrated:
        """Run one round."""
        self._read_news()
        if request.ties != self._ties:
            self._ties = request.ties
            self._calibrator.set_ties(read_ties(request.ties))
        outcome = self._calibrator.run(request.now_s)
        if outcome.calibration is None:
            return Calibrated(None, False, outcome.pause_s)
        base = self._base if self._num_packed % KEY_FRAME_EVERY else None
        self._base, self._num_packed = outcome.calibration, self._num_packed + 1
        return Calibrated(pack_calibration(outcome.calibration, base), base is None, outcome.pause_s)

    def _read_news(self) -> None:
        stop_id = self._archive.state().next_report_id
        roster = self._archive.roster()
        extend_roster(self._roster, roster.arrays.names, roster.kinds.names)
        for first_id in range(self._next_id, stop_id, _SLICE_REPORTS):
            reports = self._archive.reports_by_id(first_id, min(first_id + _SLICE_REPORTS, stop_id))
            self._calibrator.observe(without_withdrawn(reports, self._withdrawals))
        self._next_id = stop_id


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
