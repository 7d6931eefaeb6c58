"""Files of satellite fixes: CSV as people and spreadsheets save it, or GPX as phones do.

A file is taken whole or refused whole, with the place of the fault and its cause.
"""

import contextlib
import csv
import io
import itertools
import json
import math
import re
import unicodedata
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import TYPE_CHECKING, NamedTuple, TypeVar

import numpy as np

from soundfix.formats.degrees import is_angle, parse_place
from soundfix.formats.times import format_time, parse_time
from soundfix.formats.waypoints import read_waypoints
from soundfix.formats.xml_text import decode_xml, is_xml
from soundfix.model.arrays import Floats
from soundfix.model.errors import InputError
from soundfix.model.fix_error import USUAL_ACCURACY_M

if TYPE_CHECKING:
    from _csv import Reader

MAX_FIXES = 600_000
"""In one file, and in one site. The largest site has 260,000 arrays, each of which may be tied twice."""
MAX_FILE_BYTES = 64 << 20

_SYNONYMS = {
    "latitude": "lat",
    "longitude": "lon",
    "lng": "lon",
    "long": "lon",
    "accuracy": "accuracy_m",
    "acc": "accuracy_m",
    "acc_m": "accuracy_m",
    "horizontal_accuracy": "accuracy_m",
    "horizontal_accuracy_m": "accuracy_m",
    "altitude_m": "alt_m",
    "x_m": "x",
    "y_m": "y",
    "z_m": "z",
}
# A heading that matches stands for a column that the file does not otherwise have.
_STAND_INS = {
    "lat_ref": r"n_?s|north_south|lat(itude)?_?(ref|dir|hem|n_?s).*",
    "lon_ref": r"e_?w|w_e|east_west|(lng|lon|long|longitude)_?(ref|dir|hem|e_?w|w_e).*",
    "time": r"(utc_|gps_)?(date_?)?time_?(stamp)?(_utc|_gmt)?|utc",
    "time_accuracy_s": r"time_accuracy",
}
# These words put a place on the negative side, and those on the positive.
_HEMISPHERES = {
    "lat": ({"S", "SOUTH", "SUD", "SUL", "SUR"}, {"N", "NORTH", "NORD", "NORTE"}),
    "lon": ({"W", "WEST", "O", "OESTE", "OUEST"}, {"E", "EAST", "EST", "ESTE"}),
}
# These may hold anything, such as a serial number, so they count only where they name a hemisphere.
_MAY_BE_HEMISPHERES = {"lat": ("after lat", "s_n"), "lon": ("after lon",)}
_DELIMITERS = ",;\t|"
_MAX_TITLE_LINES = 20
_SAMPLED_ROWS = 1000
_MAX_ACCURACY_M = 10_000.0
_ALTITUDES_M = (-1000.0, 9000.0)
_METRES_PER_DEGREE = 111_000.0
# Digits that were cut off move every fix the same way, by half of the last that is left, and no stated
# accuracy covers an error that all share. Whole seconds of arc pass, and three decimals of a degree do not.
_COARSEST_DIGIT_M = 32.0
_FEWEST_CUT_ROWS = 5  # Fewer fixes may end in zeros that were not written, and give wide ellipses anyway.
_FEWEST_CUT_AMONG_FINE = 10
# What a last digit can be worth, in decimal degrees and in minutes, from the coarsest down.
_DIGITS_DEG = (1.0, 0.1, 1 / 60, 0.01, 0.1 / 60, 0.001)
_REPRINTING_M = 1.6  # A 32-bit float, or printing in tenths of a second, moves an angle by up to this.
_MOST_FIX_AGE_S = 2 * 365 * 86_400.0
_OTHER_EPOCHS = (
    (315_964_800.0, "if its times are GPS seconds, add 315964782 to make them Unix seconds"),
    (1024 * 7 * 86_400.0, "its receiver's count of weeks has rolled over, so add 7,168 days to its times"),
)

_Row = TypeVar("_Row")


class Columns(NamedTuple):
    """What one kind of file holds."""

    noun: str
    """One of its rows, in messages."""
    required: Sequence[str]
    optional: Sequence[str]


class _Header(NamedTuple):
    end: int
    """The number of its last line."""
    delimiter: str
    headings: list[str]
    columns: list[str]


class Fix(NamedTuple):
    """What every kind of row has. `accuracy_m` is the 68% radius."""

    lat: float
    lon: float
    accuracy_m: float
    time: float | None
    alt_m: float | None


def read_fixes(data: bytes, kind: Columns, make: Callable[[Fix, dict[str, str]], _Row]) -> dict[str, _Row]:
    """Return what `make` gives for each row and its cells, by the row's place, such as "line 3"."""
    text = decode_text(data, kind)
    is_gpx = is_xml(data)
    rows, all_cells, fixes = dict[str, _Row](), [], []
    for place, cells in read_waypoints(text) if is_gpx else csv_rows(text, kind):
        try:
            if len(rows) == MAX_FIXES:
                raise InputError(f"more than {MAX_FIXES} {kind.noun}s")
            if empty := [name for name in kind.required if not cells.get(name)]:
                raise InputError(f"`{'name' if is_gpx and empty[0] == 'array' else empty[0]}` is empty")
            fixes.append(_fix(cells))
            rows[place] = make(fixes[-1], cells)
        except InputError as error:
            raise InputError(f"{place}: {error}") from None
        all_cells.append(cells)
    _check_hemispheres(all_cells, kind)
    _check_digits(fixes)
    if fixes and not is_gpx:
        _check_datum(text, kind, all_cells, fixes[0])
    return rows


def ignored_columns(data: bytes, kind: Columns) -> list[str]:
    """Return the headings of the columns that `read_fixes` passes over, in a file that it takes."""
    if is_xml(data):
        return []
    text, known = decode_text(data, kind), {*kind.required, *kind.optional, "lat_ref", "lon_ref"}
    header = _find_header(_first_lines(text), kind)
    rows = [cells for _, cells in itertools.islice(csv_rows(text, kind), _SAMPLED_ROWS)]
    for name, columns in _MAY_BE_HEMISPHERES.items():
        known.update(
            each for each in columns if any(_letter(name, {each: row.get(each, "")}) for row in rows)
        )
    return [
        heading or f"column {number}"
        for number, (heading, name) in enumerate(zip(header.headings, header.columns, strict=True), 1)
        if name not in known and (heading or any(row.get(name) for row in rows))
    ]


def refuse_other_epochs(times_s: Iterable[float | None], now_s: float) -> None:
    """Refuse fixes that are dated by a receiver's own count of time, given when the site was running."""
    for time_s in filter(None, times_s):
        for behind_s, cause in _OTHER_EPOCHS:
            if abs(now_s - behind_s - time_s) < _MOST_FIX_AGE_S:
                raise InputError(f"a fix is dated {format_time(time_s)}: {cause}")


def decode_text(data: bytes, kind: Columns) -> str:
    """Return a file's text, by its byte-order mark or else as UTF-8."""
    if is_xml(data):
        return decode_xml(data)
    try:
        return data.decode(json.detect_encoding(data))
    except UnicodeDecodeError as error:
        raise InputError(
            f"the {kind.noun}s are not UTF-8 text (byte {error.start}): save them as CSV UTF-8"
        ) from None


def optional_number(cells: dict[str, str], name: str, unit: str, limits: tuple[float, float]) -> float | None:
    """Return a cell's number, which its unit may follow, or None if the cell is empty."""
    if not cells.get(name):
        return None
    if not limits[0] <= (number := _number(name, cells[name].removesuffix(unit))) <= limits[1]:
        raise InputError(f"`{name}` is {number:g}, but must be between {limits[0]:g} and {limits[1]:g}")
    return number


def csv_rows(text: str, kind: Columns) -> Iterator[tuple[str, dict[str, str]]]:
    """Yield each row that is not blank, with its line and its cells by column."""
    lines = io.StringIO(text, newline="").readlines()
    header_end, delimiter, headings, columns = _find_header(lines, kind)
    in_utc = [
        place
        for place, name in enumerate(columns)
        if name == "time" and re.fullmatch(r"(?i)\D*(utc|gmt)[^\d+-]*", headings[place])
    ]
    reader, line = _reader(lines[header_end:], delimiter), header_end + 1
    try:
        for row in reader:
            cells, end = [cell.strip() for cell in row], header_end + reader.line_num
            # Two ditto marks are valid CSV: one cell, which holds the rows between them.
            if any(_has_digits(held.split(delimiter), columns) for held in lines[line:end]):
                raise csv.Error("a quoted cell holds the next row")
            if any(cells[len(columns) :]):
                raise InputError(
                    f"line {line}: more cells than the header has. With decimal commas, separate cells by ;"
                )
            for place in in_utc:
                cells[place : place + 1] = [
                    re.sub(r"([T ]\d+:[\d:.,]+)$", r"\1Z", each) for each in cells[place : place + 1]
                ]
            if any(cells):
                yield f"line {line}", dict(zip(columns, cells, strict=False))
            line = end + 1
    except csv.Error as error:
        raise InputError(f'line {line}: {error}. Does this line have a stray " in it?') from None


def _first_lines(text: str) -> list[str]:
    return list(itertools.islice(io.StringIO(text, newline=""), 2 * _MAX_TITLE_LINES))


def _reader(lines: list[str], delimiter: str) -> "Reader":
    return csv.reader(lines, delimiter=delimiter, skipinitialspace=True, strict=True)


def _find_header(lines: list[str], kind: Columns) -> _Header:
    """Titles may be above it."""
    missing = list(kind.required)
    for above, delimiter in itertools.product(range(min(len(lines), _MAX_TITLE_LINES)), _DELIMITERS):
        reader = _reader(lines[above : above + _MAX_TITLE_LINES], delimiter)
        with contextlib.suppress(csv.Error):
            columns = _columns(headings := [cell.strip() for cell in next(reader)])
            missing = min(missing, [name for name in kind.required if name not in columns], key=len)
        if not missing:
            _check_header(columns, kind, above + 1)
            if rows := [
                n for n, line in enumerate(lines[:above], 1) if _is_row(line.split(delimiter), columns)
            ]:
                raise InputError(f"line {rows[0]}: a {kind.noun} is above the header, which must come first")
            return _Header(above + reader.line_num, delimiter, headings, columns)
    raise InputError(
        f"the header must have {','.join(kind.required)}, but {', '.join(missing)} cannot be found"
    )


def _check_header(columns: list[str], kind: Columns, line: int) -> None:
    known = (*kind.required, *kind.optional)
    if twice := [name for name in known if columns.count(name) > 1]:
        raise InputError(f"line {line}: the header has `{twice[0]}` twice")
    # A column that was passed over would leave every fix with the usual accuracy.
    alike = [name for name in columns if name not in known and re.search("ac+ura|precision", name)]
    if alike and "accuracy_m" not in columns:
        raise InputError(
            f"line {line}: if `{alike[0]}` is the fix's accuracy, give it in metres as `accuracy_m`"
        )


def _has_digits(row: list[str], columns: list[str]) -> bool:
    cells = dict(zip(columns, row, strict=False))
    return all(re.search(r"\d", cells.get(name, "")) for name in ("lat", "lon"))


def _is_row(row: list[str], columns: list[str]) -> bool:
    """Unlike a title, which may have a date or a number in it, a row has two bare angles."""
    cells = dict(zip(columns, row, strict=False))
    return all(is_angle(cells.get(name, "").replace('"', "")) for name in ("lat", "lon"))


def _columns(headings: list[str]) -> list[str]:
    """Hemisphere letters often follow their angle under no heading of their own."""
    columns = [_column(heading) for heading in headings]
    for name, pattern in _STAND_INS.items():
        if name not in columns and (alike := [each for each in columns if re.fullmatch(pattern, each)]):
            columns[columns.index(alike[0])] = name
    for place, heading in enumerate(headings):
        if not heading and place and columns[place - 1] in _HEMISPHERES:
            columns[place] = f"after {columns[place - 1]}"
    return [name or f"column {number}" for number, name in enumerate(columns, 1)]


def _check_hemispheres(rows: list[dict[str, str]], kind: Columns) -> None:
    """Refuse a column that may give the hemisphere, where to pass it over would drop the angles' signs."""
    for name, (negative, positive) in _HEMISPHERES.items():
        if (
            rows
            and f"{name}_ref" not in rows[0]
            and not any(re.search("[-+\N{MINUS SIGN}NSEW]", row[name].upper()) for row in rows)
        ):
            for column in sorted(
                rows[0].keys() - {*kind.required, *kind.optional, *_MAY_BE_HEMISPHERES[name]}
            ):
                words = {_word(row.get(column, "")) for row in rows} - positive - {""}
                if words and words <= negative:
                    raise InputError(
                        f"if `{column}` is the hemisphere of `{name}`, head it `{name}_ref`. "
                        "If it is not, remove it"
                    )


def _check_digits(fixes: list[Fix]) -> None:
    """Refuse angles that were cut short. Only their values tell, since programs pad them and convert them."""
    if len(fixes) < _FEWEST_CUT_ROWS:
        return
    for name, scale in (("lat", 1.0), ("lon", math.cos(math.radians(fixes[0].lat)))):
        degrees = np.array([getattr(fix, name) for fix in fixes])
        for digit_deg in _DIGITS_DEG:
            step_m = digit_deg * _METRES_PER_DEGREE * scale
            if step_m > _COARSEST_DIGIT_M and _are_whole(degrees / digit_deg, _REPRINTING_M / step_m):
                raise InputError(
                    f"`{name}` has too few decimals, since its last digit is {step_m:,.0f} m: "
                    "export the file again with five or more, from the original fixes. Padding does not help"
                )


def _are_whole(numbers: Floats, tolerance: float) -> bool:
    """Return whether more of them are whole than chance explains. A few finer rows do not mend the rest."""
    is_whole = np.abs(numbers - numbers.round()) <= tolerance
    num_distinct = len(np.unique(numbers[is_whole].round()))
    if is_whole.all():
        return num_distinct > 1
    return num_distinct >= _FEWEST_CUT_ROWS and is_whole.sum() >= max(
        _FEWEST_CUT_AMONG_FINE, 3 * (~is_whole).sum()
    )


def _check_datum(text: str, kind: Columns, rows: list[dict[str, str]], fix: Fix) -> None:
    from soundfix.formats.datums import refuse_other_datums  # An array reads CSV, and does not install PROJ.

    header = _find_header(lines := _first_lines(text), kind)
    others = {
        heading: {row.get(name, "") for row in rows}
        for heading, name in zip(header.headings, header.columns, strict=True)
        if name not in (*kind.required, *kind.optional)
    }
    titles = [line.strip() for line in lines[: header.end - 1]]
    refuse_other_datums(titles + header.headings, others, fix.lat, fix.lon)


def _column(heading: str) -> str:
    unaccented = re.sub("[\u0300-\u036f]", "", unicodedata.normalize("NFKD", heading))
    name = "_".join(re.findall(r"[a-z]+", unaccented.lower()))
    return _SYNONYMS.get(name, name)


def _fix(cells: dict[str, str]) -> Fix:
    grouping = "." if "," in cells["lat"] else ","
    for name in ("accuracy_m", "alt_m"):
        if grouping in (cell := cells.get(name, "")) and re.fullmatch(r"\D*[1-9]\d?[.,]\d{3}\D*", cell):
            raise InputError(f"`{name}` is {cell!r}: write it without a mark between the thousands")
    lat, lon = parse_place(*(cells[name] + _letter(name, cells) for name in _HEMISPHERES))
    stated = cells.get("accuracy_m", "").removeprefix("±").removesuffix("m")
    accuracy_m = _number("accuracy_m", stated) if stated else USUAL_ACCURACY_M
    if not 0 < accuracy_m <= _MAX_ACCURACY_M:
        raise InputError(
            f"`accuracy_m` is {accuracy_m:g}, but must be above 0 and at most {_MAX_ACCURACY_M:g}"
        )
    time_s = parse_time(cells["time"].replace(",", ".")) if cells.get("time") else None
    if cells.get("time", "").startswith(("+", "-")):
        raise InputError(f"`time` is {cells['time']!r}, which looks like an offset from UTC, and not a time")
    return Fix(lat, lon, accuracy_m, time_s, optional_number(cells, "alt_m", "m", _ALTITUDES_M))


def _word(cell: str) -> str:
    return cell.strip(" .°º()").upper()


def _letter(name: str, cells: dict[str, str]) -> str:
    stated = cells.get(f"{name}_ref", "")
    negative, positive = _HEMISPHERES[name]
    for word in map(_word, (stated, *(cells.get(column, "") for column in _MAY_BE_HEMISPHERES[name]))):
        if word in negative | positive:
            return (
                word if word == "O" else word[0].replace("O", "W")
            )  # A lone O is east in German, and is refused.
    if stated:
        raise InputError(f"`{name}_ref` is {stated[:40]!r}, which is no hemisphere of `{name}`")
    return ""


def _number(name: str, text: str) -> float:
    try:
        number = float(text.replace(",", ".").replace("\N{MINUS SIGN}", "-"))
    except ValueError:
        number = math.nan
    if not math.isfinite(number):
        raise InputError(f"`{name}` is {text[:40]!r}, which is not a decimal number")
    return number
