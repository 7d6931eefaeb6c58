"""One district's calibrator: the site's reports go in, and versions come out. No I/O and no clock.

A node and a replay both run it, so both have its policy of what to read again, and of when a round is due.
The calibrator inside is that of a small site. It has a roster of its own, and never learns of other arrays.
"""

from collections.abc import Callable, Sequence
from dataclasses import replace

import numpy as np

from soundfix.calibrate.calibrator import Calibrator, Round
from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.pace import Pace
from soundfix.calibrate.signs import Signs
from soundfix.calibrate.tied.calibrator import SiteCalibrator
from soundfix.calibrate.tied.plan import is_from_ties
from soundfix.calibrate.workers import Workers
from soundfix.districts.assignment import Assignment
from soundfix.districts.routine import is_routine
from soundfix.districts.shortlist import Shortlist
from soundfix.districts.stitching.pieces import condense, with_clocks
from soundfix.districts.version import Version
from soundfix.model.arrays import Ints, Table
from soundfix.model.calibration import NO_ROW, Calibration
from soundfix.model.known_sound import KnownSound
from soundfix.model.report import Roster
from soundfix.model.tie import Tie

MOST_REREAD = 3_000_000
"""A calibrator holds no more reports than this."""
_REREAD_AN_ARRAY = 60  # So many reports of the mean array give the radio's delays and enough landmarks.
_UNNOTICED_S = 30.0  # A version may lack a change that happened this long before it.


class District:
    """Carries on from a version. Give it the ties, and the reports from its `first_id` on, before it runs."""

    def __init__(
        self,
        site: Roster,
        assignment: Assignment,
        version: Version,
        options: CalibratorOptions,
        workers: Workers | None = None,
        lists_all: bool = True,
        afresh: bool = False,
    ) -> None:
        """`site` is the site's roster, which may grow between calls.

        Unless it `lists_all`, an array must earn its place on the `Shortlist`, as on a node.
        """
        options = replace(options, shares_cores=not assignment.is_whole_site)
        self._site, self.assignment, self._options, self._workers = site, assignment, options, workers
        self._lists_all = lists_all
        self.shortlist = Shortlist(site, version.in_site_numbers(), version.arrays if lists_all else None)
        self.roster = self.shortlist.roster
        self.version = replace(version, arrays=self.shortlist.arrays, calibration=self.shortlist.previous)
        """Its newest."""
        self._read: tuple[object, Ints] = None, np.zeros(0, np.int64)
        self._num_known = 0
        """It has listed those that it reads among so many of the site's first arrays."""
        self._ties: Sequence[Tie] = ()
        self._site_ties: Sequence[Tie] = ()
        self._test_sounds: Sequence[KnownSound] = ()
        self._has_new_ties = False
        self._condensed_for: Assignment | None = None
        """The assignment by which it made its newest version's pieces, if it did."""
        self.pace, self._signs = Pace(), Signs()
        self._list(int(version.arrays.max(initial=-1)) + 1)
        self.calibrator = SiteCalibrator(self.roster, self.version.calibration, options, workers, afresh)

    @property
    def read_arrays(self) -> Ints:
        """Those of the site's arrays that it reads, rising."""
        if (asked := (self.assignment, len(self._site.arrays))) != self._read[0]:
            self._read = asked, self.assignment.read(asked[1])
        return self._read[1]

    @property
    def mapped_share(self) -> float:
        """Of its own arrays that are listed, the share that its newest version can locate with."""
        is_own, clocks = self.assignment.owns(self.shortlist.arrays), self.version.calibration.arrays["clock"]
        return int(np.sum(clocks[is_own[: len(clocks)]] != NO_ROW)) / max(int(is_own.sum()), 1)

    @property
    def sparseness(self) -> int:
        """About how many reports the site has for each of its own."""
        return (
            1
            if self.assignment.is_whole_site
            else len(self._site.arrays) // max(len(self.read_arrays), 1) or 1
        )

    def first_id(self, newest_s: float, next_id: int, first_id_since: Callable[[float], int]) -> int:
        """Return the first report to give it, if it starts when the log ends with this receipt and id."""
        found = self.version.calibration
        first_id = first_id_since(newest_s - SiteCalibrator.memory_s(found, newest_s))
        first_id = min(first_id, next_id - Calibrator.memory_reports(found) * self.sparseness)
        first_id = max(first_id, next_id - MOST_REREAD * self.sparseness, 0)
        is_mapped = 2 * len(found.placements) > len(np.union1d(self.read_arrays, self.shortlist.arrays))
        if self.assignment.is_whole_site or is_from_ties(found) or not is_mapped:
            return first_id
        # A busy district that is mapped needs few reports from before its version, and is slowed by more.
        unpublished_id = first_id_since(float(np.median(found.regions["air_time_s"])) - _UNNOTICED_S)
        return max(first_id, min(unpublished_id, next_id - _REREAD_AN_ARRAY * len(self._site.arrays)))

    def restart(self, afresh: bool = False) -> None:
        """Begin again from its newest version, after a run that failed. `afresh` is for `SiteCalibrator`."""
        self.calibrator = SiteCalibrator(
            self.roster, self.version.calibration, self._options, self._workers, afresh
        )
        self.calibrator.set_ties(self._ties)
        self.calibrator.set_test_sounds(self._test_sounds)
        self._signs = Signs()
        self.pace.wake()

    def follow(self, assignment: Assignment) -> Version:
        """Work by this assignment from now on, and return its map as the next version under that plan."""
        if assignment.plan != self.version.plan:
            self.version = replace(self.version, plan=assignment.plan, number=0)
        self.assignment = assignment
        self._list(self._num_known)
        self.set_ties(self._site_ties)
        return self._publish(self.version.calibration, anew=True)

    def set_ties(self, ties: Sequence[Tie]) -> None:
        """Replace the site's ties. It keeps those of the arrays that it reads."""
        self._site_ties = ties
        if not self.assignment.is_whole_site:
            names = {self._site.arrays.names[array] for array in self.read_arrays}
            ties = [tie for tie in ties if tie.array in names]
        if list(ties) != list(self._ties):
            self._ties, self._has_new_ties = ties, bool(self.version.pieces)
            self.shortlist.tied = [tie.array for tie in ties]
            self.calibrator.set_ties(ties)
            self.pace.wake()

    def set_test_sounds(self, sounds: Sequence[KnownSound]) -> None:
        """Replace the test sounds."""
        self._test_sounds = sounds
        self.calibrator.set_test_sounds(sounds)
        self.pace.wake()

    def select(self, reports: Table) -> Table:
        """Return those of the site's `REPORT` rows that it reads."""
        if self.assignment.is_whole_site:
            return reports
        return reports.compress(np.isin(reports["array"], self.read_arrays, kind="table"))

    def observe(self, reports: Table, are_past: bool = False) -> None:
        """Take rows that `select` has returned, in order of id. Those of new arrays may be of the past."""
        if (num_arrays := int(reports["array"].max(initial=-1)) + 1) > self._num_known:
            self._list(num_arrays)
        self.calibrator.observe(listed := self.shortlist.take(reports))
        if are_past:
            self.pace.wake()
        else:
            self.pace.note(self._signs.find(listed), len(self.roster.arrays))

    def run(self, now_s: float) -> tuple[Round, Version | None]:
        """Do the work that is due. Return the round, its steps in the site's numbers, and any version."""
        done, version = self.calibrator.run(now_s), None
        self.pace.ran(now_s, done)
        # A lone tie changes nothing in its district, but the site may be able to use it.
        if done.calibration or self._has_new_ties:
            version = self._publish(done.calibration or self.version.calibration, self._has_new_ties)
        steps = tuple((name, self.shortlist.arrays[arrays], at_m) for name, arrays, at_m in done.steps)
        return replace(done, steps=steps), version

    def _list(self, num_arrays: int) -> None:
        """List each array that it reads among the site's first so many, if it lists all."""
        self._num_known = num_arrays
        if self._lists_all:
            self.shortlist.add(self.assignment.read(num_arrays))

    def _publish(self, calibration: Calibration, anew: bool) -> Version:
        last, arrays, index = self.version, self.shortlist.arrays, self.roster.arrays.index
        errors, pieces = last.shape_errors, last.pieces
        # A new array anywhere makes a new plan, which leaves most districts as they were.
        is_same = self._condensed_for is not None and self.assignment.has_arrays_of(self._condensed_for)
        is_stale = (anew and not is_same) or self._has_new_ties or _maps_differ(last.calibration, calibration)
        if not self.assignment.is_whole_site and is_stale:
            self._condensed_for = self.assignment
            ties = [(index[tie.array], tie) for tie in self._ties if tie.array in index]
            errors, pieces = condense(calibration, arrays, self.assignment, ties)
        self._has_new_ties = False
        self.version = replace(
            last,
            number=last.number + 1,
            arrays=arrays,
            calibration=calibration,
            shape_errors=errors,
            num_routine=(last.num_routine + 1) * (not anew and is_routine(last.calibration, calibration)),
            pieces=tuple(with_clocks(piece, calibration, arrays) for piece in pieces),
        )
        return self.version


def _maps_differ(one: Calibration, other: Calibration) -> bool:
    return not (
        one.frames == other.frames
        and np.array_equal(one.placements, other.placements)
        and np.array_equal(one.regions["frame"], other.regions["frame"])
        and np.array_equal(one.ties, other.ties)
    )
