"""A token stops at its time, with a warning beforehand, and an admin can renew it."""

import json

import pytest
from playwright.sync_api import expect

from tests.support.web.api import report
from tests.support.web.arrays import run
from tests.support.web.map_page import browser, visit  # noqa: F401
from tests.support.web.map_page import pytestmark as needs_browser

# ruff: noqa: F811

DAY_S = 86_400


@pytest.fixture
def pass_days(node, monkeypatch):
    def advance(days):
        now_s = node.service._presence.now_s
        monkeypatch.setattr(node.service._presence, "now_s", lambda: now_s() + days * DAY_S)

    return advance


def issue(node, role, expires, **more):
    return node.ask("POST", "/v1/tokens", json.dumps({"role": role, "expires": expires} | more))


def warnings(node):
    problems = node.ask("GET", "/v1/problems").json["problems"]
    return [each["title"] for each in problems if each["key"].startswith("expir")]


def test_a_device_s_token_is_warned_of_then_refused_and_can_be_renewed(node, pass_days):
    token = issue(node, "device", "90d", arrays=["a1"]).json

    def send(seq):
        return node.ask("POST", "/v1/reports", report(seq), token=token["token"])

    assert (send(1).status, warnings(node)) == (200, [])
    pass_days(77)
    assert send(2).status == 200 and f"device token {token['id']} expires at" in warnings(node)[0]
    pass_days(13)
    assert (send(3).status, "expired" in send(3).json["error"]) == (401, True)
    assert "expired at" in warnings(node)[0]
    assert run(node, "token", "limit", token["id"], "--expires", "never").exit_code == 0
    assert (send(3).json["accepted"], warnings(node)) == (1, [])


def test_many_tokens_that_expire_together_are_one_problem(node, pass_days):
    for number in range(30):
        issue(node, "device", "90d", arrays=[f"a{number}"])
    pass_days(77)
    assert [each.partition(",")[0] for each in warnings(node)] == ["30 tokens are expiring"]
    pass_days(14)
    assert [each.partition(",")[0] for each in warnings(node)] == ["30 tokens are expired"]


def test_a_viewer_s_feed_ends_when_its_token_expires_and_that_is_no_problem(node, pass_days):
    secret = run(node, "token", "issue", "viewer", "--expires", "12h").stdout.strip()
    feed = node.follow(token=secret)
    assert warnings(node) == []
    pass_days(0.5)
    while feed.event() is not None:
        pass
    assert (node.ask("GET", "/v1/events", token=secret).status, warnings(node)) == (401, [])


def test_the_list_says_when(node):
    issue(node, "viewer", "2099-06-30T18:00+02:00")
    rows = run(node, "token", "list").stdout.splitlines()
    assert "never" in rows[1] and "2099-06-30T16:00:00" in rows[-1]


def test_some_admin_token_always_lasts(node):
    (first,) = (
        each["id"] for each in node.ask("GET", "/v1/tokens").json["tokens"] if each["role"] == "admin"
    )
    passing = issue(node, "admin", "1d").json
    assert node.ask("PATCH", f"/v1/tokens/{first}", '{"expires":"1d"}').status == 400
    assert node.ask("DELETE", f"/v1/tokens/{first}", token=passing["token"]).status == 400
    assert node.ask("DELETE", f"/v1/tokens/{passing['id']}").status == 204


@pytest.mark.parametrize(
    "expires", [90, "0d", "2020-01-01T00:00Z", "soon", "2099-01-01T00:00", "9999999d", True]
)
def test_a_bad_time_is_refused(shared_node, expires):
    answer = issue(shared_node, "viewer", expires)
    assert (answer.status, "expires" in answer.json["error"]) == (400, True)


@needs_browser
def test_the_page_warns_its_ranger(node, visit):
    page = visit(node.url, f"token={issue(node, 'viewer', '2d').json['token']}")
    expect(page.locator("#expiry")).to_contain_text("Your token expires in")
