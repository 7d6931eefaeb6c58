"""A tool that releases up to 0.5.0 have served goes on as it was, though they kept no records of it."""

import asyncio
import contextlib
import dataclasses
import time

import msgspec
import pytest

from soundfix.connectors.alert import Memo
from tests.support.connectors.alerts import site, stored, until_corrected, until_served  # noqa: F401
from tests.support.connectors.outbox import DAY_S
from tests.support.connectors.tools_end_right import alert_of, send
from tests.support.web.maps import Axes, adopt, beat, shot
from tests.support.web.scripted import Node

RELEASES = ["0.3.0", "0.4.0", "0.5.0"]


def store_place(node, name, place):
    storing = node.service.put_value(f"alerts/{name}", msgspec.msgpack.encode(place))
    asyncio.run_coroutine_threadsafe(storing, node._loop).result()


@contextlib.contextmanager
def upgraded(site, release, axes, age_s=3 * DAY_S, num_shots=3, **more):  # noqa: F811
    """Yield a node and the shots, after the release has stored its place behind them."""
    with Node(site.folder) as node:
        beat(node)
        adopt(node, axes)
        start, then = node.cursor, dict.fromkeys(("time", "published"), time.time() - age_s)
        lines = node.publish(*(shot(node, axes, **then) for _ in range(num_shots)))
        place = {"cursor": node.cursor, "owed": {}, "epoch": node.epoch}
        if release > "0.3.0":
            place |= {"first_cursor": start, "version": 1}
        if release > "0.4.0":
            place |= {"version": 2, "kinds_since": dict.fromkeys(("gunshot", "chainsaw"), start)}
        place |= {key: value(lines) for key, value in more.items()}
        for name in ("first", "second", "er", "tak"):
            store_place(node, name, place)
        epoch = node.epoch
    yield lines, lambda: _started(site, epoch)


@contextlib.contextmanager
def _started(site, epoch):  # noqa: F811
    with site.node() as node:
        node.epoch = epoch
        until_served(node)
        yield node


def sent_with_no_record(site, line):  # noqa: F811
    send(site, "er", alert_of("opened", line))
    site.memo = Memo()
    return site.ranger.all[-1]


@pytest.mark.parametrize("release", RELEASES)
def test_an_upgrade_opens_nothing_that_a_tool_lacks(site, release):  # noqa: F811
    with upgraded(site, release, Axes("f1")) as (_, start), start():
        kinds = [kind for kind, _ in site.first.news]
    # Before 0.5.0 old sounds were placed by another rule, and 0.3.0 did not record when a tool was added.
    assert (
        kinds == {"0.3.0": ["incident.amended"] * 3, "0.4.0": ["incident.updated"] * 3, "0.5.0": []}[release]
    )
    assert (site.ranger.all, site.tak.items) == ([], {})


@pytest.mark.parametrize("release", RELEASES)
def test_what_was_never_sent_for_want_of_ties_is_opened_once(site, release):  # noqa: F811
    with upgraded(site, release, Axes("f1", None)) as (_, start), start() as node:
        assert site.counts()[2:] == (0, 0)
        adopt(node, Axes("f2"))
        until_corrected(node)
        assert site.counts()[2:] == (3, 6)
        site.ranger.events.clear()
        for axes in (Axes("f3", None), Axes("f4")):
            adopt(node, axes)
            until_corrected(node)
    assert site.ranger.num_creations == 3


@pytest.mark.parametrize("release", RELEASES)
def test_new_ties_correct_an_earlier_release_s_events_but_for_what_rangers_entered(site, release):  # noqa: F811
    with upgraded(site, release, Axes("f1", shift_m=800)) as (lines, start):
        untouched, renamed, visited = (sent_with_no_record(site, line) for line in lines)
        site.ranger.edit(renamed, title="Two poachers held", state="resolved")
        site.ranger.edit(visited, location={"latitude": 1.0, "longitude": 2.0})
        with start() as node:
            adopt(node, right := Axes("f2"))
            until_corrected(node)
    lat = right.degrees(400 + 600j)[0]
    ends = [(each["location"]["latitude"], each["state"]) for each in (untouched, renamed, visited)]
    assert (
        ends == [(lat, "new"), (lat, "resolved"), (1.0, "active")] and renamed["title"] == "Two poachers held"
    )
    assert {each["data"]["incident"]: each["data"]["lat"] for each in site.first.all} == {
        line.incident: lat for line in lines
    }
    assert not any(each["notes"] for each in site.ranger.all) and not site.tak.items


def test_what_an_earlier_release_owed_or_had_not_read_is_sent(site):  # noqa: F811
    owing = {"owed": lambda lines: {lines[1].incident: True}, "cursor": lambda lines: int(lines[1].cursor)}
    with upgraded(site, "0.5.0", Axes("f1"), age_s=0, **owing) as (lines, start), start():
        assert {name for kind, name in site.first.news if kind == "incident.opened"} == {
            line.incident for line in lines[1:]
        }
    assert site.counts()[2:] == (2, 4)


@pytest.mark.parametrize("is_read", [False, True])
def test_a_ghost_of_an_earlier_release_is_retracted_if_it_was_not_and_can_return(site, is_read):  # noqa: F811
    with upgraded(site, "0.5.0", Axes("f1"), age_s=0, num_shots=1) as ((line,), start):
        event = sent_with_no_record(site, line)
        send(site, "first", alert_of("opened", line))
        with Node(site.folder) as node:
            node.epoch = line.epoch
            (gone,) = node.publish(node.line(revises=line, status="retracted"))
            place = msgspec.msgpack.decode(stored(node, "alerts/first")["value/alerts/first"])
            store_place(node, "first", place | {"cursor": node.cursor} if is_read else place)
        with start() as node:
            assert event["state"] == "resolved"
            assert site.first.news[-1][0] == ("incident.opened" if is_read else "incident.retracted")
            node.publish(node.line(revises=gone))
            until_served(node)
    assert (event["state"], site.first.news[-1][0]) == ("new", "incident.updated")


def test_an_event_that_an_earlier_release_retracted_after_rangers_had_read_it_is_new_when_it_returns(site):  # noqa: F811
    with upgraded(site, "0.5.0", Axes("f1"), num_shots=1) as ((line,), _):
        event = sent_with_no_record(site, line)
    site.ranger.edit(event, state="active")
    site.ranger.edit(event, "soundfix", state="resolved", title=f"RETRACTED: {event['title']}")
    send(site, "er", alert := dataclasses.replace(alert_of("updated", line), no_news=True))
    assert (event["state"], event["title"]) == ("new", alert.title)
