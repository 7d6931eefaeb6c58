"""Uplinks by webhook and by MQTT, into a real node. The envelopes follow each server's own definitions."""

import base64
import contextlib
import hashlib
import json
import socket
import sqlite3
import struct
import threading
import time

import paho.mqtt.publish
import pytest
from msgspec.structs import replace

from soundfix.cluster.files.settings import MqttSettings
from soundfix.connectors import hold, mqtt
from soundfix.store.uplink_file import UplinkFile
from tests.support.connectors.tools import loopback_identity
from tests.support.connectors.uplinks import (  # noqa: F401
    EUI,
    TOPIC,
    broker,
    chirpstack,
    frame,
    metric,
    node,
    packet,
    post,
    refuse,
    stored,
    things_stack,
    until_connected,
)
from tests.support.web.scripted import DEADLINE_S, Node, Relay, wait_for

# ruff: noqa: F811


def full_disk(*_):
    raise sqlite3.OperationalError("database or disk is full")


@pytest.mark.parametrize("time_s", [time.time() // 1 + 7, 12.0], ids=["seconds out", "1970"])
def test_a_frame_that_comes_again_hours_later_by_another_way_is_counted_once(tmp_path, time_s):
    with Node(tmp_path) as node:
        assert post(node, chirpstack(frame(1, 2, time_s=time_s))).json == {"accepted": 2, "held": False}
    with Node(tmp_path) as node:
        post(node, chirpstack(frame(1, 2, time_s=time_s), at="2027-01-05T12:01:00+00:00"))
        post(node, things_stack(frame(2, 3, time_s=time_s)), "things-stack")
        wait_for(lambda: metric(node, "held_reports") == 0)
        found = [(each["array"], each["time"]) for each in stored(node)]
    assert found == [(EUI.lower(), time_s + seq) for seq in (1, 2, 3)]


def test_other_messages_are_ignored_and_bad_ones_are_named(node):
    join = json.dumps({"end_device_ids": {"device_id": "oak"}, "join_accept": {}})
    assert post(node, join, "things-stack").json["accepted"] == 0
    assert post(node, chirpstack(b"battery", port=2)).json["accepted"] == 0
    assert "has 10" in post(node, chirpstack(frame(1)[:-1])).json["error"]
    assert "deviceInfo" in post(node, things_stack(frame(1))).json["error"]
    assert post(node, b"\x0a\x24protobuf").status == 400
    assert stored(node) == []


def test_a_things_stack_uplink_needs_only_one_of_its_devices_ids(node):
    message = json.loads(things_stack(frame(1)))
    assert (
        post(node, json.dumps(message | {"end_device_ids": {"dev_eui": EUI}}), "things-stack").status == 200
    )
    assert "dev_eui" in post(node, json.dumps(message | {"end_device_ids": {}}), "things-stack").json["error"]
    assert [each["array"] for each in stored(node)] == [EUI.lower()]


def test_a_label_is_stored_as_the_kind_that_it_means(node):
    labels = ["Gunshot", "Gunshot, gunfire", "gun_shot", "Chain saw", "not_gunshot", "Éléphant", "HEARTBEAT"]
    reports = [
        {"array": "a", "boot": 1, "seq": seq, "time": time.time() + seq, "reliability": 0, "kind": label}
        for seq, label in enumerate(labels)
    ]
    node.ask("POST", "/v1/reports", "\n".join(map(json.dumps, reports)), token="device")
    kinds = ["gunshot"] * 3 + ["chainsaw", "not_gunshot", "Éléphant", "heartbeat"]
    assert [each["kind"] for each in stored(node)] == kinds


def test_a_payload_that_the_server_has_not_decrypted_is_refused(node):
    things = json.loads(things_stack(frame(1)))
    things["uplink_message"]["app_s_key"] = {"kek_label": "forest", "encrypted_key": "AAEC"}
    chirp = json.loads(chirpstack(frame(1))) | {"joinServerContext": {"sessionKeyId": "0a01"}}
    for server, message in (("things-stack", things), ("chirpstack", chirp)):
        assert "still encrypted" in post(node, json.dumps(message), server).json["error"]
    assert stored(node) == []


def test_uplinks_outlast_an_outage_of_the_log_up_to_a_limit(node, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(hold, "ROOM_REPORTS", 3)
        patch.setattr(node.service, "submit", refuse)
        answers = [post(node, chirpstack(data)) for data in (frame(1, 2), frame(3), frame(4))]
        assert [answer.status for answer in answers] == [202, 202, 429]
        assert stored(node) == []
    wait_for(lambda: metric(node, "held_reports") == 0)
    assert sorted(each["seq"] for each in stored(node)) == [1, 2, 3]


def test_an_uplink_that_neither_the_log_nor_the_disk_has_is_not_answered_as_taken(node, monkeypatch):
    monkeypatch.setattr(node.service, "submit", refuse)
    monkeypatch.setattr(UplinkFile, "change", full_disk)
    answer = post(node, chirpstack(frame(1)))
    assert (answer.status, "disk is full" in answer.json["error"]) == (503, True)


def test_an_uplink_whose_reports_are_refused_is_answered_with_the_cause(node, monkeypatch):
    monkeypatch.setattr("soundfix.web.radios._PATIENCE_S", DEADLINE_S)
    token = node.ask(
        "POST", "/v1/tokens", json.dumps({"role": "device", "arrays": None, "max_unplaced": 0})
    ).json["token"]
    answer = node.ask("POST", "/v1/uplinks/chirpstack", chirpstack(frame(1)), token=token)
    assert (answer.status, "max_unplaced" in answer.json["error"]) == (400, True)


def test_a_held_uplink_is_stored_as_withdrawn_if_its_token_is_revoked_meanwhile(node, monkeypatch):
    issued = node.ask("POST", "/v1/tokens", json.dumps({"role": "device", "arrays": None})).json
    with monkeypatch.context() as patch:
        patch.setattr(node.service, "submit", refuse)
        answer = node.ask("POST", "/v1/uplinks/chirpstack", chirpstack(frame(1)), token=issued["token"])
        assert answer.status == 202
        node.ask("DELETE", f"/v1/tokens/{issued['id']}")
    wait_for(lambda: metric(node, "held_reports") == 0)
    assert [each["withdrawn"] for each in stored(node)] == [True]
    assert sum(node.ask("GET", "/v1/status").json["arrays"].values()) == 0
    (withdrawal,) = node.ask("GET", "/v1/withdrawals").json["withdrawals"]
    assert withdrawal["token"] == f"held/{issued['id']}"
    node.ask("DELETE", f"/v1/withdrawals/{withdrawal['id']}")
    assert [(each["seq"], "withdrawn" in each) for each in stored(node)] == [(1, False)]


def test_both_servers_uplinks_come_by_mqtt_and_a_bad_one_stops_nothing(broker, tmp_path):
    with Node(tmp_path, brokers=[broker.settings("chirpstack"), broker.settings("things-stack")]) as node:
        until_connected(node)
        until_connected(node, "things-stack")
        for body in (b"\xff", b"", chirpstack(frame(1, 2))):
            broker.publish(body)
        broker.publish(things_stack(frame(2, 3)), "v3/forest@ttn/devices/oak/up")
        wait_for(lambda: metric(node, "uplinks_total", outcome="stored") == 2)
        assert sorted(each["seq"] for each in stored(node)) == [1, 2, 3]


def test_a_webhook_takes_only_the_arrays_of_its_token_whose_eui_may_be_in_capitals(node):
    issued = [
        node.ask("POST", "/v1/tokens", json.dumps({"role": "device", "arrays": [name]})).json
        for name in ("another", EUI)
    ]
    answers = [
        node.ask("POST", "/v1/uplinks/chirpstack", chirpstack(frame(seq)), token=each["token"])
        for seq, each in enumerate(issued)
    ]
    assert [answer.status for answer in answers] == [400, 200]
    assert [(each["seq"], each["token"]) for each in stored(node)] == [(1, issued[1]["id"])]


@pytest.mark.parametrize(
    ("limit", "outcome"), [({"arrays": ["oak"]}, "bad"), ({"max_unplaced": 0}, "dropped")]
)
def test_a_broker_has_limits_like_a_token_and_its_reports_bear_its_name(broker, tmp_path, limit, outcome):
    brokers = [replace(broker.settings("chirpstack"), **limit), broker.settings("things-stack")]
    with Node(tmp_path, brokers=brokers) as node:
        until_connected(node)
        until_connected(node, "things-stack")
        broker.publish(chirpstack(frame(1)))
        wait_for(lambda: metric(node, "uplinks_total", outcome=outcome) == 1)
        broker.publish(things_stack(frame(2)), "v3/forest@ttn/devices/oak/up")
        wait_for(lambda: metric(node, "uplinks_total", outcome="stored") == 1)
        assert [(each["seq"], each["token"]) for each in stored(node)] == [(2, "mqtt/things-stack")]


def test_a_node_finds_its_broker_again_and_gets_what_was_kept_for_it(broker, tmp_path):
    brokers = [broker.settings("chirpstack")]
    with Node(tmp_path, brokers=brokers) as node:
        until_connected(node)
        broker.stop()
        until_connected(node, connected=0)
        broker.start()
        until_connected(node)
    broker.publish(chirpstack(frame(1)), qos=1)
    with Node(tmp_path, brokers=brokers) as node:
        wait_for(lambda: len(stored(node)) == 1)


@pytest.mark.parametrize("earlier", [None, "application/#"])
def test_a_narrowed_topic_stores_nothing_from_another_application(broker, tmp_path, earlier):
    with Node(tmp_path, brokers=[replace(broker.settings("chirpstack"), topic=earlier)]) as node:
        until_connected(node)
    other = TOPIC.replace("7f3c", "cattle")
    broker.publish(chirpstack(frame(1)), other, qos=1)
    narrowed = replace(broker.settings("chirpstack"), topic="application/7f3c/device/+/event/up")
    with Node(tmp_path, brokers=[narrowed]) as node:
        until_connected(node)
        broker.publish(chirpstack(frame(2)), other, qos=1)
        broker.publish(chirpstack(frame(3)), qos=1)
        wait_for(lambda: 3 in [each["seq"] for each in stored(node)] and metric(node, "held_reports") == 0)
        assert [each["seq"] for each in stored(node)] == [3]


def test_uplinks_that_a_stopped_node_had_neither_stored_nor_written_come_again(broker, tmp_path, monkeypatch):
    # More than mosquitto would queue behind its usual window of unacknowledged messages.
    seqs, brokers = range(1200), [broker.settings("chirpstack")]
    with monkeypatch.context() as patch, Node(tmp_path, brokers=brokers) as node:
        until_connected(node)
        patch.setattr(node.service, "submit", refuse)
        patch.setattr(UplinkFile, "change", full_disk)
        messages = [(TOPIC, chirpstack(frame(seq)), 1) for seq in seqs]
        paho.mqtt.publish.multiple([(TOPIC, b"bad", 1), *messages], hostname="127.0.0.1", port=broker.port)
        wait_for(lambda: metric(node, "held_reports") == len(seqs))
    with Node(tmp_path, brokers=brokers) as node:
        wait_for(lambda: metric(node, "uplinks_total", outcome="stored") == len(seqs))
        assert sorted(each["time"] - 1.8e9 for each in stored(node)) == list(seqs)
    with Node(tmp_path, brokers=brokers) as node:
        broker.publish(chirpstack(frame(len(seqs))), qos=1)
        wait_for(lambda: len(stored(node)) > len(seqs))
        assert metric(node, "uplinks_total", outcome="stored") < len(seqs)


def test_more_uplinks_are_held_than_the_broker_may_send_unacknowledged(broker, tmp_path, monkeypatch):
    monkeypatch.setattr(mqtt, "_MAX_UNACKNOWLEDGED", 10)
    with Node(tmp_path, brokers=[broker.settings("chirpstack")]) as node:
        until_connected(node)
        monkeypatch.setattr(node.service, "submit", refuse)
        messages = [(TOPIC, chirpstack(frame(seq)), 1) for seq in range(30)]
        paho.mqtt.publish.multiple(messages, hostname="127.0.0.1", port=broker.port)
        wait_for(lambda: metric(node, "held_reports") == 30)
    with Node(tmp_path) as node:
        wait_for(lambda: len(stored(node)) == 30)


def test_a_subscription_ends_even_while_the_broker_owes_an_answer(broker, tmp_path, monkeypatch):
    subscribing = threading.Event()

    async def unanswered(link, *_):
        subscribing.set()
        await link._answers.get()

    monkeypatch.setattr(mqtt.Link, "subscribe", unanswered)
    with Node(tmp_path, brokers=[broker.settings("chirpstack")]) as node:
        assert subscribing.wait(DEADLINE_S)
    assert not node._thread.is_alive()


def test_a_stall_of_the_link_to_the_broker_loses_no_uplink(broker, tmp_path):
    with contextlib.closing(Relay(broker)) as link:
        settings = replace(broker.settings("chirpstack"), port=int(link.url.rpartition(":")[2]))
        with Node(tmp_path, brokers=[settings]) as node:
            until_connected(node)
            link.flowing.clear()
            # The stall itself is what is tested. With a keep-alive of 5 s the broker hung up within 8 s.
            for seq in range(12):
                broker.publish(chirpstack(frame(seq)))
                time.sleep(1)
            until_connected(node, connected=0)
            link.flowing.set()
            wait_for(lambda: len(stored(node)) == 12)


def test_a_dead_connection_is_replaced_long_before_its_keep_alive_ends(broker, tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(mqtt, "_KEEPALIVE_S", 3600)
    monkeypatch.setattr(mqtt, "_PING_EVERY_S", 0.5)
    with contextlib.closing(Relay(broker)) as link:
        settings = replace(broker.settings("chirpstack"), port=int(link.url.rpartition(":")[2]))
        with Node(tmp_path, brokers=[settings]) as node:
            until_connected(node)
            # The relay forgets the connection and tells neither end, as a router that restarts does.
            dead, link.cut = list(link._sockets), link._sockets[:2]
            wait_for(lambda: "spare connection" in caplog.text)
            wait_for(lambda: len(link._sockets) > len(dead))
            until_connected(node)
            broker.publish(chirpstack(frame(1)))
            wait_for(lambda: stored(node))


def test_uplinks_that_come_before_the_subscription_is_answered_are_stored(tmp_path, monkeypatch):
    monkeypatch.setattr(mqtt, "_KEEPALIVE_S", 3600)
    topic = b"v3/forest/devices/oak/up"
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(DEADLINE_S)
        port = server.getsockname()[1]
        settings = MqttSettings(name="raw", server="things-stack", host="127.0.0.1", port=port, tls=False)
        with Node(tmp_path, brokers=[settings]) as node, server.accept()[0] as link:
            link.recv(1024)
            link.sendall(b"\x20\x02\x00\x00")
            link.sendall(packet(0x30, len(topic).to_bytes(2) + topic + things_stack(frame(1)).encode()))
            wait_for(lambda: stored(node))


def test_a_connection_that_is_reset_behind_unread_uplinks_is_noticed(tmp_path, monkeypatch):
    # So that nothing but the reset can end the first connection.
    monkeypatch.setattr(mqtt, "_KEEPALIVE_S", 3600)
    monkeypatch.setattr(mqtt, "_PING_EVERY_S", 3600)
    stopped, reading = threading.Event(), threading.Event()
    topic = b"v3/forest/devices/oak/up"
    uplinks = [len(topic).to_bytes(2) + topic + things_stack(frame(seq)).encode() for seq in range(50)]
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(DEADLINE_S)
        port = server.getsockname()[1]
        settings = MqttSettings(name="raw", server="things-stack", host="127.0.0.1", port=port, tls=False)
        with Node(tmp_path, brokers=[settings]) as node:
            with server.accept()[0] as link:
                link.recv(1024)
                link.sendall(b"\x20\x02\x00\x00")
                link.sendall(b"\x90\x03" + link.recv(1024)[2:4] + b"\x00")
                until_connected(node, "raw")
                node.on_loop(lambda: stopped.set() or reading.wait(DEADLINE_S))
                assert stopped.wait(DEADLINE_S)
                link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                link.sendall(b"".join(packet(0x30, uplink) for uplink in uplinks))
            reading.set()
            server.accept()[0].close()
            assert metric(node, "mqtt_connected", name="raw") == 0


def test_a_broker_with_tls_and_passwords_takes_only_the_right_one(broker, tmp_path, caplog):
    own, salt = loopback_identity(tmp_path), bytes(12)
    digest = hashlib.sha512(b"right-word" + salt).digest()
    (tmp_path / "users").write_bytes(b"ranger:$6$%s$%s\n" % tuple(map(base64.b64encode, (salt, digest))))
    broker.stop()
    broker.start(f"certfile {own.certificate}\nkeyfile {own.key}\npassword_file {tmp_path / 'users'}")
    guarded, brokers = (
        replace(broker.settings("chirpstack"), tls=True, ca=own.authority, username="ranger"),
        [],
    )
    for name in ("right", "wrong"):
        (tmp_path / name).write_text(f"{name}-word\n")
        brokers.append(replace(guarded, name=name, password_file=tmp_path / name))
    with Node(tmp_path, brokers=brokers) as node:
        until_connected(node, "right")
        wait_for(lambda: "Not authorized" in caplog.text)
        assert metric(node, "mqtt_connected", name="wrong") == 0
    assert "-word" not in caplog.text
