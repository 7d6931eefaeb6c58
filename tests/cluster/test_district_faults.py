"""Districts, their planner and their stitcher fail while the plan changes. A test's id holds its seed.

SOUNDFIX_SEEDS=20 runs more of them.
"""

import itertools
import os
from dataclasses import dataclass

import numpy as np
import pytest

from soundfix.cluster.roles.calibrator import DISTRICTS, PLANNER, STITCHER
from soundfix.districts.options import DistrictOptions
from soundfix.model.calibration import NO_ROW, ClockIndex, Reason
from soundfix.store.schema.epochs import pack_calibration
from soundfix.store.schema.records import CALIBRATOR, district_seat
from tests.support.cluster.simulated_districts import Cluster, site_numbers
from tests.support.cluster.simulated_faults import begin_fault
from tests.support.districts.changing_plans import CARRIED_S, with_one_carried
from tests.support.districts.sites import altered_world, bisected, true_places_m, with_margins

FAULTS = (
    "pause",
    "cut",
    "kill",
    "wipe",
    *itertools.product((DISTRICTS, PLANNER, STITCHER), ("kill", "pause")),
)
END_S = 330


def changing_plans(world):
    """A mapped site is cut in two. An array is carried across. One half splits; a border moves; all merge."""
    then_m, now_m = true_places_m(world), true_places_m(world, world.header.end)
    home = bisected(then_m, 2, 1)
    plans = {85: with_margins(home.copy(), then_m)}
    home[world.changes["array"][0]] = 2
    plans[140] = with_margins(home.copy(), now_m)
    home[home == 2] = bisected(now_m[home == 2], 2, 3)
    plans[230] = with_margins(home.copy(), now_m)
    home[plans[230].margins[1][::2]] = 1
    plans[260] = with_margins(home.copy(), now_m, 900.0)
    plans[290] = with_margins(np.full(len(home), 5), now_m)
    return plans


def strike(cluster, fault):
    """Begin a fault, and return what ends it. A node is given long enough to lose its seats."""
    if isinstance(fault, str):
        seat = cluster.random.choice([CALIBRATOR, *map(district_seat, cluster.state.districts.numbers[-1:])])
        return begin_fault(cluster, cluster.holder_of(seat) or cluster.random.choice(cluster.nodes), fault)
    for child in cluster.children(fault[0]):
        child.paused = True
        if fault[1] == "kill":
            child.kill()
    return lambda: None


@dataclass
class Run:
    world: object
    cluster: Cluster
    epochs: dict
    """By number: the calibration, in the world's numbers of arrays."""
    serials: dict

    def since(self, now_s):
        numbers = [number for number, at_s in self.cluster.epochs_s.items() if at_s >= now_s]
        return [found for number, found in self.epochs.items() if number >= min(numbers)]


@pytest.fixture(scope="module", params=range(int(os.environ.get("SOUNDFIX_SEEDS", 1))))
def run(request, tmp_path_factory):
    world = altered_world("fernmoor", 5, with_one_carried, num_arrays=160, duration_s=END_S)
    plans, folder = changing_plans(world), tmp_path_factory.mktemp("nodes")
    with (
        pytest.MonkeyPatch.context() as patch,
        Cluster(patch, folder, world, DistrictOptions(80), plans, request.param) as cluster,
    ):
        cluster.start()
        cluster.call(node := cluster.leader(), node.service.ties.replace(world.ties))
        cluster.run_until(80)
        patch.setattr(DistrictOptions, "most_uncut", 0)
        cluster.trouble, faults = 0.02, itertools.cycle(cluster.random.sample(FAULTS, len(FAULTS)))
        for at_s in plans:
            cluster.run_until(at_s + cluster.random.uniform(0, 4))
            for fault in itertools.islice(faults, 2):
                end_fault = strike(cluster, fault)
                cluster.run(cluster.random.uniform(4, 6))
                end_fault()
                cluster.run(cluster.random.uniform(1, 3))
        cluster.trouble = 0.0
        cluster.run_until(END_S)
        stored, numbers = [], range(1, cluster.state.stored_epoch + 1)
        for node in cluster.nodes:
            with cluster.archive(node) as archive:
                arrays = site_numbers(world, archive.roster())
                epochs = {number: archive.districts.for_arrays(number, arrays) for number in numbers}
                serials = {number: archive.districts.site_epoch(number) for number in numbers}
            stored.append([pack_calibration(found, None) for found in epochs.values()])
        assert stored[0] == stored[1] == stored[2]
        assert cluster.state.districts.plan == serials[numbers[-1]].plan == len(plans)
    return Run(world, cluster, epochs, serials)


def test_plans_and_versions_only_rise_from_epoch_to_epoch(run):
    for before, after in itertools.pairwise(run.serials.values()):
        assert before.plan <= after.plan <= before.plan + 1
        assert all(serial >= before.versions.get(each, serial) for each, serial in after.versions.items())


def test_every_epoch_has_one_frame_and_one_time(run):
    """A version that was laid by another version's stitch would have the wrong axes, or the wrong time."""
    world, first = run.world, run.since(80)[0]
    truth = ClockIndex(first.clocks).read(reports := world.reports[5000:6000])[1]
    for found in run.since(80):
        assert [frame.name for frame in found.frames] == [first.frames[0].name]
        both = (first.arrays["clock"] != NO_ROW) & (found.arrays["clock"] != NO_ROW)
        assert both.sum() >= 0.95 * (first.arrays["clock"] != NO_ROW).sum() >= 0.85 * len(both)
        then_m, now_m = (
            each.placements["position_m"][each.arrays["placement"][both]] for each in (first, found)
        )
        assert np.quantile(np.linalg.norm((now_m - then_m)[:, :2], axis=1), 0.95) < 10
        apart_s = ClockIndex(found.clocks).read(reports)[1] - truth
        # Sounds cannot tell a slope of time across the ground from a wind, so only their sum is steady.
        wind_mps = found.regions["wind_mps"].mean(axis=0) - first.regions["wind_mps"].mean(axis=0)
        heard_m = first.placements["position_m"][first.arrays["placement"][reports["array"]], :2]
        apart_s += heard_m @ wind_mps / first.regions["speed_mps"].mean() ** 2
        assert np.ptp(np.nanquantile(apart_s, [0.05, 0.95])) < 0.03


def test_no_epoch_loses_a_placement_its_start_or_a_change(run):
    first, *later = run.since(180)
    assert (run.world.changes["array"][0], Reason.REBOOTED) in first.changes[["array", "what"]].tolist()
    for found in later:
        for table, fields in ("placements", ["array", "from_s"]), ("changes", ["array", "what", "number"]):
            assert set(getattr(first, table)[fields].tolist()) <= set(getattr(found, table)[fields].tolist())


def test_a_carried_array_is_found_in_its_new_district_and_keeps_its_old_place(run):
    world, found, array = run.world, run.since(0)[-1], run.world.changes["array"][0]
    old, new = np.sort(found.placements[found.placements["array"] == array], order="from_s")
    assert old["from_s"] == -np.inf and old["until_s"] <= new["from_s"] and new["until_s"] == np.inf
    assert abs(new["from_s"] - world.header.start - CARRIED_S) < 60
    carried_m = (true_places_m(world, world.header.end) - true_places_m(world))[array]
    assert np.linalg.norm((new["position_m"] - old["position_m"])[:2] - carried_m) < 25
    assert found.arrays["clock"][array] != NO_ROW


def test_every_version_is_soon_followed_by_an_epoch(run):
    epochs_s = np.array([*run.cluster.epochs_s.values(), run.cluster.now_s + 1])
    versions_s = np.array([at_s for (_, serial), at_s in run.cluster.versions_s.items() if serial])
    assert (epochs_s[epochs_s.searchsorted(versions_s, "right")] - versions_s).max() < 30
