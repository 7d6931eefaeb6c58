"""The site's sections, and what a token or a query that is limited to some of them is shown."""

import msgspec
import shapely
from aiohttp import web

from soundfix.connectors.locale import Locale
from soundfix.connectors.sections import Section
from soundfix.model.errors import InputError
from soundfix.web.calls import TOKEN, Calls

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
    return web.Response(body=msgspec.json.encode(body), content_type="application/geo+json")
