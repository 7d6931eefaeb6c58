"""Query parameters, checked where they enter."""

import math
from collections.abc import Callable

from aiohttp import web

from soundfix.connectors.sections import box_of
from soundfix.formats.times import day_start_s, parse_end, parse_time
from soundfix.model.errors import InputError
from soundfix.model.kinds import kind_key
from soundfix.store.queries.areas import Area
from soundfix.store.queries.types import MAX_PAGE, Box, Query
from soundfix.web.filters import FeedFilter
from soundfix.web.sections import LOCALE, own_sections, wanted_sections

FILTER = {
    "kind": "Only these kinds, separated by commas or repeated.",
    "bbox": "West,south,east,north: in degrees, or in metres together with `frame`.",
    "frame": "The frame whose metres `bbox` is in.",
    "section": "Only sounds that may be in this section. Repeat it for more. Pages may then be short.",
}
AREA = {name: FILTER[name] for name in ("bbox", "frame")}
SPAN = {
    "since": "From this time, inclusive: Unix seconds, ISO 8601 with a zone, or a date in the site's zone.",
    "until": "Up to this time, exclusive.",
}
SEARCH = {**SPAN, **FILTER, "except_kind": "Leave out these kinds, separated by commas."}
PAGING = {
    "order": "`oldest` (the default) or `newest` first.",
    "limit": f"Items on a page: 1 to {MAX_PAGE}; 100 by default.",
    "page": "The `next` of the page before.",
}
_MAX_KINDS = 32


def span_of(request: web.Request) -> tuple[float | None, float | None]:
    """Return `since` and `until` in Unix seconds, where they were given."""
    since_s, until_s = _time_of(request, "since", parse_time), _time_of(request, "until", parse_end)
    if since_s is not None and until_s is not None and since_s > until_s:
        raise InputError("`since` is later than `until`")
    return since_s, until_s


def _time_of(request: web.Request, name: str, parse: Callable[[str], float]) -> float | None:
    text = request.query.get(name)
    try:
        if text and (start_s := day_start_s(text, request.app[LOCALE].zone)) is not None:
            return start_s
        # An offset's + that was not escaped arrives as a space.
        return parse(text.replace(" ", "+") if "T" in text else text) if text else None
    except InputError as error:
        raise InputError(f"`{name}`: {error}") from None


def count_of(request: web.Request, name: str) -> int | None:
    """Return a whole number, if it was given."""
    text = request.query.get(name)
    if text is not None and not (text.isascii() and text.isdigit() and len(text) <= 18):
        raise InputError(f"`{name}` must be a whole number")
    return None if text is None else int(text)


def choice_of(request: web.Request, name: str, choices: tuple[str, ...]) -> str:
    """Return one of the choices, by default the first."""
    text = request.query.get(name, choices[0])
    if text not in choices:
        raise InputError(f"`{name}` must be one of {', '.join(choices)}")
    return text


def choices_of(request: web.Request, name: str, choices: tuple[str, ...]) -> frozenset[str]:
    """Return the choices that are given, with commas between or repeated. By default it is all of them."""
    given = frozenset(word.strip() for text in request.query.getall(name, ()) for word in text.split(","))
    if unknown := given - {*choices, ""}:
        raise InputError(f"`{name}` takes {', '.join(choices)}, and not {min(unknown)!r}")
    return given - {""} or frozenset(choices)


def feed_filter(request: web.Request) -> FeedFilter:
    """Return the filter given by `kind`, `bbox`, `frame` and `section`, and by the token's sections."""
    kinds, (box, frame) = _kinds_of(request, "kind"), area_of(request) or (None, None)
    if frame and own_sections(request):
        # Ever smaller boxes would find a position on an untied map, which may be in another section.
        raise web.HTTPForbidden(text="a token that is limited to sections must give `bbox` in degrees")
    return FeedFilter(kinds, box, frame, wanted_sections(request))


def area_of(request: web.Request) -> Area | None:
    """Return the ground that is given by `bbox` and `frame`, if any."""
    bbox, frame = request.query.get("bbox"), request.query.get("frame") or None
    if frame and not bbox:
        raise InputError("`frame` only says whose metres `bbox` is in: give `bbox` too")
    return Area(_box(bbox, in_degrees=frame is None), frame) if bbox else None


def _kinds_of(request: web.Request, name: str) -> frozenset[str]:
    texts = request.query.getall(name, ())
    kinds = {kind_key(kind) for text in texts for kind in text.split(",")} - {""}
    if len(kinds) > _MAX_KINDS:
        raise InputError(f"`{name}` names more than {_MAX_KINDS} kinds")
    # A classifier's label may itself have commas, as in "Bird vocalization, bird call".
    return frozenset(kinds and kinds | {kind_key(text) for text in texts if text})


def history_query(request: web.Request) -> Query:
    """Return the question that a call for history asks."""
    wanted, limit = feed_filter(request), count_of(request, "limit")
    since_s, until_s = span_of(request)
    return Query(
        since_s=since_s,
        until_s=until_s,
        kinds=tuple(sorted(wanted.kinds)),
        except_kinds=tuple(sorted(_kinds_of(request, "except_kind"))),
        bbox=wanted.box,
        frame=wanted.frame,
        near=box_of(wanted.sections),
        newest_first=choice_of(request, "order", ("oldest", "newest")) == "newest",
        limit=100 if limit is None else limit,
        page=request.query.get("page"),
    )


def _box(text: str, in_degrees: bool) -> Box:
    try:
        west, south, east, north = box = tuple(float(part) for part in text.split(","))
    except ValueError:
        raise InputError("`bbox` must be four numbers: west,south,east,north") from None
    if not math.isfinite(4 * sum(map(abs, box))):
        raise InputError("`bbox` must be four finite numbers")
    if in_degrees and (max(abs(west), abs(east)) > 180 or max(abs(south), abs(north)) > 90):
        raise InputError("`bbox` is not west,south,east,north in degrees. For metres, add `frame`")
    if south > north or (west > east and not in_degrees):
        raise InputError("`bbox` is inside out: the order is west,south,east,north")
    return west, south, east, north
