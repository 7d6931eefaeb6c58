"""The short way for devices' small requests answers as aiohttp does, and leaves it all that is unusual."""

import gzip
import json
import time

import pytest

from soundfix.web import lean
from tests.support.connectors.uplinks import chirpstack, frame, stored
from tests.support.web.lean_path import BY_AIOHTTP, Link, line, request
from tests.support.web.scripted import DEADLINE_S, wait_for


@pytest.fixture
def answered(monkeypatch):
    """The statuses that the short way has sent."""
    statuses, start = [], lean._start_of_answer
    monkeypatch.setattr(lean, "_start_of_answer", lambda *given: statuses.append(given[0]) or start(*given))
    return statuses


@pytest.mark.parametrize(
    ("target", "body", "status"),
    [
        ("/v1/reports", line(1) + b"\n" + line(2), 200),
        ("/v1/reports", b"", 200),
        ("/v1/reports", b"\n" * 1501 + line(1), 200),
        ("/v1/reports", b"\n" * 10_001 + line(1), 413),
        ("/v1/reports", b"{'array': 7}\r\n\r\n" + line(3) + b"\r\n\xff", 200),
        ("/v1/reports", b"[" + line(4) + b"," + line(5) + b"]", 200),
        ("/v1/reports", line(6).decode().encode("utf-16")[:-1], 400),
        ("/v1/uplinks/chirpstack?event=up", chirpstack(frame(1, 2)).encode(), 200),
        ("/v1/uplinks/chirpstack", chirpstack(frame(1)[:-1]).encode(), 400),
        ("/v1/uplinks/things-stack", b"protobuf", 400),
    ],
    ids=range(10),
)
def test_both_ways_give_the_same_answer(shared_node, answered, monkeypatch, target, body, status):
    monkeypatch.setattr("soundfix.web.radios._PATIENCE_S", DEADLINE_S)
    with Link(shared_node) as link:
        short, long = link.ask(request(body, target)), link.ask(request(body, target, headers=BY_AIOHTTP))
    assert short == long and answered == [status]


def test_a_node_that_is_not_ready_refuses_alike_both_ways(node, answered, monkeypatch):
    monkeypatch.setattr(type(node.service), "ready", False)
    with Link(node) as link:
        short, long = link.ask(request(line(1))), link.ask(request(line(1), headers=BY_AIOHTTP))
    assert short == long and answered == [503] and "Retry-After" in short[1]


@pytest.mark.parametrize(
    ("data", "status"),
    [
        (request(line(1), token="viewer"), 403),
        (request(line(1), token="nobody"), 401),
        (request(line(1), "/v1/reports?kind=dog"), 400),
        (request(line(1), headers="Content-Length: 1\r\n"), 400),
        (request(line(1), headers="Transfer-Encoding: chunked\r\n"), 400),
        (request(line(1)).replace(b"Length: ", b"Length: +"), 400),
        (request(b"").replace(b"Content-Length: 0\r\n", b""), 411),
        (request(gzip.compress(line(1)), headers="Content-Encoding: gzip\r\n"), 200),
        (request(line(1).ljust(4000) * 20), 200),
        (b"GET /healthz HTTP/1.1\r\nHost: n\r\n\r\n", 200),
    ],
    ids=range(10),
)
def test_an_unusual_request_goes_to_aiohttp_also_behind_a_usual_one(shared_node, answered, data, status):
    with Link(shared_node) as link:
        assert [link.ask(request(line(1)) + data)[0], link.ask()[0]] == [200, status]
    assert answered == [200]


def test_requests_are_answered_in_order_however_their_bytes_are_cut(node, answered, monkeypatch):
    monkeypatch.setattr(lean, "PATIENCE_S", DEADLINE_S)
    data = b"".join(request(b"\n".join(map(line, range(count)))) for count in (1, 12, 3))
    with Link(node) as link:
        for size in (1, 7, 150, len(data)):
            for start in range(0, len(data), size):
                link.socket.sendall(data[start : start + size])
                time.sleep(0)
            assert [json.loads(link.ask()[2])["accepted"] for _ in range(3)] == [1, 12, 3]
    assert answered == [200] * 12 and len(stored(node)) == 12


def test_a_request_that_stalls_is_finished_by_aiohttp(node, answered, monkeypatch):
    handed, hand_over = [], lean._Connection._hand_over
    monkeypatch.setattr(lean, "PATIENCE_S", 0.01)
    monkeypatch.setattr(lean._Connection, "_hand_over", lambda own: hand_over(own) or handed.append(own))
    with Link(node) as link:
        link.socket.sendall((data := request(line(1)))[:-5])
        wait_for(lambda: handed)
        assert json.loads(link.ask(data[-5:])[2])["accepted"] == 1 and not answered


def test_a_token_is_judged_at_each_request_of_a_connection(node):
    issued = node.ask("POST", "/v1/tokens", json.dumps({"role": "device", "arrays": ["oak"]})).json
    with Link(node) as link:
        answer = link.ask(request(line(1) + b"\n" + line(1, "ash"), token=issued["token"]))
        assert [each["line"] for each in json.loads(answer[2])["rejected"]] == [2]
        assert json.loads(link.ask(request(line(2, "ash")))[2])["accepted"] == 1
        link.ask(request(line(3), token=issued["token"]))
        node.ask("DELETE", f"/v1/tokens/{issued['id']}")
        assert link.ask(request(line(4), token=issued["token"]))[0] == 401
    assert [(each["seq"], each["token"] == issued["id"]) for each in stored(node)] == [
        (1, True),
        (2, False),
        (3, True),
    ]


def test_a_connection_is_closed_on_request_and_after_long_on_the_slow_way(node, monkeypatch):
    monkeypatch.setattr(lean, "_REQUESTS_UNTIL_CLOSED", 2)
    with Link(node) as link:
        assert link.ask(request(line(1), headers="Connection: close\r\n"))[0] == 200 and not link.file.read()
    with Link(node) as link:
        answers = [
            link.ask(request(line(1), headers=headers)) for headers in (BY_AIOHTTP, BY_AIOHTTP, "", "")
        ]
        assert [headers.get("Connection") for _, headers, _ in answers] == [None, None, None, "close"]
