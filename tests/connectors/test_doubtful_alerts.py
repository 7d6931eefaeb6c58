"""An alert that may be noise waits some seconds for more reports. No other doubt holds one back."""

import time

from soundfix.connectors import courier
from soundfix.model.location import Ellipse
from tests.support.connectors.alerts import site, until_placed, until_served  # noqa: F401
from tests.support.web.scripted import wait_for

# ruff: noqa: F811


def titles(site):
    return {each["data"]["incident"]: each["data"]["title"] for each in site.first.all}


def test_a_weak_line_is_sent_once_it_is_borne_out_and_never_if_it_is_retracted(site, monkeypatch):
    monkeypatch.setattr(courier, "_NOISE_WAIT_S", 3600.0)
    with site.node() as node:
        until_placed(node)
        real, ghost = node.publish(node.line(may_be="noise"), node.line(may_be="noise"))
        stormy, vague = node.publish(
            node.line(may_be="thunder"), node.line(may_be="noise", ellipse=Ellipse(899.5, 100.0, 0.0))
        )
        wait_for(lambda: {stormy.incident, vague.incident} <= titles(site).keys())
        node.publish(node.line(revises=real, may_be=None), node.line(revises=ghost, status="retracted"))
        until_served(node)
    assert titles(site) == {
        stormy.incident: "Gunshot, within 21 m (may be thunder)",
        vague.incident: "Gunshot, within 900 m (may be noise)",
        real.incident: "Gunshot, within 21 m",
    }
    assert [news for news, _ in site.first.news] == ["incident.opened"] * 3


def test_a_line_that_stays_weak_is_sent_with_its_doubt_even_by_the_next_leader(site, monkeypatch):
    with monkeypatch.context() as patient, site.node() as node:
        patient.setattr(courier, "_NOISE_WAIT_S", 3600.0)
        until_placed(node)
        weak, sure = node.publish(node.line(may_be="noise", time=time.time() - 3), node.line())
        wait_for(lambda: sure.incident in titles(site))
    assert weak.incident not in titles(site)
    with site.node() as node:
        wait_for(lambda: weak.incident in titles(site))
    assert titles(site)[weak.incident] == "Gunshot, within 21 m (may be noise)"
