"""A saw that a few flat arrays hear now and then is found, and their own steady sources make none."""

from dataclasses import replace

import numpy as np
import pytest

from soundfix.locate.locator import Locator
from soundfix.model.location import SIGMAS_95
from soundfix.model.measurement import Sensing
from soundfix.model.report import OTHER_KIND
from tests.support.locate.forest import (
    CHAINSAW,
    GUNSHOT,
    START_S,
    changed,
    drone,
    forest,
    numbered,
    play,
    sigmas2,
    standing,
)
from tests.support.locate.sky import strays

CLUTTER_HZ = 0.2
_SITE = changed(forest(side=9), "placements", sensing=Sensing.AZIMUTH, frame_from_array=np.eye(3))
SITE = replace(_SITE, noise=replace(_SITE.noise, clutter_hz=CLUTTER_HZ))


def among_strays(rng, *parts):
    false = strays(rng, 300, CLUTTER_HZ)
    false["kind"] = rng.choice([OTHER_KIND, GUNSHOT, CHAINSAW], len(false))
    reports = numbered(false, *parts)
    reports["doa"] *= [1, 1, 0] / np.hypot(*reports["doa"].T[:2])[:, None]
    return reports


def test_faint_saws_are_located():
    found, held = [], []
    for seed in range(20):
        rng = np.random.default_rng(seed)
        x_m, y_m = rng.uniform(-700, 700, 2)
        saw = drone(SITE, np.array([x_m, y_m, 0]), 150, 300, half_range_m=450, seed=seed)
        lines = standing(play(Locator(SITE), among_strays(rng, saw[rng.random(len(saw)) < 0.45])))
        runs = [line for line in lines if line.sort and line.time_s > START_S + 150]
        found.append(bool(runs))
        held += [sigmas2(line, x_m, y_m) < SIGMAS_95**2 for line in runs]
    assert np.mean(found) >= 0.9
    assert np.mean(held) >= 0.95


@pytest.mark.parametrize("share", [0.1, 0.5])
def test_cicadas_that_pass_for_saws_make_no_run(share):
    for seed in range(5):
        rng = np.random.default_rng(seed)
        songs = strays(rng, 300, 0.15)
        songs = songs[(rng.random(81) < share)[songs["array"]]]
        bearing_rad = rng.uniform(0, 7, 81)[songs["array"]] + rng.normal(0, 0.04, len(songs))
        songs["kind"], songs["doa"][:, 0], songs["doa"][:, 1] = (
            CHAINSAW,
            np.cos(bearing_rad),
            np.sin(bearing_rad),
        )
        assert not [line for line in play(Locator(SITE), among_strays(rng, songs)) if line.sort], seed
