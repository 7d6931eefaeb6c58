"""Only a sound that is new to an incident opens it in a tool. All else amends, and no real alert is lost."""

import dataclasses
import time

import msgspec
import pytest

from soundfix.connectors import outbox
from soundfix.connectors.earthranger import event_id
from tests.support.connectors.alerts import count, site, until_placed, until_served  # noqa: F401
from tests.support.connectors.outbox import DAY_S, Run
from tests.support.connectors.tools_end_right import alert_of, send
from tests.support.web.scripted import Author, Node, wait_for


@pytest.fixture(autouse=True)
def prompt_repeats(monkeypatch):
    monkeypatch.setattr(outbox, "_REPEAT_AFTER_S", (0.1,))


def test_a_revision_after_a_restart_undoes_no_deletion_and_no_title(site):  # noqa: F811
    with site.node() as node:
        until_placed(node)
        deleted, renamed = node.publish(node.line(), node.line())
        until_served(node)
    del site.ranger.events[str(event_id(deleted.incident))]
    site.event["title"] = "Two poachers held"
    with site.node() as node:
        _, moved = node.publish(node.line(501, revises=deleted), node.line(600, revises=renamed))
        until_served(node)
    assert (site.event["title"], site.event["location"]["longitude"]) == ("Two poachers held", moved.lon)


def test_what_is_older_than_a_tool_is_sent_only_with_a_new_sound(site):  # noqa: F811
    with Node(site.folder) as node:
        revised, returned, joined, ghost = node.publish(*(node.line() for _ in range(4)))
        waiting, ghost = node.publish(
            node.line(status="delayed"), node.line(revises=ghost, status="retracted")
        )
    with site.node() as node:
        until_placed(node)
        _, gone = node.publish(
            node.line(600, revises=revised), node.line(revises=returned, status="retracted")
        )
        until_served(node)
        node.publish(node.line(revises=gone))
        until_served(node)
        assert (site.counts(), site.tak.replayed) == ((0, 0, 0, 0), {})
        news = node.publish(
            node.line(incident=joined.incident), node.line(revises=waiting), node.line(revises=ghost)
        )
        until_served(node)
        assert site.counts() == (3, 3, 3, 6)
        node.publish(node.line(revises=news[0], status="retracted"))
        until_served(node)
    with site.node() as node:
        node.publish(node.line(revises=joined, status="retracted"))
        until_served(node)
    assert site.first.news[-1] == ("incident.retracted", joined.incident)


def test_a_saw_s_sounds_of_another_kind_reach_a_tool_after_a_restart(site):  # noqa: F811
    with site.node() as node:
        until_placed(node)
        saw, truck = node.publish(*(node.line(kind=kind, sort="lasting") for kind in ("chainsaw", "other")))
        until_served(node)
    with site.node() as node:
        node.publish(
            *(node.line(kind="other", sort="lasting", incident=each.incident) for each in (saw, truck))
        )
        until_served(node)
    assert {name for _, name in site.first.news} == {saw.incident}
    assert site.first.all[-1]["data"]["events"] == 2


def test_a_shot_revised_into_an_engine_s_incident_does_not_announce_that(site):  # noqa: F811
    with site.node() as node:
        until_placed(node)
        fired, truck = node.publish(node.line(), node.line(kind="other", sort="lasting"))
        until_served(node)
        node.publish(node.line(revises=fired, kind="other", sort="lasting", incident=truck.incident))
        until_served(node)
    with site.node() as node:
        node.publish(node.line(kind="other", sort="lasting", incident=truck.incident))
        until_served(node)
    assert {name for _, name in site.first.news} == {fired.incident}


def test_a_successor_does_not_announce_an_engine_of_another_kind():
    run = Run()
    truck = run.publish(kind="other", sort="lasting")
    run.wait(1)
    run.restart()
    run.publish(kind="other", sort="lasting", incident=truck.incident)
    run.wait(5)
    assert not run.sent


@pytest.mark.parametrize("why", ["failed", "untied", "untied in two frames", "retracted", "delayed"])
def test_a_revision_opens_a_shot_that_a_tool_never_had(why):
    run = Run()
    fired = run.publish(tied="untied" not in why, status="delayed" if why == "delayed" else "located")
    if why == "retracted":
        fired = run.publish(revises=fired, status="retracted")
    run.wait(3, arrives=False)
    run.restart()
    if why == "untied in two frames":
        fired = run.publish(revises=fired, tied=False, frame="f2")
        run.wait(3, arrives=False)
        run.restart()
        run.retie(1.0)
        run.newest[fired.event] = msgspec.structs.replace(run.newest[fired.event], frame="f2")
    else:
        run.publish(revises=fired, frame="f2")
    run.wait(3)
    assert (run.sent[0].no_news, run.sent[0].incident.status) == (False, "located")


def test_an_amendment_that_overtakes_the_line_of_a_new_sound_is_news():
    run = Run()
    fired = run.publish()
    run.wait(1)
    run.publish(600, revises=fired)
    run.outbox.read(run.feed[-1:], run.now_s)
    run.publish(600, incident=fired.incident)
    alert = run.outbox.draft(run.incident(fired.incident), run.cursor, run.now_s + 10)
    assert (alert.no_news, alert.incident.events) == (False, 2)


def test_a_revision_brings_back_no_marker_that_went_stale_long_ago():
    run = Run(shown_for_s=3600)
    stale = run.publish(time=0.0)
    run.wait(1)
    run.now_s += 3 * DAY_S
    late = run.publish(time=0.0)
    run.wait(1)
    for line in (stale, late):
        run.publish(900, revises=line)
    run.wait(10)
    assert (len(run.told(stale)), len(run.told(late))) == (1, 2)


@pytest.mark.parametrize("takeover", [False, True])
def test_no_repeat_of_a_retraction_is_news(takeover):
    run = Run(repeats=True)
    ghost = run.publish()
    run.wait(1)
    run.publish(revises=ghost, status="retracted")
    for arrives in (False, True, True):
        run.wait(3, arrives=arrives)
        if takeover:
            run.store()
            run.take_over()
    assert [(alert.news, alert.no_news) for alert in run.sent[1:]] == [("retracted", True)] * 2


def test_a_repeat_leaves_an_event_that_rangers_have_reopened(site):  # noqa: F811
    with site.node() as node:
        until_placed(node)
        (fired,) = node.publish(node.line())
        until_served(node)
        real_answer = site.ranger.answer

        def refuse_once(request, body):
            site.ranger.answer = reopen
            return 503, None

        def reopen(request, body):
            if site.event["state"] == "resolved":
                site.event.update(state="active", title="Carcass found")
                site.ranger.answer = real_answer
            return real_answer(request, body)

        site.ranger.answer = refuse_once
        node.publish(node.line(revises=fired, status="retracted"))
        wait_for(lambda: count(node, "er", "retracted") == 2)
    assert (site.event["state"], site.event["title"]) == ("active", "Carcass found")


def test_a_correction_passes_a_backlog_that_fills_the_queue():
    run = Run()
    earlier = run.publish()
    run.wait(1)
    for _ in range(5000):
        run.publish()
    run.wait(20, limit=0)
    run.retie(1.0)
    run.wait(1, limit=8)
    assert run.told(earlier)[-1].incident.lat == 1.0


def test_a_corrected_time_reaches_an_event_whose_type_has_no_details(site):  # noqa: F811
    author = Author()
    first = author.line(time=float(int(time.time())))
    opening = alert_of("opened", first)
    send(site, "er", opening)
    site.event.update(event_details={}, time=site.event["time"].replace("Z", "+00:00"))
    num_requests = site.ranger.num_requests
    send(site, "er", dataclasses.replace(opening, news="updated"))
    assert site.ranger.num_requests == num_requests + 1
    send(site, "er", alert_of("updated", author.line(revises=first, time=1e9)))
    assert (site.event["time"][:10], site.event["state"]) == ("2001-09-09", "new")


def test_a_repeat_leaves_an_event_that_rangers_have_reopened_under_its_first_title(site):  # noqa: F811
    author = Author()
    send(site, "er", alert_of("opened", first := author.line()))
    send(site, "er", retraction := alert_of("retracted", author.line(revises=first, status="retracted")))
    site.event.update(state="active", title=site.event["title"].removeprefix("RETRACTED: "))
    send(site, "er", retraction)
    assert site.event["state"] == "active"


def test_a_trifling_revision_is_not_sent_after_a_restart():
    run = Run()
    fired = run.publish()
    run.wait(3)
    run.restart()
    run.publish(500.1, revises=fired)
    run.wait(10)
    assert not run.sent


def test_a_deleted_event_stays_deleted_when_its_shot_is_retracted_and_revived(site):  # noqa: F811
    with site.node() as node:
        until_placed(node)
        (line,) = node.publish(node.line())
        until_served(node)
        del site.ranger.events[str(event_id(line.incident))]
        for status in ("retracted", "located"):
            (line,) = node.publish(node.line(revises=line, status=status))
            until_served(node)
    assert not site.ranger.events


def test_a_kind_that_a_tool_no_longer_takes_is_not_retracted_there(site):  # noqa: F811
    with site.node() as node:
        until_placed(node)
        (saw,) = node.publish(node.line(kind="chainsaw", sort="lasting"))
        until_served(node)
        site.ranger.status = 503
        node.publish(node.line(kind="chainsaw", sort="lasting", incident=saw.incident))
        wait_for(lambda: count(node, "er", "failed"))
    site.edit('token_file = "er.token"', 'token_file = "er.token", kinds = ["gunshot"]')
    site.ranger.status = None
    with site.node() as node:
        node.publish(node.line(), node.line(kind="chainsaw"))
        until_served(node)
    assert [event["state"] for event in site.ranger.all] == ["new", "new"]


def test_a_table_does_not_retract_what_another_table_of_the_same_tool_takes(site):  # noqa: F811
    address = f'url = "{site.ranger.url}", token_file = "er.token"'
    site.edit(
        f'tool = "webhook", url = "{site.first.url}/hush", secret_file = "hook.key"',
        f'tool = "earthranger", {address}, kinds = ["other"]',
    )
    with site.node() as node:
        until_placed(node)
        (saw,) = node.publish(node.line(kind="chainsaw", sort="lasting"))
        until_served(node)
        (cut,) = node.publish(node.line(kind="other", sort="lasting", incident=saw.incident))
        until_served(node)
        (cut,) = node.publish(node.line(revises=cut, kind="chainsaw", sort="lasting"))
        until_served(node)
        assert (site.event["state"], count(node, "first", "retracted")) == ("new", 0)
        node.publish(*(node.line(revises=each, status="retracted") for each in (saw, cut)))
        until_served(node)
    assert site.event["state"] == "resolved"
