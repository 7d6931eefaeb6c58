"""The page's alarm, and reloads with no network."""

import contextlib

import pytest
from playwright.sync_api import expect

from soundfix.cluster.files.tls import server_context
from tests.support.connectors.certificates import issue
from tests.support.web.map_page_patrol import COUNT_TONES
from tests.support.web.scripted import Node, Relay, wait_for


@pytest.fixture
def secure(tmp_path):
    """A node on HTTPS, and a way to it that can be cut."""
    issue(tmp_path, "ca")
    issue(tmp_path, "https", "127.0.0.1")
    tls = server_context(tmp_path / "https.pem", tmp_path / "https.key")
    with Node(tmp_path, tls=tls) as node, contextlib.closing(Relay(node, "https")) as relay:
        yield node, relay


def arm(page):
    page.evaluate(COUNT_TONES)
    page.tap("#fit")
    expect(page.locator("#alarm")).to_have_text("Alarm on")


def live(page):
    expect(page.locator("#link")).to_have_text("Live")
    return page


def rung(page, times=1):
    wait_for(lambda: page.evaluate("tones") == times)


def reload_with_no_network(page, relay):
    wait_for(lambda: page.evaluate("caches.match('static/main.js').then(Boolean)"))
    relay.flowing.clear()
    page.reload()
    expect(page.locator("#lost")).to_contain_text("What you see is")
