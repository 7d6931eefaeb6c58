"""Latitudes and longitudes as people write them: 2.15 S, S2°09.020', 2°09'1.2"S or -2.150345."""

import contextlib
import math
import re

from soundfix.model.errors import InputError
from soundfix.model.fix_error import SWAPPED

_NUMBER = r"\d+(?:\.\d+)?"
_ANGLE = re.compile(
    rf"""(?P<before>[NSEW])? \s* (?P<sign>[-+])? \s* (?P<degrees>{_NUMBER})
    (?: (?: \s*[°:]\s* | \s+ ) (?P<minutes>{_NUMBER})
        (?: (?: \s*[':]\s* | \s+ ) (?P<seconds>{_NUMBER}) \s* (?:"|'')? | \s*' )?
      | \s*°
    )? \s* (?P<after>[NSEW])?""",
    re.VERBOSE | re.ASCII,
)
# Keyboards and word processors have several characters for each mark.
_PLAIN_MARKS = str.maketrans(
    {
        ",": ".",
        "\N{MINUS SIGN}": "-",
        "\N{NO-BREAK SPACE}": " ",
        "\N{MASCULINE ORDINAL INDICATOR}": "°",
        "\N{RING ABOVE}": "°",
        "\N{PRIME}": "'",
        "\N{RIGHT SINGLE QUOTATION MARK}": "'",
        "\N{DOUBLE PRIME}": '"',
        "\N{RIGHT DOUBLE QUOTATION MARK}": '"',
    }
)
_HEMISPHERES = {"lat": "NS", "lon": "EW"}


def parse_place(lat_text: str, lon_text: str) -> tuple[float, float]:
    """Return a latitude and a longitude in decimal degrees."""
    lat, lon = _parse_angle("lat", lat_text), _parse_angle("lon", lon_text)
    if 90 < abs(lat) <= 180 and abs(lon) <= 90:
        raise InputError(f"`lat` is {lat:g}, beyond ±90: {SWAPPED}")
    if abs(lat) > 90 or abs(lon) > 180:
        raise InputError(f"{lat:g}, {lon:g} is not a latitude (±90) and longitude (±180) in decimal degrees")
    return lat, lon


def is_angle(text: str) -> bool:
    """Return whether a text is an angle with a fraction or with minutes, as a fix has and a count has not."""
    found = _match(text)
    return bool(found and ("." in found["degrees"] or found["minutes"]))


def _match(text: str) -> re.Match[str] | None:
    return _ANGLE.fullmatch(text.translate(_PLAIN_MARKS).strip().upper())


def _parse_angle(name: str, text: str) -> float:
    with contextlib.suppress(ValueError):
        if math.isfinite(degrees := float(text.translate(_PLAIN_MARKS))):
            return degrees
    quoted = f"`{name}` is {text[:40]!r}"
    if (found := _match(text)) is None:
        raise InputError(
            f"{quoted}, which is not a decimal number, nor degrees and minutes such as 2°09.02'S"
        )
    *whole, _ = parts = [part for part in found.group("degrees", "minutes", "seconds") if part]
    if any("." in part for part in whole) or any(float(part) >= 60 for part in parts[1:]):
        raise InputError(f"{quoted}: minutes and seconds are below 60, and only the last part has a fraction")
    letters = set(filter(None, found.group("before", "after")))
    if letters.difference(_HEMISPHERES[name]):
        raise InputError(f"{quoted}: {SWAPPED}")
    signs = {letter in "SW" for letter in letters} | ({found["sign"] == "-"} if found["sign"] else set())
    if len(signs) > 1:
        raise InputError(f"{quoted}, which names both hemispheres")
    degrees = sum(float(part) / 60**rank for rank, part in enumerate(parts))
    return -degrees if True in signs else degrees
