"""A front process changes no answer, and losing it costs time but never a report."""

import asyncio
import contextlib
import http.client
import json
import os
import signal
import socket
import threading
import time

import pytest

from soundfix.cluster import children, connections
from soundfix.cluster.errors import Unavailable
from soundfix.cluster.files.tls import client_context, server_context
from soundfix.cluster.front import lender
from soundfix.cluster.serving import archive_work
from soundfix.web import diverting, lean
from tests.support.connectors.certificates import issue
from tests.support.web.lean_path import BY_AIOHTTP, Link, line, request
from tests.support.web.scripted import Node, cursors, wait_for


@contextlib.contextmanager
def fronted(folder, *files, is_wanted=True):
    node = Node(folder, tls=server_context(*files) if files else None)
    node.lender = lender.Lender(*files)
    if is_wanted:
        node.lender.wanted.set()
    with node:
        yield node


@pytest.fixture
def node(tmp_path):
    with fronted(tmp_path) as running:
        yield running


@pytest.fixture
def served(monkeypatch):
    """The sizes of the bodies that the node's own loop has read from requests."""
    sizes, serve = [], lean._Connection._serve

    def note(own, head, start, stop):
        sizes.append(stop - start)
        serve(own, head, start, stop)

    monkeypatch.setattr(lean._Connection, "_serve", note)
    return sizes


def stored(node):
    wait_for(lambda: node.lender.is_up)
    reports = map(json.loads, node.ask("GET", "/v1/reports").body.splitlines())
    return [(each["array"], each["seq"]) for each in reports]


def diverted(link, served, array="oak", **options):
    """Send a report until its request no longer reaches the node's loop, and return that answer."""
    for _ in range(50):
        before, answer = len(served), link.ask(request(line(0, array), **options))
        if len(served) == before:
            return answer
    pytest.fail("no request was diverted")


def test_a_diverted_request_gets_the_answer_that_the_node_gives(node, served):
    with Link(node) as link:
        own = link.ask(request(line(0)))
        assert diverted(link, served) == own
        before = len(served)
        for count in (1, 100, 3):
            body = b"\n".join(line(1000 * count + seq) for seq in range(count))
            assert json.loads(link.ask(request(body))[2]) == {"accepted": count, "rejected": []}
        assert len(served) == before and node.sample("soundfix_front_connections", {}) == 1
        diverted(link, served)
        node.lag()
        assert diverted(link, served)[1].items() >= lean.LAGGING_HEADERS.items()
    assert len(stored(node)) == 105


@pytest.mark.parametrize(
    ("data", "status", "accepted"),
    [
        (request(line(1) + b"\n{}"), 200, 1),
        (request(line(1, "new")), 200, 1),
        (request(line(1) + b"\n\0" + line(2)), 200, 1),
        (request(b""), 200, 0),
        (request(b"\n".join(map(line, range(101)))), 200, 101),
        (request(line(1).ljust(4000) * 20), 200, 20),
        (request(line(1), token="viewer"), 403, None),
        (b"GET /healthz HTTP/1.1\r\nHost: n\r\n\r\n", 200, None),
    ],
    ids=range(8),
)
def test_any_other_request_is_judged_by_the_node_in_its_turn(node, served, data, status, accepted):
    with Link(node) as link:
        for ahead in ([], [request(line(0))]):
            diverted(link, served)
            link.socket.sendall(b"".join([*ahead, data, request(line(0) + b"\n" + line(0))]))
            *_, odd, last = [link.ask() for _ in range(len(ahead) + 2)]
            assert (odd[0], json.loads(odd[2]).get("accepted")) == (status, accepted)
            assert json.loads(last[2])["accepted"] == 2
            if status == 403 or len(data) > lean.MAX_BODY_BYTES or accepted is None:
                break  # aiohttp has kept the connection.


def test_a_body_may_come_in_pieces_or_stall(node, served):
    with Link(node) as link:
        for seq, pause_s in ((1, 0.0), (2, 1.2 * lean.PATIENCE_S)):
            diverted(link, served)
            link.socket.sendall((data := request(line(seq)))[:-20])
            time.sleep(pause_s)
            assert json.loads(link.ask(data[-20:])[2])["accepted"] == 1
    assert stored(node) == [("oak", 0), ("oak", 1), ("oak", 2)]


def test_a_revoked_token_brings_nothing_more(node, served):
    issued = node.ask(
        "POST", "/v1/tokens", json.dumps({"role": "device", "label": "gateway", "arrays": None})
    ).json
    with Link(node) as link, Link(node) as other:
        diverted(link, served, token=issued["token"])
        diverted(other, served, "elm")
        node.ask("DELETE", f"/v1/tokens/{issued['id']}")
        assert link.ask(request(line(1), token=issued["token"]))[0] == 401
        assert other.ask(request(line(2, "elm")))[0] == 200 and diverted(other, served, "elm")
    assert stored(node) == [("oak", 0), ("elm", 0), ("elm", 2)]


@pytest.mark.parametrize("way", ["front", "lean", "aiohttp"])
@pytest.mark.parametrize("change", ["narrowed", "revoked"])
def test_a_stored_report_is_acknowledged_though_its_token_then_changes(
    node, served, monkeypatch, way, change
):
    limits = {"role": "device", "label": "gateway", "arrays": ["oak"]}
    issued = node.ask("POST", "/v1/tokens", json.dumps(limits)).json
    options = {"token": issued["token"], "headers": BY_AIOHTTP * (way == "aiohttp")}
    recorder, path = node.service.intake._recorder, f"/v1/tokens/{issued['id']}"
    commit = recorder._commit

    async def commit_and_change(*arguments):
        await commit(*arguments)
        monkeypatch.setattr(recorder, "_commit", commit)
        asked = ("DELETE", path) if change == "revoked" else ("PATCH", path, json.dumps({"arrays": ["elm"]}))
        assert (await asyncio.to_thread(node.ask, *asked)).status < 300

    with Link(node) as first, Link(node) as link:
        for seq in (0, 3):  # The second shows that the token allows the name, which the first enrols.
            first.ask(request(line(seq), **options))
        if way == "front":
            diverted(link, served, **options)
        monkeypatch.setattr(recorder, "_commit", commit_and_change)
        status, _, body = link.ask(request(line(1), **options))
        assert (status, json.loads(body)) == (200, {"accepted": 1, "rejected": []})
        status, _, body = link.ask(request(line(1) + b"\n" + line(2), **options))
    if change == "revoked":
        assert status == 401
    else:  # A resend is refused only for what is not stored.
        assert [each["line"] for each in json.loads(body)["rejected"]] == [2]
    assert stored(node) == [("oak", 0), ("oak", 3), ("oak", 1)]


@pytest.mark.parametrize("has_front", [False, True])
def test_a_token_expires_also_on_a_connection_that_is_kept(tmp_path, served, monkeypatch, has_front):
    limits = json.dumps({"role": "device", "label": "gateway", "arrays": None, "expires": "12h"})
    with fronted(tmp_path, is_wanted=has_front) as node, Link(node) as link:
        secret, now_s = node.ask("POST", "/v1/tokens", limits).json["token"], node.service._presence.now_s
        answer = (
            diverted(link, served, token=secret) if has_front else link.ask(request(line(0), token=secret))
        )
        monkeypatch.setattr(node.service._presence, "now_s", lambda: now_s() + 86_400)
        assert (answer[0], link.ask(request(line(1), token=secret))[0]) == (200, 401)


def test_no_diverted_request_is_acknowledged_whose_record_did_not_land(node, served, monkeypatch):
    async def refuse(_):
        raise Unavailable("no majority")

    intake = node.service.intake
    with Link(node) as link:
        diverted(link, served)
        monkeypatch.setattr(intake._recorder, "store_plain", refuse)
        assert link.ask(request(line(1)))[0] == 503
    wait_for(lambda: not any(intake.throttle.in_hand.values()) and not intake._live.num_waiting)


def test_a_node_with_no_room_refuses_a_diverted_request_as_any_other(node, served, monkeypatch):
    intake = node.service.intake
    with Link(node) as link:
        diverted(link, served)
        monkeypatch.setattr(intake._presence, "core_lag", lambda: 10**9)
        intake._lag_s = intake.plain._room_until_s = 0.0
        assert link.ask(request(line(1)))[0] == 429


@pytest.mark.parametrize("sign", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_losing_the_front_under_load_loses_no_acknowledged_report(node, served, sign):
    acknowledged, is_over = [[] for _ in range(8)], threading.Event()

    def send(name, own):
        while not is_over.is_set():
            with contextlib.suppress(OSError, IndexError), Link(node) as link:
                while not is_over.is_set() and link.ask(request(line(len(own), name)))[0] == 200:
                    own.append((name, len(own)))

    def until_all_are_diverted():
        counts, before = list(map(len, acknowledged)), len(served)
        wait_for(lambda: all(len(own) > count + 30 for own, count in zip(acknowledged, counts, strict=True)))
        return len(served) - before < 100 or until_all_are_diverted()

    gateways = [threading.Thread(target=send, args=(f"a{i}", own)) for i, own in enumerate(acknowledged)]
    for each in gateways:
        each.start()
    try:
        for _ in range(2):
            until_all_are_diverted()
            (pid,) = children.pids(lender.MODULE)
            os.kill(pid, sign)
            wait_for(lambda pid=pid: pid not in children.pids(lender.MODULE))
            wait_for(lambda: node.lender.is_up)
        until_all_are_diverted()
    finally:
        is_over.set()
        for each in gateways:
            each.join()
    assert sorted(stored(node)) == sorted(each for own in acknowledged for each in own)


def test_a_feed_ends_with_the_front_and_resumes_with_no_gap(node):
    feed, first = node.follow(), node.publish(node.line(), node.line())
    assert feed.cursors_until(first[-1]) == cursors(first)
    os.kill(*children.pids(lender.MODULE), signal.SIGKILL)
    with contextlib.suppress(http.client.IncompleteRead, ConnectionError):
        while feed.event():
            pass
    later = node.publish(node.line())
    assert node.follow(f"after={first[-1].cursor}").cursors_until(later[-1]) == cursors(later)


def test_a_client_that_stops_reading_gets_every_line_later(node):
    feed = node.follow()
    lines = [each for _ in range(60) for each in node.publish(*(node.line() for _ in range(500)))]
    assert any(transport._is_writing_paused for transport in node.lender.lent.values())
    assert feed.cursors_until(lines[-1]) == cursors(lines)


def test_idle_connections_make_room_before_a_gateway_does(tmp_path, served, monkeypatch):
    monkeypatch.setattr(connections, "MAX_IDLE", 4)
    monkeypatch.setattr(diverting, "_TOLD_EVERY_S", -1.0)
    with fronted(tmp_path) as node, Link(node) as link, contextlib.ExitStack() as stack:
        idle = []
        for _ in range(8):
            diverted(link, served)
            idle.append(stack.enter_context(Link(node)))
        assert diverted(link, served) and not idle[0].file.read()


def test_a_busy_node_starts_its_front_and_moves_gateways_there_over_tls(tmp_path, served, monkeypatch):
    for name, value in {"_REQUESTS_A_LOOK": 5, "_BUSY_HZ": 0.0, "_BUSY_SHARE": 0.0}.items():
        monkeypatch.setattr(diverting, name, value)
    issue(tmp_path, "ca")
    issue(tmp_path, "https", "127.0.0.1")
    with fronted(tmp_path, tmp_path / "https.pem", tmp_path / "https.key", is_wanted=False) as node:
        assert not children.pids(lender.MODULE)
        gateway = http.client.HTTPSConnection(
            "127.0.0.1", node.port, context=client_context(tmp_path / "ca.pem")
        )

        def is_diverted():
            before = len(served)
            gateway.request("POST", "/v1/reports", line(0), {"Authorization": "Bearer device"})
            assert json.load(gateway.getresponse())["accepted"] == 1
            return len(served) == before

        with contextlib.closing(gateway):
            wait_for(is_diverted)
        with socket.create_connection(("127.0.0.1", node.port)) as stranger:
            stranger.sendall(request(line(1)))
            with contextlib.suppress(ConnectionResetError):
                assert b"HTTP" not in stranger.recv(100)
        wait_for(lambda: not node.lender.lent)


def test_a_large_site_starts_its_front_and_its_archivist_with_no_load(tmp_path, monkeypatch):
    for module in (diverting, archive_work):
        monkeypatch.setattr(module, "EARLY_HELPERS_ARRAYS", 1)
    with fronted(tmp_path, is_wanted=False) as node:
        node.ask("POST", "/v1/reports", line(0) + b"\n" + line(0, "elm"))
        assert node.ask("GET", "/v1/reports").status == 200
        wait_for(lambda: node.lender.is_up and node.service._archiver._writer.connection._helper)


def test_a_small_site_starts_no_front(tmp_path, monkeypatch):
    monkeypatch.setattr(diverting, "_REQUESTS_A_LOOK", 5)
    with fronted(tmp_path, is_wanted=False) as node, Link(node) as link:
        for seq in range(40):
            assert link.ask(request(line(seq)))[0] == 200
        assert not node.lender.wanted.is_set()
