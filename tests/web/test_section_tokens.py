"""A token that is limited to a section learns nothing of any other, by any route."""

import json
import re

import pytest
from click.testing import CliRunner

from soundfix.cli.main import main
from soundfix.cluster.files.settings import SiteSettings
from soundfix.web import feed
from tests.support.web.maps import Axes, adopt, beat, shot
from tests.support.web.scripted import Node, degrees, region, wait_for
from tests.support.web.summary import feature

SECRET_M, NOTE = (1234.56, 3456.78), "a calf at the ford"
SECRETS = (*map(str, SECRET_M), f"{degrees(*SECRET_M)[0]:.7f}"[:-2], NOTE)


def mark(node, line, note, token="admin"):
    body = json.dumps({"verdict": "seen", "note": note})
    return node.ask("PUT", f"/v1/incidents/{line.incident}/mark", body, token=token).status


@pytest.fixture
def node(tmp_path):
    features = [feature("North", 2000, 4000), feature("South", 0, 2000)]
    (tmp_path / "beats.geojson").write_text(json.dumps({"type": "FeatureCollection", "features": features}))
    with Node(tmp_path, site=SiteSettings(sections=tmp_path / "beats.geojson")) as node:
        wish = json.dumps({"role": "viewer", "label": "south post", "sections": ["South"]})
        node.south = node.ask("POST", "/v1/tokens", wish).json["token"]
        node.publish(regions=[region(box_m=(0, 0, 4000, 4000))])
        yield node


def sounds_of_the_north(node):
    """One was first delayed, one first put in the south, one is retracted, and one has changed incident."""
    vague, moved, doomed, first = node.publish(
        node.line(status="delayed"), node.line(500, 500), node.line(*SECRET_M), node.line(*SECRET_M)
    )
    lines = [*node.publish(*(node.line(*SECRET_M, revises=each) for each in (vague, moved))), doomed, first]
    assert {mark(node, line, NOTE) for line in lines} == {200}
    node.publish(
        node.line(revises=doomed, status="retracted"),
        node.line(*SECRET_M, revises=first, incident=moved.incident),
    )
    return lines


def test_its_feed_takes_back_a_sound_that_proves_to_be_elsewhere_live_and_after_a_resume(node):
    live, whole = node.follow(token=node.south), node.follow("section=South")
    vague, moved, *_ = sounds_of_the_north(node)
    (own,) = node.publish(node.line(700, 700))
    for lines in (live.until(own), node.follow("after=0", token=node.south).until(own)):
        assert not any(secret in json.dumps(lines) for secret in SECRETS)
        newest = {line["event"]: (line["status"], line.get("elsewhere")) for line in lines}
        gone = "retracted", True
        assert newest == {vague.event: gone, moved.event: gone, own.event: ("located", None)}
    assert SECRETS[0] in json.dumps(whole.until(own))


def test_watch_does_not_call_a_sound_false_that_has_only_left_its_sections(node):
    moved, ghost = node.publish(node.line(500, 500), node.line(700, 700))
    node.publish(node.line(*SECRET_M, revises=moved), node.line(revises=ghost, status="retracted"))
    words = ["watch", "--url", node.url, "--token", node.south, "--after", "0", "--count", "4"]
    *_, left, false = CliRunner().invoke(main, words).stdout.splitlines()
    assert left.endswith("is outside this token's sections") and false.endswith("retracted")
    lines = CliRunner().invoke(main, [*words, "--json"]).stdout.splitlines()
    assert [json.loads(line).get("elsewhere") for line in lines] == [None, None, True, None]


def test_no_call_gives_it_another_sections_places_or_notes(node):
    lines, paths = sounds_of_the_north(node), node.ask("GET", "/openapi.json").json["paths"]
    asked = {
        re.sub(r"\{\w+\}", name, path) + query
        for path in paths.keys() - {"/v1/feed"}
        for name in [each for line in lines for each in (line.event, line.incident)]
        for query in ("", "?format=csv", "?format=gpx", "?format=geojson", "?section=North")
    }
    answers = {
        token: b"".join(node.ask("GET", path, token=token).body for path in asked)
        for token in (node.south, "viewer")
    }
    for secret in SECRETS:
        assert secret.encode() in answers["viewer"] and secret.encode() not in answers[node.south]
    assert {mark(node, line, "mine", node.south) for line in lines} == {404}


def test_it_still_sees_and_marks_its_own_retracted_incidents(node):
    (line,) = node.publish(node.line(500, 500))
    node.publish(node.line(revises=line, status="retracted"))
    assert mark(node, line, "nothing there", node.south) == 200
    for path in (f"/v1/events/{line.event}", f"/v1/incidents/{line.incident}"):
        assert node.ask("GET", path, token=node.south).json["status"] == "retracted"
    assert len(node.ask("GET", "/v1/marks", token=node.south).json["marks"]) == 1


def test_a_retracted_incident_stays_in_the_section_to_which_new_ties_moved_it(node):
    wrong, right = Axes("f1", shift_m=1600j), Axes("f2")
    beat(node)
    adopt(node, wrong)
    (line,) = node.publish(shot(node, wrong))
    adopt(node, right)
    wish = json.dumps({"role": "viewer", "label": "north post", "sections": ["North"]})
    tokens = node.south, node.ask("POST", "/v1/tokens", wish).json["token"]

    def answers():
        return [node.ask("GET", f"/v1/incidents/{line.incident}", token=each).status for each in tokens]

    assert answers() == [200, 404]
    node.publish(node.line(revises=line, status="retracted"))
    assert answers() == [200, 404]


def test_a_replay_judges_the_lines_from_before_the_ties_by_where_they_now_are(node):
    untied = Axes("f1", origin=None)
    beat(node)
    adopt(node, untied)
    (line,) = node.publish(shot(node, untied))
    adopt(node, Axes("f2"))
    wish = json.dumps({"role": "viewer", "label": "north post", "sections": ["North"]})
    tokens = node.south, node.ask("POST", "/v1/tokens", wish).json["token"]
    (south,), (north,) = (node.follow("after=0", token=each).until(line) for each in tokens)
    assert (south["x"], south.get("lat")) == (line.x, None)
    assert north["elsewhere"] and "x" not in north


def test_a_feed_that_was_catching_up_hears_of_the_marks_that_it_missed(node, monkeypatch):
    async def catch_up_after_the_mark(stream, service, *rest):
        while not is_told:
            await feed.asyncio.sleep(0.01)
        return await catch_up(stream, service, *rest)

    is_told, catch_up = False, feed._next_share
    monkeypatch.setattr(feed, "_next_share", catch_up_after_the_mark)
    (line,) = node.publish(node.line())
    live, behind = node.follow("marks=true"), node.follow("marks=true&after=0")
    mark(node, line, NOTE)
    wait_for(lambda: live.event().get("event") == "marks")
    is_told = True
    wait_for(lambda: behind.event().get("event") == "marks")


def test_it_gets_its_own_marks_however_many_incidents_have_one(node):
    lines = node.publish(*(node.line(500, 500 + 2500 * (number % 2)) for number in range(300)))
    assert {mark(node, line, NOTE) for line in lines} == {200}
    node.publish(*(node.line(revises=line, status="retracted") for line in lines[:2]))
    answer = node.ask("GET", "/v1/marks", token=node.south)
    assert answer.status == 200
    assert [each["incident"] for each in answer.json["marks"]] == [line.incident for line in lines[::2]]


def test_it_hears_of_a_sound_on_an_untied_map_but_is_not_given_its_position(node):
    live = node.follow(token=node.south)
    (line,) = node.publish(node.line(*SECRET_M, tied=False))
    for feed_lines in (live.until(line), node.follow("after=0", token=node.south).until(line)):
        assert [(each["status"], each["kind"], each.get("x")) for each in feed_lines] == [
            ("delayed", "gunshot", None)
        ]
    lists = [
        f"{name}?format={form}" for name in ("events", "incidents") for form in ("json", "csv", "geojson")
    ]
    for path in (*lists, f"events/{line.event}", f"incidents/{line.incident}"):
        own, whole = (
            node.ask("GET", f"/v1/{path}", token=each).body.decode() for each in (node.south, "viewer")
        )
        assert line.incident in own and SECRETS[0] not in own and SECRETS[0] in whole
    summary = node.ask("GET", "/v1/summary", token=node.south).json
    assert (summary["unplaced"]["none"], summary["hot_spots"]) == (1, [])
    assert node.ask("GET", "/v1/events?frame=f1&bbox=1234,3456,1235,3457", token=node.south).status == 403
