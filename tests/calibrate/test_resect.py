import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from soundfix.calibrate.resect.case import HEARD, LANDMARK, NUM_UNKNOWNS, Case, Guess, RoughClock, sigmas
from soundfix.calibrate.resect.fit import Fit, linearise
from soundfix.calibrate.resect.search import find_clock, find_placement
from soundfix.calibrate.resect.vote import Atlas, Scope
from soundfix.model.calibration import Refusal
from soundfix.model.measurement import Sensing, read_direction

POSITION_M, OFFSET_S = np.array([430.0, -210.0, 5.0]), 1.7
ANY_CLOCK = Scope(RoughClock(0.0, 2.0))


def scene(turn, seed=0, along_a_track=False, noise=0.0, spots_m=None):
    """An array that reports every sound within 600 m."""
    rng, landmarks = np.random.default_rng(seed), np.zeros(900, LANDMARK)
    landmarks["time_s"] = np.sort(rng.uniform(0, 120, 900))
    landmarks["position_m"] = rng.uniform(-1, 1, (900, 3)) * [2000, 0 if along_a_track else 2000, 0]
    if spots_m is not None:
        landmarks["position_m"][:, :2] = rng.choice(spots_m, 900) + rng.normal(0, 15, (900, 2))
        landmarks = landmarks[::8].copy()
    for name, value in {"speed_mps": 340, "onset_sigma_s": 0.003, "half_range_m": 600, "weight": 1}.items():
        landmarks[name] = value
    path_m = landmarks["position_m"] - POSITION_M
    range_m = np.linalg.norm(path_m, axis=1)
    near = range_m < 600
    heard = np.zeros(near.sum(), HEARD)
    heard["array_time_s"] = (landmarks["time_s"] + range_m / 340)[near] + rng.normal(
        OFFSET_S, 0.003 * noise, len(heard)
    )
    doa = turn.inv().apply((path_m / range_m[:, None])[near]) + rng.normal(0, 0.05 * noise, (len(heard), 3))
    heard["doa"] = doa / np.linalg.norm(doa, axis=1, keepdims=True)
    heard["azimuth_sigma_rad"], heard["elevation_sigma_rad"], heard["chance_hz"] = 0.05, 0.05, 0.1
    return Case(np.sort(heard, order="array_time_s"), landmarks, 0.0)


def seek(case, scope=ANY_CLOCK):
    return find_placement(case.heard, Atlas(case.landmarks), scope, 0.0)


@pytest.mark.parametrize("angles", [(0.3, 2.0), (np.pi - 0.3, -1.0), (1.3, 0.5)])
def test_with_no_noise_any_orientation_is_found_exactly(angles):
    turn = Rotation.from_euler("xz", angles)
    guess = seek(scene(turn)).guess
    assert np.abs(guess.position_m - POSITION_M)[:2].max() < 0.1
    assert (Rotation.from_matrix(guess.frame_from_array) * turn.inv()).magnitude() < 0.005
    assert guess.offset_s == pytest.approx(OFFSET_S, abs=3e-4)


def test_its_sigmas_cover_its_errors():
    fits = [seek(scene(Rotation.identity(), seed, noise=1.0)) for seed in range(30)]
    errors = np.array([(found.guess.position_m - POSITION_M)[:2] / found.sigmas[:2] for found in fits])
    assert 0.7 < errors.std() < 1.3


def test_sounds_along_one_track_leave_a_mirror_image_and_so_no_answer():
    assert seek(scene(Rotation.identity(), along_a_track=True, noise=1.0)) == Refusal.RIVAL


@pytest.mark.parametrize(("count", "placed"), [(3, False), (7, True)])
def test_it_takes_several_spots_however_often_each_sounds(count, placed):
    spots = np.linspace(250, 500, count) * np.exp(1j * np.linspace(0, 4.5, count))
    case = scene(Rotation.identity(), noise=1.0, spots_m=POSITION_M[:2] + np.c_[spots.real, spots.imag])
    assert isinstance(seek(case), Fit) == placed


def test_a_clock_known_from_receipt_saves_nine_votes_in_ten_and_gives_the_same_place():
    case, votes = scene(Rotation.identity(), noise=1.0), []
    for scope in (ANY_CLOCK, Scope(RoughClock(OFFSET_S + 0.03, 0.03), upside_down=False)):
        found = find_placement(case.heard, atlas := Atlas(case.landmarks), scope, 0.0)
        assert np.abs(found.guess.position_m - POSITION_M)[:2].max() < 1.0
        votes.append(atlas.num_votes)
    assert votes[1] < votes[0] / 10


def test_a_search_keeps_within_its_reach():
    case = scene(Rotation.identity(), noise=1.0)
    assert isinstance(seek(case, ANY_CLOCK._replace(centre_m=POSITION_M + 300, reach_m=600.0)), Fit)
    assert seek(case, ANY_CLOCK._replace(centre_m=POSITION_M - 1500, reach_m=600.0)) == Refusal.NO_MATCH


@pytest.mark.parametrize("seed", range(5))
def test_reports_of_other_sounds_give_neither_a_placement_nor_a_clock(seed):
    case = Case(scene(Rotation.identity(), seed).heard, scene(Rotation.identity(), seed + 10).landmarks, 0.0)
    assert seek(case) == Refusal.NO_MATCH
    assert find_clock(case, Guess(POSITION_M, np.eye(3), 0.0, 0.0, 0.0), sigmas()) == Refusal.NO_MATCH


def test_four_reports_give_a_clock():
    case = scene(Rotation.identity(), noise=1.0).part(slice(4))
    found = find_clock(case, Guess(POSITION_M, np.eye(3), 0.0, 0.0, 0.0), sigmas())
    assert found.guess.offset_s == pytest.approx(OFFSET_S, abs=0.005)


def test_the_rows_are_the_derivatives_of_the_errors():
    landmark = np.rec.array(scene(Rotation.identity()).landmarks)[0]
    landmark["position_m"] = [700.0, 150.0, 60.0]
    toward = (landmark["position_m"] - POSITION_M) / np.linalg.norm(landmark["position_m"] - POSITION_M)

    def rows(step):
        result, doa = np.zeros((3, NUM_UNKNOWNS + 1)), Rotation.from_rotvec(step[3:6]).apply(toward)
        reading = read_direction(doa, Rotation.from_rotvec(step[3:6]).apply([0, 0, 1]), Sensing.FULL)
        linearise(landmark, POSITION_M + step[:3], 5.0 - step[6] - 3.0 * step[7], 3.0, reading, result)
        return result

    numeric = np.column_stack(
        [(rows(-step) - rows(step))[:, -1] / 2e-4 for step in 1e-4 * np.eye(NUM_UNKNOWNS)]
    )
    assert np.allclose(rows(np.zeros(NUM_UNKNOWNS))[:, :-1], numeric, atol=1e-6)
