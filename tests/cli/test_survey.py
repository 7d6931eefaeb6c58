"""A site that starts from a survey and true clocks, through `replay` and live."""

import json
import math
import time
from itertools import groupby

import pytest
from pyproj import Proj

from soundfix.calibrate.tied.calibrator import SiteCalibrator
from soundfix.calibrate.tied.plan import is_from_ties
from tests.cluster.conftest import site  # noqa: F401
from tests.support.cli.survey import rows, run, surveyed_world
from tests.support.cluster.sites import eventually


def replay(world):
    run(
        "replay",
        world / "true.jsonl",
        "--out",
        world / "result",
        "--ties",
        world / "survey.csv",
        "--true-clocks",
    )
    figures = json.loads(run("score", world, world / "result", "--json"))
    return figures, rows(world / "result/locations.jsonl"), rows(world / "result/calibration.jsonl")


def test_a_surveyed_site_locates_its_first_sounds_and_then_goes_over_to_its_own_map(tmp_path, monkeypatch):
    run_round, are_from_ties = SiteCalibrator.run, []

    def noted(calibrator, now_s):
        if (done := run_round(calibrator, now_s)).calibration:
            are_from_ties.append(is_from_ties(done.calibration))
        return done

    monkeypatch.setattr(SiteCalibrator, "run", noted)
    surveyed_world(tmp_path, "grove", "--duration", 150, "--seed", 2, heading_error_deg=0)
    figures, lines, _ = replay(tmp_path)
    start_s = json.loads((tmp_path / "truth/world.json").read_text())["start"]
    located = [line for line in lines if line["status"] == "located"]
    assert located[0]["published"] < start_s + 5 and all("lat" in line for line in located)
    assert list(dict.fromkeys(line["frame"] for line in located)) == ["s1"]
    assert [each for each, _ in groupby(are_from_ties)] == [True, False]
    assert figures["misses.all"] <= 0.05 and figures["order.breaches"] == 0


def test_arrays_with_no_directions_locate_by_times_and_a_wrong_tie_is_set_aside(tmp_path):
    surveyed_world(tmp_path, "grove", "--duration", 150, "--seed", 2, directions=False, wrong_m=150)
    figures, lines, calibration = replay(tmp_path)
    assert figures["misses.all"] <= 0.05 and figures["events"] > 300
    assert figures["misses.first"] <= 0.05 and figures["twins.ever"] <= 0.01
    assert {line["frame"] for line in lines if "frame" in line} == {"s1"}
    suspects = {line["array"] for line in calibration if line["state"] == "suspect"}
    assert suspects == {rows(tmp_path / "truth/arrays.jsonl")[0]["array"]}
    assert not any("orientation" in line for line in calibration)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/r23-r24-survey-starts.md")
def test_arrays_with_no_directions_locate_every_sound_that_four_of_them_heard(tmp_path):
    surveyed_world(tmp_path, "grove", "--duration", 200, "--seed", 1003, directions=False, wrong_m=150)
    assert replay(tmp_path)[0]["recall.four"] >= 0.995


def test_a_survey_whose_headings_are_all_wrong_loses_no_sounds(tmp_path):
    surveyed_world(tmp_path, "grove", "--duration", 60, "--seed", 2, heading_error_deg=90)
    figures, _, _ = replay(tmp_path)
    assert figures["recall.three_from_start"] >= 0.99
    assert figures["misses.first"] <= 0.05 and figures["ghosts.ever"] <= 0.005


def test_a_few_ties_are_no_survey(tmp_path):
    surveyed_world(tmp_path, "grove", "--duration", 120, "--seed", 2)
    (tmp_path / "survey.csv").write_text((tmp_path / "ties.csv").read_text())
    assert {line["frame"] for line in replay(tmp_path)[1] if "frame" in line} == {"f1"}


def test_a_live_site_locates_its_very_first_shot_and_the_next_after_a_restart(site):  # noqa: F811
    site.up()
    (node,), earth = site.nodes, Proj(proj="aeqd", lat_0=-2.15, lon_0=34.68, datum="WGS84")
    site.kill(node)
    settings = site.folder / "soundfix.toml"
    settings.write_text(settings.read_text().replace("# true_clocks = false", "true_clocks = true"))
    site.restart(node)
    places = {f"a{i}{j}": (250.0 * i + 30 * j, 250.0 * j) for i in range(3) for j in range(3)}
    survey = [
        f"{name},{earth(*xy, inverse=True)[0]},{earth(*xy, inverse=True)[1]},2,5"
        for name, xy in places.items()
    ]
    site.call(
        node, "/v1/ties", "admin", "\n".join(["array,lon,lat,accuracy_m,alt_m", *survey]).encode(), "PUT"
    )

    def located(shot_m):
        events = json.loads(site.call(node, "/v1/events", "viewer"))["events"]
        return [
            event
            for event in events
            if event["status"] == "located" and math.dist(earth(event["lon"], event["lat"]), shot_m) < 2
        ]

    for boot, shot_m in enumerate([(190.0, 310.0), (400.0, 120.0)]):
        fired_s, same = time.time() - 2, {"boot": boot, "seq": 0, "reliability": 0, "kind": "gunshot"}
        reports = [
            same | {"array": name, "time": fired_s + math.dist(xy, shot_m) / 343.2, "temperature_c": 20}
            for name, xy in places.items()
        ]
        body = "\n".join(map(json.dumps, reports)).encode()
        eventually(lambda body=body: site.call(node, "/v1/reports", "device", body))
        (event,) = eventually(lambda shot_m=shot_m: located(shot_m))
        assert (event["frame"], event["time"]) == ("s1", pytest.approx(fired_s, abs=0.01))
        site.kill(node)
        site.restart(node)
