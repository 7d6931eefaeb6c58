import asyncio
import contextlib
import json
import socket
import threading
import time

import pytest

from soundfix.web import feed, pacing
from tests.support.web.feed_stream import BULK, forget
from tests.support.web.scripted import Listener, cursors, region, wait_for


def test_the_feed_starts_with_every_region_and_then_sends_only_changes(node):
    node.publish(regions=[region("r1"), region("r2")])
    listener = node.follow()
    node.publish(regions=[region("r1", published=5.0), region("r2", "degraded", published=5.0)])
    node.publish(regions=[region("r2", "degraded", published=6.0)])
    states = []
    while len(states) < 4:
        if (fields := listener.event()).get("event") == "region":
            assert "id" not in fields
            states.append(json.loads(fields["data"]))
    assert [(each["region"], each["state"], each["arrays"]) for each in states] == [
        ("r1", "healthy", 9),
        ("r2", "healthy", 9),
        ("r2", "degraded", 9),
        ("r1", "healthy", 0),
    ]


def test_a_stream_starts_now_or_after_its_cursor_and_the_header_wins(node):
    old = node.publish(*(node.line() for _ in range(3)))
    listeners = [
        node.follow(),
        node.follow("after=0"),
        node.follow(f"after={old[0].cursor}"),
        node.follow("after=0", headers={"Last-Event-ID": old[1].cursor}),
    ]
    (new,) = node.publish(node.line())
    assert [each.cursors_until(new) for each in listeners] == [
        cursors([*old[first:], new]) for first in (3, 0, 1, 2)
    ]


def test_no_gap_or_repeat_between_catching_up_and_live(node):
    lines = [node.line() for _ in range(3000)]
    listeners = []
    for start in range(0, len(lines), 10):
        node.decide(lines[start : start + 10])
        if start % 300 == 0:
            listeners.append(node.follow("after=0"))
    assert all(listener.cursors_until(lines[-1]) == cursors(lines) for listener in listeners)


@pytest.mark.parametrize("area", ["bbox=0,0,100,100&frame=f1", "bbox=-2,54,-1.999,54.001"])
def test_a_filter_never_hides_a_later_revision_even_after_a_resume(node, area):
    query = f"kind=gunshot,horn&{area}&keepalive=0.2"
    live = node.follow(query)
    inside, outside, saw = node.line(50, 50), node.line(900, 900), node.line(50, 50, kind="chainsaw")
    left = node.line(900, 900, revises=inside, kind="other")
    entered = node.line(60, 60, revises=outside)
    retractions = [node.line(revises=line, status="retracted") for line in (left, entered, saw)]
    node.publish(inside, outside, saw, left, entered, *retractions)
    later = cursors([left, entered, *retractions[:2]])
    assert live.cursors_until(retractions[-1]) == [inside.cursor, *later]
    assert node.follow(f"{query}&after={saw.cursor}").cursors_until(retractions[-1]) == later


def test_a_delayed_line_matches_by_its_region_even_once_that_has_gone(node):
    node.publish(regions=[region("r1", "degraded"), region("r2", "degraded", (5000, 0, 6000, 1000))])
    query = "bbox=0,0,100,100&frame=f1&keepalive=0.2&after=0"
    live = node.follow(query)
    near, far = node.publish(
        *(node.line(status="delayed", region=r.region, region_bbox_m=r.bbox_m) for r in node.service.regions)
    )
    node.publish(regions=[region("r3")])
    located, last = node.publish(
        node.line(900, 900, revises=near), node.line(revises=far, status="retracted")
    )
    assert live.cursors_until(last) == node.follow(query).cursors_until(last) == cursors([near, located])


def test_a_client_that_pauses_holds_up_nobody_and_then_misses_nothing(node):
    slow, quick, heard = node.follow(token="admin"), node.follow(token="admin"), []
    lines = [node.line(reports=BULK) for _ in range(2500)]
    reader = threading.Thread(target=lambda: heard.extend(quick.cursors_until(lines[-1])))
    reader.start()
    node.publish(*lines)
    reader.join()
    assert heard == cursors(lines)
    unsent = [stream.transport.get_write_buffer_size() for stream in node.app[feed.HUB].streams]
    assert 0 < max(unsent) < 2_000_000
    assert slow.cursors_until(lines[-1]) == cursors(lines)


def test_a_client_that_stops_reading_is_dropped(node, monkeypatch):
    monkeypatch.setattr(pacing, "STALL_S", 0.2)
    stopped = node.follow(token="admin")
    node.publish(*(node.line(reports=BULK) for _ in range(2500)))
    wait_for(lambda: b"soundfix_feed_dropped_total 1" in node.ask("GET", "/metrics").body)
    wait_for(lambda: not node.app[feed.HUB].streams)
    stopped.response.close()


def test_a_client_that_reads_slowly_but_steadily_is_kept(node, monkeypatch):
    """One batch takes it ten times STALL_S, while the kernel takes nothing more from the node."""
    monkeypatch.setattr(pacing, "STALL_S", 1.0)
    node.publish(*(node.line(reports=BULK) for _ in range(1500)))
    with socket.socket() as link:
        link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
        link.connect(("127.0.0.1", node.port))
        link.sendall(b"GET /v1/feed?after=0 HTTP/1.0\r\nAuthorization: Bearer admin\r\n\r\n")
        for _ in range(150):
            assert link.recv(2500)
            time.sleep(0.02)
        assert b"soundfix_feed_dropped_total 0" in node.ask("GET", "/metrics").body


@pytest.mark.parametrize(("accept", "ending"), [("text/event-stream", b""), ("*/*", b"\n")])
def test_a_standard_client_gets_no_blank_line_that_ends_no_event(node, accept, ending):
    (line,) = node.publish(node.line())
    stream = node.follow("after=0&keepalive=0.2", headers={"Accept": accept}).response
    while not stream.readline().startswith(b"data: "):
        pass
    wanted = b"\n" + 3 * (b": cursor %b\n%b" % (line.cursor.encode(), ending))
    assert stream.read(len(wanted)) == wanted


def test_a_client_that_leaves_is_forgotten(node):
    node.follow("bbox=0,0,1,1").response.close()
    wait_for(lambda: b"soundfix_feed_clients 0" in node.ask("GET", "/metrics").body)


def test_a_node_that_is_cut_off_ends_its_streams(node):
    listener = node.follow()
    node.on_loop(node.service._set_ready, False)
    assert all("data" not in fields or "event" in fields for fields in iter(listener.event, None))


def test_revoking_a_token_ends_its_streams_and_no_others(node):
    issued = node.ask("POST", "/v1/tokens", '{"role":"viewer"}').json
    doomed, spared = node.follow(token=issued["token"]), node.follow()
    assert node.ask("DELETE", f"/v1/tokens/{issued['id']}").status == 204
    doomed.response.read()
    (line,) = node.publish(node.line())
    assert spared.cursors_until(line) == [line.cursor]
    assert node.ask("GET", "/v1/feed", token=issued["token"]).status == 401


def test_too_many_streams_are_told_to_come_back(node, monkeypatch):
    monkeypatch.setattr(feed, "MAX_STREAMS", 1)
    with node.follow().response:
        refused = node.ask("GET", "/v1/feed")
    assert (refused.status, refused.headers["Retry-After"]) == (429, "1")


def test_an_http_1_0_proxy_gets_no_chunks(node):
    (line,) = node.publish(node.line())
    with (
        socket.create_connection(("127.0.0.1", node.port)) as connection,
        connection.makefile("rb") as answer,
    ):
        connection.sendall(b"GET /v1/feed?after=0 HTTP/1.0\r\nAuthorization: Bearer viewer\r\n\r\n")
        assert b"chunked" not in b"".join(iter(answer.readline, b"\r\n"))
        assert Listener(answer).event().keys() == {""}
        assert Listener(answer).cursors_until(line) == [line.cursor]


@pytest.mark.parametrize("cursor", ["7", "9" * 18, "soon", "-1"])
def test_a_foreign_cursor_gets_410_and_the_cause(shared_node, cursor):
    answer = shared_node.ask("GET", f"/v1/feed?after={cursor}")
    assert answer.status == 410
    assert "cursor" in answer.json["error"]


def test_a_standard_client_with_no_cursor_learns_its_place_with_its_first_event(node):
    (old,) = node.publish(node.line(), regions=[region()])
    first = node.follow(headers={"Accept": "text/event-stream"}).response
    assert [first.readline(), first.readline()] == [b"id: %b\n" % old.cursor.encode(), b"event: region\n"]


def test_clients_that_are_behind_take_turns(node, monkeypatch):
    lines = node.publish(*(node.line() for _ in range(40)))
    forget(node, lines[-1])
    replay, go_on, asked = node.service._archiver.replay, threading.Event(), []

    async def held(*arguments):
        asked.append(arguments)
        while not go_on.is_set():
            await asyncio.sleep(0.01)
        return await replay(*arguments)

    monkeypatch.setattr(node.service._archiver, "replay", held)
    filters = ["", "&kind=gunshot"] * 20
    behind = [node.follow(f"after={line.cursor}{more}") for line, more in zip(lines, filters, strict=True)]
    live = node.follow()
    lines += node.publish(node.line())
    assert live.cursors_until(lines[-1]) == cursors(lines[-1:])
    assert len(asked) == 1
    go_on.set()
    assert all(each.cursors_until(lines[-1]) == cursors(lines[row:]) for row, each in enumerate(behind, 1))


def test_a_client_that_is_behind_catches_a_feed_that_grows_by_300_lines_during_each_read(node, monkeypatch):
    async def lines_after(cursor, limit):
        reads.append(cursor)
        if len(reads) < 20:
            lines.extend(await asyncio.to_thread(node.publish, *(node.line() for _ in range(300))))
        return await real_lines_after(cursor, limit)

    reads, real_lines_after = [], node.service.lines_after
    lines = list(node.publish(*(node.line() for _ in range(500))))
    monkeypatch.setattr(node.service, "lines_after", lines_after)
    client, heard = node.follow("after=0"), []
    while heard[-1:] != cursors(lines[-1:]):
        heard += client.cursors_until(lines[-1])
    assert heard == cursors(lines)
    assert len(reads) < 6


def test_lines_that_wait_to_be_handed_on_reach_every_stream_once(node):
    before = node.publish(*(node.line() for _ in range(3)))
    with contextlib.closing((live := node.follow()).response):
        node.service._replica.cadence.tellers.remove(node.service.feed.tell_lines)
        node.decide(waiting := [node.line() for _ in range(3)])
        wait_for(lambda: node.service._state.cursor == node.cursor and node.service.feed._untold)
        assert node.service.cursor == int(before[-1].cursor)
        resumed = node.follow(f"after={waiting[1].cursor}")
        assert resumed.cursors_until(waiting[-1]) == cursors(waiting[2:])
        assert live.cursors_until(waiting[-1]) == cursors(waiting)
        resumed.response.close()
