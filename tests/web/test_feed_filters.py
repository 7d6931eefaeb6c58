import random

import pytest
import shapely

from soundfix.connectors.sections import Section, is_in_any
from soundfix.model.ids import make_id
from soundfix.model.location import Ellipse
from soundfix.web.filters import FeedFilter, FilterIndex
from tests.support.site.packed_lines import stretch_of
from tests.support.web.scripted import Author


def naive_passes(wanted, revisions):
    def inside(line):
        west, south, east, north = wanted.box
        if wanted.frame:
            return line.frame == wanted.frame and west <= line.x <= east and south <= line.y <= north
        return (line.lon - west) % 360 <= (east - west) % 360 and south <= line.lat <= north

    return any(
        (not wanted.kinds or line.kind in wanted.kinds) and (not wanted.box or inside(line))
        for line in revisions
    )


def random_filter(rng):
    kinds = frozenset(rng.sample(["gunshot", "chainsaw", "other"], rng.randrange(3)))
    west, south = rng.randrange(-40, 40), rng.randrange(-40, 40)
    east, north = west + rng.choice([0, 1, 8, 60]), south + rng.choice([0, 1, 8, 45])
    across_180 = FeedFilter(kinds, (west % 360 - 180, south, east % 360 - 180, north))
    return rng.choice([FeedFilter(kinds), FeedFilter(kinds, (west, south, east, north), "f1"), across_180])


@pytest.mark.parametrize("seed", range(3))
def test_the_index_agrees_with_trying_every_filter(seed):
    rng, author, index = random.Random(seed), Author(), FilterIndex()
    filters = list(dict.fromkeys(random_filter(rng) for _ in range(400)))
    for wanted in filters:
        index.add(wanted)
    for wanted in filters[:100]:
        index.remove(wanted)
    for _ in range(300):
        places = [(rng.randrange(-40, 40), rng.randrange(-40, 40)) for _ in range(rng.randint(1, 3))]
        event = make_id("e", author.cursor + 1)
        revisions = [
            author.line(
                x,
                y,
                event=event,
                lon=x % 360 - 180,
                lat=y,
                kind=rng.choice(["gunshot", "other"]),
                frame=rng.choice(["f1", "f2"]),
            )
            for x, y in places
        ]
        passed = index.shares(stretch_of(revisions, 1)).keys()
        assert passed == {wanted for wanted in filters[100:] if naive_passes(wanted, revisions)}


def test_a_delayed_line_that_gives_no_box_is_hidden_from_no_area():
    index, elsewhere = FilterIndex(), FeedFilter(box=(5000, 5000, 6000, 6000), frame="f1")
    index.add(elsewhere)
    old, new = (Author().line(status="delayed", region_bbox_m=box) for box in (None, (0, 0, 1000, 1000)))
    assert [set(index.shares(stretch_of([line]))) for line in (old, new)] == [{elsewhere}, set()]


def test_a_stretch_gives_each_filter_its_lines_in_order_whatever_the_order_of_their_revisions():
    rng, author, index, revisions, lines = random.Random(5), Author(), FilterIndex(), {}, []
    for _ in range(400):
        x, y = float(rng.randrange(-40, 40)), float(rng.randrange(-40, 40))
        earlier = rng.choice([(), *list(revisions.values())[-2:]])
        fields = {
            "kind": rng.choice(["gunshot", "other"]),
            "ellipse": Ellipse(rng.choice([20.0, 3e5]), 9.0, 0.0),
        }
        line = author.line(x, y, lon=x % 360 - 180, lat=y, revises=(None, *earlier)[-1], **fields)
        revisions[line.event] = (*earlier, line)
        lines.append(revisions[line.event])
    sections = [Section("", shapely.Point(lon, lat).buffer(9)) for lon, lat in ((160, 0), (-165, 20))]
    filters = {
        random_filter(rng)._replace(sections=tuple(rng.sample(sections, rng.randrange(3))))
        for _ in range(300)
    }
    for wanted in filters:
        index.add(wanted)
    shares = index.shares(stretch_of([each[-1] for each in lines], 200))
    assert sum(bool(wanted.sections) for wanted in shares) > 10
    for wanted in filters:
        inside = ([line for line in each if is_in_any(wanted.sections, line)] for each in lines[200:])
        assert shares.get(wanted, []) == [
            row for row, each in enumerate(inside) if naive_passes(wanted, each)
        ]
