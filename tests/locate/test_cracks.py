import numpy as np
import pytest

from bench.locator import figures, judge, learned_calibration, stream
from soundfix.locate.batch import associate
from soundfix.locate.locator import Locator
from soundfix.locate.options import LocatorOptions
from soundfix.locate.sources.bullets import aim_shot, stand_for
from soundfix.locate.sources.cracks import has_rifles
from soundfix.locate.state.memory import SHOT_STATE, STAND_IN, TRACK
from soundfix.locate.state.room import empty_memory
from soundfix.locate.state.scene import lay_out
from soundfix.simulator.laws import CRACK
from soundfix.simulator.truth import make_world
from tests.support.locate.cracks import HEADINGS_RAD, MUZZLE_M, SITE, hear_rifle, share_missed
from tests.support.locate.forest import (
    SPEED_MPS,
    START_S,
    error_m,
    hear,
    numbered,
    play,
    sigmas2,
    standing,
)
from tests.support.open_bugs import open_bug


def among_rifles():
    """A locator that has heard ten shots, in the minutes before START_S."""
    locator = Locator(SITE)
    for shot in range(10):
        play(locator, numbered(*hear_rifle(shot, -400.0 + 40 * shot)))
    return locator


def test_the_shed_point_moves_with_the_shot_as_its_slopes_say():
    scene, memory, muzzle = lay_out(SITE, [0], LocatorOptions()), empty_memory(True), np.zeros(1, TRACK)[0]
    muzzle["covariance"], muzzle["speed_mps"] = np.eye(4), SPEED_MPS
    aim_shot(scene, memory, muzzle, 0.4)
    shot, source = memory.scratch["shot"], memory.drafts[STAND_IN]["source"]
    shot["state"][5] = 0.1
    for place in ({"x_m": 400.0, "y_m": 420.0, "z_m": 30.0}, {"x_m": 600.0, "y_m": 50.0, "z_m": -20.0}):
        assert stand_for(memory, place, True) > 100
        moves = shot["moves"].copy()
        for index, step in zip(range(SHOT_STATE), [1e-3] * 4 + [1e-6] * 3 + [1e-9], strict=True):
            ends = []
            for change in (step, -2 * step):
                shot["state"][index] += change
                stand_for(memory, place, True)
                ends.append(source.copy())
            shot["state"][index] += step
            assert (ends[0] - ends[1]) / (2 * step) == pytest.approx(moves[index], rel=2e-3, abs=1e-4)


@pytest.mark.parametrize("masked", [True, False])
def test_a_rifle_shot_is_published_once_and_every_line_holds_its_muzzle(masked):
    locator = among_rifles()
    for shot, heading_rad in enumerate(HEADINGS_RAD):
        proposals = play(locator, numbered(*hear_rifle(heading_rad, 40.0 * shot, masked)))
        assert len({each.track for each in proposals}) == 1
        assert max(sigmas2(each, *MUZZLE_M) for each in proposals) < 6
        assert error_m(proposals[-1], *MUZZLE_M) < 3


def test_cracks_that_come_long_before_the_blast_leave_one_event_at_the_muzzle():
    locator, handed_over = among_rifles(), 0
    for shot, heading_rad in enumerate(HEADINGS_RAD):
        cracks, blasts = hear_rifle(heading_rad, 40.0 * shot)
        blasts["received_s"] += 2.5
        proposals = play(locator, numbered(cracks, blasts))
        (left,) = standing(proposals)
        assert error_m(left, *MUZZLE_M) < 3
        handed_over += proposals[0].track == left.track and error_m(proposals[0], *MUZZLE_M) > 50
    assert handed_over


def test_a_real_shot_down_range_of_a_rifle_is_still_found():
    locator = among_rifles()
    for shot, heading_rad in enumerate(HEADINGS_RAD):
        spot_m = MUZZLE_M + 450 * np.array([np.cos(heading_rad), np.sin(heading_rad)])
        other = hear(SITE, *spot_m, 40.0 * shot + 0.9)
        sounds = standing(play(locator, numbered(*hear_rifle(heading_rad, 40.0 * shot), other)))
        assert len(sounds) == 2
        assert min(error_m(sound, *spot_m) for sound in sounds) < 1


def test_a_site_without_rifles_never_waits_for_them():
    locator, spots_m = Locator(SITE), np.random.default_rng(0).uniform(-900, 900, (60, 2))
    for shot, spot_m in enumerate(spots_m):
        reports = hear(SITE, *spot_m, 40.0 * shot)
        first = play(locator, reports)[0]
        assert shot < 20 or first.decided_s == reports["received_s"][2]


def test_a_batch_gives_the_calibration_no_crack_and_one_sound_a_shot():
    shots = [hear_rifle(heading_rad, 20.0 * shot) for shot, heading_rad in enumerate(HEADINGS_RAD)]
    for cracks, _ in shots:
        cracks["seq"] = 1
    reports = numbered(*(part for shot in shots for part in shot))
    found = associate(reports, SITE)
    assert found.sounds["time_s"] - START_S == pytest.approx(20.0 * np.arange(len(shots)), abs=5e-3)
    # A crack from the very edge of the cone is the blast, to within an onset's error.
    used = found.matches[(reports["seq"] == 1) & (found.matches["sound"] >= 0)]
    assert np.abs(used["residual"][:, 0]).max(initial=0) < 0.01


def test_simulated_rifles_get_right_answers():
    world = make_world("rifles", 7, num_arrays=100, duration_s=420)
    assert (world.origins["path"] == CRACK).sum() > 500
    judged = judge(world, stream(world, learned_calibration(world), LocatorOptions())[0])
    row, rifle = figures(world, judged), world.events["sort"][judged.event] == "rifle"
    assert judged.missed[rifle].mean() <= 0.05
    assert judged.missed[rifle & judged.first].mean() <= 0.05
    assert row["twin"] <= 1
    assert row["ghost"] <= 0.5
    assert row["recall4"] >= 99.5
    assert row["wait99"] < 1000


def after_shots_with_no_bullet():
    locator, spots_m = Locator(SITE), np.random.default_rng(0).uniform(-900, 900, (200, 2))
    play(locator, numbered(*(hear(SITE, *spot_m, 5.0 * shot - 1200) for shot, spot_m in enumerate(spots_m))))
    return locator


@pytest.mark.parametrize("known", [among_rifles, after_shots_with_no_bullet])
def test_lines_made_of_cracks_alone_hold_the_muzzle(known):
    assert share_missed(known()) <= 0.05


def test_lines_made_of_the_cracks_of_a_fast_bullet_that_flies_far_hold_the_muzzle():
    assert share_missed(after_shots_with_no_bullet(), 1000.0, 1200.0) <= 0.05


def test_lines_made_of_the_cracks_of_a_fast_bullet_that_soon_strikes_hold_the_muzzle():
    assert share_missed(after_shots_with_no_bullet(), 950.0, 500.0) <= 0.05


@open_bug("three cracks and no other report can fit a bang as well as a bullet")
def test_lines_made_of_the_only_three_cracks_of_a_sites_first_bullet_hold_the_muzzle():
    assert share_missed(after_shots_with_no_bullet(), 700.0, 400.0) <= 0.05


def test_one_bullet_is_enough_for_a_site_to_expect_more():
    locator = after_shots_with_no_bullet()
    play(locator, numbered(*hear_rifle(0.0)))
    assert has_rifles(locator._memory.scratch, locator._memory.heard[1]["family"])
