"""The player against small local servers that answer, refuse or stay silent."""

import asyncio
import json
import time
from collections import Counter
from contextlib import AsyncExitStack
from dataclasses import replace

import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from soundfix.connectors.envelopes import read_uplink
from soundfix.formats.frames import decode_frame
from soundfix.model.errors import InputError
from soundfix.simulator.player import Playback, play
from soundfix.simulator.scenario import EFFECTS, SCENARIOS
from soundfix.simulator.stage import draw_stage
from tests.support.connectors.uplinks import broker, stored, until_connected  # noqa: F401
from tests.support.web.scripted import Node as ScriptedNode
from tests.support.web.scripted import wait_for

GROVE = replace(SCENARIOS["grove"], duration_s=60)


class Node:
    def __init__(self, refusals=0, status=503):
        self.refusals, self.status, self.arrivals = refusals, status, []

    async def __call__(self, request):
        assert request.headers["Authorization"] == "Bearer secret"
        lines = (await request.read()).splitlines()
        self.refusals -= 1
        if self.refusals >= 0:
            return web.json_response({"error": "not now"}, status=self.status)
        self.arrivals += [(key(line), time.time()) for line in lines]
        return web.json_response({"accepted": len(lines), "rejected": []})


async def silent(_request):
    await asyncio.Event().wait()


def key(line):
    report = json.loads(line)
    return report["array"], report["seq"]


async def play_to(handlers, stage, **options):
    async with AsyncExitStack() as stack:
        urls = []
        for handler in handlers:
            app = web.Application()
            app.router.add_post("/v1/{path:reports|uplinks/chirpstack}", handler)
            urls.append(str((await stack.enter_async_context(TestServer(app))).make_url("/")))
        return await play(stage, Playback(urls=tuple(urls), token="secret", **options))


def test_every_report_gets_through_past_a_silent_node_and_refusals(tmp_path):
    node = Node(refusals=3)
    figures = asyncio.run(play_to([silent, node.__call__], draw_stage(GROVE, 1, 1e9), out=tmp_path))
    sent = (tmp_path / "reports.jsonl").read_text().splitlines()
    assert {arrived for arrived, _ in node.arrivals} == set(map(key, sent))
    assert figures["reports"] == len(sent)


def test_a_world_with_every_effect_is_played_as_it_is_written(tmp_path):
    node, stage = Node(), draw_stage(replace(GROVE, num_arrays=20, effects=frozenset(EFFECTS)), 1, 1e9)
    asyncio.run(play_to([node.__call__], stage, out=tmp_path))
    sent = (tmp_path / "reports.jsonl").read_text().splitlines()
    assert {arrived for arrived, _ in node.arrivals} == set(map(key, sent))
    assert len(sent) > 1000


def test_no_report_leaves_before_it_is_due(tmp_path):
    radio = replace(GROVE.radio, late_share=0, repeated_share=0)
    stage = draw_stage(replace(GROVE, duration_s=6, radio=radio), 1, time.time() - 2)
    node = Node()
    asyncio.run(play_to([node.__call__], stage, out=tmp_path))
    due_s = {
        key(line): json.loads(line)["received"]
        for line in (tmp_path / "reports.jsonl").read_text().splitlines()
    }
    assert len(node.arrivals) >= len(due_s) > 100
    assert all(arrived_s > due_s[arrived] - 0.002 for arrived, arrived_s in node.arrivals)


def test_shards_share_out_the_arrays(tmp_path):
    nodes, stage = [Node(), Node()], draw_stage(GROVE, 1, 1e9)
    for number, node in enumerate(nodes):
        asyncio.run(play_to([node.__call__], stage, shard=(number, 2), out=tmp_path))
    shards = Counter(array for node in nodes for array in {array for (array, _), _ in node.arrivals})
    assert list(shards.values()) == [1] * GROVE.num_arrays
    sent = set(map(key, (tmp_path / "reports.jsonl").read_text().splitlines()))
    assert {arrived for node in nodes for arrived, _ in node.arrivals} == sent


def test_a_wrong_token_ends_the_run_with_its_cause():
    with pytest.raises(InputError, match="HTTP 401"):
        asyncio.run(play_to([Node(refusals=1000, status=401).__call__], draw_stage(GROVE, 1, 1e9)))


@pytest.mark.parametrize(("way", "most"), [("gateways", 1), ("forwarders", 4)])
def test_each_gateway_keeps_few_requests_open_and_sends_only_its_own_reports(tmp_path, way, most):
    async def node(request):
        reports = list(map(json.loads, (await request.read()).splitlines()))
        (gateway,) = {each["gateway"] for each in reports}
        requests[gateway] += 1
        most_open.append(max(requests.values()))
        await asyncio.sleep(0.01)
        requests[gateway] -= 1
        arrived.update((each["array"], each["seq"]) for each in reports)
        return web.json_response({"accepted": len(reports), "rejected": []})

    requests, most_open, arrived, homes = Counter(), [], set(), []
    stage = draw_stage(replace(GROVE, num_arrays=300, duration_s=20, gateways=True), 1, 1e9)
    for shard in range(2):
        asyncio.run(play_to([node], stage, way=way, shard=(shard, 2), out=tmp_path))
        homes += requests
        requests.clear()
    assert arrived == set(map(key, (tmp_path / "reports.jsonl").read_text().splitlines()))
    assert max(most_open) <= most and len(set(homes)) == len(homes) == 4


FRAMED = replace(GROVE, duration_s=10, gateways=True, framed=True)


def identities(reports):
    return sorted((each["array"], each["boot"], each["seq"], round(each["time"] * 4096)) for each in reports)


def written(folder):
    return [json.loads(line) for line in (folder / "reports.jsonl").read_text().splitlines()]


def test_a_webhook_sends_each_uplink_once_and_counts_those_that_were_not_taken(tmp_path):
    async def node(request):
        uplink = read_uplink("chirpstack", await request.read())
        (report,) = decode_frame(uplink.array, uplink.frame)
        arrived.append(msgspec.to_builtins(report))
        return web.Response(status=503 if len(arrived) % 10 == 0 else 200)

    arrived = []
    figures = asyncio.run(play_to([node], draw_stage(FRAMED, 1, 1e9), way="webhook", out=tmp_path))
    assert identities(arrived) == identities(written(tmp_path))
    assert (figures["reports"], figures["unacknowledged"]) == (len(arrived), len(arrived) // 10)


def test_a_node_stores_every_report_that_is_played_to_its_broker(broker, tmp_path):  # noqa: F811
    with ScriptedNode(tmp_path, brokers=[broker.settings("chirpstack")]) as node:
        until_connected(node)
        playback = Playback(urls=(f"mqtt://127.0.0.1:{broker.port}",), token="", way="mqtt", out=tmp_path)
        asyncio.run(play(draw_stage(FRAMED, 1, 1e9), playback))
        wanted = sorted(set(identities(written(tmp_path))))
        wait_for(lambda: identities(stored(node)) == wanted)
    broker.stop()
    with pytest.raises(InputError, match="the broker does not take"):
        asyncio.run(play(draw_stage(FRAMED, 1, 1e9), playback))
