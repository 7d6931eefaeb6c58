"""Nodes that share a broker's uplinks, and lose none when one of them fails."""

import contextlib
import itertools
import threading

import paho.mqtt.publish
import pytest
from msgspec.structs import replace
from paho.mqtt.client import topic_matches_sub

from soundfix.cluster.files.settings import MqttSettings
from soundfix.connectors.mqtt import Place
from soundfix.connectors.mqtt_link import Link, pattern_of
from tests.support.connectors.shared_brokers import seqs_of
from tests.support.connectors.uplinks import (
    TOPIC,
    broker,
    chirpstack,
    frame,
    metric,
    packet,
    stored,
    until_connected,
)
from tests.support.web.scripted import DEADLINE_S, Node, wait_for

__all__ = ["broker"]


@pytest.mark.parametrize("num_replicas", [1, 3, 5])
def test_each_uplink_reaches_a_working_node_whichever_minority_fails(num_replicas):
    settings = MqttSettings(name="radio", server="chirpstack", host="broker")
    for num_nodes in range(max(num_replicas, 2), 13):
        groups = [Place(number, num_nodes, num_replicas).group(settings) for number in range(num_nodes)]
        assert num_nodes < 6 or None not in groups
        # A node that takes every uplink is a group by itself.
        groups = [-1 - number if group is None else group for number, group in enumerate(groups)]
        assert all(
            {*groups} - {*failed} for failed in itertools.combinations(groups, max(num_replicas // 2, 1))
        )
    assert Place(0, 12, num_replicas).group(replace(settings, server="things-stack")) is None


def publish(broker, seqs):
    messages = [(TOPIC, chirpstack(frame(seq)), 0) for seq in seqs]
    paho.mqtt.publish.multiple(messages, hostname="127.0.0.1", port=broker.port)


def test_four_nodes_take_each_uplink_twice_and_miss_none_while_one_is_paused_or_stopped(broker, tmp_path):
    """Each has a log of its own here, which shows what it was given."""

    def start(number):
        (folder := tmp_path / str(number)).mkdir()
        return Node(
            folder, brokers=[broker.settings("chirpstack")], name=f"n{number}", place=Place(number, 4, 3)
        )

    with contextlib.ExitStack() as stack:
        others = [stack.enter_context(start(number)) for number in range(3)]
        with start(3) as failing:
            for node in (*others, failing):
                until_connected(node)
            publish(broker, range(40))
            wait_for(lambda: seqs_of(*others, failing) == sorted(2 * [*range(40)]))
            assert all(len(stored(node)) == 20 for node in others)
            failing.on_loop((resumed := threading.Event()).wait, 2 * DEADLINE_S)
            publish(broker, range(40, 80))
            wait_for(lambda: {*seqs_of(*others)} >= {*range(40, 80)})
            resumed.set()
        publish(broker, range(80, 120))
        wait_for(lambda: {*seqs_of(*others)} >= {*range(80, 120)})


def test_a_node_leaves_the_subscriptions_of_its_earlier_places(broker, tmp_path):
    for seq, place in enumerate([Place(), Place(0, 4, 3), Place(1, 4, 3), Place(2, 5, 5)]):
        with Node(tmp_path, brokers=[broker.settings("chirpstack")], place=place) as node:
            until_connected(node)
            broker.publish(b"bad", qos=1)
            publish(broker, [seq])
            wait_for(lambda: len(stored(node)) > seq)  # noqa: B023
            assert metric(node, "uplinks_total", outcome="bad") == 1


@pytest.mark.parametrize("topic_filter", ["#", "a/#", "a/+", "+/+/c", "a.b/+", "a"])
def test_topics_match_as_they_do_in_paho(topic_filter):
    for topic in ("a", "a/", "a/b", "a/b/c", "ab", "a.b/c", "axb/c", "/b/c", "a/\n"):
        assert bool(pattern_of(topic_filter).fullmatch(topic.encode())) == topic_matches_sub(
            topic_filter, topic
        )


@pytest.mark.parametrize("size", [1, 2, 100, 1000])
def test_messages_are_read_however_their_bytes_are_cut(size):
    data = packet(0x32, b"\0\1t\0\7" + b"\2\1\1" + b"x" * 300) + b"\xd0\0" + packet(0x31, b"\0\2up" + b"\0")
    link = Link((messages := []).extend, 10)
    for start in range(0, len(data), size):
        link.data_received(data[start : start + size])
        link._read_slice()
    found = [(each.topic, each.payload, each.packet_id) for each in messages]
    assert found == [(b"t", b"x" * 300, b"\0\7"), (b"up", b"", b"")]
