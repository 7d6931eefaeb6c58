"""The stitcher alone, on a site that is 320 km from east to west: first without noise, then with it."""

from dataclasses import replace

import numpy as np
from scipy.spatial import KDTree

from soundfix.districts.compose import compose
from soundfix.districts.cutting.places import mapped_points_m, site_map
from soundfix.districts.cutting.site_map import SiteMap
from soundfix.districts.overview import Overview, briefs_of, stitched_briefs
from soundfix.districts.stitching.pieces import condense
from soundfix.model.calibration import position_covariance_m2
from tests.districts.drawn import NOW_S, DrawnSite


def stitched(site):
    return compose(site.plan, site.maker().advance(NOW_S).stitch, site.versions)


def test_exact_maps_and_clocks_give_the_earth_and_one_time():
    found = stitched(site := DrawnSite(26, 2, 300, 60, 0.0, seed=1))
    assert len(found.frames) == 1 and np.abs(site.errors_m(found)).max() < 1.5
    xy_m = found.placements["position_m"][:, :2]
    pairs = KDTree(xy_m).query_pairs(700.0, output_type="ndarray")
    late_s = found.clocks["offset_s"] - site.offsets_s[found.clocks["array"]]
    assert np.abs(np.diff(late_s[pairs])).max() < 1e-3 and np.ptp(found.clocks["drift"]) < 1e-9
    assert np.ptp(found.regions["wind_mps"], axis=0).max() < 0.05


def test_the_planners_small_rows_give_the_composed_map():
    site = DrawnSite(3, 2, 200, 8, 1.0, seed=1)
    briefs = [(each.district, each.arrays, briefs_of(each.calibration)) for each in site.versions]
    found = site.maker().advance(NOW_S).stitch
    small, whole = (
        site_map(Overview(1, found.frames, stitched_briefs(site.plan, found, briefs))),
        SiteMap.of(stitched(site)),
    )
    assert np.allclose(mapped_points_m(small, 1200), mapped_points_m(whole, 1200), rtol=0, atol=0.8)


def test_the_stated_errors_hold_the_true_ones():
    for seed, num_ties in enumerate((8, 8, 60, 1000)):
        found = stitched(site := DrawnSite(13, 2, 300, num_ties, 1.0, seed))
        errors_m, covariance_m2 = site.errors_m(found), position_covariance_m2(found, found.placements)
        sigmas2 = np.vecdot(errors_m, np.linalg.solve(covariance_m2, errors_m[:, :, None])[:, :, 0])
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

    monkeypatch.setattr("tests.districts.drawn.condense", bowed)
    stitch = (site := DrawnSite(3, 3, 1000, 8, 0.0, seed=2)).maker().advance(NOW_S).stitch
    rigid = {key: replace(each, bumps_m=None) for key, each in stitch.alignments.items()}
    assert steps_m(stitch) < 8.0 < 20.0 < steps_m(replace(stitch, alignments=rigid))


def test_a_poor_fit_at_a_corner_does_not_part_a_district_from_the_site():
    assert len(DrawnSite(28, 3, 200, 8, 1.0, seed=1).maker().advance(NOW_S).stitch.frames) == 1
