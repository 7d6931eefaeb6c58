"""Each array's newest reports, packed small, and the linker's picks of them on one clock.

The limit is for each array, so a quiet tract keeps a long time and a busy one cannot crowd it out.
"""

import numpy as np
from scipy import ndimage

from soundfix.calibrate.link.jobs import MapJobs, run_jobs
from soundfix.calibrate.link.streams import MIN_REPORTS, PICK, Picks, make_streams, starts_of
from soundfix.model.arrays import Ints, Table
from soundfix.model.report import REPORT

_KEPT_REPORTS = 192  # Where arrays hear only a short way, fewer leave a site with no hints in pieces.
_MOST_IN_FULL = 100_000  # A site with more arrays keeps half as many of each, which is enough with hints.
_ARRAYS_A_JOB = 500  # about a quarter of a second of work

_KEPT = np.dtype(
    [
        ("array_time_s", "f8"),
        ("received_s", "f8"),
        ("doa", "f2", 3),
        ("level_db", "f2"),
        ("duration_s", "f2"),
        ("kind", "u1"),
        ("boot", "u1"),  # its lowest byte, which tells one boot from the next
    ]
)
_FIELDS = _KEPT.names or ()
_LONGEST_S = 60_000.0  # Half precision holds no longer a duration.


class RecentReports:
    """A ring of reports for each array. Those without a direction are left out."""

    def __init__(self) -> None:
        self._rings = np.zeros((0, _KEPT_REPORTS), _KEPT)
        self.counts: Ints = np.zeros(0, np.int64)
        """By array: how many it has been given. Setting one to 0 empties that ring."""

    @property
    def _size(self) -> int:
        return int(self._rings.shape[1])

    def grow(self, num_arrays: int) -> None:
        """Make room for a roster of this length."""
        if num_arrays > _MOST_IN_FULL >= len(self.counts):
            newest = (self.counts[:, None] - np.arange(1, _KEPT_REPORTS // 2 + 1)) % _KEPT_REPORTS
            in_order = np.take_along_axis(newest, np.argsort(newest % (_KEPT_REPORTS // 2)), axis=1)
            self._rings = np.take_along_axis(self._rings, in_order, axis=1).copy()
        if num_arrays > len(self.counts):
            self._rings.resize((num_arrays, self._size), refcheck=False)
            self.counts = np.pad(self.counts, (0, num_arrays - len(self.counts)))

    def add(self, reports: Table) -> None:
        """Take `REPORT` rows."""
        kept = np.zeros(len(reports), _KEPT)
        for name in _FIELDS:
            kept[name] = reports[name].clip(max=_LONGEST_S) if name == "duration_s" else reports[name]
        rows = np.flatnonzero(reports["reliability"] > 0)
        rows = rows[np.argsort(reports["array"][rows].astype(np.int64) * len(reports) + rows)]
        array = reports["array"][rows]
        slot = (self.counts[array] + np.arange(len(rows)) - np.searchsorted(array, array)) % self._size
        self._rings.put(array * self._size + slot, kept.take(rows))
        np.add.at(self.counts, array, 1)

    def picks(self, map_jobs: MapJobs) -> tuple[Ints, Picks]:
        """Return the arrays that have enough reports, and a run for each, timed by the service's clock."""
        ready = np.flatnonzero(self.counts >= MIN_REPORTS)
        blocks = np.split(ready, range(_ARRAYS_A_JOB, len(ready), _ARRAYS_A_JOB))
        rows = np.empty(self.counts[ready].clip(max=self._size).sum(), PICK)
        lengths, filled = np.zeros(len(self.counts), np.int64), 0
        jobs = ((self._rings.take(block, axis=0), self.counts[block]) for block in blocks)
        for block, (members, picks) in zip(blocks, run_jobs(map_jobs, _pick_block, jobs), strict=True):
            lengths[block[members]] = np.diff(picks.starts)
            rows[filled : filled + len(picks.rows)] = picks.rows
            filled += len(picks.rows)
        return np.flatnonzero(lengths), Picks(rows[:filled], starts_of(lengths[lengths > 0]))


def _pick_block(job: tuple[Table, Ints]) -> tuple[Ints, Picks]:
    """Return which of some rings make a stream, and their picks."""
    rings, counts = job
    size = rings.shape[1]
    member, age = np.nonzero(np.arange(size, 0, -1) <= counts[:, None])
    kept = rings.take(member * size + (counts[member] + age) % size)
    reports = np.zeros(len(kept), REPORT)
    for name in _FIELDS:
        reports[name] = kept[name]
    reports["array"], reports["reliability"] = member, 1.0
    streams, picks = make_streams(reports, map)
    if len(streams):
        least_s = ndimage.minimum(kept["received_s"] - kept["array_time_s"], member, streams["array"])
        picks.rows["time_s"] += np.median(streams["origin_array_time_s"] + least_s)
    return streams["array"].astype(np.int64), picks
