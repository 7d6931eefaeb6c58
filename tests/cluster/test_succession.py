"""Random schedules of faults against the rules by which spares take places."""

from collections import Counter

import pytest

from soundfix.cluster.quorum import succession
from tests.support.cluster.simulated_replicas import Forked, Model, names_of

STEPS = 3000
SITES = [(3, 0), (3, 1), (3, 4), (5, 2)]


@pytest.mark.parametrize(("count", "spares"), SITES)
def test_no_schedule_loses_an_entry_or_lets_two_sides_serve(count, spares):
    runs = (Model(seed, count, spares, snapshots=seed % 2 == 1).run(STEPS) for seed in range(20))
    counts = sum(runs, Counter())
    assert counts["votes taken"] and counts["resumed beside silent nodes"] and counts["stood in"]
    assert bool(counts["spares promoted"]) == bool(spares)


def fill_place(model, spare):
    """n0 takes the vote of the replica that it cannot reach."""
    model.take_vote("n0")
    while spare not in names_of(model.committed.voters) or any(
        model.disks[name].known is not model.committed for name in names_of(model.committed.voters)
    ):
        model.start_member(spare)


def restart_on_snapshot(model, name, *others):
    model.up, model.disks[name] = {name, *others}, model.copies[name]
    for each in [name, *others] * 3:
        model.start_member(each)
        model.write(each)


def old_disk_meets_replaced_member():
    model = Model(0, 3, 1)
    model.cut = {frozenset(("n2", other)) for other in ("n0", "n1", "n3")}
    fill_place(model, "n3")
    model.running, model.cut = {"n2"}, model.cut - {frozenset(("n2", "n1"))}
    model.disks["n1"] = model.copies["n1"]
    model.compare_disks("n1")
    model.write("n2")


def old_disk_meets_former_replicas():
    model = Model(0, 3, 2)
    for dead, spare in (("n2", "n3"), ("n1", "n4")):
        model.kill(dead)
        fill_place(model, spare)
    model.up.add("n1")
    model.start_member("n1")
    model.running.clear()
    restart_on_snapshot(model, "n0", "n1", "n2")


def random_schedules():
    for seed in range(5000, 5011):
        Model(seed, 3, 2, snapshots=seed % 2 == 1).run(STEPS)


line_up = succession.line_up
RULES = {
    "has_room": (random_schedules, lambda *_: True),
    "wait_for_outsiders": (random_schedules, lambda *_: None),
    "hold_back": (old_disk_meets_replaced_member, lambda lineup, name, step, given_up: step),
    "line_up": (
        old_disk_meets_former_replicas,
        lambda *given: line_up(*given)._replace(is_contradicted=False),
    ),
}


@pytest.mark.parametrize("rule", RULES)
def test_each_rule_is_what_keeps_some_schedule_safe(monkeypatch, rule):
    schedule, stand_in = RULES[rule]
    schedule()
    monkeypatch.setattr(succession, rule, stand_in)
    with pytest.raises(Forked):
        schedule()
