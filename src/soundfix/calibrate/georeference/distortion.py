"""How far relief may have distorted a map without any sign in its residuals, and what ties say of that.

Flat arrays cannot tell a hill from a hollow, so their map may be the ground ironed out, or turned over in
places. Paths over ridges are long, and push the two sides apart. The map bends to either, and its sounds fit.
"""

import math
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.state.neighbours import rings_of
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.ground import measure_ground, over_ridges
from soundfix.model.measurement import Sensing

_NUM_NEIGHBOURS = 16  # about as many as hear one sound
_BLIND_POWER = 8  # three full arrays in sixteen give the heights of the rest
# Sigmas on each axis, for a map whose arrays lie this far from its middle. Separate hills' errors add up as
# in a random walk, so they grow with the root of that distance.
_USUAL_RADIUS_M = 1400.0
# The first is against the Earth, where a whole hillside may have passed for level ground. The other two are
# against the ground itself, and cover slopes of 28 degrees, which is about the most that holds a forest.
_IRONED_M, _UNTIED_M, _IRONED_SCALE = 25.0, 11.0, 0.003
_BLIND_TILT_RAD = 0.3  # the sigma of that hillside's slope
# Arrays share a lean, which no number of them averages away: this much from how they are put up, and this
# share of the site's overall slope, since those on a hillside lean downhill.
_SHARED_LEAN_RAD, _DOWNHILL_SHARE = 0.01, 0.5
_NARROWEST = 0.05  # of its length; the slope across a narrower site is not known
# What a solve's model of detours leaves, in root mean square detours of the map's own paths. It exceeds one,
# since the errors of successive paths add up, and a map that has yielded to its ridges shows them too low.
_LEFT_DETOURS = 3.0
# Trees alone delay each path by about this much, a millisecond. The map's own bending allows for that.
_USUAL_DETOUR_M = 0.35
_MOST_PATHS = 2400  # a sample of so many gives that mean to about a tenth
# Sound is 1.1% slower for each kilometre of height, which only many thermometers show. That moves arrays by
# this share of the hills' height.
_LAPSE_SHARE = 0.02
# Above this mean blindness, which six flat arrays in seven give, parts of the ground may be upside down.
_UNSURE_BLINDNESS = 0.3
_MIDDLE_SHARE = 0.5  # of the mean variance; the rest grows toward the rim
# A site's distortion is anywhere from this share of that variance to the last, evenly in its logarithm.
_SHARES = np.geomspace(0.002, 2.0, 61)
_QUANTILE = 0.9
_LEAST_PATCHES = 32  # Few of a small site's ties then share a patch, unless it has very many.
# A settled map keeps its places from version to version, while what its arrays sense may change.
_KEPT_GROUNDS = 16


class Distortion(NamedTuple):
    """What a map may have, as far as sounds can tell. `unfolding` adds the slopes that may have swung."""

    variance_m2: Floats
    """By placement, on each axis, against the Earth. Ties leave a share of it."""
    untied_m2: Floats
    """(placements, 2, 2), against the ground laid over the map."""
    scale_sigma: float
    tilt_sigma_rad: float
    """How far the frame's z, which is its arrays' mean top, may be from the vertical on each axis."""
    z_unsure: bool

    def left_m2(self, share: float, tied: bool) -> Floats:
        """Return (placements, 2, 2): a share of it, against the Earth or against the ground."""
        return share * (self.variance_m2[:, None, None] * np.eye(2) if tied else self.untied_m2)


def possible_distortion(placements: Table) -> Distortion:
    arm_m = placements["position_m"] - placements["position_m"].mean(axis=0)
    xy_m, flat = arm_m[:, :2], placements["sensing"] != Sensing.FULL
    blindness = flat[rings_of(xy_m, _NUM_NEIGHBOURS)].mean(axis=1) ** _BLIND_POWER
    blind = float(blindness.mean())
    arm_m2 = np.vecdot(xy_m, xy_m) + 1.0
    growth = np.sqrt(arm_m2.mean()) * (_MIDDLE_SHARE + (1 - _MIDDLE_SHARE) * arm_m2 / arm_m2.mean())
    growth /= _USUAL_RADIUS_M
    ridged_m2 = max(_mean_detour_m2(arm_m.tobytes()) - _USUAL_DETOUR_M**2, 0.0)
    blindness, detour_m2 = growth * blindness, growth * _LEFT_DETOURS**2 * ridged_m2

    gradient = np.linalg.lstsq(xy_m, arm_m[:, 2], _NARROWEST)[0]
    hills_m = arm_m[:, 2] - xy_m @ gradient
    detour_m2 += growth * _LAPSE_SHARE**2 * hills_m.var()
    # Ground that is turned over fits the map with twice its overall slope, which moves each hill sideways.
    # That is put two sigmas out.
    turned_m = blind * np.outer(hills_m, gradient)
    untied_m2 = (blindness * _UNTIED_M**2 + detour_m2)[:, None, None] * np.eye(2)
    untied_m2 += turned_m[:, :, None] * turned_m[:, None]

    leans = np.square(placements["frame_from_array"][:, :2, 2]).mean() + np.mean(
        placements["tilt_sigma_rad"] ** 2
    )
    shared = _SHARED_LEAN_RAD**2 + _DOWNHILL_SHARE**2 * gradient @ gradient + (blind * _BLIND_TILT_RAD) ** 2
    tilt_sigma_rad = float(np.sqrt(leans / len(flat) + shared))
    return Distortion(
        blindness * _IRONED_M**2 + detour_m2,
        untied_m2,
        _IRONED_SCALE * blind,
        tilt_sigma_rad,
        blind > _UNSURE_BLINDNESS,
    )


def slope_of(placements: Table) -> float:
    """Return the slope of the ground, as in `measure_ground`."""
    return _slope(placements["position_m"].tobytes())


@lru_cache(_KEPT_GROUNDS)
def _slope(positions: bytes) -> float:
    return measure_ground(np.frombuffer(positions).reshape(-1, 3))[0]


@lru_cache(_KEPT_GROUNDS)
def _mean_detour_m2(positions: bytes) -> float:
    """Return the mean square of what the ground adds to the paths from arrays to their neighbours."""
    positions_m = np.frombuffer(positions).reshape(-1, 3)
    neighbours = rings_of(positions_m[:, :2], _NUM_NEIGHBOURS)[:, 1:]
    if not neighbours.size:
        return 0.0
    paths = np.random.default_rng(0).permutation(neighbours.size)[:_MOST_PATHS]
    from_m, to_m = positions_m[paths // neighbours.shape[1]], positions_m[neighbours.ravel()[paths]]
    slope, roughness = measure_ground(positions_m)
    return float(np.mean(over_ridges(positions_m, from_m, to_m - from_m, roughness, slope)[0] ** 2))


def patches_of(placements: Table, fewest: int = _LEAST_PATCHES) -> Ints:
    """Return each placement's patch. A patch is compact, and has no more arrays than hear one sound."""
    count = max(fewest, 2 ** math.ceil(math.log2(len(placements) / _NUM_NEIGHBOURS)))
    patches = np.zeros(len(placements), np.int64)
    # The tree halves the arrays again and again, and lists them in that order.
    patches[KDTree(placements["position_m"][:, :2], 1).indices] = (
        np.arange(len(patches)) * count // len(patches)
    )
    return patches


def share_left(misses_m: Floats, known_m2: Floats, possible_m2: Floats, spread: float) -> float:
    """Return the share of the possible variance that the ties leave likely, from how far they miss their fit.

    Arguments are by patch, and `known_m2` is the rest of its variance. Distortion is smooth, so ties show it
    only as far as they span the map: `spread` is their mean squared arm over the arrays'.
    """
    free = max(1 - 2 / len(misses_m), 0.0)  # the fit takes up as much as two patches say
    variance_m2 = known_m2 + _SHARES[:, None] * min(spread, 1.0) ** 2 * possible_m2
    log_likelihood = -(free * np.log(variance_m2) + (free > 0) * misses_m**2 / variance_m2 / 2).sum(axis=1)
    below = np.exp(log_likelihood - log_likelihood.max()).cumsum()
    return float(np.interp(_QUANTILE * below[-1], below, _SHARES))
