"""A correction opens only what a tool was never sent, and a backlog holds up no live alert."""

import dataclasses
import time

import msgspec
import pytest

from soundfix.cluster.serving.settings_desk import MAX_VALUE_BYTES
from soundfix.connectors import outbox
from soundfix.connectors.earthranger import event_id
from soundfix.connectors.outbox import MAX_OWED, Outbox, Place
from soundfix.connectors.place import read_place
from soundfix.site.incidents import ALERT_KINDS
from tests.connectors.test_alerts import count, site, until_placed  # noqa: F401
from tests.connectors.test_outbox import Run
from tests.connectors.test_tools_end_right import alert_of, send
from tests.web.maps import Axes, adopt, beat, shot
from tests.web.scripted import Author, wait_for

DAY_S = 86_400


def stored(node, name):
    return msgspec.msgpack.decode(node.service._replica.ledger.setting(f"value/alerts/{name}").value)


def until_corrected(node, name):
    def is_done():
        place = stored(node, name)
        return place["epoch"] == node.epoch and not (place["sweep_cursor"] or place["owed"])

    wait_for(is_done)


@pytest.fixture(autouse=True)
def prompt_stores(monkeypatch):
    monkeypatch.setattr("soundfix.connectors.courier._IDLE_STORE_GAP_S", 0.1)
    monkeypatch.setattr(outbox, "_REPEAT_AFTER_S", (0.1,))


@pytest.mark.parametrize("age_s", [0, 90 * DAY_S])
@pytest.mark.parametrize("tied_at_first", [False, True])
def test_new_ties_undo_no_deletion_and_no_title_of_a_ranger_s(site, age_s, tied_at_first):  # noqa: F811
    wrong, right = Axes("f2", shift_m=800), Axes("f3")
    with site.node() as node:
        until_placed(node)
        beat(node)
        adopt(node, first := wrong if tied_at_first else Axes("f1", None))
        lines = node.publish(*(shot(node, first, time=time.time() - age_s) for _ in range(2)))
        wait_for(lambda: stored(node, "er")["cursor"] == node.cursor and not stored(node, "er")["owed"])
        epoch = node.epoch
    with site.node() as node:
        node.epoch = epoch
        adopt(node, wrong)
        wait_for(lambda: len(site.ranger.all) == 2)
        if not tied_at_first:
            until_corrected(node, "er")
            wait_for(lambda: not stored(node, "er").get("under_review"))
        del site.ranger.events[str(event_id(lines[0].incident))]
        site.event["title"] = title = "Ada went: Gunshot, within 9 m"
        adopt(node, right)
        until_corrected(node, "er")
    assert (site.event["title"], site.event["location"]["latitude"]) == (title, right.degrees(400 + 600j)[0])


def test_an_upgrade_from_0_3_0_sends_no_old_incident_that_a_tool_never_had(site, monkeypatch):  # noqa: F811
    with monkeypatch.context() as earlier:
        earlier.setattr(Outbox, "place", lambda box: Place(box.cursor, version=1))
        with site.node() as node:
            until_placed(node)
            beat(node)
            adopt(node, tied := Axes("f1"))
            node.publish(shot(node, tied, time=time.time() - 3 * DAY_S))
            wait_for(lambda: site.counts() == (1, 1, 1, 2))
            wait_for(lambda: all(stored(node, name)["cursor"] == node.cursor for name in ("er", "first")))
            epoch = node.epoch
    site.ranger.events.clear()
    site.first.by_id.clear()
    with site.node() as node:
        node.epoch = epoch
        until_corrected(node, "er")
        until_corrected(node, "first")
    assert (site.ranger.all, site.first.all) == ([], [])


def test_a_correction_stays_one_through_a_takeover_until_a_new_sound_comes():
    run = Run(repeats=True)
    corrected, revised, joined = run.publish(), run.publish(), run.publish()
    run.wait(1)
    run.retie(10.0)
    run.wait(1, arrives=False)
    run.stored, run.sent = run.outbox.place(), []
    run.publish(900, revises=revised)
    run.publish(incident=joined.incident)
    run.take_over()
    run.wait(1)
    sent = [alert for line in (corrected, revised, joined) for alert in run.told(line)]
    assert [alert.no_news for alert in sent] == [True, True, False]


def test_a_live_alert_passes_a_backlog_that_fills_the_queue(site, monkeypatch):  # noqa: F811
    monkeypatch.setattr(outbox, "MAX_OWED", 8)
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
def test_what_was_read_ahead_and_dropped_is_still_sent_or_retracted(takeover, arrives):
    run = Run(cursor=36**12 - 10_000)
    lines = [run.publish() for _ in range(MAX_OWED + 1200)]
    run.wait(20, limit=0)
    ghost = run.publish()
    run.outbox.read_ahead(run.feed[-1:], run.now_s)
    run.wait(1, arrives=arrives, acknowledged=False, limit=1)
    run.outbox.read_ahead(run.feed[-1200:-1], run.now_s)
    assert len(run.outbox) <= MAX_OWED + 1000
    assert len(msgspec.msgpack.encode(run.outbox.place())) < MAX_VALUE_BYTES
    run.publish(revises=ghost, status="retracted")
    if takeover:
        run.outbox = Outbox(run.outbox.place(), run.cursor, ALERT_KINDS)
    run.wait(30, limit=1000)
    opened = {alert.incident.incident for alert in run.sent if alert.news == "opened"}
    assert opened >= {line.incident for line in lines} and run.told(ghost)[-1].news == "retracted"


@pytest.mark.xfail(strict=True, reason="release 0.3.0 did not record when a tool was added")
def test_a_webhook_of_0_3_0_gets_corrections_to_what_it_had():
    box = Outbox(read_place(msgspec.msgpack.encode({"cursor": 100, "version": 1})), 100, ALERT_KINDS)
    box.correct([], 1)
    assert box.sweep_span(0.0)[0] < 100


@pytest.mark.xfail(strict=True, reason="nothing says which location soundfix wrote last")
def test_a_correction_leaves_a_location_that_a_ranger_has_edited(site):  # noqa: F811
    line = Author().line()
    send(site, "er", alert_of("opened", line))
    site.event["location"] = visited = {"latitude": 54.0, "longitude": -2.0}
    send(site, "er", dataclasses.replace(alert_of("updated", line), no_news=True))
    assert site.event["location"] == visited
