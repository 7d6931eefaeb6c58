"""A right layout puts each burst where its sound was, or a slipped one would seem to fit better."""

import numpy as np
import pytest

from soundfix.calibrate.estimator.belief import PLACED, Belief
from soundfix.calibrate.estimator.bursts import Burst
from soundfix.calibrate.estimator.detections import DETECTION
from soundfix.calibrate.estimator.layouts import Layouts
from soundfix.calibrate.estimator.options import EstimatorOptions
from soundfix.calibrate.estimator.reboots import REBOOT
from soundfix.calibrate.state.effort import Effort
from tests.support.calibrate.plain import SPEED_MPS, Plain


def errors_m(echo_share, lag_sigma_s):
    """Return how far out it puts 60 sounds that carry less far than is expected."""
    plain, belief = Plain(1), Belief.first(EstimatorOptions(), true_clocks=False)
    places, arrays, rng = np.array(plain.grid(6, 6)), np.arange(36), plain.rng
    own = belief.placements = belief.ties = np.zeros(len(arrays), PLACED)
    own["array"], own["from_s"], own["until_s"] = arrays, -np.inf, np.inf
    own["state"][:, :2] = own["prior_m"][:, :2] = np.column_stack([places.real, places.imag])
    sounds, bursts = rng.uniform(-650, 650, (60, 2)) @ [1, 1j], []
    for sound in sounds:
        onsets = np.zeros(len(hearers := arrays[np.abs(places - sound) < 550]), DETECTION)
        onsets["array"], onsets["azimuth_rad"] = hearers, np.nan
        onsets["time_s"] = np.abs(places[hearers] - sound) / SPEED_MPS + rng.normal(
            0, lag_sigma_s, len(hearers)
        )
        onsets["time_s"] += rng.uniform(0.2, 0.9, len(hearers)) * (rng.random(len(hearers)) < echo_share)
        bursts.append(Burst(float(np.median(onsets["time_s"])), np.zeros(2), onsets, arrays))
    layouts = Layouts(belief, bursts, arrays, np.zeros(0, REBOOT), SPEED_MPS)
    return np.abs(layouts.locate(layouts.present_m, Effort())[:, :2] @ [1, 1j] - sounds)


@pytest.mark.parametrize(
    ("echo_share", "lag_sigma_s"), [(0.3, 0.05), (0.0, 0.2)], ids=["echoes", "slow radios"]
)
def test_silences_do_not_draw_a_burst_beyond_the_arrays(echo_share, lag_sigma_s):
    assert (errors_m(echo_share, lag_sigma_s) > 250).sum() <= 3
