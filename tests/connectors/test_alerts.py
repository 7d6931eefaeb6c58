"""Alerts from a real node, and from `soundfix test-alert`, to stand-ins for the three tools."""

import asyncio
import ssl
import time
from datetime import datetime
from email.utils import formatdate

import pytest

from soundfix.cluster.files.keys import tls_context
from soundfix.cluster.files.settings import load_settings
from soundfix.connectors import cot
from soundfix.connectors.alert import Alert, Memo, Undelivered
from soundfix.site.feed.incidents import summarise
from tests.support.connectors.alerts import count, open_tool, site, until_placed  # noqa: F401
from tests.support.connectors.tools import Tak, loopback_identity
from tests.support.web.scripted import Author, Node, degrees, wait_for

# ruff: noqa: F811


def test_a_ghost_is_sent_revised_and_retracted_in_every_tool(site):
    with site.node() as node:
        until_placed(node)
        _, ghost = node.publish(node.line(kind="other"), node.line())
        wait_for(lambda: site.counts() == (1, 1, 1, 2))
        assert (site.event["title"], site.event["priority"]) == ("Gunshot, within 21 m", 300)
        marker, area = (site.tak.items[f"soundfix-{ghost.incident}{end}"] for end in ("", "-ellipse"))
        assert float(marker.find("point").get("ce")) == pytest.approx(20 / 2.448, abs=0.1)
        shape = area.find("detail/shape/ellipse")
        assert [round(float(shape.get(name))) for name in ("major", "minor", "angle")] == [40, 20, 30]

        (moved,) = node.publish(node.line(540, 500, revises=ghost))
        wait_for(lambda: site.event["location"]["longitude"] == degrees(540, 500)[1])
        wait_for(lambda: site.counts() == (2, 2, 1, 2))
        wait_for(lambda: count(node, "er", "updated"))
        assert site.event["state"] == "new"

        node.publish(node.line(revises=moved, status="retracted"))
        wait_for(lambda: site.counts() == (3, 3, 1, 0) and site.event["state"] == "resolved")
        assert site.event["title"] == "RETRACTED: Gunshot, within 21 m"
        assert site.first.news == [
            (f"incident.{n}", ghost.incident) for n in ("opened", "updated", "retracted")
        ]

        node.publish(node.line(incident=ghost.incident))
        wait_for(lambda: site.counts() == (4, 4, 1, 2) and site.event["state"] == "new")


def test_a_shot_that_turns_out_to_be_something_else_is_retracted(site):
    with site.node() as node:
        until_placed(node)
        (shot,) = node.publish(node.line())
        wait_for(lambda: site.counts() == (1, 1, 1, 2))
        node.publish(node.line(revises=shot, kind="other", incident="iz"))
        wait_for(lambda: site.counts() == (2, 2, 1, 0) and site.event["state"] == "resolved")


def test_a_tool_that_hangs_holds_up_no_other_and_a_new_leader_makes_no_duplicate(site):
    site.first.answering.clear()
    site.ranger.answering.clear()
    with site.node() as node:
        until_placed(node)
        (shot,) = node.publish(node.line())
        wait_for(lambda: site.counts() == (1, 1, 1, 2))
        _, later = node.publish(node.line(540, 500, revises=shot), node.line(100, 100))
        wait_for(lambda: len(site.second.by_id) == 3)
        assert count(node, "first", "opened") == 0
    site.first.answering.set()
    site.ranger.answering.set()
    with site.node() as node:
        wait_for(lambda: len(site.first.by_id) == 3 and count(node, "er", "opened") == 2)
    for receiver in (site.first, site.second):
        opened = [name for news, name in receiver.news if news == "incident.opened"]
        assert opened == [shot.incident, later.incident]
    assert 540 in [each["data"]["x"] for each in site.first.all]
    assert (site.ranger.num_creations, len(site.tak.items)) == (2, 4)


def test_a_tool_gets_what_it_missed_but_nothing_from_before_it_was_set_up(site, caplog):
    with Node(site.folder) as node:
        node.publish(node.line())
    site.first.status = 503
    with site.node() as node:
        until_placed(node)
        (shot,) = node.publish(node.line())
        wait_for(lambda: count(node, "first", "failed"))
        site.first.status = None
        wait_for(lambda: site.counts() == (1, 1, 1, 2))
    assert site.first.news == site.second.news == [("incident.opened", shot.incident)]
    assert "503" in caplog.text and "hush" not in caplog.text


def test_five_like_shots_all_stay_on_a_tak_map(site):
    with site.node() as node:
        until_placed(node)
        node.publish(*(node.line(300 * n, 100) for n in range(5)))
        wait_for(lambda: count(node, "tak", "opened") == 5)
    callsigns = {event.find("detail/contact").get("callsign") for event in list(site.tak.items.values())}
    assert len(site.tak.items) == len(callsigns) == 10


@pytest.mark.parametrize(("clock_ahead_s", "lasts_s"), [(0, 3), (120, 300)])
def test_a_retracted_marker_is_not_replayed_to_a_ranger_who_connects_later(site, clock_ahead_s, lasts_s):
    site.tak.clock_ahead_s = clock_ahead_s
    with site.node() as node:
        until_placed(node)
        (ghost,) = node.publish(node.line())
        wait_for(lambda: count(node, "tak", "opened"))
        node.publish(node.line(revises=ghost, status="retracted"))
        wait_for(lambda: count(node, "tak", "retracted"))
    assert len(site.tak.replayed) == 2
    for stale_s, callsign in list(site.tak.replayed.values()):
        assert stale_s <= time.time() + lasts_s and callsign.startswith("RETRACTED")


@pytest.mark.parametrize(
    ("header", "wait_s"),
    [("90", 90), (lambda: formatdate(time.time() + 90, usegmt=True), 90), ("soon", 0), ("9" * 400, 0)],
)
def test_retry_after_is_honoured_as_seconds_or_as_a_date(site, header, wait_s):
    async def send():
        tool = open_tool(load_settings(site.folder / "soundfix.toml").alerts[0])
        try:
            await tool.send(Alert("opened", summarise([Author().line()]), 1, time.time()), Memo())
        finally:
            await tool.aclose()

    site.first.status, site.first.retry_after = 429, header() if callable(header) else header
    with pytest.raises(Undelivered) as refusal:
        asyncio.run(send())
    assert wait_s - 30 < refusal.value.wait_s <= wait_s


def test_the_kinds_of_a_tool_match_however_they_are_spelt(site):
    site.edit('name = "first",', 'name = "first", kinds = ["Gunshot", "ELEPHANT"],')
    with site.node() as node:
        until_placed(node)
        lines = node.publish(node.line(kind="chainsaw"), node.line(), node.line(kind="Elephant"))
        wait_for(lambda: len(site.first.by_id) == 2)
    assert {name for _, name in site.first.news} == {line.incident for line in lines[1:]}


def test_an_alert_delayed_ten_minutes_has_not_expired(site):
    with site.node() as node:
        until_placed(node)
        node.publish(node.line(time=time.time() - 600, delayed=True))
        wait_for(lambda: site.counts() == (1, 1, 1, 2))
    assert "late" in site.event["title"]
    for event in list(site.tak.items.values()):
        assert datetime.fromisoformat(event.get("stale")).timestamp() > time.time() + 4 * 3600 - 300


def test_an_untied_incident_reaches_webhooks_and_the_rest_once_it_is_tied(site):
    with site.node() as node:
        until_placed(node)
        (shot,) = node.publish(node.line(tied=False))
        wait_for(lambda: site.counts() == (1, 1, 0, 0) and count(node, "er", "untied"))
        node.publish(node.line(revises=shot, frame="f2"))
        wait_for(lambda: site.counts() == (2, 2, 1, 2))


def test_a_test_alert_reaches_every_tool_and_says_what_it_is(site):
    result = site.try_alert("--lat", "54.3", "--lon", "-2.4")
    assert result.exit_code == 0, result.output
    wait_for(lambda: site.counts() == (1, 1, 1, 2))
    assert site.first.news[0][0] == "incident.test"
    assert site.event["title"].startswith("TEST") and site.event["location"]["latitude"] == 54.3


def test_a_test_alert_names_each_failure_and_follows_no_redirect(site):
    site.first.status, site.second.status = 307, 410
    site.edit('"er.token"', '"er.token", event_type = "unmade"')
    site.tak.close()
    result = site.try_alert()
    assert (result.exit_code, site.first.num_requests) == (1, 1)
    for line, cause in zip(
        result.output.splitlines(), ("307", "410", "does not exist", "Errno"), strict=True
    ):
        assert "FAILED" in line and cause in line


def test_tak_over_tls_needs_trust_both_ways(site, monkeypatch):
    own, plain_port = loopback_identity(site.folder), site.tak.port
    site.tak.close()
    site.tak = Tak(tls_context(own, ssl.Purpose.CLIENT_AUTH))
    site.edit(f"{plain_port}, tls = false", f"{site.tak.port}, tls = true")
    assert "CERTIFICATE_VERIFY_FAILED" in site.try_alert("tak").output
    site.edit("tls = true", f'ca = "{own.authority}"')
    with monkeypatch.context() as patch:
        patch.setattr(cot, "_LINGER_S", 60)
        assert "FAILED" in site.try_alert("tak").output
    site.edit("ca =", f'certificate = "{own.certificate}", key = "{own.key}", ca =')
    assert site.try_alert("tak").exit_code == 0
    wait_for(lambda: len(site.tak.items) == 2)


@pytest.mark.parametrize(
    ("old", "new", "cause"),
    [
        ("hook.key", "absent", "cannot read `alerts.secret_file`"),
        ("hook.key", "er.token", "24 random bytes"),
        ('"second"', '"first"', "`alerts` use the name first twice"),
        ('"cot"', '"pigeon"', "alerts[3].tool"),
        ("http://", "ftp://", "alerts[0].url"),
    ],
)
def test_a_mistake_in_the_settings_is_named(site, old, new, cause):
    site.edit(old, new)
    result = site.try_alert("first")
    assert result.exit_code == 1 and cause in result.output and "er-token" not in result.output
