"""Small requests that are read together get the answers that each would have got alone."""

import asyncio
import json
import time

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.serving import flood_gate
from tests.support.web.lean_path import Link, line, request
from tests.support.web.scripted import wait_for


def referred(node):
    return node.sample("soundfix_referred_requests_total", {})


def stored(node):
    return [
        (each["array"], each["seq"])
        for each in map(json.loads, node.ask("GET", "/v1/reports").body.splitlines())
    ]


def together(node, *requests):
    """Return the status and the receipt of each request, having let them all wait for one record."""
    intake, links = node.service.intake, [Link(node) for _ in requests]
    intake._live.num_sent += 10**6
    for link, data in zip(links, requests, strict=True):
        link.socket.sendall(data)
    wait_for(lambda: len(intake.plain._waiting) == len(requests))
    intake._live.num_sent -= 10**6
    answers = []
    for link in links:
        with link:
            status, _, body = link.ask()
        answers.append((status, json.loads(body)))
    wait_for(lambda: not any(intake.throttle.in_hand.values()) and not intake._live.num_waiting)
    return answers


def accepted(count):
    return 200, {"accepted": count, "rejected": []}


def test_only_the_unusual_requests_of_a_record_are_read_alone(node):
    together(node, request(line(0) + b"\n" + line(0, "elm")))
    before = referred(node)
    *whole, (_, faulty) = together(
        node,
        request(line(1) + b"\n" + line(2)),
        request(line(1, "new")),
        request(line(0, "elm") + b"\n" + line(1, "elm")),
        request(line(3) + b"\n{}"),
    )
    assert whole == [accepted(2), accepted(1), accepted(2)]
    assert (faulty["accepted"], [each["line"] for each in faulty["rejected"]]) == (1, [2])
    assert referred(node) - before == 2
    assert sorted(stored(node)) == [("elm", 0), ("elm", 1), ("new", 1), *(("oak", seq) for seq in range(4))]


def test_a_report_from_far_back_is_looked_up_and_its_neighbours_count_once(node):
    for first in (0, 100):
        together(node, request(b"\n".join(line(2 * seq) for seq in range(first, first + 100))))
    together(node, request(line(0, "elm")))
    before = referred(node)
    answers = together(node, request(line(400) + b"\n" + line(51)), request(line(1, "elm")))
    assert answers == [accepted(2), accepted(1)] and referred(node) - before == 1
    assert len(set(stored(node))) == len(stored(node)) == 204


def test_a_flood_is_refused_and_the_rest_of_its_record_is_not(node):
    together(node, request(line(0) + b"\n" + line(0, "elm")))
    gate = node.service.intake._recorder.gate
    gate._empty_at_s.rows[0] = time.monotonic() + 2 * flood_gate.BURST_REPORTS / flood_gate.REPORTS_PER_S
    (status, _), other = together(node, request(line(1)), request(line(1, "elm")))
    assert (status, other) == (429, accepted(1))
    assert ("oak", 1) not in stored(node)


def test_a_token_brings_only_its_own_arrays(node):
    limited = json.dumps({"role": "device", "label": "oak's", "arrays": ["oak"]})
    secret = node.ask("POST", "/v1/tokens", limited).json["token"]
    together(node, request(line(0, "elm")))
    for seq in range(2):
        together(node, request(line(seq), token=secret))
    before = referred(node)
    own, (_, other) = together(node, request(line(2), token=secret), request(line(2, "elm"), token=secret))
    assert own == accepted(1) and other["accepted"] == 0 and referred(node) - before == 1
    assert ("elm", 2) not in stored(node)


def test_no_request_is_acknowledged_whose_record_did_not_land(node, monkeypatch):
    async def refuse(_):
        await asyncio.sleep(0)
        raise Unavailable("no majority")

    together(node, request(line(0)))
    monkeypatch.setattr(node.service.intake._recorder, "store_plain", refuse)
    assert [status for status, _ in together(node, request(line(1)), request(line(2)))] == [503, 503]
