"""The leader cuts a site into parts and places them by itself, through losses and arrivals of nodes."""

import time
from dataclasses import asdict

import numpy as np
import pytest

from soundfix.cli.status import _capacity, _state
from soundfix.cluster import processors
from soundfix.cluster.roles import cores, parts_planner, placer
from soundfix.cluster.roles.core import Core
from soundfix.cluster.roles.cores import CoreRole
from soundfix.cluster.serving import usage
from soundfix.cluster.serving.offloading import Offloaded
from soundfix.districts.plan import Plan
from soundfix.model.calibration import Calibration
from soundfix.simulator.truth import make_world, true_calibration
from soundfix.site.balancing.loads import PartOptions
from soundfix.store.schema.district_epochs import Chain
from soundfix.store.schema.records import LEADER, PARTS_PLAN_KEY, Usage, seat_kind
from tests.support.cluster.simulated_faults import (
    Radio,
    Witness,
    check_promises,
    delay_log,
    enrol,
    identity,
    new_cluster,
)
from tests.support.cluster.simulation import Cluster
from tests.support.store.ledgers import START_S, report


class Run:
    def __init__(self, cluster, world):
        cluster.start()
        self.cluster, self.radio, self.witness = cluster, Radio(cluster, world), Witness(cluster)
        self.radio.acknowledged.update(map(identity, enrol(cluster, world)))

    @property
    def ledger(self):
        return next(node for node in self.cluster.nodes if node.service).service._replica.ledger

    def crews(self):
        return {seat: nodes for seat, nodes in self.ledger.state.placing.items() if seat_kind(seat) == LEADER}

    def is_placed(self):
        """Return whether each part is held by its first node, and has one standby that runs."""
        running = {node.name: node for node in self.cluster.nodes if node.service}
        return len(self.crews()) > 1 and all(
            len(nodes) == 2
            and self.ledger.state.seats[seat].node == nodes[0]
            and all(name in running and seat in running[name].cores for name in nodes)
            for seat, nodes in self.crews().items()
        )

    def until(self, condition, limit_s):
        def playing():
            self.witness.attend()
            self.radio.step()
            return condition()

        self.cluster.until(playing, limit_s)


def test_a_site_splits_outlives_its_leader_shares_with_a_newcomer_and_merges_again(monkeypatch, tmp_path):
    world = make_world("fernmoor", 6, duration_s=50, events_per_array_s=0.008)
    with new_cluster(monkeypatch, tmp_path, world, 0, num_nodes=4) as cluster:
        cluster.parts = PartOptions(load_hz=65.0, settle_s=10.0)
        run = Run(cluster, world)
        run.until(lambda: run.ledger.setting(PARTS_PLAN_KEY).version, 20)
        # The new parts read their ground, and own none of it yet.
        (lost := cluster.leader()).kill()
        run.until(lambda: run.ledger.setting(PARTS_PLAN_KEY).version > 2 and run.is_placed(), 15)
        run.until(lambda: len(run.ledger.state.checkpoints) == len(run.crews()) >= 2, 3)
        lost.start()
        run.until(lambda: lost.name in set().union(*run.crews().values()) and run.is_placed(), 25)
        run.until(lambda: run.radio.done and not run.ledger.state.placing, 80)
        assert sum(seat_kind(seat) == LEADER for seat in run.ledger.state.seats) == 1
        until_s = cluster.now_s + 8
        run.until(lambda: cluster.now_s > until_s, 10)
        check_promises(cluster, world, run.radio, run.witness)


@pytest.mark.parametrize(("is_backlog", "splits"), [(True, False), (False, True)])
def test_a_backlog_does_not_split_a_site_where_as_many_live_reports_do(
    monkeypatch, tmp_path, is_backlog, splits
):
    """55 s of 1,000 arrays' reports come within 5.5 s, and 25 to 75 s late."""
    world = make_world("fernmoor", 12, num_arrays=1000, duration_s=90)
    reports, start_s = world.reports, world.header.start
    times_s = reports["received_s"] - start_s
    delays_s = np.where(times_s < 55, 75 - 0.9 * times_s, 0.0)
    reports["received_s"] += delays_s
    reports["array_time_s"] += delays_s * (not is_backlog)
    reports[:] = reports[reports["received_s"].argsort()]
    with Cluster(monkeypatch, tmp_path, true_calibration(world), start_s + 52) as cluster:
        cluster.parts = PartOptions(load_hz=1000.0)
        run = Run(cluster, world)
        run.until(lambda: cluster.wall_s > start_s + 90 or run.ledger.setting(PARTS_PLAN_KEY).version, 60)
        assert bool(run.ledger.setting(PARTS_PLAN_KEY).version) == splits
        assert cluster.wall_s > start_s + 75


def test_a_standby_that_never_gets_ready_is_replaced(monkeypatch, tmp_path):
    monkeypatch.setattr(placer, "_READY_WITHIN_S", 12.0)
    world = make_world("fernmoor", 6, duration_s=6, events_per_array_s=0.008)
    with new_cluster(monkeypatch, tmp_path, world, 0) as cluster:
        cluster.parts = PartOptions(arrays=550)
        run = Run(cluster, world)
        run.until(run.is_placed, 30)
        (broken,) = [node for node in cluster.nodes if node.name == run.crews()[LEADER][1]]
        broken.service._core.ready = lambda seat: False
        (third,) = set(cluster.nodes) - {broken, cluster.leader()}
        run.until(lambda: run.crews()[LEADER][1:] == [third.name] and third.service._core.ready(LEADER), 40)


def test_parts_leave_a_node_that_lags_but_is_never_silent(monkeypatch, tmp_path):
    world = make_world("fernmoor", 6, duration_s=6, events_per_array_s=0.008)
    with new_cluster(monkeypatch, tmp_path, world, 0, num_nodes=4) as cluster:
        cluster.parts = PartOptions(arrays=550)
        run = Run(cluster, world)
        run.until(run.is_placed, 30)
        delay_log(cluster, slow := cluster.leader(), 0.18)
        run.until(lambda: LEADER not in map(seat_kind, slow.service.seats) and cluster.leader(), 15)
        states = {node.name: _state(asdict(node)) for node in cluster.leader().service.health()}
        assert states.pop(slow.name) == "lagging" and set(states.values()) == {"ready"}


def test_no_core_keeps_the_arrays_of_a_large_cold_start_for_a_second(monkeypatch, tmp_path):
    with Cluster(monkeypatch, tmp_path, Calibration(), START_S) as cluster:
        cluster.parts = PartOptions(arrays=100)
        cluster.start()
        node = cluster.leader()
        cluster.run(3)
        cluster.call(
            node, node.service.submit([report(f"a{each}", time=cluster.wall_s) for each in range(900)])
        )
        cluster.until(lambda: node.service._replica.ledger.setting(PARTS_PLAN_KEY).value, limit_s=0.6)
        plan = Chain(Plan).unpack(node.service._replica.ledger.setting(PARTS_PLAN_KEY).value)
        assert (plan.districts, len(plan.read(0, 2000))) == ([0], 0)


@pytest.mark.parametrize(
    ("busy_cores", "spare_cores", "splits"), [(0.95, 3, True), (0.7, 3, False), (1.6, 0.8, False)]
)
def test_a_part_splits_only_if_its_own_core_is_the_limit(
    monkeypatch, tmp_path, busy_cores, spare_cores, splits
):
    world = make_world("fernmoor", 6, duration_s=16, events_per_array_s=0.004)
    monkeypatch.setattr(CoreRole, "cpu_s", lambda _: {LEADER: busy_cores * time.monotonic()})
    with new_cluster(monkeypatch, tmp_path, world, 0) as cluster:
        cluster.hardware = lambda: Usage(spare_cores, 1.0, 14e9)
        run = Run(cluster, world)
        run.until(lambda: cluster.now_s > 19 or run.crews(), 20)
        assert bool(run.crews()) == splits


def test_a_sudden_load_is_shared_within_ten_seconds_and_the_placing_outlasts_a_power_cut(
    monkeypatch, tmp_path
):
    world = make_world("fernmoor", 7, duration_s=12, events_per_array_s=0.008)
    with new_cluster(monkeypatch, tmp_path, world, 0, num_nodes=4) as cluster:
        cluster.parts = PartOptions(load_hz=30.0)
        run = Run(cluster, world)
        run.until(lambda: run.ledger.setting(PARTS_PLAN_KEY).version == 2, 20)
        assert cluster.wall_s < world.header.start + 10 and run.is_placed()
        placing, late = run.ledger.state.placing, cluster.nodes[-1]
        assert any(late.name in nodes for nodes in placing.values())
        for node in cluster.nodes:
            node.kill()
        for node in cluster.nodes[:-1]:
            node.start()
        cluster.until(cluster.leader)
        cluster.run(5)
        assert run.ledger.state.placing == placing
        first = cluster.nodes[0].service
        first._state.placing = placing | {"district/1": [late.name, first.name], "district/2": [first.name]}
        assert not first._calibrator.able("district/1") and first._calibrator.able("district/2")
        first._state.placing = placing
        cluster.until(run.is_placed, 35)


def test_a_small_site_gets_no_plan_and_no_placing(monkeypatch, tmp_path):
    world = make_world("grove", 6, duration_s=12)
    with new_cluster(monkeypatch, tmp_path, world, 0) as cluster:
        run = Run(cluster, world)
        run.until(lambda: run.radio.done, 60)
        assert (run.ledger.setting(PARTS_PLAN_KEY).version, run.ledger.state.placing) == (0, {})


def test_a_rate_passes_over_a_process_starting_and_begins_again_with_a_new_process():
    rates = usage.Rates()
    found = [rates.look(2.0 * look, {"a": cpu_s}) for look, cpu_s in enumerate([0, 2, 3, 4, 0, 2])]
    assert found == [{}, {}, {}, {"a": 0.5}, {}, {}]


@pytest.mark.parametrize(
    ("cpu", "memory", "is_limited"), [("50000 100000", "4000000000", True), ("max 100000", "max", False)]
)
def test_a_machine_offers_no_more_than_its_container_allows(monkeypatch, tmp_path, cpu, memory, is_limited):
    monkeypatch.setattr(usage, "_CGROUP", tmp_path)
    whole = usage.ThisMachine(runs_etcd=False)()
    (tmp_path / "cpu.max").write_text(cpu)
    (tmp_path / "memory.max").write_text(memory)
    worker, replica = (usage.ThisMachine(runs_etcd)() for runs_etcd in (False, True))
    assert (worker.cores < 0.5 and worker.memory_bytes < 4e9) == is_limited == (worker.cores != whole.cores)
    assert replica.memory_bytes < worker.memory_bytes


def test_a_machine_offers_only_the_time_that_its_host_leaves_it(monkeypatch, tmp_path):
    monkeypatch.setattr(processors, "_STAT", tmp_path / "stat")
    monkeypatch.setattr(usage, "_CGROUP", tmp_path)
    monkeypatch.setattr(usage.os, "sched_getaffinity", lambda _: range(4))
    machine = usage.ThisMachine(runs_etcd=False)
    for ticks in range(0, 20_000, 1000):
        processors._STAT.write_text(
            "".join(f"cpu{n} {2 * ticks} 0 0 {ticks} 0 0 0 {ticks} 0 0\n" for n in range(4))
        )
        found = machine()
    assert 0.2 < found.stolen_share < 0.5 and found.cores <= 4 * (1 - found.stolen_share)
    for burst in range(1, 6):
        processors._STAT.write_text(f"cpu0 {8 * ticks} 0 0 {4 * ticks} 0 0 0 {10**6 * burst} 0 0\n")
        assert machine().stolen_share < 0.5


def test_status_says_whether_the_site_would_survive_a_loss(monkeypatch, tmp_path):
    world = make_world("grove", 6, duration_s=20)
    with new_cluster(monkeypatch, tmp_path, world, 0) as cluster:
        cluster.hardware = lambda: Usage(1.5, 1.0, 14e9, serving_cores=0.5, all_cores=2.0)
        run = Run(cluster, world)
        witness, lost = cluster.nodes[0].service, cluster.nodes[-1]
        run.until(lambda: witness.capacity().survives_loss and witness.capacity().used_share == 0.25, 15)
        assert "It would survive losing any one, at 31%." in _capacity(asdict(witness.capacity()))
        lost.kill()
        run.until(lambda: not witness.capacity().survives_loss, 15)
        assert "the log would lose its majority" in _capacity(asdict(witness.capacity()))


def test_a_node_begins_no_standby_while_another_of_its_cores_catches_up(monkeypatch, tmp_path):
    world = make_world("fernmoor", 6, duration_s=6, events_per_array_s=0.008)
    monkeypatch.setattr(Core, "is_catching_up", True)
    with new_cluster(monkeypatch, tmp_path, world, 0) as cluster:
        cluster.parts = PartOptions(arrays=350)
        run = Run(cluster, world)
        run.until(lambda: run.ledger.setting(PARTS_PLAN_KEY).version >= 2, 30)
        assert all(run.ledger.state.seats[seat].node == nodes[0] for seat, nodes in run.crews().items())
        assert not run.is_placed()
        monkeypatch.setattr(Core, "is_catching_up", False)
        run.until(run.is_placed, 10)


@pytest.mark.parametrize(("serving_cores", "is_wary"), [(1.5, True), (0.5, False)])
def test_on_full_machines_a_slow_successor_keeps_its_seat_and_a_lost_one_does_not(
    monkeypatch, tmp_path, serving_cores, is_wary
):
    world = make_world("grove", 6, duration_s=30)
    with new_cluster(monkeypatch, tmp_path, world, 0, num_nodes=4) as cluster:
        cluster.hardware = lambda: Usage(0.5, 1.0, 14e9, serving_cores=serving_cores, all_cores=2.0)
        run = Run(cluster, world)
        run.until(lambda: cluster.wall_s > world.header.start + 8, 30)
        (lost := cluster.leader()).kill()
        run.until(lambda: cluster.leader() not in (None, lost), 0.6)
        (slow := cluster.leader()).paused, paused_s = True, cluster.now_s
        witness = next(node for node in cluster.nodes if node not in (lost, slow))
        run.until(lambda: witness.service._state.seats[LEADER].node != slow.name, 5)
        assert (cluster.now_s - paused_s > 2) == is_wary


def test_only_the_leader_begins_a_core_of_a_whole_site_that_is_about_to_be_cut(monkeypatch, tmp_path):
    monkeypatch.setattr(cores, "_SURELY_CUT_ARRAYS", -1)
    monkeypatch.setattr(cores, "_FIRST_CUT_S", 10.0)
    monkeypatch.setattr(CoreRole, "_keeps_spare", lambda _: True)
    with new_cluster(monkeypatch, tmp_path, make_world("grove", duration_s=5), 0) as cluster:
        cluster.start()
        cluster.until(lambda: cluster.leader() and all(node.service.ready for node in cluster.nodes), 5)
        cluster.run(2)
        assert [node for node in cluster.nodes if node.cores] == [cluster.leader()]
        cluster.until(lambda: all(node.cores for node in cluster.nodes), 15)


def test_a_dear_survey_of_a_large_site_is_repeated_soon_only_if_a_part_is_too_full(monkeypatch, tmp_path):
    world, surveys = make_world("fernmoor", 6, duration_s=1, events_per_array_s=0.008), []
    with new_cluster(monkeypatch, tmp_path, world, 0) as cluster:
        cluster.parts = PartOptions(arrays=550)
        run = Run(cluster, world)
        run.until(run.is_placed, 30)
        monkeypatch.setattr(parts_planner, "LARGE_ARRAYS", 0)
        monkeypatch.setattr(parts_planner, "_packed_steps", lambda *_: surveys.append(None) or ([], 2.0))
        monkeypatch.setattr(Offloaded, "elsewhere", Offloaded.here)
        run.until(lambda: surveys, 10)
        cluster.run(20)
        assert len(surveys) == 1
        monkeypatch.setattr(parts_planner, "_fullest_hz", lambda *_: 20_000.0)
        run.until(lambda: len(surveys) == 3, 12)
