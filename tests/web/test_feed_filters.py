import random

import pytest

from soundfix.store.queries import Line
from soundfix.web.filters import FeedFilter, FilterIndex, Shortlists
from tests.web.scripted import Author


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
        revisions = [
            author.line(
                x,
                y,
                lon=x % 360 - 180,
                lat=y,
                kind=rng.choice(["gunshot", "other"]),
                frame=rng.choice(["f1", "f2"]),
            )
            for x, y in places
        ]
        passed = index.passed_by(Line(1, b"", revisions[-1], tuple(revisions[:-1])))
        assert passed == {wanted for wanted in filters[100:] if naive_passes(wanted, revisions)}


def test_a_delayed_line_that_gives_no_box_is_hidden_from_no_area():
    index, elsewhere = FilterIndex(), FeedFilter(box=(5000, 5000, 6000, 6000), frame="f1")
    index.add(elsewhere)
    old, new = (Author().line(status="delayed", region_bbox_m=box) for box in (None, (0, 0, 1000, 1000)))
    assert [index.passed_by(Line(1, b"", line)) for line in (old, new)] == [{elsewhere}, set()]


def test_a_shortlist_holds_the_lines_in_the_area():
    rng, author, shortlists, lines = random.Random(5), Author(), Shortlists(), []
    for cursor in range(200):
        places = [(rng.randrange(-40, 40), rng.randrange(-40, 40)) for _ in range(rng.randint(1, 3))]
        *earlier, newest = [author.line(x, y, lon=x % 360 - 180, lat=y) for x, y in places]
        lines.append(Line(cursor, b"", newest, tuple(earlier)))
    for wanted in (random_filter(rng)._replace(kinds=frozenset()) for _ in range(300)):
        passing = [line for line in lines if naive_passes(wanted, (*line.earlier, line.location))]
        assert shortlists.of(lines, wanted) == passing
