"""History, exports and alerts give each sound by the best ties now known. The feed never changes."""

import csv
import dataclasses
import io
import math
import random
import time

import gpxpy
import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from bench.restating import judge, retie, shifted
from soundfix.calibrate.epochs.straying import Straying
from soundfix.connectors.earthranger import event_id
from soundfix.model.location import SIGMAS_95, Location
from soundfix.model.tables import renumbering
from soundfix.simulator.truth import make_world
from tests.support.connectors.alerts import count, site, until_placed  # noqa: F401
from tests.support.web.maps import FIX_SIGMA_M, GRID_M, Axes, adopt, beat, calibration, shot
from tests.support.web.scripted import wait_for

TRUE_M = 400 + 600j
UNTIED = Axes("f1", None, -700 + 90j, 2.0, sigma_m=1.0)
WRONG = Axes("f2", shift_m=1054j, turn_rad=0.1, sigma_m=40.0)
RIGHT = Axes("f3")
PLACE = ("frame", "region", "x", "y", "z", "z_unsure", "unconfirmed", "lat", "lon", "ellipse")


def get(node, path):
    answer = node.ask("GET", f"/v1/{path}", token="viewer")
    assert answer.status == 200, answer.body
    return getattr(answer, "json", None) or answer.body.decode("utf-8-sig")


def box_round(lat, lon, half_deg=1e-4):
    return f"bbox={lon - half_deg},{lat - half_deg},{lon + half_deg},{lat + half_deg}"


def place_of(line):
    return {name: value for name, value in msgspec.to_builtins(line).items() if name in PLACE}


def test_a_restated_line_keeps_the_doubts_that_the_feed_gave(node):
    beat(node)
    adopt(node, WRONG)
    doubted = shot(
        node, WRONG, reports=[("a7", 1, 1), ("a8", 1, 1), ("a12", 1, 1)], z_unsure=True, unconfirmed=True
    )
    (line,) = node.publish(doubted)
    adopt(node, RIGHT)
    assert line.z_unsure and line.unconfirmed
    assert get(node, f"events/{line.event}")["as_published"] == place_of(line)


@pytest.mark.parametrize(
    "first",
    [UNTIED, WRONG, dataclasses.replace(RIGHT, shift_m=40)],
    ids=["before the first ties", "wrong ties", "wrong by too little to rename the frame"],
)
def test_an_earlier_shot_is_given_by_the_ties_now_known(node, first):
    beat(node)
    adopt(node, first)
    (line,) = node.publish(shot(node, first, reports=[("a7", 1, 1), ("a8", 1, 1), ("a12", 1, 1)]))
    feed, before = node.follow("after=0").until(line), get(node, "events")
    assert before["events"] == feed and not get(node, "restated?epoch=1")["restated"]
    adopt(node, RIGHT)
    assert node.follow("after=0").until(line) == feed
    assert get(node, "restated?epoch=1") == {"epoch": 2, "restated": True}

    lat, lon = RIGHT.degrees(TRUE_M)
    for what, name in (("events", line.event), ("incidents", line.incident)):
        (found,) = get(node, what)[what]
        assert (found["lat"], found["lon"], found["frame"]) == (lat, lon, "f3")
        assert found["ellipse"]["semi_major_m"] == pytest.approx(
            SIGMAS_95 * math.hypot(FIX_SIGMA_M, RIGHT.sigma_m), abs=0.3
        )
        assert (found["as_published"]["x"], found["as_published"].get("lat")) == (
            pytest.approx(line.x, abs=0.01),
            line.lat,
        )
        assert "reports" not in found
        assert get(node, f"{what}/{name}") == found
        for box in (box_round(lat, lon), "bbox=399,599,401,601&frame=f3", "bbox=-180,-90,180,90"):
            assert get(node, f"{what}?{box}")[what] == [found]
        if line.lat:
            assert get(node, f"{what}?{box_round(line.lat, line.lon)}")[what] == []
        (waypoint,) = gpxpy.parse(get(node, f"{what}?format=gpx")).waypoints
        assert (waypoint.latitude, waypoint.longitude) == (lat, lon)
        (row,) = csv.DictReader(io.StringIO(get(node, f"{what}?format=csv")))
        assert (float(row["lat"]), row["as_published_frame"]) == (lat, first.name)
        point, _ = msgspec.json.decode(get(node, f"{what}?format=geojson"))["features"]
        assert point["geometry"]["coordinates"] == [lon, lat]
        assert point["properties"]["as_published"] == found["as_published"]
    for_admin = node.ask("GET", f"/v1/events/{line.event}").json
    assert (for_admin["as_published"], len(for_admin["reports"])) == (place_of(line), 3)


def test_sounds_of_frames_that_merged_or_were_withheld_follow_their_own_arrays(node):
    west, east, halves = UNTIED, Axes("f2", None, 5000, -1.0), (GRID_M.real > 600).astype(int)
    adopt(node, west, east, frame_of=halves)
    node.publish(shot(node, west, 100 + 100j), shot(node, east, 900 + 100j))
    # One array had been misplaced, which must not drag the sounds beside it.
    adopt(node, RIGHT, grid_m=GRID_M + 80 * (GRID_M == 0))

    def found(query=""):
        return [complex(each["x"], each["y"]) for each in get(node, f"events?{query}")["events"]]

    assert found() == [100 + 100j, 900 + 100j]
    assert found(f"frame=f2&bbox={5000 - 1e3},-1e3,{5000 + 1e3},1e3") == [900 + 100j]
    merged = calibration(RIGHT)
    merged.arrays["placement"] = renumbering(halves == 0)[:-1]
    node.calibrate(dataclasses.replace(merged, placements=merged.placements[halves == 0]))
    assert found() == [100 + 100j, 900 + 100j]
    assert found(box_round(*RIGHT.degrees(900 + 100j))) == [900 + 100j]


def test_routine_epochs_restate_nothing(node):
    adopt(node, RIGHT)
    (line,) = node.publish(shot(node, RIGHT))
    adopt(node, dataclasses.replace(RIGHT, shift_m=0.5, sigma_m=2.9))
    assert get(node, "events")["events"] == node.follow("after=0").until(line)
    assert not get(node, "restated?epoch=1")["restated"]


@pytest.mark.parametrize("origin", [(54.0, -2.0), (-17.0, 179.995)], ids=["plain", "across 180"])
def test_paged_boxes_agree_with_a_scan_of_the_restated_history(node, origin):
    draw, right = random.Random(5), dataclasses.replace(RIGHT, origin=origin)
    drifting = [dataclasses.replace(right, shift_m=shift_m) for shift_m in (45, 90, 135, 90j, 0)]
    for axes in (UNTIED, dataclasses.replace(WRONG, origin=origin), *drifting):
        adopt(node, axes)
        for _ in range(12):
            spot_m = complex(draw.uniform(-200, 1200), draw.uniform(-200, 1200))
            first = shot(node, axes, spot_m, time=draw.uniform(0, 1000))
            node.publish(first, shot(node, axes, spot_m + 60, time=first.time + 99, incident=first.incident))
    everything = get(node, "events?limit=1000")["events"]

    def pages(what, query):
        page = {"next": ""}
        while page["next"] is not None:
            page = get(node, f"{what}?limit=3&{query}" + (page["next"] and f"&page={page['next']}"))
            yield from (each[what[:-1]] for each in page[what])

    for order in ("oldest", "newest") * 3:
        corner_m = complex(draw.uniform(-100, 600), draw.uniform(-100, 600))
        (south, west), (north, east) = right.degrees(corner_m), right.degrees(corner_m + 500 + 500j)
        inside = [
            each
            for each in (everything if order == "oldest" else everything[::-1])
            if south <= each["lat"] <= north and (each["lon"] - west) % 360 <= (east - west) % 360
        ]
        query = f"bbox={west},{south},{east},{north}&order={order}"
        assert list(pages("events", query)) == [each["event"] for each in inside] != []
        assert list(pages("incidents", query)) == list(dict.fromkeys(each["incident"] for each in inside))


def test_incidents_are_corrected_in_rangers_tools(site):  # noqa: F811
    def shows(line, lat):
        marker = site.tak.items.get(f"soundfix-{line.incident}")
        told = [each["data"] for each in site.first.all if each["data"]["incident"] == line.incident]
        newest = max(told, key=lambda each: int(each["revision"]))
        event = site.ranger.events.get(str(event_id(line.incident)))
        return (
            marker is not None
            and event is not None
            and float(marker.find("point").get("lat")) == newest.get("lat") == lat
            and event["location"]["latitude"] == lat
        )

    def everywhere(axes):
        return all(shows(line, axes.degrees(TRUE_M)[0]) for line in lines)

    with site.node() as node:
        until_placed(node)
        adopt(node, UNTIED)
        lines = node.publish(shot(node, UNTIED, time=time.time() - 2 * 86_400), shot(node, UNTIED))
        wait_for(lambda: site.counts() == (2, 2, 0, 0) and count(node, "er", "untied") == 2)
        wait_for(lambda: count(node, "tak", "untied") == 2)
        adopt(node, WRONG)
        wait_for(lambda: everywhere(WRONG))
        # The leader is lost before any tool has taken the second correction.
        for tool in (site.first, site.ranger):
            tool.answering.clear()
        adopt(node, RIGHT)
    for tool in (site.first, site.ranger):
        tool.answering.set()
    with site.node():
        wait_for(lambda: everywhere(RIGHT))
    assert site.counts()[2:] == (2, 4)


def test_restated_ellipses_hold_the_truth_of_a_simulated_forest(node):
    world = make_world("grove", 3, num_arrays=30, duration_s=330)
    wrong = [replace(tie, accuracy_m=40.0) for tie in shifted(world.ties, 1054)]
    epochs, lines, change_s = retie(world, wrong)
    beat(node, world.roster.arrays.names)
    for epoch in epochs.values():
        node.calibrate(epoch)
    early, late = ([line for line in lines if (line.published < change_s) == side] for side in (True, False))
    fresh = [node.line() for _ in early]
    node.publish(
        *(
            replace(a, event=b.event, incident=b.incident, cursor=b.cursor)
            for a, b in zip(early, fresh, strict=True)
        )
    )
    history = msgspec.convert(node.ask("GET", "/v1/events?limit=1000").json["events"], list[Location])
    assert len(history) == len(early) > 100
    assert judge(world, early)[2] > 1000
    tied, misses, error_m, major_m = judge(world, history)
    _, _, live_error_m, live_major_m = judge(world, [line for line in late if line.frame == history[0].frame])
    assert tied == 1 and misses <= 0.05
    assert np.less([error_m, major_m], [1.3 * live_error_m, 1.3 * live_major_m]).all()


def test_a_box_finds_a_sound_whose_frame_strayed_far_and_came_back(node):
    straying = Straying(calibration(RIGHT))
    for shift_m in [0] * 9 + [45, 90, 135, 90, 45] + [0] * 20:
        axes = dataclasses.replace(RIGHT, shift_m=shift_m)
        node.calibrate(straying.noted(calibration(axes)))
        if shift_m == 135 or node.epoch == 1:
            node.publish(shot(node, axes, time=float(node.epoch)))
    assert len(get(node, f"events?{box_round(*RIGHT.degrees(TRUE_M))}")["events"]) == 2


def test_new_ties_that_move_only_arrays_which_joined_later_are_a_restatement(node):
    whole = calibration(RIGHT)
    node.calibrate(dataclasses.replace(whole, placements=whole.placements[:15], arrays=whole.arrays[:15]))
    adopt(node, RIGHT, grid_m=GRID_M + 45 * (np.arange(len(GRID_M)) >= 15))
    assert not get(node, "restated?epoch=1")["restated"]
    adopt(node, RIGHT)
    assert get(node, "restated?epoch=1")["restated"]


@pytest.mark.parametrize(
    ("num_arrays", "wrong", "moves"), [(4, [0, 1, 2, 3], True), (25, [0, 1, 5, 6], True), (25, [12], False)]
)
def test_a_few_corrected_ties_are_a_restatement_if_they_move_a_sound(node, num_arrays, wrong, moves):
    grid_m = GRID_M if num_arrays == len(GRID_M) else GRID_M[[0, 1, 5, 6]]
    adopt(node, RIGHT, grid_m=grid_m + 45 * np.isin(np.arange(num_arrays), wrong))
    node.publish(shot(node, RIGHT, complex(grid_m[wrong[0]]) + 50))
    adopt(node, RIGHT, grid_m=grid_m)
    (event,) = get(node, "events")["events"]
    assert get(node, "restated?epoch=1")["restated"] == ("as_published" in event) == moves


def test_sounds_stay_where_they_were_when_their_arrays_begin_anew_elsewhere(node):
    adopt(node, RIGHT)
    (line,) = node.publish(shot(node, RIGHT))
    elsewhere = calibration(Axes("f4", shift_m=3000))
    elsewhere.placements["from_s"] = line.time + 3600
    node.calibrate(elsewhere)
    (event,) = get(node, "events")["events"]
    assert (event["frame"], event["lat"], event["lon"]) == ("f3", line.lat, line.lon)


def test_a_copy_that_has_lines_made_under_ties_since_undone_is_told_to_read_again(node):
    def set_ties(lat):
        assert node.ask("PUT", "/v1/ties", f"array,lat,lon,accuracy_m\na1,{lat},-2,8").status == 200

    beat(node)
    adopt(node, RIGHT)
    set_ties(54.001)
    for _ in range(3):
        adopt(node, slight := dataclasses.replace(RIGHT, shift_m=RIGHT.shift_m + 45))
    node.publish(shot(node, slight))
    set_ties(54.0)
    for _ in range(3):
        adopt(node, RIGHT)
    assert [get(node, f"restated?epoch={epoch}")["restated"] for epoch in (1, 5)] == [True, False]
