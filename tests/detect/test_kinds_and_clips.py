"""The default labels, the clips that an array keeps, and what it must have installed."""

import json
import re
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import soundfile
from scipy import signal

from bench.audio import kinds, render, synthetic
from bench.audio.figures import SHOT_AT_1_M, detect, in_forest
from soundfix.detect.classifier import AFTER_ONSET_S, CLIP_S
from soundfix.detect.clips import ClipFolder
from soundfix.detect.detector import Detector, DetectorOptions
from soundfix.model.report import Report
from tests.support.detect.detect_command import COMMAND, audio, run  # noqa: F401

MICS_M = render.TETRAHEDRON_M
ROOT = Path(__file__).parents[2]


def labels(wave, rng):
    return {report.kind for report in detect(kinds.rendered(wave, rng), MICS_M, kinds.RATE_HZ)}


@pytest.mark.parametrize("rate_hz", [8000, 16_000, 44_100])
def test_a_shot_is_called_a_gunshot_at_any_rate_and_gain(rate_hz):
    rng = np.random.default_rng(rate_hz)
    heard = in_forest(SHOT_AT_1_M * render.shot(rate_hz, rng), MICS_M, rate_hz, 400, rng)[0]
    assert [detect(gain * heard, MICS_M, rate_hz)[0].kind for gain in (0.1, 1, 4)] == ["gunshot"] * 3


def test_a_saw_is_called_a_chainsaw():
    rng = np.random.default_rng(1)
    assert labels(render.saw(kinds.RATE_HZ, 6, rng), rng) - {"other"} == {"chainsaw"}


@pytest.mark.parametrize("make", [synthetic.call, synthetic.knock, synthetic.rumble, synthetic.bell])
def test_calls_knocks_thunder_and_bells_are_reported_as_other_sounds(make):
    rng = np.random.default_rng(2)
    found = [labels(signal.resample_poly(make(rng)[0], 2, 1), rng) for _ in range(10)]
    assert found.count({"other"}) >= 9


def test_a_classifier_gets_seconds_of_audio_with_the_onset_at_a_fixed_place(audio):  # noqa: F811
    clips = []
    detect(audio, MICS_M, 48_000, kind=lambda samples, _: clips.append(samples))
    assert clips[0].shape == (round(CLIP_S * 48_000), 4)
    assert abs(clips[0]).max(axis=1).argmax() / 48_000 == pytest.approx(CLIP_S - AFTER_ONSET_S, abs=0.01)


def test_a_clip_is_kept_under_its_report_s_identity(tmp_path):
    report = json.loads(run("shot.wav", "--keep-clips", "clips", "--boot", "7").stdout)
    (path,) = (tmp_path / "clips").iterdir()
    assert path.name == "a1_7_1_gunshot.wav"
    with soundfile.SoundFile(path) as clip:
        assert json.loads(clip.comment) == report and (clip.channels, clip.frames) == (4, CLIP_S * 48_000)
    assert "clips cannot be kept" in run("shot.wav", "--keep-clips", "shot.wav/clips").stderr


def keep(folder, seq, kind="other", array="a1"):
    folder.keep(
        Report(array=array, boot=1, seq=seq, time=0, reliability=0, kind=kind), np.zeros((9000, 1)), 8000
    )


def test_old_clips_of_other_sounds_make_room_first_and_no_other_file_is_touched(tmp_path):
    (path := tmp_path / "clips").mkdir()
    soundfile.write(recording := path / "a1_1_0_other.wav", np.zeros(90_000), 8000)
    for seq, kind in enumerate(
        ["gunshot", "other", "other", "other", "gunshot", "gunshot", "other", "chainsaw"], 1
    ):
        keep(ClipFolder(path, 90_000, pytest.fail), seq, kind)
        kept = sorted(int(each.name.split("_")[2]) for each in path.iterdir() if each != recording)
        assert kept == {4: [1, 3, 4], 7: [1, 5, 6], 8: [5, 6, 8]}.get(seq, kept) and len(kept) <= 3
    assert recording.exists()


def test_a_name_cannot_lead_out_of_the_folder(tmp_path):
    keep(ClipFolder(tmp_path / "clips", 10**6, pytest.fail), 1, "a/b", "../x")
    assert [each.name for each in (tmp_path / "clips").iterdir()] == ["%2E%2E%2Fx_1_1_a%2Fb.wav"]


def test_a_disk_that_fails_is_named_once_and_costs_no_report(tmp_path):
    folder = ClipFolder(tmp_path / "clips", 10**6, (said := []).append)
    (tmp_path / "clips").rmdir()
    keep(folder, 1)
    keep(folder, 2)
    assert len(said) == 1 and "reports go on" in said[0]


def test_the_detector_runs_without_the_server_s_dependencies():
    def names(text):
        return set(re.findall(r'^\s*"?([\w-]+)(?:>=|",)', text, re.MULTILINE))

    needed = names((ROOT / "requirements-detect.txt").read_text()) | {"aiohappyeyeballs", "yarl"}
    absent = names((ROOT / "pyproject.toml").read_text()) - needed
    modules = {name.replace("-", "_") for name in absent} | {"grpc", "google", "paho"}
    script = (
        f"import sys; sys.modules.update(dict.fromkeys({modules})); import soundfix.cli.main as m; m.main()"
    )
    detected, served = (
        subprocess.run([sys.executable, "-c", script, *arguments], capture_output=True, text=True)
        for arguments in ([*COMMAND, "shot.wav", "--keep-clips", "clips"], ["up"])
    )
    assert "numba" in modules and json.loads(detected.stdout)["kind"] == "gunshot"
    assert "install soundfix with all of its dependencies" in served.stderr


@pytest.mark.parametrize("range_m", [40, 100, 200])
def test_a_near_shot_is_a_gunshot_though_it_is_dry_and_may_clip(range_m):
    rng = np.random.default_rng(range_m)
    shots = [
        in_forest(SHOT_AT_1_M * render.shot(16_000, rng), MICS_M, 16_000, range_m, rng)[0] for _ in range(10)
    ]
    assert [detect(each.clip(-1, 1), MICS_M, 16_000)[0].kind for each in shots].count("gunshot") >= 9


@pytest.mark.parametrize("fault", ["hiss", "hum", "silence"])
def test_one_failed_microphone_of_two_is_named_and_costs_no_shot(fault):
    rng, microphones_m = np.random.default_rng(3), MICS_M[:2]
    heard = np.concatenate(
        [
            in_forest(SHOT_AT_1_M * render.shot(16_000, rng), microphones_m, 16_000, 400, rng)[0]
            for _ in range(4)
        ]
    )
    healthy, failed = (
        Detector(microphones_m, 16_000, DetectorOptions(array="a", boot=1, start_s=0, heartbeat_s=0))
        for _ in range(2)
    )
    healthy.take(heard)
    hum = 0.02 * np.sin(2 * np.pi * 50 * np.arange(len(heard)) / 16_000)
    heard[:, 1] = {"hiss": rng.normal(0, 0.004, len(heard)), "hum": hum, "silence": 0}[fault]
    assert [report.kind for report in failed.take(heard)] == ["gunshot"] * 4
    assert (healthy.deaf_channels, failed.deaf_channels) == (set(), {1})


def test_calling_every_bang_a_gunshot_makes_no_shot_of_a_saw():
    rng = np.random.default_rng(1)
    soundfile.write("saw.wav", kinds.rendered(render.saw(kinds.RATE_HZ, 6, rng), rng), kinds.RATE_HZ)
    reports = map(json.loads, run("saw.wav", "--kind", "gunshot").stdout.splitlines())
    lasting = {report["kind"] for report in reports if report["duration_s"] >= 1}
    assert lasting - {"other"} == {"chainsaw"}
