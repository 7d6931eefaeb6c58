"""Real gunshots in Pittsburgh, through the front door: `soundfix replay --true-clocks`, read from its feed.

The data are ShotSpotter's live-fire test of 18 December 2018 (Calhoun et al., arXiv:2108.07377; CC BY 4.0).
Each firing point is a site. Its raw pulses are ordinary reports with no direction, its sensors' positions are
the survey, and the airport gives the temperature. The vendor's grouping and the firing point only score.
"""

import json
import subprocess
import sys
import tempfile
from collections import Counter
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

import numpy as np
from scipy.optimize import least_squares

from soundfix.model import earth
from soundfix.model.acoustics import speed_of_sound
from soundfix.model.arrays import Floats
from soundfix.model.location import SIGMAS_95, Ellipse

PUBLISHED_RMS_M = dict(
    zip([f"FP{n}" for n in range(1, 10)], [2.96, 3.6, 0.36, 5.57, 3.3, 5.87, 4.57, 3.11, 6.44], strict=True)
)
SURVEY_SIGMA_M = 2.5
# The data hide where each firing point is, so any place on the Earth will do.
ORIGIN = (40.44, -79.99)
RADIO_DELAY_S = 0.2
LEAST_ACCURACY_M = 0.1
LEAST_PULSES = 4

Pulse = dict[str, Any]


@dataclass(frozen=True)
class Shot:
    surveyed_m: Floats
    pulses: list[Pulse]
    """The vendor's grouping."""
    temperature_c: float


def load(point: Path) -> tuple[list[Pulse], list[Shot]]:
    """Return a firing point's pulses in order of time, each with its `seq`, and its shots."""
    pulses, shots = {}, []
    for test in sorted(point.glob("test_*")):
        temperature_c = _read(test, "weather")["temperature"]
        for pulse in _read(test, "allpulses"):
            time_s = datetime.fromisoformat(pulse["arrival_time_utc"]).timestamp()
            more = {"time_s": time_s, "at_m": _point(pulse["location"]), "temperature_c": temperature_c}
            pulses.setdefault(pulse["pulse_uuid"], pulse | more | {"seq": len(pulses)})
        surveyed_m = _point(_read(test, "survey")["survey_location"])
        for shot in _read(test, "nlos-tuples"):
            listed = [pulses[uuid] for uuid in shot["pulse_uuids"] if uuid in pulses]
            shots.append(Shot(surveyed_m, listed, temperature_c))
    return sorted(pulses.values(), key=lambda pulse: pulse["time_s"]), shots


def _read(test: Path, part: str) -> Any:
    return json.loads((test / f"{test.name}.{part}.json").read_text())


def _point(location: dict[str, float]) -> Floats:
    return np.array([location[axis] for axis in "xyz"])


def write_site(pulses: list[Pulse], middle_m: Floats, folder: Path) -> None:
    """Write the reports and the survey. A sensor's place is the median of those that its pulses state."""
    with (folder / "reports.jsonl").open("w") as file:
        for pulse in pulses:
            report = {
                "array": pulse["serial_number"],
                "boot": 1,
                "seq": pulse["seq"],
                "time": pulse["time_s"],
            }
            report |= {"reliability": 0, "kind": "gunshot", "level_db": pulse["power_dB_SPL"]}
            report |= {"temperature_c": pulse["temperature_c"], "received": pulse["time_s"] + RADIO_DELAY_S}
            print(json.dumps(report), file=file)
    with (folder / "survey.csv").open("w") as file:
        print("array,lat,lon,accuracy_m,alt_m", file=file)
        for name in sorted({pulse["serial_number"] for pulse in pulses}):
            own = [pulse for pulse in pulses if pulse["serial_number"] == name]
            x_m, y_m, z_m = np.median([pulse["at_m"] for pulse in own], axis=0) - middle_m
            accuracy_m = max(np.median([pulse["location_error"] for pulse in own]), LEAST_ACCURACY_M)
            lon, lat = earth.projection(ORIGIN)(x_m, y_m, inverse=True)
            print(f"{name},{lat:.8f},{lon:.8f},{accuracy_m:.3f},{z_m:.2f}", file=file)


def locate(pulses: list[Pulse], env: dict[str, str] | None = None) -> list[dict[str, Any]]:
    """Return the last line of each event that is left located, with `at_m` in the data's coordinates."""
    middle_m = np.mean([pulse["at_m"] for pulse in pulses], axis=0)
    with tempfile.TemporaryDirectory() as name:
        write_site(pulses, middle_m, Path(name))
        command = "replay reports.jsonl --out result --ties survey.csv --true-clocks"
        subprocess.run(
            [sys.executable, "-m", "soundfix", *command.split()],
            cwd=name,
            env=env,
            check=True,
            stdout=subprocess.DEVNULL,
        )
        lines = map(json.loads, (Path(name) / "result" / "locations.jsonl").read_text().splitlines())
    return [
        line | {"at_m": middle_m[:2] + earth.projection(ORIGIN)(line["lon"], line["lat"])}
        for line in {line["event"]: line for line in lines}.values()
        if line["status"] == "located"
    ]


def plain_least_squares(shot: Shot) -> Floats:
    """The baseline: unweighted, in the plane, on the vendor's grouping."""
    sensors_m = np.array([pulse["at_m"][:2] for pulse in shot.pulses])
    times_s = np.array([pulse["time_s"] for pulse in shot.pulses])
    ranges_m = (times_s - times_s.min()) * speed_of_sound(shot.temperature_c)[0]
    start = [*sensors_m[ranges_m.argmin()] + 1.0, 0.0]
    fitted: Floats = least_squares(lambda s: np.hypot(*(sensors_m - s[:2]).T) + s[2] - ranges_m, start).x
    return fitted[:2]


def score(shots: list[Shot], events: list[dict[str, Any]]) -> tuple[Floats, int]:
    """Return by shot the baseline's error, ours, the semi-major and the two misses; and the extra events.

    A shot's event lists the most of its pulses, and at least four. Without one, our figures are NaN.
    """
    owners = {seq: index for index, event in enumerate(events) for _, _, seq in event["reports"]}
    rows, matched = np.full((len(shots), 5), np.nan), set()
    for row, shot in zip(rows, shots, strict=True):
        row[0] = np.hypot(*plain_least_squares(shot) - shot.surveyed_m[:2])
        counts = Counter(owners[pulse["seq"]] for pulse in shot.pulses if pulse["seq"] in owners)
        if counts and (best := counts.most_common(1)[0])[1] >= LEAST_PULSES:
            matched.add(best[0])
            off_m, ellipse = (
                events[best[0]]["at_m"] - shot.surveyed_m[:2],
                Ellipse(**events[best[0]]["ellipse"]),
            )
            xx, xy, yy = ellipse.covariance()
            row[1:3] = np.hypot(*off_m), ellipse.semi_major_m
            for column, added_m2 in ((3, 0.0), (4, SURVEY_SIGMA_M**2)):
                covariance_m2 = [[xx + added_m2, xy], [xy, yy + added_m2]]
                row[column] = off_m @ np.linalg.solve(covariance_m2, off_m) > SIGMAS_95**2
    return rows, len(events) - len(matched)


def run(folder: Path) -> None:
    sites = {point.name: load(point) for point in sorted(folder.glob("FP*"))}
    if not any(shots for _, shots in sites.values()):
        raise SystemExit(f"{folder} holds no FP*/test_* folders")
    scores = {point: score(shots, locate(pulses)) for point, (pulses, shots) in sites.items()}
    scores["all"] = (
        np.vstack([rows for rows, _ in scores.values()]),
        sum(extra for _, extra in scores.values()),
    )
    count = sum(len(pulses) for pulses, _ in sites.values())
    print(f"{count} pulses. Lengths in metres. The survey is itself good to about {SURVEY_SIGMA_M} m.")
    print(
        "point  shots  found  extra  median    RMS  plain  published  semi-major  misses  with survey error"
    )
    for point, (rows, extra) in scores.items():
        _, error_m, major_m, missed, missed_anyway = rows[~np.isnan(rows[:, 1])].T
        print(
            f"{point:5} {len(rows):6} {len(error_m):6} {extra:6}"
            f" {np.median(error_m):7.2f} {np.sqrt(np.mean(error_m**2)):6.2f}"
            f" {np.sqrt(np.mean(rows[:, 0] ** 2)):6.2f} {PUBLISHED_RMS_M.get(point, np.nan):10.2f}"
            f" {np.median(major_m):11.1f} {missed.mean():7.1%} {missed_anyway.mean():18.1%}"
        )
