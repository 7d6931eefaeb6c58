"""A radio server's own time of receipt gives each report its age, whatever that server's clock is out by."""

import json

import pytest

from soundfix.connectors.server_clock import ServerClock
from tests.connectors.test_uplinks import chirpstack, frame, post, stored, things_stack
from tests.web.scripted import Node


def stamped(server, seq, stamp):
    message = json.loads({"chirpstack": chirpstack, "things-stack": things_stack}[server](frame(seq)))
    if server == "chirpstack":
        message["rxInfo"][0]["nsTime"] = stamp
    else:
        message["uplink_message"]["received_at"] = stamp
    return json.dumps(message)


@pytest.mark.parametrize("server", ["chirpstack", "things-stack"])
def test_an_uplink_that_waited_is_stored_with_its_age_and_a_bad_stamp_costs_only_that(tmp_path, server):
    stamps = ["2020-01-01T12:00:00.123456789Z", "2020-01-01T11:00:00+00:00", "noon", {"seconds": 5}]
    with Node(tmp_path) as node:
        for seq, stamp in enumerate(stamps):
            assert post(node, stamped(server, seq, stamp), server).json["accepted"] == 1
        hours = [round(each.get("age_s", 0) / 3600, 1) for each in stored(node)]
    assert hours == [0, 1, 0, 0]


def test_a_slower_link_is_an_age_for_as_long_as_it_lasts_and_a_clock_set_back_is_not():
    clock = ServerClock()
    assert clock.waited_s(5000.0, 0.0) == 0
    slow_s = [clock.waited_s(5000.0 + now_s - 2.0, now_s) for now_s in range(10, 2000, 10)]
    assert 1.75 < min(slow_s) < max(slow_s) <= 2.0
    assert [clock.waited_s(1400.0 + now_s, now_s) for now_s in range(2000, 3000, 10)][-1] < 0.1
