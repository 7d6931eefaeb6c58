"""Notices one device that reports under two names, as when two routes name it differently.

Both names send the same boot, counter, time and direction, which two devices never do. Only one name may be
a witness. The other's reports count as heartbeats, until it has gone on alone.
"""

import numpy as np

from soundfix.calibrate.state.working_map import WorkingMap, grown
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, Reason
from soundfix.model.jit import compiled
from soundfix.model.report import HEARTBEAT_KIND

_SLOTS = 2**18  # a report stays for about seven minutes at Fernmoor's peak, and 15 s on the largest site
_COPIES = 3  # fewer than any array is placed on
_ALONE_REPORTS = 20  # in a row; a route that merely loses reports, or runs behind, shows a copy sooner
_MIXER = np.uint64(0x9E3779B97F4A7C15)

_SLOT = np.dtype([("digest", "i8"), ("array", "i8")])
_NAME = np.dtype([("num_copies", "i8"), ("num_alone", "i8")])


class Aliases:
    """Keeps the working map's `second_name` flags."""

    def __init__(self, working_map: WorkingMap) -> None:
        self._working_map, self._slots = working_map, np.zeros(_SLOTS, _SLOT)
        self._names = np.zeros(len(working_map.arrays), _NAME)
        self._names["num_copies"] = _COPIES * working_map.arrays["second_name"]

    def sift(self, reports: Table, tied: Ints) -> Table:
        """Return `REPORT` rows with those of second names made heartbeats, and leave such names unplaced.

        Of two names, the one that has a place is kept; or else one of those that are `tied`, or the older.
        """
        working_map = self._working_map
        working_map.know_arrays(int(reports["array"].max(initial=-1)) + 1)
        watched = working_map.arrays
        self._names = grown(self._names, len(watched))
        standing = 2 * (watched["placement"] != NO_ROW)
        standing[tied[tied < len(watched)]] += 1
        aimed = reports.compress(reports["reliability"] > 0)
        _compare(_digests(aimed), aimed["array"].astype(np.int64), standing, self._slots, self._names)
        second: Mask = self._names["num_copies"] >= _COPIES
        if len(found := np.flatnonzero(second & ~watched["second_name"])):
            working_map.unplace(
                found, float(reports["received_s"][-1]), int(reports["id"][0]), Reason.UNLINKED
            )
        working_map.note_second_names(second)
        if (copies := second[reports["array"]]).any():
            reports = reports.copy()
            reports["kind"][copies] = HEARTBEAT_KIND
        return reports


def _digests(reports: Table) -> Ints:
    digests = np.zeros(len(reports), np.uint64)
    words = (
        reports["boot"],
        reports["seq"],
        reports["array_time_s"].view(np.int64),
        *reports["doa"].view("i4").T,
    )
    for word in words:
        digests = (digests ^ word.astype(np.uint64)) * _MIXER
        digests ^= digests >> np.uint64(32)
    return digests.view(np.int64)


@compiled
def _compare(digests: Ints, arrays: Ints, standing: Ints, slots: Table, names: Table) -> None:
    for i in range(len(digests)):
        slot, array = slots[digests[i] % len(slots)], arrays[i]
        other = slot["array"]
        if slot["digest"] == digests[i] and other != array:
            kept, second = (
                (array, other) if (standing[array], -array) > (standing[other], -other) else (other, array)
            )
            names[second]["num_copies"] += 1
            names[second]["num_alone"], slot["array"] = 0, kept
        else:
            slot["digest"], slot["array"] = digests[i], array
            names[array]["num_alone"] += 1
            if names[array]["num_alone"] > _ALONE_REPORTS:
                names[array]["num_copies"] = 0
