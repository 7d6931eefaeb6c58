"""What lets `replay` take a large recording: reports and feed kept on disk, and other processes and threads.

Neither changes the output.
"""

import math
import mmap
import os
import tempfile
from collections.abc import Generator, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import IO, TypeVar

import numpy as np

from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.workers import InProcess
from soundfix.cluster.helpers import Stream
from soundfix.cluster.roles.pool import ProcessPool, SiteWorkers
from soundfix.feed.history import Batch
from soundfix.model.known_sound import KnownSound
from soundfix.model.report import REPORT
from soundfix.model.tie import Tie
from soundfix.site.recording import Recording
from soundfix.site.replay import Adopted, Inline, calibrate, replay
from soundfix.site.replaying.calibration_run import Hosting, MakePlanner
from soundfix.site.storage.memory import Shelf

_LARGE_REPORTS = 100_000  # with fewer, a second process takes as long to start as it saves
_ARRAYS_AHEAD = 200_000  # in the calibrations that wait for the core, at 0.5 kB each
_ARRAYS_A_HOST = 2000  # A site that is cut gets a process for each district, if there are cores for them.
_LINE_BYTES = 1 << 32  # more than any line has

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


class _FileShelf(Shelf):
    """A ticket is where a line starts in the file, and its length, as one number."""

    def __init__(self, file: IO[bytes]) -> None:
        self._file = file

    def put(self, line: bytes) -> int:
        return self._file.seek(0, os.SEEK_END) * _LINE_BYTES + self._file.write(line)

    def get(self, ticket: int) -> bytes:
        start, length = divmod(ticket, _LINE_BYTES)
        self._file.seek(start)
        return self._file.read(length)


def is_worth_sharing(recording: Recording) -> bool:
    """Whether more processes would replay it sooner on this machine."""
    return len(recording.reports) >= _LARGE_REPORTS and len(os.sched_getaffinity(0)) > 1


def replay_alone(
    spool: Spool,
    ties: Sequence[Tie],
    options: CalibratorOptions,
    executor: Inline,
    test_sounds: Sequence[KnownSound] = (),
    make_planner: MakePlanner | None = None,
) -> Generator[Batch | Adopted, None, None]:
    """Yield what `replay` does, on this thread alone."""
    rounds = calibrate(spool.recording, ties, options, InProcess(), test_sounds, make_planner)
    with tempfile.TemporaryFile() as feed:
        yield from spool.paged_out(
            replay(spool.recording, rounds, executor, InProcess(), map, _FileShelf(feed), ties)
        )


def replay_shared(
    spool: Spool,
    ties: Sequence[Tie],
    options: CalibratorOptions,
    executor: Inline,
    num_workers: int | None,
    test_sounds: Sequence[KnownSound] = (),
    make_planner: MakePlanner | None = None,
) -> Generator[Batch | Adopted, None, None]:
    """Yield what `replay` does, while another process works on the calibrator's next rounds."""
    roster = spool.rest.roster
    ahead = _ARRAYS_AHEAD // len(roster.arrays)
    with (
        closing(
            Stream(
                ahead, _rounds, spool.path, spool.rest, ties, options, num_workers, test_sounds, make_planner
            )
        ) as rounds,
        closing(SiteWorkers(roster, num_workers)) as workers,
        ThreadPoolExecutor(num_workers) as threads,
        tempfile.TemporaryFile() as feed,
    ):
        outputs = replay(spool.recording, rounds, executor, workers, threads.map, _FileShelf(feed), ties)
        yield from spool.paged_out(outputs)


def _rounds(
    path: Path,
    rest: Recording,
    ties: Sequence[Tie],
    options: CalibratorOptions,
    num_workers: int | None,
    test_sounds: Sequence[KnownSound],
    make_planner: MakePlanner | None,
) -> Iterator[Adopted]:
    spool = Spool(path, rest)
    worth = math.ceil(len(rest.roster.arrays) / _ARRAYS_A_HOST)
    num_hosts = num_workers or min(worth, len(os.sched_getaffinity(0)))
    with (
        closing(SiteWorkers(rest.roster, num_workers)) as workers,
        closing(ProcessPool(num_hosts, math.inf)) as hosts,
    ):
        hosting = Hosting(hosts, num_hosts, partial(mapped_recording, path, rest))
        rounds = calibrate(spool.recording, ties, options, workers, test_sounds, make_planner, hosting)
        yield from spool.paged_out(rounds)


def mapped_recording(path: Path, rest: Recording) -> Recording:
    """Return a spool's recording. The file stays mapped for as long as its reports are held."""
    return Spool(path, rest).recording
