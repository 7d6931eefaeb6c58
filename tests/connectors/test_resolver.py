"""A name server that falls silent stops no tool."""

import socket
import threading

from tests.support.connectors.alerts import site, until_placed
from tests.support.web.scripted import wait_for

__all__ = ["site"]


def test_tools_are_reached_at_their_last_addresses_with_one_look_up_each(site, monkeypatch):
    real, answering, unanswered = socket.getaddrinfo, threading.Event(), []

    def look_up(host, *others, **options):
        if host.endswith(".test") and not answering.is_set():
            unanswered.append(host)
            answering.wait()
        return real("127.0.0.1", *others, **options)

    answering.set()
    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    site.edit('host = "127.0.0.1"', 'host = "tak.test"')
    site.edit(site.first.url, site.first.url.replace("127.0.0.1", "hook.test"))
    with site.node() as node:
        until_placed(node)
        node.publish(node.line())
        wait_for(lambda: site.counts() == (1, 1, 1, 2))
        answering.clear()
        try:
            node.publish(*(node.line() for _ in range(12)))
            wait_for(lambda: site.counts() == (13, 13, 13, 26))
        finally:
            answering.set()
    assert unanswered.count("tak.test") == 1
