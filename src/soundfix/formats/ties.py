"""The tie CSV, as people and spreadsheets save it.

A file is taken whole or refused whole, with the line and the cause. A tie that is merely far from the
others is taken: the calibration sets it aside and names it.
"""

import contextlib
import csv
import io
import itertools
import json
import math
import re
import statistics
from collections.abc import Iterator
from typing import TYPE_CHECKING

from soundfix.formats.times import parse_time
from soundfix.model.errors import InputError
from soundfix.model.tie import Tie

if TYPE_CHECKING:
    from _csv import Reader

MAX_TIES = 5000
_REQUIRED = ("array", "lat", "lon", "accuracy_m")
_HEADER = ",".join(_REQUIRED)
_OPTIONAL = ("time", "alt_m", "heading_deg")
_SYNONYMS = {
    "latitude": "lat",
    "longitude": "lon",
    "lng": "lon",
    "long": "lon",
    "accuracy": "accuracy_m",
    "altitude_m": "alt_m",
}
_DELIMITERS = ",;\t|"
_MAX_TITLE_LINES = 20
_MAX_ACCURACY_M = 10_000.0
_ALTITUDES_M = (-1000.0, 9000.0)
_MAX_NAME_CHARS = 64
_DEGREES = re.compile(r'[\s"]*[-+\N{MINUS SIGN}]?\d+[.,]\d+[°\s"]*')
# Wider than any site, so two fixes farther apart than this cannot both be right.
_SITE_SPAN_DEG = 1.0


def parse_ties(data: bytes) -> list[Tie]:
    """Return the ties of a CSV file. A header with no rows gives none."""
    try:
        text = data.decode(json.detect_encoding(data))  # by its byte-order mark; UTF-8 without one
    except UnicodeDecodeError as error:
        raise InputError(
            f"the ties are not UTF-8 text (byte {error.start}): save them as CSV UTF-8"
        ) from None
    if text.lstrip().startswith("<"):
        raise InputError(f"the ties must be CSV, not GPX or other XML: save them with the columns {_HEADER}")
    ties: dict[int, Tie] = {}
    for line, cells in _rows(io.StringIO(text, newline="").readlines()):
        if len(ties) == MAX_TIES:
            raise InputError(f"line {line}: more than {MAX_TIES} ties")
        try:
            ties[line] = _tie(cells)
        except InputError as error:
            raise InputError(f"line {line}: {error}") from None
    _refuse_swapped(ties)
    return list(ties.values())


def _rows(lines: list[str]) -> Iterator[tuple[int, dict[str, str]]]:
    """Yield each row that is not blank, with its line number and its cells by column."""
    header_end, delimiter, columns = _find_header(lines)
    reader, line = _reader(lines[header_end:], delimiter), header_end + 1
    try:
        for row in reader:
            cells, end = [cell.strip() for cell in row], header_end + reader.line_num
            # Two ditto marks are valid CSV: one cell, which holds the rows between them.
            if any(_is_tie(held.split(delimiter), columns) for held in lines[line:end]):
                raise csv.Error("a quoted cell holds the next row")
            if any(cells[len(columns) :]):
                raise InputError(
                    f"line {line}: more cells than the header has. With decimal commas, separate cells by ;"
                )
            if any(cells):
                yield line, dict(zip(columns, cells, strict=False))
            line = end + 1
    except csv.Error as error:
        raise InputError(f'line {line}: {error}. Does this line have a stray " in it?') from None


def _reader(lines: list[str], delimiter: str) -> "Reader":
    return csv.reader(lines, delimiter=delimiter, skipinitialspace=True, strict=True)


def _find_header(lines: list[str]) -> tuple[int, str, list[str]]:
    """Return the number of the header's last line, its delimiter and its columns. Titles may be above it."""
    missing = list(_REQUIRED)
    for above, delimiter in itertools.product(range(min(len(lines), _MAX_TITLE_LINES)), _DELIMITERS):
        reader = _reader(lines[above : above + _MAX_TITLE_LINES], delimiter)
        with contextlib.suppress(csv.Error):
            columns = [_column(cell) for cell in next(reader)]
            missing = min(missing, [name for name in _REQUIRED if name not in columns], key=len)
        if not missing:
            if twice := [name for name in (*_REQUIRED, *_OPTIONAL) if columns.count(name) > 1]:
                raise InputError(f"line {above + 1}: the header has `{twice[0]}` twice")
            if rows := [
                n for n, line in enumerate(lines[:above], 1) if _is_row(line.split(delimiter), columns)
            ]:
                raise InputError(f"line {rows[0]}: a tie is above the header, which must come first")
            return above + reader.line_num, delimiter, columns
    raise InputError(f"the header must be {_HEADER}, but {', '.join(missing)} cannot be found")


def _is_tie(row: list[str], columns: list[str]) -> bool:
    cells = {name: cell.strip().strip('"') for name, cell in zip(columns, row, strict=False)}
    return all(re.search(r"\d", cells.get(name, "")) for name in ("lat", "lon"))


def _is_row(row: list[str], columns: list[str]) -> bool:
    """Unlike a title, which may have a date or a number in it, a row has two bare numbers."""
    cells = dict(zip(columns, row, strict=False))
    return all(_DEGREES.fullmatch(cells.get(name, "")) for name in ("lat", "lon"))


def _column(heading: str) -> str:
    name = "_".join(re.findall(r"[a-z]+", heading.lower()))
    return _SYNONYMS.get(name, name)


def _tie(cells: dict[str, str]) -> Tie:
    if empty := [name for name in _REQUIRED if not cells.get(name)]:
        raise InputError(f"`{empty[0]}` is empty")
    if len(cells["array"]) > _MAX_NAME_CHARS:
        raise InputError(f"`array` is longer than {_MAX_NAME_CHARS} characters")
    grouping = "." if "," in cells["lat"] else ","
    for name in ("accuracy_m", "alt_m"):
        if re.fullmatch(rf"\D*[1-9]\d?[{grouping}]\d{{3}}\D*", cells.get(name, "")):
            raise InputError(f"`{name}` is {cells[name]!r}: write it without a mark between the thousands")
    lat, lon = (_number(name, cells[name].removesuffix("°")) for name in ("lat", "lon"))
    accuracy_m = _number("accuracy_m", cells["accuracy_m"].removeprefix("±").removesuffix("m"))
    if abs(lat) > 90 and abs(lat) <= 180 and abs(lon) <= 90:
        raise InputError(f"`lat` is {lat:g}, beyond ±90: latitude and longitude look swapped")
    if abs(lat) > 90 or abs(lon) > 180:
        raise InputError(f"{lat:g}, {lon:g} is not a latitude (±90) and longitude (±180) in decimal degrees")
    if not 0 < accuracy_m <= _MAX_ACCURACY_M:
        raise InputError(
            f"`accuracy_m` is {accuracy_m:g}, but must be above 0 and at most {_MAX_ACCURACY_M:g}"
        )
    time_s = parse_time(cells["time"].replace(",", ".")) if cells.get("time") else None
    alt_m = _optional(cells, "alt_m", "m", _ALTITUDES_M)
    return Tie(
        cells["array"], lat, lon, accuracy_m, time_s, alt_m, _optional(cells, "heading_deg", "°", (-360, 360))
    )


def _optional(cells: dict[str, str], name: str, unit: str, limits: tuple[float, float]) -> float | None:
    if not cells.get(name):
        return None
    if not limits[0] <= (number := _number(name, cells[name].removesuffix(unit))) <= limits[1]:
        raise InputError(f"`{name}` is {number:g}, but must be between {limits[0]:g} and {limits[1]:g}")
    return number


def _number(name: str, text: str) -> float:
    try:
        number = float(text.replace(",", ".").replace("\N{MINUS SIGN}", "-"))
    except ValueError:
        number = math.nan
    if not math.isfinite(number):
        raise InputError(f"`{name}` is {text[:40]!r}, which is not a decimal number")
    return number


def _refuse_swapped(ties: dict[int, Tie]) -> None:
    """Refuse rows that lie among the others only when their latitude and longitude change places."""
    if not ties:
        return
    median_lat = statistics.median_low(tie.lat for tie in ties.values())
    usual = next(tie for tie in ties.values() if tie.lat == median_lat)
    near = [line for line, tie in ties.items() if _near(usual, tie.lat, tie.lon)]
    swapped = [line for line, tie in ties.items() if line not in near and _near(usual, tie.lon, tie.lat)]
    if not swapped:
        return
    fewer, more = sorted((near, swapped), key=len)
    odd, other = (f"{ties[lines[0]].array} on line {lines[0]}" for lines in (fewer, more))
    if len(fewer) == len(more):
        raise InputError(f"either {odd} or {other} has its latitude and longitude swapped: check both")
    raise InputError(f"line {fewer[0]}: latitude and longitude look swapped, compared with {other}")


def _near(tie: Tie, lat: float, lon: float) -> bool:
    return math.hypot(tie.lat - lat, tie.lon - lon) < _SITE_SPAN_DEG
