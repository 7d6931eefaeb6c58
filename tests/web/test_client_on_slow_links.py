"""The client's sending, where a body takes longer than a call may."""

import asyncio
import json

from aiohttp import web
from aiohttp.test_utils import TestServer

from soundfix import client
from soundfix.client import Client, ClientOptions
from tests.support.web.client import heartbeats
from tests.support.web.scripted import DEADLINE_S


def send_through(delay_s, reports):
    """Return the rejections, and the `seq` of each report acknowledged. Every 100th is refused."""
    stored = set()

    async def post(request):
        seqs = [json.loads(line)["seq"] for line in (await request.read()).splitlines()]
        await asyncio.sleep(delay_s(len(seqs)))
        stored.update(seqs)
        rejected = [{"line": line, "error": "no"} for line, seq in enumerate(seqs, 1) if seq % 100 == 0]
        return web.json_response({"accepted": len(seqs) - len(rejected), "rejected": rejected})

    async def main():
        app = web.Application()
        app.router.add_post("/v1/reports", post)
        async with (
            asyncio.timeout(DEADLINE_S),
            TestServer(app) as server,
            Client([str(server.make_url(""))], "device", ClientOptions(give_up_s=0.2)) as gateway,
        ):
            return await gateway.send(reports)

    return asyncio.run(main()), stored


def test_a_body_is_given_the_time_that_a_thin_link_needs(caplog):
    _, stored = send_through(lambda _: 0.5, heartbeats(2000))
    assert (len(stored), caplog.text) == (2000, "")


def test_batches_shrink_until_the_link_carries_them_and_the_stall_is_told(monkeypatch, caplog):
    monkeypatch.setattr(client, "_SLOWEST_BYTES_PER_S", 1e6)
    rejected, stored = send_through(lambda count: 3600 * (count > 400), heartbeats(1200))
    assert stored == set(range(1200))
    assert [each.line for each in rejected] == list(range(1, 1200, 100))
    assert "will be sent again" in caplog.text
