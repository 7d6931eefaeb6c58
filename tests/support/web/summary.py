"""A section's outline as GeoJSON."""

import json

import shapely

from tests.support.web.scripted import degrees


def feature(name, south_m, north_m):
    box = shapely.box(*degrees(0, south_m)[::-1], *degrees(4000, north_m)[::-1])
    return {"type": "Feature", "properties": {"name": name}, "geometry": json.loads(shapely.to_geojson(box))}
