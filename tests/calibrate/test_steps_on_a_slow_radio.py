"""Every clock steps, by less than a slow radio's delays vary."""

import numpy as np

from tests.calibrate.driving import Drive, grove
from tests.calibrate.outages import Troubles


def errors_after_steps_s(step_s, spread_s):
    """Return the last epoch's errors from 150 s on. The clocks step one by one from 220 s."""
    troubles, rng = Troubles(world := grove(53, num_arrays=30)), np.random.default_rng(0)
    troubles._reports["received_s"] += rng.lognormal(0, 0.6, len(troubles.made_s))
    for array in range(30):
        troubles.step(220 + rng.uniform(0, spread_s), step_s, [array])
    return troubles.errors_s(Drive(world, troubles.reports).until(420).last, 150, 400)


def test_steps_at_different_moments_are_not_all_dated_at_one():
    errors_s = errors_after_steps_s(-1.0, 64.0)
    # Reports that came together must agree, or their sounds are doubled.
    shares = [np.mean(~(np.abs(each - np.nanmedian(each)) < 0.5)) for each in np.array_split(errors_s, 50)]
    assert np.mean(shares) < 0.02


def test_a_step_forward_of_all_clocks_leaves_no_report_late():
    assert np.mean(errors_after_steps_s(2.0, 2.0) > 1.5) < 0.05
