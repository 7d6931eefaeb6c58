"""Random schedules of faults against the rules by which spares take places."""

from collections import Counter

import pytest

from tests.support.cluster.simulated_replicas import Model

STEPS = 3000
SITES = [(3, 0), (3, 1), (3, 4), (5, 2)]


@pytest.mark.parametrize(("count", "spares"), SITES)
def test_no_schedule_loses_an_entry_or_lets_two_sides_serve(count, spares):
    runs = (Model(seed, count, spares, snapshots=seed % 2 == 1).run(STEPS) for seed in range(20))
    counts = sum(runs, Counter())
    assert counts["votes taken"] and counts["resumed beside silent nodes"] and counts["stood in"]
    assert bool(counts["spares promoted"]) == bool(spares)
