"""The signs of a wrong map, on a lattice of arrays whose trials are made up."""

import numpy as np
import pytest

from soundfix.calibrate.state.sound_reservoir import KEPT_REPORT, KEPT_SOUND, SoundReservoir
from soundfix.calibrate.state.working_map import PLACED
from soundfix.calibrate.validate.bodies import rigid_bodies
from soundfix.calibrate.validate.findings import Findings
from soundfix.calibrate.validate.trials import TRIAL, Window

SIDE, SPACING_M, EARSHOT_M, NEAR_M = 20, 270.0, 600.0, 420.0
ARRAYS = (SPACING_M * (np.arange(SIDE)[:, None] + 1j * np.arange(SIDE))).ravel()
MIDDLE = ARRAYS.mean()


def lattice(side_of, num_sounds=1500, dead=None):
    """Where `side_of(sound, places)` differs among a sound's arrays, each side locates its own copy.

    One report in ten is still matched across. The `dead` arrays report, and match nothing.
    """
    rng, parts = np.random.default_rng(0), []
    for time_s, place in enumerate(rng.uniform(0, SIDE * SPACING_M, (num_sounds, 2)) @ [1, 1j]):
        sides, range_m = side_of(place, ARRAYS), np.abs(ARRAYS - place)
        for side in (False, True):
            heard = (range_m < EARSHOT_M) & (rng.random(len(ARRAYS)) < np.where(sides == side, 0.8, 0.08))
            heard &= True if dead is None else ~dead
            if (heard & (sides == side)).sum() >= 3:
                rows = np.flatnonzero(heard | (range_m < NEAR_M))
                part = np.zeros(len(rows), TRIAL)
                part["sound"], part["time_s"], part["position_m"] = (
                    len(parts),
                    time_s,
                    (place.real, place.imag),
                )
                part["placement_id"], part["heard"], part["near"] = rows, heard[rows], range_m[rows] < NEAR_M
                part["fits"] = part["heard"]
                parts.append(part)
    trials, places_m = (
        np.concatenate(parts, dtype=TRIAL),
        np.column_stack([ARRAYS.real, ARRAYS.imag, 0 * ARRAYS.real]),
    )
    return Findings(trials, trials["placement_id"], places_m, np.ones(len(ARRAYS)))


def whole(_, places):
    return places.real < 0


def island(_, places):
    return np.abs(places - MIDDLE) < 700


def scattered(_, places):
    return np.random.default_rng(1).random(len(places)) < 0.4


def slit(sound, places):
    """From the middle to the eastern rim."""
    return (places.imag > MIDDLE.imag) & (sound.real > MIDDLE.real)


def smallest(group):
    sizes = np.bincount(group)
    return group == np.flatnonzero(sizes)[sizes[sizes > 0].argmin()]


def test_a_whole_map_has_no_conflict():
    found = lattice(whole)
    assert not list(found.conflicts()) and not found.groups([]).any()


def test_arrays_that_match_nothing_part_no_groups_but_have_runs_of_misses():
    found = lattice(whole, dead=island(0, ARRAYS))
    assert not list(found.conflicts())
    assert (
        found.missed_lately[0][island(0, ARRAYS)].mean()
        > 10 * found.missed_lately[0][~island(0, ARRAYS)].mean()
    )


@pytest.mark.parametrize("side_of", [island, scattered])
def test_a_loose_group_is_found_whole_in_spite_of_chance_matches(side_of):
    found = lattice(side_of)
    group = smallest(found.groups([]))
    assert np.mean(group != side_of(0, ARRAYS)) < 0.01 and found.is_severed(group)


def test_a_slit_is_found_and_carried_on_until_its_banks_are_apart():
    found = lattice(slit)
    banks = next(found.conflicts())
    assert {frozenset(ARRAYS[side].imag > MIDDLE.imag) for side in banks} == {
        frozenset([False]),
        frozenset([True]),
    }
    group = found.groups([banks])
    assert len(set(group)) == 2 and set(group[banks.smaller]).isdisjoint(group[banks.larger])


@pytest.mark.parametrize(("num_sounds", "warped"), [(1, False), (4, True)])
def test_a_district_is_not_taken_to_be_warped_for_one_sound_that_it_hears_off_time(num_sounds, warped):
    rest, inside = lattice(whole), np.flatnonzero(np.abs(ARRAYS - MIDDLE) < NEAR_M + 30)
    rest_trials = rest.trials[np.abs(ARRAYS[rest.row] - MIDDLE) > 1200]
    trials = np.zeros((num_sounds, len(inside)), TRIAL)
    trials["sound"] = rest.trials["sound"][-1] + 1 + np.arange(num_sounds)[:, None]
    trials["position_m"] = MIDDLE.real + 70 * np.arange(num_sounds)[:, None, None]
    trials["placement_id"], trials["near"], trials["heard"] = inside, True, True
    trials = np.concatenate([rest_trials, trials.ravel()], dtype=TRIAL)
    trials["sound"] = np.unique(trials["sound"], return_inverse=True)[1]
    found = Findings(trials, trials["placement_id"], rest.places_m, rest.miss_weights)
    assert found.warped()[inside].all() == found.warped().any() == warped


def test_a_window_keeps_the_newest_sounds_of_each_array_however_old():
    trials, window = lattice(whole).trials, Window(7)
    west = trials["position_m"][:, 0] < MIDDLE.real
    for batch in (trials[west], *[trials[~west]] * 3):
        window.add(batch)
    kept = window.trials(np.arange(len(ARRAYS)))
    counts = np.bincount(kept["placement_id"][kept["heard"]], minlength=len(ARRAYS))
    assert counts[ARRAYS.real < MIDDLE.real].min() > 0 and 7 / 2 < counts.mean() <= 7


@pytest.mark.parametrize(
    ("num_spots", "apart_m", "proven", "num_bodies"),
    [(2, 1000, False, 2), (3, 1000, False, 1), (0, 1000, True, 1), (0, 15_000, True, 2)],
)
def test_two_bodies_are_one_if_three_spots_hold_them_or_only_silence_parts_them(
    num_spots, apart_m, proven, num_bodies
):
    placements, evidence = np.zeros(8, PLACED), SoundReservoir()
    placements["id"], placements["position_m"][4:, 0] = np.arange(8), apart_m
    hearers = [range(4)] * 3 + [range(4, 8)] * 3 + [range(2, 6)] * 5 * num_spots
    evidence.sounds = np.zeros(len(hearers), KEPT_SOUND)
    evidence.sounds["position_m"][:, 1] = 100 * np.append(np.arange(6), 6 + np.arange(5 * num_spots) // 5)
    evidence.reports = np.zeros(4 * len(hearers), KEPT_REPORT)
    evidence.reports["placement_id"], evidence.reports["sound"] = (
        np.ravel(hearers),
        np.arange(4 * len(hearers)) // 4,
    )
    assert len(set(rigid_bodies(placements, np.full(8, proven), evidence))) == num_bodies


def test_only_the_arrays_round_a_slight_fault_are_under_suspicion():
    found, inside = lattice(whole, 600), np.abs(ARRAYS - MIDDLE) < 800
    trials = found.trials.copy()
    trials["fits"] &= np.random.default_rng(2).random(len(trials)) > np.where(inside[found.row], 0.25, 0.05)
    nats = Findings(trials, found.row, found.places_m, found.miss_weights).strain_nats()
    assert nats[np.abs(ARRAYS - MIDDLE) > 1600].max() < 5 and nats[inside].max() > 10


def test_one_array_that_hears_everything_off_time_puts_no_district_under_suspicion():
    found = lattice(whole)
    trials = found.trials.copy()
    trials["fits"] &= found.row != np.abs(ARRAYS - MIDDLE).argmin()
    assert Findings(trials, found.row, found.places_m, found.miss_weights).strain_nats().max() < 5


@pytest.mark.parametrize(("share", "later_s", "is_due"), [(0.05, 8, False), (0.05, 30, True), (0.4, 8, True)])
def test_a_long_window_waits_for_a_quarter_of_new_trials_but_not_for_long(share, later_s, is_due):
    trials, window = lattice(whole).trials, Window(42)
    trials["time_s"] = 0.0
    window.add(trials)
    new = trials[: int(share * len(window.trials(np.arange(len(ARRAYS)))))].copy()
    new["time_s"] = later_s
    window.add(new)
    assert window.is_due(False) and window.is_due(True, may_wait=True)
    assert window.is_due(False, may_wait=True) == is_due
