"""How long the slowest array takes to return after a reboot."""

import numpy as np

from bench import churn
from tests.calibrate.driving import grove


def test_every_array_of_a_rebooted_district_has_its_clock_within_20_s():
    trial = churn.Trial(grove(2))
    churn.together(trial, share=0.4, reboot=True)
    taken_s = churn.relearned_s(trial, churn.calibrate(trial.world, trial.reports))
    assert np.max(taken_s[trial.groups["together"]]) <= 20
