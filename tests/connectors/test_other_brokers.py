"""Brokers that lack a feature, forget a session or fill up. A node stores every uplink, or says why not."""

import asyncio
import contextlib
import math
import socket
import socketserver
import threading
import time

import paho.mqtt.publish
import pytest
from msgspec.structs import replace

from soundfix.connectors import mqtt, mqtt_breaks, mqtt_link, mqtt_window
from soundfix.connectors.mqtt import Place
from tests.support.connectors.tools import Server
from tests.support.connectors.uplinks import (
    TOPIC,
    broker,
    chirpstack,
    frame,
    metric,
    refuse,
    stamped,
    stored,
    things_stack,
    until_connected,
)
from tests.support.web.scripted import Node, wait_for

__all__ = ["broker"]
LOST = b"may have been lost"


class Quirky(Server):
    """Stands before mosquitto, and behaves as a lesser broker does."""

    def __init__(self, port, quirk):
        def answer(client, upstream):
            with contextlib.suppress(OSError, IndexError):
                data = upstream.recv(65536)
                if quirk == "cannot share" and data[1] > 2:
                    data = bytes([data[0], data[1] + 2, *data[2:4], data[4] + 2, 0x2A, 0]) + data[5:]
                while data:
                    client.sendall(data)
                    data = upstream.recv(65536)

        class Handler(socketserver.BaseRequestHandler):
            def handle(self):
                with socket.create_connection(("127.0.0.1", port)) as upstream, contextlib.suppress(OSError):
                    threading.Thread(target=answer, args=(self.request, upstream), daemon=True).start()
                    while data := self.request.recv(65536):
                        if b"MQTT\5" in data and quirk.endswith("5"):
                            self.request.sendall(b"\x20\2\0\1" * (quirk == "refuses 5"))
                            break
                        if data[0] == 0x82 and b"$share/" in data and quirk == "hangs up on sharing":
                            break
                        upstream.sendall(data.replace(b"$share/", b"-share/"))
                    upstream.shutdown(socket.SHUT_RDWR)

        super().__init__(socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler))


def publish(broker, seqs, qos=1):
    messages = [(TOPIC, chirpstack(frame(seq)), qos) for seq in seqs]
    paho.mqtt.publish.multiple(messages, hostname="127.0.0.1", port=broker.port)


def problems(node):
    return node.ask("GET", "/v1/problems").body


def shared(node):
    return [each for own in mqtt_breaks._read(node.service).values() for each in own.values()]


@pytest.mark.parametrize("quirk", ["cannot share", "hangs up on sharing", "refuses 5", "hangs up on 5"])
def test_a_node_that_cannot_share_takes_every_uplink_and_keeps_its_session(broker, tmp_path, quirk):
    with contextlib.closing(Quirky(broker.port, quirk)) as quirky:
        given = {
            "brokers": [replace(broker.settings("chirpstack"), port=quirky.port)],
            "place": Place(0, 4, 3),
        }
        with Node(tmp_path, **given) as node:
            until_connected(node)
            publish(broker, range(10))
            wait_for(lambda: len(stored(node)) == 10)
        publish(broker, range(10, 20))
        with Node(tmp_path, **given) as node:
            wait_for(lambda: len(stored(node)) == 20)


def test_a_broker_that_limits_the_keep_alive_is_reached(broker, tmp_path):
    broker.stop()
    broker.start("allow_anonymous true\nmax_keepalive 20")
    with Node(tmp_path, brokers=[broker.settings("things-stack")]) as node:
        until_connected(node, "things-stack")
        broker.publish(things_stack(frame(1)), "v3/forest@ttn/devices/oak/up")
        wait_for(lambda: stored(node))


@pytest.mark.parametrize("place", [Place(), Place(0, 4, 3)])
@pytest.mark.parametrize(
    ("qos", "num_sent", "forgets", "words"),
    [(1, 5, False, None), (1, 5, True, b"sessions"), (1, 150, False, b"full"), (0, 5, False, b"at QoS 0")],
)
def test_what_the_broker_did_not_keep_for_a_stopped_site_is_a_problem(
    broker, tmp_path, place, qos, num_sent, forgets, words
):
    broker.stop()
    broker.start("allow_anonymous true\nmax_queued_messages 100")
    given = {"brokers": [broker.settings("chirpstack")], "place": place}
    with Node(tmp_path, **given) as node:
        until_connected(node)
        publish(broker, [0], qos)
        wait_for(lambda: stored(node) and [each.has_qos_0 for each in shared(node)] == [not qos])
        assert LOST not in problems(node)
        assert (b"qos = 1" in problems(node)) == (not qos)
    publish(broker, range(1, 1 + num_sent), qos)
    if forgets:
        broker.stop()
        broker.start()
    with Node(tmp_path, **given) as node:
        wait_for(lambda: any(each.gaps_s for each in shared(node)))
        found = [each["title"].encode() for each in node.ask("GET", "/v1/problems").json["problems"]]
    assert [words in each for each in found if LOST in each] == [True] * bool(words)


@pytest.mark.parametrize(("limit", "is_loss"), [(200, True), (1000, False)])
def test_a_full_queue_is_known_even_if_the_broker_sends_it_twenty_at_a_time(broker, tmp_path, limit, is_loss):
    """Under MQTT 3.1.1 it answers the subscription after the first twenty."""

    def publish_stamped(seqs):
        messages = [(TOPIC, stamped(frame(seq), began_s + seq), 1) for seq in seqs]
        paho.mqtt.publish.multiple(messages, hostname="127.0.0.1", port=broker.port)

    broker.stop()
    broker.start(f"allow_anonymous true\nmax_queued_messages {limit}")
    with contextlib.closing(Quirky(broker.port, "refuses 5")) as quirky:
        given, began_s = [replace(broker.settings("chirpstack"), port=quirky.port)], time.time() - 350
        with Node(tmp_path, brokers=given) as node:
            until_connected(node)
            wait_for(lambda: shared(node))
            publish_stamped([0])
            wait_for(lambda: stored(node))
        publish_stamped(range(1, 350))
        with Node(tmp_path, brokers=given) as node:
            wait_for(lambda: len(stored(node)) > min(limit, 349))
            publish_stamped([350])
            wait_for(lambda: any(each["time"] == 1.8e9 + 350 for each in stored(node)))
            breaks = node.radios._subscriptions[0].breaks
            wait_for(lambda: any(each.gaps_s for each in shared(node)) and not breaks.unshared_gaps)
            assert (len(stored(node)) < 351, LOST in problems(node)) == (is_loss, is_loss)


def test_a_session_that_the_broker_loses_while_the_node_runs_is_a_problem(broker, tmp_path):
    with Node(tmp_path, brokers=[broker.settings("chirpstack")]) as node:
        until_connected(node)
        broker.stop()
        broker.start()
        wait_for(lambda: b"had not kept" in problems(node))


def test_a_node_that_reaches_no_other_leaves_the_second_copy_with_the_broker(broker, tmp_path, monkeypatch):
    """It also holds more than the broker will send unacknowledged, or queue."""
    monkeypatch.setattr(mqtt, "_MAX_UNACKNOWLEDGED", 10)
    monkeypatch.setattr(mqtt, "_SPARE_OPENS_S", 600)
    given = {"brokers": [broker.settings("chirpstack")], "place": Place(0, 3, 3)}
    for name in ("lost", "new"):
        (tmp_path / name).mkdir()
    with monkeypatch.context() as patch, Node(tmp_path / "lost", **given) as node:
        until_connected(node)
        patch.setattr(node.service, "submit", refuse)
        publish(broker, [0])
        wait_for(lambda: len(node.radios._subscriptions[0]._connection.working) == 2)
        publish(broker, range(1, 30))
        wait_for(lambda: metric(node, "held_reports") == 30)
    with Node(tmp_path / "new", **given) as node:
        wait_for(lambda: len(stored(node)) == 30)


@pytest.fixture
def no_spare(monkeypatch):
    connect = mqtt_link.Link.connect

    async def only_lasting(link, *others, lasting):
        if not lasting:
            raise mqtt_link.NotAdmitted("it refuses that id")
        return await connect(link, *others, lasting=lasting)

    monkeypatch.setattr(mqtt_link.Link, "connect", only_lasting)


def test_without_a_spare_connection_such_a_node_acknowledges_rather_than_stall(
    broker, tmp_path, monkeypatch, no_spare
):
    monkeypatch.setattr(mqtt, "_MAX_UNACKNOWLEDGED", 10)
    with Node(tmp_path, brokers=[broker.settings("chirpstack")], place=Place(0, 3, 3)) as node:
        until_connected(node)
        monkeypatch.setattr(node.service, "submit", refuse)
        publish(broker, range(30))
        wait_for(lambda: metric(node, "held_reports") == 30)
        wait_for(lambda: b"from its one disk" in node.ask("GET", "/v1/device-faults").body)


def test_without_a_spare_connection_a_broker_with_room_still_keeps_the_second_copy(
    broker, tmp_path, monkeypatch, no_spare
):
    """It gives up only the oldest uplink, by which it learns that the broker is not waiting for room."""
    monkeypatch.setattr(mqtt, "_SPARE_OPENS_S", 0)
    given = {"brokers": [broker.settings("chirpstack")], "place": Place(0, 3, 3)}
    for name in ("lost", "new"):
        (tmp_path / name).mkdir()
    with monkeypatch.context() as patch, Node(tmp_path / "lost", **given) as node:
        until_connected(node)
        patch.setattr(node.service, "submit", refuse)
        publish(broker, range(60))
        wait_for(lambda: metric(node, "held_reports") == 60)
        (link,) = node.radios._subscriptions[0]._connection.working
        wait_for(lambda: link.num_acknowledged)
        assert link.num_acknowledged == 1
    with Node(tmp_path / "new", **given) as node:
        wait_for(lambda: len(stored(node)) == 59)


def test_an_uplink_that_comes_just_after_a_trial_does_not_cost_the_broker_all_its_copies(
    broker, tmp_path, monkeypatch, no_spare
):
    monkeypatch.setattr(mqtt, "_SPARE_OPENS_S", 0)
    monkeypatch.setattr(mqtt_window, "_ANSWER_S", math.inf)
    with Node(tmp_path, brokers=[broker.settings("chirpstack")], place=Place(0, 3, 3)) as node:
        until_connected(node)
        monkeypatch.setattr(node.service, "submit", refuse)
        publish(broker, range(60))
        (link,) = node.radios._subscriptions[0]._connection.working
        wait_for(lambda: link.num_acknowledged)
        publish(broker, [60])
        wait_for(lambda: link.num_acknowledged > 1)
        assert link.num_acknowledged == 3


def test_a_dead_node_s_uplinks_are_not_counted_into_the_window_of_the_node_that_collects_them(
    broker, tmp_path, monkeypatch, no_spare
):
    """A node that overrated its window would never find it full, and the broker would send it no more."""
    monkeypatch.setattr(mqtt, "_MAX_UNACKNOWLEDGED", 10)
    monkeypatch.setattr(mqtt_window, "_MOST_PATIENCE_S", 0.5)
    settings = broker.settings("chirpstack")
    for name in ("n1", "n2"):
        (tmp_path / name).mkdir()
    with Node(tmp_path / "n2", brokers=[settings], name="n2", place=Place(1, 3, 3)) as dead:
        until_connected(dead)
    publish(broker, range(10))
    with Node(tmp_path / "n1", brokers=[settings], place=Place(0, 3, 3)) as node:
        until_connected(node)
        (own,) = node.radios._subscriptions
        with monkeypatch.context() as outage:
            outage.setattr(node.service, "submit", refuse)
            outage.setattr(own._connection, "ask_for_spare", lambda: True)
            collecting = asyncio.run_coroutine_threadsafe(own.wind_up("n2", own.session), node._loop)
            wait_for(lambda: metric(node, "held_reports") == 10)
            publish(broker, range(10, 20))
            wait_for(lambda: metric(node, "held_reports") == 20)
        assert collecting.result()
        wait_for(lambda: metric(node, "held_reports") == 0)
        monkeypatch.setattr(node.service, "submit", refuse)
        publish(broker, range(20, 50))
        wait_for(lambda: metric(node, "held_reports") == 30)
