"""The detector on rendered audio."""

import numpy as np
import pytest

from bench.audio import render
from bench.audio.figures import (
    NOISE,
    SAW_AT_1_M,
    SHOT_AT_1_M,
    azimuth_error_deg,
    degrees_between,
    detect,
    in_forest,
    in_room,
)
from soundfix.detect.detector import Detector, DetectorOptions

MICS_M, RATE_HZ = render.TETRAHEDRON_M, 16_000


def add(audio, time_s, wave, toward_m, rng, microphones_m=MICS_M):
    above = np.array([0, 0, 3.0])
    render.mix_in(
        audio,
        RATE_HZ,
        time_s - 0.01,
        render.arrive(wave, toward_m + above, microphones_m + above, RATE_HZ, rng)[1],
    )


@pytest.mark.parametrize("rate_hz", [8000, 44_100, 48_000])
@pytest.mark.parametrize("scale", [0.4, 1, 6])
def test_a_shot_in_a_reverberant_hall_has_its_onset_and_direction(rate_hz, scale):
    rng = np.random.default_rng(rate_hz)
    for _ in range(4):
        audio, arrival_s, toward = in_room(scale * MICS_M, rate_hz, 1.2, 25, rng)
        (report,) = detect(audio, scale * MICS_M, rate_hz)
        assert abs(report.time - arrival_s) < 0.002
        assert degrees_between(report.doa, toward) < 8


def test_a_flat_array_gives_the_azimuth_and_the_upper_side():
    rng = np.random.default_rng(2)
    for _ in range(8):
        audio, _, toward = in_forest(
            SHOT_AT_1_M * render.shot(RATE_HZ, rng), render.SQUARE_M, RATE_HZ, 300, rng
        )
        report = detect(audio, render.SQUARE_M, RATE_HZ)[0]
        assert azimuth_error_deg(report.doa, toward) < 3 and report.doa[2] >= 0


def test_reliability_and_level_fall_with_range():
    rng = np.random.default_rng(3)
    trials = [in_forest(SHOT_AT_1_M * render.shot(RATE_HZ, rng), MICS_M, RATE_HZ, m, rng) for m in (100, 800)]
    near, far = (detect(audio, MICS_M, RATE_HZ)[0] for audio, *_ in trials)
    assert near.reliability > far.reliability > 0
    assert near.level_db > far.level_db + 18
    assert 0 < far.duration_s <= 0.16


def test_each_shot_of_a_volley_is_reported():
    rng = np.random.default_rng(4)
    audio, times_s = NOISE * render.background(MICS_M, RATE_HZ, 4, rng), 1 + 0.25 * np.arange(6)
    for time_s in times_s:
        add(audio, time_s, SHOT_AT_1_M * render.shot(RATE_HZ, rng), np.array([200, 0, -1.5]), rng)
    found_s = np.array([report.time for report in detect(audio, MICS_M, RATE_HZ)])
    assert abs(found_s - times_s[:, None]).min(axis=1).max() < 0.002


def test_a_saw_that_was_already_running_is_followed_and_a_shot_is_heard_over_it():
    rng = np.random.default_rng(5)
    audio = NOISE * render.background(MICS_M, RATE_HZ, 14, rng)
    add(audio, 0.01, SAW_AT_1_M * render.saw(RATE_HZ, 10, rng), np.array([0, 250, -2]), rng)
    add(audio, 6.0, SHOT_AT_1_M * render.shot(RATE_HZ, rng), np.array([-200, 0, -2]), rng)
    reports = detect(audio[RATE_HZ:], MICS_M, RATE_HZ, kind="gunshot", lasting_kind="chainsaw")
    saws = [report for report in reports if report.kind == "chainsaw"]
    assert [round(report.time, 1) for report in saws] == [0.5, 2.5, 4.5, 6.5, 8.5]
    assert max(azimuth_error_deg(report.doa, (0, 1)) for report in saws) < 5
    shot = next(report for report in reports if report.kind == "gunshot")
    assert abs(shot.time - 5.0) < 0.002 and azimuth_error_deg(shot.doa, (-1, 0)) < 3


def test_noise_that_swells_hum_an_offset_and_silence_give_only_heartbeats():
    times_s = np.arange(60 * RATE_HZ)[:, None] / RATE_HZ
    noise = NOISE * render.background(MICS_M, RATE_HZ, 60, np.random.default_rng(6)) * 10 ** np.sin(times_s)
    for audio in (noise + 0.2 + 0.01 * np.sin(2 * np.pi * 300 * times_s), 0 * noise):
        assert [report.kind for report in detect(audio, MICS_M, RATE_HZ, heartbeat_s=25)] == ["heartbeat"] * 3


def test_the_reports_do_not_depend_on_how_the_audio_is_cut_or_where_it_ends():
    rng = np.random.default_rng(7)
    audio = in_forest(SHOT_AT_1_M * render.shot(RATE_HZ, rng), MICS_M, RATE_HZ, 200, rng)[0]
    detector = Detector(MICS_M, RATE_HZ, DetectorOptions(array="a", boot=1, start_s=0.0, heartbeat_s=0))
    pieces = np.split(audio, np.sort(rng.integers(0, len(audio), 50)))
    whole = detect(audio, MICS_M, RATE_HZ)
    assert [report for piece in pieces for report in detector.take(piece)] + detector.finish() == whole != []
    for end_s in (1.015, 1.03, 1.1):
        (cut,) = detect(audio[: round(end_s * RATE_HZ)], MICS_M, RATE_HZ)
        assert abs(cut.time - whole[0].time) < 0.001
