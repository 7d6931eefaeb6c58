"""Changes to a working map's placements. A *placement* is where an array stands and how it faces."""

import numpy as np
from numpy.typing import ArrayLike

from soundfix.calibrate.clocks.receipts.one_report_clocks import cover_one_report
from soundfix.calibrate.state.working_map.clocks import ClockSegments
from soundfix.calibrate.state.working_map.tables import (
    CLOCK_MEMORY_S,
    Rows,
    site_time_s,
    write_estimates,
)
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.calibration import (
    NO_ROW,
    Handling,
    Reason,
    Refusal,
)
from soundfix.model.report import REPORT
from soundfix.model.sensing import judge_sensing
from soundfix.model.tables import joined, renumbering


class Placements(ClockSegments):
    """The layer of a working map that keeps its `placements`."""

    def place(self, placements: Table) -> None:
        """Make `PLACED` rows their arrays' present placements, as yet without clocks.

        A `from_s` is that of the first sound heard there, or -inf for as early as the array's past allows.
        """
        placements["id"], arrays = self._new_ids(len(placements)), placements["array"]
        placements["awaits_pass"] = placements["provisional"] = True
        old, dated = self.arrays["placement"][arrays], placements["from_s"] > -np.inf
        self.placements["until_s"][old[old != NO_ROW]] = placements["from_s"][old != NO_ROW]
        self.gaps.doubt(arrays[dated], placements["from_s"][dated])
        self.gaps.open(arrays[old != NO_ROW])
        heard_s = np.where(dated, placements["from_s"], self.arrays["last_received_s"][arrays])
        free_s = self.gaps.newest_since_s()
        np.maximum.at(free_s, self.placements["array"], self.placements["until_s"])
        placements["from_s"] = np.maximum(placements["from_s"], free_s[arrays])
        self.gaps.close(arrays, heard_s, self.changes.table)
        self.arrays["placement"][placements["array"]] = len(self.placements) + np.arange(len(placements))
        self.arrays["clock"][placements["array"]] = NO_ROW
        self.placements = joined(self.placements, placements)
        self.note_sensing(placements["array"])

    def show(self, rows: Ints, shown: Mask, refusals: Ints) -> None:
        """Note what `state.gate` has decided of some placements."""
        self.placements["shown"][rows], arrays = shown, self.placements["array"][rows]
        present = self.arrays["placement"][arrays] == rows
        self.arrays["refusal"][arrays[present]] = np.where(shown, Refusal.NONE, refusals)[present]

    def confirm(self, rows: Rows, borne_out: Mask | bool) -> None:
        """Confirm those of some placements that `state.gate` has found borne out."""
        self.placements["provisional"][rows] &= np.logical_not(borne_out)

    def unconfirm(self, row: int) -> None:
        """Make a placement provisional again."""
        self.placements["provisional"][row] = True

    def withhold(self, rows: Rows, withheld: Mask | bool) -> None:
        """Say which of some placements stay unpublished, since a larger frame locates their sounds."""
        self.placements["withheld"][rows] = withheld

    def disinherit(self, rows: Rows) -> None:
        """Stop using, as priors, what was known of these placements before a restart."""
        self.placements["inherited"][rows] = False

    def note_handling(self, rows: Rows, handling: Ints | Handling) -> None:
        """Say what is known to have been done to these placements' arrays when they rebooted."""
        self.placements["handling"][rows] = handling

    def note_unproven(self, rows: Rows, unproven: Mask | bool) -> None:
        """Say which of these placements' arrays may have been carried off when they rebooted."""
        self.placements["unproven"][rows] = unproven

    def move_receipt_clock(self, array: int) -> None:
        """Have an array's receipt clock belong to its present placement."""
        self.clocks["placement"][self.receipt_clocks() & (self.clocks["array"] == array)] = self.arrays[
            "placement"
        ][array]

    def restate_placements(self, rows: Rows, **estimates: ArrayLike) -> None:
        """Write new estimates of some placements, by the names of their fields."""
        write_estimates(self.placements, rows, estimates)

    def note_sensing(self, arrays: Ints) -> None:
        """Give these arrays' present placements what the arrays have been seen to measure."""
        arrays = arrays[self.arrays["placement"][arrays] != NO_ROW]
        rows, sensing = self.arrays["placement"][arrays], self.placements["sensing"]
        sensing[rows] = judge_sensing(self.arrays["sides"][arrays], sensing[rows])

    def unplace(self, arrays: Ints, until_s: float, since_id: int, reason: Reason) -> None:
        """End these arrays' placements and clocks. New ones are sought by their reports from this id on."""
        watched, none = self.arrays, np.zeros(0, REPORT)
        self.withdraw_clocks(arrays[watched["clock"][arrays] != NO_ROW], until_s, since_id, none, reason)
        self.gaps.doubt(arrays, until_s)
        self.vacate(arrays, reason)
        self.begin_again(arrays, since_id, none)

    def vacate(self, arrays: Ints, reason: Reason = Reason.UNLINKED) -> None:
        """End the placements of some arrays that lack clocks, each where its last clock ends."""
        self.void_clocks(np.flatnonzero(self.receipt_clocks() & np.isin(self.clocks["array"], arrays)))
        rows = self.arrays["placement"][arrays]
        rows = rows[rows != NO_ROW]
        until_s, clocks = self.gaps.heard_s.copy(), self.clocks[np.isin(self.clocks["placement"], rows)]
        clocks = clocks[(clocks["until_array_time_s"] < np.inf) & ~clocks["rough"]]
        np.maximum.at(until_s, clocks["array"], site_time_s(clocks, clocks["until_array_time_s"]))
        ended = self.placements[rows]
        self.placements["until_s"][rows] = np.maximum(until_s[ended["array"]], ended["from_s"])
        self.gaps.open(ended["array"])
        self.arrays["placement"][arrays], self.arrays["reason"][arrays] = NO_ROW, reason

    def reinstate(self, array: int) -> None:
        """Give an array back the placement that it last left, if that was shown, to go on or be succeeded."""
        for row in np.flatnonzero(self.placements["array"] == array)[-1:]:
            if self.placements["shown"][row]:
                self.placements["until_s"][row], self.arrays["placement"][array] = np.inf, row
                self.gaps.cancel(array)

    def drop(self, placements: Mask, now_s: float) -> None:
        """Remove these placements with their clocks, and any clocks that ended long ago."""
        self.gaps.reopen(self.placements[placements & (self.placements["until_s"] == np.inf)])
        present = np.zeros(len(self.clocks) + 1, bool)
        present[self.arrays["clock"]] = True
        last_heard_s = self.clocks["updated_array_time_s"] - self.clocks["offset_s"]
        kept = present[:-1] | cover_one_report(self.clocks) | (last_heard_s > now_s - CLOCK_MEMORY_S)
        kept &= ~placements[self.clocks["placement"]]
        new_placement, new_clock = renumbering(~placements), renumbering(kept)
        self.placements, self.clocks = self.placements[~placements], self.clocks[kept]
        self.clocks["placement"] = new_placement[self.clocks["placement"]]
        self.arrays["placement"] = new_placement[self.arrays["placement"]]
        self.arrays["clock"] = new_clock[self.arrays["clock"]]
        dropped = self.arrays["placement"] == NO_ROW
        self.arrays["reason"][dropped] = Reason.UNLINKED
