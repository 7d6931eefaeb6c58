"""Where etcd's lead goes."""

import itertools

from soundfix.cluster.quorum.placing import LEAVING, Burden, better_place

FAST_S, SLOW_S = 0.002, 0.08
FREE, LEADING, CALIBRATING = (Burden(FAST_S, seats) for seats in ([], ["leader"], ["calibrator"]))


def test_the_lead_leaves_a_seat_for_the_replica_with_least_to_do():
    assert better_place(LEADING, {"b": CALIBRATING, "c": FREE}) == "c"
    assert better_place(LEADING, {"b": CALIBRATING}) == "b"
    assert better_place(FREE, {"a": LEADING, "b": FREE}) is None
    assert better_place(LEADING, {}) is None


def test_the_lead_leaves_a_slow_disk_even_for_a_seat_but_not_for_another_slow_one():
    assert better_place(Burden(SLOW_S, []), {"a": LEADING}) == "a"
    assert better_place(LEADING, {"c": Burden(SLOW_S, [])}) is None
    assert better_place(Burden(SLOW_S, []), {"c": Burden(SLOW_S / 2, [])}) is None


def test_the_lead_comes_to_rest_after_one_move():
    for syncs_s in itertools.product([0.001, 0.009, 0.02, 0.05, 0.2], repeat=3):
        burdens = dict(zip("abc", map(Burden, syncs_s, ([], ["leader"], ["calibrator"])), strict=True))

        def next_after(name, burdens=burdens):
            return better_place(burdens[name], {other: b for other, b in burdens.items() if other != name})

        for name in burdens:
            assert next_after(next_after(name) or name) is None


def test_the_lead_leaves_a_slow_machine_and_is_not_given_to_one():
    slow, lagging = Burden(FAST_S, [], pause_s=0.03), Burden(FAST_S, [], lags=True)
    assert better_place(slow, {"a": LEADING, "b": CALIBRATING}) == "b"
    assert better_place(lagging, {"a": LEADING}) == "a"
    assert better_place(LEADING, {"b": slow, "c": lagging}) is None
    assert better_place(slow, dict.fromkeys("bc", Burden(FAST_S, [], pause_s=0.02))) is None


def test_the_lead_leaves_a_slow_machine_also_when_most_replicas_are_on_such():
    slow, quick = Burden(FAST_S, [], pause_s=0.03), Burden(FAST_S, ["leader"], pause_s=0.003)
    assert better_place(slow, {"b": slow, "c": slow, "d": slow, "e": quick}) == "e"
    assert better_place(quick, dict.fromkeys("bcde", slow)) is None


def test_the_lead_leaves_a_machine_whose_host_takes_much_more_time_than_another_s():
    def robbed(share, *seats):
        return Burden(FAST_S, list(seats), stolen_share=share)

    assert better_place(robbed(0.25), {"b": robbed(0.2), "c": robbed(0.03, "leader")}) == "c"
    assert better_place(robbed(0.25), {"b": robbed(0.2)}) is None
    assert better_place(LEAVING, {"b": robbed(0.4), "c": robbed(0.2, "leader")}) == "c"
