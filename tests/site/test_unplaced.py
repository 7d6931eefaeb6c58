"""A ranger hears of every shot from the first, also where nothing can locate it yet."""

import json
from dataclasses import replace

import numpy as np
import pytest

from soundfix.model import earth
from soundfix.model.calibration import Calibration, Frame
from soundfix.model.report import OTHER_KIND
from soundfix.simulator.scoring.shots import line_totals, shot_figures, shot_rows
from soundfix.site.feed.incidents import summarise
from soundfix.store.queries.types import holds
from tests.cluster.conftest import site  # noqa: F401
from tests.support.cluster.sites import eventually
from tests.support.locate.forest import START_S, hear, numbered
from tests.support.simulator.trial import run_trial
from tests.support.site.stage import DAY_S, GROVE, SPOTS_M, Stage, held_until, shots
from tests.support.site.unplaced import NO_MAP, ORIGIN, stage_of, strays, thunder


def test_a_shot_with_no_map_gets_a_line_and_an_incident_within_seconds():
    stage = stage_of(shots(60.0))
    stage.until(70)
    (line,) = stage.standing("delayed")
    assert (line.kind, line.region, line.heard_by) == ("gunshot", "unplaced", 12)
    assert (line.frame, line.x, line.ellipse, line.region_bbox) == (None,) * 4
    assert line.time_earliest <= START_S + 60 <= line.time_latest
    incident = summarise([line])
    assert (incident.status, incident.events, incident.delayed, incident.lat) == ("delayed", 1, True, None)


@pytest.mark.parametrize("is_late", [False, True])
def test_its_rumble_does_not_hide_it(is_late):
    shot = shots(60.0, level_db=100, duration_s=0.06)
    rumbles = shots(59.9, level_db=75, duration_s=1.0, kind=OTHER_KIND)
    reports = numbered(shot, rumbles)
    stage = stage_of(held_until(reports, 130.0) if is_late else reports)
    stage.until(200)
    (line,) = stage.standing("delayed")
    assert line.kind == "gunshot"
    assert OTHER_KIND not in stage.reports["kind"][stage.feed[-1].report_ids]


def test_the_first_map_locates_that_same_event_in_that_same_incident():
    stage = stage_of(shots(60.0))
    stage.until(600, step_s=1.0)
    (told,) = stage.standing("delayed")
    stage.adopt(GROVE)
    stage.until(700)
    (located,) = stage.standing()
    assert (located.event, located.incident, located.revision) == (told.event, told.incident, 2)
    assert (located.x, located.y) == pytest.approx(SPOTS_M[0], abs=3)
    assert not stage.standing("delayed")


def test_a_volley_is_one_incident_before_it_is_located_and_after():
    stage = stage_of(*(hear(GROVE, *SPOTS_M[0], 60.0 + 1.4 * shot, 12) for shot in range(6)))
    stage.until(100)
    assert sum(line.heard_by for line in stage.standing("delayed")) == 72
    stage.adopt(GROVE)
    stage.until(200)
    assert len(stage.standing()) == 6
    assert len({line.location.incident for line in stage.feed}) == 1


def test_two_shooters_who_passed_for_one_are_parted_once_they_are_located():
    stage = stage_of(shots(60.0, 80.0, count=20))
    stage.until(100)
    assert len({line.incident for line in stage.standing("delayed")}) == 1
    stage.adopt(GROVE)
    stage.until(200)
    assert len({line.incident for line in stage.standing()}) == 2


@pytest.mark.parametrize("origin", [ORIGIN, (-16.8, 179.999)])
def test_ties_give_a_rough_area_that_holds_the_shot_and_lies_on_a_coarse_grid(origin):
    stage = stage_of(shots(60.0), origin=origin)
    stage.until(70)
    (line,) = stage.standing("delayed")
    west, south, east, north = line.region_bbox
    assert holds(line.region_bbox, *earth.projection(origin)(*SPOTS_M[0], inverse=True))
    assert 1400 < (north - south) * 111_000 < 2600
    assert np.multiply([west, south, east, north], 200) == pytest.approx(
        np.round(np.multiply(line.region_bbox, 200))
    )
    assert summarise([line]).region_bbox == line.region_bbox


def test_arrays_that_have_rebooted_tell_of_a_shot_by_their_places_on_the_map():
    tied = replace(GROVE, frames=(Frame("f1", origin_lat_lon=ORIGIN),), clocks=GROVE.clocks[:0])
    stage = stage_of(shots(60.0, boot=9), calibration=tied)
    stage.until(70)
    (line,) = stage.standing("delayed")
    assert holds(line.region_bbox, *earth.projection(ORIGIN)(*SPOTS_M[0], inverse=True))


def test_a_shot_that_is_located_gets_no_other_line():
    stage = stage_of(shots(60.0, 61.0, 75.0), calibration=GROVE)
    stage.until(120)
    assert {line.location.status for line in stage.feed} == {"located"}


def test_a_new_leader_does_not_tell_of_a_shot_again():
    stage = stage_of(shots(60.0))
    stage.until(67)
    stage.restart()
    stage.until(120)
    assert len(stage.feed) == 1


def test_a_line_that_no_map_locates_is_never_retracted():
    stage = stage_of(shots(60.0))
    stage.until(100)
    stage.until(6 * DAY_S, step_s=DAY_S / 4)
    assert len(stage.standing("delayed")) == 1
    stage.restart()
    stage.until(30 * DAY_S, step_s=DAY_S / 4)
    assert [line.location.status for line in stage.feed] == ["delayed"]


def test_withdrawn_reports_make_no_line_and_keep_none():
    stage = stage_of(shots(60.0, 200.0))
    stage.until(202)
    stage.withdraw(*range(49))
    stage.until(300)
    assert [line.location.status for line in stage.feed] == ["delayed", "retracted"]


@pytest.mark.parametrize("per_s", [0.02, 0.3, 1.0, 3.0, 30.0])
def test_strays_make_no_line_however_thick_they_come(per_s):
    stage = stage_of(strays(per_s, 0, 1500))
    stage.until(1500, step_s=1.0)
    assert stage.feed == []


def test_a_backlog_of_strays_is_no_burst():
    stage = stage_of(held_until(strays(0.05, 40, 2000), 2000))
    stage.until(2100, step_s=1.0)
    assert stage.feed == []


def test_a_sound_that_alerts_nobody_gets_no_line():
    stage = stage_of(shots(60.0, kind=1))
    stage.until(100)
    assert stage.roster.kinds.names[1] == "other"
    assert stage.feed == []


def test_a_long_fusillade_does_not_flood_the_feed():
    stage = stage_of(numbered(shots(*np.arange(60.0, 1260.0, 32.0), count=20)))
    stage.until(1300, step_s=1.0)
    assert 20 < len(stage.standing("delayed")) <= 10 + 20


@pytest.mark.parametrize("tied", [False, True])
def test_every_shot_of_a_quiet_forest_gets_a_line_from_the_first_hour(tmp_path, tied):
    changes = {
        "duration_s": DAY_S,
        "drop_share": 1 / 3,
        "events_per_array_s": 40 / 60 / DAY_S,
        "fix_share": 8 / 60,
    }
    trial = run_trial(tmp_path, "forest", 11, tied=tied, **changes)
    figures = shot_figures(shot_rows(trial.world, trial.score), line_totals(trial.world, trial.score))
    assert figures["shots"] > 15
    assert (figures["no_line"], figures["unplaced_ghosts"]) == (0, 0)
    assert not trial.figures["order.breaches"]


def test_a_live_site_lists_an_unplaced_shot_by_its_area(site):  # noqa: F811
    site.up()
    (node,) = site.nodes
    site.call(node, "/v1/ties", "admin", b"array,lat,lon,accuracy_m\na0,54.3,-2.4,5\n", "PUT")
    same = {"boot": 1, "seq": 0, "reliability": 0, "kind": "gunshot", "time": 1000.0}
    body = "\n".join(json.dumps(same | {"array": f"a{number}"}) for number in range(9)).encode()
    eventually(lambda: site.call(node, "/v1/reports", "device", body))

    def listed(what, query=""):
        return json.loads(site.call(node, f"/v1/{what}?{query}", "viewer"))[what]

    (incident,) = eventually(lambda: listed("incidents"))
    assert (incident["status"], incident["kind"], incident["events"]) == ("delayed", "gunshot", 1)
    assert holds(incident["region_bbox"], -2.4, 54.3)
    assert not incident.keys() & {"lat", "x", "ellipse"}
    for what in ("events", "incidents"):
        assert len(listed(what, "bbox=-2.41,54.29,-2.39,54.31")) == 1
        assert listed(what, "bbox=-2.51,54.29,-2.49,54.31") == []
        for form in ("csv", "geojson"):
            assert incident["incident"].encode() in site.call(node, f"/v1/{what}?format={form}", "viewer")


@pytest.mark.parametrize("calibration", [NO_MAP, GROVE], ids=["no map", "calibrated"])
@pytest.mark.parametrize("from_m", [(300.0, 0.0, 3000.0), (7000.0, 6000.0, 1500.0)], ids=["overhead", "far"])
def test_thunder_is_not_taken_for_a_shot(calibration, from_m):
    stage = stage_of(thunder(60.0, from_m), calibration=calibration)
    stage.until(150)
    assert not stage.standing("delayed")


@pytest.mark.parametrize("seed", range(6))
def test_far_thunder_that_is_mostly_called_shots_is_no_shot_in_a_drizzle(seed):
    drips, clap = strays(1.3, 10, 110, seed), thunder(60.0, (4000.0, 1000.0 * seed, 600.0))
    drips["kind"] = clap["kind"][np.random.default_rng(seed).random(49) > 0.7] = OTHER_KIND
    stage = stage_of(drips, clap, origin=ORIGIN)
    stage.until(150, step_s=1.0)
    assert not stage.standing("delayed")


def test_a_busy_spell_does_not_hide_a_later_shot():
    stage = Stage(shots(*np.arange(1, 200, 0.6), count=20), shots(3000, count=9), calibration=Calibration())
    stage.until(260)
    stage.leap(2950)
    stage.until(3030)
    assert [line for line in stage.standing("delayed") if line.time > START_S + 2990]


@pytest.mark.parametrize("held_s", [30.0, 45.0, 300.0])
def test_a_straggler_that_passed_for_a_later_shot_s_report_is_in_one_event(held_s):
    straggler = held_until((first := shots(60.0))[-1:], 61 + held_s)
    later = hear(GROVE, 700.0, -700.0, 60.0 + held_s, 12)
    stage = Stage(first[:-1], straggler, later, calibration=NO_MAP)
    stage.until(600, step_s=1.0)
    assert [line.heard_by for line in stage.standing("delayed")] == [11, 13]
    stage.adopt(GROVE)
    stage.until(700)
    assert [line.heard_by for line in stage.standing()] == [12, 12]
