"""Sections, and a phone that is alerted for them."""

import json

import pytest

from tests.support.connectors.tools import Phone
from tests.support.web.scripted import degrees

PAGE = "https://soundfix.example.org"


def ring(west, south, east, north):
    corners = [(west, south), (east, south), (east, north), (west, north), (west, south)]
    return [list(degrees(x, y)[::-1]) for x, y in corners]


RINGS = {"North": ring(0, 1000, 1000, 2000), "Río Sur": ring(0, 0, 1000, 1000)}


def geojson(key="name", rings=RINGS):
    features = [
        {"type": "Feature", "properties": {key: name}, "geometry": {"type": "Polygon", "coordinates": [each]}}
        for name, each in rings.items()
    ]
    gate = {"type": "Feature", "properties": None, "geometry": {"type": "Point", "coordinates": [0, 0]}}
    return json.dumps({"type": "FeatureCollection", "features": [gate, *features]}, ensure_ascii=False)


@pytest.fixture
def phone(site):
    """The site gets sections, and its table `second` becomes a ranger's phone."""
    made = Phone()
    (site.folder / "beats.geojson").write_text(geojson())
    (site.folder / "phones.urls").write_text(f"# Ada\n{made.apprise_url}\n")
    old = f'tool = "webhook", url = "{site.second.url}", secret_file = "hook.key"'
    site.edit(old, 'tool = "apprise", urls_file = "phones.urls"')
    table = f'site = {{sections = "beats.geojson", time_zone = "Africa/Johannesburg", page_url = "{PAGE}/"}}'
    site.edit("alerts = [", f"{table}\nalerts = [")
    yield made
    made.close()


def ask_for(site, keys):
    site.edit('"phones.urls"', f'"phones.urls", {keys}')
