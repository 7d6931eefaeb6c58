"""The first shot after a quiet spell, on three real nodes of which one fails as the shot is heard."""

import asyncio
import os

import pytest
import uvloop

from bench.idle import FAULT_S, quiet_site
from bench.replicas import tools_path

FAULTS = [
    ("kill", "leader"),
    ("pause", "etcd"),
    ("pause-core", "leader"),
    ("pause", "leader"),
    ("kill", "etcd"),
]
PROMISE_S = 2.0

pytestmark = pytest.mark.alone


@pytest.mark.parametrize(("num_nodes", "faults"), [(3, FAULTS), (1, [None])], ids=["three nodes", "one node"])
def test_the_first_shot_at_a_resting_site_is_on_time(monkeypatch, tmp_path, num_nodes, faults):
    async def test():
        sound_s = FAULT_S * (2 + len(faults))
        async with asyncio.timeout(sound_s), quiet_site(tmp_path, num_nodes, 60, sound_s, 60.0) as quiet:
            for fault in faults:
                await quiet.until_resting(quiet.site.nodes)
                line, wait_s = await quiet.shoot(
                    fault and quiet.fault(fault[0], await quiet.holder(fault[1]))
                )
                assert not line["delayed"] and wait_s < PROMISE_S, fault

    monkeypatch.setitem(os.environ, "PATH", tools_path())
    uvloop.run(test())
