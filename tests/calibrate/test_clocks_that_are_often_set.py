"""Every clock is set each minute, with an error, so steps come faster than they can be dated."""

import numpy as np

from soundfix.calibrate.clocks.repair import dating
from soundfix.calibrate.state.association import Association
from tests.support.calibrate.driving import Drive, grove
from tests.support.calibrate.outages import Troubles


def test_dating_their_steps_hears_each_report_only_a_few_times_and_a_long_step_does_not_wait(monkeypatch):
    counts = []

    class Counted:
        @staticmethod
        def of(reports, *rest):
            counts.append(len(reports))
            return Association.of(reports, *rest)

    monkeypatch.setattr(dating, "Association", Counted)
    troubles, rng = Troubles(world := grove(5, duration_s=620.0, num_arrays=30)), np.random.default_rng(0)
    for array in range(30):
        times_s = np.arange(200 + rng.uniform(0, 64), 620, 64)
        for at_s, step_s in zip(times_s, np.diff(rng.normal(0, 0.08, len(times_s)), prepend=0), strict=True):
            troubles.step(at_s, step_s, [array])
    cut_off = np.arange(0, 30, 3)
    troubles.step(500, 20.0, cut_off).cut_off(470, 530, arrays=cut_off)
    last = Drive(world, troubles.reports).until(620).last
    assert 0 < sum(counts) < 4 * len(world.reports)
    assert troubles.share_right(last, 470, 530) > 0.99


def test_a_slight_step_in_an_outage_does_not_wait_for_the_allowance_that_earlier_ones_have_spent():
    troubles, rng = Troubles(world := grove(5, duration_s=620.0, num_arrays=30)), np.random.default_rng(0)
    first, second = np.arange(0, 30, 3), np.arange(1, 30, 3)
    for array in first:
        troubles.step(rng.uniform(200, 350), rng.normal(0, 0.15), [array])
    troubles.cut_off(200, 350, arrays=first).step(420, 0.4, second).cut_off(370, 520, arrays=second)
    errors_s = troubles.errors_s(Drive(world, troubles.reports).until(600).last, 430, 520)
    assert np.mean(np.abs(errors_s - np.nanmedian(errors_s)) < 0.2) > 0.97
