"""The planner, which decides when a site is cut into districts and when its plan is looked at again.

All that it keeps can be learned again from new reports, so after a restart it needs only the plan in force.
"""

import itertools
import math
from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from soundfix.districts.cutting.graph import NO_LABEL, hints_of
from soundfix.districts.cutting.layout import Layout
from soundfix.districts.cutting.places import (
    TiedPoints,
    are_known,
    far_from_their_gateways,
    flagged,
    in_commonest_space,
    mapped_points_m,
    spaces,
)
from soundfix.districts.cutting.pool import Pool
from soundfix.districts.cutting.redrawing import are_alike, recut, redrawn, with_contacts
from soundfix.districts.cutting.search import RunSearches
from soundfix.districts.cutting.site_map import SiteMap
from soundfix.districts.options import DistrictOptions
from soundfix.districts.plan import NO_DISTRICT, Plan, Planned
from soundfix.districts.shortlist import LEAST_DELIVERIES
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.report import Names, Roster
from soundfix.model.tables import widened
from soundfix.model.tie import Tie

_LOOK_EVERY_S = 15.0  # Each new plan costs every district some work.
# A site is starting until this share of its arrays is in one frame, or for so long after its first cut. Its
# districts then get no margin but what they need to be stitched, and none of them has to begin again.
_STARTED_SHARE = 0.93
_LONGEST_START_S = 600.0
_FIRST_HOUSED_SHARE = 2 / 3  # A first cut of fewer arrays gives ragged districts, so it waits a little.
# One screen misses a quarter of the borders between gateways, and the next finds half of those. Districts
# wait longer than that for their quiet ground in any case.
_FIRST_SCREENS = 2
# A screen of a large site costs a fifth of all its first maps. So once nearly every array has a home, the
# next waits for so many times as long as the last took.
_STARTING_REST_RATIO, _FEW_LOST_SHARE = 12.0, 0.02
_LOOK_UNCUT_EVERY_S = 4.0  # Nothing is calibrated until there is a district, and such a look is cheap.
_RECUT_EVERY_S = 600.0  # A fresh cut moves many arrays, and is in no hurry.
_SETTLED_GROWTH = 1.05  # A roster that grows by more between two calls is still filling.
_FRESH_TIE_S = 3 * 86_400.0  # A crew that has moved an array may take so long to bring its tie in.
_STEADY_SHARE = 0.1  # A real array delivers at least this share as often as the typical one with a place.
_UNSHARED_SHARE = 0.05  # The planner's own process adds this share to the work of a screen's jobs.
_ARRAYS_A_FREE_CORE = 6500  # Half of the advised cores are free for a screen before there is a map.
_USUAL = DistrictOptions()


class SitePlanner:
    """A `Planner` whose plans are the same wherever `run_searches` has the work of its screens done."""

    def __init__(self, roster: Roster, run_searches: RunSearches, options: DistrictOptions = _USUAL) -> None:
        self._roster = roster
        self._options = options
        self._tied = TiedPoints(roster)
        self._pool = Pool(run_searches)
        self._gateways = Names()
        self._hints_in_use: Ints = np.zeros(0, np.int64)
        """By array: its last hint that agreed with its place, or else its first."""
        self._deliveries: Ints = np.zeros(0, np.int64)
        self._starts_until_s = math.inf
        self._num_arrays = self._num_present = 0
        self._last_number = 0
        self._due_s = -math.inf
        self._recut_s = math.inf
        self._rests_until_s = -math.inf
        """Until then a starting site's districts have the machines, and it is not screened."""

    @property
    def _is_small(self) -> bool:
        return len(self._roster.arrays) <= self._options.most_uncut

    def observe(self, reports: Table) -> None:
        """Take the whole site's `REPORT` rows."""
        self._deliveries = widened(self._deliveries, len(self._roster.arrays))
        np.add.at(self._deliveries, reports["array"], 1)
        if not self._is_small:
            self._pool.observe(reports, len(self._roster.arrays))

    def set_ties(self, ties: Sequence[Tie]) -> None:
        """Replace the ties."""
        self._tied = TiedPoints(self._roster, ties)

    def replan(self, now_s: float, plan: Plan, site: SiteMap) -> Planned:
        """Look at the plan in force, given the site's newest map."""
        before, self._num_arrays = self._num_arrays, len(self._roster.arrays)
        present_before, self._num_present = self._num_present, self._num_arrays - len(site.absent)
        is_whole = plan.default_home != NO_DISTRICT
        if now_s < self._due_s or (is_whole and self._num_listed(now_s, site) <= self._options.most_uncut):
            return Planned(None)
        if is_whole and site.is_empty:
            return Planned(Plan())
        if self._num_arrays > _SETTLED_GROWTH * before:
            return Planned(None)
        if 0 < self._num_present <= self._options.most_uncut < self._num_arrays and len(plan.margins) <= 1:
            # The names of a large site that has no map lapse in a long outage, and return by degrees.
            is_filling = self._num_present > _SETTLED_GROWTH * present_before
            new, work_s = plan if is_filling else self._as_one_district(plan, site), 0.0
        else:
            new, work_s = self._next_plan(now_s, plan, site)
        new = self._without_district_zero(new)
        delay_s = work_s * (_UNSHARED_SHARE + min(1.0, _ARRAYS_A_FREE_CORE / max(self._num_arrays, 1)))
        self._rests_until_s = max(self._rests_until_s, now_s + _STARTING_REST_RATIO * delay_s)
        self._due_s = now_s + max(delay_s, _LOOK_EVERY_S if new.margins else _LOOK_UNCUT_EVERY_S)
        return Planned(None) if are_alike(plan, new) else Planned(new, delay_s)

    def _num_listed(self, now_s: float, site: SiteMap) -> int:
        """Return at most how many arrays one calibrator would have on its `Shortlist`."""
        if self._is_small:
            return self._num_arrays
        is_listed = flagged(site, "was_placed", self._num_arrays) | are_known(self._tied.at(now_s)[0])
        # Nothing is known of a name that has not delivered since the planner began.
        deliveries = widened(self._deliveries, self._num_arrays)
        return int(np.sum(is_listed | (deliveries == 0) | (deliveries >= LEAST_DELIVERIES)))

    def _without_district_zero(self, plan: Plan) -> Plan:
        """Return a cut plan with a new number in place of 0, whose seat then has the planner's work."""
        if 0 not in plan.margins or plan.default_home != NO_DISTRICT:
            return plan
        number = self._last_number = max(self._last_number, *plan.districts) + 1
        margins = {district or number: rows for district, rows in plan.margins.items()}
        return Plan(np.where(plan.home == 0, number, plan.home), margins)

    def _as_one_district(self, plan: Plan, site: SiteMap) -> Plan:
        """Return the plan of a site that is small but for names that came to nothing."""
        self._last_number = max([self._last_number, *plan.districts])
        is_cut = bool(plan.margins) and plan.default_home == NO_DISTRICT
        district = plan.districts[0] if is_cut else self._last_number + 1
        home = np.full(self._num_arrays, district)
        home[site.absent[~flagged(site, "was_placed", self._num_arrays)[site.absent]]] = NO_DISTRICT
        return Plan(home, {district: np.zeros(0, np.int64)})

    def _next_plan(self, now_s: float, plan: Plan, site: SiteMap) -> tuple[Plan, float]:
        """Return the plan that should follow, and the work of any screen in seconds of one core."""
        count, own_arrays = self._num_arrays, self._options.own_arrays
        mapped_m, hints = mapped_points_m(site, count), hints_of(self._roster, self._gateways)
        in_use, was_placed = (flagged(site, flag, count) for flag in ("in_use", "was_placed"))
        settled = in_use & in_commonest_space(spaces(mapped_m))
        self._pool.follow(now_s, in_use)
        in_use_m = np.where(in_use[:, None], mapped_m, np.nan)
        if is_starting := self._is_starting(now_s, plan, settled):
            mapped_m[:] = np.nan
        else:
            self._pool.forget_edges_among(settled)
        homeless, placed = plan.homes(count) == NO_DISTRICT, in_use & are_known(mapped_m)
        points_m = self._with_ties(now_s, mapped_m, placed, homeless, site.absent)
        lost, work_s = homeless & ~are_known(points_m), 0.0
        if not (is_starting and now_s < self._rests_until_s and lost.mean() < _FEW_LOST_SHARE):
            work_s = self._pool.screen_if_due(now_s, settled, was_placed, lost, hints)
        if (carried := self._have_changed_gateway(hints, in_use, points_m)).any():
            points_m[carried], plan = (
                np.nan,
                replace(plan, home=np.where(carried, NO_DISTRICT, plan.homes(count))),
            )
        layout = Layout(points_m, placed, self._pool.edges, hints, self._options.margin_m)
        self._last_number = max([self._last_number, *plan.districts])
        numbers = itertools.count(self._last_number + 1)
        is_island = are_known(points_m) | self._pool.is_island
        new = redrawn(plan, layout, is_island, own_arrays, numbers, is_starting)
        is_first = not plan.margins and not are_known(points_m).any() and self._pool.is_young(now_s)
        is_known = self._pool.num_screens >= _FIRST_SCREENS
        if is_first and not (is_known and np.mean(new.home != NO_DISTRICT) >= _FIRST_HOUSED_SHARE):
            return plan, work_s
        self._recut_s = now_s if is_starting else min(self._recut_s, now_s)
        if now_s >= self._recut_s + _RECUT_EVERY_S:
            new, self._recut_s = recut(new, layout, own_arrays, numbers), now_s
        return with_contacts(new, in_use_m, self._options.margin_m) if is_starting else new, work_s

    def _is_starting(self, now_s: float, plan: Plan, settled: Mask) -> bool:
        """Return whether the site is still in its cold start. One that was mapped before its cut has none."""
        if settled.mean() >= _STARTED_SHARE or plan.default_home != NO_DISTRICT:
            self._starts_until_s = -math.inf
        elif plan.margins:
            self._starts_until_s = min(self._starts_until_s, now_s + _LONGEST_START_S)
        return now_s < self._starts_until_s

    def _have_changed_gateway(self, hints: Ints, in_use: Mask, points_m: Floats) -> Mask:
        """Return the arrays that are out of use, and now report through a gateway far from their places."""
        before = np.pad(
            self._hints_in_use, (0, len(hints) - len(self._hints_in_use)), constant_values=NO_LABEL
        )
        is_far = far_from_their_gateways(points_m, in_use, hints, np.flatnonzero(hints != before))
        self._hints_in_use = np.where(in_use & (~is_far | (before == NO_LABEL)), hints, before)
        return np.asarray(~in_use & is_far & (before != NO_LABEL))

    def _with_ties(
        self, now_s: float, mapped_m: Floats, in_use: Mask, homeless: Mask, absent: Ints
    ) -> Floats:
        """Return the map's points, with ties for those that it lacks, and fresh ones for those in doubt.

        Scattered ties would make districts of arrays that share no sounds. So ties count only if most arrays
        then have a place, either of the site or of those that await a home. False names may outnumber the
        arrays, so it is also enough that most of those which keep reporting have one.
        """
        tied_m, age_s = self._tied.at(now_s)
        is_retied = ~in_use & (spaces(mapped_m) == 0) & (age_s >= 0) & (age_s < _FRESH_TIE_S)
        points_m = np.where((is_retied | ~are_known(mapped_m))[:, None], tied_m, mapped_m)
        known, homeless = np.delete(are_known(points_m), absent), np.delete(homeless, absent)
        deliveries = np.delete(widened(self._deliveries, len(points_m))[: len(points_m)], absent)
        is_steady = deliveries >= _STEADY_SHARE * np.median(deliveries[known] if known.any() else 0)
        groups = known, known[homeless], known[homeless & is_steady]
        return points_m if any(2 * some.sum() > len(some) for some in groups) else mapped_m
