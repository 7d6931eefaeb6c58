"""What four arrays heard gets a line, whatever else is going on, and echoes and noise get none."""

import numpy as np
import pytest
from msgspec.structs import replace

from soundfix.connectors.alert import Alert
from soundfix.model.report import CHAINSAW_KIND, HEARTBEAT_KIND, OTHER_KIND, Names, Roster
from soundfix.site.bursts.dissent import with_redated
from soundfix.site.bursts.further_shots import further_shot
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.feed import unplaced
from soundfix.site.feed.incidents import summarise
from tests.support.locate.coincidences import NEW, QUIET
from tests.support.locate.crowds import CAMP_M, camp
from tests.support.locate.forest import START_S, changed, drone, hear, numbered
from tests.support.locate.volleys import delayed
from tests.support.site.lost_sounds import beating, wrong_map
from tests.support.site.stage import GROVE, SPOTS_M, Stage, heartbeats, held_until, shots
from tests.support.site.unplaced import NO_MAP, ORIGIN, stage_of, strays

VAGUE = changed(QUIET, "clocks", offset_sigma_s=0.04)


def listed(stage, reports):
    """Return how many of some reports the standing lines hold."""
    stage.standing()
    newest = {each.location.event: each for each in stage.feed}.values()
    held = stage.reports[[report_id for each in newest for report_id in each.report_ids]]
    return np.isin(reports["array_time_s"], held["array_time_s"]).sum()


def test_a_shot_that_only_the_far_arrays_were_awake_for_raises_its_incident_s_count():
    first, second = (hear(GROVE, *SPOTS_M[0], time_s, 18) for time_s in (20, 20.6))
    stage = beating(first[:14], second[14:], calibration=VAGUE)
    stage.until(60)
    incident = summarise(lines := stage.standing() + stage.standing("delayed"))
    assert len({line.incident for line in lines}) == 1
    assert (incident.status, incident.events, incident.unlocated_events) == ("located", 2, 1)
    assert "heard 1 to 2 times" in Alert("opened", incident, 1, 0.0).title
    sure = summarise([replace(line, may_repeat=None) for line in lines])
    assert "heard at least 2 times" in Alert("opened", sure, 1, 0.0).title


@pytest.mark.parametrize("calibration", [NO_MAP, NEW], ids=["no map", "new map"])
def test_every_round_of_a_long_burst_and_another_gun_s_shot_are_in_lines(calibration):
    rounds = [hear(GROVE, 0.0, 0.0, 60 + 0.1 * each, 14) for each in range(30)]
    stage = beating(*rounds, other := hear(GROVE, -400.0, 400.0, 64.5, 9), calibration=calibration)
    stage.until(150)
    assert min(listed(stage, each) for each in (*rounds, other)) >= 4


def test_the_shots_that_a_later_map_cannot_locate_keep_a_line_when_their_volley_is_located():
    first, second = (hear(GROVE, *SPOTS_M[0], time_s, 18) for time_s in (60, 60.6))
    stage = beating(first[:14], second[14:], calibration=NO_MAP)
    stage.until(300)
    assert [line.heard_by for line in stage.standing("delayed")] == [18]
    stage.adopt(VAGUE)
    stage.until(400)
    assert len(stage.standing()) >= 1 and listed(stage, second[14:]) == 4


@pytest.mark.parametrize("after_s", [13.0, 20.0])
def test_a_loud_shot_is_no_background_to_a_faint_one(after_s):
    faint = hear(GROVE, 700.0, 700.0, 3002 + after_s, 5)
    stage = Stage(shots(3000.0, 3000.7, 3001.4, count=24), faint, shots(0.0, count=1), calibration=NO_MAP)
    stage.until(2990, step_s=10.0)
    stage.until(3090)
    assert listed(stage, faint) == 5


@pytest.mark.parametrize("has_levels", [False, True])
@pytest.mark.parametrize("seed", range(5))
def test_echoes_and_retriggers_add_nothing_to_a_located_shot(seed, has_levels):
    rng, shot = np.random.default_rng(seed), hear(GROVE, *SPOTS_M[seed % 4], 60.0, 18)
    echoes, again = delayed(shot, rng.exponential(0.2, 18) + 0.1), delayed(shot, rng.normal(0.3, 0.05, 18))
    echoes["doa"] = rng.permutation(echoes["doa"])
    for reports, level_db in ((shot, 70), (echoes, 60), (again, 62)):
        reports["level_db"] = rng.normal(level_db, 2, 18) if has_levels else np.nan
    stage = beating(shot, echoes[rng.random(18) < 0.5], again[rng.random(18) < 0.6], calibration=GROVE)
    stage.until(120)
    assert not stage.standing("delayed")


@pytest.mark.parametrize("seed", range(4))
def test_rain_adds_nothing_to_a_located_shot(seed):
    drops = strays(2.0 * (seed + 1), 0, 200, seed)
    drops["array_time_s"] += GROVE.clocks["offset_s"][drops["array"]]
    drops["doa"] = np.random.default_rng(seed).permutation(
        np.resize(shots(0, 1, 2, 3)["doa"], (len(drops), 3))
    )
    stage = beating(drops, shots(60.0, 100.0, 140.0, count=16), calibration=GROVE)
    stage.until(200, step_s=0.5)
    assert len(stage.standing()) == 3 and not stage.standing("delayed")


def test_a_saw_that_starts_while_another_runs_gets_a_line_and_neither_gets_a_second_incident():
    first = drone(GROVE, [-500.0, -400.0, 0.0], 60, 400)
    stage = stage_of(first, second := drone(GROVE, [650.0, 650.0, 0.0], 150, 400, seed=1), origin=ORIGIN)
    stage.until(420, step_s=1.0)
    assert listed(stage, second) >= 4
    assert len({line.incident for line in stage.standing("delayed")}) <= 2


def test_a_saw_that_is_located_gets_no_other_line():
    stage = beating(drone(GROVE, [*SPOTS_M[0], 0.0], 60, 200), calibration=GROVE)
    stage.until(220)
    assert stage.standing() and not stage.standing("delayed")


def test_a_saw_inside_a_busy_camp_gets_a_line():
    bangs = camp(120)
    bangs["kind"] = OTHER_KIND
    stage = beating(bangs, drone(GROVE, CAMP_M, 45, 120), calibration=GROVE)
    stage.until(150)
    assert "chainsaw" in {line.kind for line in stage.standing() + stage.standing("delayed")}


@pytest.mark.parametrize("kind", [CHAINSAW_KIND, OTHER_KIND])
def test_a_shot_on_calm_ground_gets_a_line_while_other_arrays_detect_600_sounds_a_second(kind):
    din = strays(600.0, 0, 130)
    din["array"], din["doa"] = 49 + np.arange(len(din)) % 800, np.resize(shots(0, 1, 2)["doa"], (len(din), 3))
    din["kind"][::2] = kind
    stage = Stage(heartbeats([0.0, 30.0]), din, shot := shots(100.0), calibration=NO_MAP)
    stage.roster = Roster(Names(f"a{n}" for n in range(849)))
    stage.restart()
    stage.until(130, step_s=1.0)
    assert listed(stage, shot) == 12 and len(stage.feed) == 1


def test_a_shot_gets_a_line_though_the_site_fails_again_before_its_search(monkeypatch):
    monkeypatch.setattr(unplaced, "_BACKLOG_STEPS", 1)
    stage = beating(shots(60.0), calibration=NO_MAP)
    stage.until(63)
    stage.leap(125)
    stage.history.receive_until(START_S + 125)
    stage.restart()
    stage.until(125.25)
    assert not stage.feed
    stage.restart()
    stage.until(200)
    assert [line.heard_by for line in stage.standing("delayed")] == [12]


def test_a_backlog_s_shot_gets_a_line_though_the_site_restarts_before_its_search():
    beats = heartbeats(np.arange(0.0, 900.0, 30.0))
    is_held = beats["received_s"] > START_S + 100
    late = held_until(numbered(beats[is_held], shots(200.0)), 700)
    stage = Stage(beats[~is_held], late, calibration=NO_MAP)
    stage.until(725)
    assert not stage.feed
    stage.leap(800)
    stage.history.receive_until(START_S + 800)
    stage.restart()
    stage.until(890)
    (line,) = stage.standing("delayed")
    assert line.time_earliest <= START_S + 200 <= line.time_latest


def test_shots_beyond_the_allowance_of_alerts_wait_their_turn():
    stage = stage_of(reports := shots(*np.arange(60.0, 860.0, 32.0), count=20))
    stage.until(2400, step_s=1.0)
    assert listed(stage, reports) == len(reports)


EAST = np.flatnonzero(GROVE.placements["position_m"][:, 0] > 0)


def with_the_east_cut_off(*sounds, calibration):
    """The eastern arrays deliver nothing from 100 s until 400 s."""
    reports = numbered(heartbeats(np.arange(0.0, 700.0, 30.0)), *sounds)
    is_beat = reports["kind"] == HEARTBEAT_KIND
    reports["array_time_s"][is_beat] += GROVE.clocks["offset_s"][reports["array"][is_beat]]
    is_held = np.isin(reports["array"], EAST) & (reports["received_s"] > START_S + 100)
    stage = Stage(reports[~is_held], held_until(reports[is_held], 400), calibration=calibration)
    stage.until(600, step_s=0.5)
    return stage


@pytest.mark.parametrize("after_s", [-3.0, -0.5, 0.0, 1.0, 2.5, 5.0])
def test_a_backlog_s_shot_that_cannot_be_located_gets_a_line_beside_one_that_was(after_s):
    first, second = hear(GROVE, -500.0, 0.0, 200.0, 12), hear(GROVE, 750.0, 100.0, 200.0 + after_s, 9)
    assert np.isin(second["array"], EAST).all()
    stage = with_the_east_cut_off(first, second, calibration=wrong_map(EAST))
    (line,) = stage.standing("delayed")
    assert stage.times_s() == [200.0] and listed(stage, second) >= 7
    assert line.time_earliest <= START_S + 200 + after_s <= line.time_latest


@pytest.mark.parametrize("step_s", [0.0, 1.0, 3.0])
@pytest.mark.parametrize("is_wrong", [False, True])
def test_a_located_shot_s_own_reports_in_a_backlog_get_no_line(is_wrong, step_s):
    shot = hear(GROVE, -100.0, 0.0, 200.0, 24)
    calibration = wrong_map(EAST) if is_wrong else changed(GROVE, "clocks")
    calibration.clocks["offset_s"][EAST] += step_s
    stage = with_the_east_cut_off(shot, calibration=calibration)
    assert 200.0 in stage.times_s() and not stage.standing("delayed")


def test_a_copy_that_is_located_and_merged_again_and_again_is_searched_once(monkeypatch):
    searches, search = [], unplaced.missed_bursts
    monkeypatch.setattr(unplaced, "missed_bursts", lambda *given: searches.append(given[1]) or search(*given))
    shot = hear(GROVE, *SPOTS_M[0], 100, 16)
    shot["array_time_s"][::3] += 1.2
    stage = beating(shot, calibration=GROVE)
    for time_s in (160, 220, 280, 340):
        stage.until(time_s)
        stage.site._leader.backfill.owe_reports(stage.reports[stage.reports["kind"] != HEARTBEAT_KIND])
    assert len(stage.standing("retracted")) >= 3
    assert len([ids for ids in searches if ids and ids.start]) == 1


def test_retriggers_that_are_by_chance_loud_or_even_are_never_surely_a_further_shot():
    lines = []
    for seed in range(20):
        rng, shot = np.random.default_rng(seed), hear(GROVE, *SPOTS_M[seed % 4], 60.0, 14)
        again = delayed(shot, 0.3 * rng.lognormal(0, 0.15, 14))
        shot["level_db"], again["level_db"] = rng.normal(70, 4, 14), rng.normal(66, 4, 14)
        stage = beating(shot, again[rng.random(14) < 0.8], calibration=NEW)
        stage.until(90, step_s=0.5)
        lines += stage.standing("delayed")
    assert all(line.may_repeat for line in lines) and len(lines) <= 5


@pytest.mark.parametrize("shift_s", [-0.4, 0.4])
def test_a_shot_s_spare_reports_are_no_further_shot_when_the_site_s_time_has_shifted_since(shift_s):
    shot = hear(GROVE, *SPOTS_M[0], 60.0, 18)
    stage = beating(shot[:12], calibration=GROVE)
    stage.until(70)
    (line,) = stage.standing()
    shifted = Epoch(2, changed(GROVE, "clocks", offset_s=GROVE.clocks["offset_s"] + shift_s))
    lines, spare = [(line, shot[:12])], shot[12:]
    assert further_shot(lines, spare, shifted)
    assert not further_shot(lines := with_redated(lines, shifted), spare, shifted)
    assert further_shot(lines, delayed(spare, 1.0), shifted)
