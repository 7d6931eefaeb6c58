"""A first map comes before the growth of other maps, and before the distant past."""

from types import SimpleNamespace

import pytest

from soundfix.cluster.roles import old_debts
from soundfix.cluster.roles.calibration.precedence import Precedence
from soundfix.cluster.roles.spare_cpus import Allowance
from soundfix.store.schema.records import Usage


def node_of(shares, num_cpus=4, cpu_s=20.0):
    """Return a node whose districts have each ended a round at time 0, with these shares mapped."""
    precedence = Precedence(num_cpus)
    for district, share in enumerate(shares):
        precedence.end(district, 0.0, cpu_s, share)
    return precedence


@pytest.mark.parametrize(
    ("shares", "num_cpus", "giving_way"),
    [
        ([0, 0, 0.87, 0.96], 4, [2, 3]),
        ([0, 0.87, 0.87, 0.96], 4, [3]),
        ([0, 0.96, 0.96, 0.96], 4, []),
        ([0, 0.92, 0.92, 0.96, 0.96], 4, [1, 2, 3, 4]),
        ([0.92, 0.92, 0.99, 0.99], 4, []),
        ([0, 0, 0.87, 0.96], 32, []),
    ],
)
def test_districts_give_way_to_far_needier_ones_that_fill_the_machine(shares, num_cpus, giving_way):
    precedence = node_of(shares, num_cpus)
    assert [each for each in range(len(shares)) if precedence.begin(each, 1.0)] == giving_way


def test_one_that_only_waits_for_sounds_holds_up_nothing_until_its_round_proves_long():
    precedence = node_of([0, 0, 0.95], cpu_s=0.1)
    assert not any(precedence.begin(each, 10.0) for each in range(3))
    assert precedence.begin(2, 60.0) and precedence.is_short(60.0)
    precedence.forget(0)
    assert not precedence.begin(2, 60.0)


def test_ground_that_can_never_be_mapped_holds_up_nothing_for_long():
    precedence, waits = node_of([0, 0, 0.95]), []
    for now_s in range(20, 600, 20):
        for district in (0, 1):
            precedence.end(district, now_s, 20.0, 0.0)
        waits.append(precedence.begin(2, now_s))
    assert waits[0] and not any(waits[15:]) and not precedence.is_short(now_s)


def test_old_debts_wait_for_a_first_map_although_processors_are_left_idle(monkeypatch):
    presence = SimpleNamespace(name="n1", holds={"district/1": 1})
    usages = SimpleNamespace(of=lambda _: Usage(3.0, 1.0, 14e9, idle_cores=1.5))
    monkeypatch.setattr(old_debts.time, "monotonic", lambda: 1.0)
    assert old_debts.must_hold_old_debts(presence, None, usages, node_of([0, 0.95, 0.95]))
    assert not old_debts.must_hold_old_debts(presence, None, usages, node_of([0.95, 0.95, 0.95]))


def test_a_first_map_may_use_every_processor_but_a_district_that_is_taken_over_may_not():
    allowance, starting, taking = Allowance(4), node_of([0, 0.95]), node_of([0.95, 0.95, 0.95])
    taking.begin(3, 0.0)
    for precedence, is_late, expected in (
        (starting, False, [4]),
        (taking, False, [2]),
        (starting, True, [0, 1]),
    ):
        for _ in range(3):
            allowance.look(1.0, 1.0, 0.5, is_late, precedence.cpu_share(5.0))
        assert allowance.num_cpus in expected
