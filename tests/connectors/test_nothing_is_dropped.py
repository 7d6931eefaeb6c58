"""No outage, refusal or age keeps the truth from a rangers' tool."""

import contextlib
import dataclasses
import socket
import ssl
import threading
import time

import pytest

from soundfix.cluster.files.keys import tls_context
from soundfix.connectors import cot, outbox, webhook
from soundfix.connectors.alert import Undelivered
from tests.support.connectors.alerts import count, site, until_placed  # noqa: F401
from tests.support.connectors.outbox import Run
from tests.support.connectors.tools import loopback_identity
from tests.support.connectors.tools_end_right import alert_of, send
from tests.support.web.maps import Axes, adopt, beat, shot
from tests.support.web.scripted import Author, wait_for

DAY_S = 86_400


@pytest.mark.parametrize("was_tried", [False, True])
def test_a_tool_that_was_down_for_a_month_is_sent_what_it_missed(was_tried):
    run = Run()
    missed = run.publish()
    for _ in range(30):
        run.wait(int(was_tried), arrives=False)
        run.now_s += DAY_S
    run.wait(1)
    assert [alert.news for alert in run.told(missed)] == ["opened"]


def test_incidents_that_a_tool_always_refuses_hold_up_no_other_and_are_never_given_up():
    run = Run()
    refused = {run.publish().incident for _ in range(1010)}
    for _ in range(14):
        live = run.publish()
        run.wait(1, limit=8, refused=refused)
        assert run.told(live)
        run.wait(1, limit=2000, refused=refused)
        run.now_s += DAY_S
    run.wait(1, limit=2000)
    assert {alert.incident.incident for alert in run.sent} >= refused


def test_a_webhook_that_answered_410_gets_its_alerts_once_it_is_back(site, monkeypatch):  # noqa: F811
    monkeypatch.setattr(webhook, "MAX_REST_S", 1, raising=False)
    site.first.status = 410
    with site.node() as node:
        until_placed(node)
        (missed,) = node.publish(node.line())
        wait_for(lambda: count(node, "first", "failed"))
        site.first.status = None
        wait_for(lambda: site.first.news == [("incident.opened", missed.incident)])


@pytest.mark.parametrize("tls", [False, True])
@pytest.mark.parametrize("hangs", [False, True])
def test_a_tak_server_that_answers_no_ping_must_show_that_it_has_read(site, monkeypatch, tls, hangs):  # noqa: F811
    own, ended, read = loopback_identity(site.folder), threading.Event(), bytearray()

    def serve():
        link, _ = listener.accept()
        if tls:
            link = tls_context(own, ssl.Purpose.CLIENT_AUTH).wrap_socket(link, server_side=True)
        with link:
            if hangs:
                ended.wait()
            while not hangs and (piece := link.recv(1 << 16)):
                read.extend(piece)

    for name in ("_PONG_WAIT_S", "_TLS_PONG_WAIT_S"):
        monkeypatch.setattr(cot, name, 0.1, raising=False)
    monkeypatch.setattr(cot, "TIMEOUT_S", 2 if hangs else 60)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve, daemon=True).start()
        trust = f'ca = "{own.authority}", certificate = "{own.certificate}", key = "{own.key}"'
        port = listener.getsockname()[1]
        site.edit(f"{site.tak.port}, tls = false", f"{port}, {trust if tls else 'tls = false'}")
        with pytest.raises(Undelivered) if hangs else contextlib.nullcontext():
            send(site, "tak", alert_of("opened", Author().line()))
        ended.set()
    assert hangs or b"Gunshot" in read


def test_a_sweep_reaches_every_old_incident_through_new_ties_and_a_takeover(site):  # noqa: F811
    def latitudes():
        return [event["location"]["latitude"] for event in site.ranger.all]

    wrong, worse, right = Axes("f1", shift_m=800), Axes("f2", shift_m=1600), Axes("f3")
    with site.node() as node:
        until_placed(node)
        beat(node)
        adopt(node, wrong)
        kinds = ["gunshot"] * 10 + ["other"] * 20 + ["gunshot"] * 10
        node.publish(*(shot(node, wrong, kind=kind, time=time.time() - 90 * DAY_S) for kind in kinds))
        wait_for(lambda: len(latitudes()) == 20)
        adopt(node, worse)
        adopt(node, dataclasses.replace(right, shift_m=300j))
    with site.node():
        wait_for(lambda: latitudes() == [right.degrees(400 + 900j)[0]] * 20)


def test_new_ties_during_a_correction_reach_every_incident_through_a_takeover():
    run = Run()
    lines = [run.publish() for _ in range(100)]
    run.wait(1)
    for lat in (1.0, 2.0):
        run.retie(lat)
        run.wait(1, limit=50)
    run.store()
    run.take_over()
    run.wait(1)
    assert {run.told(line)[-1].incident.lat for line in lines} == {2.0}


def test_a_correction_brings_back_no_marker_that_went_stale_long_ago():
    run = Run(shown_for_s=3600)
    for _ in range(3):
        run.now_s += 2 * DAY_S
        shown = run.publish()
        run.wait(1)
    for lat in (1.0, None, 2.0):
        run.sent = []
        run.retie(lat)
        run.wait(1)
        assert run.sent == run.told(shown) != []


@pytest.mark.parametrize("takeover", [False, True])
@pytest.mark.parametrize("late_s", [400, 20 * 3600, 2 * DAY_S, 100 * DAY_S])
def test_a_write_that_lands_very_late_is_put_right(late_s, takeover):
    run = Run(repeats=True)
    ghost = run.publish()
    run.wait(1, acknowledged=False)
    run.publish(revises=ghost, status="retracted")
    run.wait(350)
    while run.now_s < late_s + max(DAY_S, late_s / 8) + 600:
        if takeover:
            run.store()
            run.take_over()
        run.wait(1)
        run.now_s += 599
    assert (run.sent[-1].news, run.sent[-1].time_s > late_s) == ("retracted", True)
    assert len(run.sent) < 10 + late_s / DAY_S and len(run.sent) < 40


def test_a_marker_in_doubt_is_repeated_only_while_an_older_one_could_show():
    run = Run(repeats=True, shown_for_s=3600)
    run.publish()
    run.wait(1, acknowledged=False)
    run.wait(20_000)
    assert len(run.sent) == 6


def test_a_takeover_in_the_middle_of_an_update_leaves_the_event_new(site, monkeypatch):  # noqa: F811
    monkeypatch.setattr(outbox, "_REPEAT_AFTER_S", ())
    with site.node() as node:
        until_placed(node)
        (first,) = node.publish(node.line())
        wait_for(lambda: count(node, "er", "opened"))
        site.ranger.answering.clear()
        node.publish(node.line(600, revises=first))
        wait_for(lambda: site.event["state"] == "active")
    site.ranger.answering.set()
    with site.node():
        wait_for(lambda: site.event["state"] == "new")


def test_the_retry_of_a_refused_update_leaves_the_event_with_the_ranger_who_took_it_up(site):  # noqa: F811
    real_answer, refused = site.ranger.answer, []

    def answer(request, body):
        if request.command != "PATCH" or refused:
            return real_answer(request, body)
        refused.append(body)
        site.event["state"] = "active"
        return 503, None

    site.ranger.answer = answer
    with site.node() as node:
        until_placed(node)
        (first,) = node.publish(node.line())
        wait_for(lambda: count(node, "er", "opened"))
        (moved,) = node.publish(node.line(600, revises=first))
        wait_for(lambda: count(node, "er", "updated"))
    assert (site.event["state"], site.event["location"]["longitude"]) == ("active", moved.lon)


def test_a_new_shot_at_the_spot_of_a_retracted_incident_is_sent_at_once():
    run = Run()
    ghost = run.publish()
    for x in (600, 700, 800):
        run.wait(20)
        ghost = run.publish(x, revises=ghost)
    run.publish(revises=ghost, status="retracted")
    run.wait(3)
    run.publish(incident=ghost.incident)
    run.wait(1)
    assert [alert.news for alert in run.sent[-2:]] == ["retracted", "updated"]


def test_a_shot_whose_time_is_corrected_is_sent_again():
    run = Run()
    misdated = run.publish()
    run.wait(5)
    run.publish(revises=misdated, time=misdated.time - 600)
    run.wait(1)
    assert run.sent[-1].incident.first_time == misdated.time - 600
