"""Sending reports under a token."""

import msgspec

from soundfix.model.report import Report
from soundfix.store.ledger.senders import Sender

ROGUE, HONEST = Sender("rogue"), Sender("honest")


def send(cluster, reports, sender):
    node = cluster.nodes[0]
    assert cluster.call(node, node.service.submit(msgspec.convert(reports, list[Report]), sender)) == {}
