"""Whatever comes between, each of the rangers' tools ends with what the service knows."""

import asyncio
import contextlib
import time
from datetime import datetime

import pytest

from soundfix.cluster.files.settings import load_settings
from soundfix.cluster.serving.archiver import Archiver
from soundfix.connectors import http, outbox, webhook
from soundfix.connectors.alert import Undelivered
from tests.support.connectors.alerts import count, open_tool, site, until_placed  # noqa: F401
from tests.support.connectors.tools_end_right import alert_of, send
from tests.support.web.maps import Axes, adopt, beat, shot
from tests.support.web.scripted import Author, wait_for


def test_a_line_that_comes_while_an_incident_is_read_gets_a_higher_revision(site, monkeypatch):  # noqa: F811
    real_read, later = Archiver.read, []

    async def read(archiver, work, *arguments, **options):
        result = await real_read(archiver, work, *arguments, **options)
        if "read_incident" in work.__name__ and later:
            await asyncio.to_thread(node.publish, later.pop()())
        return result

    monkeypatch.setattr(Archiver, "read", read)
    site.edit('name = "second",', 'name = "second", kinds = ["owl"],')
    site.edit('name = "er",', 'name = "er", kinds = ["owl"],')
    site.edit('name = "tak",', 'name = "tak", kinds = ["owl"],')
    with site.node() as node:
        until_placed(node)
        first = node.line()
        later.append(lambda: node.line(incident=first.incident))
        node.decide([first])
        wait_for(lambda: len(site.first.all) == 2)
    opening, update = (each["data"] for each in site.first.all)
    assert (opening["events"], update["events"]) == (1, 2)
    assert int(opening["revision"]) < int(update["revision"])


def test_a_create_that_lands_after_the_retraction_is_retracted_too(site, monkeypatch):  # noqa: F811
    monkeypatch.setattr(outbox, "_REPEAT_AFTER_S", range(1, 300))
    real_answer, slow = site.ranger.answer, []

    def answer(request, body):
        if request.command != "POST":
            return real_answer(request, body)
        slow.append(lambda: real_answer(request, body))
        return 504, None

    site.ranger.answer = answer
    with site.node() as node:
        until_placed(node)
        (ghost,) = node.publish(node.line())
        wait_for(lambda: count(node, "er", "failed"))
        node.publish(node.line(revises=ghost, status="retracted"))
        wait_for(lambda: count(node, "er", "retracted"))
        slow[0]()
        wait_for(lambda: site.event["state"] == "resolved")
    assert site.event["title"] == "RETRACTED: Gunshot, within 21 m"


def test_cleared_ties_take_positions_back_and_new_ones_return_them(site):  # noqa: F811
    with site.node() as node:
        until_placed(node)
        beat(node)
        adopt(node, wrong := Axes("f1", shift_m=800))
        node.publish(shot(node, wrong))
        wait_for(lambda: site.counts() == (1, 1, 1, 2))
        adopt(node, Axes("f2", None))
        wait_for(lambda: site.event["location"] is None and not site.tak.items)
        assert site.event["title"] == "POSITION WITHDRAWN: Gunshot"
        adopt(node, right := Axes("f3"))
        wait_for(lambda: site.event["location"] and len(site.tak.items) == 2)
    assert site.event["location"]["latitude"] == right.degrees(400 + 600j)[0]
    assert site.event["title"].startswith("Gunshot")


def test_a_site_that_was_never_tied_sends_nothing_after_a_takeover(site):  # noqa: F811
    with site.node() as node:
        until_placed(node)
        beat(node)
        adopt(node, untied := Axes("f1", None))
        node.publish(shot(node, untied))
        epoch = node.epoch
    with site.node() as node:
        node.epoch = epoch
        adopt(node, Axes("f2", None, 100))
        wait_for(lambda: count(node, "er", "untied") and count(node, "tak", "untied"))
    assert (site.ranger.num_requests, site.tak.replayed) == (0, {})


def test_a_saw_that_proves_another_engine_is_shown_as_that_until_it_is_retracted(site):  # noqa: F811
    with site.node() as node:
        until_placed(node)
        (saw,) = node.publish(node.line(kind="chainsaw", sort="lasting"))
        wait_for(lambda: site.counts() == (1, 1, 1, 2))
        (engine,) = node.publish(node.line(revises=saw, kind="other"))
        wait_for(lambda: site.event["title"].startswith("Other"))
        assert site.event["state"] != "resolved"
        node.publish(node.line(revises=engine, status="retracted"))
        wait_for(lambda: site.event["state"] == "resolved" and not site.tak.items)


def test_alerts_are_dated_by_the_service_and_not_by_the_machine(site, monkeypatch):  # noqa: F811
    class FiveHoursBehind(datetime):
        @classmethod
        def now(cls, zone=None):
            return datetime.fromtimestamp(time.time() - 18_000, zone)

    monkeypatch.setattr(webhook, "datetime", FiveHoursBehind)
    line = Author().line()
    send(site, "first", alert_of("opened", line))
    send(site, "tak", alert_of("opened", line, time_s=2e9))
    wait_for(lambda: site.counts() == (1, 0, 0, 2))
    assert {datetime.fromisoformat(each.get("time")).timestamp() for each in site.tak.items.values()} == {2e9}


def test_a_date_to_retry_is_read_by_the_tool_s_clock():
    headers = {"Retry-After": "Sat, 01 Jan 2000 00:01:30 GMT", "Date": "Sat, 01 Jan 2000 00:00:00 GMT"}
    assert http.asked_wait_s(headers) == 90


def test_an_update_leaves_the_state_and_priority_as_the_rangers_have_them(site):  # noqa: F811
    author = Author()
    first = author.line()
    moved = author.line(600, revises=first)
    send(site, "er", alert_of("opened", first), alert_of("updated", moved))
    assert (site.event["state"], site.event["location"]["longitude"]) == ("new", moved.lon)
    retraction = alert_of("retracted", author.line(revises=moved, status="retracted"))
    send(site, "er", retraction)
    site.event.update(state="active", priority=200)
    send(site, "er", retraction, alert_of("updated", author.line(incident=first.incident)))
    assert (site.event["state"], site.event["priority"], site.event["title"][:7]) == (
        "active",
        200,
        "Gunshot",
    )


def test_a_proxy_s_404_is_not_taken_for_a_finished_retraction(site):  # noqa: F811
    author = Author()
    retraction = alert_of("retracted", author.line(revises=author.line(), status="retracted"))
    send(site, "er", retraction)
    site.ranger.status = 404
    with pytest.raises(Undelivered, match="not EarthRanger"):
        send(site, "er", retraction)


@pytest.mark.parametrize(("status", "ranger_sets"), [(504, None), (200, "resolved")])
def test_an_update_that_is_answered_late_leaves_the_state_as_it_should_be(site, status, ranger_sets):  # noqa: F811
    author, real_answer = Author(), site.ranger.answer
    first = author.line()
    update = alert_of("updated", author.line(600, revises=first))
    send(site, "er", alert_of("opened", first))

    def answer(request, body):
        code, data = real_answer(request, body)
        if request.command != "PATCH":
            return code, data
        site.ranger.answer, data = real_answer, dict(data)
        site.event["state"] = ranger_sets or site.event["state"]
        return status, data

    async def run():
        async with contextlib.aclosing(
            open_tool(load_settings(site.folder / "soundfix.toml").alerts[2])
        ) as tool:
            for _ in range(2):
                with contextlib.suppress(Undelivered):
                    await tool.send(update, site.memo)

    site.ranger.answer = answer
    asyncio.run(run())
    assert site.event["state"] == (ranger_sets or "new")
