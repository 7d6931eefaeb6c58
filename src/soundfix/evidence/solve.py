"""Solves a sound's position from an evidence file alone.

It is a plain robust least-squares fit that shares no solver with the locator, so that it checks the locator.
It starts from the reports, and never from the published position. A bang is fitted to times and directions.
A lasting or moving source has no onsets, so it is fitted to directions, with a velocity.
"""

import math

import msgspec
import numpy as np
from scipy.optimize import least_squares

from soundfix.evidence.record import Fix
from soundfix.model.arrays import Floats
from soundfix.model.ground import plane_shares
from soundfix.model.location import Location
from soundfix.model.measurement import Sensing

# By sort, the sigma of a source's speed along each axis: a sawyer walks, and a vehicle follows a track.
_VELOCITY_SIGMA_MPS = {"lasting": 0.4, "moving": 9.0}
# A source is taken to be on the ground, but less firmly beyond this many squared sigmas, as on a hill.
_HILL_MISFIT = 4.0
_START_ASIDE_M = 30.0  # at an array's own place there is no direction
_TOLERANCE = 1e-6  # of the cost; it leaves the position within centimetres of the best


class Fit:
    """The reports of one fix. A state is x, y, z, the time less the published one, and a velocity."""

    def __init__(self, fix: Fix) -> None:
        seen, self._fix = fix.observations, fix
        self.positions_m = np.array([each.position_m for each in seen])
        self._axes = np.array([each.frame_from_array for each in seen])
        self._doa = np.array([each.report.doa or (1.0, 0.0, 0.0) for each in seen])
        self._is_folded = np.array([each.sensing == Sensing.FOLDED for each in seen])
        times_s = [each.clock.site_time_s(each.report.time) if each.clock else None for each in seen]
        self._heard_s = np.nan_to_num(np.array(times_s, float) - (fix.line.time or 0.0))
        self._lag_s = np.array([each.lag_s for each in seen])
        self.sigmas = np.array([each.sigmas for each in seen], float)
        """(n, 3), with NaN for what is not used."""
        toward = np.matvec(self._axes, self._doa)
        self.bearings_rad = np.where(np.isnan(self.sigmas[:, 1]), np.nan, np.arctan2(*toward.T[1::-1]))
        """Anticlockwise from +x."""

    def residuals(self, state: Floats) -> Floats:
        """Return (n, 3): reported less predicted time, azimuth and elevation, or NaN where one is not used.

        The angles are about the array's own top, and an azimuth is measured along the sky.
        """
        offset_m, speed_mps = state[:3] - self.positions_m, self._fix.speed_mps
        made_s = self._heard_s - np.linalg.norm(offset_m, axis=1) / speed_mps
        offset_m[:, :2] += made_s[:, None] * state[4:]
        range_m = np.maximum(np.linalg.norm(offset_m, axis=1), 1e-3)
        toward, wind_mps = offset_m / range_m[:, None], np.array([*self._fix.wind_mps, 0.0])
        late_s = self._heard_s - self._lag_s - state[3] - range_m / (speed_mps - toward @ wind_mps)
        azimuth, elevation = self._angles(np.vecmat(toward + wind_mps / speed_mps, self._axes))
        heard_azimuth, heard_elevation = self._angles(self._doa)
        aside = ((heard_azimuth - azimuth + math.pi) % math.tau - math.pi) * np.cos(heard_elevation)
        residuals = np.column_stack([late_s, aside, heard_elevation - elevation])
        return np.where(np.isnan(self.sigmas), np.nan, residuals)

    def published_residuals(self) -> Floats:
        """Return those of the published position. A line gives no velocity, so the source stands still."""
        line = self._fix.line
        return self.residuals(np.array([line.x, line.y, line.z, 0.0, 0.0, 0.0]))

    def solve(self) -> Floats:
        """Return the x, y and z that fit best."""
        fits = []
        for start in self._starts():
            # From a first guess every report looks like an outlier, so a gentler loss leads in.
            near = least_squares(self._misfits, start, loss="soft_l1", ftol=1e-2, x_scale="jac")
            fits.append(least_squares(self._robust_misfits, near.x, ftol=_TOLERANCE, x_scale="jac"))
        return np.asarray(min(fits, key=lambda fit: fit.cost).x[:3])

    def _angles(self, directions: Floats) -> tuple[Floats, Floats]:
        x, y, z = directions.T
        return np.arctan2(y, x), np.arctan2(np.where(self._is_folded, np.abs(z), z), np.hypot(x, y))

    def _starts(self) -> list[Floats]:
        """Begin beside the array that heard it first, and where the bearings cross."""
        first_m = self.positions_m[self._heard_s.argmin()]
        places_m, aimed = [first_m[:2] + _START_ASIDE_M], ~np.isnan(self.bearings_rad)
        if aimed.sum() >= 2:
            across = np.column_stack([-np.sin(self.bearings_rad), np.cos(self.bearings_rad)])[aimed]
            aside_m = np.vecdot(across, (self.positions_m - first_m)[aimed, :2])
            places_m.append(first_m[:2] + np.linalg.lstsq(across, aside_m)[0])
        starts = [np.array([*place_m, self._ground(place_m)[0], 0.0, 0.0, 0.0]) for place_m in places_m]
        for start in starts:
            start[3] = np.median(np.nan_to_num(self.residuals(start)[:, 0]))
        return starts

    def _ground(self, place_m: Floats) -> tuple[float, float]:
        """Return the height of the ground there, and its sigma."""
        offset_m, fix = self.positions_m[:, :2] - place_m, self._fix
        starts = np.array([0, len(offset_m)])
        shares, variance_m2 = plane_shares(offset_m, starts, fix.ground_roughness, fix.ground_slope)
        return float(shares @ self.positions_m[:, 2]), math.sqrt(variance_m2[0])

    def _misfits(self, state: Floats) -> Floats:
        """Return, in sigmas: each report's three, the height above the ground, and the velocity."""
        ground_m, sigma_m = self._ground(state[:2])
        velocity = state[4:] / _VELOCITY_SIGMA_MPS.get(self._fix.line.sort or "", 1e-3)
        reports = np.nan_to_num(self.residuals(state) / self.sigmas)
        return np.array([*reports.ravel(), (state[2] - ground_m) / sigma_m, *velocity])

    def _robust_misfits(self, state: Floats) -> Floats:
        """Return them shrunk, so that their squares sum to the cost under Student-t laws."""
        misfits = self._misfits(state)
        times, angles = np.split(misfits[:-3].reshape(-1, 3), [1], axis=1)
        for part, dof in ((times, self._fix.time_dof), (angles, self._fix.direction_dof)):
            square = np.vecdot(part, part)[:, None] + 1e-12
            part *= np.sqrt((dof + part.shape[1]) * np.log1p(square / dof) / square)
        if (square := misfits[-3] ** 2) > _HILL_MISFIT:
            misfits[-3] *= math.sqrt(_HILL_MISFIT * (1 + math.log(square / _HILL_MISFIT)) / square)
        return misfits


def solve_again(fix: Fix) -> Location | None:
    """Return the fix's line at the x, y and z that its reports give, or None if they are too few."""
    if sum(sigma is not None for each in fix.observations for sigma in each.sigmas) < 4:
        return None
    x_m, y_m, z_m = Fit(fix).solve().tolist()
    return msgspec.structs.replace(fix.line, x=x_m, y=y_m, z=z_m)
