"""An outage's sounds are located with whatever time the machine has to spare, and with no more."""

import asyncio
import contextlib
import os
from types import SimpleNamespace

import pytest

from soundfix.cluster.roles import spare_cpus
from soundfix.cluster.roles.spare_cpus import Allowance, Loan, SpareCpus


class Machine:
    """Live work and the host's thefts fall evenly on its four processors."""

    def __init__(self):
        self.allowance, self.loan = Allowance(4), Loan(4)

    def run(self, span_s, live_cores, wanted_cores=4.0, waiting=0.0, pause_s=0.003):
        """Return how many processors the background has in each second."""
        found, left = [], 1 - live_cores / 4
        for _ in range(span_s):
            own = min(self.allowance.num_cpus + self.loan.num_cpus, 4)
            idle_s = [left] * (4 - own) + [max(left - wanted_cores / max(own, 1), 0.0)] * own
            self.allowance.look(1.0, 0.7, 0.7 * waiting)
            self.loan.look(1.0, idle_s, self.allowance.num_cpus, waiting, pause_s)
            found.append(self.allowance.num_cpus + self.loan.num_cpus)
        return found


@pytest.mark.parametrize(("live_cores", "num_cpus"), [(1.2, 3), (2.7, 2), (3.2, 1)])
def test_the_background_gets_the_processors_that_live_work_leaves_idle(live_cores, num_cpus):
    found = Machine().run(600, live_cores)
    assert max(found) == num_cpus and set(found[20:]) == {num_cpus}


def test_a_background_that_keeps_up_is_lent_nothing_and_one_that_has_caught_up_gives_back():
    machine = Machine()
    assert set(machine.run(60, 2.0, wanted_cores=0.3)) == {1}
    assert machine.run(30, 2.0)[-1] > 1
    assert machine.run(20, 2.0, wanted_cores=0.3)[-1] == 1


def test_a_loan_ends_at_once_when_the_node_is_late_and_soon_when_the_idle_time_goes():
    machine = Machine()
    assert machine.run(30, 2.7)[-1] == 2
    assert set(machine.run(30, 2.7, pause_s=0.02)) == {1}
    assert machine.run(30, 2.7)[-1] == 2
    assert set(machine.run(30, 3.8)[3:]) == {1}


def test_cores_that_wait_for_their_host_beside_idle_processors_do_not_keep_the_background_paused():
    assert min(Machine().run(60, 2.0, waiting=0.8)[15:]) >= 1
    assert max(Machine().run(60, 3.0, waiting=0.8)[15:]) == 0


def told_by(node, monkeypatch, until_s):
    """Return what a node with busy cores, and one processor that is never idle, tells its children."""
    now_s, left = [0.0], []
    monkeypatch.setattr(spare_cpus, "time", SimpleNamespace(monotonic=lambda: now_s[0]))
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(4)))
    monkeypatch.setattr(spare_cpus, "_core_times_s", lambda: {1: (1.5 * now_s[0], 0.0)})
    monkeypatch.setattr(spare_cpus, "processor_times_s", lambda: {"idle": [0.35 * now_s[0]] * 3 + [0.0]})

    async def sleep(span_s):
        now_s[0] += span_s
        left.append(os.pread(node._file, 1, 0)[0])
        if now_s[0] > until_s:
            raise TimeoutError

    monkeypatch.setattr(asyncio, "sleep", sleep)
    with contextlib.suppress(TimeoutError):
        asyncio.run(node.run())
    return left


@pytest.fixture
def node(monkeypatch):
    monkeypatch.setenv(spare_cpus._VARIABLE, "")
    return SpareCpus()


def test_the_node_tells_its_children_of_a_loan(node, monkeypatch):
    left = told_by(node, monkeypatch, 11)
    assert (left[1], left[-1]) == (3, 2)


@pytest.mark.parametrize(
    ("mapping_share", "until_s", "is_mild"), [(0, 20, False), (0, 40, True), (1, 20, True)]
)
def test_a_pause_is_milder_in_a_cold_start_and_once_it_has_lasted(
    node, monkeypatch, mapping_share, until_s, is_mild
):
    node.is_node_late, node.mapping_share = lambda _: True, lambda _: mapping_share
    assert told_by(node, monkeypatch, until_s)[-1] == (
        spare_cpus._MILD_PAUSE if is_mild else spare_cpus._PAUSE
    )
