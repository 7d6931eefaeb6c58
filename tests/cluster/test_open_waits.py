"""Waits that only an operator, or a node's return, can end."""

import numpy as np

from soundfix.calibrate.options import CalibratorOptions
from soundfix.cluster.quorum.rejoin import can_be_spared
from soundfix.districts.epochs import EpochMaker, SiteEpoch
from soundfix.districts.plan import Plan
from tests.support.open_bugs import open_bug


@open_bug("journal/rejoining.md#keeping-the-vote-through-a-restart")
def test_one_of_three_replicas_keeps_its_vote_through_a_restart():
    assert not can_be_spared(num_others=2, num_replicas=3, has_log=True)


@open_bug("journal/bugs/last-nodes-take-every-district.md")
def test_a_plan_can_be_replaced_though_a_district_has_not_started_for_a_day():
    maker, home = EpochMaker(CalibratorOptions(), SiteEpoch(1, 1), []), np.ones(4, np.int64)
    maker.follow(2, Plan(home, {1: home[:0]}), 0.0)
    maker.advance(86_400.0)
    assert maker.is_settled
