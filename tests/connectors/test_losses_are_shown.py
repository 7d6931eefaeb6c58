"""A held uplink is kept whatever becomes of its token, and a loss that cannot be helped is shown."""

import asyncio
import contextlib
import json
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from soundfix.cluster.giving_back import withdraw_from_now
from soundfix.cluster.service import Service
from soundfix.connectors import uplinks
from soundfix.connectors.mqtt_breaks import Breaks, _read, recent_losses, share_breaks
from soundfix.model.report import Roster
from soundfix.store.uplink_file import HOLD_FILE, Uplink, UplinkFile
from tests.support.connectors.uplinks import (
    EUI,
    broker,
    chirpstack,
    frame,
    metric,
    post,
    refuse,
    stored,
    until_connected,
)
from tests.support.open_bugs import open_bug
from tests.support.web.scripted import Node, wait_for

__all__ = ["broker"]


@pytest.fixture(autouse=True)
def prompt(monkeypatch):
    monkeypatch.setattr(uplinks, "_DEFERRED_S", 0.1, raising=False)


def issue(node, **limits):
    return node.ask("POST", "/v1/tokens", json.dumps({"role": "device", "arrays": None} | limits)).json


def post_as(node, issued, seq):
    return node.ask(
        "POST", "/v1/uplinks/chirpstack", chirpstack(frame(seq), at="thief"), token=issued["token"]
    )


def test_a_held_uplink_that_proves_past_its_quota_is_stored_once_that_is_raised(tmp_path, monkeypatch):
    with Node(tmp_path) as node:
        issued = issue(node, max_unplaced=0)
        with monkeypatch.context() as patch:
            patch.setattr(node.service, "submit", refuse)
            assert post_as(node, issued, 1).status == 202
        wait_for(lambda: b"max_unplaced" in node.ask("GET", "/v1/device-faults").body)
        assert metric(node, "held_reports") == 1
    with Node(tmp_path) as node:
        assert node.ask("PATCH", f"/v1/tokens/{issued['id']}", '{"max_unplaced": 5}').status == 200
        wait_for(lambda: stored(node))
        assert [(each["seq"], "withdrawn" in each) for each in stored(node)] == [(1, False)]


@pytest.mark.parametrize("is_retired", [False, True])
def test_a_revoked_token_s_held_uplink_changes_nothing_of_its_array(tmp_path, monkeypatch, is_retired):
    with Node(tmp_path) as node:
        issued = issue(node)
        post(node, chirpstack(frame(1)))
        wait_for(lambda: stored(node))
        with monkeypatch.context() as patch:
            patch.setattr(node.service, "submit", refuse)
            assert post_as(node, issued, 2).status == 202
            node.ask("DELETE", f"/v1/tokens/{issued['id']}")
            if is_retired:
                assert node.ask("POST", "/v1/retired", json.dumps({"arrays": [EUI.lower()]})).status < 300
        wait_for(lambda: len(stored(node)) == 2 or getattr(node.radios.uplinks, "_deferred", None))
        assert "thief" not in node.service.roster.gateways.values()
        assert node.service.heard["is_awaited"][0] == is_retired
        post(node, chirpstack(frame(3)))
        wait_for(lambda: len(stored(node)) == 3)
        assert [each["seq"] for each in stored(node) if each.get("withdrawn")] == [2]


def test_a_node_that_is_not_ready_holds_nothing_beyond_a_token_s_known_limit(tmp_path, monkeypatch):
    with Node(tmp_path) as node, monkeypatch.context() as patch:
        issued = issue(node, arrays=["another"])
        patch.setattr(Service, "ready", False)
        assert (post_as(node, issued, 1).status, metric(node, "held_reports")) == (503, 0)


def hold_and_damage(folder, monkeypatch):
    with Node(folder) as node:
        monkeypatch.setattr(node.service, "submit", refuse)
        assert post(node, chirpstack(frame(1))).status == 202
    (folder / HOLD_FILE).write_bytes(b"\xff" * 16384)


def test_damage_to_the_held_uplinks_is_listed(tmp_path, monkeypatch):
    hold_and_damage(tmp_path, monkeypatch)
    with Node(tmp_path) as node:
        wait_for(lambda: b"was damaged" in node.ask("GET", "/v1/device-faults").body)


@open_bug("A node that reaches no other has only its own disk")
def test_a_held_uplink_outlasts_the_only_disk_that_has_it(tmp_path, monkeypatch):
    hold_and_damage(tmp_path, monkeypatch)
    with Node(tmp_path) as node:
        wait_for(lambda: metric(node, "held_reports") == 0)
        assert stored(node)


def test_a_break_of_the_only_subscription_at_qos_0_is_a_problem(broker, tmp_path):
    with Node(tmp_path, brokers=[broker.settings("chirpstack")]) as node:
        until_connected(node)
        broker.publish(chirpstack(frame(1)))
        wait_for(lambda: stored(node))
        assert b"may have been lost" not in node.ask("GET", "/v1/problems").body
        broker.stop()
        broker.start()
        wait_for(lambda: b"chirpstack may have been lost" in node.ask("GET", "/v1/problems").body)


@open_bug("A broker keeps no copy of an uplink at QoS 0")
def test_an_uplink_at_qos_0_outlasts_a_break_of_every_subscription(broker, tmp_path):
    for seq in (1, 3):
        with Node(tmp_path, brokers=[broker.settings("chirpstack")]) as node:
            until_connected(node)
            broker.publish(chirpstack(frame(seq)))
            wait_for(lambda: seq in [each["seq"] for each in stored(node)])  # noqa: B023
            assert len(stored(node)) == seq
        broker.publish(chirpstack(frame(2)))
        broker.publish(b"", "elsewhere", qos=1)  # By its answer, the broker has dealt with the one before.


@pytest.mark.parametrize(
    ("broken", "is_loss"),
    [
        ({"n1": (50, 40), "n2": (45, 30)}, True),
        ({"n1": (50, 40), "n3": (45, 30)}, False),
        ({"n1": (50, 40), "n2": (35, 30)}, False),
        ({"n1": (5000, 4000), "n2": (5000, 4000)}, False),
        ({"n1": (110, 90)}, True),
    ],
)
def test_breaks_lose_uplinks_only_if_every_group_has_one_at_once(broken, is_loss):
    """Each break is in seconds ago. The nodes form two groups, and n4 failed 100 s ago."""
    values, now_s = {}, time.monotonic()

    async def share_value(key, value):
        values[key] = value

    nodes = [SimpleNamespace(name=f"n{n}", alive=n < 4, silent_s=100.0 * (n == 4)) for n in (1, 2, 3, 4)]
    service = SimpleNamespace(
        now_s=time.time, known_values=lambda _: values, share_value=share_value, health=lambda: nodes
    )
    for number, node in reversed(list(enumerate(nodes))):
        service.name, breaks = node.name, Breaks(number % 2)
        breaks.has_qos_0 = True
        if span := broken.get(node.name):
            breaks.unshared = [(now_s - span[0], now_s - span[1])]
        asyncio.run(share_breaks(service, {"forest": breaks}))
    assert len(list(recent_losses(service))) == is_loss


def test_a_time_in_which_no_node_ran_is_a_problem(broker, tmp_path):
    for seq in (1, 2):
        with Node(tmp_path, brokers=[broker.settings("chirpstack")]) as node:
            until_connected(node)
            broker.publish(chirpstack(frame(seq)))
            wait_for(lambda: len(stored(node)) == seq)  # noqa: B023
            if seq == 1:
                wait_for(lambda: any(own["chirpstack"].has_qos_0 for own in _read(node.service).values()))
            else:
                wait_for(lambda: b"chirpstack may have been lost" in node.ask("GET", "/v1/problems").body)


def test_nodes_that_hold_the_same_revoked_uplink_make_the_same_withdrawal():
    withdraw = AsyncMock()
    for now_s in (1.8e9, 1.8e9 + 1):
        service = Mock(withdrawals=AsyncMock(return_value=[]), roster=Roster(), withdraw=withdraw)
        service.now_s.return_value = now_s
        asyncio.run(withdraw_from_now(service, "held/0123"))
    first, second = withdraw.call_args_list
    assert first == second


def test_a_copy_of_an_uplink_that_the_log_has_raises_no_alarm_once_its_token_is_revoked(tmp_path):
    with Node(tmp_path) as node:
        issued = issue(node)
        assert post_as(node, issued, 1).status in (200, 202)
        wait_for(lambda: stored(node) and metric(node, "held_reports") == 0)
        node.ask("DELETE", f"/v1/tokens/{issued['id']}")
    with contextlib.closing(UplinkFile(tmp_path / HOLD_FILE)) as file:
        file.change((), {Uplink(issued["id"], EUI.lower(), frame(1)): None}, {})
    with Node(tmp_path) as node:
        wait_for(lambda: metric(node, "held_reports") == 0)
        assert not metric(node, "uplinks_total", outcome="dropped")
        assert node.ask("GET", "/v1/withdrawals").json["withdrawals"] == []


@pytest.mark.parametrize("was_emptied", [False, True])
@pytest.mark.parametrize("num_kept", [1000, 37])
def test_a_node_that_lost_its_disk_has_not_covered_another_s_full_queue(was_emptied, num_kept):
    values = {}

    async def share_value(key, value):
        values[key] = value

    nodes = [SimpleNamespace(name=name, alive=True) for name in ("away", "lone")]
    service = SimpleNamespace(
        now_s=time.time, known_values=lambda _: values, share_value=share_value, health=lambda: nodes
    )
    for service.name, ago_s, emptied, kept in (("away", 100, False, num_kept), ("lone", 1e6, was_emptied, 0)):
        asyncio.run(share_breaks(service, {"forest": Breaks(None)}))
        (breaks := Breaks(None)).note_stop(time.monotonic() - ago_s, was_emptied=emptied)
        breaks.resumed(True, kept)
        breaks.subscribed(object())
        asyncio.run(share_breaks(service, {"forest": breaks}))
    assert len(list(recent_losses(service))) == (was_emptied and num_kept == 1000)


@pytest.mark.parametrize(("full", "is_loss"), [(("n1", "n2"), True), (("n1", "n3"), False)])
def test_one_full_queue_in_each_group_loses_uplinks(full, is_loss):
    values, now_s = {}, time.monotonic()

    async def share_value(key, value):
        values[key] = value

    nodes = [SimpleNamespace(name=f"n{n}", alive=True) for n in range(1, 6)]
    service = SimpleNamespace(
        now_s=time.time, known_values=lambda _: values, share_value=share_value, health=lambda: nodes
    )
    for number, node in enumerate(nodes):
        service.name, breaks = node.name, Breaks(number % 2)
        breaks.unshared_gaps = [(now_s - 50, now_s - 10, "overflowed")] * (node.name in full)
        asyncio.run(share_breaks(service, {"forest": breaks}))
    assert [cause for *_, cause in recent_losses(service)] == ["overflowed"] * is_loss
