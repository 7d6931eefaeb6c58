"""The planner, which decides when a site is cut into districts and when its plan is looked at again."""

import itertools
import math
from collections.abc import Sequence

import numpy as np

from soundfix.districts.cutting.layout import Layout
from soundfix.districts.cutting.places import TiedPoints, are_known, mapped_points_m
from soundfix.districts.cutting.redrawing import are_alike, redrawn
from soundfix.districts.plan import NO_DISTRICT, Plan, Planned
from soundfix.model.arrays import Table
from soundfix.model.calibration import Calibration
from soundfix.model.report import Roster
from soundfix.model.tie import Tie

_WHOLE_UP_TO = 2.0  # districts' worth of arrays. Below that, margins would cost more than cutting saves.
_LOOK_EVERY_S = 15.0  # Each new plan costs every district some work.
_SETTLED_GROWTH = 1.05  # A roster that grows by more between two calls is still filling.


class SitePlanner:
    """A `Planner` whose districts have about `own_arrays` each, and margins `margin_m` wide."""

    def __init__(self, roster: Roster, own_arrays: int = 2000, margin_m: float = 1400.0) -> None:
        self._roster = roster
        self._own_arrays = own_arrays
        self._margin_m = margin_m
        self._tied = TiedPoints(roster)
        self._num_arrays = 0
        self._last_number = 0
        self._due_s = -math.inf

    def observe(self, reports: Table) -> None:
        """Take the whole site's `REPORT` rows."""

    def set_ties(self, ties: Sequence[Tie]) -> None:
        """Replace the ties."""
        self._tied = TiedPoints(self._roster, ties)

    def replan(self, now_s: float, plan: Plan, calibration: Calibration) -> Planned:
        """Look at the plan in force, given the site's newest stitched calibration."""
        before, self._num_arrays = self._num_arrays, len(self._roster.arrays)
        is_whole = plan.default_home != NO_DISTRICT
        if now_s < self._due_s or (is_whole and self._num_arrays <= _WHOLE_UP_TO * self._own_arrays):
            return Planned(None)
        if self._num_arrays > _SETTLED_GROWTH * before:
            return Planned(Plan() if is_whole and not len(calibration.placements) else None)
        self._due_s = now_s + _LOOK_EVERY_S
        mapped_m = mapped_points_m(calibration, self._num_arrays)
        points_m = np.where(are_known(mapped_m)[:, None], mapped_m, self._tied.points_m())
        self._last_number = max([self._last_number, *plan.districts])
        numbers = itertools.count(self._last_number + 1)
        new = redrawn(plan, Layout(points_m, self._margin_m), self._own_arrays, numbers)
        return Planned(None if are_alike(plan, new) else new)
