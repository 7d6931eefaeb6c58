"""After weeks of silence a clock is vague, but neither hides a step nor overrules what was known."""

import numpy as np
import pytest

from soundfix.calibrate.clocks.filters.receipts import read_receipts
from soundfix.calibrate.clocks.receipts.one_report_clocks import cover_one_report
from soundfix.calibrate.clocks.repair.lone_sounds import LoneSounds
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.working_map import WANDER, WorkingMap
from tests.support.calibrate.driving import Drive, grove
from tests.support.calibrate.outages import Troubles
from tests.support.locate.forest import RADIO_S, START_S, changed, hear
from tests.support.site.stage import DAY_S, GROVE


def grove_chart():
    working_map = WorkingMap.resume(
        changed(GROVE, "clocks", offset_sigma_s=0.002, drift_sigma=3e-6, wander=WANDER)
    )
    working_map.radio.learn(RADIO_S * np.random.default_rng(0).lognormal(0, 0.3, 1000))
    return working_map


def test_a_step_after_months_of_rare_shots_does_not_pass_for_drift():
    working_map = grove_chart()
    for days in (30, 60, 90):
        read_receipts(hear(GROVE, 0, 0, days * DAY_S), working_map, 6.0)
    stepped = hear(GROVE, 0, 0, 120 * DAY_S)
    stepped["array_time_s"] -= 250
    read_receipts(stepped, working_map, 6.0)
    assert np.abs(working_map.clocks["drift"]).max() < 1e-6


@pytest.mark.parametrize(("sigma_s", "num_pins"), [(50.0, 12), (0.002, 0)])
def test_only_a_clock_that_is_sure_shows_that_a_pinned_sound_was_held_up(sigma_s, num_pins):
    working_map, reports, effort = grove_chart(), hear(GROVE, 0, 0, 100), Effort(49)
    reports["array_time_s"] += 30
    (intake := Intake(working_map)).observe(reports)
    (sounds := LoneSounds(working_map, intake)).check(START_S + 110, effort)
    runs = ~cover_one_report(working_map.clocks)
    assert np.sum(~runs) == 12
    working_map.clocks["offset_s"][runs] += 60
    working_map.clocks["offset_sigma_s"][runs] = sigma_s
    working_map.clocks["reference_array_time_s"][runs] += DAY_S
    sounds.check(START_S + DAY_S, effort)
    assert cover_one_report(working_map.clocks).sum() == num_pins


@pytest.mark.parametrize("live_first", [False, True])
def test_a_step_in_an_outage_ends_a_stand_in_and_leaves_its_past(live_first):
    world = grove(1, 1500.0)
    troubles = Troubles(world).reboot(300).hush(240, but_every_s=60).step(610, 474.0)
    last = Drive(world, troubles.cut_off(600, 800, 0.3, live_first).reports).until(1000).last
    assert troubles.share_right(last, 330, 600) > 0.9 and troubles.share_right(last, 880, 990) > 0.9
