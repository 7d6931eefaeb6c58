import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from soundfix.calibrate.merge.overlap import shared_places_m
from soundfix.calibrate.resect.case import LANDMARK
from soundfix.calibrate.state.sim3 import Sim3

GUEST_FROM_HOST = Sim3(1.0, Rotation.from_rotvec([0.02, 0, 2.0]).as_matrix(), np.array([500.0, -900, 7]))


def sounds(rng, count=1500):
    landmarks = np.zeros(count, LANDMARK)
    landmarks["time_s"], landmarks["sigma_m"] = np.sort(rng.uniform(0, 300, count)), 5
    landmarks["position_m"] = rng.uniform(-1, 1, (count, 3)) * [2500, 1000, 20]
    return landmarks


def as_guest(landmarks, rng):
    guest = GUEST_FROM_HOST.sounds(landmarks)
    guest["position_m"] += rng.normal(0, 5, (len(guest), 3))
    guest["time_s"] += rng.normal(-1.2, 0.01, len(guest))
    return guest[np.argsort(guest["time_s"])]


@pytest.mark.parametrize("seed", range(10))
def test_frames_that_share_nothing_do_not_overlap(seed):
    rng = np.random.default_rng(seed)
    guest, host = sounds(rng, 400), sounds(rng)
    guest["sigma_m"] = host["sigma_m"] = 30
    assert not len(shared_places_m(guest, host))


def test_one_shared_camp_is_known_to_be_shared():
    rng = np.random.default_rng(1)
    camp = sounds(rng, 200)
    camp["position_m"] = [100.0, 100.0, 0.0]
    host, guest = (np.sort(np.concatenate([camp, sounds(rng, 300)]), order="time_s") for _ in range(2))
    guest = as_guest(guest, rng)
    at_camp = (
        np.linalg.norm(
            shared_places_m(guest, host) - GUEST_FROM_HOST.apply(camp["position_m"])[0, :2], axis=1
        )
        < 50
    )
    assert at_camp.sum() > 150
    assert at_camp.mean() > 0.9


@pytest.mark.parametrize("num_guest_shots", [1, 8])
def test_bursts_of_fire_that_meet_once_are_no_overlap(num_guest_shots):
    rng = np.random.default_rng(0)

    def with_burst(num_shots):
        landmarks = sounds(rng, 30)
        landmarks["time_s"][:num_shots] = 100 + 0.06 * np.arange(num_shots)
        landmarks["position_m"][:num_shots] = landmarks["position_m"][0]
        return np.sort(landmarks, order="time_s")

    assert not len(shared_places_m(with_burst(num_guest_shots), with_burst(12)))
