"""The locator in rain and birdsong: true odds from the first moment, and a search that keeps its budget."""

import numpy as np
import pytest

from bench.locator import judge, stream
from bench.odds import calm_calibration, figures, outcomes, phases, reliability
from soundfix.locate.batch import associate
from soundfix.locate.locator import Locator
from soundfix.locate.options import LocatorOptions
from soundfix.model.report import OTHER_KIND
from soundfix.simulator.truth import make_world
from tests.support.locate.forest import (
    START_S,
    blinded,
    error_m,
    hear,
    numbered,
    play,
    standing,
)
from tests.support.locate.surges import EVERY_ARRAY, SITE, drops

WEST = EVERY_ARRAY[:72]


def surge_hz(locator):
    return locator._memory.listeners["district_surge_hz"][: len(EVERY_ARRAY)]


@pytest.mark.parametrize("calm_s", [0, 60], ids=["just restarted", "after calm"])
def test_the_first_seconds_of_a_downpour_make_next_to_no_ghosts(calm_s):
    # With the calm weather's rate of false reports, these 14,400 drops make over a hundred.
    ghosts = 0
    for seed in range(10):
        reports = numbered(drops(0.1, -calm_s, 0, seed=seed), drops(5, 0, 2, seed=seed))
        ghosts += len({each.track for each in play(Locator(SITE), reports)})
        ghosts += len(associate(reports, SITE).sounds)
    assert ghosts <= 3


def test_a_shot_in_a_downpour_is_found():
    reports = numbered(drops(5, -10, 10), hear(SITE, 100, -70, count=5))
    assert min(error_m(each, 100, -70) for each in standing(play(Locator(SITE), reports))) < 2


def test_the_rate_follows_a_shower_where_it_falls_and_when_it_ends():
    locator = Locator(SITE)
    reports = numbered(drops(0.1, -30, 60), drops(4, 0, 20, WEST, seed=1))

    def rates_at(time_s, since_s):
        due = (START_S + since_s < reports["received_s"]) & (reports["received_s"] <= START_S + time_s)
        locator.step(reports[due], START_S + time_s)
        return np.median(surge_hz(locator)[:48]), np.median(surge_hz(locator)[120:])

    assert rates_at(0, -31) == (0, 0)
    assert rates_at(2, 0) == (pytest.approx(4, rel=0.4), 0)
    assert rates_at(20, 2) == (pytest.approx(4, rel=0.2), 0)
    assert max(rates_at(60, 20)) < 0.2


def test_a_backlog_is_no_surge():
    locator, backlog = Locator(SITE), drops(0.1, 0, 11, seed=1)
    backlog["received_s"] = START_S + 11.5
    play(locator, numbered(drops(0.1, -60, 0), backlog))
    assert np.median(surge_hz(locator)) == 0


def test_the_search_keeps_to_its_budget_and_a_swamped_district_costs_another_nothing():
    # With no directions every drop agrees with every other, which is the most work that reports can cause.
    shots = [hear(SITE, 1400, 300 * n - 900, 2 * n + 1, count=8) for n in range(6)]
    locator, options = Locator(SITE), LocatorOptions()
    proposals = play(locator, numbered(blinded(drops(10, 0, 15, WEST[:48])), *shots))
    assert locator.ignored()["unsearched"] > 1000
    earned = options.search_work_hz * 200 / len(EVERY_ARRAY) * 48 * 15
    assert locator._memory.scratch["total_work"] < 1.5 * earned

    def eastern(proposals):
        return [
            (each.decided_s, round(each.fix.y_m)) for each in proposals if each.fix and each.fix.x_m > 600
        ]

    assert eastern(proposals) == eastern(play(Locator(SITE), numbered(*shots)))


def test_what_is_shed_does_not_depend_on_how_the_stream_is_cut():
    reports = numbered(drops(8, 0, 4), *(hear(SITE, 300 * n, 0, n / 2, count=12) for n in range(5)))
    whole, cut = (Locator(SITE, LocatorOptions(search_work_hz=2000)) for _ in range(2))
    pieces = [each for part in np.array_split(reports, 97) for each in cut.step(part, part["received_s"][-1])]
    assert pieces + cut.step(reports[:0], START_S + 60) == play(whole, reports) != []
    assert cut.ignored() == whole.ignored()
    assert whole.ignored()["unsearched"] > 0


@pytest.fixture(scope="module", params=["rain", "dawn"])
def weather(request):
    world = make_world(request.param, 21, num_arrays=100)
    return world, calm_calibration(world)


def test_answers_are_right_in_a_spell(weather):
    world, calibration = weather
    judged = judge(world, stream(world, calibration, LocatorOptions())[0])
    lines = ~phases(world, np.array([each.time_s for each in judged.proposals]))["calm"]
    row = figures(world, judged, lines, ~phases(world, world.events["time_s"])["calm"])
    assert row["sounds"] > 200
    assert row["miss"] <= 5
    assert row["ghost"] <= (2 if world.header.scenario == "rain" else 0.5)
    assert row["recall3"] >= 90


@pytest.mark.parametrize("live", [True, False], ids=["live", "batch"])
def test_stated_odds_are_borne_out_in_a_spell(weather, live):
    worlds, tables = [weather], []
    if weather[0].header.scenario == "rain":
        # One small world's rain has too few doubtful tracks to test their odds.
        other = make_world("rain", 22, num_arrays=100)
        worlds.append((other, calm_calibration(other)))
    for world, calibration in worlds:
        time_s, log_odds, real = outcomes(world, calibration, live)
        within = ~phases(world, time_s)["calm"]
        tables.append(reliability(log_odds[within], real[within]))
    pooled = np.sum(tables, axis=0)
    assert sum(foretold for _, foretold, _ in pooled) > 3
    # Blends of two sounds on top of each other count as ghosts here, which no odds against chance foretell.
    for lines, foretold, seen in np.concatenate([pooled, *tables]):
        assert seen <= foretold + 3 * np.sqrt(foretold) + 1 + 0.005 * lines


def songs(until_s, arrays, seed):
    """A report a second from each of some arrays, from five perches each."""
    reports, rng = drops(1.0, 0, until_s, arrays, seed + 100), np.random.default_rng(seed)
    perches = rng.normal([0, 0, 0.5], [1, 1, 0.2], (len(EVERY_ARRAY), 5, 3))
    toward = perches[reports["array"], rng.integers(5, size=len(reports))]
    toward += rng.normal(0, 0.04, toward.shape)
    toward /= np.linalg.norm(toward, axis=1, keepdims=True)
    reports["doa"] = np.vecmat(toward, SITE.placements["frame_from_array"][reports["array"]])
    reports["kind"] = OTHER_KIND
    return reports


def share_found_in_chorus(western_drops_hz):
    """The share of 80 faint shots that are found in a chorus in the east."""
    found = []
    for seed in range(2):
        spots_m = np.random.default_rng(seed).uniform([600, -1400], [1400, 1400], (40, 2))
        shots = (hear(SITE, *spot_m, 15 + n, count=3 + n % 3) for n, spot_m in enumerate(spots_m))
        noise = drops(0.1, -40, 60, seed=seed + 50), drops(western_drops_hz, 0, 60, WEST, seed)
        lines = standing(play(Locator(SITE), numbered(*noise, songs(60, EVERY_ARRAY[72:], seed), *shots)))
        found += [any(error_m(line, *spot_m) < 30 for line in lines) for spot_m in spots_m]
    return np.mean(found)


def test_a_downpour_in_one_district_costs_a_chorus_in_another_few_faint_shots():
    assert share_found_in_chorus(5.0) > 0.78


def test_steady_rain_in_one_district_costs_a_chorus_in_another_no_faint_shots():
    assert share_found_in_chorus(1.3) > share_found_in_chorus(0.0) - 0.03
