"""When the past is read again."""

import numpy as np
import pytest

from soundfix.site.backfill.backfill_queue import Debtors
from soundfix.site.backfill.ranges import (
    RANGE,
    STORED_DEBT,
    as_ranges,
    in_ranges,
    merged,
    pack_ranges,
    unpack_ranges,
    within,
)
from soundfix.site.backfill.windows import cut_windows


def heir_of(array, first_id, last_id):
    (debtors := Debtors()).inherit(as_ranges(STORED_DEBT, [array], first_id, last_id))
    return debtors


def outstanding(debtors):
    return debtors.outstanding()[list(RANGE.names)].tolist()


def sweeps(usable_from_s, end_s):
    """Arrays owe all that they report until they are usable. Return each sweep's time and size."""
    debtors, found = Debtors(), []
    for now_s in range(end_s):
        debtors.owe(np.flatnonzero(usable_from_s > now_s), now_s, now_s)
        if (spans := debtors.begin_sweep(now_s, usable_from_s <= now_s)) is not None:
            found.append((now_s, int((spans["last_id"] >= 0).sum())))
            debtors.end_sweep(spans)
    assert outstanding(debtors) == []
    return found


def test_the_first_calibration_and_a_large_wave_are_swept_at_once():
    assert sweeps(np.repeat([100, 400], 50), 500) == [(105, 50), (405, 50)]


def test_arrays_that_are_placed_one_by_one_share_their_readings_of_the_past():
    found = sweeps(np.append(np.full(750, 100), np.arange(120, 1120, 20)), 2000)
    assert sum(count for _, count in found) == 800 and len(found) <= 7


def test_the_past_waits_for_new_frames_to_join_but_not_for_ever():
    def first_sweep_s(frames_from_s):
        debtors, frames = Debtors(), set()
        debtors.owe(np.arange(4), 0, 99)
        for now_s in range(300):
            frames = frames_from_s.get(now_s, frames)
            debtors.note_frames(frames, now_s)
            if debtors.begin_sweep(now_s, np.full(4, bool(frames))) is not None:
                return now_s
        return None

    assert first_sweep_s({100: {"f1", "f2"}, 130: {"f3"}}) == 130
    assert first_sweep_s({100: {"f1", "f2"}}) == 160
    assert first_sweep_s({100: {"f1"}}) == 105
    assert first_sweep_s({0: {"f1", "f2"}}) == 5


def test_a_debt_outlives_a_leader_that_is_sweeping_it():
    debtors, usable = heir_of(3, 10, 20), np.ones(4, bool)
    *waits, spans = (debtors.begin_sweep(now_s, usable) for now_s in range(6))
    assert waits == [None] * 5
    debtors.owe(np.array([3, 7, 3]), np.array([30, 31, 32]), np.array([30, 31, 32]))
    assert outstanding(debtors) == [(3, 10, 20), (3, 30, 30), (3, 32, 32), (7, 31, 31)]
    debtors.end_sweep(spans)
    assert outstanding(debtors) == [(3, 30, 30), (3, 32, 32), (7, 31, 31)]


def test_what_a_sweep_fails_on_stays_outstanding_and_is_tried_ever_more_seldom():
    debtors, tries_s = heir_of(3, 10, 20), []
    for now_s in range(3600):
        if (spans := debtors.begin_sweep(now_s, np.ones(4, bool))) is not None:
            tries_s.append(now_s)
            debtors.put_off(within(spans, 0, 12), now_s)
            debtors.end_sweep(spans)
    assert outstanding(debtors) == [(3, 10, 12)]
    assert 5 <= len(tries_s) <= 8


def test_an_old_debt_is_swept_although_sweeps_of_new_ones_always_overlap():
    debtors, running, swept = Debtors(), [], False
    for now_s in range(1000):
        debtors.owe(np.array([0]), 100 + now_s, 100 + now_s)
        if now_s == 100:
            debtors.owe(np.array([1]), 0, 50)
        if (spans := debtors.begin_sweep(now_s, np.ones(2, bool))) is not None:
            running.append((now_s + 18, spans))
            swept |= (1, 0, 50) in spans[list(RANGE.names)].tolist()
        while running and running[0][0] <= now_s:
            debtors.end_sweep(running.pop(0)[1])
    assert swept


def long_sweeps(shares_from_s, long_ids):
    """Return each sweep's time and size, as these shares of 1,000 arrays get their clocks."""
    usable_from_s, debtors, found = np.full(1000, np.inf), Debtors(), []
    for from_s, share in sorted(shares_from_s.items(), reverse=True):
        usable_from_s[: round(1000 * share)] = from_s
    for now_s in range(400):
        debtors.owe(np.flatnonzero(usable_from_s > now_s), now_s, now_s)
        if (spans := debtors.begin_sweep(now_s, usable_from_s <= now_s, long_ids)) is not None:
            found.append((now_s, int((spans["last_id"] >= 0).sum())))
            debtors.end_sweep(spans)
    return found


def test_a_long_past_waits_for_the_rest_of_the_map_but_not_for_ever_and_a_short_one_does_not():
    growing = {100: 0.8, 115: 0.9, 130: 0.98}
    assert long_sweeps(growing, 50) == [(135, 980)]
    assert long_sweeps({100: 0.8}, 50) == [(145, 800)]
    assert long_sweeps(growing, 500)[0] == (105, 800)


def test_a_thick_stretch_of_owed_reports_is_one_window_and_the_stragglers_before_it_are_not_in_it():
    times_s = np.concatenate([np.arange(0, 45, 0.5), np.arange(50, 150, 0.001), np.arange(150, 151, 0.1)])
    ends_s = [(round(times_s[rows][0]), round(times_s[rows][-1])) for rows in cut_windows(times_s)]
    assert ends_s == [(0, 30), (30, 44), (50, 151)]
    assert not list(cut_windows(times_s[:0]))


def test_ranges_hold_the_same_reports_when_merged_and_stored_and_a_second_handover_adds_none():
    rng, debtors = np.random.default_rng(1), Debtors()
    arrays, firsts = rng.integers(0, 200, 600), rng.integers(0, 10**6, 600)
    debtors.owe(arrays, firsts, lasts := firsts + rng.integers(0, 10**5, 600))
    probes = np.zeros(5000, [("array", "i8"), ("id", "i8")])
    probes["array"], probes["id"] = rng.integers(0, 210, 5000), rng.integers(0, 10**6, 5000)
    ids = probes["id"][:, None]
    owed = ((probes["array"][:, None] == arrays) & (firsts <= ids) & (ids <= lasts)).any(axis=1)
    assert np.array_equal(in_ranges(probes, debtors.outstanding()), owed)
    stored = []
    for _ in range(2):
        stored.append(pack_ranges(debtors.summary(np.zeros(0, RANGE))))
        (debtors := Debtors()).inherit(unpack_ranges(stored[-1], STORED_DEBT))
    inherited = in_ranges(probes, debtors.outstanding())
    assert inherited[owed].all() and inherited.sum() < 1.02 * owed.sum() and stored[0] == stored[1]


def test_an_array_with_too_many_ranges_has_its_shortest_gaps_closed():
    ids = np.append(np.arange(0, 1000, 10), 10**6)
    found = merged(as_ranges(RANGE, np.zeros(len(ids), int), ids, ids))
    assert len(found) == 16 and found[-1].tolist() == (0, 10**6, 10**6) and found[-2]["last_id"] == 990


def test_a_debt_that_is_dated_after_the_present_is_swept():
    """A doubt is dated by its receipt, and a core that is behind plans by how far it has located."""
    (debtors := Debtors()).owe(np.array([3]), 10, 20, since_s=108.0)
    *waits, sweep = (debtors.begin_sweep(now_s, np.ones(4, bool)) for now_s in range(100, 106))
    assert waits == [None] * 5 and sweep[list(RANGE.names)].tolist() == [(3, 10, 20)]


@pytest.mark.parametrize(("num_arrays", "longest_s"), [(800, 120), (12_000, 40), (30_000, 30)])
def test_a_large_part_s_windows_are_short_enough_to_hold_in_memory(num_arrays, longest_s):
    times_s = np.arange(0.0, 300.0, 1 / 400)
    assert round(max(np.ptp(times_s[rows]) for rows in cut_windows(times_s, num_arrays))) == longest_s
