"""The core and the calibrator together, after a quiet site's arrays were off and may have been handled."""

import functools

import numpy as np
import pytest

from soundfix.model.calibration import Reason
from soundfix.model.report import HEARTBEAT_KIND
from tests.calibrate.plain import START_S, Plain
from tests.site.stage import GROVE
from tests.site.test_any_order import TO_PLANE, CalibratedStage

PLACES = GROVE.placements["position_m"][:, :2] @ [1, 1j]
ARRAYS, BACK_S, GAP_S = range(len(PLACES)), 8000.0, 60.0


class Forest(Plain):
    """It is mapped by 200 s. Once they are back, its arrays send a heartbeat every five minutes."""

    STAGE = CalibratedStage

    def __init__(self, seed):
        super().__init__(seed)
        self.put(ARRAYS, PLACES)
        self.sounds(0, 200, 1.5, width_m=1800.0)
        self.old_headings = np.array(list(self.headings.values()))

    def beat(self, since_s, until_s):
        for array in ARRAYS:
            for time_s in np.arange(since_s, until_s, 300.0) + self.rng.uniform(0, 5):
                self._report(array, time_s, np.ones(3), HEARTBEAT_KIND)

    def play(self, places, headings, num_shots, spot=None):
        """Switch the arrays on as they now stand, fire some shots, and return the stage with their lines."""
        self.put(ARRAYS, places, headings)
        self.times_s = BACK_S + 400 + GAP_S * np.arange(num_shots)
        self.beat(BACK_S, BACK_S + 1000 + GAP_S * num_shots)
        spread_m = 800 if spot is None else 3
        self.spots = (spot or 0) + self.rng.uniform(-spread_m, spread_m, (num_shots, 2)) @ [1, 1j]
        for time_s, place in zip(self.times_s, self.spots, strict=True):
            self.sound(time_s, place)
        stage = self.STAGE(self.reports)
        stage.play(BACK_S + 500 + GAP_S * num_shots)
        return stage

    def shot_of(self, line):
        return np.abs(self.times_s - (line.time - START_S)).argmin()

    def is_missed(self, line):
        error = complex(*TO_PLANE(line.lon, line.lat)) - self.spots[self.shot_of(line)]
        (xx, xy, yy), error_m = line.ellipse.covariance(), np.array([error.real, error.imag])
        return error_m @ np.linalg.solve([[xx, xy], [xy, yy]], error_m) > 5.99


def since_back(lines):
    return [line for line in lines if line.status == "located" and line.time > START_S + BACK_S]


def state_at(stage, time_s):
    return [state for at_s, state in stage.states if at_s < time_s][-1]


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
