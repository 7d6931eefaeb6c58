"""Recordings that were never closed, are old, or come from an array with a dead microphone."""

import contextlib
import json
import os
import time
from pathlib import Path

import numpy as np
import pytest
import soundfile

from soundfix.detect.audio_files import open_audio
from soundfix.model.errors import InputError
from tests.support.detect.detect_command import audio, run  # noqa: F401
from tests.support.web.scripted import Node

# ruff: noqa: F811


def recorded(name, samples, spoil=None):
    soundfile.write(name, samples, 48_000, "PCM_24")
    if spoil:
        spoil(data := bytearray(Path(name).read_bytes()))
        Path(name).write_bytes(data)
    os.utime(name, (1.8e9, 1.8e9))
    return run(name)


def stating(num_bytes):
    def spoil(data):
        at = data.index(b"data") + 4
        data[4:8], data[at : at + 4] = (
            (at - 4 + num_bytes).to_bytes(4, "little"),
            num_bytes.to_bytes(4, "little"),
        )

    return spoil


def with_no_length(data):
    data[21], data[22:42] = data[21] & 0xF0, bytes(20)


def with_notes(data):
    data += b"iXML" + (5000).to_bytes(4, "little") + b"x" * 5000


@pytest.mark.parametrize(
    ("name", "spoil"),
    [
        ("a.wav", stating(0)),
        ("a.wav", stating(12 * 60_000)),
        ("a.wav", with_notes),
        ("a.flac", with_no_length),
    ],
)
def test_a_header_without_the_true_length_gives_the_clean_files_reports(audio, name, spoil):
    clean, spoiled = (recorded(name, np.vstack([audio] * 3), each) for each in (None, spoil))
    assert len(clean.stdout.splitlines()) == 3
    assert (spoiled.exit_code, spoiled.stdout) == (0, clean.stdout)


@pytest.mark.parametrize(
    "trailer", [np.random.default_rng(1).bytes(1 << 15), b"\0left on the card\n" * 9000], ids=len
)
def test_other_data_after_a_closed_file_is_not_heard(audio, trailer):
    clean, spoiled = (recorded("a.wav", audio, each) for each in (None, lambda data: data.extend(trailer)))
    assert (spoiled.exit_code, spoiled.stdout) == (0, clean.stdout)
    assert "do not continue its audio" in spoiled.stderr


@pytest.mark.parametrize("static", [0.0, 1e-5, 1e-3])
def test_a_dead_microphone_is_named_and_gives_no_direction(audio, static):
    samples = np.vstack([audio] * 4)
    samples[:, 2] = np.random.default_rng(2).normal(0, static, len(samples))
    found = recorded("a.wav", samples)
    assert [report.get("doa") for report in map(json.loads, found.stdout.splitlines())] == [None] * 4
    assert found.stderr.count("Channel") == found.stderr.count("Channel 3 does not hear") == 1


def test_an_old_recording_needs_a_boot_that_the_site_may_know_and_states_its_age(tmp_path):
    (tmp_path / "node").mkdir()
    with Node(tmp_path / "node") as node:
        words = "shot.wav", "--start", str(time.time() - 86_400), "--to", node.url, "--token", "device"
        assert "cannot learn its clock" in run(*words).stderr and run(*words, "--boot", "7").exit_code == 0
        assert json.loads(node.ask("GET", "/v1/reports").body)["age_s"] == pytest.approx(86_400, abs=300)


@pytest.mark.parametrize("is_triggered", [False, True])
def test_a_recording_that_leaves_out_its_quiet_stretches_is_refused(tmp_path, is_triggered):
    noise = np.random.default_rng(1).normal(0, 1, 4096).round()
    marks = [1 if 640 >> bit & 1 else -1 for bit in range(32)] if is_triggered else [0] * 28 + [-1] * 4
    samples = np.concatenate([noise, marks, np.zeros(224), noise]).astype(np.int16)
    soundfile.write(path := tmp_path / "one.wav", samples, 16_000, "PCM_16")
    refusal = pytest.raises(InputError, match="triggered") if is_triggered else contextlib.nullcontext()
    with refusal, open_audio(path, None, None, 1, print) as (_, length_s):
        assert length_s == len(samples) / 16_000
