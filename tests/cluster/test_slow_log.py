"""Seats and clocks beside a slow log, or on nodes that are short of time, in virtual time."""

import numpy as np
import pytest

from soundfix.cluster.serving.seats import SeatLost
from soundfix.model.calibration import Calibration
from soundfix.store.schema.records import CALIBRATOR, LEADER, Claim
from tests.support.cluster.seats import HOLDERS, WITHOUT_N2, cluster, holders, world
from tests.support.cluster.simulated_faults import Radio, begin_fault
from tests.support.cluster.simulation import Cluster
from tests.support.store.ledgers import START_S

__all__ = ["cluster", "world"]


def watch_moves(cluster):
    """Return a list that gains the time of each move of a seat to another node."""

    def note(record, outcome):
        if isinstance(record, Claim) and outcome.taken and nodes[record.seat] != record.node:
            nodes[record.seat] = record.node
            moves_s.append(cluster.now_s)

    service, moves_s = cluster.nodes[-1].service, []
    nodes = {name: seat.node for name, seat in service._state.seats.items()}
    service._replica.observers.append(note)
    return moves_s


def play(cluster, radio, duration_s):
    until_s = cluster.now_s + duration_s
    cluster.until(lambda: radio.step() or cluster.now_s > until_s, duration_s + 1)


@pytest.mark.parametrize("times_s", [(1.0, 5.0), (6.0, 9.0)], ids=str)
def test_no_seat_moves_while_writes_take_seconds_or_when_that_ends(cluster, world, times_s):
    radio, moves_s = Radio(cluster, world, cluster.nodes[-1:]), watch_moves(cluster)
    state = cluster.nodes[-1].service._state
    term = state.seats[CALIBRATOR].term
    cluster.write_s = lambda: cluster.random.uniform(*times_s)
    play(cluster, radio, 40)
    cluster.write_s = float
    play(cluster, radio, 15)
    assert moves_s == [] and holders(cluster) == HOLDERS and state.seats[CALIBRATOR].term == term


def test_no_seat_moves_when_the_log_has_been_down_for_all(cluster):
    moves_s = watch_moves(cluster)
    endings = [begin_fault(cluster, node, "cut") for node in cluster.nodes]
    cluster.run(12)
    for end_fault in reversed(endings):
        end_fault()
        cluster.run(0.05)
    cluster.run(10)
    assert moves_s == [] and holders(cluster) == HOLDERS


def test_takeovers_damp_themselves_while_nodes_keep_falling_silent_and_are_quick_again_later(cluster):
    moves_s, began_s = watch_moves(cluster), cluster.now_s
    while cluster.now_s < began_s + 90:
        (node := cluster.random.choice(cluster.nodes[:-1])).paused = True
        cluster.run(cluster.random.uniform(0.4, 1.5))
        node.paused = False
        cluster.run(0.5)
    assert (np.array(moves_s) > began_s + 50).sum() <= 2
    for node in cluster.nodes:
        assert node.service._seats._damping.extra_patience_s(1000 + cluster.now_s + 300) < 0.2


def test_a_short_pause_every_half_minute_makes_no_takeover_slower(monkeypatch, tmp_path):
    with Cluster(monkeypatch, tmp_path, Calibration(), START_S) as cluster:
        cluster.start()
        for _ in range(4):
            cluster.run(28)
            (paused := cluster.leader()).paused = True
            cluster.until(cluster.leader, limit_s=0.5)
            cluster.run(1.5)
            paused.paused = False


def test_a_seat_is_not_handed_back_to_a_node_that_trails_the_log(cluster):
    slow = cluster.nodes[1]
    end_fault, seen = begin_fault(cluster, slow, "pause"), []
    cluster.run(2)

    def poll_late():
        seen.append(len(cluster.records))
        slow.log._visible = seen[max(len(seen) - 100, 0)]
        slow.log._grown.set()

    slow.log.poll = poll_late
    end_fault()
    cluster.run(40)
    assert holders(cluster) == WITHOUT_N2
    del slow.log.poll
    cluster.until(lambda: holders(cluster) == HOLDERS)


@pytest.mark.parametrize("write_s", [0.35, 1.2])
def test_a_node_that_restarts_beside_a_slow_log_keeps_the_right_time(monkeypatch, tmp_path, write_s):
    with Cluster(monkeypatch, tmp_path, Calibration(), START_S) as cluster:
        cluster.start()
        cluster.write_s, node = lambda: write_s, cluster.nodes[-1]
        cluster.run(5)
        node.kill()
        node.start()
        cluster.until(lambda: node.service.ready)
        for _ in range(30):
            assert all(abs(each.service.now_s() - cluster.wall_s) < 0.01 for each in cluster.nodes)
            cluster.run(1)


def test_a_node_does_not_renew_a_term_whose_resignation_is_still_on_its_way(monkeypatch, tmp_path):
    with Cluster(monkeypatch, tmp_path, Calibration(), START_S) as cluster:
        cluster.start()
        cluster.write_s, leader = lambda: 1.0, cluster.leader()
        cluster.run(5)
        leader.service._seats._won[LEADER].ending.set_result(SeatLost("it gives way"))
        cluster.run(10)
        assert cluster.leader() not in (None, leader)
