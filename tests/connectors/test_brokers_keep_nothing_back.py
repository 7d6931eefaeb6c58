"""Every uplink that a broker holds is stored or refused visibly, through changes of nodes and topics."""

import asyncio
import contextlib
import dataclasses
from unittest.mock import AsyncMock

import msgspec
import paho.mqtt.publish
import pytest
from msgspec.structs import replace

from soundfix.connectors import mqtt, mqtt_breaks, mqtt_sessions, node_checks
from soundfix.connectors.mqtt import Place
from tests.support.connectors.shared_brokers import seqs_of
from tests.support.connectors.uplinks import EUI, TOPIC, broker, chirpstack, frame, metric, until_connected
from tests.support.web.scripted import Node, wait_for

__all__ = ["broker"]

USUAL = "application/+/device/+/event/up"


def publish(broker, seqs, qos=1):
    messages = [(TOPIC, chirpstack(frame(seq)), qos) for seq in seqs]
    paho.mqtt.publish.multiple(messages, hostname="127.0.0.1", port=broker.port)


def recorded(node):
    setting = node.service._replica.ledger.setting(f"value/mqtt-sessions/{node._name}")
    return msgspec.msgpack.decode(setting.value, type=list[mqtt.Session]) if setting.value else []


@contextlib.contextmanager
def subscribed(broker, folder, node="n1", place=None, **keys):
    folder.mkdir(exist_ok=True)
    settings = replace(broker.settings("chirpstack"), **keys)
    with Node(folder, brokers=[settings], name=node, place=place) as running:
        until_connected(running, settings.name)
        wait_for(lambda: recorded(running) == [mqtt.Session.of(settings, place or Place())])
        yield running


@pytest.mark.parametrize("place", [Place(), Place(0, 4, 3)])
def test_a_topic_that_names_a_group_stores_every_uplink(broker, tmp_path, place):
    with subscribed(broker, tmp_path, place=place, topic=f"$share/forest/{USUAL}") as node:
        publish(broker, range(10))
        wait_for(lambda: seqs_of(node) == [*range(10)])


def test_a_removed_node_that_the_log_never_knew_takes_no_share(broker, tmp_path):
    names = ["n1", "n2", "n3", "n4", "n5"]
    with subscribed(broker, tmp_path / "removed", "n5", Place.among("n5", names, 3)):
        pass
    with subscribed(broker, tmp_path / "left", "n1", Place.among("n1", names[:4], 3)) as node:
        publish(broker, range(10), qos=0)
        wait_for(lambda: seqs_of(node) == [*range(10)])


@pytest.mark.parametrize(
    "former",
    [{"node": "n3"}, {"name": "old-name"}],
    ids=["node", "broker"],
)
def test_what_was_kept_under_a_former_name_is_stored_and_nothing_more_is_kept(broker, tmp_path, former):
    with subscribed(broker, tmp_path, place=Place(2, 4, 3), **former):
        pass
    publish(broker, range(50))
    with subscribed(broker, tmp_path, place=Place(0, 4, 3)) as node:
        wait_for(lambda: seqs_of(node) == [*range(50)])
        publish(broker, range(50, 60))
        wait_for(lambda: seqs_of(node) == [*range(60)])


def test_a_node_that_was_removed_under_an_earlier_release_is_known_by_its_checks(broker, tmp_path):
    with subscribed(broker, tmp_path / "removed", "n5", Place(4, 5, 3)):
        pass
    publish(broker, range(10))
    with subscribed(broker, tmp_path / "left", place=Place(0, 4, 3, "-new")) as node:
        checks = msgspec.msgpack.encode(node_checks.Findings(0.0))
        sharing = node.service.share_value(node_checks.PREFIX + "n5", checks)
        asyncio.run_coroutine_threadsafe(sharing, node._loop).result()
        wait_for(lambda: seqs_of(node) == [*range(10)])


def test_a_session_is_not_ended_while_its_uplinks_are_nowhere_else(broker, tmp_path, monkeypatch, caplog):
    with subscribed(broker, tmp_path, "n3"):
        pass
    publish(broker, range(10))
    with monkeypatch.context() as patch:
        patch.setattr(mqtt.Subscription, "_hold", lambda *_: None)  # There is no room.
        patch.setattr(mqtt, "_DRAINED_S", 0.1)
        patch.setattr(mqtt, "_SUBSCRIBE_S", 2.0)
        with subscribed(broker, tmp_path):
            wait_for(lambda: "uplinks may wait at the broker for soundfix-chirpstack-n3" in caplog.text)
    with subscribed(broker, tmp_path) as node:
        wait_for(lambda: seqs_of(node) == [*range(10)])


def test_an_uplink_that_was_kept_for_a_former_topic_is_refused_by_name(broker, tmp_path, monkeypatch):
    monkeypatch.setattr(mqtt_sessions, "_LOOK_EVERY_S", 0.1)
    with subscribed(broker, tmp_path, topic="application/7f3c/#"):
        pass
    publish(broker, [1])
    with subscribed(broker, tmp_path, topic="application/other/#") as node:
        publish(broker, [2])
        broker.publish(chirpstack(frame(3)), TOPIC.replace("7f3c", "other"), qos=1)
        wait_for(lambda: seqs_of(node) == [3])
        assert metric(node, "uplinks_total", outcome="dropped") == 1
        wait_for(lambda: b"does not match `topic`" in node.ask("GET", "/v1/device-faults").body)
        assert EUI.lower().encode() in node.ask("GET", "/v1/device-faults").body


@pytest.mark.parametrize("first_name", ["chirpstack", "north"])
def test_what_was_kept_for_a_table_that_has_been_split_goes_to_each_of_its_parts(
    broker, tmp_path, first_name
):
    with subscribed(broker, tmp_path):
        pass
    publish(broker, [1])
    broker.publish(chirpstack(frame(2)), TOPIC.replace("7f3c", "other"), qos=1)
    topics = {first_name: "application/other/#", "south": "application/7f3c/#"}
    tables = [
        replace(broker.settings("chirpstack"), name=name, topic=topic) for name, topic in topics.items()
    ]
    with Node(tmp_path, brokers=tables) as node:
        wait_for(lambda: seqs_of(node) == [1, 2])


def test_a_session_at_another_address_is_named_and_left_alone(broker, tmp_path):
    with subscribed(broker, tmp_path, name="old-name", host="localhost"):
        pass
    publish(broker, [1])
    with subscribed(broker, tmp_path) as node:
        wait_for(lambda: b"for soundfix-old-name-n1" in node.ask("GET", "/v1/device-faults").body)
        assert seqs_of(node) == []


def see_others(node, monkeypatch, broker, states):
    """Have a node see the others of five as `ready`, `silent` or `off the broker`."""
    (own,) = node.service.health()
    others = [
        dataclasses.replace(own, name=name, alive=state != "silent", ready=state != "silent", silent_s=99.0)
        for name, state in states.items()
    ]
    monkeypatch.setattr(node.service, "health", lambda: [own, *others])
    for name, state in states.items():
        group = Place(int(name[1]) - 1, 5, 3).group(broker.settings("chirpstack"))
        values = {mqtt_breaks._PREFIX: {"chirpstack": mqtt_breaks._Shared(group)}}
        if state == "off the broker":
            values[node_checks.PREFIX] = node_checks.Findings(0.0, problems={"broker/chirpstack": ""})
        for prefix, value in values.items():
            sharing = node.service.share_value(prefix + name, msgspec.msgpack.encode(value))
            asyncio.run_coroutine_threadsafe(sharing, node._loop).result()


def test_a_dead_node_s_uplinks_are_collected_though_the_first_node_has_lost_the_broker(
    broker, tmp_path, monkeypatch
):
    with subscribed(broker, tmp_path / "dead", "n4", Place(3, 5, 3)):
        pass
    publish(broker, range(10))
    with subscribed(broker, tmp_path / "second", "n2", Place(1, 5, 3)) as node:
        see_others(node, monkeypatch, broker, {"n1": "off the broker", "n4": "silent"})
        wait_for(lambda: seqs_of(node) == [*range(10)])


def test_a_ready_node_takes_every_uplink_while_each_group_has_a_node_that_is_cut_off(
    broker, tmp_path, monkeypatch
):
    # A node that lives takes its session back.
    monkeypatch.setattr(mqtt.Subscription, "wind_up", AsyncMock(return_value=False))
    with (
        subscribed(broker, tmp_path / "cut off", "n5", Place(4, 5, 3)),
        subscribed(broker, tmp_path / "first", "n1", Place(0, 5, 3)) as node,
    ):
        see_others(node, monkeypatch, broker, {"n2": "ready", "n3": "ready", "n4": "silent", "n5": "silent"})
        wait_for(lambda: len(node.radios._subscriptions[0]._connection.working) == 2)
        publish(broker, range(20))
        wait_for(lambda: seqs_of(node) == [*range(20)])
