"""The default classifier on real sounds: `python -m bench.audio.kinds FOLDER [--final]`.

FOLDER has clones of karolpiczak/ESC-50 and of DenaJGibbon/Vietnam-Gunshots, at its commit 8d2d17b. Each clip
goes through the whole detector, and counts as a shot or a saw if any one of its reports says so.
"""

import argparse
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

from bench.audio import recordings, render
from bench.audio.figures import NOISE, detect

RATE_HZ = 16_000
_ONE_MICROPHONE = np.zeros((1, 3))


def rendered(wave, rng):
    """Return a sound as an array hears it from 30 to 300 m, with its peak 25 to 50 dB over the background."""
    microphones_m, turn = render.TETRAHEDRON_M + np.array([0, 0, 3]), rng.uniform(0, 2 * np.pi)
    source_m = np.r_[rng.uniform(30, 300) * np.array([np.cos(turn), np.sin(turn)]), 1.5]
    _, piece = render.arrive(wave, source_m, microphones_m, RATE_HZ, rng)
    audio = NOISE * render.background(microphones_m, RATE_HZ, 3 + len(piece) / RATE_HZ, rng)
    render.mix_in(audio, RATE_HZ, 2.5, piece * NOISE * 10 ** (rng.uniform(25, 50) / 20) / abs(piece).max())
    return audio


def clips(folder, is_final):
    """Yield each clip's set, its class in that set, its audio and its microphones."""
    rng = np.random.default_rng(5)
    for row in recordings.esc50(folder, {5} if is_final else {4}):
        audio = rendered(recordings.read(row["path"], RATE_HZ), rng)
        name = "ESC-50, chainsaws" if row["category"] == "chainsaw" else "ESC-50, other sounds"
        yield name, row["category"], audio, render.TETRAHEDRON_M
    sets = ["test/gunshot", "testaddedgunshot/gunshot", "test/noise"] if is_final else ["gunshot", "noise"]
    for name in sets:
        for path in sorted((folder / "Vietnam-Gunshots/data/clips" / name).iterdir()):
            yield f"Vietnam-Gunshots, {name}", "", recordings.read(path, RATE_HZ)[:, None], _ONE_MICROPHONE


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument(
        "--final", action="store_true", help="Use the clips that are kept for the final figure."
    )
    arguments = parser.parse_args()
    counts, mistaken = defaultdict(Counter), Counter()
    for name, category, audio, microphones_m in clips(arguments.folder, arguments.final):
        kinds = [report.kind for report in detect(audio, microphones_m, RATE_HZ)]
        alarms = set(kinds) - {"other"}
        counts[name].update({"clips": 1, "reported": bool(kinds), "shot or saw": bool(alarms)})
        counts[name].update([*alarms, *(f"reports of {kind}" for kind in kinds)])
        mistaken.update([category] if alarms and name == "ESC-50, other sounds" else [])
    for name, count in counts.items():
        print(f"{name}: {dict(count)}")
    print(f"Mistaken: {dict(mistaken.most_common())}")
