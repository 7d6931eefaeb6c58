"""The site's sections, and what a token or a query that is limited to some of them is shown.

Such a token is shown a sound only while that may be in one of its sections. Every route asks this module.
A sound on an untied map may be in any, so such a token hears of it, but is not given its position.
"""

from collections.abc import Sequence
from typing import TypeVar

import msgspec
import shapely
from aiohttp import web

from soundfix.cluster.service import Service
from soundfix.connectors.locale import Locale
from soundfix.connectors.sections import Section, is_in_any
from soundfix.model.errors import InputError
from soundfix.model.location import Location
from soundfix.site.feed.incidents import Incident
from soundfix.store.queries.events import restate_all
from soundfix.store.queries.types import Line
from soundfix.web.calls import SERVICE, TOKEN, Calls

_BARE_FIELDS = "event", "revision", "epoch", "kind", "incident", "published", "cursor"

_PLACE_FIELDS = "x", "y", "z", "z_unsure", "unconfirmed", "ellipse", "source_db", "as_published"
_Sound = TypeVar("_Sound", bound=Location | Incident)

LOCALE = web.AppKey("locale", Locale)
calls = Calls()


def own_sections(request: web.Request) -> tuple[Section, ...]:
    """Return those that the request's token is limited to. With none, it may see the whole site."""
    try:
        return request.app[LOCALE].named(request[TOKEN].sections or ())
    except InputError as error:
        raise web.HTTPForbidden(text=f"this token is for a section that is gone: {error}") from None


def wanted_sections(request: web.Request) -> tuple[Section, ...]:
    """Return those that the parameter `section` asks for, or else the token's own."""
    own, asked = (
        own_sections(request),
        request.app[LOCALE].named(filter(None, request.query.getall("section", ()))),
    )
    if own and (others := [section.name for section in asked if section not in own]):
        raise web.HTTPForbidden(text=f"this token is not for the section {others[0]!r}")
    return asked or own


async def is_shown(request: web.Request, sound: Location | Incident) -> bool:
    """Return whether a token may see an event or an incident, and so its marks.

    A retracted one has no place, so it is judged by where the feed last had it, on today's map.
    """
    if not (own := own_sections(request)) or sound.status != "retracted":
        return is_in_any(own, sound)
    ending = await request.app[SERVICE].lines_after(int(sound.cursor) - 1, 1)
    for published in reversed(ending.revisions.locations()):
        if published.status != "retracted" and published.incident == sound.incident:
            line = (await request.app[SERVICE].restated(Line.of(int(sound.cursor), published))).location
            # Ties may since have shown that a position in metres alone was in another section.
            return is_in_any(own, line) and (line.lat is not None or line.x is None)
    return False


def as_shown(own: Sequence[Section], sound: _Sound) -> _Sound:
    """Return a sound as a token of these sections gets it: with no position, if that is in metres alone."""
    if not own or sound.x is None or sound.lat is not None:
        return sound
    hidden = {name: None for name in _PLACE_FIELDS if hasattr(sound, name)}
    return msgspec.structs.replace(sound, status="delayed", delayed=True, **hidden)


def line_as_shown(request: web.Request, line: Line) -> Line:
    """Return the same of a line of history."""
    shown = as_shown(own_sections(request), line.location)
    return line if shown is line.location else Line.of(line.cursor, shown)


async def with_latitudes(service: Service, lines: Sequence[Location]) -> list[Location]:
    """Return lines of the feed, with those that were published in metres alone put on today's map."""
    untied = [Line.of(int(line.cursor), line) for line in lines if line.lat is None and line.x is not None]
    if not untied:
        return list(lines)
    await service.until_archived()
    placed = {each.cursor: each.location for each in await service.epochs.read(restate_all, untied)}
    return [placed.get(int(line.cursor), line) for line in lines]


def stand_in(own: tuple[Section, ...], line: Location) -> bytes | None:
    """Return what a token of these sections is sent in place of a line, unless it may see that line.

    The token may have had an earlier revision, so it is told that the event has left its ground.
    """
    if (shown := as_shown(own, line)) is not line:
        return msgspec.json.encode(msgspec.structs.replace(shown, reports=None))
    if line.status == "retracted" or is_in_any(own, line):
        return None
    bare = {name: value for name in _BARE_FIELDS if (value := getattr(line, name)) is not None}
    return msgspec.json.encode(bare | {"status": "retracted", "elsewhere": True})


@calls.add("GET /v1/sections", "viewer", gives="application/geo+json")
async def get_sections(request: web.Request) -> web.Response:
    """Get the sections. Each has the properties `name`, and `own` for whether this token sees its sounds."""
    locale, own = request.app[LOCALE], own_sections(request)
    features = [
        {
            "type": "Feature",
            "properties": {"name": name, "own": not own or section in own},
            "geometry": msgspec.Raw(shapely.to_geojson(shapely.orient_polygons(section.outline))),
        }
        for name, section in locale.sections.items()
    ]
    body = {"type": "FeatureCollection", "features": features, "time_zone": str(locale.zone)}
    limited = {"limited": True} if own else {}
    return web.Response(body=msgspec.json.encode(body | limited), content_type="application/geo+json")
