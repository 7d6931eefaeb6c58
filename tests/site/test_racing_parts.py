"""Parts that race for the feed, through faults and moving borders, must leave it as one part would.

`python -m bench.racing_parts` plays many more seeds.
"""

import numpy as np
import pytest

from soundfix.store.feed.races import Touches
from tests.site.racing import Script, play, trial

NUM_ARRAYS = 300
NUM_PARTS = 4


@pytest.mark.parametrize("seed", [1, 2], ids=["camps", "saws and a step of clocks"])
def test_racing_parts_keep_every_order_rule_and_find_what_one_part_finds(seed):
    one, several = trial(seed, NUM_ARRAYS, NUM_PARTS)
    assert min(several[each] for each in ("void", "outdated", "marked", "crashes")) > 0
    for name in ("missed", "twins", "ghosts"):
        assert several[name] - one[name] <= 0.01 * one["sounds"], name
    assert several["incidents"] == pytest.approx(one["incidents"], rel=0.05)


def test_without_the_ledger_s_rule_the_same_parts_break_the_order(monkeypatch):
    monkeypatch.setattr(Touches, "standing", lambda _, lines, *rest: np.ones(len(lines), bool))
    with pytest.raises(AssertionError, match=r"took a report|revision|two live events"):
        for seed in range(1, 10):
            play(Script(seed, NUM_ARRAYS), NUM_PARTS)
