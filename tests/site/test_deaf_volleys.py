"""On a quiet site whose dead time is not yet known, each array may report only one of two shots."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.tied.habits import Habits
from soundfix.model.sightings import KEPT_SOUND, SIGHTING
from soundfix.model.tables import recast
from soundfix.site.backfill.copies import find_copies
from tests.support.locate.coincidences import QUIET
from tests.support.locate.forest import SPEED_MPS, START_S, changed, hear, numbered
from tests.support.open_bugs import open_bug
from tests.support.site.stage import GROVE, SPOTS_M, Stage, heartbeats

VAGUE = changed(QUIET, "clocks", offset_sigma_s=0.04)


def count_copies(reports, newer=VAGUE):
    """The earlier event is solved by a `newer` calibration, as after a second look."""
    stage = Stage(reports)
    stage.until(25)
    first, second = sorted(stage.history.events_between(START_S, START_S + 50), key=lambda x: x.location.time)
    events = [
        replace(each, location=replace(each.location, solved_epoch=number))
        for number, each in ((2, first), (1, second))
    ]
    stage.history.events_between = lambda *_: events
    stage.history.calibrations = lambda number, _: iter([(number, newer if number == 2 else VAGUE)])
    return len(find_copies(lambda: stage.history, newer, START_S, START_S + 50, set(range(len(reports)))))


def parted(gap_s):
    reports = hear(GROVE, *SPOTS_M[0], 20, count=14)
    for column in ("array_time_s", "received_s"):
        reports[column][::3] += gap_s
    return numbered(reports), reports["array"][::3]


def after_a_shot(slow_arrays, link_s):
    """Return the calibration with an earlier shot, which some arrays' receipts date this much late."""
    reports, sounds = hear(GROVE, *SPOTS_M[0], 0, count=14), np.zeros(1, KEPT_SOUND)
    sounds["time_s"], sounds["position_m"][:, :2], sounds["air_mps"][:, 0] = START_S, SPOTS_M[0], SPEED_MPS
    seen = recast(reports, SIGHTING)
    seen["lead_s"] = GROVE.clocks["offset_s"][seen["array"]] - link_s * np.isin(seen["array"], slow_arrays)
    return dataclasses.replace(VAGUE, kept_sounds=sounds, sightings=seen)


@pytest.mark.parametrize("gap_s", [0.4, 0.9])
def test_two_shots_stay_two_unless_an_earlier_one_was_split_alike(gap_s):
    reports, arrays = parted(gap_s)
    assert count_copies(reports, after_a_shot(arrays, 0.0)) == 0
    assert count_copies(reports, after_a_shot(arrays, gap_s)) == 1


def test_copies_are_merged_if_their_links_had_begun_to_part():
    reports, arrays = parted(1.2)
    assert count_copies(reports, after_a_shot(arrays, 0.3)) == 1


@open_bug("journal/bugs/deaf-volley-is-merged.md")
@pytest.mark.parametrize("gap_s", [0.4, 0.9])
def test_two_shots_stay_two(gap_s):
    assert count_copies(parted(gap_s)[0]) == 0


def test_copies_are_merged_if_receipts_show_a_step():
    reports, arrays = parted(1.2)
    reports["received_s"] -= 1.2 * np.isin(reports["array"], arrays)
    assert count_copies(reports) == count_copies(reports, after_a_shot(arrays, 0.0)) == 1


def test_copies_are_merged_if_the_newer_clocks_bring_them_together():
    reports, arrays = parted(0.9)
    offsets_s = VAGUE.clocks["offset_s"] + 0.9 * np.isin(VAGUE.clocks["array"], arrays)
    assert count_copies(reports, changed(VAGUE, "clocks", offset_s=offsets_s)) == 1


@open_bug("Until the dead time is learned, the silence of the deaf arrays counts against it")
def test_a_shot_that_only_the_far_arrays_were_awake_for_is_located():
    first, second = (hear(GROVE, *SPOTS_M[0], time_s, 18) for time_s in (20, 20.6))
    stage = Stage(heartbeats([0.0, 15.0, 30.0]), first[:14], second[14:], calibration=VAGUE)
    stage.until(50)
    assert stage.times_s() == [20, 20.6]


def test_a_stated_dead_time_reaches_the_locator():
    stated = Habits(CalibratorOptions(dead_time_s=1.0)).with_rates(VAGUE.noise).dead_s
    first, second = (hear(GROVE, *SPOTS_M[0], time_s, 18) for time_s in (20, 20.6))
    calibration = dataclasses.replace(VAGUE, noise=dataclasses.replace(VAGUE.noise, dead_s=stated))
    stage = Stage(heartbeats([0.0, 15.0, 30.0]), first[:12], second[12:], calibration=calibration)
    stage.until(50)
    assert stage.times_s() == [20, 20.6]
