"""The evidence that tells a faint sound from raindrops: cues, durations, counters and known spots."""

from dataclasses import replace

import numpy as np
import pytest

from bench.locator import judge, stream
from bench.odds import calm_calibration, figures, phases
from bench.second_world.folder import write_world
from bench.second_world.scenarios import SCENARIOS
from bench.second_world.world import generate
from soundfix.locate.clutter.rain import UNKNOWN, count_missing
from soundfix.locate.locator import Locator
from soundfix.locate.options import LocatorOptions
from soundfix.model.noise import RANGE_KNOTS
from soundfix.simulator.truth import load_world
from tests.support.locate.forest import GUNSHOT, START_S, changed, error_m, hear, numbered, play, standing
from tests.support.locate.surges import SITE, drops

SPOT_M = (100, -70)
# Every track is published, but only once its witnesses have been heard.
WAITING = LocatorOptions(hasty_odds=1e3, last_odds=-4.0, closing_odds=-4.0, birth_odds=-4.0)


def found(reports, after_s=0.0, options=None):
    """The standing lines of sounds made at the spot after a time."""
    lines = standing(play(Locator(SITE, options or LocatorOptions()), reports))
    return [each for each in lines if each.time_s > START_S + after_s and error_m(each, *SPOT_M) < 30]


def counted(reports, step=1):
    """The stream, with each array's reports counted in order of onset."""
    for array in np.unique(reports["array"]):
        own = np.flatnonzero(reports["array"] == array)
        reports["seq"][own[np.argsort(reports["array_time_s"][own])]] = step * np.arange(len(own))
    return reports


def test_a_detector_that_sends_reliability_in_steps_makes_its_reports_look_no_more_like_drops():
    site, reports = replace(SITE, noise=replace(SITE.noise, evidence=1e4)), numbered(drops(5, 0, 6))
    log_chances = []
    for steps in (1000, 5):
        locator, sent = Locator(site), reports.copy()
        sent["reliability"] = np.round(steps * sent["reliability"]) / steps
        play(locator, sent)
        heard = locator._memory.heard[1000 : locator._memory.scratch["last_heard"]]
        log_chances.append(np.log(heard["cue_chance"]).mean())
    assert np.isfinite(log_chances).all()
    assert log_chances[1] == pytest.approx(log_chances[0], abs=0.2)


@pytest.mark.parametrize(("drop_s", "least", "most"), [(0.05, 5, 15), (1.0, -0.5, 0.5)])
def test_a_duration_counts_for_a_sound_only_as_far_as_drops_differ(drop_s, least, most):
    calm = [hear(SITE, 200 * (n % 9) - 800, 900, 3 * n - 70) for n in range(20)]
    log_odds = []
    for sent in (False, True):
        rain, sounds = drops(5, -5, 8), np.concatenate([*calm, hear(SITE, *SPOT_M, 1, count=4)])
        rain["duration_s"], sounds["duration_s"] = (drop_s, 1.0) if sent else (np.nan, np.nan)
        (line,) = found(numbered(rain, sounds), options=WAITING)
        log_odds.append(line.fix.log_odds)
    assert least < log_odds[1] - log_odds[0] < most


@pytest.mark.parametrize(
    ("boots", "seqs", "missing"),
    [((1, 1), (7, 8), 0), ((1, 1), (7, 9), 1), ((1, 1), (255, 0), UNKNOWN), ((1, 2), (7, 8), UNKNOWN)],
)
def test_counters_tell_what_is_missing_between_two_reports(boots, seqs, missing):
    locator, reports = Locator(SITE), numbered(hear(SITE, 0, 0, 0, count=1), hear(SITE, 0, 0, 2, count=1))
    play(locator, reports)
    memory = locator._memory
    memory.reports["boot"][1:3], memory.reports["seq"][1:3] = boots, seqs
    counts = [count_missing(memory, memory.listeners[reports["array"][0]], START_S + s) for s in (-1, 1.5, 4)]
    assert counts == [UNKNOWN, missing, UNKNOWN]


def test_silence_counts_most_against_a_track_where_no_report_is_missing():
    log_odds = [
        found(counted(numbered(drops(5, -8, 8), hear(SITE, *SPOT_M, 1, count=4)), step), options=WAITING)[0]
        for step in (1, 5, 2)
    ]
    unbroken, unknown, broken = (each.fix.log_odds for each in log_odds)
    assert unbroken < unknown < broken


def test_in_rain_a_sound_vouches_for_its_spot_long_after():
    rain, faint = drops(2, -5, 25), hear(SITE, *SPOT_M, 20, count=6)
    (alone,) = found(numbered(rain, faint, hear(SITE, -300, 200, 0)), 10, WAITING)
    (again,) = found(numbered(rain, faint, hear(SITE, *SPOT_M, 0)), 10, WAITING)
    assert again.fix.log_odds > alone.fix.log_odds + 3


def test_in_rain_only_a_sure_track_is_published_before_its_witnesses_are_heard():
    sounds = (hear(SITE, 300 * (n % 7) - 900, 250 * (n // 7) - 600, n, count=4 + n % 2) for n in range(42))
    reports = numbered(drops(5, -8, 48), *sounds)
    firsts = {each.track: each for each in reversed(play(Locator(SITE), reports)) if each.fix}.values()
    waits_s = np.array([each.decided_s - reports["received_s"][each.report_ids].max() for each in firsts])
    log_odds = np.array([each.fix.log_odds for each in firsts])
    assert np.count_nonzero(waits_s > 0.05) >= 2
    assert np.count_nonzero(waits_s == 0) >= 2
    assert (log_odds[waits_s == 0] > 4).all()
    assert np.quantile(waits_s, 0.9) < 1.2


def test_nine_sounds_in_ten_are_found_in_rain_with_no_levels_and_five_steps_of_reliability(tmp_path):
    write_world(generate(replace(SCENARIOS["rain"], arrays=100), 8013), tmp_path)
    world = load_world(tmp_path)
    judged = judge(world, stream(world, calm_calibration(world), LocatorOptions())[0])
    lines = ~phases(world, np.array([each.time_s for each in judged.proposals]))["calm"]
    row = figures(world, judged, lines, ~phases(world, world.events["time_s"])["calm"])
    assert np.isnan(world.reports["level_db"]).all()
    assert row["sounds"] > 300
    assert row["miss"] <= 5
    assert row["ghost"] <= 2
    assert row["recall3"] >= 90


def test_sounds_on_steep_ground_are_found_in_a_downpour():
    position_m = SITE.placements["position_m"].copy()
    position_m[:, 2] = 0.7 * position_m[:, 0]
    site = changed(
        replace(SITE, noise=replace(SITE.noise, ground_slope=0.49)), "placements", position_m=position_m
    )
    # The helper puts a sound at height 0, which on this slope is along the middle of the site.
    ys_m = np.linspace(-1100, 1100, 12)
    sounds = (hear(site, 0, y_m, 2 * n, count=6) for n, y_m in enumerate(ys_m))
    lines = standing(play(Locator(site), numbered(drops(5, -8, 28), *sounds)))
    assert sum(any(error_m(each, 0, y_m) < 5 for each in lines) for y_m in ys_m) == len(ys_m)


def test_a_sound_whose_levels_all_agree_that_it_is_faint_loses_nothing_by_them():
    means, sigmas = SITE.noise.cue_mean.copy(), SITE.noise.cue_sigma.copy()
    means[1, :-1], sigmas[1, :-1] = 70 - 30 * RANGE_KNOTS, 3
    site = replace(SITE, noise=replace(SITE.noise, cue_mean=means, cue_sigma=sigmas))
    sound = hear(site, *SPOT_M, 1, count=6)
    range_m = np.hypot(*(site.placements["position_m"][sound["array"], :2] - SPOT_M).T)
    log_odds = []
    for faintness in (1, 1.6, np.array([1, 1.6, 1, 1.6, 1, 1.6])):
        sound["level_db"] = 70 - 30 * faintness * range_m / site.noise.half_range_m[GUNSHOT]
        lines = standing(play(Locator(site, WAITING), numbered(drops(5, -8, 8), sound)))
        log_odds += [each.fix.log_odds for each in lines if error_m(each, *SPOT_M) < 30]
    usual, faint, scattered = log_odds
    assert faint > usual - 1 > scattered
