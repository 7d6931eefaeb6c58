"""Recordings, and the `detect` command that reads them."""

import sys

import numpy as np
import pytest
import soundfile
from click.testing import CliRunner

from bench.audio import render
from bench.audio.figures import SHOT_AT_1_M, in_forest
from soundfix.cli.main import main

MICS = "x,y,z\n" + "".join(f"{x},{y},{z}\n" for x, y, z in render.TETRAHEDRON_M)
COMMAND = ["detect", "--geometry", "mics.csv", "--array", "a1", "--heartbeat", "0"]


@pytest.fixture(autouse=True)
def audio(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(sys, "path", [*sys.path])
    rng = np.random.default_rng(1)
    audio = in_forest(SHOT_AT_1_M * render.shot(48_000, rng), render.TETRAHEDRON_M, 48_000, 400, rng)[0]
    soundfile.write("shot.wav", audio, 48_000, "PCM_24")
    (tmp_path / "mics.csv").write_text(MICS)
    return audio


def run(*arguments):
    return CliRunner().invoke(main, [*COMMAND, *arguments])
