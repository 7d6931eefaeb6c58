"""The laws of reports are densities, and the azimuth's is that of a von Mises-Fisher direction."""

import numpy as np
import pytest
from scipy.stats import vonmises, vonmises_fisher

from soundfix.calibrate.estimator import laws

CIRCLE_RAD = np.linspace(-np.pi, np.pi, 20_000, endpoint=False)


@pytest.mark.parametrize("variance", [1e-4, 0.003, 0.3, 2.0, 100.0])
def test_an_azimuths_law_is_von_misess_however_vague_the_heading(variance):
    exact = 2 * np.pi * vonmises.pdf(CIRCLE_RAD, 1 / variance)
    assert laws.von_mises(CIRCLE_RAD, variance) == pytest.approx(exact, rel=1e-2, abs=1e-12)
    for law in (laws.heavy_von_mises, laws.bearing_ratio):
        assert law(CIRCLE_RAD, variance).mean() == pytest.approx(1, rel=1e-2)


@pytest.mark.parametrize("elevation_rad", [0.0, 0.5, 1.2])
def test_it_is_the_von_mises_fisher_law_at_the_directions_elevation(elevation_rad):
    level, rise, variance = np.cos(elevation_rad), np.sin(elevation_rad), 0.01
    ring = np.column_stack([level * np.cos(CIRCLE_RAD), level * np.sin(CIRCLE_RAD), np.full(20_000, rise)])
    exact = vonmises_fisher([level, 0, rise], 1 / variance).pdf(ring)
    found = laws.von_mises(CIRCLE_RAD, laws.azimuth_variance(variance, elevation_rad))
    assert found == pytest.approx(exact / exact.mean(), rel=1e-2, abs=1e-9)


def test_the_tail_weight_gives_the_slope_of_the_heavy_tailed_law():
    errors, variance, step = np.linspace(-1, 1, 41), 0.04, 1e-6
    slopes = np.log(laws.heavy_tailed(errors + step, variance) / laws.heavy_tailed(errors - step, variance))
    assert slopes / (2 * step) == pytest.approx(
        -laws.tail_weight(errors, variance) * errors / variance, abs=1e-5
    )
