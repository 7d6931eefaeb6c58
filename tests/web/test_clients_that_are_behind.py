"""A crowd that resumes costs about as much as one client, and one that is left behind is a problem."""

import asyncio
import random

import pytest

from soundfix.cluster.files.settings import NodeSettings, Settings
from soundfix.connectors import node_checks
from soundfix.web import archived_shares, feed, written_lines
from soundfix.web.filters import FeedFilter
from soundfix.web.written_lines import Piece, WrittenLines
from tests.support.web.feed_stream import forget
from tests.support.web.scripted import Node, cursors, wait_for


@pytest.mark.parametrize("is_archived", [False, True])
def test_a_crowd_s_lines_are_written_out_once_for_each_role(node, monkeypatch, is_archived):
    lines = node.publish(*(node.line(kind=("gunshot", "horn")[number % 2]) for number in range(1000)))
    if is_archived:
        forget(node, lines[-1])
    real, counts = feed.location_events, []
    monkeypatch.setattr(feed, "location_events", lambda *all: counts.append(len(all[0])) or real(*all))
    for token in ("viewer", "admin"):
        for first in range(1, 400, 40):
            client = node.follow(f"kind=gunshot&after={lines[first].cursor}&keepalive=0.2", token=token)
            assert client.cursors_until(lines[-1]) == cursors(lines[first + 1 :: 2])
    assert sum(counts) == 2 * 499


def shares_of(node, wishes):
    async def ask():
        return await asyncio.gather(*(node.app[feed.HUB].archived.next(*wish) for wish in wishes))

    return asyncio.run_coroutine_threadsafe(ask(), node._loop).result()


def test_clients_of_one_filter_hold_one_copy_of_the_archive_s_lines(node):
    lines = node.publish(*(node.line() for _ in range(50)))
    forget(node, lines[-1])
    shares = shares_of(node, [(FeedFilter(frozenset({"gunshot"})), int(line.cursor)) for line in lines[:40]])
    assert [len(share.lines) for share in shares] == list(range(49, 9, -1))
    assert len({id(share.lines.bodies) for share in shares}) == 1


def test_many_wide_filters_get_short_pages_and_miss_nothing(node, monkeypatch):
    monkeypatch.setattr(archived_shares, "_MOST_COPIED_LINES", 100)
    lines = node.publish(*(node.line() for _ in range(50)))
    forget(node, lines[-1])
    filters = [FeedFilter(box=(0, 0, 1000 + number, 1000), frame="f1") for number in range(20)]
    shares = shares_of(node, [(wanted, int(lines[0].cursor)) for wanted in filters])
    assert [len(share.lines) for share in shares] == [5] * 20
    clients = [
        node.follow(f"bbox=0,0,{1000 + first},1000&frame=f1&keepalive=0.2&after={lines[first].cursor}")
        for first in range(20)
    ]
    for first, client in enumerate(clients):
        assert client.cursors_until(lines[-1]) == cursors(lines[first + 1 :])


def test_written_lines_have_no_gap_or_repeat_however_they_overlap_or_are_dropped(monkeypatch):
    monkeypatch.setattr(written_lines, "_MOST_BYTES", 20_000)
    written, rng, num_found = WrittenLines(), random.Random(1), 0

    def due(key, after, last):
        return [cursor for cursor in range(after + 1, last + 1) if cursor % key == 0]

    for _ in range(5000):
        key, after = rng.choice((2, 7)), rng.randrange(600)
        events, last = written.after(key, after, most := rng.randint(1, 30))
        assert list(map(int, events)) == due(key, after, last)
        assert len(events) <= most
        assert written.has(key, after) == (last > after)
        num_found += last > after
        own = due(key, after, last := after + rng.randrange(60))
        written.add(key, Piece(after, last, own, [b"%d" % each for each in own]))
    assert 1000 < num_found < 4500


def test_a_client_that_the_node_keeps_waiting_is_a_problem_until_it_is_live(tmp_path, monkeypatch):
    def age_s():
        return node.sample("soundfix_feed_oldest_stream_seconds", {})

    def has_problem():
        return b"Feed clients of n1 are behind" in node.ask("GET", "/v1/problems").body

    monkeypatch.setattr(node_checks, "_CHECK_EVERY_S", 0.05)
    monkeypatch.setattr(node_checks, "BEHIND_S", 0.3)
    own = NodeSettings(name="n1", dir=tmp_path)
    with Node(tmp_path, checks=node_checks.NodeChecks(Settings(nodes=[own]), own, list)) as node:
        first, last = node.publish(node.line(), node.line())
        gate = asyncio.Event()
        node.app[feed.HUB].catching_up.step = gate.wait
        assert age_s() == 0
        client = node.follow(f"after={first.cursor}")
        wait_for(has_problem)
        assert age_s() >= 0.3
        node.on_loop(gate.set)
        assert client.cursors_until(last) == [last.cursor]
        wait_for(lambda: not (has_problem() or age_s()))
