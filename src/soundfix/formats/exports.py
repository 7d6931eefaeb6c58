"""Events, incidents and arrays as GeoJSON, GPX and CSV, written piece by piece so that any number can stream.

Text that came from users, such as a kind or a ranger's note, stays text in every format.
"""

import csv
import io
import math
import re
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any
from xml.sax.saxutils import escape

import msgspec
import numpy as np
import pyproj

from soundfix.formats.times import describe_doubt, format_time
from soundfix.model.arrays import Floats, Mask
from soundfix.model.cautions import cautions_of

Row = Mapping[str, Any]
"""An event, an incident or an array: its values by column, None where unknown, times in Unix seconds."""

_PLACE = ("lat", "lon", "semi_major_m", "semi_minor_m", "azimuth_deg", "frame", "region", "x", "y", "z")
_BOUNDS = ("time_earliest", "time_latest")
_NEWER = (
    *_BOUNDS,
    "may_repeat",
    "possible_repeats",
    "may_be",
    "steady_link_assumed",
    "unlocated_events",
    "confidence",
    "source_db",
)
EVENT_COLUMNS = (
    "event",
    "kind",
    "time",
    *_PLACE,
    "status",
    "delayed",
    "incident",
    "revision",
    "epoch",
    "heard_by",
    "as_published",
    *_BOUNDS,
    "z_unsure",
    "unconfirmed",
    "may_repeat",
    "may_be",
    "steady_link_assumed",
    "confidence",
    "source_db",
)
INCIDENT_COLUMNS = (
    "incident",
    "kind",
    "first_time",
    "last_time",
    *_PLACE,
    "events",
    "delayed",
    "verdict",
    "note",
    "marks",
    "as_published",
    *_BOUNDS,
    "z_unsure",
    "unconfirmed",
    "possible_repeats",
    "may_be",
    "steady_link_assumed",
    "unlocated_events",
    "confidence",
    "source_db",
)
ARRAY_COLUMNS = (
    "array",
    "state",
    "reason",
    "last_heard",
    *_PLACE,
    "clock_offset_s",
    "clock_drift_ppm",
    "state_since",
    "gateway",
    "battery_percent",
    "battery_v",
    "battery_days",
    "battery_low",
)
_TIMES = ("time", "last_heard", "state_since", "first_time", "last_time", *_BOUNDS)

_GEOD = pyproj.Geod(ellps="WGS84")
_RING_RAD = np.linspace(0, 2 * math.pi, 32, endpoint=False)
# The polygon is drawn round the ellipse and not inside it, so that it still holds 95%.
_RING_STRETCH = 1 / math.cos(math.pi / len(_RING_RAD))
_FORMULA_START = re.compile(r"\s*[=+\-@]|[\t\r\n]")
NOT_XML = re.compile("[\x00-\x08\x0b\x0c\x0e-\x1f\ufffe\uffff]")


@dataclass(frozen=True, slots=True)
class Format:
    """A file is `head(columns)`, then each `item(row)` with `between` them, then `tail`."""

    media_type: str
    head: Callable[[Sequence[str]], str]
    item: Callable[[Row], str]
    between: str = ""
    tail: str = ""


def flatten(record: msgspec.Struct, columns: Sequence[str]) -> Row:
    """Return a location, an incident or an array as a row of these columns."""
    values = msgspec.to_builtins(record)
    values, marks = values.get("ellipse", {}) | values, values.get("marks", ())
    values["note"] = next((mark["note"] for mark in reversed(marks) if mark["note"]), None)
    values["marks"] = " | ".join(map(_mark_text, marks, mark_words(marks))) or None
    return {column: values.get(column, False if column == "delayed" else None) for column in columns}


def mark_words(marks: Sequence[Mapping[str, Any]]) -> list[str]:
    """Return what each of an incident's marks did, such as "confirmed", "note" or "false taken back"."""
    words, last, verdicts = [], "seen", dict[float | None, str]()
    for mark in marks:
        word = "note" if mark.get("cursor") == "0" else mark["verdict"]
        if word != "note" and not mark.get("keeps_verdict"):
            last, verdicts[mark["time"]] = (
                verdicts.get(mark["ends"], "seen") if "ends" in mark else last,
                word,
            )
            word, last = f"{last} taken back" if word == "seen" != last else word, word
        words.append(word)
    return words


def _mark_text(mark: Mapping[str, Any], word: str) -> str:
    by, note = mark["by"] and f" by {mark['by']}", mark["note"] and f": {mark['note']}"
    return f"{word}{by} at {format_time(mark['time'])}{note}"


def _readable(row: Row) -> dict[str, Any]:
    return {**row, **{name: format_time(row[name]) for name in _TIMES if row.get(name) is not None}}


def _csv_cells(row: Row) -> dict[str, Any]:
    """A spreadsheet has no nested values, so the original place gets columns of its own."""
    cells = _readable(row)
    if "as_published" not in cells:
        return cells
    original = cells.pop("as_published", None) or {}
    original = original | original.get("ellipse", {})
    # Newer columns come last, so that a program which counts columns finds the older ones in their places.
    newer = {name: cells.pop(name) for name in _NEWER if name in cells}
    return cells | {f"as_published_{name}": original.get(name) for name in _PLACE} | newer


def _csv_line(values: Sequence[Any]) -> str:
    text = io.StringIO()
    csv.writer(text).writerow(map(_csv_cell, values))
    return text.getvalue()


def _csv_cell(value: Any) -> Any:
    """A leading apostrophe keeps a spreadsheet from running text as a formula."""
    return f"'{value}" if isinstance(value, str) and _FORMULA_START.match(value) else value


def _geojson_features(row: Row) -> str:
    """Return a point and its ellipse. They are two features, as most GIS tools cannot mix shapes in one."""
    shapes: dict[str, Any] = {"position": None}
    if row["lat"] is not None:
        shapes["position"] = {"type": "Point", "coordinates": [row["lon"], row["lat"]]}
        if row["semi_major_m"] is not None:
            shapes["ellipse"] = _polygon(_ring(row))
    properties = _readable(row)
    features = [
        {"type": "Feature", "geometry": geometry, "properties": {**properties, "shape": shape}}
        for shape, geometry in shapes.items()
    ]
    return msgspec.json.encode(features)[1:-1].decode()


def _polygon(ring: Floats) -> dict[str, Any]:
    """Return a ring's geometry. RFC 7946 wants one that crosses 180° cut in two there."""
    if np.abs(ring[:, 0]).max() <= 180:
        return {"type": "Polygon", "coordinates": [_closed(ring)]}
    edge_deg = math.copysign(180.0, ring[0, 0])
    beyond = (ring[:, 0] - edge_deg) * edge_deg > 0
    near, far = _cut(ring, ~beyond, edge_deg), _cut(ring, beyond, edge_deg) - (2 * edge_deg, 0)
    return {"type": "MultiPolygon", "coordinates": [[_closed(near)], [_closed(far)]]}


def _cut(ring: Floats, kept: Mask, edge_deg: float) -> Floats:
    """Return the kept corners of a convex ring, and the points at which its sides cross the edge."""
    corners = []
    for index, corner in enumerate(ring):
        if kept[index] != kept[index - 1]:
            side = corner - ring[index - 1]
            corners.append(corner + side * (edge_deg - corner[0]) / side[0])
        if kept[index]:
            corners.append(corner)
    return np.array(corners)


def _closed(ring: Floats) -> list[list[float]]:
    corners: list[list[float]] = ring.round(7).tolist()
    return [*corners, corners[0]]


def _ring(row: Row) -> Floats:
    """Return the ellipse's corners, anticlockwise. Across 180° its longitudes run on, unbroken."""
    along_m, left_m = row["semi_major_m"] * np.cos(_RING_RAD), row["semi_minor_m"] * np.sin(_RING_RAD)
    lon, lat, _ = _GEOD.fwd(
        np.full(len(_RING_RAD), row["lon"]),
        np.full(len(_RING_RAD), row["lat"]),
        row["azimuth_deg"] - np.degrees(np.arctan2(left_m, along_m)),
        _RING_STRETCH * np.hypot(along_m, left_m),
    )
    lon = row["lon"] + (lon - row["lon"] + 180) % 360 - 180
    return np.column_stack([lon, lat])


def _span_s(row: Row) -> tuple[float, float]:
    return (row["time"], row["time"]) if "time" in row else (row["first_time"], row["last_time"])


def _gpx_waypoint(row: Row) -> str:
    if row["lat"] is None:
        # An array's name is its user's text, and a comment may not hold two hyphens together.
        name = NOT_XML.sub("", row.get("event") or row.get("incident") or row["array"])
        return f"<!-- {re.sub('-(?=-)', '- ', name)} is left out: it has no latitude and longitude -->\n"
    return gpx_waypoint(row["lat"], row["lon"], _array_tags(row) if "array" in row else _sound_tags(row))


def gpx_waypoint(lat: float, lon: float, tags: Mapping[str, str]) -> str:
    """Return one waypoint, with these elements in it."""
    body = "".join(f"<{tag}>{escape(NOT_XML.sub('', text))}</{tag}>" for tag, text in tags.items())
    return f'<wpt lat="{lat:.7f}" lon="{lon:.7f}">{body}</wpt>\n'


def describe_plausibility(row: Row) -> str:
    """Return a sound's confidence and source level in words, which are empty if neither is known."""
    return _describe(row, {"confidence": "confidence {:.0%}", "source_db": "{} dB at 1 m"})


def describe_battery(row: Row) -> str:
    """Return an array's battery in words, which are empty if it is not known."""
    forms = {"battery_percent": "{:.0f}%", "battery_v": "{:.2f} V", "battery_days": "{:.0f} days left"}
    return _describe(row, {"battery_low": "low", **forms})


def _describe(row: Row, forms: Mapping[str, str]) -> str:
    return ", ".join(form.format(row[name]) for name, form in forms.items() if row.get(name) is not None)


def describe_move(row: Row) -> str:
    """Return the words for an array that has a place but no ellipse, or else none."""
    has_ellipse = "ellipse" in row or row.get("semi_major_m") is not None
    return "" if has_ellipse else "last known place: it may have been moved"


def _array_tags(row: Row) -> dict[str, str]:
    remarks = [
        describe_move(row) or f"95% within {math.ceil(row['semi_major_m'])} m",
        row["reason"],
        row["last_heard"] and f"last heard {format_time(row['last_heard'])}",
        row["gateway"] and f"gateway {row['gateway']}",
        (battery := describe_battery(row)) and f"battery {battery}",
    ]
    return {"name": row["array"], "desc": "; ".join(filter(None, remarks)), "type": row["state"]}


def _sound_tags(row: Row) -> dict[str, str]:
    name = row.get("event") or row["incident"]
    remarks = [
        f"95% within {math.ceil(row['semi_major_m'])} m",
        *(f"{each.fields[0]}: {each.brief}" for each in cautions_of(row)),
    ]
    remarks += [describe_plausibility(row), row.get("verdict") or "", row.get("note") or ""]
    remarks.append(describe_doubt(row.get("time_earliest"), row.get("time_latest"), *_span_s(row)))
    if row.get("marks"):
        remarks.append(f"marks: {row['marks']}")
    if original := row.get("as_published"):
        where = "at {lat}, {lon}".format(**original) if "lat" in original else "with no latitude"
        remarks.append(f"first published {where}")
    return {
        "time": format_time(row["time"] if "time" in row else row["last_time"]),
        "name": f"{row['kind']} {name}",
        "desc": "; ".join(filter(None, remarks)),
        "type": row["kind"],
    }


FORMATS = {
    "geojson": Format(
        "application/geo+json",
        head=lambda _: '{"type":"FeatureCollection","features":[\n',
        item=_geojson_features,
        between=",\n",
        tail="\n]}\n",
    ),
    "gpx": Format(
        "application/gpx+xml",
        head=lambda _: (
            '<?xml version="1.0" encoding="UTF-8"?>\n'
            '<gpx version="1.1" creator="soundfix" xmlns="http://www.topografix.com/GPX/1/1">\n'
        ),
        item=_gpx_waypoint,
        tail="</gpx>\n",
    ),
    # Without the byte-order mark, Excel reads UTF-8 as its local code page.
    "csv": Format(
        "text/csv",
        head=lambda columns: "\ufeff" + _csv_line(list(_csv_cells(dict.fromkeys(columns)))),
        item=lambda row: _csv_line(list(_csv_cells(row).values())),
    ),
}
