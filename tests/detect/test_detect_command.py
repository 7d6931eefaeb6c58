"""`soundfix detect`, as the builder of an array runs it."""

import json
import subprocess
import sys
import time

import numpy as np
import pytest
import soundfile

from bench.audio import forest
from tests.support.detect.detect_command import COMMAND, MICS, audio, run  # noqa: F401
from tests.support.web.scripted import Node, wait_for

# ruff: noqa: F811


def test_a_geometry_as_a_spreadsheet_saves_it_gives_the_same_report(tmp_path):
    clean = run("shot.wav", "--start", "2027-01-05T18:30:00Z", "--kind", "gunshot")
    (report,) = map(json.loads, clean.stdout.splitlines())
    assert (report["kind"], round(report["time"], 2)) == ("gunshot", 1799173801.01)
    saved = (
        MICS.replace(",", ";").replace(".", ",").replace("x;y;z", "X (m);Y (m);Z (m)").replace("\n", "\r\n")
    )
    (tmp_path / "mics.csv").write_bytes(saved.encode("utf-16"))
    assert run("shot.wav", "--start", "2027-01-05T18:30:00Z", "--kind", "gunshot").stdout == clean.stdout


@pytest.mark.parametrize("is_raw", [False, True])
def test_a_stream_gives_its_report_before_it_ends(tmp_path, audio, is_raw):
    soundfile.write("long.wav", np.vstack([audio, audio]), 48_000, "PCM_16")
    data = (
        (32767 * audio).astype("<i2").tobytes()
        if is_raw
        else (tmp_path / "long.wav").read_bytes()[: audio.size * 2]
    )
    command = [
        sys.executable,
        "-m",
        "soundfix",
        *COMMAND,
        "-",
        *["--raw", "s16le", "--rate", "48000"] * is_raw,
    ]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        process.stdin.write(data)
        process.stdin.flush()
        assert json.loads(process.stdout.readline())["reliability"] > 0.5
    assert process.returncode == 0


def test_a_file_that_is_sent_twice_is_stored_once(tmp_path):
    (tmp_path / "node").mkdir()
    with Node(tmp_path / "node") as node:
        (tmp_path / "shot.wav").touch()
        for _ in range(2):
            assert run("shot.wav", "--to", node.url, "--token", "device").exit_code == 0
        assert [json.loads(line)["array"] for line in node.ask("GET", "/v1/reports").body.splitlines()] == [
            "a1"
        ]
        assert "401" in run("shot.wav", "--to", node.url, "--token", "wrong").stderr


def test_a_live_stream_keeps_its_reports_until_its_token_is_renewed(tmp_path, audio):
    (tmp_path / "node").mkdir()
    with Node(tmp_path / "node") as node:
        asked = json.dumps({"role": "device", "arrays": None, "expires": time.time() + 2})
        issued = node.ask("POST", "/v1/tokens", asked).json
        wait_for(lambda: node.ask("POST", "/v1/reports", b"", token=issued["token"]).status == 401)
        command = [sys.executable, "-m", "soundfix", *COMMAND, "-", "--raw", "s16le", "--rate", "48000"]
        command += ["--to", node.url, "--token", issued["token"]]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE) as process:
            process.stdin.write((32767 * audio).astype("<i2").tobytes())
            process.stdin.close()
            assert b"401" in process.stderr.readline()
            assert node.ask("PATCH", f"/v1/tokens/{issued['id']}", '{"expires": "90d"}').status == 200
            assert process.wait() == 0
        assert len(node.ask("GET", "/v1/reports").body.splitlines()) == 1


def test_the_user_s_classifier_labels_or_drops_each_sound(tmp_path):
    (tmp_path / "own_labels.py").write_text(
        "def loud(samples, rate):\n"
        "    return f'{samples.shape[1]} at {rate}' if abs(samples).max() > 0.01 else 'faint'\n"
        "def nothing(samples, rate):\n    return None\n"
    )
    assert json.loads(run("shot.wav", "--classifier", "own_labels:loud").stdout)["kind"] == "4 at 48000"
    assert run("shot.wav", "--classifier", "own_labels:nothing").stdout == ""


@pytest.mark.parametrize(
    ("geometry", "arguments", "cause"),
    [
        (MICS + "0,0,0\n", ["shot.wav"], "4 channels, but --geometry has 5"),
        (MICS.replace("0.07", "70"), ["shot.wav"], "in metres"),
        (MICS.replace("x,y,z", "a,b,c"), ["shot.wav"], "header must have x,y,z"),
        (MICS + "0.07,0.07,0.07\n", ["shot.wav"], "line 6: another microphone"),
        (MICS + "1,,1\n", ["shot.wav"], "line 6: `y` is empty"),
        (MICS, ["mics.csv"], "cannot be read as audio"),
        (MICS, ["shot.wav", "--raw", "s16le"], "go together"),
        (MICS, ["shot.wav", "--raw", "s16le", "--rate", "4000"], "needs 8000"),
        (MICS, ["shot.wav", "--kind", "k" * 40], "cannot report the kind"),
        (MICS, ["shot.wav", "--classifier", "absent:label"], "cannot be loaded"),
    ],
)
def test_bad_input_is_refused_with_its_cause(tmp_path, geometry, arguments, cause):
    (tmp_path / "mics.csv").write_text(geometry)
    result = run(*arguments)
    assert result.exit_code and cause in result.stderr


def test_the_audio_of_a_small_forest_becomes_a_map_and_located_shots(tmp_path):
    num_shots, rows = forest.run(tmp_path / "forest", seed=1, rate_hz=8000)
    assert len(set(rows[:, 0])) >= 0.95 * num_shots
    assert len(rows) <= 1.02 * num_shots
    assert np.median(rows[:, 1]) < 10 and rows[:, 3].mean() <= 0.05
