"""Parts that race for the feed, through faults and moving borders, must leave it as one part would.

`python -m bench.racing_parts` plays many more seeds.
"""

from dataclasses import replace
from functools import partial

import msgspec
import numpy as np
import pytest

from soundfix.locate.proposal import Sort
from soundfix.site.backfill.misreadings import Misreadings
from soundfix.store.feed.races import Touches
from tests.support.locate.forest import START_S
from tests.support.site.racing import Script, play, trial
from tests.support.site.stage import GROVE, Stage, held_until, shots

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


def test_a_part_may_lose_its_misread_arrays_before_it_has_begun_to_check_their_events():
    misreadings = Misreadings(*[None] * 6)
    misreadings.suspect(np.array([3]), 0, 9, 1.0)
    misreadings.work(0.0)
    misreadings.release(np.array([3]))
    assert not misreadings.work(10.0) and misreadings.settled


def test_a_proposal_that_is_located_again_in_a_new_frame_keeps_its_kin_s_incident():
    stage = Stage(shots(20), held_until(shots(22), 26))
    stage.until(25)
    (first,), earlier = stage.standing(), stage.site._epoch
    stage.adopt(replace(GROVE, frames=(replace(GROVE.frames[0], name="renamed"),)))
    ids = stage.history.receive_until(START_S + 26)["id"].tolist()
    leader = stage.site._leader
    proposal = msgspec.structs.replace(
        leader._refit(ids, Sort.BANG)[0], kin_ids=tuple(stage.feed[-1].report_ids)
    )
    leader._transactor.transact(partial(leader._follow, proposal, earlier))
    stage.until(26)
    assert [(line.frame, line.incident) for line in stage.standing()[1:]] == [("renamed", first.incident)]
