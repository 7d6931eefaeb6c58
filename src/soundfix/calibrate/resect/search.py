"""Finds an array's clock, or its whole placement, with no first guess beyond a rough clock.

Every report votes with every sound that could have caused it. True pairs agree and chance ones scatter.
The few best piles are then fitted, and an answer is given only if one is far better than chance and than
its rivals.
"""

import itertools
import math

import numpy as np

from soundfix.calibrate.resect.case import OFFSET, Case, Guess, sigmas
from soundfix.calibrate.resect.fit import Fit, fit
from soundfix.calibrate.resect.vote import Atlas, Scope
from soundfix.model.arrays import Floats, Mask, Table
from soundfix.model.calibration import Refusal

LAG_REACH_S = 4.0  # a rough clock may be this far out
DRIFT_SIGMA = 15e-6  # of cheap crystals

FREE_PLACEMENT = sigmas(300.0, 25.0, 0.5, 1.0, 2.0, DRIFT_SIGMA)

_NUM_RIVALS = 3
_MIN_HEARD_SHARE = 0.3  # of the sounds that an array there should have reported

# A pair votes for a clock if its directions agree this well. Votes this near in lag are one pile.
_SAME_WAY_RAD = 0.35
SAME_LAG_S = 0.025
_FAINT_VOTE = 0.6  # of a sound from beyond the half range
# Scores are log-likelihood ratios, in nats. A clock has about e^7 values to be lucky in.
_CLOCK_SCORE = 19.0
# Less is asked of a clock that is this near the rough one, if so many sounds came within so long. It had few
# values to be lucky in, and the next sounds check it within seconds.
_BUSY_CLOCK_SCORE = 14.0
_NEAR_ROUGH_S = 0.5
_BUSY_SOUNDS, _BUSY_S = 20, 30.0
_CLOCK_MARGIN = 8.0
_CLOCK_MATCHES = 2.8

# In 2,269 searches of about e^9 places each, no false placement with enough spots scored over 21.
_PLACEMENT_SCORE = 19.0
_USUAL_LUCK = 11.0
_PLACEMENT_MARGIN = 14.0
_UPSIDE_DOWN_LEAD_SHARE = 0.25  # that is rare, and paths' biases alone can favour a mirror image
# Two spots fix a placement with nothing to spare, even if one is heard by its echo. However often they
# sound, more must bear it out. The gain is in nats, with each spot counted once.
_MIN_SPOTS = 4.75
_MIN_SPOTS_GAIN = 18.0
# A placement replaces another only if it is as sharp as the first. A newcomer may be as vague as the second:
# it is not published, but it helps to locate the sounds beyond the map, and those then sharpen it.
_SHARP_SIGMA_M = 13.0
_VAGUEST_SIGMA_M = 26.0
_SAME_PLACE_M = 25.0
# The errors of a pile: in position and height, then in tilt and heading.
_VOTE_CELLS = (0.7, 0.15)
_VOTE_RAD = (0.1, 0.12)
_MIRROR_BLUR_SHARE = 1 / 3  # an image of a fit starts nearer its answer than a pile does
_MIRROR_ROUNDS = 3  # of reweighting, by which the line passes through most sounds, not between them
_FIT_OVERHEAD_REPORTS = 100  # a fit of no reports costs as much as this many


def find_clock(case: Case, rough: Guess, held_blur: Floats) -> Fit | Refusal:
    """Return the clock of an array whose placement is right in `rough`, if the sounds leave no doubt."""
    lags_s, weights = lags(case, rough)
    width_s = SAME_LAG_S + DRIFT_SIGMA * float(np.ptp(case.heard["array_time_s"]))
    piles = pile_sizes(lags_s, width_s, weights)
    prior, blur = sigmas(offset_s=1.0, drift=DRIFT_SIGMA), sigmas(offset_s=width_s, drift=DRIFT_SIGMA)
    fits: list[Fit] = []
    while len(fits) < _NUM_RIVALS and piles.any() and piles.max() > 1:
        lag_s = lags_s[piles.argmax()]
        piles[np.abs(lags_s - lag_s) < 3 * width_s] = 0
        fits.append(fit(case, rough._replace(offset_s=rough.offset_s + lag_s), prior, blur, held_blur))
    best = max(fits, key=lambda found: found.score, default=None)
    if best is None or best.verdict.matched.sum() < _CLOCK_MATCHES:
        return Refusal.NO_MATCH
    found_s, rough_s = (guess.site_time_s(case.middle_array_time_s) for guess in (best.guess, rough))
    is_busy = np.sum(np.abs(case.landmarks["time_s"] - found_s) < _BUSY_S / 2) >= _BUSY_SOUNDS
    if best.score < (
        _BUSY_CLOCK_SCORE if is_busy and abs(found_s - rough_s) < _NEAR_ROUGH_S else _CLOCK_SCORE
    ):
        return Refusal.NO_MATCH
    if best.support + 1 < _MIN_HEARD_SHARE * best.expected:
        return Refusal.UNHEARD
    rivals = [found for found in fits if abs(found.guess.offset_s - best.guess.offset_s) > width_s]
    return best if all(best.score > rival.score + _CLOCK_MARGIN for rival in rivals) else Refusal.RIVAL


def find_placement(heard: Table, atlas: Atlas, scope: Scope, path_sigma_s_per_m: float) -> Fit | Refusal:
    """Return the placement and clock that explain an array's `HEARD` rows, if the sounds leave no doubt."""
    prior = FREE_PLACEMENT.copy()
    prior[OFFSET] = atlas.clock_sigma_s(scope)
    prior[:2] = scope.sigma_m or prior[:2]
    position_m, height_m = (cells * atlas.cell_m for cells in _VOTE_CELLS)
    blur = sigmas(position_m, height_m, *_VOTE_RAD, atlas.cell_s / 2, DRIFT_SIGMA)

    def settle(guess: Guess, share: float = 1.0) -> Fit:
        atlas.num_fitted += len(heard) + _FIT_OVERHEAD_REPORTS
        if scope.sigma_m and scope.centre_m is not None:
            guess = guess._replace(position_m=scope.centre_m)
        case = Case(heard, atlas.near(guess.position_m), path_sigma_s_per_m)
        return fit(case, guess, prior, share * np.minimum(blur, prior), sigmas())

    guesses, luck = itertools.islice(atlas.guesses(heard, scope), _NUM_RIVALS), atlas.luck(scope)
    if (first := next(map(settle, guesses), None)) is None:
        return Refusal.NO_MATCH
    if refusal := refusal_of(first, luck, _VAGUEST_SIGMA_M):
        return refusal
    # Sounds from two spots, or along one track, fit a mirror image just as well.
    fits = [first, settle(_mirrored(first), _MIRROR_BLUR_SHARE), *map(settle, guesses)]
    best = max(fits, key=lambda found: found.varied_score)
    rivals = [
        found for found in fits if math.dist(found.guess.position_m, best.guess.position_m) > _SAME_PLACE_M
    ]
    upside_down = best.guess.frame_from_array[2, 2] < 0
    lead = _PLACEMENT_MARGIN + upside_down * _UPSIDE_DOWN_LEAD_SHARE * best.varied_score
    leads = all(best.varied_score > rival.varied_score + lead for rival in rivals)
    return (refusal_of(best, luck, _VAGUEST_SIGMA_M) or best) if leads else Refusal.RIVAL


def refusal_of(found: Fit, luck: float = _USUAL_LUCK, most_sigma_m: float = _SHARP_SIGMA_M) -> Refusal:
    """Return NONE if a fitted placement is beyond chance, sharp, and hears what an array there should.

    `luck` is the log of the number of places and clocks that it was picked from.
    """
    if not found.varied_score > _PLACEMENT_SCORE + luck:
        return Refusal.NO_MATCH
    if not (found.spots.number > _MIN_SPOTS and found.spots.gain > _MIN_SPOTS_GAIN):
        return Refusal.FEW_SPOTS
    if not found.support > _MIN_HEARD_SHARE * found.expected:
        return Refusal.UNHEARD
    return Refusal.NONE if found.sigmas[:2].max() < most_sigma_m else Refusal.VAGUE


def _mirrored(found: Fit) -> Guess:
    """Roll the array over, about the line that its sounds lie nearest to."""
    sounds_m = found.case.landmarks["position_m"][found.verdict.landmarks]
    weights = found.verdict.matched * found.verdict.weights
    for _ in range(_MIRROR_ROUNDS):
        middle_m = weights @ sounds_m / weights.sum()
        along = np.linalg.eigh(np.cov(sounds_m.T, aweights=weights, ddof=0))[1][:, -1]
        aside_m = np.linalg.norm(np.cross(sounds_m - middle_m, along), axis=1)
        weights = found.verdict.matched * found.verdict.weights / (1 + (aside_m / _SAME_PLACE_M) ** 2)
    roll = 2 * np.outer(along, along) - np.eye(3)
    position_m = middle_m + roll @ (found.guess.position_m - middle_m)
    return found.guess._replace(position_m=position_m, frame_from_array=roll @ found.guess.frame_from_array)


def pile_sizes(lags_s: Floats, width_s: float, weights: Floats | None = None) -> Floats:
    """Return, for each lag, the weight or the number of those within this width of it."""
    order = np.argsort(lags_s, kind="stable")
    total = np.concatenate([[0.0], np.cumsum(np.ones(len(order)) if weights is None else weights[order])])
    first, stop = np.searchsorted(lags_s[order], [lags_s - width_s, lags_s + width_s])
    return np.asarray(total[stop] - total[first])


def lags(case: Case, rough: Guess) -> tuple[Floats, Floats]:
    """Return, in rising order, the lags of the pairs that agree in direction, and their votes."""
    lag_s, agree, range_m = pair_lags(case, rough)
    votes = np.broadcast_to(
        np.where(range_m < case.landmarks["half_range_m"], 1.0, _FAINT_VOTE), agree.shape
    )[agree]
    order = np.argsort(lag_s[agree])
    return lag_s[agree][order], votes[order]


def pair_lags(case: Case, rough: Guess) -> tuple[Floats, Mask, Floats]:
    """Return (reports, sounds): each pair's lag, and whether it may be a match. Then each sound's range."""
    paths_m = case.landmarks["position_m"] - rough.position_m
    range_m = np.linalg.norm(paths_m, axis=1) + 1e-3
    toward = paths_m / range_m[:, None]
    speed_mps = case.landmarks["speed_mps"] - np.vecdot(case.landmarks["wind_mps"], toward[:, :2])
    lag_s = rough.site_time_s(case.heard["array_time_s"])[:, None] - case.landmarks["time_s"]
    lag_s -= range_m / speed_mps
    cosine = case.heard["doa"] @ rough.frame_from_array.T @ toward.T
    return lag_s, (cosine > math.cos(_SAME_WAY_RAD)) & (np.abs(lag_s) < LAG_REACH_S), range_m
