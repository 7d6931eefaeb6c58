"""Tied recorders whose reports have no `received`, as `soundfix detect` writes them."""

import json

import numpy as np
from click.testing import CliRunner

from soundfix.cli.main import main
from soundfix.model import earth
from tests.support.calibrate.woods import ORIGIN, lat_lon
from tests.support.open_bugs import open_bug

START_S, SPAN_S, NUM_ARRAYS = 1_799_000_000, 7200, 12


def replayed(folder, num_shots, wrong_s, *flags):
    """Return each position's error over its ellipse's longer half axis, and what the command printed."""
    rng = np.random.default_rng(3)
    places = np.array([250 * complex(x, y) for x in range(4) for y in range(3)])
    places += rng.uniform(-60, 60, (NUM_ARRAYS, 2)) @ [1, 1j]
    times_s = 150 + (np.arange(num_shots) + rng.uniform(0.1, 0.9, num_shots)) * (SPAN_S - 300) / num_shots
    shots = rng.uniform([0, 0], [750, 500], (num_shots, 2)) @ [1, 1j]
    reports, ties = [], ["array,lat,lon,accuracy_m"]
    for array, place in enumerate(places):
        start_s, paths = START_S + rng.uniform(-wrong_s, wrong_s), shots - place
        angles = np.angle(paths) - rng.uniform(0, 2 * np.pi) + rng.normal(0, 0.035, num_shots)
        doas = np.column_stack([np.cos(angles), np.sin(angles), rng.normal(0, 0.035, num_shots)])
        heard_s = times_s + np.abs(paths) / 343 + rng.normal(0, 0.001, num_shots)
        lines = [{"time": each, "kind": "heartbeat"} for each in np.arange(rng.uniform(0, 60), SPAN_S, 60)]
        for time_s, doa in zip(heard_s, doas.tolist(), strict=True):
            lines.append({"time": time_s, "kind": "gunshot", "reliability": 0.85, "doa": doa})
        for seq, line in enumerate(sorted(lines, key=lambda line: line["time"])):
            reports.append(
                line | {"array": f"a{array}", "boot": 1, "seq": seq, "time": start_s + line["time"]}
            )
        ties.append("a{},{:.7f},{:.7f},5".format(array, *lat_lon(place + rng.normal(0, 3, 2) @ [1, 1j])))
    reports.sort(key=lambda report: report["time"])
    (folder / "reports.jsonl").write_text("\n".join(map(json.dumps, reports)))
    (folder / "ties.csv").write_text("\n".join(ties))
    words = [
        "replay",
        folder / "reports.jsonl",
        "--ties",
        folder / "ties.csv",
        "--out",
        folder / "out",
        *flags,
    ]
    result = CliRunner().invoke(main, list(map(str, words)), catch_exceptions=False)
    assert result.exit_code == 0, result.output
    lines = map(json.loads, (folder / "out/locations.jsonl").read_text().splitlines())
    errors = [
        abs(
            complex(*earth.projection(ORIGIN)(line["lon"], line["lat"]))
            - shots[np.abs(START_S + times_s - line["time"]).argmin()]
        )
        / line["ellipse"]["semi_major_m"]
        for line in {line["event"]: line for line in lines}.values()
        if "lat" in line
    ]
    return np.array(errors), result.output


def test_starts_that_are_seconds_out_are_found_by_the_sounds(tmp_path):
    errors, said = replayed(tmp_path, 24, 2.0)
    assert len(errors) == 24 and (errors > 1).sum() <= 1
    assert "--true-clocks" not in said


def test_too_few_sounds_give_no_wrong_position_and_the_cause_is_named(tmp_path):
    errors, said = replayed(tmp_path, 8, 2.0)
    assert not (errors > 1).any() and "--true-clocks" in said


def test_true_clocks_locate_the_first_sounds(tmp_path):
    errors, _ = replayed(tmp_path, 8, 0.0, "--true-clocks")
    assert len(errors) == 8 and (errors > 1).sum() <= 1


@open_bug("Sounds alone find unknown clocks only once there are about 20.")
def test_a_few_sounds_are_located_although_the_starts_are_seconds_out(tmp_path):
    assert (replayed(tmp_path, 8, 2.0)[0] < 1).sum() >= 7
