"""The core and the calibrator together, after a quiet site's arrays were off and may have been handled."""

import functools

import numpy as np
import pytest

from soundfix.model.calibration import Reason
from tests.support.calibrate.plain import START_S
from tests.support.site.after_a_reboot import BACK_S, PLACES, Forest, since_back, state_at


@functools.cache
def turned_any_way():
    forest = Forest(11)
    return forest, forest.play(PLACES, None, 25)


def test_arrays_that_are_hung_back_facing_any_way_locate_every_shot_with_honest_ellipses():
    forest, stage = turned_any_way()
    assert [forest.shot_of(line) for line in since_back(stage.standing())] == list(range(25))
    assert (
        np.mean([forest.is_missed(line) for line in since_back(each.location for each in stage.feed)]) <= 0.05
    )


def test_their_region_is_not_healthy_while_it_locates_nothing():
    _, stage = turned_any_way()
    located_s = since_back(each.location for each in stage.feed)[0].published - START_S
    assert state_at(stage, BACK_S + 390) == "unconfirmed"
    assert state_at(stage, located_s - 30) == "degraded"
    # The arrays were all taken down, and sound cannot show that the ties still hold.
    assert [(each.state, each.reason) for each in stage.history.head().regions[0]] == [
        ("unconfirmed", "ties")
    ]


def test_each_of_their_turns_is_recorded_once_and_rightly():
    forest, stage = turned_any_way()
    changes = stage.calibration.changes[stage.calibration.changes["what"] != Reason.REBOOTED]
    assert set(changes["what"]) == {Reason.TURNED} and len(set(changes["array"])) == len(changes) > 30
    true_rad = np.abs(np.angle(np.exp(1j * (list(forest.headings.values()) - forest.old_headings))))
    assert np.median(np.abs(changes["turned_rad"] - true_rad[changes["array"]])) < np.radians(5)


def test_arrays_that_are_laid_out_elsewhere_within_30_m_of_their_layout_locate_nothing_and_say_so():
    forest = Forest(12)
    stage = forest.play(PLACES + forest.rng.normal(0, 30, (len(PLACES), 2)) @ [1, 1j], None, 14)
    assert not since_back(each.location for each in stage.feed)
    assert [(each.state, each.reason) for each in stage.history.head().regions[0]] == [
        ("degraded", "unusable")
    ]


@pytest.mark.parametrize(("off_s", "state"), [(600, "healthy"), (4000, "unconfirmed")])
def test_a_region_is_unconfirmed_until_a_shot_if_its_arrays_were_off_long_enough_to_be_moved(off_s, state):
    forest = Forest(13)
    forest.beat(200, BACK_S - off_s + 1)
    stage = forest.play(PLACES, forest.old_headings, 2)
    assert (state_at(stage, BACK_S + 390), state_at(stage, np.inf)) == (state, "healthy")
    assert [forest.shot_of(line) for line in since_back(stage.standing())] == [0, 1]
