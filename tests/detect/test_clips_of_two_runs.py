"""Two runs of `detect` that keep their clips in one folder."""

import json
from pathlib import Path

import soundfile

from tests.support.detect.detect_command import audio, run
from tests.support.open_bugs import open_bug

__all__ = ["audio"]


@open_bug("each run counts `seq` from 1, and a clip with the same name is taken for the same sound")
def test_each_shot_has_its_clip_though_two_recordings_are_given_one_boot():
    shots = [
        json.loads(run("shot.wav", "--keep-clips", "clips", "--boot", "7", "--start", start).stdout)
        for start in ("2026-01-05T10:00:00Z", "2026-01-05T11:00:00Z")
    ]
    kept_times = set()
    for path in Path("clips").glob("*.wav"):
        with soundfile.SoundFile(path) as clip:
            kept_times.add(json.loads(clip.comment)["time"])
    assert kept_times == {shot["time"] for shot in shots}
