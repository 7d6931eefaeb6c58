"""Every clock steps, by less than a slow radio's delays vary."""

import numpy as np

from tests.support.calibrate.driving import Drive, grove
from tests.support.calibrate.outages import Troubles
from tests.support.open_bugs import open_bug


def errors_after_steps_s(step_s, spread_s, span_s=(150, 400), until_s=420):
    """Return the last epoch's errors over a span. The clocks step one by one from 220 s."""
    troubles, rng = Troubles(world := grove(53, num_arrays=30)), np.random.default_rng(0)
    troubles._reports["received_s"] += rng.lognormal(0, 0.6, len(troubles.made_s))
    for array in range(30):
        troubles.step(220 + rng.uniform(0, spread_s), step_s, [array])
    return troubles.errors_s(Drive(world, troubles.reports).until(until_s).last, *span_s)


def test_steps_at_different_moments_are_not_all_dated_at_one():
    errors_s = errors_after_steps_s(-1.0, 64.0)
    # Reports that came together must agree, or their sounds are doubled.
    shares = [np.mean(~(np.abs(each - np.nanmedian(each)) < 0.5)) for each in np.array_split(errors_s, 50)]
    assert np.mean(shares) < 0.02


def test_a_step_forward_of_all_clocks_leaves_no_report_late():
    assert np.mean(errors_after_steps_s(2.0, 2.0) > 1.5) < 0.05


@open_bug("journal/bugs/staggered-steps-stay-doubled.md")
def test_a_step_forward_of_all_clocks_is_found_within_a_minute():
    assert np.median(errors_after_steps_s(2.0, 2.0, (230, 270), until_s=282)) < 1
