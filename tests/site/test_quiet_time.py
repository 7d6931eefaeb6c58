"""Quiet time costs next to nothing: few rounds, few epochs and few steps, with the same answers."""

import json

import numpy as np
import pytest

from bench.quiet_forest import epochs_by_day
from soundfix.calibrate.calibrator import Round
from soundfix.calibrate.pace import Pace
from soundfix.calibrate.signs import SIGN, Sign, Signs
from soundfix.model.calibration import Calibration
from soundfix.simulator.scoring.shots import line_totals, shot_figures, shot_rows
from soundfix.simulator.truth import make_world
from soundfix.site import replay
from soundfix.site.backfill import backfill
from soundfix.site.site import Site
from tests.support.locate.forest import START_S, numbered
from tests.support.simulator.trial import replay_and_score, run_trial
from tests.support.site.stage import DAY_S, GROVE, Stage, heartbeats, held_until, shots
from tests.support.site.unplaced import strays

BEATS_S = np.arange(0.0, 6000.0, 300.0)


def signs_after(reports, after_s):
    found = Signs().find(numbered(reports))
    return [
        (round(time_s - START_S), Sign(sign))
        for time_s, sign, _ in found.tolist()
        if time_s > START_S + after_s
    ]


def test_heartbeats_and_lone_strays_are_no_sign_of_anything():
    pairs = [shots(time_s)[:2] for time_s in (1000.0, 2000.0)]
    assert signs_after(numbered(heartbeats(BEATS_S), *pairs), 1.0) == []


def test_thick_strays_soon_cease_to_be_signs_but_a_shot_among_them_is_one_and_so_is_busy_traffic():
    def sounds_s(*reports):
        return np.array(
            [time_s for time_s, sign in signs_after(numbered(*reports), 3000.0) if sign == Sign.SOUND]
        )

    signs_s = sounds_s(strays(0.35, 0, 20_000), shots(10_000.0))
    assert (np.abs(signs_s - 10_001) < 2).any()
    assert len(np.unique(signs_s // 20)) < 17_000 / 20 / 10
    assert np.diff(sounds_s(strays(4.0, 0, 5000))).max() < 10


def test_a_sounds_third_hearer_is_a_sign():
    signs = signs_after(numbered(heartbeats(BEATS_S), shots(1000.0)), 1.0)
    assert [sign for _, sign in signs] == [Sign.SOUND] * 10


@pytest.mark.parametrize(("step_s", "seen_s"), [(1.0, 3000), (3600.0, 3000), (-1.0, 3600), (-3600.0, 3600)])
def test_a_step_is_one_sign_at_once_if_forward_and_by_the_third_report_if_back(step_s, seen_s):
    beats = heartbeats(BEATS_S, [0])
    beats["array_time_s"][10:] += step_s
    assert signs_after(beats, 1.0) == [(seen_s, Sign.CLOCK)]


def test_a_backlog_is_no_step_and_a_late_detection_is_a_sign():
    beats = heartbeats(BEATS_S, [0])
    held_until(beats[10:15], 4400)
    late = held_until(shots(5000.0, array=0)[:1], 5050)
    assert signs_after(numbered(beats, late), 1.0) == [(5050, Sign.LATE)]


def test_signs_do_not_depend_on_how_the_reports_are_cut():
    reports, signs = numbered(heartbeats(BEATS_S), shots(1000.0, 2000.0, boot=2)), Signs()
    in_pieces = np.concatenate([signs.find(piece) for piece in np.array_split(reports, 97)])
    assert in_pieces.tobytes() == Signs().find(reports).tobytes()


def rounds_s(signs, until_s, num_arrays=60):
    """When rounds run, if a node looks every 5 s and each makes an epoch. The first hour is left out."""
    pace, signs, ran_s = Pace(), np.array([(time_s, sign, time_s) for time_s, sign in signs], SIGN), []
    for now_s in np.arange(-DAY_S, until_s, 5.0):
        pace.note(signs[(now_s - 5 < signs["received_s"]) & (signs["received_s"] <= now_s)], num_arrays)
        if now_s >= pace.due_s:
            pace.ran(now_s, Round(Calibration(), 0.0, 5.0))
            ran_s.append(now_s)
    return np.array([time_s for time_s in ran_s if time_s >= 0])


def test_a_sound_brings_rounds_at_once_and_they_thin_out():
    ran_s = rounds_s([(1000.0, Sign.SOUND)], 20_000)
    assert ran_s[ran_s >= 1000][:7].tolist() == [1000, 1005, 1010, 1015, 1020, 1060, 1180]
    assert np.diff(ran_s).max() == 1800


def test_lone_reboots_share_their_epochs_but_many_at_once_do_not_wait():
    lone = [(time_s, Sign.CLOCK) for time_s in np.arange(0.0, DAY_S, 600.0)]
    assert 48 < len(rounds_s(lone, DAY_S)) < 70
    assert 50_105 in rounds_s([*lone, *[(50_101.0, Sign.CLOCK)] * 6], DAY_S)


@pytest.mark.parametrize("heartbeat_s", [300, 0])
def test_strides_change_no_line_and_no_change_of_state(tmp_path, monkeypatch, heartbeat_s):
    """An hour of the recording is cut out, as in an outage. The other replay takes every step."""
    make_world(
        "forest", 4, tmp_path, duration_s=DAY_S / 4, events_per_array_s=1 / DAY_S, heartbeat_s=heartbeat_s
    )
    files = [tmp_path / "reports.jsonl", tmp_path / "truth/origins.jsonl"]
    lines = [path.read_text().splitlines(keepends=True) for path in files]
    received_s = np.array([json.loads(line)["received"] for line in lines[0]])
    kept = np.abs(received_s - received_s[0] - 12_000) > 2500
    for path, own in zip(files, lines, strict=True):
        path.write_text("".join(np.compress(kept, own)))

    def answers():
        trial = replay_and_score(tmp_path, tied=True)
        states = [
            (each["region"], each["state"], each.get("reason"), each["published"])
            for each in trial.lines("regions")
        ]
        changes = [new for old, new in zip([("",), *states], states, strict=False) if old[:3] != new[:3]]
        final = {line["event"]: line for line in trial.lines("locations")}.values()
        return changes, [
            (line["status"], line.get("heard_by"), line.get("x"), line.get("y")) for line in final
        ]

    changes, final = answers()
    monkeypatch.setattr(replay, "_stride_end_s", lambda *_: 0.0)
    stepped_changes, stepped_final = answers()
    assert len(final) > 5
    assert final == stepped_final
    assert {"unreachable", "quiet"} & {reason for _, _, reason, _ in changes}
    assert [each[:3] for each in changes] == [each[:3] for each in stepped_changes]
    assert [each[3] for each in changes] == pytest.approx([each[3] for each in stepped_changes], abs=60)


def test_weeks_of_reboots_and_battery_rounds_make_few_epochs_and_little_work(tmp_path, monkeypatch):
    """This is the short form of `python -m bench.quiet_forest year`."""
    steps, decide = [], Site.decide
    monkeypatch.setattr(Site, "decide", lambda site, now_s: steps.append(now_s) or decide(site, now_s))
    changes = {
        "duration_s": 12 * DAY_S,
        "drop_share": 0.02,
        "battery_days": 4,
        "reboot_days": 1,
        "heartbeat_s": 900,
    }
    trial = run_trial(tmp_path, "year", 7, tied=True, **changes)
    epochs = epochs_by_day(trial.result, trial.world.header.start, trial.world.header.end)
    figures = shot_figures(shot_rows(trial.world, trial.score), line_totals(trial.world, trial.score))
    assert 0 < epochs.min() <= epochs.max() < 100
    assert len(steps) < 12 * 2000
    assert (figures["no_line"], figures["unplaced_ghosts"], trial.figures["order.breaches"]) == (0, 0, 0)
    assert figures["located.ever"] > 0.9


def test_a_first_map_locates_an_old_shot_without_looking_at_each_old_stray(monkeypatch):
    looks, look = [], backfill.look_again
    monkeypatch.setattr(backfill, "look_again", lambda *arguments: looks.append(1) or look(*arguments))
    stage = Stage(*(shots(600.0 * k)[:1] for k in range(100)), shots(30_300.0), calibration=Calibration())
    stage.until(3 * DAY_S, step_s=DAY_S / 2)
    stage.adopt(GROVE)
    stage.until(3 * DAY_S + 60)
    assert stage.times_s() == [30_300]
    assert len(looks) <= 3
