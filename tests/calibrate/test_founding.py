"""A cold start among reports that are of no use to it."""

import functools

import numpy as np
import pytest
from scipy.spatial import KDTree

from bench.corruptions import judge
from soundfix.simulator.truth import make_world
from tests.support.calibrate.driving import Drive, calibrated, grove, true_xy


def test_names_that_each_send_one_report_do_not_hold_up_the_real_arrays():
    world = make_world("strangers", 3, num_arrays=60, duration_s=130)
    assert len(world.roster.arrays) >= 300
    assert len(calibrated(Drive(world).until(130).last)) >= 54


@functools.cache
def in_birdsong(seed):
    """Of its 50 arrays, 48 are calibrated without the songs."""
    return Drive(make_world("chorus", seed, num_arrays=50, duration_s=420)).until(420)


def test_a_site_that_is_switched_on_in_birdsong_calibrates_from_the_other_sounds():
    assert len(calibrated(in_birdsong(4).last)) >= 38


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/r65-rim-in-birdsong.md")
def test_nine_arrays_in_ten_are_calibrated_in_birdsong_within_five_minutes_and_stay_so():
    for drive in map(in_birdsong, (4, 6, 3)):
        assert len(calibrated(drive.last)) >= 45
        assert drive.first_time_s(lambda found: len(calibrated(found)) >= 45, 0) < 300


# Names that speak as often as a quiet array are waited for, but only until the early tries begin at 75 s.
@pytest.mark.parametrize(("counts", "span_s", "delay_s"), [((2, 21), 200, 20), ((15, 16), 60, 40)])
def test_names_that_each_send_a_few_reports_neither_stop_the_map_nor_get_onto_it(counts, span_s, delay_s):
    world, rng = make_world("grove", 5, duration_s=200), np.random.default_rng(5)
    clean = Drive(world).until(100)
    names = np.repeat(
        [world.roster.arrays.add(f"stranger{k}") for k in range(300)], rng.integers(*counts, 300)
    )
    junk = rng.choice(world.reports[world.reports["reliability"] > 0], len(names))
    later_s = world.header.start + rng.uniform(0, span_s, len(junk)) - junk["received_s"]
    junk["array"] = names
    junk["array_time_s"] += later_s
    junk["received_s"] += later_s
    reports = np.sort(np.concatenate([world.reports, junk]), order="received_s")
    reports["id"] = np.arange(len(reports))
    drive = Drive(world, reports).until(200)
    times_s = [each.first_time_s(lambda found: len(calibrated(found)) >= 54, 0) for each in (clean, drive)]
    assert times_s[1] < times_s[0] + delay_s < np.inf
    assert calibrated(drive.last).max() < 60


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_a_sound_that_several_passes_have_heard_is_kept_once(seed):
    landmarks = Drive(grove(seed)).until(100).calibrator._reassociator._evidence.landmarks
    points = np.column_stack([landmarks["position_m"][:, :2] / 30, landmarks["time_s"] / 0.03])
    assert len(landmarks) > 100 and not KDTree(points).query_pairs(1.0)


@pytest.mark.parametrize(("seed", "num_frames"), [(13, 1), (3, 2)], ids=["joined", "apart"])
def test_a_pocket_of_four_arrays_that_resection_cannot_reach_is_placed(seed, num_frames):
    world = grove(seed, 600.0, num_arrays=100)
    xy = true_xy(world, np.arange(100))
    pocket = np.argsort(np.abs(xy - xy[np.abs(xy - xy.mean()).argmax()]))[:4]
    kept = np.abs(xy[:, None] - xy[pocket]).min(axis=1) > 1150
    kept[pocket] = True
    found = Drive(world, world.reports[kept[world.reports["array"]]]).until(300).last
    assert np.isin(pocket, calibrated(found)).all() and len(found.frames) == num_frames
    assert not judge(world, found, 280)[0]
