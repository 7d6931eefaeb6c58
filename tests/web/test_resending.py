"""How much a client sends again, and to whom, against servers that answer, refuse or stay silent."""

import asyncio
import contextlib
import itertools
import time
from collections import Counter

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from soundfix import client, forwarder
from soundfix.client import Client, ClientOptions
from soundfix.forwarder import Forwarder
from soundfix.web.calls import LAGGING_HEADERS
from tests.support.web.scripted import DEADLINE_S

HASTY = ClientOptions(patience_s=0.01, give_up_s=DEADLINE_S)


class Server:
    def __init__(self):
        self.requests, self.statuses, self.answering = [], itertools.repeat(200), asyncio.Event()
        self.answering.set()
        self.headers, self.num_probes = {"Retry-After": "1"}, 0

    async def answer(self, request):
        if request.method == "POST":
            self.requests.append(((await request.read()).split(), request.headers.get("Priority")))
        self.num_probes += request.path == "/readyz"
        await self.answering.wait()
        return web.json_response({"rejected": []}, status=next(self.statuses), headers=self.headers)


def with_servers(count, test):
    async def main():
        servers, urls = [Server() for _ in range(count)], []
        async with asyncio.timeout(DEADLINE_S), contextlib.AsyncExitStack() as stack:
            for server in servers:
                (app := web.Application()).router.add_route("*", "/{path:.*}", server.answer)
                urls.append(str((await stack.enter_async_context(TestServer(app))).make_url("")))
            await test(urls, *servers)

    asyncio.run(main())


async def until(condition):
    while not condition():
        await asyncio.sleep(0.005)


def test_a_stalled_site_is_sent_only_a_few_hedges(monkeypatch):
    async def test(urls, *servers):
        for server in servers:
            server.answering.clear()
        async with Client(urls, "device", HASTY) as gateway:
            calls = asyncio.gather(*(gateway.post(b"%d" % number) for number in range(20)))
            await until(lambda: len(denied) > 100)
            servers[0].answering.set()
            await calls
        assert 20 < sum(len(server.requests) for server in servers) <= 24

    denied, may_hedge = [], Client._may_hedge
    monkeypatch.setattr(Client, "_may_hedge", lambda *given: may_hedge(*given) or denied.append(1))
    monkeypatch.setattr(client, "_HEDGES_PER_S", 2**-10)
    with_servers(5, test)


def test_the_clients_of_a_lost_node_spread_over_the_others_and_come_back(monkeypatch):
    async def test(urls, lost, *others):
        lost.statuses = itertools.repeat(503)
        async with contextlib.AsyncExitStack() as stack:
            options = ClientOptions(patience_s=DEADLINE_S, give_up_s=DEADLINE_S)
            gateways = [await stack.enter_async_context(Client(urls, "device", options)) for _ in range(120)]
            for gateway in gateways:
                await gateway.post(b"away")
            assert min(len(server.requests) for server in others) >= 10
            lost.statuses = itertools.repeat(200)
            await until(lambda: all(gateway._num_returns for gateway in gateways))
            for gateway in gateways:
                await gateway.post(b"back")
        assert Counter(body for (body,), _ in lost.requests)[b"back"] == 120

    monkeypatch.setattr(client, "_RETURN_S", 1.0)
    with_servers(4, test)


def test_a_gateway_that_always_has_a_request_open_comes_back(monkeypatch):
    async def test(urls, home, other):
        home.statuses = itertools.repeat(503)
        async with Client(urls, "device", ClientOptions(patience_s=DEADLINE_S)) as gateway:
            await gateway.post(b"away")
            other.answering.clear()
            posting = asyncio.create_task(gateway.post(b"open"))
            await until(lambda: len(other.requests) == 2)
            home.statuses = itertools.repeat(200)
            await until(lambda: gateway._num_returns)
            other.answering.set()
            await posting
            await gateway.post(b"back")
        assert home.requests[-1] == ([b"back"], None)

    monkeypatch.setattr(client, "_RETURN_S", 0.05)
    with_servers(2, test)


def test_a_gateway_stays_away_from_its_node_for_as_long_as_that_lags(monkeypatch):
    async def test(urls, home, other):
        home.headers = LAGGING_HEADERS
        async with Client(urls, "device", ClientOptions(patience_s=DEADLINE_S)) as gateway:
            await gateway.post(b"told")
            await until(lambda: home.num_probes > 2)
            await gateway.post(b"away")
            home.headers = {}
            await until(lambda: gateway._num_returns)
            await gateway.post(b"back")
        assert [body for (body,), _ in home.requests + other.requests] == [b"told", b"back", b"away"]

    monkeypatch.setattr(client, "_RETURN_S", 0.05)
    with_servers(2, test)


def test_a_gateway_whose_nodes_all_lag_does_not_keep_moving(monkeypatch):
    async def test(urls, home, other):
        home.headers = other.headers = LAGGING_HEADERS
        async with Client(urls, "device", ClientOptions(patience_s=DEADLINE_S)) as gateway:
            for _ in range(10):
                await gateway.post(b"report")
        assert (len(home.requests), len(other.requests)) == (9, 1)

    monkeypatch.setattr(client, "_RETURN_S", DEADLINE_S)
    with_servers(2, test)


def test_a_feed_whose_streams_keep_falling_silent_opens_ever_fewer(monkeypatch):
    async def stream(request):
        opened_s.append(time.monotonic())
        await (response := web.StreamResponse()).prepare(request)
        await response.write(b": cursor 1\n\n")
        await asyncio.Event().wait()

    async def test(urls, *_):
        async with Client(urls, "viewer", ClientOptions(silence_s=0.02)) as viewer:
            async for _ in viewer.follow_bytes():
                if len(opened_s) == 7:
                    break
        assert opened_s[-1] - opened_s[-2] >= 16 * 0.02

    opened_s = []
    monkeypatch.setattr(Server, "answer", staticmethod(stream))
    monkeypatch.setattr(client, "_SPREAD_S", 0.0)
    with_servers(2, test)


def test_a_busy_node_is_not_asked_again_before_its_time():
    async def test(urls, server):
        server.statuses, began_s = iter([429, 200]), time.monotonic()
        async with Client(urls, "device", HASTY) as gateway:
            await gateway.post(b"report")
        assert len(server.requests) == 2 and time.monotonic() - began_s >= 1

    with_servers(1, test)


def test_a_fresh_report_waits_for_neither_the_last_answer_nor_the_backlog(monkeypatch):
    async def test(urls, server):
        server.answering.clear()
        acknowledged = []
        async with Client(urls, "device", HASTY) as gateway, asyncio.TaskGroup() as tasks:
            queue = Forwarder(gateway, tasks, lambda keys, *_: acknowledged.extend(keys), print)
            for number in range(603):
                queue.put(b"%d\n" % number, number)
                await until(lambda number=number: len(server.requests) == min(number + 1, 3))
            clock.skew_s = DEADLINE_S
            queue.put(b"603\n", 603)
            server.answering.set()
        assert sorted(acknowledged) == list(range(604))
        live = [body for body, priority in server.requests if not priority]
        assert live == [[b"0"], [b"1"], [b"2"], [b"603"]]
        backlog = [int(each) for body, priority in server.requests if priority for each in body]
        assert backlog == list(range(3, 603))

    class Clock:
        skew_s, time = 0.0, staticmethod(time.time)

        def monotonic(self):
            return time.monotonic() + self.skew_s

    monkeypatch.setattr(forwarder, "time", clock := Clock())
    monkeypatch.setattr(forwarder, "_FRESH_S", DEADLINE_S / 2)
    with_servers(1, test)


def test_reports_that_no_node_took_join_the_backlog_and_are_delivered():
    async def test(urls, server):
        server.statuses, acknowledged = itertools.repeat(503), []

        def recover(_):
            server.statuses = itertools.repeat(200)

        async with (
            Client(urls, "device", ClientOptions(give_up_s=0.5)) as gateway,
            asyncio.TaskGroup() as tasks,
        ):
            Forwarder(gateway, tasks, lambda keys, *_: acknowledged.extend(keys), recover).put(b"shot\n", 1)
        assert acknowledged == [1] and server.requests[-1] == ([b"shot"], "u=7")

    with_servers(1, test)


def test_a_backlog_goes_in_requests_that_a_slow_link_can_carry(monkeypatch):
    async def carry(server, request):
        if len((await request.read()).split()) > 100:
            await asyncio.sleep(DEADLINE_S)
        return await answer(server, request)

    async def test(urls, _):
        acknowledged = []
        async with (
            Client(urls, "device", ClientOptions(give_up_s=0.5)) as gateway,
            asyncio.TaskGroup() as tasks,
        ):
            queue = Forwarder(gateway, tasks, lambda keys, *_: acknowledged.extend(keys), print)
            for number in range(600):
                queue.put(b"%d\n" % number, number)
        assert acknowledged == list(range(600))

    answer = Server.answer
    monkeypatch.setattr(Server, "answer", carry)
    with_servers(1, test)


@pytest.mark.parametrize("status", [301, 400, 401, 403, 404, 413])
def test_a_forwarder_keeps_its_queue_while_every_request_is_refused(status, monkeypatch):
    async def test(urls, server):
        server.statuses, receipts, stalls = itertools.repeat(status), {}, []
        async with Client(urls, "device", HASTY) as gateway, asyncio.TaskGroup() as tasks:
            queue = Forwarder(
                gateway, tasks, lambda keys, _, said: receipts.update({keys[0]: said}), stalls.append
            )
            queue.put(b"shot\n", 1)
            await until(lambda: len(stalls) >= 3)
            server.statuses = itertools.repeat(200)
        assert receipts == {1: {"rejected": []}} and str(status) in str(stalls[0])

    monkeypatch.setattr(forwarder, "_FIRST_RETRY_S", 0.01, raising=False)
    with_servers(1, test)


def test_a_forwarder_gives_up_only_the_report_that_spoils_a_request(monkeypatch):
    async def judge(server, request):
        is_spoiled = b"13" in (await request.read()).split()
        return (
            web.json_response({"error": "too large"}, status=413)
            if is_spoiled
            else await answer(server, request)
        )

    async def test(urls, server):
        receipts = []
        async with Client(urls, "device", HASTY) as gateway, asyncio.TaskGroup() as tasks:
            queue = Forwarder(gateway, tasks, lambda keys, _, said: receipts.append((keys, said)), print)
            for number in range(40):
                queue.put(b"%d\n" % number, number)
        assert [int(line) for body, _ in server.requests for line in body] == [*range(13), *range(14, 40)]
        assert [key for keys, _ in receipts for key in keys] == list(range(40))
        assert [keys for keys, said in receipts if "too large" in str(said)] == [[13]]

    answer = Server.answer
    monkeypatch.setattr(Server, "answer", judge)
    with_servers(1, test)


def test_a_full_backlog_drops_its_oldest_reports_and_names_them(monkeypatch):
    async def test(urls, _):
        acknowledged, stalls = [], []
        async with Client(urls, "device", HASTY) as gateway, asyncio.TaskGroup() as tasks:
            queue = Forwarder(gateway, tasks, lambda keys, *_: acknowledged.extend(keys), stalls.append)
            for number in range(3000):
                queue.put(b"%d\n" % number, number)
        dropped = [key for stall in stalls for key in stall.keys]
        assert dropped + sorted(acknowledged) == list(range(3000)) and 1400 < len(acknowledged) <= 1500

    monkeypatch.setattr(forwarder, "MOST_BACKLOG", 500)
    with_servers(1, test)
