"""etcd on a busy site: it goes first, and workers read from its followers and lose nothing with one."""

import asyncio
import contextlib
import os
import signal
from types import SimpleNamespace

import pytest

from bench.replicas import replicas
from soundfix.cluster import children
from soundfix.cluster.quorum import fan_out
from soundfix.cluster.tasks import running
from tests.support.cluster.logs import DEADLINE_S


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_workers_share_the_followers_of_a_busy_log_and_outlast_one(tmp_path, monkeypatch, fault):
    monkeypatch.setattr(fan_out, "_MEASURED_OVER_S", 0.2)

    async def test():
        async with replicas(tmp_path, spares=2) as cluster, asyncio.timeout(4 * DEADLINE_S):
            logs, appended = [await cluster.backings[name].log() for name in ("n4", "n5")], []
            first, seen = await logs[0].head(), ([], [])
            leader = await cluster.leader()
            (writer,) = await cluster.voting(leader)

            async def keep_appending():
                while True:
                    appended.append(await writer.append(b"%d" % len(appended)))
                    await asyncio.sleep(0.01)

            async def follow(log, positions):
                async with contextlib.aclosing(log.follow(first)) as batches:
                    async for batch in batches:
                        positions += [position for position, _ in batch]

            async def until(condition):
                while not condition():
                    await asyncio.sleep(0.02)

            def used():
                return [log._quorum.member.address for log in logs]

            addresses = {node.address(node.etcd_port): node.name for node in cluster.settings.replicas}
            async with running(keep_appending(), *map(follow, logs, seen)):
                await until(lambda: [addresses[each] for each in used()] == [leader] * 2)
                monkeypatch.setattr(fan_out, "_LEADERS_BYTES_PER_S", 10.0)
                await until(lambda: {addresses[each] for each in used()} == {*addresses.values()} - {leader})
                cluster.signal(addresses[used()[0]], fault)
                last = appended[-1] + 30
                await until(lambda: min(each[-1] for each in seen) >= last)
            for positions in seen:
                assert positions == list(range(first + 1, positions[-1] + 1))

    asyncio.run(test())


def test_only_the_workers_of_a_follower_on_a_slow_machine_move(monkeypatch):
    monkeypatch.setattr(fan_out, "_MEASURED_OVER_S", 0.0)
    leader, *followers = members = [SimpleNamespace(address=address) for address in "abcde"]

    def homes(*slow):
        chosen = [fan_out.FanOut().follower(members, leader, rank, 9, 10**12, slow) for rank in range(9)]
        return "".join(each.address if each else "-" for each in chosen)

    assert homes() == "bcdebcdeb"
    assert homes(followers[1]) == "bddebedeb"
    assert homes(*followers) == "-" * 9


@pytest.mark.skipif(os.geteuid() != 0, reason="it takes a privilege")
def test_every_thread_of_etcd_goes_before_the_node_s_other_work(tmp_path):
    async def nicenesses():
        async with replicas(tmp_path):
            tasks = [task for pid in children.pids("etcd") for task in os.listdir(f"/proc/{pid}/task")]
            return [os.getpriority(os.PRIO_PROCESS, int(task)) for task in tasks]

    found = asyncio.run(nicenesses())
    assert len(found) > 3 and max(found) < 0
