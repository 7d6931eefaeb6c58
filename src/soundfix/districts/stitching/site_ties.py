"""Puts a network of pieces on the Earth by the ties of all of them, and states the error that is left."""

import math
from dataclasses import replace

import numpy as np

from soundfix.calibrate.georeference.georeference import MARGIN, Georeference, origin_for, project, sigmas_m
from soundfix.calibrate.georeference.tie_fit import TieFit, TieFitter
from soundfix.calibrate.georeference.tying import USUAL_THERMOMETER_ERROR_C
from soundfix.calibrate.mapping.scale import on_the_earth
from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.state.sim3 import Sim3
from soundfix.districts.stitching.borders import fit_similarity
from soundfix.districts.stitching.network import Fixes, Network, laid_m
from soundfix.model import earth
from soundfix.model.arrays import Floats
from soundfix.model.calibration import PROVISIONAL_SIGMA_M, Frame
from soundfix.model.tables import joined, ranks

_MOST_TIES = 4000  # This leaves 30 for each district of the largest site, which fix it to a metre.
_PATCH_ARRAYS = 16  # About so many hear one sound, as in `distortion.patches_of`.
_AREA_PER_SPREAD = 6.0  # A square's area is so many times its points' mean squared distance from its middle.
# Each district has its own vertical, and they cannot all lean one way. So ties may lift a wide site's rim by
# about this much at most. On level ground they say nothing of a tilt, and their noise would otherwise set it.
_RISE_SIGMA_M = 60.0
_STEP_M = 1000.0  # Two projections are compared over this distance, round one point.


def reprojection(from_origin: tuple[float, float], to_origin: tuple[float, float], near_m: Floats) -> Sim3:
    """Return the change from one tied frame's metres to another's, for a district round a point of the first.

    Both projections keep angles, so they differ by a similarity, to 0.1 m across a district 175 km out.
    """
    from_m = near_m + _STEP_M * np.array([[1, 0, 0], [-1, 0, 0], [0, 1, 0], [0, -1, 0]])
    lon_lat = earth.projection(from_origin)(from_m[:, 0], from_m[:, 1], inverse=True)
    return fit_similarity(from_m, np.column_stack([*earth.projection(to_origin)(*lon_lat), from_m[:, 2]]))[0]


class TiedNetwork:
    """A network with its ties fitted. It stays untied if they are too few, or do not agree."""

    def __init__(
        self, network: Network, origin: tuple[float, float] | None, options: CalibratorOptions
    ) -> None:
        """An `origin` that its pieces had before is kept, unless it is far from the ties."""
        self.network, self._options, pieces = network, options, network.pieces
        sizes = np.array([piece.num_own for piece in pieces])
        self._shares = shares = sizes / sizes.sum()
        spreads_m2 = np.array([piece.spread_m2 + 1.0 for piece in pieces])
        apart_m2 = np.square(network.centres_m - shares @ network.centres_m)[:, :2].sum(axis=1)
        self._spread_m2 = float(shares @ (spreads_m2 + apart_m2))
        read_m2 = shares @ [piece.read_spread_m2 + 1.0 for piece in pieces]
        self.growth = math.sqrt(max(self._spread_m2 / read_m2, 1.0))
        """The distortion that hills may hide grows with a map's radius, and a district allows for its own."""
        self._num_patches = math.ceil(sizes.sum() / _PATCH_ARRAYS)
        self._patch_m = math.sqrt(_AREA_PER_SPREAD * spreads_m2.sum() / self._num_patches)

        owners = np.repeat(np.arange(len(pieces)), [len(piece.ties) for piece in pieces])
        rows = np.sort(np.argsort(ranks(owners), kind="stable")[:_MOST_TIES])
        ties = [tie for piece in pieces for tie in piece.ties]
        self._ties, self._owners = [ties[row] for row in rows], owners[rows]
        self._samples = joined(*(piece.tied for piece in pieces))[rows]
        self._origin = origin_for(self._ties, origin) if self._ties else None
        self.tie_fit = self._fit_ties()
        if self.tie_fit.fit and len(pieces) > 1:
            self.network = network.straightened(self._fixes(self.tie_fit.fit))
            self.tie_fit = self._fit_ties()

    def refuse_fewer_ties_than(self, count: int, cause: str) -> None:
        """Leave it untied, for this cause, if it is tied by fewer than so many."""
        if self.tie_fit.fit and len(self._ties) - len(self.tie_fit.refused) < count:
            self.tie_fit = TieFit(refused=tuple((index, cause) for index in range(len(self._ties))))

    def frame(self, site_from_network: Sim3) -> Frame:
        """Return how its frame is stated in these axes, as yet without a name."""
        frames, fit = [piece.frame for piece in self.network.pieces], self.tie_fit.fit
        stated = Frame(
            "",
            scale_sigma=float(self._shares @ [frame.scale_sigma for frame in frames]),
            founded_s=min(frame.founded_s for frame in frames),
            z_unsure=any(frame.z_unsure for frame in frames),
            provisional_sigma_m=PROVISIONAL_SIGMA_M,
        )
        if fit is None:
            x_m, y_m, _ = site_from_network.apply(self._shares @ self.network.centres_m).tolist()
            stretch_sigma = self._scale_sigma(self._options.thermometer_error_c)
            return replace(stated, stretch_sigma=stretch_sigma, middle_m=(x_m, y_m))
        return replace(
            stated,
            origin_lat_lon=fit.origin_lat_lon,
            tie_scale=fit.scale,
            tie_tilt=(fit.tilt.real, fit.tilt.imag),
            mirrored=fit.mirrored,
            ties_unchecked=fit.is_unchecked,
            unconfirmed=2 * sum(frames[owner].unconfirmed for owner in self._owners) > len(self._owners),
        )

    def added_m2(self, piece: int, positions_m: Floats, site_from_network: Sim3) -> Floats:
        """Return (n, 2, 2) in the site's axes: the stitch's and the ties' error at points of a piece."""
        flat = site_from_network.scale * site_from_network.rotation[:2, :2]
        added_m2: Floats = flat @ self.network.covariance_m2(piece, positions_m) @ flat.T
        return added_m2 + self.tie_fit.fit.covariance_m2(positions_m) if self.tie_fit.fit else added_m2

    def verdicts(self, piece: int) -> tuple[str, ...]:
        """Return the cause against each of a piece's first ties, or "" for one that is in use."""
        refused = dict(self.tie_fit.refused)
        rows = np.flatnonzero(self._owners == piece).tolist() if self.tie_fit.fit or refused else []
        return tuple(refused.get(row, "") for row in rows)

    def _scale_sigma(self, thermometer_error_c: float) -> float:
        """The districts' thermometers and hills may all err alike, so neither error averages out."""
        own = [(each.frame.scale_sigma, each.speed_mps, each.ironed_sigma) for each in self.network.pieces]
        scale_sigma, speed_mps, ironed_sigma = self._shares @ own
        return math.hypot(on_the_earth(scale_sigma, speed_mps, thermometer_error_c), ironed_sigma)

    def _fit_ties(self) -> TieFit:
        network, tied = self.network, self._samples.copy()
        tied["position_m"] = laid_m(network.motions, self._owners, tied["position_m"])
        for piece in np.unique(self._owners).tolist():
            own = self._owners == piece
            tied["bending_covariance_m2"][own] += network.covariance_m2(piece, tied["position_m"][own])
        patches = np.unique(tied["position_m"][:, :2] // self._patch_m @ [1, 1j], return_inverse=True)[1]
        tilt_sigma_rad = float(self._shares @ [piece.tilt_sigma_rad for piece in network.pieces])
        return TieFitter(self._options.left_handed).fit(
            self._ties,
            tied,
            self.growth * tied["possible_m2"],
            patches,
            num_patches=self._num_patches,
            spread_m2=self._spread_m2,
            scale_sigma=self._scale_sigma(min(self._options.thermometer_error_c, USUAL_THERMOMETER_ERROR_C)),
            tilt_sigma_rad=min(tilt_sigma_rad, _RISE_SIGMA_M / math.sqrt(self._spread_m2)),
            origin=self._origin,
        )

    def _fixes(self, fit: Georeference) -> Fixes:
        rows = np.delete(np.arange(len(self._ties)), [index for index, _ in fit.rejected])
        ties, owners, samples = [self._ties[row] for row in rows], self._owners[rows], self._samples[rows]
        on_earth_m = fit.apply(laid_m(self.network.motions, owners, samples["position_m"]))
        fixes_m = project(fit.origin_lat_lon, ties)
        on_earth_m[:, 0], on_earth_m[:, 1] = fixes_m.real, fixes_m.imag
        # The ties of one piece share its errors of shape.
        shared_m2 = np.maximum(np.bincount(owners)[owners] / 2, 1.0) * samples["shared_m2"]
        variance_m2 = (
            MARGIN * (fit.doubt * sigmas_m(ties)) ** 2 + samples["position_sigma_m"] ** 2 + shared_m2
        )
        scales = earth.scale_at(fit.origin_lat_lon, fit.apply(self.network.centres_m)[:, :2])
        in_network_m = fit.motion.inverse().apply(on_earth_m)[:, :2]
        return Fixes(
            owners, samples["position_m"], in_network_m, variance_m2, scales / (self._shares @ scales)
        )
