"""Nodes that share a radio server's messages, so that each `status` event reaches only one of them."""

import json

from prometheus_client import CollectorRegistry

from soundfix.connectors.uplinks import Uplinks
from tests.support.connectors.uplinks import EUI, chirpstack, frame, post, stored
from tests.support.open_bugs import open_bug
from tests.support.web.scripted import wait_for


@open_bug("a node sends the last level that it was given with every later uplink, however old that level is")
def test_a_battery_s_old_level_does_not_come_back_by_the_node_that_missed_the_new_one(
    node, tmp_path, monkeypatch
):
    """Each node reads its own share of the messages, and one service stores what both have read."""
    (folder := tmp_path / "n2").mkdir()
    uplinks = node.radios.uplinks
    readers = {"n1": uplinks.read, "n2": Uplinks(folder, {}, CollectorRegistry()).read}

    def deliver(name, body):
        monkeypatch.setattr(uplinks, "read", readers[name])
        post(node, body)

    def give_status(name, percent):
        deliver(name, json.dumps({"deviceInfo": {"devEui": EUI.lower()}, "batteryLevel": percent}))

    def level_after_uplink(name, seq):
        deliver(name, chirpstack(frame(seq)))
        wait_for(lambda: len(stored(node)) == seq and not uplinks.hold.num_reports)
        (array,) = node.ask("GET", "/v1/arrays").json["arrays"]
        return array["battery_percent"]

    give_status("n1", 60)
    levels = [level_after_uplink("n1", 1)]
    give_status("n2", 9)
    levels += [level_after_uplink("n2", 2), level_after_uplink("n1", 3)]
    assert levels == [60, 9, 9]
