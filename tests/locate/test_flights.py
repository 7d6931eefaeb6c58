"""On a quiet site's vague clocks, a bullet's cracks do not pull a fix out of its ellipse."""

from dataclasses import replace

import numpy as np
import pytest

from soundfix.locate.batch import associate
from soundfix.locate.locator import Locator
from soundfix.model.calibration import UNKNOWN_HEADING_RAD
from tests.support.locate.cracks import HEADINGS_RAD, MUZZLE_M, SITE, blurred, hear_rifle, share_missed
from tests.support.locate.forest import changed, hear, numbered, play, sigmas2

CLOCK_SIGMA_S = 0.05
QUIET = replace(
    changed(SITE, "placements", clutter_hz=2e-3),
    noise=replace(SITE.noise, sounds_hz_per_km2=2e-4, forerunner_hz=3e-5, clutter_hz=2e-3),
)
NEW = replace(
    changed(
        changed(QUIET, "placements", heading_sigma_rad=UNKNOWN_HEADING_RAD),
        "clocks",
        offset_sigma_s=CLOCK_SIGMA_S,
    ),
    frames=tuple(replace(frame, by_receipts=True) for frame in SITE.frames),
)


def on_vague_clocks(reports, seed):
    rng = np.random.default_rng(seed)
    reports["array_time_s"] += rng.normal(0, CLOCK_SIGMA_S, 81)[reports["array"]]
    return blurred(reports, rng)


@pytest.mark.parametrize("masked", [False, True], ids=["blasts too", "blasts dropped"])
def test_the_lines_of_rifle_shots_hold_the_muzzle(masked):
    missed = []
    for seed, heading_rad in enumerate(np.tile(HEADINGS_RAD, 3)):
        reports = on_vague_clocks(numbered(*hear_rifle(heading_rad, masked=masked)), seed)
        lines = [each for each in play(Locator(NEW), reports) if each.fix]
        assert lines
        missed += [sigmas2(each, *MUZZLE_M) > 6 for each in lines]
    assert np.mean(missed) <= 0.05


def test_a_shot_with_no_bullet_loses_no_report_to_one():
    for seed, spot_m in enumerate(np.random.default_rng(0).uniform(-900, 900, (60, 2))):
        reports = on_vague_clocks(hear(SITE, *spot_m, count=16), seed)
        assert associate(reports, NEW, np.ones(81, bool)).sounds["support"].tolist() == [16]


def test_lines_made_of_the_only_three_cracks_of_a_quiet_sites_first_bullet_hold_the_muzzle():
    locator, spots_m = Locator(QUIET), np.random.default_rng(0).uniform(-900, 900, (200, 2))
    play(locator, numbered(*(hear(SITE, *spot_m, 5.0 * shot - 1200) for shot, spot_m in enumerate(spots_m))))
    assert share_missed(locator, 700.0, 400.0) <= 0.05
