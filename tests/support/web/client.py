"""Heartbeats for the client to send."""

from soundfix.model.report import Report


def heartbeats(count):
    return [
        Report(array=f"a{i % 500}", boot=1, seq=i, time=1.8e9 + i, kind="heartbeat") for i in range(count)
    ]
