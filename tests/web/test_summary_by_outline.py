"""A summary that is counted from the index is the one that reading every incident gives."""

import dataclasses
import random

import numpy as np
import pytest
import shapely

from soundfix.connectors.locale import Locale
from soundfix.connectors.sections import Section, is_in_any
from soundfix.model import earth
from soundfix.model.calibration import Frame
from soundfix.model.location import Ellipse
from soundfix.store.queries import search as archive_search
from soundfix.store.queries.events import read_incidents
from soundfix.store.queries.outlines import find_outlines
from soundfix.store.queries.types import Query
from soundfix.web.tally import Tally
from tests.support.store.histories import all_pages
from tests.support.store.ledgers import START_S, name_of
from tests.support.store.segments import store  # noqa: F401
from tests.support.web.locating import calibration, spot

ORIGIN = 54.3, -2.4


def degrees(x_m, y_m):
    return earth.projection(ORIGIN)(x_m, y_m, inverse=True)


def publish_through_three_maps(store):  # noqa: F811
    """The first map is untied, the second is tied 30 m away, and the third has moved each array a little."""
    draw, placements, lines = random.Random(1), calibration().placements.copy(), []
    for epoch, frame in enumerate([Frame("f1"), Frame("f2", ORIGIN), Frame("f2", ORIGIN)], 1):
        placements["position_m"] += np.random.default_rng(epoch).normal(30 * (epoch == 2), 1, (24, 3))
        store.calibrate(dataclasses.replace(calibration(), placements=placements, frames=(frame,)))
        for _ in range(400):
            cursor = store.state.cursor + 1
            line = {"x": spot(draw.uniform(-800, 800))[0], "y": spot()[1] + draw.uniform(-800, 800)}
            line |= {"incident": name_of("i", cursor), "time": START_S + 30 * len(lines)}
            if lines and draw.random() < 0.5:
                line = draw.choice(lines[-9:])
            if "first" not in line or draw.random() < 0.6:
                line = line | {"first": cursor, "time": line["time"] + 100, "revision": 0}
            x_m, y_m = line["x"] + draw.gauss(0, 5), line["y"] + draw.gauss(0, 5)
            line = line | dict(
                zip(("lon", "lat"), degrees(x_m, y_m) if epoch > 1 else (None, None), strict=True)
            )
            line |= {
                "x": x_m,
                "y": y_m,
                "frame": frame.name,
                "solved_epoch": epoch,
                "revision": line["revision"] + 1,
            }
            line |= {
                "kind": draw.choice(["gunshot", "Gunshot", "chainsaw"]),
                "sort": draw.choice([None, None, "lasting"]),
            }
            line |= {
                "ellipse": Ellipse(draw.choice([9.0] * 9 + [499.9, 500.1]), 5.0, 0.0),
                "status": "located",
            }
            lines.append(line)
            if draw.random() < 0.1:
                line = (
                    line
                    | dict.fromkeys(["x", "y", "lat", "lon", "ellipse"])
                    | {"status": draw.choice(["retracted", "delayed"])}
                )
            store.publish(line, epoch=epoch)
    store.flush()


@pytest.mark.parametrize("only_sections", [False, True])
@pytest.mark.parametrize(
    "filters", [{}, {"kinds": ("gunshot",), "since_s": START_S + 5000, "newest_first": True}]
)
def test_outlines_count_as_their_incidents_do(store, monkeypatch, only_sections, filters):  # noqa: F811
    def add(tally, incidents):
        shown = [each for each in incidents if is_in_any(sections * only_sections, each)]
        tally.add(shown, ["none"] * len(shown))

    monkeypatch.setattr(archive_search, "_LINES_A_LARGE_PAGE", 150)
    publish_through_three_maps(store)
    sections = [
        Section(name, shapely.Point(degrees(*spot(east_m))).buffer(0.004))
        for name, east_m in (("a", 0), ("b", 300))
    ]
    exact, rough = (Tally(Locale(), sections, (filters.get("since_s"), None), 500) for _ in range(2))
    add(exact, incidents := all_pages(archive_search.find_incidents, store.archive, **filters))
    page, doubtful = None, []
    while page != "":
        outlines = find_outlines(store.archive, Query(page=page, **filters), [])
        page, doubtful = (
            outlines.next or "",
            doubtful + outlines.others + rough.add_outlines(outlines, only_sections),
        )
    add(rough, read_incidents(store.archive, doubtful).values())
    assert rough.summary() == exact.summary()
    assert len(set(doubtful)) == len(doubtful) < 0.6 * len(incidents)
