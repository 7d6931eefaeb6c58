"""What clients and tools get from a site that is calibrated by district."""

import itertools
import json
import time
from dataclasses import replace

import msgspec
import numpy as np
import pytest
from click.testing import CliRunner

from soundfix.cli.main import main
from soundfix.cluster.files.origin import ARCHIVE_FILE, EMBEDDED_LOG_FILE
from soundfix.cluster.files.settings import load_settings
from soundfix.cluster.gathering import gather
from soundfix.connectors.told import Records
from soundfix.districts.compose import compose
from soundfix.districts.version import Version
from soundfix.feed.packed.packing import decode_location
from soundfix.model.earth import METRES_A_DEGREE
from soundfix.model.ids import number_of
from soundfix.site.epochs.calibration_lines import calibration_lines
from soundfix.site.epochs.restating import EpochPlacements, Passage
from soundfix.store.archive.districts import DistrictReader
from soundfix.store.queries.areas import Area
from soundfix.store.queries.atlas import moved_since
from soundfix.store.queries.events import lines_at
from soundfix.store.queries.outlines import find_outlines
from soundfix.store.queries.search import find_events
from soundfix.store.queries.types import Query, holds
from soundfix.store.schema.records import LEADER
from tests.support.connectors.alerts import places, site, stored_pages, until_placed, until_served  # noqa: F401
from tests.support.connectors.waking_the_right_ranger import RINGS, geojson
from tests.support.districts.drawn import NOW_S, DrawnSite
from tests.support.store.cut_sites import CutStore
from tests.support.store.histories import all_pages
from tests.support.store.ledgers import report
from tests.support.web.scripted import region, wait_for
from tests.support.web.site_of_districts import serve

NUM_ARRAYS = 1200
SOUNDS = np.arange(0, NUM_ARRAYS, 7)


@pytest.fixture
def store(tmp_path):
    drawn = DrawnSite(4, 2, 150, 30, 1.0, 1, side_m=3400.0)
    store = CutStore(tmp_path / ARCHIVE_FILE).lay_out(drawn, round(time.time()) - 30.0)
    yield store
    store.close()


def box_round(drawn, array, half_deg=0.004):
    lon, lat = drawn.lon.item(array), drawn.lat.item(array)
    return lon - half_deg, lat - half_deg, lon + half_deg, lat + half_deg


def middle_of(drawn, district):
    own = drawn.plan.own(district, NUM_ARRAYS)
    return own[
        np.hypot(drawn.lat[own] - drawn.lat[own].mean(), drawn.lon[own] - drawn.lon[own].mean()).argsort()
    ]


def assert_restated_as_by_the_whole_maps(store, lines):
    archive, num_moved = store.archive, 0
    found = {line.cursor: line.location for line in all_pages(find_events, archive)}
    old, new = (EpochPlacements(archive.calibration(each)) for each in (lines[0].epoch, store.state.epoch))
    for stored in lines_at(archive, [int(line.cursor) for line in lines]):
        line, given = decode_location(stored.json), found[stored.cursor]
        exact = Passage(old, line.frame, new).restate(line, [int(name) for name, _, _ in line.reports])
        assert given.frame == exact.frame
        if bool(given.as_published) == bool(exact.as_published):
            assert np.hypot(given.x - exact.x, given.y - exact.y) < 0.1 * exact.ellipse.semi_minor_m
        else:
            assert np.hypot(given.x - exact.x, given.y - exact.y) < 0.3 * exact.ellipse.semi_major_m
        num_moved += bool(given.as_published)
    for array in SOUNDS[::20]:
        box = box_round(store.site, array)
        inside = [cursor for cursor, at in found.items() if holds(box, at.lon, at.lat)]
        assert [line.cursor for line in all_pages(find_events, archive, bbox=box)] == inside != []
        near = [line.cursor for line in all_pages(find_events, archive, near=box)]
        assert set(inside) <= set(near)
    for row in find_outlines(archive, Query(), []).rows:
        assert row["lat"][0] <= found[row["incident"]].lat <= row["lat"][1]
    return num_moved


def test_a_patch_that_moves_restates_its_own_sounds_and_no_other_ground(store):
    lines, drawn = store.shoot(SOUNDS), store.site
    patch = np.setdiff1d(middle_of(drawn, 0)[:25], list(drawn.ties))
    assert store.add_version(store.shifted(0, patch, [14.0, 0.0, 0.0]))
    store.now_s += 60
    store.add_epoch()
    assert 2 <= assert_restated_as_by_the_whole_maps(store, lines) < 15
    areas = [Area(box_round(drawn, middle_of(drawn, district)[0])) for district in (0, 7)]
    assert [moved_since(store.archive, 1, area) for area in (*areas, None)] == [
        (2, True),
        (2, False),
        (2, True),
    ]
    assert len(all_pages(find_events, store.archive, near=areas[1].box)) < len(lines) / 4


def test_sounds_from_before_the_ties_are_found_where_they_now_lie(store):
    ties = store.site.ties
    store.retie({})
    store.add_epoch()
    lines = store.shoot(SOUNDS)
    store.retie(ties)
    store.add_epoch()
    assert lines[0].lat is None and assert_restated_as_by_the_whole_maps(store, lines) == len(lines)
    lats = [line.location.lat for line in all_pages(find_events, store.archive)]
    assert METRES_A_DEGREE * np.abs(lats - store.site.lat[SOUNDS]).max() < 40


def test_sounds_from_before_the_site_was_cut_follow_their_arrays_into_the_districts(tmp_path):
    store, drawn = CutStore(tmp_path / ARCHIVE_FILE), DrawnSite(4, 2, 150, 30, 1.0, 1, side_m=3400.0)
    whole = DrawnSite(4, 2, 150, 0, 1.0, 1, side_m=3400.0)
    uncut = compose(whole.plan, whole.maker().advance(NOW_S).stitch, whole.versions)
    store.calibrate(replace(uncut, frames=(replace(uncut.frames[0], name="f0"),)))
    store.lay_out(drawn, before_the_cut=lambda: setattr(store, "lines", store.shoot(SOUNDS)))
    assert assert_restated_as_by_the_whole_maps(store, store.lines) == len(SOUNDS)
    store.close()


def test_epochs_that_change_only_clocks_cost_restating_no_map(store, monkeypatch):
    lines = store.shoot(SOUNDS)
    for district in store.site.plan.districts:
        assert store.add_version(store.retimed(district))
        store.add_epoch()
    monkeypatch.delattr(DistrictReader, "table")
    assert [line.location for line in all_pages(find_events, store.archive)] == lines
    assert moved_since(store.archive, 1) == (9, False)


def lines_of(node, path):
    return [json.loads(line) for line in node.ask("GET", path).body.splitlines()]


def test_arrays_are_given_whole_by_pages_and_by_area(store):
    store.submit([report("newcomer", time=store.now_s)], store.now_s)
    store.flush()
    whole = calibration_lines(1, store.now_s, store.archive.calibration(1), store.ledger.roster)
    expected = {line.array: json.loads(msgspec.json.encode(line)) for line in whole}
    box = box_round(store.site, 5, 0.01)
    inside, bbox = {line.array for line in whole if holds(box, line.lon, line.lat)}, ",".join(map(str, box))
    with serve(store) as node:
        assert {line["array"]: line for line in lines_of(node, "/v1/calibration")} == expected
        for path in ("calibration?", "calibration?live=true&", "reports?"):
            assert {line["array"] for line in lines_of(node, f"/v1/{path}bbox={bbox}")} == inside
        first = node.ask("GET", "/v1/arrays?limit=1000").json
        rest = node.ask("GET", f"/v1/arrays?limit=1000&page={first['next']}").json["arrays"]
        assert [line["array"] for line in first["arrays"] + rest] == sorted([*expected, "newcomer"])
        assert [line["x"] for line in rest[:-1]] == [expected[line["array"]]["x"] for line in rest[:-1]]
        assert len(node.ask("GET", "/v1/arrays?format=csv").body.splitlines()) == 1 + NUM_ARRAYS + 1
        assert len(json.loads(node.ask("GET", "/v1/arrays?format=geojson").body)["features"]) >= NUM_ARRAYS
        states = node.ask("GET", "/v1/status").json["arrays"]
        assert (states["calibrated"], states["calibrating"]) == (NUM_ARRAYS, 1)
        assert [need["arrays"] for need in node.ask("GET", "/v1/calibration/needs").json["waiting_for"]] == [
            1
        ]
        listed = CliRunner().invoke(
            main, ["arrays", "--json", "--bbox", bbox, "--url", node.url, "--token", "admin"]
        )
        assert json.loads(listed.output)["total"] == len(inside)


def test_evidence_has_the_hearers_and_the_sites_far_ties(store):
    (shot,) = store.shoot([middle_of(store.site, 0)[0]])
    _, (sound,), (note,) = gather(store.archive, store.path, number_of(shot.incident))
    assert len(sound.published.observations) == 6 and note.num_ties == len(note.ties) == 30


def test_a_stream_may_ask_for_only_the_regions_near_it(node):
    near, far = region("r1"), region("r2", box_m=(5000, 0, 6000, 1000))
    node.publish(regions=[near, far])
    streams = [node.follow(f"frame=f1&bbox=0,0,900,900{more}") for more in ("", "&regions=near")]
    node.publish(regions=[region("r1", "degraded"), region("r2", "degraded", far.bbox_m)])
    (last,) = node.publish(node.line(), regions=[])
    told = []
    for stream in streams:
        events = itertools.takewhile(lambda fields: fields.get("id") != last.cursor, iter(stream.event, None))
        told.append([json.loads(fields["data"])["region"] for fields in events if "event" in fields])
    assert told == [["r1", "r2"] * 3, ["r1"] * 3]
    node.publish(regions=[near, far])
    assert [
        each["region"] for each in node.ask("GET", "/v1/regions?frame=f1&bbox=0,0,9,9").json["regions"]
    ] == ["r1"]


def one_tool(site, rings):  # noqa: F811
    (site.folder / "beats.geojson").write_text(geojson(rings=rings))
    site.edit("alerts = [", 'site = {sections = "beats.geojson"}\nalerts = [')
    site.edit('name = "first",', 'name = "first", sections = ["North"],')
    settings = load_settings(site.folder / "soundfix.toml")
    return {"tools": settings.alerts[:1], "site": settings.site}


def test_a_tool_for_one_section_keeps_no_record_of_far_sounds_and_takes_a_burst(store, site):  # noqa: F811
    with serve(store, **one_tool(site, RINGS)) as node:
        node.epoch = 1
        until_placed(node)
        lines = node.publish(*(node.line(x, 1500) for _ in range(300) for x in (500, 9000)))
        until_served(node)
        ((key, _),) = places(node).items()
        assert set(Records(stored_pages(node, key))) == {line.incident for line in lines[::2]}
        assert {alert["data"]["incident"] for alert in site.first.all} == {
            line.incident for line in lines[::2]
        }
        node.publish(node.line(revises=lines[0], status="retracted"))
        until_served(node)
        assert site.first.all[-1]["type"] == "incident.retracted"


def test_a_tool_is_told_of_a_shot_that_corrected_ties_bring_from_far_away(store, site):  # noqa: F811
    ties, (west, south, east, north) = store.site.ties, box_round(store.site, 5)
    store.retie({array: msgspec.structs.replace(tie, lat=tie.lat + 1) for array, tie in ties.items()})
    store.add_epoch()
    rings = {"North": [[west, south], [east, south], [east, north], [west, north], [west, south]]}
    with serve(store, **one_tool(site, rings)) as node:
        until_placed(node)
    (site.folder / EMBEDDED_LOG_FILE).unlink()
    store._open()
    store.claim(LEADER)
    (shot,) = store.shoot([5])
    store.retie(ties)
    store.add_epoch()
    with serve(store, **node._connectors):
        wait_for(lambda: site.first.all)
    assert shot.lat > north and south < site.first.all[0]["data"]["lat"] < north


@pytest.fixture(params=["open", "sealed in tiles"])
def assert_boxes_find_all(store, request, monkeypatch):
    monkeypatch.setattr("soundfix.store.segments.lines._TILE_LINES", 3)
    monkeypatch.setattr("soundfix.store.segments.lines._LEAST_TILED", 10)
    monkeypatch.setattr("soundfix.store.queries.event_index._MOST_TILES_SHARE", 2.0)

    def check():
        if request.param != "open":
            store.publish({"published": store.now_s + 86_400}, published_s=store.now_s + 86_400)
            store.flush()
            store.writer.seal_all()
        restated = [line for line in all_pages(find_events, store.archive) if line.location.as_published]
        for line in restated:
            lon, lat = line.location.lon, line.location.lat
            for way in ("bbox", "near"):
                assert line in all_pages(
                    find_events, store.archive, **{way: (lon - 1e-4, lat - 1e-4, lon + 1e-4, lat + 1e-4)}
                )
        return [line.location for line in restated]

    return check


def test_a_box_finds_a_sound_that_has_moved_kilometres_within_its_frame(store, assert_boxes_find_all):
    patch = np.setdiff1d(middle_of(store.site, 0)[:12], list(store.site.ties))
    store.shoot(patch)
    store.add_version(store.shifted(0, patch, [3000.0, 0.0, 0.0]))
    store.now_s += 60
    store.add_epoch()
    moved = [
        at
        for at in assert_boxes_find_all()
        if np.hypot(at.x - at.as_published.x, at.y - at.as_published.y) > 2900
    ]
    assert len(moved) >= 6 and all(at.frame == at.as_published.frame for at in moved)


def test_a_box_finds_a_sound_of_a_former_frame_whose_arrays_have_no_place_now(store, assert_boxes_find_all):
    ties = store.site.ties
    store.retie({})
    store.add_epoch()
    store.shoot(middle_of(store.site, 0)[:12])
    store.retie(ties)
    store.add_epoch()
    for district in range(4):
        assert store.add_version(Version(district, store.maker.newest[district].number + 1, plan=1))
    store.add_epoch()
    assert [at.as_published.lat for at in assert_boxes_find_all()] == [None] * 12
