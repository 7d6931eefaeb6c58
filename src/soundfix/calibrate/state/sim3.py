"""Changes of a frame's axes, metres or shape, and what they do to the tables that depend on them."""

from dataclasses import dataclass, field

import numpy as np
from scipy.spatial import KDTree
from scipy.spatial.transform import Rotation

from soundfix.calibrate.solve.gauge import Similarity
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import MIRROR, Frame

_LEAST_LAG_M = 5.0  # a smaller lag behind the neighbours' turn and stretch is within their own errors
_LEAST_ARM_M = 50.0  # neighbours that stand closer together show no turn or stretch
_WARP_NEIGHBOURS = 5  # their median ignores two arrays that were simply wrong


@dataclass(frozen=True, slots=True, eq=False)
class Sim3(Similarity):
    """The default changes nothing. Methods return copies."""

    scale: float = 1.0
    rotation: Floats = field(default_factory=lambda: np.eye(3))
    shift_m: Floats = field(default_factory=lambda: np.zeros(3))

    def inverse(self) -> "Sim3":
        return Sim3(1 / self.scale, self.rotation.T, -self.shift_m @ self.rotation / self.scale)

    def after(self, first: "Sim3") -> "Sim3":
        """Return the change that makes `first`, and then this one."""
        return Sim3(self.scale * first.scale, self.rotation @ first.rotation, self.apply(first.shift_m))

    def placements(self, placements: Table) -> Table:
        moved, flat = placements.copy(), self.scale * self.rotation[:2, :2]
        moved["position_m"] = self.apply(placements["position_m"])
        moved["frame_from_array"] = self.rotation @ placements["frame_from_array"]
        moved["bending_covariance_m2"] = flat @ placements["bending_covariance_m2"] @ flat.T
        moved["crest_shift_m"] = placements["crest_shift_m"] @ flat.T
        return moved

    def air(self, rows: Table) -> Table:
        """For any table with a speed and a wind, which are in the frame's metres."""
        moved = rows.copy()
        moved["speed_mps"] *= self.scale
        moved["wind_mps"] = self.scale * rows["wind_mps"] @ self.rotation[:2, :2].T
        return moved

    def sounds(self, rows: Table) -> Table:
        """For any table with a position and air."""
        moved = self.air(rows)
        moved["position_m"] = self.apply(rows["position_m"])
        return moved


def tied_axes(tilt: tuple[float, float], heading_rad: float, mirrored: bool) -> Floats:
    """Return the matrix that mirrors a frame if need be, then turns it, and then leans it."""
    lean, turn = Rotation.from_rotvec([[-tilt[1], tilt[0], 0.0], [0.0, 0.0, heading_rad]]).as_matrix()
    return np.asarray(lean @ turn * (MIRROR if mirrored else 1.0))


def tying_of(frame: Frame) -> Sim3:
    """Return what ties did to a published frame, less the turn and the shift, which no solve minds."""
    return Sim3(frame.tie_scale, tied_axes(frame.tie_tilt, 0.0, frame.mirrored))


@dataclass(frozen=True, slots=True, eq=False)
class Warp:
    """How some arrays were moved and retimed by a solve, for whatever lies among them to follow."""

    before_m: Floats
    moved_m: Floats
    earlier_s: Floats

    def at(self, positions_m: Floats) -> tuple[Floats, Floats]:
        """Return how far each of (n, 3) points moves, and how much earlier its site times become."""
        nearest = self._nearest(positions_m)
        return np.median(self.moved_m[nearest], axis=1), np.median(self.earlier_s[nearest], axis=1)

    def carry(self, positions_m: Floats) -> Floats:
        """Return how far each of (n, 3) points moves, if it also turns and stretches with its neighbours.

        On the rim they all lie on one side of it, so their median move would leave it behind.
        """
        nearest = self._nearest(positions_m)
        moved_m = self.moved_m[nearest]
        from_m = (self.before_m[nearest] - positions_m[:, None]) @ [1, 1j, 0]
        one, other = np.triu_indices(nearest.shape[1], 1)
        arms_m, parted_m = from_m[:, one] - from_m[:, other], moved_m[:, one] - moved_m[:, other]
        strains = (parted_m @ [1, 1j, 0]) * arms_m.conj() / (np.abs(arms_m) ** 2 + _LEAST_ARM_M**2)
        strain = np.median(strains.real, axis=1) + 1j * np.median(strains.imag, axis=1)
        more_m = -strain[:, None] * from_m
        more_m[np.abs(more_m.mean(axis=1)) < _LEAST_LAG_M] = 0.0
        moved_m[..., :2] += np.stack([more_m.real, more_m.imag], axis=-1)
        return np.asarray(np.median(moved_m, axis=1))

    def _nearest(self, positions_m: Floats) -> Ints:
        count = min(_WARP_NEIGHBOURS, len(self.before_m))
        return np.asarray(KDTree(self.before_m).query(positions_m, range(1, count + 1))[1])
