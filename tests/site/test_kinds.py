"""The site decides a bang's kind from its labels, levels and bearings, and a change ends no incident."""

import numpy as np
import pytest
from msgspec.structs import replace

from soundfix.locate.proposal import Fix
from soundfix.model.measurement import Sensing
from soundfix.model.report import OTHER_KIND
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.feed.incidents import summarise
from soundfix.site.feed.kinds import with_site_kinds
from tests.support.locate.coincidences import QUIET
from tests.support.locate.forest import START_S, changed, hear
from tests.support.open_bugs import open_bug, open_case
from tests.support.site.arbiter import CHAINSAW, GUNSHOT, Desk, sound
from tests.support.site.stage import GROVE, Stage, heartbeats, held_until

SPOT_M = (120.0, -350.0)
FLAT = changed(QUIET, "placements", sensing=Sensing.AZIMUTH)


def bang(source_db, shots=slice(0), time_s=60.0, count=30, spot_m=SPOT_M):
    """The reports of a bang, nearest first. Only the arrays in the slice `shots` call it a gunshot."""
    reports = hear(GROVE, *spot_m, time_s, count)
    ranges_m = np.linalg.norm(GROVE.placements["position_m"][reports["array"]] - (*spot_m, 0), axis=1)
    reports["level_db"] = source_db - 20 * np.log10(ranges_m) - 0.01 * ranges_m
    reports["kind"] = OTHER_KIND
    reports["kind"][shots] = GUNSHOT
    return reports


def lines_of(*reports, calibration=GROVE, until_s=120):
    stage = Stage(heartbeats(np.arange(0.0, until_s, 30.0)), *reports, calibration=calibration)
    stage.until(until_s, step_s=0.25)
    return [each.location for each in stage.feed], stage.standing()


@pytest.mark.parametrize("calibration", [GROVE, QUIET], ids=["busy", "quiet"])
@pytest.mark.parametrize(
    ("source_db", "shots", "kind"),
    [
        (135, slice(0), "gunshot"),
        (118, slice(0, None, 3), "gunshot"),
        (np.nan, slice(11, None), "gunshot"),
        (100, slice(11, None), "gunshot"),
        (118, slice(5, 7), "other"),
        (104, slice(1, None, 3), "other"),
        (np.nan, slice(4, None, 5), "other"),
        (100, slice(4), "other"),
    ],
)
def test_the_louder_a_bang_is_the_fewer_arrays_need_call_it_a_gunshot(source_db, shots, kind, calibration):
    lines, (last,) = lines_of(bang(source_db, shots), calibration=calibration)
    assert last.kind == kind
    assert len({line.incident for line in lines}) == 1
    assert source_db != 135 or last.confidence > 0.5


def test_a_loud_bang_in_a_backlog_is_a_gunshot_too():
    _, (last,) = lines_of(held_until(bang(135), 100), until_s=160)
    assert last.kind == "gunshot"


def test_a_loud_shot_stays_one_though_only_its_nearest_arrays_say_so():
    lines, _ = lines_of(bang(122, slice(4)))
    assert {line.kind for line in lines} == {"gunshot"}


@pytest.mark.parametrize("fault", ["flat levels", "lasting", "near by"])
def test_a_level_that_is_not_a_point_s_on_the_ground_makes_no_gunshot(fault):
    reports = bang(140)
    if fault == "near by":
        reports = bang(140, count=5, spot_m=GROVE.placements["position_m"][24, :2] + (30, 20))
    if fault == "flat levels":
        reports["level_db"] = np.random.default_rng(0).normal(85, 3, len(reports))
    if fault == "lasting":
        reports["duration_s"] = 1.5
    lines, _ = lines_of(reports)
    assert {line.kind for line in lines} == {"other"}


def test_nor_does_a_bang_that_most_arrays_hear_from_above():
    reports = bang(140)
    reports["doa"][:, 2] = 0.25
    reports["doa"] /= np.linalg.norm(reports["doa"], axis=1, keepdims=True)
    assert "gunshot" not in {line.kind for line in lines_of(reports)[0]}


def heard_by_flat_arrays(height_m):
    """The reports of a loud bang at some height, which nobody calls a gunshot."""
    reports, places_m = bang(150), GROVE.placements["position_m"]
    on_ground_m, aloft_m = (
        np.linalg.norm(places_m[reports["array"]] - (*SPOT_M, z_m), axis=1) for z_m in (0, height_m)
    )
    for field in ("array_time_s", "received_s"):
        reports[field] += (aloft_m - on_ground_m) / 340
    reports["level_db"] -= 20 * np.log10(aloft_m / on_ground_m)
    reports["doa"][:, 2] = 0
    reports["doa"] /= np.linalg.norm(reports["doa"], axis=1, keepdims=True)
    return reports


@pytest.mark.parametrize(
    ("height_m", "is_late"),
    [
        (120, False),
        (300, False),
        (300, True),
        open_case(120, True, reason="journal/bugs/near-thunder-alerts-at-flat-arrays.md"),
    ],
)
def test_nor_does_a_clap_over_arrays_that_give_no_elevations(height_m, is_late):
    reports = heard_by_flat_arrays(height_m)
    lines, _ = lines_of(held_until(reports, 100) if is_late else reports, calibration=FLAT, until_s=160)
    assert "gunshot" not in {line.kind for line in lines}
    assert height_m > 120 or lines[-1].may_be == "thunder"


@pytest.mark.parametrize(("height_m", "kind"), [(120, OTHER_KIND), (0, GUNSHOT)])
def test_a_doubted_bang_needs_less_proof_of_its_height_from_a_later_solution(height_m, kind):
    """That solution has left out the nearest arrays, which showed the height best."""
    old = lines_of(heard_by_flat_arrays(120), calibration=FLAT)[0][-1]
    reports, solved = heard_by_flat_arrays(height_m)[3:], Epoch(1, FLAT)
    joint = sound(1, reports["id"].tolist(), time_s=START_S + 60.0, kind=OTHER_KIND, is_joint=True)
    joint = replace(joint, fix=Fix(*SPOT_M, 0.0, (25.0, 0.0, 25.0)))
    (judged,) = with_site_kinds([joint], [old], reports, solved.clock_index.read(reports)[0], solved)
    assert judged.kind == kind


@pytest.mark.parametrize("late_s", [0.0, 0.05, 0.1, 0.2])
def test_their_shot_is_a_plain_one_even_if_its_nearest_array_is_late(late_s):
    reports = heard_by_flat_arrays(0)
    reports["array_time_s"][0] += late_s
    _, (last,) = lines_of(reports, calibration=FLAT)
    assert (last.kind, last.may_be) == ("gunshot", None)


def test_a_label_that_names_something_else_is_never_overruled():
    reports = bang(140)
    reports["kind"] = CHAINSAW
    assert {line.kind for line in lines_of(reports)[0]} == {"chainsaw"}


def test_an_engine_that_its_arrays_report_together_once_a_minute_is_one_lasting_incident():
    minutes = [bang(105, time_s=60.0 + 62 * minute, count=9) for minute in range(4)]
    for reports in minutes:
        reports["duration_s"] = 1800
    _, standing = lines_of(*minutes, until_s=270)
    assert [(line.sort, line.incident) for line in standing] == [("lasting", standing[0].incident)] * 4


@open_bug("The locator takes the times of lasting reports for onsets")
def test_nor_is_it_a_shot_a_minute_if_its_arrays_call_it_a_gunshot():
    minutes = [bang(105, slice(None), time_s=60.0 + 62 * minute, count=9) for minute in range(3)]
    for reports in minutes:
        reports["duration_s"] = 1800
    assert len({line.incident for line in lines_of(*minutes, until_s=210)[1]}) == 1


def test_a_volley_s_second_shot_joins_the_first_once_it_proves_a_gunshot():
    lines, standing = lines_of(bang(np.nan, slice(None)), bang(np.nan, slice(11, None), time_s=70.0))
    assert "other" in {line.kind for line in lines}
    assert [(line.kind, line.incident) for line in standing] == [("gunshot", lines[0].incident)] * 2


def test_a_shot_leaves_the_incident_of_other_bangs_at_its_spot():
    _, (knock, shot) = lines_of(bang(np.nan), bang(np.nan, slice(11, None), time_s=70.0))
    assert (knock.kind, shot.kind) == ("other", "gunshot") and knock.incident != shot.incident


def test_an_incident_is_a_gunshot_while_any_of_its_events_is():
    desk = Desk()
    desk.run("follow", sound(1, [0, 1, 2]), sound(2, range(10, 13), time_s=105.0, variance_m2=16.0))
    desk.run("follow", sound(2, range(10, 20), time_s=105.0, variance_m2=9.0, kind=OTHER_KIND))
    first, _, second = (each.location for each in desk.feed)
    assert (second.kind, second.incident) == ("other", first.incident)
    assert summarise([first, second]).kind == "gunshot"


@pytest.mark.parametrize(("commonest", "kind"), [(OTHER_KIND, "other"), (GUNSHOT, "gunshot")])
def test_the_estimator_s_own_kind_counts_for_nothing(commonest, kind):
    desk = Desk()
    desk.reports["kind"] = commonest
    desk.run("offer", sound(1, range(12), kind=OTHER_KIND + GUNSHOT - commonest, is_joint=True))
    assert desk.last.kind == kind


def test_a_second_look_that_proves_a_gunshot_is_a_revision_though_it_is_no_sharper():
    desk = Desk()
    desk.reports["kind"] = np.where(np.arange(40) < 11, OTHER_KIND, GUNSHOT)
    desk.run("offer", sound(1, range(12), kind=OTHER_KIND), sound(2, range(30)))
    assert [(each.location.revision, each.location.kind) for each in desk.feed] == [
        (1, "other"),
        (2, "gunshot"),
    ]
