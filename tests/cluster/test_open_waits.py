"""Waits that only an operator, or a node's return, can end."""

from soundfix.cluster.quorum.rejoin import can_be_spared
from tests.support.open_bugs import open_bug


@open_bug("journal/rejoining.md#keeping-the-vote-through-a-restart")
def test_one_of_three_replicas_keeps_its_vote_through_a_restart():
    assert not can_be_spared(num_others=2, num_replicas=3, has_log=True)
