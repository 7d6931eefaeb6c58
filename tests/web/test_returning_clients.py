"""Clients that come back in a crowd cost a node little, wait for its other work, and do not leave again."""

import asyncio
import json
import time
from unittest import mock

from soundfix.cluster.serving.replica import Replica
from soundfix.web import hub
from soundfix.web.catching_up import CatchingUp
from soundfix.web.feed import HUB
from tests.support.web.scripted import cursors, region


def test_a_region_is_written_out_once_for_any_number_of_new_streams(node, monkeypatch):
    regions = [region(f"r{x}", box_m=(x, 0, x + 900, 900)) for x in range(0, 9000, 1000)]
    (last,) = node.publish(node.line(), regions=regions)
    monkeypatch.setattr(hub, "_region_event", None)
    for query, count in (("", 9), ("regions=near&frame=f1&bbox=1100,100,2100,200", 2)):
        feed = node.follow(query)
        assert [feed.event().get("event") for _ in range(count + 1)] == ["region"] * count + [None]
        assert feed.cursors_until(last) == []


def test_a_new_stream_is_told_of_a_region_as_it_has_since_become(node):
    for state in ("healthy", "degraded", "unconfirmed"):
        (last,) = node.publish(node.line(), regions=[region("r1"), region("r2", state), region("r3")])
        feed = node.follow()
        assert [json.loads(feed.event()["data"])["state"] for _ in range(3)] == ["healthy", state, "healthy"]
        assert feed.cursors_until(last) == []


def test_a_client_that_waits_its_turn_hears_its_own_place_and_then_every_line(node):
    first, *later = node.publish(*(node.line() for _ in range(5)))
    catching_up, gate = node.app[HUB].catching_up, asyncio.Event()
    catching_up.step = gate.wait
    feed = node.follow(f"after={first.cursor}&keepalive=0.2")
    assert [feed.event() for _ in range(3)] == [{"": f"cursor {first.cursor}"}] * 3
    node.on_loop(gate.set)
    assert feed.cursors_until(later[-1]) == cursors(later)


def test_a_crowd_gets_a_fifth_of_a_busy_loop_and_all_of_an_idle_one(monkeypatch):
    now_s = 0.0

    async def catch_up(catching_up):
        nonlocal now_s
        await catching_up.step()
        now_s += 0.004

    async def took_s(work_s):
        nonlocal now_s
        began_s, catching_up = now_s, CatchingUp()
        crowd = asyncio.gather(*(catch_up(catching_up) for _ in range(500)))
        while not crowd.done():
            now_s += work_s
            await asyncio.sleep(0)
        return now_s - began_s

    monkeypatch.setattr(time, "monotonic", lambda: now_s)
    assert 0.1 < 500 * 0.004 / asyncio.run(took_s(0.001)) <= 0.2
    assert asyncio.run(took_s(0.0)) < 1.01 * 500 * 0.004


def test_a_client_is_not_charged_for_waiting_on_its_socket(monkeypatch):
    now_s = 0.0

    async def catch_up(catching_up):
        nonlocal now_s
        for _ in range(100):
            await catching_up.step()
            now_s += 0.004
            for _ in range(10):
                await asyncio.sleep(0)

    async def took_s():
        nonlocal now_s
        client = asyncio.create_task(catch_up(CatchingUp()))
        while not client.done():
            now_s += 0.005
            await asyncio.sleep(0)
        return now_s

    monkeypatch.setattr(time, "monotonic", lambda: now_s)
    assert asyncio.run(took_s()) < 1.3 * 100 * (0.004 + 10 * 0.005)


def test_a_node_that_is_behind_gives_applying_most_of_a_crowded_loop(monkeypatch):
    now_s = 0.0

    def apply(*_):
        nonlocal now_s
        now_s += 0.004

    async def follow(_):
        yield [(position, b"") for position in range(500)]

    async def took_s():
        nonlocal now_s
        log, bundler, ledger, metrics = mock.Mock(follow=follow), mock.Mock(), mock.Mock(), mock.Mock()
        replica = Replica("n1", log, bundler, None, ledger, mock.AsyncMock(), metrics)
        replica._apply = apply
        applying = asyncio.create_task(replica.run())
        while not applying.done():
            now_s += 0.015
            await asyncio.sleep(0)
        return now_s

    monkeypatch.setattr(time, "monotonic", lambda: now_s)
    assert 0.7 < 500 * 0.004 / asyncio.run(took_s()) < 0.8
