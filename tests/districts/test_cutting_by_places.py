"""Districts cut from ties and from the map."""

import numpy as np
import pytest
from scipy.spatial import KDTree

from soundfix.districts.cutting.planner import SitePlanner
from soundfix.districts.cutting.site_map import SiteMap
from soundfix.districts.options import DistrictOptions
from soundfix.districts.plan import NO_DISTRICT, WHOLE_SITE, Plan
from soundfix.model import earth
from soundfix.model.calibration import Calibration, State
from soundfix.model.report import Roster
from soundfix.model.tie import Tie
from soundfix.store.schema.records import CALIBRATOR, district_seat
from tests.support.districts.cutting_by_places import map_of

OWN, MARGIN_M = 200, 700.0
ORIGIN = (-24.0, 31.5)


def scattered_m(count, seed=0):
    """Return points at Fernmoor's density, from west to east, on ground twice as wide as it is high."""
    xy_m = np.random.default_rng(seed).uniform(0, 1, (count, 2)) * [2, 1] * np.sqrt(count / 13.3e-6 / 2)
    return xy_m[np.argsort(xy_m[:, 0])]


def ties_at(xy_m, origin=ORIGIN):
    lons, lats = earth.projection(origin)(*xy_m.T, inverse=True)
    return [Tie(f"a{array}", lats[array], lons[array], 7.0) for array in range(len(xy_m))]


class Site:
    def __init__(self, count, ties=()):
        self.roster, self.plan, self.now_s = Roster(), WHOLE_SITE, 0.0
        self.planner = SitePlanner(self.roster, lambda _: [], DistrictOptions(OWN, MARGIN_M))
        self.planner.set_ties(ties)
        self.grow_to(count)

    def grow_to(self, count):
        for array in range(count):
            self.roster.arrays.add(f"a{array}")

    def run(self, calibration=None):
        """Let a minute pass, and return how many plans it brought."""
        count, site = 0, SiteMap.of(calibration or Calibration())
        for _ in range(30):
            self.now_s += 2.0
            if plan := self.planner.replan(self.now_s, self.plan, site).plan:
                self.plan, count = plan, count + 1
        return count


def assert_well_cut(plan, xy_m):
    assert NO_DISTRICT not in plan.homes(len(xy_m))
    for district, margin in plan.margins.items():
        own = plan.own(district, len(xy_m))
        away_m = KDTree(xy_m[own]).query(xy_m)[0]
        assert len(own) <= 1.5 * OWN
        assert np.isin(np.flatnonzero(away_m < 0.84 * MARGIN_M), plan.read(district, len(xy_m))).all()
        assert ((away_m[margin] > 0) & (away_m[margin] < 1.16 * MARGIN_M)).all()
    # Squares of this size, with neighbours on all sides, would have margins of 0.82 times their own arrays.
    assert sum(map(len, plan.margins.values())) < 0.82 * len(xy_m)


def test_districts_that_touch_on_a_starting_sites_map_get_a_thin_margin():
    xy_m, site = scattered_m(3 * OWN), Site(3 * OWN)
    home = 1 + np.arange(3 * OWN) // OWN
    site.plan, xy_m[-OWN // 2 :] = Plan(home, dict.fromkeys((1, 2, 3), home[:0])), np.nan
    assert site.run(map_of(xy_m)) == 1 and (site.plan.home == home).all()
    others_m = KDTree(xy_m[:OWN]).query(xy_m[OWN : 2 * OWN])[0]
    is_read = np.isin(np.arange(OWN, 2 * OWN), site.plan.margins[1])
    assert is_read[others_m < 0.5 * MARGIN_M].all() and 0 < others_m[is_read].max() < 0.6 * MARGIN_M


def test_a_small_site_stays_whole():
    assert Site(2 * OWN, ties_at(scattered_m(2 * OWN))).run() == 0


@pytest.mark.parametrize("was_cut_by_0_7_0", [False, True])
def test_each_half_of_a_mapped_site_that_grows_gets_a_seat_that_calibrates(was_cut_by_0_7_0):
    xy_m = scattered_m(2 * OWN + 2)
    site = Site(len(xy_m))
    if was_cut_by_0_7_0:
        site.plan = Plan(np.arange(len(xy_m)) // (OWN + 1), dict.fromkeys((0, 1), np.zeros(0, np.int64)))
    site.run(map_of(xy_m))
    assert_well_cut(site.plan, xy_m)
    seats = set(map(district_seat, site.plan.districts))
    assert len(seats) == 2 and CALIBRATOR not in seats


def test_a_large_site_of_which_nothing_is_known_has_no_district():
    site = Site(2000, ties_at(scattered_m(2000))[::250])
    assert site.run() == 1
    assert site.plan.districts == []


@pytest.mark.parametrize("origin", [ORIGIN, (-16.8, 179.95), (89.99, 0.0)])
def test_ties_give_compact_districts_of_one_size(origin):
    xy_m = scattered_m(2000)
    site = Site(2000, ties_at(xy_m, origin))
    site.run()
    assert_well_cut(site.plan, xy_m)
    assert np.unique(site.plan.home, return_counts=True)[1].tolist() == [OWN] * 10


@pytest.mark.parametrize("origin", [None, ORIGIN])
def test_a_map_that_agrees_with_the_ties_changes_nothing(origin):
    xy_m = scattered_m(2000)
    site = Site(2000, ties_at(xy_m))
    site.run()
    assert site.run(map_of(xy_m + np.random.default_rng(1).normal(0, 7, xy_m.shape), origin)) == 0


def test_an_array_that_the_map_finds_elsewhere_changes_its_home_alone():
    xy_m = scattered_m(2000)
    site = Site(2000)
    site.run(map_of(xy_m))
    before = site.plan.home
    xy_m[0] = xy_m[-1] - 20
    assert site.run(map_of(xy_m)) == 1
    assert site.plan.home.tolist() == [before[-1], *before[1:]]
    assert_well_cut(site.plan, xy_m)


def test_districts_split_as_a_site_is_laid_out_and_no_number_comes_back():
    xy_m, site, ended = scattered_m(2000), Site(0), set()
    for count in range(50, 2001, 50):
        before = set(site.plan.districts)
        site.grow_to(count)
        assert site.run(map_of(xy_m[:count])) <= 2
        assert not ended & set(site.plan.districts)
        ended |= before - set(site.plan.districts)
    assert_well_cut(site.plan, xy_m)
    assert 7 <= len(site.plan.districts) <= 14


def striped(sizes):
    """Return a site whose districts are stripes of these sizes, from west to east."""
    site, numbers = Site(sum(sizes)), range(1, len(sizes) + 1)
    site.plan = Plan(np.repeat(numbers, sizes), dict.fromkeys(numbers, np.zeros(0, np.int64)))
    return site


def test_a_small_district_joins_its_neighbour():
    site = striped([250, 250, 200, 60])
    site.run(map_of(scattered_m(760)))
    assert np.bincount(site.plan.home).tolist() == pytest.approx([0, 250, 250, 260], abs=2)


def test_thin_districts_are_cut_afresh_from_the_map_and_only_once():
    xy_m, site = scattered_m(4000), striped([OWN] * 20)
    for _ in range(12):
        site.run(map_of(xy_m))
    assert_well_cut(site.plan, xy_m)
    assert sum(site.run(map_of(xy_m)) for _ in range(12)) == 0


def test_arrays_without_a_tie_go_with_their_gateway():
    xy_m = scattered_m(2000)
    site = Site(2000, [tie for array, tie in enumerate(ties_at(xy_m)) if array % 10])
    site.roster.gateways.update({array: str(cell) for array, cell in enumerate(xy_m // 1500)})
    site.run()
    assert NO_DISTRICT not in site.plan.home


def test_a_lost_array_follows_its_new_gateway_but_not_one_beside_its_old():
    xy_m, site = scattered_m(2000), Site(2000)
    gateways, calibration = site.roster.gateways, map_of(xy_m)
    gateways.update({array: str(cell) for array, cell in enumerate(xy_m // 1500)})
    site.run(calibration)
    before, nearest = site.plan.home, KDTree(xy_m).query(xy_m, 2)[1][:, 1]
    on_border = np.flatnonzero(before != before[nearest])
    gateways.update({0: gateways[1999]} | {array: gateways[nearest[array]] for array in on_border.tolist()})
    calibration.arrays["state"][[0, *on_border]] = State.SUSPECT
    assert site.run(calibration) == 1
    assert site.plan.home.tolist() == [before[-1], *before[1:]]


def test_a_lost_array_follows_its_new_tie_once_that_has_been_taken():
    xy_m = scattered_m(2000)
    ties, calibration = ties_at(xy_m), map_of(xy_m, ORIGIN)
    site = Site(2000, [*ties, Tie("a0", ties[-1].lat + 1e-4, ties[-1].lon, 7.0, time=70.0)])
    calibration.arrays["state"][0] = State.SUSPECT
    site.run(calibration)
    assert_well_cut(site.plan, xy_m)
    assert site.plan.home[0] != site.plan.home[-1]
    site.run(calibration)
    assert site.plan.home[0] == site.plan.home[-1]
