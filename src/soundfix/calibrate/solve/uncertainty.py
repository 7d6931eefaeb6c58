"""How wrong a solution may be, without inverting the site's system.

Drawing fresh errors for all measurements and solving for their effect gives one sample of the solution's
error. Each sample is split into what an array shares with its neighbours, which a fix inherits whole, and
what is its own, which acts like noise. The cost is a few dozen linear solves, so it is linear in the site.
"""

import numpy as np
from scipy import sparse
from scipy.spatial import KDTree

from soundfix.calibrate.solve.coarse_space import similarity_modes
from soundfix.calibrate.solve.crests import weigh_crests
from soundfix.calibrate.solve.descent import fitting_spread
from soundfix.calibrate.solve.priors import priors
from soundfix.calibrate.solve.problem import Problem, Uncertainty
from soundfix.calibrate.solve.stages import joint_weighting
from soundfix.calibrate.solve.system import System, split
from soundfix.calibrate.workers import Workers
from soundfix.model.arrays import Floats, Ints, Table

NUM_SAMPLES = 24  # gives each sigma to a seventh
TOLERANCE = 1e-7  # of a sample's cost; at 1e-4 the hinge of a two-part site is missed
_NUM_NEIGHBOURS = 16  # about as many as hear one sound
_SLOPE_RIDGE_M = 30.0  # neighbours that spread less than this in some direction give no slope along it
# Weighted rows overstate what Student-t errors tell, by (dof + 3) / (dof + 1) at 4 degrees of freedom.
_TAIL_FACTOR = 1.4
# Every fix of a site shares one draw of the bending, so its variance is widened until few sites fail.
_BENDING_MARGIN = 2.0
# A hinge is one way of bending that outweighs all the others. It rests on a few faint paths, whose errors
# were measured to use up that margin, and one bad draw of it fails every fix. So it has this margin besides.
_HINGE_MARGIN = 2.0
_ACROSS_SHARE = 0.2  # of its variance, in any direction: a front also makes the parts swell and slide
# Delay that grows in proportion to range looks exactly like a larger site. Its mean cannot be seen, but no
# path is ever short, so its scatter is lopsided. That skew is read twice, since either reading alone misses
# some sites. A row is the sharpest share of the sounds, a band of range in quantiles, and the sigmas for one
# skew, which are about half the greatest ratio of mean to skew that was measured.
_SKEW_READINGS = ((0.6, (0.0, 0.67), 5.0), (0.3, (0.67, 1.0), 2.5))
_MOST_DELAY_SIGMA = 5e-3  # covers delays of 1% of the travel time
_MAX_LEVERAGE = 0.6  # beyond it a time has set its own sound, and its residual says little
_MIN_SKEW_TIMES = 200
# Air that is steadily warmer on one side looks like a bent site. The speed is taken to differ across the
# site by this much, which is a sixth of a degree, and by this share of the differences that were seen.
_HIDDEN_SLOPE_SIGMA = 3e-4
_HIDDEN_SHARE = 0.5


def assess(fitted: Problem, seed: int = 0, workers: Workers | None = None) -> Uncertainty:
    """Return the uncertainty of what `refine` gave."""
    system, rng = System(fitted, workers), np.random.default_rng(seed)
    settle(system)
    gradients = np.column_stack([system.draw_gradient(rng) for _ in range(NUM_SAMPLES)])
    return summarise(system, system.solve(gradients, TOLERANCE, 0.0))


def summarise(system: System, samples: Floats) -> Uncertainty:
    """Return what (unknowns, samples) draws of a settled system's error say."""
    fitted = system.start
    rows = split(fitted, np.arange(len(samples)))
    poses, air = (np.sqrt(_TAIL_FACTOR) * samples[part] for part in (rows[0], rows[2]))
    alone = _TAIL_FACTOR * system.blocks.pose_covariance.diagonal(axis1=1, axis2=2)
    weights = _trust(alone[:, 0] + alone[:, 1])
    positions_m = fitted.poses["position_m"]
    poses, swelling = _deformation(fitted, weights, poses, air)
    heard_air = fitted.sounds["air"][fitted.observations["sound"]]
    crest_share, step = weigh_crests(system, TOLERANCE)
    shift_m, stretch = _deformation(fitted, weights, step[rows[0], None], step[rows[2], None])
    crest_shift_m = shift_m[:, :3, 0] + stretch * (positions_m - weights @ positions_m / weights.sum())

    shared = (smoother(positions_m, weights) @ poses.reshape(len(poses), -1)).reshape(poses.shape)
    # A hinge kinks the map, which no plane follows. But it hardly shows in residuals, so it is not noise.
    hinge = _hinge(shared[:, :2], weights)
    shared += (poses - shared) @ hinge @ hinge.T
    own = np.maximum(((poses - shared) ** 2).mean(axis=2), alone)
    # Clocks are less sure than they would be alone by as much as their pose is.
    growth = _TAIL_FACTOR * own[:, :2].sum(axis=1) / alone[:, :2].sum(axis=1)
    clocks = system.blocks.clock_covariance().diagonal(axis1=1, axis2=2) * growth[fitted.clocks["pose"], None]
    air_alone = system.stitch.sigmas_alone()[rows[2] - len(samples)]
    hidden = _HIDDEN_SHARE * _unevenness(fitted.air, heard_air)
    delay = _delay_sigma(fitted, system.outcome()[1])
    return Uncertainty(
        position_sigma_m=np.sqrt(own[:, :2].mean(axis=1)),
        height_sigma_m=np.sqrt(own[:, 2]),
        heading_sigma_rad=np.sqrt(own[:, 5]),
        tilt_sigma_rad=np.sqrt(own[:, 3:5].mean(axis=1)),
        offset_sigma_s=np.sqrt(clocks[:, 0]),
        drift_sigma=np.sqrt(clocks[:, 1]),
        speed_sigma_mps=air_alone[:, 0],
        wind_sigma_mps=air_alone[:, 1:].max(axis=1),
        bending_covariance_m2=bending_m2(shared[:, :2], weights),
        scale_sigma=float(np.sqrt((swelling**2).mean())),
        hidden_bow_m2=(_HIDDEN_SLOPE_SIGMA**2 + hidden**2) * _bow_m2(positions_m, weights),
        hidden_scale_sigma=float(np.hypot(delay, hidden)),
        crest_shift_m=crest_shift_m[:, :2],
        crest_share=crest_share,
    )


def _deformation(fitted: Problem, weights: Floats, poses: Floats, air: Floats) -> tuple[Floats, Floats]:
    """Return what (poses, 6, samples) and (air, 3, samples) errors do to the map's shape and to its scale."""
    poses, swelling = without_similarity(fitted.poses["position_m"], weights, poses)
    counts = np.bincount(fitted.sounds["air"][fitted.observations["sound"]], minlength=len(air))
    # The scale is pinned to the mean speed, so only a swelling that the speed does not share is an error.
    return poses, swelling - counts @ air[:, 0] / (counts @ fitted.air["speed_mps"])


def bending_m2(shifts_m: Floats, weights: Floats) -> Floats:
    """Return the (poses, 2, 2) covariance of (poses, 2, samples) shifts, with its margins."""
    hinge_m = shifts_m @ _hinge(shifts_m, weights)
    total_m2 = shifts_m @ shifts_m.mT + (_HINGE_MARGIN - 1) * hinge_m @ hinge_m.mT
    total_m2 += _ACROSS_SHARE * (hinge_m.mT @ hinge_m) * np.eye(2)
    return np.asarray(_BENDING_MARGIN * total_m2 / shifts_m.shape[2])


def _hinge(shifts_m: Floats, weights: Floats) -> Floats:
    """Return (samples, 1): the mix that gives what the strongest way of bending has beyond all others."""
    flat_m = (np.sqrt(weights)[:, None, None] * shifts_m).reshape(-1, shifts_m.shape[2])
    powers, mixes = np.linalg.eigh(flat_m.T @ flat_m)
    lead = max(powers[-1] - powers[:-1].sum(), 0.0)
    return np.asarray(mixes[:, -1:] * np.sqrt(lead / powers[-1] if lead else 0.0))


def _delay_sigma(fitted: Problem, residuals: Table) -> float:
    """Return the error of scale that the lopsidedness of the times suggests."""
    free = residuals["leverage"][:, 2] < _MAX_LEVERAGE
    rows = np.flatnonzero(free & ~np.isnan(residuals["time_s"]))
    if len(rows) < _MIN_SKEW_TIMES:
        return 0.0
    heard, residuals = fitted.observations[rows], residuals[rows]
    sound, pose = heard["sound"], fitted.clocks["pose"][heard["clock"]]
    range_m = np.linalg.norm(fitted.sounds["position_m"][sound] - fitted.poses["position_m"][pose], axis=1)
    blur_s = np.bincount(sound, heard["time_sigma_s"])[sound] / np.bincount(sound)[sound]
    delay_s = -residuals["time_s"] / np.sqrt(1 - residuals["leverage"][:, 2])
    travel_s, sigma = range_m / fitted.air["speed_mps"].mean(), 0.0
    for sharp_share, band, sigmas_per_skew in _SKEW_READINGS:
        used = blur_s <= np.quantile(blur_s, sharp_share)
        nearest_m, farthest_m = np.quantile(range_m[used], band)
        used &= (nearest_m <= range_m) & (range_m <= farthest_m)
        sigma = max(sigma, sigmas_per_skew * _skew_s(delay_s[used]) / float(travel_s[used].mean()))
    return min(sigma, _MOST_DELAY_SIGMA)


def _skew_s(delay_s: Floats) -> float:
    """Return how much farther the latest tenth lies than the earliest, less the standard error of that."""
    early_s, usual_s, late_s = np.quantile(delay_s, [0.1, 0.5, 0.9])
    return float(late_s + early_s - 2 * usual_s - (late_s - early_s) / np.sqrt(len(delay_s)))


def settle(system: System) -> None:
    """Linearise a system that starts at a solution, ready to solve."""
    fitted, weighting = system.start, joint_weighting(system.start)
    prior, _ = priors(fitted, fitted)
    system.linearise(fitted, weighting, prior)
    system.linearise(fitted, fitting_spread(weighting, system.count_misfits()), prior)
    system.precondition(fitted)


def without_similarity(positions_m: Floats, weights: Floats, errors: Floats) -> tuple[Floats, Floats]:
    """Take the best shift, turn and swelling out of (poses, 6, samples) errors. Return the swelling too."""
    modes = similarity_modes(positions_m - weights @ positions_m / weights.sum())
    root = np.sqrt(weights)[:, None, None]
    design, target = (root * modes[:, :3]).reshape(-1, 7), (root * errors[:, :3]).reshape(-1, errors.shape[2])
    fit = np.linalg.lstsq(design, target)[0]
    return errors - modes @ fit, fit[6]


def smoother(positions_m: Floats, weights: Floats) -> sparse.csr_array:
    """Return the matrix that replaces each array's value by that of a plane through its neighbours'."""
    count, xy_m = min(_NUM_NEIGHBOURS, len(positions_m)), positions_m[:, :2]
    nearest = KDTree(xy_m).query(xy_m, range(1, count + 1))[1]
    design = np.concatenate([np.ones((*nearest.shape, 1)), xy_m[nearest] - xy_m[:, None]], axis=2)
    weighted = design.mT * (weights[nearest] / weights[nearest].sum(axis=1, keepdims=True))[:, None]
    shares = np.linalg.solve(weighted @ design + np.diag([0, 1, 1]) * _SLOPE_RIDGE_M**2, weighted)[:, 0]
    starts = count * np.arange(len(xy_m) + 1)
    return sparse.csr_array((shares.ravel(), nearest.ravel(), starts), shape=(len(xy_m),) * 2)


def _unevenness(air: Table, heard_air: Ints) -> float:
    """Return how much the speed differed between areas at one time, as a share of it."""
    speed_mps = air["speed_mps"][heard_air]
    period = np.unique(air["period"], return_inverse=True)[1][heard_air]
    mean_mps = np.bincount(period, speed_mps)[period] / np.bincount(period)[period]
    return float(np.std(speed_mps / mean_mps))


def _bow_m2(positions_m: Floats, weights: Floats) -> Floats:
    """Return each array's squared displacement if the scale changes by one over the site's radius."""
    weights = weights / weights.sum()
    place = (positions_m - weights @ positions_m)[:, :2] @ [1, 1j]
    radius_m2 = weights @ np.abs(place) ** 2 + 1e-12
    bow = place**2 - weights @ place**2 - place * (weights @ (place**2 * place.conj())) / radius_m2
    squared_m2: Floats = np.abs(bow) ** 2 / (4 * radius_m2)
    return squared_m2


def _trust(variance_m2: Floats) -> Floats:
    """Nearly equal for the arrays that the sounds hold well, and next to nothing for those that float."""
    trust: Floats = 1 / (1 + (variance_m2 / (10 * np.quantile(variance_m2, 0.25))) ** 2)
    return trust
