"""A node that outlives the others is given no more districts than its memory holds."""

import pytest

from soundfix.site.balancing.placing import Job, Machine, placed


@pytest.mark.parametrize("listed", [[], ["n2", "n1"]])
def test_the_last_node_is_not_given_more_districts_than_its_memory_holds(listed):
    jobs = {
        f"calibrator/{n}": Job(is_part=False, cores=0.1, memory_bytes=1e9, able=["n1"]) for n in range(30)
    }
    placing = placed(dict.fromkeys(jobs, listed), jobs, {"n1": Machine(4.0, 8e9)}, may_move=True)
    assert 0 < sum("n1" in nodes for nodes in placing.values()) <= 8
