"""The first node to be ready after a power cut does not end up with every district."""

import asyncio
from collections import Counter

import pytest

from soundfix.cluster.roles.calibration.district_seat import DistrictSeat
from soundfix.cluster.roles.calibrator import CalibratorRole
from soundfix.districts.options import DistrictOptions
from soundfix.simulator.truth import make_world
from soundfix.site.balancing.placing import Job, Machine, placed
from soundfix.store.schema.records import Usage, district_seat
from tests.support.cluster.simulated_districts import Cluster
from tests.support.districts.sites import bisected, true_places_m, with_margins

NUM_DISTRICTS = 16


def holders(cluster):
    nodes = {number: cluster.holder_of(district_seat(number)) for number in cluster.state.districts.numbers}
    return {number: node.name for number, node in nodes.items() if node}


@pytest.fixture
def cluster(monkeypatch, tmp_path):
    """Its districts are held, but do no work."""
    world = make_world("fernmoor", 5, num_arrays=64, duration_s=10, events_per_array_s=0.1)
    places_m = true_places_m(world)
    plans = {12: with_margins(bisected(places_m, NUM_DISTRICTS, 1), places_m)}
    monkeypatch.setattr(DistrictOptions, "most_uncut", 0)
    monkeypatch.setattr(DistrictSeat, "work", lambda *_: asyncio.Event().wait())
    monkeypatch.setattr("soundfix.cluster.roles.placer.Placer._is_starting", lambda _: False)
    monkeypatch.setattr("soundfix.cluster.roles.placer._FIRST_MAP_CORES", 0.2)
    with Cluster(monkeypatch, tmp_path, world, DistrictOptions(80), plans) as cluster:
        cluster.hardware = lambda: Usage(cores=2.0, speed=1.0, memory_bytes=14e9)
        cluster.start()
        cluster.until(lambda: len(holders(cluster)) == NUM_DISTRICTS, 60)
        cluster.run(15)
        yield cluster


def cut_power(cluster, monkeypatch, late_s):
    """All nodes beat again at once, but only the first can calibrate in the next so many seconds."""
    for node in cluster.nodes:
        node.kill()
    ready_s, able = cluster.now_s + late_s, CalibratorRole.able

    def able_later(role, seat):
        return (role._node.presence.name == "n1" or cluster.now_s > ready_s) and able(role, seat)

    monkeypatch.setattr(CalibratorRole, "able", able_later)
    cluster.start()
    cluster.until(lambda: len(holders(cluster)) == NUM_DISTRICTS, 60)


def test_nodes_that_are_ready_some_seconds_later_keep_their_districts(cluster, monkeypatch):
    before = holders(cluster)
    cut_power(cluster, monkeypatch, late_s=12)
    assert holders(cluster) == before


def test_the_districts_spread_again_if_one_node_had_to_take_them_all(cluster, monkeypatch):
    cut_power(cluster, monkeypatch, late_s=45)
    assert set(holders(cluster).values()) == {"n1"}
    cluster.until(lambda: max(Counter(holders(cluster).values()).values()) <= NUM_DISTRICTS // 2, 40)


def test_a_district_that_a_third_node_has_taken_can_be_moved():
    machines = {name: Machine(2.0, 14e9) for name in "abc"}
    job = Job(is_part=False, cores=0.2, memory_bytes=1e8, able=machines, holder="c")
    jobs = {district_seat(number): job for number in range(1, 16)}
    after = placed({seat: ["a", "b"] for seat in jobs}, jobs, machines, may_move=True)
    assert Counter(nodes[0] for nodes in after.values())["c"] <= 7
