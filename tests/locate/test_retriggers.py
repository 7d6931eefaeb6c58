"""A detector that reports a sound again makes no second event, and a real volley loses no shot."""

from dataclasses import replace

import numpy as np
import pytest

from soundfix.calibrate.tracking.learn_noise import learn_noise
from soundfix.locate.batch import associate
from soundfix.locate.locator import Locator
from soundfix.model.report import OTHER_KIND
from soundfix.store.schema.epochs import pack_calibration, unpack_calibration, unpack_tables
from tests.support.locate.forest import GUNSHOT, START_S, blinded, forest, hear, numbered, play, standing
from tests.support.locate.retriggers import retriggers
from tests.support.locate.sky import strays
from tests.support.open_bugs import open_bug

SITE = forest()
GAP_S = 6.0  # between one sound of a day and the next


def day(count, kinds=(GUNSHOT, OTHER_KIND, OTHER_KIND), volley_s=(0.0,), seed=0):
    """Sounds at random spots, each made at these times after the start of its turn."""
    parts = []
    for turn, spot_m in enumerate(np.random.default_rng(seed).uniform(-600, 600, (count, 2))):
        for after_s in volley_s:
            parts.append(sound := hear(SITE, *spot_m, GAP_S * turn + after_s, count=16))
            sound["kind"], sound["level_db"] = kinds[turn % len(kinds)], 90 - np.arange(16)
    return numbered(*parts)


def events_by_turn(reports, count, site=SITE):
    """How many events were ever proposed in each turn."""
    times_s = {each.track: each.time_s for each in play(Locator(site), reports) if each.fix}
    return np.bincount(((np.array([*times_s.values()]) - START_S + 1) // GAP_S).astype(int), minlength=count)


@pytest.mark.parametrize("sensed", [np.copy, blinded])
@pytest.mark.parametrize("tenths", [3, 10])
def test_a_quick_retrigger_doubles_not_even_the_first_shot(tenths, sensed):
    reports = day(12, kinds=[GUNSHOT])
    again = retriggers(reports[reports["array"] % 10 < tenths], 0.036)
    assert (events_by_turn(numbered(reports, sensed(again)), 12) == 1).all()


@pytest.mark.parametrize("gap_s", [0.036, 0.3])
def test_retriggers_that_overtake_their_reports_on_the_radio_leave_no_twin(gap_s):
    reports = day(120)
    again = retriggers(reports, gap_s)
    reports["received_s"] += np.random.default_rng(1).uniform(0, 2 * gap_s, len(reports))
    lines = standing(play(Locator(SITE), numbered(reports, again)))
    times_s = np.array([each.time_s for each in lines]) - START_S
    assert times_s[times_s > 59.5 * GAP_S] == pytest.approx(GAP_S * np.arange(60, 120), abs=0.01)


@pytest.mark.parametrize("repeats", [1, 3])
@pytest.mark.parametrize("gap_s", [0.08, 0.25, 1.0])
def test_a_slow_retrigger_is_learned(gap_s, repeats):
    parts = [day(120)]
    for seed in range(repeats):
        parts.append(retriggers(parts[-1], gap_s, seed=seed))
    assert (events_by_turn(numbered(*parts), 120)[80:] == 1).all()


@pytest.mark.parametrize("gap_s", [0.08, 0.25, 1.0])
@pytest.mark.parametrize("first", [np.copy, blinded])
def test_a_slow_retrigger_with_no_direction_is_learned(first, gap_s):
    reports = day(160)
    reports = numbered(first(reports), blinded(retriggers(reports, gap_s)))
    assert (events_by_turn(reports, 160)[100:] == 1).all()


@pytest.mark.parametrize("sensed", [np.copy, blinded])
@pytest.mark.parametrize(("gap_s", "tenths"), [(0.08, 3), (0.25, 4), (0.8, 10)])
def test_a_retrigger_on_shots_alone_at_their_level_is_learned_from_the_other_arrays(gap_s, tenths, sensed):
    reports = day(200, [GUNSHOT])
    reports = sensed(numbered(reports, retriggers(reports[reports["array"] % 10 < tenths], gap_s)))
    assert (events_by_turn(reports, 200)[120:] == 1).all()
    site = replace(learn_noise(reports, associate(reports, SITE), SITE), noise=SITE.noise)
    assert len(associate(reports[reports["received_s"] < START_S + 10 * GAP_S], site).sounds) == 10


def learned_windows_s(reports):
    return learn_noise(reports, associate(reports, SITE), SITE).placements["retrigger_s"]


def test_the_echoes_of_a_few_firing_points_teach_no_habit_to_arrays_with_no_directions():
    rng, parts = np.random.default_rng(4), []
    for point, spot_m in enumerate(rng.uniform(-400, 400, (5, 2))):
        delays_s = rng.uniform(0.08, 0.6, 16)
        for shot in range(30):
            direct = hear(SITE, *spot_m, GAP_S * (30 * point + shot), count=16)
            direct["level_db"] = 90
            parts += [direct, retriggers(direct, delays_s, fainter_db=12)]
    assert not learned_windows_s(blinded(numbered(*parts))).any()


def test_chance_chains_on_busy_ground_teach_no_habit():
    false = strays(np.random.default_rng(5), 100 * GAP_S, 2.0)
    reports = numbered(day(100), false[false["array"] < 49])
    for until_s in GAP_S * np.arange(5, 105, 5):
        since_s = START_S + until_s - reports["received_s"]
        assert not learned_windows_s(reports[(since_s > 0) & (since_s < 5 * GAP_S)]).any()


@pytest.mark.parametrize("heard_share", [0.6, 0.8])
def test_like_volleys_that_are_poorly_heard_teach_no_habit(heard_share):
    reports, rng = day(300, [GUNSHOT], (0, 0.3)), np.random.default_rng(6)
    reports["array_time_s"] += 0.003 * rng.standard_t(4, len(reports))
    assert not learned_windows_s(numbered(reports[rng.random(len(reports)) < heard_share])).any()


def test_a_retrigger_on_the_tail_of_only_the_loudest_shots_is_learned():
    reports = day(400, kinds=[GUNSHOT])
    again = retriggers(reports[reports["level_db"] > 85], 0.2, fainter_db=12)
    assert np.mean(events_by_turn(numbered(reports, again), 400)[200:] == 1) >= 0.99


def test_an_occasional_retrigger_is_learned_among_other_reports():
    reports, rng = day(150), np.random.default_rng(2)
    false = strays(rng, 150 * GAP_S, 0.1)
    reports = numbered(reports, false[false["array"] < 49])
    again = retriggers(reports[rng.random(len(reports)) < 0.5], 0.5)
    counts = events_by_turn(numbered(reports, again), 150)
    assert np.mean(counts[75:] == 1) >= 0.95


def test_volleys_whose_levels_scatter_and_whose_labels_err_lose_no_shot():
    reports, rng = day(300, [GUNSHOT], (0, 0.4)), np.random.default_rng(3)
    reports["level_db"] += rng.normal(0, 3, len(reports))
    reports["kind"][rng.random(len(reports)) < 0.15] = OTHER_KIND
    assert len(standing(play(Locator(SITE), reports))) == 600


@pytest.mark.parametrize("volley_s", [(0, 0.15), (0, 0.5, 1.0), np.arange(8) * 0.1, np.arange(5) * 0.06])
def test_no_shot_is_lost_on_a_site_that_hears_nothing_but_like_volleys(volley_s):
    lines = standing(play(Locator(SITE), day(60, [GUNSHOT], volley_s)))
    made_s = np.add.outer(GAP_S * np.arange(60), volley_s).ravel()
    assert sorted(each.time_s - START_S for each in lines) == pytest.approx(made_s, abs=0.01)


def test_no_shot_of_automatic_fire_is_lost_or_doubled_by_detectors_that_retrigger():
    reports = day(30, [GUNSHOT], np.arange(6) * 0.1)
    assert (events_by_turn(numbered(reports, retriggers(reports, 0.036)), 30) == 6).all()


def stored(calibration):
    block = pack_calibration(calibration, None)
    return unpack_calibration(block, unpack_tables([block], {}))


def test_the_epoch_tells_a_new_locator_and_a_batch_which_arrays_retrigger():
    reports = day(200)
    reports = numbered(reports, retriggers(reports[reports["array"] % 10 < 7], 0.25))
    learned = stored(learn_noise(reports, associate(reports, SITE), SITE))
    windows_s = learned.placements["retrigger_s"]
    busy = np.bincount(reports["array"]) > 80
    assert ((windows_s[:, 1] > 0) == (np.arange(49) % 10 < 7))[busy].all()
    site = replace(learned, noise=SITE.noise)
    first = reports[reports["received_s"] < START_S + 10 * GAP_S]
    assert len(associate(first, SITE).sounds) > 15
    assert len(associate(first, site).sounds) == 10
    assert (events_by_turn(first, 10, site) == 1).all()


@pytest.mark.parametrize("dead_s", [0.04, 0.3, 1.0])
def test_the_epoch_holds_the_dead_time_of_the_detectors(dead_s):
    rng, site = np.random.default_rng(0), SITE
    for _ in range(12):
        spots_m, times_s = rng.uniform(-700, 700, (150, 2)), rng.uniform(0, 100, 150)
        reports = numbered(
            *(hear(SITE, *at_m, time_s) for at_m, time_s in zip(spots_m, times_s, strict=True))
        )
        awake_s, kept = np.full(49, -np.inf), []
        for report in reports:
            if report["array_time_s"] >= awake_s[report["array"]]:
                awake_s[report["array"]] = report["array_time_s"] + dead_s
                kept.append(report["id"])
        reports = numbered(reports[kept])
        site = stored(learn_noise(reports, associate(reports, site), site))
    assert site.noise.dead_s == pytest.approx(dead_s, rel=0.2, abs=0.025)


def test_the_gap_of_one_array_among_many_is_not_taken_for_the_sites():
    site, spots_m = forest(13), np.random.default_rng(0).uniform(-1700, 1700, (600, 2))
    reports = numbered(*(hear(site, *spot_m, GAP_S * turn, count=16) for turn, spot_m in enumerate(spots_m)))
    reports["level_db"], odd, locator = 90, 84, Locator(site)
    play(locator, numbered(reports, retriggers(reports[reports["array"] == odd], 0.6, fainter_db=12)))
    assert np.flatnonzero(locator._memory.listeners["chains"]["proven"]).tolist() == [odd]
    assert not locator._memory.scratch["retrigger_s"].any()


@open_bug("Retriggers on shots alone, at their level, are learned only from arrays that have none")
def test_no_shot_stands_twice_if_most_detectors_fire_twice_on_shots_alone():
    reports = day(120)
    again = retriggers(reports[(reports["kind"] == GUNSHOT) & (reports["array"] % 10 < 8)], 0.25)
    lines = standing(play(Locator(SITE), numbered(reports, again)))
    assert sum(each.time_s > START_S + 59.5 * GAP_S for each in lines) == 60


@open_bug("journal/bugs/retriggers-on-a-new-map.md")
def test_a_slow_retrigger_doubles_none_of_a_site_s_first_shots():
    reports = day(5, kinds=[GUNSHOT])
    again = retriggers(reports, 0.25, fainter_db=3)
    assert len(standing(play(Locator(SITE), numbered(reports, again)))) == 5
