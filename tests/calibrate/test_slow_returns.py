"""How long the slowest array takes to return after a reboot."""

import numpy as np
import pytest

from bench import churn
from tests.support.calibrate.driving import grove
from tests.support.open_bugs import open_case


@pytest.mark.parametrize("seed", [2, open_case(3, reason="journal/bugs/slow-return-after-a-reboot.md")])
def test_every_array_of_a_rebooted_district_has_its_clock_within_20_s(seed):
    trial = churn.Trial(grove(seed))
    churn.together(trial, share=0.4, reboot=True)
    taken_s = churn.relearned_s(trial, churn.calibrate(trial.world, trial.reports))
    assert np.max(taken_s[trial.groups["together"]]) <= 20
