"""A quiet site's clocks on a radio with time slots, and with crystals that run far too fast."""

import numpy as np
import pytest

from soundfix.model.calibration import ClockIndex
from soundfix.model.report import HEARTBEAT_KIND
from tests.support.calibrate.plain import START_S
from tests.support.calibrate.woods import HOUR_S, NUM_ARRAYS, Woods
from tests.support.open_bugs import open_bug

SLOT_S = 5.0


class Slotted(Woods):
    """Each array sends only in its own slot, and its heartbeats' gap is a multiple of the slots'."""

    def __init__(self, seed, detections_wait=True):
        self.detections_wait = detections_wait
        self.phases_s, self.made_s = np.random.default_rng(seed).uniform(0, SLOT_S, NUM_ARRAYS), {}
        super().__init__(seed)

    def _report(self, array, time_s, doa, kind):
        super()._report(array, time_s, doa, kind)
        if kind == HEARTBEAT_KIND or self.detections_wait:
            self._parts[-1]["received_s"] += (self.phases_s[array] - time_s) % SLOT_S
        self.made_s[array, self._parts[-1]["received_s"].item()] = START_S + time_s


def after_ten_shots(woods):
    woods.wait(3 * HOUR_S)
    for _ in range(10):
        woods.sound(woods.now_s + 1 + woods.rng.uniform(0, SLOT_S), woods.rng.uniform(-500, 500, 2) @ [1, 1j])
        woods.wait(30, 5).wait(HOUR_S)
    return woods


def test_no_wait_is_allowed_for_in_detections_that_go_at_once():
    woods = after_ten_shots(Slotted(1, detections_wait=False))
    assert woods.last.radio_delays_s[0] < 1


@pytest.mark.parametrize("seed", [1, 2])
def test_shots_teach_the_clocks_although_each_array_s_heartbeats_wait_for_its_slot(seed):
    woods = after_ten_shots(Slotted(seed))
    beats = (last := woods.log[-1])[last["kind"] == HEARTBEAT_KIND]
    made_s = [woods.made_s[key] for key in beats[["array", "received_s"]].tolist()]
    errors_s = ClockIndex(woods.last.clocks).read(beats)[1] - made_s
    assert np.median(np.abs(errors_s - np.median(errors_s))) < 0.1
    assert abs(np.median(errors_s)) < 1


@open_bug("journal/bugs/time-slots-lock-the-lags.md")
def test_the_first_shot_is_located_at_once_although_its_reports_wait_for_their_slots():
    assert len(Slotted(1).wait(3 * HOUR_S).fire())


@open_bug("journal/bugs/fast-sample-clock-loses-shots.md")
def test_a_shot_is_located_although_every_clock_runs_half_a_percent_fast():
    woods = Woods(1)
    woods.drifts += 5e-3
    assert len(woods.wait(12 * HOUR_S).fire())


def test_the_slots_wait_is_allowed_for_although_shots_come_from_one_spot_on_the_hour():
    woods = Slotted(1).wait(3 * HOUR_S)
    for _ in range(4):
        woods.sound(woods.now_s + 1, 0j)
        woods.wait(30, 5).wait(HOUR_S - 30)
    assert woods.last.radio_delays_s[len(woods.last.radio_delays_s) // 2] > SLOT_S / 4
