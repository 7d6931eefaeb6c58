"""A real node's messages through gateways that are slow, hang or refuse."""

import asyncio
import contextlib
import io
import socket
import socketserver
import threading
import time

import pytest
import requests

from soundfix.connectors import cot, courier, floods, messages
from soundfix.connectors.alert import Memo, Undelivered
from soundfix.connectors.locale import Locale
from tests.support.connectors.alerts import site, until_corrected, until_placed, until_served
from tests.support.connectors.tools import Server
from tests.support.connectors.tools_end_right import alert_of
from tests.support.connectors.waking_the_right_ranger import ask_for, phone
from tests.support.web.maps import Axes, adopt, beat, shot
from tests.support.web.scripted import Author, wait_for

__all__ = ["phone", "site"]


def test_a_gateway_that_answers_after_five_seconds_rings_once(site, phone):
    answer = phone.answer
    # The delay itself is what is tested. Apprise gives up after 4 s unless it is told otherwise.
    phone.answer = lambda *request: (answer(*request), time.sleep(5))[0]
    with site.node() as node:
        until_placed(node)
        node.publish(node.line())
        until_served(node)
    assert len(phone.messages) == 1


def test_calls_that_hang_hold_up_no_new_gunshot(site, phone, monkeypatch):
    monkeypatch.setattr(messages, "_ANSWER_S", 600)
    monkeypatch.setattr(courier, "_ROUND_S", 600)
    real_answer, hung, released = phone.answer, [], threading.Event()

    def answer(request, body):
        if b"Chainsaw" in body:
            hung.append(body)
            released.wait()
        return real_answer(request, body)

    phone.answer = answer
    with site.node() as node:
        try:
            until_placed(node)
            node.publish(*(node.line(kind="chainsaw") for _ in range(8)))
            wait_for(lambda: len(hung) == 2)
            node.publish(node.line())
            wait_for(lambda: phone.titles == ["Gunshot, within 21 m"])
        finally:
            released.set()
        until_served(node)
    assert len(phone.messages) == 9


def test_a_retraction_quotes_the_time_kind_and_place_that_were_sent(site, phone):
    with site.node() as node:
        until_placed(node)
        (first,) = node.publish(node.line(time=1.8e9))
        until_served(node)
        (second,) = node.publish(node.line(502, time=1.8e9 + 12, incident=first.incident))
        until_served(node)
        node.publish(*(node.line(revises=each, status="retracted") for each in (first, second)))
        until_served(node)
    when, where, link = phone.messages[0]["message"].replace(", in Río Sur", "").splitlines()
    assert phone.titles[1:] == ["RETRACTED: Gunshot"]
    assert (
        phone.messages[1]["message"]
        == f"The alert for {when} at {where} was false, or is part of another.\n{link}"
    )


@pytest.mark.parametrize(
    ("fault", "is_refusal"), [("closed", True), (429, True), (503, True), (504, False), ("silent", False)]
)
def test_a_refusal_is_told_from_a_message_that_may_have_arrived(phone, request, fault, is_refusal):
    url = phone.apprise_url
    if fault == "closed":
        request.addfinalizer((unheard := socket.socket()).close)
        unheard.bind(("127.0.0.1", 0))
        url = f"json://127.0.0.1:{unheard.getsockname()[1]}"
    elif fault == "silent":
        phone.answering.clear()
        url += "?rto=0.2"
    else:
        phone.status = fault
    with pytest.raises(Undelivered) as failure:
        asyncio.run(messages.AppriseTool(url, Locale()).send(alert_of("opened", Author().line()), Memo()))
    assert failure.value.refused == is_refusal


@pytest.mark.parametrize("is_retracted", [False, True])
def test_the_message_about_a_flood_is_ended_in_tools_that_go_on_showing_it(site, monkeypatch, is_retracted):
    monkeypatch.setattr(floods, "_GATHER_S", 0)
    monkeypatch.setattr(courier, "SHOWN_S", 3600 * is_retracted)
    monkeypatch.setattr(courier, "_FLOOD_END_LOOK_S", 0)
    for name in ("first", "er", "tak"):
        site.edit(f'name = "{name}",', f'name = "{name}", limit = 1,')
    with site.node() as node:
        until_placed(node)
        node.publish(node.line(kind="chainsaw"))
        until_served(node)
        (folded,) = node.publish(node.line(kind="chainsaw"))
        if is_retracted:
            wait_for(lambda: site.counts() == (2, 2, 2, 4))
            node.publish(node.line(revises=folded, status="retracted"))
        wait_for(lambda: site.first.news[1:] == [("notice.began", "flood"), ("notice.ended", "flood")])
        wait_for(lambda: [event["state"] for event in site.ranger.all] == ["new", "resolved"])
        wait_for(lambda: len(site.tak.replayed) == 4 and len(site.tak.items) == 2)


@pytest.mark.parametrize("key", ["max_ellipse_m = 0.5", 'sections = ["North"]', 'hours = "{}:00-{}:00"'])
def test_new_ties_open_no_old_incident_that_narrower_filters_declined(site, phone, key):
    hour = time.gmtime().tm_hour
    ask_for(site, key := key.format((hour + 8) % 24, (hour + 12) % 24))
    with site.node() as node:
        until_placed(node)
        beat(node)
        adopt(node, wrong := Axes("f1", shift_m=800))
        node.publish(shot(node, wrong))
        until_served(node)
        epoch = node.epoch
    site.edit(f", {key}", "")
    with site.node() as node:
        node.epoch = epoch
        adopt(node, Axes("f2"))
        until_corrected(node)
    assert (phone.messages, site.first.news[-1][0]) == ([], "incident.updated")


def failure_of(url):
    with pytest.raises(Undelivered) as failure:
        asyncio.run(messages.AppriseTool(url, Locale()).send(alert_of("opened", Author().line()), Memo()))
    return failure.value


def test_a_gateway_is_left_alone_for_as_long_as_it_asks(phone):
    phone.status, phone.retry_after = 429, "90"
    assert failure_of(phone.apprise_url).wait_s == 90


@pytest.mark.parametrize(("status", "is_refusal"), [(400, True), (429, True), (500, False)])
def test_twilio_s_own_codes_hide_no_refusal(monkeypatch, status, is_refusal):
    def answer(_, request, **options):
        response = requests.Response()
        response.status_code, response.request, response.url = status, request, request.url
        response.raw = io.BytesIO(b'{"code": 21610, "message": "Attempt to send to unsubscribed recipient"}')
        return response

    monkeypatch.setattr(requests.adapters.HTTPAdapter, "send", answer)
    url = f"twilio://AC{'a' * 32}:{'b' * 32}@15005550006/15005550009"
    assert failure_of(url).refused == is_refusal


@pytest.mark.parametrize(
    ("command", "answer", "is_refusal"),
    [
        (b"MAIL", b"451 try later\r\n", True),
        (b"RCPT", b"550 no such user\r\n", True),
        (b"DATA", b"554 spam\r\n", True),
        (b"DATA", b"", False),
    ],
)
def test_a_mail_server_s_no_is_a_refusal(command, answer, is_refusal):
    class Handler(socketserver.StreamRequestHandler):
        def handle(self):
            self.wfile.write(b"220 ready\r\n")
            for line in self.rfile:
                if line.upper().startswith(b"DATA"):
                    self.wfile.write(b"354 go on\r\n")
                    b"".join(iter(self.rfile.readline, b".\r\n"))
                if not (said := answer if line.upper().startswith(command) else b"250 done\r\n"):
                    return
                self.wfile.write(said)

    with contextlib.closing(Server(socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler))) as server:
        url = f"mailto://127.0.0.1:{server.port}?from=site@example.org&to=ada@example.org"
        assert failure_of(url).refused == is_refusal


@pytest.mark.parametrize(
    ("stream", "is_answer"),
    [
        (b'<event version="2.0" uid="takPong" type="t-x-c-t-r" how="h-g-i-g-o">', True),
        (b"<event\ntype='t-x-c-t' uid='ours-ping'>", True),
        (b'<event uid="ANDROID-1-ping" type="t-x-c-t">', False),
        (b'<event uid="soundfix" type="t-x-c-t-r">', False),
        (b'<event uid="chat" type="b-t-f"><detail><remarks>type="t-x-c-t-r"</remarks>', False),
    ],
)
def test_only_the_answer_to_its_own_ping_shows_that_a_tak_server_has_read_an_alert(stream, is_answer):
    assert cot._has_pong(stream, "ours-ping") == is_answer
