"""Improves a guess at one array, and says how much better than chance it explains the array's reports.

Each step is a Gauss-Newton step in which a report is shared among its possible sounds by likelihood. The
guess's own uncertainty blurs every likelihood, and the blur shrinks from step to step.
"""

import math
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple, TypeVar

import numpy as np

from soundfix.calibrate.resect.case import (
    DRIFT,
    HORIZON_RAD,
    NUM_UNKNOWNS,
    OFFSET,
    POSITION,
    TURN,
    Case,
    Guess,
)
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.jit import compiled, inlined
from soundfix.model.measurement import (
    Path,
    Reading,
    Sensing,
    aim,
    angle_by_sound,
    angle_by_turn,
    read_direction,
    student_density,
    student_weight,
    time_by_sound,
    trace,
    travel_s,
)
from soundfix.model.vectors import between, top_of, turned, vector

EARSHOT = 2.0  # in half ranges; hardly any array hears a sound from further off
_LONGEST_FLIGHT_S = 6.0  # of any sound in earshot
_DOF = 4  # of the Student-t laws of all errors, whose tails hold late onsets and near echoes
_PEAK = 0.375  # the density of a Student-t law with _DOF degrees of freedom at its centre
# A match lies within so many sigmas, and within so many seconds.
_GATE = 8.0
_WIDEST_GATE_S = 1.2
_DIRECT_SHARE = 0.8  # of sounds in earshot, those reported by the direct path and delivered
_STRAY_SHARE = 0.5  # of reports, those that no located sound explains
_FADE = 5  # the power of range with which detection fades
_SOUND_HEIGHT_SIGMA_M = 10.0  # arrays on near-level ground tell a sound's height no better
_OUTAGE_GAPS = 12.0  # a gap this many times the usual one between reports is an outage
_COOLING = 0.3  # the share of the blur's variance that one step passes on
_MAX_STEPS = 16  # the widest blur has cooled to a sharp fit's in about eight
_SETTLED = 1.3  # the blur's variance over the fit's, times (1 - _COOLING)
_LIKELY_MATCH = 0.3  # a probability; below it a report has no one landmark
# Sounds this near in bearing and in range check each other little.
_SPOT_RAD = 0.2
_SPOT_RANGE_SHARE = 0.3

_Ranges = TypeVar("_Ranges", float, Floats)


class Verdict(NamedTuple):
    """How well a guess explains each report."""

    scores: Floats
    """Log-likelihood ratios against chance."""
    matched: Floats
    """The probability that it came from a landmark."""
    weights: Floats
    """The weight of that landmark; 1 without one."""
    landmarks: Ints
    """The row of the likeliest one."""

    @property
    def explained(self) -> Mask:
        """The reports that more likely came from a landmark than not."""
        return self.matched > 1 - self.matched


class Spots(NamedTuple):
    """A fit's matches, with all those from one bearing and range counted as one."""

    number: float
    gain: float
    """The log-likelihood ratio that they add."""


@dataclass(frozen=True, eq=False)
class Fit:
    """A guess that has settled.

    Its scores are log-likelihood ratios against "these reports have nothing to do with these sounds". Each
    match adds to them, and each sound that should have been heard takes from them.
    """

    case: Case
    guess: Guess
    sigmas: Floats
    """Of the eight unknowns; 0 for those that were held."""
    verdict: Verdict

    @cached_property
    def score(self) -> float:
        return float(self._gains.sum() - _audible(self.case, self.guess).sum())

    @cached_property
    def varied_score(self) -> float:
        """With sounds from one spot counted as few."""
        return float(self._gains @ self.verdict.weights - self.expected)

    @cached_property
    def expected(self) -> float:
        return expected_matches(self.case, self.guess)

    @cached_property
    def spots(self) -> Spots:
        """Seen from the array. Seen from above, a camp beyond the map's edge is smeared over many spots."""
        likely = self.verdict.matched > _LIKELY_MATCH
        matched, sounds = self.verdict.matched[likely], self.case.landmarks[self.verdict.landmarks[likely]]
        paths_m = (sounds["position_m"] - self.guess.position_m)[:, :2] @ [1, 1j]
        ratios = paths_m[:, None] / paths_m
        same = (np.abs(np.angle(ratios)) < _SPOT_RAD) & (np.abs(np.log(np.abs(ratios))) < _SPOT_RANGE_SHARE)
        shares = matched / np.maximum(same @ matched, 1.0)
        return Spots(float(shares.sum()), float(shares @ self._gains[likely]))

    @property
    def _gains(self) -> Floats:
        return np.asarray(np.log(np.exp(self.verdict.scores) + 1 - _STRAY_SHARE))

    @property
    def support(self) -> float:
        """Its matches, with those from one spot counted as few."""
        return float(self.verdict.matched @ self.verdict.weights)


def judge(case: Case, guess: Guess, blur: Floats) -> Verdict:
    """Score a guess whose unknowns have the sigmas `blur`."""
    return weigh(case, guess, np.diag(blur**2))[0]


def fit(case: Case, start: Guess, prior: Floats, blur: Floats, held_blur: Floats) -> Fit:
    """Settle a guess. All three are sigmas of the eight unknowns.

    `prior` is about the start, and 0 holds an unknown. `blur` is the start's likely error, and
    `held_blur` the lasting error of what is held.
    """
    free = np.flatnonzero(prior)
    block = np.ix_(free, free)
    guess, moved = start.about(case.middle_array_time_s), np.zeros(NUM_UNKNOWNS)
    lasting = np.diag(np.where(prior > 0, 0.0, held_blur) ** 2)
    passing, covariance = np.diag(np.where(prior > 0, blur, 0.0) ** 2), np.zeros_like(lasting)
    for _ in range(_MAX_STEPS):
        _, normal, gradient = weigh(case, guess, lasting + passing)
        covariance[block] = np.linalg.inv(normal[block] + np.diag(prior[free] ** -2.0))
        gradient[free] -= moved[free] / prior[free] ** 2
        step = covariance @ gradient
        guess, moved = _moved(guess, step), moved + step
        if (passing.diagonal() * (1 - _COOLING) <= _SETTLED * covariance.diagonal()).all():
            break
        # An unknown that the sounds say nothing about keeps the blur that it started with.
        passing = _COOLING * passing + covariance * min(1.0, _room(passing, covariance, free))
    return Fit(case, guess, np.sqrt(covariance.diagonal()), weigh(case, guess, lasting)[0])


def expected_matches(case: Case, guess: Guess) -> float:
    """Return the support that a sound guess would have, over the stretches in which the array delivered."""
    return float(_audible(case, guess) @ case.landmarks["weight"])


@kernel
def heard_share(half_ranges: _Ranges) -> _Ranges:
    """Return the share of the sounds this far away that an array reports."""
    return _DIRECT_SHARE / (1 + half_ranges**_FADE)


def _audible(case: Case, guess: Guess) -> Floats:
    """Return the chance that each landmark is among the reports."""
    time_s = guess.site_time_s(case.heard["array_time_s"])
    if not len(gaps_s := np.diff(time_s)):
        return np.zeros(len(case.landmarks))
    delivering = gaps_s < _OUTAGE_GAPS * np.median(gaps_s) + _LONGEST_FLIGHT_S
    landmarks = case.landmarks
    range_m = np.linalg.norm(landmarks["position_m"] - guess.position_m, axis=1)
    arrival_s = landmarks["time_s"] + range_m / landmarks["speed_mps"]
    during = np.array([False, *delivering, False])[np.searchsorted(time_s, arrival_s)]
    heard = heard_share(range_m / landmarks["half_range_m"])
    return np.asarray(heard * during)


def _room(passing: Floats, covariance: Floats, free: Ints) -> float:
    return float((passing.diagonal()[free] / covariance.diagonal()[free]).min())


def _moved(guess: Guess, step: Floats) -> Guess:
    if step[TURN].any():
        # Cayley's form is a true rotation, and at a fifth of the cost of SciPy's for a single one.
        x, y, z = step[TURN] / 2
        half = np.array([[0, -z, y], [z, 0, -x], [-y, x, 0]])
        turn = np.eye(3) + 2 * (half + half @ half) / (1 + x * x + y * y + z * z)
        guess = guess._replace(frame_from_array=turn @ guess.frame_from_array)
    return guess._replace(
        position_m=guess.position_m + step[POSITION],
        offset_s=guess.offset_s + step[OFFSET],
        drift=guess.drift + step[DRIFT],
    )


def weigh(case: Case, guess: Guess, blur: Floats) -> tuple[Verdict, Floats, Floats]:
    """Return the verdict, and the normal equations of a step."""
    heard, landmarks = case.heard, case.landmarks
    site_time_s = guess.site_time_s(heard["array_time_s"])
    verdict = Verdict(*(np.zeros(len(heard), kind) for kind in (float, float, float, int)))
    equations = np.zeros((NUM_UNKNOWNS, NUM_UNKNOWNS + 1))
    _weigh_reports(
        heard,
        site_time_s,
        heard["array_time_s"] - guess.reference_array_time_s,
        np.array(guess.frame_from_array, order="C"),
        landmarks,
        np.array(guess.position_m),
        case.path_sigma_s_per_m,
        blur,
        verdict,
        equations,
    )
    return verdict, equations[:, :-1], equations[:, -1]


@compiled
def _weigh_reports(
    heard: Table,
    site_time_s: Floats,
    since_s: Floats,
    frame_from_array: Floats,
    landmarks: Table,
    position_m: Floats,
    path_sigma_s_per_m: float,
    blur: Floats,
    verdict: Verdict,
    equations: Floats,
) -> None:
    rows = np.zeros((3, NUM_UNKNOWNS + 1))
    precisions = np.zeros(3)
    own = np.zeros_like(equations)
    arrival_s, reach_s, near = _arrivals(landmarks, position_m, path_sigma_s_per_m, blur)
    for i in range(len(heard)):
        own[:] = 0.0
        total, weight = 0.0, _STRAY_SHARE
        drift_s = _GATE * math.sqrt(blur[DRIFT, DRIFT]) * abs(since_s[i]) + _GATE * heard[i]["clock_sigma_s"]
        doa = turned(frame_from_array, vector(heard[i]["doa"]))
        reading = read_direction(doa, top_of(frame_from_array), heard[i]["sensing"])
        for k in range(len(near)):
            if abs(site_time_s[i] - arrival_s[k]) > reach_s[k] + drift_s:
                continue
            landmark = landmarks[near[k]]
            seen = linearise(landmark, position_m, site_time_s[i], since_s[i], reading, rows)
            ratio = _likelihood(heard[i], landmark, seen, path_sigma_s_per_m, blur, rows, precisions)
            if ratio > 0:
                if ratio > total:
                    verdict.landmarks[i] = near[k]
                total += ratio
                weight += ratio * landmark["weight"]
                _accumulate(own, rows, precisions, ratio * landmark["weight"])
        whole = _STRAY_SHARE + total
        verdict.scores[i], verdict.matched[i] = math.log(whole), total / whole
        verdict.weights[i] = weight / whole
        for a in range(NUM_UNKNOWNS):
            for b in range(NUM_UNKNOWNS + 1):
                equations[a, b] += own[a, b] / whole


@compiled
def _arrivals(
    landmarks: Table, position_m: Floats, path_sigma_s_per_m: float, blur: Floats
) -> tuple[Floats, Floats, Ints]:
    """Return, for the landmarks in earshot, when each arrives, how far off a report may be, and its row."""
    arrival_s = np.empty(len(landmarks))
    reach_s = np.empty(len(landmarks))
    near = np.empty(len(landmarks), np.int64)
    count = 0
    for j in range(len(landmarks)):
        landmark = landmarks[j]
        path = _path(landmark, position_m)
        if path.range_m < EARSHOT * landmark["half_range_m"]:
            variance = (blur[0, 0] + blur[1, 1] + landmark["sigma_m"] ** 2) * path.slowness**2
            variance += blur[OFFSET, OFFSET] + landmark["onset_sigma_s"] ** 2
            variance += (path_sigma_s_per_m * path.range_m) ** 2
            arrival_s[count], near[count] = landmark["time_s"] + travel_s(path), j
            reach_s[count] = min(_GATE * math.sqrt(variance), _WIDEST_GATE_S)
            count += 1
    return arrival_s[:count], reach_s[:count], near[:count]


@inlined
def _path(landmark: Record, position_m: Floats) -> Path:
    return trace(between(position_m, landmark["position_m"]), landmark["speed_mps"], landmark["wind_mps"])


@kernel
def linearise(
    landmark: Table, position_m: Floats, site_time_s: float, since_s: float, reading: Reading, rows: Floats
) -> tuple[float, float]:
    """Fill in rows for time, azimuth and elevation. Return the range, and what the elevation is worth.

    A row ends with an error. Before it stands how fast a step in each unknown removes that error.
    """
    path = _path(landmark, position_m)
    seen, by_sound = aim(path, reading), time_by_sound(path)
    for axis in range(3):
        rows[0, axis] = -by_sound[axis]
    rows[0, OFFSET], rows[0, DRIFT] = 1.0, since_s
    rows[0, -1] = site_time_s - landmark["time_s"] - travel_s(path)
    for row, angle in ((1, seen.azimuth), (2, seen.elevation)):
        by_sound, by_turn = angle_by_sound(path, angle), angle_by_turn(path, angle)
        for axis in range(3):
            rows[row, axis], rows[row, 3 + axis] = -by_sound[axis], by_turn[axis]
        rows[row, -1] = -angle.error_rad
    return path.range_m, seen.elevation_worth


@kernel
def _likelihood(
    heard: Table,
    landmark: Table,
    seen: tuple[float, float],
    path_sigma_s_per_m: float,
    blur: Floats,
    rows: Floats,
    precisions: Floats,
) -> float:
    """Return a match's likelihood over chance, and fill in its rows' robust precisions."""
    range_m, elevation_worth = seen
    variance = (
        heard["clock_sigma_s"] ** 2 + landmark["onset_sigma_s"] ** 2 + (path_sigma_s_per_m * range_m) ** 2
    )
    variance += (landmark["sigma_m"] / landmark["speed_mps"]) ** 2 + _blurred(rows[0], blur)
    misfit = rows[0, -1] ** 2 / variance
    if misfit > _GATE**2:
        return 0.0
    ratio = heard_share(range_m / landmark["half_range_m"]) / heard["chance_hz"]
    ratio *= _PEAK / math.sqrt(variance) * student_density(misfit, 1, _DOF)
    precisions[0] = student_weight(misfit, 1, _DOF) / variance
    precisions[1] = precisions[2] = 0.0
    if heard["doa"][0] == 0 and heard["doa"][1] == 0 and heard["doa"][2] == 0:
        return float(ratio)
    across = heard["azimuth_sigma_rad"] ** 2 + (landmark["sigma_m"] / range_m) ** 2 + _blurred(rows[1], blur)
    upward = heard["elevation_sigma_rad"] ** 2 / max(elevation_worth, 1e-12)
    upward += (_SOUND_HEIGHT_SIGMA_M / range_m) ** 2 + _blurred(rows[2], blur)
    sideways = rows[1, -1] ** 2 / across
    misfit = sideways + rows[2, -1] ** 2 / upward
    trust = student_weight(misfit, 1 + elevation_worth, _DOF)
    precisions[1], precisions[2] = trust / across, trust / upward
    if heard["sensing"] == Sensing.FULL:
        return float(ratio * student_density(misfit, 2, _DOF) / (2 * math.pi * math.sqrt(across * upward)))
    return float(ratio * _PEAK * student_density(sideways, 1, _DOF) / (math.sqrt(across) * HORIZON_RAD))


@kernel
def _blurred(row: Floats, blur: Floats) -> float:
    variance = 0.0
    for a in range(NUM_UNKNOWNS):
        if row[a] != 0:
            for b in range(NUM_UNKNOWNS):
                variance += row[a] * blur[a, b] * row[b]
    return variance


@kernel
def _accumulate(equations: Floats, rows: Floats, precisions: Floats, share: float) -> None:
    for k in range(3):
        for a in range(NUM_UNKNOWNS):
            pull = share * precisions[k] * rows[k, a]
            for b in range(NUM_UNKNOWNS + 1):
                equations[a, b] += pull * rows[k, b]
