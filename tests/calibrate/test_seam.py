import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from soundfix.calibrate.joining.seam import find_seam, shared_places_m
from soundfix.calibrate.resect.case import LANDMARK
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.state.motion import Motion
from tests.calibrate.driving import Drive, after, calibrated, errors_m, grove, true_xy

GUEST_FROM_HOST = Motion(1.0, Rotation.from_rotvec([0.02, 0, 2.0]).as_matrix(), np.array([500.0, -900, 7]))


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


def test_a_narrow_overlap_gives_the_motion_and_the_clock():
    rng = np.random.default_rng(0)
    both = sounds(rng)
    host, guest = both[both["position_m"][:, 0] < 150], as_guest(both[both["position_m"][:, 0] > -150], rng)
    seam = find_seam(guest, host, 1.0, 3.5, Effort())
    assert seam.shift_s == pytest.approx(1.2, abs=0.01)
    assert (
        np.abs(seam.motion.apply(GUEST_FROM_HOST.apply(both["position_m"])) - both["position_m"])[:, :2].max()
        < 15
    )


@pytest.mark.parametrize("seed", range(10))
def test_frames_that_share_nothing_have_no_seam(seed):
    rng = np.random.default_rng(seed)
    guest, host = sounds(rng, 400), sounds(rng)
    guest["sigma_m"] = host["sigma_m"] = 30
    assert find_seam(guest, host, 1.0, 0.4, Effort()) is None
    assert not len(shared_places_m(guest, host))


def test_one_shared_camp_gives_no_seam_but_is_known_to_be_shared():
    rng = np.random.default_rng(1)
    camp = sounds(rng, 200)
    camp["position_m"] = [100.0, 100.0, 0.0]
    host, guest = (np.sort(np.concatenate([camp, sounds(rng, 300)]), order="time_s") for _ in range(2))
    guest = as_guest(guest, rng)
    assert find_seam(guest, host, 1.0, 3.5, Effort()) is None
    at_camp = (
        np.linalg.norm(
            shared_places_m(guest, host) - GUEST_FROM_HOST.apply(camp["position_m"])[0, :2], axis=1
        )
        < 50
    )
    assert at_camp.sum() > 150
    assert at_camp.mean() > 0.9


def test_two_frames_become_one_with_a_new_name_when_arrays_fill_the_gap():
    world = grove(2, 480.0, num_arrays=160)
    x_m = true_xy(world, np.arange(160)).real
    gap = np.flatnonzero(np.abs(x_m - np.median(x_m)) < 750)
    reports = world.reports[~np.isin(world.reports["array"], gap) | after(world, world.reports, gap, 260)]
    drive = Drive(world, reports).until(260)
    earlier = {frame.name for frame in drive.last.frames}
    assert len(earlier) >= 2
    last = drive.until(480).last
    assert len(last.frames) == 1
    assert last.frames[0].name not in earlier
    assert len(calibrated(last)) > 144
    assert np.median(np.abs(errors_m(world, last))) < 4
