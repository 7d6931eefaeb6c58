"""A base map's tiles, from one MBTiles or PMTiles file. They are pictures, or Mapbox vector tiles."""

import contextlib
import functools
import html
import logging
import os
import re
import sqlite3
import zlib
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec
from pmtiles.reader import Reader
from pmtiles.tile import Compression, SpecVersionUnsupported, deserialize_directory, find_tile, zxy_to_tileid

from soundfix.model.errors import InputError

MAX_ZOOM = 24
_GZIP_START = b"\x1f\x8b"
_MEDIA_TYPES = {
    **{name: f"image/{name}" for name in ("png", "jpeg", "webp", "avif")},
    "jpg": "image/jpeg",
    **dict.fromkeys(("pbf", "mvt"), "application/vnd.mapbox-vector-tile"),
}
# How each format's tiles begin. A vector tile begins with a layer.
_STARTS = {"png": rb"\x89PNG", "jpeg": rb"\xff\xd8\xff", "webp": rb"RIFF....WEBP", "avif": rb"....ftypavi"}
_STARTS["mvt"] = rb"\x1a"
_START_BYTES = 1024
_SITE_ZOOM = 12  # At this zoom a phone shows about 10 km.
_DAMAGE = (sqlite3.Error, OSError, EOFError, ValueError, IndexError, zlib.error)


_logger = logging.getLogger(__name__)
_MOST_LEVELS = 4  # of a PMTiles file's directories
_directory = functools.lru_cache(16)(deserialize_directory)


class TileSet(msgspec.Struct, frozen=True):
    """What a file holds."""

    media_type: str
    min_zoom: int
    max_zoom: int
    attribution: str
    """The credit that its licence may require, as plain text."""


class TileFile:
    """Raises `InputError` for a file that it cannot show. Any thread may read it. It keeps nothing open."""

    def __init__(self, path: Path) -> None:
        self._path = path
        with self._reading():
            with path.open("rb") as file:
                start = file.read(16)
            self._is_pmtiles = start.startswith(b"PMTiles")
            if not (self._is_pmtiles or start.startswith(b"SQLite format 3")):
                raise InputError(f"{path} is neither an MBTiles file nor a PMTiles file of version 3")
            name, zooms, credit = self._describe_pmtiles() if self._is_pmtiles else self._describe_mbtiles()
        if None in zooms:
            raise InputError(f"{path} has no tiles")
        if name not in _MEDIA_TYPES:
            raise InputError(f"{path} has tiles of the format {name!r}, and not {', '.join(_MEDIA_TYPES)}")
        if zooms[0] > _SITE_ZOOM:
            _logger.warning(
                "%s has no tiles below zoom %d, so the map is blank until it is zoomed in that far. "
                "Add coarser ones, as with `gdaladdo`",
                path,
                zooms[0],
            )
        self.contents = TileSet(
            _MEDIA_TYPES[name], *zooms, html.unescape(re.sub("<[^>]*>", "", credit)).strip()
        )

    def tile(self, zoom: int, x: int, y: int) -> tuple[bytes, bool]:
        """Return a tile, which may be empty, and whether it is gzipped. Row 0 is the northmost."""
        with self._reading():
            if self._is_pmtiles:
                with self._pmtiles() as reader:
                    data = _find(reader, zxy_to_tileid(zoom, x, y))
            else:
                with self._mbtiles() as query:
                    sql = "SELECT tile_data FROM tiles WHERE (zoom_level, tile_column, tile_row) = (?, ?, ?)"
                    (data,) = query(sql, (zoom, x, 2**zoom - 1 - y)).fetchone() or (b"",)
        return data or b"", (data or b"").startswith(_GZIP_START)

    def _describe_pmtiles(self) -> tuple[str, tuple[int, int], str]:
        with self._pmtiles() as reader:
            header, credit = reader.header(), reader.metadata().get("attribution", "")
            _find(reader, 0)
            first = reader.get_bytes(header["tile_data_offset"], _START_BYTES)
        if header["tile_data_offset"] + header["tile_data_length"] > self._path.stat().st_size:
            raise InputError(f"{self._path} is cut short: copy it again")
        if header["tile_compression"] in (Compression.BROTLI, Compression.ZSTD):
            raise InputError(f"the tiles of {self._path} must be gzipped, or not compressed")
        name = _format_of(first, header["tile_type"].name)
        return name, (header["min_zoom"], header["max_zoom"]), str(credit)

    def _describe_mbtiles(self) -> tuple[str, tuple[int, int], str]:
        with self._mbtiles() as query:
            stated = dict(query("SELECT name, value FROM metadata"))
            # Each end by itself is one step in the index.
            least, most = (
                query(f"SELECT {end}(zoom_level) FROM tiles").fetchone()[0] for end in ("min", "max")
            )
            (first,) = query("SELECT tile_data FROM tiles WHERE length(tile_data) LIMIT 1").fetchone() or (
                b"",
            )
        name = _format_of(first, str(stated.get("format", "unknown")))
        return name, (least, most), str(stated.get("attribution") or "")

    @contextlib.contextmanager
    def _pmtiles(self) -> Iterator[Reader]:
        with self._path.open("rb") as file:
            yield Reader(lambda offset, length: os.pread(file.fileno(), length, offset))

    @contextlib.contextmanager
    def _mbtiles(self) -> Iterator[Callable[..., sqlite3.Cursor]]:
        address = f"{self._path.absolute().as_uri()}?mode=ro&immutable=1"
        with contextlib.closing(sqlite3.connect(address, uri=True)) as connection:
            yield connection.execute

    @contextlib.contextmanager
    def _reading(self) -> Iterator[None]:
        try:
            yield
        except InputError:
            raise
        except SpecVersionUnsupported:
            raise InputError(f"{self._path} is not of PMTiles version 3: use `pmtiles convert`") from None
        except _DAMAGE as error:
            raise InputError(f"the tiles in {self._path} cannot be read: {error}") from None


def _format_of(tile: bytes, label: str) -> str:
    """Go by how a tile begins, since programs label the same format in many ways, or not at all."""
    plain = zlib.decompressobj(31).decompress(tile, _START_BYTES) if tile.startswith(_GZIP_START) else tile
    known = (name for name, start in _STARTS.items() if re.match(start, plain, re.DOTALL))
    return next(known, label.lower().removeprefix("image/"))


def _find(reader: Reader, tile_id: int) -> bytes:
    """`Reader.get` parses every directory again for each tile, which can take a third of a second."""
    header = reader.header()
    place = header["root_offset"], header["root_length"]
    for _ in range(_MOST_LEVELS):
        if not (entry := find_tile(_directory(reader.get_bytes(*place)), tile_id)):
            break
        if entry.run_length:
            return bytes(reader.get_bytes(header["tile_data_offset"] + entry.offset, entry.length))
        place = header["leaf_directory_offset"] + entry.offset, entry.length
    return b""
