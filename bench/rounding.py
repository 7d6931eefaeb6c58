"""Measure what the binary report's rounding costs: simulate, round, replay, score.

    python -m bench.rounding grove --seeds 4 --duration 600

Every variant replays the same worlds. Reports keep their own counters, by which the scorer knows them.
A frame has a temperature only in a heartbeat, so an array with a thermometer sends one every ten minutes.
"""

import argparse
import json
import math
import statistics
import tempfile
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
from msgspec.structs import replace

from bench.scenarios import GENERATORS, SOUNDFIX, call
from soundfix.formats.frames import decode_frame, encode_frames
from soundfix.model.kinds import HEARTBEAT
from soundfix.model.report import Report, parse_reports

FIGURES = ("final.median_m", "final.p95_m", "final.semi_major_m", "misses.all", "recall.three", "ghosts.left")
THERMOMETER_EVERY_S = 600.0


def framed(report: Report) -> Report:
    (rounded,) = decode_frame(report.array, *encode_frames([report]))
    return replace(rounded, boot=report.boot, seq=report.seq, received=report.received)


def with_level(report: Report) -> Report:
    """A twelfth byte, for the level in whole decibels."""
    return replace(framed(report), level_db=report.level_db and round(report.level_db))


def coarse_time(report: Report) -> Report:
    """Eight bits below the second: steps of 3.9 ms."""
    return replace(framed(report), time=round(report.time * 256) / 256)


def coarse_direction(report: Report) -> Report:
    """Twelve bits of direction: steps of 2.8° in azimuth and 5.6° in elevation."""
    if report.doa:
        x, y, z = report.doa
        azimuth = round(math.atan2(y, x) / math.tau * 128) * math.tau / 128
        elevation = round(math.atan2(z, math.hypot(x, y)) / math.pi * 32) * math.pi / 32
        level = math.cos(elevation)
        report = replace(
            report, doa=(level * math.cos(azimuth), level * math.sin(azimuth), math.sin(elevation))
        )
    return framed(report)


VARIANTS: dict[str, Callable[[Report], Report] | None] = {
    "JSON": None,
    "11-byte frame": framed,
    "a byte more, for the level": with_level,
    "4 bits less of time": coarse_time,
    "4 bits less of direction": coarse_direction,
}


def with_thermometers(reports: list[Report]) -> Iterator[Report]:
    due_s: dict[str, float] = {}
    for report in reports:
        if report.temperature_c is not None and report.received >= due_s.get(report.array, 0):
            due_s[report.array] = report.received + THERMOMETER_EVERY_S
            yield replace(report, kind=HEARTBEAT, time=report.time + 1)
        yield report


def score(world: Path, variant: str) -> dict[str, float]:
    recording, result = world / "reports.jsonl", world / f"result {variant}"
    if rounding := VARIANTS[variant]:
        reports, _, _ = parse_reports(recording.read_bytes().splitlines())
        recording = world / f"{variant}.jsonl"
        recording.write_bytes(
            msgspec.json.Encoder().encode_lines([rounding(report) for report in with_thermometers(reports)])
        )
    call(*SOUNDFIX, "replay", recording, "--out", result)
    return json.loads(call(*SOUNDFIX, "score", world, result, "--json"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario")
    parser.add_argument("--seeds", type=int, default=4)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--duration", default="600")
    parser.add_argument("--generator", choices=GENERATORS, default="first")
    parser.add_argument("--jobs", type=int, default=3)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(args.jobs) as pool:
        worlds = [Path(scratch, str(args.first_seed + number)) for number in range(args.seeds)]
        for world in worlds:
            options = ["--seed", world.name, "--duration", args.duration, "--out", world]
            call(*GENERATORS[args.generator], args.scenario, *options)
        runs = {variant: [pool.submit(score, world, variant) for world in worlds] for variant in VARIANTS}
        print("Means over seeds, and then each seed's median error.\n", *FIGURES, sep=" | ")
        for variant, futures in runs.items():
            figures = [future.result() for future in futures]
            means = [f"{statistics.mean(each[name] for each in figures):.4g}" for name in FIGURES]
            print(variant, *means, [round(each[FIGURES[0]], 2) for each in figures], sep=" | ", flush=True)


if __name__ == "__main__":
    main()
