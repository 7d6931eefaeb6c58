"""A site that has nothing to locate rests, and a sound or a fault ends that. All in virtual time."""

import itertools
import os

import pytest

from soundfix.cluster.roles.messages import Calibrated
from soundfix.model.report import Report
from soundfix.store.schema.records import LEADER, Beat, encode_entry, encode_record
from tests.support.cluster.simulated_faults import (
    FAULTS,
    Radio,
    Witness,
    begin_fault,
    check_promises,
    enrol,
    identity,
    new_cluster,
    world,  # noqa: F401
)
from tests.support.cluster.simulation import CalibratorWorker

# ruff: noqa: F811
QUIET_S = 60.0
SEQS = itertools.count(1)


@pytest.fixture
def seed():
    return 0


@pytest.fixture
def cluster(monkeypatch, tmp_path, world, seed):
    """It has one epoch, and is resting. The world's first sound is most of a minute away."""
    first_epoch = CalibratorWorker.receive

    async def only_one_epoch(worker, timeout_s):
        return await first_epoch(worker, timeout_s) if worker._base is None else Calibrated(None, False, 3.0)

    monkeypatch.setattr(CalibratorWorker, "receive", only_one_epoch)
    with new_cluster(monkeypatch, tmp_path, world, seed) as cluster:
        cluster.start_s -= QUIET_S
        cluster.start()
        cluster.enrolled = enrol(cluster, world)
        cluster.until(lambda: is_resting(cluster))
        yield cluster


def is_resting(cluster):
    return all(node.gauge("resting") for node in cluster.nodes if node.service and not node.paused)


def send(cluster, node, kind):
    fields = {} if kind == "heartbeat" else {"reliability": 0.0}
    report = Report(array="spare", boot=1, seq=next(SEQS), time=cluster.wall_s, kind=kind, **fields)
    cluster.call(node, node.service.submit([report]))


def other_than(cluster, node):
    return next(each for each in cluster.nodes if each is not node)


def test_heartbeats_wake_nobody_and_no_seat_moves(cluster):
    leader, num_entries = cluster.leader(), len(cluster.records)
    num_writes = leader.gauge("archive_seconds_count")
    for node in cluster.nodes * 20:
        send(cluster, node, "heartbeat")
        cluster.run(2.0)
        assert is_resting(cluster) and cluster.leader() is leader
        assert all(each.ready for each in node.service.health())
    assert len(cluster.records) - num_entries <= 60 + 50
    assert leader.gauge("archive_seconds_count") - num_writes <= 2
    send(cluster, leader, "gunshot")
    cluster.run(2.0)
    assert not any(node.gauge("resting") for node in cluster.nodes)
    assert [node for node in cluster.nodes if node.gauge("leading")] == [leader]


@pytest.mark.parametrize("fault", ["pause", "cut", "kill", "core"])
def test_a_sound_that_finds_the_leader_gone_brings_another_within_half_a_second(cluster, fault):
    begin_fault(cluster, old := cluster.leader(), fault)
    began_s = cluster.now_s
    send(cluster, other_than(cluster, old), "gunshot")
    cluster.until(lambda: cluster.leader() not in (None, old))
    assert cluster.now_s - began_s < 0.5


def test_a_rest_that_was_announced_before_a_sound_and_lands_after_it_excuses_nothing(cluster):
    old = cluster.leader()
    holds, position = dict(old.service._presence.holds), int(old.gauge("log_position"))
    late = Beat(old.name, cluster.wall_s, cluster.wall_s, [LEADER], holds, 0, position=position, rest_s=10.0)
    old.paused = True
    send(cluster, other_than(cluster, old), "gunshot")
    cluster.land(encode_entry([encode_record(late)]), 0.0)
    cluster.until(lambda: cluster.leader() not in (None, old), limit_s=0.5)


@pytest.mark.parametrize("seat", ["leading", "calibrating"])
def test_a_node_lost_in_silence_is_shown_and_replaced_and_the_others_rest_again(cluster, seat):
    (old := cluster.holder(seat)).kill()
    witness = other_than(cluster, old)
    cluster.until(lambda: witness.gauge("nodes_alive") == 2, limit_s=13.5)
    cluster.until(lambda: cluster.holder(seat), limit_s=4.0)
    cluster.until(lambda: is_resting(cluster))
    old.start()
    cluster.until(lambda: old.service.ready and old.gauge("nodes_alive") == 3, limit_s=2.0)


@pytest.mark.parametrize("seed", range(int(os.environ.get("SOUNDFIX_SEEDS", 2))))
def test_every_promise_holds_when_sounds_begin_after_a_fault_at_rest(cluster, world, seed):
    radio, witness, cluster.trouble = Radio(cluster, world), Witness(cluster), 0.05
    radio.acknowledged.update(map(identity, cluster.enrolled))
    cluster.run(world.reports["received_s"][0] - cluster.wall_s - cluster.random.uniform(0, 12))
    end_fault = begin_fault(cluster, cluster.leader(), FAULTS[seed % len(FAULTS)])
    while not radio.done:
        witness.attend()
        radio.step()
        cluster.step()
        if end_fault and cluster.wall_s > world.header.start + 5:
            end_fault = end_fault()
    cluster.trouble = 0.0
    cluster.run(8)
    check_promises(cluster, world, radio, witness)


def test_brief_faults_at_rest_do_not_make_the_next_takeover_slow(cluster):
    for _ in range(4):
        (old := cluster.leader()).paused, began_s = True, cluster.now_s
        send(cluster, other_than(cluster, old), "gunshot")
        cluster.until(lambda old=old: cluster.leader() not in (None, old))
        assert cluster.now_s - began_s < 0.5
        cluster.run(1.5)
        old.paused = False
        cluster.run(1.0)
        cluster.until(lambda: is_resting(cluster))
