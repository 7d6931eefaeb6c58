"""Only a sound that is new to an incident opens it in a tool. All else amends, and no real alert is lost."""

import dataclasses
import time
from unittest import mock

import msgspec
import pytest

from soundfix.connectors.earthranger import event_id
from soundfix.connectors.outbox import MAX_OWED, Outbox
from soundfix.connectors.place import Place, read_place
from soundfix.site.incidents import ALERT_KINDS
from tests.connectors.test_alerts import count, site, until_placed  # noqa: F401
from tests.connectors.test_outbox import Run
from tests.connectors.test_rangers_work_stands import DAY_S, prompt_stores, stored, until_corrected  # noqa: F401
from tests.connectors.test_tools_end_right import alert_of, send
from tests.web.maps import Axes, adopt, beat, shot
from tests.web.scripted import Author, Node, wait_for


def until_served(node):
    def is_done():
        places = [stored(node, name) for name in ("er", "first", "tak")]
        return all(place["cursor"] == node.cursor and not place["owed"] for place in places)

    wait_for(is_done)


def restart(run):
    run.stored, run.sent = run.outbox.place(), []
    run.take_over()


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


def test_a_successor_still_asks_whether_an_engine_concerns_the_tool():
    run = Run()
    truck = run.publish(kind="other", sort="lasting")
    run.wait(1)
    restart(run)
    run.publish(kind="other", sort="lasting", incident=truck.incident)
    run.outbox.read(run.feed[-1:], run.now_s)
    assert run.outbox.may_not_concern([truck.incident]) == [truck.incident]
    restart(run)
    assert run.outbox.may_not_concern([truck.incident]) == [truck.incident]


@pytest.mark.parametrize("why", ["failed", "untied", "untied in two frames", "retracted", "delayed"])
def test_a_revision_opens_a_shot_that_a_tool_never_had(why):
    run = Run()
    fired = run.publish(tied="untied" not in why, status="delayed" if why == "delayed" else "located")
    if why == "retracted":
        fired = run.publish(revises=fired, status="retracted")
    run.wait(3, arrives=False)
    restart(run)
    if why == "untied in two frames":
        fired = run.publish(revises=fired, tied=False, frame="f2")
        run.wait(3, arrives=False)
        restart(run)
        run.retie(1.0)
        run.newest[fired.event] = msgspec.structs.replace(run.newest[fired.event], frame="f2")
    else:
        run.publish(revises=fired, frame="f2")
    run.wait(3)
    assert (run.sent[0].no_news, run.sent[0].incident.status) == (False, "located")


def test_a_new_sound_is_sent_though_an_amendment_that_overtook_its_line_had_it():
    run = Run()
    fired = run.publish()
    run.wait(1)
    run.publish(600, revises=fired)
    run.outbox.read(run.feed[-1:], run.now_s)
    run.publish(600, incident=fired.incident)
    run.now_s += 10
    run.outbox.delivered(run.outbox.draft(run.incident(fired.incident), run.cursor, run.now_s), run.now_s)
    run.wait(20)
    assert (run.sent[-1].no_news, run.sent[-1].incident.events) == (False, 2)


def test_a_revision_brings_back_no_marker_that_went_stale_long_ago():
    run = Run()
    run.outbox = Outbox(run.stored, 0, ALERT_KINDS, shown_for_s=3600)
    stale = run.publish(time=0.0)
    run.wait(1)
    run.now_s += 3 * DAY_S
    late = run.publish(time=0.0)
    run.wait(1)
    for line in (stale, late):
        run.publish(900, revises=line)
    run.wait(10)
    assert (len(run.told(stale)), len(run.told(late))) == (1, 2)


def test_what_an_earlier_release_passed_over_is_opened_only_once(site, monkeypatch):  # noqa: F811
    with monkeypatch.context() as earlier:
        earlier.setattr(
            Outbox, "place", lambda box: Place(box.cursor, version=1, first_cursor=box.first_cursor)
        )
        with site.node() as node:
            until_placed(node)
            beat(node)
            adopt(node, untied := Axes("f1", None))
            node.publish(shot(node, untied))
            until_served(node)
            epoch = node.epoch
    with site.node() as node:
        node.epoch = epoch
        for axes in (Axes("f2"), Axes("f3", None), Axes("f4")):
            adopt(node, axes)
            until_corrected(node, "er")
            wait_for(
                lambda: stored(node, "er")["upgrade_reviewed"] and not stored(node, "er")["under_review"]
            )
            site.ranger.events.clear()
    assert site.ranger.num_creations == 1


@pytest.mark.parametrize("takeover", [False, True])
def test_a_retraction_is_made_once_and_its_repeats_only_check(takeover):
    run = Run(repeats=True)
    ghost = run.publish()
    run.wait(1)
    run.publish(revises=ghost, status="retracted")
    for arrives in (False, True, True):
        run.wait(3, arrives=arrives)
        if takeover:
            run.stored = run.outbox.place()
            run.take_over()
    first, *repeats = run.sent[1:]
    assert not first.only_check and repeats and all(alert.only_check for alert in repeats)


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
    for _ in range(MAX_OWED + 1000):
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


@pytest.mark.xfail(strict=True, reason="it looks like a creation that landed after the retraction")
def test_a_repeat_leaves_an_event_that_rangers_have_reopened_under_its_first_title(site):  # noqa: F811
    author = Author()
    send(site, "er", alert_of("opened", first := author.line()))
    send(site, "er", retraction := alert_of("retracted", author.line(revises=first, status="retracted")))
    site.event.update(state="active", title=site.event["title"].removeprefix("RETRACTED: "))
    send(site, "er", dataclasses.replace(retraction, only_check=True))
    assert site.event["state"] == "active"


def known(name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{name}.md")


@known("withdrawal-undoes-rangers-work")
def test_a_trifling_revision_is_not_sent_after_a_restart():
    run = Run()
    fired = run.publish()
    run.wait(3)
    restart(run)
    run.publish(500.1, revises=fired)
    run.wait(10)
    assert not run.sent


@known("withdrawal-undoes-rangers-work")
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


def test_tak_is_owed_what_an_untied_site_of_0_4_0_never_sent_it():
    place = read_place(msgspec.msgpack.encode({"cursor": 100, "first_cursor": 10, "version": 1}))
    box = Outbox(place, 100, ALERT_KINDS, shown_for_s=3600.0)
    box.correct([], 1)
    assert box.sweep_span(0.0)[0] <= 10


@pytest.mark.parametrize("was_tied", [False, True])
def test_after_an_upgrade_tak_gets_the_old_incidents_that_it_never_had(site, monkeypatch, was_tied):  # noqa: F811
    with monkeypatch.context() as earlier:
        earlier.setattr(
            Outbox, "place", lambda box: Place(box.cursor, version=1, first_cursor=box.first_cursor)
        )
        with site.node() as node:
            until_placed(node)
            beat(node)
            adopt(node, axes := Axes("f1") if was_tied else Axes("f1", None))
            node.publish(*(shot(node, axes, time=time.time() - 3 * DAY_S) for _ in range(3)))
            until_served(node)
            epoch = node.epoch
    site.tak.items.clear()
    site.tak.replayed.clear()
    with site.node() as node:
        node.epoch = epoch
        wait_for(lambda: stored(node, "tak").get("upgrade_reviewed"))
        assert not site.tak.replayed
        adopt(node, Axes("f2"))
        until_corrected(node, "tak")
    assert len(site.tak.items) == (0 if was_tied else 6)


def test_a_kind_that_a_tool_no_longer_takes_is_not_retracted_there(site):  # noqa: F811
    with site.node() as node:
        until_placed(node)
        (saw,) = node.publish(node.line(kind="chainsaw", sort="lasting"))
        until_served(node)
    with Node(site.folder) as node:
        node.publish(node.line(kind="chainsaw", sort="lasting", incident=saw.incident))
        place = read_place(node.service._replica.ledger.setting("value/alerts/er").value)
        owing = msgspec.structs.replace(place, cursor=node.cursor, owed={saw.incident: False})
    site.edit('token_file = "er.token"', 'token_file = "er.token", kinds = ["gunshot"]')
    with mock.patch("soundfix.connectors.courier.read_place", return_value=owing), site.node() as node:
        node.publish(node.line())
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
        assert (site.event["state"], count(node, "first", "retracted")) == ("new", None)
        node.publish(*(node.line(revises=each, status="retracted") for each in (saw, cut)))
        until_served(node)
    assert site.event["state"] == "resolved"
