"""The optional basemap: a GeoJSON file of borders, tracks and rivers, and a file of tiles under that."""

import asyncio
import re
from pathlib import Path
from typing import Literal

import msgspec
from aiohttp import web

from soundfix.formats.tiles import MAX_ZOOM, TileFile, TileSet
from soundfix.model.errors import InputError
from soundfix.web.calls import Calls, reply

# A phone draws about this much without stuttering.
MAX_BASEMAP_BYTES = 10 << 20


class _Features(msgspec.Struct):
    type: Literal["FeatureCollection"]
    features: list[msgspec.Raw]


class Tiles(msgspec.Struct):
    """`tiles` is null unless a file of them was configured."""

    tiles: TileSet | None


BASEMAP = web.AppKey("basemap", bytes)
TILES = web.AppKey[TileFile | None]("tiles")
calls = Calls()


def read_basemap(path: Path | None) -> bytes:
    """Return the file's checked content, or an empty basemap."""
    if path is None:
        return msgspec.json.encode(_Features("FeatureCollection", []))
    if path.suffix.lower() in (".mbtiles", ".pmtiles"):
        raise InputError(f"{path} has tiles: name it as `http.tiles`, and not `http.basemap`")
    if path.stat().st_size > MAX_BASEMAP_BYTES:
        raise InputError(f"the basemap {path} is larger than {MAX_BASEMAP_BYTES >> 20} MiB: simplify it")
    try:
        return msgspec.json.encode(msgspec.json.decode(path.read_text("utf-8-sig"), type=_Features))
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(f"the basemap {path} is not a GeoJSON FeatureCollection: {error}") from None


@calls.add("GET /v1/basemap", "viewer", gives="application/geo+json")
async def get_basemap(request: web.Request) -> web.Response:
    """Get the basemap. It has no features unless one was configured."""
    return web.Response(body=request.app[BASEMAP], content_type="application/geo+json")


@calls.add("GET /v1/tiles", "viewer", gives=Tiles)
async def get_tiles(request: web.Request) -> web.Response:
    """Get the format, the zooms and the credit of the basemap's tiles."""
    file = request.app[TILES]
    return reply(Tiles(file.contents if file else None))


@calls.add("GET /v1/tiles/{id}", "viewer", gives="application/octet-stream")
async def get_tile(request: web.Request) -> web.Response:
    """Get the tile whose id is ZOOM-X-Y, with row 0 northmost. It is empty where the file has none."""
    if (file := request.app[TILES]) is None:
        raise web.HTTPNotFound(text="this node has no tiles: set `http.tiles`")
    if not (match := re.fullmatch(r"(\d\d?)-(\d{1,8})-(\d{1,8})", request.match_info["id"])):
        raise InputError("a tile is named ZOOM-X-Y, such as 14-9630-9321")
    zoom, x, y = map(int, match.groups())
    if zoom > MAX_ZOOM or max(x, y) >= 2**zoom:
        raise InputError(f"the zoom must be at most {MAX_ZOOM}, and X and Y less than 2 to its power")
    data, is_gzipped = await asyncio.to_thread(file.tile, zoom, x, y)
    headers = {"Content-Encoding": "gzip"} if is_gzipped else {}
    return web.Response(body=data, content_type=file.contents.media_type, headers=headers)
