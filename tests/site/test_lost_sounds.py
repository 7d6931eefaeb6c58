"""A map that is wrong says so: its shots get lines, its region is degraded, and its ellipses are wide."""

from dataclasses import replace
from itertools import product

import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from soundfix.locate.proposal import Proposal
from soundfix.model.calibration import NO_ROW, Reason, State
from soundfix.model.report import CHAINSAW_KIND, OTHER_KIND
from tests.support.locate.coincidences import NEW
from tests.support.locate.forest import GUNSHOT, START_S, drone, hear
from tests.support.open_bugs import open_bug
from tests.support.site.lost_sounds import beating, regions, shot, wrong_map
from tests.support.site.stage import GROVE, SPOTS_M, Stage, heartbeats, held_until, shots
from tests.support.site.unplaced import NO_MAP, ORIGIN, stage_of, strays


def test_a_shot_that_a_sharp_but_wrong_map_cannot_locate_gets_a_line():
    stage = beating(shot(60.0), calibration=wrong_map())
    stage.until(70)
    (line,) = stage.standing("delayed")
    assert line.heard_by == 14
    assert regions(stage) == {("healthy", None)}


def test_a_second_lost_shot_degrades_the_region_through_a_restart_and_until_the_map_has_mended():
    stage = beating(shot(60.0), shot(200.0), shot(500.0), shot(600.0), calibration=wrong_map())
    stage.until(210)
    assert regions(stage) == {("degraded", "unlocated")}
    stage.until(300)
    stage.restart()
    stage.until(400)
    assert regions(stage) == {("degraded", "unlocated")}
    stage.adopt(GROVE)
    stage.until(700)
    assert [state for _, state in stage.states] == ["healthy", "degraded", "healthy"]
    last = stage.standing()[-1]
    assert last.ellipse.semi_major_m < 30
    assert not last.unconfirmed


@pytest.mark.parametrize("calibration", [GROVE, wrong_map()], ids=["located", "delayed"])
def test_a_shot_keeps_a_line_when_a_survey_sets_its_arrays_aside(calibration):
    tied = replace(calibration, frames=tuple(replace(frame, name="s1") for frame in calibration.frames))
    stage, arrays = beating(reports := shot(60.0), calibration=tied), tied.arrays.copy()
    stage.until(200)
    arrays[["state", "reason", "placement", "clock"]][reports["array"]] = (
        State.SUSPECT,
        Reason.RESIDUALS,
        NO_ROW,
        NO_ROW,
    )
    kept = arrays["clock"] != NO_ROW
    arrays["clock"][kept] = np.arange(kept.sum())
    stage.adopt(replace(tied, arrays=arrays, clocks=tied.clocks[kept]))
    stage.until(400)
    assert not stage.standing()
    (line,) = stage.standing("delayed")
    assert line.time_earliest <= START_S + 60 <= line.time_latest


def test_a_volley_is_one_lost_sound():
    stage = beating(*(shot(60.0 + 2.3 * number) for number in range(5)), calibration=wrong_map())
    stage.until(120)
    assert regions(stage) == {("healthy", None)}


def test_a_position_from_arrays_that_lose_shots_is_wide_and_unconfirmed():
    lost = np.concatenate([shot(60.0), shot(200.0)])
    lost["doa"] = np.roll(lost["doa"], 5, axis=0)
    lost["array_time_s"] += np.random.default_rng(2).uniform(-0.25, 0.25, len(lost))
    stage = beating(lost, shot(400.0), calibration=GROVE)
    stage.until(420)
    line = stage.standing()[-1]
    assert line.time == pytest.approx(START_S + 400, abs=1)
    assert (line.unconfirmed, line.delayed, line.ellipse.semi_minor_m) == (True, True, 700)


def test_a_position_that_most_of_its_hearers_dispute_is_widened():
    reports = shot(60.0, 20)
    stage = beating(reports, calibration=wrong_map(reports["array"][1::2]))
    stage.until(80)
    (line,) = stage.standing()
    assert (line.unconfirmed, line.ellipse.semi_minor_m) == (True, 700)


@pytest.mark.parametrize("per_s", [3.0, 25.0])
def test_a_shower_does_not_hide_a_faint_shot_ten_minutes_later(per_s):
    stage = stage_of(strays(per_s, 3000, 3300), shots(3900.0, count=6))
    stage.until(2990, step_s=10.0)
    stage.until(3920, step_s=1.0)
    (line,) = stage.standing("delayed")
    assert line.time == pytest.approx(START_S + 3900, abs=5)


@pytest.mark.parametrize("origin", [None, ORIGIN])
@pytest.mark.parametrize("seed", range(6))
def test_rain_that_starts_abruptly_and_is_mostly_called_shots_gets_no_line(seed, origin):
    drops = strays(1.5 + seed, 20_000, 20_060, seed)
    drops["kind"][::2] = shots(0.0)["kind"][0]
    stage = stage_of(drops, origin=origin)
    stage.until(19_990, step_s=999.5)
    stage.until(20_080, step_s=1.0)
    assert stage.feed == []


@pytest.mark.parametrize("origin", [None, ORIGIN])
def test_a_shot_that_cannot_be_located_gets_a_line_in_birdsong(origin):
    songs = strays(6.0, 0, 200)
    songs["kind"] = OTHER_KIND
    stage = stage_of(songs, shots(150.0), origin=origin)
    stage.until(200, step_s=1.0)
    assert [(line.kind, line.heard_by) for line in stage.standing("delayed")] == [("gunshot", 12)]


def test_a_shot_that_cannot_be_located_gets_a_line_beside_a_saw():
    stage = stage_of(drone(GROVE, [*SPOTS_M[0], 0.0], 60, 200), shot(150.0), origin=ORIGIN)
    stage.until(200, step_s=1.0)
    (line,) = (each for each in stage.standing("delayed") if each.kind == "gunshot")
    assert line.time_earliest <= START_S + 150 <= line.time_latest


@pytest.mark.parametrize("seed", range(4))
def test_a_shot_gets_a_line_though_it_startles_birds(seed):
    calls, rng = np.repeat(shot(60.0), 6), np.random.default_rng(seed)
    calls["kind"], calls["doa"] = OTHER_KIND, rng.permutation(calls["doa"])
    later_s = 0.3 + rng.exponential(4, len(calls))
    for column in ("array_time_s", "received_s"):
        calls[column] += later_s
    stage = stage_of(timed_truly(shot(60.0)), timed_truly(calls))
    stage.until(100, step_s=1.0)
    assert [line.kind for line in stage.standing("delayed")] == ["gunshot"]


@pytest.mark.parametrize(("second_s", "num_delayed"), [(None, 0), (58.0, 1), (61.5, 1), (63.0, 1)])
def test_a_second_gun_among_arrays_that_are_off_the_map_gets_a_line(second_s, num_delayed):
    arrays = GROVE.arrays.copy()
    arrays[["placement", "clock"]][28:] = NO_ROW, NO_ROW
    half = replace(GROVE, arrays=arrays, placements=GROVE.placements[:28], clocks=GROVE.clocks[:28])
    sounds = [(-500, 0, 60.0, 12), (750, 0, second_s, 10)] if second_s else [(0, 0, 60.0, 24)]
    stage = beating(*(hear(GROVE, *each) for each in sounds), calibration=half)
    stage.until(100)
    assert (len(stage.standing()), len(stage.standing("delayed"))) == (1, num_delayed)


def outage(*reports, calibration):
    """Nothing comes from 100 s until 700 s."""
    beats = heartbeats(np.arange(0.0, 900.0, 30.0))
    is_held = beats["received_s"] > START_S + 100
    return Stage(
        beats[~is_held],
        *(held_until(each, 700) for each in (beats[is_held], *reports)),
        calibration=calibration,
    )


@pytest.mark.parametrize("calibration", [NO_MAP, wrong_map()], ids=["no map", "wrong map"])
def test_each_shot_of_a_backlog_that_cannot_be_located_gets_a_line_and_is_located_later(calibration):
    stage = outage(shots(200.0, 500.0), calibration=calibration)
    stage.until(800)
    lines = sorted(stage.standing("delayed"), key=lambda line: int(line.cursor))
    for line, time_s in zip(lines, [200, 500], strict=True):
        assert line.time_earliest <= START_S + time_s <= line.time_latest
    stage.adopt(GROVE)
    stage.until(890)
    assert stage.times_s() == [200, 500]
    assert not stage.standing("delayed")


def test_a_backlog_that_is_located_gets_no_other_line():
    stage = outage(shots(200.0, 500.0, count=20), calibration=GROVE)
    stage.until(890)
    assert {line.location.status for line in stage.feed} == {"located"}


@pytest.mark.parametrize("step_s", [-3e8, -3600.0, -18.0, 18.0, 3600.0])
def test_a_shot_just_after_all_clocks_have_stepped_gets_a_line(step_s):
    reports = np.concatenate([heartbeats(np.arange(0.0, 900.0, 30.0)), shot(305.0)])
    reports["array_time_s"][reports["received_s"] > START_S + 302] += step_s
    stage = Stage(reports, calibration=NO_MAP)
    stage.until(500)
    (line,) = stage.standing("delayed")
    assert line.time_earliest <= START_S + 305 <= line.time_latest


def test_a_motorbike_that_detectors_call_a_saw_gets_no_line_that_is_surely_a_saw_s():
    passing = np.concatenate(
        [hear(GROVE, -500.0 + 12 * each, 0.0, 60.0 + each, 9) for each in range(0, 60, 3)]
    )
    passing["kind"] = CHAINSAW_KIND
    stage = stage_of(passing, origin=ORIGIN)
    stage.until(150)
    assert {each.location.may_be for each in stage.feed} == {"engine"}


def test_a_shot_that_cannot_be_located_gets_a_line_in_rain():
    stage = stage_of(strays(6.0, 0, 200), timed_truly(shots(150.0)))
    stage.until(200, step_s=1.0)
    assert stage.standing("delayed")


@open_bug("journal/bugs/noise-hides-an-unplaced-shot.md")
def test_a_shot_gets_a_line_in_rain_though_its_reports_are_on_other_clocks_than_the_drops():
    stage = stage_of(strays(6.0, 0, 200), shots(150.0))
    stage.until(200, step_s=1.0)
    assert stage.standing("delayed")


def test_lone_strays_that_a_resting_site_never_looked_at_are_not_read_again():
    stage, starts = stage_of(strays(0.01, 100, 6000)), []
    stage.until(60)
    read = stage.history.reports_by_id
    stage.history.reports_by_id = lambda start, stop: starts.append(start) or read(start, stop)
    stage.until(6000, step_s=600.0)
    assert 0 not in starts


def rain(per_s, from_s, until_s):
    """Strays from all sides."""
    drops = strays(per_s, from_s, until_s)
    drops["doa"] = Rotation.random(len(drops), random_state=1).apply([1, 0, 0])
    return drops


def timed_truly(reports):
    """The same reports on the clocks of `strays` and `heartbeats`."""
    reports["array_time_s"] -= GROVE.clocks["offset_s"][reports["array"]]
    return reports


@pytest.mark.parametrize("per_s", [6.0, 15.0, 30.0])
def test_ties_show_a_shot_in_rain_from_all_sides_and_the_rain_gets_no_line(per_s):
    stage = stage_of(rain(per_s, 0, 200), timed_truly(shot(150.0, 16)), origin=ORIGIN)
    stage.until(200, step_s=1.0)
    assert [line.time for line in stage.standing("delayed")] == [pytest.approx(START_S + 150, abs=1)]


def test_a_shot_from_far_outside_a_new_site_gets_no_rough_area_in_drizzle_without_a_doubt():
    lines = []
    for per_s, count in product((1.5, 4.0), (8, 12, 16)):
        drops = rain(per_s, 0, 200)
        drops["array_time_s"] += GROVE.clocks["offset_s"][drops["array"]]
        stage = stage_of(drops, hear(GROVE, -5000.0, 0.0, 140.0, count), calibration=NEW, origin=ORIGIN)
        stage.until(200, step_s=1.0)
        lines += stage.standing("delayed")
    assert {line.may_be for line in lines} == {"distant"}


@open_bug("journal/the-last-account.md")
def test_a_shot_gets_a_line_in_heavy_rain_with_no_places():
    stage = stage_of(rain(30.0, 0, 200), timed_truly(shot(150.0, 16)))
    stage.until(200, step_s=1.0)
    assert stage.standing("delayed")


def test_an_untied_map_shows_a_shot_in_rain_as_ties_do():
    drops = rain(30.0, 0, 200)
    drops["array_time_s"] += GROVE.clocks["offset_s"][drops["array"]]
    stage = stage_of(drops, shot(150.0, 16), calibration=wrong_map())
    stage.until(200, step_s=1.0)
    assert any(abs(line.time - START_S - 150) < 2 for line in stage.standing("delayed"))


@pytest.mark.parametrize("count", [4, 5])
def test_a_faint_shot_on_a_silent_site_with_no_places_gets_a_line(count):
    stage = stage_of(timed_truly(shot(3000.0, count)))
    stage.until(2990, step_s=10.0)
    stage.until(3030, step_s=1.0)
    assert [line.heard_by for line in stage.standing("delayed")] == [count]


def test_a_shot_in_the_rain_of_a_backlog_gets_a_line():
    stage = outage(strays(12.0, 140, 230), timed_truly(shot(200.0)), calibration=NO_MAP)
    stage.until(890)
    (line,) = stage.standing("delayed")
    assert line.time_earliest <= START_S + 200 <= line.time_latest


@pytest.mark.parametrize("is_restarted", [False, True], ids=["paused", "restarted"])
@pytest.mark.parametrize(("calibration", "stop_s"), [(NO_MAP, 63), (NO_MAP, 70), (GROVE, 63)])
def test_a_shot_gets_one_event_though_the_site_stops_serving_just_after_it(calibration, stop_s, is_restarted):
    stage = beating(shot(60.0), calibration=calibration)
    stage.until(stop_s)
    stage.leap(125)
    if is_restarted:
        stage.history.receive_until(START_S + 125)
        stage.restart()
    stage.until(200)
    (line,) = stage.standing("located" if calibration is GROVE else "delayed")
    assert line.time_earliest <= START_S + 60 <= line.time_latest
    assert {each.location.event for each in stage.feed} == {line.event}


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="journal/bugs/wrong-map-loses-shots-in-silence.md"
)
def test_an_ellipse_holds_its_shot_though_each_hearer_has_moved_on_by_one_spot():
    reports, placements = shot(60.0), GROVE.placements.copy()
    placements["position_m"][reports["array"], 1] += 270
    stage = beating(reports, calibration=replace(GROVE, placements=placements))
    stage.until(80)
    for line in stage.standing():
        assert abs(line.y - SPOTS_M[0][1]) < line.ellipse.semi_major_m


def test_two_reports_that_agree_do_not_keep_the_rest_of_their_shot_from_an_alert(monkeypatch):
    def pair_only(_scene, _memory, _workspace, reports, _rows, _times_s, now_s, _widen):
        ids = reports["id"][reports["kind"] == GUNSHOT].tolist()
        heard.extend(ids)
        if len(heard) - len(ids) < 2 <= len(heard):
            return [Proposal(1, now_s, heard[:2], GUNSHOT, START_S + 300.0, 0, None)]
        return []

    heard = []
    monkeypatch.setattr("soundfix.locate.locator.drive", pair_only)
    reports = shot(300.0)
    stage = Stage(
        heartbeats([0.0, 30.0, 60.0]), heartbeats(np.arange(90.0, 400.0, 30.0), reports["array"]), reports
    )
    stage.until(330)
    assert regions(stage) == {("degraded", "unreachable")}
    assert {line.heard_by: bool(line.incident) for line in stage.standing("delayed")} == {2: False, 12: True}
