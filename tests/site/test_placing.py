"""Seats are shared among machines, through losses and arrivals."""

from collections import Counter
from dataclasses import replace

import numpy as np
import pytest

from soundfix.districts.plan import Plan
from soundfix.site.balancing.demands import demands_of
from soundfix.site.balancing.placing import Job, Machine, placed

GB = 1e9


class Site:
    """Its nodes do at once as they are told."""

    def __init__(self, cores, num_parts, num_districts, seed=0):
        self.draw = np.random.default_rng(seed)
        self.machines = {f"n{number}": Machine(each, 14 * GB) for number, each in enumerate(cores)}
        self.jobs, self.placing = {}, {}
        for kind, count, least, most in (
            ("part", num_parts, 0.4, 0.6),
            ("district", num_districts, 0.1, 0.25),
        ):
            for number, each in enumerate(self.draw.uniform(least, most, count)):
                self.jobs[f"{kind}/{number}"] = Job(
                    is_part=kind == "part", cores=each, memory_bytes=0.8 * GB, able=self.machines
                )
        self.settle()

    def look(self, may_move=True):
        self.placing = placed(self.placing, self.jobs, self.machines, may_move, may_relieve=True)

    def settle(self):
        for _ in range(12):
            before = self.placing, dict(self.jobs)
            self.look()
            for seat, nodes in self.placing.items():
                assert len(set(nodes)) == len(nodes)
                self.jobs[seat] = replace(self.jobs[seat], holder=nodes[0], ready=nodes[1:])
            if (self.placing, self.jobs) == before:
                return
        raise AssertionError("the placing never settles")

    def scale(self, factor):
        self.jobs = {seat: replace(job, cores=factor() * job.cores) for seat, job in self.jobs.items()}

    def of(self, kind):
        return {seat: nodes for seat, nodes in self.placing.items() if seat.startswith(kind)}

    def holders(self, kind):
        return {seat: nodes[0] for seat, nodes in self.of(kind).items()}

    def strains(self, kind=""):
        cores = Counter()
        for seat, nodes in self.of(kind).items():
            for node, share in zip(nodes, (1, 0.75 * self.jobs[seat].is_part), strict=False):
                cores[node] += share * self.jobs[seat].cores
        return np.array([cores[node] / machine.cores for node, machine in self.machines.items()])


SIZES = {"province": ([2.6] * 3 + [3.3] * 3, 8, 32), "reserve": ([2.2] * 5 + [3.1] * 15, 31, 130)}


@pytest.mark.parametrize("size", SIZES)
def test_machines_share_by_their_cores_and_hold_the_site_after_losing_any_one(size):
    for lost in (0, 3, 5):
        site = Site(*SIZES[size], seed=lost)
        assert site.strains().max() < 1.15 * site.strains().mean()
        assert max(Counter(map(tuple, site.of("part").values())).values()) == 1
        before, name = site.placing, f"n{lost}"
        del site.machines[name]
        for seat, nodes in before.items():
            site.jobs[seat] = replace(site.jobs[seat], holder=nodes[nodes[0] == name])
        site.look(may_move=False)
        assert all(len(nodes) == 2 and name not in nodes for nodes in site.placing.values())
        assert all(site.placing[seat] == nodes for seat, nodes in before.items() if name not in nodes)
        assert site.strains("part").max() < 0.8
        site.settle()
        assert site.strains().max() < 1.1


def test_noise_in_the_measurements_moves_nothing():
    site = Site(*SIZES["reserve"])
    jobs, num_changed = site.jobs, 0
    for _ in range(10):
        before = site.placing
        site.jobs = {seat: replace(job, cores=jobs[seat].cores) for seat, job in site.jobs.items()}
        site.scale(lambda: site.draw.uniform(0.95, 1.05))
        site.settle()
        num_changed += sum(site.placing[seat] != nodes for seat, nodes in before.items())
    assert num_changed <= 2


def test_a_new_machine_takes_its_share_and_no_part_is_left_without_a_ready_standby():
    site = Site([3.0] * 5, 8, 32)
    site.machines["new"], before = Machine(3.0, 14 * GB), site.of("part")
    for _ in range(3):
        site.look()
        assert all({*nodes} <= {*site.placing[seat]} for seat, nodes in before.items())
    site.settle()
    assert site.strains()[-1] > 0.75 * site.strains().mean()
    assert site.strains("part")[-1] > 0.5 * site.strains("part").mean()
    assert all(len(nodes) == 2 for nodes in site.placing.values())


def test_districts_stay_where_they_are_while_their_machines_have_room():
    site = Site([8.0] * 3, 2, 20)
    site.machines["new"], before = Machine(8.0, 14 * GB), site.holders("district")
    site.settle()
    assert site.holders("district") == before


def test_districts_leave_strained_machines_only_once_the_cold_start_is_over():
    site = Site([2.0] * 3, 2, 30)
    site.machines["new"], before = Machine(2.0, 14 * GB), site.holders("district")
    site.machines.update({node: replace(each, memory_bytes=99 * GB) for node, each in site.machines.items()})
    for is_starting in (True, False):
        site.jobs = {seat: replace(job, is_starting=is_starting) for seat, job in site.jobs.items()}
        site.settle()
        assert (site.holders("district") == before) == is_starting


def test_a_machine_with_many_cores_gets_no_more_than_its_memory_holds():
    site = Site([30.0, 3.0, 3.0, 3.0], 4, 32)
    num_processes = sum("n0" in nodes[: 1 + site.jobs[seat].is_part] for seat, nodes in site.placing.items())
    assert 10 <= num_processes <= 14


def test_standbys_are_shed_under_overload_and_come_back():
    site = Site([3.0] * 3, 6, 10)
    site.scale(lambda: 2.0)
    site.settle()
    assert len(site.of("part")) == 6
    assert any(len(nodes) == 1 for nodes in site.of("part").values())
    assert site.strains("part").max() <= 1.0
    site.scale(lambda: 0.5)
    site.settle()
    assert all(len(nodes) == 2 for nodes in site.of("part").values())


def test_one_machine_holds_everything_and_a_seat_that_stays_never_leaves_it():
    site = Site([2.0], 4, 5)
    assert {tuple(nodes) for nodes in site.placing.values()} == {("n0",)}
    largest = max(site.jobs, key=lambda seat: site.jobs[seat].cores)
    site.jobs[largest] = replace(site.jobs[largest], stays=True)
    site.machines["new"] = Machine(30.0, 60 * GB)
    site.settle()
    assert [seat for seat, node in site.holders("part").items() if node == "n0"] == [largest]


def test_small_districts_do_not_all_go_to_the_node_with_the_fewest_parts():
    plans = [Plan(np.arange(900) % count, dict.fromkeys(range(count), np.zeros(0, int))) for count in (2, 6)]
    machines = {f"n{number}": Machine(3.0, 14 * GB) for number in range(5)}
    jobs = {
        f"{is_part}/{number}": Job(is_part=is_part, able=machines, **demand._asdict())
        for is_part, demands in zip((True, False), demands_of(*plans, np.full((900, 2), 0.75)), strict=True)
        for number, demand in demands.items()
    }
    placing = placed({}, jobs, machines, may_move=False)
    assert max(Counter(placing[seat][0] for seat in jobs if not jobs[seat].is_part).values()) <= 2


def test_a_node_with_no_other_part_stands_by_however_small_it_is():
    site = Site([0.25] * 3, 1, 3)
    assert len(site.placing["part/0"]) == 2


def test_standbys_move_so_that_no_loss_overloads_a_node():
    machines = {name: Machine(2.0, 14 * GB) for name in "abc"}
    before = {"part/0": ["a", "b"], "part/1": ["a", "b"], "part/2": ["b", "c"], "part/3": ["c", "a"]}
    jobs = {
        seat: Job(
            is_part=True,
            is_heavy=True,
            stays=True,
            cores=cores,
            memory_bytes=GB,
            able=machines,
            holder=before[seat][0],
            ready=before[seat][1:],
        )
        for seat, cores in zip(before, (0.7, 0.7, 0.5, 0.6), strict=True)
    }
    after = placed(before, jobs, machines, may_move=True)
    assert {after["part/0"][1], after["part/1"][1]} == {"b", "c"}


@pytest.mark.parametrize("seed", range(4))
def test_no_loss_leaves_one_of_five_nodes_with_three_of_nine_parts(seed):
    site, draw = Site([2.5, 2.35, 2.5, 2.5, 2.5, 2.75], 0, 0), np.random.default_rng(seed)
    site.jobs = {
        f"part/{number}": Job(is_part=True, is_heavy=True, cores=cores, memory_bytes=GB, able=site.machines)
        for number, cores in enumerate(draw.uniform(0.55, 0.65, 9))
    }
    site.settle()
    for lost in site.machines:
        assert max(Counter(nodes[nodes[0] == lost] for nodes in site.placing.values()).values()) == 2


def test_parts_leave_a_node_that_lags_one_by_one_for_their_standbys_and_no_others_move():
    site = Site([3.0] * 6, 8, 0)
    before = site.placing
    site.jobs = {seat: replace(job, stays=seat == "part/0") for seat, job in site.jobs.items()}
    site.machines[slow] = replace(site.machines[slow := before["part/0"][0]], lags=True)
    for count in range(1, 1 + list(site.holders("part").values()).count(slow)):
        site.look(may_move=False)
        assert sum(site.placing[seat] != before[seat] for seat in before) == count
    assert site.placing == {
        seat: nodes[::-1] if nodes[0] == slow else nodes for seat, nodes in before.items()
    }
    site.settle()
    assert slow not in set().union(*site.placing.values())


def test_a_node_that_lags_keeps_its_parts_if_they_would_overload_the_others():
    site = Site([1.4] * 3, 6, 0)
    before = site.holders("part")
    site.machines["n0"] = replace(site.machines["n0"], lags=True)
    site.settle()
    assert site.holders("part") == before


def test_a_node_that_lags_is_not_given_a_part_back_however_full_the_others_become():
    site = Site([3.0] * 6, 8, 0)
    site.machines["n0"] = replace(site.machines["n0"], lags=True)
    site.settle()
    site.scale(lambda: 4.0)
    site.settle()
    assert "n0" not in site.holders("part").values()


def test_a_part_leaves_a_machine_of_many_slow_processors_only_if_one_is_too_little_for_it():
    site = Site([3.0] * 6, 9, 0)
    site.machines["n0"] = replace(site.machines["n0"], speed=0.45)
    site.scale(lambda: 0.5)
    site.settle()
    assert "n0" in site.holders("part").values()
    site.scale(lambda: 2.0)
    site.settle()
    assert "n0" not in site.holders("part").values()


@pytest.mark.parametrize(
    ("speed", "late", "num_moved"), [(1.0, "n0", 0), (0.78, "n0", 1), (0.78, "n0 n5", 0)]
)
def test_a_late_part_goes_to_a_much_quicker_standby_unless_others_are_late_too(speed, late, num_moved):
    site = Site([3.0] * 6, 10, 0)
    before = site.placing
    site.machines["n0"] = replace(site.machines["n0"], speed=speed)
    for node in late.split():
        site.machines[node] = replace(site.machines[node], has_late_part=True)
    site.look(may_move=False)
    moved = [seat for seat in before if site.placing[seat] != before[seat]]
    assert len(moved) == num_moved and all(site.placing[seat] == before[seat][::-1] for seat in moved)


@pytest.mark.parametrize(("num_nodes", "most_parts", "fewest_parts"), [(20, 8, 5), (6, 10, 9)])
def test_replicas_get_fewer_parts_if_most_nodes_are_none(num_nodes, most_parts, fewest_parts):
    machines = {f"n{number}": Machine(3.0, 14 * GB, is_replica=number < 5) for number in range(num_nodes)}
    job = Job(is_part=True, cores=0.4, memory_bytes=GB, able=machines)
    placing = placed({}, {f"part/{number}": job for number in range(round(1.85 * num_nodes))}, machines, True)
    assert fewest_parts <= sum(machines[nodes[0]].is_replica for nodes in placing.values()) <= most_parts
    assert all(len(nodes) == 2 for nodes in placing.values())
