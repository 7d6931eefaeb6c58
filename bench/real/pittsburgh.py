"""Real gunshots in Pittsburgh: the product's own association and fusion, on raw pulses with no directions.

The data are ShotSpotter's live-fire test of 18 December 2018 (Calhoun et al., arXiv:2108.07377; CC BY 4.0).
Sensor positions and clocks are given. The noise laws are learned from the pulses, starting at the defaults,
and the air is tracked from them as on a site, starting at the airport's weather.
The vendor's grouping and the survey are used only to score.
"""

import json
from dataclasses import dataclass, replace
from datetime import datetime
from pathlib import Path
from typing import Any

import numpy as np
from scipy.optimize import least_squares

from soundfix.calibrate.state.chart import Chart
from soundfix.calibrate.state.evidence import Evidence
from soundfix.calibrate.state.hearing import Hearing
from soundfix.calibrate.tracking.follow import follow
from soundfix.calibrate.tracking.learn_noise import learn_noise
from soundfix.locate.batch import Sounds, associate
from soundfix.model.acoustics import speed_of_sound
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import CLOCK, NO_ROW, PLACEMENT, REGION, Calibration, Frame
from soundfix.model.location import SIGMAS_95
from soundfix.model.report import REPORT, Roster

PUBLISHED_RMS_M = dict(
    zip([f"FP{n}" for n in range(1, 10)], [2.96, 3.6, 0.36, 5.57, 3.3, 5.87, 4.57, 3.11, 6.44], strict=True)
)
SURVEY_SIGMA_M = 2.5
# The weather is an airport's, up to an hour old. A city is often two degrees warmer.
SPEED_SIGMA_MPS, WIND_SIGMA_MPS = 1.2, 1.0
LEARNING_ROUNDS = 6


@dataclass(frozen=True)
class Shot:
    point: str
    test: int
    began_s: float
    """The Unix time from which its test's times are counted."""
    surveyed_m: Floats
    pulses: Ints
    """The vendor's grouping, as rows of the reports."""


def load(folder: Path) -> tuple[Table, Calibration, list[Shot]]:
    """Make each test a frame of its own, all starting at one time, so that one set of laws is learned."""
    tests = sorted(folder.glob("FP*/test_*"))
    if not tests:
        raise SystemExit(f"{folder} holds no FP*/test_* folders")
    regions, roster = np.zeros(len(tests), REGION), Roster()
    pulses: list[dict[str, Any]] = []
    shots = []
    for index, test in enumerate(tests):
        own = list({pulse["pulse_uuid"]: pulse for pulse in _read(test, "allpulses")}.values())
        rows = {pulse["pulse_uuid"]: len(pulses) + row for row, pulse in enumerate(own)}
        times_s = np.array([datetime.fromisoformat(pulse["arrival_time_utc"]).timestamp() for pulse in own])
        for pulse, time_s in zip(own, times_s - times_s.min(), strict=True):
            array = roster.arrays.add(f"{index}/{pulse['serial_number']}")
            pulses.append(pulse | {"array": array, "time_s": time_s, "test": index})
        regions[index] = _region(index, _read(test, "weather"))
        surveyed_m = _point(_read(test, "survey")["survey_location"])
        for shot in _read(test, "nlos-tuples"):
            listed = [rows[uuid] for uuid in shot["pulse_uuids"] if uuid in rows]
            shots.append(Shot(test.parent.name, index, times_s.min(), surveyed_m, np.array(listed)))
    reports = np.zeros(len(pulses), REPORT)
    reports["id"], reports["kind"] = np.arange(len(pulses)), roster.add_kind("gunshot")
    for name, key in (("array", "array"), ("array_time_s", "time_s"), ("level_db", "power_dB_SPL")):
        reports[name] = [pulse[key] for pulse in pulses]
    frames = tuple(Frame(f"{test.parent.name}/{test.name}") for test in tests)
    placements, clocks = _sensors(pulses, len(roster.arrays))
    return reports, Calibration(frames=frames, regions=regions, placements=placements, clocks=clocks), shots


def _read(test: Path, part: str) -> Any:
    return json.loads((test / f"{test.name}.{part}.json").read_text())


def _point(location: dict[str, float]) -> Floats:
    return np.array([location[axis] for axis in "xyz"])


def _region(index: int, weather: dict[str, Any]) -> tuple[object, ...]:
    speed_mps = speed_of_sound(weather["temperature"])[0]
    from_rad = np.radians(weather["direction"])
    wind_mps = -weather["speed"] * np.array([np.sin(from_rad), np.cos(from_rad)])
    return index, index, speed_mps, wind_mps, 0.0, SPEED_SIGMA_MPS, WIND_SIGMA_MPS


def _sensors(pulses: list[dict[str, Any]], count: int) -> tuple[Table, Table]:
    placements, clocks = np.zeros(count, PLACEMENT), np.zeros(count, CLOCK)
    placements["array"] = clocks["array"] = clocks["placement"] = np.arange(count)
    placements["from_s"] = clocks["from_array_time_s"] = -np.inf
    placements["until_s"] = clocks["until_array_time_s"] = np.inf
    for pulse in reversed(pulses):
        placement = placements[pulse["array"]]
        placement["position_m"], placement["region"] = _point(pulse["location"]), pulse["test"]
        placement["position_sigma_m"] = placement["height_sigma_m"] = pulse["location_error"]
    return placements, clocks


def locate(reports: Table, given: Calibration, shots: list[Shot]) -> Sounds:
    """Each round tracks the air afresh from the airport's, so that no shot is counted twice."""
    calibration = given
    for _ in range(LEARNING_ROUNDS):
        found = associate(reports, calibration)
        learned = learn_noise(reports, found, calibration)
        heard = Hearing(reports, found.matches, found.sounds).trusted()
        calibration = replace(
            learned, regions=track_air(heard, replace(learned, regions=given.regions), shots)
        )
    return associate(reports, calibration)


def track_air(heard: Hearing, calibration: Calibration, shots: list[Shot]) -> Table:
    """Return each test's air, which the tracker carries from one test of a firing point to the next."""
    chart, evidence, before = Chart.resume(calibration), Evidence(), None
    for shot in sorted({shot.test: shot for shot in shots}.values(), key=lambda s: (s.point, s.began_s)):
        if before and before.point == shot.point:
            chart.regions[shot.test] = chart.regions[before.test]
            chart.regions["air_time_s"][shot.test] -= shot.began_s - before.began_s
        own = heard.part(heard.sounds["region"][heard.matches["sound"]] == shot.test)
        landmarks = own.landmarks(chart)
        evidence.weigh(landmarks)
        follow(own, landmarks, chart)
        evidence.remember(landmarks, chart)
        before = shot
    chart.regions["frame"] = calibration.regions["frame"]
    return chart.snapshot().regions


def plain_least_squares(reports: Table, calibration: Calibration, shot: Shot) -> Floats:
    """The baseline: unweighted, in the plane, on the vendor's grouping."""
    sensors_m = calibration.placements["position_m"][reports["array"][shot.pulses], :2]
    ranges_m = reports["array_time_s"][shot.pulses] * calibration.regions["speed_mps"][shot.test]
    start = [*sensors_m[ranges_m.argmin()] + 1.0, ranges_m.min()]
    fitted: Floats = least_squares(lambda s: np.hypot(*(sensors_m - s[:2]).T) + s[2] - ranges_m, start).x
    return fitted[:2]


def match(found: Sounds, shot: Shot) -> int:
    """Return the sound that holds most of the shot's pulses, if it holds at least four; or NO_ROW."""
    sounds = found.matches["sound"][shot.pulses]
    counts = np.bincount(sounds[sounds != NO_ROW], minlength=1)
    return int(counts.argmax()) if counts.max() >= 4 else NO_ROW


def run(folder: Path) -> None:
    reports, calibration, shots = load(folder)
    found = locate(reports, calibration, shots)
    matched = np.array([match(found, shot) for shot in shots])
    surveyed_m = np.array([shot.surveyed_m[:2] for shot in shots])
    offset_m = found.sounds["position_m"][matched, :2] - surveyed_m
    plain_m = np.hypot(
        *(np.array([plain_least_squares(reports, calibration, shot) for shot in shots]) - surveyed_m).T
    )
    covariance_m2 = found.sounds["covariance_m2"][matched]
    missed = [
        np.vecdot(offset_m, np.linalg.solve(each, offset_m[:, :, None])[:, :, 0]) > SIGMAS_95**2
        for each in (covariance_m2, covariance_m2 + SURVEY_SIGMA_M**2 * np.eye(2))
    ]
    major_m = SIGMAS_95 * np.sqrt(np.linalg.eigvalsh(covariance_m2)[:, 1])
    points = np.array([shot.point for shot in shots])
    extra = np.setdiff1d(np.arange(len(found.sounds)), matched)
    extra_points = np.array(
        [calibration.frames[each].name.split("/")[0] for each in found.sounds["region"][extra]]
    )
    print(f"{len(reports)} pulses. Lengths in metres. The survey is itself good to about {SURVEY_SIGMA_M} m.")
    print(
        "point  shots  found  extra  median    RMS  plain  published  semi-major  misses  with survey error"
    )
    for point in [*np.unique(points), "all"]:
        own = (points == point) | (point == "all")
        rows, error_m = own & (matched != NO_ROW), np.hypot(*offset_m.T)
        print(
            f"{point:5} {own.sum():6} {rows.sum():6} {((extra_points == point) | (point == 'all')).sum():6}"
            f" {np.median(error_m[rows]):7.2f} {np.sqrt(np.mean(error_m[rows] ** 2)):6.2f}"
            f" {np.sqrt(np.mean(plain_m[own] ** 2)):6.2f} {PUBLISHED_RMS_M.get(point, np.nan):10.2f}"
            f" {np.median(major_m[rows]):11.1f} {missed[0][rows].mean():7.1%} {missed[1][rows].mean():18.1%}"
        )
