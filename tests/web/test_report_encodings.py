"""A body of reports as other tools save text."""

import json

import pytest

REPORTS = [{"array": "épicéa", "boot": 1, "seq": seq, "time": 1.8e9, "kind": "heartbeat"} for seq in range(3)]
LINES = [json.dumps(report, ensure_ascii=False) for report in REPORTS]


@pytest.mark.parametrize("encoding", ["utf-16", "utf-16-le", "utf-16-be", "utf-8-sig"])
def test_a_body_in_any_of_jsons_encodings_gives_the_clean_result(node, encoding):
    body = "\r\n".join([LINES[0], "bad", *LINES[1:], ""]).encode(encoding)
    receipt = node.ask("POST", "/v1/reports", body, token="device").json
    assert (receipt["accepted"], [each["line"] for each in receipt["rejected"]]) == (3, [2])
    assert {json.loads(line)["array"] for line in node.ask("GET", "/v1/reports").body.splitlines()} == {
        "épicéa"
    }


def test_a_body_in_utf_16_that_is_cut_short_is_refused_as_such(shared_node):
    answer = shared_node.ask("POST", "/v1/reports", LINES[0].encode("utf-16")[:-1], token="device")
    assert (answer.status, "cut short" in answer.json["error"]) == (400, True)


@pytest.mark.parametrize("zeros", [1, 512])
def test_zeros_at_the_start_of_a_body_spoil_only_their_own_line(node, zeros):
    body = bytes(zeros) + "\n".join(LINES).encode()
    assert node.ask("POST", "/v1/reports", body, token="device").json["accepted"] == 2
