"""A region that loses faint sounds in a crowd does not call itself healthy."""

from dataclasses import replace

import msgspec
import numpy as np

from soundfix.model.location import RegionState
from soundfix.model.noise import Noise
from soundfix.simulator.folder import write_world
from soundfix.simulator.scenario import SCENARIOS
from soundfix.simulator.stage import draw_stage
from soundfix.site.health.crowding import Crowding
from tests.support.simulator.trial import replay_and_score


def test_a_region_is_unconfirmed_for_as_long_as_its_sounds_come_eighteen_times_as_thick(tmp_path):
    usual = SCENARIOS["fernmoor"]
    thick = replace(usual, num_arrays=30, duration_s=170, events_per_array_s=18 * usual.events_per_array_s)
    stage = draw_stage(thick, 6503)
    kept = np.random.default_rng(0).random(len(stage.sounds)) < 1 / 18
    kept |= (stage.sounds["time_s"] > 110) & (stage.sounds["time_s"] < 135)
    write_world(replace(stage, sounds=stage.sounds[kept]), tmp_path)
    trial = replay_and_score(tmp_path)
    states = [line for line in trial.lines("regions") if line["region"] != "unplaced"]
    began = next(line for line in states if line["state"] != "healthy")
    ended = next(line for line in states[states.index(began) :] if line["state"] == "healthy")
    assert trial.figures["recall.three"] < 0.99
    assert (began["state"], began["reason"]) == ("unconfirmed", "crowded")
    assert 110 < began["published"] - trial.world.header.start < 130  # It counts over 20 s.
    assert 135 < ended["published"] - trial.world.header.start < 160


def test_a_lesser_crowd_loses_under_one_sound_in_fifty_or_is_marked(tmp_path):
    usual = SCENARIOS["fernmoor"]
    thick = replace(usual, num_arrays=30, duration_s=200, events_per_array_s=5.5 * usual.events_per_array_s)
    stage = draw_stage(thick, 6)
    kept = (np.random.default_rng(0).random(len(stage.sounds)) < 1 / 5.5) | (stage.sounds["time_s"] > 110)
    write_world(replace(stage, sounds=stage.sounds[kept]), tmp_path)
    trial = replay_and_score(tmp_path)
    is_marked = any(line.get("reason") == "crowded" for line in trial.lines("regions"))
    assert is_marked or trial.figures["recall.three"] > 0.98


def test_a_new_leader_keeps_the_last_one_s_verdict_until_it_has_counted_for_itself():
    healthy = RegionState(region="r1", state="healthy", reachable=1, arrays=80, published=0)
    crowding = Crowding([msgspec.structs.replace(healthy, state="unconfirmed", reason="crowded")])
    reasons = [crowding.mark([healthy], now_s, Noise())[0].reason for now_s in (100.0, 110.0, 121.0)]
    assert reasons == ["crowded", "crowded", None]
