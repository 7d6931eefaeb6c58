import numpy as np
import pytest

from soundfix.site.dividing import divide


def test_a_crowd_is_shared_evenly():
    rng = np.random.default_rng(1)
    ground_m = rng.uniform(0, 40_000, (20_000, 2))
    loads = np.where(np.hypot(*(ground_m - 10_000).T) < 5000, 170.0, 1.0)
    shares = np.bincount(divide(ground_m, loads, 5), loads) / loads.sum()
    assert shares == pytest.approx([0.2] * 5, abs=0.002)
