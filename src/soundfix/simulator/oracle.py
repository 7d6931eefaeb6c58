"""The oracle: weighted least squares, given the true geometry, clocks, grouping, air and noise levels."""

from dataclasses import dataclass

import numpy as np
from scipy.sparse import csr_array
from scipy.spatial.transform import Rotation

from soundfix.model.arrays import Floats, Ints, Mask
from soundfix.simulator.world import World

MIN_REPORTS = 3
_STEPS = 5  # of Gauss-Newton from the true position; a further one moves the median by under a millimetre
_WIDE_PRIOR = np.diag([1e-6, 1e-6, 1e-6, 1e-2])  # 1 km and 10 s: only keeps a degenerate fit finite
_MAX_STEP_M = 50.0
_REPORTS_PER_BATCH = 200_000


class Sightings:
    """Direct reports, set against the truth. A source is a row of x, y, z and seconds after the sound."""

    def __init__(self, world: World, rows: Ints) -> None:
        origins = world.origins[rows]
        events, placements = world.events[origins["event"]], world.placements[origins["placement"]]
        self.event: Ints = origins["event"]
        self.true_source: Floats = np.pad(events["position_m"], ((0, 0), (0, 1)))
        self.listener_m: Floats = placements["position_m"]
        sigmas = np.column_stack(
            [origins[f"sigma_{name}"] for name in ("time_s", "azimuth_rad", "elevation_rad")]
        )
        self.weights: Floats = np.nan_to_num(1 / sigmas)
        self.weights[world.reports["reliability"][rows] == 0, 1:] = 0
        self._speed_mps = events["speed_mps"]
        self._wind_mps = np.pad(events["wind_mps"], ((0, 0), (0, 1)))
        self._onset_s = origins["time_s"] - events["time_s"]
        self._map_from_array = Rotation.from_quat(placements["orientation"], scalar_first=True).as_matrix()
        hand = -1 if "mirrored" in world.header.effects else 1
        self._angles_rad = _angles_rad(world.reports["doa"][rows] * np.array([1.0, hand, 1.0]))

    def linearise(self, source: Floats) -> tuple[Floats, Floats]:
        """(n, 3) residuals of onset, azimuth and elevation, and the prediction's (n, 3, 4) Jacobian."""
        away_m = source[:, :3] - self.listener_m
        along = -np.vecdot(away_m, self._wind_mps)
        net = self._speed_mps**2 - np.vecdot(self._wind_mps, self._wind_mps)
        root = np.sqrt(along**2 + net * np.vecdot(away_m, away_m))
        travel_s = (root - along) / net
        seen_m = away_m + self._wind_mps * travel_s[:, None]  # the wavefront's centre drifts downwind
        slowness = seen_m / root[:, None]

        local_m = np.vecmat(seen_m, self._map_from_array)
        x, y, z = local_m.T
        flat2 = x * x + y * y
        azimuth_by_local = np.column_stack([-y, x, 0 * z]) / flat2[:, None]
        elevation_by_local = (
            np.column_stack([-x * z, -y * z, flat2]) / (np.sqrt(flat2) * (flat2 + z * z))[:, None]
        )
        jacobian = np.zeros((len(source), 3, 4))
        jacobian[:, 0, :3], jacobian[:, 0, 3] = slowness, 1
        for row, by_local in enumerate((azimuth_by_local, elevation_by_local), 1):
            by_seen = np.matvec(self._map_from_array, by_local)
            jacobian[:, row, :3] = by_seen + np.vecdot(by_seen, self._wind_mps)[:, None] * slowness
        off_rad = (self._angles_rad - _angles_rad(local_m) + np.pi) % (2 * np.pi) - np.pi
        return np.column_stack([self._onset_s - source[:, 3] - travel_s, off_rad]), jacobian


@dataclass(frozen=True, slots=True)
class OracleFixes:
    """Row for row with the world's events; NaN unless it is a bang that MIN_REPORTS arrays heard."""

    offset_m: Floats  # (n, 2) from the true position
    covariance_m2: Floats  # (n, 2, 2)


def oracle_fixes(world: World, wanted: Mask | np.bool_ = np.True_) -> OracleFixes:
    fixes = OracleFixes(np.full((len(world.events), 2), np.nan), np.full((len(world.events), 2, 2), np.nan))
    rows = np.flatnonzero(world.direct)
    rows = rows[(wanted & world.bangs & (world.num_direct() >= MIN_REPORTS))[world.origins["event"][rows]]]
    num_batches = -(-len(rows) // _REPORTS_PER_BATCH)
    for batch in range(num_batches):
        sightings = Sightings(world, rows[world.origins["event"][rows] % num_batches == batch])
        event, offset, covariance = _fit(sightings)
        fixes.offset_m[event], fixes.covariance_m2[event] = offset[:, :2], covariance[:, :2, :2]
    return fixes


def _fit(sightings: Sightings) -> tuple[Ints, Floats, Floats]:
    event, slot = np.unique(sightings.event, return_inverse=True)
    sum_by_event = csr_array((np.ones(len(slot)), (slot, np.arange(len(slot)))))
    offset = np.zeros((len(event), 4))
    for _ in range(_STEPS):
        residual, jacobian = sightings.linearise(sightings.true_source + offset[slot])
        jacobian *= sightings.weights[:, :, None]
        information = (sum_by_event @ (jacobian.mT @ jacobian).reshape(-1, 16)).reshape(-1, 4, 4)
        covariance = np.linalg.inv(information + _WIDE_PRIOR)
        step = np.matvec(covariance, sum_by_event @ np.vecmat(residual * sightings.weights, jacobian))
        offset += step / np.maximum(np.linalg.norm(step, axis=1, keepdims=True) / _MAX_STEP_M, 1)
    return event, offset, covariance


def _angles_rad(direction: Floats) -> Floats:
    x, y, z = direction.T
    return np.column_stack([np.arctan2(y, x), np.arctan2(z, np.hypot(x, y))])
