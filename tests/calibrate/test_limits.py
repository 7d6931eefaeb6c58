"""Where a map still falls short of its targets. Each reason names the journal file that says why."""

import json
import shutil
from dataclasses import replace

import numpy as np
import pytest

from bench import churn, clock_steps
from bench.third_world import Switches, write_world
from soundfix.model.location import SIGMAS_95
from soundfix.simulator.folder import write_world as write_stage
from soundfix.simulator.scenario import SCENARIOS
from soundfix.simulator.scoring.score import score_result
from soundfix.simulator.stage import draw_stage
from soundfix.simulator.truth import make_world
from tests.support.calibrate.driving import calibrated, grove
from tests.support.calibrate.georeference import Site
from tests.support.calibrate.plain import Plain
from tests.support.simulator.trial import replay_and_score, run_trial
from tests.support.site.doubts import undoubted_ghost_share


def known(name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{name}.md")


@pytest.mark.parametrize("accuracy_m", [8, pytest.param(14, marks=known("r63-tied-ellipses-over-15-m"))])
def test_eight_honest_ties_add_under_15_m_to_the_usual_ellipse(accuracy_m):
    majors_m = []
    for site in map(Site, range(20)):
        fit = site.fit(site.phone_errors_m(8, accuracy_m), accuracy_m=accuracy_m)
        majors_m.append(SIGMAS_95 * np.linalg.eigvalsh(fit.covariance_m2(site.frame_m))[:, 1] ** 0.5)
    assert np.median(majors_m) <= 15


@pytest.mark.parametrize("high_c", [8, 14])
def test_untied_ellipses_hold_though_every_thermometer_reads_high(tmp_path, high_c):
    write_world(Switches(arrays=60, duration_s=200, thermometer_shared_c=high_c), 1, tmp_path)
    assert replay_and_score(tmp_path).figures["misses.all"] <= 0.05


def test_few_ghosts_lack_a_doubt_where_two_reports_in_five_are_false(tmp_path):
    noisy = Switches(arrays=100, duration_s=300, false_share=0.4, level=0, fade=0.25, direction_deg=6)
    write_world(replace(noisy, shots=0.1, saws=0.1, dead_s=0.15, wrong_label_share=0.05), 404, tmp_path)
    assert replay_and_score(tmp_path).figures["ghosts.ever"] <= 0.01
    assert undoubted_ghost_share(tmp_path, "untied") <= 0.005


@known("r32-hinge")
def test_two_lobes_on_a_strip_are_mapped_to_five_metres(tmp_path):
    trial = run_trial(tmp_path, "weather", 6202, num_arrays=100, duration_s=300)
    assert trial.figures["arrays.shape_median_m"] < 5


@known("r34-r38-slight-and-fresh-changes")
def test_no_moved_array_is_ever_called_calibrated_at_its_old_place(tmp_path):
    assert run_trial(tmp_path, "churn", 6211, num_arrays=60, duration_s=400).figures["arrays.ever_wrong"] == 0


def test_an_array_that_is_carried_out_of_earshot_is_set_aside_within_two_minutes():
    plain = Plain(1)
    plain.put(range(25), plain.grid())
    plain.sounds(0, 120, 1.5)
    array = min(plain.places, key=lambda each: abs(plain.places[each]))
    plain.put([array], [5000], reboot=False)
    plain.sounds(120, 240, 0.3)
    plain.false_reports(0, 240, 0.02)
    assert array not in calibrated(plain.drive(240).last)


@known("r34-r38-slight-and-fresh-changes")
def test_a_clock_step_of_5_ms_is_recorded():
    trial, stepped = churn.Trial(grove()), np.arange(4)
    trial.shift("", stepped, 0.005)
    assert np.isfinite(churn.relearned_s(trial, churn.calibrate(trial.world, trial.reports))[stepped]).all()


def stepped_on_a_slow_radio(folder, seed):
    world = make_world("quiet", seed, folder, num_arrays=60, duration_s=600, silence_s=0.0)
    clock_steps.spoil(folder, world, clock_steps.draw_steps(world, 0.5, 1.0, []), [])
    return replay_and_score(folder)


@pytest.fixture(scope="module")
def step_on_a_slow_radio(tmp_path_factory):
    return stepped_on_a_slow_radio(tmp_path_factory.mktemp("step"), 1)


def test_the_copies_that_a_step_of_a_second_makes_on_a_slow_radio_say_so(step_on_a_slow_radio):
    trial, lines = step_on_a_slow_radio, step_on_a_slow_radio.lines("locations")
    marked = {line["event"] for line in lines if line.get("may_repeat")}
    assert len(marked) < 0.1 * len({line["event"] for line in lines}) and trial.figures["twins.left"] == 0
    (folder := trial.result.with_name("unmarked")).mkdir()
    shutil.copy(trial.result / "calibration.jsonl", folder)
    unmarked = (json.dumps(line) + "\n" for line in lines if line["event"] not in marked)
    (folder / "locations.jsonl").write_text("".join(unmarked))
    assert score_result(trial.world, folder).figures["twins.ever"] <= 0.01


@known("r16-r35-r36-slight-steps-and-quiet-time")
def test_a_slow_radio_s_step_of_a_second_leaves_every_sound_its_position(step_on_a_slow_radio, tmp_path):
    for trial in (step_on_a_slow_radio, stepped_on_a_slow_radio(tmp_path, 2)):
        assert trial.figures["recall.four"] >= 0.995


@known("r39-crowd")
def test_sounds_are_located_when_they_come_eighteen_times_as_thick(tmp_path):
    usual = SCENARIOS["fernmoor"]
    thick = replace(usual, num_arrays=60, duration_s=140, events_per_array_s=18 * usual.events_per_array_s)
    stage = draw_stage(thick, 6503)
    kept = (stage.sounds["time_s"] > 110) | (np.random.default_rng(0).random(len(stage.sounds)) < 1 / 18)
    write_stage(replace(stage, sounds=stage.sounds[kept]), tmp_path)
    assert replay_and_score(tmp_path).figures["recall.three"] >= 0.99


@pytest.mark.parametrize(
    ("scenario", "seed"),
    [("offpeak", 41001), pytest.param("mountains", 41005, marks=known("five-worlds-worse-than-0.4.0"))],
)
def test_a_world_that_release_0_4_0_got_right_is_still_right(tmp_path, scenario, seed):
    assert not run_trial(tmp_path, scenario, seed, tied=True).failures
