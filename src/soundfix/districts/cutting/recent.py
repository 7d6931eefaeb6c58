"""Each array's newest reports, packed small, and the linker's picks of them on one clock.

The limit is for each array, so a quiet tract keeps a long time and a busy one cannot crowd it out.
"""

import numpy as np
from scipy import ndimage

from soundfix.calibrate.link.streams import MIN_REPORTS, PICK, Picks, make_streams, starts_of
from soundfix.model.arrays import Ints, Table
from soundfix.model.report import REPORT
from soundfix.model.tables import ranks

KEPT_REPORTS = 192
"""Where arrays hear only a short way, fewer leave a site with no hints in pieces."""
_ARRAYS_AT_ONCE = 500  # Their reports stay in the processor's cache.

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
    """A ring of reports for each of some arrays, which are numbered from 0."""

    def __init__(self, num_arrays: int) -> None:
        self._rings = np.zeros((num_arrays, KEPT_REPORTS), _KEPT)
        self._counts: Ints = np.zeros(num_arrays, np.int64)

    def add(self, arrays: Ints, reports: Table) -> None:
        """Take `REPORT` rows that have directions, and the number here of each one's array."""
        kept = np.zeros(len(reports), _KEPT)
        for name in _FIELDS:
            kept[name] = reports[name].clip(max=_LONGEST_S) if name == "duration_s" else reports[name]
        self._rings.put(arrays * KEPT_REPORTS + (self._counts[arrays] + ranks(arrays)) % KEPT_REPORTS, kept)
        self._counts += np.bincount(arrays, minlength=len(self._counts))

    def picks(self) -> tuple[Ints, Picks]:
        """Return the arrays that have enough reports, and a run for each, timed by the service's clock."""
        ready = np.flatnonzero(self._counts >= MIN_REPORTS)
        blocks = np.split(ready, range(_ARRAYS_AT_ONCE, len(ready), _ARRAYS_AT_ONCE))
        rows = np.empty(self._counts[ready].clip(max=KEPT_REPORTS).sum(), PICK)
        lengths, filled = np.zeros(len(self._counts), np.int64), 0
        for block in blocks:
            members, picks = _pick_block(self._rings.take(block, axis=0), self._counts[block])
            lengths[block[members]] = np.diff(picks.starts)
            rows[filled : filled + len(picks.rows)] = picks.rows
            filled += len(picks.rows)
        return np.flatnonzero(lengths), Picks(rows[:filled], starts_of(lengths[lengths > 0]))


def _pick_block(rings: Table, counts: Ints) -> tuple[Ints, Picks]:
    """Return which of some rings make a stream, and their picks."""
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
