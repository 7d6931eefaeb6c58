"""Ties from before a site was rehung hold it only as well as the arrays' moves cancel out."""

import numpy as np
import pytest

from soundfix.calibrate.georeference.tying import Tying
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.calibration import GAP, PLACEMENT, REGION, Calibration, Frame
from soundfix.model.earth import projection
from soundfix.model.measurement import Sensing
from soundfix.model.report import Roster
from soundfix.model.tie import Tie
from tests.support.calibrate.driving import calibrated, present
from tests.support.calibrate.plain import Plain

NUM_ARRAYS, NUM_TIES, REHUNG_S, GAP_S = 30, 8, 1.8e9, 600.0


def rehung(seed, sigma_m=15.0, apart_s=0.0, num_moved=NUM_ARRAYS, tied=(0,)):
    """Return the errors and covariances of the old placements and the new. `tied` says which have ties."""
    rng, roster = np.random.default_rng(seed), Roster()
    arrays = np.array([roster.arrays.add(f"a{array}") for array in range(NUM_ARRAYS)])
    moves_m = rng.normal(0, sigma_m, (num_moved, 2))
    old_m = rng.uniform(-800, 800, (NUM_ARRAYS, 2))
    true_m = np.vstack([old_m, old_m[:num_moved] + moves_m])
    placements, gaps = np.zeros(len(true_m), PLACEMENT), np.zeros(num_moved, GAP)
    gaps["array"], gaps["until_s"] = arrays[:num_moved], REHUNG_S + apart_s * arrays[:num_moved]
    gaps["from_s"] = gaps["rebooted_s"] = gaps["until_s"] - GAP_S
    placements["array"], placements["position_m"][:, :2] = np.append(arrays, gaps["array"]), true_m
    placements["position_m"][NUM_ARRAYS:, :2] -= moves_m.mean(axis=0)
    placements["frame_from_array"], placements["sensing"] = np.eye(3), Sensing.FULL
    placements["from_s"], placements["until_s"] = -np.inf, np.inf
    placements["until_s"][:num_moved] = placements["from_s"][NUM_ARRAYS:] = gaps["until_s"]
    regions = np.zeros(1, REGION)
    regions["speed_mps"] = 343.0
    frames = (Frame("f1", scale_sigma=0.002),)
    working_map = WorkingMap.resume(Calibration(frames, regions, placements=placements, gaps=gaps))
    working_map.know_arrays(NUM_ARRAYS)
    working_map.gaps.heard_s[:] = np.inf
    lon, lat = projection((10.0, 20.0))(*true_m.T, inverse=True)
    tying = Tying(working_map, roster, (), 0.0)
    tying.set_ties(
        [
            Tie(f"a{array}", lat[row], lon[row], 3.0, REHUNG_S + (2 * side - 1) * 2 * GAP_S)
            for side in tied
            for array, row in enumerate(side * NUM_ARRAYS + arrays[:NUM_TIES])
        ]
    )
    found = tying.apply(working_map.placements["shown"])
    true_m = np.column_stack(projection(found.frames[0].origin_lat_lon)(lon, lat))
    errors_m = found.placements["position_m"][:, :2] - true_m
    covariances_m2 = found.placements["shared_covariance_m2"]
    return [(errors_m[rows], covariances_m2[rows]) for rows in np.split(np.arange(len(lon)), [NUM_ARRAYS])]


def sizes_m(**how):
    return np.array([np.median(m2[:, 0, 0]) ** 0.5 for _, m2 in rehung(1, **how)])


@pytest.mark.parametrize("side", [0, 1], ids=["tied before", "tied after"])
def test_the_ellipses_of_the_map_without_ties_allow_for_the_mean_move(side):
    missed = []
    for seed in range(20):
        errors_m, covariances_m2 = rehung(seed, tied=[side])[1 - side]
        missed.append(
            np.vecdot(errors_m, np.linalg.solve(covariances_m2, errors_m[..., None])[..., 0]) > 5.99
        )
    assert np.mean(missed) < 0.05


def test_the_map_that_has_the_ties_is_not_widened():
    assert sizes_m()[0] < 1.1 * sizes_m(sigma_m=0.0)[0]


@pytest.mark.parametrize(
    "how",
    [{"sigma_m": 0.5}, {"apart_s": 2 * GAP_S}, {"num_moved": 10}, {"tied": [0, 1]}],
    ids=["same trees", "one at a time", "a minority", "tied again"],
)
def test_ellipses_stay_small_where_something_else_holds_the_new_map(how):
    assert sizes_m(**how)[1] < 1.2 * sizes_m(sigma_m=0.0)[1]


def test_arrays_that_were_taken_down_are_not_taken_to_hang_exactly_where_they_did():
    plain, arrays = Plain(1), range(25)
    plain.put(arrays, plain.grid())
    plain.sounds(0, 115, 1.5)
    moves_m = plain.rng.normal(0, 6, (len(arrays), 2)) @ [1, 1j]
    plain.put(arrays, moves_m + list(plain.places.values()))
    plain.sounds(200, 300, 1.5)
    drive = plain.drive(300)
    found = next(found for at_s, found in drive.epochs if at_s > 200 and len(calibrated(found)) > 20)
    sigmas_m = present(found, calibrated(found))["position_sigma_m"]
    assert np.mean(plain.map_errors_m(found, arrays) > 2.45 * sigmas_m) < 0.25
