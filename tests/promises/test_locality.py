"""The rules for a lost cell, on a small made-up record."""

from types import SimpleNamespace

import pytest

from bench.promises import locality
from bench.promises.record import Fault, Lookup, Run

START_S, END_S = 100.0, 120.0


def regions_at(time_s, stalled):
    regions = [{"region": name} | ({"reason": "stalled"} if name in stalled else {}) for name in ("r1", "r2")]
    return Lookup("regions", "", "n1", time_s, time_s + 0.1, 200, {"regions": regions})


def record_of(held, marks, stalled_at_the_end=()):
    """The regions in `held` publish only after the fault. `marks` has the stalled ones of each answer."""
    lines = [
        {
            "event": f"{region}-{second}",
            "status": "located",
            "region": region,
            "time": second + 0.5,
            "published": END_S + 1 if region in held else second + 1,
        }
        for region in ("r1", "r2")
        for second in range(int(START_S), int(END_S))
    ]
    lookups = [regions_at(START_S + 6 + number, stalled) for number, stalled in enumerate(marks)]
    return SimpleNamespace(
        run=Run(["n1"], 0.0, 200.0, 0),
        faults=[Fault("stall", ["n2", "n3"], START_S, END_S, lost_cells=[1])],
        lines=lines,
        lookups=[*lookups, regions_at(201.0, stalled_at_the_end)],
    )


def breaches(record):
    return [breach for rule in locality.RULES for breach in rule(record)]


def test_a_marked_cell_beside_one_that_goes_on_is_no_breach():
    assert breaches(record_of({"r1"}, [{"r1"}, {"r1"}])) == []


@pytest.mark.parametrize(
    ("record", "words"),
    [
        (record_of({"r1"}, []), "no node gave the regions"),
        (record_of({"r1"}, [{"r1"}, set()]), "1 of 2 answers had no stalled region"),
        (record_of({"r1"}, [{"r2"}]), "r1 was not marked"),
        (record_of({"r1", "r2"}, [{"r1", "r2"}]), "nothing was published"),
        (record_of({"r1"}, [{"r1"}], {"r1"}), "r1 is stalled at the end"),
    ],
)
def test_a_planted_breach_is_found(record, words):
    assert any(words in breach for breach in breaches(record))
