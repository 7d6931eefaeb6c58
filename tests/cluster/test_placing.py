"""Where etcd's lead goes."""

import itertools

from soundfix.cluster.quorum.placing import Burden, better_place

FAST_S, SLOW_S = 0.002, 0.08
FREE, LEADING, CALIBRATING = (Burden(FAST_S, seats) for seats in ([], ["leader"], ["calibrator"]))


def test_the_lead_goes_to_the_writer_or_else_to_the_replica_with_least_to_do():
    assert better_place(FREE, {"a": LEADING, "b": CALIBRATING}) == "a"
    assert better_place(CALIBRATING, {"c": FREE}) == "c"
    assert better_place(LEADING, {"b": CALIBRATING, "c": FREE}) is None
    assert better_place(FREE, {"b": FREE}) is None
    assert better_place(FREE, {}) is None


def test_the_lead_leaves_a_slow_disk_even_the_writers_but_not_for_another_slow_one():
    assert better_place(Burden(SLOW_S, ["leader"]), {"a": CALIBRATING}) == "a"
    assert better_place(FREE, {"c": Burden(SLOW_S, ["leader"])}) is None
    assert better_place(Burden(SLOW_S, []), {"c": Burden(SLOW_S / 2, [])}) is None


def test_the_lead_comes_to_rest_after_one_move():
    for syncs_s in itertools.product([0.001, 0.009, 0.02, 0.05, 0.2], repeat=3):
        burdens = dict(zip("abc", map(Burden, syncs_s, ([], ["leader"], ["calibrator"])), strict=True))

        def next_after(name, burdens=burdens):
            return better_place(burdens[name], {other: b for other, b in burdens.items() if other != name})

        for name in burdens:
            assert next_after(next_after(name) or name) is None
