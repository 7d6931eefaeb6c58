"""The one measurement model, run as plain Python."""

import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from soundfix.model import measurement as model
from soundfix.model.measurement import Sensing
from soundfix.model.sensing import SIDES, count_side, judge_sensing, sensing_of
from tests.support.model.measurement import as_reported

SPEED_MPS, WIND_MPS = 340.0, np.array([7.0, -3.0])


def sighting(seed, sensing, noise):
    """Return a sound's offset, a tilted array's orientation, and its report."""
    rng = np.random.default_rng(seed)
    offset_m = rng.normal(0, [300, 300, 100])
    turn = Rotation.from_rotvec(rng.normal(0, [0.3, 0.3, 0])) * Rotation.from_rotvec(
        [0, 0, rng.uniform(0, 7)]
    )
    apparent = offset_m / np.linalg.norm(offset_m) + np.append(WIND_MPS, 0) / SPEED_MPS
    doa = turn.inv().apply(apparent) + rng.normal(0, noise, 3)
    return offset_m, turn, as_reported(doa[None] / np.linalg.norm(doa), sensing)[0]


def compared(offset_m, turn, doa, sensing, air=(0, 0, 0)):
    path = model.trace(offset_m, SPEED_MPS + air[0], WIND_MPS + air[1:])
    return path, model.aim(path, model.read_direction(turn.apply(doa), turn.apply([0, 0, 1]), sensing))


@pytest.mark.parametrize("sensing", Sensing)
def test_a_noiseless_report_of_any_kind_of_array_has_no_error(sensing):
    for seed in range(20):
        _, seen = compared(*sighting(seed, sensing, 0.0), sensing)
        assert (seen.azimuth.error_rad, seen.elevation.error_rad) == pytest.approx((0, 0), abs=1e-9)


@pytest.mark.parametrize("sensing", Sensing)
@pytest.mark.parametrize("seed", range(4))
def test_every_slope_matches_finite_differences_far_from_the_report(sensing, seed):
    offset_m, turn, doa = sighting(seed, sensing, 0.3)

    def errors(step):
        turned = Rotation.from_rotvec(step[3:6]) * turn
        path, seen = compared(offset_m + step[:3], turned, doa, sensing, step[6:])
        return np.array([model.travel_s(path), seen.azimuth.error_rad, seen.elevation.error_rad])

    numeric = np.column_stack([(errors(step) - errors(-step)) / 2e-4 for step in 1e-4 * np.eye(9)])
    path, seen = compared(offset_m, turn, doa, sensing)
    by_time = [*model.time_by_sound(path), 0, 0, 0, *model.time_by_air(path)]
    assert numeric[0] == pytest.approx(by_time, rel=1e-5, abs=1e-10)
    for row, angle in zip(numeric[1:], (seen.azimuth, seen.elevation), strict=True):
        slopes = model.angle_by_sound, model.angle_by_turn, model.angle_by_wind
        stated = np.concatenate([slope(path, angle) for slope in slopes])
        assert np.delete(row, 6) == pytest.approx(stated, rel=1e-4, abs=1e-8)


def test_a_folded_elevation_counts_only_away_from_the_arrays_plane_and_an_azimuth_has_none():
    def worth(rise_m, sensing):
        return compared([400, 0, rise_m], Rotation.identity(), [1, 0, 0], sensing)[1].elevation_worth

    assert [worth(-300, sensing) for sensing in Sensing] == pytest.approx([1, 0.9, 0], abs=0.01)
    assert [worth(0, sensing) for sensing in Sensing] == [1, 0, 0]


@pytest.mark.parametrize("sensing", Sensing)
@pytest.mark.parametrize("lean_rad", [0.5, 2.8])
def test_a_level_sound_is_the_likeliest_direction_of_a_tilted_array(sensing, lean_rad):
    turn, bearing_rad = Rotation.from_rotvec([lean_rad, 0, 0]), np.linspace(0, 6, 13)
    level = np.column_stack([np.cos(bearing_rad), np.sin(bearing_rad), 0 * bearing_rad])
    for true, doa in zip(level, as_reported(turn.inv().apply(level), sensing), strict=True):
        reading = model.read_direction(turn.apply(doa), turn.apply([0, 0, 1]), sensing)
        assert model.likeliest_direction(reading) == pytest.approx(true, abs=0.003)


@pytest.mark.parametrize("sensing", Sensing)
@pytest.mark.parametrize("offset_m", [[0, 0, 0], [0, 0, 90], [-90, 0, 0]])
@pytest.mark.parametrize("doa", [[0, 0, 0], [0, 0, 1], [1, 0, 0]])
def test_no_geometry_gives_a_number_that_is_not_finite(sensing, offset_m, doa):
    _, seen = compared(offset_m, Rotation.identity(), doa, sensing, (0, *-WIND_MPS))
    assert np.isfinite([[angle.error_rad, *angle.slope] for angle in seen[:2]]).all()


def test_what_an_array_measures_is_learned_and_follows_a_change_of_firmware():
    doa = Rotation.random(600, rng=1).apply([1, 0, 0])
    tally = np.zeros(SIDES)
    assert judge_sensing(tally, Sensing.FOLDED) == Sensing.FOLDED
    for sensing in (Sensing.FULL, Sensing.FOLDED, Sensing.AZIMUTH, Sensing.FULL):
        reported = as_reported(doa, sensing).round(3)
        for z in reported[:, 2]:
            count_side(tally, z)
        assert judge_sensing(tally) == sensing == sensing_of(np.vstack([reported[:12], np.zeros((30, 3))]))
    assert sensing_of(as_reported(doa, Sensing.FOLDED) * [1, 1, -1]) == Sensing.FOLDED
