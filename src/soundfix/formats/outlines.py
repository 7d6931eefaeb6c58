"""Polygons from GeoJSON, KML or KMZ, in degrees of longitude and latitude."""

import io
import json
import re
import zipfile
from collections.abc import Iterator
from typing import Any
from xml.etree import ElementTree

import shapely
from shapely.geometry import shape

from soundfix.model.errors import InputError

MAX_OUTLINE_BYTES = 10 << 20
_NAME_KEYS = ("name", "section", "title", "label")  # The properties that may hold a name, in any case.
_POLYGONS = ("Polygon", "MultiPolygon")
_FORMAT_ERRORS = (ElementTree.ParseError, zipfile.BadZipFile, shapely.errors.ShapelyError, RecursionError)


def read_polygons(data: bytes) -> list[tuple[str, shapely.Geometry]]:
    """Return a file's polygons, each with its name or an empty one. Raises `InputError`."""
    try:
        if zipfile.is_zipfile(io.BytesIO(data)):
            data = _unzipped(data)
        if len(data) > MAX_OUTLINE_BYTES:
            raise InputError(f"it is larger than {MAX_OUTLINE_BYTES >> 20} MiB: simplify its outlines")
        is_kml = data.lstrip(b"\xef\xbb\xbf\xff\xfe\0 \t\r\n").startswith(b"<")
        features = list(_kml_features(data) if is_kml else _geojson_features(data))
    except InputError:
        raise
    except (ValueError, LookupError, TypeError, AttributeError, *_FORMAT_ERRORS) as error:
        raise InputError(f"it is not GeoJSON, KML or KMZ, or it is damaged: {error}") from None
    if not features:
        raise InputError("it has no polygon: draw each outline as an area, and not as a line or a point")
    for name, outline in features:
        west, south, east, north = shapely.bounds(outline).tolist()
        if not (-180 <= west <= east <= 180 and -90 <= south <= north <= 90):
            what = repr(name) if name else "it"
            raise InputError(f"{what} is not in longitude and latitude: export it in WGS 84 (EPSG:4326)")
    # An outline that was drawn by hand often crosses itself.
    return [(name, shapely.make_valid(shapely.force_2d(each), method="structure")) for name, each in features]


def _unzipped(data: bytes) -> bytes:
    with zipfile.ZipFile(io.BytesIO(data)) as archive:
        if not (names := [name for name in archive.namelist() if name.lower().endswith(".kml")]):
            raise InputError("it is a zip file with no KML in it: export a shapefile as GeoJSON")
        with archive.open(names[0]) as file:
            return file.read(MAX_OUTLINE_BYTES + 1)


def _name_in(properties: dict[str, Any]) -> str:
    known = {key.lower(): str(value).strip() for key, value in properties.items() if value not in (None, "")}
    return next((known[key] for key in _NAME_KEYS if key in known), "")


def _geojson_features(data: bytes) -> Iterator[tuple[str, shapely.Geometry]]:
    document = json.loads(data)
    for feature in document.get("features", [document]):
        geometry = feature.get("geometry", feature) or {}
        for part in geometry.get("geometries", [geometry]):
            if part.get("type") in _POLYGONS:
                yield _name_in(feature.get("properties") or {}), shape(part)


def _kml_features(data: bytes) -> Iterator[tuple[str, shapely.Geometry]]:
    for mark in ElementTree.fromstring(data).iterfind(".//{*}Placemark"):
        fields = {each.get("name", ""): each.text for each in mark.iterfind(".//{*}SimpleData")}
        name = (mark.findtext("{*}name") or "").strip() or _name_in(fields)
        for polygon in mark.iterfind(".//{*}Polygon"):
            (outer,) = _rings(polygon, "outerBoundaryIs")
            yield name, shapely.Polygon(outer, _rings(polygon, "innerBoundaryIs"))


def _rings(polygon: ElementTree.Element, side: str) -> list[list[list[float]]]:
    texts = (each.text or "" for each in polygon.iterfind(f"{{*}}{side}//{{*}}coordinates"))
    points = (re.sub(r"\s*,\s*", ",", text).split() for text in texts)
    return [[[float(number) for number in point.split(",")[:2]] for point in ring] for ring in points]
