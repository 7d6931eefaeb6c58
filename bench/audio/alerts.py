"""From real clips to alerts: `python -m bench.audio.alerts FOLDER OUT [--final]`.

FOLDER is as for `bench.audio.kinds`. Twenty surveyed arrays, 290 m apart, hear real forest shots at a gun's
true level, real saws, and ESC-50's other sounds at 95 to 112 dB. Each runs the detector with its defaults,
and each report is received as late as the detector would send it. The reports are kept in OUT, so that a
second run only replays them.
"""

import argparse
import json
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from bench.audio import recordings, render
from bench.audio.figures import NOISE
from bench.audio.forest import EARTH, START_S, soundfix
from soundfix.detect.detector import BLOCK_S, Detector, DetectorOptions
from soundfix.site.feed.incidents import ALERT_KINDS

RATE_HZ, _SLOT_S, _SPACING_M, _SHAPE = 8000, 12.0, 290.0, (5, 4)
_NOISE_DB = 50.0  # This is the level of `NOISE`.
_SHOT_S = 1.5
_CALM_S = 600.0  # The arrays send heartbeats for this long before the first sound.


class Sound(NamedTuple):
    kind: str
    name: str
    wave: np.ndarray
    """As heard at 1 m."""
    source_m: np.ndarray


def _at_level(wave, level_db):
    """Scale a wave so that its loudest 8 ms have this level."""
    peak_power = (wave[: len(wave) // 64 * 64].reshape(-1, 64) ** 2).mean(axis=1).max()
    return wave * 10 ** ((level_db - 120) / 20) / np.sqrt(2 * peak_power)


def _shot(path, rng):
    """Cut a shot from its recording, whose own background would otherwise be made as loud as a jet."""
    wave = recordings.read(path)
    powers = np.convolve(np.diff(wave, prepend=wave[0]) ** 2, np.ones(40), "same")
    peak = int(powers.argmax())
    quiet = np.flatnonzero(powers[:peak] < max(powers[peak] / 100, 2 * np.median(powers)))
    wave = wave[quiet[-1] if len(quiet) else 0 :][: round(_SHOT_S * RATE_HZ)]
    wave = (wave - wave.mean()) * np.minimum(np.linspace(1.5, 0, len(wave)), 1) ** 2
    return wave / abs(wave).max() * 10 ** ((rng.uniform(148, 160) - 120) / 20) / np.sqrt(2)


def sounds(folder, is_final, count, has_thunder, rng):
    """Yield shots, saws and other sounds among the arrays, or thunder from the sky in place of the saws."""
    rows = recordings.esc50(folder, {5} if is_final else {4})
    by_kind = defaultdict(list)
    for row in rows:
        by_kind[{"chainsaw": "chainsaw", "thunderstorm": "thunder"}.get(row["category"], "other")].append(row)
    clips = folder / "Vietnam-Gunshots/data/clips" / ("testaddedgunshot/gunshot" if is_final else "gunshot")
    shots = iter(rng.permutation(sorted(clips.glob("[!.]*"))))
    shares = (
        {"gunshot": 0.3, "thunder": 0.7} if has_thunder else {"gunshot": 0.4, "chainsaw": 0.06, "other": 0.54}
    )
    for kind in rng.choice(list(shares), count, p=list(shares.values())).tolist():
        source_m = rng.uniform([0, 0, 1], [*(_SPACING_M * (np.array(_SHAPE) - 1)), 2])
        if kind == "gunshot":
            yield Sound(kind, (path := next(shots)).name, _shot(path, rng), source_m)
            continue
        row = by_kind[kind][rng.integers(len(by_kind[kind]))]
        levels_db = {"chainsaw": (108, 115), "other": (95, 112), "thunder": (140, 160)}[kind]
        if kind == "thunder":
            source_m += rng.uniform([-1200, -1200, 100], [1200, 1200, 1200])
        wave = _at_level(recordings.read(row["path"]), rng.uniform(*levels_db))
        yield Sound(kind, f"{row['category']} {row['filename']}", wave, source_m)


def _heard(made, background_db, foliage_db_per_m, number, place_m, rng):
    """Return an array's reports, each with the time at which the detector gave it."""
    microphones_m = place_m + render.TETRAHEDRON_M
    background = NOISE * 10 ** ((background_db - _NOISE_DB) / 20)
    audio = background * render.background(microphones_m, RATE_HZ, _SLOT_S * len(made), rng)
    for slot, sound in enumerate(made):
        delay_s, piece = render.arrive(sound.wave, sound.source_m, microphones_m, RATE_HZ, rng)
        way_m = np.linalg.norm(sound.source_m - place_m) * (sound.kind != "thunder")
        gain = 10 ** ((rng.normal(0, 2) - foliage_db_per_m * way_m) / 20)
        render.mix_in(audio, RATE_HZ, _SLOT_S * slot + 2 + delay_s, gain * piece)
    options = DetectorOptions(array=f"a{number}", boot=1, start_s=0.0, heartbeat_s=0)
    detector, block = Detector(render.TETRAHEDRON_M, RATE_HZ, options), round(BLOCK_S * RATE_HZ)
    return [
        msgspec.to_builtins(report) | {"received": (start + block) / RATE_HZ}
        for start in range(0, len(audio), block)
        for report in detector.take(audio[start : start + block].clip(-1, 1))
    ]


def record(made, background_db, rng, jobs):
    """Return the true sounds, the arrays' places, and their reports with true times from zero."""
    grid = np.indices(_SHAPE).reshape(2, -1).T
    places_m = np.column_stack(
        [_SPACING_M * grid + rng.normal(0, 20, grid.shape), rng.uniform(3, 8, len(grid))]
    )
    with ProcessPoolExecutor(jobs) as pool:
        hear = partial(_heard, made, background_db, rng.uniform(0, 0.02))
        heard = pool.map(hear, range(len(grid)), places_m, rng.spawn(len(grid)))
        reports = [report for each in heard for report in each]
    truth = [{"kind": each.kind, "name": each.name, "source_m": each.source_m.tolist()} for each in made]
    return {"sounds": truth, "places_m": places_m.tolist(), "reports": reports}


def replay(world, out, apart_s, gain_db, is_flat, rng):
    """Return each sound's lines. The sounds are played `apart_s` apart, to arrays with wrong clocks."""
    names = [f"a{number}" for number in range(len(world["places_m"]))]
    rows = []
    for report in world["reports"]:
        later_s = _CALM_S + report["time"] // _SLOT_S * (apart_s - _SLOT_S)
        rows.append(report | {field: report[field] + later_s for field in ("time", "received")})
        rows[-1]["level_db"] += gain_db
        if is_flat and (doa := report.get("doa")):
            rows[-1]["doa"] = (np.array([*doa[:2], 0.0]) / np.hypot(*doa[:2])).tolist()
    rows += [
        {"array": name, "boot": 1, "kind": "heartbeat", "time": time_s, "received": time_s}
        for name in names
        for time_s in np.arange(rng.uniform(0, 60), 2 * _CALM_S + apart_s * len(world["sounds"]), 60).tolist()
    ]
    offsets_s = dict(zip(names, rng.uniform(-5, 5, len(names)).tolist(), strict=True))
    for row in rows:
        row["time"] = round(START_S + row["time"] + offsets_s[row["array"]], 6)
        row["received"] = round(START_S + row["received"] + rng.uniform(0.01, 0.06), 3)
    counts = Counter()
    for row in (rows := sorted(rows, key=lambda row: row["received"])):
        row["seq"] = counts[row["array"]] = counts[row["array"]] + 1
    (out / "reports.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(rows))
    fixes = (EARTH(*rng.normal(place_m[:2], 5), inverse=True) for place_m in world["places_m"])
    ties = (f"{name},{lat:.7f},{lon:.7f},8\n" for name, (lon, lat) in zip(names, fixes, strict=True))
    (out / "ties.csv").write_text("".join(["array,lat,lon,accuracy_m\n", *ties]))
    soundfix("replay", out / "reports.jsonl", "--ties", out / "ties.csv", "--out", out / "result")
    lines = defaultdict(list)
    for line in map(json.loads, (out / "result/locations.jsonl").read_text().splitlines()):
        lines[int((line["time"] - START_S - _CALM_S) // apart_s)].append(line)
    return lines


def score(truth, lines):
    """Return counts for each true kind. A sound alerts if any line of it is of a kind that tools take."""
    counts = defaultdict(Counter)
    for slot, sound in enumerate(truth):
        alerts = [line for line in lines[slot] if line["kind"] in ALERT_KINDS]
        last = {line["event"]: line for line in lines[slot]}.values()
        standing = [line for line in last if line["status"] != "retracted"]
        counts[sound["kind"]].update(
            {
                "made": 1,
                "have a line": int(bool(standing)),
                "alert": int(bool(alerts)),
                "stand as their kind": int(any(line["kind"] == sound["kind"] for line in standing)),
                "stand as an alert": int(any(line["kind"] in ALERT_KINDS for line in standing)),
                "say thunder": int(any(line.get("may_be") == "thunder" for line in alerts)),
                "incidents that alert": len({line["incident"] for line in alerts if "incident" in line}),
            }
        )
    return counts


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("out", type=Path)
    parser.add_argument(
        "--final", action="store_true", help="Use the clips that are kept for the final figure."
    )
    parser.add_argument("--thunder", action="store_true", help="Play a storm with shots in it.")
    parser.add_argument("--count", type=int, default=100)
    parser.add_argument("--apart", type=float, default=60.0, help="Seconds between sounds, 12 or more.")
    parser.add_argument("--background", type=float, default=40.0, help="In dB. A still night has 25.")
    parser.add_argument("--gain-error", type=float, default=0.0, help="Overstate all levels by so many dB.")
    parser.add_argument("--flat", action="store_true", help="Take the elevations out of all directions.")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=4)
    given = parser.parse_args()
    given.out.mkdir(parents=True, exist_ok=True)
    drawing, replaying = np.random.default_rng(given.seed).spawn(2)
    if not (kept := given.out / "world.json").exists():
        made = list(sounds(given.folder, given.final, given.count, given.thunder, drawing))
        kept.write_text(json.dumps(record(made, given.background, drawing, given.jobs)))
    world = json.loads(kept.read_text())
    lines = replay(world, given.out, given.apart, given.gain_error, given.flat, replaying)
    for kind, counts in sorted(score(world["sounds"], lines).items()):
        print(f"{kind}: " + ", ".join(f"{count} {words}" for words, count in counts.items()))
