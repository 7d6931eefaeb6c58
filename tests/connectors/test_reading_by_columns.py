"""An outbox that passes over lines by their columns ends just as one that reads them all."""

import random

import pytest

from soundfix.connectors.alert import Traits
from soundfix.connectors.outbox import Outbox
from soundfix.connectors.told import Place, Records
from tests.support.site.packed_lines import stretch_of
from tests.support.web.scripted import Author


@pytest.mark.parametrize("seed", range(3))
def test_no_line_that_concerns_a_tool_is_passed_over(seed):
    def outbox():
        place = Place(tool="", address="", names=[], cursor=0, epoch=0, since={"gunshot": 0}, resumed_s=20.0)
        place.inherited_cursor = 60
        return Outbox(place, Records(), Traits())

    rng, author, lines, newest, thorough, quick = random.Random(seed), Author(), [], {}, outbox(), outbox()
    for now_s in range(60):
        for _ in range(count := rng.randint(1, 6)):
            old, other = (rng.choice([None, None, *list(newest.values())[-5:]]) for _ in range(2))
            fields = {"incident": other.incident} if other and rng.random() < 0.3 else {}
            fields |= {"kind": rng.choice(["Gunfire", *["other"] * 5]), "published": float(len(lines))}
            lines.append(
                author.line(revises=old, status=rng.choice(["located"] * 4 + ["retracted"]), **fields)
            )
            newest[lines[-1].event] = lines[-1]
        thorough.read(stretch := stretch_of(lines, count), now_s)
        quick.read_stretch(stretch, now_s)
        assert (quick.place, quick.records) == (thorough.place, thorough.records)
        assert quick.due(now_s, 100) == thorough.due(now_s, 100)
    assert 0 < len(quick.records) < len({line.incident for line in lines}) - 1
