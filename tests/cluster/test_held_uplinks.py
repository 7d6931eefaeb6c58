"""Uplinks that reach real nodes while the site is down."""

import json
import shutil

from soundfix.store.uplink_file import HOLD_FILE
from tests.support.cluster.sites import eventually
from tests.support.connectors.uplinks import EUI, chirpstack, frame


def test_a_node_that_waits_for_the_others_takes_uplinks_and_keeps_them_through_a_kill(site):
    site.up("--nodes", "3")
    alone = site.nodes[0]
    for node in site.nodes:
        site.kill(node)
    for seq in (1, 2):
        alone["pid"] = site.start(alone["command"]).pid
        body = chirpstack(frame(seq)).encode()
        answer = eventually(lambda body=body: site.call(alone, "/v1/uplinks/chirpstack", "device", body))
        assert json.loads(answer) == {"accepted": 0, "held": True}
        site.sent.add(seq)
        site.kill(alone)
    site.restart(*site.nodes)
    eventually(lambda: len(site.call(alone, "/v1/reports", "admin").splitlines()) == 2)
    site.assert_every_report_is_kept_once()


def test_a_held_uplink_outlasts_the_disk_of_the_only_node_that_got_it(site):
    site.up("--nodes", "3")
    taker, peer, away = site.nodes
    for node in site.nodes:
        site.kill(node)
    for node in (taker, peer):
        node["pid"] = site.start(node["command"]).pid
    body = chirpstack(frame(1)).encode()
    eventually(lambda: site.why_not_ready(peer))
    assert json.loads(eventually(lambda: site.call(taker, "/v1/uplinks/chirpstack", "device", body)))["held"]
    site.sent.add(1)
    # On a busy machine the peer may pass for silent at first, and then gets its copy after the answer.
    held = site.folder / peer["name"] / f"{HOLD_FILE}-wal"
    eventually(lambda: EUI.lower().encode() in held.read_bytes())
    site.kill(taker)
    shutil.rmtree(site.folder / taker["name"])
    site.restart(taker, away)
    eventually(lambda: site.call(peer, "/v1/reports", "admin"))
    site.assert_every_report_is_kept_once()
