"""The second generator's files, checked against its own truth and the headline figures."""

import csv
import json
from collections import Counter, defaultdict
from dataclasses import replace
from itertools import product

import numpy as np
import pytest
from pyproj import Geod
from scipy.sparse.csgraph import connected_components
from scipy.spatial.transform import Rotation

from bench.second_world.folder import write_world
from bench.second_world.rifles import Bullets
from bench.second_world.scenarios import EFFECTS, SCENARIOS
from bench.second_world.world import generate

KIND_FORESTS = [name for name, each in SCENARIOS.items() if not (each.effects or each.mixed or each.quiet)]


def xyz(line):
    return np.array([line[axis] for axis in "xyz"])


def angle_deg(one, other):
    return np.degrees(np.arctan2(np.linalg.norm(np.cross(one, other)), np.dot(one, other)))


class Folder:
    """A small world, written and read back. `heard` has each report once, with its origin."""

    def __init__(self, path, name, seed, **sizes):
        write_world(generate(replace(SCENARIOS[name], **sizes), seed), path)
        self.path = path
        self.reports = self.read("reports")
        self.events = self.read("truth/events")
        self.changes = self.read("truth/changes")
        self.world = json.loads((path / "truth/world.json").read_text())
        self.placements = defaultdict(list)
        for placement in self.read("truth/arrays"):
            self.placements[placement["array"]].append(placement)
        first = {}
        for report, origin in zip(self.reports, self.read("truth/origins"), strict=True):
            key = report["array"], report["boot"], report["seq"], report["time"]
            first.setdefault(key, (report, origin))
        self.heard = list(first.values())
        self.direct = [pair for pair in self.heard if pair[1]["path"] == "direct"]

    def read(self, name):
        return [json.loads(line) for line in (self.path / f"{name}.jsonl").read_text().splitlines()]

    def geometry(self, report, origin):
        """The event, the placement in force, and the line from that to the event."""
        (placement,) = [
            p
            for p in self.placements[report["array"]]
            if p["from"] <= origin["time"] < (p["until"] or np.inf)
        ]
        event = self.events[origin["event"]]
        return event, placement, np.array([event[k] - placement[k] for k in "xyz"])

    def direction_errors_deg(self):
        rows = [(r["doa"], *self.geometry(r, o)[1:]) for r, o in self.direct if "doa" in r]
        doa, placements, line = zip(*rows, strict=True)
        turn = Rotation.from_quat(np.roll([p["orientation"] for p in placements], -1, axis=1))
        seen = turn.apply(np.array(doa))
        sine = np.linalg.norm(np.cross(seen, line), axis=1)
        return np.degrees(np.arctan2(sine, (seen * line).sum(axis=1)))

    def seen(self, report):
        """Where an array that never moves stands, and the report's direction in the map's frame."""
        (placement,) = self.placements[report["array"]]
        turn = Rotation.from_quat(np.roll(placement["orientation"], -1))
        return xyz(placement), turn.apply(report["doa"]) / np.linalg.norm(report["doa"])

    def arrays_by_event(self):
        """The arrays that reported each event directly."""
        arrays = defaultdict(set)
        for report, origin in self.direct:
            arrays[origin["event"]].add(report["array"])
        return arrays

    def clock_errors_s(self, array):
        return np.array(
            sorted((o["time"], r["time"] - o["time"]) for r, o in self.heard if r["array"] == array)
        ).T


@pytest.fixture(scope="module")
def fernmoor(tmp_path_factory):
    return Folder(tmp_path_factory.mktemp("fernmoor"), "fernmoor", 1, duration_s=40)


def test_headline_figures(fernmoor):
    assert 27 < len(fernmoor.events) / 40 < 33
    assert 500 < len(fernmoor.reports) / 40 < 700
    flights_s = defaultdict(list)
    for _, origin in fernmoor.direct:
        flights_s[origin["event"]].append(origin["time"] - fernmoor.events[origin["event"]]["time"])
    assert np.mean([5 <= len(flights) <= 30 for flights in flights_s.values()]) > 0.93
    third_s = [sorted(flights)[2] for flights in flights_s.values() if len(flights) >= 3]
    assert np.percentile(third_s, [50, 99]) == pytest.approx([0.8, 1.55], rel=0.15)
    paths = Counter(origin["path"] for _, origin in fernmoor.heard)
    assert 0.09 < paths["echo"] / (paths["echo"] + paths["direct"]) < 0.16
    assert 0.05 < paths["false"] / paths.total() < 0.4


def test_radio(fernmoor):
    delay_s = np.array([report["received"] - origin["time"] for report, origin in fernmoor.heard])
    assert np.percentile(delay_s, [50, 95]) == pytest.approx([0.25, 0.5], rel=0.08)
    assert np.mean(delay_s > 1) == pytest.approx(0.03, abs=0.005)
    assert len(fernmoor.reports) / len(fernmoor.heard) == pytest.approx(1.05, abs=0.01)


def test_shots_arrive_when_the_truths_air_says(fernmoor):
    scores = []
    for report, origin in fernmoor.direct:
        event, _, line = fernmoor.geometry(report, origin)
        range_m = np.linalg.norm(line)
        speed_mps = event["speed_mps"] - line[:2] @ event["wind_mps"] / range_m
        if event["kind"] == "gunshot":
            error_s = origin["time"] - event["time"] - range_m / speed_mps
            scores.append(error_s / origin["sigma_time_s"])
    assert 0.5 < np.median(np.abs(scores)) < 0.9  # 0.67 for a Gaussian


def test_ties_are_as_accurate_as_they_claim(fernmoor):
    world = fernmoor.world
    ties = list(csv.DictReader((fernmoor.path / "ties.csv").read_text().splitlines()))
    assert len(ties) == 8
    for tie in ties:
        bearing_deg, _, range_m = Geod(ellps="WGS84").inv(
            world["origin"]["lon"], world["origin"]["lat"], float(tie["lon"]), float(tie["lat"])
        )
        placement = fernmoor.placements[tie["array"]][0]
        east_m = range_m * np.sin(np.radians(bearing_deg)) - placement["x"]
        north_m = range_m * np.cos(np.radians(bearing_deg)) - placement["y"]
        assert np.hypot(east_m, north_m) < 3 * float(tie["accuracy_m"])


@pytest.mark.parametrize(("seed", "name"), list(enumerate(KIND_FORESTS)))
def test_every_scenario_points_at_its_sounds(tmp_path, seed, name):
    folder = Folder(tmp_path, name, seed, arrays=40, duration_s=200)
    assert 2 < np.median(folder.direction_errors_deg()) < 6
    received_s = [report["received"] for report in folder.reports]
    assert received_s == sorted(received_s)
    assert max(abs(report["time"] - origin["time"]) for report, origin in folder.heard) < 3.1


def test_a_quiet_forest_has_a_few_shots_a_day_and_a_crew_at_work(tmp_path):
    folder = Folder(tmp_path, "forest", 2, arrays=40, test_sounds_per_km2=3)
    kinds = Counter(event["kind"] for event in folder.events)
    assert (kinds.keys(), kinds["horn"]) == ({"gunshot", "horn"}, 9)
    assert 1 < kinds["gunshot"] / 7 < 10
    assert 2 < np.median(folder.direction_errors_deg()) < 6
    assert len({change["array"] for change in folder.changes if change["change"] == "reboot"}) == 40
    assert len((tmp_path / "ties.csv").read_text().splitlines()) == 1 + 36
    noted = list(csv.DictReader((tmp_path / "test_sounds.csv").read_text().splitlines()))
    horns_s = [event["time"] for event in folder.events if event["kind"] == "horn"]
    assert [float(row["time"]) for row in noted] == pytest.approx(horns_s, abs=2)
    delays_s = defaultdict(list)
    for report, origin in folder.heard:
        delays_s[report["array"]].append(report["received"] - origin["time"])
    assert np.ptp([min(own) for own in delays_s.values()]) > 0.04


def test_churn_does_what_its_truth_lists(tmp_path):
    folder = Folder(tmp_path, "churn", 1, arrays=80, duration_s=300)
    assert {c["change"] for c in folder.changes} == {"reboot", "step", "move", "turn", "outage"}
    for change in folder.changes:
        array, time_s = change["array"], change["time"]
        own = [(r, o) for r, o in folder.heard if r["array"] == array]
        if change["change"] == "outage":
            received_s = [r["received"] for r in folder.reports if r["array"] == array]
            assert not any(time_s < at_s < change["until"] for at_s in received_s)
        elif change["change"] == "reboot":
            before = max(r["boot"] for r, o in own if o["time"] < time_s)
            assert min(r["boot"] for r, o in own if o["time"] > time_s) > before
        elif change["change"] == "step":
            times_s, errors_s = folder.clock_errors_s(array)
            assert abs(errors_s[times_s > time_s][0] - errors_s[times_s < time_s][-1]) > 0.025
        else:
            old, new = folder.placements[array]
            assert old["until"] == new["from"] == time_s
            assert (old["x"] != new["x"]) == (change["change"] == "move")


def test_a_seed_gives_the_same_bytes(tmp_path):
    for copy in "ab":
        Folder(tmp_path / copy, "grove", 5, duration_s=30)
    assert (tmp_path / "a/reports.jsonl").read_bytes() == (tmp_path / "b/reports.jsonl").read_bytes()


def test_rain_floods_detectors_shortens_ranges_and_drips_from_fixed_twigs(tmp_path):
    folder = Folder(tmp_path, "rain", 3, duration_s=400)
    burst, steady = folder.world["spells"]

    def false(from_s, until_s):
        return [r for r, o in folder.heard if o["path"] == "false" and from_s < o["time"] < until_s]

    def ranges_m(from_s, until_s):
        lines = [folder.geometry(r, o)[2] for r, o in folder.direct if from_s < o["time"] < until_s]
        return np.linalg.norm(lines, axis=1)

    start_s = folder.world["start"]
    dry_hz = len(false(start_s, start_s + 100)) / 100 / 150
    assert 3.5 < len(false(burst["from"] + 15, burst["from"] + 45)) / 30 / 150 < 6.5
    thick = steady["from"] + 20, steady["from"] + 80
    assert 8 < len(false(*thick)) / 60 / 150 / dry_hz < 50
    assert 0.4 < np.median(ranges_m(*thick)) / np.median(ranges_m(start_s, burst["from"])) < 0.7
    for event in folder.events:
        wet = any(spell["from"] <= event["time"] < spell["until"] for spell in (burst, steady))
        assert event.get("own", False) == wet
    assert sum(e["time"] > start_s + 300 for e in folder.events) < 0.4 * len(folder.events) / 2
    drops, crowded = defaultdict(list), []
    for report in false(burst["from"], burst["until"]):
        if "doa" in report:
            drops[report["array"]].append(report["doa"])
    for doa in map(np.array, drops.values()):
        crowded.append((doa @ doa.T > np.cos(np.radians(8))).mean(axis=1).max())
    assert np.median(crowded) > 0.05  # a cone of 8 degrees is 0.5% of the sphere


def test_birds_repeat_from_perches_and_reach_one_or_two_arrays(tmp_path):
    folder = Folder(tmp_path, "dawn", 1, arrays=60, duration_s=200)
    (spell,) = folder.world["spells"]
    songs = [event for event in folder.events if event["kind"] == "bird"]
    assert all(
        s["optional"] and "own" not in s and spell["from"] <= s["time"] < spell["until"] for s in songs
    )
    assert np.median(list(Counter(tuple(xyz(song)) for song in songs).values())) >= 5
    arrays = folder.arrays_by_event()
    heard_by = np.array([len(arrays[song["event"]]) for song in songs])
    assert 0.7 < heard_by.mean() < 2
    assert np.mean(heard_by[heard_by > 0] <= 2) > 0.7


def test_a_crack_comes_before_its_blast_and_from_another_direction(tmp_path):
    folder = Folder(tmp_path, "rifles", 1, arrays=60, duration_s=200)
    blasts = {(r["array"], o["event"]) for r, o in folder.direct}
    early_s, off_deg, both = [], [], []
    for report, origin in folder.heard:
        if origin["path"] == "crack" and "doa" in report:
            event, _, line = folder.geometry(report, origin)
            assert event["sort"] == "rifle" and event["own"]
            early_s.append(event["time"] + np.linalg.norm(line) / event["speed_mps"] - origin["time"])
            off_deg.append(angle_deg(folder.seen(report)[1], line))
            both.append((report["array"], origin["event"]) in blasts)
    assert len(early_s) > 100
    assert min(early_s) > -0.05 and np.median(early_s) > 0.1
    assert np.median(off_deg) > 20
    assert 0.2 < np.mean(both) < 0.8


def test_a_shock_leaves_the_path_where_it_arrives_soonest():
    count = 400
    listener_m = np.random.default_rng(0).uniform([-200, -400, 0], [900, 400, 10], (count, 3))
    speeds = [np.full(count, value) for value in (850.0, 1100.0, 500.0, 340.0)]
    bullets = Bullets(np.zeros((count, 3)), np.tile([1.0, 0, 0], (count, 1)), *speeds)
    along_m = np.linspace(0, 500, 5001)
    bullet_s = np.cumsum(0.1 / (850 * np.exp(-along_m / 1100)))
    sound_s = np.hypot(listener_m[:, :1] - along_m, np.hypot(*listener_m[:, 1:].T)[:, None]) / 340
    soonest = (bullet_s + sound_s).argmin(axis=1)
    expected_m = np.where((soonest > 0) & (soonest < 5000), along_m[soonest], np.nan)
    assert 100 < np.isnan(expected_m).sum() < 300
    np.testing.assert_allclose(bullets.shed_m(listener_m), expected_m, atol=0.2)
    assert bullets.flight_s(bullets.flown_m) == pytest.approx(bullet_s[-1], rel=1e-3)


def test_a_running_saw_is_reported_every_few_seconds_with_no_common_onset(tmp_path):
    folder = Folder(tmp_path, "saws", 1, arrays=60, duration_s=300)
    emitted_s, errors_deg = defaultdict(list), []
    for report, origin in folder.direct:
        event, _, line = folder.geometry(report, origin)
        if event.get("sort") == "lasting" and "doa" in report:
            assert event["own"] and event["kind"] == "chainsaw" and "sigma_time_s" not in origin
            time_s = origin["time"] - np.linalg.norm(line) / event["speed_mps"]
            assert event["time"] - 0.3 < time_s < event["until"] + 0.3
            emitted_s[event["event"], report["array"]].append(time_s - event["time"])
            errors_deg.append(angle_deg(folder.seen(report)[1], line))
    assert 2 < np.median(errors_deg) < 7
    assert 2 < np.median(np.concatenate([np.diff(sorted(times)) for times in emitted_s.values()])) < 7
    one, other = sorted(emitted_s.values(), key=len)[-2:]
    assert np.median(np.abs(np.subtract.outer(one, other)).min(axis=1)) > 0.2


def test_engines_and_thunder_are_heard_from_their_tracks(tmp_path):
    folder = Folder(tmp_path, "sky", 1, arrays=60, duration_s=200)
    errors_deg, arrays = defaultdict(list), folder.arrays_by_event()
    for report, origin in folder.direct:
        event = folder.events[origin["event"]]
        if "track" in event and "doa" in report:
            (at_m, seen), track = folder.seen(report), np.array(event["track"])
            due_s = track[:, 0] + np.linalg.norm(track[:, 1:] - at_m, axis=1) / event["speed_mps"]
            # Over kilometres, wind and the warmer air below change the flight by a few percent.
            then = np.abs(due_s - origin["time"]) < 0.3 + 0.025 * (due_s - track[:, 0])
            errors_deg[event["kind"]].append(min(angle_deg(seen, line) for line in track[then, 1:] - at_m))
    assert set(errors_deg) == {"vehicle", "aircraft", "thunder"}
    assert all(np.median(errors) < 9 for errors in errors_deg.values())
    for event in (event for event in folder.events if "track" in event):
        assert event.get("optional", False) != event.get("own", False) == (event["kind"] == "vehicle")
        assert 0 < np.diff(np.array(event["track"])[:, 0]).min() <= 1
    flashes = [event for event in folder.events if event.get("sort") == "aloft"]
    assert np.median([flash["z"] for flash in flashes]) > 1500
    assert np.median([len(arrays[flash["event"]]) for flash in flashes]) > 45


@pytest.mark.parametrize(
    ("name", "shares", "sizes_s"), [("steps", (0.25, 0.52), (0.7, 1.3)), ("leap", (1, 1), (3600, 7e8))]
)
def test_clocks_step_together_with_no_reboot(tmp_path, name, shares, sizes_s):
    folder = Folder(tmp_path, name, 1, arrays=40, duration_s=200)
    assert shares[0] <= len({change["array"] for change in folder.changes}) / 40 <= shares[1]
    assert len({(report["array"], report["boot"]) for report in folder.reports}) == 40
    assert all(sizes_s[0] <= abs(change["step_s"]) <= sizes_s[1] for change in folder.changes)
    for array in folder.placements:
        times_s, errors_s = folder.clock_errors_s(array)
        for change in (change for change in folder.changes if change["array"] == array):
            errors_s -= change["step_s"] * (times_s >= change["time"])
        assert np.ptp(errors_s) < 0.01


def test_islands_share_few_sounds(tmp_path):
    folder = Folder(tmp_path, "islands", 1, arrays=60, duration_s=100)
    shared = Counter(pair for arrays in folder.arrays_by_event().values() for pair in product(arrays, arrays))
    linked = [[shared[one, other] >= 2 for one in folder.placements] for other in folder.placements]
    assert sorted(np.bincount(connected_components(np.array(linked))[1]))[-2] >= 15
    assert np.mean([origin["path"] == "false" for _, origin in folder.heard]) > 0.3


def test_mountains_and_slopes_have_their_relief():
    mountains_m, slope_m = (
        generate(replace(SCENARIOS[name], duration_s=30), 1).fleet.xyz_m for name in ("mountains", "slope")
    )
    assert 550 < np.ptp(mountains_m[:, 2]) < 1050
    gradient = np.linalg.lstsq(np.column_stack([slope_m[:, :2], np.ones(150)]), slope_m[:, 2], rcond=None)[0]
    assert 16 < np.degrees(np.arctan(np.hypot(*gradient[:2]))) < 24


@pytest.mark.parametrize("seed", range(4))
def test_flat_arrays_keep_azimuth_and_never_point_down(tmp_path, seed):
    folder = Folder(tmp_path, "flat", seed, arrays=30, duration_s=100)
    rows = defaultdict(list)
    for report, origin in folder.direct:
        if "doa" in report and origin["sigma_elevation_rad"] > 3:
            _, placement, line = folder.geometry(report, origin)
            true = Rotation.from_quat(np.roll(placement["orientation"], -1)).inv().apply(line)
            rows[report["array"]].append(
                (report["doa"][2], true[2], angle_deg([*report["doa"][:2], 0], true * [1, 1, 0]))
            )
    assert len(rows) >= 6
    sent_z, true_z, azimuth_deg = np.concatenate(list(rows.values())).T
    assert sent_z.min() == 0 and np.mean(true_z < 0) > 0.3
    assert np.median(azimuth_deg) < 4


def test_boxed_thermometers_read_warm(tmp_path):
    folder = Folder(tmp_path, "boxed", 1, arrays=40, duration_s=60)
    warm_c = [
        report["temperature_c"] - 273.15 * ((folder.events[origin["event"]]["speed_mps"] / 331.3) ** 2 - 1)
        for report, origin in folder.direct
        if "temperature_c" in report
    ]
    assert 2 < np.median(warm_c) < 5


@pytest.mark.parametrize(("name", "kind"), [("offpeak", "chainsaw"), ("chorus", "bird")])
def test_a_start_off_peak_is_among_saws_or_birds(tmp_path, name, kind):
    folder = Folder(tmp_path, name, 1, arrays=60, duration_s=200)
    ordinary = [event for event in folder.events if "sort" not in event and event["kind"] != "bird"]
    assert 0.1 < len(ordinary) / (200 * 60 * 30 / 800) < 0.5
    others = [event for event in folder.events if "sort" in event or event["kind"] == "bird"]
    assert {event["kind"] for event in others} == {kind}
    assert others[0]["time"] < folder.world["start"] + 30


def test_strangers_report_once_and_namesakes_overlap(tmp_path):
    folder = Folder(
        tmp_path, "namesakes", 1, arrays=40, duration_s=100, effects=frozenset({"namesakes", "strangers"})
    )
    strays = [(r["array"], o["path"]) for r, o in folder.heard if r["array"] not in folder.placements]
    assert len(strays) == len(set(strays)) == 200 and {path for _, path in strays} == {"false"}
    pairs = [placements for placements in folder.placements.values() if len(placements) > 1]
    assert 2 <= len(pairs) <= 5
    for one, other in pairs:
        assert one["until"] is other["until"] is None
        assert np.linalg.norm(xyz(one) - xyz(other)) > 70


def test_mirrored_arrays_fit_a_reflection_and_no_rotation(tmp_path):
    folder = Folder(tmp_path, "mirrored", 1, arrays=20, duration_s=200)
    for array in folder.placements:
        own = [(r, o) for r, o in folder.direct if r["array"] == array and "doa" in r]
        lines = np.array([folder.geometry(*pair)[2] for pair in own])
        doa = np.array([report["doa"] for report, _ in own])
        placed = Rotation.from_quat(np.roll(folder.placements[array][0]["orientation"], -1))
        true = placed.inv().apply(lines / np.linalg.norm(lines, axis=1, keepdims=True))
        assert np.linalg.det(doa[:, :2].T @ true[:, :2]) < 0


@pytest.mark.parametrize("name", ["mixed", "churn"])
def test_all_effects_mix_and_a_seed_still_gives_the_same_bytes(tmp_path, name):
    for copy in "ab":
        folder = Folder(tmp_path / copy, name, 2, arrays=16, duration_s=60, effects=frozenset(EFFECTS))
    received_s = [report["received"] for report in folder.reports]
    assert received_s == sorted(received_s)
    assert [event["time"] for event in folder.events] == sorted(event["time"] for event in folder.events)
    assert (tmp_path / "a/reports.jsonl").read_bytes() == (tmp_path / "b/reports.jsonl").read_bytes()


def test_mixed_worlds_draw_every_effect_but_the_mirror():
    drawn = [SCENARIOS["mixed"].settled(seed).effects for seed in range(60)]
    assert all(3 <= len(effects) <= 5 for effects in drawn)
    assert set().union(*drawn) == set(EFFECTS) - {"mirrored"}
