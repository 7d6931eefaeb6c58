"""Arrays in a line, and sounds that carry far beyond the arrays that expect them."""

import numpy as np
import pytest

from soundfix.locate.batch import associate
from soundfix.locate.locator import Locator
from soundfix.model.location import SIGMAS_95
from tests.support.locate.forest import blinded, changed, forest, hear, numbered, play, sigmas2, standing

LOCATORS = {
    "stream": lambda site, reports: standing(play(Locator(site), reports)),
    "batch": lambda site, reports: associate(reports, site).proposals(),
}


def road(off_m):
    """Sixteen arrays 200 m apart along the x axis, on alternate sides of it."""
    places = np.arange(16)
    return changed(
        forest(4),
        "placements",
        position_m=np.column_stack([200.0 * places - 1500, off_m * (-1) ** places, 0 * places]),
    )


def shots_beside(site, locate):
    rng = np.random.default_rng(3)
    for _ in range(30):
        spot_m = rng.uniform(-900, 900), rng.choice([-1, 1]) * rng.uniform(80, 300)
        reports = blinded(hear(site, *spot_m, count=7))
        reports["array_time_s"] += rng.normal(0, 0.003, len(reports))
        yield from ((each, spot_m) for each in locate(site, reports))


@pytest.mark.parametrize("locate", LOCATORS.values(), ids=LOCATORS)
def test_an_ellipse_holds_both_sides_of_a_line_of_arrays_with_no_directions(locate):
    shots = list(shots_beside(road(0.3), locate))
    assert len(shots) >= 15
    assert all(sigmas2(each, *spot_m) < SIGMAS_95**2 for each, spot_m in shots)


@pytest.mark.parametrize("locate", LOCATORS.values(), ids=LOCATORS)
def test_arrays_that_stand_well_off_the_line_keep_their_small_ellipses(locate):
    shots = list(shots_beside(road(150.0), locate))
    assert len(shots) >= 15
    assert np.median([each.fix.covariance_m2[2] for each, _ in shots]) < 10**2


def test_a_shot_that_is_heard_far_beyond_the_usual_range_is_one_sound():
    site, rng, shots = forest(15), np.random.default_rng(1), []
    for number in range(40):
        reports = hear(site, *rng.uniform(-1500, 1500, 2), 40 * number, count=225)
        reports["array_time_s"] += rng.normal(0, 0.003, len(reports))
        reports["received_s"] += rng.exponential(0.1, len(reports))
        reports["doa"] += rng.normal(0, 0.04, (len(reports), 3))
        reports["doa"] /= np.linalg.norm(reports["doa"], axis=1, keepdims=True)
        shots.append(reports[rng.random(len(reports)) < 0.95])
    assert len(LOCATORS["stream"](site, numbered(*shots))) == len(shots)
