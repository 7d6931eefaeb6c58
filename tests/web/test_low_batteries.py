"""Batteries are forecast from one reading a day, and low ones are shown wherever an operator looks."""

import asyncio
import json
import time

import numpy as np
import pytest
from playwright.sync_api import expect

from soundfix.cluster.serving import batteries
from soundfix.site.health.batteries import drains
from tests.support.web.arrays import run
from tests.support.web.map_page import browser, visit  # noqa: F401
from tests.support.web.map_page import pytestmark as needs_browser
from tests.support.web.map_page_edges import OPERATOR
from tests.support.web.scripted import Node, wait_for

# ruff: noqa: F811


def send(node, seq, **percents):
    beat = {"boot": 1, "seq": seq, "time": time.time(), "kind": "heartbeat"}
    lines = [json.dumps(beat | {"array": name, "battery_percent": each}) for name, each in percents.items()]
    assert node.ask("POST", "/v1/reports", "\n".join(lines)).json["accepted"] == len(lines)


def record(node, days_ago):
    recording = node.service.batteries.record(time.time() - 86_400 * days_ago)
    asyncio.run_coroutine_threadsafe(recording, node._loop).result()


def forecasts(node):
    lines = node.ask("GET", "/v1/arrays").json["arrays"]
    return {line["array"]: (line.get("battery_days"), line.get("battery_low")) for line in lines}


@pytest.mark.parametrize(
    ("readings", "daily"),
    [
        ([90, 88, 86, 84], 2),
        ([90, 88, 86], np.nan),
        ([90, np.nan, 86, np.nan, 82, 80], 2),
        ([30, 20, 10, 100, 99, 98, 97, 96], 1),
        ([30, 25, 20, 15, 100], np.nan),
        ([80, 80, 80, 80, 78], np.nan),
        ([60, 62, 64, 66], np.nan),
    ],
)
def test_the_drain_is_that_since_the_last_change_if_it_shows(readings, daily):
    found, _ = drains({20_000 + day: np.array([each], float) for day, each in enumerate(readings)}, 1)
    np.testing.assert_allclose(found, daily)


def test_a_fast_drain_is_low_early_also_after_a_restart_until_the_battery_is_changed(tmp_path, monkeypatch):
    monkeypatch.setattr(batteries, "_PAGE_ARRAYS", 2)
    with Node(tmp_path) as node:
        for day in range(5):
            send(node, day, slow=98 - 2 * day, solar=95, fast=80 - 5 * day)
            record(node, 4 - day)
    with Node(tmp_path) as node:
        assert forecasts(node) == {"fast": (12, True), "slow": (45, None), "solar": (None, None)}
        assert "low, 60%, 12 days left" in run(node, "arrays", "fast").stdout
        send(node, 9, fast=100, new=50)
        assert forecasts(node)["fast"] == forecasts(node)["new"] == (None, None)


def test_the_leader_records_by_itself(tmp_path, monkeypatch):
    monkeypatch.setattr(batteries, "_LOOK_EVERY_S", 0.01)
    with Node(tmp_path) as node:
        send(node, 1, a1=70)
        wait_for(lambda: "value/batteries/day" in node.service.settings)


def test_forty_flat_batteries_are_a_problem_a_metric_and_a_list_to_visit(node):
    send(node, 1, full=90, gone=1, **{f"a{number}": 2 for number in range(40)})
    assert run(node, "retire", "gone").exit_code == 0
    problems = {
        each["key"]: each for each in node.ask("GET", "/v1/problems", token="viewer").json["problems"]
    }
    assert problems["batteries"]["title"].startswith("40 arrays low on battery")
    assert b"soundfix_low_batteries 40.0" in node.ask("GET", "/metrics").body
    assert json.loads(run(node, "arrays", "--to-visit", "--json").stdout)["total"] == 40


@needs_browser
def test_the_operator_s_list_has_them(node, visit):
    send(node, 1, a1=2, a2=90)
    page = visit(node.url, OPERATOR)
    expect(page.locator("#trouble li").filter(has_text="Change its battery")).to_contain_text(["a1"])
