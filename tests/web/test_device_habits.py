"""What real firmware sends gives the clean report, or its device is named to the operator with the cause."""

import json
import socket
import time

import pytest
from click.testing import CliRunner

from soundfix.cli.main import main
from soundfix.model.firmware_json import as_json_lines
from soundfix.model.report import parse_reports
from tests.support.connectors.uplinks import EUI, chirpstack, frame, post
from tests.support.web.scripted import DEADLINE_S, Node, wait_for

CLEAN = (
    b'{"array":"17","boot":3,"seq":7,"time":1799150000.25,"doa":[0.6,-0.8,0],"reliability":1,"kind":"{nan"}'
)
SECOND = CLEAN.replace(b'"seq":7', b'"seq":8')


def with_field(text):
    return CLEAN[:-1] + b"," + text + b"}"


@pytest.mark.parametrize(
    "line",
    [
        CLEAN.replace(b'"17"', b"17"),
        CLEAN.replace(b":3,", b':"3",').replace(b"1799150000.25", b'"1799150000.25"'),
        CLEAN.replace(b":3,", b":3.00,").replace(b":7,", b":007,"),
        CLEAN.replace(b"0.6,-0.8,0", b"+.6, -.8, 0.,"),
        CLEAN.replace(b"[0.6,-0.8,0]", b'{"z":0,"x":6E-1,"y":-0.8}'),
        CLEAN.replace(b'y":1', b'y":1.0000001'),
        CLEAN + b",",
        CLEAN + bytes(5000),
        CLEAN + b"\x1a",
        str(json.loads(CLEAN) | {"level_db": None, "charging": True}).encode(),
        with_field(b'"battery_v":nan'),
    ],
)
def test_a_line_as_firmware_prints_it_gives_the_clean_report(line):
    assert parse_reports([line]) == parse_reports([CLEAN]) != ([], [], [])


@pytest.mark.parametrize("hint", [b"level_db", b"temperature_c", b"duration_s", b"gateway"])
@pytest.mark.parametrize(
    "value",
    [b"nan", b"-nan", b"NaN", b"-inf", b"-Infinity", b"ovf", b"1e999", b"-9999.5", b"[]", b"true", b'"\xe9"'],
)
def test_a_faulty_hint_costs_only_that_hint(hint, value):
    other = b'"level_db":70' if hint != b"level_db" else b'"duration_s":0.1'
    reports, _, rejected = parse_reports([with_field(b'%s,"%s":%s' % (other, hint, value))])
    assert (reports, rejected) == (parse_reports([with_field(other)])[0], [])


def test_a_direction_that_is_not_used_may_hold_anything():
    line = CLEAN.replace(b"0.6,-0.8,0", b"nan,nan,nan")
    (report,), _, rejected = parse_reports([line.replace(b'y":1', b'y":0'), line])
    assert (report.doa, [each.line for each in rejected]) == (None, [2])


@pytest.mark.parametrize(
    "body",
    [
        b"[%s,%s]" % (CLEAN, SECOND),
        b"[%s]\r\n[%s]\r\n\0" % (CLEAN, SECOND),
        CLEAN + SECOND,
        CLEAN + b", " + SECOND + b"\n",
        json.dumps([json.loads(CLEAN), json.loads(SECOND)], indent=2).encode(),
        "\r\n".join(json.dumps(json.loads(each), indent="\t") for each in (CLEAN, SECOND)).encode(),
        with_field(b'"mics":[{"a":1},{"a":2}]') + b"\n" + SECOND,
    ],
)
def test_a_body_of_another_shape_gives_the_clean_reports(body):
    assert parse_reports(as_json_lines(body).splitlines()) == parse_reports([CLEAN, SECOND])


def test_an_array_that_is_cut_short_loses_only_its_last_report(node):
    receipt = node.ask("POST", "/v1/reports", b"[%s,%s" % (CLEAN, SECOND[:50]), token="device").json
    assert (receipt["accepted"], [each["line"] for each in receipt["rejected"]]) == (1, [2])


def faults(node, count):
    wait_for(lambda: len(node.ask("GET", "/v1/device-faults").json["faults"]) == count)
    return {each["array"]: each for each in node.ask("GET", "/v1/device-faults").json["faults"]}


@pytest.mark.parametrize("path", ["reports", "uplinks/chirpstack"])
def test_a_post_with_no_length_is_refused_and_its_sender_named(node, path):
    with socket.create_connection(("127.0.0.1", node.port), DEADLINE_S) as link:
        link.sendall(f"POST /v1/{path} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer device\r\n\r\n".encode())
        assert link.recv(4096).split()[1] == b"411"
    assert "Content-Length" in faults(node, 1)[None]["cause"]


def test_each_faulty_device_is_named_with_its_cause_also_after_a_restart(tmp_path):
    def report(array, **fields):
        return json.dumps(json.loads(CLEAN) | {"array": array} | fields)

    lines = [report("millis", time=1.8e12), report("probe", temperature_c="n/a"), report("sound")]
    with Node(tmp_path) as node:
        node.ask("POST", "/v1/reports", "\n".join(lines), token="device")
        node.ask("POST", "/v1/reports", lines[2], token="mistyped")
        post(node, chirpstack(frame(1, time_s=time.time()), port=1))
        post(node, chirpstack(frame(1).hex().encode()).replace(EUI.lower(), "modem"))
        post(node, chirpstack(b"cattle tag.", port=1).replace(EUI.lower(), "cow"))
        found = faults(node, 5)
    causes = {"millis": "milliseconds", "probe": "temperature_c", None: "unknown"}
    for array, cause in (causes | {EUI.lower(): "port 1", "modem": "hexadecimal"}).items():
        assert cause in found[array]["cause"] and found[array]["lost"] == (array != "probe")
    with Node(tmp_path) as node:
        assert node.ask("GET", "/v1/device-faults", token="viewer").status == 403
        said = CliRunner().invoke(main, ["device-faults", "--url", node.url, "--token", "admin"]).output
    assert len(said.splitlines()) == 6 and "millis" in said


def test_a_habit_of_very_many_devices_fills_neither_the_list_nor_the_log(node, caplog):
    node.ask("POST", "/v1/reports", "\n".join(f'{{"array":"a{n}"}}' for n in range(5000)), token="device")
    assert None in faults(node, 101) and caplog.text.count("loses reports") == 101
