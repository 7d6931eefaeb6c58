"""Polygons from GeoJSON, KML or KMZ, in degrees of longitude and latitude."""

import io
import json
import posixpath
import re
import zipfile
from collections.abc import Iterator
from pathlib import PurePosixPath
from typing import Any
from urllib.parse import unquote
from xml.etree import ElementTree
from xml.parsers import expat

import numpy as np
import shapely
from shapely.geometry import shape

from soundfix.formats.xml_text import decode_xml, is_xml, parse_without_namespaces
from soundfix.model.errors import InputError

MAX_OUTLINE_BYTES = 10 << 20
_NAME_KEYS = ("name", "section", "title", "label")  # The properties that may hold a name, in any case.
_KML_NAME = re.compile(r"[^.].*\.kml", re.IGNORECASE)  # macOS adds a hidden file of attributes beside each.
_TALLEST_SITE_DEG = 10.0
_POLYGONS = ("Polygon", "MultiPolygon")
_FORMAT_ERRORS = (expat.ExpatError, zipfile.BadZipFile, shapely.errors.ShapelyError, RecursionError)


def read_polygons(data: bytes) -> list[tuple[str, shapely.Geometry]]:
    """Return a file's polygons, each with its name or an empty one. Raises `InputError`."""
    try:
        documents = _unzipped(data) if zipfile.is_zipfile(io.BytesIO(data)) else {"": data}
        if sum(map(len, documents.values())) > MAX_OUTLINE_BYTES:
            raise InputError(f"it is larger than {MAX_OUTLINE_BYTES >> 20} MiB: simplify its outlines")
        features = [
            feature
            for path, each in documents.items()
            for feature in (_kml_features(path, documents) if is_xml(each) else _geojson_features(each))
        ]
    except InputError:
        raise
    except (ValueError, LookupError, TypeError, AttributeError, *_FORMAT_ERRORS) as error:
        raise InputError(f"it is not GeoJSON, KML or KMZ, or it is damaged: {error}") from None
    if not features:
        raise InputError("it has no polygon: draw each outline as an area, and not as a line or a point")
    for name, outline in features:
        west, south, east, north = shapely.bounds(outline).tolist()
        if not (-360 <= west <= east <= 360 and -90 <= south <= north <= 90):
            what = repr(name) if name else "it"
            raise InputError(f"{what} is not in longitude and latitude: export it in WGS 84 (EPSG:4326)")
    return [(name, _tidied(each)) for name, each in features]


def _tidied(outline: shapely.Geometry) -> shapely.Geometry:
    """Return an outline that does not cross itself, as a drawn one often does, and is cut at 180°."""
    west, south, east, north = shapely.bounds(outline := shapely.force_2d(outline)).tolist()
    sides = np.abs(
        np.concatenate([np.diff(ring.xy[0]) for ring in shapely.get_rings(shapely.get_parts(outline))])
    )
    # A side takes the shorter way round the Earth, but in a box that is drawn round the whole world.
    is_across = north - south < _TALLEST_SITE_DEG and ((sides > 180) & (sides < 360)).any()
    if west >= -180 and east <= 180 and not is_across:
        return shapely.make_valid(outline, method="structure")
    eastward = shapely.transform(outline, lambda points: np.column_stack([points[:, 0] % 360, points[:, 1]]))
    near, far = shapely.intersection(
        shapely.make_valid(eastward, method="structure"), shapely.box([0, 180], -90, [180, 360], 90)
    )
    parts = shapely.get_parts([near, shapely.transform(far, lambda points: points - (360, 0))])
    return shapely.union_all(parts[shapely.area(parts) > 0])


def _unzipped(data: bytes) -> dict[str, bytes]:
    """Return each KML by its path. The main one may only link to the others."""
    with zipfile.ZipFile(io.BytesIO(data)) as archive:
        if not (
            names := [name for name in archive.namelist() if _KML_NAME.fullmatch(PurePosixPath(name).name)]
        ):
            raise InputError("it is a zip file with no KML in it: export a shapefile as GeoJSON")
        documents, room = {}, MAX_OUTLINE_BYTES + 1
        for name in names:
            with archive.open(name) as file:
                documents[name] = file.read(room)
            room -= len(documents[name])
        return documents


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


def _kml_features(path: str, documents: dict[str, bytes]) -> Iterator[tuple[str, shapely.Geometry]]:
    root = parse_without_namespaces(decode_xml(documents[path]))
    for link in root.iterfind(".//NetworkLink//href"):
        address = (link.text or "").strip()
        if posixpath.normpath(PurePosixPath(path).parent / unquote(address)) not in documents:
            raise InputError(
                f"it links to {address[:80]!r}, which is not in it: save all its layers in one file"
            )
    for mark in root.iterfind(".//Placemark"):
        fields = {each.get("name", ""): each.text for each in mark.iterfind(".//SimpleData")}
        name = (mark.findtext("name") or "").strip() or _name_in(fields)
        for polygon in mark.iterfind(".//Polygon"):
            (outer,) = _rings(polygon, "outerBoundaryIs")
            yield name, shapely.Polygon(outer, _rings(polygon, "innerBoundaryIs"))


def _rings(polygon: ElementTree.Element, side: str) -> list[list[list[float]]]:
    texts = (each.text or "" for each in polygon.iterfind(f"{side}//coordinates"))
    points = (re.sub(r"\s*,\s*", ",", text).split() for text in texts)
    return [[_point(each) for each in ring] for ring in points]


def _point(text: str) -> list[float]:
    if len(numbers := text.strip(",").split(",")) > 3:
        raise InputError("its points are joined by commas: put a space between one point and the next")
    return [float(number) for number in numbers[:2]]
