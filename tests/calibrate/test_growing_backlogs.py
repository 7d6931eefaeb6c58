"""A site that is too busy refuses reports, so each gateway falls behind at its own rate."""

import numpy as np
import pytest

from soundfix.model.calibration import Reason
from tests.support.calibrate.checker import START_S, calibrated_site
from tests.support.calibrate.clock_steps import in_order_of_receipt
from tests.support.calibrate.driving import Drive, true_xy

GATEWAY_M = 900.0


@pytest.mark.parametrize("seed", [0, 1])
def test_gateways_that_fall_ever_further_behind_cost_no_array_its_clock(seed):
    world, good = calibrated_site()
    reports = world.reports[world.reports["received_s"] > world.header.start + START_S - 20]
    places = true_xy(world, reports["array"]) / GATEWAY_M
    gateway = np.unique(np.floor(places.real) + 1j * np.floor(places.imag), return_inverse=True)[1]
    rates = np.random.default_rng(seed).choice([0.0, 0.01, 0.05, 0.3], gateway.max() + 1)
    reports["received_s"] += rates[gateway] * (reports["received_s"] - world.header.start - START_S).clip(0)
    last = Drive(world, in_order_of_receipt(reports), good, START_S).until(START_S + 60).last
    assert not np.any(last.changes["what"] == Reason.CLOCK_STEPPED)
    assert np.all(last.arrays["clock"][good.arrays["clock"] >= 0] >= 0)
