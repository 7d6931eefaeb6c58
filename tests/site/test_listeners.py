"""On a quiet site, the backfill counts the silence of the arrays that heard nothing."""

from dataclasses import replace

import numpy as np

from soundfix.model.calibration import UNKNOWN_HEADING_RAD
from tests.support.locate.forest import START_S, changed, hear, numbered
from tests.support.site.stage import GROVE, SPOTS_M, Stage, heartbeats, held_until

_VAGUE = changed(
    changed(GROVE, "clocks", offset_sigma_s=0.2), "placements", heading_sigma_rad=UNKNOWN_HEADING_RAD
)
QUIET = replace(
    _VAGUE,
    frames=(replace(GROVE.frames[0], by_receipts=True),),
    noise=replace(GROVE.noise, clutter_hz=0.005, forerunner_hz=1.5e-4, sounds_hz_per_km2=1e-3),
)


def located(reports, beats_s=(5,)):
    stage = Stage(heartbeats(beats_s), held_until(reports, 100), calibration=QUIET)
    stage.until(150)
    return [round(line.time - START_S) for line in stage.standing()]


def test_strays_that_fit_a_place_make_no_sound_if_the_arrays_between_them_were_silent():
    scattered = numbered(hear(GROVE, *SPOTS_M[3], 20, count=24)[[9, 12, 15, 18, 21]])
    assert located(scattered) == []


def test_they_do_if_nothing_shows_that_those_arrays_were_running():
    scattered = numbered(hear(GROVE, *SPOTS_M[3], 20, count=24)[[9, 12, 15, 18, 21]])
    assert located(scattered, beats_s=np.zeros(0)) == [20]


def test_a_shot_that_only_the_four_nearest_arrays_heard_is_found():
    assert located(hear(GROVE, *SPOTS_M[3], 20, count=4)) == [20]
