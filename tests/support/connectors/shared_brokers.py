"""The counters of the uplinks that were stored."""

from tests.support.connectors.uplinks import stored


def seqs_of(*nodes):
    return sorted(each["seq"] for node in nodes for each in stored(node))
