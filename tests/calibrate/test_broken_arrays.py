"""An array that reports only noise must get no place."""

import numpy as np
import pytest

from tests.support.calibrate.driving import Drive, calibrated, grove

_NOISE_HZ, _FROM_S, _UNTIL_S = 7, 100, 240


@pytest.mark.parametrize("num_bearings", [3600, 4])
def test_an_array_that_reports_only_noise_is_never_calibrated(num_bearings):
    world, rng, broken = grove(1, 300.0, num_arrays=120), np.random.default_rng(1), np.arange(0, 120, 6)
    count = len(broken) * _NOISE_HZ * (_UNTIL_S - _FROM_S)
    noise = rng.choice(world.reports[world.reports["reliability"] > 0], count)
    noise["array"], noise["boot"], noise["reliability"] = rng.choice(broken, count), 1, 0.3
    noise["received_s"] = world.header.start + rng.uniform(_FROM_S, _UNTIL_S, count)
    noise["array_time_s"] = noise["received_s"] - rng.random(count)
    bearings_rad = 2 * np.pi * rng.integers(num_bearings, size=count) / num_bearings
    noise["doa"] = np.column_stack([np.cos(bearings_rad), np.sin(bearings_rad), np.zeros(count)])
    reports = np.concatenate([world.reports[~np.isin(world.reports["array"], broken)], noise])
    reports = reports[np.argsort(reports["received_s"], kind="stable")]
    reports["id"] = np.arange(len(reports))
    drive = Drive(world, reports).until(_UNTIL_S)
    if len(calibrated(drive.last)) < 90:
        raise RuntimeError("the site has no map")
    assert not any(np.isin(broken, calibrated(found)).any() for _, found in drive.epochs)
