"""Thunder that still gets a line must carry a doubt."""

import numpy as np

from soundfix.locate.locator import Locator
from soundfix.model.measurement import Sensing
from soundfix.site.feed.doubts import is_weak
from tests.support.locate.coincidences import QUIET
from tests.support.locate.forest import changed, numbered, play, sigmas2
from tests.support.open_bugs import open_bug
from tests.support.site.stage import GROVE, Stage
from tests.support.site.unplaced import thunder

CLOUD_M = [-1500, -1500, 1000], [1500, 1500, 3000]


def clap(from_m):
    reports = thunder(60.0, from_m)
    reports["array_time_s"] += GROVE.clocks["offset_s"]
    reports["duration_s"] = 2.5
    return reports


def test_lightning_that_strikes_among_the_arrays_is_not_left_standing_as_a_sure_shot():
    stage = Stage(clap((50.0, 100.0, 0.0)), clap((200.0, 0.0, 1500.0)), calibration=QUIET)
    stage.until(100)
    assert {line.may_be for line in stage.standing()} == {"thunder"}


def faint_clap_lines(from_m, rng):
    """Return the lines of a clap that a fifth of the arrays hear, none of which measures elevation."""
    reports = clap(from_m)[rng.random(49) < 0.2]
    reports["array_time_s"] += rng.normal(0, 0.04, len(reports))
    reports["doa"] += rng.normal(0, 0.08, (len(reports), 3))
    reports["doa"][:, 2] = 0
    reports["doa"] /= np.linalg.norm(reports["doa"], axis=1, keepdims=True)
    flat = changed(GROVE, "placements", sensing=Sensing.AZIMUTH)
    return [each for each in play(Locator(flat), numbered(reports)) if each.fix]


def test_a_faint_clap_over_flat_arrays_gets_no_line_that_misses_it_without_a_doubt():
    rng = np.random.default_rng(0)
    for from_m in rng.uniform(*CLOUD_M, (200, 3)):
        assert all(is_weak(each) or sigmas2(each, *from_m[:2]) < 6 for each in faint_clap_lines(from_m, rng))


@open_bug("Without elevations, a few reports of a high source can fit a place on the ground")
def test_a_faint_clap_over_flat_arrays_gets_no_line_that_misses_it():
    for rng in map(np.random.default_rng, (49, 154, 219)):
        from_m = rng.uniform(*CLOUD_M)
        assert all(sigmas2(each, *from_m[:2]) < 6 for each in faint_clap_lines(from_m, rng))
