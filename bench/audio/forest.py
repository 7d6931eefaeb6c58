"""From audio to located shots, by the commands that a user runs: `python -m bench.audio.forest FOLDER`.

Arrays lie at random headings and have wrong clocks. The service gets only their reports and four phone fixes.
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import pyproj
import soundfile
from scipy.spatial.transform import Rotation

from bench.audio import render
from bench.audio.figures import NOISE, SHOT_AT_1_M

START_S = 1_800_000_000.0
_SPACING_M, _HEARD_M, _FIX_SIGMA_M = 250.0, 800.0, 3.0
EARTH = pyproj.Proj(proj="aeqd", lat_0=54.3, lon_0=-2.5)


def soundfix(*arguments):
    command = [sys.executable, "-m", "soundfix", *map(str, arguments)]
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def run(folder, seed, side=4, seconds=150.0, rate_hz=16_000):
    """Return the number of shots, and the rows of `_score`."""
    rng = np.random.default_rng(seed)
    grid = np.array([(x, y) for x in range(side) for y in range(side)])
    places_m = np.column_stack(
        [_SPACING_M * (grid + rng.uniform(-0.3, 0.3, grid.shape)), rng.uniform(2, 5, len(grid))]
    )
    times_s = np.sort(rng.uniform(1, seconds - 4, round(1.5 * seconds)))
    shots_m = rng.uniform([-100, -100, 1], [_SPACING_M * (side - 1) + 100] * 2 + [2], (len(times_s), 3))
    waves = [SHOT_AT_1_M * rng.uniform(0.3, 1) * render.shot(rate_hz, rng) for _ in times_s]
    folder.mkdir(parents=True, exist_ok=True)
    np.savetxt(folder / "mics.csv", render.TETRAHEDRON_M, delimiter=",", header="x,y,z", comments="")
    reports = []
    for number, place_m in enumerate(places_m):
        attitude = Rotation.from_euler("zxy", [rng.uniform(0, 360), *rng.normal(0, 4, 2)], degrees=True)
        microphones_m = place_m + attitude.apply(render.TETRAHEDRON_M)
        audio, drift = NOISE * render.background(microphones_m, rate_hz, seconds, rng), rng.normal(0, 10e-6)
        for time_s, shot_m, wave in zip(times_s, shots_m, waves, strict=True):
            if np.linalg.norm(shot_m - place_m) < _HEARD_M:
                delay_s, piece = render.arrive(wave, shot_m, microphones_m, rate_hz, rng)
                render.mix_in(audio, rate_hz, (time_s + delay_s) * (1 + drift), piece)
        soundfile.write(folder / "array.wav", audio.clip(-1, 1), rate_hz)
        options = ["--geometry", folder / "mics.csv", "--array", f"a{number}", "--kind", "gunshot"]
        lines = soundfix("detect", folder / "array.wav", *options, "--start", START_S + rng.uniform(-2, 2))
        reports += lines.splitlines(keepends=True)
    (folder / "reports.jsonl").write_text("".join(sorted(reports, key=lambda line: json.loads(line)["time"])))
    ties = ["array,lat,lon,accuracy_m"]
    for number in (0, side - 1, len(grid) - side, len(grid) - 1):
        lon, lat = EARTH(*places_m[number, :2] + rng.normal(0, _FIX_SIGMA_M, 2), inverse=True)
        ties.append(f"a{number},{lat:.7f},{lon:.7f},{1.51 * _FIX_SIGMA_M}")
    (folder / "ties.csv").write_text("\n".join(ties))
    soundfix("replay", folder / "reports.jsonl", "--ties", folder / "ties.csv", "--out", folder / "result")
    return len(times_s), _score(folder / "result" / "locations.jsonl", times_s, shots_m)


def _score(path, times_s, shots_m):
    """Each row is of one event: the number of its shot, its error, its semi-major axis, and 1 for a miss."""
    newest = {line["event"]: line for line in map(json.loads, path.read_text().splitlines())}
    rows = []
    for line in (line for line in newest.values() if "lat" in line):
        errors_m = shots_m[:, :2] - EARTH(line["lon"], line["lat"])
        # With no times of receipt the site's clock is the arrays' median, which is a little out.
        shot = np.argmin(np.hypot(*errors_m.T) + 1e6 * (abs(times_s + START_S - line["time"]) > 2.5))
        ellipse = line["ellipse"]
        turned = complex(*errors_m[shot][::-1]) * np.exp(-1j * np.radians(ellipse["azimuth_deg"]))
        is_missed = np.hypot(turned.real / ellipse["semi_major_m"], turned.imag / ellipse["semi_minor_m"]) > 1
        rows.append((shot, abs(turned), ellipse["semi_major_m"], is_missed))
    return np.array(rows).reshape(-1, 4)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    num_shots, rows = run(arguments.folder, arguments.seed)
    print(f"{len(set(rows[:, 0]))} of {num_shots} shots located, by {len(rows)} events")
    print("Median error {:.1f} m, and semi-major axis {:.1f} m".format(*np.median(rows[:, 1:3], axis=0)))
    print(f"{rows[:, 3].mean():.1%} of ellipses miss")
