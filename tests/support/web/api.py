"""A viewer's token, and a plain report."""

import json

VIEWER = {
    "GET /v1/feed", "GET /v1/events", "GET /v1/events/{id}", "GET /v1/incidents", "GET /v1/incidents/{id}",
    "PUT /v1/incidents/{id}/mark", "GET /v1/marks", "GET /v1/regions", "GET /v1/nodes", "GET /v1/status",
    "GET /v1/basemap", "GET /metrics", "GET /v1/restated", "GET /v1/problems", "GET /v1/sections",
    "GET /v1/summary", "GET /v1/tiles", "GET /v1/tiles/{id}",
}  # fmt: skip


def report(seq=1, **fields):
    known = {"array": "a1", "boot": 1, "seq": seq, "time": 1.8e9 + seq, "kind": "gunshot"}
    return json.dumps(known | {"doa": [1, 0, 0], "reliability": 0.5} | fields)
