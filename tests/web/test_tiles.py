"""A base map from one MBTiles or PMTiles file, of pictures or of vector tiles."""

import contextlib
import gzip
import io
import sqlite3

import numpy as np
import pytest
from matplotlib.image import imsave
from playwright.sync_api import expect
from pmtiles.convert import mbtiles_to_pmtiles
from pmtiles.tile import deserialize_header

from soundfix.formats.tiles import TileFile
from soundfix.model.errors import InputError
from tests.support.web.map_page import PHONE, browser, visit  # noqa: F401
from tests.support.web.map_page import pytestmark as needs_browser
from tests.support.web.scripted import Node, region, wait_for

# ruff: noqa: F811

ZOOM, X, Y = 8, 126, 82  # It holds the scripted site.
WATER = [0x1B, 0x3F, 0x5C]
# The layer "water", whose one polygon is the tile's northern half. mapbox-vector-tile encoded it.
LAKE = gzip.compress(bytes.fromhex("1a210a05776174657212131803220f090080201a00ff1f8040000080200f2880207802"))


def picture():
    pixels = np.zeros((256, 256, 3), np.uint8)
    pixels[:128] = WATER
    imsave(file := io.BytesIO(), pixels, format="png")
    return file.getvalue()


def write(folder, suffix, tile_format="png", data=b"tile"):
    stated = {"format": tile_format, "attribution": '<a href="x">&copy; Mappers</a>', "name": "map"}
    stated |= {"minzoom": ZOOM, "maxzoom": ZOOM, "bounds": "-3,53,-1,55", "center": "-2,54,8"}
    with contextlib.closing(sqlite3.connect(path := folder / "a map.mbtiles")) as file, file:
        file.execute("CREATE TABLE metadata (name TEXT, value TEXT)")
        file.execute("CREATE TABLE tiles (zoom_level, tile_column, tile_row, tile_data)")
        file.executemany("INSERT INTO metadata VALUES (?, ?)", stated.items())
        file.execute("INSERT INTO tiles VALUES (?, ?, ?, ?)", (ZOOM, X, 2**ZOOM - 1 - Y, data))
    if suffix == "pmtiles":
        mbtiles_to_pmtiles(str(path), str(path := path.with_suffix(".pmtiles")), None)
    return path


@pytest.mark.parametrize("suffix", ["mbtiles", "pmtiles"])
def test_a_viewer_gets_each_tile_and_no_stranger_does(tmp_path, suffix):
    with Node(tmp_path, tiles_path=write(tmp_path, suffix)) as node:
        found = node.ask("GET", "/v1/tiles", token="viewer").json["tiles"]
        assert found == {"media_type": "image/png", "min_zoom": 8, "max_zoom": 8, "attribution": "© Mappers"}
        assert [node.ask("GET", f"/v1/tiles/8-{X}-{y}", token="viewer").body for y in (Y, Y + 1)] == [
            b"tile",
            b"",
        ]
        assert node.ask("GET", f"/v1/tiles/8-{X}-{Y}", token=None).status == 401
        assert {node.ask("GET", f"/v1/tiles/{name}").status for name in ("8-256-0", "99-0-0", "north")} == {
            400
        }


@pytest.mark.parametrize("suffix", ["mbtiles", "pmtiles"])
@pytest.mark.parametrize("share", [0, 0.01, 0.3, 0.66])
def test_a_file_that_is_cut_short_is_refused_by_name(tmp_path, suffix, share):
    data = (path := write(tmp_path, suffix)).read_bytes()
    path.write_bytes(data[: int(share * len(data))])
    with pytest.raises(InputError, match="a map"):
        TileFile(path)


def test_a_large_pmtiles_file_is_read_through_its_leaf_directories(tmp_path):
    with contextlib.closing(sqlite3.connect(path := write(tmp_path, "mbtiles"))) as file, file:
        rng = np.random.default_rng(1)
        rows = [(x, y, rng.bytes(rng.integers(1, 500))) for x in range(256) for y in range(0, 150, 2)]
        file.execute("CREATE INDEX places ON tiles (zoom_level, tile_column, tile_row)")
        file.executemany("INSERT INTO tiles VALUES (8, ?, ?, ?)", rows)
    mbtiles_to_pmtiles(str(path), str(path := path.with_suffix(".pmtiles")), None)
    tiles = TileFile(path)
    assert deserialize_header(path.read_bytes())["leaf_directory_length"]
    assert all(tiles.tile(8, x, 255 - y)[0] == data for x, y, data in rows[::97])


def test_tiles_that_no_browser_shows_are_refused(tmp_path):
    with pytest.raises(InputError, match="'tiff'"):
        TileFile(write(tmp_path, "mbtiles", "tiff"))


@needs_browser
@pytest.mark.parametrize(("suffix", "tile_format"), [("mbtiles", "png"), ("pmtiles", "pbf")])
def test_the_page_draws_the_right_part_of_a_tile_beyond_its_last_zoom(tmp_path, visit, suffix, tile_format):
    path = write(tmp_path, suffix, tile_format, LAKE if tile_format == "pbf" else picture())
    with Node(tmp_path, tiles_path=path) as node:
        node.publish(regions=[region()])
        page = visit(node.url)
        expect(page.locator(".credit")).to_have_text("© Mappers")
        colours = (
            "(all) => all.map((c) => [...c.getContext('2d').getImageData(99, 99, 1, 1).data.slice(0, 3)])"
        )
        wait_for(
            lambda: (
                (seen := page.eval_on_selector_all("canvas.leaflet-tile", colours))
                and seen == [WATER] * len(seen)
            )
        )


@pytest.mark.parametrize(
    ("label", "data", "media_type"),
    [
        ("png8", picture(), "image/png"),
        ("jpg", picture(), "image/png"),
        ("application/vnd.mapbox-vector-tile", gzip.decompress(LAKE), "application/vnd.mapbox-vector-tile"),
        (None, LAKE, "application/vnd.mapbox-vector-tile"),
    ],
    ids=["an encoder's setting", "wrong", "a media type", "none"],
)
def test_tiles_are_judged_by_their_bytes_whatever_their_label(tmp_path, label, data, media_type):
    assert TileFile(write(tmp_path, "mbtiles", label, data)).contents.media_type == media_type


def test_a_file_with_only_fine_zooms_is_warned_of(tmp_path, caplog):
    with contextlib.closing(sqlite3.connect(path := write(tmp_path, "mbtiles"))) as file, file:
        file.execute("UPDATE tiles SET zoom_level = 17")
    TileFile(path)
    assert "no tiles below zoom 17" in caplog.text


def is_painted(page):
    pixels = "(all) => all.some((c) => c.getContext('2d').getImageData(0, 0, 512, 512).data.some(Boolean))"
    return page.eval_on_selector_all("canvas.leaflet-tile", pixels)


@needs_browser
def test_a_missing_zoom_is_drawn_from_a_coarser_one_once_the_network_is_back(tmp_path, visit):
    with (
        contextlib.closing(sqlite3.connect(path := write(tmp_path, "mbtiles", "png", picture()))) as file,
        file,
    ):
        file.execute("INSERT INTO tiles VALUES (18, 0, 0, ?)", (picture(),))
    with Node(tmp_path, tiles_path=path) as node:
        node.publish(regions=[region()])
        page, failed = visit(node.url, "", service_workers="block", **PHONE), []
        page.route("**/v1/tiles/*", lambda route: (failed.append(route), route.abort()))
        page.fill("#token", "viewer")
        page.press("#token", "Enter")
        expect(page.locator("#link")).to_have_text("Live")
        wait_for(lambda: not is_painted(page) and failed)
        page.unroute("**/v1/tiles/*")
        wait_for(lambda: is_painted(page))
        credit, tools = (page.locator(each).bounding_box() for each in (".credit", "#map-tools"))
        assert credit["x"] + credit["width"] <= tools["x"]


@needs_browser
def test_lines_are_drawn_in_a_layer_whose_name_is_also_that_of_an_area(tmp_path, visit):
    # One line, which leads from the tile's corner to the scripted site, at 2381, 782.
    line = bytes.fromhex("1802 2208 090000 0a9a259c0c")
    layer = b"\x0a\x0apark_roads\x12" + bytes([len(line)]) + line
    with Node(
        tmp_path, tiles_path=write(tmp_path, "mbtiles", "pbf", b"\x1a" + bytes([len(layer)]) + layer)
    ) as node:
        node.publish(regions=[region()])
        page = visit(node.url, **PHONE)
        wait_for(lambda: is_painted(page))
