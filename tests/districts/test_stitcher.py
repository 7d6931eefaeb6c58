"""The stitcher alone, on a site that is 320 km from east to west: first without noise, then with it."""

from dataclasses import replace

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.state.sim3 import tied_axes
from soundfix.districts.assignment import assign
from soundfix.districts.compose import compose
from soundfix.districts.cutting.places import mapped_points_m, site_map
from soundfix.districts.cutting.site_map import SiteMap
from soundfix.districts.overview import Overview, briefs_of, stitched_briefs
from soundfix.districts.stitching.pieces import condense
from soundfix.model.calibration import position_covariance_m2
from tests.support.districts.drawn import NOW_S, DrawnSite
from tests.support.districts.stitcher import stitched
from tests.support.open_bugs import open_bug


def squared_sigmas(site, found):
    errors_m, covariance_m2 = site.errors_m(found), position_covariance_m2(found, found.placements)
    return np.vecdot(errors_m, np.linalg.solve(covariance_m2, errors_m[:, :, None])[:, :, 0])


def test_exact_maps_and_clocks_give_the_earth_and_one_time():
    found = stitched(site := DrawnSite(26, 2, 300, 60, 0.0, seed=1))
    assert len(found.frames) == 1 and np.abs(site.errors_m(found)).max() < 1.1
    xy_m = found.placements["position_m"][:, :2]
    pairs = KDTree(xy_m).query_pairs(700.0, output_type="ndarray")
    late_s = found.clocks["offset_s"] - site.offsets_s[found.clocks["array"]]
    assert np.abs(np.diff(late_s[pairs])).max() < 1e-3 and np.ptp(found.clocks["drift"]) < 1e-9
    assert np.ptp(found.regions["wind_mps"], axis=0).max() < 0.03


def test_the_planners_small_rows_give_the_composed_map():
    site = DrawnSite(3, 2, 200, 8, 1.0, seed=1)
    # The rows hold whole metres, in each district's own axes.
    for position_m in (each.calibration.placements["position_m"] for each in site.versions):
        position_m[:] = position_m.round()
    briefs = [(each.district, each.arrays, briefs_of(each.calibration)) for each in site.versions]
    found = site.maker().advance(NOW_S).stitch
    small, whole = (
        site_map(Overview(1, found.frames, stitched_briefs(site.plan, found, briefs))),
        SiteMap.of(stitched(site)),
    )
    assert np.allclose(mapped_points_m(small, 1200), mapped_points_m(whole, 1200), rtol=0, atol=0.05)


def test_the_stated_errors_hold_the_true_ones():
    for seed, num_ties in enumerate((8, 8, 60, 1000)):
        found = stitched(site := DrawnSite(13, 2, 300, num_ties, 1.0, seed))
        sigmas2 = squared_sigmas(site, found)
        assert len(found.frames) == 1 and len(found.rejected_ties) <= num_ties / 200
        assert np.mean(sigmas2 > 5.99) <= 0.05 and np.median(sigmas2) > 0.02


def test_bowed_districts_meet_without_a_step_in_height(monkeypatch):
    def bowed(found, *rest):
        at_m = found.placements["position_m"]
        at_m[:, 2] += 1.5e-6 * (at_m[:, 0] - at_m[:, 0].mean()) * (at_m[:, 1] - at_m[:, 1].mean())
        return condense(found, *rest)

    def steps_m(stitch):
        found = compose(site.plan, stitch, site.versions).placements
        pairs = KDTree(found["position_m"][:, :2]).query_pairs(600.0, output_type="ndarray")
        pairs = pairs[np.ptp(site.plan.home[found["array"][pairs]], axis=1) > 0]
        return np.quantile(np.ptp(found["position_m"][pairs, 2], axis=1), 0.9)

    monkeypatch.setattr("tests.support.districts.drawn.condense", bowed)
    stitch = (site := DrawnSite(3, 3, 1000, 8, 0.0, seed=2)).maker().advance(NOW_S).stitch
    rigid = {key: replace(each, bumps_m=None) for key, each in stitch.alignments.items()}
    assert steps_m(stitch) < 8.0 < 20.0 < steps_m(replace(stitch, alignments=rigid))


def test_only_the_arrays_beside_a_border_that_nothing_measures_are_doubted():
    site = DrawnSite(2, 2, 1000, 8, 1.0, seed=3)
    home, margins = site.plan.home, site.plan.margins
    beside = np.concatenate([margins[each][home[margins[each]] == 1 - each] for each in (0, 1)])
    margins |= {each: np.setdiff1d(margins[each], beside) for each in (0, 1)}
    site.versions = [site.version(assignment) for assignment in assign(site.plan, 1)]
    found = np.sort(stitched(site).placements, order="array")
    pairs = KDTree(found["position_m"][:, :2]).query_pairs(500.0, output_type="ndarray")
    touching = found[pairs[home[pairs].sum(axis=1) == 1]]
    assert np.median(touching["position_sigma_m"]) > 10 and np.median(touching["height_sigma_m"]) > 50
    assert np.quantile(np.delete(found, beside)["position_sigma_m"], 0.99) < 3


def test_a_bent_map_that_alone_joins_two_others_leaves_them_inside_their_ellipses(monkeypatch):
    def kinked(found, arrays, assignment, ties):
        if assignment.district == 1:
            at_m, east = found.placements["position_m"], site.lon[arrays] > np.median(site.lon[arrays])
            at_m[east] = (at_m[east] - at_m.mean(axis=0)) @ tied_axes((0, 0), 0.08, False) + at_m.mean(axis=0)
        return condense(found, arrays, assignment, ties if assignment.district == 0 else [])

    site = DrawnSite(3, 1, 300, 24, 1.0, seed=1)
    monkeypatch.setattr("tests.support.districts.drawn.condense", kinked)
    site.versions = [site.version(assignment) for assignment in assign(site.plan, 1)]
    assert np.mean(squared_sigmas(site, stitched(site)) > 5.99) <= 0.05


def test_the_doubt_beyond_a_lone_join_spares_the_held_part_and_ends_with_the_maps_youth(monkeypatch):
    def founded_now(found, arrays, assignment, ties):
        found = replace(found, frames=(replace(found.frames[0], founded_s=NOW_S),))
        return condense(found, arrays, assignment, ties if assignment.district == 0 else [])

    def sigmas_m(site, maker, age_s):
        found = compose(site.plan, maker.advance(NOW_S + age_s).stitch, site.versions).placements
        each_m, homes = found["shared_covariance_m2"][:, 1, 1] ** 0.5, site.plan.home[found["array"]]
        return np.array([np.median(each_m[homes == home]) for home in np.unique(homes)])

    monkeypatch.setattr("tests.support.districts.drawn.condense", founded_now)
    chain, ring = DrawnSite(3, 1, 300, 24, 1.0, seed=1), DrawnSite(2, 2, 300, 32, 1.0, seed=1)
    maker = chain.maker()
    first_m, young_m, old_m = (sigmas_m(chain, maker, age_s) for age_s in (0, 100, 200))
    assert min(first_m[2], young_m[2]) > 500 and max(first_m[0], young_m[0]) < 20 and old_m.max() < 100
    assert sigmas_m(ring, ring.maker(), 0).max() < 100


def test_a_poor_fit_at_a_corner_does_not_part_a_district_from_the_site():
    assert len(DrawnSite(28, 3, 200, 8, 1.0, seed=1).maker().advance(NOW_S).stitch.frames) == 1


@open_bug("The doubt beyond a lone join ends with its map's youth, even if that map is still bent")
def test_ellipses_hold_beyond_a_map_that_stays_bent(monkeypatch):
    def bent(found, arrays, assignment, ties):
        """The middle district's half that lies beyond its own middle is turned by four degrees."""
        if assignment.district == 1:
            xy_m, is_east = found.placements["position_m"][:, :2], lon[arrays] > np.median(lon[arrays])
            xy_m[is_east] += (xy_m[is_east] - xy_m.mean(axis=0)) @ [[0, 0.07], [-0.07, 0]]
        return condense(found, arrays, assignment, ties if assignment.district == 0 else [])

    lon = DrawnSite(3, 1, 300, 24, 1.0, seed=1).lon
    monkeypatch.setattr("tests.support.districts.drawn.condense", bent)
    maker = (site := DrawnSite(3, 1, 300, 24, 1.0, seed=1)).maker()
    maker.advance(NOW_S)
    found = compose(site.plan, maker.advance(NOW_S + 600).stitch, site.versions)
    is_beyond = site.plan.home[found.placements["array"]] == 2
    assert np.mean(squared_sigmas(site, found)[is_beyond] > 5.99) <= 0.05
