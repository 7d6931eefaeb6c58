"""What the checker remembers of each array, and what it tells the map of those that are out of use."""

import numpy as np

from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.calibrate.tracking.weather import swamped
from soundfix.calibrate.validate.grouping import MIN_GROUP_ARRAYS
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, Reason
from soundfix.model.tables import joined

_RELAPSE_REPORTS = 300  # a fault this soon after the last shows that the last answer was wrong
_MENDING_REPORTS = 100  # Most arrays that will ever be back are so by then.
_ASKEW_SIGMAS = 3.0  # of azimuth; a wild direction is that far out once in ten or twenty
_FAULTY_SHARE = 0.05  # of a region's arrays; while more are out, the region says why

_ENTRY = np.dtype(
    [
        ("fault", "i4"),  # a Reason, until the array is published again
        ("regions", "i4", 2),  # the one that it was in, and that of the nearest array that stayed in use
        ("num_failures", "i4"),  # in a row, each soon after the last
        ("failed_reports", "i8"),  # how many reports it had sent at the last
        ("examined_reports", "i8"),  # and when it was last on the bank of a conflict that proved no crack
        ("num_ridges", "i4"),  # how often a ridge has explained its misses
        ("num_strays", "i8"),  # its newest reports that no sound explains
    ]
)


class Record:
    """One entry for each array of a working map."""

    def __init__(self, working_map: WorkingMap) -> None:
        self._working_map, self._entries = working_map, np.zeros(0, _ENTRY)
        self.proven_ids = working_map.placements["id"].copy()
        """The placements that passed the last check, and so may have been published."""

    @property
    def entries(self) -> Table:
        if (num_new := len(self._working_map.arrays) - len(self._entries)) > 0:
            self._entries = joined(self._entries, np.zeros(num_new, _ENTRY))
        return self._entries

    def count_strays(self, heard: Association, trusted: Association) -> None:
        """Rain and birdsong make strays of their own, so a run of them ends there as it does at a match."""
        num_strays, array = self.entries["num_strays"], heard.reports["array"]
        excused = heard.reports[swamped(heard, self._working_map)]
        matched_id = np.full(len(num_strays), -1)
        # A mirrored district still agrees on its times, so a match must also fit in direction.
        askew = np.abs(trusted.matches["residual"][:, 1]) > _ASKEW_SIGMAS * trusted.matches["sigma"][:, 1]
        for reports in (trusted.reports[~askew], excused):
            np.maximum.at(matched_id, reports["array"], reports["id"])
        num_strays[matched_id >= 0] = 0
        num_strays += np.bincount(array[heard.reports["id"] > matched_id[array]], minlength=len(num_strays))

    def num_failures(self, arrays: Ints) -> int:
        """Return how often in a row most of these arrays have lately failed."""
        entries = self.entries[arrays]
        lately = (
            self._working_map.arrays["num_reports"][arrays] - entries["failed_reports"] < _RELAPSE_REPORTS
        )
        return int(np.median(lately * entries["num_failures"])) if len(arrays) else 0

    def is_mending(self) -> bool:
        """Return whether a group of arrays has just been taken out, and is not back."""
        sent = self._working_map.arrays["num_reports"] - self.entries["failed_reports"]
        is_out = (self.entries["fault"] != Reason.NONE) & (self.entries["num_failures"] > 0)
        return bool(is_out.sum() >= MIN_GROUP_ARRAYS and np.median(sent[is_out]) < _MENDING_REPORTS)

    def note_failure(self, arrays: Ints) -> None:
        entries = self.entries
        entries["num_failures"][arrays], entries["num_strays"][arrays] = self.num_failures(arrays) + 1, 0
        entries["failed_reports"][arrays] = self._working_map.arrays["num_reports"][arrays]

    def note_fault(self, arrays: Ints, fault: Reason) -> None:
        """Remember why some arrays are out of use. Those that were never published are no region's loss."""
        working_map, placement = self._working_map, self._working_map.arrays["placement"]
        in_use = np.append(np.isin(working_map.placements["id"], self.proven_ids), False)[placement]
        arrays = arrays[in_use[arrays]]
        in_use[arrays] = False
        beside = working_map.nearest(arrays, np.flatnonzero(in_use), 1)[:, 0] if in_use.any() else arrays
        self.entries["fault"][arrays] = fault
        self.entries["regions"][arrays] = working_map.placements["region"][
            placement[np.column_stack([arrays, beside])]
        ]

    def restate(self, usable: Mask) -> None:
        """Given the placements that may be published, give the map's arrays and regions their reasons."""
        working_map, fault = self._working_map, self.entries["fault"]
        self.proven_ids = working_map.placements["id"][usable]
        back = np.append(usable, False)[working_map.arrays["placement"]] & (
            working_map.arrays["clock"] != NO_ROW
        )
        concerned = fault != Reason.NONE
        fault[back] = Reason.NONE
        working_map.note_reasons(concerned, fault[concerned])
        count = len(working_map.regions)
        sizes = np.bincount(working_map.placements["region"][usable], minlength=count)
        if len(returned := np.flatnonzero(concerned & back)):
            self._pass_on_faults(returned, sizes == 0)
        out = self.entries[fault != Reason.NONE]
        num_out = np.bincount(out["regions"].ravel(), minlength=count) / 2
        working_map.note_faults(out["regions"], out["fault"][:, None])
        working_map.note_faults(num_out < np.maximum(MIN_GROUP_ARRAYS, _FAULTY_SHARE * sizes), Reason.NONE)

    def _pass_on_faults(self, returned: Ints, emptied: Mask) -> None:
        """An emptied region is not published, so the one in which its arrays return gives its reason."""
        working_map, regions, heirs = self._working_map, self.entries["regions"], np.arange(len(emptied))
        heirs[regions[returned, 0]] = working_map.placements["region"][
            working_map.arrays["placement"][returned]
        ]
        unspoken = (self.entries["fault"] != Reason.NONE) & emptied[regions].all(axis=1)
        regions[unspoken, 1] = heirs[regions[unspoken, 0]]
