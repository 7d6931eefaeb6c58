"""A busy site with a fix under most arrays starts its map at those places, and needs no blind linking."""

from itertools import pairwise

import numpy as np
import pytest
from msgspec.structs import replace

from soundfix.calibrate.georeference import tie_fit
from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.tied.calibrator import SiteCalibrator
from soundfix.calibrate.tied.plan import is_from_ties
from soundfix.model.calibration import PLACEMENT, Calibration
from soundfix.model.tie import Tie
from tests.support.calibrate.driving import Drive, calibrated, errors_m, grove
from tests.support.calibrate.woods import Woods, lat_lon


def driven(world, ties, until_s):
    drive = Drive(world)
    drive.calibrator = SiteCalibrator(world.roster, Calibration(), CalibratorOptions())
    drive.calibrator.set_ties(ties)
    return drive.until(until_s)


def test_at_peak_the_first_map_is_from_sounds_and_comes_within_half_a_minute():
    world = grove(3, 100.0, num_arrays=120, fix_share=0.9)
    drive = driven(world, world.ties, 100)
    assert not any(is_from_ties(found) for _, found in drive.epochs)
    assert drive.first_time_s(lambda found: len(calibrated(found)) >= 60, 0) < 30
    assert len({frame.name for _, found in drive.epochs for frame in found.frames}) == 1
    unfixed = set(range(120)) - {world.roster.arrays.index[tie.array] for tie in world.ties}
    assert len(unfixed.intersection(calibrated(drive.last))) >= len(unfixed) - 1 > 5
    assert np.abs(errors_m(world, drive.last, scaled=True)).max() < 20


@pytest.mark.parametrize("fault", ["shuffled", "mirrored"])
def test_sounds_overrule_a_survey_that_is_wrong_throughout(fault):
    world = grove(3, 140.0, fix_share=1.0)
    ties, middle = world.ties, world.ties[0].lat
    wrong = {
        "shuffled": [replace(tie, array=other.array) for tie, other in pairwise(ties)],
        "mirrored": [replace(tie, lat=2 * middle - tie.lat) for tie in ties],
    }
    found = driven(world, wrong[fault], 140).last
    assert [frame.origin_lat_lon for frame in found.frames] == [None] and len(calibrated(found)) >= 54
    assert np.abs(errors_m(world, found, scaled=True)).max() < 20


def test_blunders_among_hundreds_of_ties_cost_one_fit(monkeypatch):
    rng, tied, fits = np.random.default_rng(0), np.zeros(400, PLACEMENT), []
    tied["position_m"][:, :2], tied["position_sigma_m"] = rng.uniform(-3000, 3000, (400, 2)), 1.0
    fixes_m = (tied["position_m"][:, :2] + rng.normal(0, 3, (400, 2))) @ [1, 1j]
    fixes_m[::40] += 120
    georeference = tie_fit.georeference
    monkeypatch.setattr(tie_fit, "georeference", lambda *given: fits.append(1) or georeference(*given))
    found = tie_fit.TieFitter(False).fit(
        [Tie(f"a{k}", *lat_lon(fix_m), 6.0) for k, fix_m in enumerate(fixes_m)],
        tied,
        np.zeros(400),
        np.arange(400) % 10,
        num_patches=10,
        spread_m2=6e6,
        scale_sigma=0.005,
        tilt_sigma_rad=0.02,
        origin=None,
    )
    assert [index for index, _ in found.refused] == list(range(0, 400, 40)) and len(fits) == 1


@pytest.mark.parametrize(("sounding_share", "latest_s"), [(0.0, 12), (0.4, 20)])
def test_ground_that_has_only_strays_does_not_wait_for_a_map_from_sounds(sounding_share, latest_s):
    woods = Woods(4, columns=20)
    woods.false_reports(0, 40, 0.8)
    everyone = woods.places
    edge_m = np.quantile(np.real(list(everyone.values())), sounding_share)
    woods.places = {array: place for array, place in everyone.items() if place.real < edge_m}
    for middle_m in (-2000, -1000):
        woods.sounds(0, 40, 1.0, middle_m)
    woods.places = everyone
    woods.wait(latest_s, 1)
    assert is_from_ties(woods.last) and (woods.last.arrays["clock"] >= 0).mean() > 0.95
