"""A core that is not needed as a standby locates nothing, and can still take over."""

import pytest

from soundfix.cluster.serving.peers import Peers
from soundfix.simulator.truth import make_world
from soundfix.store.schema.records import CALIBRATOR, LEADER, Beat
from tests.support.site.site import Run


@pytest.fixture(scope="module")
def world():
    return make_world("fernmoor", 12, num_arrays=400, duration_s=50)


@pytest.fixture(scope="module")
def steady(world):
    run = Run(world)
    run.start()
    run.until(40)
    return run


def with_spare(world):
    run = Run(world)
    run.start()
    spare = run.start(lead=False)
    spare.is_spare = True
    run.until(20)
    return run, spare


@pytest.mark.parametrize("warned", [True, False])
def test_a_cold_core_carries_on_the_feed_without_the_backfill(world, steady, warned):
    run, spare = with_spare(world)
    for site in run.sites:
        site.adopt(2, run.calibration)
    run.until(29)
    assert spare.is_cold
    spare.is_spare = not warned
    run.until(30)
    assert spare.is_cold != warned
    del run.sites[0]
    run.until(30.5)
    spare.lead()
    run.until(40)
    assert len(steady.located().keys() - run.located().keys()) <= 1
    assert len(run.feed) < 1.03 * len(steady.feed)


def test_a_former_leader_stands_by_for_a_while_and_then_goes_cold(world):
    run = Run(world)
    former = run.start()
    former.is_spare = True
    run.until(22)
    former.stand_by()
    run.until(40)
    assert not former.is_cold
    run.until(43)
    assert former.is_cold


def test_a_quiet_sites_cores_stay_hot():
    assert not with_spare(make_world("fernmoor", 12, num_arrays=100, duration_s=30))[1].is_cold


def spare_nodes(seats, unable=(), silent=()):
    """Return the nodes that take themselves for spare, each by the beats that it has heard."""
    spare = set()
    for name, holds in seats.items():
        peers = Peers(name, len(seats), 0.0, 0.0)
        for node, held in seats.items():
            able = [] if node in unable else [LEADER]
            peers.hear(Beat(node, 0.0, 0.0, able, dict.fromkeys(held, 1), 0), 8.0 if node in silent else 10.0)
        if name not in {*unable, *silent} and peers.is_spare(holds, 10.0):
            spare.add(name)
    return spare


def test_a_majority_of_the_nodes_lead_or_stand_by():
    three = {"a": [CALIBRATOR], "b": [], "c": [LEADER]}
    assert spare_nodes(three) == {"a"}
    assert spare_nodes(three, unable=["b"]) == spare_nodes(three, silent=["c"]) == set()
    five = three | {"d": [], "e": []}
    assert spare_nodes(five) == {"a", "e"}
    assert spare_nodes(five, silent=["b"]) == {"a"}
    assert spare_nodes({"a": [LEADER, CALIBRATOR]}) == set()
