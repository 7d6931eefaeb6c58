"""Nothing that a ranger has entered in EarthRanger is overwritten, and a backlog holds up no live alert."""

import copy
import dataclasses
import json
import random
import time

import pytest

from soundfix.connectors import outbox
from soundfix.connectors.alert import Undelivered
from soundfix.connectors.earthranger import event_id
from tests.support.connectors.alerts import count, site, until_corrected, until_placed, until_served  # noqa: F401
from tests.support.connectors.outbox import DAY_S, Run
from tests.support.connectors.tools_end_right import alert_of, send
from tests.support.open_bugs import open_bug
from tests.support.web.maps import Axes, adopt, beat, shot
from tests.support.web.scripted import Author, wait_for

VISITED = {"latitude": 54.0, "longitude": -2.0}
ENTRIES = {
    "location": VISITED,
    "title": "Gunshot, within 9 m",
    "time": "2027-01-01T03:00:00+02:00",
    "state": "active",
    "priority": 100,
}


@pytest.mark.parametrize("age_s", [0, 90 * DAY_S])
@pytest.mark.parametrize("tied_at_first", [False, True])
def test_new_ties_undo_no_deletion_and_no_title_of_a_ranger_s(site, monkeypatch, age_s, tied_at_first):  # noqa: F811
    monkeypatch.setattr(outbox, "_REPEAT_AFTER_S", (0.1,))
    wrong, right = Axes("f2", shift_m=800), Axes("f3")
    with site.node() as node:
        until_placed(node)
        beat(node)
        adopt(node, first := Axes("f1", shift_m=1600) if tied_at_first else Axes("f1", None))
        lines = node.publish(*(shot(node, first, time=time.time() - age_s) for _ in range(2)))
        until_served(node)
        epoch = node.epoch
    with site.node() as node:
        node.epoch = epoch
        adopt(node, wrong)
        until_corrected(node)
        del site.ranger.events[str(event_id(lines[0].incident))]
        site.event["title"] = title = "Ada went: Gunshot, within 9 m"
        adopt(node, right)
        until_corrected(node)
    assert (site.event["title"], site.event["location"]["latitude"]) == (title, right.degrees(400 + 600j)[0])


@pytest.mark.parametrize("has_history", [True, False], ids=["own account", "shared account"])
@pytest.mark.parametrize("name", [*ENTRIES, "event_details"])
def test_what_a_ranger_has_entered_outlasts_updates_a_retraction_and_a_return(site, name, has_history):  # noqa: F811
    author = Author()
    send(site, "er", alert_of("opened", line := author.line()))
    entered = ENTRIES.get(name) or site.event["event_details"] | {"kind": "backfire", "cartridges": 2}
    site.ranger.edit(site.event, "ada" if has_history else "soundfix", **{name: entered})
    for step, status in enumerate(["located", "retracted", "located"]):
        line = author.line(600 + 100 * step, revises=line, status=status, time=1.8e9 + 60 * step)
        send(site, "er", alert_of("updated" if status == "located" else "retracted", line))
        if name == "event_details":
            assert (site.event[name]["kind"], site.event[name]["cartridges"]) == ("backfire", 2)
        else:
            assert site.event[name] == entered
        assert site.event["state"] == "active"
        if status == "retracted":
            assert (site.event["notes"][-1] if name == "title" else site.event["title"]).startswith(
                "RETRACTED"
            )
    assert site.event["location"]["longitude"] == (VISITED["longitude"] if name == "location" else line.lon)
    assert site.event["event_details"]["position"] == f"{line.lat:.5f}, {line.lon:.5f}"
    assert len(site.event["notes"]) == 2 * (name == "title")


def before_write(site, number, act):  # noqa: F811
    """Have a ranger act just before one of soundfix's next writes lands."""
    real_answer, writes = site.ranger.answer, []

    def answer(request, body):
        if request.command == "PATCH":
            writes.append(body)
            if len(writes) == number:
                act()
        return real_answer(request, body)

    site.ranger.answer = answer


@pytest.mark.parametrize("write", [1, 2])
@pytest.mark.parametrize("news", ["updated", "retracted"])
def test_a_state_that_is_set_between_a_look_and_an_edit_is_put_back(site, news, write):  # noqa: F811
    author, state = Author(), "resolved" if news == "updated" else "active"
    send(site, "er", alert_of("opened", first := author.line()))
    before_write(site, 1 if news == "retracted" else write, lambda: site.ranger.edit(site.event, state=state))
    line = author.line(600, revises=first, status="located" if news == "updated" else "retracted")
    send(site, "er", alert_of(news, line))
    assert site.event["state"] == state


def test_a_location_that_is_set_between_a_look_and_an_edit_is_pointed_out_and_then_left_alone(site):  # noqa: F811
    author = Author()
    send(site, "er", alert_of("opened", first := author.line()))
    before_write(site, 1, lambda: site.ranger.edit(site.event, location=VISITED))
    send(site, "er", alert_of("updated", second := author.line(600, revises=first)))
    site.ranger.edit(site.event, location=VISITED)
    send(site, "er", alert_of("updated", author.line(700, revises=second)))
    (note,) = site.event["notes"]
    assert "replaced a change to the location" in note and site.event["location"] == VISITED


def test_details_that_are_saved_between_a_look_and_an_edit_are_pointed_out(site):  # noqa: F811
    author = Author()
    send(site, "er", alert_of("opened", line := author.line()))
    details = site.event["event_details"] | {"cartridges": 2}
    before_write(site, 1, lambda: site.ranger.edit(site.event, event_details=details))
    for x in (600, 700):
        send(site, "er", alert_of("updated", line := author.line(x, revises=line)))
    (note,) = site.event["notes"]
    assert "replaced a change to the details" in note


@open_bug("EarthRanger has no conditional write, so the entry is only pointed out")
def test_a_location_that_is_set_between_a_look_and_an_edit_stays(site):  # noqa: F811
    author = Author()
    send(site, "er", alert_of("opened", first := author.line()))
    before_write(site, 1, lambda: site.ranger.edit(site.event, location=VISITED))
    send(site, "er", alert_of("updated", author.line(600, revises=first)))
    assert site.event["location"] == VISITED


def test_a_ranger_s_remarks_on_a_tak_marker_outlast_an_update(site):  # noqa: F811
    def remarks():
        (marker,) = (each for each in site.tak.items.values() if each.get("type") == "a-u-G")
        return marker.find("detail/remarks")

    site.edit('tool = "cot",', f'tool = "cot", api_url = "{site.tak.api.url}",')
    author = Author()
    send(site, "tak", alert_of("opened", first := author.line()))
    remarks().text += " Ada found two cartridges."
    send(site, "tak", alert_of("updated", author.line(600, revises=first)))
    assert "two cartridges" in remarks().text


@pytest.mark.parametrize("also", [{}, {"location": VISITED}, {"time": ENTRIES["time"]}, {"title": "Snare"}])
def test_an_event_that_a_ranger_has_reopened_stays_active(site, also):  # noqa: F811
    author = Author()
    send(site, "er", alert_of("opened", line := author.line()))
    site.ranger.edit(site.event, state="resolved")
    site.ranger.edit(site.event, state="active", **also)
    for x in (600, 700, 800):
        send(site, "er", alert_of("updated", line := author.line(x, revises=line)))
    assert [each["sets"] for each in site.event["updates"] if each.get("sets")] == ["active", "resolved"]


def test_a_check_mends_a_write_that_landed_late_but_undoes_nothing_of_a_ranger_s(site):  # noqa: F811
    author, real_answer, held = Author(), site.ranger.answer, []

    def hold(request, body):
        if request.command != "PATCH":
            return real_answer(request, body)
        held.append(json.loads(body))
        return 504, None

    send(site, "er", alert_of("opened", first := author.line()))
    site.ranger.answer = hold
    with pytest.raises(Undelivered):
        send(site, "er", alert_of("updated", second := author.line(600, revises=first)))
    site.ranger.answer = real_answer
    check = dataclasses.replace(alert_of("updated", last := author.line(700, revises=second)), no_news=True)
    send(site, "er", check)
    site.ranger.edit(site.event, "soundfix", **held[0])
    send(site, "er", check)
    assert (site.event["location"]["longitude"], site.event["state"]) == (last.lon, "new")
    site.event["title"] = "Carcass found"
    send(site, "er", check)
    assert site.event["title"] == "Carcass found"
    site.ranger.events.clear()
    send(site, "er", check)
    assert not site.ranger.events


@pytest.mark.parametrize("seed", range(25))
def test_through_lost_answers_and_late_writes_an_event_ends_with_rangers_entries_and_the_truth(site, seed):  # noqa: F811
    draw, author, real_answer, late, entered = random.Random(seed), Author(), site.ranger.answer, [], {}

    def unreliable(request, body):
        if request.command != "PATCH" or draw.random() < 0.6:
            return real_answer(request, body)
        late.append(json.loads(body))
        return 504, None

    def land():
        while late:
            site.ranger.edit(site.event, "soundfix", **late.pop(draw.randrange(len(late))))

    send(site, "er", alert_of("opened", line := author.line()))
    site.ranger.answer = unreliable
    for step in range(12):
        if draw.random() < 0.2:
            land()  # A write that is on its way would replace the entry, and nothing could prevent that.
            name = draw.choice(["title", "location"])
            entered[name] = copy.copy(ENTRIES[name])
            site.ranger.edit(site.event, **entered)
        elif draw.random() < 0.3:
            land()
        status = "retracted" if step < 11 and draw.random() < 0.2 else "located"
        line = author.line(600 + 50 * step, revises=line, status=status)
        alert = alert_of("updated" if status == "located" else "retracted", line)
        for _ in range(100):
            try:
                send(site, "er", alert)
                break
            except Undelivered:
                pass
    land()
    site.ranger.answer = real_answer
    send(site, "er", alert)
    truth = {"title": alert.title, "location": {"latitude": line.lat, "longitude": line.lon}}
    assert {name: site.event[name] for name in truth} == truth | entered
    assert entered or site.event["state"] == "new"


def test_a_correction_stays_one_through_a_takeover_until_a_new_sound_comes():
    run = Run(repeats=True)
    corrected, revised, joined = run.publish(), run.publish(), run.publish()
    run.wait(1)
    run.retie(10.0)
    run.wait(1, arrives=False)
    run.publish(900, revises=revised)
    run.publish(incident=joined.incident)
    run.restart()
    run.wait(1)
    sent = [alert for line in (corrected, revised, joined) for alert in run.told(line)]
    assert [alert.no_news for alert in sent] == [True, True, False]


def test_a_live_alert_passes_a_backlog(site):  # noqa: F811
    real_answer, taken = site.first.answer, []
    site.first.answer = lambda request, body: (
        real_answer(request, body)
        if any(request.headers["webhook-id"].startswith(start) for start in taken)
        else (503, None)
    )
    with site.node() as node:
        until_placed(node)
        node.publish(*(node.line() for _ in range(20)))
        wait_for(lambda: count(node, "first", "failed"))
        live = node.line()
        taken.append(f"{live.incident}-")
        node.decide([live])
        wait_for(lambda: site.first.news == [("incident.opened", live.incident)])
        taken.append("")
        wait_for(lambda: len(site.first.all) == 21)


@pytest.mark.parametrize("takeover", [False, True])
@pytest.mark.parametrize("arrives", [False, True])
def test_a_long_backlog_is_all_sent_and_a_ghost_that_passed_it_is_retracted(takeover, arrives):
    run = Run(cursor=36**12 - 10_000)
    lines = [run.publish() for _ in range(5200)]
    run.wait(20, limit=0)
    ghost = run.publish()
    run.wait(1, arrives=arrives, acknowledged=False, limit=1)
    run.publish(revises=ghost, status="retracted")
    if takeover:
        run.take_over()
    run.wait(30, limit=1000)
    opened = {alert.incident.incident for alert in run.sent if alert.news == "opened"}
    assert opened >= {line.incident for line in lines} and run.told(ghost)[-1].news == "retracted"
