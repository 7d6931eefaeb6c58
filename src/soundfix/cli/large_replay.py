"""What `replay` adds for a large site: reports kept on disk, and the calibrator in a process of its own.

Neither changes the output.
"""

import mmap
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager
from dataclasses import replace
from pathlib import Path
from typing import TypeVar

import numpy as np

from soundfix.calibrate.options import CalibratorOptions
from soundfix.cluster.helpers import Stream
from soundfix.cluster.roles.pool import SiteWorkers
from soundfix.model.report import REPORT
from soundfix.model.tie import Tie
from soundfix.site.recording import Recording
from soundfix.site.replay import Adopted, calibrate

_ROUNDS_AHEAD = 8  # each holds a calibration, which is 10 MB on the largest site

_Item = TypeVar("_Item")


class Spool:
    """A recording whose reports are mapped from a file."""

    def __init__(self, path: Path, rest: Recording) -> None:
        self.path, self.rest = path, rest
        with path.open("rb") as file:
            # A read-only array would have every kernel compiled a second time.
            self._map = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY)
        self.recording = replace(rest, reports=np.frombuffer(self._map, REPORT))

    def paged_out(self, items: Iterator[_Item]) -> Iterator[_Item]:
        """Yield the items, and after each give back the memory of the reports that were read for it."""
        for item in items:
            self._map.madvise(mmap.MADV_DONTNEED)
            yield item


@contextmanager
def spooled(recording: Recording) -> Iterator[Spool]:
    """Copy the reports to a temporary file, and hold no other copy."""
    with tempfile.NamedTemporaryFile(prefix="soundfix-replay-") as file:
        file.write(recording.reports.view(np.uint8).data)
        file.flush()
        recording = replace(recording, reports=np.zeros(0, REPORT))
        yield Spool(Path(file.name), recording)


def calibrate_elsewhere(
    spool: Spool, ties: Sequence[Tie], options: CalibratorOptions, num_workers: int | None
) -> Stream[Adopted]:
    """Yield what `calibrate` does, from a process that works on the next rounds meanwhile."""
    return Stream(_ROUNDS_AHEAD, _rounds, spool.path, spool.rest, ties, options, num_workers)


def _rounds(
    path: Path, rest: Recording, ties: Sequence[Tie], options: CalibratorOptions, num_workers: int | None
) -> Iterator[Adopted]:
    spool = Spool(path, rest)
    with closing(SiteWorkers(rest.roster, num_workers)) as workers:
        yield from spool.paged_out(calibrate(spool.recording, ties, options, workers))
