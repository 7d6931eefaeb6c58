"""Puts a frame on the Earth, from rough phone fixes of some of its arrays.

The frame is nearly level and nearly to scale, so ties give a shift and a heading, and improve the scale and
the tilt. A tilt moves high ground sideways, so ties at different heights show it.
Horizontal positions are complex numbers here, which makes a turn with a scale one multiplication.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field, replace
from itertools import combinations

import numpy as np
from numpy.typing import NDArray

from soundfix.calibrate.state.sim3 import Sim3, tied_axes
from soundfix.model.arrays import Floats, Ints, Mask
from soundfix.model.calibration import MIRROR
from soundfix.model.earth import projection
from soundfix.model.fix_error import blunder_log_odds, own_sigma_m, shared_variance_m2
from soundfix.model.tie import Tie

_Points = NDArray[np.complex128]

_DISAGREES = 16.0  # a squared distance in sigmas, which a sound tie exceeds once in 3,000 times
# Phones under trees flatter themselves. If most ties disagree, all are doubted by these factors in turn.
_DOUBTS = (1.0, 2.0, 4.0)
# Thermometers in the sun, or a wrong setting, spoil the scale by far more than its sigma. Ties that agree
# among themselves may overrule it, unless they are few and one wrong tie would explain as much.
_LOOSE_SCALE_SIGMA, _OVERRULING_SIGMAS = 0.03, 2.5
_OVERRULING_TIES, _FEW_TIES = 3, 4
_GROSS = 64.0  # beyond this a tie is a blunder, and says nothing of the other phones
_MAX_JURY = 12  # ties among which every pair is tried; any others are then judged by those
_PLAIN_JURORS = 9  # Of a large survey's jury, so many that agree have no rival, and no more pairs are tried.
_MAX_HEADING_SIGMA_RAD = 0.3  # beyond it the error is an arc, which no ellipse describes
_USUAL_TILT_SIGMA_RAD = 0.02  # of the mean top of a hundred arrays, from the vertical
# A frame whose tilt has this sigma may be a hillside, of up to 35 degrees. So many ties can tell.
_HILLSIDE_RAD, _MOST_SQUEEZE, _SQUEEZING_TIES = 0.2, 0.1, 3
_BETTER_TILT = 0.5  # in squared sigmas; between two that fit alike, the frame would swing at every solve
# The other slope is covered in full while it fits worse by at most the first of these squared sigmas, which
# are odds of 20 to 1, and not at all from the second. Even odds put it root two sigmas out.
_RIVAL_MISFITS, _RIVAL_SIGMAS = (6.0, 12.0), 2**0.5
# Once the odds that a tie is a blunder reach the first of these, the fit without it is so many sigmas out.
_COVERED_ODDS, _COVERED_SIGMAS = 0.2, 1.5
_CHECKING_TIES = 6  # among so many, the misfit of a wrong one widens the fit by as much as it draws it aside
# With `MARGIN`, a 95% region at this sigma reaches 80 m, so it holds a blunder of 60 m and the noise too.
_UNCHECKED_SIGMA_M = 22.0
_LINEAR_TILT_RAD, _TILT_STEPS = 0.02, 3  # a lesser tilt shortens a kilometre by under 0.2 m
_SHORTENED_M = 1.0  # A site so wide that a lesser tilt shortens its radius by this much takes the steps too.
# Every fix of a site shares one draw of the ties' errors, so their variance is widened until few sites fail.
MARGIN = 2.25
# Fewer ties than this cannot show every blunder, so the ellipses must hold whichever one tie is wrong.
CHECKED_TIES = 4
_ORIGIN_DECIMALS = 2  # about a kilometre, so that the origin gives away no array
_MAX_ORIGIN_DISTANCE_M = 100e3  # the projection is a ten-thousandth too large here
_FAR_M = 1e8  # stands in for a point that the projection cannot reach


@dataclass(frozen=True, slots=True, eq=False)
class Georeference:
    """From a frame to east, north and up in `model.earth`'s projection about the origin."""

    origin_lat_lon: tuple[float, float]
    scale: float
    heading_rad: float
    centre_m: Floats
    """The ties' weighted centre in the frame, where the fit is surest."""
    tied_centre_m: Floats
    shift_variance_m2: float
    scale_variance: float
    heading_variance: float
    tilt: complex = 0j
    """How far a point moves east and north for each metre of its height."""
    tilt_variance: float = 0.0
    """On each axis, at a known scale and heading."""
    traded: complex = 0j
    """The fit takes a metre of height for this much arm, since the tilt makes up for errors in the rest."""
    mirrored: bool = False
    doubt: float = 1.0
    """The factor on the ties' stated errors at which most of them agreed."""
    reach_m: float = 0.0
    """From the centre to the farthest tie."""
    bent_variance: float = 0.0
    """Of the heading beyond that reach. Bending turns neighbouring ties together, so it does not average."""
    other_slope: Floats = field(default_factory=lambda: np.zeros((2, 3)))
    """From a point's tied arm to a sigma of its move, should the ties' plane slope the other way."""
    if_wrong: Floats = field(default_factory=lambda: np.zeros((0, 2, 4)))
    """For each tie, from a point's tied arm and a 1 to a sigma of its move, should that tie be wrong."""
    doubting: tuple["Georeference", ...] = ()
    """If the ties are too few to check each other: for each, the fit that allows for its being a blunder."""
    bias_variance_m2: float = 0.0
    """Of the shift that all the ties share. `MARGIN` has room for it only while they are few."""
    is_unchecked: bool = False
    """Whether the ties would also agree with the frame's mirror image, as any two do."""
    rejected: tuple[tuple[int, str], ...] = ()
    """The index and the cause of each tie that was set aside."""

    @property
    def rotation(self) -> Floats:
        return tied_axes((self.tilt.real, self.tilt.imag), self.heading_rad, self.mirrored)

    @property
    def motion(self) -> Sim3:
        return Sim3(self.scale, self.rotation, self.apply(np.zeros((1, 3)))[0])

    def apply(self, positions_m: Floats) -> Floats:
        """Return (n, 3) positions of the frame in the tied one."""
        return self.scale * (positions_m - self.centre_m) @ self.rotation.T + self.tied_centre_m

    def covariance_m2(self, positions_m: Floats) -> Floats:
        """Return (n, 2, 2), east and north: the error that the ties and the scale add, with its margin."""
        arm_m = (positions_m - self.centre_m) @ self.rotation.T
        arm = arm_m[:, :2] @ [1, 1j] - self.traded * arm_m[:, 2]
        outward, sideways = np.column_stack([arm.real, arm.imag]), np.column_stack([-arm.imag, arm.real])
        even_m2 = self.shift_variance_m2 + self.tilt_variance * arm_m[:, 2] ** 2
        arc = 2 * self.heading_variance**2  # a wrong heading also falls short of the tangent
        beyond = 1 - self.reach_m**2 / np.maximum(np.vecdot(outward, outward), self.reach_m**2 + 1e-12)
        turn = self.heading_variance + self.bent_variance / MARGIN * beyond  # bending has its own margin
        covariance: Floats = MARGIN * (
            even_m2[:, None, None] * np.eye(2)
            + (self.scale_variance + arc) * outward[:, :, None] * outward[:, None, :]
            + turn[:, None, None] * sideways[:, :, None] * sideways[:, None, :]
        )
        moves = np.concatenate([np.pad(self.other_slope, ((0, 0), (0, 1)))[None], self.if_wrong])
        moved_m = np.einsum("kij,nj->nik", moves, np.column_stack([arm_m, np.ones(len(arm_m))]))
        covariance += moved_m @ moved_m.mT
        if self.bias_variance_m2:
            covariance = _holding_both(covariance, self.bias_variance_m2 * np.eye(2))
        for other in self.doubting:
            apart_m = (other.apply(positions_m) - self.apply(positions_m))[:, :2, None] / _COVERED_SIGMAS
            covariance = _holding_both(covariance, other.covariance_m2(positions_m) + apart_m @ apart_m.mT)
        return covariance

    def move_to(self, other: "Georeference") -> Floats:
        """Return (2, 4): from a point's tied arm and a 1, to how far east and north another fit puts it."""
        apart = other.scale * other.rotation @ self.rotation.T - self.scale * np.eye(3)
        return np.column_stack([apart, other.apply(self.centre_m[None])[0] - self.tied_centre_m])[:2]


def georeference(
    positions_m: Floats,
    ties: Sequence[Tie],
    scale_sigma: float,
    position_covariance_m2: Floats,
    origin_lat_lon: tuple[float, float] | None = None,
    tilt_sigma_rad: float = _USUAL_TILT_SIGMA_RAD,
    mirrored: bool = False,
) -> Georeference | None:
    """Fit the ties, whose arrays are at `positions_m` (ties, 3) give or take (ties, 2, 2).

    `scale_sigma` is the relative error of the frame's metres. A given origin is kept unless it is far away.
    Return None if there are not two ties well apart, or no majority of them agrees.
    """
    if len(ties) < 2:
        return None
    origin = origin_for(ties, origin_lat_lon)
    map_variance_m2 = np.trace(position_covariance_m2, axis1=1, axis2=2) / 2
    map_sigma_m = np.sqrt(map_variance_m2)
    sigma_m, fixes_m = sigmas_m(ties), project(origin, ties)
    hand = MIRROR if mirrored else np.ones(3)
    # When two ties disagree, one is as likely to be a blunder, whose error across their line is unseen.
    for doubt in _DOUBTS if len(ties) > 2 else _DOUBTS[:1]:
        weights = 1 / ((doubt * sigma_m) ** 2 + map_variance_m2)
        fits = _Fits(origin, hand * positions_m, fixes_m, weights, scale_sigma, tilt_sigma_rad, map_sigma_m)
        used = fits.majority()
        fit = fits.overrule_scale(0 if used is None else int(used.sum()))
        if fit is None and used is not None and (fit := fits.conclude(used)) is None:
            return None
        if fit is not None:
            weights[[index for index, _ in fit.rejected]] = 0.0
            bias_m2 = shared_variance_m2([tie.accuracy_m for tie in ties], weights)
            fit, *doubting = (
                replace(each, centre_m=hand * each.centre_m, mirrored=mirrored)
                for each in (fit, *fit.doubting)
            )
            return replace(fit, doubt=doubt, doubting=tuple(doubting), bias_variance_m2=bias_m2)
    return None


def _holding_both(one_m2: Floats, other_m2: Floats) -> Floats:
    """Return (n, 2, 2) covariances whose ellipses hold those of both."""
    excess_m2, axes = np.linalg.eigh(other_m2 - one_m2)
    return np.asarray(one_m2 + (axes * excess_m2.clip(0)[:, None]) @ axes.mT)


def sigmas_m(ties: Sequence[Tie]) -> Floats:
    """Return the error that each tie claims, along each axis."""
    return own_sigma_m([tie.accuracy_m for tie in ties])


@dataclass(frozen=True, slots=True, eq=False)
class _Fits:
    """Fits any choice among one set of ties."""

    origin: tuple[float, float]
    positions_m: Floats
    fixes_m: _Points
    weights: Floats
    scale_sigma: float
    tilt_sigma_rad: float
    map_sigma_m: Floats

    def fit(self, used: Mask) -> Georeference:
        """Ties near one plane look alike from above if it slopes the other way, so a hillside tries both."""
        fit = self._fit_from(used, self._first_tilt(used), 0.0)
        if self.tilt_sigma_rad < _HILLSIDE_RAD or used.sum() <= _SQUEEZING_TIES:
            return fit
        other = self._reversed(fit, used)
        return other if self._misfit(other, used) < self._misfit(fit, used) - _BETTER_TILT else fit

    def _slope(self, fit: Georeference, used: Mask) -> complex:
        """Return the gradient of the ties' plane on the Earth."""
        tied_m = fit.apply(self.positions_m[used])
        tied_m -= tied_m.mean(axis=0)
        return complex(np.linalg.lstsq(tied_m[:, :2], tied_m[:, 2])[0] @ [1, 1j])

    def _reversed(self, fit: Georeference, used: Mask) -> Georeference:
        """Return the fit that is found from this one with the slope of the ties' plane reversed."""
        slope = self._slope(fit, used)
        return self._fit_from(used, fit.tilt + 2 * slope / np.hypot(1, abs(slope)), fit.heading_rad)

    def _other_slope(self, fit: Georeference, used: Mask, excess: float) -> Floats:
        """The two slopes agree in the ties' plane, and part in proportion to a point's height above it."""
        other = self._reversed(fit, used)
        if (self._slope(other, used) * self._slope(fit, used).conjugate()).real >= 0:
            return np.zeros((2, 3))  # it is on its way back to this fit, so there is only one
        worse = (self._misfit(other, used) - self._misfit(fit, used)) / excess
        return np.asarray(
            np.interp(worse, _RIVAL_MISFITS, (1 / _RIVAL_SIGMAS, 0.0)) * fit.move_to(other)[:, :3]
        )

    def _if_wrong(self, fit: Georeference, used: Mask) -> Floats:
        """A tie that few others check draws the fit after it, and leaves little misfit to show that."""
        ties = np.flatnonzero(used) if 2 < used.sum() < _CHECKING_TIES else np.zeros(0, np.int64)
        moves = np.zeros((len(ties), 2, 4))
        for move, tie in zip(moves, ties, strict=True):
            other = self._fit_from(used & (np.arange(len(used)) != tie), fit.tilt, fit.heading_rad)
            log_odds = blunder_log_odds(self.misses_m(other)[tie] ** 2, self._expected_m2(other)[tie])
            share = np.exp(min(log_odds - np.log(_COVERED_ODDS), 0.0))
            move[:] = np.sqrt(share) / _COVERED_SIGMAS * fit.move_to(other)
        return moves

    def _doubting(self, fit: Georeference, used: Mask) -> Iterator[Georeference]:
        """Yield a fit for each of a few ties, in which it has only the say that a blunder would."""
        for tie in np.flatnonzero(used) if len(used) < CHECKED_TIES else ():
            weights = self.weights.copy()
            weights[tie] = 1 / (1 / weights[tie] + _UNCHECKED_SIGMA_M**2)
            yield replace(self, weights=weights)._fit_from(used, fit.tilt, fit.heading_rad)

    def _fit_from(self, used: Mask, tilt: complex, heading_rad: float) -> Georeference:
        """A tilt also shortens what it lifts, so a great one is found in several steps."""
        fit = self._step(used, tilt, heading_rad)
        shortened_m = abs(fit.tilt) ** 2 / 2 * np.sqrt(self.positions_m.var(axis=0).sum())
        for _ in range(_TILT_STEPS if abs(fit.tilt) > _LINEAR_TILT_RAD or shortened_m > _SHORTENED_M else 0):
            fit = self._step(used, fit.tilt, fit.heading_rad)
        return fit

    def _first_tilt(self, used: Mask) -> complex:
        """No small tilt shortens a level map, so one that may be a hillside starts from the ties' squeeze."""
        if self.tilt_sigma_rad < _HILLSIDE_RAD or used.sum() < _SQUEEZING_TIES:
            return 0j
        root, places_m = np.sqrt(self.weights[used]), self.positions_m[used]
        place_m = (places_m - places_m.mean(axis=0))[:, :2] @ [1, 1j]
        design = root[:, None] * np.column_stack([place_m, place_m.conj(), np.ones(len(root))])
        along, across, _ = np.linalg.lstsq(design, root * self.fixes_m[used])[0]
        # A tilt t takes a point p to p - t conj(t) p / 4 - t² conj(p) / 4.
        tilt = 2 * np.sqrt(-across / along) if abs(across) < _MOST_SQUEEZE * abs(along) else 0j
        rise_m = places_m[:, 2] - places_m[:, 2].mean()
        level = np.linalg.norm(rise_m) < abs(tilt) * np.linalg.norm(place_m) / 4
        return complex(tilt) if level else 0j

    def _step(self, used: Mask, tilt: complex, heading_rad: float) -> Georeference:
        weights = self.weights * used
        centre_m, tied_m = (weights @ points / weights.sum() for points in (self.positions_m, self.fixes_m))
        east_m, north_m, rise_m = (
            tied_axes((tilt.real, tilt.imag), heading_rad, False) @ (self.positions_m - centre_m).T
        )
        # The prior on the tilt is one more tie: straight above the centre, before the frame was leaned.
        weights, rise_m = np.append(weights, self.tilt_sigma_rad**-2), np.append(rise_m, 1.0)
        arm_m, fixes_m = np.append(east_m + 1j * north_m, tilt), np.append(self.fixes_m - tied_m, 0.0)
        tilt_variance = 1 / (weights @ rise_m**2)
        traded, leaning = tilt_variance * np.array([arm_m, fixes_m]) @ (weights * rise_m)
        left_m = arm_m - traded * rise_m
        leverage, agreement = max(weights @ np.abs(left_m) ** 2, 1e-12), weights @ (left_m.conj() * fixes_m)
        scale_variance = self.scale_sigma**2 / (1 + leverage * self.scale_sigma**2)
        scale, turn = 1 + scale_variance * (abs(agreement) - leverage), np.exp(1j * np.angle(agreement))
        return Georeference(
            origin_lat_lon=self.origin,
            scale=float(scale),
            heading_rad=float(heading_rad + np.angle(turn)),
            centre_m=centre_m,
            tied_centre_m=np.array([tied_m.real, tied_m.imag, centre_m[2]]),
            shift_variance_m2=float(1 / weights[:-1].sum()),
            scale_variance=float(scale_variance),
            heading_variance=float(1 / leverage),
            tilt=complex(leaning / scale + turn * (tilt - traded)),
            tilt_variance=float(tilt_variance),
            traded=complex(turn * traded),
        )

    def misses_m(self, fit: Georeference) -> Floats:
        misses: Floats = np.abs(fit.apply(self.positions_m)[:, :2] @ [1, 1j] - self.fixes_m)
        return misses

    def misfit(self, used: Mask) -> float:
        """Return the sum of squared errors in sigmas, the scale's and the tilt's among them."""
        return self._misfit(self.fit(used), used)

    def _misfit(self, fit: Georeference, used: Mask) -> float:
        stretch = (fit.scale - 1) / self.scale_sigma if self.scale_sigma else 0.0
        lean = abs(fit.tilt) / self.tilt_sigma_rad
        return float((self.weights * used) @ self.misses_m(fit) ** 2 + stretch**2 + lean**2)

    def grown(self, pair: tuple[int, int]) -> Mask:
        """From two ties, take in the rest from the best-fitting on, for as long as they agree."""
        used = np.isin(np.arange(len(self.weights)), pair)
        misfit = self.misfit(used)
        if misfit > _DISAGREES:
            return np.zeros_like(used)
        for tie in np.argsort(self.surprises(self.fit(used))):
            if not used[tie]:
                used[tie] = True
                if (with_it := self.misfit(used)) - misfit > _DISAGREES:
                    used[tie] = False
                else:
                    misfit = with_it
        return used

    def surprises(self, fit: Georeference) -> Floats:
        """Return each tie's squared distance, in sigmas, from a fit that it had no part in."""
        return self.misses_m(fit) ** 2 / self._expected_m2(fit)

    def _expected_m2(self, fit: Georeference) -> Floats:
        """Return the variance, on each axis, with which a sound tie misses a fit that it had no part in."""
        fit_variance_m2 = np.trace(fit.covariance_m2(self.positions_m), axis1=1, axis2=2) / (2 * MARGIN)
        return np.asarray(1 / self.weights + fit_variance_m2)

    def majority(self) -> Mask | None:
        """Return the largest group of ties that agree, if it holds most of them and has no equal rival."""
        jury = np.unique(np.linspace(0, len(self.weights) - 1, _MAX_JURY).astype(np.int64))
        groups, jurors = [], self._of(jury)
        for pair in combinations(range(len(jury)), 2):
            groups.append(jurors.grown(pair))
            if groups[-1].sum() >= (len(jury) if len(self.weights) < 2 * _MAX_JURY else _PLAIN_JURORS):
                break
        best = min(groups, key=lambda group: (-group.sum(), jurors.misfit(group) if group.any() else 0))
        # Two ties agree whenever their distance does, so a rival pair may be the true one.
        rivalled = best.sum() == 2 and sum(group.any() for group in groups) > 1
        if 2 * best.sum() <= len(jury) or rivalled:
            return None
        agrees = self.surprises(jurors.fit(best)) < _DISAGREES
        agrees[jury] = best
        return agrees

    def _of(self, ties: Ints) -> "_Fits":
        return replace(
            self,
            positions_m=self.positions_m[ties],
            fixes_m=self.fixes_m[ties],
            weights=self.weights[ties],
            map_sigma_m=self.map_sigma_m[ties],
        )

    def overrule_scale(self, num_agreed: int) -> Georeference | None:
        """Return a fit with the scale left loose, if as many ties agree on one that the frame's excludes."""
        loose = replace(self, scale_sigma=max(self.scale_sigma, _LOOSE_SCALE_SIGMA))
        used = loose.majority()
        if used is None or used.sum() < max(num_agreed, _OVERRULING_TIES):
            return None
        if num_agreed + 1 == used.sum() <= _FEW_TIES or (fit := loose.conclude(used)) is None:
            return None
        apart = (fit.scale - 1) ** 2 / (self.scale_sigma**2 + fit.scale_variance)
        return fit if apart > _OVERRULING_SIGMAS**2 else None

    def _mirrored_misfit(self, used: Mask) -> float:
        """Return the squared sigmas by which the ties move if they are reflected in their nearest line."""
        weights, places_m = self.weights[used], self.positions_m[used, :2]
        arms_m = places_m - weights @ places_m / weights.sum()
        return float(4 * np.linalg.eigvalsh(weights * arms_m.T @ arms_m)[0])

    def conclude(self, used: Mask) -> Georeference | None:
        """Widen the fit by how much worse the ties agree than they claim, with those narrowly set aside."""
        fit = self.fit(used)
        near_misses = self.surprises(fit)[~used & (self.surprises(fit) < _GROSS)]
        count, misfit = used.sum() + len(near_misses), self.misfit(used) + near_misses.sum()
        freedom = 2 * count - 3
        excess = max(1.0, misfit / freedom)
        # A few poor ties may agree by luck, so their errors follow Student's law, which has this variance.
        # With fewer the cover of a blunder is wider still, and with more `MARGIN` has room for it.
        widening = max(1.0, misfit / (freedom - 2)) if CHECKED_TIES <= count < _CHECKING_TIES else excess
        if excess * fit.heading_variance > _MAX_HEADING_SIGMA_RAD**2:
            return None
        misses_m = self.misses_m(fit)
        arm_m = np.linalg.norm((self.positions_m - fit.centre_m)[:, :2], axis=1) * used
        return replace(
            fit,
            shift_variance_m2=widening * fit.shift_variance_m2,
            scale_variance=widening * fit.scale_variance,
            heading_variance=widening * fit.heading_variance,
            tilt_variance=min(widening * fit.tilt_variance, self.tilt_sigma_rad**2),
            reach_m=float(arm_m.max()),
            bent_variance=float(fit.heading_variance * (self.weights * arm_m) @ self.map_sigma_m) ** 2,
            other_slope=self._other_slope(fit, used, excess),
            if_wrong=self._if_wrong(fit, used),
            doubting=tuple(self._doubting(fit, used)),
            is_unchecked=bool(self._mirrored_misfit(used) < excess * _DISAGREES),
            rejected=tuple((int(tie), _cause(misses_m[tie])) for tie in np.flatnonzero(~used)),
        )


def _cause(miss_m: float) -> str:
    distance = f"{miss_m:,.0f} m" if miss_m < _MAX_ORIGIN_DISTANCE_M else "over 100 km"
    return f"it is {distance} from where the other ties put this array"


def origin_for(ties: Sequence[Tie], earlier: tuple[float, float] | None) -> tuple[float, float]:
    """Return a round point near the most central tie. Vectors know no date line and no pole."""
    lat, lon = np.radians([(tie.lat, tie.lon) for tie in ties]).T
    up = np.column_stack([np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)])
    central = ties[np.linalg.norm(up - np.median(up, axis=0), axis=1).argmin()]
    if earlier is not None and abs(project(earlier, [central])[0]) < _MAX_ORIGIN_DISTANCE_M:
        return earlier
    return round(central.lat, _ORIGIN_DECIMALS), round(central.lon, _ORIGIN_DECIMALS)


def project(origin: tuple[float, float], ties: Sequence[Tie]) -> _Points:
    """Return where some ties are, in metres east and north of an origin."""
    east_north_m = np.array(projection(origin)([tie.lon for tie in ties], [tie.lat for tie in ties]))
    points: _Points = [1, 1j] @ np.where(np.isfinite(east_north_m), east_north_m, _FAR_M)
    return points
