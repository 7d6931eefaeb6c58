"""A stream of a large site's whole feed stays live through pauses, and leaves a node that makes it late."""

import asyncio
import contextlib
import itertools
import math
import time

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from soundfix.client import Client, ClientOptions
from soundfix.client import lateness as lateness_module
from soundfix.client.lateness import Lateness
from soundfix.cluster.front.lender import Lender
from soundfix.web import wide_streams
from soundfix.web.feed import HUB
from soundfix.web.wide_streams import WideStreams
from tests.support.web.feed_stream import BULK
from tests.support.web.scripted import DEADLINE_S, Node, cursors, wait_for

TICK_S, RESERVE_BYTES_PER_S = 0.1, 14e6


class Stream:
    """Its cursor stands for how many seconds it is behind."""

    cursor = waited_s = num_bytes = buffer_bytes = 0
    is_waiting = ended = False
    told_of_lag_s = -math.inf

    def __init__(self):
        self.transport = self

    def is_closing(self):
        return False

    def widen(self, num_bytes):
        self.buffer_bytes = num_bytes


def behind_when_told(behind_s, bytes_per_s=RESERVE_BYTES_PER_S, waits=True, is_node_late=False):
    wide, stream = WideStreams(float), Stream()
    for now_s in (tick * TICK_S for tick in range(300)):
        stream.cursor, stream.num_bytes = behind_s(now_s), stream.num_bytes + bytes_per_s * TICK_S
        stream.waited_s = (stream.waited_s + TICK_S) * (waits and stream.cursor > 0)
        wide.find([stream], now_s)
        if wide.to_leave(lambda each: not each.cursor, is_node_late, now_s):
            return stream.cursor
    return None


def losing(now_s):
    return max(0.5 * (now_s - 10), 0)


def test_a_wide_stream_is_told_to_leave_once_it_has_lost_ground_or_its_node_is_late():
    assert 0.4 < behind_when_told(losing) < 0.5
    assert 3.4 < behind_when_told(lambda now_s: 3 + abs(now_s - 10)) < 3.6
    assert behind_when_told(lambda _: 0, is_node_late=True) == 0


def test_a_stream_stays_that_is_gaining_or_narrow_or_has_a_slow_link():
    assert behind_when_told(lambda now_s: max(25 - now_s, 0)) is None
    assert behind_when_told(lambda _: math.nan) is None
    assert behind_when_told(losing, bytes_per_s=100_000, is_node_late=True) is None
    assert behind_when_told(losing, waits=False) is None


def test_only_a_few_streams_get_a_large_buffer_and_none_that_only_fills_its_own():
    wide, streams, stopped = WideStreams(float), [Stream() for _ in range(40)], Stream()
    for second in range(5):
        for stream in streams:
            stream.num_bytes = RESERVE_BYTES_PER_S
        stopped.num_bytes = 4e6 * (second < 3) - 1
        wide.find([stopped, *streams[: 10 * second]], second)
    assert sum(bool(each.buffer_bytes) for each in streams) == wide_streams.MOST_STREAMS
    assert not stopped.buffer_bytes


@pytest.mark.parametrize("has_front", [False, True])
def test_a_wide_stream_stays_live_through_a_burst_and_is_still_bounded(tmp_path, monkeypatch, has_front):
    for name in ("_WIDE_BYTES_PER_S", "_WIDE_BYTES"):
        monkeypatch.setattr(wide_streams, name, 0)
    node = Node(tmp_path)
    if has_front:
        node.lender = Lender()
        node.lender.wanted.set()
    with node:
        client, hub = node.follow(token="admin"), node.app[HUB]
        wait_for(lambda: hub.wide._courses)
        (stream,) = hub.streams
        lines = list(node.publish(*(node.line(reports=BULK) for _ in range(1000))))
        assert hub._is_live(stream)
        while hub._is_live(stream):
            lines += node.publish(*(node.line(reports=BULK) for _ in range(200)))
            assert len(lines) < 5000
        assert stream.cursor >= int(lines[999].cursor)
        assert client.cursors_until(lines[-1]) == cursors(lines)


def test_a_late_node_tells_its_wide_streams_to_leave_and_goes_on_serving_them(node, monkeypatch):
    monkeypatch.setattr(wide_streams, "_WIDE_BYTES", 100_000)
    monkeypatch.setattr(wide_streams, "_WIDE_BYTES_PER_S", 1000)
    whole, _area = node.follow(token="admin"), node.follow("bbox=0,0,1,1")
    node.service.lag.delays_lines = lambda _: True
    while not (told := [each for each in node.app[HUB].streams if each.told_of_lag_s > 0]):
        (line,) = node.publish(node.line(reports=BULK))
        assert whole.event()
    assert [each.role for each in told] == ["admin"]
    assert {"": "lagging"} in iter(whole.event, None)
    (line,) = node.publish(node.line())
    assert whole.cursors_until(line)[-1] == line.cursor


def events(first, count, published_s):
    each = b'id: %d\ndata: {"event":"e1","published":%.3f,"cursor":"1"}\n\n'
    return b"".join(each % (first + number, published_s) for number in range(count))


def age_when_late(age_s, lines_hz=20_000, waited_s=0.02):
    lateness, region = Lateness(0.6), b'event: region\ndata: {"region":"r1","published":0.0}\n\n'
    gap_s = max(0.05, 1 / lines_hz)
    for now_s in itertools.takewhile((60.0).__gt__, itertools.count(0.0, gap_s)):
        piece = events(1, round(lines_hz * gap_s), 1.8e9 + now_s - age_s(now_s)) + region
        if lateness.is_late(piece, waited_s, now_s):
            return age_s(now_s)
    return None


def test_a_client_finds_its_stream_late_within_a_second_whatever_its_clock():
    assert 0.8 < age_when_late(losing) < 1.0


def test_a_client_of_an_area_waits_for_many_late_lines():
    assert age_when_late(lambda now_s: 1.0 * (10 < now_s < 20), lines_hz=4) is None
    assert age_when_late(lambda now_s: 1.0 * (now_s > 10), lines_hz=4)


def test_a_client_stays_while_it_gains_and_through_a_stall_and_if_it_is_itself_slow():
    assert age_when_late(lambda now_s: max(40 - now_s, 0)) is None
    assert age_when_late(lambda now_s: max(5 - 2 * (now_s - 10), 0) * (now_s > 10)) is None
    assert age_when_late(losing, waited_s=0.0) is None


def test_a_client_that_finds_every_node_late_moves_ever_more_seldom():
    lateness, moves_s = Lateness(0.6), []
    for now_s in range(3600):
        if lateness.is_late(events(1, 100, now_s / 2), 1.0, now_s):
            moves_s.append(now_s)
            lateness.begin_stream()
    assert len(moves_s) < 20 and moves_s[-1] - moves_s[-2] == 600


@pytest.mark.parametrize("num_nodes", [1, 2])
def test_a_client_leaves_a_node_whose_lines_grow_old_with_no_gap_unless_it_knows_no_other(
    monkeypatch, num_nodes
):
    asked = []

    async def feed(request):
        asked.append(request.url.port)
        is_slow, published_s = len(asked) == 1, time.time()
        await (response := web.StreamResponse()).prepare(request)
        with contextlib.suppress(ConnectionError):
            for cursor in itertools.count(int(request.query["after"]) + 1, 100):
                await response.write(events(cursor, 100, published_s - is_slow * DEADLINE_S * cursor))
                await asyncio.sleep(0.01)
        return response

    async def main():
        async with asyncio.timeout(DEADLINE_S), contextlib.AsyncExitStack() as stack:
            urls, heard = [], b""
            for _ in range(num_nodes):
                (app := web.Application()).router.add_get("/v1/feed", feed)
                urls.append(str((await stack.enter_async_context(TestServer(app))).make_url("")))
            options = ClientOptions(patience_s=DEADLINE_S, silence_s=DEADLINE_S)
            client = await stack.enter_async_context(Client(urls, "admin", options))
            pieces = await stack.enter_async_context(contextlib.aclosing(client.follow_bytes("0")))
            while not client._left_s:
                heard += await anext(pieces)
            for _ in range(5):
                heard += await anext(pieces)
            return [int(line[4:]) for line in heard.splitlines() if line.startswith(b"id: ")]

    monkeypatch.setattr(lateness_module, "_LATE_FOR_S", 0.0)
    heard = asyncio.run(main())
    assert heard == list(range(1, len(heard) + 1))
    assert len(asked) == len(set(asked)) == num_nodes
