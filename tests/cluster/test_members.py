"""Who is a member of etcd, while machines are removed, replaced and moved, and what a node says meanwhile."""

import asyncio
import json
import shutil
import signal
import socket
import sys

import pytest
from msgspec.structs import replace

from bench.replicas import Replicas
from soundfix.cluster import recovery
from soundfix.cluster.quorum.etcd_member import raft_url
from tests.support.cluster.logs import assert_kept, until_waiting, write
from tests.support.cluster.members import assert_stays_out, member_urls, moved, with_new_ports
from tests.support.cluster.sites import eventually


def test_a_removed_replica_stays_out_and_the_rest_can_restart_meanwhile(check):
    async def test(cluster):
        acknowledged = await write(cluster, "n1", b"on five")
        for name in ("n5", "n4"):
            await cluster.kill(name)
            await recovery.remove_replica(cluster.settings, name)
        await assert_stays_out(cluster, "n5", "was removed")
        await cluster.kill("n1")
        shutil.rmtree(cluster.folder("n1"))
        await cluster.start("n1")
        await assert_kept(cluster, acknowledged, ["n1", "n2", "n3"])
        assert await member_urls(cluster.settings) == set(map(raft_url, cluster.settings.nodes[:3]))

    check(test, 5)


def test_voters_that_the_settings_no_longer_list_are_named(check):
    async def test(cluster):
        await cluster.voting(*cluster.names)
        await cluster.kill("n5", "n1")
        cluster.settings = replace(cluster.settings, nodes=cluster.settings.nodes[:3])
        await cluster.start("n1")
        while cluster.backings["n1"].unlisted_voters() != ["n4", "n5"]:
            await asyncio.sleep(0.05)
        assert cluster.backings["n2"].unlisted_voters() == []

    check(test, 5)


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="a new etcd member waits 10 s for each other one")
def test_a_replica_regains_its_vote_without_waiting_for_a_silent_one(check):
    async def test(cluster):
        await cluster.voting(*cluster.names)
        await cluster.kill("n5", "n1")
        silent = cluster.settings.node("n5")
        with socket.create_server((silent.host, silent.etcd_peer_port)):
            await cluster.start("n1")
            await asyncio.wait_for(cluster.voting("n1"), 8)

    check(test, 5)


def test_a_replica_can_restart_before_two_new_ones_have_joined(check, ports):
    async def test(cluster):
        acknowledged = await write(cluster, "n1", b"on three")
        nodes = list(cluster.settings.nodes)
        for number in (4, 5):
            folder = nodes[0].dir.with_name(f"n{number}")
            nodes.append(with_new_ports(replace(nodes[0], name=folder.name, dir=folder, port=number), ports))
        await cluster.kill("n1")
        acknowledged |= await write(cluster, "n2", b"on two")
        cluster.settings = replace(cluster.settings, nodes=nodes)
        await cluster.start("n1")
        await assert_kept(cluster, acknowledged)

    check(test)


def test_a_replica_can_move_back_to_an_address_that_it_had(check, ports):
    async def test(cluster):
        acknowledged, first = await write(cluster, "n1", b"before"), cluster.settings
        for settings in (moved(first, ports, "n3"), first):
            await cluster.kill("n3")
            cluster.settings = settings
            await cluster.start("n3")
            await assert_kept(cluster, acknowledged)

    check(test)


def test_a_replaced_machine_does_not_take_the_vote_back(check, ports):
    async def test(cluster):
        acknowledged = await write(cluster, "n3", b"before")
        old = Replicas(cluster.settings)
        await cluster.kill("n3")
        *others, n3 = moved(cluster.settings, ports, "n3").nodes
        cluster.settings = replace(
            cluster.settings, nodes=[*others, replace(n3, dir=n3.dir.with_name("new"))]
        )
        await cluster.start("n3")
        await cluster.voting("n3")
        await assert_stays_out(old, "n3", "replaced by another machine")
        shutil.rmtree(old.folder("n3"))
        await assert_stays_out(old, "n3", "another machine is running as n3")
        assert await member_urls(cluster.settings) == set(map(raft_url, cluster.settings.nodes))
        await assert_kept(cluster, acknowledged)

    check(test)


def test_replicas_that_have_all_moved_name_the_way_out(check, ports):
    async def test(cluster):
        await write(cluster, "n1", b"before")
        await cluster.kill(*cluster.names)
        cluster.settings = moved(cluster.settings, ports, *cluster.names)
        await cluster.start(*cluster.names)
        while not any("recover --from-archive" in each.waiting_for for each in cluster.backings.values()):
            await asyncio.sleep(0.05)

    check(test)


def test_after_a_power_cut_nobody_waits_for_a_replica_that_had_no_vote(check, monkeypatch):
    async def test(cluster):
        with monkeypatch.context() as full_disk:
            full_disk.setattr("soundfix.cluster.quorum.voter._MEMBER_BYTES", 1 << 80)
            await cluster.kill("n3")
            acknowledged = await write(cluster, "n1", b"without n3")
            await cluster.start("n3")
            await until_waiting(cluster, "n3", "the disk is full")
            assert cluster.backings["n3"].vote_fault()
            await cluster.kill("n3")
        acknowledged |= await write(cluster, "n1", b"on two voters")
        for name in ("n1", "n2"):
            while len((await cluster.backings[name].holding()).members or ()) != 2:
                await asyncio.sleep(0.05)
        await cluster.kill("n1", "n2")
        await cluster.start("n1", "n2")
        await assert_kept(cluster, acknowledged, ["n1", "n2"])

    check(test)


def test_a_paused_member_is_shown_and_then_restarted(check, monkeypatch):
    monkeypatch.setattr("soundfix.cluster.quorum.etcd_member._STILL_LOOKS", 8)

    async def test(cluster):
        acknowledged = await write(cluster, "n2", b"before")
        cluster.signal("n1", signal.SIGSTOP)
        await until_waiting(cluster, "n1", "its etcd member")
        await assert_kept(cluster, acknowledged)

    check(test)


def test_a_replica_with_no_vote_serves_and_is_shown_as_failing(site):
    site.up("--nodes", "3")
    first, *_, last = site.nodes
    site.kill(last)
    site.report(first)
    full = "import runpy, soundfix.cluster.quorum.voter as v; v._MEMBER_BYTES = 1 << 80; "
    arguments = last["command"][last["command"].index("node") :]
    site.start([sys.executable, "-c", full + "runpy.run_module('soundfix', run_name='__main__')", *arguments])
    site.report(last)
    eventually(lambda: "it has no vote: the disk is full" in site.why_not_ready(last))
    eventually(lambda: b"it has no vote: the disk is full" in site.call(first, "/v1/nodes", "viewer"))
    assert [node["ready"] for node in json.loads(site.call(first, "/v1/nodes", "viewer"))["nodes"]][
        -1
    ] is False
    assert b"soundfix_faults 1" in site.call(last, "/metrics", "viewer")
