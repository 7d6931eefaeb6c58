"""From real clips to events and their `confidence`: `python -m bench.audio.confidence FOLDER OUT`.

FOLDER is as for `bench.audio.kinds`. Sixteen surveyed arrays hear one sound every 10 s: rendered shots, real
saws, and ESC-50's other sounds. Those are at 95 to 112 dB, as loud as any animal, and thunder at 135 dB.
"""

import argparse
import json
from pathlib import Path

import msgspec
import numpy as np

from bench.audio import recordings, render
from bench.audio.figures import NOISE, SHOT_AT_1_M, detect
from bench.audio.forest import EARTH, START_S, soundfix

RATE_HZ, _GAP_S, _SPACING_M = 8000, 10.0, 200.0
_BACKGROUND = NOISE / 5  # 35 dB, as on a still night


def sounds(folder, fold, count, rng):
    """Yield each one's true kind, and its wave at 1 m."""
    rows = recordings.esc50(folder, {fold})
    for kind in rng.choice(["gunshot", "chainsaw", "other"], count, p=[0.15, 0.05, 0.8]):
        if kind == "gunshot":
            yield kind, SHOT_AT_1_M * rng.uniform(0.3, 1) * render.shot(RATE_HZ, rng)
            continue
        row = rng.choice([row for row in rows if (row["category"] == "chainsaw") == (kind == "chainsaw")])
        wave, level_db = (
            recordings.read(row["path"]),
            rng.uniform(*((108, 115) if kind == "chainsaw" else (95, 112))),
        )
        peak_power = (wave[: len(wave) // 64 * 64].reshape(-1, 64) ** 2).mean(axis=1).max()
        level_db = 135 if row["category"] == "thunderstorm" else level_db
        yield kind, wave * 10 ** ((level_db - 120) / 20) / np.sqrt(2 * peak_power)


def run(folder, out, fold, count, seed):
    """Return the true kinds, and the newest line of each event with the number of its sound."""
    rng = np.random.default_rng(seed)
    kinds, waves = zip(*sounds(folder, fold, count, rng), strict=True)
    grid = np.array([(x, y) for x in range(4) for y in range(4)])
    places_m = np.column_stack([_SPACING_M * (grid + rng.uniform(-0.3, 0.3, grid.shape)), np.full(16, 3)])
    sources_m, reports = rng.uniform([0, 0, 1], [3 * _SPACING_M] * 2 + [2], (count, 3)), []
    for number, place_m in enumerate(places_m):
        microphones_m = place_m + render.TETRAHEDRON_M
        audio = _BACKGROUND * render.background(microphones_m, RATE_HZ, _GAP_S * (count + 1), rng)
        for turn, (wave, source_m) in enumerate(zip(waves, sources_m, strict=True), 1):
            delay_s, piece = render.arrive(wave, source_m, microphones_m, RATE_HZ, rng)
            render.mix_in(audio, RATE_HZ, _GAP_S * turn + delay_s, piece)
        options = {"array": f"a{number}", "start_s": START_S, "heartbeat_s": 60}
        reports += detect(audio.clip(-1, 1), render.TETRAHEDRON_M, RATE_HZ, **options)
    out.mkdir(parents=True, exist_ok=True)
    reports.sort(key=lambda report: report.time)
    (out / "reports.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(reports))
    fixes = (EARTH(*place_m[:2] + rng.normal(0, 2, 2), inverse=True) for place_m in places_m)
    ties = (f"a{number},{lat:.7f},{lon:.7f},3\n" for number, (lon, lat) in enumerate(fixes))
    (out / "ties.csv").write_text("".join(["array,lat,lon,accuracy_m\n", *ties]))
    soundfix(
        "replay", out / "reports.jsonl", "--ties", out / "ties.csv", "--true-clocks", "--out", out / "result"
    )
    lines = map(json.loads, (out / "result/locations.jsonl").read_text().splitlines())
    standing = (
        line for line in {line["event"]: line for line in lines}.values() if line["status"] != "retracted"
    )
    return kinds, [(int((line["time"] - START_S + 1) / _GAP_S) - 1, line) for line in standing]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("out", type=Path)
    parser.add_argument("--fold", type=int, default=4)
    parser.add_argument("--count", type=int, default=150)
    parser.add_argument("--seed", type=int, default=1)
    given = parser.parse_args()
    kinds, events = run(given.folder, given.out, given.fold, given.count, given.seed)
    alarms = [(number, line) for number, line in events if line["kind"] != "other"]
    for kind in sorted(set(kinds)):
        own = [(number, line) for number, line in alarms if kinds[number] == kind]
        sure = {number for number, line in own if line.get("confidence", 1) >= 0.8}
        heard = {number for number, _ in events if kinds[number] == kind}
        print(f"{kind}: {kinds.count(kind)} made, {len(heard)} published,", end=" ")
        print(f"{len(dict(own))} called a shot or a saw, and {len(sure)} with a confidence of 0.8")
    for low, high in ((0, 0.5), (0.5, 0.8), (0.8, 0.95), (0.95, 1)):
        rated = [
            (line["confidence"], kinds[n] == line["kind"])
            for n, line in alarms
            if low <= line.get("confidence", 2) < high
        ]
        if rated:
            print(
                f"{len(rated)} events with a mean confidence of",
                "{:.2f}: {:.0%} are right".format(*np.mean(rated, axis=0)),
            )
