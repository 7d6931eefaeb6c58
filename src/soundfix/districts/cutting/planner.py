"""The planner, which decides when a site is cut into districts and when its plan is looked at again.

All that it keeps can be learned again from new reports, so after a restart it needs only the plan in force.
"""

import itertools
import math
from collections.abc import Sequence

import numpy as np

from soundfix.calibrate.link.jobs import MapJobs
from soundfix.districts.cutting.graph import hints_of
from soundfix.districts.cutting.layout import Layout
from soundfix.districts.cutting.places import (
    TiedPoints,
    are_in_use,
    are_known,
    in_commonest_space,
    mapped_points_m,
    spaces,
)
from soundfix.districts.cutting.pool import Pool
from soundfix.districts.cutting.redrawing import are_alike, recut, redrawn
from soundfix.districts.cutting.site_map import SiteMap
from soundfix.districts.options import DistrictOptions
from soundfix.districts.plan import NO_DISTRICT, Plan, Planned
from soundfix.model.arrays import Floats, Mask, Table
from soundfix.model.report import Roster
from soundfix.model.tie import Tie

_LOOK_EVERY_S = 15.0  # Each new plan costs every district some work.
_WAIT_AN_ARRAY_S = 2e-4  # A larger site is looked at less often, so that looks take a twentieth of a core.
_LOOK_UNCUT_EVERY_S = 4.0  # Nothing is calibrated until there is a district, and such a look is cheap.
_RECUT_EVERY_S = 600.0  # A fresh cut moves many arrays, and is in no hurry.
_SETTLED_GROWTH = 1.05  # A roster that grows by more between two calls is still filling.
_FRESH_TIE_S = 3 * 86_400.0  # A crew that has moved an array may take so long to bring its tie in.
_UNSHARED_SHARE = 0.1  # The planner's own process adds this share to the work of a screen's jobs.
_ARRAYS_A_FREE_CORE = 6500  # Half of the advised cores are free for a screen before there is a map.


class SitePlanner:
    """A `Planner` whose districts have about `own_arrays` each, and margins `margin_m` wide.

    Its screens go through `map_jobs`, and give the same plans however that shares them out.
    """

    def __init__(
        self, roster: Roster, own_arrays: int = 2000, margin_m: float = 1400.0, map_jobs: MapJobs = map
    ) -> None:
        self._roster = roster
        self._own_arrays = own_arrays
        self._margin_m = margin_m
        self._tied = TiedPoints(roster)
        self._pool = Pool(map_jobs)
        self._num_arrays = 0
        self._last_number = 0
        self._due_s = -math.inf
        self._recut_s = math.inf

    @property
    def _is_small(self) -> bool:
        return len(self._roster.arrays) <= DistrictOptions(self._own_arrays).most_uncut

    def observe(self, reports: Table) -> None:
        """Take the whole site's `REPORT` rows."""
        if not self._is_small:
            self._pool.recent.grow(len(self._roster.arrays))
            self._pool.recent.add(reports)

    def set_ties(self, ties: Sequence[Tie]) -> None:
        """Replace the ties."""
        self._tied = TiedPoints(self._roster, ties)

    def replan(self, now_s: float, plan: Plan, site: SiteMap) -> Planned:
        """Look at the plan in force, given the site's newest map."""
        before, self._num_arrays = self._num_arrays, len(self._roster.arrays)
        is_whole = plan.default_home != NO_DISTRICT
        if now_s < self._due_s or (is_whole and self._is_small):
            return Planned(None)
        if is_whole and site.is_empty:
            return Planned(Plan())
        if self._num_arrays > _SETTLED_GROWTH * before:
            return Planned(None)
        new, work_s = self._next_plan(now_s, plan, site)
        delay_s = work_s * (_UNSHARED_SHARE + min(1.0, _ARRAYS_A_FREE_CORE / max(self._num_arrays, 1)))
        wait_s = max(_LOOK_EVERY_S, _WAIT_AN_ARRAY_S * self._num_arrays)
        self._due_s = now_s + max(delay_s, wait_s if new.margins else _LOOK_UNCUT_EVERY_S)
        return Planned(None) if are_alike(plan, new) else Planned(new, delay_s)

    def _next_plan(self, now_s: float, plan: Plan, site: SiteMap) -> tuple[Plan, float]:
        """Return the plan that should follow, and the work of any screen in seconds of one core."""
        mapped_m = mapped_points_m(site, self._num_arrays)
        in_use, hints = are_in_use(site, self._num_arrays), hints_of(self._roster)
        homeless = plan.homes(self._num_arrays) == NO_DISTRICT
        points_m = self._with_ties(now_s, mapped_m, in_use, homeless)
        self._pool.follow(now_s, in_use)
        settled = in_use & in_commonest_space(spaces(mapped_m))
        work_s = self._pool.screen_if_due(now_s, settled, homeless & ~are_known(points_m), hints)
        layout = Layout(points_m, in_use, self._pool.edges, hints, self._margin_m)
        self._last_number = max([self._last_number, *plan.districts])
        numbers = itertools.count(self._last_number + 1)
        is_island = are_known(points_m) | self._pool.is_island
        new = redrawn(plan, layout, is_island, self._own_arrays, numbers)
        self._recut_s = min(self._recut_s, now_s)
        if now_s >= self._recut_s + _RECUT_EVERY_S:
            new, self._recut_s = recut(new, layout, self._own_arrays, numbers), now_s
        return new, work_s

    def _with_ties(self, now_s: float, mapped_m: Floats, in_use: Mask, homeless: Mask) -> Floats:
        """Return the map's points, with ties for those that it lacks, and fresh ones for those in doubt.

        Scattered ties would make districts of arrays that share no sounds. So ties count only if most arrays
        then have a place, either of the site or of those that await a home.
        """
        tied_m, age_s = self._tied.at(now_s)
        is_retied = ~in_use & (spaces(mapped_m) == 0) & (age_s >= 0) & (age_s < _FRESH_TIE_S)
        points_m = np.where((is_retied | ~are_known(mapped_m))[:, None], tied_m, mapped_m)
        known = are_known(points_m)
        return points_m if any(2 * some.sum() > len(some) for some in (known, known[homeless])) else mapped_m
