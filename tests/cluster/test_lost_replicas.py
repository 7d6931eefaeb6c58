"""Real etcd members are lost, removed and replaced, and some come back when they should not."""

import asyncio
import time

import pytest
from msgspec.structs import replace

from bench.replicas import Replicas
from soundfix.cluster import recovery
from soundfix.cluster.files.origin import Origin, Untried, declare_origin
from soundfix.cluster.quorum.channel import Progress
from soundfix.cluster.quorum.etcd_member import raft_url
from soundfix.cluster.quorum.superseded import why_superseded
from soundfix.model.errors import InputError
from tests.support.cluster.logs import assert_kept, until_waiting, write
from tests.support.cluster.lost_replicas import go_on_without, pretend
from tests.support.cluster.members import assert_stays_out, member_urls, moved


def give_new_machines(cluster, ports, *names):
    """Returns the old ones, which keep their settings and their disks."""
    old, nodes = Replicas(cluster.settings), moved(cluster.settings, ports, *names).nodes
    nodes = [
        replace(each, dir=each.dir.with_suffix(".new")) if each.name in names else each for each in nodes
    ]
    cluster.settings = replace(cluster.settings, nodes=nodes)
    return old


async def recover_on_new_machines(cluster, ports):
    await cluster.voting(*cluster.names)
    await write(cluster, "n1", b"before")
    await cluster.kill(*cluster.names)
    old = give_new_machines(cluster, ports, "n2", "n3")
    declare_origin(cluster.folder("n1"), 0, untried=Untried(given_s=time.time()))
    await cluster.start(*cluster.names)
    await cluster.voting(*cluster.names)
    await write(cluster, "n1", b"after")
    return old


def test_a_replica_is_not_removed_until_the_others_have_all_of_history(check):
    async def test(cluster):
        await cluster.voting(*cluster.names)
        await cluster.kill("n1")
        finish_copying = pretend(cluster, "n5", num_lacking=1)
        with pytest.raises(InputError, match="yet to reach n5"):
            await recovery.remove_replica(cluster.settings, "n1")
        assert len(await member_urls(cluster.settings)) == 5
        finish_copying()
        await recovery.remove_replica(cluster.settings, "n1")
        assert len(await member_urls(cluster.settings)) == 4

    check(test, 5)


@pytest.mark.parametrize("is_lost", [False, True])
def test_a_second_machine_is_not_replaced_while_the_first_new_one_copies(check, ports, is_lost):
    async def test(cluster):
        await cluster.voting(*cluster.names)
        acknowledged = await write(cluster, "n1", b"before")
        finish_copying = pretend(cluster, "n2", num_lacking=1)
        await cluster.kill("n3")
        old = give_new_machines(cluster, ports, "n3")
        await cluster.start("n3")
        await until_waiting(cluster, "n3", "the earlier machine of n3 is still needed")
        assert await member_urls(cluster.settings) == set(map(raft_url, old.settings.nodes))
        await go_on_without(cluster, "n3") if is_lost else finish_copying()
        await assert_kept(cluster, acknowledged)
        await cluster.kill("n3")
        await assert_stays_out(old, "n3", "replaced by another machine")

    check(test)


def test_machines_that_a_recovery_replaced_do_not_resume_as_a_second_site(check, ports):
    async def test(cluster):
        old = await recover_on_new_machines(cluster, ports)
        await cluster.kill(*cluster.names)
        await cluster.start("n1", archived=1)
        await old.start("n2", "n3", archived=1)
        try:
            while not all("must not serve again" in each.waiting_for for each in old.backings.values()):
                assert all(each.vote_fault() for each in old.backings.values())
                await asyncio.sleep(0.05)
        finally:
            await old.kill("n2", "n3")

    check(test)


def test_a_running_majority_stops_once_it_reaches_a_node_with_a_later_history(check, ports):
    async def test(cluster):
        await cluster.voting(*cluster.names)
        await cluster.kill("n1")
        declare_origin(cluster.folder("n1"), 0)
        give_new_machines(cluster, ports, "n2", "n3")
        await cluster.start("n1", archived=1)
        for name in ("n2", "n3"):
            del cluster.backings[name]
            with pytest.raises(InputError, match="must not serve again"):
                await cluster._tasks.pop(name)

    check(test)


LIVE = Progress(Origin(), 9, 9, False, 1, site=7, replicas={"n1": "a", "n2": "b"})
LATER = replace(LIVE, origin=Origin(5, 3), taken_up=[Origin(), Origin(5, 3)])


@pytest.mark.parametrize(
    ("changes", "stops"),
    [
        ({}, True),
        ({"taken_up": [], "replicas": {"n1": "c", "n2": "b"}}, True),
        ({"taken_up": []}, False),
        ({"is_trial": True}, False),
        ({"site": 8}, False),
        ({"archived": 3}, False),
    ],
)
def test_only_the_sites_own_later_history_stops_a_replica(changes, stops):
    assert bool(why_superseded(LIVE, "a", {"b": replace(LATER, **changes)})) == stops


def test_a_machine_that_a_recovery_replaced_does_not_oust_its_replacement(check, ports):
    async def test(cluster):
        old = await recover_on_new_machines(cluster, ports)
        await cluster.kill("n3")
        await write(cluster, "n1", b"while n3 reboots")
        for _ in range(2):
            await assert_stays_out(old, "n3", "replaced by another machine")
        await cluster.start("n3")
        await cluster.voting("n3")

    check(test)
