"""An outage's sounds should be located with whatever time the machine has to spare."""

from soundfix.cluster.roles.spare_cpus import Allowance
from tests.support.open_bugs import open_bug


@open_bug("journal/bugs/moving-parts-hold-up-backlog.md")
def test_the_background_gets_the_processors_that_live_work_leaves_idle():
    allowance = Allowance(4)
    for _ in range(600):
        allowance.look(1.0, ran_s=0.7, waited_s=0.0)
    assert allowance.num_cpus >= 2
