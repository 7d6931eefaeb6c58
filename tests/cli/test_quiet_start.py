"""A quiet forest with its crew's phone fixes, through `replay` and live on three nodes."""

import json
import math
import time

import numpy as np
import pytest
from pyproj import Proj

from soundfix.simulator.scoring.score import score_result
from soundfix.simulator.scoring.shots import line_totals, shot_figures, shot_rows
from soundfix.simulator.world import load_world
from tests.cluster.conftest import site  # noqa: F401
from tests.support.cli.survey import run
from tests.support.cluster.sites import eventually


@pytest.mark.parametrize(("tests_per_km2", "most_major_m"), [(0, 30), (3, 18)])
def test_a_quiet_forest_locates_its_shots_from_the_day_of_the_drop(tmp_path, tests_per_km2, most_major_m):
    run(
        "simulate",
        "forest",
        "--seed",
        5,
        "--duration",
        3 * 86_400,
        "--test-sounds",
        tests_per_km2,
        "--out",
        tmp_path,
    )
    tests = ["--test-sounds", tmp_path / "test_sounds.csv"] if tests_per_km2 else []
    run(
        "replay",
        tmp_path / "reports.jsonl",
        "--out",
        tmp_path / "result",
        "--ties",
        tmp_path / "ties.csv",
        *tests,
    )
    world = load_world(tmp_path)
    score = score_result(world, tmp_path / "result")
    figures = shot_figures(shot_rows(world, score), line_totals(world, score))
    assert figures["shots.ready"] >= 10 and figures["located.prompt"] >= 0.95 and not figures["no_line"]
    assert figures["final.semi_major_m"] <= most_major_m
    assert figures["misses"] <= 0.05 and not figures["ghosts"]


def test_a_busy_site_with_fixes_is_located_within_half_a_minute_and_in_one_frame(tmp_path):
    run("simulate", "grove", "--seed", 5, "--duration", 150, "--fixes", 0.9, "--out", tmp_path)
    run("replay", tmp_path / "reports.jsonl", "--out", tmp_path / "result", "--ties", tmp_path / "ties.csv")
    figures = json.loads(run("score", tmp_path, tmp_path / "result", "--json"))
    lines = map(json.loads, (tmp_path / "result/locations.jsonl").read_text().splitlines())
    located = [line for line in lines if line["status"] == "located"]
    assert located[0]["published"] < load_world(tmp_path).header.start + 30
    assert {line["frame"] for line in located} == {"f1"}
    assert figures["misses.all"] <= 0.05 and figures["order.breaches"] == 0


def test_a_live_site_locates_its_first_shot_and_keeps_what_it_learned_through_a_restart(site):  # noqa: F811
    site.up("--nodes", "3")
    rng, earth = np.random.default_rng(1), Proj(proj="aeqd", lat_0=-2.15, lon_0=34.68, datum="WGS84")
    places = {
        f"a{i}{j}": 275 * complex(i, j) + rng.normal(0, 40, 2) @ [1, 1j] for i in range(4) for j in range(4)
    }
    offsets_s, headings, sent = (
        rng.uniform(-300, 300, 16),
        np.exp(2j * np.pi * rng.random(16)),
        iter(range(10**6)),
    )
    fixes = (place + rng.normal(0, 3, 2) @ [1, 1j] for place in places.values())
    ties = [
        "{},{},{},5".format(name, *earth(fix.real, fix.imag, inverse=True))
        for name, fix in zip(places, fixes, strict=True)
    ]
    site.call(
        site.nodes[0], "/v1/ties", "admin", "\n".join(["array,lon,lat,accuracy_m", *ties]).encode(), "PUT"
    )

    def send(times_s, kind, doas=None):
        reports = [
            {
                "array": name,
                "boot": 1,
                "seq": next(sent),
                "time": time_s + offset_s,
                "kind": kind,
                "temperature_c": 20,
            }
            for name, time_s, offset_s in zip(places, times_s, offsets_s, strict=True)
        ]
        for report, doa in zip(reports, () if doas is None else doas, strict=False):
            report |= {"doa": [doa.real, doa.imag, 0.0], "reliability": 0.8}
        body = "\n".join(map(json.dumps, reports)).encode()
        eventually(lambda: site.call(site.nodes[1], "/v1/reports", "device", body))

    def get(path, role):
        return site.call(site.nodes[2], path, role).decode()

    def events_since(time_s):
        return json.loads(get(f"/v1/events?since={time_s}", "viewer"))["events"]

    def fire(shot):
        paths, fired_s = shot - np.array(list(places.values())), time.time() - 3
        send(fired_s + np.abs(paths) / 343.2, "gunshot", paths / np.abs(paths) / headings)
        (event,) = eventually(
            lambda: [each for each in events_since(fired_s - 2) if each["status"] == "located"]
        )
        error_m = math.dist(earth(event["lon"], event["lat"]), (shot.real, shot.imag))
        assert event["frame"] == "s1" and error_m < min(event["ellipse"]["semi_major_m"], 15)
        return event["ellipse"]["semi_major_m"]

    def num_lines_with(field):
        return sum(field in json.loads(line) for line in get("/v1/calibration", "admin").splitlines())

    for _ in range(20):
        send([time.time()] * 16, "heartbeat")
    eventually(lambda: num_lines_with("clock_offset_s") == 16)
    assert not num_lines_with("orientation")
    first_m = fire(300 + 420j)
    eventually(lambda: num_lines_with("orientation") >= 12)
    for node in site.nodes:
        site.kill(node)
    site.restart(*site.nodes)
    assert fire(560 + 280j) < first_m and num_lines_with("orientation") >= 12
