"""A new gunshot reaches a phone, and the last message about an incident is the truth. In virtual time."""

import random

import msgspec
import pytest

from soundfix.connectors.told import Records, Summary
from soundfix.model.location import Ellipse
from tests.support.connectors.outbox import DAY_S, Run
from tests.support.connectors.phones_end_right import LOST, REFUSED, TAKEN, Calls

UNANSWERED, TAKEN_WITH_ERROR = (0, 25, "failed"), (0, 0, "failed")


@pytest.mark.parametrize("fate", [REFUSED, LOST])
def test_after_an_outage_a_new_shot_goes_at_once_and_what_waited_follows(fate):
    run = Calls()
    old = [run.publish() for _ in range(10)]
    run.play(3000, fate)
    new = run.publish()
    run.play(1)
    assert run.told(new)
    run.play(60)
    assert sum(bool(run.told(line)) for line in old) == 9 and len(run.flood.folded) == 1


def test_a_gateway_that_was_down_all_night_is_tried_seldom_and_then_sent_no_flood():
    run = Calls()
    for _ in range(100):
        run.publish()
        run.play(360, TAKEN_WITH_ERROR)
    assert len(run.told(run.feed[0].location)) <= 10 + 60
    run.landings = []
    run.play(600)
    assert (len(run.sent), len(run.flood.folded)) == (10, 90) and run.told(run.feed[-1].location)


@pytest.mark.parametrize("kind", ["chainsaw", "gunshot"])
def test_no_limit_holds_up_a_new_gunshot(kind):
    run = Calls()
    first, *_ = [run.publish(kind=kind) for _ in range(30)]
    run.play(10)
    shots = run.publish(), run.publish(revises=first, kind="gunshot")
    run.play(1)
    assert all(map(run.told, shots))


def test_each_table_counts_its_own_openings_also_through_a_restart():
    run = Calls()
    for table, num_sent in (("north", 10), ("south", 20), ("north", 20)):
        for _ in range(12):
            run.publish(kind="chainsaw")
        run.play(10, table=lambda _, table=table: table)
        assert len(run.sent) == num_sent
        run.restart()


def test_a_gateway_that_never_answers_rings_a_phone_a_few_times():
    run = Calls()
    saw = run.publish(kind="chainsaw")
    for _ in range(120):
        run.publish(kind="chainsaw", incident=saw.incident)
        run.play(30, UNANSWERED)
    assert len(run.sent) <= 6


def test_a_ghost_whose_alert_was_refused_is_not_retracted():
    run = Calls()
    ghost = run.publish()
    run.play(20, REFUSED)
    run.publish(revises=ghost, status="retracted")
    run.play(400)
    assert run.sent == [] and not run.outbox


def test_a_retraction_that_was_refused_for_days_is_still_sent():
    run = Calls()
    ghost = run.publish()
    run.play(5)
    run.publish(revises=ghost, status="retracted")
    run.play(5, REFUSED)
    run.now_s += 3 * DAY_S
    run.restart()
    run.play(400)
    assert [alert.news for alert in run.sent] == ["opened", "retracted"]


def test_new_ties_ring_no_phone_for_an_old_volley():
    run = Calls()
    first = run.publish()
    run.play(5)
    run.publish(incident=first.incident)
    run.play(5)
    run.now_s += 5 * DAY_S
    run.retie(1.0)
    run.play(5)
    assert len(run.sent) == 1


@pytest.mark.parametrize(
    ("change", "is_sent"),
    [
        ({"ellipse": Ellipse(60.0, 30.0, 30.0)}, True),
        ({"ellipse": Ellipse(25.0, 12.0, 30.0)}, False),
        ({"ellipse": Ellipse(5.0, 3.0, 30.0)}, False),
        ({"unconfirmed": True}, True),
        ({"time_earliest": -900.0, "time_latest": 1.0}, True),
        ({"time": -600.0}, True),
        ({"time": -20.0}, False),
    ],
)
def test_a_phone_hears_of_a_much_wider_ellipse_a_new_warning_or_another_time(change, is_sent):
    run = Calls()
    shot = run.publish()
    run.play(5)
    run.publish(revises=shot, **change)
    run.play(400)
    assert len(run.sent) == 1 + is_sent


def test_a_map_hears_of_a_warning_and_of_its_end():
    run = Run()
    shot = run.publish()
    for unconfirmed in (True, None):
        run.wait(30)
        shot = run.publish(revises=shot, unconfirmed=unconfirmed)
    run.wait(30)
    assert ["not yet checked" in alert.title for alert in run.sent] == [False, True, False]


def test_a_record_of_release_0_6_rings_no_phone_and_is_retracted_by_what_it_was_told():
    run = Calls()
    shot = run.publish(unconfirmed=True)
    run.play(5)
    run.store()
    shown = ["located", "gunshot", 1, "f1", 0.0, 0.0, [500.0, 500.0], [shot.lat, shot.lon], [20.0, 10.0]]
    record = ["gunshot", 0.0, False, True, True, shown, False, 7, 1, 1, 0.0, 0.0, 0.0, 0.0, False, False, b""]
    run._pages = {0: msgspec.msgpack.encode({shot.incident: record})}
    assert Records(run._pages.values())[shot.incident].shown.warnings is None
    run.take_over()
    shot = run.publish(501, revises=shot)
    run.play(30)
    run.publish(revises=shot, status="retracted")
    run.play(400)
    assert [alert.news for alert in run.sent] == ["opened", "retracted"]
    assert msgspec.structs.astuple(run.sent[1].earlier) == ("gunshot", (0.0,), tuple(shown[7]))


@pytest.mark.parametrize("traits", [{}, {"repeats": True}], ids=["phone", "map"])
@pytest.mark.parametrize("seed", range(60))
def test_slow_failing_and_late_tools_end_with_the_truth(seed, traits):
    run, draw, lat = Calls(**traits), random.Random(seed), 1.0

    def fate():
        slow_s = draw.randrange(25)
        late, slow = (draw.uniform(25, 290), 25, "failed"), (slow_s, slow_s, "delivered")
        return draw.choice([TAKEN, TAKEN, slow, slow, late, REFUSED, LOST, UNANSWERED, TAKEN_WITH_ERROR])

    for _ in range(120):
        live, luck = [line for line in run.newest.values() if line.status == "located"], draw.random()
        size_m = draw.choice([20.0, 20.0, 90.0])
        place = {"x": draw.choice([0, 0, 400]), "lat": lat, "frame": f"f{lat}"}
        place |= {"ellipse": Ellipse(size_m, size_m, 0.0), "unconfirmed": draw.random() < 0.2 or None}
        if luck < 0.15 or not live:
            run.publish(**place, kind=draw.choice(["gunshot", "chainsaw"]))
        elif luck < 0.25:
            joined = draw.choice(run.feed).location
            run.publish(**place, incident=joined.incident, kind=joined.kind)
        elif luck < 0.45:
            run.publish(**place, revises=draw.choice(live), status=draw.choice(["located", "retracted"]))
        elif luck < 0.5:
            run.retie(lat := draw.choice([1.0, 2.0]))
        elif luck < 0.55:
            run.store()
        elif luck < 0.6:
            run.take_over()
        else:
            run.play(draw.choice([1, 3, 20]), fate)
    run.play(1500)
    assert not run.outbox
    for name, line in {line.incident: line for line in run.newest.values()}.items():
        truth, told = run.incident(name), run.told(line)
        if not told:
            assert truth.status == "retracted" or name in run.flood.folded
            continue
        last = told[-1].incident
        assert (last.status, last.lat) == (truth.status, truth.lat)
        if truth.status == "located":
            assert abs(last.x - truth.x) < last.ellipse.semi_major_m
            assert truth.ellipse.semi_major_m < 1.6 * last.ellipse.semi_major_m
            assert last.unconfirmed or not truth.unconfirmed
        elif not traits and (standing := [each for each in told if Summary.of(each.incident, True).stands]):
            named = {each.incident.last_time for each in standing}
            named |= {time_s for each in standing if each.earlier for time_s in each.earlier.times_s}
            assert told[-1].earlier.times_s[0] in named


@pytest.mark.parametrize("late_s", [40, 280, 900, 36_000])
def test_an_alert_that_lands_after_its_retraction_is_retracted_again(late_s):
    run = Calls()
    ghost = run.publish()
    run.play(1, (late_s, 25, "failed"))
    run.publish(revises=ghost, status="retracted")
    run.play(max(7200, 2 * late_s))
    assert run.sent[-1].news == "retracted"
