"""Changes to a working map's clocks.

An array's clock is a series of *segments*, each a row of `clocks`: a straight line from its time to site
time, over a span of one boot. A reboot, a step or a move ends one segment, and a repair starts the next.
"""

from dataclasses import replace
from typing import Self

import numpy as np
from numpy.typing import ArrayLike

from soundfix.calibrate.state.gaps import last_reboots_s
from soundfix.calibrate.state.working_map.arrays import ArrayRecords
from soundfix.calibrate.state.working_map.tables import (
    WANDER,
    Rows,
    array_time_s,
    site_time_s,
    write_estimates,
)
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import (
    NO_ROW,
    Reason,
    clock_sigma_s,
)
from soundfix.model.tables import joined

_STEP_SIGMAS = 2.0  # Two segments that differ by less are one clock, found again.
# Receipts tell the two sides of a step apart if it is this many times the radio's spread.
_PLAIN_STEP_SIGMAS = 3.0
_OVERLAP_S = 2.0  # The segments then overlap by so much on either side, which is a report or two at peak.


class ClockSegments(ArrayRecords):
    """The layer of a working map that keeps its `clocks`."""

    def start_clocks(self, clocks: Table) -> None:
        """Add open-ended `TRACKED` rows, for their arrays' present placements and boots."""
        arrays = clocks["array"]
        replaced = np.flatnonzero(self.receipt_clocks() & np.isin(self.clocks["array"], arrays))
        self.arrays["clock"][arrays] = len(self.clocks) + np.arange(len(clocks))
        self.arrays["reason"][arrays] = Reason.NONE
        self.arrays["refusal"][arrays] *= ~self.placements["shown"][self.arrays["placement"][arrays]]
        self.clocks = joined(self.clocks, self._opened(clocks))
        self.void_clocks(replaced)
        self.clear_watch(arrays)

    def withdraw_clocks(
        self, arrays: Ints, until_s: Floats | float, since_ids: Ints | int, unfit: Table, reason: Reason
    ) -> None:
        """End some arrays' present clocks at these site times, so that new ones are sought.

        The search uses each array's reports from its `since_ids` on. `unfit` holds at least those reports.
        """
        rows = self.arrays["clock"][arrays]
        clocks = self.clocks[rows]
        self.clocks["until_array_time_s"][rows] = array_time_s(clocks, until_s).clip(
            clocks["from_array_time_s"]
        )
        self.arrays["clock"][arrays], self.arrays["reason"][arrays] = NO_ROW, reason
        self.gaps.doubt(arrays, until_s)
        self.begin_again(arrays, since_ids, unfit)

    def step_clocks(
        self, rows: Ints, step_s: Floats | float, sigma_s: Floats | float, doubts_s: Floats | float = 0.0
    ) -> None:
        """Carry on some segments that have just been withdrawn, set forward by a step with this error.

        Each step may have been up to `doubts_s` from the end of its segment.
        """
        clocks = self.clocks[rows]
        clocks["from_array_time_s"], clocks["fresh"] = clocks["until_array_time_s"], False
        for name in ("from_array_time_s", "reference_array_time_s", "offset_s"):
            clocks[name] += step_s
        clocks["offset_sigma_s"] = np.hypot(clocks["offset_sigma_s"], sigma_s)
        self.continue_clocks(rows, clocks, np.maximum(doubts_s, _OVERLAP_S))

    def continue_clocks(self, rows: Ints, clocks: Table, overlaps_s: Floats | float = _OVERLAP_S) -> None:
        """Start the segments that follow some ended ones, and record the steps between them."""
        old = self.clocks[rows]
        at_s = site_time_s(old, end_s := old["until_array_time_s"])
        steps_s = array_time_s(clocks, at_s) - end_s
        sigma_s = np.hypot(clock_sigma_s(old, end_s), clock_sigma_s(clocks, end_s + steps_s))
        for k in np.flatnonzero(np.abs(steps_s) > _STEP_SIGMAS * sigma_s).tolist():
            array = int(old["array"][k])
            first_id = int(self.arrays["since_id"][array])
            self.changes.add(array, Reason.CLOCK_STEPPED, at_s[k], first_id, step_s=steps_s[k])
        # The moment is known only roughly, so both segments cover it, and each report's receipt chooses.
        plain = np.abs(steps_s) > _PLAIN_STEP_SIGMAS * self.radio.sigma_s
        self.clocks["until_array_time_s"][rows] += plain * overlaps_s
        clocks["from_array_time_s"][plain] = (end_s + steps_s - overlaps_s)[plain]
        self.start_clocks(clocks)

    def split_clock(self, array: int, after: Table) -> None:
        """End an array's present segment where a new one begins, after a slight step.

        A small move can pass for such a step, so the array keeps its symptoms.
        """
        watched = self.arrays[array].copy()
        self.end_clocks(watched["clock"], after["from_array_time_s"][0])
        self.start_clocks(after)
        for name in ("symptoms", "symptom_variances"):
            self.arrays[name][array] = watched[name]

    def end_clocks(self, rows: Rows, array_times_s: Floats | float) -> None:
        """Give an end to some segments that are no array's present clock."""
        self.clocks["until_array_time_s"][rows] = array_times_s

    def redate_step(self, old: Ints, new: int, until_s: float, from_s: float, first_id: int) -> None:
        """Move the border between some old segments and a new one. Each time is on its own side's clock."""
        clocks = self.clocks[old]
        ends_s = clocks["until_array_time_s"]
        ends_s = np.where(ends_s == ends_s.max(), until_s, ends_s.clip(max=until_s))
        self.end_clocks(old, ends_s.clip(clocks["from_array_time_s"]))
        self.clocks["from_array_time_s"][new], self.clocks["first_id"][new] = from_s, first_id
        if self.clocks["until_array_time_s"][new] == np.inf:
            self.note_steps(self.clocks["array"][[new]], np.array([from_s]))

    def confine_clocks(self) -> None:
        """Keep a new placement's clock from reading what its array reported from the place before."""
        clocks, from_s = self.clocks, self.placements["from_s"][self.clocks["placement"]]
        same_boot = last_reboots_s(self.changes.table, len(self.arrays)) <= self.gaps.newest_since_s()
        rows = (clocks["from_array_time_s"] == -np.inf) & (from_s > -np.inf) & same_boot[clocks["array"]]
        clocks["from_array_time_s"][rows] = array_time_s(clocks[rows], from_s[rows])

    def set_receipt_clocks(self, clocks: Table) -> None:
        """Make `TRACKED` rows their arrays' receipt clocks, in the rows of any that they have already."""
        known = np.flatnonzero(self.receipt_clocks() & np.isin(self.clocks["array"], clocks["array"]))
        rows = np.full(len(self.arrays), NO_ROW)
        rows[self.clocks["array"][known]] = known
        rows = rows[self._opened(clocks)["array"]]
        self.clocks[rows[rows != NO_ROW]] = clocks[rows != NO_ROW]
        self.clocks = joined(self.clocks, clocks[rows == NO_ROW])

    def add_clocks(self, clocks: Table) -> None:
        """Add `TRACKED` rows for runs that have ended."""
        clocks["id"] = self._new_ids(len(clocks))
        self.clocks = joined(self.clocks, clocks)

    def void_clocks(self, rows: Ints) -> None:
        """Make some clock rows cover nothing."""
        for name in ("from_array_time_s", "until_array_time_s"):
            self.clocks[name][rows] = self.clocks["reference_array_time_s"][rows]

    def refit_clocks(self, rows: Ints) -> None:
        """Make some present clocks `FRESH` again."""
        self.clocks["fresh"][rows] = True

    def guess_time(self, rows: Ints) -> None:
        """Note that no live delivery has yet put these clocks on the service's time."""
        self.clocks["rough"][rows] = True

    def anchor_time(self, frame: int) -> None:
        """Note that live deliveries have put a frame's clocks on the service's time."""
        own = (self.frame_of_placements() == frame)[self.clocks["placement"]]
        self.clocks["rough"][own & ~self.receipt_clocks()] = False

    def shift_clocks(self, rows: Rows, offsets_s: Floats | float) -> None:
        """Add to the offsets of some segments."""
        self.clocks["offset_s"][rows] += offsets_s

    def restate_clocks(self, rows: Rows, **estimates: ArrayLike) -> None:
        """Write new estimates of some segments, by the names of their fields."""
        write_estimates(self.clocks, rows, estimates)

    def restate_lines(self, rows: Rows, clocks: Table) -> None:
        """Give some segments the lines of these `TRACKED` rows, with their errors."""
        names = "reference_array_time_s", "offset_s", "drift", "offset_sigma_s", "drift_sigma"
        self.restate_clocks(rows, **{name: clocks[name] for name in (*names, "updated_array_time_s")})

    def draft_with_clocks(self, clocks: Table) -> Self:
        """Return a draft whose only segments are these, one for each of their arrays, all of boot 0."""
        draft = replace(self.draft(), clocks=clocks)
        draft.arrays["boot"], draft.arrays["clock"][clocks["array"]] = 0, np.arange(len(clocks))
        return draft

    def note_slow_spell(self, is_slow: bool) -> None:
        """Say whether a lag of all reports is being put down to the radio, and not to the clocks."""
        self.radio.in_slow_spell = is_slow

    def follow_links(self) -> None:
        """Tell the radio's record of each link which clocks its delays are now read by."""
        rows = self.arrays["clock"]
        self.radio.links.follow_clocks(len(rows), self.clocks.take(rows[rows != NO_ROW]))

    def _opened(self, clocks: Table) -> Table:
        clocks["id"], clocks["placement"] = (
            self._new_ids(len(clocks)),
            self.arrays["placement"][clocks["array"]],
        )
        clocks["from_array_time_s"] = np.where(
            clocks["from_array_time_s"] == -np.inf,
            self.arrays["stepped_array_time_s"][clocks["array"]],
            clocks["from_array_time_s"],
        )
        watched = self.arrays[clocks["array"]]
        stepped = watched["stepped_array_time_s"] > -np.inf
        first_ids = np.maximum(watched["boot_id"], stepped * watched["since_id"])
        clocks["first_id"] = np.maximum(clocks["first_id"], first_ids)
        clocks["until_array_time_s"], clocks["wander"] = np.inf, WANDER
        clocks["updated_array_time_s"] = clocks["reference_array_time_s"]
        return clocks

    def _new_ids(self, count: int) -> Ints:
        self.next_id += count
        return np.arange(self.next_id - count, self.next_id)
