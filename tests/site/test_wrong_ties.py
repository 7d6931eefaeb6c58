"""What the feed says when ties turn out to be wrong, or are in doubt."""

import json
from dataclasses import replace

import numpy as np

from soundfix.model.calibration import CLOCK
from soundfix.simulator.truth import make_world
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.health.regions import Regions
from tests.support.cli.survey import rows, run, surveyed_world
from tests.support.simulator.trial import replay_and_score
from tests.support.web.maps import NAMES, Axes, calibration


def test_the_regions_of_a_frame_that_its_ties_do_not_confirm_say_so():
    found, everyone = calibration(Axes("f1")), np.ones(len(NAMES), bool)
    clocks = np.zeros(len(NAMES), CLOCK)
    clocks["array"], clocks["boot"], clocks["until_array_time_s"] = (
        range(len(NAMES)),
        found.arrays["boot"],
        np.inf,
    )
    found = replace(found, clocks=clocks)
    for unconfirmed, wanted in (False, ("healthy", None)), (True, ("unconfirmed", "ties")):
        frames = tuple(replace(frame, unconfirmed=unconfirmed) for frame in found.frames)
        states = Regions(Epoch(1, replace(found, frames=frames))).states(everyone, ~everyone, 0.0, everyone)
        assert {(state.state, state.reason) for state in states} == {wanted}


def test_no_event_is_left_resting_on_rows_that_have_slipped(tmp_path):
    surveyed_world(tmp_path, "grove", "--duration", 120, "--seed", 1, directions=False)
    header, *ties = (line.split(",") for line in (tmp_path / "survey.csv").read_text().splitlines())
    ties.sort(key=lambda cells: (round(float(cells[1]) * 111_000 / 275), float(cells[2])))
    names = [cells[0] for cells in ties]
    for cells, name in zip(ties[30:], np.roll(names[30:], -1), strict=True):
        cells[0] = name
    (tmp_path / "survey.csv").write_text("\n".join(map(",".join, [header, *ties])))
    options = "--out", tmp_path / "result", "--ties", tmp_path / "survey.csv", "--true-clocks"
    run("replay", tmp_path / "true.jsonl", *options)
    lines = rows(tmp_path / "result/locations.jsonl")

    def resting(lines):
        located = (line for line in lines if line["status"] == "located")
        return sum(any(array in names[30:] for array, _, _ in line["reports"]) for line in located)

    assert resting(lines) > 0 and resting({line["event"]: line for line in lines}.values()) == 0
    assert next(line for line in lines if resting([line]))["unconfirmed"]
    assert json.loads(run("score", tmp_path, tmp_path / "result", "--json"))["misses.final"] <= 0.05


def test_no_array_is_called_calibrated_at_a_wrong_tie_that_sounds_have_yet_to_check(tmp_path):
    world = make_world("forest", 1, tmp_path, duration_s=3 * 86_400.0)
    wrong, *others = world.ties
    lines = [
        f"{tie.array},{tie.lat + 0.001 * (tie is wrong)},{tie.lon},{tie.accuracy_m}"
        for tie in (wrong, *others)
    ]
    (tmp_path / "ties.csv").write_text("\n".join(["array,lat,lon,accuracy_m", *lines]))
    trial = replay_and_score(tmp_path, tied=True)
    first = next(line for line in trial.lines("calibration") if line["array"] == wrong.array and "x" in line)
    assert (first["state"], first["reason"]) == ("unconfirmed", "few_sounds")
    assert first["ellipse"]["semi_minor_m"] > 111 and trial.figures["arrays.ever_wrong"] == 0
    located = [line for line in trial.lines("locations") if line["status"] == "located"]
    assert located[0]["unconfirmed"]
