"""Refuses a file of fixes that says it is not in WGS 84.

Every fix of such a file has the same error, often of hundreds of metres, so no sound can show it. They are
not converted, because most conversions are themselves good only to some tens of metres.
"""

import contextlib
import functools
import itertools
import re
import unicodedata
import warnings
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence

import pyproj
from pyproj.aoi import AreaOfInterest
from pyproj.enums import PJType
from pyproj.transformer import TransformerGroup

from soundfix.model.errors import InputError

# Datums that follow a tectonic plate, such as ETRS89, NAD83 and GDA94, are this near. Phones are no better.
_NEAR_M = 4.0
_LABEL = r"datum|\b(?:crs|srs|srid|epsg)\b|coord\w* (?:ref\w* )?sys\w*|spatial ref\w*|reference sys\w*"
_CODE = re.compile(r"epsg\W*(\d{4,6})")
_WGS_84 = re.compile(r"((?<!to)wgs|world geodetic system)\W*((19)?84|$)|crs\W*84|\bitr[fs]|^gps$")
_OF_HEIGHTS = re.compile(
    r"\b(?:vert|vertical|height|alt|altitude|elev|elevation)\W*(?:datum|crs|srs|srid|epsg)\b[:= ]*[\w:]*"
)
_FORM_OF_ANGLES = re.compile(
    r"^(?:(?:geographic|lat|latitude|long?|longitude|decimal|degrees|dd|dms|utm|zone"
    r"|\d\d?(?: ?[a-z])?)\b\W*)+$"
)
# `Datum` is also a date in German, Dutch and Swedish. Nothing that has no letters is a datum's name.
_NO_DATUM = re.compile(
    r"\d[./-]\d|\d[^\W\d]+\d\d|\b\d\d?\W+[^\W\d]+\W+\d\d|[^\W\d]+\W+\d\d?\W+\d{2}"
    r"|^[\W\d]*$|^n/?a$|^none$|^unknown$"
)
_MONTH = r"(jan|feb|m[aä]+r|mrz|mrt|apr|ma[ijy]|mei|ju[nl]|aug|sep|o[ck]t|nov|de[cz])\w*"
_DATE = re.compile(rf"^{_MONTH}\W+(20)?\d\d$|^(20)?\d\d?\W+{_MONTH}(\W+\d\d?)?$")
# Shorter names, such as ID74 and RT90, are also the tags of trees and the models of devices.
_UNMISTAKABLE = re.compile(r"ed50|[a-z]{3}")
_YEAR = re.compile(r"(?<=[a-z])(?:19|20)(\d\d)(?!\d)")
_EARTH_CENTRED_AXIS_M = 6_378_137.0
_OF_ONE_GRID = re.compile(r"Intermediate|-IRF")  # These have that axis, and are shifted on purpose.
# Beside one of these words, a name is that of a datum and not of the town that it was named after.
_GEODETIC_WORDS = {"datum", "gcs", "geogcs", "geogcrs", "crs", "srs", "cs", "utm", "projection", "spheroid"}
_FILLERS = {"the", "is", "of", "de", "in", "on", "used", "name", "map", "old", "geodetic", "horizontal"}
# What follows one of these is a place, whatever datum has its name.
_PLACE = r"site|place|town|city|village|district|region|provinc\w+|state|country|area|location"
_ENDS_IN_PLACE = re.compile(rf"\b({_PLACE})( name)?\W*$")
_OF_PLACES = re.compile(rf"\b({_PLACE}|block|section|sector|beat|park|reserve|forest|camp|station|habitat)\b")
_MOST_WORDS = 4
_MOST_VALUES = 20  # A column with more different values than this is no list of datums.


def refuse_other_datums(
    titles: Sequence[str], columns: Mapping[str, set[str]], lat: float, lon: float
) -> None:
    """Take the file's titles and headings, the values of the columns that it passes over, and one fix."""
    statements, local = [(title, "") for title in titles], _LocalDatums(lat, lon)
    for heading, values in columns.items():
        if len(values) <= _MOST_VALUES:
            statements += [(value, heading) for value in sorted(values)]
    for text, heading in statements:
        is_of_all = text in titles or len(columns[heading] - {""}) <= 1
        if _names_another(_plain(text), _plain(heading), is_of_all, local):
            raise InputError(
                f"the file names a datum other than WGS 84 ({text.strip(' ,;')[:60]!r}), so its places may "
                "be hundreds of metres out: export it in WGS 84, or remove those words if they mean no datum"
            )


class _LocalDatums:
    """The names of the datums that PROJ lists for one place. Many have no year, and are also towns' names."""

    def __init__(self, lat: float, lon: float) -> None:
        self.lat, self.lon = lat, lon
        self._whole, self._yearless = defaultdict[str, set[str]](set), defaultdict[str, set[str]](set)
        kinds, here = [PJType.GEOGRAPHIC_2D_CRS, PJType.PROJECTED_CRS], AreaOfInterest(lon, lat, lon, lat)
        for each in pyproj.database.query_crs_info("EPSG", kinds, here):
            self._whole["".join(_words(each.name))].add(each.code)
            if each.type == PJType.GEOGRAPHIC_2D_CRS:
                datum = pyproj.CRS.from_epsg(each.code).datum
                for name in (each.name, datum.name if datum else ""):
                    words = _words(stem := re.sub(r"\d.*|\(.*", "", name).lower())
                    # With no year, WGS means WGS 84, and not the older datums of that name.
                    if not _WGS_84.search(stem):
                        self._yearless["".join(word for word in words if word != "datum")].add(each.code)

    def named_in(self, text: str, heading: str, is_of_all: bool) -> Iterator[str]:
        """Yield the codes of those that a title or a cell names. `is_of_all` says that no row differs."""
        if is_of_all and not _OF_PLACES.search(heading):
            phrases = re.split(r"[,;:=|/()\[\]\t]| - ", text)
            for before, phrase in [("", text), *itertools.pairwise(["", *phrases])]:
                if not _ENDS_IN_PLACE.search(before):
                    yield from self._whole.get("".join(_words(phrase)), ())
        words = _words(text)
        is_under_heading = not _GEODETIC_WORDS.isdisjoint(_words(heading))
        for start, stop in _runs(len(words)):
            beside = [*words[:start][-1:], *words[stop : stop + 1]]
            if (is_under_heading and not start) or not _GEODETIC_WORDS.isdisjoint(beside):
                yield from self._yearless.get("".join(words[start:stop]), ())


def _plain(text: str) -> str:
    """Return a text in small letters, with no accents and no underscores."""
    return re.sub("[\u0300-\u036f]", "", unicodedata.normalize("NFKD", text)).lower().replace("_", " ")


def _words(text: str) -> list[str]:
    return [word for word in re.findall(r"[a-z]+|\d+", _plain(text)) if word not in _FILLERS]


def _runs(num_words: int) -> Iterator[tuple[int, int]]:
    """Yield the start and the stop of each run of words that may be a name, the longest first."""
    return ((at, at + n) for n in range(_MOST_WORDS, 0, -1) for at in range(num_words - n + 1))


def _names_another(text: str, heading: str, is_of_all: bool, local: _LocalDatums) -> bool:
    lat, lon = local.lat, local.lon
    if _OF_HEIGHTS.search(heading):
        return False
    text = _OF_HEIGHTS.sub("", text)
    label = re.search(rf"(?:{_LABEL})\s*[:=,;\t]+([^,;\t]*)", text)
    stated = label[1] if label else text if re.search(_LABEL, heading) else ""
    stated = stated.strip(" \"'")
    if re.fullmatch(r"\d{4,5}", stated) and "datum" not in (label[0] if label else heading):
        text = f"epsg {stated}"
    if code := _CODE.search(text):
        return not _is_near_wgs_84(code[1], lat, lon)
    if _WGS_84.search(text) or _WGS_84.search(stated):
        return False
    words = re.findall(r"[a-z]+|\d+", text)
    runs = (words[start:stop] for start, stop in _runs(len(words)))
    # Many datums are named after a town, so such a name counts only where a datum is being stated.
    names = ("".join(run) for run in runs if stated or (run[0].isalpha() and run[-1].isdigit()))
    for name in names:
        known = _codes_by_name().get(name)
        if known is None and (stated or _YEAR.search(name)):
            known = _codes_by_stem().get(_stem(name))
        if known and (stated or _UNMISTAKABLE.match(name) or _is_used_at(known, lat, lon)):
            return not _is_near_wgs_84(known, lat, lon)
    if codes := set(local.named_in(text, heading, is_of_all)):
        return not all(_is_near_wgs_84(code, lat, lon) for code in codes)
    return not any(each.search(stated) for each in (_NO_DATUM, _DATE, _FORM_OF_ANGLES))


@functools.cache
def _codes_by_name() -> dict[str, str]:
    """ArcGIS writes names of its own, such as `GCS_North_American_1983`."""
    found = pyproj.database.query_crs_info("EPSG", [PJType.GEOGRAPHIC_2D_CRS])
    codes = {_letters(each.name): each.code for each in found}
    for each in found:
        crs = pyproj.CRS.from_epsg(each.code)
        for name in (crs.datum.name if crs.datum else "", (crs.to_wkt("WKT1_ESRI") or '""').split('"')[1]):
            codes.setdefault(_letters(name.removeprefix("GCS_").removesuffix(" ensemble")), each.code)
    for each in pyproj.database.query_crs_info("EPSG", [PJType.PROJECTED_CRS]):
        if " / " in each.name:  # Some datums' usual abbreviations, such as CGCS2000, appear only there.
            codes.setdefault(_letters(each.name.partition(" / ")[0]), each.code)
    return codes


@functools.cache
def _codes_by_stem() -> dict[str, str]:
    return {_stem(name): code for name, code in reversed(_codes_by_name().items())}


def _stem(name: str) -> str:
    """Return what the spellings of one datum share, such as `nad83` for NAD 1983 and `rgf93` for RGF93 v1."""
    name = _YEAR.sub(r"\1", re.sub(r"2k$", "2000", name))
    return re.sub(r"(?<=\d)v\d[a-z]?$", "", re.sub(r"^(euref|etrs|etrf)(89)?$", "etrs89", name))


def _letters(name: str) -> str:
    return re.sub(r"[^a-z\d]", "", name.lower())


def _is_used_at(code: str, lat: float, lon: float) -> bool:
    if (area := pyproj.CRS.from_epsg(code).area_of_use) is None:
        return True
    return area.south <= lat <= area.north and (lon - area.west) % 360 <= (area.east - area.west) % 360


def _is_near_wgs_84(code: str, lat: float, lon: float) -> bool:
    # PROJ warns if a better conversion would need a grid, which makes no difference here.
    with contextlib.suppress(pyproj.exceptions.ProjError), warnings.catch_warnings(action="ignore"):
        datum = pyproj.CRS.from_epsg(code).geodetic_crs
        for way in TransformerGroup(datum, "EPSG:4326", always_xy=True, allow_ballpark=False).transformers[
            :1
        ]:
            shift_m = pyproj.Geod(ellps="WGS84").inv(lon, lat, *way.transform(lon, lat))[2]
            return bool(shift_m <= _NEAR_M and way.accuracy <= _NEAR_M)
        # EPSG lists no conversion for many datums that satellites have fixed, such as CGCS2000 and IGS14.
        if datum and datum.ellipsoid and not _OF_ONE_GRID.search(datum.name):
            return bool(datum.ellipsoid.semi_major_metre == _EARTH_CENTRED_AXIS_M)
    return False
