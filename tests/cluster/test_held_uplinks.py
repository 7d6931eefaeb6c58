"""Uplinks that reach real nodes while the site is down."""

import json

from tests.cluster.sites import eventually
from tests.connectors.test_uplinks import chirpstack, frame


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
