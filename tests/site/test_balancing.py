"""The parts' plan follows the load. `Ground` checks at each plan that no part gains what it has not read."""

from dataclasses import replace

import numpy as np
import pytest

from soundfix.cluster.roles.parts_planner import _COUNT_EVERY_S, _READ_AHEAD_S
from soundfix.districts.cutting.places import around
from soundfix.districts.plan import NO_DISTRICT, WHOLE_SITE, Plan
from soundfix.model.report import REPORT
from soundfix.site.balancing.blocks import Block, Blocks
from soundfix.site.balancing.grouping import OVERFULL
from soundfix.site.balancing.loads import IDLE_CORES, REPORT_COST_S, Loads, PartOptions, count_reports
from soundfix.site.balancing.planning import is_small, peak_arrays
from tests.support.open_bugs import open_bug
from tests.support.site.ground import PEAK_HZ, Ground

MOST_HZ, MOST_ARRAYS = OVERFULL * PartOptions().load_hz, OVERFULL * PartOptions().arrays


def divided_districts(ground):
    pairs = np.unique([ground.districts.home, ground.plan.home], axis=1)
    return set(np.flatnonzero(np.bincount(pairs[0]) > 1))


@pytest.mark.parametrize("is_cut", [False, True])
def test_a_site_that_one_core_holds_never_gets_a_plan(is_cut):
    ground = Ground(12_000, is_cut=is_cut)
    assert ground.settle() == 0
    assert ground.num_places_read == 0


@pytest.mark.parametrize("seed", [11, 12])
def test_a_province_is_cut_into_compact_parts_of_whole_districts_with_no_look_at_places(seed):
    ground = Ground(65_000, seed)
    ground.loads_hz = ground.uneven_hz()
    assert ground.settle() <= 2
    assert ground.read_hz().max() <= MOST_HZ
    assert len(ground.plan.districts) <= 9
    assert ground.read_hz().sum() < 1.25 * ground.loads_hz.sum()
    assert (divided_districts(ground), ground.num_places_read) == (set(), 0)
    ground.assert_margins_hold_just_what_is_near()
    plan = ground.plan
    for _ in range(5):
        ground.look(may_recut=True)
    assert ground.plan is plan


def test_a_part_reads_the_whole_margin_of_a_district_that_is_not_yet_mapped():
    ground = Ground(30_000)
    ground.is_placed = ground.draw.random(ground.count) < 0.8
    ground.settle()
    assert len(ground.plan.districts) > 1
    for district in ground.districts.districts:
        part = ground.plan.home[ground.districts.own(district, ground.count)[0]]
        assert np.isin(ground.districts.margins[district], ground.plan.read(part, ground.count)).all()


def test_an_uncut_site_is_divided_by_regions_and_is_whole_again_once_it_has_long_been_quiet():
    ground = Ground(12_000, is_cut=False)
    ground.loads_hz = 2.5 * ground.uneven_hz()
    ground.settle()
    assert ground.read_hz().max() <= MOST_HZ
    assert np.unique([ground.region, ground.plan.home], axis=1).shape[1] == len(np.unique(ground.region))
    ground.assert_margins_hold_just_what_is_near()
    plan, ground.loads_hz = ground.plan, ground.loads_hz / 100
    ground.look(may_merge=False)
    assert ground.plan is plan
    ground.settle()
    assert ground.plan is WHOLE_SITE


def test_a_quiet_site_is_cut_by_its_number_of_arrays_however_few_its_cores():
    ground = Ground(50_000, num_cores=1)
    ground.loads_hz *= 0
    ground.settle()
    assert max(map(len, ground.reads())) <= MOST_ARRAYS


def test_names_that_came_to_nothing_make_no_parts():
    ground = Ground(50_000, is_cut=False)
    ground.present[800:] = ground.is_placed[800:] = ground.loads_hz[800:] = 0
    assert ground.settle() == 0


def test_a_crowd_divides_only_its_own_districts_and_leaves_far_ground_alone():
    ground = Ground(40_000, 13)
    ground.settle()
    crowd = ground.districts.home == 3
    ground.loads_hz[crowd], ground.num_moved = 8.0, 0
    ground.settle()
    assert ground.read_hz().max() <= MOST_HZ
    assert divided_districts(ground) == {3}
    assert ground.num_moved < ground.count / 3
    ground.assert_margins_hold_just_what_is_near()
    ground.loads_hz[crowd] = PEAK_HZ
    ground.look(may_merge=False)
    assert divided_districts(ground) == {3}
    ground.settle()
    assert divided_districts(ground) == set()


def test_there_are_no_more_parts_than_cores_and_they_share_an_overload():
    ground = Ground(30_000, 14, num_cores=4)
    ground.loads_hz = 3 * ground.uneven_hz()
    ground.settle()
    ground.loads_hz = 3 * ground.uneven_hz()
    ground.look(may_recut=True)
    ground.settle()
    assert len(ground.plan.districts) == 4
    assert ground.read_hz().max() < 1.5 * ground.read_hz().mean()


def test_at_the_cold_start_of_a_province_arrays_have_a_part_once_they_have_a_district():
    ground = Ground(65_000, 15)
    cut, ground.districts, ground.is_placed[:] = ground.districts, WHOLE_SITE, False
    ground.look(may_merge=False)
    assert [len(read) for read in ground.reads()] == [0]
    for found in np.split(ground.draw.permutation(cut.districts), [2, 10, 20]):
        margins = {each: cut.margins[each] for each in {*found.tolist(), *ground.districts.districts} - {0}}
        ground.districts = Plan(np.where(np.isin(cut.home, list(margins)), cut.home, NO_DISTRICT), margins)
        ground.look(may_merge=False)
        assert np.array_equal(ground.plan.home == NO_DISTRICT, ground.districts.home == NO_DISTRICT)
        assert ground.read_hz().max() <= MOST_HZ
    assert ground.plan.default_home == 0
    ground.look(may_recut=True)
    assert ground.read_hz().sum() < 1.4 * ground.loads_hz.sum()


def test_the_districts_plan_may_know_arrays_that_have_not_been_counted():
    ground = Ground(30_000)
    ground.count, ground.loads_hz, ground.present = 29_000, ground.loads_hz[:29_000], ground.present[:29_000]
    ground.settle()
    assert ground.read_hz().max() <= MOST_HZ


def test_fullness_is_that_of_the_union_of_what_the_blocks_read():
    draw = np.random.default_rng(0)
    owns, shares = np.array_split(draw.permutation(500), 12), draw.random((600, 3))
    listed = [Block(np.sort(own), np.setdiff1d(draw.integers(0, 600, 60), own)) for own in owns]
    blocks, order = Blocks(listed, shares), draw.permutation(12)
    reads = [np.concatenate(listed[each]) for each in order]
    naive = [shares[np.unique(np.concatenate(reads[:count]))].sum(axis=0).max() for count in range(1, 13)]
    assert blocks.running_fullness(order) == pytest.approx(naive)
    assert blocks.fullness(order[:5]) == pytest.approx(naive[4])


def test_a_cores_extra_time_is_put_down_to_its_busiest_arrays():
    loads, counts = Loads(300.0), np.repeat([10, 50, 10], 100)
    plan = Plan(np.repeat([0, 0, 1], 100), {0: np.zeros(0, int), 1: np.zeros(0, int)})
    loads.add(counts, 10.0, plan, {0: IDLE_CORES + 3200 * REPORT_COST_S, 1: IDLE_CORES})
    assert loads.means_hz[::100, 0] == pytest.approx([2, 30, 1])


def stays_whole(num_arrays, rate_hz, age_s, busy_cores):
    reports, counts, loads = np.zeros(2 * num_arrays * rate_hz, REPORT), np.zeros(num_arrays), Loads(300.0)
    reports["array"], reports["received_s"] = np.arange(len(reports)) % num_arrays, age_s
    count_reports(counts, reports)
    loads.add(counts, 2.0, WHOLE_SITE, {0: busy_cores})
    return is_small(num_arrays, loads.total_hz, PartOptions())


def test_a_backlog_does_not_split_a_site_but_live_reports_from_wrong_clocks_do():
    assert stays_whole(5000, 8, age_s=3600.0, busy_cores=0.5)
    assert not stays_whole(5000, 8, age_s=0.4, busy_cores=0.5)
    assert not stays_whole(5000, 8, age_s=1.7e9, busy_cores=0.5)
    assert not stays_whole(5000, 8, age_s=3600.0, busy_cores=1.0)


def test_a_downpour_that_one_core_bears_does_not_split_fernmoor():
    assert stays_whole(800, 20, age_s=0.4, busy_cores=0.7)


def test_the_lasting_load_outlasts_a_lull():
    loads = Loads(300.0)
    for count in [10] * 60 + [0] * 6:
        loads.add(np.array([count]), 10.0, WHOLE_SITE, {})
    recent_hz, lasting_hz = loads.means_hz[0]
    assert recent_hz < 0.01
    assert lasting_hz > 0.75


@open_bug("journal/not-shipped/shedding.md: one part still has two fifths of it")
def test_a_sudden_crowd_in_one_corner_is_shared_out_within_ten_seconds():
    """The corner is a sixteenth of the site, and makes twelve times its reports."""
    ground, loads = Ground(24_000, 16), Loads(PartOptions().settle_s)
    ground.options = PartOptions(load_hz=4500.0)
    corner = (ground.points_m[:, :2] < np.quantile(ground.points_m[:, :2], 0.25, axis=0)).all(axis=1)
    num_counts = int((10 - _READ_AHEAD_S) / _COUNT_EVERY_S)
    for factors, count in ((np.ones(ground.count), 8), (12 * corner, num_counts)):
        for _ in range(count):
            loads.add(
                ground.draw.poisson(factors * PEAK_HZ * _COUNT_EVERY_S), _COUNT_EVERY_S, ground.plan, {}
            )
        ground.loads_hz = loads.means_hz[:, 0]
        ground.look(may_merge=False)
    assert np.bincount(ground.plan.home[corner]).max() < 0.3 * corner.sum()


@pytest.mark.parametrize("seed", [11, 12])
def test_a_quiet_province_with_machines_for_its_peak_is_cut_for_that_at_once(seed):
    ground = Ground(65_000, seed)
    ground.peak_arrays, peak_hz = peak_arrays(65_000, [4.0] * 6), ground.uneven_hz()
    ground.loads_hz = 0 * peak_hz
    assert ground.settle() <= 2 and 9 <= len(ground.plan.districts) <= 12
    ground.loads_hz = peak_hz
    assert ground.read_hz().max() <= MOST_HZ


def test_a_site_with_one_machine_or_few_cores_is_not_cut_for_a_peak():
    assert peak_arrays(20_000, [32.0]) == np.inf
    assert peak_arrays(65_000, [2.0] * 3) > PartOptions().arrays


def test_parts_read_each_others_near_arrays_though_their_districts_have_no_margins_yet():
    ground = Ground(30_000)
    ground.is_placed = ground.draw.random(ground.count) < 0.8
    margins = {district: margin[:0] for district, margin in ground.districts.margins.items()}
    ground.districts = replace(ground.districts, margins=margins)
    ground.settle()
    placed = np.flatnonzero(ground.is_placed)
    assert len(ground.plan.districts) > 1
    for part, read in zip(ground.plan.districts, ground.reads(), strict=True):
        own = np.intersect1d(ground.plan.own(part, ground.count), placed)
        assert np.isin(around(ground.points_m, own, placed, 700.0)[0], read).all()
