"""Issuing device tokens, and bringing reports under them."""

import json

from tests.support.web.api import report


def issue(node, **limits):
    return node.ask("POST", "/v1/tokens", json.dumps({"role": "device", "arrays": None, **limits})).json


def bring(node, issued, names, seq=1):
    """Return the cause for each name that was refused."""
    names = list(names)
    body = "\n".join(report(seq, array=name) for name in names)
    receipt = node.ask("POST", "/v1/reports", body, token=issued["token"]).json
    assert receipt["accepted"] + len(receipt["rejected"]) == len(names)
    return {names[each["line"] - 1]: each["error"] for each in receipt["rejected"]}


def stored(node):
    return [json.loads(line) for line in node.ask("GET", "/v1/reports").body.splitlines()]
