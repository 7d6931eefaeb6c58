"""Sections: the named parts of a site, such as rangers' beats, from the polygons of a GeoJSON or KML file."""

import io
import json
import math
import re
import zipfile
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import Any
from xml.etree import ElementTree

import shapely
from shapely.geometry import shape

from soundfix.model.earth import METRES_A_DEGREE
from soundfix.model.errors import InputError
from soundfix.model.location import Location
from soundfix.site.incidents import Incident
from soundfix.store.queries import Box, halves

MAX_SECTIONS_BYTES = 10 << 20
_NAME_KEYS = ("name", "section", "title", "label")  # The properties that may hold a name, in any case.
_POLYGONS = ("Polygon", "MultiPolygon")
_FORMAT_ERRORS = (ElementTree.ParseError, zipfile.BadZipFile, shapely.errors.ShapelyError, RecursionError)


class Section:
    """One named piece of ground, in degrees of longitude and latitude."""

    def __init__(self, name: str, outline: shapely.Geometry) -> None:
        self.name, self.outline = name, outline
        _, south, _, north = shapely.bounds(outline).tolist()
        # With longitudes shrunk by this, a degree is as long in every direction.
        self._shrink = math.cos(math.radians((south + north) / 2))
        self._shrunk = shapely.transform(outline, lambda points: points * (self._shrink, 1.0))
        shapely.prepare(self._shrunk)

    def is_within(self, distance_m: float, lat: float, lon: float) -> bool:
        """Return whether a point is in it, or no further from it than this."""
        point = shapely.Point(lon * self._shrink, lat)
        return bool(shapely.dwithin(self._shrunk, point, distance_m / METRES_A_DEGREE))

    def overlaps(self, box: Box) -> bool:
        """Return whether it has ground in a box of west, south, east and north."""
        return any(shapely.intersects(self.outline, shapely.box(*half)) for half in halves(box))

    def may_hold(self, sound: Location | Incident) -> bool:
        """Return whether a sound may be in it. One whose place on the Earth is not known may be in any."""
        if sound.lat is not None and sound.lon is not None and sound.ellipse:
            return self.is_within(sound.ellipse.semi_major_m, sound.lat, sound.lon)
        return sound.status != "retracted" and (sound.region_bbox is None or self.overlaps(sound.region_bbox))


def is_in_any(sections: Sequence[Section], sound: Location | Incident) -> bool:
    """Return whether a sound may be in one of these sections. If none is given, the whole site is meant."""
    return not sections or any(section.may_hold(sound) for section in sections)


def read_sections(data: bytes) -> dict[str, Section]:
    """Return a file's sections by name. Polygons with one name make one section. Raises `InputError`."""
    try:
        if zipfile.is_zipfile(io.BytesIO(data)):
            data = _unzipped(data)
        if len(data) > MAX_SECTIONS_BYTES:
            raise InputError(f"it is larger than {MAX_SECTIONS_BYTES >> 20} MiB: simplify its outlines")
        is_kml = data.lstrip(b"\xef\xbb\xbf\xff\xfe\0 \t\r\n").startswith(b"<")
        features = list(_kml_features(data) if is_kml else _geojson_features(data))
    except InputError:
        raise
    except (ValueError, LookupError, TypeError, AttributeError, *_FORMAT_ERRORS) as error:
        raise InputError(f"it is not GeoJSON, KML or KMZ, or it is damaged: {error}") from None
    parts = defaultdict(list)
    for number, (name, outline) in enumerate(features, 1):
        west, south, east, north = shapely.bounds(outline).tolist()
        if not name:
            raise InputError(f"its polygon {number} has no `name`")
        if not (-180 <= west <= east <= 180 and -90 <= south <= north <= 90):
            raise InputError(f"{name!r} is not in longitude and latitude: export it in WGS 84 (EPSG:4326)")
        # An outline that was drawn by hand often crosses itself.
        parts[name].append(shapely.make_valid(shapely.force_2d(outline), method="structure"))
    if not parts:
        raise InputError("it has no polygon: draw each section as an area, and not as a line or a point")
    return {name: Section(name, shapely.union_all(outlines)) for name, outlines in parts.items()}


def _unzipped(data: bytes) -> bytes:
    with zipfile.ZipFile(io.BytesIO(data)) as archive:
        if not (names := [name for name in archive.namelist() if name.lower().endswith(".kml")]):
            raise InputError("it is a zip file with no KML in it: export a shapefile as GeoJSON")
        with archive.open(names[0]) as file:
            return file.read(MAX_SECTIONS_BYTES + 1)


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
