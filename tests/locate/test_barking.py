"""A dog that barks beside a gun takes nothing from its shot, on a new site."""

import numpy as np
import pytest

from soundfix.model.report import OTHER_KIND
from tests.support.locate.coincidences import NEW, QUIET
from tests.support.locate.forest import hear
from tests.support.site.stage import GROVE, SPOTS_M, Stage, heartbeats


def barks(x_m, y_m, times_s, count):
    reports = np.concatenate([hear(GROVE, x_m, y_m, each, count) for each in times_s])
    reports["kind"] = OTHER_KIND
    return reports


def shot_lines(calibration, *reports):
    stage = Stage(heartbeats([0.0, 30.0, 60.0, 90.0]), *reports, calibration=calibration)
    stage.until(110)
    assert not [line for line in stage.standing("retracted") if line.kind == "gunshot"]
    return [line for line in stage.standing() if line.kind == "gunshot"]


@pytest.mark.parametrize("levels_db", [(90.0, 55.0), (np.nan, np.nan)], ids=["levels", "no levels"])
@pytest.mark.parametrize("from_s", [60.0, 54.0], ids=["after", "throughout"])
@pytest.mark.parametrize("seed", range(3))
def test_a_shot_stands_among_barks(seed, from_s, levels_db):
    rng, (x_m, y_m) = np.random.default_rng(seed), SPOTS_M[seed]
    shot, dog = (
        hear(GROVE, x_m, y_m, 60.0, 16),
        barks(x_m + 60, y_m, from_s + rng.uniform(0.6, 1.4, 12).cumsum(), 16),
    )
    shot["level_db"], dog["level_db"] = levels_db
    (line,) = shot_lines(NEW, shot, dog[rng.random(len(dog)) < 0.4])
    assert np.hypot(line.x - x_m, line.y - y_m) < 20 and line.ellipse.semi_major_m < 100


def test_a_shot_from_outside_is_no_echo_of_a_bark_at_the_same_moment():
    edge_m = GROVE.placements["position_m"][:, 0].max() + 60
    shot, dog = hear(GROVE, edge_m + 200, 50.0, 60.0, 9), barks(edge_m - 200, 50.0, [60.0], 16)
    assert len(shot_lines(QUIET, shot, dog)) == 1
