"""A locator's memory follows its load, and what it keeps to spare a fetch stays true to its tracks."""

import numpy as np
import pytest

from soundfix.locate.locator import Locator
from soundfix.locate.options import LocatorOptions
from soundfix.locate.state.holds import FIRM, FREE, OWNED
from soundfix.locate.state.memory import AWAITED, BLOCK_SIZES, LOOK_BACK_S, NOBODY, RECENT, YOUNG
from soundfix.locate.state.room import MOST_REPORTS, empty_memory, with_room
from soundfix.locate.state.timelines import (
    expected_between,
    heard_between,
    note_expected,
    note_heard,
    serial_at,
)
from soundfix.simulator.truth import make_world, true_calibration
from tests.support.locate.forest import forest, hear, numbered, play, standing


@pytest.mark.parametrize(
    ("note", "between", "most"),
    [(note_heard, heard_between, RECENT), (note_expected, expected_between, AWAITED)],
)
def test_timelines_give_what_a_scan_gives_though_entries_come_out_of_order(note, between, most):
    rng, memory = np.random.default_rng(1), with_room(empty_memory(streaming=True), 3, 0)
    times_s = np.arange(3 * most) + rng.uniform(-4, 4, (3, 3 * most))
    for count in range(1, 3 * most):
        for listener, own_s in zip(memory.listeners, times_s[:, :count], strict=True):
            note(memory, listener, own_s[-1], count)
            from_s, until_s = np.sort(count + rng.uniform(10 - most, 10, 2))
            found = [serial_at(memory, place) for place in between(memory, listener, from_s, until_s)]
            assert found == [k + 1 for k in np.argsort(own_s) if from_s <= own_s[k] <= until_s]


def test_an_array_that_falls_quiet_leaves_its_room_to_the_next():
    memory, now_s = with_room(empty_memory(streaming=True), 10, 0), 0.0
    for listener in memory.listeners:
        for gap_s in [0.1] * 2 * AWAITED + [LOOK_BACK_S] * 2 * AWAITED:
            now_s = memory.scratch["now_s"] = now_s + gap_s
            note_expected(memory, listener, now_s, 1)
    assert memory.scratch["num_entries"] < 2 * sum(BLOCK_SIZES)


@pytest.mark.parametrize("last", [5, 64, 100, 130, 255])
@pytest.mark.parametrize("streaming", [True, False])
def test_a_ring_that_grows_keeps_each_report_in_its_serial_s_slot(last, streaming):
    memory, serials = with_room(empty_memory(streaming), 0, 64), np.arange(max(last - 64, 0), last) + 1
    memory.heard["serial"][serials % 64], memory.scratch["last_heard"] = serials, last
    expected = np.zeros(256, int)
    expected[serials % 256] = serials
    assert with_room(memory, 0, 256).heard["serial"].tolist() == expected.tolist()


def rounds_of_shots(site, gap_s):
    places_m = range(-2400, 2401, 800)
    shots = numbered(*(hear(site, x_m, y_m, count=8) for x_m in places_m for y_m in places_m))
    reports = np.tile(shots, 90)
    for name in ("array_time_s", "received_s"):
        reports[name] += np.repeat(gap_s * np.arange(90), len(shots))
    return numbered(reports), 90 * len(places_m) ** 2


def test_the_rings_grow_only_under_a_load():
    site, sizes = forest(side=40), []
    for gap_s in (3.0, 0.5):
        locator, (reports, count) = Locator(site), rounds_of_shots(site, gap_s)
        assert len(standing(play(locator, reports))) == count
        sizes.append(len(locator._memory.heard))
    assert sizes[0] < len(reports) < sizes[1]


def test_a_large_locator_that_has_heard_nothing_is_small():
    memory = Locator(forest(side=140))._memory
    assert len(memory.heard) <= MOST_REPORTS // 4
    assert memory.listeners.nbytes + memory.scratch["num_entries"] * memory.entries.itemsize < 30e6


@pytest.mark.parametrize("scenario", ["camps", "rifles", "saws"])
def test_no_hold_is_overstated_and_each_spot_is_its_track_s(scenario):
    world = make_world(scenario, 3, num_arrays=100, duration_s=40)
    locator, num_firm = Locator(true_calibration(world)), 0
    for reports in np.array_split(world.reports, 200):
        locator.step(reports, reports["received_s"][-1])
        memory = locator._memory
        used = slice(memory.scratch["last_heard"] + 1)
        heard, holds = memory.heard[used], memory.holds[used]
        assert ((holds == FREE) == (heard["track"] == NOBODY)).all()
        owners = heard["track"][holds >= OWNED]
        assert (memory.tracks["count"][owners] > YOUNG).all() and memory.tracks["number"][owners].all()
        assert (heard["gain"][holds == FIRM] >= LocatorOptions().firm_odds).all()
        live = memory.tracks["serial"] != NOBODY
        assert memory.spots[live].tolist() == list(map(tuple, memory.tracks["source"][live, :2].tolist()))
        num_firm = np.count_nonzero(holds == FIRM)
    assert num_firm > 100
