"""Names beside positions give the arrays away, so no answer to a viewer holds one."""

import csv
import json

import pytest

from soundfix.cluster.serving import feed
from soundfix.web.app import CALLS
from tests.support.site.packed_lines import steps_of_formats_1_and_2
from tests.support.web.api import VIEWER, report
from tests.support.web.scripted import region

# The second would end the list early, and the third begin another, if the line were cut carelessly.
NAMES = ["hidden-1", 'hidden"]],', ',"reports":[hidden']
REPORTS = [[name, 1, 7] for name in NAMES]


@pytest.fixture(params=[{"heard_by": 3}, {}], ids=["stored now", "stored by 0.3.0"])
def counted(request, monkeypatch):
    if not request.param:
        monkeypatch.setattr("tests.support.web.scripted.encode_steps", steps_of_formats_1_and_2)
    return request.param


@pytest.mark.parametrize("from_archive", [False, True])
def test_everyone_gets_the_count_and_only_an_admin_the_names(node, counted, from_archive, monkeypatch):
    if from_archive:
        monkeypatch.setattr(feed, "_RECENT_LINES", 0)
        monkeypatch.setattr(feed, "_RECENT_S", -1.0)
    live = {role: node.follow(token=role) for role in ("viewer", "admin")}
    lines = node.publish(
        node.line(reports=REPORTS, **counted), node.line(status="delayed", reports=REPORTS, **counted)
    )
    node.ask("GET", "/v1/events")
    (last,) = node.publish(node.line(kind="other"))
    seen = {}
    for role, listener in live.items():
        seen[role] = listener.until(last)[:2]
        assert node.follow("after=0", token=role).until(last)[:2] == seen[role]
        assert node.ask("GET", "/v1/events?kind=gunshot", token=role).json["events"] == seen[role]
        assert [node.ask("GET", f"/v1/events/{line.event}", token=role).json for line in lines] == seen[role]
    assert [line.pop("reports") for line in seen["admin"]] == [REPORTS, REPORTS]
    assert seen["viewer"] == seen["admin"]
    assert [line["heard_by"] for line in seen["viewer"]] == [3, 3]
    table = node.ask("GET", "/v1/events?kind=gunshot&format=csv", token="viewer").body.decode("utf-8-sig")
    assert [row["heard_by"] for row in csv.DictReader(table.splitlines())] == ["3", "3"]


def test_no_call_that_a_viewer_may_make_names_an_array(node):
    node.ask("POST", "/v1/reports", "\n".join(report(array=name, gateway="hidden-mast") for name in NAMES))
    node.ask("PUT", "/v1/ties", "array,lat,lon,accuracy_m\nhidden-1,54,-2,8")
    (line,) = node.publish(node.line(reports=REPORTS), regions=[region()])
    paths = [
        call.path.format(id=line.incident if "incidents" in call.path else line.event)
        for call in CALLS
        if f"GET {call.path}" in VIEWER - {"GET /v1/feed", "GET /v1/tiles/{id}"}
    ]
    paths += [
        f"/v1/{what}?format={to}" for what in ("events", "incidents") for to in ("csv", "gpx", "geojson")
    ]
    for path in paths:
        answer = node.ask("GET", path, token="viewer")
        assert (answer.status, b"hidden" in answer.body) == (200, False), path
    assert "hidden" not in json.dumps(node.follow("after=0").until(line))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/r50-r51-exposure.md")
def test_a_viewer_cannot_tell_where_arrays_are_dense(node):
    node.publish(node.line(x=100.0, heard_by=3), node.line(x=900.0, heard_by=30))
    sparse, dense = node.ask("GET", "/v1/events", token="viewer").json["events"]
    assert sparse.get("heard_by") == dense.get("heard_by")
