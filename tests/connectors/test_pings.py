"""A monitor is called while the site takes reports, and only then."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.files.settings import SiteSettings
from soundfix.connectors import pings
from soundfix.connectors.node_checks import PREFIX, Findings
from tests.support.connectors.tools import HttpServer
from tests.support.web.scripted import Node, wait_for


class Monitor(HttpServer):
    body = b"OK"

    def answer(self, request, body):
        self.last = request.command, request.path
        return 200, self.body


def test_a_node_keeps_calling_and_a_monitor_that_refuses_is_a_problem(tmp_path, monkeypatch):
    def problems():
        return node.ask("GET", "/v1/problems").body

    monkeypatch.setattr(pings, "_PING_EVERY_S", 0.05)
    monkeypatch.setattr(pings, "_RETRY_S", 0.05)
    path = "/api/push/hush?status=up&msg=OK&ping="
    with (
        contextlib.closing(Monitor()) as monitor,
        Node(tmp_path, site=SiteSettings(ping_url=monitor.url + path)) as node,
    ):
        wait_for(lambda: monitor.num_requests >= 3)
        assert monitor.last == ("GET", path)
        monitor.status = 404
        wait_for(lambda: b"it answered 404" in problems())
        assert b"hush" not in problems()
        monitor.status, monitor.body = None, b"OK (not found)"
        wait_for(lambda: b"it knows no such check" in problems())
        monitor.body = b"OK (rate limited)"
        wait_for(lambda: b"ping_url" not in problems())


@pytest.mark.parametrize(
    ("fault", "is_called"),
    [
        (None, True),
        ("one deaf", True),
        ("all deaf", False),
        ("no majority", False),
        ("not ready", False),
        ("trial", False),
    ],
)
def test_a_site_that_cannot_take_reports_calls_nobody(monkeypatch, fault, is_called):
    deaf = {"one deaf": ["n1"], "all deaf": ["n1", "n2"]}.get(fault, [])
    findings = {
        PREFIX + name: msgspec.msgpack.encode(
            Findings(0.0, problems={"broker/forest": ""} if name in deaf else {})
        )
        for name in ("n1", "n2", "n3")
    }
    service = SimpleNamespace(
        name="n1",
        ready=fault != "not ready",
        confirm_lead=AsyncMock(side_effect=Unavailable if fault == "no majority" else None),
        has_setting=lambda _: fault == "trial",
        known_values=lambda prefix: findings if prefix == PREFIX else {},
        health=lambda: [SimpleNamespace(name=name, alive=name != "n3") for name in ("n1", "n2", "n3")],
    )
    monkeypatch.setattr(pings.asyncio, "sleep", AsyncMock(side_effect=EOFError))  # It ends the first turn.
    with contextlib.closing(Monitor()) as monitor, pytest.raises(EOFError):
        asyncio.run(pings.Pinger(service, monitor.url).run())
    assert monitor.num_requests == is_called
