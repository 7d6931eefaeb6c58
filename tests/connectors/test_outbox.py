"""When a tool is told what, in virtual time."""

import random

import msgspec
import pytest

from soundfix.cluster.serving.settings_api import MAX_VALUE_BYTES
from soundfix.connectors.earthranger_edits import Written
from soundfix.site.feed.incidents import Incident
from tests.support.connectors.outbox import DAY_S, Run


def test_an_hour_of_sawing_is_a_few_dozen_messages_and_the_last_is_whole():
    run = Run()
    for _ in range(1200):
        run.publish(kind="chainsaw", incident="i1")
        run.wait(3)
    run.wait(120)
    assert [alert.news for alert in run.sent] == ["opened"] + ["updated"] * 33
    assert run.sent[-1].incident.events == 1200


def test_a_trifling_revision_is_not_sent():
    run = Run()
    shot = run.publish()
    run.wait(1)
    run.publish(501, 500, revises=shot)
    run.wait(10)
    assert len(run.sent) == 1 and not run.outbox


def test_a_retraction_does_not_wait_for_the_next_update():
    run = Run()
    shot = run.publish()
    for x in (600, 700, 800):
        shot = run.publish(x, revises=shot)
        run.wait(30)
    run.publish(revises=shot, status="retracted")
    run.wait(2)
    assert run.sent[-1].news == "retracted"


def test_a_ghost_that_was_never_sent_is_not_retracted_and_opens_if_it_revives():
    run = Run()
    run.publish(revises=run.publish(), status="retracted")
    run.wait(5)
    assert run.sent == []
    run.publish(incident="i1")
    run.wait(1)
    assert [alert.news for alert in run.sent] == ["opened"]


def test_the_newest_goes_first_and_those_that_fail_stay_owed():
    run = Run()
    *_, newest = [run.publish() for _ in range(3)]
    run.wait(1, limit=1)
    assert run.sent[0].incident.incident == newest.incident
    run.now_s += 3 * DAY_S
    run.wait(1, arrives=False)
    assert len(run.outbox) == 2


def test_the_largest_page_of_records_fits_one_stored_value():
    run = Run(cursor=36**12 - 10_000)
    for _ in range(200):
        run.publish()
    run.wait(2)
    names = ["semi_major_m"] * 13
    note = msgspec.msgpack.encode(Written([2**32 - 1] * 14, [2**32 - 1] * 80, names, "resolved", 2e9))
    for name in run.outbox.records:
        run.outbox.records.touch(name).note = note
    assert max(map(len, run.outbox.records.changed_pages().values())) < MAX_VALUE_BYTES


@pytest.mark.parametrize("seed", range(40))
def test_through_any_failures_a_tool_ends_with_the_truth(seed):
    run, draw = Run(), random.Random(seed)
    for _ in range(150):
        live = [line for line in run.newest.values() if line.status == "located"]
        x, luck = 100 * run.cursor, draw.random()
        if luck < 0.2 or not live:
            run.publish(x)
        elif luck < 0.3:
            run.publish(x, incident=draw.choice(run.feed).location.incident)
        elif luck < 0.55:
            run.publish(x, revises=draw.choice(live), status=draw.choice(["located", "retracted"]))
        elif luck < 0.65:
            run.store()
        elif luck < 0.72:
            run.take_over()
        else:
            run.wait(1, draw.random() < 0.8, draw.random() < 0.8)
    run.wait(200)
    shown, opened = {}, set()
    for alert in run.sent:
        name = alert.incident.incident
        if not (alert.news == "opened" and name in opened):
            shown[name] = alert.incident
        opened |= {name} if alert.news == "opened" else set()
    truth = [run.incident(name) for name in {line.incident for line in run.newest.values()}]
    assert {(each.incident, each.events) for each in shown.values() if each.status == "located"} == {
        (each.incident, each.events) for each in truth if each.status == "located"
    }


def test_an_incident_that_began_with_another_kind_is_opened_when_it_proves_a_saw():
    run = Run()
    run.publish(kind="other", incident="i1")
    run.wait(2)
    run.publish(kind="chainsaw", incident="i1")
    run.wait(2)
    assert [(alert.news, alert.incident.kind) for alert in run.sent] == [("opened", "chainsaw")]


def test_a_retraction_and_a_correction_do_not_wait_for_a_lull():
    run = Run()
    moved, ghost = run.publish(), run.publish()
    run.wait(5)
    run.retie(1.0)
    run.publish(revises=ghost, status="retracted")
    for _ in range(3):
        for _ in range(12):
            run.publish()
        run.wait(1, limit=8)
    assert (run.told(moved)[-1].incident.lat, run.told(ghost)[-1].news) == (1.0, "retracted")


def test_updates_that_wait_their_turn_hold_up_no_correction():
    run = Run()
    moved, *busy = [run.publish() for _ in range(400)]
    for wait_s in (4, 4, 16, 1):
        for line in busy:
            run.publish(incident=line.incident)
        run.wait(wait_s, limit=1000)
    assert len(run.outbox) == len(busy)
    run.outbox.correct(1)
    run.newest[moved.event] = msgspec.structs.replace(moved, lat=0.0)
    run.wait(1, limit=400)
    assert run.told(moved)[-1].incident.lat == 0.0


def test_corrections_that_keep_starting_anew_still_reach_the_oldest():
    run = Run()
    oldest, *_ = [run.publish() for _ in range(600)]
    run.wait(1, limit=1000)
    for step in range(1, 12):
        run.retie(float(step))
        run.wait(1, limit=100)
    assert len(run.told(oldest)) > 1


def test_a_ghost_that_returns_while_untied_is_sent_once_there_are_ties():
    run = Run()
    ghost = run.publish(revises=run.publish(tied=False), status="retracted")
    run.wait(5)
    run.publish(incident=ghost.incident, tied=False)
    run.wait(5)
    assert run.sent == []
    run.retie(1.0)
    run.wait(1)
    assert [(alert.news, alert.incident.lat) for alert in run.sent] == [("opened", 1.0)]


def test_without_a_fault_nothing_is_repeated():
    run = Run(repeats=True)
    run.publish()
    run.wait(400)
    assert len(run.sent) == 1


@pytest.mark.parametrize("seed", range(60))
def test_a_tool_that_shows_the_last_write_ends_with_the_truth_though_writes_land_late(seed):
    run, draw, landings, lat = Run(repeats=True), random.Random(seed), [], 1.0

    def wait(seconds, *, late=False, **options):
        for _ in range(seconds):
            run.wait(1, limit=8, **options)
            landings.extend((run.now_s + late * draw.uniform(0, 280), alert) for alert in run.sent)
            run.sent.clear()

    for _ in range(120):
        live, luck = [line for line in run.newest.values() if line.status == "located"], draw.random()
        place = {"x": 100 * run.cursor, "lat": lat, "frame": f"f{lat}"}
        if luck < 0.15 or not live:
            run.publish(**place)
        elif luck < 0.25:
            run.publish(**place, incident=draw.choice(run.feed).location.incident)
        elif luck < 0.45:
            run.publish(**place, revises=draw.choice(live), status=draw.choice(["located", "retracted"]))
        elif luck < 0.5:
            run.retie(lat := draw.choice([None, 1.0, 2.0]))
        elif luck < 0.6:
            run.store()
        elif luck < 0.67:
            wait(1, late=True)  # The leader is paused in the middle of its calls.
            run.take_over()
        elif luck < 0.75:
            wait(1, late=True, acknowledged=False)
        else:
            wait(draw.choice([1, 1, 20]))
    wait(700)
    shown = {
        alert.incident.incident: alert.incident for _, alert in sorted(landings, key=lambda each: each[0])
    }
    truth = [run.incident(name) for name in {line.incident for line in run.newest.values()}]
    assert {(each.incident, each.events, each.lat) for each in shown.values() if each.lat} == {
        (each.incident, each.events, each.lat) for each in truth if each.lat
    }


def test_an_incident_of_an_earlier_term_is_still_retracted():
    run = Run()
    ghost = run.publish()
    run.wait(1)
    run.restart()
    run.publish(revises=ghost, status="retracted")
    run.wait(3)
    assert [alert.news for alert in run.told(ghost)] == ["retracted"]


@pytest.mark.parametrize("takeover", [False, True])
def test_an_opening_that_was_tried_under_ties_that_are_undone_is_followed_by_an_update(takeover):
    run = Run()
    shot = run.publish()
    run.wait(1, arrives=False)
    run.retie(1.0)
    run.wait(2, acknowledged=False)
    run.retie(shot.lat)
    run.wait(1, limit=0)
    if takeover:
        run.take_over()
    run.wait(10)
    assert (run.sent[-1].news, run.sent[-1].incident.lat) == ("updated", shot.lat)


@pytest.mark.parametrize(("age_s", "news"), [(60, ["retracted"]), (3 * DAY_S, [])])
def test_a_phone_is_woken_only_for_a_recent_incident_that_a_replaced_history_had(age_s, news):
    replaced, site = Run(wakes_people=True), Run(wakes_people=True)
    replaced.now_s = 1.0
    name = replaced.publish().incident
    replaced.wait(5)
    site.outbox.place.restored_s = now_s = replaced.now_s + age_s
    site.outbox.take_lost(dict(replaced.outbox.records))
    assert site.outbox.due(now_s, 10) == [name]
    lost = Incident(incident=name, status="retracted", events=0, published=0.0, cursor="0")
    assert [alert.news for alert in filter(None, [site.outbox.draft(lost, 1, now_s)])] == news
