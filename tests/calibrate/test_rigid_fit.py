import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from soundfix.calibrate.merge.rigid_fit import Alignment, Witness, fit_rigidly
from soundfix.calibrate.resect.case import HEARD, LANDMARK, Case, Guess, sigmas
from soundfix.calibrate.state.sim3 import Sim3

SPEED_MPS, LAG_S = 340.0, 0.2
PRIOR, BLUR = sigmas(300.0, 25.0, 0.03, 1.0, 0.2, 1e-5), sigmas(40.0, 10.0, 0.03, 0.08, 0.05, 1e-5)


def turn(heading_rad):
    return Rotation.from_rotvec([0, 0, heading_rad]).as_matrix()


HOST_FROM_GUEST = Sim3(1.0, turn(2.0), np.array([900.0, -400.0, 5.0]))


def witness(rng, of_guest, own_sigma_m):
    """An array 200 m to one side of the host's origin, which hears 15 sounds from the other side."""
    side = np.array([1 if of_guest else -1, 1, 1])
    position_m = side * rng.uniform([150, -150, 0], [250, 150, 5])
    landmarks, heard = np.zeros(15, LANDMARK), np.zeros(15, HEARD)
    landmarks["position_m"] = side * rng.uniform([-500, -250, 0], [-100, 250, 5], (15, 3))
    landmarks["time_s"] = np.sort(rng.uniform(0, 300, 15))
    landmarks[["speed_mps", "sigma_m", "onset_sigma_s", "half_range_m", "weight"]] = (
        SPEED_MPS,
        2,
        0.002,
        700,
        1,
    )
    path_m = landmarks["position_m"] - position_m
    range_m = np.linalg.norm(path_m, axis=1)
    heard["array_time_s"], heard["doa"] = landmarks["time_s"] + range_m / SPEED_MPS, path_m / range_m[:, None]
    heard[["azimuth_sigma_rad", "elevation_sigma_rad", "chance_hz"]] = 0.05, 0.08, 0.1
    back, own = HOST_FROM_GUEST.inverse(), Guess(position_m, np.eye(3), 150.0, 0.0, 0.0)
    if of_guest:
        own = Guess(back.apply(position_m), back.rotation, 150.0, LAG_S, 0.0)
    else:
        landmarks = back.sounds(landmarks)
        landmarks["time_s"] -= LAG_S
    return Witness(own, sigmas(own_sigma_m, own_sigma_m), Case(heard, landmarks, 0.0), of_guest)


def fit_from(heading_rad, shift_m, own_sigma_m=0.5, late_s=0.05):
    rng = np.random.default_rng(0)
    witnesses = [witness(rng, of_guest, own_sigma_m) for of_guest in (True, True, False, False)]
    rotation = turn(heading_rad)
    start = Sim3(1.0, rotation @ HOST_FROM_GUEST.rotation, rotation @ HOST_FROM_GUEST.shift_m + shift_m)
    return fit_rigidly(witnesses, Alignment(start, LAG_S + late_s), np.zeros(3), PRIOR, BLUR)


def test_without_noise_a_rough_alignment_settles_on_the_truth():
    found = fit_from(0.07, [35, -30, 5])
    far_m = HOST_FROM_GUEST.inverse().apply(np.array([3000.0, 0, 0]))
    assert found.alignment.host_from_guest.apply(far_m) == pytest.approx([3000, 0, 0], abs=1)
    assert found.alignment.shift_s == pytest.approx(LAG_S, abs=1e-3)
    assert found.score > 200


def test_reports_of_other_sounds_score_less_than_chance():
    assert fit_from(0.0, [0, 0, 0], late_s=7.0).score < 0


def test_the_witnesses_own_errors_do_not_average_out_over_their_reports():
    assert fit_from(0.0, [0, 0, 0], own_sigma_m=10.0).sigmas[0] > 10.0 / np.sqrt(4)
