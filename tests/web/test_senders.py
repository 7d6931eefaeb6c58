"""What a token may report, and what an admin can take back, through HTTP."""

import base64
import json
import math
import re
from pathlib import Path

import pytest
from click.testing import CliRunner
from prometheus_client.parser import text_string_to_metric_families

from soundfix.cli.main import main
from soundfix.cluster.files.settings import WebhookSettings
from soundfix.cluster.serving import census
from soundfix.model.report import MAX_ARRAYS
from soundfix.simulator.scenario import SCENARIOS
from tests.support.connectors.tools import KEY, Receiver
from tests.support.web.api import report
from tests.support.web.locating import NAMES, LocatingNode, calibration, heartbeats, spot
from tests.support.web.scripted import Node, wait_for
from tests.support.web.senders import bring, issue, stored


def unplaced(node, issued):
    return next(each for each in node.ask("GET", "/v1/tokens").json["tokens"] if each["id"] == issued["id"])[
        "unplaced"
    ]


def command(node, *arguments):
    result = CliRunner().invoke(main, [*arguments, "--url", node.url, "--token", "admin"])
    assert result.exit_code == 0, result.output
    return result.stdout


def withdraw(node, **wish):
    answer = node.ask("POST", "/v1/withdrawals", json.dumps(wish))
    assert answer.status == 200, answer.body
    wait_for(lambda: all(each["done"] for each in node.ask("GET", "/v1/withdrawals").json["withdrawals"]))
    return answer.json


def test_a_limited_token_speaks_only_for_its_arrays_until_an_admin_changes_them(node):
    secret = command(node, "token", "issue", "device", "--array", "oak", "--array", "elm").strip()
    issued = {"token": secret}
    assert bring(node, issued, ["oak", "ash", "elm"]) == {"ash": "this token may not report for that array"}
    command(node, "token", "limit", secret, "--array", "ash")
    assert bring(node, issued, ["oak", "ash"], seq=2).keys() == {"oak"}
    command(node, "token", "limit", secret, "--any-array")
    assert bring(node, issued, ["yew"]) == {}
    assert [each["array"] for each in stored(node)] == ["oak", "elm", "ash", "yew"]


def test_a_token_cannot_use_up_the_rate_of_an_array_that_is_not_its_own(node):
    rogue, owner = issue(node, arrays=["oak"]), issue(node)
    for _ in range(2):
        bring(node, rogue, ["elm"] * 10_000)
    assert bring(node, owner, ["elm"]) == {}


@pytest.mark.parametrize(
    "wish",
    [
        {"role": "viewer", "arrays": ["oak"]},
        {"role": "device", "arrays": []},
        {"role": "device", "arrays": "oak"},
    ],
)
def test_a_limit_that_would_not_do_what_it_seems_to_is_refused(shared_node, wish):
    answer = shared_node.ask("POST", "/v1/tokens", json.dumps(wish))
    assert (answer.status, "arrays" in answer.json["error"]) == (400, True)


def test_each_report_bears_the_token_that_first_brought_it_also_after_a_restart(tmp_path):
    with Node(tmp_path) as node:
        tokens = [issue(node) for _ in range(12)]
        for number, issued in enumerate(tokens):
            bring(node, issued, ["oak", f"a{number}"])
    with Node(tmp_path) as node:
        bring(node, tokens[3], ["elm"])
        wanted = {f"a{number}": each["id"] for number, each in enumerate(tokens)}
        wanted |= {"oak": tokens[0]["id"], "elm": tokens[3]["id"]}
        assert {each["array"]: each["token"] for each in stored(node)} == wanted


def test_by_default_a_token_brings_a_whole_park_at_once_but_cannot_fill_the_site(node):
    issued, refused = issue(node), {}
    for first in range(0, 30_000, 10_000):
        refused |= bring(node, issued, map(str, range(first, first + 10_000)))
        assert len(refused) == (5000 if first == 20_000 else 0)
    assert all("`max_unplaced`" in cause for cause in refused.values())
    assert len(node.service.roster.arrays) == 25_000
    assert bring(node, issued, ["0"], seq=2) == bring(node, issue(node), ["oak"]) == {}


def test_a_quota_holds_over_a_restart_and_is_freed_by_placing_retiring_or_raising(tmp_path, monkeypatch):
    monkeypatch.setattr("soundfix.store.reports.marks._MARKS_EVERY", 1)
    with Node(tmp_path) as node:
        issued = issue(node, max_unplaced=len(NAMES))
        assert bring(node, issued, [*NAMES, "x"]).keys() == {"x"}
    with Node(tmp_path) as node:
        assert bring(node, issued, ["x"]).keys() == {"x"}
        node.calibrate(calibration())
        assert unplaced(node, issued) == 0
        command(node, "token", "limit", issued["id"], "--max-unplaced", "1")
        assert bring(node, issued, [*NAMES, "x", "y"], seq=2).keys() == {"y"}
        command(node, "retire", "x")
        assert bring(node, issued, ["y", "z"]).keys() == {"z"}
        assert "1/2" in command(node, "token", "limit", issued["id"], "--max-unplaced", "2")
        assert bring(node, issued, ["z"]) == {}


def test_two_tokens_cannot_free_a_quota_by_handing_names_to_one_another(node):
    one, other = issue(node, max_unplaced=2), issue(node, max_unplaced=2)
    bring(node, one, "ab")
    bring(node, other, "cd")
    assert bring(node, other, "ab", seq=2).keys() == {"a", "b"}
    assert bring(node, one, "e").keys() == {"e"}


@pytest.mark.parametrize("ending", ["silence", "revocation"])
def test_names_that_came_to_nothing_leave_the_sites_limit_and_counts_but_keep_their_reports(
    node, monkeypatch, ending
):
    monkeypatch.setattr("soundfix.cluster.serving.quotas.MAX_ARRAYS", 3)
    monkeypatch.setattr(node.service._replica.ledger, "_max_arrays", 3)
    rogue, owner = issue(node), issue(node)
    bring(node, rogue, "abc")
    assert "its limit" in bring(node, owner, ["oak"])["oak"]
    if ending == "silence":
        now_s = node.service.now_s
        monkeypatch.setattr(node.service.census, "_clock", lambda: now_s() + census.LAPSE_S)
        assert unplaced(node, rogue) == 0
    else:
        node.ask("DELETE", f"/v1/tokens/{rogue['id']}")
    assert sum(node.ask("GET", "/v1/status").json["arrays"].values()) == 0
    assert bring(node, owner, ["oak", "elm", "a"]) == {}
    assert [each["array"] for each in stored(node)] == ["a", "b", "c", "oak", "elm"]


def test_a_region_is_healthy_again_once_its_removed_arrays_are_retired(tmp_path):
    def regions():
        return [(each["state"], each["arrays"]) for each in node.ask("GET", "/v1/regions").json["regions"]]

    with LocatingNode(tmp_path) as node:
        # Three heartbeats close together make them due again at once. The first could be a hello.
        for _ in range(2):
            node.send(heartbeats(NAMES[:14], 0.1))
        wait_for(lambda: regions() == [("degraded", 24)])
        refused = node.ask("POST", "/v1/retired", '{"arrays":["a00","a0l"]}')
        assert (refused.status, "'a0l'" in refused.json["error"]) == (400, True)
        command(node, "retire", *NAMES[:14])
        wait_for(lambda: regions() == [("healthy", 10)])
    with LocatingNode(tmp_path) as node:
        assert command(node, "retire").split() == NAMES[:14]
        assert node.ask("GET", "/v1/status").json["arrays"]["calibrated"] == 10
        node.send(heartbeats(NAMES[:4], 100.0))
        assert node.ask("GET", "/v1/retired").json["arrays"] == NAMES[4:14]
        wait_for(lambda: regions() == [("healthy", 14)])


def test_the_alert_on_arrays_out_of_use_counts_no_retired_one(tmp_path):
    rules = (Path(__file__).parents[2] / "deploy" / "alerts.yml").read_text()
    divisor = re.search(r"SoundfixArraysOutOfUse.*?/.*?(soundfix_\w+)", rules, re.DOTALL)[1]
    with LocatingNode(tmp_path) as node:
        command(node, "retire", *NAMES[:14])
        families = text_string_to_metric_families(node.ask("GET", "/metrics").body.decode())
    (family,) = (each for each in families if each.name == divisor)
    assert sum(sample.value for sample in family.samples) == 10


def test_a_forged_shot_is_retracted_in_the_feed_and_in_the_rangers_tools(tmp_path):
    tool = Receiver()
    (tmp_path / "key").write_text(f"whsec_{base64.b64encode(KEY).decode()}")
    hook = WebhookSettings(name="room", url=tool.url, secret_file=tmp_path / "key")
    with LocatingNode(tmp_path, tools=[hook]) as node:
        rogue = issue(node)
        node.fire(-300, rogue["token"])
        wait_for(lambda: len(node.events()) == 1)
        node.fire(300, rogue["token"], ago_s=1.0)
        wait_for(lambda: len(node.events()) == len(tool.by_id) == 2)
        earlier, forged = node.events()
        # The service's clock can be a millisecond from this process's, so its own stamps give the moment.
        since_s = sum(each["received"] for each in stored(node)[-9:-7]) / 2
        command(node, "withdraw", "--of-token", rogue["token"], "--since", str(since_s))
        wait_for(lambda: "done" in command(node, "withdraw"))
        assert [each["event"] for each in node.events()] == [earlier["event"]]
        assert node.ask("GET", f"/v1/events/{forged['event']}").json["status"] == "retracted"
        told = lambda: [json.dumps(each) for each in list(tool.by_id.values())]  # noqa: E731
        wait_for(lambda: any("retracted" in each and forged["incident"] in each for each in told()))
        # What it sends from now on is stored, and never published.
        cursor = node.service.cursor
        node.fire(100, rogue["token"])
        node.fire(-100, ago_s=1.0)
        wait_for(lambda: len(node.events()) == 2)
        lines = node.follow(f"after={cursor}").until(type("Line", (), {"cursor": node.service.cursor}))
        assert all(abs(line["x"] - spot(100)[0]) > 100 for line in lines)
        marked = [each.get("withdrawn", False) for each in stored(node) if each["kind"] == "gunshot"]
        assert marked == [False] * 8 + [True] * 16 + [False] * 8
    tool.close()


def test_an_event_that_stands_without_a_withdrawn_array_is_located_again_without_it(tmp_path):
    with LocatingNode(tmp_path) as node:
        nearest = node.fire(0)[0]["array"]
        wait_for(lambda: [each["heard_by"] for each in node.events()] == [8])
        (before,) = node.events()
        withdraw(node, array=nearest, since="2020-01-01T00:00Z", places="keep")
        (after,) = node.events()
    assert (after["event"], after["revision"]) == (before["event"], before["revision"] + 1)
    assert after["reports"] == [each for each in before["reports"] if each[0] != nearest]
    assert math.dist((after["x"], after["y"]), spot()) < after["ellipse"]["semi_major_m"]


def test_the_backfill_leaves_withdrawn_reports_out_until_the_withdrawal_is_cancelled(tmp_path, monkeypatch):
    monkeypatch.setattr("soundfix.site.backfill.backfill_queue._LULL_S", 0.0)
    with LocatingNode(tmp_path) as node:
        rogue = issue(node)
        node.send(heartbeats(time_s=1e3), rogue["token"])
        withdrawal = withdraw(node, token=rogue["id"], since=0)
    with LocatingNode(tmp_path) as node:
        # The true shot's backlog makes the backfill read the very moment of the forged one.
        node.fire(300, rogue["token"], ago_s=102)
        node.fire(-300, ago_s=100)
        wait_for(node.events)
        assert [round(each["x"] - spot()[0], -2) for each in node.events()] == [-300]
        assert "cancelled" in command(node, "withdraw", "--cancel", withdrawal["id"])
        wait_for(lambda: [round(each["x"] - spot()[0], -2) for each in node.events()] == [300, -300])


@pytest.mark.parametrize(
    ("wish", "cause"),
    [
        ({"since": 0}, "either"),
        ({"array": "a1", "token": "0", "since": 0}, "either"),
        ({"array": "a1"}, "since"),
        ({"array": "al", "since": 0}, "no array"),
        ({"token": "0123456789ab", "since": 0}, "no stored report"),
        ({"array": "a1", "since": "2027-01-05T10:00"}, "time zone"),
        ({"array": "a1", "since": 8e9}, "future"),
        ({"array": "a1", "since": 2, "until": 1}, "before"),
    ],
)
def test_a_withdrawal_that_would_take_back_nothing_is_refused_with_the_cause(node, wish, cause):
    node.ask("POST", "/v1/reports", report())
    answer = node.ask("POST", "/v1/withdrawals", json.dumps(wish))
    assert (answer.status, cause in answer.json["error"]) == (400, True)


def test_a_device_token_speaks_for_any_array_only_if_the_admin_says_so(node):
    answer = node.ask("POST", "/v1/tokens", json.dumps({"role": "device"}))
    assert answer.status == 400 and "null for any" in answer.json["error"]
    unsaid = CliRunner().invoke(main, ["token", "issue", "device", "--url", node.url, "--token", "admin"])
    assert unsaid.exit_code == 2 and "--any-array" in unsaid.output
    secret = command(node, "token", "issue", "device", "--any-array").strip()
    assert bring(node, {"token": secret}, ["oak", "elm"]) == {}


def test_a_withdrawal_that_places_rest_on_waits_for_the_admin_to_keep_or_forget_them(tmp_path):
    with LocatingNode(tmp_path) as node:
        nearest = node.fire(0)[0]["array"]
        answer = node.ask("POST", "/v1/withdrawals", json.dumps({"array": nearest, "since": 0}))
        assert answer.status == 400 and f"places of 1 arrays, such as {nearest}" in answer.json["error"]
        assert node.ask("GET", "/v1/withdrawals").json["withdrawals"] == []
        kept = withdraw(node, array=nearest, since=0, places="keep")
        assert [each.forgets for each in node.service.census.withdrawals] == [""]
        command(node, "withdraw", "--of-array", nearest, "--since", "0", "--places", "forget")
        assert [each.forgets for each in node.service.census.withdrawals] == [kept["id"]]


def test_a_new_sites_first_device_token_has_room_for_the_reserve_to_start_cold(node):
    (first,) = (each for each in node.ask("GET", "/v1/tokens").json["tokens"] if each["role"] == "device")
    assert SCENARIOS["reserve"].num_arrays < first["max_unplaced"] < MAX_ARRAYS


@pytest.mark.parametrize("limit", [("--expires", "365d"), ("--max-unplaced", "9")])
def test_only_a_choice_of_arrays_ends_the_warning_about_the_first_device_token(node, limit):
    def is_warned():
        return any("any array" in each for each in node.ask("GET", "/v1/problems").json.get("advice", ()))

    tokens = node.ask("GET", "/v1/tokens").json["tokens"]
    (first,) = [each["id"] for each in tokens if each["label"] == "first device token"]
    command(node, "token", "limit", first, *limit)
    assert is_warned()
    command(node, "token", "limit", first, "--any-array")
    command(node, "token", "limit", first, *limit)
    assert not is_warned()
