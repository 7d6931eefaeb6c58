"""A request that is sent again acts once, and a revoked token gets nothing more. Through HTTP."""

import asyncio
import http.client
import itertools
import json
import threading
import time
import uuid

import aiohttp
import pytest

from soundfix import client
from soundfix.formats.recordings import read_recording
from soundfix.formats.times import format_time
from soundfix.model.report import MAX_KINDS
from tests.support.web.api import report
from tests.support.web.marks_ties_and_kinds import command, store_as_an_earlier_release, tied, ties_file
from tests.support.web.senders import stored


def keyed(node, method, path, body=None, token="admin"):
    """Return a function that sends one and the same request."""
    headers = {"Idempotency-Key": str(uuid.uuid4())}
    text = json.dumps(body) if isinstance(body, dict) else body
    return lambda: node.ask(method, path, text, token=token, headers=headers)


def listed(node, what):
    return node.ask("GET", f"/v1/{what}").json[what]


@pytest.fixture
def first_answers_lost(monkeypatch):
    """The client's link drops after each change has been taken, the first time that it is sent."""
    request, sent = aiohttp.ClientSession._request, set()

    async def lossy(session, method, url, **options):
        response = await request(session, method, url, **options)
        if method != "GET" and (method, url) not in sent:
            sent.add((method, url))
            response.close()
            raise aiohttp.ServerDisconnectedError
        return response

    monkeypatch.setattr(aiohttp.ClientSession, "_request", lossy)
    monkeypatch.setitem(client.ClientOptions.__init__.__kwdefaults__, "give_up_s", 60.0)


def test_a_command_whose_answer_is_lost_acts_once_and_succeeds(node, first_answers_lost):
    node.ask("POST", "/v1/reports", report(1, array="oak"))
    secret = command(node, "token", "issue", "admin", "--label", "once").stdout.strip()
    tokens = node.ask("GET", "/v1/tokens", token=secret).json["tokens"]
    assert [each["label"] for each in tokens].count("once") == 1
    assert command(node, "token", "revoke", secret).exit_code == 0
    assert command(node, "withdraw", "--of-array", "oak", "--since", "0").exit_code == 0
    assert len(listed(node, "withdrawals")) == 1


def test_a_late_copy_does_not_undo_what_came_after_its_request(node):
    node.ask("POST", "/v1/reports", report(1, array="oak"))
    device = node.ask("POST", "/v1/tokens", json.dumps({"role": "device", "arrays": None})).json["id"]
    requests = [
        keyed(node, "PUT", "/v1/ties", ties_file("a1")),
        keyed(node, "PUT", "/v1/ties", ties_file("a1")),  # which changes nothing
        keyed(node, "PATCH", f"/v1/tokens/{device}", {"max_unplaced": 5}),
        keyed(node, "POST", "/v1/withdrawals", {"array": "oak", "since": 0}),
        keyed(node, "POST", "/v1/retired", {"arrays": ["oak"]}),
    ]
    answers = [send().json for send in requests]
    node.ask("PUT", "/v1/ties", ties_file("a2"))
    node.ask("PATCH", f"/v1/tokens/{device}", json.dumps({"max_unplaced": 7}))
    node.ask("DELETE", f"/v1/withdrawals/{answers[3]['id']}")
    for seq in range(2, 1000):
        node.ask("POST", "/v1/reports", report(seq, array="oak"))
        if not node.ask("GET", "/v1/retired").json["arrays"]:
            break
    again = [send().json for send in requests]
    assert again[0] == answers[0]
    assert tied(node) == ["a2"]
    assert [each["max_unplaced"] for each in listed(node, "tokens") if each["id"] == device] == [7]
    assert [each["cancelled"] for each in listed(node, "withdrawals")] == [True]
    assert node.ask("GET", "/v1/retired").json["arrays"] == []


def test_the_same_withdrawal_is_made_once_until_it_is_cancelled(node):
    node.ask("POST", "/v1/reports", report(1, array="oak"))

    def withdraw():
        return node.ask("POST", "/v1/withdrawals", json.dumps({"array": "oak", "since": 0})).json["id"]

    first = withdraw()
    assert withdraw() == first
    node.ask("DELETE", f"/v1/withdrawals/{first}")
    assert first != withdraw() == withdraw()
    assert [each.get("cancelled") for each in listed(node, "withdrawals")] == [True, None]


def test_a_key_gives_its_secret_only_to_the_same_caller_and_never_revives_it(node):
    body, headers = json.dumps({"role": "admin"}), {"Idempotency-Key": str(uuid.uuid4())}
    issued = node.ask("POST", "/v1/tokens", body, headers=headers).json
    assert node.ask("POST", "/v1/tokens", body, headers=headers).json == issued
    assert node.ask("POST", "/v1/tokens", body, token=issued["token"], headers=headers).json != issued
    node.ask("DELETE", f"/v1/tokens/{issued['id']}")
    assert node.ask("POST", "/v1/tokens", body, headers=headers).status == 409
    assert node.ask("GET", "/v1/tokens", token=issued["token"]).status == 401
    assert node.ask("POST", "/v1/tokens", body, headers={"Idempotency-Key": "1"}).status == 400


def test_a_download_breaks_off_when_its_token_is_revoked(node, monkeypatch):
    issued, revoked = node.ask("POST", "/v1/tokens", json.dumps({"role": "admin"})).json, threading.Event()

    async def pieces(*_):
        yield b"before\n"
        await asyncio.to_thread(revoked.wait)
        yield b"after\n"

    monkeypatch.setattr(node.service, "reports", pieces)
    with node.open("GET", "/v1/reports", token=issued["token"]) as response:
        assert response.readline() == b"before\n"
        node.ask("DELETE", f"/v1/tokens/{issued['id']}")
        revoked.set()
        with pytest.raises((http.client.IncompleteRead, ConnectionError)):
            response.read()


def test_undo_takes_back_the_restoring_of_the_set_just_before(node):
    for names in (["a1"], ["a1", "a2"]):
        command(node, "ties", "-", input=ties_file(*names))
    assert "--undo" in command(node, "ties", "--restore", "1").output
    command(node, "ties", "--undo")
    assert tied(node) == ["a1", "a2"]


def test_withdrawals_from_the_year_1_to_the_year_9999_can_be_listed(node):
    node.ask("POST", "/v1/reports", report(1, array="oak"))
    old = {
        "id": "old",
        "array": "oak",
        "since": -7e10,
        "until": 2.6e11,
        "time": 0.0,
        "by": "",
        "first_report": 0,
    }
    store_as_an_earlier_release(node, "withdrawal/old", old)
    span = ["--since", "0001-01-01T00:00:00+05:00", "--until", "9999-12-31T23:59:59-05:00"]
    result = command(node, "withdraw", "--of-array", "oak", *span)
    assert (result.exit_code, result.stdout.count("no end")) == (0, 2)
    assert format_time(listed(node, "withdrawals")[1]["since"]).startswith("1697")


def test_a_flood_of_new_labels_does_not_turn_a_known_kind_into_other(node):
    now_s = time.time()
    node.ask("POST", "/v1/reports", report(1, kind="vehicle", time=now_s))
    kinds = [*(f"junk{number}" for number in range(MAX_KINDS)), "vehicle"]
    body = "\n".join(report(seq, kind=kind, time=now_s + seq) for seq, kind in enumerate(kinds, 2))
    assert node.ask("POST", "/v1/reports", body).json["rejected"] == []
    assert [each["kind"] for each in stored(node)][-2:] == ["other", "vehicle"]


def test_withdrawn_reports_neither_revive_a_retired_array_nor_reach_a_replay(node):
    node.ask("POST", "/v1/reports", report(1, array="oak") + "\n" + report(1, array="elm"))
    withdrawal = node.ask("POST", "/v1/withdrawals", json.dumps({"array": "oak", "since": 0})).json
    node.ask("POST", "/v1/retired", json.dumps({"arrays": ["oak", "elm"]}))
    seqs = itertools.count(2)
    while "elm" in node.ask("GET", "/v1/retired").json["arrays"]:
        for array in ("elm", "oak"):
            node.ask("POST", "/v1/reports", report(next(seqs), array=array))
    assert node.ask("GET", "/v1/retired").json["arrays"] == ["oak"]
    recording = read_recording(node.ask("GET", "/v1/reports").body.splitlines())
    assert recording.roster.arrays.names == ["elm"] and len(recording.rejected) == len(recording.reports)
    node.ask("DELETE", f"/v1/withdrawals/{withdrawal['id']}")
    assert node.ask("GET", "/v1/retired").json["arrays"] == []
