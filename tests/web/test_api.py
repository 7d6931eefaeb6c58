import asyncio
import gzip
import json
import socket
import zlib
from urllib.parse import quote

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from openapi_spec_validator import validate

from soundfix.cluster.errors import Overloaded, Unavailable
from soundfix.model.errors import InputError
from soundfix.simulator.truth import make_world, true_calibration
from soundfix.web import ingest
from soundfix.web.app import CALLS
from soundfix.web.basemap import read_basemap
from tests.support.web.api import VIEWER, report
from tests.support.web.scripted import ROLES, region

# The outside contract, written out apart from the declarations that it checks.
OPEN = {"GET /healthz", "GET /readyz"}
DEVICE = {"POST /v1/reports", "POST /v1/uplinks/chirpstack", "POST /v1/uplinks/things-stack"}


@pytest.mark.parametrize("token", [None, "unknown", *ROLES])
def test_each_token_can_make_exactly_its_own_calls(shared_node, token):
    statuses = {}
    for call in CALLS:
        with shared_node.open(call.method, call.path.format(id="e1"), token=token) as answer:
            statuses[f"{call.method} {call.path}"] = answer.status
    allowed = OPEN | {"device": DEVICE, "viewer": VIEWER, "admin": set(statuses)}.get(token, set())
    refusal = 403 if token in ROLES else 401
    assert {name for name, status in statuses.items() if status != refusal} == allowed
    assert max(statuses.values()) < 500


def test_a_token_in_the_address_is_not_taken(shared_node):
    answer = shared_node.ask("GET", "/v1/regions?token=admin&access_token=admin", token=None)
    assert (answer.status, answer.headers["WWW-Authenticate"]) == (401, "Bearer")


def test_a_bad_line_is_refused_alone_and_a_repeat_counts_once(node):
    lines = [report(1), "{", "", report(2, doa=[9, 9, 9]), report(3, note="x" * 5000), report(4), report(1)]
    receipt = node.ask("POST", "/v1/reports", "\r\n".join(lines), token="device").json
    assert receipt["accepted"] == 3
    assert [each["line"] for each in receipt["rejected"]] == [2, 4, 5]
    assert "unit vector" in receipt["rejected"][1]["error"]
    assert [json.loads(line)["seq"] for line in node.ask("GET", "/v1/reports").body.splitlines()] == [1, 4]
    assert node.ask("GET", "/v1/reports?until=1000").body == b""


def test_a_long_body_keeps_its_line_numbers(node):
    bad = [1, 500, 501, 1000, 1201]
    lines = ["{" if number in bad else report(number) for number in range(1, 1202)]
    receipt = node.ask("POST", "/v1/reports", "\n".join(lines), token="device").json
    assert (receipt["accepted"], [each["line"] for each in receipt["rejected"]]) == (1196, bad)


def test_a_body_that_declares_too_much_is_refused_before_it_is_sent(shared_node):
    with socket.create_connection(("127.0.0.1", shared_node.port)) as connection:
        head = "POST /v1/reports HTTP/1.1\r\nHost: n1\r\nAuthorization: Bearer device\r\n"
        connection.sendall(f"{head}Content-Length: {ingest.MAX_BODY_BYTES + 1}\r\n\r\n".encode())
        assert connection.recv(100).startswith(b"HTTP/1.1 413")


@pytest.mark.parametrize(
    ("body", "headers", "status"),
    [
        (b"x\n" * ingest.MAX_BODY_LINES, {}, 200),
        (b"x\r\n" * ingest.MAX_BODY_LINES, {}, 200),
        (b"x\n" * ingest.MAX_BODY_LINES + b"x", {}, 413),
        (b"x\r" * (ingest.MAX_BODY_LINES + 2), {}, 413),
        (gzip.compress(b"x"), {"Content-Encoding": "gzip"}, 200),
        (gzip.compress(b" " * 4 * ingest.MAX_BODY_BYTES), {"Content-Encoding": "gzip"}, 413),
        (b"not gzip", {"Content-Encoding": "gzip"}, 400),
        (b"x", {"Content-Encoding": "br"}, 415),
    ],
    ids=range(8),
)
def test_the_limits_of_a_body(shared_node, body, headers, status):
    assert shared_node.ask("POST", "/v1/reports", body, headers=headers).status == status


@pytest.mark.parametrize(("encoding", "pack"), [("gzip", gzip.compress), ("deflate", zlib.compress)])
def test_a_zipped_body_that_is_cut_short_is_refused_whole(node, encoding, pack):
    body, headers = pack("\n".join(map(report, range(200))).encode()), {"Content-Encoding": encoding}
    for size in (0, 5, len(body) // 2, len(body) - 9, len(body) - 1):
        answer = node.ask("POST", "/v1/reports", body[:size], headers=headers)
        assert (answer.status, "cut short" in answer.json.get("error", "")) == (400, True), size
    assert node.ask("GET", "/v1/reports").body == b""
    assert node.ask("POST", "/v1/reports", body, headers=headers).json == {"accepted": 200, "rejected": []}


def test_gzipped_files_may_be_joined_end_to_end(node):
    body = b"".join(gzip.compress(f"{report(seq)}\n".encode()) for seq in range(3))
    assert node.ask("POST", "/v1/reports", body, headers={"Content-Encoding": "gzip"}).json["accepted"] == 3


def test_large_bodies_wait_their_turn_while_small_ones_pass(shared_node, monkeypatch):
    monkeypatch.setattr(ingest, "_MAX_HELD_BYTES", 0)
    assert shared_node.ask("POST", "/v1/reports", b" " * 100_000).status == 429
    assert shared_node.ask("POST", "/v1/reports", b" " * 100).status == 200


@pytest.mark.parametrize(("error", "status"), [(Overloaded, 429), (Unavailable, 503)])
def test_reports_that_were_not_stored_are_to_be_sent_again(shared_node, monkeypatch, error, status):
    async def refuse(*_):
        raise error("busy")

    monkeypatch.setattr(shared_node.service, "submit_soon", lambda *_: asyncio.ensure_future(refuse()))
    answer = shared_node.ask("POST", "/v1/reports", report())
    assert (answer.status, answer.headers["Retry-After"], answer.json) == (status, "1", {"error": "busy"})


def test_no_read_of_the_site_is_answered_without_a_majority(shared_node, monkeypatch):
    async def cut_off():
        raise Unavailable("no majority")

    monkeypatch.setattr(shared_node.service._replica, "barrier", cut_off)
    reads = [call.path for call in CALLS if call.method == "GET"]
    answered = {path for path in reads if shared_node.ask("GET", path.format(id="e1")).status != 503}
    assert answered == {"/healthz", "/readyz", "/metrics", "/v1/nodes"}


def test_history_gives_newest_revisions_by_time_kind_and_area_in_pages(node):
    lines = [node.line(100.0 * i, 0.0, time=1000.0 + i, kind=["gunshot", "other"][i % 2]) for i in range(10)]
    node.publish(*lines, node.line(revises=lines[4], status="retracted"))

    def found(query):
        page = {"next": "", "events": []}
        while page["next"] is not None:
            page = node.ask(
                "GET", f"/v1/events?limit=2&{query}" + (page["next"] and f"&page={page['next']}")
            ).json
            yield from (event["time"] - 1000 for event in page["events"])

    assert list(found("")) == [0, 1, 2, 3, 5, 6, 7, 8, 9]
    assert list(found("since=1002&until=1970-01-01T01:16:48+01:00&kind=gunshot&order=newest")) == [6, 2]
    assert list(found("bbox=150,-1,350,1&frame=f1")) == list(found("bbox=-1.9985,53,-1.9965,55")) == [2, 3]
    assert node.ask("GET", f"/v1/events/{lines[4].event}").json["status"] == "retracted"
    assert node.ask("GET", "/v1/events/e1").status == 404


def test_a_ranger_marks_an_incident_under_their_own_name(node):
    first = node.line()
    node.publish(first, node.line(incident=first.incident))
    token = node.ask("POST", "/v1/tokens", '{"role":"viewer","label":"north post"}').json["token"]
    path = f"/v1/incidents/{first.incident}"
    assert node.ask("PUT", f"{path}/mark", '{"verdict":"maybe"}').status == 400
    assert node.ask("PUT", "/v1/incidents/i1/mark", '{"verdict":"seen"}').status == 404
    mark = node.ask("PUT", f"{path}/mark", '{"verdict":"false","note":"a backfire"}', token=token).json
    assert (mark["verdict"], mark["by"], mark["note"]) == ("false", "north post", "a backfire")
    (incident,) = node.ask("GET", "/v1/incidents").json["incidents"]
    assert (incident["events"], incident["mark"]) == (2, mark)
    assert node.ask("GET", path).json == incident
    assert node.ask("GET", "/v1/marks").json == {"marks": [mark]}
    assert node.ask("GET", f"/v1/marks?since={mark['time'] + 1}").json == {"marks": []}


def test_calibration_lines_by_epoch(node):
    world = make_world("grove", 1, duration_s=30, num_arrays=12)
    assert node.ask("GET", "/v1/calibration").body == b""
    node.ask("POST", "/v1/reports", "\n".join(report(array=name) for name in world.roster.arrays.names))
    for _ in range(2):
        node.calibrate(true_calibration(world))
    for query, epoch in (("", 2), ("?epoch=1", 1)):
        lines = [json.loads(line) for line in node.ask("GET", f"/v1/calibration{query}").body.splitlines()]
        assert [(line["epoch"], line["array"]) for line in lines] == [
            (epoch, a) for a in world.roster.arrays.names
        ]
    assert node.ask("GET", "/v1/calibration?epoch=3").status == 404
    assert node.ask("GET", "/v1/status", token="viewer").json["arrays"]["calibrated"] == 12
    assert b'soundfix_arrays_by_state{state="calibrated"} 12' in node.ask("GET", "/metrics").body


def test_ties_are_replaced_whole_or_not_at_all(node):
    node.ask("POST", "/v1/reports", report())
    stored = node.ask("PUT", "/v1/ties", "array,lat,lon,accuracy_m\na1,54,-2,8\nal,54.01,-2,8").json
    assert stored["unheard"] == ["al"]
    refused = node.ask("PUT", "/v1/ties", "array,lat,lon,accuracy_m\na1,120,10,8")
    assert refused.status == 400
    assert "swapped" in refused.json["error"]
    assert node.ask("GET", "/v1/ties").json == stored


def test_a_secret_is_shown_once_and_the_last_admin_stays(node):
    issued = node.ask("POST", "/v1/tokens", '{"role":"device","arrays":null}').json
    listed = node.ask("GET", "/v1/tokens")
    assert issued["id"] in listed.body.decode()
    assert issued["token"] not in listed.body.decode()
    (admin,) = (token for token in listed.json["tokens"] if token["role"] == "admin")
    assert node.ask("DELETE", f"/v1/tokens/{admin['id']}").status == 400


@pytest.mark.parametrize("suffix", ["geojson", "gpx", "csv"])
@pytest.mark.parametrize("what", ["events", "incidents"])
def test_an_export_holds_every_page(node, what, suffix):
    lines = node.publish(*(node.line() for _ in range(230)), regions=[region()])
    answer = node.ask("GET", f"/v1/{what}?format={suffix}", token="viewer")
    assert f"{what}.{suffix}" in answer.headers["Content-Disposition"]
    assert all((line.event if what == "events" else line.incident) in answer.body.decode() for line in lines)
    if suffix == "geojson":
        assert len(json.loads(answer.body)["features"]) == 2 * len(lines)


def test_gpx_of_an_untied_map_is_refused_with_the_cause(shared_node):
    assert "not tied" in shared_node.ask("GET", "/v1/events?format=gpx").json["error"]


@pytest.mark.parametrize(
    ("query", "cause"),
    [
        ("bbox=1,2,3", "four numbers"),
        ("bbox=0,0,500,500", "add `frame`"),
        ("bbox=0,5,1,4", "inside out"),
        ("bbox=0,0,nan,1", "finite"),
        ("frame=f1", "give `bbox`"),
        ("since=2027-01-05T10:00", "time zone"),
        ("since=1799150000000", "milliseconds"),
        ("until=1799150000000", "milliseconds"),
        ("since=2&until=1", "later than"),
        ("limit=0", "limit"),
        ("format=kml", "geojson"),
        ("kinds=gunshot", "`kinds` is not a parameter"),
        ("since=1&since=2", "`since` is given more than once"),
    ],
)
def test_a_bad_parameter_is_named(shared_node, query, cause):
    answer = shared_node.ask("GET", f"/v1/events?{query}")
    assert answer.status == 400
    assert cause in answer.json["error"]


def test_every_call_refuses_a_parameter_that_it_does_not_know(shared_node):
    for call in (call for call in CALLS if call.role):
        with shared_node.open(call.method, call.path.format(id="e1") + "?incident=i1") as answer:
            assert answer.status == 400, call.path
            assert b"`incident` is not a parameter" in answer.read()
    assert shared_node.ask("GET", "/v1/events?kind=gunshot&kind=other").status == 200


NUMBERS = st.floats().map(repr) | st.integers().map(str)
VALUES = (
    st.binary(max_size=12)
    | st.text(max_size=12)
    | NUMBERS
    | st.lists(NUMBERS, min_size=4, max_size=4).map(",".join)
)


@settings(max_examples=300, deadline=None, derandomize=True)
@given(st.sampled_from([call for call in CALLS if call.query]), st.data())
def test_no_query_causes_a_server_error(shared_node, call, data):
    query = data.draw(st.dictionaries(st.sampled_from(list(call.query)), VALUES, max_size=3))
    text = "&".join(f"{name}={quote(value)}" for name, value in query.items())
    with shared_node.open("GET", f"{call.path}?{text}") as answer:
        assert answer.status < 500


@settings(max_examples=200, deadline=None, derandomize=True)
@given(st.sampled_from([call for call in CALLS if call.takes]), st.binary(max_size=60), st.integers(0, 120))
def test_no_body_causes_a_server_error(shared_node, call, noise, place):
    body = report(kind="heartbeat").encode()
    answer = shared_node.ask(call.method, call.path.format(id="i1"), body[:place] + noise + body[place:])
    assert answer.status < 500


def test_the_openapi_document_is_valid_and_complete(shared_node):
    document = shared_node.ask("GET", "/openapi.json", token=None).json
    validate(document)
    assert sum(map(len, document["paths"].values())) == len(CALLS)


def test_an_unknown_call_gets_a_json_error(shared_node):
    assert shared_node.ask("GET", "/v2/feed").json == {"error": "404: Not Found"}
    assert "GET" in shared_node.ask("POST", "/v1/regions").headers["Allow"]


def test_a_basemap_that_is_not_geojson_is_refused_at_the_start(tmp_path):
    (tmp_path / "map.kml").write_text("<kml/>")
    with pytest.raises(InputError, match="not a GeoJSON"):
        read_basemap(tmp_path / "map.kml")


def test_a_token_in_a_malformed_header_reaches_no_log(shared_node, caplog):
    with socket.create_connection(("127.0.0.1", shared_node.port)) as connection:
        connection.sendall(
            b"GET /v1/regions HTTP/1.1\r\nHost: n1\r\nAuthorization: Bearer sf_secret\r\r\n\r\n"
        )
        assert b" 400 " in connection.recv(100)
    assert "sf_secret" not in caplog.text


@pytest.mark.parametrize("until", ["9999999999", "9999999999999", "1e18", "inf"])
def test_a_far_end_is_no_end(node, until):
    node.publish(node.line())
    assert len(node.ask("GET", f"/v1/events?since=0&until={until}").json["events"]) == 1
