"""A name server or an address that falls silent stops no tool and no subscription."""

import contextlib
import socket
import threading

import pytest
from msgspec.structs import replace

from soundfix.cluster.files.settings import load_settings
from soundfix.connectors import cot, mqtt
from tests.support.connectors.alerts import site, until_placed
from tests.support.connectors.uplinks import broker, until_connected
from tests.support.web.scripted import Node, wait_for

__all__ = ["broker", "site"]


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


@pytest.mark.parametrize("drops_packets", [True, False])
def test_a_server_is_reached_although_its_first_address_is_silent(site, broker, monkeypatch, drops_packets):
    """Otherwise that address takes connections, and then says nothing."""
    real = socket.getaddrinfo

    def look_up(host, *others, **options):
        hosts = ["127.0.0.2", "127.0.0.1"] if host == "post.test" else [host]
        return [found for each in hosts for found in real(each, *others, **options)]

    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    if not drops_packets:
        monkeypatch.setattr(mqtt, "_CONNECT_S", 2.0)
        monkeypatch.setattr(cot, "TIMEOUT_S", 2.0)
    site.edit('host = "127.0.0.1"', 'host = "post.test"')
    with contextlib.ExitStack() as stack:
        for address in (("127.0.0.2", port) for port in (site.tak.port, broker.port)):
            stack.enter_context(socket.create_server(address, backlog=0 if drops_packets else 64))
            if drops_packets:  # A listener whose queue is full answers nothing.
                stack.enter_context(socket.create_connection(address))
        brokers = [replace(broker.settings("chirpstack"), host="post.test")]
        tools = load_settings(site.folder / "soundfix.toml").alerts
        with Node(site.folder, brokers=brokers, tools=tools) as node:
            until_placed(node)
            node.publish(node.line())
            until_connected(node)
            wait_for(lambda: len(site.tak.items) == 2)
