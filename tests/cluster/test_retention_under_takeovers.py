"""Old reports are deleted in time, however often the leader changes."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from soundfix.cluster.serving import retention
from tests.support.open_bugs import open_case


@pytest.mark.parametrize(
    "term_s", [120, open_case(40, reason="journal/bugs/retention-waits-for-a-steady-leader.md")]
)
def test_deleting_begins_within_two_minutes_of_a_limit(monkeypatch, term_s):
    asked = []

    async def delete(version):
        asked.append(version)

    async def sleep(span_s):
        nonlocal left_s
        if (left_s := left_s - span_s) < 0:
            raise asyncio.CancelledError

    ledger = SimpleNamespace(
        setting=lambda _: SimpleNamespace(version=1), state=SimpleNamespace(received_s=1.8e9)
    )
    monkeypatch.setattr(retention, "asyncio", SimpleNamespace(sleep=sleep))
    for _ in range(120 // term_s):
        left_s = term_s
        with contextlib.suppress(asyncio.CancelledError):
            asyncio.run(retention.Retention.keep_deleting(SimpleNamespace(_ledger=ledger, _delete=delete)))
    assert asked
