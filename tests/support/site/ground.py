"""A site that is only places and rates, on which the parts' plan can be followed at any size."""

import numpy as np
from scipy.ndimage import gaussian_filter
from scipy.spatial import KDTree

from soundfix.districts.cutting.bisection import across_shortest_cut, bisected
from soundfix.districts.cutting.places import around
from soundfix.districts.overview import BRIEF, Overview
from soundfix.districts.plan import NO_DISTRICT, WHOLE_SITE, Plan
from soundfix.model.calibration import ARRAY, NO_ROW, PLACEMENT, REGION, Calibration, Frame
from soundfix.site.balancing.loads import PartOptions
from soundfix.site.balancing.planning import Survey, steps_to, wanted_plan

MARGIN_M, WIDEST_MARGIN_M, DISTRICT_MARGIN_M = 780.0, 1000.0, 1400.0
PEAK_HZ = 0.75
_ARRAYS_A_M2 = 13.3e-6


class Ground:
    """Its arrays are numbered in no order of place, and it is twice as wide as it is high."""

    def __init__(self, count, seed=0, is_cut=True, num_cores=1000):
        self.draw, self.count, self.num_cores, self.options = (
            np.random.default_rng(seed),
            count,
            num_cores,
            PartOptions(),
        )
        self.points_m = self.draw.uniform(0, 1, (count, 3)) * [2, 1, 0] * np.sqrt(count / _ARRAYS_A_M2 / 2)
        self.region, self.is_placed = np.zeros(count, np.int64), np.ones(count, bool)
        home, margins = np.full(count, NO_DISTRICT), {}
        for number, own in enumerate(self._cut(np.arange(count), 2000), 1):
            home[own] = number
            margins[number] = np.setdiff1d(
                around(self.points_m, own, np.arange(count), DISTRICT_MARGIN_M)[0], own
            )
            for region in self._cut(own, 200):
                self.region[region] = self.region.max() + 1
        self.districts, self.plan = Plan(home, margins) if is_cut else WHOLE_SITE, WHOLE_SITE
        self.loads_hz, self.present = np.full(count, PEAK_HZ), np.ones(count, bool)
        self.num_moved = self.num_plans = self.num_places_read = 0

    def _cut(self, arrays, size):
        ordering = lambda some, share: across_shortest_cut(self.points_m[some], share)  # noqa: E731
        return bisected(arrays, round(len(arrays) / size), ordering)

    def uneven_hz(self, sigma=0.8, across_km=5):
        """Return loads whose logarithm is a smooth random field."""
        cells = (self.points_m[:, :2] // 1000).astype(int)
        field = gaussian_filter(self.draw.normal(size=cells.max(axis=0) + 1), across_km)[*cells.T]
        weights = np.exp(sigma * field / field.std())
        return PEAK_HZ * weights / weights.mean()

    def calibration_of(self, arrays):
        self.num_places_read += len(arrays)
        rows, placements = np.zeros(len(arrays), ARRAY), np.zeros(len(arrays), PLACEMENT)
        placements["array"], placements["region"] = np.arange(len(arrays)), self.region[arrays]
        placements["position_m"] = self.points_m[arrays]
        rows["placement"] = np.where(self.is_placed[arrays], placements["array"], NO_ROW)
        return Calibration((Frame("f1"),), np.zeros(self.region.max() + 1, REGION), rows, placements)

    peak_arrays = np.inf

    def overview(self):
        rows = np.zeros(len(self.points_m), BRIEF)
        rows["frame"], rows["position_m"] = np.where(self.is_placed, 0, NO_ROW), self.points_m
        return Overview(1, (Frame("f1"),), rows)

    def look(self, may_merge=True, may_recut=False):
        """Count the load for a few seconds, and follow the plan that is wanted through both its steps."""
        counted_hz = np.column_stack(
            [self.draw.poisson(self.loads_hz * span_s) / span_s for span_s in (5, 60)]
        )
        survey = Survey(
            parts=self.plan,
            loads_hz=counted_hz,
            present=self.present,
            options=self.options,
            num_cores=self.num_cores,
            may_merge=may_merge,
            may_recut=may_recut,
            peak_arrays=self.peak_arrays,
            places=self.overview(),
        )
        for plan in steps_to(self.plan, wanted_plan(survey, self.districts, self.calibration_of)):
            self._enter(plan)

    def settle(self):
        """Look until the plan stays as it is, and return how many looks changed it."""
        for num_changes in range(10):
            before = self.plan
            self.look()
            if self.plan is before:
                return num_changes
        raise AssertionError("the plan never settles")

    def _enter(self, plan):
        before, after = self.plan.homes(self.count), plan.homes(self.count)
        moved = (before != after) & (before != NO_DISTRICT) & (after != NO_DISTRICT)
        assert 0 in plan.margins
        assert {*np.unique(after).tolist()} <= {NO_DISTRICT, *plan.margins}
        for part in np.unique(after[moved]).tolist():
            read = self.plan.read(part, self.count)
            assert np.isin(plan.read(part, self.count), read).all(), "it gains ground that it has not read"
        self.plan, self.num_plans, self.num_moved = plan, self.num_plans + 1, self.num_moved + moved.sum()

    def reads(self):
        return [self.plan.read(part, self.count) for part in self.plan.districts]

    def read_hz(self):
        return np.array([self.loads_hz[read].sum() for read in self.reads()])

    def assert_margins_hold_just_what_is_near(self):
        for part, read in zip(self.plan.districts, self.reads(), strict=True):
            own = self.plan.own(part, self.count)
            tree = KDTree(self.points_m[own[self.is_placed[own]]])
            is_near = np.isfinite(tree.query(self.points_m, distance_upper_bound=MARGIN_M - 1)[0])
            assert np.isin(np.flatnonzero(is_near & self.is_placed), read).all()
            widest_m = WIDEST_MARGIN_M if self.is_placed.all() else DISTRICT_MARGIN_M
            assert tree.query(self.points_m[self.plan.margins[part]])[0].max() < widest_m + 1
