import asyncio
import contextlib
import itertools
import json
import pickle
import socket
from collections import Counter

import pytest
from click.testing import CliRunner

from soundfix import client as client_module
from soundfix.cli.main import main
from soundfix.client import Client, ClientOptions, Lost, Refused, Unreachable
from soundfix.cluster.errors import Unavailable
from soundfix.model.location import Location
from soundfix.model.report import Report
from soundfix.store.ledger.settings import hash_token, new_token
from soundfix.web.feed import HUB
from tests.support.web.client import heartbeats
from tests.support.web.scripted import DEADLINE_S, ROLES, region, wait_for

PATIENT = ClientOptions(give_up_s=DEADLINE_S)


def run(urls, token, body, options=PATIENT):
    async def main():
        async with asyncio.timeout(DEADLINE_S), Client(urls, token, options) as client:
            return await body(client)

    return asyncio.run(main())


@pytest.fixture
def dead_url():
    with socket.socket() as held:
        held.bind(("127.0.0.1", 0))
        yield f"http://127.0.0.1:{held.getsockname()[1]}"


def test_reports_pass_a_dead_and_a_paused_node_and_count_once(node, relay, dead_url):
    relay.flowing.clear()
    reports = [*heartbeats(2100), Report(array="", boot=1, seq=1, time=0, kind="heartbeat")]
    rejected = run([dead_url, relay.url, node.url], "device", lambda client: client.send(reports))
    assert [each.line for each in rejected] == [2101]
    relay.flowing.set()
    assert len(node.ask("GET", "/v1/reports").body.splitlines()) == 2100


def test_reports_are_sent_again_until_acknowledged(node, monkeypatch):
    refusals, submit = [Unavailable("no majority")] * 5, node.service.submit_soon

    def flaky(reports, sender, _):
        if refusals:
            raise refusals.pop()
        return submit(reports, sender)

    monkeypatch.setattr(node.service, "submit_soon", flaky)
    assert (
        run([node.url], "device", lambda client: client.send(heartbeats(3)), ClientOptions(give_up_s=0.25))
        == []
    )
    assert len(node.ask("GET", "/v1/reports").body.splitlines()) == 3


@pytest.mark.parametrize("fault", ["pause", "kill"])
@pytest.mark.parametrize("heard_before", [0, 5])
def test_the_feed_goes_on_from_another_node_with_no_gap_or_repeat(node, relay, fault, heard_before):
    node.publish(node.line(), regions=[region()])
    lines = [node.line() for _ in range(10)]

    async def listen(client):
        feed, heard = client.follow(), []
        await anext(feed)
        node.decide(lines[:heard_before])
        while len(heard) < len(lines):
            if len(heard) == heard_before and fault_to_come:
                fault_to_come.pop()()
                node.decide(lines[heard_before:])
            if isinstance(news := await anext(feed), Location):
                heard.append(news)
        await feed.aclose()
        return heard

    fault_to_come = [relay.flowing.clear if fault == "pause" else relay.close]
    assert run([relay.url, node.url], "viewer", listen) == lines


def test_a_node_that_lags_says_so_to_plain_senders_and_in_other_answers(node):
    def headers():
        asked = [node.ask("POST", "/v1/reports", b"\n"), node.ask("GET", "/readyz")]
        return [(each.status, each.headers.get("Soundfix-Lagging")) for each in asked]

    assert headers() == [(200, None)] * 2
    node.lag()
    assert headers() == [(200, "true")] * 2


def test_the_feed_leaves_a_node_that_lags_with_no_gap_or_repeat(node, relay):
    lines = [node.line() for _ in range(4)]

    async def listen(client):
        node.decide(lines[:2])
        async with contextlib.aclosing(client.follow("0")) as feed:
            heard = [await anext(feed), await anext(feed)]
            node.lag()
            third = asyncio.create_task(anext(feed))
            while not client._left_s:
                await asyncio.sleep(0.01)
            node.decide(lines[2:])
            return [*heard, await third, await anext(feed)], next(iter(client._left_s))

    options = ClientOptions(give_up_s=DEADLINE_S, patience_s=DEADLINE_S, silence_s=DEADLINE_S)
    assert run([relay.url, node.url], "viewer", listen, options) == (lines, relay.url)


def test_a_node_that_lags_sends_its_feeds_away_a_few_at_a_time(node):
    listeners = [node.follow(f"bbox={each},0,10,10") for each in range(7)] + [node.follow()]
    streams = node.app[HUB].streams
    wait_for(lambda: len(node.app[HUB]._live) == len(listeners))
    node.lag()
    wait_for(lambda: all(each.told_of_lag_s > 0 for each in streams))
    told_s = Counter(each.told_of_lag_s for each in streams)
    assert set(told_s.values()) == {2}
    assert [each.told_of_lag_s for each in streams if not each.wanted.box] == [min(told_s)]


def test_the_feed_says_when_it_is_lost(dead_url):
    lost = run([dead_url], "viewer", lambda client: anext(client.follow()), ClientOptions(give_up_s=0.2))
    assert isinstance(lost, Lost)
    assert dead_url in lost.cause


def test_a_wrong_request_is_not_tried_again(shared_node):
    with pytest.raises(Refused, match="another site"):
        run([shared_node.url], "viewer", lambda client: anext(client.follow("7")))


def test_a_call_that_no_node_answers_gives_each_cause(relay, dead_url):
    relay.flowing.clear()
    with pytest.raises(Unreachable, match=f"{dead_url}: Cannot connect.*{relay.url}: no answer"):
        run([dead_url, relay.url], "viewer", lambda client: client.regions(), ClientOptions(give_up_s=2))


def test_history_comes_through_every_page(node):
    lines = node.publish(*(node.line(time=1000.0 + i) for i in range(250)))

    async def read(client):
        return [event async for event in client.events(since=1010)], await client.event(lines[0].event)

    assert run([node.url], "viewer", read) == (list(lines[10:]), lines[0])


@pytest.fixture
def soundfix(node, tmp_path):
    cluster = {"nodes": [{"name": "n1", "url": node.url}], "tokens": {role: role for role in ROLES}}
    (tmp_path / "cluster.json").write_text(json.dumps(cluster))
    return lambda *words, **options: CliRunner().invoke(main, [*words, "--dir", str(tmp_path)], **options)


def test_status(node, soundfix):
    node.publish(regions=[region(state="degraded")])
    words = soundfix("status").stdout.split()
    assert {"n1", "ready", "degraded", "20%"} <= set(words)


def test_status_shows_each_nodes_share_of_the_reports(node, soundfix):
    run([node.url], "device", lambda client: client.send(heartbeats(10)))
    wait_for(lambda: "100%" in soundfix("status").stdout.splitlines()[3].split())


def test_watch_keeps_a_label_from_driving_the_terminal(node, soundfix):
    shot = node.line(kind="\x1b[2Jshot")
    node.publish(
        shot, node.line(tied=False), node.line(status="delayed"), node.line(revises=shot, status="retracted")
    )
    printed = soundfix("watch", "--after", "0", "--count", "4", color=True).stdout
    assert "\x1b" not in printed
    for line, text in zip(
        printed.splitlines(), ["54.00500, -1.99500", "in f1", "not located", "retracted"], strict=True
    ):
        assert text in line


def test_token(soundfix):
    secret = soundfix("token", "issue", "viewer", "--label", "gate").stdout.strip()
    assert soundfix("status", "--token", secret).exit_code == 0
    token_id = soundfix("token", "list").stdout.splitlines()[-1].split()[0]
    assert soundfix("token", "revoke", token_id).exit_code == 0
    assert "revoked" in soundfix("status", "--token", secret).stderr


def test_ties(soundfix):
    assert (
        "no array of this name"
        in soundfix("ties", "-", input="array;lat;lon;accuracy_m\na1;54,5;-2;8").stdout
    )
    assert "54.5" in soundfix("ties").stdout
    assert "line 2" in soundfix("ties", "-", input="array,lat,lon,accuracy_m\na1,north,-2,8").stderr


def test_export_takes_its_format_from_the_file_and_writes_none_on_failure(node, soundfix, tmp_path):
    node.publish(node.line())
    assert soundfix("export", "incidents", "--out", str(tmp_path / "night.GeoJSON")).exit_code == 0
    assert len(json.loads((tmp_path / "night.GeoJSON").read_text())["features"]) == 2
    assert "not tied" in soundfix("export", "events", "--out", str(tmp_path / "night.gpx")).stderr
    assert not (tmp_path / "night.gpx").exists()


@pytest.mark.parametrize("what", ["reports", "calibration"])
def test_an_export_that_shows_where_the_arrays_are_is_private(soundfix, tmp_path, what):
    (old := tmp_path / "old.jsonl").touch(0o644)
    for path in (old, tmp_path / "new.jsonl"):
        assert soundfix("export", what, "--out", str(path)).exit_code == 0
        assert path.stat().st_mode & 0o777 == 0o600


@pytest.mark.parametrize(("what", "name"), [("incidents", "night.kml"), ("reports", "reports.csv")])
def test_export_refuses_a_name_that_would_belie_the_contents(soundfix, tmp_path, what, name):
    assert "cannot be saved as" in soundfix("export", what, "--out", str(tmp_path / name)).stderr
    assert not (tmp_path / name).exists()


def test_a_token_can_be_revoked_by_its_secret(node, soundfix, monkeypatch):
    revoked = []

    async def revoke(token_id, caller):
        revoked.append(token_id)
        return True

    monkeypatch.setattr(node.service, "revoke_token", revoke)
    assert soundfix("token", "revoke", "sf_leaked").exit_code == 0
    assert revoked == [new_token(hash_token("sf_leaked"), "viewer", "", 0.0).id]


def test_nodes_that_are_all_slow_are_not_all_asked(node, relay, monkeypatch):
    asked, submit = [], node.service.submit_soon

    async def slow(reports, sender, _):
        asked.append(reports[0].seq)
        await asyncio.sleep(0.1)
        return await submit(reports, sender)

    async def send_each(client):
        for report in heartbeats(12):
            await client.send([report])

    monkeypatch.setattr(node.service, "submit_soon", lambda *given: asyncio.ensure_future(slow(*given)))
    run([node.url, relay.url], "device", send_each, ClientOptions(patience_s=0.01, give_up_s=DEADLINE_S))
    assert asked.count(0) == 2
    assert min(asked.count(seq) for seq in range(8, 12)) == 1


def test_a_refusal_can_pass_from_a_worker_process_to_its_parent():
    passed = pickle.loads(pickle.dumps(Refused(401, "no token")))
    assert (passed.status, str(passed)) == (401, "no token (HTTP 401)")


def test_a_feed_that_is_cut_before_it_has_given_its_place_leaves_no_gap(node, monkeypatch):
    node.publish(regions=[region()])
    events, streams, first = client_module._events, itertools.count(), node.line()

    async def cut_after_the_regions(*arguments):
        is_first = not next(streams)
        async for some in events(*arguments):
            yield some[: some.index(b"\n\n") + 2] if is_first else some
            if is_first:
                return

    async def listen(client):
        async with contextlib.aclosing(client.follow()) as feed:
            await anext(feed)
            node.publish(first)
            while not isinstance(news := await anext(feed), Location):
                node.publish(node.line())
            return news

    monkeypatch.setattr(client_module, "_events", cut_after_the_regions)
    assert run([node.url], "viewer", listen).event == first.event
