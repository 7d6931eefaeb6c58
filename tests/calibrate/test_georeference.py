import numpy as np
import pyproj
import pytest
from scipy.spatial.transform import Rotation

from soundfix.calibrate.georeference.distortion import share_left
from soundfix.calibrate.georeference.georeference import georeference
from soundfix.model.earth import projection
from soundfix.model.location import SIGMAS_95
from soundfix.model.tie import Tie
from tests.support.calibrate.georeference import Site
from tests.support.open_bugs import open_case

GEOD = pyproj.Geod(ellps="WGS84")


@pytest.mark.parametrize(
    "centre", [(54.3, -2.4), (-16.8, 179.999), (0.0, -180.0), (89.99, 30.0), (-90.0, 0.0)]
)
@pytest.mark.parametrize("count", [2, 8])
def test_exact_ties_place_every_array_anywhere_on_earth(centre, count):
    site = Site(centre=centre, scale=1.01)
    fit = site.fit(np.zeros(count), scale_sigma=0.02, accuracy_m=0.1)
    lon, lat = projection(fit.origin_lat_lon)(*fit.apply(site.frame_m)[:, :2].T, inverse=True)
    assert GEOD.inv(lon, lat, *site.plane(site.true.real, site.true.imag, inverse=True))[2].max() < 0.02
    assert fit.rejected == ()


def test_the_scale_is_blended_with_its_prior():
    site = Site(scale=1.001)
    assert site.fit(np.zeros(8), scale_sigma=1e-6).scale == pytest.approx(1, abs=1e-6)
    assert site.fit(np.zeros(8), scale_sigma=1.0).scale == pytest.approx(1 / 1.001, abs=1e-6)
    assert 0.9992 < site.fit(np.zeros(8), scale_sigma=5e-4).scale < 0.9998


@pytest.mark.parametrize(("count", "phone_factor"), [(2, 1), (4, 2), (5, 2), (8, 1), (8, 2)])
def test_ellipses_hold_on_19_sites_of_20(count, phone_factor):
    failed, majors_m = 0, []
    for seed in range(200):
        site = Site(seed, scale=1 + 0.002 * np.random.default_rng(seed + 1000).normal())
        fit = site.fit(phone_factor * site.phone_errors_m(count))
        failed += fit is None or site.misses(fit) > 0.05
        majors_m.append(
            SIGMAS_95 * np.median(np.linalg.eigvalsh(fit.covariance_m2(site.frame_m))[:, 1]) ** 0.5
        )
    assert failed <= 10
    assert (count, phone_factor) != (8, 1) or np.median(majors_m) < 12


@pytest.mark.parametrize("off_m", [80, 3000j, 9e6, 1.99e7j])
@pytest.mark.parametrize("count", [4, 8, 100])
def test_a_wrong_tie_is_set_aside_and_named(off_m, count):
    site = Site()
    offsets_m = site.phone_errors_m(count)
    offsets_m[0] += off_m
    fit = site.fit(offsets_m)
    assert [tie for tie, _ in fit.rejected] == [0]
    assert "from where the other ties put" in fit.rejected[0][1]
    assert site.misses(fit) == 0


def failed_sites(count, off_m=0.0, scale=1.0):
    """Of a hundred whose first tie is so far out, in any direction, how many are tied and miss over 5%."""
    failed = 0
    for seed in range(100):
        site = Site(seed, scale=scale)
        offsets_m = site.phone_errors_m(count)
        offsets_m[0] += off_m * np.exp(2j * np.pi * site.rng.random())
        fit = site.fit(offsets_m, scale_sigma=0.005)
        failed += fit is not None and site.misses(fit) > 0.05
    return failed


@pytest.mark.parametrize(
    ("count", "off_m"),
    [
        (3, 150),
        (4, 60),
        (3, 30),
        (3, 60),
        (2, 30),
        (2, 60),
        open_case(2, 150, reason="journal/bugs/r30-few-ties.md"),
    ],
)
def test_ellipses_cover_a_wrong_tie_that_is_not_set_aside(count, off_m):
    assert failed_sites(count, off_m) <= 5


@pytest.mark.parametrize("count", [8, 40, 200])
def test_ellipses_hold_a_bias_that_all_the_phones_share(count):
    failed = 0
    for site in map(Site, range(40)):
        bias_m = 4 * np.exp(2j * np.pi * site.rng.random())
        failed += site.misses(site.fit(site.phone_errors_m(count) + bias_m)) > 0.05
    assert failed <= 2


def test_a_survey_that_is_finer_than_any_phone_has_no_such_bias():
    site = Site()
    fit = site.fit(site.phone_errors_m(40, 0.05), accuracy_m=0.05)
    assert SIGMAS_95 * np.linalg.eigvalsh(fit.covariance_m2(site.frame_m)).max() ** 0.5 < 0.2


def test_three_ties_cover_a_scale_that_is_three_per_cent_out():
    assert failed_sites(3, scale=1.03) <= 5


def test_it_declines_rather_than_guess():
    site = Site()
    assert site.fit(np.zeros(1)) is None
    assert site.fit(np.array([0, site.true[1] - site.true[0]])) is None  # the distance is twice the frame's
    assert site.fit(site.rng.uniform(-2000, 2000, (6, 2)) @ [1, 1j]) is None
    # The third is mirrored across the line of the first two, so it fits either of them alone.
    a, b, c = site.true[:3]
    assert site.fit(np.array([0, 0, a + (b - a) * np.conj((c - a) / (b - a)) - c])) is None
    site.true[1], site.frame_m[1] = site.true[0], site.frame_m[0]
    assert site.fit(np.zeros(2)) is None


def test_the_origin_is_round_and_is_kept_unless_far_away():
    site = Site()
    assert all(value == round(value, 2) for value in site.fit(np.zeros(3)).origin_lat_lon)
    assert site.fit(np.zeros(3), origin_lat_lon=(54.0, -2.0)).origin_lat_lon == (54.0, -2.0)
    assert site.fit(np.zeros(3), origin_lat_lon=(4.0, 80.0)).origin_lat_lon == pytest.approx(
        (54.3, -2.4), abs=0.1
    )


@pytest.mark.parametrize("scale", [0.965, 1.015])
def test_ties_overrule_a_scale_that_is_far_beyond_its_sigma(scale):
    for seed in range(10):
        site = Site(seed, scale=scale)
        fit = site.fit(site.phone_errors_m(8))
        assert not fit.rejected, seed
        assert fit.scale * scale == pytest.approx(1, abs=0.003), seed
        assert site.misses(fit) <= 0.05, seed


def test_two_ties_that_are_further_apart_than_their_arrays_are_refused():
    site = Site()
    along = (site.true[0] - site.true[1]) / abs(site.true[0] - site.true[1])
    assert site.fit(np.array([10 * along, 0]))
    assert site.fit(np.array([90 * along, 0])) is None


def test_ties_in_one_part_of_a_hinged_map_do_not_vouch_for_the_other():
    site, hinge_rad = Site(), 0.02
    site.true[:8] = 3000 + 500 * np.exp(2j * np.pi * np.arange(8) / 8)
    place = site.true.copy()
    place[:8] += 1j * hinge_rad * (place[:8] - 3000)
    site.frame_m[:, :2] = np.column_stack([place.real, place.imag])
    lon, lat = site.plane(site.true.real, site.true.imag, inverse=True)
    ties = [Tie(f"a{i}", lat[i], lon[i], 3.0) for i in range(8)]
    bending_m2 = np.tile((500 * hinge_rad / 2) ** 2 * np.eye(2), (8, 1, 1))
    fit = georeference(site.frame_m[:8], ties, 0.002, bending_m2)
    assert site.misses(fit) < 0.05
    among_m2 = fit.covariance_m2(site.frame_m[:8])
    assert np.sqrt(np.linalg.eigvalsh(among_m2)).max() < 5


def leaning_site(seed, lean_rad):
    """A site on a 20° slope with hills, in a frame whose z is this far from the vertical."""
    site = Site(seed)
    east_m, north_m = site.true.real, site.true.imag
    true_m = np.column_stack([east_m, north_m, 0.36 * east_m + 100 * np.sin(north_m / 700)])
    site.frame_m = Rotation.from_euler("yz", [lean_rad, seed]).apply(true_m)
    return site


def test_exact_ties_level_a_frame_that_leans_by_eight_degrees():
    site = leaning_site(0, 0.14)
    fit = site.fit(np.zeros(8), accuracy_m=0.1, tilt_sigma_rad=0.1)
    assert abs(fit.tilt) == pytest.approx(0.14, abs=1e-3)
    assert np.abs(site.errors_m(fit)).max() < 0.1


@pytest.mark.parametrize("count", [2, 8])
def test_ellipses_hold_on_19_leaning_sites_of_20(count):
    failed = 0
    for seed in range(100):
        site = leaning_site(seed, np.random.default_rng(seed + 1000).normal(0, 0.08))
        fit = site.fit(site.phone_errors_m(count), tilt_sigma_rad=0.1)
        failed += fit is None or site.misses(fit) > 0.05
    assert failed <= 5


def test_ties_that_span_the_map_measure_its_distortion_and_others_leave_it_in_doubt():
    def left_m(count, true_m, spread=1.0):
        misses_m = np.hypot(*np.random.default_rng(0).normal(0, np.hypot(5, true_m), (2, count)))
        return 22 * share_left(misses_m, np.full(count, 5.0**2), np.full(count, 22.0**2), spread) ** 0.5

    assert left_m(8, 0) < 7 < 15 < left_m(8, 15) < 30
    assert left_m(2, 0) == pytest.approx(22, rel=0.1)
    assert left_m(8, 0, spread=0.05) > 18


def test_ties_stand_up_a_hillside_that_flat_arrays_mapped_as_level():
    site = Site()
    site.frame_m[:, :2] = np.column_stack([site.true.real / np.cos(0.35), site.true.imag])
    fit = site.fit(site.phone_errors_m(8), tilt_sigma_rad=0.3)
    assert not fit.rejected
    assert abs(fit.tilt) == pytest.approx(0.35, abs=0.02)
    assert site.misses(fit) <= 0.05


def test_a_hillside_that_the_map_slopes_the_wrong_way_is_turned_back():
    site = Site()
    site.true /= 2
    height_m = 0.15 * site.true.real + 80 * np.sin(site.true.imag / 500)
    true_m = np.column_stack([site.true.real, site.true.imag, height_m])
    site.frame_m = Rotation.from_rotvec([0, 0.28, 0]).apply(true_m)
    fit = site.fit(site.phone_errors_m(8), tilt_sigma_rad=0.3)
    assert not fit.rejected
    assert abs(fit.tilt) == pytest.approx(0.28, abs=0.05)
    assert site.misses(fit) <= 0.05


def hillside_with_ties_in_a_plane(seed, count, tilt_sigma_rad, off_plane_m=0.0):
    """Return a hilly site whose map leans at random, and the fit of ties that stand on its overall slope."""
    site = Site(seed)
    site.true /= 2
    hills_m = 120 * np.sin(site.true.imag / 500)
    hills_m[:count] = site.rng.normal(0, off_plane_m, count)
    true_m = np.column_stack([site.true.real, site.true.imag, 0.18 * site.true.real + hills_m])
    site.frame_m = Rotation.from_euler("yz", [site.rng.normal(0, tilt_sigma_rad), seed]).apply(true_m)
    return site, site.fit(site.phone_errors_m(count), tilt_sigma_rad=tilt_sigma_rad)


@pytest.mark.parametrize(
    ("count", "tilt_sigma_rad", "off_plane_m"), [(4, 0.3, 0), (8, 0.3, 0), (8, 0.3, 10), (8, 0.15, 0)]
)
def test_ellipses_cover_both_slopes_of_ties_that_lie_in_one_plane(count, tilt_sigma_rad, off_plane_m):
    sites = [hillside_with_ties_in_a_plane(seed, count, tilt_sigma_rad, off_plane_m) for seed in range(40)]
    assert sum(fit is None or site.misses(fit) > 0.05 for site, fit in sites) <= 2


@pytest.mark.parametrize(("tilt_sigma_rad", "off_plane_m"), [(0.3, 100), (0.02, 0)], ids=["ties", "gravity"])
def test_a_slope_that_is_known_costs_nothing(tilt_sigma_rad, off_plane_m):
    for seed in range(10):
        site, fit = hillside_with_ties_in_a_plane(seed, 8, tilt_sigma_rad, off_plane_m)
        assert np.abs(site.frame_m @ fit.rotation.T @ fit.other_slope.T).max() < 1, seed
