import math

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from soundfix.locate.proposal import Fix
from soundfix.model.location import MayBe
from soundfix.site.feed.incidents import summarise
from tests.support.site.arbiter import CHAINSAW, Desk, sound
from tests.support.site.feed_rules import check_order


def test_a_track_is_one_event_and_lists_its_reports():
    desk = Desk()
    assert desk.run("follow", sound(1, [0, 1, 2]), sound(1, [0, 1, 2, 3])) == [
        (0, "located", [0, 1, 2]),
        (0, "located", [0, 1, 2, 3]),
    ]
    assert desk.last.reports == [(f"a{n}", 0, n) for n in range(4)]
    assert (desk.last.revision, desk.last.delayed, desk.last.lat, desk.last.lon) == (2, False, 54.0, -2.0)


def test_a_new_leader_keeps_the_id_and_raises_the_revision():
    desk = Desk()
    desk.run("follow", sound(1, [0, 1, 2]))
    desk.replace()
    assert desk.run("follow", sound(7, [0, 1, 2])) == []
    assert desk.run("follow", sound(7, [0, 1, 3, 4])) == [(0, "located", [0, 1, 3, 4])]
    assert desk.last.revision == 2


def test_a_track_that_saw_less_cannot_retract_the_event():
    desk = Desk()
    desk.run("follow", sound(1, range(8)))
    desk.replace()
    assert desk.run("follow", sound(7, [0, 1, 2]), sound(7, [])) == []


def test_a_merged_twin_names_its_heir():
    desk = Desk()
    desk.run("follow", sound(1, [0, 1, 2, 3]), sound(2, [4, 5, 6]), sound(2, [], merged_into=1))
    assert (desk.last.status, desk.last.merged_into) == ("retracted", desk.feed[0].location.event)


def test_a_ghost_that_loses_its_reports_is_retracted_before_they_are_taken():
    desk = Desk()
    desk.run("follow", sound(1, [0, 10, 20]))
    assert desk.run("offer", sound(0, range(6))) == [(0, "retracted", []), (1, "located", list(range(6)))]


def test_the_weaker_of_two_real_events_is_located_again_without_the_contested_report():
    desk = Desk()
    desk.run("follow", sound(1, range(8)))
    assert desk.run("offer", sound(0, [7, 10, 11, 12])) == [(1, "located", [10, 11, 12])]


def test_a_second_look_that_mixes_two_events_makes_no_third_of_their_unlisted_reports():
    desk = Desk()
    desk.run("follow", sound(1, range(12)), sound(2, range(12, 24)))
    assert desk.run("offer", sound(0, [*range(8, 16), 30, 31, 32])) == []


def test_a_second_look_does_not_swap_a_faint_sounds_reports_into_a_loud_one():
    desk = Desk(num_arrays=20)
    desk.run("follow", sound(1, range(12)), sound(2, [20, 21, 22]))
    assert desk.run("offer", sound(0, [*range(2, 12), 20, 21])) == []


def test_a_second_look_still_merges_copies_that_other_arrays_made():
    desk = Desk(num_arrays=20)
    desk.run("follow", sound(1, range(12)), sound(2, [12, 13, 14]))
    assert desk.run("offer", sound(0, range(15))) == [(1, "retracted", []), (0, "located", list(range(15)))]


def test_an_event_that_loses_a_report_to_a_sound_at_its_very_place_and_time_is_merged_into_it():
    desk = Desk()
    desk.run("follow", sound(1, [0, 20, 21, 22]))
    assert desk.run("offer", sound(0, range(10))) == [(0, "retracted", []), (1, "located", list(range(10)))]


@pytest.mark.parametrize(("count", "may_be"), [(6, MayBe.NOISE), (9, None)])
def test_a_joint_solution_keeps_a_line_s_doubt_unless_it_has_further_reports(count, may_be):
    desk = Desk()
    desk.run("follow", sound(1, range(6), may_be=MayBe.NOISE))
    assert desk.run("offer", sound(0, range(count), x_m=9.0, is_joint=True))
    assert (desk.last.x, desk.last.may_be) == (9.0, may_be)


def test_a_joint_solution_makes_no_place_of_the_echoes_that_another_event_holds():
    desk = Desk()
    desk.run("follow", sound(1, range(8)), sound(2, range(8, 20), located=False))
    assert desk.run("offer", sound(0, range(10), x_m=9.0, is_joint=True)) == []


def test_a_backlog_locates_a_delayed_event_once():
    desk = Desk()
    desk.run("follow", sound(1, [0, 1], located=False))
    assert (desk.last.status, desk.last.x, desk.last.ellipse) == ("delayed", None, None)
    desk.replace()
    assert desk.run("offer", sound(0, range(6)), sound(0, range(7)), now_s=700.0) == [
        (0, "located", list(range(6)))
    ]
    assert desk.last.delayed


@pytest.mark.parametrize("new_leaders", [False, True])
def test_an_event_is_marked_once_a_revised_time_shows_it_to_have_been_late_and_no_sooner(new_leaders):
    desk = Desk()
    for n, time_s in enumerate([100.0, 99.9, 99.5, 99.1, 98.9, 100.0]):
        desk.run("follow", sound(1, range(3 + n), time_s=time_s), now_s=101.0 + 2 * n)
        if new_leaders:
            desk.replace()
    assert [line.location.delayed for line in desk.feed] == [False] * 4 + [True] * 2


def test_an_event_forgotten_from_memory_still_owns_its_reports():
    desk = Desk()
    desk.run("follow", sound(1, range(5)))
    for _ in range(100):
        desk.arbiter.age()
    assert desk.run("offer", sound(0, range(5), time_s=99.0), now_s=9000.0) == []


def test_revisions_jump_after_a_restore():
    desk = Desk()
    desk.run("follow", sound(1, range(3)))
    desk.replace(revision_floor=1000, floor_cursor=1)
    desk.run("follow", sound(2, range(5)), sound(3, [10, 11, 12]), sound(3, [10, 11, 12, 13]))
    assert [line.location.revision for line in desk.feed] == [1, 1001, 1, 2]


def test_a_running_saw_is_one_incident_whose_ellipse_does_not_shrink_with_every_rev():
    desk = Desk()
    revs = [
        sound(n, range(3 * n, 3 * n + 3), time_s=100 + 8 * n, x_m=n % 2, kind=CHAINSAW) for n in range(10)
    ]
    others = [
        sound(10, [30, 31, 32], time_s=180, x_m=300, kind=CHAINSAW),
        sound(11, [33, 34, 35], time_s=180),
    ]
    desk.run("follow", *revs[:5])
    desk.replace()
    desk.run("follow", *revs[5:], *others)
    lines = [line.location for line in desk.feed]
    assert len({line.incident for line in lines[:10]}) == 1
    assert len({line.incident for line in lines}) == 3
    incident = summarise(lines[:10])
    assert (incident.events, incident.x, incident.first_time, incident.last_time) == (10, 0.5, 100, 172)
    assert incident.ellipse.semi_minor_m >= lines[0].ellipse.semi_minor_m


STEPS = st.tuples(
    st.sampled_from(["follow", "follow", "offer", "replace", "forget"]),
    st.integers(0, 4),
    st.just(set()) | st.sets(st.integers(0, 15), min_size=2, max_size=9),
    st.floats(95, 112),
)


@settings(derandomize=True, max_examples=300, deadline=None)
@given(st.lists(STEPS, max_size=25))
def test_the_order_rules_hold_whatever_is_proposed(steps):
    desk = Desk()
    for verb, track, ids, time_s in steps:
        if verb == "replace":
            desk.replace()
        elif verb == "forget":
            for _ in range(20):
                desk.arbiter.age()
        elif ids or verb == "follow":
            desk.run(verb, sound(track, ids, time_s=time_s, variance_m2=time_s % 7 + 1, located=len(ids) > 2))
    newest = check_order(desk.feed)
    assert all(len(event.report_ids) >= 3 for event in newest.values() if event.location.status == "located")


@pytest.mark.parametrize("covariance_m2", [(900.0, 900.0, 900.0), (900.0, 2000.0, 900.0), (0.0, 0.0, 0.0)])
def test_an_ellipse_with_no_width_is_widened(covariance_m2):
    desk = Desk()
    desk.run("offer", replace(sound(0, range(8)), fix=Fix(0.0, 0.0, 0.0, covariance_m2)))
    assert desk.last.ellipse.semi_minor_m >= 700


@pytest.mark.parametrize("variance_m2", [1e10, math.inf, math.nan])
def test_an_absurd_ellipse_gives_one_delayed_line_that_has_an_incident(variance_m2):
    desk, absurd = Desk(), sound(0, range(8), variance_m2=variance_m2)
    assert desk.run("offer", absurd, absurd) == [(0, "delayed", list(range(8)))]
    assert (desk.last.ellipse, desk.last.incident) == (None, "i1")
    assert desk.run("offer", sound(0, range(8))) == [(0, "located", list(range(8)))]
    assert desk.last.incident == "i1"


def test_a_shot_with_no_position_stands_though_another_sound_takes_one_of_its_reports():
    desk = Desk(can_refit=False)
    desk.run("offer", sound(0, range(8), located=False))
    assert desk.run("offer", sound(0, range(7, 12))) == [
        (0, "delayed", list(range(7))),
        (1, "located", list(range(7, 12))),
    ]
