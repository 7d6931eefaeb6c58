"""One district's calibrator: the site's reports go in, and versions come out. No I/O and no clock.

The calibrator inside is that of a small site. It has a roster of its own, and never learns of other arrays.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from soundfix.calibrate.calibrator import Round
from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.tied.calibrator import SiteCalibrator
from soundfix.calibrate.workers import Workers
from soundfix.districts.assignment import Assignment
from soundfix.districts.stitching.pieces import condense, with_clocks
from soundfix.districts.version import Version
from soundfix.model.arrays import Table
from soundfix.model.calibration import Calibration
from soundfix.model.known_sound import KnownSound
from soundfix.model.numbering import Numbering
from soundfix.model.report import Roster
from soundfix.model.tie import Tie


class District:
    """Carries on from a version. Give it the ties, and the reports of the last `memory_s`, before it runs."""

    def __init__(
        self,
        site: Roster,
        assignment: Assignment,
        version: Version,
        options: CalibratorOptions,
        workers: Workers | None = None,
    ) -> None:
        """`site` is the site's roster, which may grow between calls."""
        self._site, self._assignment, self._options, self._workers = site, assignment, options, workers
        self.version = version
        """Its newest."""
        self.roster, self._numbering = Roster(), Numbering(version.arrays)
        self._num_known = 0
        """It has numbered those that it reads among so many of the site's first arrays."""
        self._ties: Sequence[Tie] = ()
        self._site_ties: Sequence[Tie] = ()
        self._test_sounds: Sequence[KnownSound] = ()
        self._has_new_ties = False
        self._number(int(version.arrays.max(initial=-1)) + 1)
        self._calibrator = SiteCalibrator(self.roster, version.calibration, options, workers)

    def memory_s(self, now_s: float) -> float:
        """Return how far back it should be given reports, when it starts or restarts at this time."""
        return SiteCalibrator.memory_s(self.version.calibration, now_s)

    def restart(self) -> None:
        """Begin again from its newest version, after a run that failed."""
        self._calibrator = SiteCalibrator(self.roster, self.version.calibration, self._options, self._workers)
        self._calibrator.set_ties(self._ties)
        self._calibrator.set_test_sounds(self._test_sounds)

    def follow(self, assignment: Assignment) -> Version:
        """Work by this assignment from now on, and return its map as the first version under that plan."""
        self._assignment, self.version = assignment, replace(self.version, plan=assignment.plan, number=0)
        self._number(self._num_known)
        self.set_ties(self._site_ties)
        return self._publish(self.version.calibration, anew=True)

    def set_ties(self, ties: Sequence[Tie]) -> None:
        """Replace the site's ties. It keeps those of the arrays that it reads."""
        self._site_ties = ties
        if not self._assignment.is_whole_site:
            names = {
                self._site.arrays.names[array] for array in self._assignment.read(len(self._site.arrays))
            }
            ties = [tie for tie in ties if tie.array in names]
        if list(ties) != list(self._ties):
            self._ties, self._has_new_ties = ties, bool(self.version.pieces)
            self._calibrator.set_ties(ties)

    def set_test_sounds(self, sounds: Sequence[KnownSound]) -> None:
        """Replace the test sounds."""
        self._test_sounds = sounds
        self._calibrator.set_test_sounds(sounds)

    def select(self, reports: Table) -> Table:
        """Return those of the site's `REPORT` rows that it reads."""
        if self._assignment.is_whole_site:
            return reports
        read = self._assignment.read(len(self._site.arrays))
        return reports.compress(np.isin(reports["array"], read, kind="table"))

    def observe(self, reports: Table) -> None:
        """Take rows that `select` has returned, without repeats and in order of id."""
        if len(reports):
            if (num_arrays := int(reports["array"].max()) + 1) > self._num_known:
                self._number(num_arrays)
            for kind in self._site.kinds.names[len(self.roster.kinds) : reports["kind"].max() + 1]:
                self.roster.kinds.add(kind)
        self._calibrator.observe(self._numbering.reports(reports))

    def run(self, now_s: float) -> tuple[Round, Version | None]:
        """Do the work that is due. Return the round, its steps in the site's numbers, and any version."""
        done, version = self._calibrator.run(now_s), None
        # A lone tie changes nothing in its district, but the site may be able to use it.
        if done.calibration or self._has_new_ties:
            version = self._publish(done.calibration or self.version.calibration, self._has_new_ties)
        steps = tuple((name, self._numbering.arrays[arrays], at_m) for name, arrays, at_m in done.steps)
        return replace(done, steps=steps), version

    def _number(self, num_arrays: int) -> None:
        """Give a number to each array that it reads, among the site's first so many."""
        self._num_known = num_arrays
        self._numbering = self._numbering.extended(self._assignment.read(num_arrays))
        for array in self._numbering.arrays[len(self.roster.arrays) :].tolist():
            number = self.roster.arrays.add(self._site.arrays.names[array])
            if array in self._site.gateways:
                self.roster.gateways[number] = self._site.gateways[array]

    def _publish(self, calibration: Calibration, anew: bool) -> Version:
        last, arrays, index = self.version, self._numbering.arrays, self.roster.arrays.index
        errors, pieces = last.shape_errors, last.pieces
        if not self._assignment.is_whole_site and (anew or _maps_differ(last.calibration, calibration)):
            ties = [(index[tie.array], tie) for tie in self._ties if tie.array in index]
            errors, pieces = condense(calibration, arrays, self._assignment, ties)
        self._has_new_ties = False
        self.version = replace(
            last,
            number=last.number + 1,
            arrays=arrays,
            calibration=calibration,
            shape_errors=errors,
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
