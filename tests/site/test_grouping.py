"""Which events are one incident: one source is never several, and neighbours are not one."""

import numpy as np
import pytest
from msgspec.structs import replace

from soundfix.locate.proposal import Fix, Proposal, Sort
from soundfix.simulator.truth import make_world
from soundfix.site.feed.incidents import summarise
from tests.support.open_bugs import open_bug
from tests.support.site.arbiter import CHAINSAW, GUNSHOT, Desk, sound
from tests.support.site.lasting import stretch
from tests.support.site.site import Run

OTHER = 1


def incidents(*proposals):
    """Return each line's incident, numbered in order of appearance, and the lines."""
    desk = Desk()
    desk.run("follow", *proposals)
    lines = [revision.location for revision in desk.feed]
    names = list(dict.fromkeys(line.incident for line in lines))
    return [names.index(line.incident) for line in lines], lines


def saw(track, first_id, kin_ids=(), **more):
    return stretch(track, range(first_id, first_id + 5), kin_ids, Sort.LASTING, variance_m2=100.0, **more)


def test_an_engine_whose_first_bang_has_no_label_is_one_incident_and_a_saw():
    found, lines = incidents(
        sound(1, [0, 1, 2], kind=OTHER, variance_m2=900.0),
        saw(2, 3, time_s=102.0, x_m=40.0),
        sound(3, [10, 11, 12], kind=OTHER, time_s=105.0, variance_m2=900.0),
    )
    assert found == [0, 0, 0]
    assert (lines[0].kind, summarise(lines).kind) == ("other", "chainsaw")


@pytest.mark.parametrize("order", [1, -1])
def test_a_shot_beside_a_saw_is_an_incident_of_its_own(order):
    assert incidents(*[saw(1, 0), sound(2, [10, 11, 12], kind=GUNSHOT)][::order])[0] == [0, 1]


def test_a_bang_beside_a_saw_leaves_its_incident_once_its_onsets_prove_it():
    bang = [sound(2, range(10, stop), kind=OTHER, time_s=101.0) for stop in (13, 20)]
    assert incidents(saw(1, 0), *bang)[0] == [0, 0, 1]


@pytest.mark.parametrize(("covariance_m2", "found"), [((3600, 0, 100), [0, 0]), ((100, 0, 3600), [0, 1])])
def test_a_long_ellipse_reaches_a_saw_only_along_its_length(covariance_m2, found):
    bang = Proposal(2, 103.0, [10, 11, 12], CHAINSAW, 103.0, 0, Fix(120.0, 0.0, 0.0, covariance_m2))
    assert incidents(saw(1, 0), bang)[0] == found


@pytest.mark.parametrize(
    ("variance_m2", "after_s", "busy", "joined"),
    [
        (900.0, 0.4, False, True),
        (100.0, 0.4, False, False),
        (900.0, 5.0, False, False),
        (900.0, 0.4, True, False),
    ],
)
def test_a_lone_vague_shot_and_what_may_be_its_cracks_are_one_incident(variance_m2, after_s, busy, joined):
    others = [sound(3, range(20, 26), time_s=90.0, x_m=-500.0)] * busy
    shot = sound(1, range(9), variance_m2=variance_m2)
    cracks = sound(2, range(10, 17), time_s=100.0 + after_s, x_m=150.0, variance_m2=130.0**2)
    *_, first, second = incidents(*others, shot, cracks)[0]
    assert (first == second) == joined


def test_saws_70_m_apart_are_two_incidents_though_their_lines_share_reports():
    assert incidents(saw(1, 0), saw(2, 5, [2, 3, 4], time_s=102.0, x_m=70.0))[0] == [0, 1]


def test_a_second_saw_whose_first_line_was_vague_gets_its_own_incident():
    vague = stretch(2, range(5, 10), [3, 4], Sort.LASTING, time_s=102.0, x_m=90.0, variance_m2=2500.0)
    later = saw(3, 10, [0, 1, 2], time_s=108.0), saw(4, 15, [5, 6, 7], time_s=108.5, x_m=90.0)
    assert incidents(saw(1, 0), vague, *later)[0] == [0, 0, 0, 1]


def test_a_vague_rev_does_not_draw_a_saw_s_incident_to_another_spot():
    vague = sound(2, [5, 6, 7], kind=CHAINSAW, time_s=102.0, x_m=200.0, variance_m2=10_000.0)
    sharp = sound(2, range(5, 12), kind=CHAINSAW, time_s=102.0, x_m=200.0)
    assert incidents(saw(1, 0), vague, sharp, saw(3, 20, time_s=108.0))[0] == [0, 0, 1, 0]


def test_a_vehicle_that_was_out_of_hearing_carries_on_its_incident():
    assert incidents(stretch(1, range(8)), saw(2, 10, time_s=120.0, x_m=200.0))[0] == [0, 0]


def test_a_vehicle_s_past_joins_the_rough_bang_that_its_incident_began_with():
    bang = sound(1, [0, 1, 2], kind=CHAINSAW, variance_m2=400.0)
    live = [stretch(n, range(5 * n, 5 * n + 5), time_s=100.0 + 4 * n, x_m=30.0 * n) for n in range(2, 7)]
    assert set(incidents(bang, *live, stretch(9, range(35, 40), time_s=70.0, x_m=-200.0))[0]) == {0}


def test_a_vehicle_that_is_passing_when_the_first_calibration_comes_is_one_incident():
    world = make_world("sky", 1, num_arrays=80, duration_s=200)
    vehicles = np.flatnonzero((world.events["sort"] == "moving") & ~world.events["optional"])
    vehicle = vehicles[world.num_direct()[vehicles].argmax()]
    from_s, until_s = (world.events[name][vehicle] - world.header.start for name in ("time_s", "until_s"))
    run = Run(world)
    site = run.start(calibrated=False)
    run.until(middle_s := from_s + 0.7 * (until_s - from_s))
    site.adopt(1, run.calibration)
    run.until(middle_s + 70)
    lines = [
        revision.location
        for revision in run.feed
        if revision.location.sort and (run.true_events[revision.report_ids] == vehicle).mean() > 0.5
    ]
    times_s = np.array([line.time for line in lines]) - world.header.start
    assert times_s.min() < middle_s - 20 and times_s.max() > middle_s + 10
    assert len({line.incident for line in lines}) == 1


@pytest.mark.parametrize(("x_m", "found"), [(70.0, [0, 0, 0]), (120.0, [0, 1, 1])])
def test_a_second_saw_that_starts_beside_a_running_one_has_one_incident_from_its_first_line(x_m, found):
    first = stretch(2, range(5, 10), [2, 3, 4], Sort.LASTING, time_s=102.0, x_m=x_m, variance_m2=1200.0)
    second = stretch(3, range(10, 15), [5, 6, 7], Sort.LASTING, time_s=108.0, x_m=x_m, variance_m2=900.0)
    assert incidents(saw(1, 0), first, second)[0] == found


def test_an_old_line_that_is_read_again_does_not_hide_its_incident_s_place_in_a_newer_frame():
    (line,), desk = incidents(saw(1, 0, time_s=108.0, x_m=900.0))[1], Desk()
    known = desk.feed_writer._published.incidents
    known.learn(newer := replace(line, event="e8", incident="i7"))
    known.learn(replace(newer, event="e7", frame="f0", x=0.0, time=100.0))
    desk.run("follow", saw(2, 10, time_s=116.0, x_m=900.0))
    assert desk.last.incident == "i7"


@open_bug("a vehicle is awaited for only 30 s, or others would join it")
def test_a_vehicle_that_was_out_of_hearing_for_a_minute_carries_on_its_incident():
    assert incidents(stretch(1, range(8)), stretch(2, range(10, 18), time_s=160.0, x_m=450.0))[0] == [0, 0]
