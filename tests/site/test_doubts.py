"""What cannot be told from a shot or a saw is published with its doubt, and a plain one is not doubted."""

from dataclasses import replace

import numpy as np
import pytest

from soundfix.model.report import CHAINSAW_KIND, GUNSHOT_KIND, OTHER_KIND
from soundfix.site.feed.incidents import summarise
from tests.support.locate.coincidences import QUIET
from tests.support.locate.forest import START_S, drone, hear, numbered
from tests.support.open_bugs import open_bug
from tests.support.site.stage import GROVE, Stage, heartbeats, held_until, shots
from tests.support.site.unplaced import NO_MAP, strays, thunder


def played(*reports, calibration=GROVE, until_s=110):
    stage = Stage(heartbeats(np.arange(0.0, until_s, 30.0)), *reports, calibration=calibration)
    stage.until(until_s, step_s=0.5)
    return stage


def doubts(stage):
    lines = sorted(stage.standing() + stage.standing("delayed"), key=lambda line: line.time)
    return [line.may_be for line in lines]


def clap(time_s, from_m=(200.0, 0.0, 1500.0)):
    reports = thunder(time_s, from_m)
    reports["array_time_s"] += GROVE.clocks["offset_s"]
    return reports


@pytest.mark.parametrize("calibration", [GROVE, QUIET, NO_MAP], ids=["busy", "quiet", "no map"])
def test_a_shot_may_be_thunder_for_ten_minutes_after_a_peal(calibration):
    stage = played(shots(20.0, 150.0, 800.0), clap(90.0), calibration=calibration, until_s=830)
    assert doubts(stage) == [None, "thunder", None]


def test_a_shot_in_a_storm_is_published_as_soon_as_without_it():
    calm, stormy = (played(shots(90.0), *more).feed[0].location for more in ([], [clap(40.0)]))
    assert (stormy.published, stormy.may_be) == (calm.published, "thunder")


def test_thunder_over_flat_arrays_shows_by_its_mixed_labels():
    peal = clap(40.0)
    peal["doa"][:, 2], peal["kind"][::2] = 0, OTHER_KIND
    peal["doa"] /= np.linalg.norm(peal["doa"], axis=1, keepdims=True)
    assert doubts(played(peal, shots(90.0)))[-1] == "thunder"


def test_the_first_stroke_of_a_storm_gains_its_doubt_once_its_peal_has_passed():
    stage = played(clap(60.0, (50.0, 100.0, 0.0)), clap(60.0), calibration=QUIET)
    assert stage.feed[0].location.may_be is None
    assert set(doubts(stage)) == {"thunder"}


def test_a_storm_in_a_backlog_is_known_to_the_second_look():
    backlog = held_until(numbered(clap(60.0), shots(80.0)), 400)
    assert doubts(played(backlog, calibration=QUIET, until_s=480)) == ["thunder"]


def test_neither_a_shower_nor_a_shot_that_all_arrays_hear_is_a_storm():
    drops = strays(10.0, 30, 100)
    drops["doa"] = 0, 0.6, 0.8
    stage = played(drops, shots(150.0, 190.0, count=49), until_s=240)
    assert doubts(stage)[-2:] == [None, None]


@pytest.mark.parametrize(
    ("count", "others"), [(16, slice(None)), (49, slice(None, None, 3))], ids=["falling tree", "loud shot"]
)
def test_nor_is_a_located_bang_that_many_detectors_do_not_call_a_shot(count, others):
    bang = shots(60.0, count=count)
    bang["kind"][others] = OTHER_KIND
    assert doubts(played(bang, shots(120.0), calibration=QUIET, until_s=150)) == [None, None]


@pytest.mark.parametrize(
    ("x_m", "time_s", "echo_s"),
    [(0.0, 58.9, None), (1250.0, 60.0, None), (0.0, 60.0, 0.5)],
    ids=["nearest hearers earlier", "just outside", "echoes"],
)
def test_nor_is_any_other_located_bang_on_calm_ground(x_m, time_s, echo_s):
    bang = hear(GROVE, x_m, 0.0, time_s, 20)
    bang["kind"] = OTHER_KIND
    echoes = bang[: 14 * bool(echo_s)].copy()
    echoes["doa"] *= -1, -1, 1
    for column in ("array_time_s", "received_s"):
        echoes[column] += (echo_s or 0.0) * np.random.default_rng(0).uniform(0.6, 1.3, len(echoes))
    assert set(doubts(played(bang, echoes, shots(120.0), until_s=150))) == {None}


def ringing(reports, after_s):
    """The same arrays' reports of the forest's ringing, which come from all sides."""
    later, rng = reports.copy(), np.random.default_rng(1)
    turns = rng.uniform(0, 2 * np.pi, len(later))
    later["kind"], later["doa"] = OTHER_KIND, np.column_stack([np.cos(turns), np.sin(turns), 0 * turns])
    waits_s = after_s + rng.uniform(0, 0.5, len(later))
    later["array_time_s"] += waits_s
    later["received_s"] += waits_s
    return later


def test_nor_is_the_ringing_of_a_loud_shot():
    shot = shots(60.0, count=49)
    assert "thunder" not in doubts(played(shot, ringing(shot, 1.2), shots(120.0), until_s=150))


@pytest.mark.parametrize("kind", [CHAINSAW_KIND, OTHER_KIND])
@pytest.mark.parametrize("num_saws", [0, 2])
def test_nor_is_a_brief_cut_of_a_saw_that_detectors_mostly_cannot_name(kind, num_saws):
    cut = drone(GROVE, np.array([100.0, 100, 0]), 60, 72, kind=OTHER_KIND, half_range_m=750)
    cut["kind"][:: 2 + num_saws] = kind
    assert "thunder" not in doubts(played(cut, shots(120.0), until_s=150))


def test_nor_is_a_sound_with_no_line_whose_levels_fall_away_from_one_spot():
    heard = ringing(hear(GROVE, 100.0, 100.0, 60.0, 32), 0.0)
    ranges_m = np.linalg.norm(GROVE.placements["position_m"][heard["array"]] - (100, 100, 0), axis=1)
    heard["array_time_s"] += np.random.default_rng(2).uniform(-1, 0, 32)
    for levels_db, doubt in ((115 - 20 * np.log10(ranges_m) - 0.01 * ranges_m, None), (70, "thunder")):
        heard["level_db"] = levels_db + np.random.default_rng(3).normal(0, 2, 32)
        assert doubts(played(heard, shots(120.0), until_s=150))[-1] == doubt


def test_nor_is_the_ringing_of_a_shot_that_has_no_sharp_line():
    shot = ringing(hear(GROVE, 100.0, 100.0, 60.0, 49), 0.0)
    ranges_m = np.linalg.norm(GROVE.placements["position_m"][shot["array"]] - (100, 100, 0), axis=1)
    shot["kind"], shot["level_db"] = GUNSHOT_KIND, 140 - 20 * np.log10(ranges_m) - 0.01 * ranges_m
    rings = ringing(shot, 1.0)
    rings["level_db"] = np.random.default_rng(4).uniform(35, 50, len(rings))
    assert "thunder" not in doubts(played(shot, rings, shots(120.0), until_s=150))


def test_nor_is_one_that_only_a_patch_of_arrays_hears():
    heard = ringing(hear(GROVE, 100.0, 100.0, 60.0, 16), 0.0)
    assert doubts(played(heard, shots(120.0), until_s=150))[-1] is None


def test_a_storm_is_not_kept_alive_by_the_shots_that_it_has_doubted():
    shot = shots(400.0, count=49)
    shot["kind"][::3] = OTHER_KIND
    assert doubts(played(clap(60.0), shot, shots(800.0), until_s=830)) == ["thunder", None]


@open_bug("With no position, nothing shows that it was on the ground")
def test_nor_is_a_bang_that_cannot_be_located():
    bang = shots(60.0, count=20, kind=OTHER_KIND)
    bang["array_time_s"] -= GROVE.clocks["offset_s"][bang["array"]]
    assert doubts(played(bang, shots(120.0), calibration=NO_MAP, until_s=150)) == [None]


def test_nor_is_a_busy_spell_with_its_echoes():
    bangs = shots(*np.arange(60.0, 63.0, 0.5), count=30, kind=OTHER_KIND)
    echoes = strays(12.0, 60, 65)
    echoes["kind"], echoes["doa"] = OTHER_KIND, (1.0, 0.0, 0.0)
    assert doubts(played(bangs, echoes, shots(120.0), until_s=150))[-1] is None


def test_a_new_leader_knows_of_the_storm():
    stage = played(clap(60.0), shots(150.0, 700.0), until_s=80)
    stage.restart()
    stage.until(730, step_s=0.5)
    assert doubts(stage) == ["thunder", None]


def test_a_new_leader_does_not_take_the_end_of_a_shower_for_a_peal():
    drops = strays(10.0, 30, 100)
    drops["doa"] = 0, 0.6, 0.8
    stage = played(drops, shots(150.0), until_s=90)
    stage.restart()
    stage.until(170)
    assert doubts(stage)[-1] is None


def test_a_saw_may_be_any_engine_until_it_has_stayed_put_for_20_s():
    lines = played(drone(GROVE, np.array([100.0, 100, 0]), 10, 70)).standing()
    assert lines[0].published < START_S + 18 and summarise(lines[:1]).may_be == "engine"
    assert 30 < next(line.published for line in lines if not line.may_be) - START_S < 45
    assert summarise(lines).may_be is None


@pytest.mark.parametrize(("step_m", "last"), [(0.0, None), (12.0, "engine")], ids=["still", "creeping"])
def test_so_may_a_saw_that_is_heard_rev_by_rev(step_m, last):
    revs = [hear(GROVE, 100 + step_m * rev, 100.0, 10 + 4.3 * rev) for rev in range(8)]
    for rev in revs:
        rev["kind"] = CHAINSAW_KIND
    lines = played(*revs).standing()
    assert not any(line.sort for line in lines)
    assert [line.may_be for line in lines] == ["engine"] * 5 + [last] * 3


@pytest.mark.parametrize("speed_mps", [4, 12])
@pytest.mark.parametrize("calibration", [GROVE, NO_MAP], ids=["calibrated", "no map"])
def test_a_motorbike_that_detectors_call_a_saw_is_never_surely_one(calibration, speed_mps):
    passing = drone(GROVE, np.array([-400.0, 30, 0]), 10, 70, velocity_mps=(speed_mps, 0))
    assert set(doubts(played(passing, calibration=calibration))) == {"engine"}


def test_nor_is_a_hovering_helicopter():
    hovering = drone(GROVE, np.array([100, 100, 250]), 0, 60, half_range_m=1700)
    assert set(doubts(played(hovering, until_s=90))) == {"engine"}


def test_a_line_between_two_saws_says_so_and_its_ellipse_holds_them():
    rough = replace(QUIET, placements=QUIET.placements.copy())
    rough.placements["heading_sigma_rad"] = 0.25
    saws = [drone(GROVE, np.array([x_m, 100.0, 0]), 10, 70, seed=x_m) for x_m in (30, 200)]
    stage = played(*saws, calibration=rough)
    of_first = np.isin(stage.reports["array_time_s"], saws[0]["array_time_s"])
    located = [each for each in stage.feed if each.location.ellipse]
    mixed = [each.location for each in located if 0.3 < of_first[each.report_ids].mean() < 0.7]
    assert {line.may_be for line in mixed} == {"several"}
    assert all(abs(line.x - x_m) < line.ellipse.semi_minor_m for line in mixed for x_m in (30, 200))
    assert "several" not in doubts(played(saws[0], calibration=rough))


def test_a_rock_face_s_echo_that_more_arrays_hear_than_its_shot_may_be_an_echo():
    face_m = GROVE.placements["position_m"][:, 0].max() + 60
    shot, echo = hear(GROVE, face_m - 200, 50.0, 60.0, 8), hear(GROVE, face_m + 200, 50.0, 60.0, 9)
    lines = sorted(played(shot, echo, calibration=QUIET).standing(), key=lambda line: line.x)
    assert [(line.may_be, line.may_repeat) for line in lines] == [(None, None), ("echo", True)]


@pytest.mark.parametrize(("after_s", "is_echo"), [(0.0, True), (-4.0, False)], ids=["echo", "far gun"])
def test_a_far_cliff_s_echo_joins_the_incident_of_its_shot(after_s, is_echo):
    shot, far = hear(GROVE, 600.0, 50.0, 60.0, 9), hear(GROVE, 3000.0, 50.0, 60.0 + after_s, 20)
    far["array_time_s"] += np.random.default_rng(0).normal(0, 0.02, len(far))
    far["kind"][1:12:3] = OTHER_KIND
    stage = played(shot, far, calibration=QUIET)
    (first,), (second,) = stage.standing(), stage.standing("delayed")
    assert first.may_be is None
    assert (second.incident == first.incident, second.may_be == "echo") == (is_echo, is_echo)


def test_a_located_image_s_moment_may_be_as_far_out_as_its_ellipse_allows():
    shot, echo = hear(GROVE, 600.0, 50.0, 60.0, 9), hear(GROVE, 4200.0, 50.0, 60.7, 20)
    assert doubts(played(shot, echo, calibration=QUIET)) == [None, "echo"]


def test_two_guns_that_fire_together_among_their_own_arrays_are_not_doubted():
    guns = (hear(GROVE, x_m, 50.0, 60.0, 9) for x_m in (-500.0, 500.0))
    assert doubts(played(*guns, calibration=QUIET)) == [None, None]


def test_three_reports_that_barely_agree_may_be_noise_until_more_bear_them_out():
    cluttered = replace(GROVE, placements=GROVE.placements.copy())
    cluttered.placements["clutter_hz"] = 10.0
    lines = [each.location for each in played(shots(20.0), calibration=cluttered).feed]
    assert (lines[0].heard_by, lines[0].may_be, lines[-1].may_be) == (3, "noise", None)
