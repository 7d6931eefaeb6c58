"""A disk that turns slow beside a lost node is measured, and allowed for, before it has done harm."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from soundfix.cluster.quorum.election_timer import ElectionTimer
from soundfix.cluster.quorum.placing import DiskTimer


@pytest.mark.parametrize("is_down", [False, True])
def test_a_timeout_that_is_too_short_waits_for_no_election_while_a_replica_is_down(is_down):
    member, replicas = Mock(interrupt=AsyncMock(return_value=False)), Mock(others=[], names=["n1"])
    replicas.ask = AsyncMock(return_value={})
    replicas.own_member.maintenance.Status = AsyncMock(return_value=SimpleNamespace(leader=1, raftTerm=0))
    links = Mock(is_too_short=lambda _: True, reaches_all=lambda _: not is_down)
    asyncio.run(ElectionTimer("n1", member, replicas, links, AsyncMock())._look())
    assert member.interrupt.called == is_down


@pytest.mark.parametrize("sync_s", [0.05, 0.4])
def test_a_slower_disk_takes_no_longer_to_measure(tmp_path, sync_s):
    async def sleep(gap_s, _):
        times_s.append(sync_s + gap_s)
        if disk.sync_s == sync_s:
            raise EOFError

    disk, times_s = DiskTimer(tmp_path), []
    disk._times_s += [0.0] * 10
    disk._probe = lambda: sync_s
    with contextlib.suppress(EOFError):
        asyncio.run(disk.run(SimpleNamespace(sleep=sleep)))
    assert sum(times_s) < 2.1
