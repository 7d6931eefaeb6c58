"""A part that cannot keep up leaves only its busiest regions to the backfill."""

import numpy as np
import pytest

from soundfix.simulator.scoring.waits import third_report_s
from soundfix.simulator.truth import make_world, true_calibration
from soundfix.site import site
from soundfix.site.parts import duty
from tests.site.parted import begun, count_doubled, sounds_of_lines
from tests.site.test_site import STEP_S

END_S = 45
SLOW_S = (5, 30)


@pytest.fixture(scope="module")
def world():
    return make_world("fernmoor", 41, num_arrays=2000, duration_s=END_S, events_per_array_s=0.02, uneven=True)


@pytest.fixture(scope="module")
def whole(world):
    run = begun(world)
    run.until(END_S + 70)
    return run


@pytest.mark.parametrize("is_lost", [False, True], ids=["it recovers", "it is lost"])
def test_the_rest_is_on_time_and_what_is_shed_is_marked_and_located_afterwards(
    world, whole, monkeypatch, is_lost
):
    monkeypatch.setattr(duty, "HEAVY_HZ", -1.0)
    run = begun(world, calibration=true_calibration(world))
    run.until(SLOW_S[0])
    with monkeypatch.context() as slow:
        slow.setattr(site, "_REPORTS_A_STEP", round(0.7 * STEP_S * len(world.reports) / END_S))
        slow.setattr(run.leaders[0], "busy_share", 0.9)
        run.until(SLOW_S[1])
    marked = {name for name, state in run.regions[-1].items() if state.reason == "overloaded"}
    given_up = run.leaders[0]._tracks.given_up
    if is_lost:
        run.lead(0)
    run.until(END_S + 70)
    firsts, third_s = dict([*sounds_of_lines(run)][::-1]), third_report_s(world)

    heard_there = set(world.origins["event"][given_up[world.reports["array"]]].tolist())

    def waits_s(from_s, until_s, passed_over):
        return [
            line.published - third_s[sound]
            for sound, line in firsts.items()
            if from_s < line.time - world.header.start < until_s and sound not in passed_over
        ]

    for waits in (waits_s(SLOW_S[1] - 8, SLOW_S[1] - 2, heard_there), waits_s(SLOW_S[1] + 8, END_S, ())):
        assert len(waits) > 20 and np.quantile(waits, 0.95) < 0.5
    in_marked = {sound for sound, line in firsts.items() if line.region in marked}
    assert max(waits_s(SLOW_S[1] - 8, SLOW_S[1] - 2, in_marked)) < 2
    assert np.quantile(waits_s(SLOW_S[1] - 8, SLOW_S[1] - 2, ()), 0.9) > 10
    assert len(whole.located().keys() - run.located().keys()) <= 0.002 * len(whole.located())
    assert count_doubled(run) <= count_doubled(whole) + 0.002 * len(whole.located())
    assert "overloaded" not in {state.reason for state in run.regions[-1].values()}
