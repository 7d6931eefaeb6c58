"""Which change to the set of replicas comes next, and the whole protocol in a seeded model."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from soundfix.cluster.files.origin import Origin
from soundfix.cluster.files.replica_set import Cause, Recovery, ReplicaSet
from soundfix.cluster.files.settings import NodeSettings, Settings
from soundfix.cluster.quorum.succession import Room, Survey, next_change, rank_spares, wanted_spares
from tests.cluster.simulated_replicas import Forked, Model

STEPS = 3000
GB = 10**9


def site(zones, num_replicas, hosts="0123456789"):
    """The nodes are named by their places in `zones`, from 0."""
    nodes = [
        NodeSettings(
            name=str(n),
            dir=Path(str(n)),
            zone=zone,
            host=hosts[n],
            replica=n < num_replicas,
            **dict(
                zip(("port", "peer_port", "etcd_port", "etcd_peer_port"), range(10 * n + 1, 99), strict=False)
            ),
        )
        for n, zone in enumerate(zones)
    ]
    return Settings(nodes=nodes)


def settle(settings, dead, replicas=ReplicaSet(), **survey):  # noqa: B008
    """Returns the replicas once no change is left to make."""
    while True:
        names = replicas.names(settings)
        voting, overdue = set(names) - set(dead), dict.fromkeys(dead, Cause.ABSENT)
        spares = [node for node in wanted_spares(settings, replicas) if node.name not in dead]
        found = Survey(**{"voting": voting, "placed": names, "overdue": overdue} | survey)
        if (change := next_change(settings, replicas, found, spares)) is None:
            return "".join(sorted(names))
        replicas = replicas.changed(*change, 0.0)


@pytest.mark.parametrize(
    ("zones", "num_replicas", "dead", "left"),
    [
        ("aaaa", 3, "2", "013"),
        ("aaa", 3, "2", "01"),
        ("aabab", 3, "2", "014"),
        # All three in one data centre would leave nothing if that were lost.
        ("aaba", 3, "2", "01"),
        ("abcad", 3, "2", "014"),
        ("aabbcab", 5, "4", "0123"),
        ("aabbcc", 5, "0", "12345"),
        ("aaaaaaa", 5, "34", "01256"),
        # With two places empty, a record would be on only two disks.
        ("aaaaa", 5, "34", "0124"),
    ],
)
def test_a_dead_replica_is_replaced_only_where_no_zone_gains_a_majority(zones, num_replicas, dead, left):
    assert settle(site(zones, num_replicas), dead) == left


def test_no_host_gets_a_second_replica():
    assert settle(site("aaaaa", 3, hosts="pqrps"), "2") == "014"


def test_nothing_changes_while_another_replica_is_only_restarting():
    assert settle(site("aaaaaa", 5), "34", overdue={"4": Cause.ABSENT}) == "01234"


@pytest.mark.parametrize(("are_complete", "left"), [(True, "012"), (False, "234")])
def test_votes_go_back_to_a_data_centre_that_returns_once_all_history_is_copied(are_complete, left):
    replicas = ReplicaSet()
    for name, cause in zip("0134", [Cause.LOST, Cause.LOST, Cause.ADDED, Cause.ADDED], strict=True):
        replicas = replicas.changed(name, cause, 0.0)
    assert settle(site("aabbb", 3), "", replicas, are_complete=are_complete) == left


def test_a_spare_needs_etcd_and_room_for_all_of_history():
    replica = Room(True, 0, GB, 100 * GB)
    rooms = {
        "small": Room(True, 100 * GB, GB, 0),
        "nearly whole": Room(True, 12 * GB, GB, 90 * GB),
        "large": Room(True, 500 * GB, GB, 0),
        "failed before": Room(True, 900 * GB, GB, 0),
        "no etcd": Room(False, 900 * GB, GB, 0),
        "silent": None,
    }
    replicas = ReplicaSet().changed("failed before", Cause.ABSENT, 0.0)
    assert rank_spares(replicas, rooms, replica) == ["large", "nearly whole", "failed before"]


def test_a_side_gives_way_to_a_recovery_unless_the_operator_has_since_given_up_its_source():
    recovered = ReplicaSet(Origin(7, 1), 2, recovery=Recovery("n3", Origin(), 0))
    assert recovered.replaces(ReplicaSet().changed("n3", Cause.ABSENT, 0.0))
    assert not recovered.replaces(ReplicaSet().changed("n3", Cause.LOST, 0.0))
    assert not recovered.replaces(ReplicaSet(Origin(5, 1)))
    assert not replace(recovered, recovery=None).replaces(ReplicaSet())


@pytest.mark.parametrize(("count", "spares"), [(3, 0), (3, 2), (5, 0), (5, 2)])
def test_no_order_of_faults_loses_a_record_or_lets_two_sides_serve(count, spares):
    counts = [Model(seed, count, spares).run(STEPS) for seed in range(100)]
    for kind in ("absent", "added", "resumed after a change", "stood in"):
        assert sum(each[kind] for each in counts) > 20


@pytest.mark.parametrize(("rule", "count"), [("removal first", 3), ("ask for changes", 3), ("own voters", 5)])
def test_the_model_fails_without_a_rule(rule, count):
    with pytest.raises(Forked):
        for seed in range(2000):
            Model(seed, count, 0, without=rule).run(STEPS)
