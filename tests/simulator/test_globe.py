"""Large worlds lie on the real Earth."""

from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pyproj
import pytest

from soundfix.simulator.globe import paths_m
from soundfix.simulator.lines import Origin
from soundfix.simulator.scenario import SCENARIOS
from soundfix.simulator.scoring.alignment import offsets_on_earth
from soundfix.simulator.stage import draw_stage

ORIGINS = [(-24.0, 31.5), (59.0, 179.9)]
CORNER_M = np.array([150e3, -90e3, 400.0])


@pytest.mark.parametrize("origin", ORIGINS)
def test_a_path_is_what_a_surveyor_at_the_listener_would_measure(origin):
    source_m = CORNER_M + np.random.default_rng(0).uniform(-1000, 1000, (50, 3)) * [1, 1, 0.1]
    to_world = Origin(*origin).projection()
    lon, lat = to_world(*CORNER_M[:2], inverse=True)
    seen = pyproj.Transformer.from_pipeline(
        "+proj=pipeline +step +proj=cart +ellps=WGS84 "
        f"+step +proj=topocentric +ellps=WGS84 +lon_0={lon} +lat_0={lat} +h_0={CORNER_M[2]}"
    )
    east_m, north_m, up_m = seen.transform(*to_world(*source_m.T[:2], inverse=True), source_m[:, 2])
    back_deg = pyproj.Geod(ellps="WGS84").inv(lon, lat, *origin[::-1])[0]

    toward_m = -paths_m(origin, source_m, np.tile(CORNER_M, (50, 1)))

    # Both are turned so that the way back to the origin is the real axis.
    ours_m = toward_m[:, :2] @ [1, 1j] / np.sign(-CORNER_M[:2] @ [1, 1j])
    assert ours_m == pytest.approx((east_m + 1j * north_m) * np.exp(1j * np.radians(back_deg - 90)), abs=1e-4)
    assert toward_m[:, 2] == pytest.approx(up_m, abs=1e-4)
    assert np.abs(toward_m - (source_m - CORNER_M)).max() > 0.05


@pytest.mark.parametrize("origin", ORIGINS)
def test_the_scorer_measures_errors_east_and_true_north_at_a_far_corner(origin):
    world = SimpleNamespace(header=SimpleNamespace(origin=Origin(*origin)))
    true = world.header.origin.projection()(*CORNER_M[:2], inverse=True)
    given = pyproj.Geod(ellps="WGS84").fwd(*true, 30.0, 20.0)[:2]
    assert offsets_on_earth(world, np.array([given]), CORNER_M[None])[0] == pytest.approx(
        [10, 17.32], abs=0.01
    )


@pytest.mark.parametrize(("name", "is_round"), [("fernmoor", False), ("park", False), ("province", True)])
def test_only_large_worlds_are_round(name, is_round):
    stage = draw_stage(replace(SCENARIOS[name], duration_s=1.0), 1)
    assert stage.air.origin_deg == (stage.origin_deg if is_round else None)
