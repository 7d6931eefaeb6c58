import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from soundfix.calibrate.georeference.tying import Tying
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.calibration import PLACEMENT, REGION, Calibration, Frame
from soundfix.model.earth import projection
from soundfix.model.location import SIGMAS_95
from soundfix.model.measurement import Sensing
from soundfix.model.report import Roster
from soundfix.model.tie import MIRRORED, Tie

SHIFT_M, NUM_TIES = 40.0, 12


def eastern_covariance_m2(heading_rad, swing, ties_west_of_m):
    """Tie a map whose eastern end has a crest shift to the east, and is out by `swing` times that."""
    rng, placements, roster = np.random.default_rng(0), np.zeros(150, PLACEMENT), Roster()
    true_m = rng.uniform(-1800, 1800, (len(placements), 3)) * [1, 1, 0]
    shift_m = np.outer(true_m[:, 0] > 900, [SHIFT_M, 0, 0])
    turn = Rotation.from_euler("z", heading_rad)
    placements["position_m"] = turn.apply(true_m + swing * shift_m)
    placements["crest_shift_m"] = turn.apply(shift_m)[:, :2]
    placements["array"] = [roster.arrays.add(f"a{row}") for row in range(len(placements))]
    placements["frame_from_array"], placements["sensing"] = np.eye(3), Sensing.FULL
    placements["until_s"] = np.inf
    regions = np.zeros(1, REGION)
    regions["speed_mps"] = 343.0
    working_map = WorkingMap.resume(
        Calibration((Frame("f1", scale_sigma=0.002),), regions, placements=placements)
    )
    lon, lat = projection((10.0, 20.0))(*true_m[:, :2].T, inverse=True)
    rows = np.flatnonzero(true_m[:, 0] < ties_west_of_m)[:NUM_TIES]
    tying = Tying(working_map, roster, (), 0.0)
    tying.set_ties([Tie(f"a{row}", lat[row], lon[row], 3.0) for row in rows])
    tied = tying.apply(working_map.placements["shown"])
    assert tied.frames[0].origin_lat_lon
    assert not tied.rejected
    return tied.placements["shared_covariance_m2"][true_m[:, 0].argmax()]


@pytest.mark.parametrize("heading_rad", [0.0, 0.8, np.pi / 2])
def test_a_crest_shift_keeps_its_direction_on_the_earth(heading_rad):
    (east_m2, skew_m2), (_, north_m2) = eastern_covariance_m2(heading_rad, 1.0, 500)
    assert east_m2 > SHIFT_M**2 > 2 * north_m2
    assert abs(skew_m2) < 0.05 * east_m2


def test_only_ties_on_a_slope_that_has_not_swung_narrow_its_ellipses():
    def sigma_m(swing, ties_west_of_m):
        return eastern_covariance_m2(0.0, swing, ties_west_of_m)[0, 0] ** 0.5

    assert SHIFT_M / 2 < sigma_m(0.0, np.inf) < 0.7 * SHIFT_M
    assert sigma_m(0.0, 500) > SHIFT_M
    assert sigma_m(1.5, np.inf) > SHIFT_M


def bent_site(num_ties, bend_m, claim_m=6.0):
    """Return the usual shared sigma of a map that may bend by 5 m, and is out by a wave of this height."""
    rng, placements, roster = np.random.default_rng(0), np.zeros(512, PLACEMENT), Roster()
    true_m = rng.uniform(-3000, 3000, (len(placements), 2))
    placements["position_m"][:, :2] = true_m + bend_m * np.sin(true_m[:, ::-1] / 500)
    placements["array"] = [roster.arrays.add(f"a{row}") for row in range(len(placements))]
    placements["frame_from_array"], placements["sensing"] = np.eye(3), Sensing.FULL
    placements["until_s"], placements["bending_covariance_m2"] = np.inf, 5.0**2 * np.eye(2)
    regions = np.zeros(1, REGION)
    regions["speed_mps"] = 343.0
    working_map = WorkingMap.resume(
        Calibration((Frame("f1", scale_sigma=0.002),), regions, placements=placements)
    )
    lon, lat = projection((10.0, 20.0))(*(true_m + rng.normal(0, 6 / 1.51, true_m.shape)).T, inverse=True)
    tying = Tying(working_map, roster, (), 0.0)
    tying.set_ties([Tie(f"a{row}", lat[row], lon[row], claim_m) for row in range(num_ties)])
    return (
        np.median(tying.apply(working_map.placements["shown"]).placements["shared_covariance_m2"][:, 0, 0])
        ** 0.5
    )


@pytest.mark.parametrize("claim_m", [6.0, 15.0], ids=["honest phones", "modest phones"])
def test_many_ties_measure_the_bending_whatever_they_claim(claim_m):
    straight_m, bent_m, more_bent_m = (bent_site(512, bend_m, claim_m) for bend_m in (0.0, 7.0, 10.0))
    assert straight_m < 4.0 < 5.5 < bent_m < more_bent_m


def test_a_few_ties_leave_the_bending_in_doubt():
    assert bent_site(8, 0.0) > 5.0


def islands(*counts, blunder_m=0j, sign=1):
    """Tie islands that have so many ties, of which the first is a blunder. Return the true places too."""
    rng, placements, roster = np.random.default_rng(0), np.zeros(40 * len(counts), PLACEMENT), Roster()
    placements["array"] = [roster.arrays.add(f"a{row}") for row in range(len(placements))]
    placements["region"], placements["until_s"] = placements["array"] // 40, np.inf
    placements["position_m"][:, :2] = rng.uniform(-800, 800, (len(placements), 2))
    placements["frame_from_array"], placements["sensing"] = np.eye(3), Sensing.FULL
    regions = np.zeros(len(counts), REGION)
    regions["frame"], regions["speed_mps"] = range(len(counts)), 343.0
    frames = tuple(Frame(f"f{frame}", scale_sigma=0.002) for frame in range(len(counts)))
    working_map = WorkingMap.resume(Calibration(frames, regions, placements=placements))
    x_m, y_m, _ = placements["position_m"].T
    lon, lat = projection((10.0, 20.0))(x_m + 4000 * placements["region"], y_m, inverse=True)
    rows = [40 * frame + k for frame, count in enumerate(counts) for k in range(count)]
    tying = Tying(working_map, roster, (), 0.0)
    ties = [Tie(f"a{row}", sign * lat[row], lon[row], 5.0) for row in rows]
    out_lon, out_lat = projection((10.0, 20.0))(
        x_m[0] + blunder_m.real, y_m[0] + blunder_m.imag, inverse=True
    )
    tying.set_ties([Tie("a0", sign * out_lat, out_lon, 5.0), *ties[1:]])
    return tying.apply(working_map.placements["shown"]), (lon, lat)


@pytest.mark.parametrize("count", [2, 3])
def test_an_island_with_few_of_the_ties_covers_a_blunder_among_them_or_is_not_tied(count):
    covered = []
    for blunder_m in 60 * np.exp(2j * np.pi * np.arange(24) / 24):
        tied, lon_lat = islands(count, 8 - count, blunder_m=blunder_m)
        if origin := tied.frames[0].origin_lat_lon:
            own = tied.placements[:40]
            error_m = own["position_m"][:, :2] - np.column_stack(projection(origin)(*lon_lat))[:40]
            weighed = np.linalg.solve(own["shared_covariance_m2"], error_m[:, :, None])[:, :, 0]
            covered.append(np.mean(np.vecdot(error_m, weighed) < SIGMAS_95**2))
    assert covered and min(covered) >= 0.95


@pytest.mark.parametrize("counts", [(2, 6), (3, 3, 2)])
def test_an_island_with_two_ties_is_not_tied_while_another_shows_that_they_lack_their_signs(counts):
    assert all(frame.origin_lat_lon for frame in islands(*counts)[0].frames)
    tied = islands(*counts, sign=-1)[0]
    assert not any(frame.origin_lat_lon for frame in tied.frames)
    assert [MIRRORED in cause for _, cause in tied.rejected] == [True] * 8
